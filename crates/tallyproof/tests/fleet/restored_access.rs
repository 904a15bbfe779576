//! Whoever was shut out before a restore, or during it, stays out.

use rustix::process::Signal;
use serde_json::Value;
use tallyproof_api::enrolment::AgentApplication;
use tallyproof_api::restore::NOT_KEPT;
use tallyproof_registry::SecretKey;

use crate::recovery::{await_keepsakes, await_whole, status};
use crate::regaining::{expire_as_of_old, pass_all_on, restore_whole};
use crate::restore::{QUERIERS, ledger, restart_from_backup};
use crate::rig::{Rig, eventually};
use crate::rollbacks::await_unconfirmed;

#[test]
fn a_revocation_is_on_the_keepers_disks_before_it_is_reported_though_queriers_are_frozen() {
    let rig = Rig::start(5, 1, 0);
    rig.run(&["token", "create", "fired", "--role", "admin"]);
    pass_all_on(&rig, &["r0"]);
    let kept = || std::fs::read(rig.path("r0/data/keepsake.json")).unwrap();
    let leader = rig.get("/v1/status")["leader"].take();
    let followers = ["q2", "q3", "q4"].into_iter().filter(|it| leader != *it);
    followers.take(2).for_each(|querier| rig.signal(querier, Signal::STOP));
    // By then a keeper that called each querier in turn would be waiting for a frozen one.
    std::thread::sleep(std::time::Duration::from_secs(5));
    let before = kept();
    rig.client.prefer(0);
    rig.client.until_done(|client| client.delete("/v1/tokens/fired")).unwrap();
    assert!(kept() != before, "no keeper has the revocation");
}

#[test]
fn a_keepsake_that_comes_late_gives_no_secret_back_to_a_name_that_was_revoked_meanwhile() {
    let mut rig = Rig::start(3, 1, 0);
    let create = |rig: &Rig, name| rig.run(&["token", "create", name, "--role", "admin"]);
    ["ann", "cat"].iter().for_each(|name| _ = create(&rig, name));
    ledger(&rig, "backup");
    let [ann, cat] = ["ann", "cat"].map(|name| rig.run(&["token", "rotate", name]));
    let bob = create(&rig, "bob");
    pass_all_on(&rig, &["r0"]);
    rig.signal("r0", Signal::STOP);
    restart_from_backup(&mut rig);
    await_unconfirmed(&rig);
    rig.run(&["token", "revoke", "ann"]);
    rig.refusal(&["token", "revoke", "bob"]);
    let newest = rig.run(&["token", "rotate", "cat"]);
    rig.signal("r0", Signal::CONT);
    await_whole(&rig);
    (0..QUERIERS.len()).for_each(|querier| rig.await_ready(querier));
    assert_eq!([ann, bob, cat, newest].map(|it| status(&rig, &it)), [401, 401, 401, 200]);
}

#[test]
fn machines_that_were_reimaged_since_the_backup_are_still_told_that_they_were_replaced() {
    let mut rig = Rig::start(3, 1, 0);
    let token =
        rig.run(&["token", "create", "image", "--role", "agent", "--reimage", "any-hardware"]);
    rig.add(&["h0".into()]);
    rig.await_hosts(0, 1);
    rig.stop("h0", Signal::TERM);
    ledger(&rig, "backup");
    let mut enrol =
        rig.command(&["enrol", "agent", "--host", "h0", "--store", "s0", "--dir", "new"]);
    assert!(enrol.env("TALLYPROOF_TOKEN", token).output().unwrap().status.success());
    rig.run(&["enrol", "agent", "--move", "--dir", "new", "--host", "till", "--store", "s1"]);
    restore_whole(&mut rig);
    assert_eq!(rig.client_as("h0").get("/v1/card").unwrap().status, 423);
    assert_eq!(rig.get("/v1/hosts/till")["key"], rig.key("new/agent.key").public().0.to_string());
}

#[test]
fn an_expired_host_that_was_readmitted_and_then_revoked_since_the_backup_is_revoked() {
    let mut rig = Rig::start(3, 1, 0);
    rig.enrol_all(&["h0".into()]);
    expire_as_of_old(&rig);
    ledger(&rig, "backup");
    rig.run(&["host", "readmit", "h0"]);
    eventually("it is a member", || rig.get("/v1/hosts/h0")["until"].is_null());
    rig.run(&["host", "revoke", "h0"]);
    restore_whole(&mut rig);
    assert!(rig.refusal(&["host", "readmit", "h0"]).contains("neither expired nor"));
}

#[test]
fn a_rotation_that_is_finished_again_does_not_pass_for_one_that_shut_out_a_later_host() {
    let mut rig = Rig::start(3, 1, 1);
    let first = rig.get("/v1/keys")["fleet_key"].take();
    rig.run(&["keys", "rotate", "--no-wait"]);
    eventually("the new key is in force", || rig.get("/v1/keys")["fleet_key"] != first);
    ledger(&rig, "backup");
    rig.enrol_all(&["h1".into()]);
    rig.run(&["host", "revoke", "h1"]);
    restore_whole(&mut rig);
    eventually("the old key is retired", || rig.get("/v1/keys")["state"] == "settled");
    assert!(rig.get("/v1/keys")["rotation_due"].is_string());
}

#[test]
fn a_restore_finishes_though_half_of_the_backups_keepers_were_removed() {
    let mut rig = Rig::start(3, 2, 0);
    ledger(&rig, "backup");
    rig.run(&["relay", "remove", "r1"]);
    rig.stop("r1", Signal::KILL);
    restore_whole(&mut rig);
}

#[test]
fn a_querier_that_outlived_the_others_does_not_count_as_the_lost_ledgers_end() {
    let mut rig = Rig::start(3, 1, 0);
    let relay = rig.client_with("relay_0").signing(&rig.key("r0/relay.key"));
    ["q2", "q3"].iter().for_each(|querier| _ = rig.stop(querier, Signal::KILL));
    eventually("it tells relays that it may be out of date", || {
        relay.get("/v1/chart?have=1").is_ok_and(|it| it.status == 200 && it.is_out_of_date)
    });
}

#[test]
fn another_fleets_backup_leaves_the_keepsakes_for_the_right_one() {
    let (mut rig, other) = (Rig::start(3, 1, 0), Rig::start(3, 1, 0));
    let fired = rig.run(&["token", "create", "fired", "--role", "admin"]);
    [&rig, &other].iter().for_each(|it| ledger(it, "backup"));
    std::fs::rename(rig.path("backup"), rig.path("own")).unwrap();
    std::fs::copy(other.path("backup"), rig.path("backup")).unwrap();
    drop(other);
    rig.run(&["token", "revoke", "fired"]);
    pass_all_on(&rig, &["r0"]);
    restart_from_backup(&mut rig);
    eventually("it says so", || await_unconfirmed(&rig).to_string().contains("another fleet's"));

    std::fs::rename(rig.path("own"), rig.path("backup")).unwrap();
    restart_from_backup(&mut rig);
    await_whole(&rig);
    eventually("the token is refused", || status(&rig, &fired) == 401);
}

#[test]
fn a_revocation_while_a_restore_waits_for_a_list_outlasts_the_next_restores() {
    let mut rig = Rig::start(3, 1, 0);
    let fired = rig.run(&["token", "create", "fired", "--role", "admin"]);
    ledger(&rig, "backup");
    let list = serde_json::json!({ "kind": "text", "entries": ["a"] });
    rig.client.put("/v1/lists/feed", &list).unwrap().success().unwrap();
    rig.enrol_all(&["h0".into()]);
    rig.run(&["ledger", "backup", "newer", "--config", "fleet/q1/querier.toml"]);
    for _ in 0..2 {
        pass_all_on(&rig, &["r0"]);
        restart_from_backup(&mut rig);
        assert_eq!(await_unconfirmed(&rig), serde_json::json!(["a change to the list feed"]));
        rig.run(&["token", "revoke", "fired"]);
    }
    pass_all_on(&rig, &["r0"]);
    std::fs::rename(rig.path("newer"), rig.path("backup")).unwrap();
    restart_from_backup(&mut rig);
    await_whole(&rig);
    eventually("the token is refused", || status(&rig, &fired) == 401);
}

#[test]
fn a_revocation_while_too_few_keepsakes_are_back_outlasts_the_next_restore() {
    let mut rig = Rig::start(3, 3, 0);
    let fired = rig.run(&["token", "create", "fired", "--role", "admin"]);
    ledger(&rig, "backup");
    pass_all_on(&rig, &["r0", "r1", "r2"]);
    ["r1", "r2"].iter().for_each(|relay| _ = rig.stop(relay, Signal::KILL));
    restart_from_backup(&mut rig);
    await_unconfirmed(&rig);
    rig.run(&["token", "revoke", "fired"]);
    pass_all_on(&rig, &["r0"]);

    restart_from_backup(&mut rig);
    ["r1", "r2"].iter().for_each(|relay| rig.launch(relay));
    await_unconfirmed(&rig);
    rig.run(&["restore", "confirm"]);
    eventually("the token is refused", || status(&rig, &fired) == 401);
}

/// Only `r0` runs during a first restore, after `spoil` has seen to its keepsake. A token and a setting are changed
/// then. The other two keepers are back for the second restore.
fn changed_before_any_keepsake_was_back(spoil: fn(&Rig), then: fn(&Rig)) -> Rig {
    let mut rig = Rig::start(3, 3, 0);
    let fired = rig.run(&["token", "create", "fired", "--role", "admin"]);
    ledger(&rig, "backup");
    rig.run(&["settings", "--tolerated-offline", "0.01", "--tolerated-absent", "0.05"]);
    pass_all_on(&rig, &["r0", "r1", "r2"]);
    ["r0", "r1", "r2"].iter().for_each(|relay| _ = rig.stop(relay, Signal::KILL));
    spoil(&rig);
    restart_from_backup(&mut rig);
    rig.launch("r0");
    await_unconfirmed(&rig);
    rig.run(&["token", "revoke", "fired"]);
    rig.run(&["settings", "--tolerated-offline", "0.003"]);
    then(&rig);

    restart_from_backup(&mut rig);
    ["r1", "r2"].iter().for_each(|relay| rig.launch(relay));
    await_unconfirmed(&rig);
    eventually("the other keepsakes are back", || {
        rig.get("/v1/settings")["tolerated_absent"] == 0.05
    });
    rig.run(&["restore", "confirm"]);
    eventually("the token is refused", || {
        let status = status(&rig, &fired);
        assert_ne!(status, 200, "a revoked token works");
        status == 401
    });
    rig
}

#[test]
fn changes_before_any_keepsake_is_back_outlast_the_next_restore() {
    let rig = changed_before_any_keepsake_was_back(
        |rig| std::fs::remove_file(rig.path("r0/data/keepsake.json")).unwrap(),
        |rig| await_keepsakes(rig, &["r0"]),
    );
    assert_eq!(rig.get("/v1/settings")["tolerated_offline"], 0.003);
}

#[test]
// Known bug (lost data): journal/bugs/r4-changes-before-any-keepsake-is-back.md
#[should_panic(expected = "a revoked token works")]
fn a_revocation_while_the_only_keeper_holds_an_unreadable_keepsake_outlasts_the_next_restore() {
    let spoil = |rig: &Rig| {
        let path = rig.path("r0/data/keepsake.json");
        let mut kept: serde_json::Value =
            serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
        (kept["stamp"], kept["sealed"]) = ("another".into(), "00".into());
        std::fs::write(path, kept.to_string()).unwrap();
    };
    changed_before_any_keepsake_was_back(spoil, |_| {});
}

#[test]
fn a_revocation_while_all_sixteen_keepers_are_down_outlasts_a_restore() {
    let mut rig = Rig::start(3, 16, 0);
    rig.add(&["r16".into()]);
    let fired = rig.run(&["token", "create", "fired", "--role", "admin"]);
    ledger(&rig, "backup");
    let keepers = Vec::from_iter((0..16).map(|n| format!("r{n}")));
    pass_all_on(&rig, &Vec::from_iter(keepers.iter().map(String::as_str)));
    keepers.iter().for_each(|it| _ = rig.stop(it, Signal::KILL));
    rig.run(&["token", "revoke", "fired"]);
    pass_all_on(&rig, &["r16"]);
    restart_from_backup(&mut rig);
    await_unconfirmed(&rig);
    rig.run(&["restore", "confirm"]);
    eventually("the token is refused", || status(&rig, &fired) == 401);
}

#[test]
fn a_host_that_enrolled_since_the_backup_is_still_known_by_its_hardware() {
    let mut rig = Rig::start(3, 1, 0);
    let token =
        rig.run(&["token", "create", "image", "--role", "agent", "--reimage", "same-hardware"]);
    ledger(&rig, "backup");
    let apply = |rig: &Rig, key: &SecretKey| {
        let mut application = AgentApplication::new(key, "till".into(), "s0".into(), "".into());
        application.hardware = Some("0123456789abcdef".repeat(2));
        rig.client_with(&token).signing(key).post("/v1/hosts", &application).unwrap()
    };
    let [old, new] = [(); 2].map(|()| SecretKey::generate());
    eventually("it has enrolled", || apply(&rig, &old).status == 200);
    restore_whole(&mut rig);
    let refusal = String::from_utf8(apply(&rig, &new).body).unwrap();
    assert!(refusal.contains("may still be running"), "it is taken for another machine: {refusal}");
}

/// Revokes a token while the `unaware` relays are frozen, and restores the backup while only those run.
/// Returns whether the revocation warned.
fn revoke_and_restore_from(rig: &mut Rig, unaware: &[&str], aware: &[&str]) -> bool {
    unaware.iter().for_each(|it| rig.signal(it, Signal::STOP));
    let output = rig.command(&["token", "revoke", "fired"]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    QUERIERS.iter().chain(aware).for_each(|it| rig.signal(it, Signal::STOP));
    restart_from_backup(rig);
    unaware.iter().for_each(|it| rig.signal(it, Signal::CONT));
    String::from_utf8(output.stderr).unwrap().contains(NOT_KEPT)
}

/// Waits until the restore has finished, or needs an admin.
fn finishes_by_itself(rig: &Rig) -> bool {
    let mut unfinished = None;
    eventually("the restore has done what it can", || {
        let status = rig.client.get("/v1/restore").and_then(|it| it.success()?.json::<Value>());
        unfinished = status.ok().map(|mut it| it["unfinished"].take());
        unfinished.as_ref().is_some_and(|it| it.is_null() || it["stage"] == "unconfirmed")
    });
    unfinished == Some(Value::Null)
}

fn backed_up_with_a_token(relays: &[&str]) -> (Rig, String) {
    let rig = Rig::start(3, relays.len(), 0);
    let fired = rig.run(&["token", "create", "fired", "--role", "admin"]);
    ledger(&rig, "backup");
    pass_all_on(&rig, relays);
    (rig, fired)
}

#[test]
fn a_revocation_warns_if_the_keepers_that_lack_it_could_finish_a_restore() {
    let (mut rig, _) = backed_up_with_a_token(&["r0", "r1", "r2"]);
    assert!(revoke_and_restore_from(&mut rig, &["r0", "r1"], &["r2"]), "it passes for safe");
}

#[test]
fn a_restore_waits_for_most_of_the_keepers_though_its_backup_has_fewer() {
    let (mut rig, fired) = backed_up_with_a_token(&["r0"]);
    rig.add(&["r1".into(), "r2".into()]);
    pass_all_on(&rig, &["r0", "r1", "r2"]);
    revoke_and_restore_from(&mut rig, &["r0"], &["r1", "r2"]);
    assert!(!finishes_by_itself(&rig), "it has finished without the revocation");
    ["r1", "r2"].iter().for_each(|it| rig.signal(it, Signal::CONT));
    await_whole(&rig);
    eventually("the token is refused", || status(&rig, &fired) == 401);
}

#[test]
// Known bug (lost data): journal/bugs/r4-change-kept-by-a-minority.md
#[should_panic(expected = "it has finished without the revocation")]
fn a_revocation_is_safe_though_the_earlier_keepers_never_heard_of_the_later_ones() {
    let (mut rig, _) = backed_up_with_a_token(&["r0"]);
    rig.signal("r0", Signal::STOP);
    rig.add(&["r1".into(), "r2".into()]);
    pass_all_on(&rig, &["r1", "r2"]);
    let mut names = (0..).map(|it| format!("reader{it}"));
    eventually("a change that the later keepers take does not warn", || {
        let create = ["token", "create", &names.next().unwrap(), "--role", "reader"];
        !String::from_utf8(rig.command(&create).output().unwrap().stderr)
            .unwrap()
            .contains(NOT_KEPT)
    });
    revoke_and_restore_from(&mut rig, &["r0"], &["r1", "r2"]);
    assert!(!finishes_by_itself(&rig), "it has finished without the revocation");
}

#[test]
fn a_keeper_that_could_not_store_a_revocation_finishes_no_restore_without_it() {
    let (mut rig, _) = backed_up_with_a_token(&["r0"]);
    // Its keepsake can still be read, and the next cannot be written.
    let blocker = rig.path("r0/data/keepsake.json.partial");
    eventually("no keepsake is being written", || std::fs::create_dir(&blocker).is_ok());
    rig.run(&["token", "revoke", "fired"]);
    restart_from_backup(&mut rig);
    assert!(!finishes_by_itself(&rig), "it has finished without the revocation");
}
