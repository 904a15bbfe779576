//! What looking for the host's LAN can find.

use ipnet::Ipv4Net;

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
