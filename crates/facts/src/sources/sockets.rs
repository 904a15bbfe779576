//! What each platform reports of its sockets.

use std::net::IpAddr;

/// The address and port at each end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Socket {
    pub local: (IpAddr, u16),
    pub remote: (IpAddr, u16),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    TcpListener,
    UdpListener,
    TcpConnection,
}
