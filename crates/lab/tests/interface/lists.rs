//! Lists that change on a lossy fleet, while questions are asked and nodes fail.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::{fs, thread};

use serde_json::{Value, json};
use tallyproof_api::client::Client;

use crate::rig::{Rig, eventually, host, list, text};

const QUESTION: &str = "connections.exists(c, c.remote_address in lists.feed)";
const HOSTS: u64 = 200;

fn start() -> Rig {
    let rig = Rig::with_inventory(&[]);
    let path = rig.dir.path().join("connections.jsonl");
    let line =
        |n| host(n as usize, json!({"n": n, "connections": [{"remote_address": address(n)}]}));
    fs::write(&path, (0..HOSTS).map(line).collect::<String>()).unwrap();
    rig.fault(&["facts", path.to_str().unwrap()]);
    rig
}

fn address(n: u64) -> String {
    format!("192.0.2.{n}")
}

fn name(n: u64) -> String {
    text(&serde_json::from_str::<Value>(&host(n as usize, json!({}))).unwrap()["host"]).into()
}

/// Only host `n` has touched this list. Returns its version.
fn publish(client: &Client, list: &str, n: u64) -> u64 {
    let others = (0..2000).map(|it| format!("10.{n}.{}.{}", it / 200, it % 200));
    let body = json!({"kind": "addresses", "entries": Vec::from_iter(others.chain([address(n)]))});
    let mut version = None;
    eventually("the list is saved", || {
        let reply = client.put(&format!("/v1/lists/{list}"), &body).ok();
        assert!(reply.as_ref().is_none_or(|it| [200, 201, 503].contains(&it.status)));
        version = reply.and_then(|it| it.json::<Value>().unwrap()["version"].as_u64());
        version.is_some()
    });
    version.unwrap()
}

#[test]
fn no_host_says_no_from_another_version_while_nodes_fail_and_relays_drop() {
    let (rig, confirmed, settled) = (start(), AtomicU64::new(1), AtomicU64::new(0));
    assert_eq!(publish(&rig.client(), "feed", 1), 1);
    let manifest = rig.manifest();
    let relays = Vec::from_iter(list(&manifest["stores"][0]["relays"]).iter().map(text));
    let check_one = |querier| {
        let (client, oldest) = (rig.client(), confirmed.load(SeqCst));
        let answer: Value = client.ask_at(querier, QUESTION, None).ok()?.json().unwrap();
        let version = answer["lists"][0]["version"].as_u64()?;
        assert!(list(&answer["hosts"]).iter().all(|it| *it == name(version)), "{answer}");
        assert!(answer["interval"][1].as_u64() >= Some(1), "{answer}");
        let lacking = answer["lacking_count"].as_u64().unwrap_or(0);
        assert!(lacking * 50 <= HOSTS || answer["status"] != "verified", "{answer}");
        assert!(
            version >= oldest || answer["warnings"].to_string().contains("newest version"),
            "{answer}"
        );
        let states = ["matched", "failed", "unheard"].map(|state| {
            let path = format!("/v1/queries/{}/hosts?state={state}", text(&answer["id"]));
            let hosts: Value = client.get(&path).ok()?.success().ok()?.json().ok()?;
            Some(list(&hosts["hosts"]).contains(&name(version).into()))
        });
        assert_ne!(states, [Some(false); 3], "the match said no: {answer}");
        (answer["status"] == "verified" && answer["count"] == 1)
            .then(|| settled.fetch_max(version, SeqCst))
    };
    thread::scope(|scope| {
        let faults = scope.spawn(|| {
            let drop = [&["corrupt", "drop"], &relays[1..]].concat();
            let steps =
                [&["kill", "q1"][..], &drop, &["kill", "q2"], &["start", "q1", "q2"], &["heal"]];
            for (version, fault) in (2..).zip(steps) {
                rig.fault(fault);
                assert_eq!(publish(&rig.client(), "feed", version), version);
                confirmed.store(version, SeqCst);
                eventually("the version is in use", || settled.load(SeqCst) == version);
            }
        });
        while !faults.is_finished() {
            thread::scope(|scope| {
                (0..5).for_each(|querier| _ = scope.spawn(move || check_one(querier)))
            });
        }
    });
}

#[test]
fn relays_that_withhold_or_alter_a_list_leave_answers_incomplete_until_the_store_has_it() {
    let rig = start();
    let (manifest, client) = (rig.manifest(), rig.client());
    for (n, fault) in [(3, &["starve"][..]), (4, &["starve", "--alter"])] {
        let store = &serde_json::from_str::<Value>(&host(n, json!({}))).unwrap()["store"];
        let store = list(&manifest["stores"]).iter().find(|it| it["name"] == *store).unwrap();
        rig.fault(&Vec::from_iter(
            fault.iter().copied().chain(list(&store["relays"]).iter().map(text)),
        ));
        // Hosts fetch a short list from the queriers at once.
        let others = (0..100_000_u32).map(|it| std::net::Ipv4Addr::from(it * 20_011).to_string());
        let body = json!({"kind": "addresses", "entries": Vec::from_iter(others.chain([address(n as u64)]))});
        client.until_done(|it| it.put("/v1/lists/feed", &body)).unwrap();
        let mut was_lacking = false;
        eventually("the store gets it without its relays", || {
            let (code, answer) = rig.ask(QUESTION);
            let is_unheard = || list(&answer["unheard_hosts"]).contains(&name(n as u64).into());
            assert!(
                answer["status"] != "verified"
                    || answer["count"] == 1
                    || is_unheard()
                    || is_one_of_few(&answer),
                "{answer}"
            );
            was_lacking |= code == 4 && answer["lacking_count"].is_u64();
            code == 0 && answer["count"] == 1
        });
        assert!(was_lacking);
    }
}

/// Whether the last few hosts of a store are still fetching the list, and the interval allows for them.
fn is_one_of_few(answer: &Value) -> bool {
    let lacking = answer["lacking_count"].as_u64();
    lacking.is_some_and(|it| it * 50 <= HOSTS) && answer["interval"][1].as_u64() >= lacking
}

#[test]
fn publishers_that_race_each_get_a_version_and_a_monitor_follows_the_newest() {
    let rig = start();
    let versions = thread::scope(|scope| {
        let race = |n: u64| {
            let client = rig.client();
            client.prefer(n as usize);
            scope.spawn(move || publish(&client, "feed", HOSTS + n))
        };
        BTreeSet::from_iter(
            Vec::from_iter((0..10).map(race)).into_iter().map(|it| it.join().unwrap()),
        )
    });
    assert_eq!(versions.len(), 10);
    let (client, path) = (rig.client(), "/v1/monitors/feed");
    client
        .put(path, &json!({"where": QUESTION, "every_s": 1, "above": 0}))
        .unwrap()
        .success()
        .unwrap();
    let monitor = || client.get(path).unwrap().json::<Value>().unwrap();
    eventually("it finds no match", || monitor()["last_check"]["count"] == 0);
    publish(&client, "feed", 7);
    eventually("it fires", || monitor()["firing_since"].is_string());
    client.delete("/v1/lists/feed").unwrap().success().unwrap();
    eventually("it stops", || monitor()["health"] == "stopped");
    assert!(monitor()["firing_since"].is_string());
}
