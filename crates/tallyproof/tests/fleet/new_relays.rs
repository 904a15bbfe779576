use std::fs;

use rustix::process::Signal;
use serde_json::json;

use crate::rig::{Rig, eventually};

fn await_newest_registry(rig: &Rig) {
    eventually("the newest registry is in force", || {
        let status = rig.get("/v1/status");
        status["registry_version"] == status["registry_version_in_force"]
    });
}

#[test]
fn relays_get_no_paths_until_they_have_been_seen_to_work() {
    let mut rig = Rig::start(3, 3, 4);
    let paths =
        |rig: &Rig| json!([0, 1].map(|at| rig.get("/v1/stores")["stores"][at]["relays"].take()));
    let (before, new) = (paths(&rig), Vec::from_iter((3..12).map(|n| format!("r{n}"))));
    rig.enrol_all(&new);
    // This one runs and reaches the queriers, but not at the address that it gave.
    let config = fs::read_to_string(rig.path("r3/relay.toml")).unwrap();
    let line = config.lines().find(|line| line.starts_with("listen_udp")).unwrap();
    fs::write(rig.path("r3/relay.toml"), config.replace(line, "listen_udp = '127.0.0.1:0'"))
        .unwrap();
    rig.launch("r3");
    await_newest_registry(&rig);
    assert_eq!(paths(&rig), before);
    assert_eq!(rig.ask("true").1["count"], 4);
    assert!(rig.run(&["relays"]).contains("9 waiting"));
    let by_hand = json!({"relays": ["r0", "r1", "r4"]});
    let refusal =
        rig.client.put("/v1/stores/s0/relays", &by_hand).unwrap().success().err().unwrap();
    assert!(refusal.to_string().contains("has not been seen to work"), "{refusal}");

    // These add a layer. No agent knows them yet, and every host is heard all the same.
    new[1..].iter().for_each(|name| rig.launch(name));
    new[1..].iter().for_each(|name| rig.await_placed(name));
    await_newest_registry(&rig);
    assert_ne!(paths(&rig), before);
    assert_eq!(rig.ask("true").1["count"], 4);
    assert_eq!(rig.relay("r3")["state"], "waiting");
}

#[test]
fn hosts_that_enrol_before_any_relay_has_a_place_are_heard_once_one_has() {
    let mut rig = Rig::start(3, 0, 0);
    rig.enrol_all(&["r0".into()]);
    rig.add(&["h0".into(), "h1".into()]);
    await_newest_registry(&rig);
    assert_ne!(rig.ask("true").0, 0);
    rig.launch("r0");
    rig.await_hosts(0, 2);
}

#[test]
fn a_store_is_not_moved_to_relays_that_have_died_since_they_were_placed() {
    let mut rig = Rig::start(3, 12, 1);
    let relays_of_store = |rig: &Rig| rig.get("/v1/stores")["stores"][0]["relays"].take();
    let own = relays_of_store(&rig);
    let mut spare = Vec::from_iter((0..12).map(|n| format!("r{n}")));
    spare.retain(|it| rig.relay(it)["layer"] == 1 && !own.as_array().unwrap().contains(&json!(it)));
    let (live, dead) = spare.split_at(3);
    dead.iter().for_each(|relay| _ = rig.stop(relay, Signal::KILL));
    rig.run(&["store", "move", "s0"]);
    let new = relays_of_store(&rig);
    assert!(live.iter().all(|it| new.as_array().unwrap().contains(&json!(it))), "{new}");

    own.as_array().unwrap().iter().for_each(|it| _ = rig.stop(it.as_str().unwrap(), Signal::KILL));
    assert!(rig.refusal(&["store", "move", "s0"]).contains("0 can take it"));
}
