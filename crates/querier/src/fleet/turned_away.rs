//! Machines that have asked to come back, and cannot be taken back without an admin.
//!
//! A restore forgot them, and a retired key signed their certificates or a forgotten token vouches
//! for them. Or they are [`Expired`]. So each is either a host that is not being counted, or a
//! thief. Each is listed until it is enrolled or revoked, however long ago it called.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyproof_ledger::{Change, Ledger};
use tallyproof_registry::{AgentId, PublicKey, Registry};

use super::bars::Barred;
use super::expired::Expired;
use super::registry::Fleet;
use crate::blocking::run_queued;
use crate::deadlines::ledger_deadline;
use crate::refusal::Refusal;
use crate::tables::{self, TURNED_AWAY};

/// A thief can make any number. The next are listed as these are dealt with.
const MAX_ROWS: usize = 1000;

#[derive(Clone, Serialize, Deserialize)]
pub struct Applicant {
    pub host: String,
    /// Empty in rows of release 0.2.0.
    #[serde(default)]
    pub store: String,
    #[serde(default)]
    pub region: String,
    pub key: PublicKey,
    /// Whether the registry has never had its key. [`missing`] works that out.
    #[serde(skip)]
    pub is_forgotten: bool,
}

impl Applicant {
    pub fn new(host: String, store: String, region: String, key: PublicKey) -> Self {
        Self { host, store, region, key, is_forgotten: false }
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
            && !Barred::Host(&self.host).refuses(ledger, 0)?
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
        let (mut change, mut others) = (Change::new(), 0);
        for other in tables::all::<Applicant>(ledger, TURNED_AWAY)? {
            let row_key = other.key.0.to_string();
            match other.if_missing(ledger, &fleet, &expired)? {
                Some(other) => others += usize::from(other.key != key),
                None => change = change.delete(TURNED_AWAY, &row_key),
            }
        }
        Ok::<_, Refusal>((others < MAX_ROWS).then(|| applicant.note(change)))
    };
    if let Some(change) = run_queued(plan).await? {
        ledger.change(change, ledger_deadline()).await?;
    }
    Ok(())
}

pub fn missing(
    ledger: &Ledger,
    fleet: &Fleet,
    expired: &Expired,
) -> Result<Vec<Applicant>, Refusal> {
    let all = tables::all::<Applicant>(ledger, TURNED_AWAY)?.into_iter();
    all.filter_map(|it| it.if_missing(ledger, fleet, expired).transpose()).collect()
}
