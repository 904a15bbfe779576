//! What looking for the host's LAN can find, and the steps that are the same on every system.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};

use ipnet::Ipv4Net;
use socket2::{Domain, Socket, Type};

/// Room for the replies of a full part. The kernel may grant less, and the collector polls again.
const RECEIVE_BUFFER_BYTES: usize = 1 << 20;

/// The network that a host is attached to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attachment {
    pub interface: String,
    /// The host's own address, with the subnet's prefix.
    pub address: Ipv4Net,
    /// The gateway's hardware address, which tells apart two sites that use the same private
    /// range. It is empty if the relay is on the same link.
    pub gateway: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoLan {
    #[error("it is turned off")]
    TurnedOff,
    #[error("no IPv4 route leads to a relay")]
    NoRoute,
    #[error("the interface that leads to the relays is down, or has no broadcast subnet")]
    NoBroadcast,
    #[error("the gateway has not answered")]
    NoGateway,
}

/// The source and destination that the kernel would give a datagram to `relay`.
pub fn ends(local: IpAddr, relay: SocketAddr) -> Option<(Ipv4Addr, Ipv4Addr)> {
    let socket = UdpSocket::bind((local, 0)).ok()?;
    socket.connect(relay).ok()?;
    match (socket.local_addr().ok()?.ip().to_canonical(), relay.ip().to_canonical()) {
        (IpAddr::V4(source), IpAddr::V4(relay)) => Some((source, relay)),
        _ => None,
    }
}

/// A socket that may broadcast, and whose datagrams no router passes on.
pub fn broadcast_socket() -> io::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_broadcast(true)?;
    socket.set_ttl_v4(1)?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    Ok(socket)
}
