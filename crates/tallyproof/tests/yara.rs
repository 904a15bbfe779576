//! Signatures from real scans with a host's own rule files.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};
use tempfile::TempDir;

const RULES: &str = r#"
    rule Skimmer { meta: cve = "CVE-2026-31337" strings: $a = "track2=" condition: $a }
    rule Miner { strings: $a = "stratum+tcp" condition: $a }
"#;

fn host() -> TempDir {
    let dir = tempfile::tempdir().unwrap();
    fs::create_dir_all(dir.path().join("files/deep")).unwrap();
    fs::create_dir(dir.path().join("rules")).unwrap();
    fs::write(dir.path().join("rules/pos.yar"), RULES).unwrap();
    fs::write(dir.path().join("rules/README"), "not a rule").unwrap();
    dir
}

fn signatures(host: &Path) -> Option<Value> {
    let config = "[facts.yara]\nrules = ['rules']\npaths = ['files']\nmax_file_bytes = 1000";
    fs::write(host.join("agent.toml"), config).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_tallyproof"));
    let output =
        command.args(["facts", "--json", "--config"]).arg(host.join("agent.toml")).output();
    serde_json::from_slice::<Value>(&output.unwrap().stdout).unwrap().get("signatures").cloned()
}

#[test]
fn a_matching_file_gives_its_rule_and_cve_for_as_long_as_it_is_there() {
    let host = host();
    let planted = host.path().join("files/deep/a");
    fs::write(&planted, "POST track2=4111").unwrap();
    assert_eq!(signatures(host.path()), Some(json!(["CVE-2026-31337", "Skimmer"])));
    fs::remove_file(planted).unwrap();
    assert_eq!(signatures(host.path()), Some(json!([])));
}

#[test]
fn included_rules_give_their_names_and_the_cves_in_their_tags_and_metadata() {
    let host = host();
    fs::write(host.path().join("files/a"), "").unwrap();
    fs::write(host.path().join("rules/all.YAR"), "// include \"none\"\ninclude \"../more\"")
        .unwrap();
    let more =
        b"rule in_wild : CVE_2021_44228 { meta: note = \"\xe9 CVE-2014-0160\" condition: true } //";
    fs::write(host.path().join("more"), more).unwrap();
    let expected = json!(["CVE-2014-0160", "CVE-2021-44228", "in_wild"]);
    assert_eq!(signatures(host.path()), Some(expected));
    fs::write(host.path().join("more"), "include \"more\"").unwrap();
    assert_eq!(signatures(host.path()), None);
}

#[test]
fn links_are_passed_over_and_large_files_are_not() {
    let host = host();
    symlink(host.path().join("rules/pos.yar"), host.path().join("files/link")).unwrap();
    fs::write(host.path().join("files/large"), "stratum+tcp".repeat(100)).unwrap();
    assert_eq!(signatures(host.path()), Some(json!(["Miner"])));
    let counting = r#"rule Many { strings: $a = "tcp" condition: #a > 5 }"#;
    fs::write(host.path().join("rules/many.yar"), counting).unwrap();
    assert_eq!(signatures(host.path()), None);
}

#[test]
fn a_scan_that_could_not_look_gives_no_list_at_all() {
    let breakages: [fn(&Path) -> std::io::Result<()>; 3] = [
        |host| fs::write(host.join("rules/bad.yar"), "rule {"),
        |host| fs::remove_file(host.join("rules/pos.yar")),
        |host| fs::remove_dir_all(host.join("files")),
    ];
    for breakage in breakages {
        let host = host();
        breakage(host.path()).unwrap();
        assert_eq!(signatures(host.path()), None);
    }
}

#[test]
fn an_included_rule_is_run_as_yara_would_run_it() {
    let host = host();
    let rule = r#"rule Shell { strings: $a = "eval" condition: $a in (filesize-99..filesize) }"#;
    fs::write(host.path().join("rules/shell.inc"), rule).unwrap();
    fs::write(host.path().join("rules/all.yar"), r#"include "shell.inc""#).unwrap();
    fs::write(host.path().join("files/a"), "eval").unwrap();
    assert_eq!(signatures(host.path()), Some(json!(["Shell"])));
}
