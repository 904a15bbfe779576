//! Suricata's alerts, when its log is rotated while the agent is not running.

use std::fs::{self, File};
use std::io::Write;
use std::process::Command;
use std::time::{Duration, SystemTime};

use jiff::{Timestamp, ToSpan};
use serde_json::{Value, json};
use tallyproof_facts::{Config, SuricataConfig, collect};
use tempfile::TempDir;

fn hours_ago(hours: i64) -> SystemTime {
    SystemTime::now() - Duration::from_hours(hours as u64)
}

struct Host(TempDir);

impl Host {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn alert(&self, signature: &str, age_hours: i64) {
        self.alert_in("eve.json", signature, age_hours);
    }

    fn alert_in(&self, log: &str, signature: &str, age_hours: i64) {
        let (alert, time) = (
            json!({"signature": signature, "signature_id": 1}),
            Timestamp::now() - age_hours.hours(),
        );
        let path = self.0.path().join(log);
        let mut log = File::options().create(true).append(true).open(path).unwrap();
        writeln!(log, "{}", json!({"timestamp": time, "event_type": "alert", "alert": alert}))
            .unwrap();
        // Each alert is a whole run of Suricata, so its counter shows no loss, and only the files can.
        let stats = json!({"uptime": 0, "detect": {"alert": 1}});
        writeln!(log, "{}", json!({"timestamp": time, "event_type": "stats", "stats": stats}))
            .unwrap();
        if age_hours > 0 {
            log.set_modified(hours_ago(age_hours)).unwrap();
        }
    }

    fn run(&self, script: &str) {
        let status = Command::new("sh").args(["-ec", script]).current_dir(&self.0).status();
        assert!(status.unwrap().success(), "{script}");
    }

    /// What an agent finds when it starts, if it knows of no gap.
    fn signatures(&self) -> Option<Value> {
        self.signatures_within(24 * 3600)
    }

    fn signatures_within(&self, window_s: u32) -> Option<Value> {
        let (log, data_dir) = (self.0.path().join("eve.json"), Some(self.0.path().join("data")));
        let suricata = Some(SuricataConfig { log, window_s, ..SuricataConfig::default() });
        let config =
            Config { suricata, data_dir, root: "/nonexistent".into(), ..Config::default() };
        let mut facts = collect(&config);
        facts.remove("signatures").filter(|_| !facts.contains_key("fact_gaps"))
    }
}

#[test]
fn no_alert_is_lost_however_the_log_is_rotated_between_two_runs() {
    for rotate in [
        "[ ! -e eve.json.1 ] || mv eve.json.1 eve.json.2; mv eve.json eve.json.1",
        "[ ! -e eve.json.1.gz ] || mv eve.json.1.gz eve.json.2.gz; mv eve.json eve.json.1; gzip *.1",
        "gzip <eve.json >eve.json-2027010$(ls | wc -l).gz; : >eve.json",
        "mv eve.json eve-2027-01-0$(ls | wc -l).json",
    ] {
        for is_new_agent in [false, true] {
            let host = Host::new();
            host.alert("a", 0);
            assert!(is_new_agent || host.signatures().is_some());
            for name in ["b", "c"] {
                host.alert(name, 0);
                host.run(rotate);
            }
            host.alert("d", 0);
            assert_eq!(host.signatures(), Some(json!(["a", "b", "c", "d", "sid:1"])), "{rotate}");
        }
    }
}

#[test]
fn files_that_an_earlier_kind_of_rotation_left_behind_hide_no_later_ones() {
    let (dated, numbered) =
        (["eve.json-20270101", "eve.json-20270102"], ["eve.json.2", "eve.json.1"]);
    for (earlier, later) in [(dated, numbered), (numbered, dated)] {
        for is_new_agent in [false, true] {
            let host = Host::new();
            let ages = [("old", 90), ("older", 80), ("a", 3), ("b", 2)];
            for (file, (name, age)) in [earlier, later].concat().iter().zip(ages) {
                host.alert(name, age);
                if name == "a" && !is_new_agent {
                    host.signatures();
                }
                host.run(&format!("mv eve.json {file}"));
            }
            host.alert("c", 0);
            assert_eq!(host.signatures(), Some(json!(["a", "b", "c", "sid:1"])), "{later:?}");
        }
    }
}

#[test]
fn a_short_date_in_a_files_name_is_not_taken_for_its_number() {
    for dates in [
        [".0101", ".0102", ".0103"],
        ["-7", "-8", "-9"],
        [".12", ".13", ".14"],
        [".1229", ".1230", ".1231"],
    ] {
        let host = Host::new();
        for (date, (name, age)) in dates.iter().zip([("older", 90), ("old", 80), ("a", 3)]) {
            host.alert(name, age);
            host.run(&format!("mv eve.json eve.json{date}"));
        }
        host.alert("b", 0);
        assert_eq!(host.signatures(), Some(json!(["a", "b", "sid:1"])), "{dates:?}");
    }
}

#[test]
fn an_alert_that_was_read_outlasts_its_file() {
    let host = Host::new();
    host.alert("a", 1);
    host.run("mv eve.json eve.json.1");
    host.alert("b", 0);
    host.signatures();
    host.run("rm eve.json.1");
    assert_eq!(host.signatures(), Some(json!(["a", "b", "sid:1"])));
}

#[test]
fn signatures_are_missing_for_just_as_long_as_lines_that_were_never_read_could_count() {
    for (gap_ended_hours_ago, expected) in [(23, None), (25, Some(json!(["c", "sid:1"])))] {
        let host = Host::new();
        host.alert("a", 30);
        host.signatures();
        host.run("rm eve.json");
        host.alert("b", gap_ended_hours_ago);
        host.alert("c", 0);
        assert_eq!([host.signatures(), host.signatures()], [expected.clone(), expected]);
    }
}

#[test]
fn a_recent_rotated_file_that_cannot_be_read_is_not_passed_over() {
    for name in ["eve.json.1.gz", "eve.json.1.xz", "eve.json.1.zip"] {
        let host = Host::new();
        host.alert("a", 0);
        let path = host.0.path().join(name);
        fs::write(&path, "damaged\n").unwrap();
        assert_eq!(host.signatures(), None, "{name}");
        File::open(path).unwrap().set_modified(hours_ago(25)).unwrap();
        assert_eq!(host.signatures(), Some(json!(["a", "sid:1"])), "{name}");
    }
}

#[test]
fn an_alert_that_a_rotation_cut_in_two_is_not_passed_over() {
    let host = Host::new();
    host.alert("a", 0);
    host.alert("b", 0);
    host.run("head -n 3 eve.json | head -c -2 >eve.json.1; echo } >eve.json");
    assert_eq!(host.signatures(), None);
}

#[test]
fn alerts_that_were_dropped_as_too_old_count_again_once_the_window_holds_them() {
    let host = Host::new();
    host.alert("a", 2);
    host.alert("b", 0);
    assert_eq!(host.signatures_within(3600), Some(json!(["b", "sid:1"])));
    assert_eq!(host.signatures(), Some(json!(["a", "b", "sid:1"])));
}

#[test]
fn every_threads_log_is_followed_through_rotations_and_restarts() {
    for is_new_agent in [false, true] {
        let host = Host::new();
        host.alert("before threads", 3);
        host.alert_in("eve.2.json", "quiet", 2);
        host.alert_in("eve.12.json", "a", 0);
        assert!(is_new_agent || host.signatures().is_some());
        host.alert_in("eve.12.json", "b", 0);
        host.run("for log in eve.2.json eve.12.json; do mv $log $log.1; : >$log; done; gzip eve.12.json.1");
        host.alert_in("eve.1.json", "c", 0);
        host.alert_in("eve.12.json", "d", 0);
        let expected = json!(["a", "b", "before threads", "c", "d", "quiet", "sid:1"]);
        assert_eq!(host.signatures(), Some(expected));
    }
}

#[test]
fn signatures_are_missing_if_all_threads_fall_silent_or_one_loses_lines() {
    let host = Host::new();
    host.alert_in("eve.1.json", "a", 2);
    host.alert_in("eve.2.json", "b", 1);
    assert_eq!(host.signatures(), None);
    host.alert_in("eve.1.json", "a", 0);
    assert_eq!(host.signatures(), Some(json!(["a", "b", "sid:1"])));
    host.run("rm eve.2.json");
    assert_eq!(host.signatures(), None);
}

#[test]
fn rotated_files_that_are_named_like_threads_logs_are_still_read_as_rotated() {
    let host = Host::new();
    for (name, age) in [("a", 3), ("b", 2), ("c", 0)] {
        host.alert(name, age);
        host.signatures();
        host.run("[ ! -e eve.2.json ] || mv eve.2.json eve.3.json; [ ! -e eve.1.json ] || mv eve.1.json eve.2.json");
        host.run("mv eve.json eve.1.json");
        host.signatures();
    }
    host.alert("d", 0);
    assert_eq!(host.signatures(), Some(json!(["a", "b", "c", "d", "sid:1"])));
}

#[test]
fn logs_that_suricata_names_by_their_dates_are_read() {
    let host = Host::new();
    host.alert_in("eve-2031-01-01.json", "a", 2);
    host.alert_in("eve-2031-01-02.json", "b", 0);
    assert_eq!(host.signatures(), Some(json!(["a", "b", "sid:1"])));
    host.alert_in("eve-2031-01-02.json", "c", 0);
    assert_eq!(host.signatures(), Some(json!(["a", "b", "c", "sid:1"])));
}

#[test]
fn a_shippers_bookmark_beside_the_log_is_none_of_its_files() {
    for log in ["eve.json", "eve.1.json"] {
        let host = Host::new();
        host.alert_in(log, "a", 0);
        for (offset, script) in [":", "mv $l $l.1; : >$l", ":", ":"].iter().enumerate() {
            host.run(&format!(r#"l={log}; {script}; echo '{{"offset":{offset}}}' >$l.bookmark"#));
            assert_eq!(host.signatures(), Some(json!(["a", "sid:1"])), "{log}, {offset}");
        }
    }
}

#[test]
fn a_day_or_an_hour_after_a_dot_is_not_taken_for_a_threads_number() {
    for start in ["eve-2031.12.", "eve.2031.12.", "eve-2031-12-01."] {
        let host = Host::new();
        for (end, name, age) in [(13, "older", 90), (14, "old", 80), (15, "a", 0)] {
            host.alert_in(&format!("{start}{end}.json"), name, age);
        }
        host.signatures();
        host.run(&format!("rm {start}13.json {start}14.json"));
        assert_eq!(host.signatures(), Some(json!(["a", "sid:1"])), "{start}");
    }
}
