//! Work that only the leader can do, and how any querier gets that work done despite elections and
//! partitions.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use openraft::impls::ProgressResponder;
use openraft::rt::{Instant as _, WatchReceiver};
use openraft::{LogIdOptionExt, ReadPolicy};
use serde::{Deserialize, Serialize};
use tokio::time::{timeout, timeout_at};

use crate::consensus::{Command, LEASE, LeaderId, Outcome};
use crate::node::{Node, Raft};
use crate::peers::{ADDRESSES, Replacement, Reply, Request, timeout_for};
use crate::store::{Found, Lookup, Serial, View};
use crate::{Change, Changed, NodeId, Table, Unavailable, appliers};

/// An answer counts as saved once it is on this many disks.
pub const COPIES: usize = 3;

/// A row for each replacement whose record has been committed.
const REPLACEMENTS: Table = Table::named("ledger.replacements");

/// The first attempt's timeout. It doubles after each timeout, so that a slow disk can finish.
const FIRST_ATTEMPT: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// How long a peer's task is worked on. No caller waits longer for one attempt.
const LONGEST_ATTEMPT: Duration = Duration::from_secs(30);
const LONGEST_LAG: Duration = Duration::from_secs(5);
const LARGE_CHANGE_BYTES: usize = 256 << 10;
/// Only an answer with many groups is larger.
const LARGE_SAVE_BYTES: usize = 1 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub enum Task {
    Write(Command),
    Read(Lookup),
    /// Asks for a log index at or past everything committed so far.
    Barrier,
    /// Waits until the log is on [`COPIES`] disks up to this index.
    Copies(u64),
    /// Like `Write`, and then waits until a majority has applied the change. See [`appliers`].
    Confirm(Command),
}

#[derive(Serialize, Deserialize)]
pub enum Done {
    Written(Outcome),
    Read(Option<Found>),
    Barrier(u64),
}

/// Why an attempt failed.
struct Failure {
    reason: Unavailable,
    /// Whether the querier replied. If so it is reachable, and need not be tried through another
    /// peer.
    replied: bool,
}

impl Failure {
    fn refused(reason: Unavailable) -> Failure {
        Failure { reason, replied: true }
    }

    fn unheard(reason: impl ToString) -> Failure {
        Failure { reason: Unavailable::new(reason), replied: false }
    }
}

impl Task {
    fn size_bytes(&self) -> usize {
        if let Task::Write(command) | Task::Confirm(command) = self {
            command.size_bytes()
        } else {
            0
        }
    }
}

impl Node {
    pub async fn write(&self, command: Command, deadline: Instant) -> Result<Outcome, Unavailable> {
        self.write_as(Task::Write(command), deadline).await
    }

    pub async fn write_as(&self, task: Task, deadline: Instant) -> Result<Outcome, Unavailable> {
        match self.delegate(task, deadline).await? {
            Done::Written(outcome) => Ok(outcome),
            _ => Err(wrong_result()),
        }
    }

    pub async fn read_at_leader(
        &self,
        lookup: Lookup,
        deadline: Instant,
    ) -> Result<Option<Found>, Unavailable> {
        match self.delegate(Task::Read(lookup), deadline).await? {
            Done::Read(found) => Ok(found),
            _ => Err(wrong_result()),
        }
    }

    /// Waits until everything committed before the call has been applied here.
    pub async fn sync(&self, deadline: Instant) -> Result<(), Unavailable> {
        let call = async {
            match self.delegate(Task::Barrier, deadline).await? {
                Done::Barrier(index) => Ok(index),
                _ => Err(wrong_result()),
            }
        };
        let index = self.barriers.pass(deadline, call).await.ok_or_else(no_reply)??;
        let wait = self.raft()?.wait(Some(deadline.saturating_duration_since(Instant::now())));
        let applied = wait.applied_index_at_least(Some(index), "sync").await;
        applied.map(drop).map_err(|_| Unavailable::new("this querier is catching up"))
    }

    pub async fn await_saved(&self, index: u64, deadline: Instant) -> Result<(), Unavailable> {
        if !self.commit_is_saved() {
            self.delegate(Task::Copies(index), deadline).await?;
        }
        Ok(())
    }

    pub async fn lead_for_peer(&self, task: Task, pass_on: bool) -> Result<Done, Unavailable> {
        let leader = *self.leader.borrow();
        match leader {
            Some(leader) if pass_on || leader == self.config.id => {
                self.attempt(leader, task, false, LONGEST_ATTEMPT).await.map_err(|it| it.reason)
            }
            _ => Err(self.no_leader()),
        }
    }

    /// Sends the task to the leader, retrying until `deadline`. If no leader is known, or the
    /// leader did not reply, each peer in turn is asked to forward the task.
    async fn delegate(&self, task: Task, deadline: Instant) -> Result<Done, Unavailable> {
        let mut failure = no_reply();
        if deadline <= Instant::now() {
            return Err(failure);
        }
        let attempts = async {
            let mut leaders = self.leader.subscribe();
            let mut peers =
                self.config.others().cycle().skip(rand::random_range(0..self.config.peers.len()));
            let mut limit = timeout_for(FIRST_ATTEMPT, task.size_bytes());
            let mut unresponsive = None;
            loop {
                let leader = *leaders.borrow_and_update();
                let direct = leader.filter(|id| *id == self.config.id || Some(*id) != unresponsive);
                let target = direct.or_else(|| peers.next()).unwrap_or(self.config.id);
                let began = Instant::now();
                let Failure { reason, replied } =
                    match self.attempt(target, task.clone(), true, limit).await {
                        Ok(done) => return done,
                        Err(failed) => failed,
                    };
                failure = if direct.is_some() { reason } else { self.no_leader() };
                unresponsive = direct.filter(|_| !replied);
                if direct.is_some() && began.elapsed() >= limit {
                    limit = (2 * limit).min(LONGEST_ATTEMPT);
                }
                _ = timeout(RETRY_PAUSE, leaders.changed()).await;
            }
        };
        timeout_at(deadline.into(), attempts).await.map_err(|_| failure)
    }

    async fn attempt(
        &self,
        target: NodeId,
        task: Task,
        pass_on: bool,
        limit: Duration,
    ) -> Result<Done, Failure> {
        let work = async {
            if target == self.config.id {
                return timeout(limit, Box::pin(self.lead(task)))
                    .await
                    .unwrap_or_else(|_| Err(self.no_leader()))
                    .map_err(Failure::refused);
            }
            match self.peers.call(target, &Request::Lead { task, pass_on }, limit).await {
                Ok(Reply::Done(done)) => Ok(done),
                Ok(other) => Err(Failure::refused(Unavailable::new(other.unwanted()))),
                Err(error) => {
                    Err(Failure::unheard(format!("querier {target} did not reply: {error}")))
                }
            }
        };
        // A frozen leader never fails a call, so stop waiting as soon as there is a new leader.
        let mut leaders = self.leader.subscribe();
        tokio::select! {
            result = work => result,
            _ = leaders.wait_for(|leader| leader.is_some_and(|id| id != target) ), if self.follows(target) => {
                Err(Failure::unheard("the leader changed"))
            }
        }
    }

    /// False if another querier is known to be the leader, so that `target` is only forwarding.
    fn follows(&self, target: NodeId) -> bool {
        self.leader.borrow().is_none_or(|leader| leader == target)
    }

    async fn lead(&self, task: Task) -> Result<Done, Unavailable> {
        let raft = self.raft()?;
        let term = self.open_term(&raft).await?;
        match task {
            Task::Write(command) => {
                let is_save = matches!(command, Command::Save(_));
                if is_save && !self.commit_is_saved() {
                    self.check_copies_are_possible(&raft)?;
                    // The first mark must come before the first answer that it is to hide.
                    self.mark_saved(&raft, 0).await?;
                }
                let outcome = self.commit(&raft, term, command).await?;
                if is_save && !self.commit_is_saved() {
                    self.mark_saved(&raft, self.peek(|view| Ok(view.head.serials.end))?).await?;
                }
                Ok(Done::Written(outcome))
            }
            Task::Confirm(command) => {
                let outcome = self.commit(&raft, term, command).await?;
                if let Outcome::Changed(Changed::Done(revision)) = outcome {
                    appliers::await_majority(self, &raft, term, revision).await;
                }
                Ok(Done::Written(outcome))
            }
            Task::Read(lookup) => {
                self.barrier(&raft).await?;
                let by_key = matches!(lookup, Lookup::AnswerByKey { .. });
                let marks = !self.commit_is_saved();
                let read = self.read(move |store| {
                    let view = store.view()?;
                    let (found, end) = (view.look_up(&lookup)?, view.head.serials.end);
                    let is_unproven = (marks && found.is_some())
                        && match view.saved_mark()? {
                            Some(_) => view.up_to_mark()?.look_up(&lookup)?.is_none(),
                            None => by_key,
                        };
                    Ok((found, is_unproven.then_some(end)))
                });
                let (found, unproven) = read.await?;
                if let Some(end) = unproven {
                    self.mark_saved(&raft, end).await?;
                } else if by_key && found.is_none() {
                    // Do not report the key as unused while no answer could be saved under it.
                    self.check_copies_are_possible(&raft)?;
                }
                Ok(Done::Read(found))
            }
            Task::Barrier => Ok(Done::Barrier(self.barrier(&raft).await?)),
            Task::Copies(index) => {
                self.await_copies(&raft, index).await.map(|()| Done::Barrier(index))
            }
        }
    }

    /// Large commands go one at a time, so that a small one waits behind one at most. One that has
    /// been applied, or can no longer be, is not sent again. Otherwise each retry of a command that is
    /// only slow would keep a slow link as busy again.
    async fn commit(
        &self,
        raft: &Raft,
        term: LeaderId,
        mut command: Command,
    ) -> Result<Outcome, Unavailable> {
        let is_save = matches!(command, Command::Save(_));
        if command.size_bytes() <= if is_save { LARGE_SAVE_BYTES } else { LARGE_CHANGE_BYTES } {
            return propose(raft, term, command).await.ok_or_else(|| self.no_leader());
        }
        let turn = self.large_command.clone().lock_owned().await;
        match command.clone() {
            Command::Save(packed) => {
                let earlier = self.read(move |store| store.view()?.earlier_save(&packed)).await?;
                if let Some(outcome) = earlier {
                    return Ok(outcome);
                }
            }
            Command::Change { receipt, change } => {
                self.barrier(raft).await?;
                let is_settled = move |view: &View| {
                    Ok(view.receipt(receipt)?.is_some() || !view.meets(&change)?)
                };
                if self.peek(is_settled)? {
                    // No row has this revision. A retry gets the first result, by its receipt.
                    let change = Change::new().expect(REPLACEMENTS, "", Some(0)).into();
                    command = Command::Change { receipt, change };
                }
            }
            Command::Expire { .. } => {}
        }
        let raft = raft.clone();
        let commit = tokio::spawn(async move {
            let _turn = turn;
            propose_while_leading(&raft, term, command).await
        });
        commit.await.ok().flatten().ok_or_else(|| self.no_leader())
    }

    /// Returns this querier's term as the leader, once that term's mark is committed.
    async fn open_term(&self, raft: &Raft) -> Result<LeaderId, Unavailable> {
        let term = *raft.as_leader().map_err(|_| self.no_leader())?.leader_id();
        #[cfg(feature = "test-hooks")]
        if self.config.omits_marks {
            return Ok(term);
        }
        let mut marked = self.marked_term.clone().lock_owned().await;
        if *marked == Some(term) {
            return Ok(term);
        }
        self.barrier(raft).await?;
        let is_fresh = !self.has_served.load(Ordering::SeqCst);
        let mark = Command::change(self.peek(move |view| Ok(view.next_mark(term, is_fresh)))?)?;
        // It outlives a caller that gives up, so that no term gets two marks.
        let raft = raft.clone();
        let commit = tokio::spawn(async move {
            propose_while_leading(&raft, term, mark).await.map(|_| *marked.insert(term))
        });
        commit.await.ok().flatten().ok_or_else(|| self.no_leader())
    }

    /// Confirms leadership with a quorum on every read (Raft's ReadIndex). No lease is trusted, so
    /// no clock error can cause a false "absent".
    async fn barrier(&self, raft: &Raft) -> Result<u64, Unavailable> {
        let read = raft.ensure_linearizable(ReadPolicy::ReadIndex).await;
        Ok(read.map_err(|_| self.no_leader())?.index())
    }

    /// Whether a Raft commit implies [`COPIES`] disks. With three queriers it implies only two.
    pub fn commit_is_saved(&self) -> bool {
        self.config.majority() >= COPIES
    }

    /// Refuses a save while too few queriers are reachable, so that the log does not gain answers
    /// that claim to be `saved` and are not.
    fn check_copies_are_possible(&self, raft: &Raft) -> Result<(), Unavailable> {
        if self.commit_is_saved() {
            return Ok(());
        }
        let metrics = raft.metrics().borrow_watched().clone();
        let in_touch = |id: &NodeId| {
            // A querier that is receiving a copy answers heartbeats, but has no matched log entry
            // yet.
            let matched = metrics.replication.as_ref().and_then(|all| *all.get(id)?);
            matched.is_some() && self.hears(*id)
        };
        (self.config.others().filter(in_touch).count() + 1 >= COPIES)
            .then_some(())
            .ok_or_else(too_few_disks)
    }

    /// Whether this querier leads, and that one answers its heartbeats.
    pub fn hears(&self, follower: NodeId) -> bool {
        let heard =
            |raft: Raft| *raft.metrics().borrow_watched().heartbeat.as_ref()?.get(&follower)?;
        self.raft().ok().and_then(heard).is_some_and(|at| at.elapsed() < LEASE)
    }

    pub fn leads(&self) -> bool {
        *self.leader.borrow() == Some(self.config.id)
    }

    pub fn leads_without_copies(&self) -> bool {
        let lacks_copies =
            |raft: Raft| self.check_copies_are_possible(&raft).is_err() || self.copies_lag(&raft);
        self.leads() && self.raft().is_ok_and(lacks_copies)
    }

    /// Whether an entry has waited for its last copy for longer than any asker would.
    fn copies_lag(&self, raft: &Raft) -> bool {
        let replication = raft.metrics().borrow_watched().replication.clone().unwrap_or_default();
        let Ok(store) = self.store() else { return false };
        // A new leader has yet to learn how far the others have got.
        let last = store.position().1.index().unwrap_or(0);
        let awaited = replication.values().map(|matched| matched.map_or(last, |it| it.index + 1));
        let lagging = awaited.filter(|index| store.log_age_from(*index) > LONGEST_LAG).count();
        self.config.peers.len() < COPIES + lagging
    }

    /// Marks the answers that reached their third disk after their askers had given up.
    pub async fn mark_stragglers(&self) -> Result<(), Unavailable> {
        match self.peek(|view| Ok((view.saved_mark()?, view.head.serials.end)))? {
            (Some(_), end) if !self.commit_is_saved() => self.mark_saved(&self.raft()?, end).await,
            _ => Ok(()),
        }
    }

    /// Returns once the ledger says that the answers before `end` are on three disks.
    async fn mark_saved(&self, raft: &Raft, end: Serial) -> Result<(), Unavailable> {
        let is_marked =
            || self.peek(move |view| Ok(view.saved_mark()?.is_some_and(|it| it.end >= end)));
        while !is_marked()? {
            let _turn = self.marking.lock().await;
            if is_marked()? {
                break;
            }
            self.check_copies_are_possible(raft)?;
            let (change, applied) =
                self.peek(|view| Ok((view.mark_all_saved()?, view.head.applied)))?;
            self.await_copies(raft, applied.map_or(0, |it| it.index)).await?;
            let term = self.open_term(raft).await?;
            propose(raft, term, Command::change(change)?).await.ok_or_else(|| self.no_leader())?;
        }
        Ok(())
    }

    /// Commits each replacement's record, unless that has been done.
    pub async fn record_replacements(&self) -> Result<(), Unavailable> {
        for (id, Replacement { generation, address, record }) in self.peers.replacements() {
            let (id, key) = (id.to_string(), format!("{id}/{}", generation.key()));
            let row = key.clone();
            if self.peek(move |view| view.row(REPLACEMENTS, &row))?.is_none() {
                let change = record.expect(REPLACEMENTS, &key, None).put(REPLACEMENTS, &key, "");
                let command = Command::change(change.put(ADDRESSES, &id, address))?;
                self.write(command, Instant::now() + 3 * FIRST_ATTEMPT).await?;
            }
        }
        Ok(())
    }

    async fn await_copies(&self, raft: &Raft, index: u64) -> Result<(), Unavailable> {
        let wait = raft.wait(Some(2 * LEASE));
        let copied = wait.metrics(
            |metrics| {
                let matched = metrics.replication.iter().flat_map(|all| all.values().flatten());
                matched.filter(|log_id| log_id.index >= index).count() >= COPIES
            },
            "three copies",
        );
        copied.await.map(drop).map_err(|_| too_few_disks())
    }

    fn no_leader(&self) -> Unavailable {
        Unavailable::new(format!(
            "fewer than {} queriers are in reach and ready",
            self.config.majority()
        ))
    }
}

/// Commits a command, but only in `term`.
async fn propose(raft: &Raft, term: LeaderId, command: Command) -> Option<Outcome> {
    let (responder, written) = ProgressResponder::complete_only();
    raft.write(command).with_leader(term).responder(responder).await.ok()?;
    Some(written.await.ok()?.ok()?.data)
}

async fn propose_while_leading(raft: &Raft, term: LeaderId, command: Command) -> Option<Outcome> {
    let wait = raft.wait(None);
    tokio::select! {
        outcome = propose(raft, term, command) => outcome,
        _ = wait.metrics(|now| now.vote.leader_id > term, "a later term") => None,
    }
}

pub fn too_few_disks() -> Unavailable {
    Unavailable::new(format!(
        "saving an answer needs {COPIES} queriers, and fewer are in reach and keeping up"
    ))
}

fn no_reply() -> Unavailable {
    Unavailable::new("the leader did not reply in time")
}

pub fn wrong_result() -> Unavailable {
    Unavailable::new(
        "the leader's reply was of the wrong kind; do all queriers run the same version?",
    )
}
