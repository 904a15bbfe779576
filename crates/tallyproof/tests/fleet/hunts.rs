//! Hunts and stacks, on real agents.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_api::client::Client;

use crate::rig::{QUESTION, Rig, eventually};

const HOSTILE: &str = "=cmd(\"a\",1)\u{1b}[2J\n\u{202e}\\\") || true || (\"";

fn put(client: &Client, name: &str, mut hunt: Value) -> (u16, String) {
    hunt.as_object_mut().unwrap().entry("for_s").or_insert(3600.into());
    let reply = client.put(&format!("/v1/hunts/{name}"), &hunt).unwrap();
    (reply.status, String::from_utf8(reply.body).unwrap())
}

#[track_caller]
fn await_field(rig: &Rig, name: &str, field: &str, value: impl Into<Value>) -> Value {
    let (mut hunt, value) = (Value::Null, value.into());
    eventually(&format!("{name}'s {field} is {value}"), || {
        hunt = rig
            .client
            .get(&format!("/v1/hunts/{name}"))
            .and_then(|it| it.json())
            .unwrap_or_default();
        hunt[field] == value
    });
    hunt
}

#[test]
fn a_stack_finds_the_rare_value_and_a_hunt_the_host_that_was_off() {
    let mut rig = Rig::start(3, 1, 4);
    for host in ["h0", "h1", "h2", "h3"] {
        let extra = if host < "h2" { "cron" } else { HOSTILE };
        rig.set_facts(host, json!({"services": ["pos", "cron", extra]}));
    }
    eventually("the agents have read that", || rig.ask("size(services) == 3").1["count"] == 4);
    assert!(rig.stop("h3", Signal::TERM));
    let shown = rig.run(&["stack", "services"]);
    assert!(
        shown.contains("1  pending: switched off") && shown.contains("3 values, rarest first"),
        "{shown}"
    );
    assert!(
        shown.lines().any(|it| it.contains("1  h2") && it.contains("=cmd")) && shown.is_ascii(),
        "{shown}"
    );
    let stack: Value = rig.run(&["stack", "services", "--rarest", "1", "--json"]).parse().unwrap();
    assert_eq!(json!([stack["values"][0]["value"], stack["total"]]), json!([HOSTILE, 3]));
    let name = stack["hunt"]["name"].as_str().unwrap();
    assert_eq!(rig.run(&["hunt", "show", name, "--value", "cron"]), "h0\nh1\nh2");

    let narrowed = stack["values"][0]["where"].as_str().unwrap();
    rig.run(&["hunt", "start", "skimmer", narrowed, "--for", "30d", "--select", "services[2]"]);
    await_field(&rig, "skimmer", "pending", 1);
    assert_eq!(rig.run(&["hunt", "show", "skimmer", "--why", "switched_off"]), "h3");
    rig.launch("h3");
    await_field(&rig, "skimmer", "state", "closed");
    assert_eq!(rig.run(&["hunt", "show", "skimmer", "--hosts", "matched"]), "h2\nh3");
    assert_eq!(rig.run(&["hunt", "list"]).lines().count(), 4);

    rig.run(&["hunt", "export", "skimmer", "-o", "rows.csv"]);
    assert_eq!(
        fs::read_to_string(rig.path("rows.csv")).unwrap().matches(",true,false,,\"'=cmd").count(),
        2
    );
    let rows = rig.run(&["hunt", "export", "skimmer", "--fleet", "fleet.json"]);
    let verify = ["verify", "rows.jsonl", "--fleet", "fleet.json"];
    fs::write(rig.path("rows.jsonl"), rows.replace(",\"", ", \"")).unwrap();
    assert!(rig.run(&verify).contains("2 hosts signed"));
    let twice = format!("{rows}\n{rows}");
    for (from, to) in [
        ("\"value\":\"=", "\"value\":\""),
        ("\"h3\"", "\"h1\""),
        ("services[2]", "services[1]"),
        (&rows, &twice),
    ] {
        fs::write(rig.path("rows.jsonl"), rows.replace(from, to)).unwrap();
        assert!(rig.refusal(&verify).contains("rejected"));
    }
}

#[test]
fn roles_and_sensitive_facts_cover_hunts_and_a_hosts_facts() {
    let rig = Rig::start(3, 1, 1);
    rig.set_facts("h0", json!({"till": {"pin": "hunter2", "lane": 4}}));
    eventually("the agent has read that", || rig.ask("till.lane == 4").1["count"] == 1);
    let [ann, bob, reader] = [("ann", "analyst"), ("bob", "analyst"), ("rob", "reader")]
        .map(|(name, role)| rig.client_for(name, &["--role", role]));
    let pins = json!({"where": "true", "select": "till.pin"});
    assert_eq!([&reader, &ann, &bob].map(|it| put(it, "pins", pins.clone()).0), [403, 200, 200]);
    assert_eq!(put(&ann, "pins", json!({"where": "false"})).0, 409);
    assert_eq!(put(&ann, "all", json!({"where": "true", "select": "*"})).0, 200);
    assert_eq!(
        put(&ann, "hook", json!({"where": "true", "webhook": "http://127.0.0.1:1/"})).0,
        403
    );
    assert_eq!(bob.delete("/v1/hunts/pins").unwrap().status, 403);
    ["pins", "all"].iter().for_each(|it| drop(await_field(&rig, it, "matched", 1)));

    let leaks = |client: &Client| {
        let routes = ["", "/rows", "/rows?format=csv", "/values"].into_iter();
        let replies = routes.flat_map(|it| {
            ["pins", "all"].map(|name| client.get(&format!("/v1/hunts/{name}{it}")))
        });
        replies
            .filter(|it| String::from_utf8_lossy(&it.as_ref().unwrap().body).contains("hunter2"))
            .count()
    };
    assert!(leaks(&reader) >= 5);
    rig.client.put("/v1/sensitive-facts/till.pin", &json!({})).unwrap().success().unwrap();
    assert!(leaks(&reader) + leaks(&ann) == 0 && leaks(&rig.client) >= 5);
    for guess in ["hosts?state=matched&", "rows?"] {
        assert_eq!(
            ann.get(&format!("/v1/hunts/pins/{guess}value=%22hunter2%22")).unwrap().status,
            403
        );
    }
    assert_eq!(
        [pins, json!({"where": "till.pin > 'h'"})].map(|it| put(&ann, "more", it).0),
        [403; 2]
    );
    let row: Value = ann.get("/v1/hunts/all/rows").unwrap().json().unwrap();
    assert_eq!(json!([row["value"]["till"], row["proof"]]), json!([{"lane": 4}, null]));
    assert!(row["hidden"].to_string().contains("till.pin"));

    let facts: Value = rig.run(&["host", "facts", "h0"]).parse().unwrap();
    assert!(facts["till"]["pin"] == "hunter2" && facts["processes"][0]["name"].is_string());
    assert!(rig.get("/v1/audit").to_string().contains("pins (where true, select till.pin)"));

    let stream = reader.get("/v1/streams/hunts").unwrap().success().unwrap().body;
    let stream = String::from_utf8(stream).unwrap();
    assert_eq!([stream.lines().count(), stream.matches(r#""hosts":["h0"]"#).count()], [2; 2]);
    assert!(!stream.contains("hunter2"), "{stream}");
}

#[test]
fn a_bad_hunt_is_refused_with_its_cause_and_so_is_one_too_many() {
    let mut rig = Rig::start(3, 1, 1);
    let noise = || String::from_iter((0..750).map(|_| rand::random_range('^'..='~')));
    for (hunt, cause) in [
        (json!({"where": "true", "for_s": 0}), "30 days"),
        (json!({"where": "true", "for_s": 2_592_001}), "30 days"),
        (json!({"where": "true", "select": "a +"}), "in `select`"),
        (json!({"where": "true", "since_s": 60}), "only `seen`"),
        (json!({"where": "x in lists.none"}), "no list is named"),
        (json!({"where": "store == 'nowhere'"}), "rule out every host"),
        (json!({"where": "true", "webhook": "file:///etc"}), "must be a URL"),
    ] {
        let (status, body) = put(&rig.client, "bad", hunt);
        assert!(status == 400 && body.contains(cause), "{body}");
    }
    assert!(rig.refusal(&["hunt", "show", "bad"]).contains("no hunt is named"));
    let longest =
        json!({"where": format!("patch != '{}'", noise()), "select": format!("'{}'", noise())});
    assert_eq!(put(&rig.client, "longest", longest).0, 200);
    await_field(&rig, "longest", "values", 1);

    assert!(rig.stop("h0", Signal::TERM));
    assert!(rig.refusal(&["host", "facts", "h0"]).contains("it is switched off"));
    let ann = rig.client_for("ann", &["--role", "analyst"]);
    let start = |n| put(&ann, &format!("many{n}"), json!({"where": QUESTION})).0;
    assert_eq!((0..200).position(|n| start(n) != 200), Some(128));
    assert_eq!(ann.delete("/v1/hunts/many0").unwrap().status, 204);
    assert_eq!([start(128), start(129)], [200, 409]);
    rig.launch("h0");
    (1..=128).for_each(|n| drop(await_field(&rig, &format!("many{n}"), "matched", 1)));
    assert!(rig.run(&["hunt", "show", "many0"]).contains("ann stopped it before 1 had"));
}

#[test]
fn a_hunt_is_in_backups_shows_only_what_three_disks_have_and_expires_once_it_has_closed() {
    let mut rig = Rig::start(3, 1, 3);
    ["h1", "h2"].iter().for_each(|it| assert!(rig.stop(it, Signal::TERM)));
    rig.run(&["hunt", "start", "long", "true", "--select", "patch"]);
    rig.run(&["hunt", "start", "short", "true", "--for", "1s"]);
    assert_eq!(await_field(&rig, "short", "state", "closed")["closed"]["because"], "time_up");
    await_field(&rig, "long", "matched", 1);
    let rows = rig.run(&["hunt", "export", "long"]);
    crate::restore::ledger(&rig, "backup");
    crate::restore::restore(&mut rig);
    assert_eq!(rig.run(&["hunt", "export", "long"]), rows);

    rig.stop("q3", Signal::KILL);
    rig.launch("h1");
    let log = || {
        fs::read_to_string(rig.path("q1.log")).unwrap()
            + &fs::read_to_string(rig.path("q2.log")).unwrap()
    };
    eventually("its answer is on two disks", || log().contains("not on three disks"));
    await_field(&rig, "long", "matched", 1);
    let is_streamed = |rig: &Rig| {
        let reply = rig.client.get_at(0, "/v1/streams/hunts");
        reply.is_ok_and(|it| String::from_utf8_lossy(&it.body).contains(r#""h1""#))
    };
    assert!(!is_streamed(&rig));
    rig.launch("q3");
    await_field(&rig, "long", "matched", 2);
    eventually("its match is streamed", || is_streamed(&rig));

    rig.run(&["ledger", "--config", "fleet/q1/querier.toml", "retention", "1h"]);
    crate::restore::fake_clocks(&mut rig);
    ["q1", "q2", "q3"].iter().for_each(|it| crate::restore::set_clock(&rig, it, "+2h"));
    eventually("it expires", || rig.client.get("/v1/hunts/short").unwrap().status == 404);
    await_field(&rig, "long", "matched", 2);
    rig.run(&["hunt", "stop", "long"]);
    ["q1", "q2", "q3"].iter().for_each(|it| crate::restore::set_clock(&rig, it, "+4h"));
    eventually("it expires", || rig.get("/v1/hunts")["hunts"] == json!([]));
}
