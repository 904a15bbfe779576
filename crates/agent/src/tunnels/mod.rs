//! Carries the path with no relay over the queriers' HTTPS port, while this host's UDP goes nowhere.
//!
//! Its knocks still go by UDP too. A querier's reply to one of those shows that UDP works again.

mod pump;

use std::io;
use std::net::SocketAddr;
use std::time::Instant;

use tallyproof_api::tunnel::{BESIDE_ANOTHER, PER_QUERIER};
use tallyproof_daemon::background_fetch::Caller;
use tallyproof_net::{Link, Waker};
use tallyproof_protocol::wire::{Frame, FromAgent, Kind};
use tallyproof_protocol::{Agent, Outbox, Time};

use self::pump::{News, Pump};
use crate::lan::LanLink;

/// How many datagrams that came beside a tunnel are looked at in one turn.
const MAX_STRAYS: usize = 64;

/// All of an agent's ways to send and receive.
pub struct HostLink {
    pub udp: LanLink,
    waker: Waker,
    /// [`PER_QUERIER`] for each querier's URL, or none while UDP works.
    tunnels: Vec<Tunnel>,
    /// What has come by UDP from queriers that have a tunnel.
    strays: Vec<(SocketAddr, Vec<u8>)>,
    /// Whether a querier has said that this key has a further tunnel.
    is_beside_another: bool,
}

struct Tunnel {
    pump: Pump,
    /// While it is open: its querier's position in the registry, and the address that the agent has for that.
    querier: Option<usize>,
    address: Option<SocketAddr>,
}

impl HostLink {
    pub fn new(udp: LanLink, waker: Waker) -> Self {
        Self { udp, waker, tunnels: Vec::new(), strays: Vec::new(), is_beside_another: false }
    }

    /// For use with a new [`Agent`], which may have another ID.
    pub fn reset(&mut self) {
        self.udp.reset();
        self.tunnels.clear();
    }

    /// Opens or closes the tunnels. Call it after each turn of the driver.
    pub fn update_tunnels(&mut self, now: Time, agent: &mut Agent, caller: &Caller) {
        if self.strays.drain(..).any(|(from, bytes)| agent.is_reply_to_knock(from, &bytes)) {
            tracing::info!("UDP works again, so the tunnels are closed");
            self.tunnels.clear();
            agent.set_tunnelled(now, false);
        } else if self.tunnels.is_empty() && agent.is_without_udp() {
            tracing::warn!("nobody replies by UDP, so this host will be asked over HTTPS");
            let start = |url| {
                let pump = Pump::start(caller.clone(), url, self.waker.clone());
                let pump = pump.inspect_err(|it| tracing::warn!("cannot start a tunnel: {it}"));
                Some(Tunnel { pump: pump.ok()?, querier: None, address: None })
            };
            let urls = (0..caller.queriers.len()).flat_map(|it| [it; PER_QUERIER]);
            self.tunnels = urls.filter_map(start).collect();
        }
        if std::mem::take(&mut self.is_beside_another) {
            agent.note_second_address(now);
        }
        for tunnel in &mut self.tunnels {
            let address = tunnel.querier.and_then(|it| agent.querier_address(it));
            if std::mem::replace(&mut tunnel.address, address) != address {
                agent.set_tunnelled(now, true);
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
                    News::Opened(querier) => tunnel.querier = Some(querier),
                    News::Datagram(bytes) if bytes == BESIDE_ANOTHER => *is_beside_another = true,
                    News::Datagram(bytes) => {
                        tunnel.address.into_iter().for_each(|it| each(it, &bytes))
                    }
                    News::Closed => (tunnel.querier, tunnel.address) = (None, None),
                }
            }
        }
        Ok(())
    }
}
