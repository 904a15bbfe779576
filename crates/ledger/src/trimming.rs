//! How much of the Raft log is kept: so many entries, so many bytes, and what a copy's receiver needs.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use openraft::rt::{Instant as _, WatchReceiver};
use openraft::{LogIdOptionExt, RaftMetrics};

use crate::NodeId;
use crate::consensus::Types;
use crate::node::{Node, Raft};
use crate::store::Store;

const KEPT_BYTES: u64 = 64 << 20;
/// The most that is kept for a querier that is being sent a copy, or catching up after one.
const HELD_BYTES: u64 = 512 << 20;
/// Raft purges nothing that it is sending. So it sends no entries to a querier this far behind.
pub const FURTHEST_BEHIND_BYTES: u64 = 2 * HELD_BYTES;
/// Nothing is kept for a querier that has been silent this long.
const SILENCE: Duration = Duration::from_secs(30);

/// The last entry that each receiver of a copy has, or will have once its copy is in.
#[derive(Default)]
pub struct Holds(Mutex<BTreeMap<NodeId, u64>>);

impl Holds {
    /// Otherwise a copy that takes longer than the log lasts must be followed by another, for ever.
    pub fn keep_after(&self, index: u64, receiver: NodeId) {
        self.all().insert(receiver, index);
    }

    /// The last entry up to `due` that no receiver needs.
    fn limit(&self, due: u64, metrics: &RaftMetrics<Types>) -> u64 {
        let mut all = self.all();
        all.retain(|id, held| {
            let heard = metrics.heartbeat.as_ref().and_then(|all| *all.get(id)?);
            let matched = metrics.replication.as_ref().and_then(|all| *all.get(id)?).index();
            *held = matched.unwrap_or(0).max(*held);
            heard.is_some_and(|at| at.elapsed() < SILENCE) && matched < Some(due.max(*held))
        });
        all.values().copied().fold(due, u64::min)
    }

    fn all(&self) -> MutexGuard<'_, BTreeMap<NodeId, u64>> {
        self.0.lock().expect("no panic under this lock")
    }
}

pub async fn run(node: &Node, store: &Store, raft: &Raft) -> Infallible {
    let (mut changes, mut purged) = (raft.metrics(), None);
    while changes.changed().await.is_ok() {
        let (due, snapshot) = {
            let metrics = changes.borrow_watched();
            let snapshot = metrics.snapshot.index();
            let by_count = snapshot.and_then(|it| it.checked_sub(node.config.kept_log_entries));
            let due = by_count.max(store.last_beyond(KEPT_BYTES));
            let due = due.map(|due| node.holds.limit(due, &metrics));
            (due.max(store.last_beyond(HELD_BYTES)).min(metrics.last_applied.index()), snapshot)
        };
        // Raft purges only what it has a snapshot of, and a snapshot here is only a view.
        if due > snapshot {
            _ = raft.trigger().snapshot().await;
        }
        if let Some(through) = due.min(snapshot).filter(|it| Some(*it) > purged) {
            _ = raft.trigger().purge_log(through).await;
            purged = Some(through);
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    std::future::pending().await
}
