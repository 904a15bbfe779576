//! What a restore must not forget of the runs that followed its backup.

use std::fs;
use std::net::TcpListener;

use rustix::process::Signal;
use serde_json::json;
use tallyproof_ledger::{Change, Table};
use tallyproof_registry::Bytes;

use super::{
    assert_it_may_match, await_a_match, await_its_no, check_in, clones, guest, guest_with,
    run_until_it_has_its_own_identity,
};
use crate::clones::{configure, install};
use crate::forgetting::copy_of;
use crate::regaining::{operator, pass_all_on, restore_whole};
use crate::restore::{ledger, restart_from_backup};
use crate::rig::{Rig, eventually};

fn assert_that_the_original_wakes_in_doubt(rig: &Rig) {
    rig.signal("h2", Signal::CONT);
    eventually("the host is heard, and the copy's run is listed", || {
        assert_it_may_match(rig)["failed_count"] == 1 && clones(rig)[0]["sign"] == "older_disk"
    });
}

fn back_up_again(rig: &Rig) {
    fs::remove_file(rig.path("backup")).unwrap();
    ledger(rig, "backup");
}

/// A copy on another card takes the place of `h2`, which is paused. It matches, and an admin dismisses `h2`'s run.
fn replace_and_dismiss(rig: &mut Rig) {
    rig.signal("h2", Signal::STOP);
    copy_of(rig, "h2", "copy");
    install(rig, "copy", "3c:52:82:4e:10:9c");
    fs::remove_file(rig.path("copy/data/machine.json")).unwrap();
    rig.launch("copy");
    await_a_match(rig, "copy");
    eventually("the paused run is open", || clones(rig)[0]["sign"] == "older_disk");
    rig.run(&["host", "clones", "--dismiss", "h2"]);
    eventually("it is dismissed", || clones(rig) == json!([]));
}

#[test]
fn a_copy_that_matched_without_leave_is_not_forgotten_in_a_restore() {
    let mut rig = guest();
    rig.signal("h2", Signal::STOP);
    let port = TcpListener::bind("127.0.0.1:0").unwrap();
    copy_of(&rig, "h2", "copy");
    let nowhere = format!("https://{}", port.local_addr().unwrap());
    configure(&rig, "copy", |it| it.queriers = vec![nowhere]);
    rig.launch("copy");
    await_a_match(&rig, "copy");
    rig.stop("copy", Signal::KILL);
    restore_whole(&mut rig);
    assert_that_the_original_wakes_in_doubt(&rig);
}

fn assert_that_a_dismissed_run_stays_displaced(mut rig: Rig) {
    replace_and_dismiss(&mut rig);
    rig.stop("copy", Signal::TERM);
    restore_whole(&mut rig);
    assert_that_the_original_wakes_in_doubt(&rig);
}

#[test]
fn a_dismissed_guest_is_not_believed_after_a_restore_of_a_backup_that_names_its_run() {
    let rig = guest();
    back_up_again(&rig);
    assert_that_a_dismissed_run_stays_displaced(rig);
}

#[test]
fn a_dismissed_guest_is_not_believed_after_a_restore_of_a_backup_from_before_it_enrolled() {
    assert_that_a_dismissed_run_stays_displaced(guest());
}

#[test]
fn a_dismissed_physical_host_is_not_believed_after_a_restore_of_a_backup_that_has_its_cards() {
    let rig = guest_with("fpu avx");
    back_up_again(&rig);
    assert_that_a_dismissed_run_stays_displaced(rig);
}

#[test]
fn the_successor_of_a_dismissed_run_says_no_by_itself_if_it_runs_through_a_restore() {
    let mut rig = guest();
    replace_and_dismiss(&mut rig);
    rig.set_facts("copy", json!({ "patch": "7.3" }));
    restore_whole(&mut rig);
    await_its_no(&rig);
}

#[test]
fn a_guest_that_ran_through_a_restore_says_no_again_once_its_copy_has_another_key() {
    let mut rig = guest();
    back_up_again(&rig);
    let serial = |rig: &Rig| check_in(rig, "h2", "").latest_notice.map(|it| it.serial);
    let of_backup = serial(&rig);
    restore_whole(&mut rig);
    eventually("it has given notice again", || {
        rig.ask("false");
        serial(&rig) > of_backup
    });
    rig.signal("h2", Signal::STOP);
    copy_of(&rig, "h2", "copy");
    run_until_it_has_its_own_identity(&mut rig, "copy");
    rig.signal("h2", Signal::CONT);
    eventually("no run is open", || clones(&rig) == json!([]));
    await_its_no(&rig);
}

#[test]
fn runs_without_leave_that_a_keepsake_has_no_room_for_are_named_unless_the_backup_has_them() {
    let mut rig = Rig::start(3, 1, 0);
    let hear_many = |rig: &Rig| {
        let row = || format!("{}/7", Bytes::<32>(rand::random()));
        let table = Table::named("stray-runs");
        let change = (0..3000).fold(Change::new(), |all, _| all.put(table, &row(), "0"));
        let (operator, runtime) = operator(rig);
        eventually("they are saved", || runtime.block_on(operator.change(change.clone())).is_ok());
    };
    hear_many(&rig);
    ledger(&rig, "backup");
    hear_many(&rig);
    restore_whole(&mut rig);

    hear_many(&rig);
    pass_all_on(&rig, &["r0"]);
    restart_from_backup(&mut rig);
    eventually("the restore names them", || {
        let said = rig.command(&["restore", "status"]).output().unwrap().stdout;
        String::from_utf8_lossy(&said).contains("some runs that were heard without leave")
    });
}
