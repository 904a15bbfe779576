//! Copies of a virtual machine that look much like their original.

use std::time::Duration;
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::clones::install;
use crate::forgetting::copy_of;
use crate::population::saved;
use crate::regaining::restore_whole;
use crate::restore::{fake_clocks, ledger, set_clock};
use crate::rig::{QUESTION, Rig, eventually};

const A_MAKERS_ADDRESS: &str = "3c:52:82:4e:10:9b";

/// `h2` is a guest that enrolled after a backup, and says no.
fn guest() -> Rig {
    guest_with("fpu hypervisor avx")
}

fn guest_with(processor_flags: &str) -> Rig {
    let mut rig = Rig::start(3, 1, 0);
    ledger(&rig, "backup");
    rig.enrol_all(&["h2".into()]);
    install(&rig, "h2", A_MAKERS_ADDRESS);
    fs::remove_file(rig.path("h2/data/machine.json")).ok();
    fs::create_dir_all(rig.path("h2/root/proc")).unwrap();
    fs::write(rig.path("h2/root/proc/cpuinfo"), format!("flags\t\t: {processor_flags}\n")).unwrap();
    rig.launch("h2");
    eventually("the host says no", || rig.ask(QUESTION).1["certain"] == true);
    rig
}

fn clones(rig: &Rig) -> Value {
    rig.get("/v1/clones")["clones"].take()
}

/// `h2` is copied, matches, and is shut down.
fn with_an_older_copy(mut rig: Rig) -> Rig {
    copy_of(&rig, "h2", "copy");
    // Sweeps are dated in whole seconds, and a disk may be behind by one.
    thread::sleep(Duration::from_secs(3));
    rig.set_facts("h2", json!({ "patch": "7.2" }));
    eventually("it matches", || saved(&rig, json!({ "where": QUESTION }))["count"] == 1);
    rig.stop("h2", Signal::TERM);
    rig
}

fn assert_it_may_match(rig: &Rig) -> Value {
    let answer = saved(rig, json!({ "where": QUESTION }));
    assert_ne!(answer["interval"][1], 0, "the original is ruled out: {answer}");
    answer
}

fn start_the_copy(rig: &mut Rig) {
    rig.launch("copy");
    eventually("the copy is heard and listed", || {
        assert_it_may_match(rig)["failed_count"] == 1 && clones(rig) != json!([])
    });
}

#[test]
fn an_older_copy_of_a_guest_is_doubted_although_its_card_has_a_makers_address() {
    start_the_copy(&mut with_an_older_copy(guest()));
}

#[test]
fn an_older_copy_stays_doubted_all_through_a_move_of_its_original() {
    let mut rig = with_an_older_copy(guest());
    start_the_copy(&mut rig);
    thread::scope(|scope| {
        let moving = scope.spawn(|| {
            rig.run(&["enrol", "agent", "--move", "--dir", "h2", "--host", "h2", "--store", "s1"])
        });
        while !moving.is_finished() {
            assert_it_may_match(&rig);
        }
    });
    assert_it_may_match(&rig);
}

#[test]
fn an_older_copy_of_a_host_that_enrolled_since_the_backup_is_doubted_after_a_restore() {
    let mut rig = with_an_older_copy(guest());
    restore_whole(&mut rig);
    start_the_copy(&mut rig);
}

#[test]
fn a_guest_that_is_cloned_while_it_runs_reports_itself_once_it_has_other_cards() {
    let rig = guest();
    install(&rig, "h2", "52:54:00:12:34:56");
    eventually("it is listed", || clones(&rig).to_string().contains("other_hardware"));
    eventually("it may match", || saved(&rig, json!({ "where": QUESTION }))["interval"][1] == 1);
}

#[test]
fn a_guest_that_restarts_on_its_own_disk_is_believed_although_the_leaders_clock_is_slow() {
    let mut rig = guest();
    fake_clocks(&mut rig);
    eventually("the host says no", || rig.ask(QUESTION).1["certain"] == true);
    set_clock(&rig, rig.get("/v1/status")["leader"].as_str().unwrap(), "-10m");
    eventually("the host says no", || rig.ask(QUESTION).1["certain"] == true);
    assert_it_says_no_after_a_restart(&mut rig);
}

fn assert_it_says_no_after_a_restart(rig: &mut Rig) {
    rig.stop("h2", Signal::TERM);
    rig.launch("h2");
    eventually("it says no again", || {
        assert_eq!(clones(rig), json!([]));
        rig.ask(QUESTION).1["certain"] == true
    });
}

#[test]
fn a_physical_host_whose_dock_is_swapped_while_it_runs_is_no_clone_then_or_after_a_restart() {
    const DOCK: &str = "3c:52:82:4e:10:9c";
    let mut rig = guest();
    fs::remove_file(rig.path("h2/root/proc/cpuinfo")).unwrap();
    // In one step, since the agent may look at any time.
    fs::write(rig.path("address"), DOCK).unwrap();
    fs::rename(rig.path("address"), rig.path("h2/root/sys/class/net/eth0/address")).unwrap();
    eventually("it has saved the new card", || {
        assert_eq!(clones(&rig), json!([]));
        fs::read_to_string(rig.path("h2/data/machine.json")).unwrap().contains(DOCK)
    });
    assert_it_says_no_after_a_restart(&mut rig);
}

/// See journal/bugs/r3-k05-copy-that-is-as-new-as-its-original.md.
#[test]
#[should_panic(expected = "the original is ruled out")]
fn a_copy_that_has_every_answer_does_not_say_no_for_its_original() {
    let mut rig = guest();
    rig.stop("h2", Signal::TERM);
    copy_of(&rig, "h2", "copy");
    rig.set_facts("h2", json!({ "patch": "7.2" }));
    rig.launch("copy");
    eventually("the copy is listed", || {
        assert_ne!(rig.ask(QUESTION).1["certain"], true, "the original is ruled out");
        clones(&rig) != json!([])
    });
}

/// See journal/bugs/r3-k07-guest-with-a-makers-address.md.
#[test]
#[should_panic(expected = "the original is ruled out")]
fn an_older_copy_of_a_guest_is_doubted_although_its_hypervisor_is_hidden() {
    start_the_copy(&mut with_an_older_copy(guest_with("fpu avx")));
}
