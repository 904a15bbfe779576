//! Whatever befalls a log, an alert or a row that still stands is a yes or a failure.

use std::fs::{self, File};
use std::io::Write;
use std::process::Command;

use jiff::Timestamp;
use proptest::prelude::*;
use serde_json::{Value, json};
use tallyproof_facts::{Config, OsqueryConfig, SuricataConfig, collect};
use tallyproof_question::{Host, Question};
use tempfile::TempDir;

const DAY_S: i64 = 86_400;

struct Logs(TempDir, Timestamp);

fn alert(id: usize) -> Value {
    let alert = json!({"signature": "An alert", "signature_id": id});
    json!({"timestamp": Timestamp::now(), "event_type": "alert", "alert": alert})
}

/// Of a Suricata that started at `start`.
fn stats(start: Timestamp, alerts: usize) -> Value {
    let now = Timestamp::now();
    let stats =
        json!({"uptime": now.as_second() - start.as_second() + 8, "detect": {"alert": alerts}});
    json!({"timestamp": now, "event_type": "stats", "stats": stats})
}

fn verdict(host: &Host, question: &str) -> Option<bool> {
    Question::compile(question).unwrap().evaluate(host).ok()
}

fn has_row(query: &str, value: &str) -> String {
    format!("has(osquery.{query}) && osquery.{query}.exists(row, row.v == '{value}')")
}

impl Logs {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap(), Timestamp::now())
    }

    fn append(&self, name: &str, text: &str) {
        let file = File::options().create(true).append(true).open(self.0.path().join(name));
        file.unwrap().write_all(text.as_bytes()).unwrap();
    }

    fn row(&self, query: &str, age_s: i64, (epoch, counter): (u64, usize), value: &str) {
        let (action, value) =
            value.strip_prefix('-').map_or(("added", value), |it| ("removed", it));
        let line = json!({"name": query, "unixTime": self.1.as_second() - age_s, "epoch": epoch,
            "counter": counter, "action": action, "columns": {"v": value}});
        self.append("results.log", &format!("{line}\n"));
    }

    fn snapshot(&self, query: &str, age_s: i64, epoch: u64, rows: Value) {
        let line = json!({"name": query, "unixTime": self.1.as_second() - age_s, "epoch": epoch,
            "action": "snapshot", "snapshot": rows});
        self.append("results.log", &format!("{line}\n"));
    }

    /// Runs `script` for each log, which it knows as `$l`.
    fn run(&self, script: &str) {
        let script = format!("for l in eve.json results.log; do touch -a $l; {script}; done");
        let status = Command::new("sh").args(["-ec", &script]).current_dir(&self.0).status();
        assert!(status.unwrap().success(), "{script}");
    }

    /// What an agent finds when it starts.
    fn host(&self) -> Host {
        let at = |name| self.0.path().join(name);
        let config = Config {
            suricata: Some(SuricataConfig { log: at("eve.json"), ..SuricataConfig::default() }),
            osquery: Some(OsqueryConfig {
                logs: vec![at("results.log"), at("snapshots.log")],
                max_age_s: 3600,
            }),
            data_dir: Some(at("data")),
            root: "/nonexistent".into(),
            ..Config::default()
        };
        Host::new("h", "s", "r", collect(&config))
    }

    fn says(&self, question: &str) -> Option<bool> {
        verdict(&self.host(), question)
    }
}

#[test]
fn an_alert_in_an_odd_file_or_a_damaged_line_is_not_denied() {
    let (line, now) = (alert(1).to_string(), Timestamp::now());
    for (name, text, expected) in [
        ("eve.json.old", format!("{line}\n"), Some(true)),
        ("eve.json.bak", format!("@cee: {line}\n"), Some(true)),
        ("eve.json.1", line.clone(), Some(true)),
        ("eve.json.pretty", format!("{:#}\n", alert(2)), Some(false)),
        ("eve.json.pos", "/var/log/eve.json\t0000\n".into(), Some(false)),
        (
            "eve.json",
            format!("{{\"timestamp\": \"{now}\", \"event_type\": \"alert\", \"al\n"),
            None,
        ),
        ("eve.json", format!("{{\"timestamp\":\"{now}\",\"flow_id\":12"), None),
        ("eve.json", format!("{{\"timestamp\":\"{now}\",\"event_type\":\"ale"), None),
        ("eve.json", format!("{}\n{}", alert(3), "\0".repeat(line.len())), None),
    ] {
        let logs = Logs::new();
        logs.append(name, &text);
        logs.append("eve.json", &format!("{}\n", stats(now, 0)));
        assert_eq!(logs.says("'sid:1' in signatures"), expected, "{name}: {text}");
    }
}

#[test]
fn an_extract_beside_the_log_is_not_read_as_more_runs() {
    let logs = Logs::new();
    logs.row("other", 400, (0, 0), "first");
    logs.row("users", 300, (0, 0), "clerk1");
    logs.row("users", 300, (0, 0), "clerk2");
    logs.row("users", 100, (0, 1), "backdoor");
    for script in ["true", "grep clerk $l > $l.txt || true", "true", "rm $l.txt"] {
        logs.run(script);
        assert_eq!(logs.says(&has_row("users", "backdoor")), Some(true), "{script}");
    }
}

#[test]
fn an_extract_or_an_archive_that_a_new_agent_finds_beside_the_log_changes_nothing() {
    for script in ["tar czf $l.tar.gz $l", "tail -n1 $l >$l.sample", "cp $l $l.bak"] {
        let logs = Logs::new();
        logs.row("quiet", 90, (0, 0), "a");
        logs.run("mv $l $l.1");
        for counter in 0..2 {
            logs.row("busy", 60 - counter as i64, (0, counter), &counter.to_string());
            logs.append(
                "eve.json",
                &format!("{}\n{}\n", alert(counter), stats(logs.1, counter + 1)),
            );
        }
        logs.run(&format!("touch -d '5 seconds ago' $l; {script}"));
        for host in [logs.host(), logs.host()] {
            let asked =
                "size(osquery.busy) >= 2 && size(osquery.quiet) >= 1 && !('sid:2' in signatures)";
            let said = [asked, "size(osquery.busy) > 2"].map(|it| verdict(&host, it));
            assert_eq!(said, [Some(true), None], "{script}");
        }
    }
}

#[test]
fn a_query_that_only_a_renamed_log_has_is_not_denied() {
    let logs = Logs::new();
    logs.row("quiet", 90, (0, 0), "a");
    logs.run("mv $l $l.old");
    logs.row("other", 60, (0, 0), "b");
    assert_ne!(logs.says(&has_row("quiet", "a")), Some(false));
}

#[test]
fn rows_in_a_renamed_log_are_not_denied_once_the_querys_counter_is_reset() {
    let logs = Logs::new();
    logs.row("quiet", 8 * DAY_S, (0, 0), "a");
    logs.run("mv $l $l.old");
    logs.row("quiet", 60, (0, 0), "b");
    assert_eq!(["a", "b"].map(|it| logs.says(&has_row("quiet", it))), [None, Some(true)]);
}

#[test]
fn a_leftover_log_with_a_date_denies_no_later_row() {
    let logs = Logs::new();
    ["quiet", "busy"].into_iter().for_each(|it| logs.row(it, 60 * DAY_S, (0, 0), "a"));
    logs.run("touch -d '60 days ago' $l; mv $l $l-20261101");
    logs.row("busy", 60, (0, 900), "b");
    assert_ne!(logs.says(&has_row("quiet", "miner")), Some(false), "a later row is denied");
}

#[test]
fn every_dated_file_that_grows_is_read_whichever_was_written_last() {
    for (quiet, busy) in [
        ("eve-2031-01-02.1.json", "eve-2031-01-02.2.json"),
        ("eve-2031-01-02.json", "eve-2031-01-01.json"),
    ] {
        let logs = Logs::new();
        for id in 1..4 {
            logs.append(quiet, &format!("{}\n", alert(id)));
            logs.run(&format!("touch -d '1 minute ago' {quiet}"));
            logs.append(busy, &format!("{}\n", alert(0)));
            assert_eq!(logs.says(&format!("'sid:{id}' in signatures")), Some(true), "{quiet}");
        }
    }
}

#[test]
fn alerts_that_the_last_release_saved_keep_their_place_in_the_log() {
    for (is_lost, expected) in [(false, Some(false)), (true, None)] {
        let logs = Logs::new();
        logs.append("eve.json", &format!("{}\n", alert(1)));
        logs.host();
        let path = logs.0.path().join("data/suricata.json");
        let mut saved: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        let at = &saved.as_object_mut().unwrap().remove("positions").unwrap()[0];
        saved["position"] = json!({"file": at["file"], "offset": at["offset"], "written": at["written"], "previous": 7});
        saved["last_seen"]["sid:2"] = json!(Timestamp::now());
        fs::write(path, saved.to_string()).unwrap();
        logs.run(if is_lost { "rm $l" } else { "mv $l $l.1" });
        logs.append("eve.json", &format!("{}\n{}\n", alert(3), stats(logs.1, 2)));
        assert_eq!(
            ["'sid:2' in signatures", "'sid:4' in signatures"].map(|it| logs.says(it)),
            [Some(true), expected]
        );
    }
}

#[test]
fn differential_queries_take_no_snapshot_querys_room() {
    let logs = Logs::new();
    logs.snapshot("crontab", 600, 0, json!([{"v": "a"}]));
    (0..600).for_each(|it| logs.row(&format!("q{it}"), 500, (0, 0), "a"));
    logs.snapshot("users", 5, 0, json!([{"v": "a"}]));
    assert_eq!(["crontab", "users"].map(|it| logs.says(&has_row(it, "a"))), [Some(true); 2]);
}

#[test]
fn a_log_whose_first_line_removes_a_row_lacks_its_start() {
    let logs = Logs::new();
    logs.row("logins", 600, (0, 1), "-clerk");
    logs.row("crontab", 20, (0, 0), "backup");
    assert_eq!(logs.says(&has_row("crontab", "miner")), None);
}

#[test]
fn an_ordinary_hosts_rows_deny_a_name_that_none_of_them_has() {
    let logs = Logs::new();
    let rows = json!([
        {"pid": "3", "name": "rcu_tasks_kthre", "parent": "2", "path": ""},
        {"pid": "4", "name": "ecryptfs-kthrea", "cmdline": "", "path": ""},
        {"pid": "5", "name": "systemd-journal", "cmdline": "/lib/systemd/systemd-journald"},
        {"pid": "6", "name": "accounts-daemon", "path": "/usr/libexec/accounts-daemon"},
        {"pid": "7", "name": "unattended-upgr", "cmdline": "python3 /bin/unattended-upgrade --pin"},
        {"pid": "9", "name": "checkout-servic", "cmdline": "checkout-service -d", "path": "/checkout-service-2"},
        {"pid": "8", "name": "Isolated Web Co", "path": "/usr/lib/firefox/firefox"},
    ]);
    logs.snapshot("procs", 5, 0, rows);
    let unknown = json!([
        {"pid": "9", "name": "till-agent-upda", "cmdline": "a"},
        {"pid": "8", "name": "systemd-coredum", "parent": "2"},
        {"pid": "7", "name": "FreshLaneChecko", "cmdline": "/opt/FreshLaneCheckout Service"},
    ]);
    logs.snapshot("bare", 5, 0, unknown);
    for (question, expected) in [
        (
            "osquery.procs.exists(p, p.name.contains('xmrig') || p.name.endsWith('pin'))",
            Some(false),
        ),
        ("osquery.procs.exists(p, p.name.endsWith('journald'))", Some(true)),
        ("osquery.procs.exists(p, p.name == 'systemd-journal')", Some(true)),
        ("osquery.procs.exists(p, p.name.matches('^systemd-journal$'))", Some(true)),
        ("osquery.procs.exists(p, p.name == 'checkout-service')", Some(true)),
        ("osquery.bare.all(p, p.name.contains('skimmer'))", None),
    ] {
        assert_eq!(logs.says(question), expected, "{question}");
    }
}

#[test]
fn a_row_does_not_outlive_its_epoch() {
    let logs = Logs::new();
    logs.row("miners", DAY_S, (0, 0), "xmrig");
    logs.row("other", 5, (1, 0), "a");
    assert_eq!(logs.says(&has_row("miners", "xmrig")), None);
}

#[test]
fn a_run_that_is_still_being_logged_denies_none_of_its_rows() {
    let logs = Logs::new();
    logs.row("q", 0, (0, 0), "first");
    // However long the agent waits, this log has only just been written.
    logs.run("touch -d '1 hour' $l");
    assert_eq!(logs.says(&has_row("q", "last")), None);
}

#[test]
fn a_new_agent_whose_log_starts_at_the_weekly_reset_denies_no_older_row() {
    let logs = Logs::new();
    logs.row("q", 9 * DAY_S, (0, 0), "older");
    logs.run("rm $l");
    logs.row("q", 5, (0, 0), "newer");
    assert_ne!(logs.says(&has_row("q", "older")), Some(false), "an older row is denied");
}

#[test]
fn a_run_that_stalls_denies_none_of_its_rows() {
    let logs = Logs::new();
    logs.row("q", 5, (0, 0), "first");
    assert_ne!(logs.says(&has_row("q", "last")), Some(false), "its last row is denied");
}

#[test]
fn a_row_outlives_its_database_by_no_more_than_the_stated_age() {
    for (age_s, expected) in [(3500, Some(true)), (3700, None)] {
        let logs = Logs::new();
        ["miners", "uptime"].into_iter().for_each(|it| logs.row(it, age_s, (0, 0), "x"));
        logs.row("miners", 60, (0, 1), "other");
        logs.row("uptime", 5, (0, 0), "y");
        assert_eq!(logs.says(&has_row("miners", "x")), expected);
    }
}

#[test]
fn a_query_that_gets_no_room_is_never_denied() {
    let logs = Logs::new();
    (0..600).for_each(|it| logs.snapshot(&format!("s{it}"), 900 - it, 0, json!([{"v": "a"}])));
    logs.row("logins", 5, (1, 0), "a");
    let said =
        [("s0", "a"), ("s599", "a"), ("s599", "b")].map(|it| logs.says(&has_row(it.0, it.1)));
    assert_eq!(said, [None, Some(true), Some(false)]);
}

#[test]
fn a_fresh_snapshot_says_no_whatever_befell_the_log_before_it() {
    let logs = Logs::new();
    logs.row("q", 60 * DAY_S, (0, 57), "miner");
    logs.run("mv $l $l.9; echo '{\"snap' >$l");
    logs.row("q", 60, (3, 0), "miner");
    logs.snapshot("q", 5, 0, json!([{"v": "a"}]));
    assert_eq!(logs.says(&has_row("q", "miner")), Some(false));
    logs.row("q", 1, (3, 9), "b");
    assert_eq!(["miner", "b"].map(|it| logs.says(&has_row("q", it))), [None, Some(true)]);
}

#[test]
fn a_snapshot_that_is_followed_by_one_from_ahead_of_the_clock_denies_nothing() {
    let logs = Logs::new();
    logs.snapshot("q", 5, 0, json!([]));
    logs.snapshot("q", -DAY_S, 0, json!([{"v": "a"}]));
    assert_eq!(logs.says(&has_row("q", "a")), None);
}

#[test]
fn an_older_snapshot_that_is_read_later_denies_nothing_that_the_newer_has() {
    for (older, expected) in [("a", Some(false)), ("b", None)] {
        let logs = Logs::new();
        logs.snapshot("q", 600, 0, json!([{"v": "a"}]));
        logs.run("touch -d '-600 seconds' $l; mv $l $l-20270110");
        logs.snapshot("q", 3000, 0, json!([{"v": older}]));
        logs.run("mv $l $l-20270109; gzip $l-20270109");
        assert_eq!(["a", "c"].map(|it| logs.says(&has_row("q", it))), [Some(true), expected]);
        logs.snapshot("q", 5, 0, json!([]));
        assert_eq!(logs.says(&has_row("q", "a")), Some(false));
    }
}

#[test]
fn a_snapshot_denies_nothing_while_its_log_ends_in_part_of_a_line() {
    for rotation in [":", "mv $l $l.1"] {
        let logs = Logs::new();
        logs.snapshot("q", 900, 0, json!([]));
        logs.run(rotation);
        logs.append("results.log", r#"{"snapshot":[{"v":"a"}],"action":"snapshot","na"#);
        assert_eq!(logs.says(&has_row("q", "a")), None, "{rotation}");
        logs.append("results.log", &format!("me\":\"q\",\"unixTime\":{}}}\n", logs.1.as_second()));
        assert_eq!(["a", "b"].map(|it| logs.says(&has_row("q", it))), [Some(true), Some(false)]);
    }
}

#[test]
fn a_snapshot_from_before_a_missing_rotated_file_denies_nothing() {
    for (number, expected) in [(1, Some(false)), (2, None)] {
        let logs = Logs::new();
        logs.snapshot("q", 900, 0, json!([]));
        logs.run(&format!("mv $l $l.{number}"));
        logs.snapshot("later", 5, 0, json!([]));
        assert_eq!(["q", "later"].map(|it| logs.says(&has_row(it, "a"))), [expected, Some(false)]);
    }
}

#[test]
fn a_file_that_osquery_did_not_hash_denies_no_hash() {
    let question = format!("osquery.q.exists(row, row.sha256 == '{}')", "ab".repeat(32));
    for (row, expected) in [
        (json!({"path": "/opt/large", "sha256": ""}), None),
        (json!({"name": "large", "sha256": ""}), None),
        (json!({"path": "/opt/large", "sha256": "ab".repeat(32)}), Some(true)),
        (json!({"name": "kthreadd", "path": "", "sha256": ""}), Some(false)),
        (json!({"path": "/opt", "type": "directory", "sha256": ""}), Some(false)),
    ] {
        let logs = Logs::new();
        logs.snapshot("q", 5, 0, json!([row, {"path": "/bin/sh", "sha256": "cd".repeat(32)}]));
        assert_eq!(logs.says(&question), expected, "{row}");
    }
}

#[test]
fn an_empty_hash_of_osquery_denies_nothing_in_a_column_that_was_renamed() {
    for column in ["SHA256", "sha256_hash", "fileMd5"] {
        let logs = Logs::new();
        logs.snapshot("q", 5, 0, json!([{"path": "/opt/large", column: ""}]));
        let question = format!("osquery.q.exists(row, row.{column} == '{}')", "ab".repeat(32));
        assert_eq!(logs.says(&question), None, "{column}");
    }
}

const SHIFT: &str = "for n in 8 7 6 5 4 3 2 1; do for z in '' .gz; do \
    [ ! -e $l.$n$z ] || mv $l.$n$z $l.$((n+1))$z; done; done";
const HARMLESS: [&str; 5] = [
    ":",
    "SHIFT; mv $l $l.1",
    "SHIFT; cp $l $l.1; : >$l",
    "SHIFT; mv $l $l.1; gzip $l.1",
    "[ ! -e $l.2 ] || { gzip -c $l.2 >$l.2.gz; rm $l.2; }",
];
const HARMFUL: [&str; 7] = [
    "SHIFT; grep -av event_type.:.alert $l >$l.1 || :; : >$l",
    "n=$(tail -n 1 $l | wc -c); truncate -s -$n $l; truncate -s +$n $l",
    "SHIFT; mv $l $l.1; n=$(tail -n 1 $l.1 | wc -c); truncate -s -$n $l.1; truncate -s +$n $l.1",
    "rm $l",
    "SHIFT; mv $l $l.1; truncate -s -40 $l.1",
    "truncate -s -20 $l; truncate -s +20 $l",
    "SHIFT; mv $l $l.1; gzip $l.1; truncate -s -30 $l.1.gz",
];

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn nothing_that_was_logged_is_denied_and_without_damage_nothing_fails(
        steps in prop::collection::vec((0..HARMLESS.len() + HARMFUL.len(), any::<bool>()), 1..8),
        is_healthy: bool,
    ) {
        let logs = Logs::new();
        let log = |id: usize| {
            logs.append("eve.json", &format!("{}\n{}\n", alert(id), stats(logs.1, id + 1)));
            let rows = Vec::from_iter((0..=id).map(|it| json!({"v": it.to_string()})));
            let line = json!({"name": "q", "unixTime": logs.1.as_second(), "action": "snapshot", "snapshot": rows});
            logs.append("results.log", &format!("{line}\n"));
        };
        log(0);
        logs.host();
        for (number, (step, restarts)) in steps.into_iter().chain([(0, true)]).enumerate() {
            let step = if is_healthy { step % HARMLESS.len() } else { step };
            log(2 * number + 1);
            logs.run(&[&HARMLESS[..], &HARMFUL].concat()[step].replace("SHIFT", SHIFT));
            log(2 * number + 2);
            // A file that comes and goes between two runs of the agent leaves no trace.
            let Some(host) = (restarts || !is_healthy).then(|| logs.host()) else { continue };
            for id in 0..2 * number + 4 {
                for question in [format!("'sid:{id}' in signatures"), has_row("q", &id.to_string())] {
                    let (said, truth) = (verdict(&host, &question), id < 2 * number + 3);
                    prop_assert!(said == Some(truth) || said.is_none() && !is_healthy, "{question}: {said:?}");
                }
            }
        }
    }
}
