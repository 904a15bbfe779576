//! Where the ledger records how long answers are kept.

use crate::Table;
use crate::store::{Fault, View};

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
