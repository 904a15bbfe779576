use std::{net::SocketAddr, time::SystemTime};

/// A datagram, as the kernel delivered it.
pub struct Arrival<'a> {
    pub from: SocketAddr,
    pub bytes: &'a [u8],
    /// How many identical copies came in one packet: at least 1.
    pub copies: u8,
    /// When it reached the socket, if [`crate::UdpLink::record_arrival_times`] was called.
    pub at: Option<SystemTime>,
}
