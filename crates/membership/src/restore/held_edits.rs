//! The edits that were waiting for a version when the backup or the snapshot was taken.
//!
//! The lost ledger went on to make them. Made again, they would pass for later than all that followed them
//! there. So they wait behind the gate, and are made only if no keepsake has their outcome.

use serde::Deserialize;
use tallyproof_ledger::{Change, Ledger, Row, Scan};
use tallyproof_registry::{Edit, RotationStep};
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, PENDING, REPEATED};

use super::gate::Gate;

/// The kind of subject of the edits that a keepsake calls for.
pub const AGAIN: &str = "regained";

/// The part of a pending row that matters here.
#[derive(Deserialize)]
struct Waiting {
    edit: Edit,
}

/// Divides pending edits into those that must wait, and the rest.
pub fn divide(ledger: &Ledger, rows: Vec<Row>) -> Result<(Vec<Row>, Vec<Row>), Refusal> {
    if Gate::read(ledger)?.makes_old_edits() {
        return Ok((Vec::new(), rows));
    }
    let start = ledger.doubted_below();
    Ok(rows.into_iter().partition(|row| {
        row.revision < start
            && ![REPEATED, AGAIN].iter().any(|it| row.key.starts_with(it))
            && tables::decode(row).is_ok_and(|it: Waiting| is_in_keepsakes(&it.edit))
    }))
}

/// Call it with the change that brings back a keepsake which has every later outcome.
pub fn discard(ledger: &Ledger, change: Change) -> Result<Change, Refusal> {
    let (held, _) = divide(ledger, ledger.scan(PENDING, Scan::default())?)?;
    Ok(held.iter().fold(change, |change, row| change.delete(PENDING, &row.key)))
}

fn is_in_keepsakes(edit: &Edit) -> bool {
    match edit {
        Edit::AddAgent { .. }
        | Edit::AddRelay { .. }
        | Edit::MoveRelay(..)
        | Edit::MoveQuerier(..)
        | Edit::MoveStore(..)
        | Edit::SetZone(..)
        | Edit::UseLan(..)
        | Edit::Configure(_)
        | Edit::Rotate(RotationStep::Stage(..)) => true,
        // Nothing that followed these can undo them.
        Edit::RemoveAgent(_) | Edit::RemoveRelay(_) | Edit::Shun(..) => false,
        // The queriers make these by themselves.
        Edit::PlaceRelay(_) | Edit::Rotate(_) | Edit::Renew | Edit::SetExtraPaths(_) => false,
    }
}
