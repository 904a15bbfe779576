//! Tables as they were at one moment, and the history that led to it.

use serde::{Deserialize, Serialize};

use crate::store::{Fault, View};
use crate::{Revision, Row, Scan, Table};

/// The changes that one leader made. After a restore or a rollback, revisions are used again for other
/// changes, but never under the same `id`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Term {
    pub id: u64,
    pub first: Revision,
    pub last: Revision,
    /// Whether its leader had only just started, as after an outage or a rollback.
    pub is_fresh: bool,
}

pub struct Snapshot {
    pub tables: Vec<(Table, Vec<Row>)>,
    /// That of the last change to any of them.
    pub revision: Revision,
    /// The latest, oldest first.
    pub terms: Vec<Term>,
}

impl Snapshot {
    pub(crate) fn of(view: &View, whole: &[Table], others: &[Table]) -> Result<Self, Fault> {
        let mut snapshot = Self { tables: Vec::new(), revision: 0, terms: view.terms()? };
        for &table in whole {
            snapshot.tables.push((table, view.scan(table, &Scan::default())?));
        }
        for &table in whole.iter().chain(others) {
            snapshot.revision = snapshot.revision.max(view.revision_of(table)?);
        }
        Ok(snapshot)
    }
}
