//! The registry, the state of its relays and stores, and the quarantine.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use tallyproof_asking::sweeper::Sweeper;
use tallyproof_ledger::Ledger;
use tallyproof_membership::presence::Presence;
use tallyproof_membership::quarantine::{self, Quarantined};
use tallyproof_membership::registry::{Fleet, KeptRegistry};
use tallyproof_membership::relay_addresses::DnsNames;
use tallyproof_protocol::Health;
use tallyproof_registry::{Registry, RelayId, StoreId};
use tallyproof_serving::blocking::run_queued;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::{Evidence, Offence};
use tallyproof_tables::{self as tables, QUARANTINE};
use utoipa::{IntoParams, ToSchema};

use super::answer_hosts::unreadable;
use super::extract::{Admin, Path, Query, Reader};
use super::members::unknown;
use super::queries::no_answer;
use super::replies::json_bytes;
use crate::http::refused::Refused;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WhichRegistry {
    /// An answer's ID. One that came back from a kept store needs the registry of that store.
    answer: Option<String>,
    /// Only the part that is needed to check that answer. Evidence before version 3 needs the whole.
    #[serde(default)]
    extract: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WhichRelays {
    /// Only the relays on this store's paths to the queriers.
    store: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct Relays {
    relays: Vec<Relay>,
}

#[derive(Serialize, ToSchema)]
pub struct Relay {
    name: String,
    address: String,
    /// The `HOST:PORT` that `address` follows, if it was given by name.
    dns_name: Option<String>,
    /// What it can fail together with, such as its data centre.
    zone: Option<String>,
    /// Layer 0 reports to the queriers, and the highest layer serves stores. Null while it is waiting.
    layer: Option<u8>,
    parents: Vec<String>,
    state: RelayState,
    #[schema(value_type = Option<String>, example = "forged_witness")]
    offence: Option<Offence>,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RelayState {
    Ok,
    /// Enrolled, but not yet seen to work, so it has no paths.
    Waiting,
    /// It answers no pings from the leading querier. It has an `offence` too if it is accused.
    Down,
    /// Named without proof: replies do not come through it, or two of its stores are cut off.
    Accused,
    /// Shut out of the fleet on proof that it lied. `/v1/quarantine/{relay}` has the proof.
    Quarantined,
}

#[derive(Serialize, ToSchema)]
pub struct Stores {
    stores: Vec<Store>,
}

#[derive(Serialize, ToSchema)]
pub struct Store {
    name: String,
    /// The region of the store's first host.
    region: Option<String>,
    agents: u32,
    relays: Vec<String>,
    /// Whether its hosts are allowed to talk to each other.
    lan_allowed: bool,
    /// How many of its hosts the latest sweep heard over its LAN, as reported by its relay.
    lan_hosts: u32,
    state: StoreState,
    /// Null until the sweeping querier has heard the store.
    flow: Option<Flow>,
}

/// What sweeps have learned about a store.
#[derive(Serialize, ToSchema)]
pub struct Flow {
    /// From an order until half of its hosts have been heard.
    round_trip_ms: u64,
    /// The share of datagrams that its uplink loses each way, as reported by a relay.
    loss: f64,
    /// The rate at which that relay lets itself ask.
    budget_kbit_s: u32,
    /// How many answers have waited for this store longer than for any other, since the sweeping
    /// querier started.
    answers_delayed: u64,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StoreState {
    Ok,
    /// Hosts should be running in it, and the latest sweeps heard none.
    Unheard,
}

#[derive(Serialize, ToSchema)]
pub struct Quarantine {
    relays: Vec<Quarantined>,
}

#[derive(Serialize, ToSchema)]
pub struct Lifted {
    lifted: Vec<String>,
}

/// Download the signed registry
///
/// What `tallyproof verify` needs. The whole registry checks the evidence of every earlier version too.
#[utoipa::path(get, path = "/v1/fleet", tag = "fleet", params(WhichRegistry),
    responses((status = 200, description = "The registry, at about 200 bytes a host.",
        body = Object)))]
pub async fn registry(
    State(fleet): State<Arc<Fleet>>,
    State(ledger): State<Ledger>,
    _: Reader,
    Query(WhichRegistry { answer, extract }): Query<WhichRegistry>,
) -> Result<Response, Refused> {
    let kept = match &answer {
        Some(id) => fleet.kept_with(id).await?,
        None if extract => return Err(Refusal::bad_request("`extract` needs an `answer`").into()),
        None => None,
    };
    let kept = kept.and_then(|KeptRegistry { registry, key }| Some((registry, key?)));
    if let Some(id) = answer.filter(|_| extract) {
        let evidence = ledger.evidence_to_show(&id, ledger_deadline()).await?;
        let evidence = evidence.ok_or_else(no_answer)?;
        fleet.current().await;
        let newest = fleet.newest();
        let (registry, key) = kept.clone().unwrap_or((newest.registry, newest.secrets.in_force));
        let made = run_queued(move || Evidence::extract_registry(&evidence, &registry, &key));
        if let Some(json) = made.await.map_err(unreadable)? {
            return Ok(json_bytes(json.into()));
        }
    }
    Ok(json_bytes(match kept {
        Some((registry, key)) => run_queued(move || registry.to_signed_json(&key).into()).await,
        None => fleet.document().await,
    }))
}

/// List relays and their state
#[utoipa::path(get, path = "/v1/relays", tag = "fleet", params(WhichRelays),
    responses((status = 200, description = "The relays that are enrolled.", body = Relays)))]
pub async fn relays(
    State(ledger): State<Ledger>,
    State(fleet): State<Arc<Fleet>>,
    State(sweeper): State<Arc<Sweeper>>,
    _: Reader,
    Query(WhichRelays { store }): Query<WhichRelays>,
) -> Result<Json<Relays>, Refused> {
    let Health { named_relays: named, down_relays, .. } = sweeper.health().await?;
    let down: HashSet<_> = down_relays.into_iter().collect();
    let accused: HashMap<_, _> = named.iter().map(|named| (&named.relay, named.offence)).collect();
    let quarantined: HashSet<_> = quarantine::names(&ledger)?.into_iter().collect();
    let registry = fleet.registry();
    let dns_names = DnsNames::read(&ledger)?;
    let find = |name: String| registry.store_named(&name).ok_or_else(|| unknown("store", &name));
    let above = store.map(find).transpose()?.map(|store| registry.relays_above(store));
    let relays =
        registry.serving().filter(|(id, _)| above.as_ref().is_none_or(|it| it.contains(id)));
    let relays = relays.map(|(id, entry)| {
        let (state, offence) = match accused.get(&entry.name) {
            _ if quarantined.contains(&entry.name) => {
                (RelayState::Quarantined, Some(Offence::ForgedWitness))
            }
            None if entry.is_waiting() => (RelayState::Waiting, None),
            offence if down.contains(&entry.name) => (RelayState::Down, offence.copied()),
            Some(&offence) => (RelayState::Accused, Some(offence)),
            None => (RelayState::Ok, None),
        };
        let (name, address) = (entry.name.clone(), entry.address.to_string());
        let parents = names(&registry, &entry.parents);
        Relay {
            name,
            address,
            dns_name: dns_names.of(entry),
            zone: registry.zone_of(id).map(Into::into),
            layer: (!entry.is_waiting()).then_some(entry.layer),
            parents,
            state,
            offence,
        }
    });
    Ok(Json(Relays { relays: relays.collect() }))
}

/// List stores and their state
#[utoipa::path(get, path = "/v1/stores", tag = "fleet",
    responses((status = 200, description = "The stores that have hosts.", body = Stores)))]
pub async fn stores(
    State(fleet): State<Arc<Fleet>>,
    State(presence): State<Arc<Presence>>,
    State(sweeper): State<Arc<Sweeper>>,
    _: Reader,
) -> Result<Json<Stores>, Refused> {
    let Health { unheard_stores, flows, .. } = presence.fill_in(sweeper.health().await?);
    let unheard: HashSet<_> = unheard_stores.into_iter().collect();
    let registry = fleet.registry();
    let mut members = vec![(0, None); registry.stores.len()];
    for (_, agent) in registry.members() {
        let (agents, region) = &mut members[agent.store.index()];
        *agents += 1;
        region.get_or_insert(&agent.region);
    }
    let stores = (0..).map(StoreId).zip(&registry.stores).zip(members);
    let stores = stores.map(|((id, entry), (agents, region))| Store {
        name: entry.name.clone(),
        region: region.cloned(),
        agents,
        relays: names(&registry, &entry.relays),
        lan_allowed: registry.uses_lan(id),
        lan_hosts: flows.get(&entry.name).map_or(0, |flow| flow.lan_hosts),
        flow: flows.get(&entry.name).map(|flow| Flow {
            round_trip_ms: flow.round_trip.as_millis() as u64,
            loss: flow.loss,
            budget_kbit_s: flow.budget_kbit_s,
            answers_delayed: flow.waited_for,
        }),
        state: if unheard.contains(&entry.name) { StoreState::Unheard } else { StoreState::Ok },
    });
    Ok(Json(Stores { stores: stores.filter(|store| store.agents > 0).collect() }))
}

/// List quarantined relays, with the proofs against them
#[utoipa::path(get, path = "/v1/quarantine", tag = "fleet",
    responses((status = 200, description = "The relays, in order of name.", body = Quarantine)))]
pub async fn quarantined(
    State(ledger): State<Ledger>,
    _: Reader,
) -> Result<Json<Quarantine>, Refused> {
    Ok(Json(Quarantine { relays: tables::all(&ledger, QUARANTINE)? }))
}

/// Read the proof against one relay
#[utoipa::path(get, path = "/v1/quarantine/{relay}", tag = "fleet", params(("relay" = String, Path)),
    responses((status = 200, description = "The proof.", body = Quarantined)))]
pub async fn proof(
    State(ledger): State<Ledger>,
    _: Reader,
    Path(relay): Path,
) -> Result<Json<Quarantined>, Refused> {
    ledger.sync(ledger_deadline()).await?;
    Ok(tables::get(&ledger, QUARANTINE, &relay)?
        .map(Json)
        .ok_or_else(|| not_quarantined(&relay))?)
}

/// Lift one relay's quarantine
///
/// Needs the admin role.
#[utoipa::path(delete, path = "/v1/quarantine/{relay}", tag = "fleet", params(("relay" = String, Path)),
    responses((status = 200, description = "Lifted.", body = Lifted)))]
pub async fn lift(
    State(ledger): State<Ledger>,
    Admin(admin): Admin,
    Path(relay): Path,
) -> Result<Json<Lifted>, Refused> {
    let lifted = quarantine::lift(&ledger, &admin.name, Some(&relay)).await?;
    if lifted.is_empty() {
        Err(not_quarantined(&relay).into())
    } else {
        Ok(Json(Lifted { lifted }))
    }
}

/// Lift every quarantine
///
/// Needs the admin role.
#[utoipa::path(delete, path = "/v1/quarantine", tag = "fleet",
    responses((status = 200, description = "Lifted.", body = Lifted)))]
pub async fn lift_all(
    State(ledger): State<Ledger>,
    Admin(admin): Admin,
) -> Result<Json<Lifted>, Refused> {
    Ok(Json(Lifted { lifted: quarantine::lift(&ledger, &admin.name, None).await? }))
}

fn not_quarantined(relay: &str) -> Refusal {
    Refusal::not_found(format!("no relay named {relay:?} is in quarantine"))
}

pub fn names(registry: &Registry, relays: &[RelayId]) -> Vec<String> {
    relays.iter().map(|relay| registry.relays[relay.index()].name.clone()).collect()
}
