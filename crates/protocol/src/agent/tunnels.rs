//! When a host needs tunnels to the queriers, and when it may give them up. See `journal/tunnels.md`.

use std::net::SocketAddr;

use super::Agent;
use crate::{
    Time,
    wire::{Frame, Kind, Need, ToAgent},
};

impl Agent {
    /// For a driver that can open tunnels. Only then is it of use to test the paths as soon as sweeps stop.
    pub fn allow_tunnels(&mut self) {
        self.direct.can_tunnel = true;
    }

    /// `None` unless the querier at this position in the registry gives no reply by UDP. Relays can neither
    /// make a host want a tunnel by their silence, nor keep it from one by their welcome.
    pub fn tunnel_need(&self, querier: usize) -> Option<Need> {
        let need = if self.has_a_link { Need::Spare } else { Need::OnlyWay };
        self.direct.lacks_udp(querier).then_some(need)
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

    /// Takes the tunnel that has opened to a querier, or `None` once that replies by UDP. It tells the
    /// queriers soon that its datagrams take another way.
    pub fn set_tunnel(&mut self, now: Time, querier: usize, tunnel: Option<Need>) {
        self.direct.set_tunnel(now, querier, tunnel);
        self.set_timer();
    }
}
