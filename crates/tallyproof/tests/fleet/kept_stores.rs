//! What comes back from a damaged store.

use std::fs;
use std::time::{Duration, Instant};

use jiff::Timestamp;
use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_ledger::{Ledger, Record, Summary};
use tallyproof_querier::config::QuerierConfig;

use crate::rig::{Rig, eventually};

const QUERIERS: [&str; 3] = ["q1", "q2", "q3"];

fn config(rig: &Rig, querier: &str) -> QuerierConfig {
    QuerierConfig::load(&rig.path(&format!("fleet/{querier}/querier.toml"))).unwrap()
}

#[test]
fn revocations_that_follow_a_destroyed_change_stay_in_force() {
    let mut rig = Rig::start(3, 2, 3);
    let revoked = rig.client_for("revoked", &["--role", "reader"]);
    rig.await_hosts(2, 3);
    rig.stop("q3", Signal::TERM);
    // Its name is in the pending edit, and in the version that the later ones build on.
    let enrol = ["enrol", "agent", "--host", "destroyed", "--store", "s0", "--dir", "destroyed"];
    rig.run(&enrol);
    rig.run(&["token", "revoke", "revoked"]);
    rig.run(&["host", "revoke", "h1"]);
    rig.run(&["relay", "remove", "r1"]);
    let later = rig.client_for("later", &["--role", "reader"]);
    eventually("the first has it", || {
        later.get_at(0, "/v1/relays").is_ok_and(|reply| reply.status == 200)
    });
    ["q1", "q2"].iter().for_each(|querier| _ = rig.stop(querier, Signal::TERM));

    fs::remove_dir_all(config(&rig, "q2").data_dir).unwrap();
    let dir = config(&rig, "q1").data_dir;
    let mut journal = fs::read(dir.join("ledger/0.jnl")).unwrap();
    let places = journal.windows(9).enumerate().filter(|it| it.1 == b"destroyed").map(|it| it.0);
    Vec::from_iter(places).into_iter().for_each(|at| journal[at] ^= 1);
    fs::write(dir.join("ledger/0.jnl"), journal).unwrap();
    QUERIERS.iter().for_each(|querier| rig.launch(querier));
    eventually("it asks for an operator", || {
        let reply = rig.client.get_at(0, "/readyz");
        reply.is_ok_and(|reply| String::from_utf8_lossy(&reply.body).contains("kept-1"))
    });
    fs::rename(dir.join("damaged"), dir.join("kept-1")).unwrap();
    eventually("it has been read", || dir.join("kept-1/answers-are-saved").exists());
    rig.await_ready(0);

    assert_eq!(revoked.get_at(0, "/v1/relays").unwrap().status, 401);
    assert_eq!(later.get_at(0, "/v1/relays").unwrap().status, 200);
    eventually("the relay is removed", || rig.relay("r1").is_null());
    rig.await_hosts(0, 2);
    assert_eq!(rig.ask("true").1["hosts"], json!(["h0", "h2"]));
}

#[test]
fn answers_that_come_back_late_hide_no_newer_match() {
    let mut rig = Rig::start(3, 1, 1);
    let newest = rig.ask("true").1;
    QUERIERS.iter().for_each(|querier| _ = rig.stop(querier, Signal::TERM));
    save_old_copies(&rig, newest.clone());
    QUERIERS.iter().for_each(|querier| rig.launch(querier));
    (0..3).for_each(|querier| rig.await_ready(querier));

    let time = |it: &Value| it.as_str().unwrap().parse::<Timestamp>().unwrap().as_millisecond();
    let found = rig.get("/v1/hosts/h0/matches");
    assert!(found["next"].is_u64());
    assert!(time(&found["searched_from"]) >= time(&newest["asked_at"]), "{found}");
    let dates =
        Vec::from_iter(found["answers"].as_array().unwrap().iter().map(|it| time(&it["asked_at"])));
    assert!(dates.is_sorted_by(|a, b| a >= b), "{found}");
}

/// More than one search lists, each to a question of its own, and older than the last.
#[tokio::main]
async fn save_old_copies(rig: &Rig, mut answer: Value) {
    let mut ledgers = Vec::new();
    for querier in QUERIERS {
        let config = tallyproof_querier::ledger_config(&config(rig, querier)).unwrap();
        ledgers.push(Ledger::open(config).await.unwrap());
    }
    for number in 1..=40 {
        let at = Timestamp::now() - Duration::from_secs(3600 * number);
        let (id, expression) = (format!("{number:032x}"), format!("{number} > 0"));
        (answer["id"], answer["where"], answer["asked_at"]) =
            (json!(id), json!(expression), json!(at));
        let (asker, status) = ("admin".into(), "verified".into());
        let asked_at_ms = at.as_millisecond() as u64;
        let summary = Summary { id, expression, asker, status, count: Some(1), asked_at_ms };
        let record =
            Record { key: None, summary, answer: answer.to_string().into(), evidence: "{}".into() };
        ledgers[0].save(record, Instant::now() + Duration::from_secs(90)).await.unwrap();
    }
    for ledger in ledgers {
        ledger.shutdown().await;
    }
}
