//! A restored ledger is a new history.
//!
//! After a restore, terms, log positions and serials are used again for other things. So the
//! restored store draws a new *origin*, and disks from before the restore no longer pass for old
//! copies of it. If another querier holds as much as the backup, nothing is used again, and the
//! restored store is only an old disk. The same goes for the one disk that is left when all the
//! others are empty, since it may be a snapshot. Several snapshots look like a restart, so they keep
//! the origin, and a newer disk is told from them by its line of leaders.

use openraft::EntryPayload;

use crate::consensus::Command;
use crate::node::Node;
use crate::peer_status::PeerStatus;
use crate::store::Lineage;
use crate::{Unavailable, damaged};

/// The history that this querier belongs to. An empty disk goes with the leader's.
pub fn origin(own: &PeerStatus, others: &[PeerStatus]) -> Option<u128> {
    let known = others.iter().filter(|other| other.origin.is_some());
    own.origin.or_else(|| known.max_by_key(|other| (other.leading, other.recovered))?.origin)
}

/// Whether `other` is of this querier's history. Of two others that have parted, only one that is
/// running counts.
pub fn is_kin(other: &PeerStatus, own: &PeerStatus, others: &[PeerStatus]) -> bool {
    let origin = origin(own, others);
    let shares_origin = |it: &&PeerStatus| it.origin.is_none() || it.origin == origin;
    let rivals = others.iter().filter(shares_origin).filter(|it| it.recovered || !other.recovered);
    shares_origin(&other) && !rivals.chain([own]).any(|it| it.line.has_parted_from(&other.line))
}

/// Before Raft starts: keeps the answers that it will drop from the end of this log, if they may
/// have been confirmed before the other disks were rolled back. They are saved again later.
pub async fn keep_dropped_answers(
    node: &Node,
    own: &PeerStatus,
    others: &[PeerStatus],
) -> Result<(), Unavailable> {
    let kin = || others.iter().filter(|other| is_kin(other, own, others));
    let mut entries = node.store()?.run(|store| store.view()?.unapplied()).await?;
    entries.retain(|entry| {
        matches!(entry.payload, EntryPayload::Normal(Command::Save(_)))
            && kin().any(|other| other.line.restarted_without(entry.log_id))
    });
    if entries.is_empty() {
        return Ok(());
    }
    let dir = node.config.data_dir.clone();
    let kept = tokio::task::spawn_blocking(move || damaged::keep_entries(&dir, &entries)).await;
    kept.map_err(Unavailable::new)?.map_err(Unavailable::new)
}

/// After a survey that succeeded, and before Raft starts: fixes the history that it will run.
pub async fn enter(
    node: &Node,
    own: &PeerStatus,
    others: &[PeerStatus],
) -> Result<(), Unavailable> {
    let mut origin = origin(own, others);
    let kin = others.iter().filter(|other| is_kin(other, own, others));
    let is_restored = |it: &PeerStatus| it.lineage == Lineage::Restored;
    let best = kin.clone().chain([own]).max_by_key(|it| (it.last_log_id, !is_restored(it), it.id));
    let is_live = kin.clone().any(|other| other.recovered);
    // An empty disk that has a vote has begun to copy this history.
    let disks = kin.clone().chain([own]).filter(|it| it.vote.is_some()).count();
    let is_last_disk = |it: &PeerStatus| disks == 1 && own.members.len() > 1 && it.origin.is_some();
    match best.filter(|best| !is_live && (is_restored(best) || is_last_disk(best))) {
        Some(best) if best.id == own.id => {
            origin = Some(rand::random());
            let (parent, at, from_backup) = (own.origin, own.last_log_id, is_restored(own));
            set(node, Lineage::Forked { parent, at, from_backup }, origin).await?;
            tracing::info!(from_backup, "the ledger begins a new history");
        }
        Some(best) => {
            let reason =
                format!("querier {} has the ledger, and has yet to hear from all", best.id);
            return Err(Unavailable::new(reason));
        }
        None if is_restored(own) => set(node, Lineage::Plain, None).await?,
        None => {}
    }
    origin.into_iter().for_each(|origin| node.peers.set_history(origin));
    Ok(())
}

/// After a later survey that succeeded: a disk that has copied nothing yet goes with the others, who
/// may have begun a new history just as it entered the old one.
pub fn keep_up(node: &Node, own: &PeerStatus, others: &[PeerStatus]) -> Result<(), Unavailable> {
    if own.last_log_id.is_none() && !node.peek(|view| Ok(view.has_answers_ahead()))? {
        origin(own, others).into_iter().for_each(|origin| node.peers.set_history(origin));
    }
    Ok(())
}

/// After a survey that failed: goes over to a new history if this disk holds nothing that it lacks,
/// as when one backup was restored on several queriers.
pub async fn follow(
    node: &Node,
    own: &PeerStatus,
    others: &[PeerStatus],
) -> Result<(), Unavailable> {
    for other in others {
        if let lineage @ Lineage::Forked { parent, at, .. } = other.lineage
            && let Some(origin) = other.origin
            && (own.origin.is_some() && own.origin == parent && own.last_log_id <= at)
            && !node.peek(|view| Ok(view.has_answers_ahead()))?
        {
            set(node, lineage, Some(origin)).await?;
            node.peers.set_history(origin);
            break;
        }
    }
    Ok(())
}

async fn set(node: &Node, lineage: Lineage, origin: Option<u128>) -> Result<(), Unavailable> {
    Ok(node.store()?.run(move |store| store.set_lineage(lineage, origin)).await?)
}
