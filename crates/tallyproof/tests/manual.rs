//! The help that packages install.

use std::process::Command;

fn output(arguments: &[&str]) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_tallyproof")).args(arguments).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn commands_have_man_pages_and_completions() {
    let dir = tempfile::tempdir().unwrap();
    output(&["man-pages", dir.path().to_str().unwrap()]);
    let page = std::fs::read_to_string(dir.path().join("tallyproof-facts.1")).unwrap();
    assert!(page.contains(r"\-\-test"));
    for shell in ["bash", "zsh", "fish"] {
        assert!(output(&["completions", shell]).contains("verify"));
    }
}
