//! What an answer says about the hosts that gave no verdict, or no usable one.

use std::{fs, ops::Range};

use serde_json::{Value, json};

use crate::rig::{Rig, host, list, text};

fn strike(rig: &Rig, fault: &str, hosts: impl IntoIterator<Item = usize>) {
    let file = rig.dir.path().join("hosts-to-strike.jsonl");
    fs::write(&file, hosts.into_iter().map(|n| host(n, json!({}))).collect::<String>()).unwrap();
    rig.fault(&[fault, file.to_str().unwrap()]);
}

/// The hosts' names, in the API's order.
fn names(hosts: impl IntoIterator<Item = usize>) -> Value {
    let mut names: Vec<_> = hosts.into_iter().map(|n| format!("h{n}")).collect();
    names.sort();
    json!(names)
}

fn in_stores(stores: Range<usize>) -> impl Iterator<Item = usize> {
    (0..200).filter(move |n| stores.contains(&(n % 10)))
}

#[track_caller]
fn assert_has(answer: &Value, fields: Value) {
    for (field, expected) in fields.as_object().unwrap() {
        assert_eq!(&answer[field], expected, "{field} in {answer}");
    }
}

fn hosts_path(answer: &Value, state: &str) -> String {
    format!("/v1/queries/{}/hosts?state={state}", text(&answer["id"]))
}

fn listed(rig: &Rig, answer: &Value, state: &str) -> Value {
    rig.client().get(&hosts_path(answer, state)).unwrap().success().unwrap().json().unwrap()
}

#[test]
fn a_question_that_fails_on_every_host_is_incomplete_and_not_exact() {
    let rig = Rig::with_inventory(&[]);
    let (code, answer) = rig.ask("no_such_fact == 1");
    assert_eq!(code, 4, "{answer}");
    assert_has(&answer, json!({"status": "incomplete", "exact": false, "error_share": 1.0}));
    assert!(text(&answer["reason"]).contains("failed on 200 of 200"), "{answer}");

    // Half of the hosts lack this fact, and the answer is still verified.
    assert_has(&rig.verified("even"), json!({"count": 100, "exact": true, "error_share": 0.5}));
}

#[test]
fn hosts_that_switch_off_are_counted_apart_and_are_not_silent() {
    let rig = Rig::with_inventory(&[]);
    strike(&rig, "switch-off", 0..60);
    let answer = rig.verified("n == 59 || n == 60");
    assert_has(
        &answer,
        json!({
            "hosts": ["h60"], "exact": true, "complement": 139, "switched_off": 60,
            "silent_share": 0.0, "unheard_count": 0, "unheard_hosts": [], "unheard_stores": [],
        }),
    );
    assert_eq!(listed(&rig, &answer, "unheard")["hosts"], json!([]));
    rig.fault(&["heal"]);
    assert_has(&rig.verified("n == 59 || n == 60"), json!({"count": 2, "switched_off": 0}));
}

#[test]
fn a_host_that_is_unplugged_is_named_as_unheard() {
    let rig = Rig::with_inventory(&[]);
    strike(&rig, "unplug", [3]);
    let answer = rig.verified("n == 13");
    assert_has(
        &answer,
        json!({
            "hosts": ["h13"], "switched_off": 0, "silent_share": 0.005, "unheard_count": 1,
            "unheard_hosts": ["h3"], "unheard_stores": [], "withheld_hosts": [],
        }),
    );
    assert_eq!(listed(&rig, &answer, "unheard"), json!({"hosts": ["h3"], "sampled": false}));

    // By its labels, no other host could match this.
    let (code, answer) = rig.ask("host == 'h3'");
    assert_eq!((code, &answer["interval"]), (3, &json!([0, 1])), "{answer}");
}

#[test]
fn the_first_answer_after_stores_go_offline_names_them_and_saves_all_their_hosts() {
    let rig = Rig::with_inventory(&[]);
    let stores = ["s0", "s1", "s2", "s3", "s4", "s5"];
    rig.fault(&[&["offline"], &stores[..]].concat());
    let (code, answer) = rig.ask("n < 10");
    assert_eq!((code, list(&answer["unheard_hosts"]).len()), (3, 100), "{answer}");
    assert_has(
        &answer,
        json!({
            "count": 4, "interval": [4, 124], "switched_off": 0, "silent_share": 0.6,
            "unheard_count": 120, "unheard_stores": stores,
        }),
    );

    // The saved list does not change after the stores come back, and every querier has it.
    rig.fault(&["heal"]);
    assert_has(&rig.verified("n < 10"), json!({"unheard_count": 0, "unheard_stores": []}));
    for querier in 0..5 {
        let reply = rig.client().get_at(querier, &hosts_path(&answer, "unheard")).unwrap();
        assert_eq!(reply.json::<Value>().unwrap()["hosts"], names(in_stores(0..6)));
    }
    let printed = rig.tallyproof(&["show", text(&answer["id"]), "--hosts", "unheard"]).stdout;
    let printed = String::from_utf8(printed).unwrap();
    assert_eq!(json!(printed.lines().collect::<Vec<_>>()), names(in_stores(0..6)));
}

#[test]
fn a_broken_lan_costs_no_host() {
    let rig = Rig::with_inventory(&["--direct", "0", "--segments-per-store", "1"]);
    rig.fault(&["break-lan", "s0", "s1", "s2", "s3", "s4"]);
    // Relays stop using a LAN that keeps failing, so the first and later sweeps differ.
    for _ in 0..5 {
        assert_has(
            &rig.verified("n < 50"),
            json!({"hosts": names(0..50), "exact": true, "unheard_count": 0, "named_relays": []}),
        );
    }
}

#[test]
fn an_answer_lists_its_hosts_by_state_and_refuses_states_that_it_does_not_keep() {
    let rig = Rig::with_inventory(&[]);
    let answer = rig.verified("n < 150");
    assert_eq!(listed(&rig, &answer, "matched"), json!({"hosts": names(0..150), "sampled": false}));
    for state in ["withheld", "failed", "away", "cut_off"] {
        assert_eq!(listed(&rig, &answer, state)["hosts"], json!([]));
    }

    let unknown = json!({"id": "0".repeat(32)});
    let states = "`matched`, `failed`, `lacking`, `unheard`, `away`, `cut_off`, `switched_off`, \
                  `dormant`, `withheld`";
    for (answer, state, code, reason) in
        [(&answer, "asleep", 400, states), (&unknown, "matched", 404, "no answer")]
    {
        let reply = rig.client().get(&hosts_path(answer, state)).unwrap();
        assert_eq!(reply.status, code, "{state}");
        assert!(text(&reply.json::<Value>().unwrap()["reason"]).contains(reason), "{state}");
    }
    assert_eq!(rig.client_with("guess").get(&hosts_path(&answer, "matched")).unwrap().status, 401);
}
