//! Which hosts are on: their own notices, and the list that an operator reads.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use tallyproof_api::clones::Sign;
use tallyproof_api::enrolment::Member;
use tallyproof_api::hosts::{HostPage, HostState, ListedHost};
use tallyproof_api::notice::{NextSerial, Notice, Power};
use tallyproof_registry::AgentId;
use utoipa::{IntoParams, ToSchema};

use super::extract::{Body, Query, Reader};
use super::replies::pending;
use super::signed::Enrolled;
use crate::asking::sweeper::{Running, Sweeper};
use crate::blocking::run_queued;
use crate::fleet::clones::{Clones, Finding, Newcomer};
use crate::fleet::leases::{Entry, Leases, Outcome};
use crate::fleet::presence::Presence;
use crate::fleet::presence::hosts::Snapshot;
use crate::fleet::registry::Fleet;
use crate::freshness;
use crate::http::connections::Connection;
use crate::refusal::Refusal;

const MAX_PAGE: usize = 10_000;
/// The most hosts examined for one page, which bounds its time.
const MAX_JUDGED: usize = 1_000_000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Filter {
    #[param(inline)]
    state: Option<HostState>,
    store: Option<String>,
    /// The `next` of the page before.
    #[param(maximum = 4294967295u32)]
    from: Option<u32>,
    /// 1,000 if not given, and at most 10,000.
    limit: Option<usize>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Sender {
    /// Whether the agent has been answering while another may have its key.
    #[serde(default)]
    unchecked: bool,
}

#[derive(Serialize, ToSchema)]
pub struct WrongSerial {
    #[serde(flatten)]
    refusal: Refusal,
    next_serial: u32,
}

/// List hosts, with their state and when each was last heard
#[utoipa::path(get, path = "/v1/hosts", tag = "fleet", operation_id = "list_hosts", params(Filter),
    responses((status = 200, description = "One page.", body = HostPage)))]
pub async fn list(
    State(fleet): State<Arc<Fleet>>,
    State(leases): State<Arc<Leases>>,
    State(presence): State<Arc<Presence>>,
    State(sweeper): State<Arc<Sweeper>>,
    _: Reader,
    Query(filter): Query<Filter>,
) -> Result<Json<HostPage>, Refusal> {
    leases.refresh().await?;
    let (snapshot, registry) =
        (Snapshot::take(presence.clone(), sweeper.last_sweep()).await?, fleet.registry());
    let find = |name: &String| {
        let store = registry.stores.iter().position(|store| store.name == *name);
        store.ok_or_else(|| Refusal::not_found(format!("no store is named {name:?}")))
    };
    let store = filter.store.as_ref().map(find).transpose()?;
    let limit = filter.limit.unwrap_or(1000).clamp(1, MAX_PAGE);
    let current = freshness::is_current();
    let page = move || {
        let agents = (0..).map(AgentId).zip(&registry.agents);
        let mut agents = (agents.skip(filter.from.unwrap_or(0) as usize))
            .filter(|(_, agent)| store.is_none_or(|store| agent.store.index() == store));
        let mut hosts = Vec::new();
        for (id, agent) in agents.by_ref().take(MAX_JUDGED) {
            if filter.state.is_none_or(|state| state == snapshot.state(id, agent)) {
                hosts.push(ListedHost {
                    host: agent.host.clone(),
                    store: registry.stores[agent.store.index()].name.clone(),
                    region: agent.region.clone(),
                    presence: snapshot.presence(id, agent),
                });
            }
            if hosts.len() == limit {
                break;
            }
        }
        Json(HostPage { hosts, next: agents.next().map(|(id, _)| id.0), current })
    };
    Ok(run_queued(page).await)
}

/// Give notice that the caller is switching off, or is on again
///
/// For agents, which sign the request.
#[utoipa::path(post, path = "/v1/notices", tag = "enrolment", params(Sender), request_body = Notice,
    responses((status = 200, description = "The notice is saved.", body = NextSerial),
        (status = 202, description = "A sweep has yet to show whether another agent has this key. The caller must be silent, and say `starting`.", body = Object),
        (status = 423, description = "Another agent is answering with this key, or has been given its name.", body = Refusal),
        (status = 409, description = "The notice has the wrong serial.", body = WrongSerial)))]
#[expect(clippy::too_many_arguments, reason = "a handler names each part that it calls")]
pub async fn notice(
    State(clones): State<Arc<Clones>>,
    State(leases): State<Arc<Leases>>,
    State(sweeper): State<Arc<Sweeper>>,
    State(presence): State<Arc<Presence>>,
    Extension(connection): Extension<Arc<Connection>>,
    Enrolled(member, _): Enrolled,
    Query(Sender { unchecked }): Query<Sender>,
    Body(notice): Body<Notice>,
) -> Result<Response, Refusal> {
    let Member::Agent(agent) = member else {
        return Err(Refusal::new(StatusCode::FORBIDDEN, "only agents give notice"));
    };
    let newcomer = Newcomer { agent, run: notice.run };
    if notice.power == Power::Starting || (notice.power == Power::On && unchecked) {
        clones.note_unjudged(newcomer);
        let other_run = |it: &Entry| it.lease_s == 0 && it.run != notice.run;
        if leases.latest(agent).filter(other_run).is_some() {
            // It may just have given notice of switching off, at another querier. Then it must not be
            // listened for, or its own receipts would make it a clone.
            leases.sync().await?;
        }
        let latest = leases.latest(agent);
        // What follows is decided on this querier's copy of the log, so insist on the serial that
        // follows from that copy. If the copy is stale, the notice is then refused.
        let next_serial = latest.map_or(1, |latest| latest.serial.saturating_add(1));
        if notice.serial != next_serial {
            return Ok(wrong_serial(next_serial));
        }
        if notice.power == Power::On {
            if clones.has_a_rival(&newcomer) {
                return Ok(pending());
            }
        } else if latest.filter(other_run).is_some() {
            let finding = sweeper.listen(newcomer, unchecked).await?;
            clones.forget_unjudged(newcomer);
            match finding {
                Finding::Alone => {}
                Finding::NotYetKnown => return Ok(pending()),
                Finding::HeardElsewhere => {
                    return Err(Refusal::new(StatusCode::LOCKED, Sign::HeardElsewhere.reason()));
                }
            }
        }
    } else {
        clones.forget_unjudged(newcomer);
    }
    let is_on = notice.power != Power::Off;
    let Outcome { taken, next_serial } = leases.submit(agent, notice).await?;
    if taken {
        clones.forget_unjudged(newcomer);
    }
    if taken && is_on && presence.is_a_return(agent, connection.source) {
        sweeper.expect(Running { agent, displaced_run: None }).await;
    }
    Ok(if taken {
        Json(NextSerial { next_serial }).into_response()
    } else {
        wrong_serial(next_serial)
    })
}

fn wrong_serial(next_serial: u32) -> Response {
    let refusal = Refusal::conflict("a notice is used only once: send one with `next_serial`");
    (refusal.code, Json(WrongSerial { refusal, next_serial })).into_response()
}
