//! The handle that a querier uses.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::StreamExt;
use tokio::sync::{Mutex, watch};
use tokio::task::JoinHandle;
use tokio::time::timeout_at;

use crate::absence::{self, Searched};
use crate::consensus::{Command, Outcome};
use crate::later_changes::REPEATED;
use crate::leader::{COPIES, Task, too_few_disks, wrong_result};
use crate::node::{Handler, Node};
use crate::peers::{Lane, Request};
use crate::record::Packed;
use crate::store::{Fault, Lookup, Store, View};
use crate::tables::check_key;
use crate::{
    AnswerPage, CallError, Change, Changed, Config, HistoryFilter, HistoryPage, KeptRows, Keyed,
    NodeId, OpenError, Record, Revision, Row, Saved, Scan, Snapshot, Status, Summary, Table, Term,
    Unavailable, calls, conditions, kept_rows, peers, recovery, supervisor,
};

const HISTORY_SYNC: Duration = Duration::from_millis(300);
/// The time allowed for a local read, even if the deadline has passed.
const LOCAL_READ: Duration = Duration::from_millis(100);
const READ_CLOCKS: Duration = Duration::from_millis(200);
const TELL_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_RECORD_BYTES: usize = 32 << 20;

/// Reads are linearizable unless they say "local": `Ok(None)` means certainly absent.
///
/// It needs a multi-threaded tokio runtime, and stops when its last clone is dropped.
#[derive(Clone)]
pub struct Ledger {
    pub(crate) node: Arc<Node>,
    stop: watch::Sender<bool>,
    task: Arc<Mutex<Option<JoinHandle<()>>>>,
}

impl Ledger {
    /// Returns once the disk is open and the port bound, and joins the others in the background.
    /// A first boot needs no flag: the cluster forms when all its queriers are up with empty disks.
    pub async fn open(config: Config) -> Result<Ledger, OpenError> {
        if !config.peers.contains_key(&config.id) {
            return Err(OpenError::NotAPeer(config.id));
        }
        let address = config.listen;
        let listener =
            peers::listen(address).map_err(|source| OpenError::Listen { address, source })?;
        let node = Arc::new(Node::new(config));
        let opened = supervisor::open_store(&node).await;
        match &opened {
            Err(Fault::Locked) => return Err(OpenError::InUse(node.config.data_dir.clone())),
            &Err(Fault::Newer(source)) => {
                return Err(OpenError::Newer { path: node.config.data_dir.clone(), source });
            }
            // The supervisor reports these, and repairs them or waits them out.
            Err(_) => {}
            Ok(store) => {
                check_members(&node.config, store)?;
                supervisor::publish(&node, store.clone());
            }
        }
        let (stop, stopped) = watch::channel(false);
        let task = tokio::spawn(supervisor::supervise(node.clone(), opened, listener, stopped));
        Ok(Ledger { node, stop, task: Arc::new(Mutex::new(Some(task))) })
    }

    pub async fn shutdown(&self) {
        self.stop.send_replace(true);
        if let Some(task) = self.task.lock().await.take() {
            _ = task.await;
        }
    }

    /// Acts as if reads of this querier's rows did not return until `meanwhile` has.
    #[cfg(feature = "test-hooks")]
    pub fn while_rows_hang(&self, meanwhile: impl FnOnce()) {
        let _hung = self.node.hung.write();
        meanwhile();
    }

    /// What a snapshot of this process would hold.
    #[cfg(feature = "test-hooks")]
    pub fn memory(&self) -> crate::peers::ages::Memory {
        self.node.peers.ages.memory()
    }

    /// How much of the log would still be applied after a power cut.
    #[cfg(feature = "test-hooks")]
    pub fn applied_on_disk(&self) -> Revision {
        self.node.store().map_or(0, |store| store.applied_on_disk())
    }

    /// Acts as if a write had just found the disk full.
    #[cfg(feature = "test-hooks")]
    pub fn fail_disk(&self) {
        _ = self.node.store().map(|store| store.report(&Fault::Disk("it is full".into())));
    }

    /// Local.
    pub fn status(&self) -> Status {
        self.node.status()
    }

    /// Local. Like [`Ledger::status`], but not `ready` if clients should rather ask another querier.
    pub fn serving_status(&self) -> Status {
        let status = self.status();
        if status.ready && self.is_poorly_linked() {
            let reason = "this querier's links to most of the others lose packets or let no calls in, or its disk is far slower than theirs: ask another";
            return Status { ready: false, reason: Some(reason.into()), ..status };
        }
        status
    }

    /// Local. Like [`Ledger::serving_status`], but `ready` only if an answer could be saved. Two
    /// queriers of three can change the tables, and cannot save.
    pub fn saving_status(&self) -> Status {
        let (node, status) = (&self.node, self.serving_status());
        let lacks_copies = match node.leads() {
            true => node.leads_without_copies(),
            false => node.leader_lacks_copies.load(Ordering::Relaxed),
        };
        if status.ready && lacks_copies {
            return Status { ready: false, reason: Some(too_few_disks().reason), ..status };
        }
        status
    }

    /// Local. Whether its links to a majority lose many packets, while another querier's do not. TCP
    /// then moves some 30 kB/s, so that one should do the work.
    pub fn is_poorly_linked(&self) -> bool {
        self.node.is_poorly_linked(self.id())
    }

    /// Local. [`Status::caught_up`], without reading the disk.
    pub fn is_caught_up(&self) -> bool {
        self.node.is_caught_up()
    }

    /// Local. The revision of the last change that was made again from a damaged store, or 0.
    pub fn last_repeated(&self) -> Revision {
        *self.watch(REPEATED).borrow()
    }

    /// Local. Where the log ended when most queriers last started on their disks alone, or 0. Those may
    /// have been rolled back, so a row of a lower revision cannot show that no later change is lost.
    /// Restarts of a minority, one after another, and changes of leader do not move it.
    pub fn doubted_below(&self) -> Revision {
        match self.node.has_served.load(Ordering::SeqCst) || self.node.lifecycle.borrow().caught_up
        {
            true => self.node.doubted_below.load(Ordering::SeqCst),
            false => Revision::MAX,
        }
    }

    /// Local. A name for the last history that began with a backup, if any did.
    pub fn restored(&self) -> Option<u128> {
        self.node.peek(View::restored).ok()?
    }

    /// Local. While this querier holds answers, it lets none expire.
    pub fn hold_answers(&self, holds: bool) {
        self.node.config.holds_answers.store(holds, Ordering::SeqCst);
    }

    /// Local. The Unix time by the middle one of the queriers' clocks, which no single wrong clock
    /// can move once three have been read.
    pub fn agreed_time_ms(&self) -> u64 {
        self.node.clocks.median_ms(self.node.config.unix_ms())
    }

    /// Local. The same for judging what has expired. No single fast clock moves it once two have been read.
    pub fn passed_time_ms(&self) -> u64 {
        self.node.clocks.low_median_ms(self.node.config.unix_ms())
    }

    /// One querier's word for a moment that is at most `age` ago, corrected if the clocks together
    /// rule it out.
    pub async fn check_time_ms(&self, claimed_ms: u64, age: Duration, deadline: Instant) -> u64 {
        let Node { clocks, config, .. } = &*self.node;
        let refresh = async {
            let mut replies = recovery::ask_everyone(&self.node);
            while clocks.fresh(config.unix_ms()) < config.majority()
                && replies.next().await.is_some()
            {}
        };
        let limit = READ_CLOCKS.min(deadline.saturating_duration_since(Instant::now()) / 2);
        _ = tokio::time::timeout(limit, refresh).await;
        let now_ms = self.agreed_time_ms();
        claimed_ms.clamp(now_ms.saturating_sub(age.as_millis() as u64), now_ms)
    }

    /// Resolves once the status is `ready`.
    pub async fn ready(&self) {
        let (mut lifecycle, mut leader) =
            (self.node.lifecycle.subscribe(), self.node.leader.subscribe());
        while !self.status().ready {
            tokio::select! { _ = lifecycle.changed() => {}, _ = leader.changed() => {} }
        }
    }

    pub fn id(&self) -> NodeId {
        self.node.config.id
    }

    /// Local. Two queriers may briefly both return true, so correctness must not depend on it.
    pub fn is_leader(&self) -> bool {
        *self.node.leader.borrow() == Some(self.id())
    }

    /// Local. The current leader, or `None` while no leader is heard. It may be this querier.
    pub fn watch_leader(&self) -> watch::Receiver<Option<NodeId>> {
        self.node.leader.subscribe()
    }

    /// If this querier leads, it steps down and asks `to` to stand for election. Another querier
    /// may win.
    pub async fn hand_over(&self, to: NodeId) {
        if let Ok(raft) = self.node.raft() {
            _ = raft.trigger().transfer_leader(to).await;
        }
    }

    /// Call it before [`Self::shutdown`], so that no other querier loses work. It passes the lead on,
    /// and finishes the calls that it is serving, until `deadline`.
    pub async fn retire(&self, deadline: Instant) {
        crate::succession::retire(&self.node).await;
        _ = tokio::time::timeout_at(deadline.into(), self.node.serving.closed()).await;
    }

    /// Sets the handler for other queriers' [`Ledger::call_peer`] calls.
    ///
    /// Each call is a task on the runtime from which this is called. The handler's future is dropped
    /// if its caller gives up.
    pub fn serve_calls<F>(&self, handler: impl Fn(Bytes) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Bytes> + Send + 'static,
    {
        self.node.handler.send_replace(Some(Handler {
            run: Arc::new(move |request| Box::pin(handler(request))),
            runtime: tokio::runtime::Handle::current(),
        }));
    }

    pub fn other_queriers(&self) -> Vec<NodeId> {
        self.node.config.others().collect()
    }

    /// Runs any other querier's handler, at most once. The call needs no leader, and fails if its
    /// connection breaks or is silent for 1.5 s, or longer while many calls wait for a live peer.
    pub async fn call_peer(
        &self,
        to: NodeId,
        request: Bytes,
        deadline: Instant,
    ) -> Result<Bytes, CallError> {
        calls::call_peer(&self.node, to, request, deadline).await
    }

    /// Sends a small message to another querier's listener, and returns within a second. Messages
    /// may be lost or overtake each other.
    pub async fn tell(&self, to: NodeId, message: Bytes) {
        _ = self.node.peers.call_on(Lane::Signals, to, &Request::Tell(message), TELL_TIMEOUT).await;
    }

    /// Sets the listener for [`Ledger::tell`]. It runs on the ledger's threads, so it must be quick.
    pub fn listen(&self, listener: impl Fn(NodeId, Bytes) + Send + Sync + 'static) {
        self.node.listener.send_replace(Some(Arc::new(listener)));
    }

    /// `Ok` only once the record is on three disks, or on a majority if that is more.
    pub async fn save(&self, record: Record, deadline: Instant) -> Result<Saved, Unavailable> {
        if self.node.config.peers.len() < COPIES {
            return Err(too_few_disks());
        }
        self.node.store()?;
        let packed = Arc::new(Packed::new(record).map_err(Unavailable::new)?);
        if packed.size_bytes() > MAX_RECORD_BYTES {
            return Err(Unavailable::new(format!(
                "an answer is limited to {MAX_RECORD_BYTES} bytes"
            )));
        }
        loop {
            match (
                self.node.write(Command::Save(packed.clone()), deadline).await?,
                &packed.label.key,
            ) {
                (Outcome::KeyConflict, _) => return Ok(Saved::Conflict),
                (Outcome::Repeat, Some(key)) => {
                    // The earlier answer is absent only if it has just expired. Then the key is
                    // free, so try again.
                    if let Some(Keyed { summary, answer }) = self.by_key(key, deadline).await? {
                        return Ok(Saved::Earlier { id: summary.id, answer });
                    }
                }
                (Outcome::IdTaken, _) => return Ok(Saved::IdTaken),
                (Outcome::Done, _) => return Ok(Saved::New),
                (Outcome::Repeat | Outcome::Changed(_), _) => return Err(wrong_result()),
            }
        }
    }

    pub async fn answer(&self, id: &str, deadline: Instant) -> Result<Option<Bytes>, Unavailable> {
        Ok(self.find(Lookup::Answer { id: id.into() }, deadline).await?.map(|found| found.answer))
    }

    pub async fn evidence(
        &self,
        id: &str,
        deadline: Instant,
    ) -> Result<Option<Bytes>, Unavailable> {
        Ok(self.find(Lookup::Evidence { id: id.into() }, deadline).await?.map(|found| found.answer))
    }

    /// Like [`Ledger::answer`], for a caller whose rights are judged by the local tables. It is
    /// refused if those are older than the answer, since they may lack a revocation.
    pub async fn answer_to_show(
        &self,
        id: &str,
        deadline: Instant,
    ) -> Result<Option<Bytes>, Unavailable> {
        self.find_to_show(Lookup::Answer { id: id.into() }, deadline).await
    }

    /// Like [`Ledger::answer_to_show`].
    pub async fn evidence_to_show(
        &self,
        id: &str,
        deadline: Instant,
    ) -> Result<Option<Bytes>, Unavailable> {
        self.find_to_show(Lookup::Evidence { id: id.into() }, deadline).await
    }

    /// Local. It is also there for an answer that is not yet on three disks.
    pub async fn summary(&self, id: &str) -> Result<Option<Summary>, Unavailable> {
        let lookup = Lookup::Answer { id: id.into() };
        let found = self.node.read(move |store| store.view()?.look_up(&lookup)).await?;
        Ok(found.map(|found| found.summary))
    }

    /// Local. If this answer came from a kept store, the name of the rows that came with it.
    pub fn kept_with(&self, answer: &str) -> Result<Option<String>, Unavailable> {
        let row = self.get(kept_rows::SETS, answer)?;
        Ok(row.map(|row| String::from_utf8_lossy(&row.value).into()))
    }

    /// Local. See [`Config::tables_of_answers`].
    pub async fn kept_rows(&self, name: String) -> Result<KeptRows, Unavailable> {
        self.node.read(move |store| kept_rows::read(&store.view()?, &name)).await
    }

    /// What is saved under an idempotency key. With a deadline of now, it looks only locally.
    pub async fn by_key(&self, key: &str, deadline: Instant) -> Result<Option<Keyed>, Unavailable> {
        self.find(Lookup::AnswerByKey { key: key.into() }, deadline).await
    }

    /// Newest first. It is the local copy, brought up to date if the leader is in reach.
    /// Each call looks at a bounded number of answers, so a short page may still have a `next`.
    pub async fn history(&self, filter: HistoryFilter) -> Result<HistoryPage, Unavailable> {
        if let Err(reason) = self.sync(Instant::now() + HISTORY_SYNC).await
            && !self.node.lifecycle.borrow().caught_up
        {
            return Err(reason);
        }
        let saved = self.saved_only();
        self.node.read(move |store| saved(store.view()?)?.history(&filter)).await
    }

    /// Local. When the latest of the answers beyond a page's `next` was asked. History is in the
    /// order of saving, and an answer from a kept store is saved long after it was asked.
    pub async fn latest_before(&self, next: u64) -> Result<Option<u64>, Unavailable> {
        self.node.read(move |store| store.view()?.latest_before(next)).await
    }

    /// Local. Up to `limit` answers in the order of saving, from the serial `first`, or from the
    /// oldest that is kept if that is later.
    pub async fn answers_from(&self, first: u64, limit: usize) -> Result<AnswerPage, Unavailable> {
        let saved = self.saved_only();
        let read = self.node.read(move |store| {
            let view = store.view()?;
            let kept = view.head.serials.clone();
            Ok(AnswerPage { kept, ..saved(view)?.answers_from(first, limit)? })
        });
        read.await
    }

    /// It takes effect at most once, however often it has to be sent. It fails if a condition that
    /// was set with [`crate::require`] no longer holds.
    pub async fn change(&self, change: Change, deadline: Instant) -> Result<Changed, Unavailable> {
        self.change_as(Task::Confirm, change, deadline).await
    }

    /// Like [`Self::change`], but a round trip sooner, for what is confirmed to nobody. If a querier is
    /// then resumed from a snapshot of its memory, no disk may keep it.
    pub async fn note(&self, change: Change, deadline: Instant) -> Result<Changed, Unavailable> {
        self.change_as(Task::Write, change, deadline).await
    }

    async fn change_as(
        &self,
        task: fn(Command) -> Task,
        mut change: Change,
        deadline: Instant,
    ) -> Result<Changed, Unavailable> {
        self.node.store()?;
        let conditions = conditions::current();
        change.expected.extend_from_slice(&conditions.expected);
        let changed = match self.node.write_as(task(Command::change(change)?), deadline).await? {
            Outcome::Changed(changed) => changed,
            other => return Err(Unavailable::new(format!("a change cannot end in {other:?}"))),
        };
        if changed == Changed::Conflict && !conditions.expected.is_empty() {
            self.sync(deadline).await?;
            if !self.peek_tables(move |view| view.meets(&conditions))? {
                return Err(Unavailable::new("the caller's rights have just changed: try again"));
            }
        }
        // Wait until the change is applied locally, so that the caller's next local read shows it.
        // The change is committed even if this wait times out.
        if let Ok(raft) = self.node.raft()
            && let Changed::Done(revision) = changed
        {
            let wait = raft
                .wait(Some(deadline.saturating_duration_since(Instant::now()).min(HISTORY_SYNC)));
            _ = wait.applied_index_at_least(Some(revision), "own change").await;
        }
        Ok(changed)
    }

    /// Waits until a committed change is on three disks. With three queriers, a commit is only two.
    pub async fn await_saved(
        &self,
        revision: Revision,
        deadline: Instant,
    ) -> Result<(), Unavailable> {
        self.node.await_saved(revision, deadline).await
    }

    /// Waits until this querier has all that was committed before the call, so that the local reads
    /// that follow are linearizable.
    pub async fn sync(&self, deadline: Instant) -> Result<(), Unavailable> {
        self.node.sync(deadline).await
    }

    /// Local, so it may be stale: see [`Status::caught_up`] and [`Ledger::sync`].
    pub fn get(&self, table: Table, key: &str) -> Result<Option<Row>, Unavailable> {
        if check_key(key).is_err() {
            return Ok(None);
        }
        let key = key.to_owned();
        #[cfg(feature = "test-hooks")]
        let hung = self.node.hung.clone();
        self.peek_tables(move |view| {
            #[cfg(feature = "test-hooks")]
            drop(hung.read());
            view.row(table, &key)
        })
    }

    /// Local, like [`Ledger::get`].
    pub fn scan(&self, table: Table, scan: Scan) -> Result<Vec<Row>, Unavailable> {
        scan.after.iter().chain([&scan.prefix]).try_for_each(|key| check_key(key))?;
        self.peek_tables(move |view| view.scan(table, &scan))
    }

    /// Local. All the rows of the tables in `whole`. The `others` count only for its revision.
    pub fn snapshot(&self, whole: Vec<Table>, others: Vec<Table>) -> Result<Snapshot, Unavailable> {
        self.peek_tables(move |view| Snapshot::of(view, &whole, &others))
    }

    /// Local. The latest, oldest first.
    pub fn terms(&self) -> Result<Vec<Term>, Unavailable> {
        self.peek_tables(View::terms)
    }

    /// Local. The revision of the table's last change, or 0.
    pub fn watch(&self, table: Table) -> watch::Receiver<Revision> {
        self.node.watches.subscribe(table)
    }

    /// A local read that is refused while a store that was reopened or rebuilt catches up, because
    /// the tables would seem to go back in time.
    fn peek_tables<T: Send + 'static>(
        &self,
        read: impl FnOnce(&View) -> Result<T, Fault> + Send + 'static,
    ) -> Result<T, Unavailable> {
        let store = self.node.store()?;
        let lifecycle = self.node.lifecycle.borrow();
        if lifecycle.rebuilding {
            return Err(Unavailable::new(
                "this querier is rebuilding its damaged store from the others",
            ));
        }
        if !lifecycle.caught_up && self.node.has_served.load(Ordering::SeqCst) {
            return Err(Unavailable::new("this querier is catching up after a disk fault"));
        }
        drop(lifecycle);
        Ok(store.peek(read)?)
    }

    /// Makes a view show only the answers that are on three disks.
    fn saved_only(&self) -> fn(View) -> Result<View, Fault> {
        if self.node.commit_is_saved() { Ok } else { View::up_to_mark }
    }

    async fn find(&self, lookup: Lookup, deadline: Instant) -> Result<Option<Keyed>, Unavailable> {
        let Some((found, is_local)) = self.fetch(lookup, deadline).await? else { return Ok(None) };
        if !is_local {
            // The caller may go on to read the local tables, which may be as far behind.
            self.sync(deadline.min(Instant::now() + HISTORY_SYNC)).await.ok();
        }
        Ok(Some(found))
    }

    async fn find_to_show(
        &self,
        lookup: Lookup,
        deadline: Instant,
    ) -> Result<Option<Bytes>, Unavailable> {
        let Some((found, is_local)) = self.fetch(lookup, deadline).await? else { return Ok(None) };
        if !is_local {
            self.sync(deadline).await?;
        }
        Ok(Some(found.answer))
    }

    /// An answer never changes, so a local hit is correct even on an old disk. The leader confirms
    /// a miss by key, and `absence.rs` one by ID. Also says whether the hit was local.
    async fn fetch(
        &self,
        lookup: Lookup,
        deadline: Instant,
    ) -> Result<Option<(Keyed, bool)>, Unavailable> {
        self.node.store()?;
        let mut found = None;
        // With three queriers, an answer from an earlier release may be on only two disks. So the
        // leader confirms a hit by key, which tells its asker that it is saved.
        if self.node.commit_is_saved() || !matches!(lookup, Lookup::AnswerByKey { .. }) {
            let (lookup, saved) = (lookup.clone(), self.saved_only());
            let local = self.node.read(move |store| saved(store.view()?)?.look_up(&lookup));
            let limit = deadline.max(Instant::now() + LOCAL_READ);
            found = timeout_at(limit.into(), local).await.ok().and_then(Result::ok).flatten();
        }
        let is_local = found.is_some();
        if !is_local {
            found = self.node.read_at_leader(lookup.clone(), deadline).await?;
        }
        if let (None, Lookup::Answer { id } | Lookup::Evidence { id }) = (&found, &lookup)
            && let Searched::Saved = absence::search_all(&self.node, id, deadline).await?
        {
            found = self.node.read_at_leader(lookup, deadline).await?;
        }
        let Some(found) = found else { return Ok(None) };
        let answer = found.body.expand().map_err(Unavailable::new)?;
        Ok(Some((Keyed { answer, summary: found.summary }, is_local)))
    }
}

fn check_members(config: &Config, store: &Store) -> Result<(), OpenError> {
    let found: Vec<_> =
        store.view().map(|view| view.head.membership.voter_ids().collect()).unwrap_or_default();
    let configured: Vec<_> = config.peers.keys().copied().collect();
    if found.is_empty() || found == configured {
        return Ok(());
    }
    Err(OpenError::OtherPeers { path: config.data_dir.clone(), found, configured })
}
