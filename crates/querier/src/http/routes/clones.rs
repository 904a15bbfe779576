//! Clones' reports of themselves, and the list that an operator reads.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use jiff::Timestamp;
use tallyproof_api::clones::{ADVICE, CloneList, CloneNoted, CloneReport};
use tallyproof_api::enrolment::Member;

use super::extract::{Admin, Body, Path, Reader};
use super::signed::Enrolled;
use super::{App, catch_up};
use crate::fleet::clones;
use crate::fleet::edits::Subject;
use crate::http::connections::Connection;
use crate::{Refusal, run_blocking};

const MAX_MACHINE_CHARS: usize = 200;

/// List the machines that run with another host's key
///
/// They answer no questions. Until each has an identity of its own, its host is never called clean.
#[utoipa::path(get, path = "/v1/clones", tag = "fleet", operation_id = "list_clones",
    responses((status = 200, description = "The clones that are running.", body = CloneList)))]
pub async fn list(State(service): App, _: Reader) -> Json<CloneList> {
    catch_up(&service).await;
    let clones = run_blocking(move || clones::list(&service)).await;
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
    State(service): App,
    Extension(connection): Extension<Arc<Connection>>,
    Enrolled(member, _): Enrolled,
    Body(mut report): Body<CloneReport>,
) -> Result<Json<CloneNoted>, Refusal> {
    let Member::Agent(agent) = member else {
        return Err(Refusal::new(StatusCode::FORBIDDEN, "only agents have clones"));
    };
    // This ends up in logs and terminals.
    let is_plain = |c: &char| c.is_ascii_graphic() || *c == ' ';
    report.machine = report.machine.chars().filter(is_plain).take(MAX_MACHINE_CHARS).collect();
    let (registry, address) = (service.fleet.registry(), connection.source.to_string());
    clones::record(&service, &registry.agents[agent.index()], report, address).await?;
    let notice = service.leases.latest(agent);
    let host_is_off = notice.is_some_and(|it| it.is_off_at(Timestamp::now().as_second()));
    Ok(Json(CloneNoted { host_is_off }))
}

/// Forget a host's clones
///
/// For clones that were unplugged, whose reports would otherwise last ten minutes. One that is still
/// running reports itself again. Needs the admin role.
#[utoipa::path(delete, path = "/v1/clones/{host}", tag = "fleet", operation_id = "dismiss_clones",
    params(("host" = String, Path)), responses((status = 204, description = "Forgotten.")))]
pub async fn dismiss(
    State(service): App,
    Admin(admin): Admin,
    Path(host): Path,
) -> Result<StatusCode, Refusal> {
    let known = Subject::look_up(&service, "host", &host).await?;
    let id = known.agents.last().ok_or_else(|| super::members::unknown("host", &host))?;
    clones::dismiss(&service, &known.registry.agents[id.index()], &admin.name).await?;
    Ok(StatusCode::NO_CONTENT)
}
