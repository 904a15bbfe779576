//! Facts from files that other programs write.

use std::fs::{self, File};
use std::thread;
use std::time::{Duration, SystemTime};

use jiff::{Timestamp, ToSpan};
use serde_json::{Value, json};
use tallyproof_facts::{Config, OsqueryConfig, SuricataConfig, collect, watch};
use tempfile::NamedTempFile;

fn log(lines: &[Value]) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    let lines: String = lines.iter().map(|line| format!("{}\n", text(line))).collect();
    fs::write(&file, lines).unwrap();
    file
}

/// A string stands for itself, so that a log can hold lines that are not JSON.
fn text(line: &Value) -> String {
    line.as_str().map_or_else(|| line.to_string(), str::to_owned)
}

fn osquery(lines: &[Value]) -> Option<Value> {
    let log = log(lines);
    let logs = vec![log.path().into(), "/nonexistent/osqueryd.snapshots.log".into()];
    let osquery = Some(OsqueryConfig { logs, max_age_s: 3600 });
    collect(&Config { osquery, ..Config::default() }).remove("osquery")
}

fn result(name: &str, age_s: i64, counter: u64, mut rest: Value) -> Value {
    static NOW: std::sync::LazyLock<Timestamp> = std::sync::LazyLock::new(Timestamp::now);
    rest["name"] = name.into();
    rest["unixTime"] = (NOW.as_second() - age_s).into();
    rest["epoch"] = 0.into();
    rest["counter"] = counter.into();
    rest
}

fn row(action: &str, user: &str) -> Value {
    json!({"action": action, "columns": {"user": user}})
}

#[test]
fn osquery_rows_are_rebuilt_from_all_four_formats() {
    let batch = json!({"diffResults": {"added": [{"user": "c"}], "removed": [{"user": "a"}]}});
    let tables = osquery(&[
        result("events", 9000, 0, row("added", "a")),
        result("events", 9000, 0, row("added", "b")),
        result("events", 8000, 1, row("removed", "a")),
        result("batches", 60, 0, json!({"diffResults": {"added": [{"user": "a"}], "removed": []}})),
        result("batches", 30, 1, batch),
        result("whole", 60, 0, json!({"action": "snapshot", "snapshot": [{"user": "a"}]})),
        result("whole", 30, 0, json!({"action": "snapshot", "snapshot": []})),
        result("by_row", 60, 0, row("snapshot", "a")),
        result("by_row", 30, 0, row("snapshot", "b")),
        result("by_row", 30, 0, row("snapshot", "c")),
    ]);
    let [b, c] = ["b", "c"].map(|user| json!({"user": user}));
    assert_eq!(tables, Some(json!({"events": [b], "batches": [c], "whole": [], "by_row": [b, c]})));
}

#[test]
fn osquery_rows_that_are_stale_or_partly_known_are_missing_and_not_empty() {
    let old = result("old", 4000, 0, row("snapshot", "a"));
    assert_eq!(osquery(std::slice::from_ref(&old)), None);
    let tables = osquery(&[
        old,
        result("start_rotated_away", 5, 1, row("added", "a")),
        result("gap", 9, 0, row("added", "a")),
        result("gap", 5, 2, row("added", "b")),
    ]);
    assert_eq!(tables, Some(json!({})));
}

#[test]
fn an_unreadable_osquery_line_costs_every_query_that_it_may_belong_to() {
    let overlong = result("users", 20, 1, row("added", &"x".repeat(1 << 20)));
    for unreadable in [overlong, json!(r#"{"name":"users","colu"#), json!({"name": "users"})] {
        let tables = osquery(&[
            result("users", 30, 0, row("added", "a")),
            result("not_run_since", 30, 0, row("snapshot", "a")),
            result("run_since", 30, 0, row("snapshot", "a")),
            unreadable,
            result("first_row_lost", 20, 0, row("snapshot", "b")),
            result("first_row_lost", 20, 0, row("snapshot", "c")),
            result("run_since", 10, 0, row("snapshot", "b")),
        ]);
        assert_eq!(tables, Some(json!({"run_since": [{"user": "b"}]})));
    }
}

#[test]
fn an_unreadable_osquery_line_spares_the_queries_of_other_logs() {
    let files = [log(&[result("users", 30, 0, row("added", "a"))]), log(&[json!("torn")])];
    let logs = files.iter().map(|file| file.path().into()).collect();
    let osquery = Some(OsqueryConfig { logs, max_age_s: 3600 });
    let facts = collect(&Config { osquery, ..Config::default() });
    assert_eq!(facts["osquery"], json!({"users": [{"user": "a"}]}));
}

#[test]
fn osquery_may_write_its_numbers_as_strings() {
    let mut line = result("users", 30, 0, row("added", "a"));
    for field in ["unixTime", "epoch", "counter"] {
        line[field] = line[field].to_string().into();
    }
    assert_eq!(osquery(&[line]), Some(json!({"users": [{"user": "a"}]})));
}

#[test]
fn signatures_are_missing_while_an_unreadable_suricata_alert_is_recent() {
    let signatures = |age_hours: i64, kind: &str, rest: &str| {
        let time = Timestamp::now() - age_hours.hours();
        let log = log(&[format!(r#"{{"timestamp":"{time}","event_type":"{kind}",{rest}"#).into()]);
        let suricata = Some(SuricataConfig { log: log.path().into(), ..SuricataConfig::default() });
        collect(&Config { suricata, ..Config::default() }).remove("signatures")
    };
    let payload = "x".repeat(1 << 20);
    let overlong =
        format!(r#""alert":{{"signature":"A","signature_id":1}},"payload":"{payload}"}}"#);
    for rest in [&overlong, r#""alert":{"signa"#] {
        assert_eq!(signatures(1, "alert", rest), None);
        assert_eq!(signatures(25, "alert", rest), Some(json!([])));
        assert_eq!(signatures(1, "stats", rest), Some(json!([])));
    }
}

#[test]
fn recent_suricata_alerts_are_signatures_until_suricata_falls_silent() {
    let alert = |age_hours: i64, signature_id: u64, signature: &str| {
        let time = (Timestamp::now() - age_hours.hours()).strftime("%Y-%m-%dT%H:%M:%S%.6f%z");
        let metadata = json!({"cve": [format!("CVE_2026_{signature_id}")], "tag": ["x"]});
        let alert =
            json!({"signature_id": signature_id, "signature": signature, "metadata": metadata});
        json!({"timestamp": time.to_string(), "event_type": "alert", "alert": alert})
    };
    let stats = json!({"event_type": "stats", "stats": {"detect": {"alert": 2}}});
    let junk = json!(r#"not JSON "alert""#);
    let log = log(&[alert(25, 1111, "ET OLD"), stats, junk, alert(1, 31337, "ET EXPLOIT Example")]);
    let suricata = Some(SuricataConfig { log: log.path().into(), ..SuricataConfig::default() });
    let config = Config { suricata, ..Config::default() };
    let expected = json!(["CVE-2026-31337", "ET EXPLOIT Example", "sid:31337"]);
    assert_eq!(collect(&config)["signatures"], expected);

    log.as_file().set_modified(SystemTime::now() - Duration::from_secs(700)).unwrap();
    assert_eq!(collect(&config).get("signatures"), None);
}

#[test]
fn a_bad_dropped_file_costs_only_its_own_facts() {
    let dir = tempfile::tempdir().unwrap();
    for (name, text) in [
        ("10-base.json", r#"{"patch": "7.1", "role": "pos", "scan": "default"}"#),
        ("20-later.json", r#"{"patch": "7.2", "expires_at": "2999-01-01T00:00:00Z"}"#),
        ("30-expired.json", r#"{"scan": "clean", "expires_at": "2020-01-01T00:00:00Z"}"#),
        ("bad-expiry.json", r#"{"lost": 1, "expires_at": "soon"}"#),
        ("broken.json", r#"{"lost": }"#),
        ("deep.json", &format!(r#"{{"lost": {}"#, "[".repeat(100_000))),
        ("editor.json.swp", r#"{"lost": 1}"#),
    ] {
        fs::write(dir.path().join(name), text).unwrap();
    }
    File::create(dir.path().join("00-huge.json")).unwrap().set_len(1 << 32).unwrap();
    let root = "/nonexistent".into();
    let facts = collect(&Config { root, directory: dir.path().into(), ..Config::default() });
    assert_eq!(Value::Object(facts), json!({"patch": "7.2", "role": "pos"}));
}

#[test]
fn a_default_does_not_stand_in_for_a_later_file_that_is_bad() {
    let too_large = format!(r#"{{"log": "{}", "infected": true}}"#, "x".repeat(1 << 20));
    for bad in [r#"{"infected": true,}"#, r#"{"infected": true, "expires_at": 1}"#, &too_large] {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("10-defaults.json"), r#"{"infected": false}"#).unwrap();
        fs::write(dir.path().join("20-scanner.json"), bad).unwrap();
        let root = "/nonexistent".into();
        let facts = collect(&Config { root, directory: dir.path().into(), ..Config::default() });
        assert_eq!(Value::Object(facts), json!({}), "{bad:.40}");
    }
}

#[test]
fn a_default_does_not_stand_in_for_a_later_link_that_cannot_be_followed() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("10-defaults.json"), r#"{"infected": false}"#).unwrap();
    std::os::unix::fs::symlink("/nonexistent/scan", dir.path().join("20-scanner.json")).unwrap();
    let root = "/nonexistent".into();
    let facts = collect(&Config { root, directory: dir.path().into(), ..Config::default() });
    assert_eq!(Value::Object(facts), json!({}));
}

#[test]
fn a_watcher_sees_a_dropped_file_come_and_expire() {
    let dir = tempfile::tempdir().unwrap();
    let config = Config { directory: dir.path().into(), ..Config::default() };
    let watcher = watch(&config, None).unwrap();
    assert!(!watcher.changed().expect("facts when `watch` returns").contains_key("patch"));

    let has_patch = || {
        let pause = || thread::sleep(Duration::from_millis(100));
        let changed = (0..300).find_map(|_| watcher.changed().ok_or_else(pause).ok());
        changed.expect("a change").contains_key("patch")
    };
    let dropped = json!({"patch": "7.2", "expires_at": Timestamp::now() + 8.seconds()});
    fs::write(dir.path().join("patch.json"), dropped.to_string()).unwrap();
    while !has_patch() {}
    while has_patch() {}
}
