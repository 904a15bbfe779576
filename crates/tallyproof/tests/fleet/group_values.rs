//! Group values that our JSON library gives a meaning of its own.

use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_ledger::{Ledger, Record, Summary};
use tallyproof_querier::config::QuerierConfig;

use crate::rig::{Rig, eventually};

const RESERVED: &str = r#"{"$serde_json::private::RawValue":1,"a":1}"#;
const QUERIERS: [&str; 3] = ["q1", "q2", "q3"];

/// Tries every way to read the answer with this ID, and what was saved after it.
fn assert_is_readable(rig: &Rig, id: &str) {
    rig.await_hosts(0, 1);
    let streamed = rig.run(&["follow", "answers", "--once", "--output", "answers"]);
    assert_eq!(streamed + &rig.run(&["follow", "answers", "--once", "--output", "answers"]), "");
    assert_eq!(std::fs::read_to_string(rig.path("answers")).unwrap().matches(id).count(), 1);
    assert!(rig.run(&["answer", "list"]).contains(id));
    assert!(rig.run(&["answer", "show", id]).contains("serde_json"));
    assert!(rig.run(&["host", "show", "h0"]).contains("h0"));
    assert_eq!(rig.get(&format!("/v1/queries/{id}?explain=true"))["id"], id);

    rig.run(&["sensitive", "mark", "patch"]);
    let reader = rig.client_for("reader", &["--role", "reader"]);
    for path in ["/v1/queries", "/v1/queries?explain=true", "/v1/streams/answers"] {
        eventually("the answer is listed without its groups", || {
            let text = String::from_utf8(reader.get(path).unwrap().body.to_vec()).unwrap();
            text.contains(id) && !text.contains("\"groups\"")
        });
    }
}

#[test]
fn no_group_value_makes_an_answer_unreadable() {
    let rig = Rig::start(3, 1, 1);
    let group_by = r#"[{"a": size(patch), "$serde_json::private::RawValue": 1}]"#;
    let mut answer = Value::Null;
    eventually("the host is counted", || {
        let output = rig.command(&["ask", "true", "--by", group_by, "--json"]).output().unwrap();
        answer = serde_json::from_slice(&output.stdout).unwrap();
        answer["count"] == 1 && answer["saved"] == true
    });
    assert_eq!(answer["groups"][0]["value"], r#"[{"$serde_json::private::RawValue":1,"a":3}]"#);
    assert_is_readable(&rig, answer["id"].as_str().unwrap());
}

#[test]
fn an_unreadable_group_value_that_an_earlier_release_saved_reads_back() {
    let mut rig = Rig::start(3, 1, 1);
    let (id, mut answer) = ("07".repeat(16), rig.ask("true").1);
    (answer["id"], answer["group_by"]) = (json!(id), json!("patch"));
    answer["groups"] = json!([{ "value": "VALUE", "count": 1, "interval": [1, 1] }]);
    let saved = answer.to_string().replace("\"VALUE\"", RESERVED);
    QUERIERS.iter().for_each(|querier| _ = rig.stop(querier, Signal::TERM));
    save(&rig, &id, &saved);
    QUERIERS.iter().for_each(|querier| rig.launch_in_our_place(querier));
    (0..3).for_each(|querier| rig.await_ready(querier));

    assert_eq!(rig.run(&["answer", "show", &id, "--json"]), saved);
    assert_is_readable(&rig, &id);
}

/// Saves an answer as it is, in the ledgers of the stopped queriers.
#[tokio::main]
async fn save(rig: &Rig, id: &str, answer: &str) {
    let mut ledgers = Vec::new();
    for name in QUERIERS {
        let config = QuerierConfig::load(&rig.path(&format!("fleet/{name}/querier.toml"))).unwrap();
        let config = tallyproof_querier::ledger_config(&config).unwrap();
        ledgers.push(Ledger::open(config).await.unwrap());
    }
    let summary = Summary {
        id: id.into(),
        expression: "true".into(),
        asker: "admin".into(),
        status: "verified".into(),
        count: Some(1),
        asked_at_ms: 0,
    };
    let (answer, evidence) = (answer.to_string().into(), "{}".into());
    let deadline = Instant::now() + Duration::from_secs(90);
    ledgers[0].save(Record { key: None, summary, answer, evidence }, deadline).await.unwrap();
    for ledger in ledgers {
        ledger.shutdown().await;
    }
}
