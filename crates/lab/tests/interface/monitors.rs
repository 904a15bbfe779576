//! Monitors on a lossy fleet, calling a receiver that checks each call with the Standard Webhooks
//! project's own library.

use std::{
    collections::BTreeSet,
    fs,
    io::{BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    ops::Range,
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use http::{HeaderMap, HeaderName};
use jiff::Timestamp;
use serde_json::{Value, json};
use standardwebhooks::Webhook;

use crate::late::{closed, slow_down};
use crate::rig::{Rig, eventually, host, list, text};

pub const SECRET: &str = "whsec_dGhpcyBpcyBvbmx5IGEgdGVzdCwgYW5kIG5vIHNlY3JldA==";

/// A webhook receiver. It records every call, and replies with the given status, or never if there
/// is none.
pub struct Receiver {
    pub url: String,
    state: Arc<Mutex<Received>>,
}

#[derive(Default)]
struct Received {
    status: Option<u16>,
    calls: Vec<(HeaderMap, Vec<u8>)>,
    kept_waiting: Vec<TcpStream>,
}

impl Receiver {
    pub fn start(status: Option<u16>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}/hooks/s3cret", listener.local_addr().unwrap());
        let state = Arc::new(Mutex::new(Received { status, ..Received::default() }));
        let shared = state.clone();
        thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let Some(call) = read_request(&stream) else { continue };
                let mut state = shared.lock().unwrap();
                state.calls.push(call);
                match state.status {
                    Some(status) => {
                        _ = write!(stream, "HTTP/1.1 {status} X\r\ncontent-length: 0\r\n\r\n")
                    }
                    None => state.kept_waiting.push(stream),
                }
            }
        });
        Self { url, state }
    }

    pub fn reply_with(&self, status: u16) {
        self.state.lock().unwrap().status = Some(status);
    }

    /// Each call's ID and body. Every one must be signed with `secret`.
    pub fn calls(&self, secret: &str) -> Vec<(String, Value)> {
        let verified = |(headers, body): &(HeaderMap, Vec<u8>)| {
            Webhook::new(secret).unwrap().verify(body, headers).unwrap();
            (headers["webhook-id"].to_str().unwrap().into(), serde_json::from_slice(body).unwrap())
        };
        self.state.lock().unwrap().calls.iter().map(verified).collect()
    }

    /// The types of the calls, without repeats of an ID. It leaves out `changed`, which comes if a
    /// sweep sees only part of an outbreak.
    pub fn events(&self, secret: &str) -> Vec<String> {
        let mut calls = self.calls(secret);
        calls.dedup();
        let types = calls.iter().map(|(_, body)| text(&body["type"]).replace("monitor.", ""));
        types.filter(|it| it != "changed").collect()
    }
}

fn read_request(stream: &TcpStream) -> Option<(HeaderMap, Vec<u8>)> {
    let (mut reader, mut headers) = (BufReader::new(stream), HeaderMap::new());
    for line in reader.by_ref().lines().map_while(Result::ok).skip(1) {
        let Some((name, value)) = line.split_once(": ") else { break };
        headers.insert(name.parse::<HeaderName>().ok()?, value.parse().ok()?);
    }
    let mut body = vec![0; headers.get("content-length")?.to_str().ok()?.parse().ok()?];
    reader.read_exact(&mut body).ok()?;
    Some((headers, body))
}

pub fn infect(rig: &Rig, hosts: usize) {
    let path = rig.dir.path().join("outbreak.jsonl");
    let line = |n| host(n, json!({ "n": n, "infected": n < hosts }));
    fs::write(&path, (0..200).map(line).collect::<String>()).unwrap();
    rig.fault(&["facts", path.to_str().unwrap()]);
}

pub fn get(rig: &Rig, path: &str) -> Value {
    rig.client().get(path).unwrap().success().unwrap().json().unwrap()
}

pub fn put(rig: &Rig, name: &str, body: Value) -> Value {
    let reply = rig.client().put(&format!("/v1/monitors/{name}"), &body).unwrap();
    reply.success().unwrap().json().unwrap()
}

pub fn await_checks(rig: &Rig, name: &str, more: usize) {
    let path = format!("/v1/monitors/{name}/history?limit=1440");
    let checks = || list(&get(rig, &path)["checks"]).len();
    let enough = checks() + more;
    eventually("the monitor is checked", || checks() >= enough);
}

fn holder(rig: &Rig, role: &str) -> String {
    let mut holder = Value::Null;
    eventually(&format!("there is a {role}"), || {
        holder = get(rig, "/v1/status")[role].take();
        holder.is_string()
    });
    text(&holder).into()
}

/// The sweeper makes the checks, and the ledger's leader calls the webhooks. If they differ, the sweeper
/// dies too, and starts again so that a majority is left.
pub fn kill_leader_and_sweeper(rig: &Rig) {
    let [leader, sweeper] = ["leader", "sweeper"].map(|role| holder(rig, role));
    rig.fault(&["kill", &leader, &sweeper]);
    if sweeper != leader {
        rig.fault(&["start", &sweeper]);
    }
}

#[test]
fn an_outbreak_fires_once_though_two_leaders_die_and_one_is_in_mid_call() {
    let (rig, receiver) = (Rig::with_inventory(&[]), Receiver::start(None));
    infect(&rig, 10);
    let body = json!({ "where": "infected", "every_s": 1, "above": 10, "webhook": receiver.url });
    let secret = text(&put(&rig, "outbreak", body)["secret"]).to_owned();
    await_checks(&rig, "outbreak", 3);
    assert_eq!(receiver.calls(&secret), []);

    // The receiver has the call and has not replied, so the leader dies without knowing whether it
    // was delivered. A sweep may see only part of the outbreak, and 21 is less than twice any part
    // that fires, so no `spread` event is due.
    infect(&rig, 21);
    eventually("the webhook is called", || !receiver.calls(&secret).is_empty());
    kill_leader_and_sweeper(&rig);
    receiver.reply_with(204);
    eventually("the next leader repeats the call", || receiver.calls(&secret).len() > 1);
    eventually("it is accepted", || get(&rig, "/v1/monitors/outbreak")["pending_calls"] == 0);
    await_checks(&rig, "outbreak", 2);
    eventually("no call waits", || get(&rig, "/v1/monitors/outbreak")["pending_calls"] == 0);
    let calls = receiver.calls(&secret);
    assert_eq!(calls[1], calls[0], "the repeat comes before any later event");
    let is_new_match = |call: &(String, Value)| call.1["type"] == "monitor.changed";
    assert!(calls.iter().all(|call| *call == calls[0] || is_new_match(call)), "{calls:?}");

    kill_leader_and_sweeper(&rig);
    await_checks(&rig, "outbreak", 4);
    assert_eq!(receiver.calls(&secret), calls);
    let metrics = String::from_utf8(rig.client().get("/metrics").unwrap().body).unwrap();
    assert!(metrics.contains("tallyproof_monitor_firing{monitor=\"outbreak\"} 1"), "{metrics}");

    let fired = &calls[0].1["data"];
    let answer = get(&rig, &format!("/v1/queries/{}", text(&fired["answer_id"])));
    assert!(fired["count"].as_u64().is_some_and(|count| (11..=21).contains(&count)), "{fired}");
    assert_eq!(answer["matching_receipts"], fired["count"]);
    assert_eq!(answer["asked_by"], "monitor:outbreak");

    infect(&rig, 0);
    eventually("it recovers", || receiver.events(&secret).len() > 1);
    await_checks(&rig, "outbreak", 3);
    assert_eq!(receiver.events(&secret), ["firing", "recovered"]);
    let events = list(&get(&rig, "/v1/monitors/outbreak/history")["events"]).len();
    assert_eq!(list(&get(&rig, "/v1/queries")["answers"]).len(), events, "only events are saved");
}

#[test]
fn matches_that_fail_the_question_or_switch_off_in_numbers_are_no_recovery() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    let path = rig.dir.path().join("matches.jsonl");
    let strike = |fault: &str, facts: Value| {
        fs::write(&path, (0..149).map(|n| host(n, facts.clone())).collect::<String>()).unwrap();
        rig.fault(&[fault, path.to_str().unwrap()]);
    };
    let events = || -> Vec<_> {
        let history = get(&rig, "/v1/monitors/outbreak/history");
        list(&history["events"]).iter().map(|it| it["type"].clone()).collect()
    };
    // One more would be three quarters of the fleet, and make the answers incomplete.
    infect(&rig, 149);
    put(&rig, "outbreak", json!({ "where": "infected", "every_s": 1, "above": 120 }));
    await_checks(&rig, "outbreak", 2);
    // An answer lists only 100 of the earlier matches that are off, which is under the threshold.
    for fault in ["facts", "switch-off"] {
        strike(fault, json!({}));
        await_checks(&rig, "outbreak", 4);
        let check = get(&rig, "/v1/monitors/outbreak")["last_check"].take();
        assert_eq!(json!([check["count"], check["at_most"]]), json!([0, 149]), "{fault}: {check}");
        assert!(!events().contains(&json!("monitor.recovered")), "{fault}");
    }
    rig.fault(&["heal"]);
    infect(&rig, 0);
    eventually("it recovers", || events().contains(&json!("monitor.recovered")));
}

/// Applies a fault that takes an inventory to these hosts.
pub fn strike(rig: &Rig, fault: &str, hosts: Range<usize>, facts: Value) {
    let path = rig.dir.path().join("struck.jsonl");
    fs::write(&path, hosts.map(|n| host(n, facts.clone())).collect::<String>()).unwrap();
    rig.fault(&[fault, path.to_str().unwrap()]);
}

pub fn await_check(rig: &Rig, field: &str, value: u64) {
    eventually("a check sees it", || get(rig, "/v1/monitors/m")["last_check"][field] == value);
}

/// Waits until the monitor is clearing, and names just these hosts. Then checks that it stays so.
pub fn await_awaited(rig: &Rig, hosts: impl IntoIterator<Item = usize>) -> Value {
    let expected = BTreeSet::from_iter(hosts.into_iter().map(|n| format!("h{n}")));
    let is_so = |monitor: &Value| {
        let named = list(&monitor["awaited_hosts"]).iter().map(|it| text(it).to_owned());
        monitor["state"] == "clearing" && BTreeSet::from_iter(named) == expected
    };
    eventually(&format!("it awaits {expected:?}"), || is_so(&get(rig, "/v1/monitors/m")));
    await_checks(rig, "m", 3);
    let monitor = get(rig, "/v1/monitors/m");
    assert!(is_so(&monitor) && monitor["firing_since"].is_string(), "{monitor}");
    assert_eq!(monitor["awaited_count"], expected.len());
    monitor
}

/// The events about the alarm, oldest first, once the monitor has recovered.
pub fn await_recovery(rig: &Rig) -> Vec<Value> {
    eventually("it recovers", || get(rig, "/v1/monitors/m")["state"] == "ok");
    let mut events = list(&get(rig, "/v1/monitors/m/history")["events"]).to_vec();
    events.retain(|it| !["suspect", "stopped", "resumed"].contains(&&text(&it["type"])[8..]));
    events.reverse();
    events
}

pub fn types(events: &[Value]) -> Vec<&str> {
    events.iter().map(|it| &text(&it["type"])[8..]).collect()
}

#[test]
fn an_alarm_awaits_unheard_switched_off_and_failing_hosts_through_a_restart_and_can_fire_again() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    let infected = |hosts, is: bool| strike(&rig, "facts", hosts, json!({ "infected": is }));
    infect(&rig, 1);
    put(&rig, "m", json!({ "where": "infected", "every_s": 1 }));
    await_check(&rig, "count", 1);
    strike(&rig, "unplug", 50..51, json!({}));
    strike(&rig, "switch-off", 60..64, json!({}));
    strike(&rig, "facts", 80..81, json!({}));
    await_check(&rig, "at_most", 7);
    infected(0..1, false);
    let awaited = [50, 60, 61, 62, 63, 80];
    assert_eq!(await_awaited(&rig, awaited)["last_check"]["at_most"], 6);
    let shown = printed(&rig, &["monitor", "show", "m"]);
    assert!(shown.starts_with("CLEARING") && shown.contains("h63"), "{shown}");

    kill_leader_and_sweeper(&rig);
    await_awaited(&rig, awaited);
    for action in ["kill", "start"] {
        rig.fault(&[action, "q1", "q2", "q3", "q4", "q5"]);
    }
    eventually("they are back", || rig.ask("true").1["saved"] == true);
    await_awaited(&rig, awaited);

    infected(80..81, true);
    eventually("it fires again", || get(&rig, "/v1/monitors/m")["state"] == "firing");
    infected(80..81, false);
    await_awaited(&rig, [50, 60, 61, 62, 63]);
    rig.fault(&["heal"]);
    let events = await_recovery(&rig);
    assert_eq!(types(&events), ["firing", "firing", "recovered"]);
    assert_eq!(events[1]["data"]["new_hosts"], json!(["h80"]));
    assert!(text(&events[1]["data"]["text"]).contains("firing again"));
}

#[test]
fn a_match_that_is_late_for_every_check_fires_a_rare_monitor_and_its_late_no_ends_the_alarm() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    infect(&rig, 1);
    slow_down(&rig, &[0, 1]);
    put(&rig, "m", json!({ "where": "infected", "every_s": 604_800 }));
    eventually("it fires", || get(&rig, "/v1/monitors/m")["state"] == "firing");
    let fired = get(&rig, "/v1/monitors/m/history")["events"][0]["data"].take();
    assert_eq!([&fired["count"], &fired["new_hosts"]], [&json!(0), &json!(["h0"])], "{fired}");
    assert_eq!(closed(&rig, &json!({ "id": fired["answer_id"] }), &[0])["matched"], json!(["h0"]));

    put(&rig, "m", json!({ "where": "infected", "every_s": 1 }));
    await_checks(&rig, "m", 3);
    assert_eq!(get(&rig, "/v1/monitors/m")["state"], "firing");
    infect(&rig, 0);
    assert_eq!(types(&await_recovery(&rig)), ["firing", "recovered"]);
}

#[test]
fn an_owner_can_excuse_hosts_that_died_in_an_alarm_and_one_that_comes_back_fires_it_again() {
    let rig = Rig::with_inventory(&["--loss", "0", "--tolerance", "0.1"]);
    let [ann, bob] = ["ann", "bob"].map(|name| {
        rig.client_with(printed(&rig, &["token", "create", name, "--role", "analyst"]).trim())
    });
    let excuse = |body: Value| ann.post("/v1/monitors/m/excuse", &body).unwrap().status;
    infect(&rig, 0);
    put(&rig, "m", json!({ "where": "infected", "every_s": 1, "owner": "ann" }));
    assert_eq!(excuse(json!({ "hosts": ["h50"] })), 409, "no alarm is open");
    infect(&rig, 2);
    await_check(&rig, "count", 2);
    strike(&rig, "unplug", 1..2, json!({}));
    strike(&rig, "unplug", 50..53, json!({}));
    strike(&rig, "facts", 0..1, json!({ "infected": false }));
    await_check(&rig, "count", 0);

    let named = json!({ "hosts": ["h1"] });
    assert_eq!(bob.post("/v1/monitors/m/excuse", &named).unwrap().status, 403);
    assert_eq!([json!({}), json!({ "hosts": ["h50", "h5O"] }), named].map(excuse), [400, 404, 200]);
    await_awaited(&rig, 50..53);
    printed(&rig, &["monitor", "excuse", "m", "h50", "--store", "s1"]);
    kill_leader_and_sweeper(&rig);
    await_awaited(&rig, [52]);
    assert_eq!(excuse(json!({ "stores": ["s2"] })), 200);
    let recovered = await_recovery(&rig).pop().unwrap();
    assert!(text(&recovered["data"]["text"]).contains("not wait for 4"), "{recovered}");
    assert!(printed(&rig, &["audit"]).contains("m: h50, store s1"));

    rig.fault(&["heal"]);
    eventually("it fires again", || get(&rig, "/v1/monitors/m")["state"] == "firing");
    strike(&rig, "unplug", 50..51, json!({}));
    infect(&rig, 0);
    await_awaited(&rig, [50]);
}

#[test]
fn the_page_of_a_host_that_still_matches_says_that_its_monitor_is_clearing() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    infect(&rig, 2);
    put(&rig, "m", json!({ "where": "infected", "every_s": 1, "above": 1 }));
    await_check(&rig, "count", 2);
    strike(&rig, "facts", 80..81, json!({}));
    strike(&rig, "facts", 1..2, json!({ "infected": false }));
    await_awaited(&rig, [80]);
    assert_eq!(get(&rig, "/v1/hosts/h0/matches")["monitors"][0]["state"], "clearing");
    let shown = printed(&rig, &["host", "show", "h0"]);
    assert!(shown.contains("clearing") && !shown.contains("firing"), "{shown}");
}

#[test]
fn a_no_is_remembered_until_the_question_changes_and_none_is_needed_from_out_of_scope() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    let set = |question: &str| put(&rig, "m", json!({ "where": question, "every_s": 1 }));
    infect(&rig, 1);
    set("infected && store != 's9' && host != 'h8'");
    await_check(&rig, "count", 1);
    strike(&rig, "switch-off", 8..10, json!({}));
    strike(&rig, "facts", 80..81, json!({}));
    await_check(&rig, "at_most", 2);
    strike(&rig, "facts", 0..1, json!({ "infected": false }));
    await_awaited(&rig, [80]);
    strike(&rig, "switch-off", 20..22, json!({}));
    await_check(&rig, "at_most", 3);
    await_awaited(&rig, [80]);

    set("infected && store != 's9'");
    await_awaited(&rig, [8, 20, 21, 80]);
    rig.fault(&["heal"]);
    await_awaited(&rig, [80]);
    strike(&rig, "switch-off", 30..32, json!({}));
    await_check(&rig, "at_most", 3);
    strike(&rig, "facts", 80..81, json!({ "infected": false }));
    assert_eq!(types(&await_recovery(&rig)), ["firing", "recovered"]);
}

#[test]
fn a_twentieth_that_was_away_before_the_alarm_is_excused_and_a_host_that_goes_later_is_not() {
    let rig = Rig::with_inventory(&["--check-in-s", "10"]);
    infect(&rig, 0);
    rig.verified("infected");
    strike(&rig, "unplug", 100..110, json!({}));
    eventually("they are away", || rig.ask("infected").1["away"] == 10);
    put(&rig, "m", json!({ "where": "infected", "every_s": 1 }));
    let outbreak = || {
        strike(&rig, "facts", 0..1, json!({ "infected": true }));
        eventually("it fires", || get(&rig, "/v1/monitors/m")["state"] == "firing");
    };
    let cure = || strike(&rig, "facts", 0..1, json!({ "infected": false }));
    outbreak();
    cure();
    let events = await_recovery(&rig);
    assert!(text(&events[1]["data"]["text"]).contains("did not wait for 10 away"), "{events:?}");

    outbreak();
    strike(&rig, "unplug", 50..51, json!({}));
    eventually("one more is away", || rig.ask("infected").1["away"] == 11);
    cure();
    await_awaited(&rig, [50]);
    eventually("all have expired", || {
        rig.tallyproof(&["host", "expire", "--unseen-for", "30s"]);
        rig.ask("infected").1["dormant"] == 11
    });
    assert_eq!(await_awaited(&rig, [50])["last_check"]["excused"], 10);
    assert!(rig.tallyproof(&["host", "revoke", "h50"]).status.success());
    assert_eq!(types(&await_recovery(&rig)), ["firing", "recovered", "firing", "recovered"]);
}

#[test]
fn a_webhook_hears_of_each_host_that_starts_to_match_and_not_of_one_that_comes_back() {
    let (rig, receiver) = (Rig::with_inventory(&["--loss", "0"]), Receiver::start(Some(200)));
    infect(&rig, 9);
    eventually("the facts are read", || rig.ask("infected").1["count"] == 9);
    let body =
        json!({ "where": "infected", "every_s": 1, "webhook": receiver.url, "secret": SECRET });
    put(&rig, "m", body);
    await_check(&rig, "count", 9);
    strike(&rig, "switch-off", 0..1, json!({}));
    await_check(&rig, "unconfirmed", 1);
    rig.fault(&["heal"]);
    await_check(&rig, "count", 9);
    strike(&rig, "facts", 4..9, json!({ "infected": false }));
    strike(&rig, "facts", 70..72, json!({ "infected": true }));
    await_check(&rig, "count", 6);
    await_checks(&rig, "m", 3);
    eventually("no call waits", || get(&rig, "/v1/monitors/m")["pending_calls"] == 0);
    let mut calls = receiver.calls(SECRET);
    calls.dedup();
    let changed = calls.iter().map(|it| &it.1).filter(|it| it["type"] == "monitor.changed");
    let mut hosts = Vec::from_iter(changed.flat_map(|it| list(&it["data"]["hosts"])).map(text));
    hosts.sort();
    assert_eq!(hosts, ["h70", "h71"]);
}

pub fn printed(rig: &Rig, words: &[&str]) -> String {
    String::from_utf8(rig.tallyproof(words).stdout).unwrap()
}

#[test]
fn a_monitor_does_not_recover_while_its_question_fails_on_many_hosts() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    infect(&rig, 5);
    put(&rig, "m", json!({ "where": "infected", "every_s": 1 }));
    await_check(&rig, "count", 5);
    strike(&rig, "facts", 80..200, json!({}));
    strike(&rig, "facts", 0..5, json!({ "infected": false }));
    await_checks(&rig, "m", 4);
    let monitor = get(&rig, "/v1/monitors/m");
    assert!(monitor["firing_since"].is_string(), "{monitor}");
    await_check(&rig, "at_most", 120);

    // Even a few hosts that fail have not said no.
    strike(&rig, "facts", 80..195, json!({ "infected": false }));
    await_awaited(&rig, 195..200);
    strike(&rig, "facts", 195..200, json!({ "infected": false }));
    eventually("it recovers", || get(&rig, "/v1/monitors/m")["firing_since"].is_null());
}

#[test]
fn matches_that_go_silent_in_turn_fire_a_monitor_and_reach_its_next_webhook() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    let [first, second] = [Some(200); 2].map(Receiver::start);
    let set = |to: &Receiver| {
        let mut body = json!({ "where": "infected", "every_s": 1, "above": 100 });
        (body["webhook"], body["secret"]) = (json!(to.url), json!(SECRET));
        put(&rig, "m", body)
    };
    infect(&rig, 0);
    set(&first);
    for wave in [0..60, 60..120] {
        strike(&rig, "facts", wave.clone(), json!({ "infected": true }));
        await_check(&rig, "count", 60);
        strike(&rig, "switch-off", wave.clone(), json!({}));
        await_check(&rig, "unconfirmed", wave.end as u64);
    }
    assert!(get(&rig, "/v1/monitors/m")["firing_since"].is_string());
    let shown = printed(&rig, &["monitor", "show", "m"]);
    assert!(shown.contains("and 20 more"), "{shown}");

    eventually("the call is accepted", || get(&rig, "/v1/monitors/m")["pending_calls"] == 0);
    set(&second);
    await_checks(&rig, "m", 3);
    let alarm = |(_, call): &(String, Value)| call["type"] == "monitor.firing";
    eventually("the new webhook is told", || second.calls(SECRET).iter().any(alarm));
    let (_, call) = second.calls(SECRET).into_iter().find(alarm).unwrap();
    assert!(text(&call["data"]["text"]).contains("0 hosts match and 120 more did"), "{call}");
}

#[test]
fn a_firing_monitor_tells_its_new_webhook_once() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    for receiver in [Some(200); 2].map(Receiver::start) {
        // The second edit leaves the webhook where it is.
        for above in [0, 1] {
            let mut body = json!({ "where": "n < 5", "every_s": 1, "above": above });
            (body["webhook"], body["secret"]) = (json!(receiver.url), json!(SECRET));
            put(&rig, "m", body);
            await_checks(&rig, "m", 3);
            eventually("no call waits", || get(&rig, "/v1/monitors/m")["pending_calls"] == 0);
            assert_eq!(receiver.events(SECRET).iter().filter(|it| *it == "firing").count(), 1);
        }
    }
}

#[test]
fn a_monitor_that_gets_no_answers_tells_each_new_webhook_once() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    let mut body = json!({ "where": "misspelt", "every_s": 1 });
    put(&rig, "m", body.clone());
    await_checks(&rig, "m", 3);
    for receiver in [Some(200); 2].map(Receiver::start) {
        (body["webhook"], body["secret"]) = (json!(receiver.url), json!(SECRET));
        put(&rig, "m", body.clone());
        eventually("the webhook is called", || !receiver.events(SECRET).is_empty());
        await_checks(&rig, "m", 3);
        eventually("no call waits", || get(&rig, "/v1/monitors/m")["pending_calls"] == 0);
        assert_eq!(receiver.events(SECRET), ["stopped"]);
    }
}

#[test]
fn an_alarm_that_cannot_be_ended_reaches_the_first_webhook() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    let mut body = json!({ "where": "infected", "every_s": 1 });
    infect(&rig, 5);
    put(&rig, "m", body.clone());
    await_check(&rig, "count", 5);
    strike(&rig, "facts", 80..200, json!({}));
    strike(&rig, "facts", 0..5, json!({ "infected": false }));
    await_check(&rig, "count", 0);
    await_checks(&rig, "m", 2);

    let receiver = Receiver::start(Some(200));
    (body["webhook"], body["secret"]) = (json!(receiver.url), json!(SECRET));
    put(&rig, "m", body);
    eventually("the webhook is told", || receiver.events(SECRET).contains(&"firing".into()));
}

#[test]
fn a_webhook_hears_that_a_monitor_has_stopped_although_an_earlier_call_was_given_up() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    let [failing, working] = [Some(500), Some(200)].map(Receiver::start);
    let without = json!({ "where": "misspelt", "every_s": 1 });
    let set = |to: &Receiver| {
        let mut body = without.clone();
        (body["webhook"], body["secret"]) = (json!(to.url), json!(SECRET));
        put(&rig, "m", body);
        eventually("the webhook is called", || to.events(SECRET) == ["stopped"]);
    };
    set(&failing);
    put(&rig, "m", without.clone());
    eventually("no call waits", || get(&rig, "/v1/monitors/m")["pending_calls"] == 0);
    set(&working);
}

#[test]
fn a_monitor_that_is_not_being_checked_says_so_wherever_it_is_shown() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    put(&rig, "m", json!({ "where": "n < 1", "every_s": 1, "above": 5 }));
    eventually("it is ok", || printed(&rig, &["monitor", "list"]).contains(" ok "));
    rig.fault(&["kill", "q3", "q4", "q5"]);
    rig.say_others_are_down(&["q1"]);
    eventually("it has stopped", || get(&rig, "/v1/monitors/m")["health"] == "stopped");
    assert!(printed(&rig, &["monitor", "list"]).contains("not being checked"));
    assert!(printed(&rig, &["monitor", "show", "m"]).starts_with("NOT BEING CHECKED"));
    let metrics = String::from_utf8(rig.client().get("/metrics").unwrap().body).unwrap();
    assert!(metrics.contains("tallyproof_monitor_healthy{monitor=\"m\"} 0"), "{metrics}");

    rig.fault(&["start", "q3", "q4", "q5"]);
    eventually("it is ok again", || printed(&rig, &["monitor", "list"]).contains(" ok "));
}

#[test]
fn a_webhook_hears_when_answers_turn_suspect_and_when_too_few_queriers_are_left() {
    let (rig, receiver) = (Rig::with_inventory(&[]), Receiver::start(Some(200)));
    let body = json!({ "where": "n < 0", "every_s": 1, "webhook": receiver.url, "secret": SECRET });
    put(&rig, "quiet", body);
    let await_events = |expected: &[&str]| {
        eventually("the webhook is called", || receiver.events(SECRET).len() >= expected.len());
        assert_eq!(receiver.events(SECRET), expected);
    };
    rig.fault(&["offline", "s1", "s2", "s3"]);
    await_events(&["suspect"]);
    rig.fault(&["heal"]);
    await_events(&["suspect", "resumed"]);

    // A leader that is killed before it has noted a delivery leaves that call to be repeated.
    let earlier = BTreeSet::from_iter(receiver.calls(SECRET).into_iter().map(|(id, _)| id));
    let later = || receiver.calls(SECRET).into_iter().filter(|(id, _)| !earlier.contains(id));
    rig.fault(&["kill", "q1", "q2", "q3"]);
    eventually("both that are left call", || later().count() >= 2);
    rig.fault(&["start", "q1", "q2", "q3"]);
    eventually("both call again", || later().count() >= 4);
    let mut calls: Vec<_> = later().map(|(id, body)| (id, body["type"].clone())).collect();
    calls.dedup();
    let types: Vec<_> = calls.iter().map(|(_, kind)| kind).collect();
    assert_eq!(types, ["monitor.stopped", "monitor.resumed"]);
}

#[test]
fn dead_slow_and_failing_webhooks_say_so_and_hold_up_nothing_else() {
    let rig = Rig::with_inventory(&[]);
    let [slow, failing, good] = [None, Some(500), Some(200)].map(Receiver::start);
    let set = |name: &str, url: &str, format: &str| {
        let (question, secret) = ("n < 5 && n > -1", SECRET);
        put(
            &rig,
            name,
            json!({ "where": question, "webhook": url, "format": format, "secret": secret }),
        )
    };
    (0..8).for_each(|n| drop(set(&format!("a-slow-{n}"), &slow.url, "json")));
    set("dead", "http://127.0.0.1:1/", "json");
    set("failing", &failing.url, "json");
    eventually("the slow calls are open", || slow.calls(SECRET).len() >= 8);
    set("good", &good.url, "slack");
    eventually("the good webhook is called", || !good.calls(SECRET).is_empty());
    let message = &good.calls(SECRET)[0].1;
    assert!(text(&message["text"]).starts_with("good is firing: "), "{message}");
    assert!(text(&message["text"]).contains("`n &lt; 5 &amp;&amp; n &gt; -1`"), "{message}");
    rig.verified("n < 5");

    let errors = [
        ("a-slow-0", "the webhook did not reply within"),
        ("dead", "the webhook refused the connection"),
        ("failing", "the webhook replied with HTTP status 500"),
    ];
    for (name, error) in errors {
        let tested = rig.tallyproof(&["monitor", "test", name]);
        assert!(String::from_utf8_lossy(&tested.stderr).contains(error), "{tested:?}");
        let shown = || rig.tallyproof(&["monitor", "show", name]).stdout;
        eventually("the error is shown", || String::from_utf8_lossy(&shown()).contains(error));
    }

    failing.reply_with(200);
    let mended = Receiver::start(Some(200));
    set("dead", &mended.url, "json");
    for name in ["failing", "dead"] {
        let history = || get(&rig, &format!("/v1/monitors/{name}/history"));
        eventually("it is delivered", || {
            history()["events"][0]["delivery"]["state"] == "delivered"
        });
    }
    assert_eq!(mended.events(SECRET), ["firing"]);
}

#[test]
fn only_an_admin_sets_sees_or_changes_a_webhook() {
    let rig = Rig::with_inventory(&[]);
    let token = rig.tallyproof(&["token", "create", "ann", "--role", "analyst"]).stdout;
    let (admin, ann) = (rig.client(), rig.client_with(&String::from_utf8(token).unwrap()));
    let plain = json!({ "where": "n < 0" });
    let hooked = json!({ "where": "n < 0", "webhook": "https://ann:pw@127.0.0.1:1/s3cret" });
    let status = |reply: anyhow::Result<tallyproof_api::client::Reply>| reply.unwrap().status;

    assert_eq!(status(ann.put("/v1/monitors/m", &hooked)), 403);
    assert_eq!(status(ann.put("/v1/monitors/m", &plain)), 200);
    let secret = put(&rig, "m", hooked.clone())["secret"].take();
    assert_eq!(put(&rig, "m", hooked)["secret"], secret);
    assert_eq!(status(ann.put("/v1/monitors/m", &plain)), 403);
    assert_eq!(status(ann.delete("/v1/monitors/m")), 403);
    assert_eq!(status(ann.post("/v1/monitors/m/test", &json!({}))), 403);
    for reply in [ann.get("/v1/monitors"), ann.get("/v1/monitors/m"), admin.get("/v1/audit")] {
        let body = String::from_utf8(reply.unwrap().body).unwrap();
        assert!(body.contains("https://127.0.0.1:1"), "{body}");
        assert!(!["s3cret", "pw@", "whsec_"].iter().any(|it| body.contains(it)), "{body}");
    }

    for (field, value) in [
        ("where", json!("n <")),
        ("every_s", json!(0)),
        ("above", json!(-1)),
        ("webhook", json!("file:///etc/passwd")),
        ("secret", json!("whsec_c2hvcnQ=")),
        ("webhok", json!("https://127.0.0.1:1")),
    ] {
        let mut body = plain.clone();
        body[field] = value;
        assert_eq!(status(admin.put("/v1/monitors/bad", &body)), 400, "{body}");
    }
    assert!(rig.tallyproof(&["monitor", "delete", "m"]).status.success());
    assert_eq!(status(admin.get("/v1/monitors/m/history")), 404);
    let audit = get(&rig, "/v1/audit");
    let actions: Vec<_> = list(&audit["entries"]).iter().map(|it| &it["action"]).collect();
    assert_eq!(actions[..4], ["monitor.delete", "monitor.set", "monitor.set", "monitor.set"]);
}

/// Each answer seeks the silent stores for longer than the period. A starved leader may notice that
/// late, so it is enough that one of a few monitors asks early.
#[test]
fn a_frequent_monitor_confirms_that_stores_are_silent_without_waiting_for_its_first_answer() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    let is_early = |round| {
        let name = format!("m{round}");
        rig.fault(&["heal"]);
        eventually("every host is counted", || rig.ask("true").1["count"] == 200);
        put(&rig, &name, json!({ "where": "n < 0", "every_s": 1 }));
        await_checks(&rig, &name, 2);
        rig.fault(&["offline", "s1", "s2"]);
        eventually("it says so", || {
            let history = get(&rig, &format!("/v1/monitors/{name}/history"));
            history["events"][0]["type"] == "monitor.suspect"
        });
        let history = get(&rig, &format!("/v1/monitors/{name}/history"));
        let suspect = list(&history["checks"]).iter().filter(|it| it["status"] == "suspect");
        let mut began =
            Vec::from_iter(suspect.map(|it| text(&it["at"]).parse::<Timestamp>().unwrap()));
        began.sort();
        began[1].duration_since(began[0]).as_millis() < 2300
    };
    assert!((0..3).any(is_early));
}

/// Analysts' sweeps of a fleet that is half dark hold up the first question until the second joins it.
#[test]
fn no_answer_confirms_itself_when_both_questions_of_a_monitor_wait_for_one_sweep() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    infect(&rig, 0);
    (0..10).for_each(|_| _ = rig.ask("true"));
    put(&rig, "m", json!({ "where": "infected", "every_s": 4 }));
    await_checks(&rig, "m", 3);
    thread::sleep(Duration::from_secs(2));
    // The first check then fires and the second says `suspect`, so both answers are saved.
    infect(&rig, 200);
    rig.fault(&["offline", "s1", "s2", "s3", "s4", "s5", "s6"]);
    let until_due = 4000 - Timestamp::now().as_millisecond() as u64 % 4000;
    thread::sleep(Duration::from_millis(until_due.saturating_sub(330)));
    thread::scope(|scope| {
        // Two sweeps keep the fleet busy, and more questions wait than fit into the next.
        for words in [0, 0, 20, 20, 20, 20] {
            let name =
                String::from_iter((0..words).map(|_| format!("{:x}", rand::random::<u128>())));
            let client = rig.client();
            scope.spawn(move || client.ask_at(0, &format!("host != '{name}'"), None).ok());
            thread::sleep(Duration::from_millis(50));
        }
    });
    eventually("it says so", || {
        let events = get(&rig, "/v1/monitors/m/history")["events"].take();
        types(list(&events)).iter().any(|it| ["suspect", "stopped"].contains(it))
    });
    let history = get(&rig, "/v1/monitors/m/history");
    let saved = list(&history["checks"]).iter().filter_map(|it| it["answer_id"].as_str());
    // Answers from one query differ only in the first byte of their IDs.
    let queries = Vec::from_iter(saved.map(|id| &id[2..]));
    assert!(queries.windows(2).all(|it| it[0] != it[1]), "{history}");
}
