//! Where the ledger records how long answers are kept.

use crate::store::{Fault, View};

pub const SETTINGS: &str = "ledger.settings";
/// In decimal. Without this row, nothing is ever deleted.
pub const RETENTION_MS: &str = "retention_ms";

pub fn retention_ms(view: &View) -> Result<Option<u64>, Fault> {
    Ok(view
        .row(SETTINGS, RETENTION_MS)?
        .and_then(|row| str::from_utf8(&row.value).ok()?.parse().ok()))
}
