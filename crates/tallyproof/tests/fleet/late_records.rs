//! What a late record and a first answer may claim while the registry changes.

use rustix::process::Signal;
use serde_json::Value;

use crate::rig::{QUESTION, Rig, eventually};

#[test]
fn a_late_record_is_not_complete_if_the_host_that_it_lacks_was_moved_while_it_was_open() {
    let mut rig = Rig::start(3, 1, 2);
    rig.stop("h0", Signal::KILL);
    let answer = rig.ask(QUESTION).1;
    rig.run(&["enrol", "agent", "--move", "--dir", "h0", "--host", "h0", "--store", "s1"]);
    let mut record = Value::Null;
    eventually("the record has closed", || {
        record = rig.get(&format!("/v1/queries/{}/late", answer["id"].as_str().unwrap()));
        record["closed"] == true
    });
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
