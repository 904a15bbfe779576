//! The edits that were waiting for a version when the backup was taken.
//!
//! The lost ledger went on to make them. Made again, they would pass for later than all that followed them
//! there. So they wait for the keepsakes, and are made only if none has their outcome.

use serde::Deserialize;
use tallyproof_api::restore::Stage;
use tallyproof_ledger::{Change, Ledger, Row, Scan};
use tallyproof_registry::{Edit, RotationStep};

use super::mark::Mark;
use super::vouched::last_fresh_start;
use crate::refusal::Refusal;
use crate::tables::{self, PENDING, REPEATED};

/// The part of a pending row that matters here.
#[derive(Deserialize)]
struct Waiting {
    edit: Edit,
}

/// Divides pending edits into those that must wait, and the rest.
pub fn divide(ledger: &Ledger, rows: Vec<Row>) -> Result<(Vec<Row>, Vec<Row>), Refusal> {
    if Mark::read(ledger)?.is_none_or(|it| it.0.stage != Stage::Listening) {
        return Ok((Vec::new(), rows));
    }
    let start = last_fresh_start(ledger)?;
    Ok(rows.into_iter().partition(|row| {
        row.revision < start
            && !row.key.starts_with(REPEATED)
            && tables::decode(row).is_ok_and(|it: Waiting| is_in_keepsakes(&it.edit))
    }))
}

/// Call it with the change that brings back a keepsake which has every later outcome.
pub fn discard(ledger: &Ledger, change: Change) -> Result<Change, Refusal> {
    let (held, _) = divide(ledger, ledger.scan(PENDING, Scan::default())?)?;
    Ok(held.iter().fold(change, |change, row| change.delete(PENDING, &row.key)))
}

/// A removal is left out, since nothing that followed it can undo it.
fn is_in_keepsakes(edit: &Edit) -> bool {
    matches!(
        edit,
        Edit::AddAgent { .. }
            | Edit::AddRelay { .. }
            | Edit::MoveRelay(..)
            | Edit::MoveStore(..)
            | Edit::UseLan(..)
            | Edit::Configure(_)
            | Edit::Rotate(RotationStep::Stage(..))
    )
}
