//! The Raft log. One thread does all the writing, so that a slow fsync never holds up a heartbeat.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::{Arc, MutexGuard};
use std::time::{Duration, Instant};

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};
use tokio::sync::{mpsc, oneshot};

use super::extents::Extents;
use super::keys::{self, ENTRY};
use super::{Fault, OldLog, STALL, Store, decode, encode};
use crate::Revision;
use crate::consensus::{Entry, LogId, Types, Vote, size_bytes};
use crate::links::WriteTime;

const MAX_QUEUED_JOBS: usize = 256;
/// How much goes to a follower in one message.
const BATCH_BYTES: usize = 1 << 20;
const WRITE_TIME_KEPT_FOR: Duration = Duration::from_secs(20);

#[derive(Clone)]
pub struct Log {
    store: Arc<Store>,
    jobs: mpsc::Sender<Job>,
}

/// What is known about the log without reading the disk.
#[derive(Default)]
pub(super) struct Tail {
    vote: Option<Vote>,
    purged: Option<LogId>,
    last: Option<LogId>,
    /// Where the log ends in the journal, and on the disk.
    written: Option<LogId>,
    synced: Option<LogId>,
    /// Entries that are on their way to the disk.
    queued: BTreeMap<u64, Entry>,
    pub(super) extents: Extents,
    writing_since: Option<Instant>,
    /// When each of the last few writes ended, and how long it took with its sync.
    last_writes: [Option<(Instant, Duration)>; 3],
    vote_saved_at: Option<Instant>,
    #[cfg(feature = "test-hooks")]
    least_write_time: Arc<std::sync::Mutex<Duration>>,
    pub(super) applying_since: Option<Instant>,
    /// The last entry that was applied since the store was opened, and the last of those that a sync covered.
    pub(super) applied: Revision,
    applied_on_disk: Revision,
    jobs: Option<mpsc::WeakSender<Job>>,
}

type Write = dyn FnOnce(&Store) -> Result<(), Fault> + Send;

struct Job {
    write: Box<Write>,
    synced: Box<dyn FnOnce(Result<(), Fault>) + Send>,
}

impl Log {
    pub fn start(store: Arc<Store>) -> Log {
        let (jobs, queue) = mpsc::channel(MAX_QUEUED_JOBS);
        store.tail().jobs = Some(jobs.downgrade());
        let writer = store.clone();
        std::thread::spawn(move || write_jobs(&writer, queue));
        Log { store, jobs }
    }

    async fn submit(&self, job: Job) -> io::Result<()> {
        self.jobs.send(job).await.map_err(|_| stopped())
    }

    async fn write(
        &self,
        write: impl FnOnce(&Store) -> Result<(), Fault> + Send + 'static,
    ) -> io::Result<()> {
        let (done, result) = oneshot::channel();
        self.submit(Job {
            write: Box::new(write),
            synced: Box::new(|result| _ = done.send(result)),
        })
        .await?;
        Ok(result.await.map_err(io::Error::other)??)
    }

    async fn read(&self, indexes: Range<u64>, max_bytes: usize) -> io::Result<Vec<Entry>> {
        Ok(self.store.run(move |store| store.entries(indexes, max_bytes)).await?)
    }
}

fn stopped() -> io::Error {
    io::Error::other("the log's writer has stopped")
}

/// Jobs that queued up during one fsync share the next.
fn write_jobs(store: &Store, mut queue: mpsc::Receiver<Job>) {
    let mut jobs = Vec::new();
    while queue.blocking_recv_many(&mut jobs, MAX_QUEUED_JOBS) > 0 {
        let (writes, waiting): (Vec<_>, Vec<_>) =
            jobs.drain(..).map(|job| (job.write, job.synced)).unzip();
        let began = Instant::now();
        store.tail().writing_since = Some(began);
        let written = writes.into_iter().try_for_each(|write| write(store));
        let result = written.and_then(|()| store.sync_log());
        #[cfg(feature = "test-hooks")]
        {
            let least = *store.tail().least_write_time.lock().expect("no panic under this lock");
            std::thread::sleep(least.saturating_sub(began.elapsed()));
        }
        let mut tail = store.tail();
        tail.writing_since = None;
        tail.last_writes.rotate_right(1);
        tail.last_writes[0] = Some((Instant::now(), began.elapsed()));
        drop(tail);
        if let Err(fault) = &result {
            store.report(fault);
        }
        waiting.into_iter().for_each(|synced| synced(result.clone()));
        if result.is_err() {
            return;
        }
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let start = match range.start_bound() {
            Bound::Included(&index) => index,
            Bound::Excluded(&index) => index + 1,
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&index) => index.saturating_add(1),
            Bound::Excluded(&index) => index,
            Bound::Unbounded => u64::MAX,
        };
        self.read(start..end, usize::MAX).await
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        self.read(start..end, BATCH_BYTES).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.store.tail().vote)
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Log;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let tail = self.store.tail();
        Ok(LogState { last_purged_log_id: tail.purged, last_log_id: tail.last })
    }

    async fn get_log_reader(&mut self) -> Log {
        self.clone()
    }

    async fn save_vote(&mut self, &vote: &Vote) -> io::Result<()> {
        self.write(move |store| store.put_vote(vote)).await?;
        self.store.tail().vote_saved_at = Some(Instant::now());
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
        I::IntoIter: Send,
    {
        let entries: Vec<Entry> = entries.into_iter().collect();
        self.store.enqueue(&entries);
        self.submit(Job {
            write: Box::new(move |store| store.put_entries(&entries)),
            synced: Box::new(|result| flushed.io_completed(result.map_err(Into::into))),
        })
        .await
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.write(move |store| store.truncate_after(last)).await
    }

    async fn purge(&mut self, through: LogId) -> io::Result<()> {
        self.write(move |store| store.purge(through)).await
    }
}

impl Store {
    /// The vote, and the end of the log. Both include what has not reached the disk yet.
    pub fn position(&self) -> (Option<Vote>, Option<LogId>) {
        let tail = self.tail();
        (tail.vote, tail.last)
    }

    /// The end of the log on the disk. This querier has acknowledged nothing beyond it.
    pub fn last_synced(&self) -> Option<LogId> {
        self.tail().synced
    }

    /// After a power cut, at least this much of the log is still applied.
    pub fn applied_on_disk(&self) -> Revision {
        self.tail().applied_on_disk
    }

    /// For an entry that has been applied. It shares the log's next sync, unless one has covered it.
    pub async fn sync_applied(self: &Arc<Self>, entry: Revision) -> io::Result<()> {
        if self.applied_on_disk() >= entry {
            return Ok(());
        }
        let jobs = self.tail().jobs.as_ref().and_then(mpsc::WeakSender::upgrade);
        let log = Log { store: self.clone(), jobs: jobs.ok_or_else(stopped)? };
        log.write(|_| Ok(())).await
    }

    /// Whether a read or a write has been under way for longer than any working disk takes.
    pub fn is_stalled(&self) -> bool {
        let Tail { writing_since, applying_since, .. } = *self.tail();
        let lasts = |since: Option<Instant>, limit| since.is_some_and(|it| it.elapsed() > limit);
        // One entry may take thousands of reads to apply.
        self.reads_hang() || lasts(writing_since, STALL) || lasts(applying_since, 4 * STALL)
    }

    pub fn write_time(&self) -> WriteTime {
        let Tail { last_writes: writes, writing_since, .. } = *self.tail();
        let is_recent = writes[0].is_some_and(|it| it.0.elapsed() < WRITE_TIME_KEPT_FOR);
        let quickest = writes.map(|it| it.map(|it| it.1)).into_iter().min().flatten();
        let latest = writes[0].map(|it| it.1).max(writing_since.map(|it| it.elapsed()));
        WriteTime {
            quickest: quickest.filter(|_| is_recent).unwrap_or_default(),
            latest: latest.unwrap_or_default(),
        }
    }

    pub fn vote_saved_at(&self) -> Option<Instant> {
        self.tail().vote_saved_at
    }

    #[cfg(feature = "test-hooks")]
    pub fn slow_down(&self, least_write_time: Arc<std::sync::Mutex<Duration>>) {
        self.tail().least_write_time = least_write_time;
    }

    /// Before Raft starts: raises the vote to at least `vote`, and starts an empty log with `first`.
    pub fn prepare(&self, vote: Option<Vote>, first: Option<Entry>) -> Result<(), Fault> {
        if let Some(vote) = vote.filter(|vote| Some(*vote) > self.position().0) {
            self.put_vote(vote)?;
        }
        self.enqueue(first.as_slice());
        self.put_entries(first.as_slice())?;
        self.sync_log()
    }

    /// Before Raft starts: appends the part of `old` that is past the state, which it must follow.
    pub fn resume(&self, mut old: OldLog) -> Result<(), Fault> {
        let applied = self.view()?.head.applied;
        old.entries.retain(|entry| Some(entry.log_id) > applied);
        let Some(last) = old.last().or(applied) else { return Ok(()) };
        self.prepare(Some(Vote { leader_id: last.leader_id, committed: false }), None)?;
        self.load_tail()?;
        if self.position().1 == applied {
            self.put_entries(&old.entries)?;
            self.sync()?;
        }
        self.load_tail()
    }

    /// Only writes these down. They need not make a log.
    pub fn hold(&self, entries: &[Entry]) -> Result<(), Fault> {
        self.put_entries(entries)?;
        self.sync()
    }

    fn sync_log(&self) -> Result<(), Fault> {
        let applied = self.tail().applied;
        self.sync_and_mark()?;
        let mut tail = self.tail();
        (tail.synced, tail.applied_on_disk) = (tail.written, applied);
        Ok(())
    }

    pub(super) fn load_tail(&self) -> Result<(), Fault> {
        let vote = self.log.get(keys::VOTE)?.map(|bytes| decode(&bytes)).transpose()?;
        let purged: Option<LogId> =
            self.log.get(keys::PURGED)?.map(|bytes| decode(&bytes)).transpose()?;
        let kept = keys::numbered(ENTRY, purged.next_index())..keys::numbered(ENTRY, u64::MAX);
        let (mut last, mut extents) = (purged, Extents::default());
        for entry in self.log.range(kept) {
            let entry @ Entry { log_id, .. } = decode(&entry.value()?)?;
            extents.push(&entry);
            if last.is_some_and(|last| last.index + 1 != log_id.index) {
                return Err(Fault::Damaged(format!(
                    "the log has a hole before entry {}",
                    log_id.index
                )));
            }
            last = Some(log_id);
        }
        *self.tail() =
            Tail { vote, purged, last, written: last, synced: last, extents, ..Tail::default() };
        // A copy or a restore leaves the state ahead of the log.
        match self.view()?.head.applied {
            Some(applied) if Some(applied.index) > last.index() => self.purge(applied),
            _ => Ok(()),
        }
    }

    pub(super) fn tail(&self) -> MutexGuard<'_, Tail> {
        self.tail.lock().expect("no panic under this lock")
    }

    fn entries(&self, indexes: Range<u64>, max_bytes: usize) -> Result<Vec<Entry>, Fault> {
        let kept = {
            let tail = self.tail();
            indexes.start.max(tail.purged.next_index())..indexes.end.min(tail.last.next_index())
        };
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for index in kept {
            let queued = self.tail().queued.get(&index).cloned();
            let stored = || {
                self.log.get(keys::numbered(ENTRY, index))?.map(|bytes| decode(&bytes)).transpose()
            };
            let Some(entry) = queued.map_or_else(stored, |entry| Ok(Some(entry)))? else {
                continue;
            };
            bytes += size_bytes(&entry);
            entries.push(entry);
            if bytes >= max_bytes {
                break;
            }
        }
        Ok(entries)
    }

    fn put_vote(&self, vote: Vote) -> Result<(), Fault> {
        self.tail().vote = Some(vote);
        self.put(&self.log, keys::VOTE, &encode(&vote))
    }

    pub(super) fn enqueue(&self, entries: &[Entry]) {
        let mut tail = self.tail();
        for entry in entries {
            tail.last = Some(entry.log_id);
            tail.extents.push(entry);
            tail.queued.insert(entry.log_id.index, entry.clone());
        }
    }

    fn put_entries(&self, entries: &[Entry]) -> Result<(), Fault> {
        let mut batch = self.database.batch();
        for entry in entries {
            batch.insert(&self.log, keys::numbered(ENTRY, entry.log_id.index), encode(entry));
        }
        self.commit(batch)?;
        let mut tail = self.tail();
        for entry in entries {
            tail.queued.remove(&entry.log_id.index);
            tail.written = Some(entry.log_id);
        }
        Ok(())
    }

    fn truncate_after(&self, last: Option<LogId>) -> Result<(), Fault> {
        let end = self.tail().last.next_index();
        if last.next_index() < end {
            let mut batch = self.delete_entries(last.next_index()..end);
            self.keep_dropped(&mut batch, &self.entries(last.next_index()..end, usize::MAX)?);
            self.commit(batch)?;
            let mut tail = self.tail();
            tail.extents.truncate(last.next_index());
            tail.last = last.max(tail.purged);
            (tail.written, tail.synced) = (tail.last, tail.synced.min(tail.last));
        }
        Ok(())
    }

    pub(super) fn purge(&self, through: LogId) -> Result<(), Fault> {
        let mut tail = self.tail();
        let doomed = tail.purged.next_index()..tail.last.next_index().min(through.index + 1);
        tail.purged = Some(through);
        tail.extents.purge(through.index);
        if tail.last.index() <= Some(through.index) {
            // The state that replaces these entries has been synced.
            (tail.last, tail.written, tail.synced) = (Some(through), Some(through), Some(through));
        }
        drop(tail);
        let mut batch = self.delete_entries(doomed);
        batch.insert(&self.log, keys::PURGED, encode(&through));
        self.commit(batch)
    }

    fn delete_entries(&self, indexes: Range<u64>) -> fjall::OwnedWriteBatch {
        let mut batch = self.database.batch();
        indexes.for_each(|index| batch.remove(&self.log, keys::numbered(ENTRY, index)));
        batch
    }
}
