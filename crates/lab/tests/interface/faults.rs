use std::{fs, thread, time::Duration};

use serde_json::{Value, json};

use crate::rig::{Rig, eventually, host, is_alive, list, state, text};

#[test]
fn a_fault_is_in_force_when_the_command_returns() {
    let rig = Rig::with_inventory(&[]);
    let pid = |role: &str| rig.manifest()[role][0]["pid"].as_u64().unwrap();
    for role in ["queriers", "relays"] {
        let (name, first) = (rig.manifest()[role][0]["name"].clone(), pid(role));
        rig.fault(&["pause", text(&name)]);
        assert_eq!(state(first).as_deref(), Some("T"));
        rig.fault(&["resume", text(&name)]);
        assert_ne!(state(first).as_deref(), Some("T"));
        rig.fault(&["kill", text(&name)]);
        assert!(!is_alive(first));
        rig.fault(&["start", text(&name)]);
        assert!(pid(role) != first && is_alive(pid(role)));
    }

    let unknown = rig.try_fault(&["kill", "q1", "q9"]);
    assert!(!unknown.status.success() && String::from_utf8_lossy(&unknown.stderr).contains("q9"));
    assert!(is_alive(pid("queriers")));
}

#[test]
fn an_answer_reflects_new_facts_and_offline_stores() {
    let rig = Rig::with_inventory(&[]);
    assert_eq!(rig.verified("n == 1000")["count"], 0);
    let file = rig.dir.path().join("new.jsonl");
    fs::write(&file, host(7, json!({"n": 1000})) + &host(8, json!({"n": 1000}))).unwrap();
    rig.fault(&["facts", file.to_str().unwrap()]);
    assert_eq!(rig.verified("n == 1000")["count"], 2);

    rig.fault(&["offline", "s5", "s6", "s7"]);
    let (code, answer) = rig.ask("n == 1000");
    assert_eq!((code, &answer["hosts"]), (3, &json!(["h8"])), "{answer}");
    rig.fault(&["heal"]);
    assert_eq!(rig.verified("n == 1000")["count"], 2);
}

#[test]
fn a_forger_is_named_even_after_a_restart_and_heal_lets_it_back() {
    let rig = Rig::with_inventory(&[]);
    let relays = rig.manifest()["stores"][0]["relays"].clone();
    let [forger, second, third] = [0, 1, 2].map(|path| text(&relays[path]));
    rig.fault(&["kill", forger]);
    rig.fault(&["corrupt", "forge", forger]);
    rig.fault(&["start", forger]);
    eventually("the forger is named", || {
        let answer = rig.verified("n < 50");
        assert_eq!(answer["count"], 50);
        list(&answer["named_relays"]).iter().any(|it| it["relay"] == forger && it["proven"] == true)
    });

    rig.fault(&["heal"]);
    rig.fault(&["kill", second, third]);
    let answer = rig.ask("store == 's0'").1;
    assert!(answer["count"].as_u64() > Some(15), "{answer}");
    assert!(list(&answer["named_relays"]).iter().all(|named| named["proven"] == false), "{answer}");
}

#[test]
fn isolation_cuts_the_ledger_too_and_outlasts_a_restart() {
    let rig = Rig::with_inventory(&[]);
    let client = rig.client();
    rig.fault(&["isolate", "q1", "q2"]);
    rig.fault(&["kill", "q1"]);
    rig.fault(&["start", "q1"]);
    eventually("the other three have a leader", || {
        client.get_at(2, "/readyz").unwrap().status == 200
    });
    let mut saved = Value::Null;
    eventually("they save an answer", || {
        saved = client.ask_at(2, "n < 5", None).unwrap().json().unwrap();
        saved["saved"] == true
    });
    let path = format!("/v1/queries/{}", text(&saved["id"]));
    for querier in [0, 1] {
        assert_eq!(client.get_at(querier, &path).unwrap().status, 503);
    }
    let alone: Value = client.ask_at(1, "n < 5", None).unwrap().json().unwrap();
    assert!(alone["status"] != "verified" && alone["saved"] != true, "{alone}");

    rig.fault(&["heal"]);
    eventually("q1 has the answer", || client.get_at(0, &path).unwrap().status == 200);
}

#[test]
fn with_two_queriers_up_there_is_a_count_only_on_an_operators_word_and_it_is_incomplete() {
    let rig = Rig::with_inventory(&[]);
    rig.fault(&["kill", "q1", "q2", "q3"]);
    eventually("the refusal names the cause", || {
        let (code, refusal) = rig.ask("n < 5");
        assert_eq!(code, 5, "{refusal}");
        refusal["code"] == "no_majority"
    });
    rig.say_others_are_down(&["q4", "q5"]);
    let (code, answer) = rig.ask("n < 5");
    assert_eq!(
        (code, &answer["count"], &answer["saved"]),
        (4, &json!(5), &json!(false)),
        "{answer}"
    );
}

#[test]
fn a_querier_that_cannot_check_a_key_refuses_it_instead_of_giving_a_new_answer() {
    let rig = Rig::with_inventory(&[]);
    let client = rig.client();
    let ask = |querier, key| client.ask_at(querier, "n < 5", Some(key)).unwrap();
    let save = |key| {
        eventually("it is saved", || ask(2, key).json::<Value>().unwrap()["saved"] == true);
        ask(2, key).body
    };
    let known = save("known");
    eventually("q1 has it", || {
        client.get_at(0, "/v1/status").unwrap().json::<Value>().unwrap()["saved_answers"] == 1
    });
    rig.fault(&["isolate", "q1"]);
    rig.fault(&["cut", "q2", "q3", "q4", "q5"]);
    ["q3", "q4", "q5"].iter().for_each(|other| rig.fault(&["cut", other, "q2"]));
    let missed = save("missed");
    rig.say_others_are_down(&["q1", "q2"]);

    assert_eq!(ask(0, "known").body, known);
    for (querier, key) in [(0, "missed"), (1, "missed"), (1, "new")] {
        let reply = ask(querier, key);
        let refusal: Value = reply.json().unwrap();
        assert_eq!((reply.status, &refusal["status"]), (503, &json!("refused")), "{refusal}");
        assert!(text(&refusal["reason"]).contains("ask another querier"));
    }
    let unkeyed: Value = client.ask_at(1, "n < 5", None).unwrap().json().unwrap();
    assert_eq!((&unkeyed["count"], &unkeyed["saved"]), (&json!(5), &json!(false)), "{unkeyed}");
    // `ask` tries q1 and q2 first, and must fail over.
    rig.verified("n < 5");

    rig.fault(&["heal"]);
    eventually("q2 gives the saved one", || ask(1, "missed").body == missed);
}

#[test]
fn when_no_querier_can_check_a_key_ask_counts_without_one_and_says_that_it_is_not_saved() {
    let rig = Rig::with_inventory(&[]);
    rig.fault(&["pause", "q1", "q2", "q3"]);
    rig.say_others_are_down(&["q4", "q5"]);
    assert_eq!(rig.client().ask_at(3, "n < 5", Some("k")).unwrap().status, 503);
    let output = rig.tallyproof(&["ask", "n < 5", "--json"]);
    let answer: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((output.status.code(), &answer["count"]), (Some(4), &json!(5)), "{answer}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("NOT SAVED"));
}

#[test]
fn a_querier_that_is_cut_off_and_full_says_503_and_never_429() {
    let rig = Rig::with_inventory(&[]);
    let client = &rig.client();
    rig.fault(&["isolate", "q1"]);
    // Those with no key are more than one token may have in flight. The others take no place.
    let flood = || -> Vec<_> {
        thread::scope(|scope| {
            let ask = |n: usize| {
                let key = n.is_multiple_of(4).then(|| format!("k{n}"));
                scope.spawn(move || client.ask_at(0, "n < 5", key.as_deref()).unwrap().status)
            };
            (0..640)
                .map(ask)
                .collect::<Vec<_>>()
                .into_iter()
                .map(|ask| ask.join().unwrap())
                .collect()
        })
    };
    let codes = flood();
    assert!(codes.iter().all(|code| *code == 503), "{codes:?}");

    // Now it takes questions. It is isolated, so each runs until it times out.
    rig.say_others_are_down(&["q1"]);
    let codes = flood();
    assert!(codes.iter().all(|code| [200, 503].contains(code)), "{codes:?}");
    let unkeyed = Vec::from_iter(codes.chunks(4).flat_map(|it| &it[1..]).copied());
    assert!(unkeyed.contains(&200), "it took no question");
    assert!(unkeyed.contains(&503), "it was never full");
}

#[test]
fn a_client_whose_querier_freezes_too_late_to_fail_over_still_hears_from_another() {
    let rig = Rig::with_inventory(&[]);
    let client = rig.client();
    // With every store offline, a query runs until it times out.
    rig.fault(&["offline", "s0", "s1", "s2", "s3", "s4", "s5", "s6", "s7", "s8", "s9"]);
    let asking = thread::spawn(move || client.ask("true"));
    thread::sleep(Duration::from_millis(3600));
    rig.fault(&["pause", "q1"]);
    let reply: Value = asking.join().unwrap().unwrap().json().unwrap();
    assert!(reply["reason"].is_string(), "{reply}");
}
