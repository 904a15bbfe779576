use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_api::enrolment::AgentApplication;
use tallyproof_registry::SecretKey;

use crate::rig::{Rig, eventually};

const QUERIERS: [&str; 3] = ["q1", "q2", "q3"];

pub fn ledger(rig: &Rig, action: &str) {
    rig.run(&["ledger", action, "backup", "--config", "fleet/q1/querier.toml"]);
}

/// Every querier loses its disk, and the first is given the backup.
pub fn restore(rig: &mut Rig) {
    for querier in QUERIERS {
        rig.stop(querier, Signal::KILL);
    }
    fs::remove_dir_all(rig.path("data")).unwrap();
    ledger(rig, "restore");
    QUERIERS.iter().for_each(|querier| rig.launch(querier));
    (0..QUERIERS.len()).for_each(|querier| rig.await_ready(querier));
}

fn credentials(rig: &Rig, host: &str) -> Value {
    let identity = fs::read(rig.path(host).join("credentials.json")).unwrap();
    serde_json::from_slice::<Value>(&identity).unwrap()["credentials"].take()
}

/// Asks until these are the hosts that answer, and fails if any relay is convicted meanwhile.
fn await_honestly(rig: &Rig, hosts: &[&str]) {
    eventually("every host is heard", || {
        let (_, answer) = rig.ask("true");
        let named = answer["named_relays"].as_array().into_iter().flatten();
        assert!(named.into_iter().all(|relay| relay["proven"] == false), "{answer}");
        answer["hosts"] == json!(hosts) && answer["registered"] == hosts.len()
    });
    assert_eq!(rig.get("/v1/quarantine")["relays"], json!([]));
}

/// Returns the fleet just after `h4` has been given the agent ID and seat of the forgotten `h2`.
fn with_an_agent_id_given_twice() -> Rig {
    let mut rig = Rig::start(3, 3, 2);
    ledger(&rig, "backup");
    rig.add(&["h2".into()]);
    rig.await_hosts(0, 3);

    // Pause `h2`, or it might be readmitted under its old ID first.
    rig.signal("h2", Signal::STOP);
    restore(&mut rig);
    rig.add(&["h4".into()]);
    rig.signal("h2", Signal::CONT);
    assert_eq!(credentials(&rig, "h2")["agent"], credentials(&rig, "h4")["agent"]);
    rig
}

#[test]
fn a_restore_never_gives_one_secret_to_two_hosts() {
    let rig = with_an_agent_id_given_twice();
    assert_ne!(credentials(&rig, "h2")["agent_secret"], credentials(&rig, "h4")["agent_secret"]);
}

#[test]
fn enrolling_after_a_restore_convicts_no_relay_and_loses_no_host() {
    await_honestly(&with_an_agent_id_given_twice(), &["h0", "h1", "h2", "h4"]);
}

#[test]
fn a_relay_that_cannot_fetch_its_view_after_a_restore_is_not_convicted() {
    let mut rig = Rig::start(3, 1, 2);
    ledger(&rig, "backup");
    rig.add(&["h2".into()]);
    rig.await_hosts(0, 3);
    for (node, file) in [("r0", "r0/relay.toml"), ("h2", "h2/agent.toml")] {
        rig.stop(node, Signal::TERM);
        let config = fs::read_to_string(rig.path(file)).unwrap();
        fs::write(rig.path(file), config.replace("https://127.0.0.1", "https://127.0.0.2:1/"))
            .unwrap();
        rig.launch(node);
    }
    rig.await_hosts(0, 3);

    restore(&mut rig);
    rig.add(&["h4".into()]);
    eventually("questions ask h4", || rig.ask("true").1["registered"] == 3);
    for _ in 0..3 {
        rig.ask("true");
    }
    assert_eq!(rig.get("/v1/quarantine")["relays"], json!([]));
}

#[test]
fn hosts_and_relays_that_a_restore_forgot_come_back_by_themselves() {
    let mut rig = Rig::start(3, 1, 2);
    ledger(&rig, "backup");
    rig.add(&["r1".into(), "r2".into(), "h2".into()]);
    rig.run(&["enrol", "agent", "--move", "--dir", "h0", "--host", "till", "--store", "s1"]);
    await_honestly(&rig, &["h1", "h2", "till"]);

    // While these relays are frozen, a new relay is given one of their IDs.
    rig.signal("r1", Signal::STOP);
    rig.signal("r2", Signal::STOP);
    restore(&mut rig);
    rig.add(&["r3".into()]);
    rig.signal("r1", Signal::CONT);
    rig.signal("r2", Signal::CONT);
    eventually("every relay is back", || {
        rig.get("/v1/relays")["relays"].as_array().unwrap().len() == 4
    });
    for relay in ["r0", "r3"] {
        rig.run(&["remove-relay", relay]);
        rig.stop(relay, Signal::KILL);
    }
    await_honestly(&rig, &["h1", "h2", "till"]);
}

#[test]
fn relays_follow_a_restored_registry_even_if_nobody_changes_it() {
    let mut rig = Rig::start(3, 3, 2);
    ledger(&rig, "backup");
    rig.run(&["host", "revoke", "h0"]);
    restore(&mut rig);
    await_honestly(&rig, &["h0", "h1"]);
}

#[test]
fn a_certificate_lets_in_neither_another_key_nor_other_labels_nor_a_revoked_host() {
    let rig = Rig::start(3, 1, 1);
    let identity = rig.identity("h0/credentials.json");
    let client = rig.client_with(&identity.certificate.unwrap().token());
    let status = |key, host: &str| {
        let application = AgentApplication::new(key, host.into(), "s0".into(), "default".into());
        client.clone().signing(key).post("/v1/readmissions/hosts", &application).unwrap().status
    };
    let own = rig.key("h0/agent.key");
    let other = SecretKey::generate();
    assert_eq!([status(&own, "h0"), status(&other, "h0"), status(&own, "h9")], [200, 401, 401]);
    rig.run(&["host", "revoke", "h0"]);
    assert_eq!(status(&own, "h0"), 409);
}
