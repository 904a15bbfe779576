//! The agent's own thread never waits for the disk that scans keep their files on.

use std::env;
use std::process::Command;

use tallyproof_facts::{Config, Scans};

const TEST: &str = "a_new_list_of_indicators_does_not_wait_for_a_stalled_disk";
const STALLED: &str = "TALLYPROOF_TEST_STALLED_DISK";

/// It runs itself again, beside a file system whose server is stopped.
#[test]
fn a_new_list_of_indicators_does_not_wait_for_a_stalled_disk() {
    if let Some(directory) = env::var_os(STALLED) {
        return Scans::new(&Config::default(), directory.into()).set(&[]).unwrap();
    }
    let script = r#"mkdir far disk; touch far/x; bindfs -f --no-allow-other far disk &
        until [ -e disk/x ]; do kill -0 $!; sleep 0.01; done
        kill -STOP $!; echo stalled; timeout -s KILL 60 "$0" "$1""#;
    let (dir, mut command) = (tempfile::tempdir().unwrap(), Command::new("unshare"));
    command.args(["-rmpf", "sh", "-ec", script]).arg(env::current_exe().unwrap()).arg(TEST);
    let output = command.env(STALLED, "disk/scans").current_dir(&dir).output().unwrap();
    if !output.stdout.starts_with(b"stalled") {
        return eprintln!("skipped: it takes user namespaces and bindfs");
    }
    assert!(output.status.success(), "{output:?}");
}
