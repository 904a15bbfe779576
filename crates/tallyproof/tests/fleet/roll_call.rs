//! Queriers that have all restarted trust their disks only once a keeper or an admin vouches for those.

use std::fs;

use rustix::process::Signal;
use serde_json::json;

use crate::population::saved;
use crate::recovery::{await_keepsakes, status};
use crate::regaining::pass_all_on;
use crate::restore::QUERIERS;
use crate::rig::{Rig, eventually};
use crate::rollbacks::{
    await_unconfirmed, roll_every_disk_back, snapshot_every_disk, while_all_are_stopped,
    with_changes_after,
};

fn await_all_ready(rig: &Rig) {
    (0..QUERIERS.len()).for_each(|querier| rig.await_ready(querier));
}

/// The relay has come for a second keepsake, and so has shown its first.
fn snapshot_once_vouched_for(rig: &mut Rig) {
    (0..2).for_each(|_| pass_all_on(rig, &["r0"]));
    snapshot_every_disk(rig);
}

fn assert_the_later_host_is_not_ruled_out(rig: &Rig) {
    let answer = saved(rig, json!({ "where": "host == 'h0'" }));
    assert!(answer["status"] != "verified" && answer["interval"][1] != 0, "{answer}");
    let evidence = rig.get(&format!("/v1/queries/{}/evidence", answer["id"].as_str().unwrap()));
    assert_eq!(evidence["coverage"]["registry_incomplete"], true, "{answer}");
}

#[test]
fn a_rolling_restart_does_not_vouch_for_disks_that_were_rolled_back() {
    let (mut rig, _) = with_changes_after(snapshot_once_vouched_for);
    rig.stop("r0", Signal::KILL);
    roll_every_disk_back(&mut rig);
    await_all_ready(&rig);
    for querier in QUERIERS {
        rig.stop(querier, Signal::TERM);
        rig.launch(querier);
        await_all_ready(&rig);
    }
    assert_the_later_host_is_not_ruled_out(&rig);
}

#[test]
fn nor_does_a_keeper_that_has_lost_its_keepsake_but_an_admin_can() {
    let (mut rig, _) = with_changes_after(snapshot_once_vouched_for);
    rig.stop("r0", Signal::KILL);
    fs::remove_file(rig.path("r0/data/keepsake.json")).unwrap();
    roll_every_disk_back(&mut rig);
    rig.launch("r0");
    await_all_ready(&rig);
    assert_the_later_host_is_not_ruled_out(&rig);

    // It must not have been handed one to vouch with.
    while_all_are_stopped(&mut rig, |_| {});
    await_all_ready(&rig);
    assert_the_later_host_is_not_ruled_out(&rig);

    assert!(rig.run(&["restore", "status"]).contains("restore confirm"));
    assert!(rig.run(&["restore", "confirm"]).starts_with("No "));
    await_keepsakes(&rig, &["r0"]);
    eventually("answers are verified", || rig.ask("true").1["status"] == "verified");
}

#[test]
fn rolled_back_queriers_honour_no_revoked_token_before_a_keeper_has_called() {
    let (mut rig, fired) = with_changes_after(snapshot_once_vouched_for);
    rig.stop("r0", Signal::KILL);
    roll_every_disk_back(&mut rig);
    await_all_ready(&rig);
    assert_eq!(status(&rig, &fired), 503);
    rig.launch("r0");
    await_unconfirmed(&rig);
    rig.run(&["restore", "confirm"]);
    eventually("the token is refused for good", || status(&rig, &fired) == 401);
}

/// Returns the secret of the admin who revoked the first. The only relay is down.
fn with_the_first_admin_revoked_after(copy: impl FnOnce(&mut Rig)) -> (Rig, String) {
    let mut rig = Rig::start(3, 1, 0);
    let heir = rig.run(&["token", "create", "heir", "--role", "admin"]);
    (0..2).for_each(|_| pass_all_on(&rig, &["r0"]));
    copy(&mut rig);
    rig.client_with(&heir).delete("/v1/tokens/admin").unwrap().success().unwrap();
    rig.stop("r0", Signal::KILL);
    (rig, heir)
}

#[test]
fn a_restart_with_the_keepers_down_lets_an_admin_in_and_everyone_once_one_calls() {
    let mut reader = String::new();
    let (mut rig, heir) = with_the_first_admin_revoked_after(|rig| {
        reader = rig.run(&["token", "create", "reader", "--role", "reader"]);
    });
    while_all_are_stopped(&mut rig, |_| {});
    await_all_ready(&rig);
    assert_eq!(status(&rig, &heir), 200);
    rig.launch("r0");
    eventually("the reader gets in", || status(&rig, &reader) == 200);
}

#[test]
#[should_panic(expected = "a revoked token works")]
fn nor_do_rolled_back_queriers_honour_the_first_admin_token_if_that_was_revoked() {
    let (mut rig, _) = with_the_first_admin_revoked_after(snapshot_every_disk);
    roll_every_disk_back(&mut rig);
    await_all_ready(&rig);
    assert_ne!(rig.client.get("/v1/whoami").unwrap().status, 200, "a revoked token works");
}
