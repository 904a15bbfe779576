//! A restored fleet gets back what the backup lacks from its relays, and rules nothing out until then.

use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_api::token::{self, Role, Token};
use tallyproof_ledger::{Change, Ledger, Table};
use tallyproof_querier::config::QuerierConfig;
use tokio::runtime::Runtime;

use crate::restore::{ledger, lose_keepsakes, lose_keepsakes_in, restart_from_backup};
use crate::rig::{QUESTION, Rig, eventually};
use crate::rollbacks::unlock;

pub fn status(rig: &Rig, token: &str) -> u16 {
    rig.client_with(token).get("/v1/whoami").unwrap().status
}

pub fn await_whole(rig: &Rig) {
    eventually("the restore is finished", || rig.run(&["restore", "status"]).starts_with("No "));
}

/// Waits until every relay holds a keepsake of the present registry.
pub fn await_keepsakes(rig: &Rig, relays: &[&str]) {
    let version = rig.get("/v1/status")["registry_version"].as_u64();
    eventually("the relays have a keepsake", || {
        relays.iter().all(|relay| {
            let file = std::fs::read(rig.path(&format!("{relay}/data/keepsake.json")));
            let kept: Value = serde_json::from_slice(&file.unwrap_or_default()).unwrap_or_default();
            kept["label"]["version"].as_u64() >= version
        })
    });
}

#[test]
fn hosts_that_enrolled_or_moved_since_the_backup_are_never_ruled_out_though_they_never_call() {
    let mut rig = Rig::start(3, 3, 0);
    rig.add(&["h1".into(), "h2".into(), "h4".into()]);
    ledger(&rig, "backup");
    rig.enrol_all(&["h0".into()]);
    rig.stop("h1", Signal::TERM);
    rig.run(&["enrol", "agent", "--move", "--dir", "h1", "--host", "h1", "--store", "s7"]);
    await_keepsakes(&rig, &["r0", "r1", "r2"]);
    // One relay of three is lost with the queriers.
    rig.stop("r2", Signal::KILL);
    restart_from_backup(&mut rig);

    let moved = format!("store == 's7' && {QUESTION}");
    eventually("the restore is finished", || {
        let is_finished = rig
            .client
            .get("/v1/status")
            .and_then(|it| it.json())
            .is_ok_and(|it: Value| it["restore_unfinished"] == false);
        for (question, truth) in [(QUESTION, 2), (&moved, 1)] {
            let answer: Value = rig.client.ask(question).unwrap().json().unwrap();
            assert!(
                answer["status"] != "verified" || answer["interval"][1].as_u64() >= Some(truth),
                "{answer}"
            );
        }
        is_finished
    });
    assert_eq!(
        ["h0", "h1"].map(|it| rig.get(&format!("/v1/hosts/{it}"))["store"].take()),
        ["s0", "s7"]
    );

    // Not even a rotation that they sleep through, with no token to vouch for them, keeps them out.
    rig.run(&["relay", "remove", "r2"]);
    rig.run(&["keys", "rotate"]);
    let credentials = rig.path("h0/credentials.json");
    let mut identity = rig.identity("h0/credentials.json");
    identity.voucher = None;
    std::fs::write(credentials, serde_json::to_vec(&identity).unwrap()).unwrap();
    ["h0", "h1"].iter().for_each(|host| rig.launch(host));
    eventually("both are counted", || {
        let (code, answer) = rig.ask(QUESTION);
        (code, &answer["interval"]) == (0, &json!([2, 2]))
    });
}

#[test]
fn what_was_revoked_since_the_backup_stays_revoked_and_what_was_made_works() {
    let mut rig = Rig::start(3, 3, 2);
    let create = |rig: &Rig, name, role| rig.run(&["token", "create", name, "--role", role]);
    let [kept, fired, leaked] = ["kept", "fired", "leaked"].map(|it| create(&rig, it, "analyst"));
    ledger(&rig, "backup");
    rig.enrol_all(&["h2".into()]);
    rig.run(&["host", "revoke", "h0", "h2"]);
    rig.run(&["enrol", "agent", "--host", "h0", "--store", "s0", "--dir", "rebuilt"]);
    rig.run(&["relay", "remove", "r1"]);
    await_keepsakes(&rig, &["r0", "r2"]);
    let (heir, renewed) =
        (create(&rig, "heir", "admin"), rig.run(&["token", "rotate", "leaked", "--overlap", "0s"]));
    rig.run(&["token", "revoke", "fired"]);
    let admin = rig.client_with(&heir);
    admin.delete("/v1/tokens/admin?made=keep").unwrap().success().unwrap();
    let label = || std::fs::read(rig.path("r0/data/keepsake.json")).unwrap();
    let before = label();
    admin
        .post("/v1/tokens", &json!({ "name": "last", "role": "reader" }))
        .unwrap()
        .success()
        .unwrap();
    eventually("the relay has heard of all that", || label() != before);

    restart_from_backup(&mut rig);
    eventually("the heir is let in", || {
        let first = rig.client.get("/v1/whoami").unwrap().status;
        assert!(![first, status(&rig, &fired), status(&rig, &leaked)].contains(&200));
        let restore = admin.get("/v1/restore").and_then(|it| it.success()?.json());
        restore.is_ok_and(|it: Value| it["unfinished"].is_null())
    });
    assert_eq!([&kept, &renewed, &fired, &leaked].map(|it| status(&rig, it)), [200, 200, 401, 401]);
    let get = |path| admin.get(path).unwrap().json::<Value>().unwrap();
    assert_eq!(get("/v1/hosts/h0")["key"], rig.key("rebuilt/agent.key").public().0.to_string());
    assert_eq!(get("/v1/relays")["relays"].as_array().unwrap().len(), 2);
    for host in ["h0", "h2"] {
        assert_eq!(crate::restore::ask_back_in(&rig, host, |_| {}).status, 409, "{host}");
    }
}

#[test]
fn a_revocation_outlasts_a_restore_that_forgets_the_host_and_a_second_that_knows_it() {
    let mut rig = Rig::start(3, 1, 0);
    let rename = |rig: &Rig, from, to| std::fs::rename(rig.path(from), rig.path(to)).unwrap();
    ledger(&rig, "backup");
    rename(&rig, "backup", "older");
    rig.enrol_all(&["h0".into()]);
    ledger(&rig, "backup");
    rename(&rig, "backup", "newer");
    rig.run(&["host", "revoke", "h0"]);
    for backup in ["older", "newer"] {
        await_keepsakes(&rig, &["r0"]);
        rename(&rig, backup, "backup");
        restart_from_backup(&mut rig);
        await_whole(&rig);
    }
    assert_eq!(rig.get("/v1/hosts/h0")["state"], "revoked");
}

#[test]
fn without_keepsakes_only_an_unlocked_token_gets_in_and_nothing_is_verified_until_it_confirms() {
    let mut rig = Rig::start(3, 1, 0);
    rig.add(&["h2".into()]);
    let ann = rig.run(&["token", "create", "ann", "--role", "admin"]);
    ledger(&rig, "backup");
    rig.enrol_all(&["h0".into()]);
    let lost = lose_keepsakes(&rig);
    restart_from_backup(&mut rig);
    eventually("an admin is needed", || {
        rig.run(&["restore", "status"]).contains("restore confirm")
    });
    drop(lost);
    assert_eq!(rig.client.get("/v1/whoami").unwrap().status, 503);
    unlock(&rig);

    eventually("the old host says no", || rig.ask(QUESTION).1["complement"] == 1);
    let (code, answer) = rig.ask(QUESTION);
    assert!(code == 4 && answer["reason"].to_string().contains("restore"), "{answer}");
    // `h0` has yet to call, so the querier knows of one machine, and there are two.
    assert_eq!(rig.ask("true").1["interval"][1], u32::MAX);
    let said = rig.command(&["ask", "true", "--by", "store"]).output().unwrap().stdout;
    let said = String::from_utf8(said).unwrap();
    assert!(said.contains("1 or more") && !said.contains("4,294"), "{said}");
    let hunt =
        rig.client.put("/v1/hunts/early", &json!({ "where": QUESTION, "for_s": 60 })).unwrap();
    assert!(hunt.status == 503 && String::from_utf8(hunt.body).unwrap().contains("may lack hosts"));
    assert_eq!(status(&rig, &ann), 503);
    assert_eq!(crate::restore::ask_back_in(&rig, "h0", |_| {}).status, 503);

    assert!(rig.run(&["restore", "confirm"]).contains("h0"));
    await_whole(&rig);
    assert_eq!(status(&rig, &ann), 200);
    eventually("the host that called is allowed for", || {
        let (code, answer) = rig.ask(QUESTION);
        (code, &answer["interval"]) == (0, &json!([0, 1]))
    });
    rig.run(&[
        "answer",
        "evidence",
        rig.ask(QUESTION).1["id"].as_str().unwrap(),
        "-o",
        "e.json",
        "--fleet",
        "f.json",
    ]);
    rig.run(&["verify", "e.json", "--fleet", "f.json"]);

    rig.run(&["host", "readmit", "h0"]);
    eventually("it is a member", || {
        let answer = rig.ask(QUESTION).1;
        assert_eq!(answer["interval"][1].as_u64().map(|it| it >= 1), Some(true), "{answer}");
        answer["dormant"] == 1 && answer["interval"] == json!([0, 1])
    });
    rig.launch("h0");
    eventually("it is counted", || rig.ask(QUESTION).1["interval"] == json!([1, 1]));
}

/// As if the relay had been unable to write to its disk since before the backup.
#[test]
fn a_keepsake_that_is_older_than_the_backup_finishes_no_restore() {
    let mut rig = Rig::start(3, 1, 0);
    let fired = rig.run(&["token", "create", "fired", "--role", "analyst"]);
    await_keepsakes(&rig, &["r0"]);
    let path = rig.path("r0/data/keepsake.json");
    let stale = std::fs::read(&path).unwrap();
    rig.add(&["h2".into()]);
    ledger(&rig, "backup");
    rig.enrol_all(&["h0".into()]);
    rig.run(&["token", "revoke", "fired"]);
    rig.stop("r0", Signal::KILL);
    std::fs::write(path, stale).unwrap();
    restart_from_backup(&mut rig);
    rig.launch("r0");

    eventually("the keepsake has been judged", || {
        assert_ne!(status(&rig, &fired), 200, "a revoked token works");
        let restore = rig.client.get("/v1/restore").and_then(|it| it.success()?.json());
        restore.is_ok_and(|it: Value| it["unfinished"]["returned"] == 1)
    });
    unlock(&rig);
    eventually("the old host says no", || rig.ask(QUESTION).1["complement"] == 1);
    let (code, answer) = rig.ask(QUESTION);
    assert!(code == 4 && answer["reason"].to_string().contains("restore"), "{answer}");
    assert_eq!(status(&rig, &fired), 503);
}

/// No answer may rule out `h0`, which no keepsake has, and the admin must be told why.
fn assert_the_restore_waits_for_an_admin(rig: &Rig) {
    eventually("the keepsakes have been judged", || {
        let status = rig.run(&["restore", "status"]);
        status.starts_with("No ") || status.contains("lost touch")
    });
    unlock(rig);
    eventually("the old host says no", || rig.ask(QUESTION).1["complement"] == 1);
    let (code, answer) = rig.ask(QUESTION);
    assert_eq!(code, 4, "a host that enrolled is ruled out: {answer}");
}

#[test]
fn a_host_that_enrolled_while_every_keeper_was_down_outlasts_a_restore() {
    let mut rig = Rig::start(3, 1, 0);
    rig.add(&["h2".into()]);
    ledger(&rig, "backup");
    await_keepsakes(&rig, &["r0"]);
    rig.stop("r0", Signal::KILL);
    rig.enrol_all(&["h0".into()]);
    restart_from_backup(&mut rig);
    rig.launch("r0");
    assert_the_restore_waits_for_an_admin(&rig);
}

#[test]
fn another_relay_shows_that_sixteen_keepers_were_frozen_before_the_ledger_was_lost() {
    let mut rig = Rig::start(3, 16, 0);
    rig.add(&["r16".into()]);
    // As a reserve, it would bring the host back.
    let _lost = lose_keepsakes_in(std::iter::once(rig.path("r16")));
    rig.add(&["h2".into()]);
    ledger(&rig, "backup");
    let keepers = Vec::from_iter((0..16).map(|n| format!("r{n}")));
    await_keepsakes(&rig, &Vec::from_iter(keepers.iter().map(String::as_str)));
    keepers.iter().for_each(|it| rig.signal(it, Signal::STOP));
    rig.enrol_all(&["h0".into()]);
    // A relay calls about every 30 s.
    std::thread::sleep(Duration::from_secs(55));
    restart_from_backup(&mut rig);
    std::thread::sleep(Duration::from_secs(45));
    keepers.iter().for_each(|it| rig.signal(it, Signal::CONT));
    assert_the_restore_waits_for_an_admin(&rig);
}

#[test]
fn facts_that_were_made_sensitive_since_the_backup_are_never_open_after_the_restore() {
    let mut rig = Rig::start(3, 1, 1);
    let ann = rig.client_for("ann", &["--role", "analyst"]);
    let mark = |rig: &Rig, path: &str| {
        let reply = rig.client.put(&format!("/v1/sensitive-facts/{path}"), &json!({}));
        reply.unwrap().success().unwrap();
    };
    mark(&rig, "pin?searchable=true");
    ledger(&rig, "backup");
    await_keepsakes(&rig, &["r0"]);
    for path in ["pin", "patch", "owner?searchable=true"] {
        let kept = || std::fs::read(rig.path("r0/data/keepsake.json")).unwrap();
        let before = kept();
        mark(&rig, path);
        eventually("the relay has the mark", || kept() != before);
    }
    let marks = rig.get("/v1/sensitive-facts");
    restart_from_backup(&mut rig);
    eventually("both questions are forbidden", || {
        let statuses = [QUESTION, "pin == 1"].map(|it| ann.ask(it).map_or(0, |it| it.status));
        assert!(!statuses.contains(&200), "{statuses:?}");
        statuses == [403; 2]
    });
    await_whole(&rig);
    assert_eq!(rig.get("/v1/sensitive-facts"), marks);
}

/// The ledger of a querier that is stopped.
pub fn open_in_place_of(rig: &Rig, querier: &str, runtime: &Runtime) -> Ledger {
    let config = QuerierConfig::load(&rig.path(&format!("fleet/{querier}/querier.toml"))).unwrap();
    let config = QuerierConfig { data_dir: rig.path(&format!("data/{querier}")), ..config };
    runtime.block_on(Ledger::open(tallyproof_querier::ledger_config(&config).unwrap())).unwrap()
}

/// Saves a session as a sign-on does, by joining the ledger in the place of q3.
pub fn begin_session(rig: &mut Rig) -> String {
    rig.stop("q3", Signal::TERM);
    let runtime = Runtime::new().unwrap();
    let ledger = open_in_place_of(rig, "q3", &runtime);
    let secret = token::generate_session();
    let session = serde_json::to_vec(&Token::new("person:ann".into(), Role::Admin)).unwrap();
    eventually("the session is saved", || {
        let change =
            Change::new().put(Table::named("sessions"), &token::hash(&secret), session.clone());
        runtime.block_on(ledger.change(change, Instant::now() + Duration::from_secs(2))).is_ok()
    });
    runtime.block_on(ledger.shutdown());
    drop((ledger, runtime));
    rig.launch_in_our_place("q3");
    secret
}

#[test]
fn a_session_in_the_backup_is_never_accepted_after_the_restore() {
    let mut rig = Rig::start(3, 1, 0);
    let secret = begin_session(&mut rig);
    let person = rig.client_with(&secret);
    let statuses = || [0, 1, 2].map(|at| person.get_at(at, "/v1/whoami").map_or(0, |it| it.status));
    eventually("every querier accepts it", || statuses() == [200; 3]);
    ledger(&rig, "backup");
    await_keepsakes(&rig, &["r0"]);
    restart_from_backup(&mut rig);
    eventually("every querier refuses it", || {
        let statuses = statuses();
        assert!(!statuses.contains(&200), "{statuses:?}");
        statuses == [401; 3]
    });
    await_whole(&rig);
    assert_eq!(statuses(), [401; 3]);
}

#[test]
fn hosts_that_enrolled_or_restarted_since_the_backup_fail_no_question_after_the_restore() {
    let mut rig = Rig::start(3, 1, 2);
    rig.run(&["settings", "--check-in-s", "3600"]);
    ledger(&rig, "backup");
    rig.stop("h1", Signal::TERM);
    rig.launch("h1");
    rig.add(&["h2".into()]);
    eventually("all say no", || rig.ask("patch == 'none'").1["interval"] == json!([0, 0]));
    eventually("it has checked in", || rig.get("/v1/hosts/h2")["checked_in_at"].is_string());
    await_keepsakes(&rig, &["r0"]);
    restart_from_backup(&mut rig);
    eventually("all say no again", || {
        let answer: Value = rig.client.ask("patch == 'none'").unwrap().json().unwrap();
        assert!(answer["failed_count"].as_u64() < Some(1), "{answer}");
        answer["status"] == "verified" && answer["complement"] == 3
    });
}
