//! Asking real agents why a question fails on them.

use std::{fs, thread};

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_agent::AgentConfig;
use tallyproof_api::client::Client;
use tallyproof_question::MAX_EXPRESSION_BYTES;

use crate::rig::{Rig, eventually};

fn why(client: &Client, host: &str, expression: &str) -> (u16, Value) {
    let reply =
        client.post(&format!("/v1/hosts/{host}/why"), &json!({"where": expression})).unwrap();
    (reply.status, reply.json().unwrap())
}

fn give(rig: &Rig, host: &str, facts: Value) {
    rig.set_facts(host, facts);
    eventually("it has its facts", || rig.ask("size(lanes) > 0").1["count"] == 1);
}

#[test]
fn a_typo_a_broken_source_and_the_limit_of_steps_are_told_apart() {
    let mut rig = Rig::start(3, 3, 2);
    let mut config = AgentConfig::load(&rig.path("h1/agent.toml")).unwrap();
    config.facts.osquery =
        Some(serde_json::from_value(json!({"logs": [rig.path("h1/files")]})).unwrap());
    config.save(&rig.path("h1/agent.toml")).unwrap();
    fs::create_dir_all(rig.path("h1/files")).unwrap();
    rig.stop("h1", Signal::TERM);
    rig.launch("h1");
    rig.await_hosts(0, 2);
    give(&rig, "h0", json!({"lanes": Vec::from_iter(0..3000), "till": {"model": "K9"}}));

    let longest = format!("{:MAX_EXPRESSION_BYTES$}", "till.modle == 'K9'");
    let cases = [
        ("h0", "lane == []", "failed", "no fact named `lane`; did you mean `lanes`?"),
        ("h0", &longest, "failed", "`till` has no key `modle`"),
        ("h0", "lanes.all(a, lanes.all(b, true))", "failed", "`lanes` has 3000 items"),
        ("h0", "has(osquery.users)", "failed", "not set up to gather it"),
        ("h1", "has(osquery.users)", "failed", "osquery cannot be read"),
        ("h1", "till.model == 'K9'", "failed", "no file of its own facts gives it"),
        ("h0", "till.model == 'K9'", "match", "h0 matches now"),
        ("h0", "till.model == 'K8'", "no_match", "h0 says no now"),
    ];
    // Requests to one host at one time do not get each other's replies.
    thread::scope(|scope| {
        for (host, expression, verdict, words) in cases {
            let client = &rig.client;
            scope.spawn(move || {
                let (_, reply) = why(client, host, expression);
                assert_eq!(reply["verdict"], verdict, "{expression}: {reply}");
                assert!(reply["sentence"].as_str().unwrap().contains(words), "{reply}");
            });
        }
    });
    assert!(rig.run(&["host", "why", "h0", "lane == []"]).starts_with("It fails on h0: "));
    assert!(rig.get("/v1/audit").to_string().contains("host.why"));
    assert!(rig.refusal(&["host", "why", "h0", "a = 1"]).contains("`==`"));
    assert!(rig.refusal(&["host", "why", "h9", "true"]).contains("no host has ever been named"));
    rig.stop("h1", Signal::KILL);
    assert!(rig.refusal(&["host", "why", "h1", "true"]).contains("was not heard"));
}

#[test]
fn a_cause_shows_no_more_of_a_sensitive_fact_than_a_question_could() {
    let rig = Rig::start(3, 1, 1);
    give(&rig, "h0", json!({"lanes": [1], "pin": "4711", "till": {}}));
    let (analyst, reader) = (
        rig.client_for("ann", &["--role", "analyst"]),
        rig.client_for("rob", &["--role", "reader"]),
    );
    let mark = |how: &str| {
        let path = format!("/v1/sensitive-facts/pin{how}");
        rig.client.put(&path, &json!({})).unwrap().success().unwrap()
    };
    let leak = "till[pin] == 1";
    eventually("the token is known", || why(&analyst, "h0", leak).1.to_string().contains("4711"));
    eventually("a reader is refused", || why(&reader, "h0", "true").0 == 403);
    mark("");
    assert_eq!(why(&analyst, "h0", leak).0, 403);
    mark("?searchable=true");
    let (_, reply) = why(&analyst, "h0", leak);
    assert!(reply["verdict"] == "failed" && !reply.to_string().contains("4711"), "{reply}");
    assert!(why(&rig.client, "h0", leak).1.to_string().contains("4711"));

    let (agent, unasked) = (rig.client_as("h0"), format!("/v1/why/{:032x}", 7));
    assert_eq!(agent.get(&unasked).unwrap().status, 404);
    assert_eq!(agent.put(&unasked, &json!({"verdict": "match"})).unwrap().status, 404);
}
