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

#[test]
fn switch_on_starts_only_the_hosts_that_it_names() {
    let rig = Rig::with_inventory(&[]);
    let [night, early] = [60, 20].map(|hosts| {
        let file = rig.dir.path().join(format!("{hosts}.jsonl"));
        fs::write(&file, (0..hosts).map(|n| host(n, json!({}))).collect::<String>()).unwrap();
        file
    });
    rig.fault(&["switch-off", night.to_str().unwrap()]);
    rig.fault(&["switch-on", early.to_str().unwrap()]);
    assert_eq!(switched_off_at(&rig, 0), 40);
    assert_eq!(rig.verified("n == 19 || n == 20")["hosts"], json!(["h19"]));
}

#[test]
fn a_host_that_is_slower_than_any_answer_is_unheard_until_heal() {
    let rig = Rig::with_inventory(&[]);
    let file = rig.dir.path().join("slow.jsonl");
    fs::write(&file, host(7, json!({}))).unwrap();
    rig.fault(&["slow", "200", file.to_str().unwrap()]);
    assert_eq!(rig.verified("n == 7")["count"], 1);
    rig.fault(&["slow", "60000", file.to_str().unwrap()]);
    let answer = rig.ask("n == 7 || n == 8").1;
    assert_eq!((&answer["hosts"], &answer["unheard_hosts"]), (&json!(["h8"]), &json!(["h7"])));
    rig.fault(&["heal"]);
    assert_eq!(rig.verified("n == 7")["count"], 1);
}
