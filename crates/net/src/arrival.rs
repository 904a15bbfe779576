use std::{
    net::{IpAddr, SocketAddr},
    time::SystemTime,
};

/// A datagram, as the kernel delivered it.
pub struct Arrival<'a> {
    pub from: SocketAddr,
    /// The address that was called, after [`crate::UdpLink::reply_from_called_addresses`].
    pub to: Option<IpAddr>,
    pub bytes: &'a [u8],
    /// How many identical copies came in one packet: at least 1.
    pub copies: u8,
    /// When it reached the socket, if [`crate::UdpLink::record_arrival_times`] was called.
    pub at: Option<SystemTime>,
}
