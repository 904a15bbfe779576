//! When a host needs tunnels to the queriers, and when it may give them up. See `journal/tunnels.md`.

use std::net::SocketAddr;

use super::Agent;
use crate::{
    Time,
    wire::{Frame, Kind, ToAgent},
};

impl Agent {
    /// Whether its UDP goes nowhere. One querier's reply is enough to deny that, so relays cannot make a
    /// host think so by their silence.
    pub fn is_without_udp(&self) -> bool {
        self.direct.are_all_silent() && !self.uplinks.iter().any(|it| it.is_up())
    }

    /// Whether this datagram is a querier's reply to the latest knock. No relay can make one, and a
    /// recording is soon of no use.
    pub fn is_reply_to_knock(&self, from: SocketAddr, datagram: &[u8]) -> bool {
        let frame = Frame::parse(datagram).filter(|it| it.kind == Kind::ToAgent);
        let frame = frame.filter(|&it| self.direct_key(from, it).is_some());
        matches!(frame.and_then(|it| it.peek()),
            Some(ToAgent::Knocked { nonce, .. }) if self.direct.has_nonce(from, nonce))
    }

    /// Where it knocks at the querier that has this position in the registry.
    pub fn querier_address(&self, querier: usize) -> Option<SocketAddr> {
        self.direct.address(querier)
    }

    /// Tells the queriers soon that its datagrams now take another way.
    pub fn set_tunnelled(&mut self, now: Time, is_tunnelled: bool) {
        self.direct.are_tunnelled = is_tunnelled;
        self.direct.reopen_soon(now);
        self.set_timer();
    }
}
