//! What comes back from a damaged store.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use jiff::Timestamp;
use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_ledger::{Ledger, Record, Summary};
use tallyproof_querier::config::QuerierConfig;
use tallyproof_sketch::Evidence;

use crate::restore;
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
    // With its spare, the version would not be lost.
    let kept = destroy(&mut rig, &["destroyed", "spare/"]);
    eventually("it has been read", || kept.join("answers-are-saved").exists());
    rig.await_ready(0);

    assert_eq!(revoked.get_at(0, "/v1/relays").unwrap().status, 401);
    assert_eq!(later.get_at(0, "/v1/relays").unwrap().status, 200);
    eventually("the relay is removed", || rig.relay("r1").is_null());
    rig.await_hosts(0, 2);
    assert_eq!(rig.ask("true").1["hosts"], json!(["h0", "h2"]));
}

#[test]
fn a_destroyed_revocation_and_a_destroyed_monitor_come_back_from_a_keepsake() {
    let mut rig = Rig::start(3, 1, 0);
    let revoked = rig.client_for("destroyed", &["--role", "reader"]);
    rig.client.get_at(2, "/v1/tokens").unwrap();
    rig.stop("q3", Signal::TERM);
    rig.run(&["token", "revoke", "destroyed"]);
    rig.run(&["monitor", "set", "destroyed", "false", "--every", "1h"]);
    crate::regaining::pass_all_on(&rig, &["r0"]);
    destroy_in_the_ledger(&mut rig, &["destroyed"]);
    crate::recovery::await_whole(&rig);
    rig.await_ready(0);
    assert_eq!(revoked.get_at(0, "/v1/relays").unwrap().status, 401);
    rig.get("/v1/monitors/destroyed");
}

#[test]
fn a_hunt_that_follows_a_destroyed_change_keeps_its_rows() {
    let mut rig = Rig::start(5, 1, 2);
    ["q4", "q5"].iter().for_each(|querier| _ = rig.stop(querier, Signal::TERM));
    rig.client_for("destroyed", &["--role", "reader"]);
    rig.run(&["hunt", "start", "incident", "true", "--select", "host"]);
    eventually("it closes", || rig.get("/v1/hunts/incident")["state"] == "closed");
    let rows = rig.run(&["hunt", "export", "incident"]);
    assert_eq!(rows.lines().count(), 2);

    QUERIERS.iter().for_each(|querier| _ = rig.stop(querier, Signal::KILL));
    let dirs = QUERIERS.map(|querier| config(&rig, querier).data_dir);
    dirs.iter().for_each(|dir| spoil(&dir.join("ledger"), "destroyed"));
    std::mem::forget(restore::lose_keepsakes(&rig));
    ["q1", "q2", "q3", "q4", "q5"].iter().for_each(|querier| rig.launch(querier));
    eventually("the kept stores have been read", || {
        let has_been_read = |(at, dir): (usize, &PathBuf)| {
            let reply = rig.client.get_at(at, "/readyz");
            if reply.is_ok_and(|it| String::from_utf8_lossy(&it.body).contains("kept-1")) {
                fs::rename(dir.join("damaged"), dir.join("kept-1")).ok();
            }
            dir.join("kept-1/answers-are-saved").exists()
        };
        dirs.iter().enumerate().map(has_been_read).filter(|&it| it).count() > 0
    });
    rig.await_ready(0);
    assert_eq!(rig.run(&["hunt", "export", "incident"]), rows);
}

fn spoil(store: &Path, text: &str) {
    let mut journal = fs::read(store.join("0.jnl")).unwrap();
    let places = journal.windows(text.len()).enumerate().filter(|it| it.1 == text.as_bytes());
    Vec::from_iter(places.map(|it| it.0)).into_iter().for_each(|at| journal[at] ^= 1);
    fs::write(store.join("0.jnl"), journal).unwrap();
}

/// Once the first two queriers alone have made some changes, this takes all their copies of those
/// that hold one of `texts`. Returns the kept store as soon as the loss has been accepted.
fn destroy(rig: &mut Rig, texts: &[&str]) -> PathBuf {
    std::mem::forget(restore::lose_keepsakes(rig));
    destroy_in_the_ledger(rig, texts)
}

fn destroy_in_the_ledger(rig: &mut Rig, texts: &[&str]) -> PathBuf {
    // A listing brings its querier up to date.
    rig.client.get_at(0, "/v1/tokens").unwrap();
    ["q1", "q2"].iter().for_each(|querier| _ = rig.stop(querier, Signal::TERM));
    fs::remove_dir_all(config(rig, "q2").data_dir).unwrap();
    let dir = config(rig, "q1").data_dir;
    texts.iter().for_each(|text| spoil(&dir.join("ledger"), text));
    QUERIERS.iter().for_each(|querier| rig.launch(querier));
    eventually("it asks for an operator", || {
        let reply = rig.client.get_at(0, "/readyz");
        reply.is_ok_and(|reply| String::from_utf8_lossy(&reply.body).contains("kept-1"))
    });
    fs::rename(dir.join("damaged"), dir.join("kept-1")).unwrap();
    dir.join("kept-1")
}

fn enrol(rig: &Rig, host: &str, dir: &str) {
    rig.run(&["enrol", "agent", "--host", host, "--store", "s0", "--dir", dir]);
}

fn is_enrolled(rig: &Rig, host: &str) -> bool {
    let reply = rig.client.get_at(0, &format!("/v1/hosts/{host}")).unwrap();
    assert!([200, 404].contains(&reply.status));
    reply.status == 200 && serde_json::from_slice::<Value>(&reply.body).unwrap()["until"].is_null()
}

#[test]
fn after_a_lost_version_keys_are_revoked_whatever_their_names_before_anyone_is_admitted() {
    let mut rig = Rig::start(3, 1, 0);
    ["h0", "h1"].iter().for_each(|host| enrol(&rig, host, host));
    let admin = rig.client_for("second", &["--role", "admin"]);
    rig.await_ready(2);
    rig.client.get_at(2, "/v1/tokens").unwrap();
    rig.stop("q3", Signal::TERM);
    enrol(&rig, "destroyed", "destroyed");
    for (dir, host) in [("h0", "renamed"), ("h1", "innocent")] {
        rig.run(&["enrol", "agent", "--move", "--dir", dir, "--host", host, "--store", "s0"]);
    }
    enrol(&rig, "h1", "namesake");
    rig.run(&["host", "revoke", "renamed", "h1"]);
    rig.run(&["token", "revoke", "second"]);
    // With its spare, the version would not be lost.
    let kept = destroy(&mut rig, &["destroyed", "spare/"]);

    eventually("a querier admits someone", || {
        let reply = admin.get_at(0, "/v1/tokens").unwrap();
        assert_ne!(reply.status, 200, "a revoked admin got in");
        reply.status == 401
    });
    assert!(!is_enrolled(&rig, "h0"), "a key outlived its revocation under another name");
    assert!(is_enrolled(&rig, "h1"), "a host was revoked for its namesake");
    let key = rig.key("namesake/agent.key");
    let back = rig.identity("namesake/credentials.json").readmission(&key).unwrap();
    rig.run(&["host", "revoke", "h1"]);
    let client = rig.client_with(&back.certificate.token()).signing(&key);
    assert_eq!(client.post("/v1/readmissions/hosts", &back.application).unwrap().status, 409);
    let left = fs::read_to_string(kept.join("changes-to-make-by-hand")).unwrap();
    assert!(
        left.contains("host.rename h1 in s0 to innocent") && !left.contains("revoke"),
        "{left}"
    );
}

#[test]
fn a_fact_stays_closed_if_a_destroyed_change_may_have_closed_it() {
    let mut rig = Rig::start(3, 1, 1);
    rig.run(&["sensitive", "mark", "reopened"]);
    rig.run(&["sensitive", "mark", "searched", "--searchable"]);
    rig.await_hosts(2, 1);
    rig.client.get_at(2, "/v1/tokens").unwrap();
    rig.stop("q3", Signal::TERM);
    rig.run(&["token", "create", "destroyed", "--role", "reader"]);
    rig.run(&["sensitive", "unmark", "reopened"]);
    let maker = rig.run(&["token", "create", "maker-destroyed", "--role", "admin"]);
    // It relies on its maker's token, so it comes back only in part.
    let mut mark = rig.command(&["sensitive", "mark", "searched"]);
    assert!(mark.env("TALLYPROOF_TOKEN", maker.trim()).output().unwrap().status.success());
    destroy(&mut rig, &["destroyed ("]);
    rig.await_ready(0);
    let analyst = rig.client_for("analyst", &["--role", "analyst"]);
    let ask = |fact| analyst.post("/v1/queries", &json!({ "where": format!("{fact} == 1") }));
    assert_eq!(["reopened", "searched"].map(|fact| ask(fact).unwrap().status), [403; 2]);
}

/// Whether an enrolment and a rotation outlast the destruction of the change that `first` makes.
fn versions_come_back_after(first: fn(&Rig)) -> bool {
    let mut rig = Rig::start(3, 1, 1);
    rig.await_hosts(2, 1);
    rig.stop("q3", Signal::TERM);
    first(&rig);
    enrol(&rig, "later", "later");
    rig.run(&["keys", "rotate", "--no-wait"]);
    eventually("a key is staged", || rig.get("/v1/audit").to_string().contains("keys.rotate"));
    let kept = destroy(&mut rig, &["destroyed"]);
    rig.await_ready(0);
    let left = fs::read_to_string(kept.join("changes-to-make-by-hand")).unwrap();
    let audit = rig.get("/v1/audit").to_string();
    assert_ne!(left.contains("keys.rotate"), audit.contains("keys.rotate"), "{left}");
    assert_ne!(left.contains("host.enrol later"), is_enrolled(&rig, "later"), "{left}");
    !left.contains("keys.rotate") && !left.contains("host.enrol")
}

#[test]
fn versions_of_the_registry_outlast_the_destruction_of_another_change() {
    assert!(versions_come_back_after(|rig| {
        rig.run(&["token", "create", "destroyed", "--role", "reader"]);
    }));
}

#[test]
fn versions_of_the_registry_outlast_the_destruction_of_an_earlier_one() {
    let are_back = versions_come_back_after(|rig| enrol(rig, "destroyed", "destroyed"));
    assert!(are_back, "they are left to the operator");
}

/// The later versions name the store that the destroyed one began, and the host that it numbered.
#[test]
fn moves_and_revocations_outlast_the_destruction_of_the_version_that_they_build_on() {
    let mut rig = Rig::start(3, 1, 1);
    rig.client.get_at(2, "/v1/tokens").unwrap();
    rig.stop("q3", Signal::TERM);
    rig.run(&["enrol", "agent", "--host", "first", "--store", "new", "--dir", "first"]);
    rig.run(&["enrol", "agent", "--host", "second", "--store", "new", "--dir", "second"]);
    rig.run(&["enrol", "agent", "--move", "--dir", "h0", "--host", "renamed", "--store", "new"]);
    rig.run(&["host", "revoke", "second"]);
    let was = rig.client.get_at(0, "/v1/fleet").unwrap().body;
    let key = rig.get("/v1/hosts/first")["key"].as_str().unwrap().to_owned();
    destroy(&mut rig, &[&key]);
    rig.await_ready(0);
    eventually("the registry is as it was", || {
        rig.client.get_at(0, "/v1/fleet").is_ok_and(|reply| reply.body == was)
    });
    assert_eq!(["first", "second", "renamed"].map(|it| is_enrolled(&rig, it)), [true, false, true]);
}

#[test]
fn a_token_outlasts_the_destruction_of_the_token_that_made_it() {
    let mut rig = Rig::start(3, 1, 1);
    rig.await_hosts(2, 1);
    rig.stop("q3", Signal::TERM);
    let maker = rig.run(&["token", "create", "maker", "--role", "admin"]);
    let mut create = rig.command(&["token", "create", "made", "--role", "reader"]);
    assert!(create.env("TALLYPROOF_TOKEN", maker.trim()).output().unwrap().status.success());
    let kept = destroy(&mut rig, &["maker ("]);
    rig.await_ready(0);
    let left = fs::read_to_string(kept.join("changes-to-make-by-hand")).unwrap();
    let is_back = rig.get("/v1/tokens").to_string().contains("made");
    assert_ne!(left.contains("maker token.create made"), is_back, "{left}");
    assert!(is_back, "it is left to the operator");
}

/// Restores the backup, which lacks `h1`, and keeps the first querier's store.
fn give_up_the_history(rig: &mut Rig, damage: impl Fn(&Path)) {
    rig.stop("h1", Signal::KILL);
    rig.stop("q1", Signal::TERM);
    let dir = config(rig, "q1").data_dir;
    fs::rename(dir.join("ledger"), rig.path("given-up")).unwrap();
    damage(&rig.path("given-up"));
    rig.launch("q1");
    restore::restore(rig);
    enrol(rig, "takes-its-number", "other");
    fs::rename(rig.path("given-up"), dir.join("kept-1")).unwrap();
    eventually("it has been read", || dir.join("kept-1/answers-are-saved").exists());
}

fn verifies(rig: &Rig, id: &str) -> bool {
    rig.run(&["answer", "evidence", id, "-o", "evidence.json", "--fleet", "registry.json"]);
    let mut verify = rig.command(&["verify", "evidence.json", "--fleet", "registry.json"]);
    verify.output().unwrap().status.success()
}

#[test]
fn an_answer_from_a_history_that_was_given_up_keeps_its_hosts_and_its_evidence() {
    let mut rig = Rig::start(3, 1, 1);
    restore::ledger(&rig, "backup");
    rig.add(&["h1".into()]);
    rig.await_hosts(0, 2);
    let answer = rig.ask("true").1;
    let id = answer["id"].as_str().unwrap();
    give_up_the_history(&mut rig, |_| {});
    assert_eq!(rig.get(&format!("/v1/queries/{id}/hosts?state=matched"))["hosts"], answer["hosts"]);
    assert!(verifies(&rig, id));
}

#[test]
fn a_kept_answer_counts_for_its_own_hosts_and_not_for_one_that_took_a_number() {
    let mut rig = Rig::start(3, 1, 1);
    restore::ledger(&rig, "backup");
    rig.add(&["h1".into()]);
    rig.await_hosts(0, 2);
    // Matches are learned only if the question reads a fact.
    let ask = |rig: &Rig| {
        let answer = rig.ask(r#"host != "h0" || "x" in signatures"#).1;
        answer["id"].as_str().unwrap().to_owned()
    };
    // The copy names no host, like an answer with too many, so its evidence is searched.
    let (original, id) = (ask(&rig), format!("{:032x}", 1));
    let mut copy = rig.get(&format!("/v1/queries/{original}"));
    copy["hosts"] = json!([]);
    let evidence = rig.get(&format!("/v1/queries/{original}/evidence"));
    save_old_copies(&mut rig, copy, &evidence, 1);
    give_up_the_history(&mut rig, |_| {});
    enrol(&rig, "h1", "h1-again");
    let matched = ["h1", "takes-its-number"]
        .map(|host| rig.get(&format!("/v1/hosts/{host}/matches")).to_string().contains(&id));

    // Whichever leads then has read the saved answers.
    QUERIERS.iter().for_each(|querier| _ = rig.stop(querier, Signal::TERM));
    QUERIERS.iter().for_each(|querier| rig.launch(querier));
    (0..3).for_each(|querier| rig.await_ready(querier));
    eventually("a host is heard", || {
        let reply = rig.client.ask_at(0, "true", None).and_then(|reply| reply.json());
        reply.is_ok_and(|answer: Value| answer["count"] == 1 && answer["saved"] == true)
    });
    let evidence = rig.get(&format!("/v1/queries/{}/evidence", ask(&rig))).to_string();
    let learned = Evidence::from_json(evidence.as_bytes()).unwrap().statement.silent_matches;
    assert_eq!((matched, learned.iter().count()), ([true, false], 0));
}

#[test]
fn a_kept_answer_needs_no_version_from_its_store_that_the_ledger_has_too() {
    let mut rig = Rig::start(3, 1, 1);
    rig.add(&["h1".into()]);
    rig.await_hosts(0, 2);
    rig.run(&["token", "create", "shared", "--role", "reader"]);
    restore::ledger(&rig, "backup");
    let answer = rig.ask("true").1;
    let key = rig.get("/v1/hosts/h1")["key"].as_str().unwrap().to_owned();
    give_up_the_history(&mut rig, |store| spoil(store, &key));
    assert!(verifies(&rig, answer["id"].as_str().unwrap()), "its evidence is rejected");
}

#[test]
fn an_answer_outlasts_the_destruction_of_its_registry() {
    let mut rig = Rig::start(3, 1, 1);
    restore::ledger(&rig, "backup");
    rig.add(&["h1".into()]);
    rig.await_hosts(0, 2);
    let answer = rig.ask("true").1;
    let key = rig.get("/v1/hosts/h1")["key"].as_str().unwrap().to_owned();
    give_up_the_history(&mut rig, |store| spoil(store, &key));
    assert!(verifies(&rig, answer["id"].as_str().unwrap()), "its evidence is rejected");
}

#[test]
fn answers_that_come_back_late_hide_no_newer_match() {
    let mut rig = Rig::start(3, 1, 1);
    let newest = rig.ask("true").1;
    // More than one search lists.
    save_old_copies(&mut rig, newest.clone(), &json!({}), 40);

    let time = |it: &Value| it.as_str().unwrap().parse::<Timestamp>().unwrap().as_millisecond();
    let found = rig.get("/v1/hosts/h0/matches");
    assert!(found["next"].is_u64());
    assert!(time(&found["searched_from"]) >= time(&newest["asked_at"]), "{found}");
    let dates =
        Vec::from_iter(found["answers"].as_array().unwrap().iter().map(|it| time(&it["asked_at"])));
    assert!(dates.is_sorted_by(|a, b| a >= b), "{found}");
}

/// Each is to a question of its own, and older than the last.
fn save_old_copies(rig: &mut Rig, answer: Value, evidence: &Value, copies: u64) {
    QUERIERS.iter().for_each(|querier| _ = rig.stop(querier, Signal::TERM));
    save_in_the_ledgers(rig, answer, evidence, copies);
    QUERIERS.iter().for_each(|querier| rig.launch_in_our_place(querier));
    (0..3).for_each(|querier| rig.await_ready(querier));
}

#[tokio::main]
async fn save_in_the_ledgers(rig: &Rig, mut answer: Value, evidence: &Value, copies: u64) {
    let mut ledgers = Vec::new();
    for querier in QUERIERS {
        let config = tallyproof_querier::ledger_config(&config(rig, querier)).unwrap();
        ledgers.push(Ledger::open(config).await.unwrap());
    }
    for number in 1..=copies {
        let at = Timestamp::now() - Duration::from_secs(3600 * number);
        let (id, expression) = (format!("{number:032x}"), format!("{number} > 0"));
        (answer["id"], answer["where"], answer["asked_at"]) =
            (json!(id), json!(expression), json!(at));
        let (asker, status) = ("admin".into(), "verified".into());
        let asked_at_ms = at.as_millisecond() as u64;
        let summary = Summary { id, expression, asker, status, count: Some(1), asked_at_ms };
        let [answer, evidence] = [&answer, evidence].map(|it| it.to_string().into());
        let record = Record { key: None, summary, answer, evidence };
        ledgers[0].save(record, Instant::now() + Duration::from_secs(90)).await.unwrap();
    }
    for ledger in ledgers {
        ledger.shutdown().await;
    }
}
