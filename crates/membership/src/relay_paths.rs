//! Zones and extra paths, as operators give and read them.

use std::collections::BTreeSet;

use tallyproof_api::relay_paths::{self as api, PathKind};
use tallyproof_ledger::Change;
use tallyproof_registry::{Amendment, ExtraPath, MAX_ZONES, Registry, RelayId};
use tallyproof_serving::names::check_name;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables as tables;

pub const ZONE_CHANGE: &str = "relay.zone";

pub fn check_zone(registry: &Registry, zone: Option<&str>) -> Result<(), Refusal> {
    let Some(zone) = zone else { return Ok(()) };
    check_name("a zone's name", zone)?;
    let zones = BTreeSet::from_iter(registry.serving().filter_map(|it| registry.zone_of(it.0)));
    if zones.len() >= MAX_ZONES && !zones.contains(zone) {
        let reason = format!("a fleet has at most {MAX_ZONES} zones: use one that exists");
        return Err(Refusal::conflict(reason));
    }
    Ok(())
}

/// The subject of its line in the audit log.
pub fn zone_change(relay: &str, zone: Option<&str>) -> String {
    format!("{relay} to {}", zone.map_or("no zone".into(), |it| format!("zone {it}")))
}

pub fn describe(registry: &Registry, path: ExtraPath) -> api::ExtraPath {
    let name = |relay: &RelayId| registry.relays[relay.index()].name.clone();
    let (kind, from, to) = match path {
        ExtraPath::Relay(relay) => (PathKind::Relay, name(&relay), None),
        ExtraPath::Store(store, relay) => {
            (PathKind::Store, registry.stores[store.index()].name.clone(), Some(name(&relay)))
        }
    };
    api::ExtraPath { kind, from, to, round: registry.passed_by(path).iter().map(name).collect() }
}

/// Adds a line to the audit log for each extra path that the amendment of `registry` adds or ends.
pub fn audit(change: Change, by: &str, registry: &Registry, amendment: &Amendment) -> Change {
    amendment.extra_paths().fold(change, |change, path| {
        let action = if registry.extra_paths.contains(path) { "path.end" } else { "path.add" };
        tables::also_audited(change, by, action, &describe(registry, *path).to_string())
    })
}
