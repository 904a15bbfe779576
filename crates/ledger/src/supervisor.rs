//! Runs a querier's ledger: opens the store, surveys the peers, and runs Raft. After a disk fault
//! it starts again from the first step.
//!
//! Reopening after a fault needs no separate safety argument, because every start distrusts the
//! disk.

use std::convert::Infallible;
use std::io::Read;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};
use std::{fs, io};

use openraft::EntryPayload;
use openraft::rt::{Instant as _, WatchReceiver};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::config::{DAMAGED, STORE};
use crate::consensus::{self, Entry, LEASE, LogId, Vote};
use crate::node::{Lifecycle, Node, Raft};
use crate::peer_status::PeerStatus;
use crate::peers::{self, Network, Reply, Request};
use crate::recovery::{Watermarks, survey};
use crate::salvage::salvage;
use crate::store::{Fault, Lineage, Log, Machine, Remains, Store, unreadable_file};
use crate::{
    NodeId, Unavailable, damaged, fast_election, later_changes, maintenance, succession, trimming,
};

const POLL: Duration = Duration::from_millis(50);
const DISK_RETRY: Duration = Duration::from_secs(1);
/// The longest pause between attempts to salvage, each of which reads a whole journal.
const SALVAGE_REST: Duration = Duration::from_secs(5);
/// The free space required before reopening, so that the store can flush its memtables. It doubles
/// with each *strike*, which is a background write or an I/O error within a minute of opening.
const PROBE_MIB: u32 = 16;
/// After more strikes than this, on a disk with 512 MiB free, the store is treated as damaged.
const MAX_STRIKES: u32 = 5;

/// What this process knows of its earlier stores, whatever has become of the disk.
#[derive(Clone, Copy, Default)]
struct Memory {
    /// A log position at least as high as any that this querier has acknowledged.
    acknowledged: Option<LogId>,
    /// The vote of a leader that has all that the store which was set aside had.
    leader_with_everything: Option<Vote>,
}

pub async fn open_store(node: &Node) -> Result<Arc<Store>, Fault> {
    let (path, watches) = (node.config.data_dir.join(STORE), node.watches.clone());
    let opened = tokio::task::spawn_blocking(move || Store::open(&path, watches)).await;
    let store = opened.unwrap_or_else(|panic| Err(Fault::Damaged(panic.to_string())))?;
    let set_aside = node.config.data_dir.join(DAMAGED);
    let remains = tokio::task::spawn_blocking(move || Remains::of(&set_aside));
    node.remains.send_replace(remains.await.ok().flatten());
    later_changes::announce(node).await;
    let has_joined = store.position().1.is_some() && store.view()?.lineage()? != Lineage::Restored;
    let origin = store.view()?.head.origin;
    node.peers.recall(has_joined, origin).await.map_err(|error| Fault::Disk(error.to_string()))?;
    maintenance::learn_addresses(node, &store).await?;
    Ok(store)
}

/// Makes an open store readable, and visible to surveys.
pub fn publish(node: &Node, store: Arc<Store>) {
    let rebuilding = node.config.data_dir.join(DAMAGED).exists();
    node.lifecycle.send_replace(Lifecycle {
        store: Some(store),
        rebuilding,
        ..Lifecycle::default()
    });
}

pub async fn supervise(
    node: Arc<Node>,
    opened: Result<Arc<Store>, Fault>,
    listener: TcpListener,
    mut stop: watch::Receiver<bool>,
) {
    tokio::select! { _ = stop.wait_for(|stop| *stop) => {} () = run_with_reopening(&node, opened) => {} () = peers::serve(node.clone(), listener) => {} }
    withdraw(&node, "this querier has stopped".into()).await;
    // The handler may hold a clone of this ledger, which would be a reference cycle.
    node.handler.send_replace(None);
}

/// Runs the ledger, and reopens the store after each fault. Never returns.
async fn run_with_reopening(node: &Arc<Node>, mut opened: Result<Arc<Store>, Fault>) {
    let dir = &node.config.data_dir;
    let (mut strikes, mut memory, mut may_have_entries) = (0u32, Memory::default(), true);
    loop {
        let (began, has_opened) = (Instant::now(), opened.is_ok());
        let fault = match opened {
            Ok(store) => tokio::select! {
                fault = run_until_fault(node, store, memory) => fault,
                () = lost_time(node) => {
                    let reason = "this querier's clock has stood still, its process is a new one, or it has \
                                  forgotten messages that it sent, so it may have been resumed from a snapshot; \
                                  it is asking the others what it has missed";
                    tracing::warn!("{reason}");
                    withdraw(node, reason.into()).await;
                    node.peers.ages.has_lost_time.send_replace(false);
                    (memory, opened) = (Memory::default(), reopen(node).await);
                    continue;
                }
                address = replaced(node) => {
                    let reason = format!(
                        "this querier was replaced by the one at {address}; turn it off, or if this \
                         is the new machine, start it again on an empty data_dir"
                    );
                    tracing::error!("{reason}");
                    withdraw(node, reason).await;
                    return std::future::pending().await;
                }
            },
            Err(fault) => fault,
        };
        let cure = match fault {
            Fault::Damaged(_) => "it is being rebuilt from the other queriers",
            _ => "free some space or fix the disk, and it will rejoin by itself",
        };
        let reason =
            format!("this querier is out of service, because in {} {fault}; {cure}", dir.display());
        tracing::error!("{reason}");
        let had_recovered = node.lifecycle.borrow().has_recovered();
        let last_peer_status = withdraw(node, reason).await;
        let synced = last_peer_status.as_ref().map(|status| status.last_log_id);
        may_have_entries |= synced.flatten().is_some();
        memory.acknowledged = synced.and_then(|synced| match had_recovered {
            true => synced,
            false => synced.max(Some(memory.acknowledged?)),
        });
        if !matches!(fault, Fault::Damaged(_)) {
            node.lifecycle.send_modify(|lifecycle| lifecycle.last_peer_status = last_peer_status);
        }

        let soon_again = matches!(fault, Fault::Background | Fault::Medium(_))
            && began.elapsed() < Duration::from_secs(60);
        strikes = if soon_again { strikes + 1 } else { 0 };
        await_room(dir, PROBE_MIB << strikes.saturating_sub(1)).await;
        if matches!(fault, Fault::Damaged(_))
            || strikes > MAX_STRIKES
            || has_bad_sector(dir, &fault).await
        {
            strikes = 0;
            if !dir.join(DAMAGED).exists() {
                memory.leader_with_everything = damaged::leader_with_everything(node).await;
            }
            match damaged::set_aside(dir, may_have_entries) {
                Ok(()) => may_have_entries = false,
                Err(error) => tracing::error!(%error, "cannot set the damaged store aside"),
            }
        } else if !has_opened {
            sleep(DISK_RETRY).await;
        }
        opened = reopen(node).await;
    }
}

/// Call it once the disk has been seen to work.
async fn has_bad_sector(dir: &Path, fault: &Fault) -> bool {
    let Fault::Medium(_) = fault else { return false };
    let store = dir.join(STORE);
    let found = tokio::task::spawn_blocking(move || unreadable_file(&store)).await;
    let Ok(Some(file)) = found else { return false };
    tracing::error!("{} cannot be read, so the store is being rebuilt", file.display());
    true
}

async fn reopen(node: &Node) -> Result<Arc<Store>, Fault> {
    sleep(POLL).await;
    let store = open_store(node).await?;
    store.run(|store| store.rewrite_journal()).await?;
    publish(node, store.clone());
    Ok(store)
}

/// Runs the ledger on an open store until there is a fault.
async fn run_until_fault(node: &Arc<Node>, store: Arc<Store>, memory: Memory) -> Fault {
    let mut failure = store.failure();
    let reported =
        async { failure.wait_for(Option::is_some).await.ok().and_then(|fault| fault.clone()) };
    let fault = tokio::select! {
        Some(fault) = reported => fault,
        Err(fault) = take_part(node, &store, memory) => fault,
    };
    // Raft's error is often only a consequence of the store's, so prefer the store's.
    store.failure().borrow().clone().unwrap_or(fault)
}

async fn take_part(
    node: &Arc<Node>,
    store: &Arc<Store>,
    memory: Memory,
) -> Result<Infallible, Fault> {
    let started = Instant::now();
    let Watermarks { vote, log } = find_watermarks(node, started, memory).await;
    let first = log.is_none().then(|| first_entry(node.config.peers.keys().copied()));
    store.run(move |store| store.prepare(vote, first)).await?;
    // The best disk may be one that is still out of service, with entries that no other could write.
    let log = log.min(memory.acknowledged.or(log));

    let (id, config) = (node.config.id, consensus::raft_config(node.config.kept_log_entries));
    #[cfg(feature = "test-hooks")]
    store.slow_down(node.config.least_write_time.clone());
    let raft = Raft::new(
        id,
        config,
        Network::new(node.clone()),
        Log::start(store.clone()),
        Machine::start(store.clone()),
    )
    .await
    .map_err(|error| Fault::Damaged(error.to_string()))?;
    node.lifecycle.send_modify(|lifecycle| {
        (lifecycle.raft, lifecycle.log_watermark, lifecycle.obstacle) =
            (Some(raft.clone()), log, None)
    });

    tokio::select! {
        fault = track_leader(node, &raft) => Err(fault),
        never = later_changes::follow(node) => match never {},
        never = trimming::run(node, store, &raft) => match never {},
        fault = async {
            reach_watermark(node, store, started).await;
            raft.runtime_config().elect(true);
            tokio::select! {
                never = fast_election::run(node, &raft) => match never {},
                never = succession::run(node, &raft) => match never {},
                fault = async { catch_up(node, store, memory).await; maintenance::run(node, store).await } => fault,
            }
        } => Err(fault),
    }
}

async fn find_watermarks(node: &Node, started: Instant, memory: Memory) -> Watermarks {
    #[cfg(feature = "test-hooks")]
    if let (true, Ok(own)) = (node.skips_survey.swap(false, Ordering::SeqCst), node.peer_status()) {
        return Watermarks { vote: own.vote, log: own.last_log_id };
    }
    let (mut warned, mut next_salvage, mut is_alone) = (started, started, false);
    let mut searched = None;
    loop {
        let attempt = async {
            if !is_alone {
                node.peers.check_own_address().await?;
                is_alone = true;
            }
            survey(node, started, memory.acknowledged.is_some()).await
        };
        match attempt.await {
            Ok(watermarks) => return watermarks,
            Err(mut reason) => {
                if let Some((id, format)) = node.peers.known().other_formats.first_key_value() {
                    reason = Unavailable::new(format!("cannot talk to querier {id}: {format}"));
                }
                if let Some(address) = node.peers.replaced_by() {
                    reason = Unavailable::new(format!(
                        "this querier was replaced by the one at {address}; turn it off, or if this \
                         is to take its place, run `tallyproof ledger replace`"
                    ));
                }
                if warned.elapsed() > Duration::from_secs(5) {
                    warned = Instant::now();
                    tracing::warn!("{reason}");
                }
                node.lifecycle.send_modify(|lifecycle| {
                    (lifecycle.obstacle, lifecycle.pledged) = (Some(reason), None)
                });
                if Instant::now() >= next_salvage && node.lifecycle.borrow().rebuilding {
                    let began = Instant::now();
                    if let Err(error) = salvage(node, &mut searched).await {
                        tracing::warn!(%error, "cannot take entries back from the damaged store");
                    }
                    next_salvage = Instant::now() + (10 * began.elapsed()).min(SALVAGE_REST);
                }
                sleep(POLL).await;
            }
        }
        refresh_rebuilding(node);
    }
}

/// On a first boot every querier writes this same entry, so it does not matter who is first.
fn first_entry(members: impl Iterator<Item = NodeId>) -> Entry {
    let log_id = LogId::new(Vote::new(0, 0).leader_id, 0);
    Entry { log_id, payload: EntryPayload::Membership(consensus::membership(members)) }
}

async fn reach_watermark(node: &Node, store: &Store, started: Instant) {
    let reached = async {
        while store.last_synced() < node.lifecycle.borrow().log_watermark {
            sleep(POLL / 5).await;
        }
    };
    // The only disk that had reached the watermark may since have been lost. A later survey is
    // equally valid, so keep surveying and take the lowest watermark.
    let lower = async {
        loop {
            sleep(LEASE).await;
            if let Ok(Watermarks { log: log @ Some(_), .. }) = survey(node, started, true).await {
                node.lifecycle.send_modify(|lifecycle| {
                    lifecycle.log_watermark = lifecycle.log_watermark.min(log)
                });
            }
        }
    };
    tokio::select! { () = reached => {}, () = lower => {} }
    node.lifecycle.send_modify(|lifecycle| lifecycle.log_watermark = None);
}

async fn catch_up(node: &Node, store: &Store, memory: Memory) {
    while node.sync(Instant::now() + 10 * LEASE).await.is_err() {
        sleep(POLL).await;
    }
    let leader = store.position().0.map(|vote| vote.leader_id);
    let is_spare = memory.leader_with_everything.is_some_and(|it| Some(it.leader_id) == leader);
    let dir = node.config.data_dir.clone();
    let put_away = tokio::task::spawn_blocking(move || damaged::put_away(&dir, is_spare));
    if let Ok(Err(error)) = put_away.await {
        tracing::warn!(%error, "cannot put the damaged store away");
    }
    node.lifecycle
        .send_modify(|lifecycle| (lifecycle.caught_up, lifecycle.rebuilding) = (true, false));
    node.has_served.store(true, Ordering::SeqCst);
    // Readers that were refused meanwhile must look again.
    node.watches.wake_all();
    tracing::info!("the ledger has caught up");
}

/// Publishes the current leader. Returns when Raft has stopped, which happens only if the log or
/// the state is inconsistent.
async fn track_leader(node: &Node, raft: &Raft) -> Fault {
    let (mut changes, mut deaths) = (raft.metrics(), node.dead_leader.subscribe());
    // The vote of the last other querier that was published as the leader.
    let mut followed = None;
    loop {
        let (mut leader, vote, lease_left) = {
            let metrics = changes.borrow_watched();
            if let Err(error) = &metrics.running_state {
                return Fault::Damaged(error.to_string());
            }
            let heard = if metrics.state.is_leader() {
                metrics.last_quorum_acked
            } else {
                metrics.last_leader_contact
            };
            let alone = node.config.peers.len() == 1;
            let dead = *deaths.borrow_and_update() == Some(metrics.vote);
            let lease_left = heard.filter(|_| !dead).and_then(|at| LEASE.checked_sub(at.elapsed()));
            let leader = metrics.current_leader.filter(|_| alone || lease_left.is_some());
            (leader, metrics.vote, lease_left)
        };
        if let Some(other) = leader.filter(|id| *id != node.config.id) {
            // A leader that has lost its majority sends heartbeats in bursts, to find it again. So
            // heartbeats that come after a silence do not show that it can save.
            let is_back = followed.replace(vote) == Some(vote) && node.leader.borrow().is_none();
            if is_back {
                if !denies_leading(node, raft, other, vote).await {
                    followed = None;
                    continue;
                }
                leader = None;
            }
        }
        if node.leader.send_if_modified(|known| std::mem::replace(known, leader) != leader) {
            tracing::info!(?leader, "the ledger's leader changed");
        }
        tokio::select! {
            _ = deaths.changed() => {}
            changed = timeout(lease_left.unwrap_or(LEASE), changes.changed()) => {
                if let Ok(Err(_)) = changed {
                    return Fault::Disk("Raft stopped".into());
                }
            }
        }
    }
}

/// False if there is no reply, since a firewall may pass its connections to us and not ours to it.
/// An election ends the wait.
async fn denies_leading(node: &Node, raft: &Raft, peer: NodeId, vote: Vote) -> bool {
    let wait = raft.wait(None);
    tokio::select! {
        reply = node.peers.call(peer, &Request::Status, 2 * LEASE) => {
            matches!(reply, Ok(Reply::Status(status)) if status.leader != Some(peer))
        }
        _ = wait.metrics(|now| now.vote != vote, "an election") => false,
    }
}

async fn lost_time(node: &Node) {
    _ = node.peers.ages.has_lost_time.subscribe().wait_for(|it| *it).await;
}

async fn replaced(node: &Node) -> String {
    loop {
        // A new disk only waits, since the operator may be about to name its machine.
        match node.peers.replaced_by().filter(|_| node.peers.has_joined()) {
            Some(address) => return address,
            None => sleep(LEASE).await,
        }
    }
}

/// Takes this querier out of service and closes its store. Returns its final status, which can no
/// longer change.
async fn withdraw(node: &Node, reason: String) -> Option<PeerStatus> {
    let mut peer_status = node.peer_status().ok();
    let out_of_service =
        Lifecycle { obstacle: Some(Unavailable::new(reason)), ..Lifecycle::default() };
    let Lifecycle { raft, store, .. } = node.lifecycle.send_replace(out_of_service);
    node.leader.send_replace(None);
    node.poorly_linked.send_replace(Default::default());
    if let Some(raft) = raft {
        _ = raft.shutdown().await;
    }
    if let Some(store) = store {
        // An entry that could not be written would be a watermark that no disk reaches.
        let (vote, last_log_id) = (store.position().0, store.last_synced());
        peer_status = peer_status.map(|was| PeerStatus {
            vote,
            last_log_id,
            recovered: false,
            leading: false,
            is_searching: false,
            has_store: false,
            ..was
        });
        _ = tokio::task::spawn_blocking(|| Store::close(store)).await;
    }
    peer_status
}

/// An operator accepts the loss of a damaged store by moving it away.
fn refresh_rebuilding(node: &Node) {
    if !node.config.data_dir.join(DAMAGED).exists() {
        node.lifecycle.send_modify(|lifecycle| lifecycle.rebuilding = false);
    }
}

async fn await_room(dir: &Path, mib: u32) {
    loop {
        let dir = dir.to_path_buf();
        if let Ok(Ok(())) = tokio::task::spawn_blocking(move || probe(&dir, mib)).await {
            return;
        }
        sleep(DISK_RETRY).await;
    }
}

fn probe(dir: &Path, mib: u32) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    let path = dir.join("probe");
    let mut file = fs::File::create(&path)?;
    fs::remove_file(&path)?;
    io::copy(&mut io::repeat(1).take(u64::from(mib) << 20), &mut file)?;
    file.sync_all()
}
