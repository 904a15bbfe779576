//! The help that packages install, and other output that needs no fleet.

use std::fs::File;
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};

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

#[test]
fn output_that_cannot_be_written_is_no_crash() {
    // These print with `println!`, with `write_all`, and after logging has started.
    for arguments in [&["openapi"][..], &["completions", "bash"], &["facts", "--test", "true"]] {
        let run = |stdout: Stdio| {
            let mut command = Command::new(env!("CARGO_BIN_EXE_tallyproof"));
            let ended =
                command.args(arguments).env("TALLYPROOF_LOG", "off").stdout(stdout).output();
            ended.map(|it| (it.status.code(), String::from_utf8(it.stderr).unwrap())).unwrap()
        };
        // A child that another test is starting may briefly hold the other end of a pipe.
        let (closed, _) = UnixStream::pair().unwrap();
        closed.shutdown(Shutdown::Write).unwrap();
        assert_eq!(run(OwnedFd::from(closed).into()), (Some(141), String::new()), "{arguments:?}");
        let (code, error) = run(File::options().write(true).open("/dev/full").unwrap().into());
        assert!(code == Some(1) && error.contains("No space left"), "{code:?} {error}");
    }
}

/// A package manager installs nothing over a package of the same version.
#[test]
fn the_version_is_that_of_the_changelogs_newest_release() {
    let releases = include_str!("../../../CHANGELOG.md").lines();
    let mut releases = releases.filter_map(|it| it.strip_prefix("## "));
    assert_eq!(releases.find(|it| *it != "Unreleased"), Some(env!("CARGO_PKG_VERSION")));
}
