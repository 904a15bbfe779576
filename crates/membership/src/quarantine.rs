//! A relay that is proven to have lied is shut out by every querier, until an admin lifts that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tallyproof_ledger::{Change, Ledger};
use tallyproof_overlay::Overlay;
use tallyproof_registry::{Registry, RelayId};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::Proof;
use tallyproof_tables::{self as tables, AMENDMENTS, QUARANTINE, once};
use tokio::sync::mpsc;
use utoipa::ToSchema;

use super::registry::Fleet;

const RETRY_AFTER: Duration = Duration::from_millis(500);

/// Every querier reads the whole list after each change, so proofs that are waiting share one.
const PROOFS_PER_CHANGE: usize = 512;

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Quarantined {
    pub relay: String,
    #[schema(value_type = String, format = DateTime)]
    pub since: Timestamp,
    /// The querier that obtained the proof.
    pub found_by: String,
    /// The relay's own signed bytes.
    #[schema(value_type = Object)]
    pub proof: Proof,
}

/// A row without its proof, which is long.
#[derive(Deserialize)]
pub struct Named {
    pub relay: String,
}

/// Saves each proof that this querier obtains, which quarantines the relay.
pub async fn record(
    ledger: Ledger,
    fleet: Arc<Fleet>,
    own_name: String,
    mut proofs: mpsc::Receiver<Proof>,
) {
    let mut waiting = Vec::new();
    while proofs.recv_many(&mut waiting, PROOFS_PER_CHANGE).await > 0 {
        let registry = fleet.registry();
        let row = |proof: Proof| {
            let relay = registry.relays.get(proof.relay().index())?.name.clone();
            let found_by = own_name.clone();
            Some((proof.relay(), Quarantined { relay, since: tables::now(), found_by, proof }))
        };
        let rows: BTreeMap<_, _> = waiting.drain(..).filter_map(row).collect();
        while let Err(refusal) = impose(&ledger, rows.values()).await {
            tracing::debug!(proofs = rows.len(), refusal.reason, "cannot save proofs yet");
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }
}

/// Passes the ledger's quarantine list to the protocol whenever it or the registry changes.
pub async fn enforce(ledger: Ledger, fleet: Arc<Fleet>, overlay: Arc<Overlay>) {
    let [mut revisions, mut versions] = [QUARANTINE, AMENDMENTS].map(|it| ledger.watch(it));
    let mut enforced = None;
    loop {
        let revision = *revisions.borrow_and_update();
        let (reader, registry) = (ledger.clone(), fleet.current().await);
        let Ok(proofs) = run_blocking(move || proofs(&reader, &registry)).await else {
            tokio::time::sleep(RETRY_AFTER).await;
            continue;
        };
        let list = Some((revision, proofs.len()));
        if std::mem::replace(&mut enforced, list) != list {
            overlay.tell(|querier, _, _| querier.set_quarantine_of(proofs)).await;
        }
        tokio::select! {
            Ok(()) = revisions.changed() => {}
            Ok(()) = versions.changed() => {}
            else => return,
        }
    }
}

pub fn names(ledger: &Ledger) -> Result<Vec<String>, Refusal> {
    let rows: Vec<Named> = tables::all(ledger, QUARANTINE)?;
    Ok(rows.into_iter().map(|row| row.relay).collect())
}

/// Lifts the quarantine of `only`, or of every relay, and returns the names of those let back in.
pub async fn lift(ledger: &Ledger, by: &str, only: Option<&str>) -> Result<Vec<String>, Refusal> {
    ledger.sync(ledger_deadline()).await?;
    let mut lifted = names(ledger)?;
    lifted.retain(|relay| only.is_none_or(|only| relay == only));
    if !lifted.is_empty() {
        let change = lifted.iter().fold(Change::new(), |change, relay| {
            tables::also_audited(change, by, "quarantine.lift", relay).delete(QUARANTINE, relay)
        });
        once::will_reply(once::Success::Done, &serde_json::json!({ "lifted": lifted }));
        tables::commit(ledger, change, "try again").await?;
    }
    Ok(lifted)
}

/// Quarantines those of the relays that are not yet, in one change.
async fn impose(ledger: &Ledger, rows: impl Iterator<Item = &Quarantined>) -> Result<(), Refusal> {
    let (mut change, mut new) = (Change::new(), Vec::new());
    for row in rows {
        if ledger.get(QUARANTINE, &row.relay)?.is_none() {
            change = tables::also_audited(change, &row.found_by, "quarantine.impose", &row.relay)
                .expect(QUARANTINE, &row.relay, None)
                .put(QUARANTINE, &row.relay, tables::encode(row));
            new.push(&row.relay);
        }
    }
    if !new.is_empty() {
        tables::commit(ledger, change, "another querier saved one of them first").await?;
    }
    for relay in new {
        tracing::warn!(relay, "quarantined a relay that signed an invalid report");
    }
    Ok(())
}

/// They go by name, since a restore may have given a relay another ID than its proof has.
fn proofs(ledger: &Ledger, registry: &Registry) -> Result<BTreeMap<RelayId, Proof>, Refusal> {
    let rows: Vec<Quarantined> = tables::all(ledger, QUARANTINE)?;
    Ok(rows
        .into_iter()
        .filter_map(|row| Some((registry.relay_named(&row.relay)?, row.proof)))
        .collect())
}
