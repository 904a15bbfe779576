//! Whether this store came from a backup, and which history it has gone on with.

use fjall::Readable;
use serde::{Deserialize, Serialize};

use super::{Fault, Head, Serial, Store, View, decode, encode, keys};
use crate::consensus::LogId;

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
        if origin.is_some() {
            batch.insert(&self.state, keys::HEAD, encode(&Head { origin, ..self.view()?.head }));
        }
        batch.commit()?;
        self.sync()
    }
}
