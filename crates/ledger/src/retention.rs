//! How long answers and hunts are kept, and what may expire now.

use std::sync::atomic::Ordering::SeqCst;

use crate::node::Node;
use crate::store::{Fault, View};
use crate::{Ledger, Table};

pub const SETTINGS: Table = Table::named("ledger.settings");
/// In decimal. Without this row, nothing is ever deleted.
pub const RETENTION_MS: &str = "retention_ms";

pub fn retention_ms(view: &View) -> Result<Option<u64>, Fault> {
    Ok(view
        .row(SETTINGS, RETENTION_MS)?
        .and_then(|row| str::from_utf8(&row.value).ok()?.parse().ok()))
}

/// An answer that was asked before this has expired, or soon will.
pub fn oldest_kept_ms(view: &View, now_ms: u64) -> Result<u64, Fault> {
    let by_period = retention_ms(view)?.map_or(0, |period| now_ms.saturating_sub(period));
    Ok(by_period.max(view.head.expired_to_ms.0.map_or(0, |expired| expired + 1)))
}

/// The time by which ages are judged, so that no minority of clocks deletes anything. `None` while a
/// keepsake, or a change that is still to be repeated, may bring a longer period.
pub fn expiry_clock_ms(node: &Node) -> Option<u64> {
    node.clocks
        .passed_ms()
        .filter(|_| node.is_caught_up() && !node.config.holds_answers.load(SeqCst))
}

/// `None` while nothing may expire.
pub fn expired_before_ms(node: &Node) -> Option<u64> {
    // In this order, since the hold ends only once the period is right.
    let now_ms = expiry_clock_ms(node)?;
    Some(node.peek(retention_ms).ok()?.map_or(0, |period_ms| now_ms.saturating_sub(period_ms)))
}

impl Ledger {
    /// Local. Whether a majority of all the queriers' clocks have passed this Unix time.
    pub fn has_passed(&self, unix_ms: u64) -> bool {
        self.node.clocks.passed_ms() > Some(unix_ms)
    }

    /// Local. What is dated before this Unix time may be deleted now, as answers of that time are.
    pub fn expired_before_ms(&self) -> u64 {
        expired_before_ms(&self.node).unwrap_or(0)
    }
}
