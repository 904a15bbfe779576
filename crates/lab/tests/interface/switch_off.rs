use std::fs;

use serde_json::{Value, json};

use crate::rig::{Rig, host, list};

fn switched_off_at(rig: &Rig, querier: usize) -> usize {
    let reply = rig.client().get_at(querier, "/v1/hosts?state=switched_off").unwrap();
    list(&reply.success().unwrap().json::<Value>().unwrap()["hosts"]).len()
}

#[test]
fn hosts_that_are_switched_off_are_silent_and_hold_leases_until_heal() {
    let rig = Rig::with_inventory(&[]);
    let file = rig.dir.path().join("night.jsonl");
    fs::write(&file, (0..60).map(|n| host(n, json!({}))).collect::<String>()).unwrap();
    rig.fault(&["kill", "q5"]);
    rig.fault(&["switch-off", file.to_str().unwrap()]);
    assert!((0..4).all(|querier| switched_off_at(&rig, querier) == 60));
    assert_eq!(rig.ask("n == 59 || n == 60").1["hosts"], json!(["h60"]));

    rig.fault(&["heal"]);
    assert!((0..4).all(|querier| switched_off_at(&rig, querier) == 0));
    assert_eq!(rig.verified("n == 59 || n == 60")["count"], 2);
}
