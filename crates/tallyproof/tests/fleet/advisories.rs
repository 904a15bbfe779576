//! From an advisory's file to the real agents that have its libraries, until none has.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tallyproof_agent::AgentConfig;

use crate::rig::{Rig, eventually};

const QUESTION: &str = "libraries.exists(l, l in lists.advisory_worm)";

fn install(rig: &Rig, host: &str, version: &str) {
    let directory = rig.path(host).join("files/node_modules/left-pad");
    fs::create_dir_all(&directory).unwrap();
    fs::write(
        directory.join("package.json"),
        json!({"name": "left-pad", "version": version}).to_string(),
    )
    .unwrap();
}

#[test]
fn an_advisory_finds_a_library_with_its_path_and_a_host_with_a_gap_never_says_no() {
    let mut rig = Rig::start(3, 1, 3);
    install(&rig, "h0", "1.1.5");
    install(&rig, "h1", "1.3.0");
    fs::write(rig.path("h2/files/app.zip"), "PK\x03\x04 package.json and no more").unwrap();
    rig.set_facts("h2", json!({"libraries": []}));
    fs::write(rig.path("worm.csv"), "Package,Version\nleft-pad,\">= 1.1, < 1.3\"\n").unwrap();
    let check = ["advisory", "check", "worm.csv", "--ecosystem", "npm"];
    let run = |more: &[&str]| rig.command(&[&check, more].concat()).output().unwrap().stdout;
    eventually("the match is shown with its path", || {
        let shown = String::from_utf8(run(&[])).unwrap();
        shown.contains("h0  left-pad 1.1.5 /")
            && shown.contains("h0/files/node_modules/left-pad/package.json")
    });
    eventually("every host is heard", || {
        let answer: Value = serde_json::from_slice(&run(&["--json"])).unwrap();
        assert!(answer["complement"].as_u64() <= Some(1), "{answer}");
        (&answer["hosts"], &answer["complement"], &answer["failed_count"])
            == (&json!(["h0"]), &json!(1), &json!(1))
    });
    assert!(rig.run(&["host", "why", "h2", QUESTION]).contains("an archive is damaged"));
    let facts = |host| serde_json::from_str::<Value>(&rig.run(&["host", "facts", host])).unwrap();
    assert_eq!(facts("h0")["libraries"][0]["version"], "1.1.5");
    assert!(facts("h2")["fact_gaps"]["libraries"].to_string().contains("an archive is damaged"));

    // A list that has been tampered with is no list, and a later scan sees the fix.
    fs::write(rig.path("h0/data/libraries/list"), "").unwrap();
    assert!(rig.run(&["host", "why", "h0", QUESTION]).contains("cannot be read"));
    let path = rig.path("h0/agent.toml");
    let mut config = AgentConfig::load(&path).unwrap();
    config.facts.indicators.interval_s = 1;
    config.save(&path).unwrap();
    rig.stop("h0", Signal::TERM);
    rig.launch("h0");
    eventually("h0 matches again", || rig.ask(QUESTION).1["hosts"] == json!(["h0"]));
    install(&rig, "h0", "1.3.0");
    eventually("h0 is mended", || rig.ask(QUESTION).1["complement"] == 2);
}

#[test]
fn a_check_that_leaves_out_a_part_of_its_advisory_does_not_exit_as_a_clean_no() {
    let rig = Rig::start(3, 1, 1);
    let code = |ecosystem: &str, withdrawn: Option<&str>| {
        let affected = |ecosystem| json!([{"package": {"ecosystem": ecosystem, "name": "left-pad"}, "versions": ["1.0.0"]}]);
        let records = json!([
            {"id": "X-1", "affected": affected("npm")},
            {"id": "X-2", "affected": affected(ecosystem), "withdrawn": withdrawn},
        ]);
        fs::write(rig.path("flaw.json"), records.to_string()).unwrap();
        rig.command(&["advisory", "check", "flaw.json"]).output().unwrap().status.code()
    };
    eventually("the whole advisory is checked", || code("npm", None) == Some(0));
    eventually("a withdrawn record is no gap", || code("NuGet", Some("2030-01-01")) == Some(0));
    assert_eq!(code("NuGet", None), Some(4));
}

#[test]
fn a_check_does_not_answer_about_a_file_that_has_taken_its_lists_name_meanwhile() {
    let rig = Rig::start(3, 1, 1);
    install(&rig, "h0", "1.1.5");
    let check = |name: &str| {
        fs::write(rig.path(name), format!("{name}@1.1.5\n")).unwrap();
        rig.command(&["advisory", "check", name, "--ecosystem", "npm", "--name", "shared"])
    };
    eventually("the other file is denied", || check("right-pad").status().unwrap().success());
    let mut first = check("left-pad");
    let mut first = first.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(first.stderr.take().unwrap()).lines().map(Result::unwrap);
    said.find(|it| it.starts_with("published")).unwrap();
    kill_process(Pid::from_child(&first), Signal::STOP).unwrap();
    eventually("it is denied again", || check("right-pad").status().unwrap().success());
    kill_process(Pid::from_child(&first), Signal::CONT).unwrap();

    let is_told = String::from_iter(said).contains("has replaced the list shared");
    let done = first.wait_with_output().unwrap();
    let shown = String::from_utf8(done.stdout).unwrap();
    assert!(!shown.contains("No host matches"), "{shown}");
    assert!(!is_told || !done.status.success());
}

#[test]
fn an_advisory_with_every_kind_of_entry_is_checked_under_a_long_name() {
    let (rig, name) = (Rig::start(3, 1, 1), "aa24-131a-black-basta");
    let rows =
        format!("domain,bad.com\nip,45.1.2.3\nsha256,{}\npackage,a@1.0.0", blake3::hash(b""));
    fs::write(rig.path("a.csv"), format!("type,value\n{rows}\n")).unwrap();
    rig.run(&["list", "publish", name, "--from", "a.csv"]);
    eventually("it is answered", || {
        let shown =
            rig.command(&["list", "check", name, "--wait", "1s", "--json"]).output().unwrap();
        serde_json::from_slice::<Value>(&shown.stdout).is_ok_and(|it| it["saved"] == true)
    });
}
