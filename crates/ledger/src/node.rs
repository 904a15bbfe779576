//! What the parts of one querier's ledger share.

mod metering;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use openraft::LogIdOptionExt;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, watch};

use crate::appliers::Appliers;
use crate::barriers::Barriers;
use crate::clocks::Clocks;
use crate::consensus::{LeaderId, LogId, Types, Vote};
use crate::election_pace::Backed;
use crate::kinship::{Kinship, different_histories};
use crate::peer_status::PeerStatus;
use crate::peers::{Peers, Reply, Request};
use crate::retention::retention_ms;
use crate::store::{Fault, Line, Machine, Place, Remains, Serial, Store, View};
use crate::tables::Watches;
use crate::trimming::Holds;
use crate::{Config, NodeId, Revision, Status, Unavailable, later_changes};

const FETCH_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_READS: usize = 128;

pub type Raft = openraft::Raft<Types, Machine>;

#[derive(Clone)]
pub struct Handler {
    pub run: Arc<dyn Fn(Bytes) -> BoxFuture<'static, Bytes> + Send + Sync>,
    /// Where calls run and their replies are encrypted, away from the threads that send heartbeats.
    pub runtime: Handle,
}

pub type Listener = Arc<dyn Fn(NodeId, Bytes) + Send + Sync>;
pub type KeptCheck = Arc<dyn Fn(Revision) -> BoxFuture<'static, bool> + Send + Sync>;

pub struct Node {
    pub config: Config,
    pub peers: Arc<Peers>,
    pub watches: Arc<Watches>,
    pub lifecycle: watch::Sender<Lifecycle>,
    /// The leader while its heartbeats arrive, or this querier while it leads and hears a quorum.
    pub leader: watch::Sender<Option<NodeId>>,
    /// The vote of a leader whose process has ended, although its lease has not.
    pub dead_leader: watch::Sender<Option<Vote>>,
    pub backed: Mutex<Backed>,
    pub handler: watch::Sender<Option<Handler>>,
    pub listener: watch::Sender<Option<Listener>>,
    /// See [`crate::keepers`].
    pub kept_check: watch::Sender<Option<KeptCheck>>,
    /// Each open call to another querier holds a clone.
    pub open_calls: Arc<()>,
    pub barriers: Barriers,
    /// Each call that this querier is serving holds a receiver.
    pub serving: watch::Sender<()>,
    /// See [`crate::links::Links::poorly_linked`].
    pub poorly_linked: watch::Sender<BTreeSet<NodeId>>,
    pub clocks: Clocks,
    pub kinship: Kinship,
    pub appliers: Appliers,
    pub holds: Holds,
    #[cfg(feature = "test-hooks")]
    pub hung: Arc<std::sync::RwLock<()>>,
    #[cfg(feature = "test-hooks")]
    pub skips_survey: AtomicBool,
    /// Bounds the threads that a disk which hangs can hold.
    reads: Arc<Semaphore>,
    /// Of the damaged store that was there when the present one was opened.
    pub remains: watch::Sender<Option<Remains>>,
    /// The queriers that have yet to repeat the changes in a damaged store. All wait for them.
    repeaters: watch::Sender<BTreeSet<NodeId>>,
    /// Whether this process has ever caught up. Unlike [`Lifecycle::caught_up`], it stays true.
    pub has_served: AtomicBool,
    /// See [`crate::continuity`].
    pub doubted_below: AtomicU64,
    /// Whether the leader, when last asked, was in touch with too few to save an answer.
    pub leader_lacks_copies: AtomicBool,
    /// Held while the leader marks answers as saved.
    pub marking: tokio::sync::Mutex<()>,
    /// Held while a large change is on its way to the followers.
    pub large_command: Arc<tokio::sync::Mutex<()>>,
    /// The last term in which this querier has committed its mark. See `store/line.rs`.
    pub marked_term: Arc<tokio::sync::Mutex<Option<LeaderId>>>,
}

/// This querier's progress since it opened its store. A disk fault resets it.
#[derive(Default)]
pub struct Lifecycle {
    pub store: Option<Arc<Store>>,
    /// Started once a survey has found the watermarks.
    pub raft: Option<Raft>,
    /// The log position that this querier must reach to have recovered. `None` once it has.
    pub log_watermark: Option<LogId>,
    /// The log watermark that Raft is about to start with.
    pub pledged: Option<Option<LogId>>,
    pub caught_up: bool,
    /// Whether the last survey heard from all, and found one history.
    pub all_are_kin: bool,
    /// A damaged store was set aside, and the new store has not caught up yet.
    pub rebuilding: bool,
    /// All that can be taken back from that store has been.
    pub has_searched: bool,
    pub answers_to_copy: u64,
    /// This querier's status when its disk failed. Surveys get this status, so that other queriers
    /// can restart while the disk is out of service.
    pub last_peer_status: Option<PeerStatus>,
    /// Why this querier cannot proceed to the next step of starting.
    pub obstacle: Option<Unavailable>,
}

impl Lifecycle {
    pub fn has_recovered(&self) -> bool {
        self.raft.is_some() && self.log_watermark.is_none()
    }

    pub fn is_sound(&self) -> bool {
        self.caught_up && self.store.as_ref().is_some_and(|store| !store.is_stalled())
    }

    fn obstacle(&self) -> Unavailable {
        self.obstacle.clone().unwrap_or_else(|| Unavailable::new("this querier is starting"))
    }
}

impl Node {
    pub fn new(config: Config) -> Node {
        Node {
            poorly_linked: Default::default(),
            serving: Default::default(),
            peers: Peers::new(config.clone()).into(),
            #[cfg(feature = "test-hooks")]
            skips_survey: config.is_resumed.into(),
            appliers: Appliers::new(config.others()),
            config,
            watches: Arc::default(),
            lifecycle: watch::Sender::default(),
            leader: watch::Sender::new(None),
            dead_leader: watch::Sender::new(None),
            backed: Mutex::default(),
            handler: watch::Sender::new(None),
            listener: watch::Sender::new(None),
            kept_check: watch::Sender::new(None),
            open_calls: Arc::default(),
            barriers: Barriers::default(),
            clocks: Clocks::default(),
            kinship: Kinship::default(),
            holds: Holds::default(),
            #[cfg(feature = "test-hooks")]
            hung: Default::default(),
            reads: Arc::new(Semaphore::new(MAX_READS)),
            remains: watch::Sender::new(None),
            repeaters: watch::Sender::default(),
            has_served: AtomicBool::new(false),
            doubted_below: AtomicU64::new(0),
            leader_lacks_copies: AtomicBool::new(false),
            marking: Default::default(),
            large_command: Arc::default(),
            marked_term: Arc::default(),
        }
    }

    pub fn store(&self) -> Result<Arc<Store>, Unavailable> {
        let lifecycle = self.lifecycle.borrow();
        lifecycle.store.clone().ok_or_else(|| lifecycle.obstacle())
    }

    pub fn raft(&self) -> Result<Raft, Unavailable> {
        Ok(self.raft_and_watermark()?.0)
    }

    pub fn raft_and_watermark(&self) -> Result<(Raft, Option<LogId>), Unavailable> {
        let lifecycle = self.lifecycle.borrow();
        Ok((lifecycle.raft.clone().ok_or_else(|| lifecycle.obstacle())?, lifecycle.log_watermark))
    }

    /// A small read, for which the calling thread waits.
    pub fn peek<T: Send + 'static>(
        &self,
        read: impl FnOnce(&View) -> Result<T, Fault> + Send + 'static,
    ) -> Result<T, Unavailable> {
        Ok(self.store()?.peek(read)?)
    }

    /// Runs a read off the async threads. A damaged answer is repaired from a peer, and the read
    /// retried.
    pub async fn read<T: Send + 'static>(
        &self,
        read: impl Fn(&Store) -> Result<T, Fault> + Send + Sync + 'static,
    ) -> Result<T, Unavailable> {
        let (store, read) = (self.store()?, Arc::new(read));
        let mut repaired = None;
        loop {
            // The reader's own limit comes first, so that it cannot hold many of everybody's turns.
            let own_turn = metering::turn().await;
            let (read, turn) = (read.clone(), self.reads.clone().acquire_owned().await);
            let work = move |store: &Arc<Store>| {
                let _turn = turn;
                metering::run(own_turn, || read(store))
            };
            match store.run(work).await {
                Err(Fault::Answer { serial, detail }) if repaired == Some(serial) => {
                    let fault = Fault::Damaged(detail);
                    store.report(&fault);
                    return Err(fault.into());
                }
                Err(fault @ Fault::Answer { serial, .. }) => {
                    tracing::error!(
                        "{fault} in {}; fetching it from a peer",
                        self.config.data_dir.display()
                    );
                    self.repair(&store, serial).await?;
                    repaired = Some(serial);
                }
                result => return Ok(result?),
            }
        }
    }

    async fn repair(&self, store: &Arc<Store>, serial: Serial) -> Result<(), Unavailable> {
        let request = Request::Fetch(serial);
        let mut replies: FuturesUnordered<_> =
            self.config.others().map(|id| self.peers.call(id, &request, FETCH_TIMEOUT)).collect();
        while let Some(reply) = replies.next().await {
            if let Ok(Reply::Fetched(packed)) = reply {
                return Ok(store.run(move |store| store.repair(serial, &packed)).await?);
            }
        }
        Err(Unavailable::new(format!(
            "saved answer number {serial} is damaged here, and no peer in reach has it"
        )))
    }

    pub fn has_pulsed_within(&self, peer: NodeId, span: Duration) -> bool {
        self.peers.links().has_replied_since(peer, Instant::now() - span)
    }

    pub fn is_poorly_linked(&self, querier: NodeId) -> bool {
        self.poorly_linked.borrow().contains(&querier)
    }

    pub fn set_answers_to_copy(&self, answers: u64) {
        self.lifecycle.send_modify(|lifecycle| lifecycle.answers_to_copy = answers);
    }

    pub fn repeaters(&self) -> Vec<NodeId> {
        self.repeaters.borrow().iter().copied().collect()
    }

    pub fn set_repeating(&self, id: NodeId, repeats: bool) {
        let set = |all: &mut BTreeSet<_>| if repeats { all.insert(id) } else { all.remove(&id) };
        if self.repeaters.send_if_modified(set) {
            self.lifecycle.send_modify(|_| {});
        }
    }

    pub fn is_caught_up(&self) -> bool {
        let caught_up = self.lifecycle.borrow().caught_up;
        caught_up && self.repeaters.borrow().is_empty()
    }

    pub fn peer_status(&self) -> Result<PeerStatus, Unavailable> {
        let doubted_below = self.doubted_below.load(Ordering::SeqCst);
        if let Some(last) = &self.lifecycle.borrow().last_peer_status {
            return Ok(PeerStatus {
                unix_ms: self.config.unix_ms(),
                doubted_below,
                ..last.clone()
            });
        }
        let (lineage, origin) = self.peek(|view| Ok((view.lineage()?, view.head.origin)))?;
        let lacks_copies = self.leads_without_copies();
        let lifecycle = self.lifecycle.borrow();
        let (vote, last_log_id) =
            lifecycle.store.as_ref().ok_or_else(|| lifecycle.obstacle())?.position();
        let leadership = lifecycle.raft.as_ref().and_then(|raft| raft.as_leader().ok());
        Ok(PeerStatus {
            id: self.config.id,
            members: self.config.peers.keys().copied().collect(),
            origin,
            vote,
            last_log_id,
            recovered: lifecycle.has_recovered(),
            leading: leadership
                .is_some_and(|led| Some(*led.leader_id()) == vote.map(|vote| vote.leader_id)),
            damaged: lifecycle.rebuilding,
            unix_ms: self.config.unix_ms(),
            lineage,
            lacks_copies,
            remains: *self.remains.borrow(),
            is_searching: !lifecycle.has_searched,
            repeaters: self.repeaters(),
            has_store: true,
            doubted_below,
            line: Box::default(),
        })
    }

    pub async fn line(&self, places: Vec<Place>) -> Result<Line, Unavailable> {
        let pledged = self.lifecycle.borrow().pledged;
        let awaits = self.raft_and_watermark().map_or(pledged, |(_, watermark)| Some(watermark));
        let read = move |store: &Arc<Store>| {
            let view = store.view()?;
            let mut line = view.line()?;
            line.add(view.samples(places));
            Ok(line)
        };
        let line = self.store()?.run(read).await?;
        Ok(match awaits {
            Some(log_watermark) => line.running(log_watermark),
            None => line,
        })
    }

    /// Whether this disk is known to be of the same history as the others.
    pub fn is_among_kin(&self) -> bool {
        let lifecycle = self.lifecycle.borrow();
        lifecycle.raft.is_some() || lifecycle.all_are_kin
    }

    pub fn status(&self) -> Status {
        let store = self.store().ok();
        let read = self.peek(move |view| {
            let disk_bytes = store.map_or(0, |store| store.disk_bytes());
            Ok((view.head.clone(), view.saved_mark()?, retention_ms(view)?, disk_bytes))
        });
        let (head, mark, retention_ms, disk_bytes) = read.unwrap_or_default();
        let saved_end = mark.filter(|_| !self.commit_is_saved()).map_or(Serial::MAX, |it| it.end);
        let shown = head.serials.start..head.serials.end.min(saved_end);
        let lost = head.lost.0.iter().flatten().filter(|it| shown.contains(it)).count();
        let (leader, is_replaced) = (*self.leader.borrow(), self.peers.replaced_by().is_some());
        let lifecycle = self.lifecycle.borrow();
        let repeaters = self.repeaters();
        let reason = if lifecycle.raft.is_none() {
            Some(lifecycle.obstacle().reason)
        } else if lifecycle.store.as_ref().is_some_and(|store| store.is_stalled()) {
            Some("this querier's disk is not finishing its writes or reads".to_string())
        } else if is_replaced {
            Some("this querier was replaced".to_string())
        } else if let (None, Some(other)) = (leader, self.kinship.parted()) {
            Some(different_histories(self.config.id, other).reason)
        } else if leader.is_none() {
            let newest = lifecycle.log_watermark.map(|_| ", and one must have the newest entries");
            Some(format!(
                "no leader is in reach; {} queriers must be up and in touch{}",
                self.config.majority(),
                newest.unwrap_or_default()
            ))
        } else if lifecycle.answers_to_copy > 0 {
            Some(format!(
                "this querier is catching up, with {} answers to go",
                lifecycle.answers_to_copy
            ))
        } else if !lifecycle.caught_up {
            Some("this querier is catching up".to_string())
        } else {
            later_changes::reason_to_wait(&repeaters)
        };
        let store = lifecycle.store.as_ref();
        Status {
            ready: reason.is_none(),
            caught_up: lifecycle.caught_up && repeaters.is_empty(),
            reason,
            leader,
            term: store.and_then(|store| store.position().0).map_or(0, |vote| vote.leader_id.term),
            applied: head.applied.index().unwrap_or(0),
            answers: shown.end.saturating_sub(shown.start) - lost as u64,
            disk_bytes,
            retention_ms,
        }
    }
}
