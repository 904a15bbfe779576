use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_api::enrolment::{AgentApplication, RelayApplication};
use tallyproof_registry::SecretKey;

use crate::rig::{QUESTION, Rig, eventually};

#[test]
fn a_revoked_host_counts_for_nothing_and_old_evidence_still_verifies() {
    let mut rig = Rig::start(3, 3, 3);
    let (_, before) = rig.ask(QUESTION);
    rig.run(&["host", "revoke", "h0"]);
    let (code, after) = rig.ask(QUESTION);
    assert_eq!((code, &after["hosts"], &after["registered"]), (0, &json!(["h1"]), &json!(2)));
    assert_eq!(after["named_relays"], json!([]));

    let again = ["enrol", "agent", "--host", "h0", "--store", "s0", "--dir", "h0"];
    let refused = rig.command(&again).output().unwrap();
    assert!(String::from_utf8_lossy(&refused.stderr).contains("revoked"));
    rig.stop("h0", Signal::TERM);
    fs::remove_dir_all(rig.path("h0")).unwrap();
    rig.add(&["h0".into()]);
    rig.await_hosts(0, 3);

    let evidence = format!("/v1/queries/{}/evidence", before["id"].as_str().unwrap());
    fs::write(rig.path("evidence.json"), rig.client.get(&evidence).unwrap().body).unwrap();
    fs::write(rig.path("fleet.json"), rig.client.get("/v1/fleet").unwrap().body).unwrap();
    let verified = rig.run(&["verify", "evidence.json", "--fleet", "fleet.json", "--json"]);
    assert_eq!(serde_json::from_str::<Value>(&verified).unwrap()["count"], 2);
}

#[test]
fn agents_follow_their_stores_when_every_relay_is_replaced() {
    let mut rig = Rig::start(3, 2, 2);
    rig.add(&["r2".into(), "r3".into()]);
    for old in ["r0", "r1"] {
        rig.run(&["remove-relay", old]);
        assert!(rig.stop(old, Signal::TERM));
    }
    rig.await_hosts(0, 2);

    // Wipe the relays' data, leaving only their enrolment view, which predates the stores' move to
    // them.
    for relay in ["r2", "r3"] {
        rig.stop(relay, Signal::KILL);
        fs::remove_dir_all(rig.path(relay).join("data")).unwrap();
        rig.launch(relay);
    }
    rig.await_hosts(1, 2);
}

#[test]
fn an_enrolment_token_cannot_take_a_hosts_name_or_secret() {
    let rig = Rig::start(3, 1, 1);
    let thief = rig.client_with(&rig.run(&["token", "create", "rollout", "--role", "agent"]));
    let key = SecretKey::generate();
    let thief = thief.signing(&key);
    let mut application = AgentApplication::new(&key, "h0".into(), "s0".into(), "default".into());
    assert_eq!(thief.post("/v1/hosts", &application).unwrap().status, 409);

    let host: Value = rig.client.get("/v1/hosts/h0").unwrap().json().unwrap();
    application.key = serde_json::from_value(host["key"].clone()).unwrap();
    assert_eq!(thief.post("/v1/hosts", &application).unwrap().status, 401);
    assert_eq!(thief.with_token("agent_0").get("/v1/card").unwrap().status, 401);
}

/// Enrols the agent in directory `h0` again, as `host`.
fn again<'a>(host: &'a str, place: &[&'a str]) -> Vec<&'a str> {
    [&["enrol", "agent", "--move", "--dir", "h0", "--host", host], place].concat()
}

#[test]
fn a_host_that_enrols_in_another_store_moves_there_and_takes_its_region() {
    let rig = Rig::start(3, 3, 2);
    let other = ["--dir", "other", "--host", "other", "--store", "s7", "--region", "west"];
    rig.run(&[&["enrol", "agent"], &other[..]].concat());

    let complaint = rig.refusal(&again("h0", &["--store", "s7", "--region", "east"]));
    assert!(complaint.contains("store s7 is in region west"), "{complaint}");
    rig.run(&again("h0", &["--store", "s7"]));
    rig.run(&["host", "revoke", "other"]);
    eventually("the running agent answers from its new store", || {
        rig.ask(r#"store == "s7" && region == "west""#).1["hosts"] == json!(["h0"])
    });
    rig.await_hosts(0, 2);
    assert!(rig.run(&["audit"]).contains("h0 in s0 to h0 in s7"));
}

#[test]
fn a_renamed_host_is_registered_once_and_cannot_escape_revocation() {
    let rig = Rig::start(3, 3, 2);
    rig.run(&again("till", &["--store", "s0"]));
    assert_eq!(rig.get("/v1/status")["registered"], 2);
    eventually("the running agent answers under its new name", || {
        rig.ask(r#"host == "till""#).1["hosts"] == json!(["till"])
    });
    assert!(rig.refusal(&again("h1", &["--store", "s0"])).contains("another key"));

    assert!(rig.refusal(&["host", "revoke", "h0"]).contains("revoke till instead"));
    rig.run(&["host", "revoke", "till"]);
    assert!(rig.refusal(&again("third", &["--store", "s0"])).contains("revoked"));
}

#[test]
fn a_node_whose_move_is_waiting_is_taken_out_at_the_first_request() {
    let rig = Rig::start(3, 2, 1);
    let (host, relay) = (rig.key("h0/agent.key"), rig.key("r0/relay.key"));
    let is_out = || {
        let registry = rig.get("/v1/fleet")["registry"].take();
        let has_left = |agent: &Value| agent["until"].is_u64();
        registry["agents"].as_array().unwrap().iter().all(has_left) && rig.relay("r0").is_null()
    };
    // Versions are a second apart, so those of the first moves hold the next ones up.
    let keep_moving = |n: u16| {
        let application = AgentApplication::new(&host, "h0".into(), format!("s{n}"), "".into());
        let application = AgentApplication { moves: true, ..application };
        rig.client.clone().signing(&host).post("/v1/hosts", &application).unwrap();
        let address = format!("127.0.0.1:{n}");
        let application =
            RelayApplication { name: "r0".into(), address, key: relay.public(), zone: None };
        rig.client.clone().signing(&relay).post("/v1/relays", &application).unwrap();
    };
    let version = || rig.get("/v1/status")["registry_version"].take();
    let (before, mut moves) = (version(), 10..);
    eventually("they have moved", || {
        keep_moving(moves.next().unwrap());
        version() != before
    });
    keep_moving(moves.next().unwrap());
    for path in ["/v1/hosts/h0", "/v1/relays/r0"] {
        assert_eq!(rig.client.delete(path).unwrap().status, 202, "{path}");
    }
    eventually("they are out", is_out);
}

#[test]
fn a_host_that_keeps_changing_its_name_is_revoked_by_its_key() {
    let rig = Rig::start(3, 1, 1);
    rig.run(&again("till", &["--store", "s0"]));
    let key = rig.key("h0/agent.key").public().0.to_string();
    assert!(rig.refusal(&["host", "revoke", "h0"]).contains(&key));
    rig.run(&["host", "revoke", &key]);
    assert_eq!(rig.get("/v1/status")["registered"], 0);
}

#[test]
fn removing_a_relay_returns_while_hosts_keep_enrolling() {
    let rig = Rig::start(3, 2, 0);
    std::thread::scope(|scope| {
        let removal = scope.spawn(|| rig.run(&["relay", "remove", "r1"]));
        eventually("the removal returns", || {
            let key = SecretKey::generate();
            let name = key.public().0.to_string()[..12].into();
            let application = AgentApplication::new(&key, name, "s0".into(), "".into());
            rig.client.clone().signing(&key).post("/v1/hosts", &application).unwrap();
            removal.is_finished()
        });
    });
}

#[test]
fn a_relays_key_is_never_enrolled_under_another_name() {
    let rig = Rig::start(3, 2, 0);
    let again = ["enrol", "relay", "r0-b", "127.0.0.1:9", "--dir", "r0"];
    assert!(rig.refusal(&again).contains("delete relay.key"));
    rig.run(&["relay", "remove", "r0"]);
    assert!(rig.refusal(&again).contains("delete relay.key"));
    fs::remove_file(rig.path("r0/relay.key")).unwrap();
    rig.run(&again);
}
