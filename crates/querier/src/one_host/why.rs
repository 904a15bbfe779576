//! Requests that a host say why a question fails on it, and its reports.
//!
//! A request is a row of the ledger, so the host can call any querier. Later requests clear it away.

use std::time::{Duration, Instant};

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use tallyproof_api::why::{WhyReport, WhyRequest};
use tallyproof_ledger::{Change, Changed, Ledger, Revision, Scan};
use tallyproof_registry::{AgentEntry, PublicKey};
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, WHY_REQUESTS as REQUESTS};

/// Far longer than an analyst waits, since the queriers' clocks may differ.
const KEPT_FOR: SignedDuration = SignedDuration::from_mins(5);
const MOST_CLEARED_AT_ONCE: usize = 16;
const LOOK_EVERY: Duration = Duration::from_millis(10);

#[derive(Serialize, Deserialize)]
pub struct Asked {
    pub request: WhyRequest,
    agent: PublicKey,
    at: Timestamp,
    report: Option<WhyReport>,
}

/// Saves a request, and gives the digest that the caller must then put to the host.
pub async fn save(
    ledger: &Ledger,
    agent: &AgentEntry,
    by: &str,
    request: WhyRequest,
) -> Result<u128, Refusal> {
    let (digest, at) = (request.digest(), tables::now());
    let mut change = tables::audited(by, "host.why", &agent.host);
    let is_old = |it: Asked| at.duration_since(it.at) > KEPT_FOR;
    let rows = ledger.scan(REQUESTS, Scan::default())?.into_iter();
    for old in rows.filter(|it| tables::decode(it).is_ok_and(is_old)).take(MOST_CLEARED_AT_ONCE) {
        change = change.delete(REQUESTS, &old.key);
    }
    let row = tables::encode(&Asked { request, agent: agent.key, at, report: None });
    tables::commit(ledger, change.put(REQUESTS, &key_of(digest), row), "try again").await?;
    Ok(digest)
}

/// `None` if no report has come by the deadline.
pub async fn await_report(
    ledger: &Ledger,
    digest: u128,
    deadline: Instant,
) -> Result<Option<WhyReport>, Refusal> {
    loop {
        let report =
            tables::get::<Asked>(ledger, REQUESTS, &key_of(digest))?.and_then(|it| it.report);
        if report.is_some() || Instant::now() >= deadline {
            return Ok(report);
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// The request with this digest, in hex, if it is to this agent.
pub async fn read(
    ledger: &Ledger,
    digest: &str,
    agent: PublicKey,
) -> Result<(Asked, Revision), Refusal> {
    ledger.sync(ledger_deadline()).await?;
    let unknown = || Refusal::not_found("this host has no such request");
    let row = ledger.get(REQUESTS, digest)?.ok_or_else(unknown)?;
    let asked: Asked = tables::decode(&row)?;
    if asked.agent == agent { Ok((asked, row.revision)) } else { Err(unknown()) }
}

/// Keeps only the first report, so that a stolen agent cannot flood the ledger.
pub async fn take(
    ledger: &Ledger,
    digest: &str,
    agent: PublicKey,
    report: WhyReport,
) -> Result<(), Refusal> {
    let (asked, revision) = read(ledger, digest, agent).await?;
    if asked.report.is_some() {
        return Ok(());
    }
    let row = tables::encode(&Asked { report: Some(report.shortened()), ..asked });
    let change = Change::new().expect(REQUESTS, digest, Some(revision)).put(REQUESTS, digest, row);
    let (Changed::Done(_) | Changed::Conflict) = ledger.change(change, ledger_deadline()).await?;
    Ok(())
}

fn key_of(digest: u128) -> String {
    format!("{digest:032x}")
}
