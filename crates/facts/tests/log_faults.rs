//! Whatever befalls a log, an alert or a row that still stands is a yes or a failure.

use std::fs::{self, File};
use std::io::Write;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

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

    /// Once the logs have been still for some seconds.
    fn says_later(&self, question: &str) -> Option<bool> {
        self.run("touch -d '5 seconds ago' $l");
        self.says(question)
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
        logs.append("eve.json", &format!("{}\n", json!({"timestamp": now, "event_type": "stats"})));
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
            logs.append("eve.json", &format!("{}\n", alert(counter)));
        }
        logs.run(&format!("touch -d '5 seconds ago' $l; {script}"));
        for host in [logs.host(), logs.host()] {
            let asked =
                "size(osquery.busy) == 2 && size(osquery.quiet) == 1 && !has(osquery.other)";
            let said = [asked, "!('sid:2' in signatures)"].map(|it| verdict(&host, it));
            assert_eq!(said, [Some(true); 2], "{script}");
        }
    }
}

#[test]
fn a_query_that_only_a_renamed_log_has_is_not_denied() {
    let logs = Logs::new();
    logs.row("quiet", 90, (0, 0), "a");
    logs.run("mv $l $l.old");
    logs.row("other", 60, (0, 0), "b");
    assert_ne!(logs.says_later(&has_row("quiet", "a")), Some(false));
}

#[test]
fn nor_are_its_rows_once_its_counter_has_been_reset_in_the_new_log() {
    let logs = Logs::new();
    logs.row("quiet", 8 * DAY_S, (0, 0), "a");
    logs.run("mv $l $l.old");
    logs.row("quiet", 60, (0, 0), "b");
    assert_eq!(["a", "b"].map(|it| logs.says_later(&has_row("quiet", it))), [None, Some(true)]);
}

#[test]
fn a_new_agent_denies_no_row_that_may_have_come_after_a_leftover_log() {
    let no = Some(false);
    for (name, quiet, busy) in [("bak", None, None), ("9", None, no), ("2", no, no)] {
        let logs = Logs::new();
        ["quiet", "busy"].into_iter().for_each(|it| logs.row(it, 60 * DAY_S, (0, 0), "a"));
        logs.run(&format!("touch -d '60 days ago' $l; mv $l $l.{name}"));
        logs.row("busy", DAY_S, (0, 1), "b");
        logs.run("mv $l $l.1");
        logs.row("busy", 60, (0, 2), "c");
        for _ in 0..2 {
            let said =
                ["quiet", "unknown", "busy"].map(|it| logs.says_later(&has_row(it, "miner")));
            assert_eq!(said, [quiet, quiet, busy], "{name}");
        }
    }
}

#[test]
#[should_panic(expected = "a later row is denied")]
fn nor_does_one_whose_leftover_has_a_date() {
    let logs = Logs::new();
    ["quiet", "busy"].into_iter().for_each(|it| logs.row(it, 60 * DAY_S, (0, 0), "a"));
    logs.run("touch -d '60 days ago' $l; mv $l $l-20261101");
    logs.row("busy", 60, (0, 900), "b");
    assert_ne!(logs.says_later(&has_row("quiet", "miner")), Some(false), "a later row is denied");
}

#[test]
fn rows_outlast_the_last_file_of_a_log_that_has_gone_quiet() {
    for (is_seen_empty, expected) in [(true, Some(true)), (false, None)] {
        let logs = Logs::new();
        logs.row("quiet", 60, (0, 0), "a");
        logs.says_later("true");
        for is_seen in [is_seen_empty, true, true] {
            logs.run("mv $l $l.1; : >$l");
            is_seen.then(|| logs.host());
        }
        assert_eq!(logs.says(&has_row("quiet", "a")), expected);
        logs.row("other", 5, (0, 0), "b");
        assert_eq!(logs.says_later(&has_row("quiet", "a")), expected);
    }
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
    for (is_lost, expected) in [(false, Some(true)), (true, None)] {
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
        logs.append("eve.json", &format!("{}\n", alert(3)));
        assert_eq!(logs.says("'sid:2' in signatures"), expected);
    }
}

#[test]
fn a_quiet_querys_rows_outlast_their_lines_and_a_new_agent_does_not_deny_them() {
    let logs = Logs::new();
    logs.row("quiet", 9 * DAY_S, (0, 0), "a");
    for counter in 0..3 {
        logs.run("mv $l $l.1");
        logs.row("busy", 60, (0, counter), "b");
        assert_eq!(logs.says(&has_row("quiet", "a")), Some(true));
    }
    assert_eq!(logs.says("has(osquery.never)"), Some(false));
    logs.run("rm -rf data");
    assert_eq!(logs.says(&has_row("quiet", "a")), None);
    // Before osquery 5.19, this may be the weekly reset.
    logs.row("quiet", 5, (0, 0), "c");
    assert_eq!(logs.says(&has_row("quiet", "a")), None);
}

#[test]
fn a_newly_scheduled_query_says_no_unless_its_own_log_has_lost_lines() {
    for (counter, script, expected) in [
        (0, "true", Some(false)),
        (1, "true", Some(false)),
        (0, "echo '{\"snap' >snapshots.log", Some(false)),
        (0, "echo '{\"name' >>results.log", None),
        (1, "mv $l $l.1", None),
        (2, "true", None),
    ] {
        let logs = Logs::new();
        logs.row("logins", 600, (0, counter), "clerk");
        logs.run(script);
        logs.host();
        logs.row("logins", 500, (0, counter + 1), "manager");
        logs.row("crontab", 20, (0, 0), "backup");
        assert_eq!(logs.says_later(&has_row("crontab", "miner")), expected, "{counter}; {script}");
    }
}

#[test]
#[should_panic(expected = "it cannot say no")]
fn so_does_one_on_a_host_whose_osquery_ran_long_before_the_agent() {
    let logs = Logs::new();
    logs.row("logins", 600, (0, 57), "clerk");
    logs.row("crontab", 20, (0, 0), "backup");
    assert_eq!(logs.says_later(&has_row("crontab", "miner")), Some(false), "it cannot say no");
}

#[test]
fn the_queries_of_an_earlier_schedule_make_room_and_are_not_denied() {
    for are_snapshots in [true, false] {
        let logs = Logs::new();
        logs.row("quiet", 900, (0, 0), "a");
        for (pack, age_s, epoch) in [("old", 600, 0), ("new", 5, u64::from(!are_snapshots))] {
            (0..200).map(|it| format!("{pack}{it}")).for_each(|query| match are_snapshots {
                true => logs.snapshot(&query, age_s, epoch, json!([{"v": "a"}])),
                false => logs.row(&query, age_s, (epoch, 0), "a"),
            });
            logs.run("touch -d '5 seconds ago' $l");
            logs.host();
        }
        let host = logs.host();
        let said = [("new0", "a"), ("new199", "a"), ("new199", "b"), ("old0", "a"), ("quiet", "a")]
            .map(|(query, value)| verdict(&host, &has_row(query, value)));
        let quiet = are_snapshots.then_some(true);
        assert_eq!(said, [Some(true), Some(true), Some(false), None, quiet], "{are_snapshots}");
    }
}

#[test]
fn differential_queries_take_no_snapshot_querys_room() {
    let logs = Logs::new();
    logs.snapshot("crontab", 600, 0, json!([{"v": "a"}]));
    (0..260).for_each(|it| logs.row(&format!("q{it}"), 500, (0, 0), "a"));
    logs.snapshot("users", 5, 0, json!([{"v": "a"}]));
    assert_eq!(["crontab", "users"].map(|it| logs.says_later(&has_row(it, "a"))), [Some(true); 2]);
}

#[test]
fn a_log_whose_first_line_removes_a_row_lacks_its_start() {
    let logs = Logs::new();
    logs.row("logins", 600, (0, 1), "-clerk");
    logs.row("crontab", 20, (0, 0), "backup");
    assert_eq!(logs.says_later(&has_row("crontab", "miner")), None);
}

#[test]
fn a_snapshot_that_got_no_room_is_not_denied_in_a_new_epoch_until_it_would_be_too_old() {
    for (age_s, others_age_s, expected) in
        [(600, 500, None), (600, 600, None), (4000, 500, Some(false))]
    {
        let logs = Logs::new();
        let rows = || json!([{"v": "a"}]);
        logs.row("logins", 5000, (0, 0), "a");
        logs.snapshot("s0", age_s, 0, rows());
        (1..257).for_each(|it| logs.snapshot(&format!("s{it}"), others_age_s, 0, rows()));
        logs.row("logins", 5, (1, 0), "a");
        assert_eq!(logs.says_later("has(osquery.s0) && has(osquery.s256)"), expected, "{age_s}");
    }
}

#[test]
fn rows_outlast_a_reset_once_osquery_shows_that_it_kept_its_database() {
    for (query, counter, value, expected) in
        [("other", 0, "x", None), ("other", 2, "z", Some(true)), ("q", 1, "-b", Some(true))]
    {
        let logs = Logs::new();
        ["a", "b"].into_iter().for_each(|it| logs.row("q", 9 * DAY_S, (0, 0), it));
        logs.row("other", 90, (0, 0), "x");
        logs.row("other", 80, (0, 1), "y");
        logs.row("q", 60, (0, 0), "c");
        logs.row(query, 5, (0, counter), value);
        assert_eq!(logs.says(&has_row("q", "a")), expected);
        assert_eq!(logs.says(&has_row("q", "never")), expected.map(|_| false));
    }
}

#[test]
fn a_quiet_querys_row_does_not_outlive_its_database_but_outlasts_anothers_edit() {
    for (first_age_s, run, expected) in [
        (300, &["a"][..], None),
        (9 * DAY_S, &["a", "b"], None),
        (300, &["c"], Some(true)),
        (300, &["c", "-a"], Some(true)),
        (9 * DAY_S, &["c"], Some(true)),
    ] {
        let logs = Logs::new();
        logs.row("emptied", 10 * DAY_S, (0, 0), "x");
        logs.row("emptied", 10 * DAY_S - 1, (0, 1), "-x");
        ["a", "b"].into_iter().for_each(|it| logs.row("users", first_age_s, (0, 0), it));
        ["miners", "mounts"].into_iter().for_each(|it| logs.row(it, first_age_s - 1, (0, 0), "x"));
        run.iter().for_each(|it| logs.row("users", 90, (0, 0), it));
        if expected.is_none() {
            logs.row("mounts", 80, (0, 0), "x");
        }
        (1..4).for_each(|it| logs.row("users", 10 - it as i64, (0, it), &it.to_string()));
        let host = logs.host();
        let said = [("miners", "x"), ("mounts", "x"), ("mounts", "y"), ("emptied", "x")]
            .map(|(query, value)| verdict(&host, &has_row(query, value)));
        assert_eq!(said, [expected, Some(true), Some(false), Some(false)], "{run:?}");
    }
}

#[test]
fn a_query_that_counts_on_in_the_new_database_brings_back_no_rows_of_the_old() {
    let logs = Logs::new();
    ["miners", "mounts", "busy"].into_iter().for_each(|it| logs.row(it, 9 * DAY_S, (0, 0), "x"));
    logs.row("busy", 9 * DAY_S, (0, 0), "y");
    logs.row("busy", 90, (0, 0), "0");
    logs.row("busy", 80, (0, 1), "1");
    logs.row("mounts", 70, (0, 0), "x");
    logs.row("busy", 60, (0, 2), "2");
    let said = [("miners", "x"), ("busy", "x"), ("busy", "0")];
    assert_eq!(said.map(|it| logs.says(&has_row(it.0, it.1))), [None, None, Some(true)]);
}

#[test]
fn rows_of_a_new_database_stand_once_a_slower_query_shows_it() {
    let logs = Logs::new();
    ["users", "busy"].into_iter().for_each(|it| logs.row(it, 900, (0, 0), "a"));
    logs.row("busy", 800, (0, 1), "-a");
    logs.row("first", 60, (0, 0), "x");
    logs.row("busy", 30, (0, 1), "x");
    logs.row("users", 5, (0, 0), "a");
    assert_eq!(["first", "busy"].map(|it| logs.says(&has_row(it, "x"))), [Some(true); 2]);
}

#[test]
fn a_torn_snapshot_is_missed_only_until_every_query_has_had_the_time_to_run_again() {
    let too_long = "x".repeat(2 << 20);
    for (lost, age_s, epoch, has_changes, expected) in [
        ("{\"snap", 3000, 0, false, None),
        ("{\"snap", 4000, 0, false, Some(false)),
        ("{\"snap", 3000, 1, false, Some(false)),
        ("{\"snap", 4000, 0, true, None),
        (&too_long, 4000, 0, false, None),
    ] {
        let logs = Logs::new();
        if has_changes {
            logs.row("changes", DAY_S, (0, 0), "a");
        }
        logs.append("results.log", &format!("{lost}\n"));
        logs.snapshot("users", age_s, 0, json!([]));
        logs.host();
        logs.run("mv $l $l.1");
        logs.snapshot("users", 5, epoch, json!([]));
        assert_eq!(logs.says("has(osquery.other)"), expected, "{lost:.9}, {age_s} s, {epoch}");
    }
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

/// A second of stillness ends a run, so only a reading in which the writer kept going is judged.
#[test]
fn a_run_that_grows_while_it_is_read_denies_none_of_its_rows() {
    let mut readings = (0..20).filter_map(|_| {
        let (logs, mut began) = (Logs::new(), vec![Instant::now()]);
        logs.row("q", 0, (0, 0), "first");
        let host = thread::scope(|scope| {
            let reading = scope.spawn(|| logs.host());
            while !reading.is_finished() || began.len() < 2 {
                began.push(Instant::now());
                logs.row("q", 0, (0, 0), "next");
                thread::sleep(Duration::from_millis(5));
            }
            reading.join().unwrap()
        });
        began.push(Instant::now());
        began.windows(3).all(|it| it[2] - it[0] < Duration::from_millis(900)).then_some(host)
    });
    let host = readings.next().expect("the writer was held up in every reading");
    assert_eq!(["first", "last"].map(|it| verdict(&host, &has_row("q", it))), [Some(true), None]);
}

#[test]
#[should_panic(expected = "an older row is denied")]
fn a_new_agent_whose_log_starts_at_the_weekly_reset_denies_no_older_row() {
    let logs = Logs::new();
    logs.row("q", 9 * DAY_S, (0, 0), "older");
    logs.run("rm $l");
    logs.row("q", 5, (0, 0), "newer");
    assert_ne!(logs.says_later(&has_row("q", "older")), Some(false), "an older row is denied");
}

#[test]
#[should_panic(expected = "its last row is denied")]
fn a_run_that_stalls_denies_none_of_its_rows() {
    let logs = Logs::new();
    logs.row("q", 5, (0, 0), "first");
    assert_ne!(logs.says_later(&has_row("q", "last")), Some(false), "its last row is denied");
}

#[test]
#[should_panic(expected = "the old row still matches")]
fn a_row_does_not_outlive_its_database_though_the_new_one_repeats_no_row() {
    let logs = Logs::new();
    ["miners", "uptime"].into_iter().for_each(|it| logs.row(it, 900, (0, 0), "x"));
    logs.row("uptime", 5, (0, 0), "y");
    assert_ne!(logs.says_later(&has_row("miners", "x")), Some(true), "the old row still matches");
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
const HARMFUL: [&str; 6] = [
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
            logs.append("eve.json", &format!("{}\n", alert(id)));
            let line = json!({"name": "q", "unixTime": logs.1.as_second(), "counter": id,
                "diffResults": {"added": [{"v": id.to_string()}]}});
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
