//! How a querier names a host that it reaches by a tunnel: a WebSocket on its HTTPS port.
//!
//! Such a host gets an address in IPv6's discard prefix (RFC 6666), which no real sender has. So whatever
//! asks hosts with no relay works unchanged, and the address is the same at every querier.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use tallyproof_registry::AgentId;

/// The upper half of `100::/64`.
const DISCARD_PREFIX: u128 = 0x0100 << 48;

/// Why a host has a tunnel to a querier that does not reply to it by UDP.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// Its relays answer. It is asked by the tunnel only if they do not bring it, as others are by UDP.
    Spare = 444,
    /// It has no other way, so every sweep asks it by the tunnel.
    OnlyWay = 443,
}

/// The port shows the need.
pub fn tunnel_address(agent: AgentId, need: Need) -> SocketAddr {
    (Ipv6Addr::from_bits(DISCARD_PREFIX << 64 | u128::from(agent.0)), need as u16).into()
}

/// The host whose tunnel this address stands for. A driver must drop UDP that claims to come from one.
pub fn tunnel_owner(address: SocketAddr) -> Option<AgentId> {
    let IpAddr::V6(address) = address.ip() else { return None };
    (address.to_bits() >> 64 == DISCARD_PREFIX).then_some(AgentId(address.to_bits() as u32))
}
