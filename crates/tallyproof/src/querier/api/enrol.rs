//! The routes that agents and relays call: to join, and then to learn of changes.

use axum::Json;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use tallyproof_registry::{ChartDelta, Edit};
use utoipa::IntoParams;

use super::extract::{Body, Enrolled, NewAgent, NewRelay, Query, check_name};
use super::{App, json_bytes, pending};
use crate::agent::Identity;
use crate::enrolment::{AgentApplication, ChartNews, CheckIn, Member, RelayApplication};
use crate::querier::edits::{self, Pending, Subject};
use crate::querier::{Refusal, check_ins, chore};

/// All relays together look for a new chart unprompted about this often.
const CHART_LOOKS_PER_S: u32 = 3;
const LOOK_AT_MOST_EVERY_S: u32 = 30;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Have {
    /// The version of the relay's chart.
    have: u32,
}

/// Enrol a host
///
/// Needs the agent role. Repeat the request until the reply is no longer 202.
#[utoipa::path(post, path = "/v1/hosts", tag = "enrolment", operation_id = "enrol_host",
    request_body = AgentApplication,
    responses((status = 200, description = "The agent's credentials.", body = Object),
        (status = 202, description = "Saved, and waiting for the next registry version.", body = Object)))]
pub async fn agent(
    State(service): App,
    NewAgent(token): NewAgent,
    Body(application): Body<AgentApplication>,
) -> Result<Response, Refusal> {
    check_name("a host's name", &application.host)?;
    check_name("a store's name", &application.store)?;
    check_name("a region's name", &application.region)?;
    application.is_genuine().then_some(()).ok_or_else(not_genuine)?;
    let AgentApplication { host, store, region, key, .. } = application;

    let known = Subject::look_up(&service, "host", &host).await?;
    for &id in &known.agents {
        let earlier = &known.registry.agents[id.index()];
        let problem = match (earlier.key == key, earlier.until) {
            (true, None) => {
                let store = known.registry.stores[earlier.store.index()].name.clone();
                let credentials = known.registry.credentials(&service.fleet.key, id);
                let identity =
                    Identity { host, store, region: earlier.region.clone(), credentials };
                return Ok(Json(identity).into_response());
            }
            (false, Some(_)) => continue,
            (true, Some(_)) => "this key was revoked: delete it, and enrol with a new one".into(),
            // Or else whoever has an enrolment token could take over any host's name.
            (false, None) => format!("{host} is enrolled with another key: revoke that one first"),
        };
        return Err(Refusal::conflict(problem));
    }
    let subject = format!("{host} in {store}");
    let edit = Edit::AddAgent { host, store, region, key };
    known
        .submit(&service, Pending { edit, by: token.name, action: "host.enrol".into(), subject })
        .await?;
    Ok(pending())
}

/// Enrol a relay
///
/// Needs the relay role. Repeat the request until the reply is no longer 202.
#[utoipa::path(post, path = "/v1/relays", tag = "enrolment", operation_id = "enrol_relay",
    request_body = RelayApplication,
    responses((status = 200, description = "The relay's chart, which holds no secret.", body = Object),
        (status = 202, description = "Saved, and waiting for the next registry version.", body = Object)))]
pub async fn relay(
    State(service): App,
    NewRelay(token): NewRelay,
    Body(application): Body<RelayApplication>,
) -> Result<Response, Refusal> {
    check_name("a relay's name", &application.name)?;
    application.is_genuine().then_some(()).ok_or_else(not_genuine)?;
    let RelayApplication { name, address, key, .. } = application;
    if address.ip().is_unspecified() || address.ip().is_multicast() || address.port() == 0 {
        return Err(Refusal::bad_request("give the address at which others can reach the relay"));
    }

    let known = Subject::look_up(&service, "relay", &name).await?;
    let same = |id: &tallyproof_registry::RelayId| {
        let entry = &known.registry.relays[id.index()];
        (entry.key, entry.address) == (key, address)
    };
    if let Some(id) = known.registry.relay_named(&name).filter(same) {
        let (download, newest) = (service.downloads.begin(id)?, service.fleet.newest());
        let draw = move || serde_json::to_vec(&newest.atlases[0].chart(&newest.registry, id));
        return Ok(json_bytes(download.of(chore(draw).await.expect("a chart always encodes"))));
    }
    // Saved answers and the quarantine blame relays by name.
    if known.registry.relays.iter().any(|relay| relay.name == name) {
        let reason = format!("there has already been a relay named {name}: choose another name");
        return Err(Refusal::conflict(reason));
    }
    let subject = format!("{name} at {address}");
    let edit = Edit::AddRelay { name, key, address };
    known
        .submit(&service, Pending { edit, by: token.name, action: "relay.enrol".into(), subject })
        .await?;
    Ok(pending())
}

/// Fetch changes to the caller's chart
///
/// For relays, whose token is a signature by their own key.
#[utoipa::path(get, path = "/v1/chart", tag = "enrolment", params(Have),
    responses((status = 200, description = "A signed delta, if there is anything newer.",
        content_type = "application/octet-stream")))]
pub async fn chart(
    State(service): App,
    Enrolled(member): Enrolled,
    Query(Have { have }): Query<Have>,
) -> Result<Response, Refusal> {
    let Member::Relay(relay) = member else { return Err(not_yours()) };
    let download = service.downloads.begin(relay)?;
    let behind = have < edits::current(&service).await.version;
    let (newest, key) = (service.fleet.newest(), service.fleet.key.clone());
    let again_in_s =
        (newest.registry.relays.len() as u32 / CHART_LOOKS_PER_S).max(LOOK_AT_MOST_EVERY_S);
    let draw = move || {
        let old = newest.atlases.iter().find(|atlas| atlas.version == have).map(AsRef::as_ref);
        ChartDelta::new(&newest.registry, &newest.atlases[0], old, relay).to_signed_bytes(&key)
    };
    let signed_delta = if behind { Some(chore(draw).await) } else { None };
    let news = postcard::to_stdvec(&ChartNews { signed_delta, again_in_s });
    let format = [(header::CONTENT_TYPE, "application/octet-stream")];
    Ok((format, download.of(news.expect("news always encodes"))).into_response())
}

/// Check in, and fetch the caller's card
///
/// For agents, whose token is a signature by their own key.
#[utoipa::path(get, path = "/v1/card", tag = "enrolment",
    responses((status = 200, description = "Its store's relays.", body = CheckIn)))]
pub async fn card(
    State(service): App,
    Enrolled(member): Enrolled,
) -> Result<Json<CheckIn>, Refusal> {
    let Member::Agent(agent) = member else { return Err(not_yours()) };
    service.check_ins.record(agent);
    let newest = service.fleet.newest();
    let card = newest.registry.card(newest.registry.agents[agent.index()].store);
    Ok(Json(CheckIn { card, again_in_s: check_ins::period_s(newest.registered) }))
}

fn not_genuine() -> Refusal {
    Refusal::bad_request("the key is weak or did not sign this: use `tallyproof enrol`")
}

fn not_yours() -> Refusal {
    Refusal::new(StatusCode::FORBIDDEN, "agents have cards, and relays have charts")
}
