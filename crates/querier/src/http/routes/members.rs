//! An admin's changes to who is in the fleet.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use tallyproof_api::hosts::HostPresence;
use tallyproof_api::refusal::RefusalCode;
use tallyproof_asking::sweeper::Sweeper;
use tallyproof_ledger::{Change, Ledger};
use tallyproof_membership::bars::{self, Barred};
use tallyproof_membership::builds::Builds;
use tallyproof_membership::edits::{Edits, HOST_REMOVAL, Pending, RELAY_REMOVAL};
use tallyproof_membership::leases::Leases;
use tallyproof_membership::outsiders::Outsiders;
use tallyproof_membership::presence::Presence;
use tallyproof_membership::presence::dormant::Dormancy;
use tallyproof_membership::presence::hosts::Snapshot;
use tallyproof_membership::registry::Fleet;
use tallyproof_membership::restore::done_since::note_choice;
use tallyproof_protocol::PathState;
use tallyproof_registry::{AgentId, Edit, PublicKey, QuerierId, Registry};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables as tables;
use tallyproof_tables::once;
use utoipa::{IntoParams, ToSchema};

use super::extract::{Admin, Body, Path, Query, Reader, check_name};
use super::replies::{done_once, pending, submit};
use crate::http::refused::Refused;

const MAX_EXPIRED_AT_ONCE: usize = 10_000;
/// How long a client goes on repeating a revocation. Versions of the registry are Unix seconds.
const REPEATED_FOR_S: u32 = 120;

#[derive(Serialize, ToSchema)]
pub struct Host {
    host: String,
    store: String,
    region: String,
    key: String,
    /// The first registry version that includes the host.
    since: u32,
    /// The first registry version that no longer includes the host.
    until: Option<u32>,
    /// Its version and platform, once it has checked in.
    #[schema(example = "0.3.0 windows-x86_64")]
    agent: Option<String>,
    /// Whether the leader can ask it without relays: `open`, `unconfirmed` if it has yet to say that
    /// the leader's datagrams reach it, `over_https` if its UDP goes nowhere and it has a tunnel, or
    /// `closed` if a firewall blocks its datagrams or it is down. It is
    /// null while the leader is out of reach.
    #[schema(value_type = Option<String>, example = "open")]
    direct_path: Option<PathState>,
    #[serde(flatten)]
    presence: HostPresence,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Expiry {
    /// Seconds without a receipt or a check-in. It must be at least three times the fleet's check-in period.
    #[schema(maximum = 4294967295u32)]
    unseen_for_s: u32,
    /// List the hosts without expiring them.
    #[serde(default)]
    dry_run: bool,
}

#[derive(Serialize, ToSchema)]
pub struct Expired {
    /// At most 10,000 at a time.
    hosts: Vec<String>,
    /// How many more are due. Repeat the request for those.
    more: usize,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Readmissions {
    /// Each host's name, or its key.
    #[serde(default)]
    hosts: Vec<String>,
    /// Every host whose state is `expired`.
    #[serde(default)]
    all_expired: bool,
}

#[derive(Serialize, ToSchema)]
pub struct Readmitted {
    hosts: Vec<String>,
}

#[derive(Deserialize, ToSchema)]
pub struct Move {
    #[schema(value_type = String, example = "192.0.2.1:7441")]
    address: SocketAddr,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Revocation {
    /// Set it only when you repeat a request that got a 202. After a restore, revoking a host that is already revoked
    /// otherwise bars its name to every key that the restore has forgotten.
    #[serde(default)]
    repeat: bool,
}

#[derive(Serialize, ToSchema)]
pub struct Forgotten {
    note: String,
}

/// Describe a host
#[utoipa::path(get, path = "/v1/hosts/{host}", tag = "enrolment", params(("host" = String, Path)),
    responses((status = 200, description = "The host's latest enrolment.", body = Host)))]
pub async fn host(
    State(builds): State<Arc<Builds>>,
    State(edits): State<Arc<Edits>>,
    State(leases): State<Arc<Leases>>,
    State(presence): State<Arc<Presence>>,
    State(sweeper): State<Arc<Sweeper>>,
    _: Reader,
    Path(host): Path,
) -> Result<Json<Host>, Refused> {
    let known = edits.look_up("host", &host).await?;
    let id = *known.agents.last().ok_or_else(|| unknown("host", &host))?;
    let agent = &known.registry.agents[id.index()];
    leases.refresh().await?;
    let (snapshot, direct_path) = tokio::join!(
        Snapshot::take(presence.clone(), sweeper.last_sweep()),
        sweeper.direct_path(id)
    );
    let presence = snapshot?.presence(id, agent);
    Ok(Json(Host {
        host,
        store: known.registry.stores[agent.store.index()].name.clone(),
        region: agent.region.clone(),
        key: agent.key.0.to_string(),
        since: agent.since,
        until: agent.until,
        agent: builds.of(id),
        direct_path,
        presence,
    }))
}

/// Revoke a host
///
/// Needs the admin role. Give its name or its key. Repeat the request until the reply is not 202.
/// For two minutes after a name has passed to another machine, a request by that name needs a change ID.
#[utoipa::path(delete, path = "/v1/hosts/{host}", tag = "enrolment",
    params(("host" = String, Path), Revocation),
    responses((status = 204, description = "New questions leave the host out."),
        (status = 200, description = "There is no such host. If a restore forgot it, it cannot come back.", body = Forgotten),
        (status = 202, description = "Not in force yet.", body = Object)))]
#[expect(clippy::too_many_arguments, reason = "a handler names each part that it calls")]
pub async fn revoke_host(
    State(outsiders): State<Arc<Outsiders>>,
    State(ledger): State<Ledger>,
    State(fleet): State<Arc<Fleet>>,
    State(edits): State<Arc<Edits>>,
    State(sweeper): State<Arc<Sweeper>>,
    Admin(admin): Admin,
    Path(host): Path,
    Query(Revocation { repeat }): Query<Revocation>,
) -> Result<Response, Refused> {
    let (host, repeat) = once::meant().map_or((host, repeat), |key| (key, true));
    // After a new bar it looks again, for a host that got back in just before that.
    loop {
        let removal = edits.look_up(HOST_REMOVAL, &host).await?;
        if let Some(Edit::RemoveAgent(id)) = removal.pending {
            removal.registry.agents.get(id.index()).inspect(|agent| once::mean(agent.key.0));
            return Ok(pending());
        }
        let known = edits.look_up("host", &host).await?;
        let registry = &known.registry;
        let latest_with = |key| {
            fleet.latest_with_key(registry, &key).map(|id| (id, &registry.agents[id.index()]))
        };
        let key_of = |id: AgentId| registry.agents[id.index()].key;
        let has_left =
            |id: &&AgentId| latest_with(key_of(**id)).is_some_and(|it| it.1.until.is_some());
        // A first attempt that was held up while its host left is about that host.
        let ended_since = |id: &&AgentId| {
            let agent = &registry.agents[id.index()];
            !once::began_before(agent.since) && agent.until.is_some_and(once::began_before)
        };
        let left = known.agents.iter().rfind(ended_since).filter(has_left);
        let repeat = repeat || left.is_some();
        let named = left.or(known.agents.last()).copied();
        let key = named.map(key_of).or(host.parse().ok().map(PublicKey));
        let latest = key.and_then(latest_with);
        if let Some((id, agent)) = latest.filter(|(_, agent)| agent.until.is_none()) {
            if named.is_some_and(|named| named != id) {
                return Err(Refusal::conflict(format!(
                    "{host} was renamed: revoke {} instead, or its key, {}",
                    agent.host, agent.key.0
                ))
                .into());
            }
            // With no ID, it may be about this host, or the one that had the name just now.
            let lately = Some(edits.present_version().saturating_sub(REPEATED_FOR_S));
            let mut earlier = known.agents.iter().filter(|it| key_of(**it) != agent.key);
            if (repeat || !once::has_id())
                && earlier.any(|it| registry.agents[it.index()].until > lately)
            {
                return Err(Refusal::conflict(format!(
                    "another machine has just taken the name {host}: to revoke that one, give its \
                     key, {}, or send a change ID",
                    agent.key.0
                ))
                .coded(RefusalCode::NameChangedHands)
                .into());
            }
            once::check_older(agent.since)?;
            once::mean(agent.key.0);
            edits.revoke(id, agent, admin.name).await?;
            return Ok(pending());
        }
        if known.pending.is_some() && !(repeat && latest.is_some()) {
            return Err(still_enrolling(&host).into());
        }
        let barred = key.filter(|_| named.is_none()).map_or(Barred::Host(&host), Barred::Key);
        let Some((id, agent)) = latest else {
            match bar(&ledger, &edits, barred, &admin.name, ("host", &host)).await? {
                Some(forgotten) => return Ok(forgotten),
                None => continue,
            }
        };
        outsiders.refresh().await?;
        // These entries have ended, but their keys can still do something.
        if outsiders.expired.contains(id) || fleet.successor(registry, id).is_some() {
            Barred::Key(agent.key).impose(&ledger, &admin.name, 0).await?;
            outsiders.refresh().await?;
        }
        if (!repeat && bars::last_restore(&ledger)?.is_some())
            && barred.impose(&ledger, &admin.name, edits.present_version()).await?
        {
            continue;
        }
        once::mean(agent.key.0);
        return Ok(done_once(&sweeper, |it| Some(it.version) >= agent.until).await);
    }
}

/// The reply about a node that the registry lacks. It is `None` if the bar is new, and the caller
/// must then look for a node that got back in just before it.
async fn bar(
    ledger: &Ledger,
    edits: &Edits,
    barred: Barred<'_>,
    by: &str,
    (kind, name): (&str, &str),
) -> Result<Option<Response>, Refusal> {
    bars::last_restore(ledger)?.ok_or_else(|| unknown(kind, name))?;
    check_name("a name", name).or_else(|refusal| match barred {
        Barred::Key(_) => Ok(()),
        _ => Err(refusal),
    })?;
    if barred.impose(ledger, by, edits.present_version()).await? {
        return Ok(None);
    }
    let note = format!(
        "there is no {kind} {name}, so check the spelling. If a restore forgot it, it cannot come back now"
    );
    Ok(Some(Json(Forgotten { note }).into_response()))
}

/// Expire the hosts that have stopped checking in
///
/// Needs the admin role. The hosts become dormant: they keep their keys, stay inside every interval,
/// count against no tolerance, and are back at their next check-in. Only hosts that are away
/// expire, so those of a silent store stay until its outage is confirmed.
#[utoipa::path(post, path = "/v1/expiries", tag = "enrolment", request_body = Expiry,
    responses((status = 200, description = "The hosts.", body = Expired)))]
pub async fn expire_hosts(
    State(ledger): State<Ledger>,
    State(fleet): State<Arc<Fleet>>,
    State(leases): State<Arc<Leases>>,
    State(presence): State<Arc<Presence>>,
    Admin(admin): Admin,
    Body(expiry): Body<Expiry>,
) -> Result<Json<Expired>, Refused> {
    let least_s = 3 * presence.period().0;
    if expiry.unseen_for_s < least_s {
        let reason = format!("healthy hosts would expire too: allow at least {least_s} seconds");
        return Err(Refusal::bad_request(reason).into());
    }
    ledger.sync(ledger_deadline()).await?;
    leases.refresh().await?;
    presence.refresh().await?;
    let cutoff = Timestamp::now() - SignedDuration::from_secs(expiry.unseen_for_s.into());
    let shared = presence.clone();
    let unseen = run_blocking(move || shared.unseen_since(cutoff)).await;

    let registry = fleet.current().await;
    let (mut change, mut hosts) = (Change::new(), Vec::new());
    let members = unseen.into_iter().map(|(id, missed_s)| (&registry.agents[id.index()], missed_s));
    let mut members = members.filter(|(agent, _)| agent.until.is_none());
    for (agent, missed_s) in members.by_ref().take(MAX_EXPIRED_AT_ONCE) {
        change = tables::also_audited(change, &admin.name, "host.dormant", &agent.host);
        change = Dormancy::begin(change, agent.key, Some(missed_s));
        hosts.push(agent.host.clone());
    }
    let expired = Expired { hosts, more: members.count() };
    if !expiry.dry_run && !expired.hosts.is_empty() {
        once::will_reply(once::Success::Done, &expired);
        tables::commit(&ledger, change, "try again").await?;
        presence.refresh().await?;
    }
    Ok(Json(expired))
}

/// Let hosts back in with the keys that they have
///
/// Needs the admin role. It is for hosts that are turned away after a restore, and those that
/// release 0.2.0 or before expired. They join with the next registry version, and are dormant until
/// they call.
#[utoipa::path(post, path = "/v1/readmissions", tag = "enrolment", request_body = Readmissions,
    responses((status = 200, description = "The hosts, at most 10,000 at a time.", body = Readmitted)))]
pub async fn readmit_hosts(
    State(outsiders): State<Arc<Outsiders>>,
    Admin(admin): Admin,
    Body(Readmissions { hosts, all_expired }): Body<Readmissions>,
) -> Result<Json<Readmitted>, Refused> {
    if hosts.is_empty() != all_expired {
        return Err(Refusal::bad_request("give either `hosts` or `all_expired`").into());
    }
    once::add_subjects("readmissions", &hosts).await?;
    let hosts = outsiders.readmit(&admin.name, (!all_expired).then_some(&hosts)).await?;
    Ok(Json(Readmitted { hosts }))
}

/// Remove a relay
///
/// Needs the admin role. Its paths move to other relays. Repeat the request until the reply is not 202.
#[utoipa::path(delete, path = "/v1/relays/{relay}", tag = "enrolment", params(("relay" = String, Path)),
    responses((status = 204, description = "Removed."),
        (status = 200, description = "There is no such relay. If a restore forgot it, it cannot come back.", body = Forgotten),
        (status = 202, description = "Not in force yet.", body = Object)))]
pub async fn remove_relay(
    State(ledger): State<Ledger>,
    State(edits): State<Arc<Edits>>,
    State(sweeper): State<Arc<Sweeper>>,
    Admin(admin): Admin,
    Path(name): Path,
) -> Result<Response, Refused> {
    let known = edits.look_up(RELAY_REMOVAL, &name).await?;
    let Some(id) = known.registry.relay_named(&name) else {
        let is_removed = |it: &Registry| it.relays.iter().any(|it| it.name == name && it.removed);
        if is_removed(&known.registry) {
            return Ok(done_once(&sweeper, is_removed).await);
        }
        let joining = edits.look_up("relay", &name).await?;
        if joining.pending.is_some() || joining.registry.relay_named(&name).is_some() {
            return Err(still_enrolling(&name).into());
        }
        let barred = bar(&ledger, &edits, Barred::Relay(&name), &admin.name, ("relay", &name));
        return Ok(barred.await?.unwrap_or_else(pending));
    };
    let (edit, action) = (Edit::RemoveRelay(id), "relay.remove".into());
    edits.submit(&known, Pending { edit, by: admin.name, action, subject: name }).await?;
    Ok(pending())
}

/// Tell the relays that a querier has a new UDP address
///
/// Needs the admin role. Repeat the request until the reply is 204.
#[utoipa::path(put, path = "/v1/queriers/{name}/address", tag = "enrolment",
    params(("name" = String, Path)), request_body = Move,
    responses((status = 204, description = "Moved."),
        (status = 202, description = "Not in force yet.", body = Object)))]
pub async fn move_querier(
    State(ledger): State<Ledger>,
    State(edits): State<Arc<Edits>>,
    State(sweeper): State<Arc<Sweeper>>,
    Admin(admin): Admin,
    Path(name): Path,
    Body(Move { address }): Body<Move>,
) -> Result<Response, Refused> {
    let known = edits.look_up("querier", &name).await?;
    let mut queriers = (0..).map(QuerierId).zip(&known.registry.queriers);
    let (id, entry) =
        queriers.find(|(_, entry)| entry.name == name).ok_or_else(|| unknown("querier", &name))?;
    if entry.address == address && known.pending.is_none() {
        note_choice((&ledger, &known.registry), &admin.name, "querier.move", &name).await?;
        return Ok(done_once(&sweeper, |it| it.queriers[id.index()].address == address).await);
    }
    let (edit, subject) = (Edit::MoveQuerier(id, address), format!("{name} to {address}"));
    let action = "querier.move".into();
    Ok(submit(&edits, &known, Pending { edit, by: admin.name, action, subject }).await?)
}

fn still_enrolling(name: &str) -> Refusal {
    Refusal::unavailable(format!("{name} is enrolling at this moment: try again in a few seconds"))
}

pub fn unknown(kind: &str, name: &str) -> Refusal {
    Refusal::not_found(format!("no {kind} has ever been named {name:?}"))
}
