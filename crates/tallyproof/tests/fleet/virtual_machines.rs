//! Copies of a virtual machine that look much like their original.

use std::net::{TcpListener, TcpStream};
use std::time::Duration;
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::clones::{configure, install};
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
    started(enrolled_with(processor_flags))
}

fn enrolled_with(processor_flags: &str) -> Rig {
    let rig = Rig::start(3, 1, 0);
    ledger(&rig, "backup");
    rig.enrol_all(&["h2".into()]);
    install(&rig, "h2", A_MAKERS_ADDRESS);
    fs::remove_file(rig.path("h2/data/machine.json")).ok();
    fs::create_dir_all(rig.path("h2/root/proc")).unwrap();
    fs::write(rig.path("h2/root/proc/cpuinfo"), format!("flags\t\t: {processor_flags}\n")).unwrap();
    rig
}

fn started(mut rig: Rig) -> Rig {
    rig.launch("h2");
    eventually("the host says no", || rig.ask(QUESTION).1["certain"] == true);
    rig
}

fn clones(rig: &Rig) -> Value {
    rig.get("/v1/clones")["clones"].take()
}

/// `h2` is copied, matches, and is shut down.
fn with_an_older_copy(rig: Rig) -> Rig {
    copy_of(&rig, "h2", "copy");
    with_a_later_match(rig)
}

fn with_a_later_match(mut rig: Rig) -> Rig {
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
    start_as_an_older_disk(rig, "copy");
}

fn start_as_an_older_disk(rig: &mut Rig, copy: &str) {
    rig.launch(copy);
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
    set_the_leaders_clock(&rig, "-10m");
    assert_it_says_no_after_a_restart(&mut rig);
}

fn assert_it_says_no_after_a_restart(rig: &mut Rig) {
    rig.stop("h2", Signal::TERM);
    rig.launch("h2");
    await_its_no(rig);
}

/// Returns that leader, once it has swept.
fn set_the_leaders_clock(rig: &Rig, offset: &str) -> String {
    let mut leader = Value::Null;
    eventually("there is a leader", || {
        leader = rig.get("/v1/status")["leader"].take();
        leader.is_string()
    });
    set_clock(rig, leader.as_str().unwrap(), offset);
    await_its_no(rig);
    leader.as_str().unwrap().into()
}

/// Starts `h2` with a port that takes no call as its only querier. Returns that, and a real one's address.
fn match_without_leave(rig: &mut Rig) -> (TcpListener, String) {
    let port = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut urls = vec![format!("https://{}", port.local_addr().unwrap())];
    configure(rig, "h2", |it| std::mem::swap(&mut it.queriers, &mut urls));
    rig.launch("h2");
    eventually("it matches", || saved(rig, json!({ "where": "true" }))["count"] == 1);
    (port, urls[0].trim_start_matches("https://").into())
}

pub fn pass_on(call: TcpStream, querier: &str) {
    let Ok(querier) = TcpStream::connect(querier) else { return };
    let back = (querier.try_clone().unwrap(), call.try_clone().unwrap());
    for (mut from, mut to) in [(call, querier), back] {
        thread::spawn(move || std::io::copy(&mut from, &mut to));
    }
}

fn await_its_no(rig: &Rig) {
    eventually("it says no", || {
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

#[test]
fn a_copy_that_was_made_while_the_leaders_clock_was_fast_is_older_all_the_same() {
    let mut rig = guest();
    fake_clocks(&mut rig);
    let leader = set_the_leaders_clock(&rig, "+1h");
    copy_of(&rig, "h2", "copy");
    set_clock(&rig, &leader, "+0");
    start_the_copy(&mut with_a_later_match(rig));
}

/// Its calls to the queriers wait at a proxy until every querier has had the time to read the answer.
#[test]
fn a_guest_is_not_made_older_by_its_own_match_from_before_it_had_leave() {
    let mut rig = guest();
    rig.stop("h2", Signal::TERM);
    let (proxy, querier) = match_without_leave(&mut rig);
    thread::sleep(Duration::from_secs(3));
    thread::spawn(move || proxy.incoming().flatten().for_each(|it| pass_on(it, &querier)));
    await_its_no(&rig);
}

#[test]
fn a_copy_that_lacks_only_answers_without_leave_is_older() {
    let mut rig = guest();
    rig.stop("h2", Signal::TERM);
    copy_of(&rig, "h2", "copy");
    match_without_leave(&mut rig);
    rig.stop("h2", Signal::KILL);
    start_the_copy(&mut rig);
}

#[test]
fn so_is_one_of_a_host_that_has_never_given_notice() {
    let mut rig = enrolled_with("fpu hypervisor avx");
    copy_of(&rig, "h2", "copy");
    match_without_leave(&mut rig);
    rig.stop("h2", Signal::KILL);
    start_the_copy(&mut rig);
}

#[test]
fn such_a_host_is_believed_on_its_own_disk() {
    let mut rig = enrolled_with("fpu hypervisor avx");
    let (_port, querier) = match_without_leave(&mut rig);
    rig.stop("h2", Signal::KILL);
    configure(&rig, "h2", |it| it.queriers = vec![format!("https://{querier}")]);
    rig.launch("h2");
    await_its_no(&rig);
}

#[test]
fn a_copy_from_before_disks_had_dates_is_older_once_its_host_has_dated_one() {
    let rig = enrolled_with("fpu hypervisor avx");
    // As 0.2.0 saved it: a list of one window, with its querier, boot, newest sweep and those seen.
    fs::create_dir_all(rig.path("h2/data")).unwrap();
    fs::write(rig.path("h2/data/replay-window"), [1, 0, 9, 9, 9, 9, 5, 1]).unwrap();
    copy_of(&rig, "h2", "copy");
    start_the_copy(&mut with_a_later_match(started(rig)));
}

fn enrol(rig: &Rig, dir: &str, (host, store): (&str, &str), flag: &str) {
    rig.run(&["enrol", "agent", "--dir", dir, "--host", host, "--store", store, flag]);
}

#[test]
fn an_older_copy_on_other_cards_is_doubted_although_it_is_enrolled_there() {
    // The first leaves the registry as it is.
    for store in ["s0", "s1"] {
        let rig = enrolled_with("fpu avx");
        // A key that has only ever been on this machine.
        enrol(&rig, "h2", ("till", "s0"), "--new-identity");
        rig.run(&["host", "revoke", "h2"]);
        let mut rig = with_an_older_copy(started(rig));
        install(&rig, "copy", "3c:52:82:4e:10:9c");
        enrol(&rig, "copy", ("till", store), "--move");
        start_the_copy(&mut rig);
    }
}

/// Starts an older copy of `h2`, and cures it as the manual says.
fn run_until_it_has_its_own_identity(rig: &mut Rig, copy: &str) {
    start_as_an_older_disk(rig, copy);
    enrol(rig, copy, (copy, "s0"), "--new-identity");
    rig.stop(copy, Signal::TERM);
    rig.run(&["host", "revoke", copy]);
}

#[test]
fn the_next_older_copy_is_doubted_too_and_the_original_is_believed_once_both_have_other_keys() {
    let rig = guest();
    copy_of(&rig, "h2", "second");
    let mut rig = with_an_older_copy(rig);
    run_until_it_has_its_own_identity(&mut rig, "copy");
    rig.run(&["host", "clones", "--dismiss", "h2"]);
    run_until_it_has_its_own_identity(&mut rig, "second");
    assert_ne!(clones(&rig), json!([]));
    rig.set_facts("h2", json!({ "patch": "7.3" }));
    rig.launch("h2");
    eventually("the original says no", || rig.ask(QUESTION).1["certain"] == true);
    assert_eq!(clones(&rig), json!([]));
}

#[test]
fn a_copy_of_the_older_copy_does_not_pass_for_the_original() {
    let mut rig = with_an_older_copy(guest());
    start_the_copy(&mut rig);
    // Until it has an answer that is plainly later than its start.
    thread::sleep(Duration::from_secs(3));
    eventually("it answers", || assert_it_may_match(&rig)["failed_count"] == 1);
    copy_of(&rig, "copy", "second");
    enrol(&rig, "copy", ("copy", "s0"), "--new-identity");
    rig.stop("copy", Signal::TERM);
    rig.run(&["host", "revoke", "copy"]);
    rig.launch("second");
    eventually("it is heard", || assert_it_may_match(&rig)["failed_count"] == 1);
    assert_ne!(clones(&rig), json!([]));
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
