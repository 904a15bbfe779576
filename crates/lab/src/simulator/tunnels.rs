//! The stores that can send no UDP beyond their LANs, whose hosts the queriers reach by tunnels.
//!
//! Only the addresses are imitated. A tunnel is open from the start, and loses and repeats datagrams as UDP
//! does, where TCP would send one copy and hold up all that follows a lost one.

use std::net::SocketAddr;

use tallyproof_protocol::wire::{Need, tunnel_address, tunnel_owner};
use tallyproof_registry::AgentId;

use super::{FleetSpec, fleet_spec};

pub struct Tunnels {
    /// The position of the first agent.
    first: usize,
    /// By agent ID.
    has_one: Vec<bool>,
}

impl Tunnels {
    /// The stores are spaced evenly over their IDs.
    pub fn new(plan: &FleetSpec) -> Self {
        let before = |store: usize| (store as f64 * plan.tcp_only) as usize;
        let stores = plan.registry.agents.iter().map(|it| it.store.index());
        let has_one = stores.map(|it| before(it + 1) > before(it)).collect();
        Self { first: plan.servers(), has_one }
    }

    /// Where a querier sees the node at this position, if that is a host with a tunnel.
    pub fn address_of(&self, position: usize) -> Option<SocketAddr> {
        let agent = position.checked_sub(self.first)?;
        self.has_one.get(agent)?.then(|| tunnel_address(AgentId(agent as u32), Need::OnlyWay))
    }

    /// The position of the node that has this address, of either kind.
    pub fn position_at(&self, address: SocketAddr) -> usize {
        tunnel_owner(address)
            .map_or_else(|| fleet_spec::position_at(address), |it| self.first + it.index())
    }
}
