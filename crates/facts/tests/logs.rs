//! Facts from files that other programs write.

use std::fs::{self, File};
use std::thread;
use std::time::{Duration, SystemTime};

use jiff::{Timestamp, ToSpan};
use serde_json::{Value, json};
use tallyproof_facts::{Config, OsqueryConfig, SuricataConfig, collect, watch};
use tallyproof_question::{Host, Question};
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

fn osquery_facts(log: &std::path::Path) -> serde_json::Map<String, Value> {
    let logs = vec![log.into(), "/nonexistent/osqueryd.snapshots.log".into()];
    let osquery = Some(OsqueryConfig { logs, max_age_s: 3600 });
    collect(&Config { osquery, root: "/nonexistent".into(), ..Config::default() })
}

/// Each query's rows, and a null after those that are known only in part.
fn osquery(lines: &[Value]) -> Option<Value> {
    let mut facts = osquery_facts(log(lines).path());
    let mut tables = facts.remove("osquery")?;
    let gaps = facts.get("fact_gaps").into_iter().flat_map(|it| it.as_object().unwrap().keys());
    for name in gaps.filter(|it| *it != "osquery") {
        tables[name.strip_prefix("osquery.").unwrap()].as_array_mut().unwrap().push(Value::Null);
    }
    Some(tables)
}

fn result(name: &str, age_s: i64, counter: u64, mut rest: Value) -> Value {
    static NOW: std::sync::LazyLock<Timestamp> = std::sync::LazyLock::new(Timestamp::now);
    rest["name"] = name.into();
    rest["unixTime"] = (NOW.as_second() - age_s).into();
    rest["epoch"] = 0.into();
    rest["counter"] = counter.into();
    rest
}

fn snapshot_of(user: &str) -> Value {
    json!({"action": "snapshot", "snapshot": [{"user": user}]})
}

fn row(action: &str, user: &str) -> Value {
    json!({"action": action, "columns": {"user": user}})
}

#[test]
fn of_osquerys_four_formats_only_a_snapshot_on_one_line_is_whole() {
    let batch = json!({"diffResults": {"added": [{"user": "c"}], "removed": [{"user": "a"}]}});
    let tables = osquery(&[
        result("events", 900, 0, row("added", "a")),
        result("events", 900, 0, row("added", "b")),
        result("events", 800, 1, row("removed", "a")),
        result("batches", 60, 0, json!({"diffResults": {"added": [{"user": "a"}], "removed": []}})),
        result("batches", 30, 1, batch),
        result("whole", 60, 0, json!({"action": "snapshot", "snapshot": [{"user": "a"}]})),
        result("whole", 30, 0, json!({"action": "snapshot", "snapshot": []})),
        result("by_row", 60, 0, row("snapshot", "a")),
        result("by_row", 30, 0, row("snapshot", "b")),
        result("by_row", 30, 0, row("snapshot", "c")),
    ]);
    let [b, c] = ["b", "c"].map(|user| json!({"user": user}));
    assert_eq!(
        tables,
        Some(
            json!({"events": [b, null], "batches": [c, null], "whole": [], "by_row": [b, c, null]})
        )
    );
}

#[test]
fn osquery_rows_that_are_stale_are_missing_and_those_partly_known_are_marked() {
    let old = result("old", 4000, 0, row("snapshot", "a"));
    assert_eq!(osquery(std::slice::from_ref(&old)), None);
    let tables = osquery(&[
        old,
        result("start_rotated_away", 5, 1, row("added", "a")),
        result("gap", 9, 0, row("added", "a")),
        result("gap", 5, 2, row("added", "b")),
    ]);
    let [a, b] = ["a", "b"].map(|user| json!({"user": user}));
    let known = json!({"old": [null], "start_rotated_away": [a, null], "gap": [a, b, null]});
    assert_eq!(tables, Some(known));
}

#[test]
fn a_guard_denies_no_row_of_a_query_that_is_unknown_or_stale_or_whose_only_line_is_lost() {
    let snapshot = |name, age_s, rows| {
        result(
            name,
            age_s,
            0,
            json!({"action": "snapshot", "snapshot": vec![json!({"n": "1"}); rows]}),
        )
    };
    let verdicts = |first: Value| {
        let facts = osquery_facts(log(&[first, snapshot("other", 1, 0)]).path());
        let host = Host::new("h", "s", "r", facts);
        [
            "has(osquery.q) && osquery.q.exists(row, row.n == '1')",
            "osquery.exists(name, size(osquery[name]) > 0)",
            "size(osquery.other) > 0",
        ]
        .map(|it| Question::compile(it).unwrap().evaluate(&host).ok())
    };
    assert_eq!(verdicts(snapshot("q", 5, 1)), [Some(true), Some(true), Some(false)]);
    for unknown in [
        snapshot("r", 5, 0),
        snapshot("q", 4000, 1),
        snapshot("q", 5, 200_000),
        json!("{\"name\":\"q\","),
    ] {
        assert_eq!(verdicts(unknown), [None, None, Some(false)]);
    }
}

#[test]
fn a_recent_row_is_found_however_many_rotations_ago_it_was() {
    let dir = tempfile::tempdir().unwrap();
    for (counter, name) in
        (0..).zip(["results.log.3", "results.log.2", "results.log.1", "results.log"])
    {
        let line = result("q", 9 - counter as i64, counter, row("added", name));
        fs::write(dir.path().join(name), format!("{line}\n")).unwrap();
    }
    let facts = osquery_facts(&dir.path().join("results.log"));
    assert_eq!(facts["osquery"]["q"].as_array().unwrap().len(), 4);
}

#[test]
fn of_too_many_rows_the_latest_are_given_and_marked() {
    let rows = Vec::from_iter((0..5_001).map(|it| json!({"n": it})));
    let tables = osquery(&[result("q", 1, 0, json!({"action": "snapshot", "snapshot": rows}))]);
    let rows = &tables.unwrap()["q"];
    assert_eq!([&rows[4_999], &rows[5_000]], [&json!({"n": 5_000}), &Value::Null]);
    assert_eq!(rows.as_array().unwrap().len(), 5_001);
}

#[test]
fn osquerys_escapes_are_undone_and_other_backslashes_are_kept() {
    for (action, logged, meant) in [
        ("added", r"\xE6\x97\xA5\xE6\x9C\xAC.pdf", "日本.pdf"),
        ("added", r"sh -c a\x0Ab\x1B", "sh -c a\nb\x1b"),
        ("added", r"C:\Users\Zo\xC3\xAB\x64\x11\xAB\x", r"C:\Users\Zoë\x64\x11\xAB\x"),
        ("added", r"printf é\xc3\xa9\xé", r"printf é\xc3\xa9\xé"),
        ("snapshot", r"printf \xC3\xA9", r"printf \xC3\xA9"),
    ] {
        let tables = osquery(&[result("q", 1, 0, row(action, logged))]);
        assert_eq!(tables, Some(json!({"q": [{"user": meant}, null]})));
    }
}

#[test]
fn bytes_that_are_not_utf8_cost_no_row() {
    let lines =
        log(&[result("q", 2, 0, row("snapshot", "a")), result("r", 1, 0, row("snapshot", "~"))]);
    let bytes = fs::read(&lines).unwrap().into_iter().map(|it| if it == b'~' { 0xfc } else { it });
    fs::write(&lines, Vec::from_iter(bytes)).unwrap();
    let expected = json!({"q": [{"user": "a"}], "r": [{"user": "\u{fffd}"}]});
    assert_eq!(osquery_facts(lines.path())["osquery"], expected);
}

#[test]
fn an_unreadable_osquery_line_costs_every_query_that_it_may_belong_to() {
    let overlong = result("users", 20, 1, row("added", &"x".repeat(1 << 20)));
    for unreadable in [overlong, json!(r#"{"name":"users","colu"#), json!({"name": "users"})] {
        let tables = osquery(&[
            result("users", 30, 0, row("added", "a")),
            result("not_run_since", 30, 0, snapshot_of("a")),
            result("run_since", 30, 0, snapshot_of("a")),
            unreadable,
            result("run_since", 10, 0, snapshot_of("b")),
        ]);
        let [a, b] = ["a", "b"].map(|user| json!({"user": user}));
        let expected = json!({"users": [a, null], "not_run_since": [a, null], "run_since": [b]});
        assert_eq!(tables, Some(expected));
    }
}

#[test]
fn an_unreadable_osquery_line_spares_the_queries_of_other_logs() {
    let files = [log(&[result("users", 30, 0, snapshot_of("a"))]), log(&[json!("torn")])];
    let logs = files.iter().map(|file| file.path().into()).collect();
    let osquery = Some(OsqueryConfig { logs, max_age_s: 3600 });
    let facts = collect(&Config { osquery, ..Config::default() });
    assert_eq!(facts["osquery"], json!({"users": [{"user": "a"}]}));
    assert_eq!(facts["fact_gaps"].get("osquery.users"), None);
}

#[test]
fn osquery_may_write_its_numbers_as_strings() {
    let mut line = result("users", 30, 0, snapshot_of("a"));
    for field in ["unixTime", "epoch", "counter"] {
        line[field] = line[field].to_string().into();
    }
    assert_eq!(osquery(&[line]), Some(json!({"users": [{"user": "a"}]})));
}

#[test]
fn signatures_have_a_gap_while_an_unreadable_suricata_alert_is_recent() {
    let signatures = |age_hours: i64, kind: &str, rest: &str| {
        let time = Timestamp::now() - age_hours.hours();
        let line = format!(r#"{{"timestamp":"{time}","event_type":"{kind}",{rest}"#);
        let stats = json!({"timestamp": Timestamp::now(), "event_type": "stats", "stats": {}});
        let log = log(&[line.into(), stats]);
        let suricata = Some(SuricataConfig { log: log.path().into(), ..SuricataConfig::default() });
        let mut facts =
            collect(&Config { suricata, root: "/nonexistent".into(), ..Config::default() });
        facts.remove("signatures").filter(|_| !facts.contains_key("fact_gaps"))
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
fn an_alert_gives_the_cves_in_its_text_metadata_references_and_rule() {
    let alert = json!({
        "signature": "Probe (cve-2031-1001/1002)", "signature_id": 5,
        "metadata": {"cve": ["CVE_2031_1003_CVE_2031_1004", "2031_1005"], "updated_at": ["2031_0101"]},
        "references": ["https://cve.mitre.org/cgi-bin/cvename.cgi?name=2031-1006", "https://a.example/2031-9999"],
        "rule": "alert tcp any 2000:3000 -> any any (reference:cve,2031-1007; sid:5;)",
    });
    let event = json!({"timestamp": Timestamp::now(), "event_type": "alert", "alert": alert});
    let log = log(&[format!("@cee: {event}").into()]);
    let suricata = Some(SuricataConfig { log: log.path().into(), ..SuricataConfig::default() });
    let facts = collect(&Config { suricata, ..Config::default() });
    let cves = (1001..=1007).map(|it| format!("CVE-2031-{it}"));
    let others = ["Probe (cve-2031-1001/1002)", "sid:5"].map(String::from);
    assert_eq!(facts["signatures"], Value::from_iter(cves.chain(others)));
    assert_eq!(facts["signature_sources"], json!(["suricata"]));
}

#[test]
fn a_dropped_file_counts_as_windows_names_and_encodes_it() {
    let (dir, marked) = (tempfile::tempdir().unwrap(), "\u{feff}{\"scan\": \"café\"}\r\n");
    fs::write(dir.path().join("10-defaults.json"), r#"{"scan": "clean"}"#).unwrap();
    let utf16 = marked.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for (bytes, expected) in [
        (marked.into(), Some("café")),
        (utf16, Some("café")),
        (b"{\"scan\": \"\xe9\"}".to_vec(), None),
    ] {
        fs::write(dir.path().join("20-Scan.Json"), bytes).unwrap();
        let facts = collect(&Config { directory: dir.path().into(), ..Config::default() });
        assert_eq!(facts.get("scan").and_then(Value::as_str), expected);
    }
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

#[test]
fn dropped_files_go_in_the_alphabets_order_whatever_their_case() {
    let dir = tempfile::tempdir().unwrap();
    for name in ["defaults.json", "Site.json"] {
        fs::write(dir.path().join(name), json!({"from": name}).to_string()).unwrap();
    }
    let facts = collect(&Config { directory: dir.path().into(), ..Config::default() });
    assert_eq!(facts["from"], "Site.json");
}
