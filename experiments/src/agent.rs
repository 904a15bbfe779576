//! One agent's luck in one query.

use tallyproof_registry::AgentId;
use tallyproof_sketch::Rank;

#[derive(Clone, Copy)]
pub struct Agent {
    pub id: AgentId,
    pub rank: Rank,
    /// How many agents rank lower.
    pub position: u32,
    pub called: bool,
    /// From 0 to 1. The agents with the least are the first to be offline.
    pub uptime: f32,
    /// From 0 to 1. Hostile relays own the agents up to some point.
    pub place: f32,
}
