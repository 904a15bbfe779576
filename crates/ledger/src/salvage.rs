//! Bringing back the log entries whose last copy is in a damaged store.
//!
//! The querier copies the state of a peer, and appends the rest of its old log from the damaged
//! store's journal. It then has the log that it had before, and recovery goes on as after a restart.

use std::io;
use std::sync::Arc;

use futures_util::StreamExt;

use crate::NodeId;
use crate::config::DAMAGED;
use crate::consensus::LogId;
use crate::node::Node;
use crate::peers::fetch_copy;
use crate::recovery::ask_everyone;
use crate::store::{Head, OldLog, Store};

/// Only while Raft is not running. Does nothing unless every other disk is known to be behind.
pub async fn salvage(node: &Node) -> io::Result<()> {
    let (Some(remains), Ok(store)) = (*node.remains.borrow(), node.store()) else { return Ok(()) };
    let mut disks = vec![(store.position().1, node.config.id)];
    let mut replies = ask_everyone(node);
    while let Some(reply) = replies.next().await {
        let Some(other) = reply else { return Ok(()) };
        disks.push((other.last_log_id, other.id));
    }
    disks.sort_by(|a, b| b.cmp(a));
    if disks[0].0 >= Some(remains.last) {
        return Ok(());
    }
    let dir = node.config.data_dir.join(DAMAGED);
    let log = tokio::task::spawn_blocking(move || OldLog::of(&dir)).await?;
    let Some(log) = log.filter(|log| log.last() > disks[0].0) else { return Ok(()) };
    let head = store.run(|store| store.view()).await?.head;
    if log.follows(&head) || copy_a_state_for(&log, node, &store, &disks).await? {
        tracing::warn!("taking back the newest entries from the damaged store, their last copy");
        store.run(move |store| store.resume(log)).await?;
    }
    Ok(())
}

/// False if no peer has a state that `log` follows.
async fn copy_a_state_for(
    log: &OldLog,
    node: &Node,
    store: &Arc<Store>,
    disks: &[(Option<LogId>, NodeId)],
) -> io::Result<bool> {
    let fits = |head: &Head| log.follows(head) && head.applied >= store.position().1;
    let mut copied = Ok(false);
    for &(_, peer) in disks.iter().filter(|(last, id)| last.is_some() && *id != node.config.id) {
        copied = fetch_copy(node, store, peer, fits).await;
        if let Ok(true) = copied {
            break;
        }
    }
    copied
}
