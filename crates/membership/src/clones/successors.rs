//! *Successors*: each host's latest run that left another [open](super::open_runs).
//!
//! A restore loses the notices that followed its backup, and with them that one run took another's place.
//! The open run would show that, but it may have been dismissed. So the successor is kept, and comes back
//! as a [stray](super::strays), whose secret the host's next notice must show.

use tallyproof_ledger::{Change, Ledger};
use tallyproof_registry::PublicKey;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, SUCCESSORS};

use super::strays;

/// `None` if the ledger has that already.
pub fn note(ledger: &Ledger, key: &PublicKey, run: u32) -> Result<Option<Change>, Refusal> {
    let row = key.0.to_string();
    let is_news = tables::get(ledger, SUCCESSORS, &row)? != Some(run);
    Ok(is_news.then(|| Change::new().put(SUCCESSORS, &row, tables::encode(&run))))
}

/// For a row that a keepsake has brought back.
pub fn regain(change: Change, row: &str, value: &[u8]) -> Change {
    match (row.parse(), serde_json::from_slice(value)) {
        (Ok(key), Ok(run)) => strays::write(change, (key, run), Some(run)),
        _ => change,
    }
}
