use std::{collections::BTreeSet, fs, process::Command};

use serde_json::{Value, json};

use crate::monitors::Receiver;
use crate::rig::{LAB, Rig, eventually, host, list, lock_ports, text};

const STATES: [&str; 4] = ["matched", "not_matched", "failed", "pending"];

fn start(rig: &Rig, name: &str, mut hunt: Value) -> Value {
    // A hunt stays open until the hosts that have just started have settled.
    (hunt["for_s"], hunt["settle_s"]) = (3600.into(), 1.into());
    rig.client()
        .put(&format!("/v1/hunts/{name}"), &hunt)
        .unwrap()
        .success()
        .unwrap()
        .json()
        .unwrap()
}

/// Null while no querier can say.
fn get(rig: &Rig, path: &str) -> Value {
    rig.client().get(&format!("/v1/{path}")).and_then(|it| it.success()?.json()).unwrap_or_default()
}

#[track_caller]
fn await_counts(rig: &Rig, name: &str, counts: [u64; 4]) -> Value {
    let mut hunt = Value::Null;
    eventually(&format!("{name} has the counts {counts:?}"), || {
        hunt = get(rig, &format!("hunts/{name}"));
        STATES.map(|it| hunt[it].as_u64()) == counts.map(Some)
            && (counts[3] > 0 || hunt["state"] == "closed")
    });
    hunt
}

fn fault(
    rig: &Rig,
    fault: &str,
    hosts: impl IntoIterator<Item = usize>,
    facts: fn(usize) -> Value,
) {
    let file = rig.dir.path().join("chosen.jsonl");
    fs::write(&file, String::from_iter(hosts.into_iter().map(|n| host(n, facts(n))))).unwrap();
    rig.fault(&[fault, file.to_str().unwrap()]);
}

fn switch(rig: &Rig, how: &str, hosts: impl IntoIterator<Item = usize>) {
    fault(rig, how, hosts, |_| json!({}));
}

#[test]
fn each_host_answers_once_when_it_returns_and_the_webhook_hears_each_match_though_the_leader_dies()
{
    let (rig, receiver) = (Rig::with_inventory(&[]), Receiver::start(Some(500)));
    switch(&rig, "switch-off", 0..140);
    let hunt =
        start(&rig, "night", json!({"where": "n % 10 < 2 && even", "webhook": receiver.url}));
    let secret = text(&hunt["secret"]);
    let hunt = await_counts(&rig, "night", [6, 48, 6, 140]);
    assert_eq!(
        hunt["pending_why"],
        json!([{"why": "switched_off", "words": "switched off", "count": 140}])
    );
    assert_eq!((&hunt["pending_running"], &hunt["secret"]), (&json!(0), &Value::Null));
    assert!(text(&hunt["failures"][0]["cause"]).contains("`even`"));
    eventually("it warns", || {
        get(&rig, "hunts/night")["warnings"].to_string().contains("status 500")
    });

    rig.fault(&["kill", text(&get(&rig, "status")["leader"])]);
    receiver.reply_with(200);
    fault(&rig, "facts", 140..200, |_| json!({"n": 0, "even": true}));
    switch(&rig, "switch-on", 0..140);
    assert_eq!(await_counts(&rig, "night", [20, 160, 20, 0])["closed"]["because"], "all_answered");
    let mut told = Vec::new();
    eventually("every match is told", || {
        let mut calls = receiver.calls(secret);
        calls.dedup();
        assert!(calls.iter().all(|it| it.1["type"] == "hunt.matched"));
        assert!(
            calls
                .is_sorted_by(|a, b| a.1["data"]["count"].as_u64() < b.1["data"]["count"].as_u64())
        );
        assert_eq!(BTreeSet::from_iter(calls.iter().map(|it| &it.0)).len(), calls.len());
        told = calls
            .iter()
            .flat_map(|it| list(&it.1["data"]["hosts"]))
            .map(|it| text(it).to_owned())
            .collect();
        told.len() >= 20
    });
    told.sort();
    assert_eq!(json!(told), get(&rig, "hunts/night/hosts?state=matched")["hosts"]);

    let mut calls = receiver.calls(secret);
    calls.dedup();
    calls.iter_mut().for_each(|(id, event)| event["id"] = json!(id));
    eventually("the stream has the same events", || {
        let body = rig.client().get("/v1/streams/hunts").map(|it| it.body).unwrap_or_default();
        let lines = serde_json::Deserializer::from_slice(&body).into_iter::<Value>();
        lines.map(|it| it.unwrap()["hunt"].take()).eq(calls.iter().map(|it| it.1.clone()))
    });
}

#[test]
fn no_hostile_relay_can_take_a_value_out_of_a_stack_and_a_silent_host_is_named_as_pending() {
    let rig = Rig::with_inventory(&[]);
    let relays = Vec::from_iter(
        list(&rig.manifest()["relays"]).iter().map(|it| text(&it["name"]).to_owned()),
    );
    switch(&rig, "unplug", [8]);
    for mode in ["drop", "stall", "forge", "replay", "duplicate", "hide-matches", "frame"] {
        rig.fault(&Vec::from_iter(
            ["corrupt", mode].into_iter().chain(relays.iter().map(String::as_str)),
        ));
        rig.ask("true");
        start(
            &rig,
            mode,
            json!({"where": "true", "select": "n == 7 ? ['sh', 'skimmer'] : ['sh']"}),
        );
        let hunt = await_counts(&rig, mode, [199, 0, 0, 1]);
        let values = get(&rig, &format!("hunts/{mode}/values?order=rarest"))["values"].take();
        assert_eq!(
            json!([values[0]["value"], values[0]["hosts"], values[1]["count"]]),
            json!(["skimmer", ["h7"], 199])
        );
        assert_eq!(hunt["pending_running"], 1);
    }
    assert_eq!(get(&rig, "hunts/drop/hosts?state=pending")["hosts"], json!(["h8"]));
    eventually("it warns", || {
        get(&rig, "hunts/drop")["warnings"].to_string().contains("1 host that should be running")
    });
    rig.fault(&["heal"]);
    await_counts(&rig, "drop", [200, 0, 0, 0]);
}

#[test]
fn hosts_with_no_direct_path_answer_over_https_now_and_when_they_return() {
    let rig = Rig::with_inventory(&["--no-direct-path"]);
    fault(&rig, "facts", [7], |n| json!({"n": n, "long": Vec::from_iter(0..10_000)}));
    switch(&rig, "switch-off", 0..20);
    start(&rig, "all", json!({"where": "n % 100 == 7", "select": "n == 7 ? long : [0]"}));
    await_counts(&rig, "all", [1, 179, 0, 20]);
    start(&rig, "one", json!({"where": "host == 'h50'"}));
    await_counts(&rig, "one", [1, 0, 0, 0]);
    switch(&rig, "switch-on", 0..20);
    assert_eq!(await_counts(&rig, "all", [2, 198, 0, 0])["values"], 10_000);
}

#[test]
fn a_host_with_no_direct_path_is_asked_again_about_each_of_many_hunts() {
    let rig = Rig::with_inventory(&["--no-direct-path"]);
    start(&rig, "first", json!({"where": "host == 'h7' && n == 7", "until_no": true}));
    for n in 0..64 {
        start(&rig, &format!("newer{n}"), json!({"where": "host == 'h7'", "until_no": true}));
    }
    eventually("it matches each", || {
        let hunts = get(&rig, "hunts")["hunts"].take();
        hunts.as_array().is_some_and(|all| all.iter().all(|it| it["matched"] == 1))
    });
    fault(&rig, "facts", [7], |_| json!({"n": 0}));
    await_counts(&rig, "first", [0, 1, 0, 0]);
}

#[test]
fn a_host_that_returns_answers_from_the_list_as_it_was_when_the_hunt_began() {
    let rig = Rig::with_inventory(&[]);
    let publish = |entries| {
        rig.client()
            .put("/v1/lists/bad", &json!({"kind": "text", "entries": entries}))
            .unwrap()
            .success()
            .unwrap();
    };
    fault(&rig, "facts", 0..200, |n| json!({"tag": format!("t{n}")}));
    switch(&rig, "switch-off", 0..20);
    publish(["t3", "t30"]);
    start(&rig, "old", json!({"where": "tag in lists.bad"}));
    await_counts(&rig, "old", [1, 179, 0, 20]);
    publish(["t4", "t40"]);
    rig.client().delete("/v1/lists/bad").unwrap().success().unwrap();
    switch(&rig, "switch-on", 0..20);
    assert_eq!(await_counts(&rig, "old", [2, 198, 0, 0])["lists"][0]["version"], 1);
    assert_eq!(get(&rig, "hunts/old/hosts?state=matched")["hosts"], json!(["h3", "h30"]));
    let lab = tallyproof_lab::Lab::attach(rig.dir.path()).unwrap();
    eventually("hosts no longer keep it", || lab.items_held().unwrap() == [200]);
}

#[test]
fn the_lab_checks_a_stack_and_a_hunt_during_which_every_querier_is_killed() {
    let _ports = lock_ports();
    let flags = ["--agents", "700", "--questions-per-minute", "600"];
    let output = Command::new(LAB).args(["hunt", "stack", "return"]).args(flags).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(String::from_utf8_lossy(&output.stdout).matches("was killed").count(), 5);
}
