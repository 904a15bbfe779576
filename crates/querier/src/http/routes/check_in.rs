//! The routes by which enrolled agents and relays learn of changes.

use std::sync::Arc;

use axum::extract::{Extension, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use tallyproof_api::enrolment::{Member, RelayViewUpdate};
use tallyproof_api::handover::Turn;
use tallyproof_api::identity::CheckIn;
use tallyproof_api::signed_request::ENCRYPTED;
use tallyproof_asking::sweeper::{Running, Sweeper};
use tallyproof_ledger::Ledger;
use tallyproof_membership::builds::Builds;
use tallyproof_membership::clones::{Clones, Newcomer};
use tallyproof_membership::edits::Edits;
use tallyproof_membership::leases::Leases;
use tallyproof_membership::new_relays;
use tallyproof_membership::presence::Presence;
use tallyproof_membership::recovery::{Recovery, renewal::Renewal};
use tallyproof_membership::registry::Fleet;
use tallyproof_membership::restore::keepsake::holders;
use tallyproof_overlay::Overlay;
use tallyproof_presence::Kind;
use tallyproof_protocol::wire;
use tallyproof_registry::{RelayId, RelayViewDelta};
use tallyproof_serving::blocking::run_queued;
use tallyproof_serving::config::QuerierConfig;
use tallyproof_serving::refusal::Refusal;
use utoipa::IntoParams;

use super::enrol::repeat_move;
use super::extract::Query;
use super::signed::{Enrolled, encrypted_json};
use crate::http::connections::Connection;
use crate::http::downloads::Downloads;
use crate::http::refused::Refused;

/// The retry delay for a node whose registry version is newer than ours. That lasts only until this
/// querier catches up or, after a restore, publishes a newer version.
const WHEN_AHEAD_S: u32 = 5;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Have {
    /// The version of the relay's view.
    have: u32,
    /// The address and the certificate of its latest enrolment, in case a restore has forgotten that.
    address: Option<String>,
    certificate: Option<String>,
    /// How long ago a ready querier last replied to this request, if any has since the relay started.
    #[param(maximum = 4294967295u32)]
    in_touch_ago_s: Option<u32>,
    /// Whether a delta may leave out the rotations that were finished in that view.
    #[serde(default)]
    has_rotations: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AgentState {
    /// The version of the agent's store config.
    #[serde(default)]
    have: u32,
    /// Whether the agent has no working relay.
    #[serde(default)]
    unlinked: bool,
    /// Whether the check-in is due by the agent's own timer.
    #[serde(default)]
    routine: bool,
    /// The version of the agent's datagrams. Release 0.2.0 does not say.
    #[param(maximum = 255)]
    datagrams: Option<u8>,
    /// The agent's own version.
    version: Option<String>,
    /// Its operating system and processor, such as `windows-x86_64`.
    platform: Option<String>,
    /// The agent's run, if it may have been taken for dead: it was frozen, or its key has been used
    /// from another address.
    #[param(maximum = 4294967295u32)]
    missed_run: Option<u32>,
    /// The agent's run and its latest turn, if it is on a virtual machine.
    #[param(maximum = 4294967295u32)]
    run: Option<u32>,
    #[param(value_type = Option<u64>)]
    turn: Option<Turn>,
    /// The IDs of the relays that it had before, with `-` between. The reply says which have been removed.
    #[serde(default)]
    former_relays: String,
}

/// Fetch changes to the caller's relay view
///
/// For relays, which sign the request.
#[utoipa::path(get, path = "/v1/chart", operation_id = "chart", tag = "enrolment", params(Have),
    responses((status = 200, description = "A signed delta, if there is anything newer.",
        content_type = "application/octet-stream")))]
#[expect(clippy::too_many_arguments, reason = "a handler names each part that it calls")]
pub async fn relay_view(
    State(ledger): State<Ledger>,
    State(fleet): State<Arc<Fleet>>,
    State(overlay): State<Arc<Overlay>>,
    State(edits): State<Arc<Edits>>,
    State(renewal): State<Arc<Renewal>>,
    State(recovery): State<Arc<Recovery>>,
    State(downloads): State<Arc<Downloads>>,
    Enrolled(member, _): Enrolled,
    Query(Have { have, address, certificate, in_touch_ago_s, has_rotations }): Query<Have>,
) -> Result<Response, Refused> {
    let Member::Relay(relay) = member else { return Err(not_yours().into()) };
    let download = downloads.begin(member)?;
    recovery.note_call(relay, in_touch_ago_s).await?;
    renewal.renew_if_lost(have).await?;
    if let Some(enrolled) = address.zip(certificate.and_then(|it| it.parse().ok()))
        && let Err(refusal) = repeat_move((&ledger, &fleet, &edits), relay, enrolled).await
    {
        tracing::debug!(relay = relay.0, refusal.reason, "it keeps the address that it had");
    }
    let version = fleet.current().await.version;
    let newest = fleet.newest();
    let usual_s = tallyproof_membership::registry::view_checked_every_s(&newest.registry);
    let usual_s =
        new_relays::try_out(&overlay, &edits, &newest.registry, relay).await.unwrap_or(usual_s);
    let again_in_s = if have > version { WHEN_AHEAD_S } else { usual_s };
    let is_keeper = holders(&newest.registry).any(|it| it == relay);
    let draw = move || {
        let old = newest
            .topology_indexes
            .iter()
            .find(|topology_index| topology_index.version == have)
            .map(AsRef::as_ref);
        let delta = RelayViewDelta::new(&newest.registry, &newest.topology_indexes[0], old, relay);
        let delta = if has_rotations { delta.without_old_rotations() } else { delta };
        delta.to_signed_bytes(&newest.secrets.in_force)
    };
    let signed_delta = if have < version { Some(run_queued(draw).await) } else { None };
    let news = postcard::to_stdvec(&RelayViewUpdate { signed_delta, again_in_s, is_keeper });
    let format = [(header::CONTENT_TYPE, "application/octet-stream")];
    let doubt = (!ledger.status().ready).then_some([(tallyproof_api::OUT_OF_DATE_HEADER, "true")]);
    Ok((format, doubt, download.of(news.expect("news always encodes"))).into_response())
}

/// Check in, and fetch the caller's store config
///
/// For agents, which sign the request.
#[utoipa::path(get, path = "/v1/card", operation_id = "card", tag = "enrolment", params(AgentState),
    responses((status = 200, description = "The agent's credentials, and its store's relays.",
        content_type = ENCRYPTED)))]
#[expect(clippy::too_many_arguments, reason = "a handler names each part that it calls")]
pub async fn store_config(
    State(config): State<Arc<QuerierConfig>>,
    State(fleet): State<Arc<Fleet>>,
    State(renewal): State<Arc<Renewal>>,
    State(leases): State<Arc<Leases>>,
    State(presence): State<Arc<Presence>>,
    State(clones): State<Arc<Clones>>,
    State(builds): State<Arc<Builds>>,
    State(sweeper): State<Arc<Sweeper>>,
    Enrolled(member, key): Enrolled,
    Extension(connection): Extension<Arc<Connection>>,
    Query(state): Query<AgentState>,
) -> Result<Response, Refused> {
    let Member::Agent(agent) = member else { return Err(not_yours().into()) };
    let AgentState {
        have,
        unlinked,
        routine,
        datagrams,
        version,
        platform,
        missed_run,
        run,
        turn,
        former_relays,
    } = state;
    let is_outdated = have > 0 && datagrams != Some(wire::AGENT_VERSION);
    presence.outdated.record(agent, is_outdated);
    let kind = match routine {
        // No relay can ask an agent that has a store config and other datagrams, so none is to blame.
        _ if is_outdated => Kind::Outside,
        true => Kind::Routine,
        false => Kind::Extra,
    };
    let recorded = presence.record(agent, connection.source, kind);
    if let Some((version, platform)) = version.zip(platform) {
        builds.record(agent, &version, &platform);
    }
    if let Some(run) = missed_run {
        // There may be no leader to tell, so the next one is told.
        let caller = Some(Newcomer { agent, run }).filter(|it| clones.has_a_rival(it));
        caller.into_iter().for_each(|it| clones.note_unjudged(it));
        // Another agent may only just have given notice, at another querier. Without a
        // leader, the caller still gets its config.
        leases.sync().await.ok();
    }
    let is_a_return = kind != Kind::Outside && presence.is_a_return(agent, connection.source);
    if missed_run.is_some() || is_a_return {
        let other = leases.latest(agent).filter(|it| it.lease_s == 0);
        let displaced_run = missed_run.filter(|&run| other.is_some_and(|it| it.run != run));
        sweeper.expect(Running { agent, displaced_run }).await;
    }
    renewal.renew_if_lost(have).await?;
    let newest = fleet.newest();
    let again_in_s = match have > newest.registry.version {
        true => Some(WHEN_AHEAD_S),
        false => unlinked.then(|| presence.record_unlinked(agent)),
    };
    let latest = leases.latest(agent);
    let latest_notice = latest.map(|entry| entry.notice());
    let mut reply = CheckIn { recorded, again_in_s, latest_notice, ..newest.check_in(agent)? };
    let latest_turn = run.zip(turn).and_then(|(run, turn)| leases.take_turn(agent, run, turn));
    reply.latest_turn = latest_turn.unwrap_or_default();
    // Only a notice shows that a restore has lost no later run of a virtual machine. Without one, its next
    // copy would leave a run open that no secret can end.
    let is_unproven = run.is_some() && latest.is_some_and(|it| leases.predates_a_restore(&it));
    reply.wants_notice = is_unproven || clones.has_a_stray(agent);
    let url = |name| Some(config.peers.iter().find(|it| it.name == name)?.url.clone());
    reply.querier_urls = newest.registry.queriers.iter().map(|it| url(&*it.name)).collect();
    let is_removed =
        |relay: &RelayId| newest.registry.relays.get(relay.index()).is_some_and(|it| it.removed);
    let former = former_relays.split('-').filter_map(|it| it.parse().ok()).map(RelayId);
    reply.identity.removed_relays = former.filter(is_removed).collect();
    Ok(encrypted_json(key, &reply))
}

fn not_yours() -> Refusal {
    Refusal::forbidden("agents have store configs, and relays have relay views")
}
