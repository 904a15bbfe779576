//! Clones' reports of themselves, and the list that an operator reads.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use jiff::Timestamp;
use tallyproof_api::clones::{ADVICE, CloneList, CloneNoted, CloneReport, Sign};
use tallyproof_api::enrolment::Member;

use super::extract::{Admin, Body, Path, Reader};
use super::signed::EnrolledOrReplaced;
use crate::blocking::run_blocking;
use crate::fleet::clones::{Clones, Newcomer};
use crate::fleet::edits::Edits;
use crate::fleet::leases::Leases;
use crate::fleet::registry::Fleet;
use crate::http::connections::Connection;
use crate::refusal::Refusal;

const MAX_MACHINE_CHARS: usize = 200;

/// List the machines that run with another host's key
///
/// They answer no questions. Until each has an identity of its own, its host is never called clean.
#[utoipa::path(get, path = "/v1/clones", tag = "fleet", operation_id = "list_clones",
    responses((status = 200, description = "The clones that are running.", body = CloneList)))]
pub async fn list(State(clones): State<Arc<Clones>>, _: Reader) -> Json<CloneList> {
    let clones = run_blocking(move || clones.list()).await;
    let clones = clones.into_iter().map(|(_, clone)| clone).collect();
    Json(CloneList { clones, advice: ADVICE.into() })
}

/// Report that the caller is a clone
///
/// For agents, which sign the request. A report lasts ten minutes.
#[utoipa::path(post, path = "/v1/clones", tag = "enrolment", operation_id = "report_clone",
    request_body = CloneReport,
    responses((status = 200, description = "The report is noted.", body = CloneNoted)))]
pub async fn report(
    State(fleet): State<Arc<Fleet>>,
    State(leases): State<Arc<Leases>>,
    State(clones): State<Arc<Clones>>,
    Extension(connection): Extension<Arc<Connection>>,
    EnrolledOrReplaced { member, is_replaced, .. }: EnrolledOrReplaced,
    Body(mut report): Body<CloneReport>,
) -> Result<Json<CloneNoted>, Refusal> {
    let Member::Agent(agent) = member else {
        return Err(Refusal::new(StatusCode::FORBIDDEN, "only agents have clones"));
    };
    if report.sign == Sign::OlderDisk {
        return Err(Refusal::bad_request("only the queriers can tell that a disk is older"));
    }
    if is_replaced {
        report.sign = Sign::Replaced;
    }
    // This ends up in logs and terminals.
    let is_plain = |c: &char| c.is_ascii_graphic() || *c == ' ';
    report.machine = report.machine.chars().filter(is_plain).take(MAX_MACHINE_CHARS).collect();
    let (registry, address) = (fleet.registry(), connection.source.to_string());
    let (clone, is_running) = (Newcomer { agent, run: report.run }, report.running);
    let recorded = clones.record(&registry.agents[agent.index()], report, address).await;
    match recorded {
        Err(_) if is_running => clones.note_unsaved(clone),
        _ => clones.forget_unjudged(clone),
    }
    recorded?;
    // An agent that was replaced cannot take the host's place again.
    let notice = leases.latest(agent).filter(|_| !is_replaced);
    let host_is_off = notice.is_some_and(|it| it.is_off_at(Timestamp::now().as_second()));
    Ok(Json(CloneNoted { host_is_off }))
}

/// Forget a host's clones
///
/// For clones that were unplugged, whose reports would otherwise last ten minutes, and for a host
/// whose own disk was rolled back. A clone that is still running reports itself again. Needs the
/// admin role.
#[utoipa::path(delete, path = "/v1/clones/{host}", tag = "fleet", operation_id = "dismiss_clones",
    params(("host" = String, Path)), responses((status = 204, description = "Forgotten.")))]
pub async fn dismiss(
    State(edits): State<Arc<Edits>>,
    State(clones): State<Arc<Clones>>,
    Admin(admin): Admin,
    Path(host): Path,
) -> Result<StatusCode, Refusal> {
    let known = edits.look_up("host", &host).await?;
    let id = known.agents.last().ok_or_else(|| super::members::unknown("host", &host))?;
    clones.dismiss(&known.registry.agents[id.index()], &admin.name).await?;
    Ok(StatusCode::NO_CONTENT)
}
