//! Copies of a virtual machine that look much like their original.

mod overtaken_runs;
mod restored_runs;

use std::net::{TcpListener, TcpStream};
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_api::handover::Turn;
use tallyproof_api::identity::CheckIn;
use tallyproof_api::notice::{Notifier, Power};

use crate::clones::{configure, install};
use crate::forgetting::copy_of;
use crate::population::saved;
use crate::regaining::restore_whole;
use crate::restore::{fake_clocks, ledger, set_clock};
use crate::rig::{QUESTION, Rig, eventually};

const NOBODY: &str = "patch == 'infected'";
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
    await_a_match(&rig, "h2");
    rig.stop("h2", Signal::TERM);
    rig
}

fn await_a_match(rig: &Rig, machine: &str) {
    rig.set_facts(machine, json!({ "patch": "7.2" }));
    eventually("it matches", || saved(rig, json!({ "where": QUESTION }))["count"] == 1);
}

/// For these machines, and any other that is not running.
fn cut_the_power(rig: &mut Rig, machines: &[&str]) {
    machines.iter().for_each(|it| _ = rig.stop(it, Signal::KILL));
    fs::remove_dir_all(rig.path("run")).unwrap();
}

fn check_in(rig: &Rig, host: &str, query: &str) -> CheckIn {
    let mut reply = None;
    eventually("a check-in is answered", || {
        let sent = rig.client_as(host).get(&format!("/v1/card?{query}"));
        reply = sent.and_then(|it| it.success()?.json()).ok();
        reply.is_some()
    });
    reply.unwrap()
}

pub fn latest_run(rig: &Rig, host: &str) -> u32 {
    check_in(rig, host, "").latest_notice.map_or(0, |it| it.run)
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
fn an_older_copys_value_rules_its_original_out_of_no_group() {
    let mut rig = with_an_older_copy(guest());
    start_the_copy(&mut rig);
    eventually("it is heard", || {
        let answer = saved(&rig, json!({ "where": "host == 'h2'", "group_by": "patch" }));
        assert_eq!(answer["certain"], false, "{answer}");
        answer["status"] == "verified" && answer["groups"][0]["interval"] == json!([1, 2])
    });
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

/// Its calls to the queriers wait at a proxy.
#[test]
fn a_guest_is_not_made_older_by_its_own_match_from_before_it_had_leave() {
    let mut rig = guest();
    rig.stop("h2", Signal::TERM);
    let (proxy, querier) = match_without_leave(&mut rig);
    eventually("its run is on record", || check_in(&rig, "h2", "").wants_notice);
    thread::spawn(move || proxy.incoming().flatten().for_each(|it| pass_on(it, &querier)));
    await_its_no(&rig);
    eventually("that record is gone", || !check_in(&rig, "h2", "").wants_notice);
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
fn a_copy_is_doubted_although_its_original_has_never_given_notice() {
    let mut rig = enrolled_with("fpu hypervisor avx");
    copy_of(&rig, "h2", "copy");
    match_without_leave(&mut rig);
    rig.stop("h2", Signal::KILL);
    start_the_copy(&mut rig);
}

#[test]
fn a_guest_that_crashed_before_it_ever_had_leave_is_believed_on_its_own_disk() {
    let mut rig = enrolled_with("fpu hypervisor avx");
    let (_port, querier) = match_without_leave(&mut rig);
    rig.stop("h2", Signal::KILL);
    configure(&rig, "h2", |it| it.queriers = vec![format!("https://{querier}")]);
    rig.launch("h2");
    await_its_no(&rig);
}

/// Gives the notices of an agent of an earlier release, which has no secret.
pub fn run_an_earlier_release(rig: &Rig, host: &str) {
    let agent = rig.identity(&format!("{host}/credentials.json")).credentials.agent;
    let run = Notifier::new(agent, rig.key(&format!("{host}/agent.key")));
    run.claim(|it| it.lacks_leave = true);
    for power in [Power::On, Power::Off] {
        run.set(power);
        eventually("it is taken", || run.send(&rig.client, 0).is_ok_and(|it| it.status == 200));
    }
}

#[test]
fn a_guest_is_believed_once_at_its_upgrade_and_a_copy_from_before_that_is_not() {
    let rig = enrolled_with("fpu hypervisor avx");
    run_an_earlier_release(&rig, "h2");
    copy_of(&rig, "h2", "copy");
    start_the_copy(&mut with_a_later_match(started(rig)));
}

#[test]
fn a_guest_whose_agent_has_no_secret_leaves_its_run_open_when_it_restarts() {
    let rig = enrolled_with("fpu hypervisor avx");
    run_an_earlier_release(&rig, "h2");
    assert_eq!(clones(&rig), json!([]));
    run_an_earlier_release(&rig, "h2");
    eventually("it is listed", || clones(&rig)[0]["sign"] == "older_disk");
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
    copy_of(&rig, "copy", "second");
    enrol(&rig, "copy", ("copy", "s0"), "--new-identity");
    rig.stop("copy", Signal::TERM);
    rig.run(&["host", "revoke", "copy"]);
    rig.launch("second");
    eventually("it is heard", || assert_it_may_match(&rig)["failed_count"] == 1);
    assert_ne!(clones(&rig), json!([]));
}

/// Until it starts, a stopped disk whose exact copy has taken over is like any backup.
#[test]
fn a_stopped_disk_whose_exact_copy_took_over_is_found_when_it_starts() {
    let mut rig = guest();
    rig.stop("h2", Signal::TERM);
    copy_of(&rig, "h2", "copy");
    rig.launch("copy");
    await_a_match(&rig, "copy");
    rig.stop("copy", Signal::TERM);
    start_as_an_older_disk(&mut rig, "h2");
}

#[test]
// Known bug (wrong answer): journal/handover.md
#[should_panic(expected = "the original is ruled out")]
fn an_exact_copy_of_a_stopped_disk_does_not_say_no_for_its_original() {
    let mut rig = guest();
    rig.stop("h2", Signal::TERM);
    copy_of(&rig, "h2", "copy");
    rig.set_facts("h2", json!({ "patch": "7.2" }));
    start_the_copy(&mut rig);
}

#[test]
// Known bug (wrong answer): journal/handover.md
#[should_panic(expected = "the original is ruled out")]
fn an_older_copy_of_a_guest_is_doubted_although_its_hypervisor_is_hidden() {
    start_the_copy(&mut with_an_older_copy(guest_with("fpu avx")));
}

/// With a maker's card and nothing that shows a hypervisor, a copy sends what a write filter does.
#[test]
fn a_guest_whose_hypervisor_is_hidden_is_found_once_it_runs_beside_its_copy() {
    let mut rig = guest_with("fpu avx");
    copy_of(&rig, "h2", "copy");
    rig.launch("copy");
    eventually("the copy is listed", || clones(&rig)[0]["sign"] == "heard_elsewhere");
    assert_it_may_match(&rig);
}

#[test]
fn an_older_copy_is_doubted_if_only_its_firmware_shows_a_guest() {
    let rig = enrolled_with("fpu avx");
    let firmware = rig.path("h2/root/sys/class/dmi/id");
    fs::create_dir_all(&firmware).unwrap();
    fs::write(firmware.join("sys_vendor"), "Microsoft Corporation\n").unwrap();
    fs::write(firmware.join("product_name"), "Virtual Machine\n").unwrap();
    start_the_copy(&mut with_an_older_copy(started(rig)));
}

#[test]
fn a_copy_that_has_the_last_answer_of_a_guest_that_lost_power_is_doubted() {
    let mut rig = guest();
    await_a_match(&rig, "h2");
    cut_the_power(&mut rig, &["h2"]);
    copy_of(&rig, "h2", "copy");
    rig.set_facts("copy", json!({ "patch": "7.3" }));
    start_the_copy(&mut rig);
}

#[test]
fn a_paused_guest_does_not_say_no_for_a_copy_that_matched_meanwhile_and_is_off() {
    let mut rig = guest();
    let paused = latest_run(&rig, "h2");
    rig.signal("h2", Signal::STOP);
    copy_of(&rig, "h2", "copy");
    rig.launch("copy");
    await_a_match(&rig, "copy");
    rig.stop("copy", Signal::TERM);
    rig.signal("h2", Signal::CONT);
    eventually("it has leave again, and is heard", || {
        let has_leave = latest_run(&rig, "h2") == paused;
        assert_it_may_match(&rig)["failed_count"] == 1 && has_leave
    });
    eventually("only the copy's run is open", || clones(&rig).as_array().unwrap().len() == 1);
    assert_it_may_match(&rig);

    // The copy is the one that is kept, and the other is given an identity of its own.
    enrol(&rig, "h2", ("other", "s0"), "--new-identity");
    rig.stop("h2", Signal::TERM);
    rig.run(&["host", "revoke", "other"]);
    rig.set_facts("copy", json!({ "patch": "7.3" }));
    rig.launch("copy");
    eventually("it says no, with nothing dismissed", || rig.ask(QUESTION).1["certain"] == true);
}

#[test]
fn a_paused_guest_that_is_shut_down_as_it_wakes_leaves_its_copys_run_open() {
    let mut rig = guest();
    let agent = rig.identity("h2/credentials.json").credentials.agent;
    let paused = Notifier::of_run(agent, rig.key("h2/agent.key"), latest_run(&rig, "h2"));
    rig.stop("h2", Signal::KILL);
    copy_of(&rig, "h2", "copy");
    rig.launch("copy");
    await_a_match(&rig, "copy");
    rig.stop("copy", Signal::KILL);
    paused.set(Power::Off);
    eventually("it is taken", || paused.send(&rig.client, 0).is_ok_and(|it| it.status == 200));
    rig.launch("h2");
    eventually("it is heard", || assert_it_may_match(&rig)["failed_count"] == 1);
    eventually("it has leave", || ![0, paused.run()].contains(&latest_run(&rig, "h2")));
    assert_it_may_match(&rig);
}

/// The other machine is played by a check-in, with this run's number and a turn of its own.
#[test]
fn a_copy_of_an_agents_memory_is_found_at_the_next_check_in() {
    let rig = enrolled_with("fpu hypervisor avx");
    rig.run(&["settings", "--check-in-s", "10"]);
    let rig = started(rig);
    let run = latest_run(&rig, "h2");
    let latest_turn = || check_in(&rig, "h2", &format!("run={run}&turn=0")).latest_turn;
    eventually("its own turns change nothing", || latest_turn().count() >= 2);
    assert_eq!((latest_run(&rig, "h2"), clones(&rig)), (run, json!([])));

    let Turn(other) = latest_turn().next().next().next();
    check_in(&rig, "h2", &format!("run={run}&turn={other}"));
    eventually("the shared run is open", || clones(&rig)[0]["sign"] == "older_disk");
    eventually("it is heard", || assert_it_may_match(&rig)["failed_count"] == 1);
}

#[test]
fn a_copy_of_an_agents_memory_that_restarts_before_it_checks_in_is_doubted() {
    let mut rig = guest();
    rig.stop("h2", Signal::KILL);
    let run = latest_run(&rig, "h2");
    let query = format!("run={run}&turn={}", 100_u64 << 32);
    check_in(&rig, "h2", &query);
    eventually("every querier has the other machine's turn", || {
        let (client, path) = (rig.client_as("h2"), format!("/v1/card?run={run}&turn=0"));
        let latest = |at| client.get_at(at, &path).and_then(|it| it.json::<CheckIn>());
        (0..3).all(|at| latest(at).is_ok_and(|it| it.latest_turn.count() == 100))
    });
    rig.launch("h2");
    eventually("a run is open", || clones(&rig)[0]["sign"] == "older_disk");
}

#[test]
fn a_stopped_copy_from_after_the_backup_is_doubted_after_a_restore() {
    let mut rig = guest();
    fs::remove_file(rig.path("backup")).unwrap();
    ledger(&rig, "backup");
    rig.stop("h2", Signal::TERM);
    copy_of(&rig, "h2", "copy");
    rig.launch("h2");
    let mut rig = with_a_later_match(rig);
    restore_whole(&mut rig);
    start_the_copy(&mut rig);
}

#[test]
fn a_physical_host_ends_its_own_run_without_leave_and_not_a_copys_from_while_it_slept() {
    let mut rig = guest_with("fpu avx");
    rig.stop("h2", Signal::TERM);
    let (_port, querier) = match_without_leave(&mut rig);
    eventually("its run is on record", || check_in(&rig, "h2", "").wants_notice);
    cut_the_power(&mut rig, &["h2"]);
    copy_of(&rig, "h2", "copy");
    configure(&rig, "h2", |it| it.queriers = vec![format!("https://{querier}")]);
    rig.launch("h2");
    await_its_no(&rig);

    rig.signal("h2", Signal::STOP);
    rig.launch("copy");
    await_a_match(&rig, "copy");
    rig.stop("copy", Signal::KILL);
    rig.signal("h2", Signal::CONT);
    eventually("the host is heard, and the copy's run is listed", || {
        assert_it_may_match(&rig)["failed_count"] == 1 && clones(&rig)[0]["sign"] == "older_disk"
    });
}

#[test]
fn a_physical_host_that_gains_cards_says_no_by_itself_after_each_power_cut() {
    let mut rig = guest_with("fpu avx");
    let gain = |rig: &Rig, name: &str, address: &str| {
        let (draft, card) = (rig.path("card"), rig.path("h2/root/sys/class/net").join(name));
        fs::create_dir_all(draft.join("device")).unwrap();
        fs::write(draft.join("addr_assign_type"), "0\n").unwrap();
        fs::write(draft.join("address"), address).unwrap();
        fs::rename(draft, card).unwrap();
    };
    let serial = |rig: &Rig| check_in(rig, "h2", "").latest_notice.map(|it| it.serial);
    let before = serial(&rig);
    gain(&rig, "eth1", "3c:52:82:4e:10:9c");
    eventually("it has saved the card, and given notice of it", || {
        let known = fs::read_to_string(rig.path("h2/data/machine.json")).unwrap();
        known.contains("10:9c") && serial(&rig) > before
    });
    cut_the_power(&mut rig, &["h2"]);
    gain(&rig, "eth2", "3c:52:82:4e:10:9d");
    rig.launch("h2");
    await_its_no(&rig);
}

#[test]
fn guests_that_lose_power_are_listed_a_few_times_at_most_and_are_dismissed_together() {
    let mut rig = Rig::start(3, 1, 4);
    let hosts = ["h0", "h1", "h2", "h3"];
    eventually("every host says no", || rig.ask(NOBODY).1["certain"] == true);
    for _ in 0..5 {
        let before = hosts.map(|it| latest_run(&rig, it));
        cut_the_power(&mut rig, &hosts);
        hosts.iter().for_each(|it| rig.launch(it));
        eventually("each has leave again", || {
            rig.ask(NOBODY);
            hosts.iter().zip(before).all(|(it, before)| latest_run(&rig, it) != before)
        });
    }
    let listed = |rig: &Rig| clones(rig).as_array().unwrap().len();
    eventually("each has four rows", || listed(&rig) == 16);
    assert_eq!(rig.ask(NOBODY).1["interval"], json!([0, 4]));

    let analyst = rig.client_with(&rig.run(&["token", "create", "ann", "--role", "analyst"]));
    assert_eq!(analyst.delete("/v1/clones?until=2100-01-01T00:00:00Z").unwrap().status, 403);
    for path in ["/v1/clones", "/v1/clones?until=2100-01-01T00:00:00Z"] {
        assert_eq!(rig.client.delete(path).unwrap().status, 400);
    }
    let dismiss = |flags: &[&'static str]| [&["host", "clones", "--dismiss-open"], flags].concat();
    assert!(rig.refusal(&dismiss(&["--store", "s9"])).contains("s9"));
    rig.run(&dismiss(&["--since", "2100-01-01T00:00:00Z"]));
    rig.client.delete("/v1/clones?until=2020-01-01T00:00:00Z").unwrap().success().unwrap();
    assert_eq!(listed(&rig), 16);

    // It carries no change ID, so a repeat must find nothing more to end.
    let dates = |rig: &Rig| -> Vec<jiff::Timestamp> {
        let date = |it: &Value| it["since"].as_str().unwrap().parse().unwrap();
        clones(rig).as_array().unwrap().iter().map(date).collect()
    };
    let mut later = dates(&rig);
    let until = *later.iter().min().unwrap();
    later.retain(|&it| it > until);
    for is_repeat in [false, true] {
        let reply = rig.client.delete(&format!("/v1/clones?until={until}")).unwrap();
        let hosts = reply.success().unwrap().json::<Value>().unwrap()["hosts"].take();
        assert!(!is_repeat || hosts == 0, "the repeat ended the runs of {hosts} hosts");
        eventually("just the later runs are left", || dates(&rig) == later);
    }

    rig.run(&dismiss(&["--store", "s0"]));
    eventually("the other store is left", || rig.ask(NOBODY).1["interval"] == json!([0, 2]));
    rig.run(&dismiss(&[]));
    eventually("every host says no", || rig.ask(NOBODY).1["certain"] == true);
    assert!(rig.run(&["audit"]).contains("host.dismiss-open-runs"));
}
