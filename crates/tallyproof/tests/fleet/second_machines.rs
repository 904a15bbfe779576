//! Hunts and monitors, when one name turns out to have been on two machines.

use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::clones::{copy, newcomer};
use crate::enrolment::replace_h0;
use crate::rig::{Rig, eventually};

const INFECTED: &str = "patch == 'infected'";

fn start_hunt(rig: &Rig, name: &str, question: &str, until_no: bool) {
    let hunt = json!({ "where": question, "for_s": 3600, "settle_s": 1, "until_no": until_no });
    rig.client.put(&format!("/v1/hunts/{name}"), &hunt).unwrap().success().unwrap();
}

#[track_caller]
fn await_hunt(rig: &Rig, name: &str, wanted: Value) {
    eventually(&format!("{name} has {wanted}"), || {
        let hunt = rig.get(&format!("/v1/hunts/{name}"));
        wanted.as_object().unwrap().iter().all(|(field, value)| hunt[field] == *value)
    });
}

fn await_alarm(rig: &Rig, is_firing: bool) {
    eventually(&format!("the alarm's firing is {is_firing}"), || {
        rig.get("/v1/monitors/m")["firing_since"].is_string() == is_firing
    });
}

fn await_signs(rig: &Rig, wanted: &[&str]) {
    eventually(&format!("the clones are {wanted:?}"), || {
        let listed = rig.get("/v1/clones")["clones"].take();
        listed.as_array().unwrap().iter().map(|it| &it["sign"]).eq(wanted)
    });
}

fn give_new_identity(rig: &Rig, dir: &str) {
    rig.run(&["enrol", "agent", "--dir", dir, "--new-identity", "--host", "till", "--store", "s0"]);
}

/// `h0` matches the hunt `work` and the monitor `m`.
fn fleet_with_a_match() -> Rig {
    let rig = Rig::start(3, 1, 2);
    rig.set_facts("h0", json!({ "patch": "infected" }));
    eventually("it matches", || rig.ask(INFECTED).1["count"] == 1);
    rig.run(&["monitor", "set", "m", INFECTED, "--every", "1s"]);
    start_hunt(&rig, "work", INFECTED, true);
    await_hunt(&rig, "work", json!({ "matched": 1, "pending": 0 }));
    await_alarm(&rig, true);
    rig
}

#[test]
fn a_hunt_asks_the_machine_that_parts_from_one_of_its_hosts() {
    let mut rig = Rig::start(3, 1, 2);
    rig.stop("h1", Signal::TERM);
    copy(&rig);
    start_hunt(&rig, "all", INFECTED, false);
    start_hunt(&rig, "named", &format!("host in ['h0', 'h1'] && {INFECTED}"), false);
    give_new_identity(&rig, "copy");
    rig.launch("h1");
    rig.launch("copy");
    await_hunt(&rig, "all", json!({ "state": "closed", "matched": 1, "failed": 0, "unsure": 0 }));
    await_hunt(&rig, "named", json!({ "state": "closed", "not_matched": 2, "failed": 1 }));

    start_hunt(&rig, "later", &format!("host == 'h0' && {INFECTED}"), false);
    await_hunt(&rig, "later", json!({ "state": "closed", "failed": 0, "unsure": 0 }));
}

#[test]
fn a_match_whose_new_identity_is_outside_a_hunt_counts_until_it_is_excused() {
    let mut rig = fleet_with_a_match();
    start_hunt(&rig, "named", &format!("host == 'h0' && {INFECTED}"), true);
    await_hunt(&rig, "named", json!({ "matched": 1 }));
    copy(&rig);
    give_new_identity(&rig, "copy");
    rig.launch("copy");
    rig.set_facts("h0", json!({ "patch": "7.3" }));
    await_hunt(&rig, "named", json!({ "state": "open", "matched": 1, "not_matched": 1 }));
    let row: Value = rig.run(&["hunt", "export", "named"]).parse().unwrap();
    assert_eq!([&row["state"], &row["renamed_to"]], ["matched", "till"]);

    rig.run(&["hunt", "excuse", "named", "till"]);
    await_hunt(&rig, "named", json!({ "state": "closed", "failed": 1, "unsure": 0 }));
    rig.set_facts("copy", json!({ "patch": "7.3" }));
    await_hunt(&rig, "work", json!({ "state": "closed", "not_matched": 3, "unsure": 0 }));
    await_alarm(&rig, false);
}

#[test]
fn a_closed_hunt_stays_unsure_of_a_host_whose_clone_has_stopped_or_parted() {
    let mut rig = Rig::start(3, 1, 2);
    copy(&rig);
    start_hunt(&rig, "all", INFECTED, false);
    await_hunt(&rig, "all", json!({ "state": "closed", "unsure": 0 }));
    rig.launch("copy");
    await_signs(&rig, &["heard_elsewhere"]);
    rig.stop("copy", Signal::TERM);
    await_signs(&rig, &[]);
    eventually("answers have no doubt", || rig.ask(INFECTED).1["certain"] == true);
    await_hunt(&rig, "all", json!({ "unsure": 1 }));

    rig.run(&["host", "clones", "--dismiss", "h0"]);
    await_hunt(&rig, "all", json!({ "unsure": 0 }));
    give_new_identity(&rig, "copy");
    await_hunt(&rig, "all", json!({ "unsure": 1 }));
}

#[test]
fn a_closed_hunt_stays_unsure_of_a_host_whose_copy_asked_to_start_only_once() {
    let rig = Rig::start(3, 1, 2);
    start_hunt(&rig, "all", INFECTED, false);
    await_hunt(&rig, "all", json!({ "state": "closed", "unsure": 0 }));
    let copy = newcomer(&rig);
    eventually("it is told to wait", || copy.send(&rig.client, 0).is_ok_and(|it| it.status == 202));
    eventually("answers have no doubt", || rig.ask(INFECTED).1["certain"] == true);
    await_hunt(&rig, "all", json!({ "unsure": 1 }));
}

#[test]
fn a_hunt_stays_unsure_of_a_host_whose_clone_stopped_though_another_copy_has_parted() {
    let mut rig = Rig::start(3, 1, 2);
    rig.stop("h1", Signal::TERM);
    copy(&rig);
    start_hunt(&rig, "all", INFECTED, false);
    for running in [true, false] {
        let report =
            json!({ "run": 1, "sign": "heard_elsewhere", "machine": "third", "running": running });
        rig.client_as("h0").until_done(|it| it.post("/v1/clones", &report)).unwrap();
    }
    give_new_identity(&rig, "copy");
    rig.launch("h1");
    rig.launch("copy");
    await_hunt(&rig, "all", json!({ "state": "closed", "matched": 1, "unsure": 1 }));

    rig.run(&["host", "clones", "--dismiss", "h0"]);
    await_hunt(&rig, "all", json!({ "unsure": 0 }));
}

#[test]
// Known bug (wrong answer): journal/bugs/r4-second-machine-is-forgotten.md
#[should_panic(expected = "the copy is forgotten")]
fn a_closed_hunt_stays_unsure_of_a_host_whose_copy_asked_only_a_sweeper_that_was_then_lost() {
    let mut rig = Rig::start(3, 1, 2);
    start_hunt(&rig, "all", INFECTED, false);
    await_hunt(&rig, "all", json!({ "state": "closed", "unsure": 0 }));
    // So that no sweep of this sweeper hears it after its copy has asked.
    rig.signal("h0", Signal::STOP);
    let copy = newcomer(&rig);
    eventually("it is told to wait", || copy.send(&rig.client, 0).is_ok_and(|it| it.status == 202));
    ["q1", "q2", "q3"].iter().for_each(|querier| _ = rig.stop(querier, Signal::KILL));
    rig.signal("h0", Signal::CONT);
    ["q1", "q2", "q3"].iter().for_each(|querier| rig.launch(querier));
    (0..3).for_each(|querier| rig.await_ready(querier));
    eventually("answers have no doubt", || rig.ask(INFECTED).1["certain"] == true);
    for _ in 0..60 {
        assert_eq!(rig.get("/v1/hunts/all")["unsure"], 1, "the copy is forgotten");
        thread::sleep(Duration::from_secs(1));
    }
}

#[test]
fn a_match_that_ran_after_its_name_was_taken_is_not_cleared_by_shutting_it_down() {
    let mut rig = fleet_with_a_match();
    rig.stop("h0", Signal::TERM);
    replace_h0(&rig);
    rig.launch("h0");
    await_signs(&rig, &["replaced"]);
    rig.stop("h0", Signal::TERM);
    await_signs(&rig, &["older_disk"]);
    rig.launch("spare");
    eventually("the spare's no is a failure", || rig.ask(INFECTED).1["failed_count"] == 1);
    await_hunt(&rig, "work", json!({ "state": "open", "matched": 1 }));
    await_alarm(&rig, true);

    rig.set_facts("h0", json!({ "patch": "7.3" }));
    give_new_identity(&rig, "h0");
    rig.launch("h0");
    await_hunt(&rig, "work", json!({ "state": "closed", "not_matched": 3, "unsure": 0 }));
    await_alarm(&rig, false);
}

#[test]
fn excusing_a_revoked_match_does_not_excuse_the_next_machine_of_its_name() {
    let mut rig = fleet_with_a_match();
    rig.stop("h0", Signal::KILL);
    rig.run(&["host", "revoke", "h0"]);
    replace_h0(&rig);
    rig.set_facts("spare", json!({ "patch": "infected" }));
    rig.launch("spare");
    await_hunt(&rig, "work", json!({ "matched": 2 }));
    let known = |rig: &Rig| rig.run(&["monitor", "export", "m"]).matches("h0").count();
    eventually("the monitor counts both", || known(&rig) == 2);
    rig.stop("spare", Signal::TERM);

    for left in [1, 0] {
        rig.run(&["hunt", "excuse", "work", "h0"]);
        rig.run(&["monitor", "excuse", "m", "h0"]);
        await_hunt(&rig, "work", json!({ "matched": left }));
        eventually("the monitor counts one less", || known(&rig) == left);
    }
    await_alarm(&rig, false);
}
