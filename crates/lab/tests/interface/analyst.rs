//! What the analyst's commands say to a person.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::{Value, json};

use crate::rig::{Rig, eventually, host, list, text};

#[test]
fn the_commands_tell_no_match_from_no_answer() {
    let rig = Rig::with_inventory(&[]);
    let says = |words: &[&str], code, expected: &[&str]| {
        let output = rig.tallyproof(words);
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_eq!(output.status.code(), Some(code), "{words:?}: {said}");
        assert!(expected.iter().all(|part| said.contains(part)), "{words:?}: {said}");
        assert!(!said.contains('\x1b'), "{words:?} sent an escape to a pipe: {said:?}");
        said
    };

    says(&["ask", "n < 0"], 0, &["VERIFIED  No host matches", "Saved as"]);
    says(&["ask", "n < 12"], 0, &["12 hosts match", "west  s0  h0\n", "and 2 more"]);
    says(&["ask", "n < 12", "--all"], 0, &["west  s9  h9\n"]);
    says(&["ask", "evne"], 4, &["failed on nearly every host", "Did you mean `even`?"]);
    says(&["ask", "store == 's1' && evne"], 4, &["INCOMPLETE  The question failed on", "`even`?"]);
    says(&["ask", "n < 3", "--by", "evne"], 0, &["(failed)", "Did you mean `even`?"]);
    says(&["ask", "n < 3", "--certain"], 0, &["VERIFIED  3 hosts match"]);
    let fails_on_one = "n < 3 || (n == 50 && evne)";
    says(&["ask", fails_on_one], 0, &["VERIFIED  At least 3 hosts match", "Interval: 3 to 4."]);
    says(&["ask", fails_on_one, "--certain"], 7, &[]);
    says(&["watch", fails_on_one, "--times", "1"], 0, &[" 3+ "]);
    assert_eq!(says(&["history", "evne 50", "--latest"], 0, &[" 3+ "]).lines().count(), 2);
    says(&["ask", "--host", "h1", "false) || (true"], 5, &["\n  false) || (true\n       ^\n"]);
    says(&["ask", "n = 1"], 5, &["refused:", "\n  n = 1\n    ^\n"]);
    says(&["ask", "--named", "absent"], 5, &["no question is named"]);
    says(&["watch", "n = 1"], 5, &["^"]);
    let watched = says(&["watch", "n < 3", "--every", "1s", "--times", "2"], 0, &["UNHEARD"]);
    assert_eq!(watched.matches("verified").count(), 2);

    let id = rig.verified("n == 7 && host != '\x1b[2J'")["id"].clone();
    says(&["show", text(&id)], 0, &["\\u{1b}[2J", "by admin", "1 host matches"]);
    says(&["evidence", text(&id), "-o", "evidence.json", "--fleet", "fleet.json"], 0, &[]);
    says(&["verify", "evidence.json", "--fleet", "fleet.json"], 0, &["Valid evidence", "h7"]);
    fs::write(rig.dir.path().join("evidence.json"), "{}").unwrap();
    says(&["verify", "evidence.json", "--fleet", "fleet.json"], 1, &["rejected:"]);
    let found = says(&["history", "N == 7 &&", "--by", "admin", "--json"], 0, &[]);
    assert_eq!(serde_json::from_str::<Value>(&found).unwrap()["id"], id);
    assert_eq!(says(&["history", "-n", "3"], 0, &["QUESTION"]).lines().count(), 4);

    says(&["relays"], 0, &["0 quarantined"]);
    says(&["stores", "s3"], 0, &["10 stores: 0 unheard", "s3     ok     west"]);
    says(&["stores", "s33"], 1, &["--all lists them"]);
    rig.fault(&["offline", "s0", "s1", "s2", "s3", "s4"]);
    says(&["ask", "n < 0"], 3, &["SUSPECT  No answer from", "not as clean"]);
    says(&["history", "--status", "suspect"], 0, &["n < 0"]);
    eventually("the silent stores are listed", || {
        rig.ask("n < 0");
        let listed: Value = serde_json::from_str(&says(&["stores", "--json"], 0, &[])).unwrap();
        list(&listed["stores"]).iter().filter(|store| store["state"] == json!("unheard")).count()
            == 5
    });
}

#[test]
fn the_store_that_makes_answers_wait_is_listed_first_with_what_its_flow_has_learned() {
    let rig = Rig::with_inventory(&[]);
    let stores = |flags: &[&str]| {
        String::from_utf8(rig.tallyproof(&[&["stores"], flags].concat()).stdout).unwrap()
    };
    rig.verified("n < 7");
    // An answer waits for a store that was heard in either of the two sweeps before it.
    for _ in 0..3 {
        rig.fault(&["offline", "s6"]);
        (0..2).for_each(|_| _ = rig.ask("n < 7"));
        rig.fault(&["heal"]);
        rig.verified("n < 7");
    }
    let slow: Value = serde_json::from_str(&stores(&["--slow", "--json"])).unwrap();
    let (worst, flow) = (&slow["stores"][0], &slow["stores"][0]["flow"]);
    assert_eq!(worst["name"], "s6", "{slow}");
    assert!(list(&slow["stores"]).iter().all(|it| it["flow"]["answers_delayed"] != 0), "{slow}");
    // An order and its reply cross three links each, of 20 ms or more.
    assert!(flow["round_trip_ms"].as_u64() >= Some(120), "{flow}");
    assert!(flow["loss"].as_f64() > Some(0.0) && flow["budget_kbit_s"].as_u64() > Some(0));

    let table = stores(&["--all"]);
    let [_, titles, first, ..] = table.lines().collect::<Vec<_>>()[..] else { panic!("{table}") };
    assert!(titles.contains("ROUND TRIP") && titles.contains("DELAYED"), "{table}");
    assert!(first.starts_with("s6") && first.contains(" ms") && first.contains("Mbit/s"));
}

#[test]
fn watch_shows_a_rise_while_its_answers_are_suspect() {
    let rig = Rig::with_inventory(&[]);
    rig.fault(&["offline", "s7", "s8", "s9"]);
    let file = rig.dir.path().join("new.jsonl");
    fs::write(&file, (0..100).map(|n| host(n, json!({"n": 0}))).collect::<String>()).unwrap();
    let saved = || {
        let found = rig.client().get("/v1/queries").unwrap();
        list(&found.json::<Value>().unwrap()["answers"]).len()
    };
    let before = saved();
    let mut watch = rig.command(&["watch", "n < 3", "--every", "3s", "--times", "50"]);
    let mut watch = watch.stdout(Stdio::piped()).spawn().unwrap();
    // A line for an answer starts with its time.
    let lines = BufReader::new(watch.stdout.take().unwrap()).lines().map(Result::unwrap);
    let mut answers = lines.filter(|line| line.starts_with(|it: char| it.is_ascii_digit()));
    let first = answers.next();
    rig.fault(&["facts", file.to_str().unwrap()]);
    // However long that took, only the answer that is under way can still miss it.
    let count = (saved() - before + 2).max(4);
    let said = Vec::from_iter(first.into_iter().chain(answers.by_ref()).take(count)).join("\n");
    watch.kill().and_then(|()| watch.wait()).unwrap();
    assert_eq!(said.matches("suspect").count(), count, "{said}");
    assert!(said.contains("  up") && !said.contains("down"), "{said}");
}

#[test]
fn a_version_that_is_compared_as_text_gets_a_warning_with_its_fix() {
    let rig = Rig::with_inventory(&[]);
    let file = rig.dir.path().join("new.jsonl");
    let openssl = |n, version| host(n, json!({"bundled": {"openssl": version}}));
    let version = |n| ["3.0.19", "3.0.2"].get(n).unwrap_or(&"3.1.0");
    fs::write(&file, (0..200).map(|n| openssl(n, version(n))).collect::<String>()).unwrap();
    rig.fault(&["facts", file.to_str().unwrap()]);

    let (slip, fix) = (r#"bundled.openssl < "3.0.9""#, r#"bundled.openssl < version("3.0.9")"#);
    let answer = rig.verified(slip);
    assert_eq!(answer["hosts"], json!(["h0", "h1"]));
    assert!(text(&answer["warnings"][0]).contains(fix), "{answer}");
    let commands: [&[&str]; 4] = [
        &["ask", slip],
        &["show", text(&answer["id"])],
        &["watch", slip, "--times", "1"],
        &["facts", "--test", slip],
    ];
    for words in commands {
        let output = rig.tallyproof(words);
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(said.contains("warning:") && said.contains(fix), "{words:?}: {said}");
    }
    let fixed = rig.verified(fix);
    assert_eq!((&fixed["hosts"], &fixed["warnings"]), (&json!(["h1"]), &json!([])));
}
