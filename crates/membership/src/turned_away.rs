//! Machines that have asked to come back, and cannot be taken back without an admin.
//!
//! A restore forgot them, and a retired key signed their certificates or a forgotten token vouches
//! for them. Or they are [`Expired`]. So each is either a host that is not being counted, or a
//! thief. Each is listed until it is enrolled or revoked, however long ago it called.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyproof_ledger::{Change, Ledger, Scan};
use tallyproof_registry::{AgentId, PublicKey, Registry};
use tallyproof_serving::blocking::run_queued;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, TURNED_AWAY, TURNED_AWAY_UNLISTED};

use super::bars::Barred;
use super::expired::Expired;
use super::registry::Fleet;

/// A thief can make any number. The next are listed as these are dealt with, and until an admin says
/// that all have been, no answer rules anything out.
const MAX_ROWS: usize = 1000;
const OVERFLOW: &str = "overflow";

#[derive(Clone, Serialize, Deserialize)]
pub struct Applicant {
    pub host: String,
    /// Empty in rows of release 0.2.0.
    #[serde(default)]
    pub store: String,
    #[serde(default)]
    pub region: String,
    pub key: PublicKey,
    /// The version of its certificate. A bar on its name may be older, and meant for another machine.
    #[serde(default)]
    pub certified: u32,
    /// Whether the registry has never had its key. [`missing`] works that out.
    #[serde(skip)]
    pub is_forgotten: bool,
}

impl Applicant {
    pub fn new(host: String, store: String, region: String, key: PublicKey) -> Self {
        Self { host, store, region, key, certified: 0, is_forgotten: false }
    }

    pub fn of(registry: &Registry, agent: AgentId) -> Self {
        let entry = registry.agents[agent.index()].clone();
        let store = registry.stores[entry.store.index()].name.clone();
        Self::new(entry.host, store, entry.region, entry.key)
    }

    pub fn note(&self, change: Change) -> Change {
        change.put(TURNED_AWAY, &self.key.0.to_string(), tables::encode(self))
    }

    /// `None` once it is enrolled or revoked.
    fn if_missing(
        self,
        ledger: &Ledger,
        fleet: &Fleet,
        expired: &Expired,
    ) -> Result<Option<Self>, Refusal> {
        let entry = fleet.latest_with_key(&fleet.registry(), &self.key);
        let is_missing = entry.is_none_or(|id| expired.contains(id))
            && !Barred::Host(&self.host).refuses(ledger, self.certified)?
            && !Barred::Key(self.key).refuses(ledger, 0)?;
        Ok(is_missing.then_some(Self { is_forgotten: entry.is_none(), ..self }))
    }
}

pub async fn record(
    ledger: &Ledger,
    fleet: &Arc<Fleet>,
    expired: &Arc<Expired>,
    applicant: Applicant,
) -> Result<(), Refusal> {
    let (shared, fleet, expired) = (ledger.clone(), fleet.clone(), expired.clone());
    let plan = move || {
        let (ledger, key) = (&shared, applicant.key);
        let known: Option<Applicant> = tables::get(ledger, TURNED_AWAY, &key.0.to_string())?;
        let is_new = known.is_none_or(|it| it.store.is_empty() && !applicant.store.is_empty());
        let Some(applicant) = applicant.if_missing(ledger, &fleet, &expired)?.filter(|_| is_new)
        else {
            return Ok(None);
        };
        let rows = ledger.scan(TURNED_AWAY, Scan::default())?;
        if rows.len() < MAX_ROWS {
            return Ok(Some(applicant.note(Change::new())));
        }
        let (mut change, mut others) = (Change::new(), 0);
        for row in rows {
            match tables::decode::<Applicant>(&row)?.if_missing(ledger, &fleet, &expired)? {
                Some(other) => others += usize::from(other.key != key),
                None => change = change.delete(TURNED_AWAY, &row.key),
            }
        }
        if others < MAX_ROWS {
            return Ok(Some(applicant.note(change)));
        }
        // An expired host is allowed for whether or not it calls.
        let is_news = applicant.is_forgotten && !has_overflowed(ledger)?;
        Ok::<_, Refusal>(
            is_news.then(|| {
                change.put(TURNED_AWAY_UNLISTED, OVERFLOW, tables::encode(&tables::now()))
            }),
        )
    };
    if let Some(change) = run_queued(plan).await? {
        ledger.change(change, ledger_deadline()).await?;
    }
    Ok(())
}

/// Whether a machine that the registry has never had has called, and found no room.
pub fn has_overflowed(ledger: &Ledger) -> Result<bool, Refusal> {
    Ok(ledger.get(TURNED_AWAY_UNLISTED, OVERFLOW)?.is_some())
}

/// `listed` is how many are still missing.
pub async fn end_overflow(ledger: &Ledger, by: &str, listed: usize) -> Result<(), Refusal> {
    if !has_overflowed(ledger)? {
        return Ok(());
    }
    if listed >= MAX_ROWS {
        return Err(Refusal::conflict(format!(
            "more machines have been turned away than the {MAX_ROWS} that can be listed: readmit or \
             revoke those in `tallyproof restore status`, let the others call, and confirm again"
        )));
    }
    let change = tables::audited(by, "restore.all-listed", "on the admin's word");
    tables::commit(ledger, change.delete(TURNED_AWAY_UNLISTED, OVERFLOW), "try again").await
}

pub fn missing(
    ledger: &Ledger,
    fleet: &Fleet,
    expired: &Expired,
) -> Result<Vec<Applicant>, Refusal> {
    let all = tables::all::<Applicant>(ledger, TURNED_AWAY)?.into_iter();
    all.filter_map(|it| it.if_missing(ledger, fleet, expired).transpose()).collect()
}
