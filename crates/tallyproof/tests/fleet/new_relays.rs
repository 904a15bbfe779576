use std::time::Duration;
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_relay::RelayConfig;

use crate::rig::{Rig, eventually};

pub fn await_newest_registry(rig: &Rig) {
    eventually("the newest registry is in force", || {
        let status = rig.get("/v1/status");
        status["registry_version"] == status["registry_version_in_force"]
    });
}

#[test]
fn a_fleet_with_no_relay_is_told_so_when_a_host_does_not_answer_the_queriers() {
    let mut rig = Rig::start(3, 0, 1);
    rig.await_hosts(0, 1);
    rig.stop("h0", Signal::KILL);
    eventually("an answer and the outages both suggest a relay", || {
        rig.ask("true").1["reason"].as_str().is_some_and(|it| it.contains("enrol relay"))
            && rig.run(&["store", "outages"]).contains("It has no relay")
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

/// How many hosts a saved answer heard, but for those that its evidence puts down to the direct path.
fn heard_as_usual(rig: &Rig) -> Option<u64> {
    let answer: Value = rig.client.ask("true").and_then(|it| it.json()).ok()?;
    (answer["saved"] == true).then_some(())?;
    let evidence = rig.client.get(&format!("/v1/queries/{}/evidence", answer["id"].as_str()?));
    let coverage = evidence.and_then(|it| it.success()?.json::<Value>()).ok()?["coverage"].take();
    Some(
        coverage["fleet"]["heard"].as_u64()?
            - coverage["direct_path"]["heard"].as_u64().unwrap_or(0),
    )
}

#[test]
fn hosts_that_enrol_before_any_relay_has_a_place_are_heard_once_one_has() {
    let mut rig = Rig::start(3, 0, 0);
    rig.enrol_all(&["r0".into()]);
    rig.add(&["h0".into(), "h1".into()]);
    await_newest_registry(&rig);
    // They may already be heard with no relay.
    let (code, answer) = rig.ask("true");
    assert!(code != 0 || answer["count"] == 2, "{answer}");
    rig.launch("r0");
    rig.await_placed("r0");
    await_newest_registry(&rig);
    let stores = rig.get("/v1/stores")["stores"].take();
    assert_eq!(json!([0, 1].map(|at| &stores[at]["relays"])), json!([["r0"], ["r0"]]));
    rig.await_hosts(0, 2);
    // Until a relay has brought them, they are heard as usual without one.
    eventually("both hosts depend on the relay", || {
        heard_as_usual(&rig);
        rig.signal("r0", Signal::STOP);
        let without_it = heard_as_usual(&rig);
        rig.signal("r0", Signal::CONT);
        without_it == Some(0)
    });
    eventually("the relay brings both hosts", || heard_as_usual(&rig) == Some(2));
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

#[test]
fn a_new_store_is_not_given_the_dead_relays_that_another_was_moved_from() {
    let mut rig = Rig::start(3, 9, 1);
    let relays_of = |rig: &Rig, at: usize| -> Vec<String> {
        serde_json::from_value(rig.get("/v1/stores")["stores"][at]["relays"].take()).unwrap()
    };
    let dead = relays_of(&rig, 0);
    dead.iter().for_each(|relay| _ = rig.stop(relay, Signal::KILL));
    rig.run(&["store", "move", "s0"]);
    eventually("they are down", || dead.iter().all(|it| rig.relay(it)["state"] == "down"));
    rig.enrol_all(&["h1".into()]);
    eventually("it is listed", || rig.get("/v1/stores")["stores"][1].is_object());
    let given = relays_of(&rig, 1);
    assert!(given.iter().all(|relay| !dead.contains(relay)), "{given:?}");
}

#[test]
fn a_new_leader_gives_no_new_store_the_dead_relays_that_another_was_moved_from() {
    let mut rig = Rig::start(3, 9, 1);
    let relays_of = |rig: &Rig, at: usize| rig.get("/v1/stores")["stores"][at]["relays"].take();
    let dead: Vec<String> = serde_json::from_value(relays_of(&rig, 0)).unwrap();
    dead.iter().for_each(|relay| _ = rig.stop(relay, Signal::KILL));
    rig.run(&["store", "move", "s0"]);
    let queriers = ["q1", "q2", "q3"];
    queriers.iter().for_each(|querier| _ = rig.stop(querier, Signal::KILL));
    queriers.iter().for_each(|querier| rig.launch(querier));
    (0..queriers.len()).for_each(|querier| rig.await_ready(querier));
    rig.enrol_all(&["h1".into()]);
    eventually("it is listed", || relays_of(&rig, 1).is_array());
    let given: Vec<String> = serde_json::from_value(relays_of(&rig, 1)).unwrap();
    assert!(given.iter().all(|relay| !dead.contains(relay)), "{given:?}");
}

#[test]
fn a_new_store_is_not_given_relays_that_have_only_just_died() {
    let mut rig = Rig::start(3, 9, 1);
    let relays_of = |rig: &Rig, at: usize| rig.get("/v1/stores")["stores"][at]["relays"].take();
    let busy = relays_of(&rig, 0);
    let mut idle = Vec::from_iter((0..9).map(|n| format!("r{n}")));
    idle.retain(|it| rig.relay(it)["layer"] == 1 && !busy.as_array().unwrap().contains(&json!(it)));
    idle.iter().for_each(|relay| _ = rig.stop(relay, Signal::KILL));
    rig.enrol_all(&["h1".into()]);
    eventually("it is listed", || relays_of(&rig, 1).is_array());
    let given: Vec<String> = serde_json::from_value(relays_of(&rig, 1)).unwrap();
    assert!(!idle.is_empty() && given.iter().all(|relay| !idle.contains(relay)), "{given:?}");
}

#[test]
fn a_new_store_is_given_a_relay_that_stalls_for_two_seconds_rather_than_a_dead_one() {
    let mut rig = Rig::start(3, 9, 1);
    let relays_of = |rig: &Rig, at: usize| rig.get("/v1/stores")["stores"][at]["relays"].take();
    let live: Vec<String> = serde_json::from_value(relays_of(&rig, 0)).unwrap();
    let mut dead = Vec::from_iter((0..9).map(|n| format!("r{n}")));
    dead.retain(|it| rig.relay(it)["layer"] == 1 && !live.contains(it));
    dead.iter().for_each(|relay| _ = rig.stop(relay, Signal::KILL));
    rig.signal(&live[0], Signal::STOP);
    thread::scope(|scope| {
        scope.spawn(|| rig.enrol_all(&["h1".into()]));
        thread::sleep(Duration::from_millis(2500));
        rig.signal(&live[0], Signal::CONT);
    });
    eventually("it is listed", || relays_of(&rig, 1).is_array());
    let given: Vec<String> = serde_json::from_value(relays_of(&rig, 1)).unwrap();
    assert!(given.iter().all(|relay| live.contains(relay)), "{given:?}");
}

#[test]
fn agents_replace_a_removed_relay_that_is_left_running() {
    let mut rig = Rig::start(3, 4, 0);
    rig.run(&["settings", "--check-in-s", "3600"]);
    rig.add(&["h0".into()]);
    eventually("it has checked in", || rig.get("/v1/hosts/h0")["checked_in_at"].is_string());
    let log = || fs::read_to_string(rig.path("h0.log")).unwrap();
    let changes = || log().matches("this store has new relays").count();
    let (before, relay) = (changes(), rig.get("/v1/stores")["stores"][0]["relays"][0].take());
    rig.run(&["relay", "remove", relay.as_str().unwrap()]);
    eventually("the agent has its new relay", || {
        rig.ask("true");
        changes() > before
    });
}

#[test]
fn a_relay_that_is_moved_to_another_port_listens_there_unless_its_port_is_forwarded() {
    let rig = Rig::start(3, 0, 0);
    let path = rig.path("r0/relay.toml");
    let port_after = |address| {
        rig.run(&["enrol", "relay", "r0", address, "--dir", "r0"]);
        RelayConfig::load(&path).unwrap().listen_udp.port()
    };
    assert_eq!(["127.0.0.1:7001", "127.0.0.1:7002"].map(port_after), [7001, 7002]);
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(":7002", ":8000")).unwrap();
    assert_eq!(port_after("127.0.0.1:7003"), 8000);
}
