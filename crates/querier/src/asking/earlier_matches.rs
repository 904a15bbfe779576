//! Keeps the day's memory of earlier matches in the ledger, so that it outlives any querier.
//!
//! Relays remember for ever who testified. A querier that has just started reads only the last
//! saved answers, which at a busy hour cover a few minutes.

use std::sync::Arc;
use std::time::Duration;

use tallyproof_ledger::{Change, Ledger, Scan};
use tallyproof_protocol::EarlierMatches;

use crate::blocking::run_blocking;
use crate::deadlines::ledger_deadline;
use crate::fleet::registry::Fleet;
use crate::overlay::Overlay;
use crate::refusal::Refusal;
use crate::tables::{self, EARLIER_MATCHES};

/// What is newer than this is learned again from the saved answers.
const SAVE_EVERY: Duration = Duration::from_secs(10);
/// The whole memory may be more than one change can hold, and would hold up the saving of answers.
const ROWS_PER_CHANGE: usize = 256;

/// Hands the saved memory to the protocol, and returns it.
pub async fn restore(ledger: &Ledger, overlay: &Overlay) -> Result<EarlierMatches, Refusal> {
    let shared = ledger.clone();
    let read = move || {
        let rows = shared.scan(EARLIER_MATCHES, Scan::default())?;
        rows.iter().map(tables::unpack).collect::<Result<EarlierMatches, _>>()
    };
    let saved = run_blocking(read).await?;
    let (own, copy) = (overlay.read(|it| it.earlier_matches().clone()).await?, saved.clone());
    let (merged, own) = run_blocking(move || (own.merged(&copy), own)).await;
    overlay.tell(move |querier, _, _| querier.take_merged_matches(&own, merged)).await;
    Ok(saved)
}

/// Has the leader save the questions whose matches have changed, a row for each.
pub async fn save(ledger: Ledger, fleet: Arc<Fleet>, overlay: Arc<Overlay>) {
    fleet.settled().await;
    // What the ledger holds, for as long as nobody else can have written to it.
    let mut saved = None;
    loop {
        let agreed_ms = ledger.agreed_time_ms();
        overlay.tell(move |querier, _, _| querier.set_agreed_time(agreed_ms)).await;
        tokio::time::sleep(SAVE_EVERY).await;
        let term = ledger.status().term;
        let known = saved.take().filter(|(of, _)| *of == term).map(|(_, it)| it);
        if ledger.is_leader() {
            match save_changes(&ledger, &overlay, known).await {
                Ok(now) => saved = Some((term, now)),
                Err(refusal) => tracing::debug!(refusal.reason, "cannot save the earlier matches"),
            }
        }
    }
}

async fn save_changes(
    ledger: &Ledger,
    overlay: &Overlay,
    known: Option<EarlierMatches>,
) -> Result<EarlierMatches, Refusal> {
    let old = match known {
        Some(old) => old,
        None => restore(ledger, overlay).await?,
    };
    let new = overlay.read(|it| it.earlier_matches().clone()).await?;
    let now = new.clone();
    for change in run_blocking(move || changes(&old, &new)).await {
        ledger.change(change, ledger_deadline()).await?;
    }
    Ok(now)
}

fn changes(old: &EarlierMatches, new: &EarlierMatches) -> Vec<Change> {
    let write = |change: Change, &(expression, asked): &(&str, Option<_>)| {
        let key = blake3::hash(expression.as_bytes()).to_hex();
        match asked {
            Some(asked) => change.put(EARLIER_MATCHES, &key, tables::pack(asked)),
            None => change.delete(EARLIER_MATCHES, &key),
        }
    };
    let rows = Vec::from_iter(new.changes_since(old));
    rows.chunks(ROWS_PER_CHANGE).map(|rows| rows.iter().fold(Change::new(), write)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ledger refuses a larger change.
    const MAX_CHANGE_BYTES: usize = 48 << 20;

    #[test]
    fn a_memory_that_is_too_large_for_one_change_is_saved_in_several() {
        // As many hosts as a question's three lists hold, in an order that does not compress.
        let hosts = || Vec::from_iter((0..8192).map(|_| rand::random_range(0..400_000_u32)));
        let [matches, spoiled, excused] = [hosts(), hosts(), hosts()];
        let asked = |n| {
            let asked = (format!("n == {n}"), 0, &matches, &[0_u32][..], 0, &spoiled, &excused, 0);
            postcard::from_bytes(&postcard::to_stdvec(&asked).unwrap()).unwrap()
        };
        let changes = changes(&EarlierMatches::default(), &(0..1024).map(asked).collect());
        let sizes = Vec::from_iter(changes.iter().map(|it| postcard::to_stdvec(it).unwrap().len()));
        assert!(sizes.iter().sum::<usize>() > MAX_CHANGE_BYTES, "{sizes:?}");
        assert!(sizes.iter().all(|&it| it < MAX_CHANGE_BYTES / 2), "{sizes:?}");
    }
}
