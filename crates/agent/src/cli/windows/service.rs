//! The Windows service. It runs the agent whenever the host is awake.
//!
//! Sleep, a stop and a shutdown all stop the agent, which gives notice as it does so.

use std::ffi::OsString;
use std::process;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result};
use tallyproof_daemon::cli::default_config;
use tallyproof_daemon::stop::Stop;
use tallyproof_net::Waker;
use windows_service::service::{
    PowerEventParam as Power, ServiceControl, ServiceControlAccept as Accept, ServiceExitCode,
    ServiceState, ServiceStatus, ServiceType,
};
use windows_service::service_control_handler::{self, ServiceControlHandlerResult as Handled};
use windows_service::{define_windows_service, service_dispatcher};

use crate::config::AgentConfig;
use crate::first_boot;
use crate::service::run_until;

/// The service's name, as in `packaging/windows/agent.wxs`.
pub const SERVICE: &str = "tallyproof-agent";

/// The longest that a control waits for the agent, which tries to give notice for 3 s.
const STOP_WITHIN: Duration = Duration::from_secs(4);
const UNPOISONED: &str = "nothing panics while holding the state";

static STATE: Mutex<State> = Mutex::new(State { is_asleep: false, is_ending: false, agent: None });
static CHANGED: Condvar = Condvar::new();

struct State {
    is_asleep: bool,
    is_ending: bool,
    /// Stops the agent, while one is running.
    agent: Option<Stop>,
}

define_windows_service!(entry_point, main);

pub fn run() -> Result<()> {
    service_dispatcher::start(SERVICE, entry_point).context("only the service manager can run this")
}

fn main(_arguments: Vec<OsString>) {
    if let Err(error) = serve() {
        tracing::error!("{error:#}");
        tallyproof_daemon::logging::finish("");
        // The service manager restarts a service only if it ends without saying that it has stopped.
        process::exit(1);
    }
}

fn serve() -> Result<()> {
    let manager = service_control_handler::register(SERVICE, handle)?;
    let report = |current_state| {
        manager.set_service_status(ServiceStatus {
            service_type: ServiceType::OWN_PROCESS,
            current_state,
            // Preshutdown comes while the network still works.
            controls_accepted: Accept::STOP | Accept::PRESHUTDOWN | Accept::POWER_EVENT,
            exit_code: ServiceExitCode::NO_ERROR,
            checkpoint: 0,
            wait_hint: Duration::ZERO,
            process_id: None,
        })
    };
    report(ServiceState::Running)?;
    let mut state = lock();
    while !state.is_ending {
        if state.wants_agent() {
            drop(state);
            let config = default_config("agent");
            if first_boot::enrol_if_due(&config, pause) {
                run_until(AgentConfig::load(&config)?, |waker| Ok(attach(waker)))?;
            }
            state = lock();
            state.agent = None;
            CHANGED.notify_all();
        } else {
            state = CHANGED.wait(state).expect(UNPOISONED);
        }
    }
    drop(state);
    Ok(report(ServiceState::Stopped)?)
}

/// Returns only once the agent has given notice, because Windows goes to sleep as soon as it does.
fn handle(control: ServiceControl) -> Handled {
    let mut state = lock();
    match control {
        ServiceControl::Stop | ServiceControl::Preshutdown => state.is_ending = true,
        ServiceControl::PowerEvent(Power::Suspend) => state.is_asleep = true,
        ServiceControl::PowerEvent(Power::ResumeAutomatic | Power::ResumeSuspend) => {
            state.is_asleep = false;
        }
        ServiceControl::PowerEvent(_) | ServiceControl::Interrogate => return Handled::NoError,
        _ => return Handled::NotImplemented,
    }
    tracing::info!("the service manager says {control:?}");
    CHANGED.notify_all();
    if let Some(agent) = state.agent.as_ref().filter(|_| !state.wants_agent()) {
        agent.request();
        drop(CHANGED.wait_timeout_while(state, STOP_WITHIN, |state| state.agent.is_some()));
    }
    Handled::NoError
}

/// Waits, unless a control comes first. Returns whether the agent is still wanted.
fn pause(time: Duration) -> bool {
    let waited = CHANGED.wait_timeout_while(lock(), time, |state| state.wants_agent());
    waited.expect(UNPOISONED).0.wants_agent()
}

/// Lets controls stop an agent that is starting, and heeds any that came meanwhile.
fn attach(waker: &Waker) -> Stop {
    let (mut state, stop) = (lock(), Stop::new(waker));
    if !state.wants_agent() {
        stop.request();
    }
    state.agent.insert(stop).clone()
}

fn lock() -> MutexGuard<'static, State> {
    STATE.lock().expect(UNPOISONED)
}

impl State {
    fn wants_agent(&self) -> bool {
        !(self.is_asleep || self.is_ending)
    }
}
