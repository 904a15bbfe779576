//! What a late record and a first answer may claim while the registry changes, or queriers are frozen.

use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use crate::new_relays::await_newest_registry;
use crate::rig::{QUESTION, Rig, eventually};

fn closed_record(rig: &Rig, answer: &Value) -> Value {
    let path = format!("/v1/queries/{}/late", answer["id"].as_str().unwrap());
    let mut record = Value::Null;
    eventually("the record has closed", || {
        record = rig.client.get(&path).and_then(|it| it.success()?.json()).unwrap_or_default();
        record["closed"] == true
    });
    record
}

#[test]
fn a_late_record_is_not_complete_if_the_host_that_it_lacks_was_moved_while_it_was_open() {
    let mut rig = Rig::start(3, 1, 2);
    rig.stop("h0", Signal::KILL);
    let answer = rig.ask(QUESTION).1;
    rig.run(&["enrol", "agent", "--move", "--dir", "h0", "--host", "h0", "--store", "s1"]);
    let record = closed_record(&rig, &answer);
    assert_eq!(record["complete"], false, "{record}");
}

#[test]
fn a_late_record_is_not_complete_if_its_hosts_store_was_moved_just_before() {
    let mut rig = Rig::start(3, 12, 1);
    rig.stop("h0", Signal::KILL);
    rig.run(&["store", "move", "s0"]);
    await_newest_registry(&rig);
    let record = closed_record(&rig, &rig.ask(QUESTION).1);
    assert_eq!(record["complete"], false, "{record}");
}

#[test]
fn a_late_record_is_not_complete_if_the_queriers_were_frozen_while_it_was_open() {
    let mut rig = Rig::start(3, 1, 2);
    rig.stop("h0", Signal::KILL);
    let answer = rig.ask(QUESTION).1;
    let signal_all = |signal| ["q1", "q2", "q3"].iter().for_each(|it| rig.signal(it, signal));
    signal_all(Signal::STOP);
    thread::sleep(Duration::from_secs(2));
    signal_all(Signal::CONT);
    let record = closed_record(&rig, &answer);
    assert_eq!(record["complete"], false, "{record}");
}

#[test]
fn no_answer_about_a_host_that_has_just_enrolled_is_verified_before_it_is_heard() {
    let mut rig = Rig::start(3, 1, 1);
    rig.enrol_all(&["h1".into()]);
    rig.launch("h1");
    eventually("it is counted", || {
        let answer = rig.ask("host == 'h1'").1;
        assert!(answer["status"] != "verified" || answer["count"] == 1, "{answer}");
        answer["count"] == 1
    });
}
