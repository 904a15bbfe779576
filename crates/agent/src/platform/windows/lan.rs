//! Finding the host's segment, and listening on it.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::Instant;

use ipnet::Ipv4Net;
use tallyproof_net::{AsFd, UdpLink};

use crate::platform::attachment::{Attachment, NoLan, broadcast_socket, ends};

pub struct Sockets {
    /// Bound to the host's own address, where Windows also delivers its subnet's broadcasts.
    pub own: UdpSocket,
}

/// Reports nothing, so a new address is found at the next regular look. Until then, relays ask this
/// host directly.
pub struct NetworkChanges;

/// `local` is the address that the agent's own socket is bound to.
pub fn discover(local: IpAddr, relays: &[SocketAddr]) -> Result<Attachment, NoLan> {
    let (source, relay) =
        relays.iter().find_map(|&relay| ends(local, relay)).ok_or(NoLan::NoRoute)?;
    let with_source = |card: netdev::Interface| {
        let prefix = card.ipv4.iter().find(|it| it.addr() == source)?.prefix_len();
        let is_lan = card.is_running() && card.is_broadcast() && prefix < 31;
        is_lan.then_some((card, Ipv4Net::new(source, prefix).ok()?))
    };
    let (card, address) =
        netdev::get_interfaces().into_iter().find_map(with_source).ok_or(NoLan::NoBroadcast)?;
    // This must be written as Linux writes it, or the two would not share a segment.
    let gateway = match card.gateway.map(|gateway| gateway.mac_addr.octets()) {
        _ if address.contains(&relay) => String::new(),
        None | Some([0, 0, 0, 0, 0, 0]) => return Err(NoLan::NoGateway),
        Some(octets) => octets.map(|octet| format!("{octet:02x}")).join(":"),
    };
    Ok(Attachment { interface: card.friendly_name.unwrap_or(card.name), address, gateway })
}

impl Sockets {
    pub fn open(at: &Attachment, port: u16) -> io::Result<Self> {
        let socket = broadcast_socket()?;
        socket.bind(&SocketAddr::from((at.address.addr(), port)).into())?;
        Ok(Self { own: socket.into() })
    }

    pub fn all(&self) -> [&UdpSocket; 1] {
        [&self.own]
    }
}

impl NetworkChanges {
    pub fn watch() -> io::Result<Self> {
        Ok(Self)
    }

    pub fn clear(&self, _most: usize) {}
}

/// Returns which are readable: the uplink, and then the LAN's socket if there is one. The uplink's
/// waker also ends the wait.
pub fn wait(
    uplink: &UdpLink,
    lan: Option<&Sockets>,
    _changes: Option<&NetworkChanges>,
    until: Option<Instant>,
) -> io::Result<Vec<bool>> {
    let sources = [uplink.as_fd()].into_iter().chain(lan.map(|lan| lan.own.as_fd()));
    Ok(uplink.wait(sources, until)?.collect())
}
