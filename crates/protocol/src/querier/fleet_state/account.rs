//! What a sweep has learned of the fleet.

use std::time::Duration;

use tallyproof_registry::RelayId;

use crate::{
    Time,
    querier::{pace::Size, receipts::Receipts},
    wire::PartId,
};

/// How the relays did, as of when it stopped waiting for them.
pub struct Account<'a> {
    pub receipts: &'a Receipts,
    pub started_at: Time,
    pub size: Size,
    /// Whether it heard nobody, though some hosts may well be running.
    pub is_silent: bool,
    /// Whether it lacks most hosts, and too many queries explain that.
    pub is_stuck: bool,
    /// The queue that its later flows met, unless other work may have caused that.
    pub queue: Option<Duration>,
    pub better_primaries: Vec<(PartId, RelayId)>,
    /// The parts that should have been running, and brought nothing.
    pub lost_parts: Vec<PartId>,
}

/// Who was heard, once every host has had its time on every path.
pub struct Roll<'a> {
    pub receipts: &'a Receipts,
    pub started_at: Time,
    pub unix_ms: u64,
}
