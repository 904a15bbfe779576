//! The random draws for one agent in one query.

use tallyproof_registry::AgentId;
use tallyproof_sketch::Rank;

#[derive(Clone, Copy)]
pub struct Agent {
    pub id: AgentId,
    pub rank: Rank,
    /// How many agents rank lower.
    pub position: u32,
    pub called: bool,
    /// Uniform from 0 to 1. An agent is offline if this is below the case's offline share.
    pub uptime: f32,
    /// Uniform from 0 to 1. Hostile relays own the agents for which this is below some threshold.
    pub place: f32,
}
