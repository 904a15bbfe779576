//! `up`: starts this machine's part of a fleet, and looks after it until told to stop.

mod absent;
mod farewells;
mod faults;
mod fleet;
mod hosts;
mod import;
mod notices;
mod ports;
mod prepare;
mod process;
mod trust;

use std::{
    io::{self, BufReader, Read},
    net::{Ipv4Addr, TcpListener, TcpStream},
    path::Path,
    sync::mpsc::{self, Receiver, SyncSender},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use rustix::process::{Resource, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};
use signal_hook::{
    consts::{SIGCHLD, SIGINT, SIGTERM},
    iterator::Signals,
};

use self::fleet::{Fleet, order_all};
use crate::{Fault, Options, lines, manifest, meter::Reading, node::Order, tolerance};

/// If start-up makes no progress for this long, the fleet is declared ready with a warning.
const STALL: Duration = Duration::from_secs(60);
/// After this long without progress, fetch the registry to see whether the agents that have not
/// linked were revoked.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CALL_BYTES: u64 = 16 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) struct Call {
    pub token: String,
    pub request: Request,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Fault(Fault),
    Meter,
    MeterAgents,
    ForgetBusiest,
    Stop,
}

pub(crate) type Outcome = Result<Vec<Reading>, String>;

enum Event {
    Call(Request, TcpStream),
    ChildChanged,
    Stop,
}

pub(crate) fn run(dir: &Path, options: &Options) -> Result<()> {
    let started = Instant::now();
    allow_many_files();
    let prepared = prepare::prepare(dir, options)?;
    let (sender, events) = mpsc::sync_channel(16);
    let has_past = prepared.has_past;
    let control = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    // Until the signal handlers are installed, a signal ends this process at once, and the kernel
    // ends its children.
    let mut fleet = Fleet::start(prepared, control.local_addr()?)?;
    forward_signals(sender.clone())?;

    let outcome = wait_until_ready(&mut fleet, has_past, &events).and_then(|ready| {
        if !ready {
            return Ok(None);
        }
        if let Some(share) = options.tolerance {
            tolerance::set(&fleet.client, fleet.plan.queriers, share)?;
        }
        if let Some(period_s) = options.profile.check_in_s.filter(|_| has_past) {
            let change = serde_json::json!({ "check_in_s": period_s });
            fleet.client.until_done(|client| client.put("/v1/settings", &change))?;
        }
        fleet.start_absent_hosts_away()?;
        forward_calls(control, fleet.manifest.token.clone(), sender);
        fleet.publish()?;
        let file = dir.join(manifest::FILE);
        eprintln!("Ready after {:.1} s: see {}", started.elapsed().as_secs_f64(), file.display());
        serve(&mut fleet, &events)
    });
    fleet.stop();
    if dir.join(manifest::FILE).exists() {
        fleet.publish()?;
    }
    drop(fleet);
    if let Some(caller) = outcome? {
        lines::write(caller, &Outcome::Ok(Vec::new()))?;
    }
    Ok(())
}

/// Ties the fleet's life to that of the program that holds the other end of our standard input.
pub(crate) fn stop_when_stdin_closes() {
    thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        let _ = signal_hook::low_level::raise(SIGTERM);
    });
}

/// Returns false if told to stop first.
fn wait_until_ready(fleet: &mut Fleet, has_past: bool, events: &Receiver<Event>) -> Result<bool> {
    let (mut best, mut improved_at, mut told_at) = (usize::MAX, Instant::now(), Instant::now());
    // Skip that check for a new fleet, which has revoked nobody, since a large registry takes
    // minutes to fetch over a lossy network.
    let mut must_excuse = has_past;
    loop {
        fleet.refresh();
        let (agents, queriers) = fleet.unready()?;
        let waiting =
            format!("{agents} agents to link and {} queriers to be ready", queriers.len());
        match agents + queriers.len() {
            0 => return Ok(true),
            left if left < best => (best, improved_at) = (left, Instant::now()),
            _ if improved_at.elapsed() > STALL => {
                eprintln!("warning: gave up waiting for {waiting}");
                return Ok(true);
            }
            _ if must_excuse && queriers.is_empty() && improved_at.elapsed() > IDLE_TIMEOUT => {
                must_excuse = fleet.excuse_revoked().is_err();
            }
            _ => {}
        }
        if told_at.elapsed() > Duration::from_secs(2) {
            eprintln!("Waiting for {waiting}");
            told_at = Instant::now();
        }
        if let Ok(Event::Stop) = events.recv_timeout(Duration::from_millis(100)) {
            return Ok(false);
        }
    }
}

/// Serves calls until told to stop. Returns the caller to notify once the fleet has stopped, if
/// any.
fn serve(fleet: &mut Fleet, events: &Receiver<Event>) -> Result<Option<TcpStream>> {
    loop {
        let event = events.recv()?;
        if fleet.refresh() {
            publish_or_warn(fleet);
        }
        let (request, caller) = match event {
            Event::Call(request, caller) => (request, caller),
            Event::ChildChanged => continue,
            Event::Stop => return Ok(None),
        };
        let outcome = match request {
            Request::Fault(fault) => {
                let applied = fleet.apply(fault);
                publish_or_warn(fleet);
                applied.map(|()| Vec::new())
            }
            Request::Meter => fleet.meter(),
            Request::MeterAgents => fleet.meter_agents(),
            Request::ForgetBusiest => {
                order_all(fleet.pool_processes(), &Order::ForgetBusiest).map(|()| Vec::new())
            }
            Request::Stop => return Ok(Some(caller)),
        };
        let _ = lines::write(caller, &outcome.map_err(|error| format!("{error:#}")));
    }
}

/// The disk may be full on purpose, and that should not end the experiment.
fn publish_or_warn(fleet: &mut Fleet) {
    if let Err(error) = fleet.publish() {
        eprintln!("warning: {error:#}");
    }
}

fn forward_signals(events: SyncSender<Event>) -> io::Result<()> {
    let mut signals = Signals::new([SIGTERM, SIGINT, SIGCHLD])?;
    let event = |signal| if signal == SIGCHLD { Event::ChildChanged } else { Event::Stop };
    thread::spawn(move || signals.forever().try_for_each(|signal| events.send(event(signal)).ok()));
    Ok(())
}

fn forward_calls(control: TcpListener, token: String, events: SyncSender<Event>) {
    thread::spawn(move || {
        for caller in control.incoming().flatten() {
            let _ = caller.set_read_timeout(Some(Duration::from_secs(5)));
            let call = lines::read::<Call>(&mut BufReader::new((&caller).take(MAX_CALL_BYTES)));
            if let Some(call) = call.ok().filter(|call| call.token == token) {
                let _ = events.send(Event::Call(call.request, caller));
            }
        }
    });
}

/// Each node takes one of this process's file descriptors, and the usual soft limit is 1,024.
fn allow_many_files() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    let _ = setrlimit(Resource::Nofile, limit);
}
