//! More monitors than sweeps could carry as text.

use std::time::Duration;

use jiff::Timestamp;
use serde_json::{Value, json};

use crate::rig::{Rig, eventually, host, list, text};

/// As text, each question would fill half a sweep, and a round of them would take a minute.
#[test]
fn hundreds_of_long_monitors_share_sweeps_and_only_the_one_that_fires_saves_an_answer() {
    let rig = Rig::with_inventory(&[]);
    let get = |path: &str| rig.client().get(path).unwrap().json::<Value>().unwrap();
    let monitor = |n| {
        let noise = String::from_iter((0..22).map(|_| format!("{:x}", rand::random::<u128>())));
        let question = format!("n == {} && region != '{noise}'", 1000 + n);
        (format!("m{n}"), json!({ "where": question, "every_s": 10 }))
    };
    let monitors = serde_json::Map::from_iter((0..300).map(monitor));
    rig.client().post("/v1/monitors", &json!({ "monitors": monitors })).unwrap().success().unwrap();
    eventually("each has been checked within two periods", || {
        let oldest = get("/v1/monitors?sort=checked&limit=1")["monitors"][0].take();
        let at = oldest["last_check"]["at"].as_str().map(|it| it.parse::<Timestamp>().unwrap());
        at > Some(Timestamp::now() - Duration::from_secs(20))
    });
    let path = rig.dir.path().join("outbreak.jsonl");
    std::fs::write(&path, host(0, json!({ "n": 1000 }))).unwrap();
    rig.fault(&["facts", path.to_str().unwrap()]);
    let events = || get("/v1/monitors/m0/history")["events"].take();
    eventually("it fires", || list(&events()).iter().any(|it| it["type"] == "monitor.firing"));
    let fired = list(&events()).iter().find(|it| it["type"] == "monitor.firing").unwrap().clone();
    let id = text(&fired["data"]["answer_id"]);
    assert_eq!(get(&format!("/v1/queries/{id}"))["hosts"], json!(["h0"]));
    for (file, path) in
        [("proof.json", &*format!("/v1/queries/{id}/evidence")), ("all.json", "/v1/fleet")]
    {
        std::fs::write(rig.dir.path().join(file), rig.client().get(path).unwrap().body).unwrap();
    }
    assert!(rig.tallyproof(&["verify", "proof.json", "--fleet", "all.json"]).status.success());
    let quiet = get("/v1/monitors/m1/history");
    let saved = list(&quiet["checks"]).iter().filter(|it| it["answer_id"].is_string());
    assert!(saved.count() <= list(&quiet["events"]).len(), "{quiet}");
}
