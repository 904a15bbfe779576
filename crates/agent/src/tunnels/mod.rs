//! Carries the path with no relay over the HTTPS port of each querier that gives no reply by UDP.
//!
//! Its knocks still go by UDP too. A querier's reply to one of those shows that UDP works again.

mod pump;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Instant;

use tallyproof_api::tunnel::{BESIDE_ANOTHER, PER_QUERIER};
use tallyproof_daemon::background_fetch::Caller;
use tallyproof_net::{Link, Waker};
use tallyproof_protocol::wire::{Frame, FromAgent, Kind, Need};
use tallyproof_protocol::{Agent, Outbox, Time};

use self::pump::{News, Plan, Pump};
use crate::lan::LanLink;

/// How many datagrams that came beside a tunnel are looked at in one turn.
const MAX_STRAYS: usize = 64;

/// All of an agent's ways to send and receive.
pub struct HostLink {
    pub udp: LanLink,
    waker: Waker,
    /// None while UDP works.
    tunnels: Vec<Tunnel>,
    /// [`Fleet::hosts`], for their threads.
    hosts: Arc<AtomicU32>,
    /// What has come by UDP from queriers that have a tunnel.
    strays: Vec<(SocketAddr, Vec<u8>)>,
    /// Whether a querier has said that this key has a further tunnel.
    is_beside_another: bool,
}

struct Tunnel {
    pump: Pump,
    plan: Plan,
    is_open: bool,
    /// The address that the agent has for its querier, once it has been told that this is open.
    address: Option<SocketAddr>,
    has_been_open: bool,
}

/// What the agent's config and its latest check-in say.
#[derive(Clone, Copy)]
pub struct Fleet<'a> {
    pub caller: &'a Caller,
    /// By position in the registry.
    pub urls: &'a [Option<String>],
    /// 0 until it has checked in.
    pub hosts: u32,
}

impl Fleet<'_> {
    /// `None` while a spare tunnel must wait for a querier to say where it is, and how many hosts may want one.
    fn plan(self, querier: usize, need: Need) -> Option<Plan> {
        (need == Need::OnlyWay || !self.urls.is_empty()).then_some(())?;
        // This host may know the queriers by other names than the fleet does, and in any order.
        let is_known = |url: &&String| self.urls.iter().flatten().any(|it| it == *url);
        let mut urls =
            Vec::from_iter(self.caller.queriers.iter().filter(|it| !is_known(it)).cloned());
        let likeliest = querier.min(urls.len());
        urls.rotate_left(likeliest);
        urls.splice(..0, self.urls.get(querier).cloned().flatten());
        Some(Plan { querier, need, urls })
    }
}

impl HostLink {
    pub fn new(udp: LanLink, waker: Waker) -> Self {
        let (tunnels, hosts, strays, is_beside_another) = Default::default();
        Self { udp, waker, tunnels, hosts, strays, is_beside_another }
    }

    /// For use with a new [`Agent`], which may have another ID.
    pub fn reset(&mut self) {
        self.udp.reset();
        self.tunnels.clear();
    }

    /// Opens or closes the tunnels. Call it after each turn of the driver.
    pub fn update_tunnels(&mut self, now: Time, agent: &mut Agent, fleet: Fleet<'_>) {
        for (from, bytes) in std::mem::take(&mut self.strays) {
            let querier = leading_to(&self.tunnels, from).next().map(|it| it.plan.querier);
            if let Some(querier) = querier.filter(|_| agent.is_reply_to_knock(from, &bytes)) {
                tracing::info!(%from, "UDP works again, so the tunnels to this querier are closed");
                self.tunnels.retain(|it| it.plan.querier != querier);
                agent.set_tunnel(now, querier, None);
            }
        }
        if std::mem::take(&mut self.is_beside_another) {
            agent.note_second_address(now);
        }
        self.hosts.store(fleet.hosts, Ordering::Relaxed);
        let mut querier = 0;
        while let Some(address) = agent.querier_address(querier) {
            self.note_openings(now, (querier, address), agent);
            let plan = agent.tunnel_need(querier).and_then(|need| fleet.plan(querier, need));
            self.follow(querier, plan, fleet.caller);
            querier += 1;
        }
    }

    fn note_openings(
        &mut self,
        now: Time,
        (querier, address): (usize, SocketAddr),
        agent: &mut Agent,
    ) {
        // The querier has another address for a spare tunnel, so the two kinds must not be in use together.
        let is_for = |it: &Tunnel, need| (it.plan.querier, it.plan.need) == (querier, need);
        if self.tunnels.iter().any(|it| it.is_open && is_for(it, Need::OnlyWay)) {
            self.tunnels.retain(|it| !is_for(it, Need::Spare));
        }
        for tunnel in self.tunnels.iter_mut().filter(|it| it.is_open && it.plan.querier == querier)
        {
            if tunnel.address.replace(address) != Some(address) {
                tunnel.has_been_open = true;
                agent.set_tunnel(now, querier, Some(tunnel.plan.need));
            }
        }
    }

    /// A tunnel that has been open is kept whatever the need, or relays could have it closed. But one that has
    /// closed is not reopened by URLs that have changed since.
    fn follow(&mut self, querier: usize, plan: Option<Plan>, caller: &Caller) {
        let is_planned = |it: &Tunnel| Some(&it.plan) == plan.as_ref();
        let has_moved = |it: &Tunnel| plan.as_ref().is_some_and(|new| new.urls != it.plan.urls);
        let is_kept = |it: &Tunnel| it.has_been_open && (it.is_open || !has_moved(it));
        self.tunnels.retain(|it| it.plan.querier != querier || is_kept(it) || is_planned(it));
        let Some(plan) = plan else { return };
        let own = self.tunnels.iter().filter(|it| it.plan.querier == querier);
        let (held, wanted) = match plan.need {
            Need::Spare => (own.count(), 1),
            Need::OnlyWay => (own.filter(|it| it.plan.need == plan.need).count(), PER_QUERIER),
        };
        for _ in held..wanted {
            match Pump::start(plan.clone(), (caller, self.hosts.clone()), self.waker.clone()) {
                Ok(pump) => {
                    let (is_open, address, has_been_open) = Default::default();
                    let plan = plan.clone();
                    self.tunnels.push(Tunnel { pump, plan, is_open, address, has_been_open });
                }
                Err(error) => tracing::warn!("cannot start a tunnel: {error}"),
            }
        }
    }
}

fn leading_to(tunnels: &[Tunnel], address: SocketAddr) -> impl Iterator<Item = &Tunnel> {
    let plain = |it: SocketAddr| (it.ip().to_canonical(), it.port());
    tunnels.iter().filter(move |it| it.address.map(plain) == Some(plain(address)))
}

fn is_knock(datagram: &[u8]) -> bool {
    let frame = Frame::parse(datagram).filter(|it| it.kind == Kind::FromAgent);
    matches!(frame.and_then(|it| it.peek()), Some(FromAgent::Knock(_)))
}

impl Link for HostLink {
    fn send(&mut self, outbox: &Outbox) {
        if self.tunnels.is_empty() {
            return self.udp.send(outbox);
        }
        let mut by_udp = Outbox::default();
        for datagram in outbox.iter() {
            let tunnels = || leading_to(&self.tunnels, datagram.to);
            // TCP repeats what it loses, so one copy on each is enough.
            tunnels().for_each(|it| it.pump.send(datagram.bytes));
            if tunnels().next().is_none() || is_knock(datagram.bytes) {
                by_udp.push(datagram.to, datagram.bytes, datagram.copies);
            }
        }
        self.udp.send(&by_udp);
    }

    fn receive(
        &mut self,
        until: Option<Instant>,
        each: &mut dyn FnMut(SocketAddr, &[u8]),
    ) -> io::Result<()> {
        let Self { udp, tunnels, strays, is_beside_another, .. } = self;
        udp.receive(until, &mut |from, bytes| match leading_to(tunnels, from).next() {
            None => each(from, bytes),
            Some(_) => strays.extend((strays.len() < MAX_STRAYS).then(|| (from, bytes.into()))),
        })?;
        for tunnel in tunnels {
            for news in tunnel.pump.news.try_iter() {
                match news {
                    News::Opened => tunnel.is_open = true,
                    News::Datagram(bytes) if bytes == BESIDE_ANOTHER => *is_beside_another = true,
                    News::Datagram(bytes) => {
                        tunnel.address.into_iter().for_each(|it| each(it, &bytes))
                    }
                    News::Closed => (tunnel.is_open, tunnel.address) = (false, None),
                }
            }
        }
        Ok(())
    }
}
