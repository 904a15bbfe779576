//! A ledger whose disks are empty or rolled back finds that out by itself.

use std::fs;
use std::process::Command;

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_api::restore::NOT_KEPT;

use crate::population::saved;
use crate::recovery::{await_keepsakes, await_whole, status};
use crate::restore::{QUERIERS, ask_back_in, ledger, restart_from_backup};
use crate::rig::{QUESTION, Rig, eventually};

pub fn while_all_are_stopped(rig: &mut Rig, act: impl FnOnce(&Rig)) {
    QUERIERS.iter().for_each(|querier| _ = rig.stop(querier, Signal::TERM));
    act(rig);
    QUERIERS.iter().for_each(|querier| rig.launch(querier));
    let is_up = |at| rig.client.get_at(at, "/healthz").is_ok();
    eventually("the queriers are up", || (0..QUERIERS.len()).all(is_up));
}

pub fn copy_every_disk(rig: &Rig) {
    let copy = Command::new("cp").arg("-a").args([rig.path("data"), rig.path("snapshot")]).status();
    assert!(copy.unwrap().success());
}

pub fn snapshot_every_disk(rig: &mut Rig) {
    while_all_are_stopped(rig, copy_every_disk);
    (0..QUERIERS.len()).for_each(|querier| rig.await_ready(querier));
}

pub fn roll_every_disk_back(rig: &mut Rig) {
    while_all_are_stopped(rig, |rig| {
        fs::remove_dir_all(rig.path("data")).unwrap();
        fs::rename(rig.path("snapshot"), rig.path("data")).unwrap();
    });
}

/// Lets the first admin's token through the gate, at every querier that runs.
pub fn unlock(rig: &Rig) {
    rig.run(&["restore", "unlock"]);
    let is_locked = |at| {
        let status = rig.client.get_at(at, "/v1/restore").and_then(|it| it.json::<Value>());
        status.is_ok_and(|it| it["is_locked"] == true)
    };
    eventually("every querier knows", || !(0..QUERIERS.len()).any(is_locked));
}

/// Waits until the restore needs an admin, lets one in, and returns what it says is lost.
pub fn await_unconfirmed(rig: &Rig) -> Value {
    let mut status = Value::Null;
    eventually("an admin is needed", || {
        status = rig.client.get("/v1/restore").and_then(|it| it.json()).unwrap_or_default();
        let is_needed = status["unfinished"]["stage"] == "unconfirmed";
        if is_needed && status["is_locked"] == true {
            unlock(rig);
        }
        is_needed && status["is_locked"] == false
    });
    status["unfinished"]["lost"].take()
}

/// `h0` matches, and is switched off.
fn await_whole_without_ruling_out(rig: &Rig, revoked: &str) {
    eventually("the later host is inside the interval", || {
        assert_ne!(status(rig, revoked), 200, "a revoked token works");
        let answer: Value = rig.client.ask(QUESTION).and_then(|it| it.json()).unwrap_or_default();
        assert!(answer["status"] != "verified" || answer["interval"][1] != 0, "{answer}");
        answer["complement"] == 1 && answer["registered"] == 2
    });
    await_whole(rig);
    (0..QUERIERS.len()).for_each(|querier| rig.await_ready(querier));
    assert_eq!(status(rig, revoked), 401);
}

pub fn with_changes_after(copy: impl FnOnce(&mut Rig)) -> (Rig, String) {
    let mut rig = Rig::start(3, 1, 0);
    rig.add(&["h2".into()]);
    let fired = rig.run(&["token", "create", "fired", "--role", "admin"]);
    copy(&mut rig);
    rig.run(&["token", "revoke", "fired"]);
    rig.add(&["h0".into()]);
    rig.await_hosts(0, 2);
    rig.stop("h0", Signal::TERM);
    await_keepsakes(&rig, &["r0"]);
    (rig, fired)
}

#[test]
fn disks_that_are_all_rolled_back_honour_no_revoked_token_and_rule_out_no_later_host() {
    let (mut rig, fired) = with_changes_after(snapshot_every_disk);
    roll_every_disk_back(&mut rig);
    await_whole_without_ruling_out(&rig, &fired);
}

#[test]
fn rolled_back_queriers_verify_nothing_until_a_keeper_has_called() {
    let (mut rig, fired) = with_changes_after(snapshot_every_disk);
    rig.stop("r0", Signal::KILL);
    roll_every_disk_back(&mut rig);
    unlock(&rig);
    let answer = saved(&rig, json!({ "where": "host == 'h0'" }));
    let evidence = rig.get(&format!("/v1/queries/{}/evidence", answer["id"].as_str().unwrap()));
    assert_eq!(evidence["coverage"]["registry_incomplete"], true, "{answer}");
    rig.launch("r0");
    await_unconfirmed(&rig);
    rig.run(&["restore", "confirm"]);
    await_whole_without_ruling_out(&rig, &fired);
    eventually("the interval has an end", || rig.ask("host == 'h2'").1["interval"][1] == 1);
}

#[test]
fn queriers_that_start_on_empty_disks_wait_for_a_restore_and_leave_the_keepsakes_alone() {
    let (mut rig, fired) = with_changes_after(|rig| ledger(rig, "backup"));
    while_all_are_stopped(&mut rig, |rig| fs::remove_dir_all(rig.path("data")).unwrap());
    assert!(await_unconfirmed(&rig).to_string().contains("every saved answer"));
    // Each querier refuses it for good as soon as it has applied what the others have.
    for querier in 0..QUERIERS.len() {
        let status = || rig.client_with(&fired).get_at(querier, "/v1/whoami").unwrap().status;
        eventually("this querier needs an admin too", || {
            assert_ne!(status(), 200, "a revoked token works");
            let own = rig.client.get_at(querier, "/v1/restore").and_then(|it| it.json::<Value>());
            own.unwrap_or_default()["unfinished"]["stage"] == "unconfirmed"
        });
        eventually("it can look the token up", || {
            let reply = rig.client_with(&fired).get_at(querier, "/v1/whoami").unwrap();
            let said = String::from_utf8_lossy(&reply.body);
            assert!(reply.status == 401 || said.contains("cannot check that token now"), "{said}");
            reply.status == 401
        });
    }
    assert_ne!(rig.ask(QUESTION).1["status"], "verified");

    restart_from_backup(&mut rig);
    await_whole_without_ruling_out(&rig, &fired);
}

#[test]
fn with_no_keepsake_a_hosts_certificate_shows_that_the_disks_were_rolled_back() {
    let mut rig = Rig::start(3, 0, 0);
    rig.enrol_all(&["h2".into()]);
    let fired = rig.run(&["token", "create", "fired", "--role", "admin"]);
    snapshot_every_disk(&mut rig);
    rig.run(&["token", "revoke", "fired"]);
    rig.enrol_all(&["h0".into(), "h1".into()]);
    roll_every_disk_back(&mut rig);
    (0..QUERIERS.len()).for_each(|querier| rig.await_ready(querier));
    assert_eq!(ask_back_in(&rig, "h0", |_| {}).status, 503);
    await_unconfirmed(&rig);
    assert_eq!(status(&rig, &fired), 503);

    rig.run(&["restore", "confirm"]);
    eventually("a host of the same loss is let in", || {
        ask_back_in(&rig, "h1", |_| {}).status == 200
    });
}

/// Relays rank sweeps by version and then by term, and the rolled-back term is lower than the lost one.
#[test]
fn a_rollback_that_loses_only_a_term_publishes_a_version() {
    let mut rig = Rig::start(3, 1, 0);
    let version = |rig: &Rig| rig.get("/v1/status")["registry_version"].as_u64();
    await_keepsakes(&rig, &["r0"]);
    let path = rig.path("r0/data/keepsake.json");
    let (kept, before) = (fs::read(&path).unwrap(), version(&rig));
    snapshot_every_disk(&mut rig);
    rig.ask("true");
    eventually("the relay knows of the new term", || fs::read(&path).unwrap() != kept);
    roll_every_disk_back(&mut rig);
    await_whole(&rig);
    assert!(version(&rig) > before);
}

/// The only relay is frozen while `change` is made, and no other shows that. The restore finishes.
fn restored_from_a_stale_keepsake(change: impl FnOnce(&Rig)) -> (Rig, String) {
    let mut rig = Rig::start(3, 1, 0);
    let token = rig.run(&["token", "create", "fired", "--role", "admin"]);
    ledger(&rig, "backup");
    (0..2).for_each(|_| crate::regaining::pass_all_on(&rig, &["r0"]));
    rig.signal("r0", Signal::STOP);
    change(&rig);
    restart_from_backup(&mut rig);
    rig.signal("r0", Signal::CONT);
    await_whole(&rig);
    (0..QUERIERS.len()).for_each(|querier| rig.await_ready(querier));
    (rig, token)
}

#[test]
fn a_certificate_that_is_later_than_every_keepsake_makes_a_finished_restore_unfinished() {
    let (rig, _) = restored_from_a_stale_keepsake(|rig| rig.enrol_all(&["h0".into()]));
    assert_eq!(ask_back_in(&rig, "h0", |_| {}).status, 503);
    assert!(await_unconfirmed(&rig).to_string().contains("no keepsake has"));
}

/// A change that reached no node leaves the same bytes as one that was never made, so no restore can tell.
#[test]
fn a_revocation_that_no_keeper_has_taken_warns_that_a_restore_would_lose_it() {
    let warning = |rig: &Rig, args: &[&str]| {
        let output = rig.command(args).output().unwrap();
        assert!(output.status.success());
        String::from_utf8(output.stderr).unwrap().contains(NOT_KEPT)
    };
    let (rig, _) = restored_from_a_stale_keepsake(|rig| {
        assert!(warning(rig, &["token", "revoke", "fired"]), "it passes for safe");
    });
    assert!(audit_log(&rig).contains("from the keepsakes of 1 relays"));
    let mut names = (0..).map(|it| format!("reader{it}"));
    eventually("a change that the keeper takes does not warn", || {
        !warning(&rig, &["token", "create", &names.next().unwrap(), "--role", "reader"])
    });
}

#[test]
// Known bug (lost data): journal/bugs/r3-k02-every-keeper-is-cut-off.md
#[should_panic(expected = "a revoked token works")]
fn a_revocation_that_no_node_outside_the_ledger_heard_of_outlasts_a_restore() {
    let (rig, fired) =
        restored_from_a_stale_keepsake(|rig| _ = rig.run(&["token", "revoke", "fired"]));
    eventually("the token is refused", || {
        let status = status(&rig, &fired);
        assert_ne!(status, 200, "a revoked token works");
        status == 401
    });
}

/// `h0` and `h1` match, enrolled since the backup, and never call.
fn restored_with_no_keepsake() -> Rig {
    let mut rig = Rig::start(3, 1, 0);
    rig.add(&["h2".into()]);
    ledger(&rig, "backup");
    rig.enrol_all(&["h0".into(), "h1".into()]);
    let _lost = crate::restore::lose_keepsakes(&rig);
    restart_from_backup(&mut rig);
    await_unconfirmed(&rig);
    rig
}

#[test]
fn an_unfinished_restore_allows_for_hosts_that_nothing_records() {
    let rig = restored_with_no_keepsake();
    eventually("the old host says no", || rig.ask(QUESTION).1["complement"] == 1);
    let answer = rig.ask(QUESTION).1;
    assert!(answer["interval"][1].as_u64() > Some(1_000_000), "{answer}");
    assert!(answer["status"] != "verified" && answer["certain"] != true, "{answer}");
}

#[test]
fn a_confirmed_restore_names_what_it_may_lack_and_takes_back_an_unrecorded_host_that_calls() {
    let mut rig = restored_with_no_keepsake();
    assert!(rig.run(&["restore", "status"]).contains("outside every answer until it calls"));
    rig.run(&["restore", "confirm"]);
    assert!(audit_log(&rig).contains("without any enrolment or revocation that no keepsake"));
    ["h0", "h1"].iter().for_each(|host| rig.launch(host));
    eventually("both are counted", || rig.ask(QUESTION).1["interval"] == json!([2, 2]));
}

#[test]
// Known bug (wrong answer): journal/bugs/r3-k24-confirmed-restore-lacks-a-host.md
#[should_panic(expected = "a host is outside the interval")]
fn a_confirmed_restore_allows_for_hosts_that_nothing_records() {
    let rig = restored_with_no_keepsake();
    rig.run(&["restore", "confirm"]);
    eventually("an answer is verified", || {
        let answer = rig.ask(QUESTION).1;
        let most = answer["interval"][1].as_u64();
        assert!(most.is_none_or(|it| it >= 2), "a host is outside the interval: {answer}");
        answer["status"] == "verified"
    });
}

#[test]
fn a_keeper_of_an_earlier_release_shows_a_rollback_though_it_drops_the_stamp() {
    let (mut rig, fired) = with_changes_after(snapshot_every_disk);
    rig.stop("r0", Signal::KILL);
    let path = rig.path("r0/data/keepsake.json");
    let mut keepsake: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    keepsake.as_object_mut().unwrap().remove("stamp");
    fs::write(path, keepsake.to_string()).unwrap();
    roll_every_disk_back(&mut rig);
    rig.launch("r0");
    await_unconfirmed(&rig);
    rig.run(&["restore", "confirm"]);
    eventually("the token is refused", || status(&rig, &fired) == 401);
}

/// A snapshot of running queriers is followed by no new term, so nothing else would show its return.
#[test]
fn the_end_of_a_session_makes_a_new_keepsake() {
    let mut rig = Rig::start(3, 1, 0);
    let secret = crate::recovery::begin_session(&mut rig);
    crate::regaining::pass_all_on(&rig, &["r0"]);
    let kept = || fs::read(rig.path("r0/data/keepsake.json")).unwrap();
    let before = kept();
    rig.run(&["session", "end", "ann"]);
    eventually("it has ended", || status(&rig, &secret) == 401);
    eventually("the relay has a later stamp", || kept() != before);
}

#[test]
fn empty_queriers_that_no_node_has_called_yet_rule_out_no_host() {
    let mut rig = Rig::start(3, 0, 0);
    rig.enrol_all(&["h0".into()]);
    while_all_are_stopped(&mut rig, |rig| fs::remove_dir_all(rig.path("data")).unwrap());
    eventually("an answer is saved", || {
        let answer: Value = rig.client.ask(QUESTION).and_then(|it| it.json()).unwrap_or_default();
        assert!(answer["status"] != "verified", "a host is ruled out");
        answer["saved"] == true
    });
}

/// The snapshots are of running queriers, so no new term follows them. Returns the lost answer's ID.
fn rolled_back_past_an_answer(is_passed_on: bool) -> (Rig, String) {
    let mut rig = Rig::start(3, 1, 0);
    crate::regaining::pass_all_on(&rig, &["r0"]);
    if !is_passed_on {
        rig.signal("r0", Signal::STOP);
    }
    QUERIERS.iter().for_each(|querier| rig.signal(querier, Signal::STOP));
    copy_every_disk(&rig);
    QUERIERS.iter().for_each(|querier| rig.signal(querier, Signal::CONT));
    // A keepsake may have been on its way since before the snapshots.
    let (operator, runtime) = crate::regaining::operator(&rig);
    let statuses = runtime.block_on(operator.statuses()).into_values().flatten();
    let in_snapshots = statuses.map(|it| it.applied).max();
    let id = saved(&rig, json!({ "where": "true" }))["id"].as_str().unwrap().into();
    if is_passed_on {
        eventually("the relay has a later stamp", || {
            let kept = fs::read(rig.path("r0/data/keepsake.json")).unwrap();
            serde_json::from_slice::<Value>(&kept).unwrap()["label"]["revision"].as_u64()
                > in_snapshots
        });
        // Stopping the queriers begins a term.
        rig.signal("r0", Signal::STOP);
    }
    roll_every_disk_back(&mut rig);
    rig.signal("r0", Signal::CONT);
    (rig, id)
}

#[test]
fn a_rollback_that_loses_only_an_answer_is_noticed() {
    let (rig, _) = rolled_back_past_an_answer(true);
    eventually("the rollback is logged", || audit_log(&rig).contains("ledger.restore"));
}

#[test]
fn a_rollback_that_loses_only_answers_which_no_keepsake_shows_is_noticed_once() {
    let mut rig = Rig::start(3, 1, 0);
    crate::regaining::pass_all_on(&rig, &["r0"]);
    let path = rig.path("r0/data/keepsake.json");
    let (kept, before) = (|| fs::read(&path).unwrap(), fs::read(&path).unwrap());
    QUERIERS.iter().for_each(|querier| rig.signal(querier, Signal::STOP));
    copy_every_disk(&rig);
    QUERIERS.iter().for_each(|querier| rig.signal(querier, Signal::CONT));
    // Answers make a keepsake every 10 s, and between two the relay has made many calls.
    for _ in 0..2 {
        let last = kept();
        saved(&rig, json!({ "where": "true" }));
        eventually("the relay has a later keepsake", || kept() != last);
    }
    rig.signal("r0", Signal::STOP);
    fs::write(&path, before).unwrap();
    roll_every_disk_back(&mut rig);
    rig.signal("r0", Signal::CONT);
    // The relay cannot say when that keepsake was last current.
    await_unconfirmed(&rig);
    rig.run(&["restore", "confirm"]);
    crate::regaining::pass_all_on(&rig, &["r0"]);
    assert_eq!(rig.run(&["audit"]).matches("ledger.restore").count(), 1);
}

/// With every copy gone, and no keeper told, nothing differs from a restart.
#[test]
fn an_answer_that_an_unnoticed_rollback_lost_is_missing_and_its_id_goes_to_no_other() {
    let (rig, id) = rolled_back_past_an_answer(false);
    await_whole(&rig);
    assert_ne!(saved(&rig, json!({ "where": "true" }))["id"], id);
    eventually("it is missing", || {
        let status = rig.client.get(&format!("/v1/queries/{id}")).unwrap().status;
        assert_ne!(status, 200);
        status == 404
    });
}

#[test]
// Known bug (lost data): journal/bugs/r3-005-rollback-is-not-noticed.md
#[should_panic(expected = "the rollback is not noticed")]
fn a_rollback_that_loses_only_an_answer_that_no_keeper_has_heard_of_is_noticed() {
    let (rig, _) = rolled_back_past_an_answer(false);
    await_whole(&rig);
    assert!(audit_log(&rig).contains("ledger.restore"), "the rollback is not noticed");
}

fn audit_log(rig: &Rig) -> String {
    String::from_utf8_lossy(&rig.client.get("/v1/audit").unwrap().body).into()
}
