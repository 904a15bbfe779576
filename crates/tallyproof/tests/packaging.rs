//! What the packages ship still fits the program.

use std::path::{Path, PathBuf};
use std::process::Command;

use tallyproof::config::{ClientConfig, QuerierConfig, RelayConfig};

fn packaging(file: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../packaging").join(file)
}

fn output(arguments: &[&str]) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_tallyproof")).args(arguments).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn the_sample_configs_load() {
    QuerierConfig::load(&packaging("config/querier.toml")).unwrap();
    RelayConfig::load(&packaging("config/relay.toml")).unwrap();
    ClientConfig::load(&packaging("config/client.toml")).unwrap();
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
