//! When the last backup was taken, so that an alert can say that it is old.

use jiff::Timestamp;
use tallyproof_ledger::{Change, Ledger};
use tallyproof_serving::refusal::Refusal;

use crate::BACKUPS;

const LAST: &str = "last";

/// For a backup that is whole on disk.
pub fn backed_up(began: Timestamp) -> Change {
    Change::new().put(BACKUPS, LAST, crate::encode(&began))
}

pub fn last(ledger: &Ledger) -> Result<Option<Timestamp>, Refusal> {
    crate::get(ledger, BACKUPS, LAST)
}
