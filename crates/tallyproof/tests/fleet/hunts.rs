//! Hunts and stacks, on real agents.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_api::client::Client;

use crate::restore::{QUERIERS, fake_clocks, ledger, restart_from_backup, set_clock};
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
    rig.run(&[
        "hunt",
        "start",
        "skimmer",
        narrowed,
        "--for",
        "30d",
        "--select",
        "services[2]",
        "--settle",
        "1s",
    ]);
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
    // A hunt that has closed cannot be started again.
    rig.signal("h0", Signal::STOP);
    assert_eq!([&reader, &ann, &bob].map(|it| put(it, "pins", pins.clone()).0), [403, 200, 200]);
    rig.signal("h0", Signal::CONT);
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
    assert_eq!((0..120).position(|n| start(n) != 200), None);
    let start = &start;
    let raced = std::thread::scope(|scope| {
        let name = |n| format!("raced{n}");
        let ann = &ann;
        let all = Vec::from_iter((0..24).map(|n| {
            scope.spawn(move || {
                ann.put(
                    &format!("/v1/hunts/{}", name(n)),
                    &json!({"where": QUESTION, "for_s": 3600}),
                )
            })
        }));
        all.into_iter().for_each(|it| drop(it.join().unwrap()));
        (0..24)
            .filter(|&n| ann.delete(&format!("/v1/hunts/{}", name(n))).unwrap().status == 204)
            .count()
    });
    assert!((1..=8).contains(&raced), "{raced}");
    assert_eq!((120..200).find(|&n| start(n) != 200), Some(128));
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
    ledger(&rig, "backup");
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
    fake_clocks(&mut rig);
    ["q1", "q2", "q3"].iter().for_each(|it| set_clock(&rig, it, "+2h"));
    eventually("it expires", || rig.client.get("/v1/hunts/short").unwrap().status == 404);
    await_field(&rig, "long", "matched", 2);
    rig.run(&["hunt", "stop", "long"]);
    ["q1", "q2", "q3"].iter().for_each(|it| set_clock(&rig, it, "+4h"));
    eventually("it expires", || rig.get("/v1/hunts")["hunts"] == json!([]));
}

#[test]
fn a_skimmer_that_starts_after_its_till_has_said_no_is_found() {
    let mut rig = Rig::start(3, 1, 2);
    ["h0", "h1"].iter().for_each(|it| rig.set_facts(it, json!({"skimmer": false})));
    ["h0", "h1"].iter().for_each(|it| assert!(rig.stop(it, Signal::TERM)));
    rig.run(&["hunt", "start", "usual", "skimmer"]);
    rig.run(&["hunt", "start", "hasty", "skimmer && host == 'h0'"]);
    rig.run(&["hunt", "start", "patient", "skimmer && host == 'h0'", "--settle", "1h"]);
    rig.run(&["hunt", "start", "short", "skimmer && host == 'h1'", "--settle", "5s"]);
    // Hosts' returns are dated to the second.
    std::thread::sleep(std::time::Duration::from_millis(1100));
    rig.launch("h0");
    await_field(&rig, "usual", "not_matched", 1);
    assert_eq!(await_field(&rig, "hasty", "unsure", 1)["state"], "open");
    rig.run(&["hunt", "stop", "hasty"]);
    eventually("it settles", || rig.run(&["hunt", "show", "patient", "--why", "settling"]) == "h0");
    rig.set_facts("h0", json!({"skimmer": true}));
    assert_eq!(await_field(&rig, "usual", "matched", 1)["not_matched"], 0);
    assert_eq!(await_field(&rig, "patient", "state", "closed")["matched"], 1);

    rig.launch("h1");
    let short = await_field(&rig, "short", "state", "closed");
    assert_eq!(json!([short["not_matched"], short["warnings"]]), json!([1, []]));

    rig.run(&["hunt", "start", "later", "skimmer && host == 'h1'"]);
    await_field(&rig, "later", "unsure", 1);
    rig.run(&["hunt", "stop", "later"]);
    for hunt in ["hasty", "later"].map(|it| await_field(&rig, it, "state", "closed")) {
        assert!(hunt["unsure"] == 1 && hunt["warnings"].to_string().contains("just started"));
    }
}

#[test]
fn a_hunt_until_no_lists_the_hosts_that_are_left_to_fix_whichever_querier_leads() {
    let mut rig = Rig::start(5, 1, 3);
    ["h0", "h1", "h2"].iter().for_each(|it| rig.set_facts(it, json!({"old": true, "jar": it})));
    eventually("the agents have read that", || rig.ask("old").1["count"] == 3);
    rig.run(&["hunt", "start", "patch", "old", "--select", "jar", "--until-no", "--settle", "1s"]);
    assert_eq!(await_field(&rig, "patch", "matched", 3)["state"], "open");
    rig.set_facts("h0", json!({"old": false}));
    let hunt = await_field(&rig, "patch", "cleared", 1);
    let today = hunt["days"].as_array().unwrap().last().unwrap();
    assert_eq!(json!([today["matched"], hunt["not_matched"], hunt["values"]]), json!([2, 1, 2]));
    assert_eq!(rig.run(&["hunt", "show", "patch", "--hosts", "cleared"]), "h0");
    let states = json!({"h0": "cleared", "h1": "matched", "h2": "matched"});
    assert_eq!(verified_rows(&rig, "patch"), states);

    let leader =
        format!("q{}", rig.get("/v1/status")["leader"].to_string().trim_matches(['"', 'q']));
    rig.stop(&leader, Signal::KILL);
    rig.set_facts("h1", json!({"old": false}));
    await_field(&rig, "patch", "cleared", 2);
    assert!(rig.run(&["hunt", "show", "patch"]).contains("2 cleared"));
    rig.run(&["host", "revoke", "h2"]);
    rig.run(&["stack", "1"]);
    assert_eq!(rig.run(&["hunt", "show", "patch", "--hosts", "matched"]), "h2");
    assert!(rig.refusal(&["hunt", "excuse", "patch", "h0"]).contains("no match"));
    rig.run(&["hunt", "excuse", "patch", "h2"]);
    let hunt = await_field(&rig, "patch", "state", "closed");
    assert_eq!(json!([hunt["matched"], hunt["not_matched"], hunt["failed"]]), json!([0, 2, 1]));
    assert_eq!(json!([hunt["cleared"], hunt["ever_matched"]]), json!([2, 3]));
    assert_eq!(
        verified_rows(&rig, "patch"),
        json!({"h0": "cleared", "h1": "cleared", "h2": "failed"})
    );
}

/// The state of each row's host. Every row must be signed.
fn verified_rows(rig: &Rig, name: &str) -> Value {
    let rows = rig.run(&["hunt", "export", name, "--fleet", "fleet.json"]);
    fs::write(rig.path("rows.jsonl"), &rows).unwrap();
    assert!(!rig.run(&["verify", "rows.jsonl", "--fleet", "fleet.json"]).contains("not signed"));
    let rows = rows.lines().map(|it| it.parse::<Value>().unwrap());
    Value::from_iter(rows.map(|it| (it["host"].as_str().unwrap().to_owned(), it["state"].clone())))
}

#[test]
fn a_match_that_is_moved_out_of_the_scope_counts_until_it_is_excused() {
    let mut rig = Rig::start(3, 1, 1);
    let names = [("named", format!("host == 'h0' && {QUESTION}")), ("all", QUESTION.into())];
    for (name, question) in names {
        rig.run(&["hunt", "start", name, &question, "--until-no", "--settle", "1s"]);
        await_field(&rig, name, "matched", 1);
    }
    assert!(rig.stop("h0", Signal::TERM));
    rig.run(&["enrol", "agent", "--move", "--host", "lane", "--store", "s0", "--dir", "h0"]);
    rig.set_facts("h0", json!({"patch": "none"}));
    rig.launch("h0");
    await_field(&rig, "all", "cleared", 1);
    assert_eq!(rig.run(&["hunt", "show", "named", "--hosts", "matched"]), "h0");
    rig.run(&["hunt", "excuse", "named", "h0"]);
    assert_eq!(await_field(&rig, "named", "state", "closed")["failed"], 1);
}

#[test]
fn a_hunt_until_no_follows_its_lists_a_renamed_match_and_a_new_host() {
    let mut rig = Rig::start(3, 1, 2);
    let publish = |rig: &Rig, entries: &[&str]| {
        let list = json!({"kind": "text", "entries": entries});
        rig.client.put("/v1/lists/bad", &list).unwrap().success().unwrap();
    };
    ["h0", "h1"].iter().for_each(|it| rig.set_facts(it, json!({"jar": it})));
    eventually("the agents have read that", || rig.ask("jar == host").1["count"] == 2);
    publish(&rig, &["h0"]);
    rig.run(&[
        "hunt",
        "start",
        "fix",
        "jar in lists.bad",
        "--select",
        "{'jar': jar}",
        "--until-no",
        "--settle",
        "1s",
    ]);
    await_field(&rig, "fix", "not_matched", 1);
    await_field(&rig, "fix", "matched", 1);
    publish(&rig, &["h0", "h1"]);
    assert_eq!(await_field(&rig, "fix", "matched", 2)["lists"][0]["version"], 2);

    assert!(rig.stop("h0", Signal::TERM));
    rig.run(&["enrol", "agent", "--move", "--host", "lane", "--store", "s0", "--dir", "h0"]);
    rig.run(&["enrol", "agent", "--host", "new", "--store", "s0", "--dir", "new"]);
    await_field(&rig, "fix", "pending", 1);
    assert_eq!(rig.run(&["hunt", "show", "fix", "--hosts", "matched"]), "h1\nlane");
    rig.set_facts("h0", json!({"jar": "fixed"}));
    rig.launch("h0");
    await_field(&rig, "fix", "cleared", 1);
    assert_eq!(verified_rows(&rig, "fix"), json!({"h0": "cleared", "h1": "matched"}));
    rig.run(&["report", "--hunt", "fix", "--output", "report.html"]);
    assert!(rig.run(&["verify", "report.html"]).starts_with("Valid report: 1 hunt"));

    let rows = fs::read_to_string(rig.path("rows.jsonl")).unwrap();
    fs::write(rig.path("rows.jsonl"), rows.replace(r#"{"jar":"#, r#"{"jar":"x","jar":"#)).unwrap();
    assert!(
        rig.refusal(&["verify", "rows.jsonl", "--fleet", "fleet.json"]).contains("a key twice")
    );
}

#[test]
fn a_cleared_host_that_matches_a_revised_list_is_told_of_again_with_a_row_that_verifies() {
    let rig = Rig::start(3, 1, 2);
    let publish = |entries: &[&str]| {
        let list = json!({"kind": "text", "entries": entries});
        rig.client.put("/v1/lists/bad", &list).unwrap().success().unwrap();
    };
    ["h0", "h1"].iter().for_each(|it| rig.set_facts(it, json!({"jar": "v14"})));
    eventually("the agents have read that", || rig.ask("jar == 'v14'").1["count"] == 2);
    publish(&["v14"]);
    let hunt =
        json!({"where": "jar in lists.bad", "select": "jar", "until_no": true, "settle_s": 1});
    assert_eq!(put(&rig.client, "fix", hunt).0, 200);
    await_field(&rig, "fix", "matched", 2);
    rig.set_facts("h0", json!({"jar": "v15"}));
    await_field(&rig, "fix", "cleared", 1);
    publish(&["v14", "v15"]);
    assert_eq!(await_field(&rig, "fix", "matched", 2)["ever_matched"], 3);
    let with = |value| rig.run(&["hunt", "show", "fix", "--value", value]);
    assert_eq!([with("v14"), with("v15")], ["h1", "h0"]);
    assert_eq!(verified_rows(&rig, "fix"), json!({"h0": "matched", "h1": "matched"}));
    assert!(rig.run(&["verify", "rows.jsonl", "--fleet", "fleet.json"]).contains("2 hosts signed"));
    rig.run(&["report", "--hunt", "fix", "--output", "report.html"]);
    assert!(rig.run(&["verify", "report.html"]).starts_with("Valid report: 1 hunt"));
}

#[test]
fn a_hunt_until_no_asks_about_a_kind_that_its_advisorys_publisher_adds_and_nobody_else_may() {
    let mut rig = Rig::start(3, 1, 1);
    let [ann, bob] = ["ann", "bob"].map(|it| rig.client_for(it, &["--role", "analyst"]));
    let addresses = json!({"kind": "addresses", "entries": ["192.0.2.7"]});
    ann.put("/v1/lists/aa27", &addresses).unwrap().success().unwrap();
    let tests = rig.get("/v1/lists/aa27")["where"].take();
    // These hosts have no recorder, so the question is made to match anyway.
    for (name, length) in [("short", 1), ("long", 670)] {
        let question = format!("patch != '{}' || {}", "x".repeat(length), tests.as_str().unwrap());
        rig.run(&[
            "hunt",
            "start",
            name,
            &question,
            "--until-no",
            "--settle",
            "1s",
            "--since",
            "1m",
        ]);
        await_field(&rig, name, "matched", 1);
    }
    let list = json!({"kind": "domains", "entries": ["evil.example"]});
    let revision = json!({"lists": [{"name": "aa27_domains", "list": list}]});
    let statuses = [bob, ann].map(|it| it.put("/v1/lists/aa27/family", &revision).unwrap().status);
    assert_eq!(statuses, [403, 201]);
    eventually("one asks more, and the other says that it cannot", || {
        let [short, long] = ["short", "long"].map(|it| rig.get(&format!("/v1/hunts/{it}")));
        short["lists"][1]["name"] == "aa27_domains"
            && short["asks"].as_str().is_some_and(|it| it.contains("in lists.aa27_domains"))
            && long["warnings"].to_string().contains("does not fit")
    });
    rig.add(&["h1".into()]);
    let hunt = await_field(&rig, "short", "matched", 2);
    verified_rows(&rig, "short");
    let proven = rig.run(&["verify", "rows.jsonl", "--fleet", "fleet.json", "--json"]);
    let proven: Value = proven.parse().unwrap();
    assert_eq!((&proven["hunt"]["where"], &proven["signed"]), (&hunt["where"], &json!(["h0"])));
    assert_eq!(proven["other_questions"], json!({ hunt["asks"].as_str().unwrap(): ["h1"] }));
    rig.run(&["report", "--hunt", "short", "--output", "report.html"]);
    let page = fs::read_to_string(rig.path("report.html")).unwrap();
    assert!(page.contains("Hosts that signed a match of another question (1)"));
    assert!(rig.run(&["verify", "report.html"]).starts_with("Valid report: 1 hunt"));
}

#[test]
fn a_hunt_until_no_goes_by_an_indicator_that_was_published_after_it_began() {
    let rig = Rig::start(3, 1, 2);
    let publish = |name: &str| {
        let rule = format!(r#"rule It {{ strings: $a = "{name}" condition: $a }}"#);
        let route = format!("/v1/indicators/{name}");
        rig.client.put(&route, &json!({ "yara": rule })).unwrap().success().unwrap();
    };
    fs::write(rig.path("h0/files/update"), "skimmer").unwrap();
    fs::write(rig.path("h1/files/update"), "dropper").unwrap();
    rig.run(&["hunt", "start", "named", "indicators.skimmer", "--until-no", "--settle", "1s"]);
    publish("skimmer");
    await_field(&rig, "named", "matched", 1);
    await_field(&rig, "named", "not_matched", 1);

    let question = "indicator_scans.exists(name, indicator_scans[name].state != 'clean')";
    rig.run(&["hunt", "start", "any", question, "--until-no", "--settle", "1s"]);
    await_field(&rig, "any", "matched", 1);
    await_field(&rig, "any", "not_matched", 1);
    publish("dropper");
    await_field(&rig, "any", "matched", 2);
}

#[test]
fn a_restart_does_not_clear_a_host_whose_skimmer_has_yet_to_start_again() {
    let mut rig = Rig::start(3, 1, 1);
    rig.set_facts("h0", json!({"skimmer": true}));
    eventually("the agent has read that", || rig.ask("skimmer").1["count"] == 1);
    rig.run(&["hunt", "start", "usual", "skimmer", "--until-no"]);
    rig.run(&["hunt", "start", "hasty", "skimmer", "--until-no", "--settle", "5s"]);
    ["usual", "hasty"].iter().for_each(|it| drop(await_field(&rig, it, "matched", 1)));
    assert!(rig.stop("h0", Signal::TERM));
    rig.set_facts("h0", json!({"skimmer": false}));
    // Hosts' returns are dated to the second.
    std::thread::sleep(std::time::Duration::from_millis(1100));
    rig.launch("h0");
    assert_eq!(await_field(&rig, "hasty", "state", "closed")["cleared"], 1);
    let usual = rig.get("/v1/hunts/usual");
    assert_eq!(json!([usual["state"], usual["matched"], usual["cleared"]]), json!(["open", 1, 0]));
}

#[test]
fn a_hunt_takes_back_the_no_of_a_host_that_turns_out_to_have_a_copy() {
    let mut rig = Rig::start(3, 1, 2);
    assert!(rig.stop("h1", Signal::TERM));
    rig.run(&["hunt", "start", "open", "patch == 'none'"]);
    rig.run(&["hunt", "start", "done", "patch == 'none' && host == 'h0'", "--settle", "1s"]);
    await_field(&rig, "open", "not_matched", 1);
    await_field(&rig, "done", "state", "closed");
    let copy = json!({"run": 1, "sign": "other_hardware", "machine": "copy", "running": true});
    rig.client_as("h0").until_done(|it| it.post("/v1/clones", &copy)).unwrap();
    assert_eq!(await_field(&rig, "open", "not_matched", 0)["pending"], 2);
    eventually("the closed hunt warns", || rig.run(&["hunt", "show", "done"]).contains("a copy"));
    await_field(&rig, "done", "unsure", 1);
    rig.run(&["host", "clones", "--dismiss", "h0"]);
    await_field(&rig, "open", "not_matched", 1);
}

#[test]
fn a_stack_has_what_a_host_knows_of_its_list_and_the_host_signs_that_it_is_partial() {
    let rig = Rig::start(3, 1, 2);
    rig.set_facts("h0", json!({"tills": [{"hash": "common"}]}));
    rig.set_facts("h1", json!({"tills": [{"hash": "common"}, {}, {"hash": "rare"}]}));
    eventually("the agents have read that", || rig.ask("size(tills) > 0").1["count"] == 2);
    let stack: Value = rig.run(&["stack", "tills.map(t, t.hash)", "--json"]).parse().unwrap();
    let (rarest, hunt) = (&stack["values"][0], &stack["hunt"]);
    assert_eq!(
        json!([rarest["value"], rarest["hosts"], hunt["partial"]]),
        json!(["rare", ["h1"], 1])
    );
    let name = hunt["name"].as_str().unwrap();
    assert_eq!(rig.run(&["hunt", "show", name, "--hosts", "partial"]), "h1");
    let rows = rig.run(&["hunt", "export", name, "--fleet", "fleet.json"]);
    let verify = ["verify", "rows.jsonl", "--fleet", "fleet.json"];
    fs::write(rig.path("rows.jsonl"), &rows).unwrap();
    assert!(rig.run(&verify).contains("2 hosts signed"));
    fs::write(rig.path("rows.jsonl"), rows.replace("\"partial\":true,", "")).unwrap();
    assert!(rig.refusal(&verify).contains("rejected"));
}

#[test]
fn a_hunt_has_a_host_that_enrolled_just_before_it() {
    let rig = Rig::start(3, 1, 1);
    rig.run(&["enrol", "agent", "--host", "new", "--store", "s0", "--dir", "new"]);
    let hunt: Value = rig.run(&["hunt", "start", "all", "true", "--json"]).parse().unwrap();
    assert_eq!(hunt["pending"], 2);
}

#[test]
fn no_hunt_expires_during_a_restore_and_one_that_it_lost_can_be_started_again() {
    let mut rig = Rig::start(3, 1, 2);
    assert!(rig.stop("h1", Signal::TERM));
    rig.run(&["ledger", "--config", "fleet/q1/querier.toml", "retention", "1h"]);
    rig.run(&["hunt", "start", "closed", "host == 'h0'"]);
    rig.run(&["hunt", "start", "timed", "true", "--for", "1h"]);
    await_field(&rig, "closed", "state", "closed");
    ledger(&rig, "backup");
    rig.run(&["hunt", "start", "lost", "true"]);
    crate::regaining::pass_all_on(&rig, &["r0"]);
    restart_from_backup(&mut rig);
    crate::rollbacks::await_unconfirmed(&rig);

    fake_clocks(&mut rig);
    QUERIERS.iter().for_each(|it| set_clock(&rig, it, "+2h"));
    await_field(&rig, "timed", "state", "closed");
    // The leader looks for expired hunts every five seconds.
    std::thread::sleep(std::time::Duration::from_secs(6));
    await_field(&rig, "closed", "matched", 1);
    eventually("it starts", || put(&rig.client, "lost", json!({"where": "true"})).0 == 200);
    eventually("the other expires", || rig.client.get("/v1/hunts/closed").unwrap().status == 404);
}

#[test]
fn a_slow_clock_does_not_make_a_host_that_has_just_started_look_settled() {
    let mut rig = Rig::start(3, 1, 3);
    let hosts = ["h0", "h1", "h2"];
    fake_clocks(&mut rig);
    // Each querier is slow once, so one that takes a notice is likely to be.
    for querier in QUERIERS {
        set_clock(&rig, querier, "-900");
        hosts.iter().for_each(|it| assert!(rig.stop(it, Signal::TERM)));
        hosts.iter().for_each(|it| rig.launch(it));
        rig.run(&["hunt", "start", querier, "patch == 'none'"]);
        assert_eq!(await_field(&rig, querier, "not_matched", 3)["unsure"], 3);
        set_clock(&rig, querier, "+0");
        // Until the others have read its clock again, two may seem slow.
        std::thread::sleep(std::time::Duration::from_secs(3));
    }
}

#[test]
fn a_hunt_finds_a_whole_list_keeps_a_number_in_csv_and_hides_a_fact_however_its_key_is_spelled() {
    let rig = Rig::start(3, 1, 1);
    rig.set_facts("h0", json!({"app": {"db.password": "hunter2", "Code": "hunter2", "n": -5}}));
    eventually("the agent has read that", || rig.ask("app.n == -5").1["count"] == 1);
    for (name, select) in [("list", "[app.n, 1]"), ("number", "app.n"), ("all", "*")] {
        rig.run(&["hunt", "start", name, "true", "--select", select]);
        await_field(&rig, name, "matched", 1);
    }
    let found =
        ["[-5, 1]", "[-5]", "1"].map(|it| rig.run(&["hunt", "show", "list", "--value", it]));
    assert_eq!(found, ["h0", "", "h0"]);
    rig.run(&["hunt", "export", "number", "-o", "rows.csv"]);
    assert!(fs::read_to_string(rig.path("rows.csv")).unwrap().contains(",-5,matched"));

    ["app.db.password", "app.code"].iter().for_each(|it| _ = rig.run(&["sensitive", "mark", it]));
    let reader = rig.client_for("rob", &["--role", "reader"]);
    let row: Value = reader.get("/v1/hunts/all/rows").unwrap().json().unwrap();
    assert_eq!(row["value"]["app"], json!({"n": -5}));
}

#[test]
fn starting_a_closed_hunt_again_is_refused_and_does_not_give_its_old_results() {
    let rig = Rig::start(3, 1, 1);
    let start = || rig.command(&["hunt", "start", "daily", QUESTION, "--settle", "1s"]).output();
    assert!(start().unwrap().status.success());
    await_field(&rig, "daily", "state", "closed");
    let again = start().unwrap();
    let said = String::from_utf8(again.stderr).unwrap();
    assert!(!again.status.success() && said.contains("daily, and has closed"), "{said}");
}
