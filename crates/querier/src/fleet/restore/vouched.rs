//! The row that says that the queriers' disks are the latest, on a keeper's word or an admin's.
//!
//! It holds until they next all start afresh, as they do after a rollback.

use tallyproof_ledger::{Change, Ledger, Revision};

use crate::refusal::Refusal;
use crate::tables::{self, RESTORE_MARK};

const ROW: &str = "vouched";
/// Says that queriers have started afresh and asked for a word, though the ledger has never had one.
const AWAITED: &str = "awaited";

#[derive(Default)]
pub struct Vouched {
    pub holds: bool,
    /// If not, no keepsake may exist yet, as at a fleet's first start.
    pub by_a_keepsake: bool,
    /// Whether an operator had to accept, for this start, that damage has destroyed changes.
    pub is_loss_accepted: bool,
}

impl Vouched {
    pub fn read(ledger: &Ledger) -> Result<Self, Refusal> {
        let Some(row) = ledger.get(RESTORE_MARK, ROW)? else { return Ok(Self::default()) };
        let start = last_fresh_start(ledger)?;
        Ok(Self {
            holds: row.revision > start,
            by_a_keepsake: tables::decode(&row)?,
            is_loss_accepted: ledger.last_repeated() > start,
        })
    }
}

pub fn write(change: Change, by_a_keepsake: bool) -> Change {
    change.put(RESTORE_MARK, ROW, tables::encode(&by_a_keepsake))
}

/// The first word on a ledger of a release that took no roll call. It stands as it is if it has been in
/// service ever since, as in a rolling upgrade.
pub fn first_word(ledger: &Ledger, is_in_service: bool) -> Result<Option<Change>, Refusal> {
    if ledger.get(RESTORE_MARK, ROW)?.is_some() || ledger.get(RESTORE_MARK, AWAITED)?.is_some() {
        return Ok(None);
    }
    let change = Change::new().expect(RESTORE_MARK, ROW, None).expect(RESTORE_MARK, AWAITED, None);
    Ok(Some(if is_in_service {
        write(change, false)
    } else {
        change.put(RESTORE_MARK, AWAITED, "")
    }))
}

/// Where the last term began whose leader had only just started.
pub fn last_fresh_start(ledger: &Ledger) -> Result<Revision, Refusal> {
    Ok(ledger.terms()?.iter().rfind(|it| it.is_fresh).map_or(0, |it| it.first))
}
