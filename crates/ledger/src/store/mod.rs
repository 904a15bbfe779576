//! One querier's disk: the Raft log and the state that it builds, in one `fjall` database.
//!
//! They share a journal, so one fsync covers a log entry and all the state written before it.

mod answers;
mod copy;
mod dropped;
mod extents;
mod fault;
mod journal;
mod keys;
mod later;
mod line;
mod lineage;
mod log;
mod machine;
mod manifests;
mod readers;
mod rows;
mod ruins;
mod saved;
mod scraps;
mod sweeper;
#[cfg(test)]
mod tests;
mod unreadable;
mod writes;

use std::ops::Bound;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use fjall::config::PartitioningPolicy;
use fjall::{
    CompressionType, Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode,
    Readable,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

pub use answers::{Found, Lookup};
pub use copy::{CopyReceiver, Piece, Pieces};
pub use dropped::Held;
pub use fault::Fault;
pub use journal::{OldLog, Remains};
pub use later::{Later, LaterChange};
pub use line::{Line, Place, TERMS};
pub use lineage::Lineage;
pub use log::Log;
pub use machine::{Machine, SnapshotData};
pub use ruins::{Ruins, strays};
pub use sweeper::Sweeper;
pub use unreadable::unreadable_file;

use crate::appended::Appended;
use crate::consensus::{LogId, Membership};
use crate::format::{self, FORMAT};
pub use crate::record::Serial;
use crate::tables::Watches;

const POLL: Duration = Duration::from_millis(10);
/// Longer than any working disk takes for one read or write.
const STALL: Duration = Duration::from_secs(2);
const CHECKED_KEYS: usize = 500;
const CACHE_BYTES: u64 = 16 << 20;
const MEMTABLE_BYTES: u64 = 8 << 20;
const JOURNAL_BYTES: u64 = 128 << 20;

pub struct Store {
    database: Database,
    log: Keyspace,
    /// All in one keyspace, so that no crash or torn journal can leave an index behind its data.
    state: Keyspace,
    writes: writes::Writes,
    tail: Mutex<log::Tail>,
    readers: Mutex<readers::Readers>,
    copy_receiver: Arc<tokio::sync::Mutex<()>>,
    /// Each view holds a clone, so that [`Store::close`] can wait for all views to be dropped.
    views: Arc<()>,
    watches: Arc<Watches>,
    failure: watch::Sender<Option<Fault>>,
}

/// The root of the state, rewritten with every entry that is applied.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Head {
    pub applied: Option<LogId>,
    pub membership: Membership,
    /// Taken from the first command, to tell this history from that of any other cluster.
    pub origin: Option<u128>,
    /// The answers that exist. Any others on the disk have expired or are still being copied in.
    pub serials: std::ops::Range<Serial>,
    changes: u64,
    /// Which set of table rows is live. It is local: a copy fills the next one and then switches.
    generation: u64,
    /// The last entry that was not blank. Stores of format 1 may lack this and what follows.
    last_command: Appended<LogId>,
    /// A checksum of all the rows, by which they can be known whole after damage.
    rows_sum: Appended<u128>,
    /// The serials whose answers were destroyed.
    pub lost: Appended<Vec<Serial>>,
    /// When an answer that has expired was asked: the latest such time that is known.
    pub expired_to_ms: Appended<u64>,
}

/// The state at one moment.
pub struct View {
    pub head: Head,
    snapshot: fjall::Snapshot,
    log: Keyspace,
    state: Keyspace,
    /// Tells a long scan from one that hangs.
    rows_read: Arc<AtomicU64>,
    _counted: Arc<()>,
}

impl Store {
    pub fn open(path: &Path, watches: Arc<Watches>) -> Result<Arc<Store>, Fault> {
        let found = format::of_store(path).map_err(fjall::Error::Io)?;
        found.map_or(Ok(()), format::check)?;
        manifests::check(path)?;
        let database = Database::builder(path)
            .cache_size(CACHE_BYTES)
            .max_journaling_size(JOURNAL_BYTES)
            .journal_compression(CompressionType::None)
            .max_cached_files(Some(256))
            // With more workers, one spins for as long as another compacts.
            .worker_threads(1)
            .open()?;
        // A large table's whole filter or index does not stay in the cache, and would be read again
        // for every lookup. Partitioned filters and indexes stay cached.
        let options = || {
            KeyspaceCreateOptions::default()
                .max_memtable_size(MEMTABLE_BYTES)
                .filter_block_partitioning_policy(PartitioningPolicy::all(true))
                .index_block_partitioning_policy(PartitioningPolicy::all(true))
        };
        // Evidence goes to blob files, which compaction does not rewrite.
        let blobs = KvSeparationOptions::default().compression(CompressionType::None);
        let store = Store {
            log: database.keyspace("log", options)?,
            state: database.keyspace("state", || options().with_kv_separation(Some(blobs)))?,
            database,
            writes: Default::default(),
            tail: Mutex::default(),
            readers: Mutex::default(),
            copy_receiver: Arc::default(),
            views: Arc::default(),
            watches,
            failure: watch::Sender::new(None),
        };
        // What was just read back may have been only in the page cache.
        store.sync()?;
        crate::whole_file::sync_directories(path).map_err(fjall::Error::Io)?;
        store.load_tail()?;
        store.view()?.check_newest_answers()?;
        if found != Some(FORMAT) {
            format::mark(path, FORMAT).map_err(fjall::Error::Io)?;
        }
        store.wake_watches()?;
        Ok(Arc::new(store))
    }

    pub fn view(&self) -> Result<View, Fault> {
        let snapshot = self.whole_snapshot();
        let head =
            snapshot.get(&self.state, keys::HEAD)?.map(|bytes| decode(&bytes)).transpose()?;
        Ok(View {
            head: head.unwrap_or_default(),
            snapshot,
            log: self.log.clone(),
            state: self.state.clone(),
            rows_read: Arc::default(),
            _counted: self.views.clone(),
        })
    }

    /// Runs disk work off the async threads, and reports any fault in it.
    pub async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Arc<Store>) -> Result<T, Fault> + Send + 'static,
    ) -> Result<T, Fault> {
        let store = self.clone();
        let task = tokio::task::spawn_blocking(move || {
            work(&store).inspect_err(|fault| store.report(fault))
        });
        task.await.unwrap_or_else(|error| Err(Fault::Disk(error.to_string())))
    }

    /// Takes this store out of service, unless the fault is confined to one answer.
    pub fn report(&self, fault: &Fault) {
        if !matches!(fault, Fault::Answer { .. }) {
            self.failure.send_modify(|first| _ = first.get_or_insert_with(|| fault.clone()));
        }
    }

    pub fn failure(&self) -> watch::Receiver<Option<Fault>> {
        self.failure.subscribe()
    }

    /// Excludes the journal, since asking for its size would wait for any fsync that is under way.
    pub fn disk_bytes(&self) -> u64 {
        self.log.disk_space() + self.state.disk_space() + self.database.write_buffer_size()
    }

    /// Returns once nothing in this process uses the store's files any more.
    pub fn close(mut store: Arc<Store>) {
        // Requests that were under way still hold it, or a view of it.
        loop {
            match Arc::try_unwrap(store) {
                Ok(last) => {
                    while Arc::strong_count(&last.views) > 1 {
                        std::thread::sleep(POLL);
                    }
                    return;
                }
                Err(shared) => store = shared,
            }
            std::thread::sleep(POLL);
        }
    }

    fn sync(&self) -> Result<(), Fault> {
        Ok(self.database.persist(PersistMode::SyncData)?)
    }
}

impl View {
    /// Reads some index entries and table rows to verify their checksums. Returns the key to
    /// continue after, or `None` at the end.
    pub fn check_some(&self, after: &[u8]) -> Result<Option<Vec<u8>>, Fault> {
        let mut last = None;
        let range = (Bound::Excluded(after), Bound::Unbounded);
        for entry in self.snapshot.range::<&[u8], _>(&self.state, range).take(CHECKED_KEYS) {
            // Reading a key checks its whole block. Only large values lie outside it.
            last = Some(entry.into_inner_if(|key| key.first() == Some(&keys::ROW))?.0);
        }
        Ok(last.map(|key| key.to_vec()))
    }

    fn get<T: DeserializeOwned>(&self, key: &[u8]) -> Result<Option<T>, Fault> {
        self.snapshot.get(&self.state, key)?.map(|bytes| decode(&bytes)).transpose()
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("stored types always serialise")
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Fault> {
    postcard::from_bytes(bytes)
        .map_err(|error| Fault::Damaged(format!("unreadable value: {error}")))
}
