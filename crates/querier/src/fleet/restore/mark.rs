//! The row that says that a restored ledger may still lack hosts and revocations.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tallyproof_api::restore::Stage;
use tallyproof_ledger::{Change, Ledger, Revision};

use crate::refusal::Refusal;
use crate::tables::{self, RESTORE_MARK, RESTORES};

const ROW: &str = "mark";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    pub since: Timestamp,
    /// The registry's version in the backup.
    pub backup_version: u32,
    pub stage: Stage,
    /// How many keepsakes had come back when the newest of them was chosen.
    pub returned: usize,
    /// Whether those were from most of the keepers, and current.
    pub tokens_known: bool,
    #[serde(default)]
    pub may_be_stale: bool,
}

impl Mark {
    pub fn new(backup_version: u32) -> Self {
        let (since, stage) = (tables::now(), Stage::Listening);
        Self { since, backup_version, stage, returned: 0, tokens_known: false, may_be_stale: false }
    }

    /// The mark, if it stands. It has no revision in the moment before it is first saved.
    pub fn read(ledger: &Ledger) -> Result<Option<(Self, Option<Revision>)>, Refusal> {
        // In this order, a mark that is being saved is seen in one form or the other.
        if unrecorded_restore(ledger)?.is_some() {
            return Ok(Some((Self::new(0), None)));
        }
        Ok(Self::saved(ledger)?.map(|(mark, revision)| (mark, Some(revision))))
    }

    pub fn saved(ledger: &Ledger) -> Result<Option<(Self, Revision)>, Refusal> {
        let row = ledger.get(RESTORE_MARK, ROW)?;
        row.map(|row| Ok((tables::decode(&row)?, row.revision))).transpose()
    }

    pub fn write(&self, change: Change) -> Change {
        change.put(RESTORE_MARK, ROW, tables::encode(self))
    }

    /// A change that holds only if the mark still has this revision.
    pub fn unchanged(revision: Revision) -> Change {
        Change::new().expect(RESTORE_MARK, ROW, Some(revision))
    }

    pub fn end(change: Change) -> Change {
        change.delete(RESTORE_MARK, ROW)
    }
}

/// The name of this history, if it began with a restore on this querier that has no mark yet.
pub fn unrecorded_restore(ledger: &Ledger) -> Result<Option<String>, Refusal> {
    let Some(name) = ledger.restored().map(|it| format!("{it:032x}")) else { return Ok(None) };
    Ok(ledger.get(RESTORES, &name)?.is_none().then_some(name))
}

/// Refuses every token while it is not known which were revoked since the backup. If the relays
/// cannot tell, the first admin's is let in, since somebody has to put things right.
pub fn admit(
    ledger: &Ledger,
    is_first_admin: impl Fn() -> Result<bool, Refusal>,
) -> Result<(), Refusal> {
    let next = match Mark::read(ledger)? {
        None | Some((Mark { tokens_known: true, .. }, _)) => return Ok(()),
        Some((Mark { stage: Stage::Listening, .. }, _)) => "try again in a few seconds",
        Some(_) if is_first_admin()? => return Ok(()),
        Some(_) => "with the fleet's first admin token, run `tallyproof restore status`",
    };
    Err(Refusal::unavailable(format!(
        "the ledger was restored, and does not know yet which tokens were revoked since the \
         backup: {next}"
    )))
}
