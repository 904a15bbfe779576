use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::rig::{Rig, eventually};

fn relays_of(rig: &Rig, store: &str) -> Vec<String> {
    let stores = rig.get("/v1/stores")["stores"].take();
    let entry = stores.as_array().unwrap().iter().find(|it| it["name"] == store).unwrap();
    serde_json::from_value(entry["relays"].clone()).unwrap()
}

#[test]
fn the_tolerance_changes_on_a_running_fleet_and_never_to_over_twelve_percent() {
    let rig = Rig::start(3, 1, 1);
    let shown = rig.run(&["settings", "--tolerated-offline", "0.12", "--tolerated-absent", "0.7"]);
    assert_eq!(serde_json::from_str::<Value>(&shown).unwrap()["tolerated_absent"], 0.7);
    let evidence = format!("/v1/queries/{}/evidence", rig.ask("true").1["id"].as_str().unwrap());
    assert_eq!(rig.get(&evidence)["tolerance"]["unheard_ppm"], 120_000);
    assert!(rig.run(&["audit"]).contains("tolerated_offline from 0.02 to 0.12"));

    assert!(rig.refusal(&["settings", "--tolerated-offline", "0.121"]).contains("0 to 0.12"));
    assert!(rig.refusal(&["settings", "--tolerated-absent", "0.1"]).contains("0.12 to 1"));
    let init = ["init", "other", "127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"];
    assert!(rig.refusal(&[&init[..], &["--tolerated-offline", "0.13"]].concat()).contains("0.12"));
    let analyst = rig.client_with(&rig.run(&["token", "create", "ann", "--role", "analyst"]));
    assert_eq!(analyst.put("/v1/settings", &json!({ "lan": false })).unwrap().status, 403);
}

#[test]
fn a_first_registry_that_tolerates_too_much_is_held_to_twelve_percent() {
    let mut rig = Rig::start(3, 0, 0);
    let path = rig.path("fleet/q1/registry.bin");
    let mut first = tallyproof_registry::Registry::from_bytes(&fs::read(&path).unwrap()).unwrap();
    first.settings.tolerated_offline = 0.5;
    fs::write(path, first.to_bytes()).unwrap();
    rig.stop("q1", Signal::TERM);
    rig.launch("q1");
    rig.await_ready(0);
    let settings: Value = rig.client.get_at(0, "/v1/settings").unwrap().json().unwrap();
    assert_eq!(settings["tolerated_offline"], 0.12);
}

#[test]
fn a_store_whose_relays_pass_nothing_is_heard_again_once_it_is_moved() {
    let rig = Rig::start(3, 10, 1);
    let old = relays_of(&rig, "s0");
    old.iter().for_each(|relay| rig.signal(relay, Signal::STOP));
    assert_ne!(rig.ask("true").1["count"], 1);

    rig.run(&["store", "move", "s0"]);
    let new = relays_of(&rig, "s0");
    assert!(new.len() == 3 && new.iter().all(|relay| !old.contains(relay)), "{old:?} {new:?}");
    rig.await_hosts(0, 1);
    assert!(rig.run(&["audit"]).contains(&format!("s0 from {}", old.join(" "))));

    let top = rig.get("/v1/relays")["relays"].take();
    let top = top.as_array().unwrap().iter().find(|relay| relay["layer"] == 0).unwrap();
    for (third, complaint) in [
        (top["name"].as_str().unwrap(), "serves other relays"),
        (&old[0], "named twice"),
        ("nobody", "not a relay"),
    ] {
        let to = [&old[0], &old[1], third].join(",");
        assert!(rig.refusal(&["store", "move", "s0", "--to", &to]).contains(complaint));
    }
    assert!(rig.refusal(&["store", "move", "s0", "--to", &old[0]]).contains("has 3 relays"));

    old.iter().for_each(|relay| rig.signal(relay, Signal::CONT));
    rig.run(&["store", "move", "s0", "--to", &old.join(",")]);
    assert_eq!(relays_of(&rig, "s0"), old);
    rig.await_hosts(0, 1);
}

#[test]
fn a_lan_is_used_only_while_its_store_and_the_fleet_both_allow_it() {
    let rig = Rig::start(3, 1, 2);
    let allowed = || {
        let stores = rig.get("/v1/stores")["stores"].take();
        let of = |name| stores.as_array().unwrap().iter().find(|it| it["name"] == name).unwrap();
        ["s0", "s1"].map(|name| of(name)["lan_allowed"] == true)
    };
    assert_eq!(allowed(), [true, true]);
    rig.run(&["store", "lan", "s0", "off"]);
    assert_eq!(allowed(), [false, true]);
    eventually("the agent has its new store config on its disk", || {
        let saved = fs::read(rig.path("h0/data/identity.json")).unwrap_or_default();
        serde_json::from_slice(&saved)
            .is_ok_and(|it: Value| it["credentials"]["card"]["lan"] == false)
    });

    rig.run(&["settings", "--lan", "off"]);
    assert!(rig.run(&["store", "lan", "s0", "on"]).contains("stays unused"));
    assert_eq!(allowed(), [false, false]);
    rig.run(&["settings", "--lan", "on"]);
    assert_eq!(allowed(), [true, true]);
    let audit = rig.run(&["audit"]);
    assert!(audit.contains("s0 off") && audit.contains("lan from true to false"), "{audit}");
}
