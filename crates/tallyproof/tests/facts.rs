//! `tallyproof facts`, run as a user would, with no fleet.

use std::fs;
use std::process::Command;

use serde_json::Value;

/// The exit code, standard output and standard error, on an enrolled host with one dropped file.
fn facts(arguments: &[&str]) -> (i32, String, String) {
    let dir = tempfile::tempdir().unwrap();
    fs::create_dir(dir.path().join("facts.d")).unwrap();
    for (name, text) in [
        ("agent.toml", "credentials_file = 'labels.json'\n[facts]\ndirectory = 'facts.d'"),
        ("labels.json", r#"{"host": "pos-04", "store": "s0017", "region": "west"}"#),
        ("facts.d/patch.json", r#"{"patch": "7.10"}"#),
    ] {
        fs::write(dir.path().join(name), text).unwrap();
    }
    let mut command = Command::new(env!("CARGO_BIN_EXE_tallyproof"));
    command.args(["facts", "--config"]).arg(dir.path().join("agent.toml")).args(arguments);
    let output = command.output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    (output.status.code().unwrap(), text(output.stdout), text(output.stderr))
}

#[test]
fn json_holds_gathered_and_dropped_facts() {
    let printed: Value = serde_json::from_str(&facts(&["--json"]).1).unwrap();
    assert_eq!(printed["patch"], "7.10");
    assert!(printed["kernel"].is_string() && printed["processes"].is_array());
}

#[test]
fn a_test_prints_its_verdict() {
    for (expression, verdict) in
        [("version(patch) > '7.2' && store == 's0017'", "true\n"), ("-1 in ports", "false\n")]
    {
        let (code, printed, _) = facts(&["--test", expression]);
        assert_eq!((code, printed.as_str()), (0, verdict));
    }
}

#[test]
fn a_failed_test_prints_no_verdict_and_says_what_to_fix() {
    for (expression, advice) in
        [("pacth == '7'", "did you mean `patch`?"), ("patch = '7'", "patch = '7'\n      ^")]
    {
        let (code, printed, complaint) = facts(&["--test", expression]);
        assert_eq!((code, printed.as_str()), (1, ""));
        assert!(complaint.contains(advice), "{complaint}");
    }
}
