//! How a querier makes sure that there is no answer with some ID.
//!
//! The leader's word is not enough. A querier that is resumed from a snapshot of its memory has
//! forgotten what it saved and cannot know it, and may then make a majority with the two that never
//! had the answer. So enough disks are searched to meet two of those that a saved answer was on.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use crate::consensus::{Command, Outcome};
use crate::leader::COPIES;
use crate::node::Node;
use crate::peers::{Reply, Request};
use crate::record::Packed;
use crate::retention::{expiry_clock_ms, oldest_kept_ms};
use crate::store::Held;
use crate::{NodeId, Unavailable, kept_rows};

const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);

pub enum Searched {
    Absent,
    /// Some disk had it, and now the ledger has.
    Saved,
}

/// Call it once the leader has said that the ledger lacks this answer.
pub async fn search_all(node: &Node, id: &str, deadline: Instant) -> Result<Searched, Unavailable> {
    let config = &node.config;
    let all = config.peers.len();
    let needed = (all + 2).saturating_sub(COPIES.max(config.majority())).clamp(1, all);
    let mut searches: FuturesUnordered<_> =
        config.peers.keys().map(|at| search_at(node, *at, id, deadline)).collect();
    let mut lacking = 0;
    while let Some(searched) = searches.next().await {
        let Ok(held) = searched else { continue };
        if let Some(held) = held
            && bring_back(node, held, deadline).await?
        {
            return Ok(Searched::Saved);
        }
        lacking += 1;
        if lacking >= needed {
            return Ok(Searched::Absent);
        }
    }
    Err(Unavailable::new(format!(
        "the {lacking} queriers that could search have no such answer, but it takes {needed} to be sure"
    )))
}

/// Searches this querier's disk. One that may have been rolled back cannot say that it lacks it.
pub async fn search_here(node: &Node, id: String) -> Result<Option<Held>, Unavailable> {
    let has_recovered = node.lifecycle.borrow().has_recovered();
    let held = node.read(move |store| store.view()?.search(&id)).await?;
    if held.is_none() && !has_recovered {
        return Err(Unavailable::new("this querier has yet to catch up"));
    }
    Ok(held)
}

async fn search_at(
    node: &Node,
    at: NodeId,
    id: &str,
    deadline: Instant,
) -> Result<Option<Held>, Unavailable> {
    let limit = SEARCH_TIMEOUT.min(deadline.saturating_duration_since(Instant::now()));
    if at == node.config.id {
        let searched = tokio::time::timeout(limit, search_here(node, id.into())).await;
        return searched.map_err(Unavailable::new)?;
    }
    match node.peers.call(at, &Request::Search { id: id.into() }, limit).await {
        Ok(Reply::Searched(held)) => Ok(held),
        Ok(other) => Err(Unavailable::new(other.unwanted())),
        Err(error) => Err(Unavailable::new(error)),
    }
}

/// False if it has expired, and that disk has yet to learn so.
async fn bring_back(node: &Node, held: Held, deadline: Instant) -> Result<bool, Unavailable> {
    let (Held { packed, serial }, now_ms) = (held, expiry_clock_ms(node).unwrap_or(0));
    let (id, asked_at_ms) = (packed.label.summary.id.clone(), packed.label.summary.asked_at_ms);
    node.sync(deadline).await?;
    let wanted = id.clone();
    let (is_saved, has_expired) = node.peek(move |view| {
        let has_expired = asked_at_ms < oldest_kept_ms(view, now_ms)?
            || serial.is_some_and(|serial| serial < view.head.serials.start);
        Ok((view.has_answer(&wanted)?, has_expired))
    })?;
    if is_saved || has_expired {
        return Ok(is_saved);
    }
    tracing::warn!(id, "saving an answer that a disk holds and the ledger lacks");
    if serial.is_some() {
        node.write(Command::change(kept_rows::still_wanted(&id))?, deadline).await?;
    }
    save_again(node, packed, true, deadline).await.map(|()| true)
}

/// Its idempotency key may have another answer by now. If it `may_be_confirmed`, it is then saved
/// without the key.
pub async fn save_again(
    node: &Node,
    mut packed: Packed,
    may_be_confirmed: bool,
    deadline: Instant,
) -> Result<(), Unavailable> {
    let save = |packed| node.write(Command::Save(Arc::new(packed)), deadline);
    if save(packed.clone()).await? != Outcome::Done && may_be_confirmed {
        packed.label.key = None;
        save(packed).await?;
    }
    Ok(())
}
