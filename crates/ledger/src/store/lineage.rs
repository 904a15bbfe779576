//! Whether this store came from a backup, and which history it has gone on with.

use fjall::Readable;
use serde::{Deserialize, Serialize};

use super::{Fault, Head, Serial, Store, View, decode, encode, keys};
use crate::Table;
use crate::consensus::LogId;

/// One row, with the origin of the last history that began with a backup. Unlike the lineage, it is
/// in every copy of the store.
const RESTORED: Table = Table::named("ledger.restored");

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Lineage {
    #[default]
    Plain,
    /// Just restored. It is not known yet whether other queriers hold more than the backup.
    Restored,
    /// Its history is that of `parent` up to `at`, and its own from there on.
    Forked { parent: Option<u128>, at: Option<LogId>, from_backup: bool },
}

impl View {
    pub fn lineage(&self) -> Result<Lineage, Fault> {
        let stored = self.snapshot.get(&self.log, keys::LINEAGE)?;
        stored.map_or(Ok(Lineage::Plain), |bytes| decode(&bytes))
    }

    pub fn restored(&self) -> Result<Option<u128>, Fault> {
        // A store that an earlier release restored has no row.
        if let Lineage::Forked { from_backup: true, .. } = self.lineage()? {
            return Ok(self.head.origin);
        }
        self.row(RESTORED, "")?.map(|row| decode(&row.value)).transpose()
    }

    /// Whether a copy that broke off has left answers past the head.
    pub fn has_answers_ahead(&self) -> bool {
        let label = |serial| keys::numbered(keys::LABEL, serial);
        let ahead = label(self.head.serials.end)..label(Serial::MAX);
        self.snapshot.range(&self.state, ahead).next().is_some()
    }
}

impl Store {
    /// Only while Raft is not running. `origin` replaces the one in the head.
    pub fn set_lineage(&self, lineage: Lineage, origin: Option<u128>) -> Result<(), Fault> {
        if let Some(applied) = self.view()?.head.applied.filter(|_| origin.is_some()) {
            // An empty disk that replayed the log would work out the old origin.
            self.purge(applied)?;
        }
        let mut batch = self.database.batch();
        batch.insert(&self.log, keys::LINEAGE, encode(&lineage));
        if let Some(name) = origin {
            let mut head = Head { origin, ..self.view()?.head };
            if let Lineage::Forked { from_backup: true, at, .. } = lineage {
                let row = (at.map_or(0, |it| it.index), encode(&name));
                let key = keys::row(head.generation, RESTORED.name(), "");
                batch.insert(&self.state, key, encode(&row));
                head.rows_sum = Default::default();
            }
            batch.insert(&self.state, keys::HEAD, encode(&head));
        }
        self.commit(batch)?;
        self.sync()
    }
}
