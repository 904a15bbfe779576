//! From a host to the next step: what it matched, what it found, and having it scan again.

use std::sync::Arc;
use std::time::Instant;

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use serde::Deserialize;
use tallyproof_access::sensitive::Hidden;
use tallyproof_api::enrolment::Member;
use tallyproof_api::findings::{Findings, FindingsReport, FindingsRequest};
use tallyproof_api::host_matches::HostMatches;
use tallyproof_asking::pipeline::{Pipeline, Request};
use tallyproof_ledger::Ledger;
use tallyproof_membership::edits::Edits;
use tallyproof_membership::registry::Fleet;
use tallyproof_protocol::{Errand, Prompt};
use tallyproof_registry::{AgentEntry, AgentId};
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use utoipa::IntoParams;

use super::extract::{Analyst, Body, Path, Query, Reader, Received};
use super::members::unknown;
use super::signed::Enrolled;
use crate::http::refused::Refused;
use crate::one_host::findings::{FACTS, Rows};
use crate::one_host::matches::Named;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Older {
    /// The `next` of the page before.
    before: Option<u64>,
}

/// List the monitors and saved answers that a host matched
///
/// It searches the newest answers for about a second, so a page may be empty and still have a `next`.
#[utoipa::path(get, path = "/v1/hosts/{host}/matches", tag = "fleet", params(("host" = String, Path), Older),
    responses((status = 200, description = "One page.", body = HostMatches)))]
pub async fn matches(
    State(ledger): State<Ledger>,
    State(edits): State<Arc<Edits>>,
    State(fleet): State<Arc<Fleet>>,
    _: Reader,
    Path(host): Path,
    Query(Older { before }): Query<Older>,
) -> Result<Json<HostMatches>, Refused> {
    let known = edits.look_up("host", &host).await?;
    known.agents.last().ok_or_else(|| unknown("host", &host))?;
    let named = Named { host, agents: known.agents, registry: known.registry, fleet };
    Ok(named.matches(&ledger, before).await.map(Json)?)
}

/// Read which rule matched which file on a host
///
/// It gives the host's last report, and the files that only earlier ones named. It does not ask the host. If any part of `indicators`,
/// `indicator_scans`, `signatures` or `signature_files` is marked as sensitive, it needs that right.
#[utoipa::path(get, path = "/v1/hosts/{host}/findings", tag = "indicators", params(("host" = String, Path)),
    responses((status = 200, description = "The last report, and how the last request stands.", body = Findings)))]
pub async fn findings(
    State(ledger): State<Ledger>,
    State(edits): State<Arc<Edits>>,
    Reader(token): Reader,
    Path(host): Path,
) -> Result<Json<Findings>, Refused> {
    let (known, hidden) = (edits.look_up("host", &host).await?, Hidden::from(&ledger, &token)?);
    let rows = |id: &AgentId| Rows::read(&ledger, &known.registry.agents[id.index()]);
    let mut former = known.agents.iter().map(rows).collect::<Result<Vec<_>, _>>()?;
    let latest = former.pop().ok_or_else(|| unknown("host", &host))?;
    if FACTS.iter().any(|fact| hidden.check(fact).is_err()) {
        let reason = "a host's files need the right to see sensitive facts: ask an admin";
        return Err(Refusal::forbidden(reason).into());
    }
    Ok(latest.findings(&ledger, former).map(Json)?)
}

/// Ask a host which rule matched which file
///
/// Then read its findings until their `progress` is no longer `waiting` or `scanning`. Needs the
/// analyst role, and is in the audit log.
#[utoipa::path(post, path = "/v1/hosts/{host}/findings", tag = "indicators", params(("host" = String, Path)),
    responses((status = 204, description = "The host has the request.")))]
pub async fn ask_for_findings(
    State(ledger): State<Ledger>,
    State(edits): State<Arc<Edits>>,
    State(pipeline): State<Arc<Pipeline>>,
    Extension(Received(received)): Extension<Received>,
    Analyst(token): Analyst,
    Path(host): Path,
) -> Result<StatusCode, Refused> {
    Ok(ask(&ledger, &pipeline, present(&edits, &host).await?, token.name, false, received).await?)
}

/// Have a host scan again, and list the files that match
///
/// It scans for every indicator, and with its own rules. Then read its findings until their
/// `progress` is no longer `waiting` or `scanning`. Needs the analyst role, and is in the audit log.
#[utoipa::path(post, path = "/v1/hosts/{host}/scans", tag = "indicators", params(("host" = String, Path)),
    responses((status = 204, description = "The host has the request.")))]
pub async fn scan_again(
    State(ledger): State<Ledger>,
    State(edits): State<Arc<Edits>>,
    State(pipeline): State<Arc<Pipeline>>,
    Extension(Received(received)): Extension<Received>,
    Analyst(token): Analyst,
    Path(host): Path,
) -> Result<StatusCode, Refused> {
    Ok(ask(&ledger, &pipeline, present(&edits, &host).await?, token.name, true, received).await?)
}

/// Report the caller's findings
///
/// For agents, which sign the request. A report that nobody asked for is dropped.
#[utoipa::path(post, path = "/v1/findings", tag = "enrolment", operation_id = "report_findings",
    request_body = FindingsReport, responses((status = 204, description = "Do not send it again.")))]
pub async fn report(
    State(ledger): State<Ledger>,
    State(fleet): State<Arc<Fleet>>,
    Enrolled(member, _): Enrolled,
    Body(report): Body<FindingsReport>,
) -> Result<StatusCode, Refused> {
    let Member::Agent(agent) = member else {
        return Err(Refusal::forbidden("only agents have findings").into());
    };
    ledger.sync(ledger_deadline()).await?;
    let rows = Rows::read(&ledger, &fleet.registry().agents[agent.index()])?;
    Ok(rows.take(&ledger, report).await.map(|()| StatusCode::NO_CONTENT)?)
}

async fn latest(edits: &Edits, host: &str) -> Result<AgentEntry, Refusal> {
    let known = edits.look_up("host", host).await?;
    let id = known.agents.last().ok_or_else(|| unknown("host", host))?;
    Ok(known.registry.agents[id.index()].clone())
}

/// The host's agent, unless it has left the fleet.
pub(super) async fn present(edits: &Edits, host: &str) -> Result<AgentEntry, Refusal> {
    let agent = latest(edits, host).await?;
    match agent.until {
        Some(_) => Err(Refusal::conflict("the host has left the fleet")),
        None => Ok(agent),
    }
}

async fn ask(
    ledger: &Ledger,
    pipeline: &Pipeline,
    agent: AgentEntry,
    asker: String,
    scan_again: bool,
    received: Instant,
) -> Result<StatusCode, Refusal> {
    let host = &agent.host;
    let FindingsRequest { number, scan_again } =
        Rows::read(ledger, &agent)?.ask(ledger, host, &asker, scan_again).await?;
    let errand = Errand::Findings { number, scan_again };
    send_errand(pipeline, host, errand, asker, received).await.map(|()| StatusCode::NO_CONTENT)
}

/// Sends it with a question that only this host matches, and waits until the host has been heard.
pub(super) async fn send_errand(
    pipeline: &Pipeline,
    host: &str,
    errand: Errand,
    asker: String,
    received: Instant,
) -> Result<(), Refusal> {
    let prompt = Prompt::with_errand(format!("host == {}", serde_json::json!(host)), errand);
    let request = Request::plain(prompt, asker, received);
    match pipeline.collect(&request).await?.answer.count {
        Some(1..) => Ok(()),
        _ => Err(Refusal::conflict("the host was not heard: check its state, and try again")),
    }
}
