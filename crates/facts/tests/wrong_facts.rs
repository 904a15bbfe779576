//! Facts that are given as whole and fresh, and are not.

use std::fs::{self, File};
use std::net::TcpListener;
use std::process::Command;
use std::thread;
use std::time::{Duration, SystemTime};

use jiff::Timestamp;
use serde_json::{Value, json};
use tallyproof_facts::{Config, OsqueryConfig, SuricataConfig, collect};

const DAY: Duration = Duration::from_secs(24 * 3600);

#[test]
fn osquery_goes_stale_though_it_once_logged_while_the_clock_was_ahead() {
    let rows_of_three_hours_ago = |clock_was_ahead_s: i64| {
        let line = |name: &str, time_s: i64| {
            json!({
                "name": name, "unixTime": time_s, "epoch": 0, "counter": 0,
                "action": "added", "columns": {"user": "ann"},
            })
        };
        let stopped_s = Timestamp::now().as_second() - 3 * 3600;
        let lines = [line("boot", stopped_s - 60 + clock_was_ahead_s), line("users", stopped_s)];
        let log = tempfile::NamedTempFile::new().unwrap();
        fs::write(&log, format!("{}\n{}\n", lines[0], lines[1])).unwrap();
        File::open(&log).unwrap().set_modified(SystemTime::now() - DAY / 8).unwrap();
        let osquery = Some(OsqueryConfig { logs: vec![log.path().into()], max_age_s: 7200 });
        collect(&Config { osquery, ..Config::default() }).remove("osquery")?.get("users").cloned()
    };
    assert_eq!(rows_of_three_hours_ago(0), None, "the control");
    assert_eq!(rows_of_three_hours_ago(365 * 24 * 3600), None);
}

#[test]
fn rotating_the_log_of_a_dead_suricata_does_not_make_it_fresh() {
    let dir = tempfile::tempdir().unwrap();
    let log = dir.path().join("eve.json");
    let signatures = || {
        let suricata = Some(SuricataConfig { log: log.clone(), ..SuricataConfig::default() });
        collect(&Config { suricata, ..Config::default() }).remove("signatures")
    };
    let last = json!({"timestamp": Timestamp::now() - 3 * DAY, "event_type": "stats"});
    fs::write(&log, format!("{last}\n")).unwrap();
    File::open(&log).unwrap().set_modified(SystemTime::now() - 3 * DAY).unwrap();
    assert_eq!(signatures(), None, "the control");
    fs::rename(&log, dir.path().join("eve.json.1")).unwrap();
    File::create(&log).unwrap();
    assert_eq!(signatures(), None);
}

#[test]
fn a_later_dropped_file_that_is_empty_does_not_leave_the_default() {
    let dir = tempfile::tempdir().unwrap();
    let infected = |later: &str| {
        fs::write(dir.path().join("00-defaults.json"), r#"{"infected": false}"#).unwrap();
        fs::write(dir.path().join("50-scanner.json"), later).unwrap();
        collect(&Config { directory: dir.path().into(), ..Config::default() }).remove("infected")
    };
    assert_eq!(infected(r#"{"infected": true}"#), Some(json!(true)), "the control");
    assert_eq!(infected(""), None);
}

#[test]
fn a_later_dropped_file_that_is_not_json_does_not_leave_the_default() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("00-defaults.json"), r#"{"infected": false}"#).unwrap();
    for later in ["{'infected': True}", "{infected: true}", "scan: permission denied", "null"] {
        fs::write(dir.path().join("50-scanner.json"), later).unwrap();
        let facts = collect(&Config { directory: dir.path().into(), ..Config::default() });
        assert_eq!(facts.get("infected"), None, "{later}");
    }
}

#[test]
fn a_listener_on_an_ipv4_address_has_that_address_even_with_an_ipv6_socket() {
    // Java opens every socket in this way.
    let Ok(listener) = TcpListener::bind("[::ffff:127.0.0.1]:0") else { return };
    let port = listener.local_addr().unwrap().port();
    let facts = collect(&Config::default());
    let is_ours = |it: &&Value| it["port"] == port && it["protocol"] == "tcp";
    let found = facts["listeners"].as_array().unwrap().iter().find(is_ours).unwrap();
    assert_eq!(found["address"], "127.0.0.1");
}

#[test]
fn a_process_whose_first_thread_has_ended_is_not_given_an_empty_command() {
    let script = "import ctypes, threading, time
threading.Thread(target=time.sleep, args=(20,)).start()
ctypes.CDLL(None).pthread_exit(None)";
    let mut child = Command::new("python3").args(["-c", script, "--pool=evil"]).spawn().unwrap();
    let status = || fs::read_to_string(format!("/proc/{}/status", child.id())).unwrap();
    while !status().contains("State:\tZ") {
        thread::sleep(Duration::from_millis(20));
    }
    let facts = collect(&Config::default());
    let is_running = status().contains("Threads:\t2");
    child.kill().unwrap();
    child.wait().unwrap();
    assert!(is_running, "the control");
    let all = facts["processes"].as_array().unwrap();
    let process = all.iter().find(|it| it["pid"] == child.id()).unwrap();
    assert!(process["command"].as_str().is_none_or(|it| it.contains("--pool=evil")), "{process}");
}

#[test]
fn a_package_database_that_cannot_be_reached_is_not_taken_to_be_absent() {
    let root = tempfile::tempdir().unwrap();
    let at = |path: &str| root.path().join("var/lib").join(path);
    let packages =
        || collect(&Config { root: root.path().into(), ..Config::default() }).remove("packages");
    fs::create_dir_all(at("dpkg")).unwrap();
    fs::write(at("dpkg/status"), "Package: a\nStatus: install ok installed\nVersion: 1\n").unwrap();
    assert_eq!(packages(), Some(json!({"a": "1"})), "the control");
    // Unlike a lack of permission, a loop also stops root.
    std::os::unix::fs::symlink("rpm", at("rpm")).unwrap();
    assert_eq!(packages(), None);
}
