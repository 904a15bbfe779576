//! The answers of hosts that call over HTTPS, since they have no direct path. Any querier takes them.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::SliceRandom;
use tallyproof_api::hunts::{HuntAnswers, HuntAsks};
use tallyproof_hunts::{Ask, Reply, Spell, Stamp, Summons};
use tallyproof_registry::AgentId;
use tallyproof_serving::blocking::{run_blocking, run_queued};
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tokio::time::timeout;

use super::shelf::{Loaded, Shelf};
use super::stored::now_s;

const ASKS_PER_CALL: usize = 64;
const SAVED_WITHIN: Duration = Duration::from_secs(3);
/// A host that still owes an answer calls again after this long, or later if many hosts are waiting.
const AGAIN_IN_S: u32 = 10;

/// A host hears that it owes nothing only once its answers are saved, so a querier that dies loses none.
pub async fn take(
    shelf: Arc<Shelf>,
    agent: AgentId,
    HuntAnswers { replies }: HuntAnswers,
) -> Result<HuntAsks, Refusal> {
    let is_first = replies.is_empty();
    if is_first {
        shelf.ledger.sync(ledger_deadline()).await?;
    }
    let hunts = Arc::<[_]>::from_iter(shelf.open().await?.into_iter().map(|it| it.1));
    let (mut saves, own) = (shelf.watch_saves(), (Arc::clone(&shelf), Arc::clone(&hunts)));
    let take_all = move || {
        let (shelf, hunts) = own;
        let mut stamp = None;
        for reply in replies.iter().take(1 + ASKS_PER_CALL) {
            let Reply { run, answers } = Reply::unpack(&hex::decode(reply).ok()?)?;
            let Some(answer) = answers.into_iter().next() else { continue };
            match stamp {
                None => stamp = Some(Stamp::read(answer.hunt, now_s(&shelf.ledger))),
                Some(Some(Stamp(asked_s))) => _ = shelf.take(&hunts, (agent, run), asked_s, answer),
                // They may be of any age, so the host is asked again.
                Some(None) => break,
            }
        }
        Some(())
    };
    run_queued(take_all).await.ok_or_else(|| Refusal::bad_request("cannot read the replies"))?;

    let is_unsaved = move |it: &Arc<Loaded>| it.results().has_unsaved_from(agent);
    let has_unsaved = |hunts: Arc<[_]>| run_blocking(move || hunts.iter().any(is_unsaved));
    let saved =
        async { while has_unsaved(Arc::clone(&hunts)).await && saves.changed().await.is_ok() {} };
    let is_saved = timeout(SAVED_WITHIN, saved).await.is_ok();

    let now_s = now_s(&shelf.ledger);
    let reply = move || {
        let followed = hunts.iter().filter(|it| it.results().follows(agent));
        let (new, mut waiting): (Vec<_>, Vec<_>) = followed.partition(|it| {
            let results = it.results();
            results.pending.contains(agent.0) && !results.waiting.contains_key(&agent)
        });
        // They may not all fit in one call.
        waiting.shuffle(&mut rand::rng());
        waiting.iter().filter(|_| is_first).for_each(|it| it.results().end_rest(agent));
        let due = new.iter().chain(waiting.iter().filter(|_| is_first)).filter(|_| is_saved);
        let asks = due.filter_map(|it| it.results().ask(agent, now_s, Spell::All));
        let mut asks = Vec::from_iter(asks.take(ASKS_PER_CALL));
        if !asks.is_empty() {
            asks.insert(0, Stamp(now_s).ask());
        }
        let others = hunts.iter().map(|it| it.results().asked_again() as u32).max().unwrap_or(0);
        let again_in_s = AGAIN_IN_S.max(others / Summons::CALLS_PER_S);
        HuntAsks {
            asks: hex::encode(Ask::pack_all(&asks)),
            again_in_s: (waiting.len() + new.len() > 0).then_some(again_in_s),
        }
    };
    Ok(run_blocking(reply).await)
}
