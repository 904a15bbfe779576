//! Whether the ledger rests on queriers that kept running, or on disks alone.
//!
//! A running querier has all that it acknowledged, but a disk may have been rolled back. So if the
//! queriers that restarted could have committed a change by themselves, nothing here can show that none
//! is lost. The first of them to start tells all the others so, before it votes, and any that starts
//! later inherits that. [`crate::Ledger::doubted_below`] gives the outcome.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::future::try_join_all;

use crate::consensus::LogId;
use crate::node::Node;
use crate::peer_status::PeerStatus;
use crate::peers::{Reply, Request};
use crate::{Revision, Unavailable};

const TELL_WITHIN: Duration = Duration::from_secs(1);

/// After a survey that succeeded, and before Raft starts. `best` is the end of the best log, and
/// `remembers` says that this process has only reopened its store.
pub async fn settle(
    node: &Node,
    kin: &[&PeerStatus],
    best: Option<LogId>,
    remembers: bool,
) -> Result<(), Unavailable> {
    #[cfg(feature = "test-hooks")]
    if node.config.omits_marks {
        return Ok(());
    }
    kin.iter().for_each(|other| note(node, other.doubted_below));
    let ran_on = kin.iter().filter(|other| other.recovered).count();
    let is_unbroken = remembers || meets_every_majority(ran_on, node.config.peers.len());
    let Some(below) = best.filter(|_| !is_unbroken).map(|it| it.index + 1) else { return Ok(()) };
    note(node, below);
    // Such a survey has heard from all.
    let tell = async |other: &&PeerStatus| {
        match node.peers.call(other.id, &Request::Doubt { below }, TELL_WITHIN).await {
            // Only a release that does not know the request refuses it.
            Ok(Reply::Noted | Reply::Refused(_)) => Ok(()),
            _ => Err(Unavailable::new(format!(
                "querier {} has yet to hear that most queriers have restarted",
                other.id
            ))),
        }
    };
    try_join_all(kin.iter().map(tell)).await.map(drop)
}

pub fn note(node: &Node, below: Revision) {
    node.doubted_below.fetch_max(below, SeqCst);
}

fn meets_every_majority(some: usize, all: usize) -> bool {
    all - some <= all / 2
}
