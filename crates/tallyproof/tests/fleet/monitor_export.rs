//! A monitor's known matches, as CSV.

use jiff::Timestamp;
use rustix::process::Signal;
use serde_json::json;

use crate::rig::{QUESTION, Rig, eventually};

/// The first export whose rows are as wanted.
fn await_rows(rig: &Rig, what: &str, holds: impl Fn(&[Vec<String>]) -> bool) -> Vec<Vec<String>> {
    let mut rows = Vec::new();
    eventually(what, || {
        let output = rig.command(&["monitor", "export", "m"]).output().unwrap();
        let csv = String::from_utf8(output.stdout).unwrap();
        let mut lines = csv.lines();
        let heading = lines.next();
        rows = lines.map(|line| line.split(',').map(String::from).collect()).collect();
        heading == Some("host,store,region,confirmed,last_matched_at,state") && holds(&rows)
    });
    rows
}

fn last_matched(row: &[String]) -> Timestamp {
    row[4].parse().unwrap()
}

#[test]
fn a_match_that_is_switched_off_is_exported_with_when_it_last_matched_until_it_says_no() {
    let mut rig = Rig::start(3, 1, 4);
    let began = Timestamp::now().as_second();
    rig.run(&["monitor", "set", "m", QUESTION, "--every", "1s"]);
    let both =
        await_rows(&rig, "both match", |it| it.len() == 2 && it.iter().all(|it| it[3] == "true"));
    assert_eq!([&both[0][0], &both[1][0], &both[1][5]], ["h0", "h1", "on"]);

    rig.stop("h1", Signal::TERM);
    let stopped = Timestamp::now();
    let is_off = |it: &[Vec<String>]| it[1][3] == "false" && it[1][5] == "switched_off";
    let off = await_rows(&rig, "h1 is off", is_off).remove(1);
    assert!(began <= last_matched(&off).as_second() && last_matched(&off) <= stopped, "{off:?}");

    ["q1", "q2", "q3"].iter().for_each(|it| _ = rig.stop(it, Signal::TERM));
    ["q1", "q2", "q3"].iter().for_each(|it| rig.launch(it));
    let restarted = Timestamp::now();
    let later = await_rows(&rig, "h0 matches again", |it| last_matched(&it[0]) > restarted);
    assert_eq!(later[1][..5], off[..5]);

    rig.set_facts("h1", json!({ "patch": "7.3" }));
    rig.launch("h1");
    assert_eq!(await_rows(&rig, "h1 says no", |it| it.len() == 1)[0][0], "h0");
    assert!(rig.refusal(&["monitor", "export", "lost"]).contains("no monitor named lost"));
}

#[test]
fn a_match_that_is_moved_while_it_is_off_keeps_the_time_of_its_last_match() {
    let mut rig = Rig::start(3, 1, 4);
    rig.run(&["monitor", "set", "m", QUESTION, "--every", "1s"]);
    await_rows(&rig, "both match", |it| it.len() == 2);
    rig.stop("h1", Signal::TERM);
    let stopped = Timestamp::now();
    let is_past = |it: &[Vec<String>]| last_matched(&it[0]) > stopped && it[1][5] == "switched_off";
    let off = await_rows(&rig, "h1 is off", is_past).remove(1);
    rig.run(&["enrol", "agent", "--move", "--dir", "h1", "--host", "till", "--store", "s0"]);
    let moved = await_rows(&rig, "h1 has moved", |it| it[1][0] == "till").remove(1);
    assert_eq!([&moved[1], &moved[3], &moved[4]], ["s0", "false", &off[4]]);
}
