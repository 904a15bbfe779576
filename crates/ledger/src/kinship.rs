//! Keeps two running queriers apart if their histories have parted.
//!
//! A survey does that at each start. But while one querier was cut off, the others may have gone on
//! without what it has, if one of them was resumed from a snapshot of its memory. Raft would then mix
//! the two histories. So after a long silence, lines are compared before Raft sends anything.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use openraft::raft::AppendEntriesRequest;
use openraft::rt::WatchReceiver;

use crate::consensus::Types;
use crate::node::{Node, Raft};
use crate::peers::{Reply, Request};
use crate::{NodeId, Unavailable};

/// Longer than the two seconds that may pass between two rounds of asking for the peers' statuses.
const LONG_SILENCE: Duration = Duration::from_secs(3);
const COMPARE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
enum Relation {
    /// With no long silence since the comparison.
    Kin {
        heard: Instant,
    },
    Parted {
        last_seen: Instant,
    },
}

impl Relation {
    fn is_parted(&self) -> bool {
        matches!(self, Self::Parted { .. })
    }
}

#[derive(Default)]
pub struct Kinship(Mutex<BTreeMap<NodeId, Relation>>);

impl Kinship {
    /// Notes a reply, unless it ends a long silence.
    pub fn hear(&self, peer: NodeId) {
        if self.is_kin(peer) {
            self.relations().insert(peer, Relation::Kin { heard: Instant::now() });
        }
    }

    /// Has lines compared again before Raft sends the peer anything more.
    pub fn doubt(&self, peer: NodeId) {
        self.relations().retain(|id, it| *id != peer || it.is_parted());
    }

    /// A querier whose history had parted from this one's when they last compared.
    pub fn parted(&self) -> Option<NodeId> {
        self.relations().iter().find(|(_, it)| it.is_parted()).map(|(peer, _)| *peer)
    }

    /// An append shows a parting sooner than lines do, so they undo none that has only just been seen.
    fn note_agreement(&self, peer: NodeId) {
        let mut relations = self.relations();
        match relations.get(&peer) {
            Some(Relation::Parted { last_seen }) if last_seen.elapsed() < LONG_SILENCE => {}
            _ => _ = relations.insert(peer, Relation::Kin { heard: Instant::now() }),
        }
    }

    fn is_kin(&self, peer: NodeId) -> bool {
        let relation = self.relations().get(&peer).copied();
        matches!(relation, Some(Relation::Kin { heard }) if heard.elapsed() < LONG_SILENCE)
    }

    fn relations(&self) -> MutexGuard<'_, BTreeMap<NodeId, Relation>> {
        self.0.lock().expect("no panic under this lock")
    }
}

/// Compares lines with the peer, unless it has been in touch since they last agreed.
pub async fn check(node: &Node, peer: NodeId) -> Result<(), Unavailable> {
    if node.kinship.is_kin(peer) {
        return Ok(());
    }
    let mut own = node.line(Vec::new()).await?;
    let reply = node.peers.call(peer, &Request::Line(own.places()), COMPARE_TIMEOUT).await;
    let theirs = match reply.map_err(Unavailable::new)? {
        Reply::Line(line) => line,
        other => return Err(Unavailable::new(other.unwanted())),
    };
    let places = theirs.places();
    own.add(node.store()?.run(|store| Ok(store.view()?.samples(places))).await?);
    if !own.has_parted_from(&theirs) {
        node.kinship.note_agreement(peer);
        return Ok(());
    }
    Err(note_parting(node, peer))
}

fn note_parting(node: &Node, peer: NodeId) -> Unavailable {
    let reason = different_histories(node.config.id, peer);
    let parted = Relation::Parted { last_seen: Instant::now() };
    if !node.kinship.relations().insert(peer, parted).is_some_and(|it| it.is_parted()) {
        tracing::error!("{reason}");
    }
    reason
}

/// Lines cannot show that two have parted until the new leader has committed something. Raft would
/// meanwhile take its entries for those that this querier has applied in their places.
pub fn check_append(
    node: &Node,
    raft: &Raft,
    append: &AppendEntriesRequest<Types>,
) -> Result<(), Unavailable> {
    let metrics = raft.metrics().borrow_watched().clone();
    // A deposed leader may send what was never committed, which Raft refuses.
    let is_current = append.vote.leader_id >= metrics.vote.leader_id;
    let Some(applied) = metrics.last_applied.filter(|_| is_current) else { return Ok(()) };
    let mut sent = append.entries.iter().map(|it| it.log_id).chain(append.prev_log_id);
    match sent.any(|it| it.index <= applied.index && it > applied) {
        true => Err(note_parting(node, append.vote.leader_id.node_id)),
        false => Ok(()),
    }
}

pub fn different_histories(one: NodeId, other: NodeId) -> Unavailable {
    Unavailable::new(format!(
        "the disks of queriers {one} and {other} hold different histories: one is from before a restore or a \
         rollback, or from another fleet; where the history is not wanted, empty the data_dir, or \
         rename its `ledger` directory to `kept-1` to keep the answers"
    ))
}
