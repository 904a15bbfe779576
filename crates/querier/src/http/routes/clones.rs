//! Clones' reports of themselves, and the list that an operator reads.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use jiff::Timestamp;
use serde::Deserialize;
use tallyproof_api::clones::{ADVICE, CloneList, CloneNoted, CloneReport, Dismissed, Sign};
use tallyproof_api::enrolment::Member;
use tallyproof_membership::clones::{Clones, Newcomer};
use tallyproof_membership::edits::Edits;
use tallyproof_membership::leases::Leases;
use tallyproof_membership::registry::Fleet;
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::refusal::Refusal;
use utoipa::IntoParams;

use super::extract::{Admin, Body, Path, Query, Reader};
use super::signed::EnrolledOrReplaced;
use crate::http::connections::Connection;
use crate::http::refused::Refused;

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
    EnrolledOrReplaced { member, key, is_replaced }: EnrolledOrReplaced,
    Body(mut report): Body<CloneReport>,
) -> Result<Json<CloneNoted>, Refused> {
    let Member::Agent(agent) = member else {
        return Err(Refusal::forbidden("only agents have clones").into());
    };
    if report.sign == Sign::OpenRun {
        return Err(Refusal::bad_request("only the queriers can tell that a run is open").into());
    }
    if is_replaced {
        report.sign = Sign::Replaced;
    }
    // This ends up in logs and terminals.
    let is_plain = |c: &char| c.is_ascii_graphic() || *c == ' ';
    report.machine = report.machine.chars().filter(is_plain).take(MAX_MACHINE_CHARS).collect();
    let (registry, address) = (fleet.registry(), connection.source.to_string());
    let (clone, is_running) = (Newcomer { agent, run: report.run }, report.running);
    let report = (report, is_replaced.then_some(key));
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
/// For clones that were unplugged, whose reports would otherwise last ten minutes, and for a virtual
/// machine that lost power or was rolled back. A clone that is still running reports itself again. Needs the
/// admin role.
#[utoipa::path(delete, path = "/v1/clones/{host}", tag = "fleet", operation_id = "dismiss_clones",
    params(("host" = String, Path)), responses((status = 204, description = "Forgotten.")))]
pub async fn dismiss(
    State(edits): State<Arc<Edits>>,
    State(clones): State<Arc<Clones>>,
    Admin(admin): Admin,
    Path(host): Path,
) -> Result<StatusCode, Refused> {
    let known = edits.look_up("host", &host).await?;
    let id = known.agents.last().ok_or_else(|| super::members::unknown("host", &host))?;
    clones.dismiss(&known.registry.agents[id.index()], &admin.name).await?;
    Ok(StatusCode::NO_CONTENT)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Dismissal {
    /// Only runs that were listed at this time or later.
    #[param(value_type = Option<String>, format = DateTime)]
    since: Option<Timestamp>,
    /// Only runs that were listed by this time. So a request that is late or repeated ends no later one.
    #[param(value_type = String, format = DateTime)]
    until: Timestamp,
    /// Only those of this store's hosts.
    store: Option<String>,
}

/// Dismiss many open runs
///
/// For virtual machines that lost power or were rolled back together. It ends what is listed with the
/// sign `older_disk`, and leaves clones that are running. Needs the admin role.
#[utoipa::path(delete, path = "/v1/clones", tag = "fleet", operation_id = "dismiss_open_runs",
    params(Dismissal), responses((status = 200, description = "Dismissed.", body = Dismissed)))]
pub async fn dismiss_open_runs(
    State(fleet): State<Arc<Fleet>>,
    State(clones): State<Arc<Clones>>,
    Admin(admin): Admin,
    Query(Dismissal { since, until, store }): Query<Dismissal>,
) -> Result<Json<Dismissed>, Refused> {
    if let Some(store) = &store
        && !fleet.registry().stores.iter().any(|it| it.name == *store)
    {
        return Err(super::members::unknown("store", store).into());
    }
    let period = since.unwrap_or(Timestamp::UNIX_EPOCH)..=until;
    let hosts = clones.dismiss_open_runs(period, store.as_deref(), &admin.name).await?;
    Ok(Json(Dismissed { hosts }))
}
