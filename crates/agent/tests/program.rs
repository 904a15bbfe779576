//! The program that every host installs.

use std::process::Command;

fn stdout(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn the_agent_tries_a_question_on_this_host() {
    let mut agent = Command::new(env!("CARGO_BIN_EXE_tallyproof-agent"));
    assert_eq!(stdout(agent.args(["facts", "--test", "host == hostname"])), "true\n");
}

#[test]
fn the_agent_depends_on_no_ledger_or_http_server() {
    let options = ["--offline", "--edges=normal", "--prefix=none", "--package=tallyproof-agent"];
    let tree = stdout(Command::new(env!("CARGO")).arg("tree").args(options));
    let depends_on = |name| tree.lines().any(|line| line.split(' ').next() == Some(name));
    assert!(depends_on("tallyproof-facts"));
    for heavy in ["tallyproof-querier", "tallyproof-ledger", "openraft", "axum", "hyper", "tokio"] {
        assert!(!depends_on(heavy), "the agent depends on {heavy}");
    }
}
