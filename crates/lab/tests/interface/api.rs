use std::{fs, net::UdpSocket};

use serde_json::{Value, json};

use crate::rig::{Rig, list, text};

#[test]
fn an_answer_is_right_reads_back_everywhere_and_verifies_offline() {
    let rig = Rig::with_inventory(&["--duplicate", "0.1"]);
    let client = rig.client();
    let reply = client.ask_at(0, "n < 3 && region == 'west'", None).unwrap();
    let answer: Value = reply.json().unwrap();
    assert_eq!((&answer["status"], &answer["saved"]), (&json!("verified"), &json!(true)));
    assert_eq!((&answer["count"], &answer["exact"]), (&json!(3), &json!(true)));
    let mut hosts: Vec<_> = list(&answer["hosts"]).iter().map(text).collect();
    hosts.sort_unstable();
    assert_eq!((hosts, &answer["registered"]), (vec!["h0", "h1", "h2"], &json!(200)));

    let path = format!("/v1/queries/{}", text(&answer["id"]));
    for querier in 0..5 {
        assert_eq!(client.get_at(querier, &path).unwrap().body, reply.body);
    }
    let absent = format!("/v1/queries/{}", "0".repeat(text(&answer["id"]).len()));
    assert_eq!(client.get_at(3, &absent).unwrap().status, 404);

    fs::write(rig.dir.path().join("fleet.json"), client.get("/v1/fleet").unwrap().body).unwrap();
    let verify = |evidence: &Value| {
        fs::write(rig.dir.path().join("evidence.json"), format!("{evidence:#}")).unwrap();
        rig.tallyproof(&["verify", "evidence.json", "--fleet", "fleet.json"]).status.code()
    };
    let mut evidence: Value =
        client.get_at(4, &format!("{path}/evidence")).unwrap().json().unwrap();
    assert_eq!(verify(&evidence), Some(0));
    evidence["witnesses"][0]["signature"] = evidence["witnesses"][1]["signature"].clone();
    assert_eq!(verify(&evidence), Some(1));
}

#[test]
fn a_repeated_key_gives_the_saved_answer_at_any_querier() {
    let rig = Rig::with_inventory(&[]);
    let client = rig.client();
    let first = client.ask_at(0, "n == 1", Some("key")).unwrap();
    assert_eq!(client.ask_at(3, "n == 1", Some("key")).unwrap().body, first.body);
    let other = client.ask_at(1, "n == 2", Some("key")).unwrap();
    assert!((400..500).contains(&other.status));
    assert_eq!(other.json::<Value>().unwrap()["status"], "refused");
}

#[test]
fn bad_input_is_refused_and_harms_nothing() {
    let rig = Rig::with_inventory(&[]);
    let (code, refusal) = rig.ask("n <");
    assert_eq!((code, &refusal["status"]), (5, &json!("refused")));
    assert!(text(&refusal["reason"]).contains("column"), "{refusal}");
    assert_eq!(rig.client_with("guess").ask_at(0, "true", None).unwrap().status, 401);

    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for relay in list(&rig.manifest()["relays"]) {
        for length in [0, 1, 40, 1200, 9000, 65_000] {
            let garbage: Vec<u8> = (0..length).map(|_| rand::random()).collect();
            socket.send_to(&garbage, text(&relay["address"])).unwrap();
        }
    }
    let answer = rig.verified("even && n < 20");
    assert_eq!(answer["count"], 10);
    assert!(answer["error_share"].as_f64() > Some(0.0), "{answer}");
    assert!(list(&rig.manifest()["relays"]).iter().all(|relay| relay["state"] == "running"));
}
