//! Background work of a querier that has caught up: expiry, scrubbing and surveys of its peers.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::config::STORE;
use crate::consensus::Command;
use crate::node::Node;
use crate::peers::{ADDRESSES, AddressBook};
use crate::retention::{expiry_clock_ms, oldest_kept_ms, retention_ms};
use crate::store::{Fault, Store, Sweeper, View};
use crate::{Scan, Unavailable, kinship, recovery, salvage};

const ROUND: Duration = Duration::from_secs(1);
/// A pause after each answer keeps the scrub to about 1 MB/s: a year's answers in two weeks.
const SCRUB_PAUSE: Duration = Duration::from_millis(50);
const SCRUB_REST: Duration = Duration::from_secs(3600);

pub async fn run(node: &Node, store: &Arc<Store>) -> Fault {
    tokio::select! {
        Err(fault) = tidy(node, store) => fault,
        never = keep_in_touch(node) => match never {},
        never = finish_as_leader(node) => match never {},
        never = salvage::save_strays(node) => match never {},
        never = scrub_answers(node) => match never {},
        Err(fault) = scrub_indexes(store) => fault,
    }
}

pub async fn learn_addresses(node: &Node, store: &Arc<Store>) -> Result<(), Fault> {
    let read = |view: View| Ok((view.scan(ADDRESSES, &Scan::default())?, view.head.origin));
    let (rows, origin) = store.run(move |store| read(store.view()?)).await?;
    node.peers.known().address_book.merge(AddressBook::from_rows(rows));
    origin.into_iter().for_each(|origin| node.peers.set_history(origin));
    Ok(())
}

async fn tidy(node: &Node, store: &Arc<Store>) -> Result<Infallible, Fault> {
    let (mut sweeper, mut addresses) = (Sweeper::default(), node.watches.subscribe(ADDRESSES));
    loop {
        learn_addresses(node, store).await?;
        // Writes to deleted files succeed, and would be acknowledged as if they were on the disk.
        if !node.config.data_dir.join(STORE).exists() {
            return Err(Fault::Disk("the store has been deleted".into()));
        }
        node.peers.remember().await.map_err(|error| Fault::Disk(error.to_string()))?;
        let now_ms = expiry_clock_ms(node).unwrap_or(0);
        store.run(move |store| store.tidy_dropped(oldest_kept_ms(&store.view()?, now_ms)?)).await?;
        sweeper = store
            .run(move |store| store.retire_journals().and_then(|()| sweeper.step(store)))
            .await?;
        _ = tokio::time::timeout(ROUND, addresses.changed()).await;
    }
}

/// Surveys the peers, which reads their clocks, and spreads replacements among followers, who
/// otherwise never talk. The leader then expires answers.
async fn keep_in_touch(node: &Node) -> Infallible {
    loop {
        sleep(if node.leader_lacks_copies.load(Relaxed) { ROUND / 5 } else { ROUND }).await;
        let (mut replies, mut clocks_ms) = (recovery::ask_everyone(node), Vec::new());
        let (mut lacks_copies, mut in_touch) = (false, Vec::new());
        while let Some(reply) = replies.next().await {
            let Some(peer) = reply else { continue };
            clocks_ms.push(peer.unix_ms);
            in_touch.push(peer.id);
            lacks_copies |= peer.lacks_copies;
            node.leader_lacks_copies.fetch_or(lacks_copies, Relaxed);
        }
        node.leader_lacks_copies.store(lacks_copies, Relaxed);
        clocks_ms.push(node.config.unix_ms());
        node.clocks.note_survey(clocks_ms, node.config.majority());
        // Followers compare their lines now, so that an election need not wait for it.
        join_all(in_touch.into_iter().map(|id| kinship::check(node, id))).await;
        if node.leads()
            && let Some(now_ms) = expiry_clock_ms(node)
            && let Err(reason) = expire(node, now_ms).await
        {
            tracing::warn!(%reason, "cannot delete expired answers");
        }
    }
}

/// Commits what had to wait for a leader, or for a third disk.
async fn finish_as_leader(node: &Node) -> Infallible {
    loop {
        sleep(ROUND).await;
        if node.leads() {
            _ = node.record_replacements().await;
            _ = tokio::time::timeout(3 * ROUND, node.mark_stragglers()).await;
        }
    }
}

async fn expire(node: &Node, now_ms: u64) -> Result<(), Unavailable> {
    let expired = node.read(move |store| {
        let view = store.view()?;
        let Some(retention_ms) = retention_ms(&view)? else { return Ok(None) };
        let before = view.end_of_older(now_ms.saturating_sub(retention_ms), now_ms)?;
        Ok((before > view.head.serials.start).then_some(before))
    });
    if let Some(before) = expired.await? {
        node.write(Command::Expire { before }, Instant::now() + ROUND).await?;
    }
    Ok(())
}

/// Reads answers that nobody asks for, so that damage is repaired while other copies are still good.
async fn scrub_answers(node: &Node) -> Infallible {
    loop {
        let serials = node.peek(|view| Ok(view.head.serials.clone())).unwrap_or_default();
        // Start at random, or a querier that restarts often would never check the last answers.
        let start = rand::random_range(serials.start..=serials.end);
        for serial in (start..serials.end).chain(serials.start..start) {
            sleep(SCRUB_PAUSE).await;
            let checked = node.read(move |store| {
                let view = store.view()?;
                if view.head.serials.contains(&serial) {
                    view.packed(serial).map(drop)
                } else {
                    Ok(())
                }
            });
            if let Err(reason) = checked.await {
                tracing::warn!("{reason}");
            }
        }
        sleep(SCRUB_REST).await;
    }
}

/// Reads indexes and tables for damage. Otherwise damage would go unnoticed until a compaction, or
/// accumulate until several queriers restart at once.
async fn scrub_indexes(store: &Arc<Store>) -> Result<Infallible, Fault> {
    let mut after = vec![0];
    loop {
        let next = store.run(move |store| store.view()?.check_some(&after)).await?;
        sleep(if next.is_some() { SCRUB_PAUSE } else { SCRUB_REST }).await;
        after = next.unwrap_or(vec![0]);
    }
}
