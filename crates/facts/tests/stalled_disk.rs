//! Neither the agent's own thread nor a log's reader waits for the disk that they keep files on.

use std::process::Command;
use std::time::Duration;
use std::{env, fs, thread};

use jiff::Timestamp;
use serde_json::json;
use tallyproof_facts::{Config, Scans, SuricataConfig, watch};

const SERVER: &str = "TALLYPROOF_TEST_DISK_SERVER";

#[test]
fn a_new_list_of_indicators_does_not_wait_for_a_stalled_disk() {
    beside_a_disk(|stall| {
        stall();
        Scans::new(&Config::default(), "disk/scans".into()).set(&[]).unwrap();
    });
}

#[test]
fn a_rotated_log_is_read_on_while_the_disk_for_its_alerts_is_stalled() {
    beside_a_disk(|stall| {
        let log = |name| {
            let alert = json!({"signature": name, "signature_id": 1});
            let line = json!({"timestamp": Timestamp::now(), "alert": alert});
            fs::write("log", format!("{line}\n")).unwrap();
        };
        log("earlier");
        let suricata = Some(SuricataConfig { log: "log".into(), ..SuricataConfig::default() });
        let (data_dir, root) = (Some("disk".into()), "/nonexistent".into());
        let watcher =
            watch(&Config { suricata, data_dir, root, ..Config::default() }, None).unwrap();
        let pause = || thread::sleep(Duration::from_millis(100));
        while !fs::exists("disk/suricata.json").unwrap() {
            pause();
        }
        stall();
        fs::rename("log", "log.1").unwrap();
        log("later");
        let later = || Some(watcher.changed()?.get("signatures")?.to_json()[1] == "later");
        while later() != Some(true) {
            pause();
        }
    });
}

/// Runs the present test again, beside a file system `disk` whose server it can stop.
fn beside_a_disk(test: impl FnOnce(&dyn Fn())) {
    if env::var_os(SERVER).is_some() {
        let signal = |name| {
            let sent = Command::new("sh").args(["-c", &format!("kill -{name} ${SERVER}")]).status();
            assert!(sent.unwrap().success());
        };
        test(&|| signal("STOP"));
        return signal("CONT");
    }
    let script = r#"mkdir far disk; touch far/x; bindfs -f --no-allow-other far disk &
        until [ -e disk/x ]; do kill -0 $!; sleep 0.01; done
        server=$!; echo mounted; env "$2=$server" "$0" "$1" & test=$!
        (sleep 60; kill -KILL $test $server) & wait $test"#;
    let (dir, mut command) = (tempfile::tempdir().unwrap(), Command::new("unshare"));
    command.args(["-rmpf", "sh", "-ec", script]).arg(env::current_exe().unwrap());
    let output = command
        .args([thread::current().name().unwrap(), SERVER])
        .current_dir(&dir)
        .output()
        .unwrap();
    if !output.stdout.starts_with(b"mounted") {
        return eprintln!("skipped: it takes user namespaces and bindfs");
    }
    assert!(output.status.success(), "{output:?}");
}
