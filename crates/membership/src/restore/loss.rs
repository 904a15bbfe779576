//! A change that is known to be lost, and cannot come back by itself.

use serde::{Deserialize, Serialize};
use tallyproof_ledger::{Ledger, Revision};
use tallyproof_tables as tables;

use super::knowledge::Moment;

pub const EVERY_ANSWER: &str =
    "every saved answer, since the queriers started on empty disks or another fleet's";
pub const THE_LATEST: &str =
    "the latest changes, which no keepsake has, and which may have been revocations";
pub const NOT_KEPT_THEN: &str = "any changes to lists, indicators, monitors, settings and retention, \
    since the keepsakes are of a release that did not keep those";
pub const UNRECORDED: &str = "any enrolment or revocation that no keepsake has brought back";
pub const A_ROTATION: &str = "a rotation of the fleet key";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    pub what: String,
    /// The table, the key and the revision of the row that is out of date, if it is one.
    pub row: Option<(String, String, Option<Revision>)>,
    pub made_at: Option<Moment>,
}

impl Loss {
    pub fn of(what: String) -> Self {
        Self { what, row: None, made_at: None }
    }

    pub fn is_made_good(&self, ledger: &Ledger) -> bool {
        self.row.as_ref().is_some_and(|(table, key, revision)| {
            let row = tables::declared(table).and_then(|it| ledger.get(it.table, key).ok());
            row.is_some_and(|row| row.map(|it| it.revision) != *revision)
        })
    }
}
