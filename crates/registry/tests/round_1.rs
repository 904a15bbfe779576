//! The files in `round-1/` were written by that release, for a fleet of 12 agents and 3 relays.

use tallyproof_registry::{Registry, RegistryError, RelayId, RelayView, SecretKey, StoreId};

const DOCUMENT: &[u8] = include_bytes!("round-1/fleet.json");
const FILE: &[u8] = include_bytes!("round-1/registry.bin");

#[test]
fn a_registry_from_round_1_loads_and_verifies_with_the_new_defaults() {
    let registry = Registry::from_signed_json(DOCUMENT).unwrap();
    assert_eq!(Registry::from_bytes(FILE).unwrap(), registry);
    assert_eq!(registry.to_bytes(), FILE);
    assert_eq!(registry.settings.tolerated_absent, 0.6);
    assert!(registry.store_config(StoreId(0)).lan);
}

#[test]
fn a_view_from_round_1_is_enough_to_fetch_a_whole_one() {
    let view = RelayView::from_bytes(include_bytes!("round-1/chart.bin")).unwrap();
    let fleet_key = Registry::from_bytes(FILE).unwrap().fleet_key;
    assert_eq!((view.version, view.relay, view.fleet_key), (0, RelayId(0), fleet_key));
}

#[test]
fn every_field_added_since_is_stored_and_signed() {
    let key = SecretKey::from_seed([1; 32]);
    let original = Registry { fleet_key: key.public(), ..Registry::from_bytes(FILE).unwrap() };
    let changes: [fn(&mut Registry); 4] = [
        |registry| registry.settings.tolerated_absent = 0.35,
        |registry| registry.settings.lan = false,
        |registry| _ = registry.without_lan.insert(StoreId(0)),
        |registry| _ = registry.shunned.insert((StoreId(0), RelayId(1))),
    ];
    for change in changes {
        let mut changed = original.clone();
        change(&mut changed);
        assert_eq!(Registry::from_bytes(&changed.to_bytes()).unwrap(), changed);
        assert_eq!(Registry::from_signed_json(&changed.to_signed_json(&key)).unwrap(), changed);

        let mut forged: serde_json::Value =
            serde_json::from_slice(&original.to_signed_json(&key)).unwrap();
        forged["registry"] = serde_json::to_value(&changed).unwrap();
        let loaded = Registry::from_signed_json(forged.to_string().as_bytes());
        assert!(matches!(loaded, Err(RegistryError::BadSignature)));
    }
}
