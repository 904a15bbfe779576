//! Zones, and extra paths round relays that are down.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyproof_registry::{
    Edit, ExtraPath, Pulse, Registry, RelayId, RelayViews, SecretKey, Settings, StoreId,
};

/// `zones` gives the size of each. Their relays enrol one zone after another.
fn fleet(zones: &[u32], stores: u32) -> Registry {
    let key = SecretKey::from_seed([1; 32]).public();
    let mut registry = Registry::new(key, Settings::default());
    for (zone, &size) in zones.iter().enumerate() {
        for n in 0..size {
            let relay = registry.add_relay(format!("r{zone}-{n}"), key, ([127, 0, 0, 1], 1).into());
            registry.zones.insert(relay, format!("z{zone}"));
        }
    }
    for n in 0..stores {
        let store = registry.add_store(format!("s{n}"));
        for host in 0..1 + n * 7 % 20 {
            registry.add_agent(format!("h{n}-{host}"), "west".into(), store, key);
        }
    }
    registry.lay_paths();
    registry
}

fn stores(registry: &Registry) -> impl Iterator<Item = StoreId> + use<> {
    (0..registry.stores.len() as u32).map(StoreId)
}

fn leads_up(registry: &Registry, relay: RelayId, is_lost: &impl Fn(RelayId) -> bool) -> bool {
    let mut parents = registry.relays[relay.index()].parents.iter();
    !is_lost(relay)
        && (registry.reports_to_queriers(relay)
            || parents.any(|&it| leads_up(registry, it, is_lost)))
}

fn stranded(registry: &Registry, is_lost: impl Fn(RelayId) -> bool) -> usize {
    let has_path =
        |store| registry.paths_of(store).iter().any(|&it| leads_up(registry, it, &is_lost));
    stores(registry).filter(|&store| !has_path(store)).count()
}

fn heal(registry: &mut Registry, pulse: impl FnMut(RelayId) -> Pulse) {
    let pulses = Vec::from_iter((0..registry.relays.len() as u32).map(RelayId).map(pulse));
    let wanted = registry.wanted_extra_paths(&pulses, |_| false);
    registry.amend(registry.amendment(&[Edit::SetExtraPaths(wanted.clone())]));
    assert_eq!(registry.extra_paths, wanted);
    assert_eq!(registry.wanted_extra_paths(&pulses, |_| false), wanted, "it has settled");
}

fn down_if(is_down: bool) -> Pulse {
    if is_down { Pulse::Down } else { Pulse::Steady }
}

const ZONES: [&[u32]; 8] = [
    &[1, 1, 1],
    &[3, 3, 3],
    &[50, 50, 50],
    &[80, 50, 20],
    &[120, 30],
    &[41, 41, 9, 9],
    &[10; 7],
    &[1700; 3],
];

#[test]
fn the_loss_of_any_zone_leaves_every_store_a_path_also_if_zones_were_given_late() {
    for zones in ZONES {
        let at_once = fleet(zones, 200);
        let mut late = fleet(&[zones.iter().sum()], 200);
        let edits = at_once.zones.iter().map(|(&id, zone)| Edit::SetZone(id, Some(zone.clone())));
        late.amend(late.amendment(&Vec::from_iter(edits)));
        for registry in [at_once, late] {
            for zone in (0..zones.len()).map(|it| format!("z{it}")) {
                let is_lost = |relay| registry.zone_of(relay) == Some(&zone);
                assert_eq!(stranded(&registry, is_lost), 0, "{zone} of {zones:?}");
            }
        }
    }
}

#[test]
fn three_equal_zones_need_no_extra_path_when_one_is_lost_and_their_layout_is_stable() {
    let mut registry = fleet(&[50, 50, 50], 300);
    let before = registry.clone();
    registry.lay_paths();
    assert!(registry == before);
    heal(&mut registry, |it| down_if(before.zone_of(it) == Some("z1")));
    assert!(registry.extra_paths.is_empty());
}

#[test]
fn a_relay_gets_no_more_stores_by_claiming_a_zone_of_its_own() {
    for zones in [&[149, 1][..], &[75, 74, 1], &[50, 50, 49, 1]] {
        let registry = fleet(zones, 1000);
        let served = registry.stores.iter().filter(|it| it.relays.contains(&RelayId(149)));
        let mean = 3 * registry.agents.len() as u32 / 144;
        assert!(served.map(|it| it.seats).sum::<u32>() <= mean * 5 / 4, "{zones:?}");
        assert_eq!(registry.relays[149].layer, 1);
    }
}

#[test]
fn every_store_has_a_path_again_after_the_top_or_a_tenth_has_died() {
    for zones in [&[150][..], &[1700; 3]] {
        let (before, mut rng) = (fleet(zones, 4000), StdRng::seed_from_u64(5));
        let tops = BTreeSet::from_iter(before.placed().filter(|it| it.1.layer == 0).map(|it| it.0));
        let some = before.placed().map(|it| it.0).filter(|_| rng.random_bool(0.1));
        for dead in [tops, some.chain(before.stores[7].relays.clone()).collect()] {
            let mut registry = before.clone();
            assert!(stranded(&registry, |it| dead.contains(&it)) > 0);
            heal(&mut registry, |it| down_if(dead.contains(&it)));
            assert_eq!(stranded(&registry, |it| dead.contains(&it)), 0);
            assert!(Registry::from_bytes(&registry.to_bytes()).unwrap() == registry);
            let document = registry.to_signed_json(&SecretKey::from_seed([1; 32]));
            assert!(Registry::from_signed_json(&document).unwrap() == registry);
        }
    }
}

/// The attacker silences whichever honest relays it likes, one set after another.
#[test]
fn no_silencing_brings_any_relay_a_host_or_a_child_that_it_did_not_carry() {
    let (before, mut rng) = (fleet(&[20, 20, 20], 60), StdRng::seed_from_u64(9));
    let (mut registry, old) = (before.clone(), RelayViews::new(&before));
    for round in 0..40 {
        let share = f64::from(round % 10) / 10.0;
        heal(&mut registry, |it| down_if(it.0 % 5 != 0 && rng.random_bool(share)));
        assert!(round % 10 < 6 || !registry.extra_paths.is_empty());
        assert!(registry.relays == before.relays && registry.stores == before.stores);
        let new = RelayViews::new(&registry);
        for (relay, _) in before.placed() {
            assert_eq!(new.of(relay).agents_below, old.of(relay).agents_below);
            assert_eq!(new.of(relay).relays_below, old.of(relay).relays_below);
        }
    }
    heal(&mut registry, |_| Pulse::Steady);
    assert!(registry.extra_paths.is_empty());
}

#[test]
fn a_querier_that_hears_no_relay_adds_nothing_and_one_that_knows_nothing_ends_nothing() {
    let mut registry = fleet(&[30], 20);
    heal(&mut registry, |_| Pulse::Down);
    assert!(registry.extra_paths.is_empty());
    let dead = registry.stores[0].relays.clone();
    heal(&mut registry, |it| down_if(dead.contains(&it) || it.0 < 2));
    let healed = registry.extra_paths.clone();
    for pulse in [Pulse::Unknown, Pulse::Back] {
        heal(&mut registry, |_| pulse);
        assert!(!healed.is_empty() && registry.extra_paths == healed);
    }
}

#[test]
fn a_path_that_is_no_shortcut_is_dropped_as_when_its_relay_is_removed() {
    let mut registry = fleet(&[30], 20);
    let sideways = registry.lowest_relays().into_iter().map(|it| ExtraPath::Store(StoreId(0), it));
    let upwards = ExtraPath::Store(StoreId(0), RelayId(0));
    let unknown = [ExtraPath::Store(StoreId(99), RelayId(0)), ExtraPath::Relay(RelayId(99))];
    for wrong in sideways.chain(unknown) {
        registry.amend(registry.amendment(&[Edit::SetExtraPaths([wrong, upwards].into())]));
        assert_eq!(registry.extra_paths, [upwards].into());
    }
    registry.amend(registry.amendment(&[Edit::RemoveRelay(RelayId(0))]));
    assert!(registry.extra_paths.is_empty());
}

#[test]
fn an_amendment_by_a_release_that_knows_no_extra_paths_leaves_a_registry_that_opens() {
    let mut registry = fleet(&[30], 20);
    heal(&mut registry, |it| down_if(it.0 < 3));
    let mut json = serde_json::json!(registry.amendment(&[Edit::RemoveRelay(RelayId(9))]));
    json.as_object_mut().unwrap().remove("extra_paths").unwrap();
    registry.amend(serde_json::from_value(json).unwrap());
    assert!(Registry::from_bytes(&registry.to_bytes()).unwrap() == registry);
}
