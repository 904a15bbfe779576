//! What a sweep has learned of the fleet.

use std::time::Duration;

use tallyproof_registry::{AgentId, RelayId};

use crate::{
    Time,
    querier::{pace::Size, receipts::Receipts},
    wire::PartId,
};

/// As of when it stopped waiting for receipts.
pub struct Account<'a> {
    pub receipts: &'a Receipts,
    pub started_at: Time,
    pub unix_ms: u64,
    pub size: Size,
    /// Whether it heard nobody, though some hosts may well be running.
    pub is_silent: bool,
    /// Whether it lacks most hosts, and too many queries explain that.
    pub is_stuck: bool,
    /// The queue that its later flows met.
    pub queue: Option<Duration>,
    /// The hosts that were heard although they had given notice of being off.
    pub back_on: Vec<AgentId>,
    pub better_primaries: Vec<(PartId, RelayId)>,
    /// The parts that should have been running, and brought nothing.
    pub lost_parts: Vec<PartId>,
}

/// As of its end.
pub struct Ending<'a> {
    pub receipts: &'a Receipts,
    pub started_at: Time,
    pub had_many_slow_hosts: bool,
}
