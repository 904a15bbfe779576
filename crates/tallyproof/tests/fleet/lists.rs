//! Lists on real agents: from a file to the hosts, and through restarts and restores.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_api::client::Client;

use crate::rig::{Rig, eventually};

const QUESTION: &str = "peers.exists(p, p in lists.c2)";

fn publish(client: &Client, name: &str, entries: &[&str]) -> (u16, Value) {
    let reply = client
        .put(&format!("/v1/lists/{name}"), &json!({"kind": "addresses", "entries": entries}))
        .unwrap();
    (reply.status, reply.json().unwrap())
}

/// Until every host has the list, none that matches may say no.
#[track_caller]
fn await_matches(rig: &Rig, expression: &str, version: u32, hosts: &[&str]) -> Value {
    let mut answer = Value::Null;
    eventually("every host answers from the list", || {
        answer = rig.ask(expression).1;
        let Some(most) = answer["interval"][1].as_u64() else { return false };
        assert!(most >= hosts.len() as u64 && answer["lists"][0]["version"] == version, "{answer}");
        assert!(answer["lacking_count"].is_null() || answer["status"] != "verified", "{answer}");
        answer["certain"] == true && answer["saved"] == true
    });
    assert_eq!(answer["hosts"], json!(hosts));
    answer
}

#[test]
fn an_advisory_leads_to_its_hosts_and_says_which_entry_each_has() {
    let rig = Rig::start(3, 3, 3);
    rig.set_facts("h0", json!({"peers": ["203.0.113.9", "192.0.2.7"], "names": []}));
    rig.set_facts("h1", json!({"peers": ["192.0.2.8"], "names": ["www.xn--bcher-kva.example"]}));
    rig.set_facts("h2", json!({"peers": ["192.0.2.70"], "names": ["notbücher.example"]}));
    let file = rig.path("advisory.csv");
    let publish = |text| {
        fs::write(&file, text).unwrap();
        rig.run(&["list", "publish", "aa27", "--from", file.to_str().unwrap()])
    };
    let said = publish(
        "type,value\nip,203.0.113[.]0/24\nip,192.0.2.7:443\nurl,hxxp://Bücher[.]example/a\n",
    );
    assert!(
        said.contains("lists.aa27_addresses: version 1, 2 addresses")
            && said.contains("lists.aa27_domains"),
        "{said}"
    );
    let question =
        "peers.exists(p, p in lists.aa27_addresses) || names.exists(n, n in lists.aa27_domains)";
    let answer = await_matches(&rig, question, 1, &["h0", "h1"]);
    assert!(answer["scanned"][0].as_str().unwrap().contains("is version 1, with 2 addresses"));
    eventually("both matches sign", || {
        let shown =
            String::from_utf8(rig.command(&["ask", question, "--hits"]).output().unwrap().stdout)
                .unwrap();
        shown.contains("h0  192.0.2.7, 203.0.113.0/24")
            && shown.contains("h1  xn--bcher-kva.example")
    });
    assert!(rig.run(&["host", "why", "h0", question]).contains("`203.0.113.0/24`"));

    // A feed's lists keep their names, and only new entries make a version.
    assert!(
        publish("192.0.2.7\n203.0.113.0/24\n")
            .contains("aa27_addresses: version 1, 2 addresses, as before")
    );
    assert!(publish("192.0.2.64/26\n").contains("aa27_addresses: version 2"));
    await_matches(&rig, question, 2, &["h1", "h2"]);
    assert_eq!(rig.run(&["list", "show", "aa27_addresses", "--entries"]).trim(), "192.0.2.64/26");
    assert!(rig.run(&["list", "list"]).contains("1 domain"));
    assert!(rig.refusal(&["ask", "x in lists.aa27"]).contains("did you mean `aa27_addresses`"));
    assert!(
        rig.ask("sha256 in lists.aa27_domains").1["warnings"].to_string().contains("holds domains")
    );

    assert_eq!(rig.run(&["list", "withdraw", "aa27"]).lines().count(), 2);
    assert!(rig.refusal(&["ask", question]).contains("withdrew the list `aa27_addresses`"));
    let audit = rig.get("/v1/audit").to_string();
    assert!(
        audit.contains("aa27_addresses (version 2, 1 address") && audit.contains("list.withdraw")
    );
}

#[test]
fn after_a_restore_no_host_answers_from_the_entries_that_a_version_had_before() {
    let mut rig = Rig::start(3, 1, 1);
    rig.set_facts("h0", json!({"peers": ["192.0.2.7"]}));
    assert_eq!(publish(&rig.client, "c2", &["192.0.2.7"]).0, 201);
    crate::restore::ledger(&rig, "backup");
    assert_eq!(publish(&rig.client, "c2", &["192.0.2.8"]).0, 201);
    await_matches(&rig, QUESTION, 2, &[]);
    crate::restore::restore(&mut rig);
    await_matches(&rig, QUESTION, 1, &["h0"]);
    assert_eq!(publish(&rig.client, "c2", &["192.0.2.0/24"]).1["version"], 2);
    await_matches(&rig, QUESTION, 2, &["h0"]);
    rig.stop("h0", Signal::KILL);
    rig.launch("h0");
    await_matches(&rig, QUESTION, 2, &["h0"]);
}

#[test]
fn a_refused_change_loses_nothing_and_an_analyst_cannot_silence_anothers_monitor() {
    let rig = Rig::start(3, 1, 1);
    let [ann, bob, reader] = [("ann", "analyst"), ("bob", "analyst"), ("rob", "reader")]
        .map(|(name, role)| rig.client_for(name, &["--role", role]));
    eventually("the tokens are known", || publish(&reader, "c2", &["::1"]).0 == 403);
    assert_eq!(publish(&ann, "c2", &["192.0.2.1"]).0, 201);
    assert_eq!(publish(&bob, "c2", &["192.0.2.2"]).1["publisher"], "bob");
    rig.run(&["monitor", "set", "feed", QUESTION, "--every", "1h"]);
    assert_eq!(publish(&bob, "c2", &["192.0.2.3"]).0, 403);
    assert_eq!(bob.delete("/v1/lists/c2").unwrap().status, 403);
    assert_eq!(publish(&ann, "c2", &["192.0.2.4"]).0, 201);
    assert!(
        rig.refusal(&["monitor", "set", "typo", "x in lists.c3", "--every", "1h"])
            .contains("no list is named")
    );

    let (status, refusal) = publish(&ann, "c2", &["192.0.2.5", "192.0.2.256"]);
    assert!(
        status == 400 && refusal["reason"].as_str().unwrap().starts_with("entry 2, "),
        "{refusal}"
    );
    assert_eq!(publish(&ann, "c2", &[]).0, 400);
    assert_eq!(
        ann.put("/v1/lists/c2", &json!({"kind": "text", "entries": ["a"]})).unwrap().status,
        409
    );
    // Hosts keep one copy of lists that have the same entries.
    assert_eq!(publish(&bob, "twin", &["192.0.2.4"]).0, 201);
    assert_eq!(bob.delete("/v1/lists/twin").unwrap().status, 204);
    assert_eq!(reader.get("/v1/lists/twin").unwrap().status, 404);
    let kept: Value = reader.get("/v1/lists/c2?entries=9").unwrap().json().unwrap();
    assert_eq!(json!([kept["version"], kept["entries"]]), json!([3, ["192.0.2.4"]]));
    assert_eq!(publish(&bob, "twin", &["192.0.2.4"]).1["version"], 2);
}

#[test]
fn a_message_in_any_words_replaces_no_list() {
    let rig = Rig::start(3, 3, 1);
    let file = rig.path("feed.txt");
    let is_published = |text| {
        fs::write(&file, text).unwrap();
        let mut command = rig.command(&["list", "publish", "c2", "--from", file.to_str().unwrap()]);
        command.output().unwrap().status.success()
    };
    assert!(is_published("203.0.113.7\n203.0.113.9\n203.0.113.11\n"));
    for message in [
        "Wir sind gleich wieder da.\nIhre Adresse: 198.51.100.9",
        r#"{"notice": "moved", "url": "https://feeds.example.com/v2"}"#,
    ] {
        assert!(!is_published(message), "{message}");
    }
    assert!(rig.run(&["list", "list"]).contains("3 addresses"));
    assert!(is_published("It now calls only 203.0.113.7 and 203.0.113.9."));
    assert!(is_published("198.51.100.9\n"));
}

#[test]
fn an_advisorys_monitor_asks_about_a_kind_that_its_publisher_adds_and_nobody_else_may() {
    let rig = Rig::start(3, 1, 1);
    let [ann, bob] = ["ann", "bob"].map(|it| rig.client_for(it, &["--role", "analyst"]));
    assert_eq!(publish(&ann, "aa27", &["192.0.2.7"]).0, 201);
    let question = rig.get("/v1/lists/aa27")["where"].take();
    rig.run(&["monitor", "set", "m", question.as_str().unwrap(), "--every", "1s", "--since", "1m"]);

    let list = json!({"kind": "domains", "entries": ["evil.example"]});
    let revision = json!({"lists": [{"name": "aa27_domains", "list": list}]});
    let statuses = [bob, ann].map(|it| it.put("/v1/lists/aa27/family", &revision).unwrap().status);
    assert_eq!(statuses, [403, 201]);
    assert!(rig.run(&["monitor", "show", "m"]).contains("d.name in lists.aa27_domains"));
    // These hosts have no recorder, so the question is made to match anyway.
    rig.run(&[
        "monitor",
        "set",
        "m",
        &format!("true || {}", question.as_str().unwrap()),
        "--every",
        "1s",
        "--since",
        "1m",
    ]);
    eventually("it fires on an answer to the wider question", || {
        let events = rig.get("/v1/monitors/m/history")["events"].take();
        let firing = events.as_array().unwrap().iter().find(|it| it["type"] == "monitor.firing");
        let Some(id) = firing.and_then(|it| it["data"]["answer_id"].as_str()) else { return false };
        assert_eq!(rig.get(&format!("/v1/queries/{id}"))["lists"][1]["name"], "aa27_domains");
        true
    });
}

#[test]
fn a_search_for_a_sha256_in_a_list_that_has_none_is_refused() {
    let rig = Rig::start(3, 1, 1);
    let (md5, sha256) = ("1".repeat(32), "2".repeat(64));
    for (name, entries) in [("old", vec![&md5]), ("both", vec![&md5, &sha256])] {
        let list = json!({"kind": "hashes", "entries": entries});
        assert_eq!(rig.client.put(&format!("/v1/lists/{name}"), &list).unwrap().status, 201);
    }
    let search = |list| format!("processes.exists(p, p.sha256 in lists.{list})");
    assert!(rig.refusal(&["ask", &search("old")]).contains("has no SHA-256"));
    for question in [search("both"), search("old") + " || 4444 in ports"] {
        eventually("it is asked, with a warning", || {
            rig.ask(&question).1["warnings"].to_string().contains("cannot equal 1 of")
        });
    }
}
