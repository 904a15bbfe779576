//! Taking expired answers off the disk. Each querier does it for itself, at its own pace.

use fjall::Readable;

use super::answers::index_keys;
use super::keys::{self, ANSWER, EVIDENCE, LABEL};
use super::{Fault, Serial, Store, decode};

const ANSWERS_PER_STEP: usize = 2000;
/// Compact once the deleted answers exceed a twentieth of the remaining ones.
const WASTE_RATIO: u64 = 20;

#[derive(Clone, Copy, Default)]
pub struct Sweeper {
    next: Serial,
    /// Deleted since the last compaction.
    deleted: u64,
}

impl Sweeper {
    /// A bounded amount of deleting, or else a compaction if one is due.
    pub fn step(mut self, store: &Store) -> Result<Sweeper, Fault> {
        let (deleted, left) = self.delete_some(store)?;
        self.deleted += deleted;
        if deleted < ANSWERS_PER_STEP as u64 && self.deleted > left / WASTE_RATIO {
            reclaim(store)?;
            self.deleted = 0;
        }
        Ok(self)
    }

    /// How many answers it deleted, and how many have not expired.
    fn delete_some(&mut self, store: &Store) -> Result<(u64, u64), Fault> {
        let view = store.view()?;
        let live = &view.head.serials;
        let expired =
            keys::numbered(LABEL, self.next.min(live.start))..keys::numbered(LABEL, live.start);
        let (mut batch, mut deleted) = (store.database.batch(), 0);
        for entry in view.snapshot.range(&store.state, expired).take(ANSWERS_PER_STEP) {
            let (key, label) = entry.into_inner()?;
            let serial = keys::number(&key)?;
            let parts = [LABEL, ANSWER, EVIDENCE].map(|kind| keys::numbered(kind, serial));
            for key in index_keys(&decode(&label)?, serial).chain(parts) {
                batch.remove(&store.state, key);
            }
            (self.next, deleted) = (serial + 1, deleted + 1);
        }
        batch.commit()?;
        Ok((deleted, live.end - live.start))
    }
}

/// Forces compaction. A blob of evidence is freed only when a compaction reaches its small index
/// entry, which could otherwise take months.
fn reclaim(store: &Store) -> Result<(), Fault> {
    // `fjall` releases old versions only at a flush, and only those older than its latest write.
    let let_go = || {
        store.log.insert(keys::DUMMY_WRITE, [])?;
        store.rewrite_journal()
    };
    // The first compaction finds out which files are stale, and the second drops or rewrites them.
    for _ in 0..2 {
        let_go()?;
        store.state.major_compact()?;
    }
    let_go()
}
