//! Taking expired answers and purged log entries off the disk. Each querier does it at its own pace.

use std::fs;
use std::time::{Duration, Instant};

use fjall::{Keyspace, Readable};

use super::answers::index_keys;
use super::keys::{self, ANSWER, EVIDENCE, LABEL};
use super::{Fault, Serial, Store, decode};

const ANSWERS_PER_STEP: usize = 2000;
/// Compact once the deleted answers exceed a twentieth of the remaining ones.
const WASTE_RATIO: u64 = 20;
const MAX_PURGED_BYTES: u64 = 96 << 20;
const MAX_REPLACED_BYTES: u64 = 32 << 20;
const LET_GO_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Default)]
pub struct Sweeper {
    next: Serial,
    /// Deleted since the last compaction.
    deleted: u64,
    /// What the log's files held at their last compaction, other than entries.
    lasting_bytes: u64,
    log_rests_until: Option<Instant>,
    lets_go_at: Option<Instant>,
}

impl Sweeper {
    /// A bounded amount of deleting, or else a compaction if one is due.
    pub fn step(mut self, store: &Store) -> Result<Sweeper, Fault> {
        let (deleted, left) = self.delete_some(store)?;
        self.deleted += deleted;
        if deleted < ANSWERS_PER_STEP as u64 && self.deleted > left / WASTE_RATIO {
            reclaim(store, &store.state)?;
            self.deleted = 0;
        }
        let began = Instant::now();
        let beside_entries = || store.log.disk_space().saturating_sub(store.log_bytes_from(0));
        if beside_entries() > self.lasting_bytes + MAX_PURGED_BYTES
            && Some(began) > self.log_rests_until
        {
            reclaim(store, &store.log)?;
            self.lasting_bytes = store.view()?.dropped_bytes()?;
            // Nothing is freed while a backup or a copy has a view of it, which may be for hours.
            let was_in_vain = beside_entries() > self.lasting_bytes + MAX_PURGED_BYTES;
            self.log_rests_until = was_in_vain.then(|| began + 10 * began.elapsed());
        }
        if Some(began) > self.lets_go_at && replaced_bytes(&store.log) > MAX_REPLACED_BYTES {
            let_go(store)?;
            self.lets_go_at = Some(began + LET_GO_EVERY);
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
        store.commit(batch)?;
        Ok((deleted, live.end - live.start))
    }
}

/// Forces compaction. A blob of evidence is freed only when a compaction reaches its small index
/// entry, which could otherwise take months.
fn reclaim(store: &Store, keyspace: &Keyspace) -> Result<(), Fault> {
    // The first compaction finds out which blob files are stale, and the second drops or rewrites them.
    for _ in 0..=usize::from(keyspace.is_kv_separated()) {
        let_go(store)?;
        keyspace.major_compact()?;
    }
    let_go(store)
}

/// `fjall` releases old versions only at a flush, and only those older than its latest write.
fn let_go(store: &Store) -> Result<(), Fault> {
    store.put(&store.log, keys::DUMMY_WRITE, &[])?;
    store.rewrite_journal()
}

/// The files that a compaction has replaced. A store that then falls quiet would keep them.
fn replaced_bytes(keyspace: &Keyspace) -> u64 {
    let files = fs::read_dir(keyspace.path().join("tables")).into_iter().flatten().flatten();
    let bytes: u64 = files.flat_map(|it| it.metadata()).map(|it| it.len()).sum();
    bytes.saturating_sub(keyspace.disk_space())
}
