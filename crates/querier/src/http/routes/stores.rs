//! An admin's changes to one store: its relays, and whether it uses its LAN.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Extension, State};
use axum::response::Response;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tallyproof_asking::sweeper::Sweeper;
use tallyproof_ledger::Ledger;
use tallyproof_membership::edits::{Edits, Pending};
use tallyproof_membership::quarantine;
use tallyproof_membership::restore::done_since::note_choice;
use tallyproof_overlay::Overlay;
use tallyproof_registry::{Edit, Registry, RelayId, StoreId};
use tallyproof_serving::refusal::Refusal;
use utoipa::ToSchema;

use super::extract::{Admin, Body, Path, Received};
use super::fleet::names;
use super::replies::{done_once, submit};
use crate::http::refused::Refused;

/// The best of the spare relays are pinged, up to this many.
const RELAYS_PINGED: usize = 64;
/// If too few answer. It leaves time for the reply to say so.
const CHOOSE_WITHIN: Duration = Duration::from_millis(3500);

#[derive(Serialize, Deserialize, ToSchema)]
pub struct StoreRelays {
    /// Relay names, as many as the store has now.
    relays: Vec<String>,
}

#[derive(Deserialize, ToSchema)]
pub struct Lan {
    /// Even when true, the store does not use its LAN while the fleet's setting is false.
    lan: bool,
}

/// Choose other relays for a store
///
/// Needs the admin role, and changes nothing. The relays are drawn at random from those that
/// answer a ping, and are neither the store's present relays nor quarantined. Where possible, they
/// are relays that this store has never been moved away from, are not accused, have no quarantined
/// parent, and are in the less busy half.
#[utoipa::path(get, path = "/v1/stores/{store}/spare-relays", tag = "fleet",
    params(("store" = String, Path)),
    responses((status = 200, description = "Relays for the store.", body = StoreRelays)))]
pub async fn spare_relays(
    State(ledger): State<Ledger>,
    State(overlay): State<Arc<Overlay>>,
    State(edits): State<Arc<Edits>>,
    State(sweeper): State<Arc<Sweeper>>,
    Extension(Received(received)): Extension<Received>,
    _: Admin,
    Path(name): Path,
) -> Result<Json<StoreRelays>, Refused> {
    let registry = edits.look_up("store", &name).await?.registry;
    let store = find(&registry, &name)?;
    let ids = |names: &[String]| names.iter().filter_map(|it| registry.relay_named(it)).collect();
    let quarantined: Vec<_> = ids(&quarantine::names(&ledger)?);
    let accused = sweeper.health().await?.named_relays.into_iter().map(|it| it.relay);
    let accused: Vec<_> = ids(&accused.collect::<Vec<_>>());

    let needed = registry.stores[store.index()].relays.len().max(1);
    let mut best = choose(&registry, store, &quarantined, &accused);
    best.truncate(RELAYS_PINGED);
    let spread = |relays: &mut [RelayId]| {
        let is_welcome =
            |it: &RelayId| !registry.shunned.contains(&(store, *it)) && !accused.contains(it);
        let welcome = relays.partition_point(is_welcome);
        registry.spread_over_zones(&mut relays[..welcome], needed, needed);
    };
    spread(&mut best);
    let mut chosen = overlay.running(best, needed, (needed, received + CHOOSE_WITHIN)).await?;
    if chosen.len() < needed {
        return Err(Refusal::conflict(format!(
            "the store {name} needs {needed} other relays, and {} can take it and answer pings: \
             start or enrol more, or name them",
            chosen.len()
        ))
        .into());
    }
    spread(&mut chosen);
    Ok(Json(StoreRelays { relays: names(&registry, &chosen[..needed]) }))
}

/// Move a store to other relays
///
/// Needs the admin role. Repeat the request until the reply is 204.
#[utoipa::path(put, path = "/v1/stores/{store}/relays", tag = "fleet",
    params(("store" = String, Path)), request_body = StoreRelays,
    responses((status = 204, description = "New questions use the new relays. Agents follow by themselves."),
        (status = 202, description = "Not in force yet.", body = Object)))]
pub async fn move_store(
    State(ledger): State<Ledger>,
    State(edits): State<Arc<Edits>>,
    State(sweeper): State<Arc<Sweeper>>,
    Admin(admin): Admin,
    Path(name): Path,
    Body(StoreRelays { relays: wanted }): Body<StoreRelays>,
) -> Result<Response, Refused> {
    let known = edits.look_up("store", &name).await?;
    let (registry, store) = (&known.registry, find(&known.registry, &name)?);
    let (present, lowest) = (&registry.stores[store.index()].relays, registry.lowest_relays());
    if wanted.len() != present.len() {
        let reason = format!("the store {name} has {} relays, so name that many", present.len());
        return Err(Refusal::bad_request(reason).into());
    }
    let (quarantined, mut relays) = (quarantine::names(&ledger)?, Vec::new());
    for relay in &wanted {
        let problem = match registry.relay_named(relay) {
            None => "is not a relay of this fleet",
            Some(id) if relays.contains(&id) => "is named twice",
            Some(id) if registry.relays[id.index()].is_waiting() => "has not been seen to work",
            Some(id) if !lowest.contains(&id) => "serves other relays, and not stores",
            Some(_) if quarantined.contains(relay) => "is in quarantine",
            Some(id) => {
                relays.push(id);
                continue;
            }
        };
        return Err(Refusal::conflict(format!("{relay:?} {problem}: choose another")).into());
    }
    if relays.iter().all(|relay| present.contains(relay)) && known.pending.is_none() {
        note_choice((&ledger, &known.registry), &admin.name, "store.move", &name).await?;
        let has_moved = |it: &Registry| {
            it.stores.get(store.index()).is_some_and(|entry| entry.relays == *present)
        };
        return Ok(done_once(&sweeper, has_moved).await);
    }
    let subject =
        format!("{name} from {} to {}", names(registry, present).join(" "), wanted.join(" "));
    let (edit, action) = (Edit::MoveStore(store, relays), "store.move".into());
    Ok(submit(&edits, &known, Pending { edit, by: admin.name, action, subject }).await?)
}

/// Turn a store's LAN off or on
///
/// Needs the admin role. Repeat the request until the reply is 204.
#[utoipa::path(put, path = "/v1/stores/{store}/lan", tag = "fleet",
    params(("store" = String, Path)), request_body = Lan,
    responses((status = 204, description = "In force. Agents learn of it when they next check in."),
        (status = 202, description = "Not in force yet.", body = Object)))]
pub async fn use_lan(
    State(ledger): State<Ledger>,
    State(edits): State<Arc<Edits>>,
    State(sweeper): State<Arc<Sweeper>>,
    Admin(admin): Admin,
    Path(name): Path,
    Body(Lan { lan }): Body<Lan>,
) -> Result<Response, Refused> {
    let known = edits.look_up("store", &name).await?;
    let store = find(&known.registry, &name)?;
    if known.registry.without_lan.contains(&store) != lan && known.pending.is_none() {
        note_choice((&ledger, &known.registry), &admin.name, "store.lan", &name).await?;
        return Ok(done_once(&sweeper, |it| it.without_lan.contains(&store) != lan).await);
    }
    let (edit, action) = (Edit::UseLan(store, lan), "store.lan".into());
    let subject = format!("{name} {}", if lan { "on" } else { "off" });
    Ok(submit(&edits, &known, Pending { edit, by: admin.name, action, subject }).await?)
}

pub fn find(registry: &Registry, name: &str) -> Result<StoreId, Refusal> {
    (registry.store_named(name))
        .ok_or_else(|| Refusal::not_found(format!("no store is named {name:?}")))
}

/// Every relay that could take the store, best first. Ties are in random order, so that an attacker
/// who controls some relays cannot predict that the store will move to them.
fn choose(
    registry: &Registry,
    store: StoreId,
    quarantined: &[RelayId],
    accused: &[RelayId],
) -> Vec<RelayId> {
    let mut loads = vec![0; registry.relays.len()];
    for entry in &registry.stores {
        entry.relays.iter().for_each(|relay| loads[relay.index()] += entry.seats);
    }
    let (present, mut relays) = (&registry.stores[store.index()].relays, registry.lowest_relays());
    relays.retain(|relay| !present.contains(relay) && !quarantined.contains(relay));
    relays.sort_by_key(|relay| loads[relay.index()]);
    let median = relays.get(relays.len() / 2).map_or(0, |relay| loads[relay.index()]);

    relays.shuffle(&mut rand::rng());
    relays.sort_by_cached_key(|relay| {
        let parents = registry.relays[relay.index()].parents.iter();
        (
            registry.shunned.contains(&(store, *relay)),
            accused.contains(relay),
            parents.filter(|parent| quarantined.contains(parent)).count(),
            loads[relay.index()] > median,
        )
    });
    relays
}

#[cfg(test)]
mod tests {
    use tallyproof_registry::{SecretKey, Settings};

    use super::*;

    #[test]
    fn a_store_is_never_offered_its_own_or_quarantined_relays_and_doubtful_ones_come_last() {
        let key = SecretKey::from_seed([1; 32]).public();
        let mut registry = Registry::new(key, Settings::default());
        for n in 0..15 {
            registry.add_relay(format!("r{n}"), key, ([127, 0, 0, 1], 1).into());
        }
        let store = registry.add_store("s".into());
        registry.lay_paths();
        let mut others = registry.lowest_relays();
        others.retain(|relay| !registry.stores[0].relays.contains(relay));
        let [quarantined, left, accused, ref sound @ ..] = others[..] else { unreachable!() };
        registry.shunned.insert((store, left));

        let mut chosen = choose(&registry, store, &[quarantined], &[accused]);
        assert_eq!(chosen.split_off(sound.len()), [accused, left]);
        chosen.sort();
        assert_eq!(chosen, sound);
    }
}
