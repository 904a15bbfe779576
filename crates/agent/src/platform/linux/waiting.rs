//! Waiting for a datagram, or for the network to change.

use std::io;
use std::os::fd::AsFd;
use std::time::Instant;

use netlink_sys::protocols::NETLINK_ROUTE;
use nix::libc::{RTMGRP_IPV4_IFADDR, RTMGRP_IPV4_ROUTE, RTMGRP_LINK};
use tallyproof_net::UdpLink;

use super::sockets::Sockets;

/// Becomes readable when an interface, an address or a route changes.
pub struct NetworkChanges(netlink_sys::Socket);

impl NetworkChanges {
    pub fn watch() -> io::Result<Self> {
        let groups = (RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV4_ROUTE) as u32;
        let mut socket = netlink_sys::Socket::new(NETLINK_ROUTE)?;
        socket.bind(&netlink_sys::SocketAddr::new(0, groups))?;
        socket.set_non_blocking(true)?;
        Ok(Self(socket))
    }

    /// Discards up to `most` messages. Any change, or an overflow, only triggers discovery.
    pub fn clear(&self, most: usize) {
        (0..most).find(|_| self.0.recv(&mut &mut [0; 64][..], 0).is_err());
    }
}

/// Returns which are readable, in this order: the uplink, both of the LAN's sockets if there are
/// any, and `changes` if it is given. The uplink's waker also ends the wait.
pub fn wait(
    uplink: &UdpLink,
    lan: Option<&Sockets>,
    changes: Option<&NetworkChanges>,
    until: Option<Instant>,
) -> io::Result<Vec<bool>> {
    let lan = lan.into_iter().flat_map(Sockets::all).map(AsFd::as_fd);
    let sources = [uplink.as_fd()].into_iter().chain(lan).chain(changes.map(|it| it.0.as_fd()));
    Ok(uplink.wait(sources, until)?.collect())
}
