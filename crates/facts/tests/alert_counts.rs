//! A host denies an alert only if those in Suricata's log add up to Suricata's own count.

use std::fs::{self, File};
use std::io::Write;
use std::process::Command;

use jiff::{Timestamp, ToSpan};
use serde_json::{Value, json};
use tallyproof_facts::{Config, SuricataConfig, collect};
use tallyproof_question::{Host, Question};
use tempfile::TempDir;

const DAY_S: i64 = 86_400;
const NO: Option<bool> = Some(false);
const FAILS: Option<bool> = None;

/// How many seconds ago it was logged, its type and its body.
type Event = (i64, &'static str, Value);

fn alert(age_s: i64) -> Event {
    (age_s, "alert", json!({"signature": "An alert", "signature_id": 1}))
}

fn stats(age_s: i64, uptime_s: i64, alerts: u64) -> Event {
    (age_s, "stats", json!({"uptime": uptime_s, "detect": {"alert": alerts}}))
}

struct Sensor(TempDir, Timestamp);

impl Sensor {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap(), Timestamp::now())
    }

    fn with(events: &[Event]) -> Self {
        let sensor = Self::new();
        sensor.log("eve.json", events);
        sensor
    }

    fn log(&self, name: &str, events: &[Event]) {
        let path = self.0.path().join(name);
        let mut file = File::options().create(true).append(true).open(path).unwrap();
        for (age_s, kind, body) in events {
            let member = if *kind == "drop" { "alert" } else { kind };
            let line =
                json!({"timestamp": self.1 - age_s.seconds(), "event_type": kind, member: body});
            writeln!(file, "{line}").unwrap();
        }
    }

    fn run(&self, script: &str) {
        let status = Command::new("sh").args(["-ec", script]).current_dir(&self.0).status();
        assert!(status.unwrap().success(), "{script}");
    }

    /// What an agent says when it starts.
    fn says(&self, question: &str) -> Option<bool> {
        let (log, data_dir) = (self.0.path().join("eve.json"), Some(self.0.path().join("data")));
        let suricata = Some(SuricataConfig { log, ..SuricataConfig::default() });
        let config =
            Config { suricata, data_dir, root: "/nonexistent".into(), ..Config::default() };
        let host = Host::new("h", "s", "r", collect(&config));
        Question::compile(question).unwrap().evaluate(&host).ok()
    }

    fn of_another_alert(&self) -> Option<bool> {
        self.says("'sid:2' in signatures")
    }
}

#[test]
fn an_alert_that_copytruncate_drops_is_not_denied_and_the_others_are_still_found() {
    for (between, expected) in [(&[alert(310)][..], NO), (&[], FAILS)] {
        let sensor = Sensor::with(&[stats(324, 8, 0), alert(322), stats(316, 16, 1)]);
        assert_eq!(sensor.of_another_alert(), NO);
        sensor.log("eve.json", between);
        sensor.run("cp eve.json eve.json.1; : >eve.json");
        sensor.log("eve.json", &[stats(300, 32, 2), stats(4, 328, 2)]);
        assert_eq!([sensor.of_another_alert(), sensor.of_another_alert()], [expected; 2]);
        assert_eq!(sensor.says("'sid:1' in signatures"), Some(true));
    }
}

#[test]
fn an_alert_that_goes_with_a_log_which_the_agent_only_saw_empty_is_not_denied() {
    for script in [
        "mkdir old; mv eve.json old/",
        "mkdir old; cp eve.json old/; : >eve.json",
        "for n in 1 2; do cp eve.json eve.json.1; : >eve.json; done",
        "for n in 1 2; do mv eve.json eve.json.1; : >eve.json; done",
        "for n in 1 2; do mv eve.json eve.json.1; gzip -f eve.json.1; : >eve.json; done",
        r#": >eve.json; echo '{"offset":0}' >eve.json.bookmark"#,
    ] {
        let sensor = Sensor::with(&[]);
        assert_eq!(sensor.of_another_alert(), FAILS);
        sensor.log("eve.json", &[alert(20)]);
        sensor.run(script);
        sensor.log("eve.json", &[alert(15)]);
        assert_eq!(sensor.of_another_alert(), FAILS, "{script}");
        sensor.log("eve.json", &[stats(1, 24, 2)]);
        assert_eq!(sensor.of_another_alert(), FAILS, "{script}");
    }
}

#[test]
fn a_harmless_rotation_of_a_log_which_the_agent_only_saw_empty_loses_nothing() {
    for script in [
        ":",
        "mv eve.json eve.json.1; : >eve.json",
        "cp eve.json eve.json.1; : >eve.json",
        "mv eve.json eve.json.1; gzip eve.json.1; : >eve.json",
    ] {
        for before in [&[][..], &[alert(20)]] {
            let (sensor, place) = (Sensor::with(&[]), format!("{script}, after {before:?}"));
            assert_eq!(sensor.of_another_alert(), FAILS);
            sensor.log("eve.json", before);
            sensor.run(script);
            sensor.log("eve.json", &[alert(15), stats(1, 24, 1 + before.len() as u64)]);
            assert_eq!(sensor.of_another_alert(), NO, "{place}");
            assert_eq!(sensor.says("'sid:1' in signatures"), Some(true), "{place}");
        }
    }
}

#[test]
fn a_log_with_no_recent_statistics_denies_nothing() {
    assert_eq!(Sensor::with(&[alert(5)]).of_another_alert(), FAILS);
    assert_eq!(Sensor::with(&[stats(700, 8, 0), alert(5)]).of_another_alert(), FAILS);
    assert_eq!(Sensor::with(&[stats(7, 8, 0), alert(5)]).of_another_alert(), NO);
}

#[test]
fn a_counter_that_lags_is_no_gap_and_hides_a_loss_only_until_it_catches_up() {
    for (lost, expected) in [(0, NO), (1, FAILS)] {
        let sensor = Sensor::with(&[stats(100, 8, 0), alert(93), stats(92, 16, lost)]);
        assert_eq!(sensor.of_another_alert(), NO);
        sensor.log("eve.json", &[stats(84, 24, 1 + lost)]);
        assert_eq!(sensor.of_another_alert(), expected);
    }
}

#[test]
fn alerts_that_never_pause_cannot_make_up_for_a_lost_one() {
    let flood =
        (1..100).flat_map(|it| [alert(801 - 8 * it), stats(800 - 8 * it, 8 + 8 * it, it as u64)]);
    for (pause, expected) in [(vec![], FAILS), (vec![stats(0, 808, 99)], NO)] {
        let events = [vec![stats(800, 8, 0)], flood.clone().collect(), pause].concat();
        assert_eq!(Sensor::with(&events).of_another_alert(), expected);
    }
    let restarted = [vec![stats(800, 8, 0), alert(794)], flood.collect(), vec![stats(0, 4, 0)]];
    assert_eq!(Sensor::with(&restarted.concat()).of_another_alert(), FAILS);
}

#[test]
fn a_killed_runs_last_alert_does_not_make_up_for_one_that_the_next_run_lost() {
    for age_s in [400, 399] {
        for (lost, expected) in [(0, NO), (1, FAILS)] {
            let next = [stats(391, 8, lost), stats(1, 398, lost)];
            let events = [&[stats(404, 8, 0), alert(age_s)], &next[..]].concat();
            assert_eq!(Sensor::with(&events).of_another_alert(), expected, "{age_s} {lost}");
        }
    }
}

#[test]
fn each_run_of_suricata_is_counted_by_itself() {
    // It crashes before it has counted its second alert.
    let first = [stats(900, 8, 0), alert(899), stats(892, 16, 1), alert(890)];
    for (second, expected) in [
        (vec![stats(9, 8, 0)], NO),
        (vec![alert(15), stats(9, 8, 1)], NO),
        (vec![stats(9, 8, 1)], FAILS),
        (vec![stats(9, 600, 1)], FAILS),
        (vec![stats(9, 600, 2)], FAILS),
    ] {
        let sensor = Sensor::with(&first);
        sensor.of_another_alert();
        sensor.log("eve.json", &second);
        assert_eq!(sensor.of_another_alert(), expected, "{second:?}");
    }
}

#[test]
fn alerts_that_were_lost_before_the_window_are_no_gap() {
    for (age_s, expected) in [(DAY_S + 100, NO), (DAY_S - 100, FAILS)] {
        let month_s = 30 * DAY_S;
        let events = [stats(age_s, month_s - age_s, 500), alert(300), stats(0, month_s, 501)];
        assert_eq!(Sensor::with(&events).of_another_alert(), expected);
    }
}

#[test]
fn threads_files_are_counted_together_and_a_line_that_comes_late_closes_its_gap() {
    let sensor = Sensor::new();
    sensor.log("eve.1.json", &[alert(500), alert(200)]);
    sensor.log("eve.3.json", &[stats(600, 8, 0), stats(400, 208, 1), stats(100, 508, 3)]);
    sensor.log("eve.2.json", &[alert(300)]);
    assert_eq!(sensor.of_another_alert(), NO);
    sensor.log("eve.3.json", &[stats(0, 608, 4)]);
    assert_eq!(sensor.of_another_alert(), FAILS);
    sensor.log("eve.2.json", &[alert(6)]);
    assert_eq!(sensor.of_another_alert(), NO);
}

#[test]
fn the_counter_is_read_however_suricata_is_set_to_log_it() {
    let one = || json!({"detect": {"alert": 1}});
    for (mut body, raised) in [
        (json!({}), 0),
        (json!({"detect": {"engines": []}}), 0),
        (json!({"detect": {"alert": 2, "alert_delta": 0}}), 2),
        (json!({"threads": {"W#01": one(), "W#02": one(), "FM#01": {}, "odd": 7}}), 2),
        (json!({"detect": {"alert": 2}, "threads": {"W#01": one(), "W#02": one()}}), 2),
    ] {
        body["uptime"] = 99.into();
        for read in 0..=raised {
            let events = [vec![alert(50); read], vec![(1, "stats", body.clone())]].concat();
            let expected = if read == raised { NO } else { FAILS };
            assert_eq!(Sensor::with(&events).of_another_alert(), expected, "{read} of {body}");
        }
    }
}

#[test]
fn lines_that_repeat_an_alert_cannot_make_up_for_a_lost_one() {
    let drop = (50, "drop", alert(0).2);
    assert_eq!(Sensor::with(&[alert(50), drop.clone(), stats(1, 99, 1)]).of_another_alert(), NO);
    assert_eq!(Sensor::with(&[alert(50), drop, stats(1, 99, 2)]).of_another_alert(), FAILS);
    let twice = [alert(300), alert(300), stats(200, 200, 1), stats(1, 399, 2)];
    assert_eq!(Sensor::with(&twice).of_another_alert(), FAILS);
}

#[test]
fn a_run_whose_clock_was_ahead_does_not_stop_the_next_from_being_counted() {
    for (counted, expected) in [(0, NO), (1, FAILS)] {
        let sensor = Sensor::with(&[alert(9 - DAY_S), stats(-DAY_S, 99, 1), alert(-DAY_S - 1)]);
        sensor.of_another_alert();
        sensor.log("eve.json", &[stats(9, 8, 0), stats(1, 16, counted)]);
        assert_eq!(sensor.of_another_alert(), expected);
    }
}

#[test]
fn the_state_of_a_release_that_did_not_count_keeps_its_alerts_and_leaves_no_gap() {
    let sensor = Sensor::with(&[stats(300, 8, 0), alert(299), stats(292, 16, 1)]);
    sensor.of_another_alert();
    let path = sensor.0.path().join("data/suricata.json");
    let now: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    let (at, never) = (&now["positions"][0], "-009999-01-02T01:59:59Z");
    let position = |file: &Value, offset: &Value, is_empty: bool| {
        json!({"file": file, "offset": offset, "written": at["written"], "writer": 0,
            "is_left": false, "is_finished": false, "is_empty": is_empty, "follows": null})
    };
    let positions =
        [position(&at["file"], &at["offset"], false), position(&json!(7), &json!(0), true)];
    let saved = json!({
        "log": now["log"], "positions": positions, "oldest": now["oldest"],
        "last_seen": {"sid:1": sensor.1, "sid:9": sensor.1}, "last_logged": sensor.1,
        "last_lost": never, "last_unreadable": never, "last_unread": never, "is_in_gap": false,
    });
    fs::write(path, saved.to_string()).unwrap();
    sensor.run("mv eve.json eve.json.1");
    sensor.log("eve.json", &[stats(4, 304, 1)]);
    for _ in 0..2 {
        assert_eq!(sensor.says("'sid:9' in signatures && !('sid:2' in signatures)"), Some(true));
    }
}

#[test]
fn an_alert_that_suricata_discarded_is_not_denied_within_the_window() {
    let overflowed = |age_s, discarded: u64| {
        let detect = json!({"alert": 0, "alert_queue_overflow": discarded});
        (age_s, "stats", json!({"uptime": 3 * DAY_S - age_s, "detect": detect}))
    };
    for (earlier, later, expected) in [(0, 0, NO), (0, 40, FAILS), (40, 41, FAILS), (40, 40, NO)] {
        let lines = [overflowed(2 * DAY_S, earlier), overflowed(300, later), overflowed(4, later)];
        let sensor = Sensor::with(&lines);
        assert_eq!([sensor.of_another_alert(), sensor.of_another_alert()], [expected; 2]);
    }
}
