//! A change is confirmed only once a majority has applied it, and synced that.
//!
//! In a log, a change that a resumed majority has forgotten looks like one that was never committed, and
//! the next leader overwrites it. A disk that has applied it stays out instead: see [`crate::kinship`].
//! An answer needs no such wait, since one that is overwritten is kept.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use openraft::LogIdOptionExt;
use openraft::rt::WatchReceiver;
use tokio::sync::Mutex;

use crate::consensus::{LEASE, LeaderId};
use crate::node::{Node, Raft};
use crate::peers::{Lane, Reply, Request};
use crate::{NodeId, Revision, Unavailable};

const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// How far each peer has said that it has applied the log, and in which of this querier's terms. Its lock
/// is held while it is asked, so changes that come together share one call.
pub struct Appliers(BTreeMap<NodeId, Arc<Mutex<Progress>>>);

type Progress = Option<(LeaderId, Revision)>;

impl Appliers {
    pub fn new(peers: impl Iterator<Item = NodeId>) -> Self {
        Self(peers.map(|id| (id, Arc::default())).collect())
    }
}

/// For the leader, which has applied it.
pub async fn await_majority(node: &Node, raft: &Raft, term: LeaderId, change: Revision) {
    let own = async {
        while await_here(node, change).await.is_err() {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    };
    let peers = node.config.others().map(|it| await_peer(node, raft, it, term, change).boxed());
    let all = FuturesUnordered::from_iter(peers.chain([own.boxed()]));
    all.take(node.config.majority()).count().await;
}

async fn await_peer(node: &Node, raft: &Raft, peer: NodeId, term: LeaderId, change: Revision) {
    loop {
        let mut known = node.appliers.0[&peer].clone().lock_owned().await;
        if known.is_some_and(|(then, applied)| then == term && applied >= change) {
            return;
        }
        let own = raft.metrics().borrow_watched().last_applied.index();
        let (peers, wanted) = (node.peers.clone(), own.unwrap_or(0).max(change));
        // It outlives a caller that has its majority, or the connection would be closed.
        let call = tokio::spawn(async move {
            let reply =
                peers.call_on(Lane::Applied, peer, &Request::Applied(wanted), 2 * LEASE).await;
            let has_applied = matches!(reply, Ok(Reply::Noted));
            match has_applied {
                true => *known = Some((term, wanted)),
                false => tokio::time::sleep(RETRY_PAUSE).await,
            }
            has_applied
        });
        if call.await.unwrap_or(false) {
            return;
        }
    }
}

/// Waits until no power cut can leave the change only in this querier's log.
pub async fn await_here(node: &Node, change: Revision) -> Result<(), Unavailable> {
    let (store, wait) = (node.store()?, node.raft()?.wait(Some(LEASE)));
    let applied = wait.applied_index_at_least(Some(change), "a change").await;
    applied.map_err(|_| Unavailable::new("this querier is catching up"))?;
    store.sync_applied(change).await.map_err(Unavailable::new)
}
