//! Hosts that a restore has forgotten, and that cannot be taken back.
//!
//! A retired key signed their certificates, or a forgotten token vouches for them. So each is either
//! a host that is not being counted, or a thief. Only an admin can tell, so answers name them until
//! each is enrolled or revoked.

use std::sync::Arc;
use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use tallyproof_ledger::{Change, Ledger};
use tallyproof_registry::PublicKey;
use tokio::sync::watch;

use super::bars::Barred;
use super::registry::Fleet;
use crate::blocking::{run_blocking, run_queued};
use crate::deadlines::ledger_deadline;
use crate::refusal::Refusal;
use crate::tables::{self, TURNED_AWAY};

/// A thief can make any number. The next are listed as these are dealt with.
const MAX_ROWS: usize = 1000;
const RENEW_AFTER: SignedDuration = SignedDuration::from_hours(1);
/// A host that is off for longer is listed again when it starts.
const LISTED_FOR: SignedDuration = SignedDuration::from_hours(7 * 24);
const LOOK_EVERY: Duration = Duration::from_secs(1);
const NAMED_IN_A_WARNING: usize = 5;

#[derive(Serialize, Deserialize)]
struct Applicant {
    host: String,
    key: PublicKey,
    asked_at: Timestamp,
}

impl Applicant {
    /// If its name is enrolled with another key, answers list that host.
    fn is_missing(&self, ledger: &Ledger, fleet: &Fleet) -> Result<bool, Refusal> {
        let registry = fleet.registry();
        let holder = fleet.agents_named(&registry, &self.host).pop();
        Ok(self.age() < LISTED_FOR
            && holder.is_none_or(|id| registry.agents[id.index()].until.is_some())
            && fleet.latest_with_key(&registry, &self.key).is_none()
            && !Barred::Host(&self.host).refuses(ledger, 0)?
            && !Barred::Key(self.key).refuses(ledger, 0)?)
    }

    fn age(&self) -> SignedDuration {
        Timestamp::now().duration_since(self.asked_at).abs()
    }
}

pub async fn record(
    ledger: &Ledger,
    fleet: &Arc<Fleet>,
    host: String,
    key: PublicKey,
) -> Result<(), Refusal> {
    let (shared, fleet) = (ledger.clone(), fleet.clone());
    let plan = move || {
        let (ledger, row_key) = (&shared, key.0.to_string());
        let known: Option<Applicant> = tables::get(ledger, TURNED_AWAY, &row_key)?;
        let applicant = Applicant { host, key, asked_at: tables::now() };
        if known.is_some_and(|it| it.age() < RENEW_AFTER)
            || !applicant.is_missing(ledger, &fleet)?
        {
            return Ok(None);
        }
        let (mut change, mut others) = (Change::new(), 0);
        for other in
            tables::all::<Applicant>(ledger, TURNED_AWAY)?.iter().filter(|it| it.key != key)
        {
            match other.is_missing(ledger, &fleet)? {
                true => others += 1,
                false => change = change.delete(TURNED_AWAY, &other.key.0.to_string()),
            }
        }
        let change = change.put(TURNED_AWAY, &row_key, tables::encode(&applicant));
        Ok::<_, Refusal>((others < MAX_ROWS).then_some(change))
    };
    if let Some(change) = run_queued(plan).await? {
        ledger.change(change, ledger_deadline()).await?;
    }
    Ok(())
}

/// Their names, in order.
pub fn list(ledger: &Ledger, fleet: &Fleet) -> Result<Vec<String>, Refusal> {
    let mut hosts = Vec::new();
    for applicant in tables::all::<Applicant>(ledger, TURNED_AWAY)? {
        if applicant.is_missing(ledger, fleet)? {
            hosts.push(applicant.host);
        }
    }
    hosts.sort();
    hosts.dedup();
    Ok(hosts)
}

/// Keeps the warning for answers current, so that none waits for the disk.
pub async fn follow(ledger: Ledger, fleet: Arc<Fleet>, warning: watch::Sender<Option<String>>) {
    fleet.settled().await;
    loop {
        let (ledger, fleet) = (ledger.clone(), fleet.clone());
        if let Ok(hosts) = run_blocking(move || list(&ledger, &fleet)).await {
            warning.send_replace((!hosts.is_empty()).then(|| warn_of(&hosts)));
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

fn warn_of(hosts: &[String]) -> String {
    let mut names = hosts[..hosts.len().min(NAMED_IN_A_WARNING)].join(", ");
    if hosts.len() > NAMED_IN_A_WARNING {
        names += &format!(" and {} more", hosts.len() - NAMED_IN_A_WARNING);
    }
    format!(
        "Hosts that a restore forgot have been turned away: {names}. They are not asked, and may \
         match. `tallyproof keys` says what to do."
    )
}
