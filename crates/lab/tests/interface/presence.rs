use std::{
    fs, thread,
    time::{Duration, Instant},
};

use serde_json::{Value, json};

use crate::rig::{Rig, eventually, host, list, text};

fn get(rig: &Rig, path: &str) -> Value {
    rig.client().get(path).unwrap().success().unwrap().json().unwrap()
}

fn unplug(rig: &Rig, hosts: impl Iterator<Item = usize>) {
    let file = rig.dir.path().join("dead.jsonl");
    fs::write(&file, hosts.map(|n| host(n, json!({}))).collect::<String>()).unwrap();
    rig.fault(&["unplug", file.to_str().unwrap()]);
}

fn restart_every_querier(rig: &Rig) {
    for action in ["kill", "start"] {
        rig.fault(&[action, "q1", "q2", "q3", "q4", "q5"]);
    }
}

#[test]
fn dead_hosts_become_away_and_stay_so_when_every_querier_restarts() {
    let rig = Rig::with_inventory(&["--check-in-s", "10"]);
    let hosts = rig.verified("true")["registered"].as_u64().unwrap() as usize;
    let dead = (0..hosts).step_by(17);
    unplug(&rig, dead.clone());
    let (code, answer) = rig.ask("n < 0");
    assert_eq!((code, &answer["away"]), (3, &json!(0)), "{answer}");
    eventually("the dead are away", || rig.ask("n < 0").1["away"] == dead.len());
    assert_eq!(list(&get(&rig, "/v1/hosts?state=away")["hosts"]).len(), dead.len());

    restart_every_querier(&rig);
    assert_eq!(rig.verified("n < 0")["away"], dead.len());
    rig.fault(&["heal"]);
    eventually("they are back", || get(&rig, "/v1/outages")["away"] == 0);
}

#[test]
fn a_silent_store_can_be_confirmed_as_down_and_a_hidden_one_cannot() {
    let rig = Rig::with_inventory(&["--check-in-s", "10", "--no-direct-path"]);
    let stores = rig.manifest()["stores"].clone();
    let (down, hidden) = (text(&stores[0]["name"]), text(&stores[1]["name"]));
    let relays = Vec::from_iter(list(&stores[1]["relays"]).iter().map(text));
    let state = |store: &str| {
        rig.ask("n < 0");
        let outages = get(&rig, "/v1/outages");
        list(&outages["stores"]).iter().find(|it| it["store"] == store).cloned().unwrap_or_default()
    };
    let confirm = |store| rig.tallyproof(&["store", "confirm-outage", store]).status.success();
    rig.fault(&["offline", down]);
    rig.fault(&[&["corrupt", "drop"], &relays[..]].concat());
    eventually("the hidden store is cut off", || state(hidden)["cut_off"] == stores[1]["agents"]);
    assert_eq!([&state(down)["state"], &state(hidden)["state"]], ["silent", "cut_off"]);

    assert!(confirm(down) && !confirm(hidden));
    assert_eq!(state(down)["state"], "down");
    assert!(get(&rig, "/v1/audit").to_string().contains("store.outage"));
    eventually("answers have both", || {
        let answer = rig.ask("n < 0").1;
        answer["away"] == stores[0]["agents"]
            && answer["cut_off"].as_u64() >= stores[1]["agents"].as_u64()
    });
    let metrics = String::from_utf8(rig.client().get("/metrics").unwrap().body).unwrap();
    assert!(!metrics.contains("tallyproof_cut_off_stores 0"), "{metrics}");
}

/// The store is a tenth of the fleet, and the path carries no more than the tolerance.
#[test]
fn a_hidden_store_is_counted_by_the_direct_path_and_still_listed_as_cut_off() {
    let rig = Rig::with_inventory(&["--check-in-s", "10", "--tolerance", "0.12"]);
    let hosts = rig.verified("true")["count"].clone();
    let store = rig.manifest()["stores"][1].clone();
    let relays = Vec::from_iter(list(&store["relays"]).iter().map(text));
    rig.fault(&[&["corrupt", "drop"], &relays[..]].concat());
    eventually("the hidden store is counted, and cut off", || {
        let (answer, outages) = (rig.ask("true").1, get(&rig, "/v1/outages"));
        let is_cut_off = |it: &Value| it["store"] == store["name"] && it["state"] == "cut_off";
        answer["count"] == hosts && list(&outages["stores"]).iter().any(is_cut_off)
    });
    assert!(!rig.tallyproof(&["store", "confirm-outage", text(&store["name"])]).status.success());
}

#[test]
fn absent_hosts_are_away_from_the_first_answer() {
    let rig = Rig::with_inventory(&["--uneven", "absent"]);
    let absent = fs::read_to_string(text(&rig.manifest()["absent"])).unwrap().lines().count();
    let (code, answer) = rig.ask("n < 0");
    assert_eq!((code, &answer["away"]), (0, &json!(absent)), "{answer}");
}

/// A querier that starts reads only the last thousand answers.
#[test]
fn earlier_matches_are_remembered_after_a_thousand_answers_and_a_restart_of_every_querier() {
    let rig = Rig::with_inventory(&[]);
    assert_eq!(rig.verified("n < 3")["count"], 3);
    let (client, began) = (rig.client(), Instant::now());
    let ask = || (0..50).for_each(|_| drop(client.ask("n < 0").unwrap().success().unwrap()));
    thread::scope(|scope| (0..21).for_each(|_| drop(scope.spawn(ask))));
    // The leader saves its memory every 10 s.
    thread::sleep(Duration::from_secs(25).saturating_sub(began.elapsed()));

    restart_every_querier(&rig);
    unplug(&rig, 0..3);
    let answer = rig.ask("n < 3").1;
    assert_eq!(answer["silent_hosts"], json!(["h0", "h1", "h2"]), "{answer}");
}
