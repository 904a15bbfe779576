//! Lists of hosts, and groups, through the API and the command line.

use std::fs;

use serde_json::{Value, json};
use tallyproof_sketch::AskOptions;

use crate::rig::{Rig, host, list, lock_ports, text};

/// An answer does not wait for the last twentieth of a full sample.
const FULL_SAMPLE: std::ops::RangeInclusive<usize> = 487..=512;

/// 1,000 hosts, so that the witnesses are a sample. The last 100 lack the fact `low`.
fn rig() -> Rig {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("hosts.jsonl");
    let facts = |n| if n < 900 { json!({"n": n, "low": n < 700}) } else { json!({"n": n}) };
    fs::write(&path, (0..1000).map(|n| host(n, facts(n))).collect::<String>()).unwrap();
    let _ports = lock_ports();
    Rig::spawn(dir, &["--inventory", path.to_str().unwrap(), "--loss", "0"]).ready()
}

#[track_caller]
pub fn run(rig: &Rig, words: &[&str]) -> String {
    let output = rig.tallyproof(words);
    assert!(output.status.success(), "{words:?}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn names(hosts: std::ops::Range<usize>) -> Vec<String> {
    let mut names: Vec<_> = hosts.map(|n| format!("h{n}")).collect();
    names.sort();
    names
}

#[test]
fn a_count_at_any_querier_is_exact_and_its_lists_are_saved_exported_and_verified() {
    let rig = rig();
    let unplugged = rig.dir.path().join("unplugged.jsonl");
    fs::write(&unplugged, host(0, json!({}))).unwrap();
    rig.fault(&["unplug", unplugged.to_str().unwrap()]);
    let client = rig.client();
    for querier in 0..5 {
        client.prefer(querier);
        let question = json!({"where": "low", "census": querier % 2 == 0});
        let answer: Value = client.post("/v1/queries", &question).unwrap().json().unwrap();
        assert_eq!((&answer["count"], &answer["exact"]), (&json!(699), &json!(false)), "{answer}");
        for (state, hosts) in
            [("matched", 1..700), ("failed", 900..1000), ("unheard", 0..1), ("away", 0..0)]
        {
            let path = format!("/v1/queries/{}/hosts?state={state}", text(&answer["id"]));
            let listed: Value = client.get_at((querier + 1) % 5, &path).unwrap().json().unwrap();
            assert_eq!(listed, json!({"hosts": names(hosts), "sampled": false}));
        }
    }

    let answer = run(&rig, &["ask", "low", "--census", "--json", "--export", "all.jsonl"]);
    let answer: Value = serde_json::from_str(&answer).unwrap();
    let (id, read) = (text(&answer["id"]), |name| fs::read_to_string(rig.dir.path().join(name)));
    let rows: Vec<Value> = read("all.jsonl").unwrap().lines().flat_map(str::parse).collect();
    let signed = rows.iter().filter(|row| row["state"] == "matched" && row["signed"] == true);
    assert!(signed.map(|row| &row["host"]).eq(list(&answer["hosts"])));
    assert_eq!(rows.len(), 800);
    run(&rig, &["show", id, "--hosts", "unheard", "--export", "unheard.csv"]);
    let heading = "host,store,region,state,signed,sampled,answer";
    let csv = format!("{heading}\r\nh0,s0,west,unheard,false,false,{id}\r\n");
    assert_eq!(read("unheard.csv").unwrap(), csv);

    let shown = run(&rig, &["show", id, "--all"]);
    assert!(names(0..700).iter().all(|host| shown.contains(&format!("  {host}\n"))), "{shown}");
    run(&rig, &["evidence", id, "--output", "evidence.json", "--fleet", "fleet.json"]);
    let verified = run(&rig, &["verify", "evidence.json", "--fleet", "fleet.json"]);
    let signed = list(&answer["hosts"]).len();
    let line = format!("Of the 699 matches, {signed} signed the evidence");
    assert!(FULL_SAMPLE.contains(&signed) && verified.contains(&line), "{verified}");

    let fleet: Value = read("fleet.json").unwrap().parse().unwrap();
    let key = text(&fleet["registry"]["fleet_key"]);
    assert!(verified.contains(&format!("Fleet key: {key}")), "{verified}");
    for (trusted, code) in [(key, 0), (&"07".repeat(32), 1)] {
        let words = ["verify", "evidence.json", "--fleet", "fleet.json", "--fleet-key", trusted];
        assert_eq!(rig.tallyproof(&words).status.code(), Some(code));
    }
}

#[test]
fn groups_are_charted_and_a_key_or_a_bad_expression_never_gives_another_kind_of_answer() {
    let rig = rig();
    let chart = run(&rig, &["ask", "n >= 680", "--by", "low"]);
    let rows: Vec<_> = chart.lines().skip_while(|line| *line != "By low").skip(1).take(3).collect();
    let words = |row: &str| row.replace('█', "").split_whitespace().collect::<Vec<_>>().join(" ");
    assert!(
        rows.into_iter().map(words).eq([
            "false 200+ 200 to 300",
            "(failed) 100",
            "true 20+ 20 to 120"
        ]),
        "{chart}"
    );
    let chart = run(&rig, &["ask", "true", "--by", "low"]);
    let rows = chart.lines().skip_while(|line| *line != "By low").skip(1).take(3);
    let counted = ["true 700+ 700 to 800", "false 200+ 200 to 300", "(failed) 100"];
    assert!(rows.map(words).eq(counted), "{chart}");

    let client = rig.client();
    for (group_by, reason) in [("n +".into(), "in `group_by`"), ("n".repeat(768), "together")] {
        let reply = client.post("/v1/queries", &json!({"where": "true", "group_by": group_by}));
        let reply = reply.unwrap();
        assert_eq!(reply.status, 400);
        assert!(text(&reply.json::<Value>().unwrap()["reason"]).contains(reason));
    }

    let plain = client.ask_at(0, "true", Some("key")).unwrap();
    for (options, code) in
        [(AskOptions::default(), 200), (AskOptions::grouped_by(Some("n".into())), 422)]
    {
        let reply = client.ask_with_at(1, "true", &options, Some("key")).unwrap();
        assert_eq!((reply.status, reply.body == plain.body), (code, code == 200), "{options:?}");
    }
}
