//! The lab's agents follow what an admin does to the fleet.

use std::fs;

use rustix::process::Signal;
use serde_json::json;

use crate::rig::{Rig, eventually, host, list, text};

fn run(rig: &Rig, words: &[&str]) {
    let output = rig.tallyproof(words);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn simulated_agents_follow_a_rotation_even_if_they_were_off_or_the_lab_restarts() {
    let mut rig = Rig::with_inventory(&[]);
    let file = rig.dir.path().join("night.jsonl");
    fs::write(&file, (0..60).map(|n| host(n, json!({}))).collect::<String>()).unwrap();
    rig.fault(&["switch-off", file.to_str().unwrap()]);
    run(&rig, &["keys", "rotate"]);
    assert_eq!(rig.verified("true")["count"], 140);
    rig.fault(&["heal"]);
    eventually("every host is heard", || rig.ask("true").1["count"] == 200);
    rig.restart(Signal::TERM);
    eventually("every host is heard again", || rig.ask("true").1["count"] == 200);
}

#[test]
fn simulated_agents_follow_their_store_to_other_relays() {
    let rig = Rig::with_inventory(&["--relays", "12"]);
    let store = rig.manifest()["stores"][0].clone();
    run(&rig, &["store", "move", text(&store["name"])]);
    let stores = rig.client().get("/v1/stores").unwrap().json::<serde_json::Value>().unwrap();
    let new = list(&stores["stores"][0]["relays"]);
    assert!(list(&store["relays"]).iter().all(|old| !new.contains(old)), "{stores}");
    eventually("every host is heard", || rig.ask("true").1["count"] == 200);
}
