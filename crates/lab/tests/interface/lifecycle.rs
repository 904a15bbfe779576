use std::{fs, process::Command};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::rig::{LAB, Rig, eventually, host, list, lock_ports, text};

#[test]
fn the_same_directory_is_the_same_fleet_however_it_was_stopped() {
    let mut rig = Rig::with_inventory(&[]);
    let (before, reply) = (rig.manifest(), rig.client().ask("n < 5").unwrap());
    let path = format!("/v1/queries/{}", text(&reply.json::<Value>().unwrap()["id"]));
    for signal in [Signal::KILL, Signal::TERM] {
        rig.fault(&["pause", "r0005"]);
        rig.restart(signal);
        let after = rig.manifest();
        assert_eq!((&after["token"], &after["stores"]), (&before["token"], &before["stores"]));
        for querier in 0..5 {
            assert_eq!(rig.client().get_at(querier, &path).unwrap().body, reply.body);
        }
        assert_eq!(rig.verified("n < 5")["count"], 5);
    }
}

#[test]
fn a_fleet_that_starts_again_does_not_wait_for_a_revoked_host() {
    let mut rig = Rig::with_inventory(&[]);
    rig.client().until_done(|client| client.delete("/v1/hosts/h0")).unwrap();
    assert!(rig.restart(Signal::TERM).as_secs() < 60, "it waited until it gave up");
    assert_eq!(rig.verified("n < 5")["count"], 4);
}

#[test]
fn a_querier_starts_on_an_empty_data_dir_and_catches_up() {
    let rig = Rig::with_inventory(&[]);
    let path = format!("/v1/queries/{}", text(&rig.verified("n < 5")["id"]));
    rig.fault(&["kill", "q2"]);
    fs::remove_dir_all(text(&rig.manifest()["queriers"][1]["data_dir"])).unwrap();
    rig.fault(&["start", "q2"]);
    eventually("q2 has the answer", || {
        let status = rig.client().get_at(1, &path).unwrap().status;
        assert_ne!(status, 404);
        status == 200
    });
}

#[test]
fn one_agent_one_relay_and_one_path_make_a_fleet() {
    let flags =
        ["--agents", "1", "--relays", "1", "--paths", "1", "--queriers", "3", "--loss", "0"];
    let rig = {
        let _ports = lock_ports();
        Rig::spawn(tempfile::tempdir().unwrap(), &flags).ready()
    };
    assert_eq!(rig.verified("true")["count"], 1);
    assert_eq!(rig.manifest()["relays"][0]["parents"], json!([]));
}

#[test]
fn a_bad_inventory_is_refused_with_its_line_number() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("hosts"), host(1, json!({})) + "{\"host\": 2}\n").unwrap();
    let up = ["up", "--dir", "lab", "--inventory", "hosts"];
    let output = Command::new(LAB).current_dir(dir.path()).args(up).output().unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("line 2"));
}

#[test]
fn machines_that_share_only_a_seed_make_one_fleet() {
    // Addresses of our own, so that the usual ports are free on them.
    let [a, b] = rand::random::<[u8; 2]>();
    let machines = [2, 3, 4].map(|host| format!("127.{a}.{b}.{host}")).join(",");
    let parts = ["0", "1", "2"].map(|machine| {
        let flags =
            ["--machines", &machines, "--machine", machine, "--seed", "7", "--agents", "900"];
        Rig::spawn(tempfile::tempdir().unwrap(), &[&flags[..], &["--no-sharing"]].concat())
    });
    let parts = parts.map(Rig::ready);
    let relays = parts[1].manifest()["relays"].clone();
    assert_eq!(list(&relays).iter().filter(|relay| relay["state"] == "running").count(), 4);

    let report = bench(&["--attach", "--dir", parts[1].dir.path().to_str().unwrap()]);
    assert_eq!((&report["statuses"], &report["wrong"]), (&json!({"verified": 6}), &json!(0)));
}

#[test]
fn the_benchmark_measures_the_loss_that_was_asked_for() {
    let _ports = lock_ports();
    let report = bench(&["--agents", "1000", "--mix", "40"]);
    assert_eq!((&report["statuses"], &report["wrong"]), (&json!({"verified": 6}), &json!(0)));
    let dropped = report["costs"]["dropped_share"].as_f64().unwrap();
    assert!((0.18..0.25).contains(&dropped), "{dropped}");
    assert!(report["p50_s"].as_f64() > Some(0.12), "faster than three links there and back");
}

fn bench(flags: &[&str]) -> Value {
    let briefly = ["bench", "--json", "--questions", "6", "--rate", "120", "--idle-s", "0"];
    let output = Command::new(LAB).args(briefly).args(flags).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn queriers_start_as_init_leaves_them_and_get_the_fleet_from_the_ledger() {
    let rig = Rig::with_inventory(&[]);
    let first = fs::read(rig.dir.path().join("fleet/q1/registry.bin")).unwrap();
    let first = tallyproof_registry::Registry::from_bytes(&first).unwrap();
    assert_eq!((first.agents.len(), first.relays.len()), (0, 0));
    assert_eq!(rig.verified("n < 5")["registered"], 200);

    let queriers = ["q1", "q2", "q3", "q4", "q5"];
    rig.fault(&[&["kill"], &queriers[..]].concat());
    fs::remove_dir_all(rig.dir.path().join("data")).unwrap();
    rig.fault(&[&["start"], &queriers[..]].concat());
    eventually("the fleet is back", || rig.ask("n < 5").1["count"] == 5);
}
