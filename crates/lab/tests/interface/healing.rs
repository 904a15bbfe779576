//! The queriers go round dead relays by themselves.

use std::{thread, time::Duration};

use serde_json::{Value, json};

use crate::rig::{Rig, eventually, list, text};

const FLAGS: [&str; 3] = ["--relays", "24", "--no-direct-path"];

fn get(rig: &Rig, path: &str) -> Value {
    rig.client().get(path).unwrap().success().unwrap().json().unwrap()
}

fn extra_paths(rig: &Rig) -> Vec<Value> {
    list(&get(rig, "/v1/extra-paths")["paths"]).to_vec()
}

fn tops(manifest: &Value) -> Vec<&str> {
    let tops = list(&manifest["relays"]).iter().filter(|it| list(&it["parents"]).is_empty());
    tops.map(|it| text(&it["name"])).collect()
}

/// No answer meanwhile may name a relay.
fn until_all_are_counted(rig: &Rig) {
    eventually("every host is counted", || {
        let (code, answer) = rig.ask("true");
        assert!(answer["named_relays"].as_array().is_none_or(Vec::is_empty), "{answer}");
        code == 0 && answer["count"] == 200
    });
}

#[test]
fn dead_top_relays_are_gone_round_until_they_return() {
    let rig = Rig::with_inventory(&FLAGS);
    let manifest = rig.manifest();
    let (tops, audited) = (tops(&manifest), |action: &str| {
        let log = get(&rig, "/v1/audit?limit=200");
        list(&log["entries"]).iter().filter(|it| it["action"] == action).count()
    });
    rig.fault(&[&["kill"], &tops[..]].concat());
    until_all_are_counted(&rig);
    eventually("every other relay has an extra path", || extra_paths(&rig).len() == 21);
    assert_eq!(audited("path.add"), 21);
    let listed = rig.tallyproof(&["relay", "paths"]).stdout;
    assert_eq!(String::from_utf8_lossy(&listed).matches(" queriers ").count(), 21);
    let metrics = rig.client().get("/metrics").unwrap().body;
    assert!(String::from_utf8_lossy(&metrics).contains("extra_paths{kind=\"relay\"} 21"));

    rig.fault(&[&["start"], &tops[..]].concat());
    eventually("the extra paths end", || extra_paths(&rig).is_empty());
    assert_eq!(audited("path.end"), 21);
    until_all_are_counted(&rig);
}

#[test]
fn a_store_whose_relays_all_die_is_heard_through_relays_that_were_above_them() {
    let rig = Rig::with_inventory(&FLAGS);
    let manifest = rig.manifest();
    let own = Vec::from_iter(list(&manifest["stores"][0]["relays"]).iter().map(text));
    rig.verified("true");
    rig.fault(&[&["kill"], &own[..]].concat());
    until_all_are_counted(&rig);
    let paths = extra_paths(&rig);
    assert!(paths.iter().any(|it| it["from"] == "s0" && it["round"] == json!(own)), "{paths:?}");
    assert!(paths.iter().all(|it| tops(&manifest).contains(&text(&it["to"]))), "{paths:?}");
}

#[test]
fn no_path_is_added_round_relays_that_one_querier_still_reaches() {
    let rig = Rig::with_inventory(&FLAGS);
    let manifest = rig.manifest();
    let own = Vec::from_iter(list(&manifest["stores"][0]["relays"]).iter().map(text));
    let cut_off = |querier| rig.fault(&["cut", querier, own[0], own[1]]);
    let sweeper = get(&rig, "/v1/status");
    let sweeper = sweeper["sweeper"].to_string();
    let spared = if sweeper.contains('1') { "q2" } else { "q1" };
    ["q1", "q2", "q3", "q4", "q5"].into_iter().filter(|&it| it != spared).for_each(cut_off);
    thread::sleep(Duration::from_secs(20));
    assert_eq!(extra_paths(&rig), [] as [Value; 0]);
    cut_off(spared);
    eventually("the store has an extra path", || !extra_paths(&rig).is_empty());
}

#[test]
fn no_answer_is_lost_with_a_zone_and_an_admin_can_change_zones() {
    let rig = Rig::with_inventory(&FLAGS);
    let manifest = rig.manifest();
    let lost = list(&manifest["relays"]).iter().filter(|it| it["zone"] == "zone2");
    let lost = Vec::from_iter(lost.map(|it| text(&it["name"])));
    let set_zone = |zone| rig.tallyproof(&[&["relay", "zone", "--to", zone], &lost[..]].concat());
    assert!(!set_zone("no name").status.success());
    assert!(set_zone("leeds").status.success());
    let relays = get(&rig, "/v1/relays");
    assert_eq!(list(&relays["relays"]).iter().filter(|it| it["zone"] == "leeds").count(), 8);

    rig.verified("true");
    rig.fault(&[&["kill"], &lost[..]].concat());
    for _ in 0..8 {
        assert_eq!(rig.verified("true")["named_relays"], json!([]));
    }
}
