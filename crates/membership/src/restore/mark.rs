//! The row that says that a restored ledger may still lack hosts and revocations.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tallyproof_api::restore::Stage;
use tallyproof_ledger::{Change, Ledger, Revision, Scan, Table};
use tallyproof_registry::Registry;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, RESTORE_MARK, RESTORES};

use super::knowledge::MadeAt;
use super::loss::{EVERY_ANSWER, Loss, THE_LATEST};

const ROW: &str = "mark";
const ACCOUNTED_FOR: &str = "accounted-for";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    pub since: Timestamp,
    /// The registry's version in the backup, or on the disks that were rolled back.
    pub backup_version: u32,
    /// Its version when the loss was found.
    #[serde(default)]
    pub found_version: u32,
    pub stage: Stage,
    /// How many rows of keepsakes there were when it last became unconfirmed.
    pub returned: usize,
    /// Whether most of the keepers have returned one, and were current.
    pub tokens_known: bool,
    #[serde(default)]
    pub may_be_stale: bool,
    /// The keepsake whose changes are being made again, and how many versions that has taken.
    pub at_work_on: Option<MadeAt>,
    #[serde(default)]
    pub rounds: u8,
    /// The newest keepsake that has been dealt with.
    pub made_again: Option<MadeAt>,
    #[serde(default)]
    pub lost: Vec<Loss>,
    /// The version that staged the newest fleet key that a keepsake knows of.
    #[serde(default)]
    pub rotated_in: u32,
    /// The latest version of a keepsake that had news, and of a forgotten node's certificate.
    #[serde(default)]
    pub regained_version: u32,
    #[serde(default)]
    pub certified: u32,
}

impl Mark {
    pub fn new(backup_version: u32) -> Self {
        Self {
            since: tables::now(),
            backup_version,
            found_version: backup_version,
            stage: Stage::Listening,
            returned: 0,
            tokens_known: false,
            may_be_stale: false,
            at_work_on: None,
            rounds: 0,
            made_again: None,
            lost: Vec::new(),
            rotated_in: 0,
            regained_version: 0,
            certified: 0,
        }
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

    /// A change that holds only if there is no mark.
    pub fn absent() -> Change {
        Change::new().expect(RESTORE_MARK, ROW, None)
    }

    pub fn lacks_rotation(&self, registry: &Registry) -> bool {
        registry.keys().newest().staged < self.rotated_in
    }

    /// Whether the ledger has all that the sound keepsakes have, and nothing of another fleet's. It may
    /// wait long for an admin, so its own changes must then be kept. A keeper that calls later is asked
    /// for its keepsake first.
    pub fn may_replace_keepsakes(&self) -> bool {
        let is_foreign =
            self.found_version > 1 && self.lost.iter().any(|it| it.what == EVERY_ANSWER);
        self.stage == Stage::Unconfirmed && !is_foreign
    }

    /// What would still be lost after a restore of the same backup.
    pub fn owed(&self, ledger: &Ledger) -> Vec<Loss> {
        let lost =
            self.lost.iter().filter(|it| it.what != EVERY_ANSWER && !it.is_made_good(ledger));
        lost.cloned().chain(self.lacks_the_latest().then(|| Loss::of(THE_LATEST.into()))).collect()
    }

    pub fn whole_until(&self) -> u32 {
        self.backup_version.max(self.regained_version)
    }

    pub fn lacks_the_latest(&self) -> bool {
        self.certified > self.regained_version
    }

    pub fn end(change: Change, accounted_for: u32) -> Change {
        change.delete(RESTORE_MARK, ROW).put(
            RESTORE_MARK,
            ACCOUNTED_FOR,
            tables::encode(&accounted_for),
        )
    }
}

/// The version up to which every lost enrolment has come back, or an admin has done without it. An
/// earlier release's restore noted none, and ended before the present version.
pub fn accounted_for(ledger: &Ledger, present: u32) -> Result<u32, Refusal> {
    let has_finished_one =
        !ledger.scan(RESTORES, Scan::default())?.is_empty() && Mark::read(ledger)?.is_none();
    Ok(tables::get(ledger, RESTORE_MARK, ACCOUNTED_FOR)?.unwrap_or(if has_finished_one {
        present
    } else {
        0
    }))
}

/// Whether an unfinished restore waits for this row to be written again.
pub fn awaits_row(ledger: &Ledger, table: Table, key: &str) -> Result<bool, Refusal> {
    let is_it =
        |loss: &Loss| loss.row.as_ref().is_some_and(|it| it.0 == table.name() && it.1 == key);
    let lost = Mark::saved(ledger)?.map_or(Vec::new(), |it| it.0.lost);
    Ok(lost.iter().any(|it| is_it(it) && !it.is_made_good(ledger)))
}

/// The name of this history, if it began with a restore that has no mark yet.
pub fn unrecorded_restore(ledger: &Ledger) -> Result<Option<String>, Refusal> {
    let Some(name) = ledger.restored().map(|it| format!("{it:032x}")) else { return Ok(None) };
    Ok(ledger.get(RESTORES, &name)?.is_none().then_some(name))
}
