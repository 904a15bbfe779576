//! Tests that `bench` detects wrong answers. It trusts the generated facts, so changing them
//! without telling it makes true answers look like those of a fleet that hides matches.

use std::{collections::BTreeSet, fs::File, process::Command};

use serde_json::{Value, json};
use tallyproof_lab::{
    Seed, inventory,
    larkspur::{Catalogue, Fleet},
};

use crate::rig::{LAB, Rig, list, lock_ports, text};

const AGENTS: usize = 2000;

fn start() -> Rig {
    let _ports = lock_ports();
    Rig::spawn(
        tempfile::tempdir().unwrap(),
        &["--agents", &AGENTS.to_string(), "--seed", "1", "--loss", "0.2"],
    )
    .ready()
}

/// Of the hosts that `--mix matches` asks about, `hidden` stop matching.
fn hide(rig: &Rig, matches: usize, hidden: usize) {
    let fleet = Fleet::generate(AGENTS, Seed(1));
    let condition = Catalogue::new(&fleet, Seed(1)).matching(matches).condition;
    let (yes, no): (Vec<_>, Vec<_>) =
        fleet.hosts.iter().copied().partition(|it| condition.holds(it));
    let entries: Vec<_> =
        yes[..hidden].iter().map(|host| host.with_facts_of(&no[0]).entry()).collect();
    let file = rig.dir.path().join("hidden.jsonl");
    inventory::write(&entries, File::create(&file).unwrap()).unwrap();
    rig.fault(&["facts", file.to_str().unwrap()]);
}

/// The exit code and the report.
fn bench(rig: &Rig, flags: &str) -> (i32, Value) {
    let mut command = Command::new(LAB);
    command.args(["bench", "--attach", "--json", "--idle-s", "0", "--dir"]).arg(rig.dir.path());
    let output = command.args(flags.split(' ')).output().unwrap();
    eprintln!("{}", String::from_utf8_lossy(&output.stderr));
    (output.status.code().unwrap(), serde_json::from_slice(&output.stdout).unwrap_or_default())
}

#[test]
fn a_census_or_groups_that_lack_hosts_fail_the_benchmark() {
    let rig = start();
    let flags = "--mix 1000 --questions 6 --rate 120 --census-every-s 1 --census-matches 0.5 \
        --group-by region,encrypted,300";
    let (code, report) = bench(&rig, flags);
    assert_eq!((code, &report["censuses"][0]["right"]), (0, &json!(3)), "{report}");
    assert!(
        report["groups"]["counted"].as_u64() > Some(100) && report["groups"]["unnamed"] == 0,
        "{report}"
    );

    hide(&rig, 1000, 300);
    let (code, report) = bench(&rig, flags);
    assert_eq!((code, &report["censuses"][0]["right"]), (1, &json!(0)), "{report}");
    assert!(text(&report["census_outcomes"][0]["wrong"]).contains("lacks"), "{report}");
    let answers =
        Vec::from_iter(list(&report["outcomes"]).iter().filter(|it| it["id"].is_string()));
    assert!(!answers.is_empty() && answers.iter().all(|it| it["wrong"].is_string()), "{report}");
}

#[test]
fn an_exact_count_that_is_short_fails_the_benchmark() {
    let rig = start();
    // `bench` changes a few hosts and puts them back. If it draws the hidden one, nothing is wrong.
    let with_one_hidden = |_| {
        hide(&rig, 20, 1);
        let (code, report) = bench(&rig, "--mix 20 --questions 8 --rate 120");
        let after = rig.verified(text(&report["outcomes"][0]["where"]));
        (after["count"] == 19).then_some((code, report))
    };
    let (code, report) = (0..10).find_map(with_one_hidden).expect("a host stays hidden");
    assert_eq!(code, 1, "{}", report["outcomes"]);
    let mut flaws = list(&report["outcomes"]).iter().filter_map(|it| it["wrong"].as_str());
    assert!(
        flaws.any(|flaw| flaw.contains("lacks 1 matches that it does not mention")),
        "{}",
        report["outcomes"]
    );
}

#[test]
fn large_counts_that_are_a_third_short_fail_the_benchmark() {
    let rig = start();
    hide(&rig, 1800, 600);
    let (code, report) = bench(&rig, "--mix 1800 --questions 10 --rate 120");
    assert_eq!(code, 1, "{}", report["outcomes"]);
    assert_eq!(report["wrong"], 10, "{report}");
    assert!(text(&report["broken_promises"][0]).contains("over 15%"), "{report}");
}

#[test]
fn each_answer_has_the_time_to_its_progress_and_what_it_waited_for() {
    let rig = start();
    let (file, host) = (rig.dir.path().join("slow.jsonl"), &rig.verified("true")["hosts"][0]);
    let entry = rig.client().get(&format!("/v1/hosts/{}", text(host))).unwrap();
    let entry: Value = entry.json().unwrap();
    let entry =
        json!({"host": host, "store": entry["store"], "region": entry["region"], "facts": {}});
    std::fs::write(&file, entry.to_string()).unwrap();
    // The others are then heard long before the answer.
    rig.fault(&["slow", "1200", file.to_str().unwrap()]);
    let (_, report) = bench(&rig, "--mix 20 --questions 3 --patience-ms 2500");
    assert_eq!(report["statuses"], json!({"verified": 3}));
    for outcome in list(&report["outcomes"]) {
        let [progress_s, wait_s] = ["progress_s", "wait_s"].map(|it| outcome[it].as_f64().unwrap());
        assert!(progress_s < wait_s && outcome["waited_for"].is_string(), "{outcome}");
    }
}

#[test]
fn right_answers_pass_while_facts_change_and_the_facts_are_put_back() {
    let rig = start();
    let (code, report) = bench(&rig, "--mix 20 --burst 3 --burst-every-s 2 --duration-s 8");
    assert_eq!((code, &report["statuses"]), (0, &json!({"verified": 12})));
    assert_eq!(report["exactly_right"], json!({"count": 12, "of": 12}));
    let outcomes = list(&report["outcomes"]);
    let times: Vec<_> = outcomes.iter().map(|it| it["at_s"].as_f64().unwrap()).collect();
    assert_eq!(times, [0.0, 2.0, 4.0, 6.0].map(|at| [at; 3]).concat());
    // Three hosts change for the second step, so they cannot cancel out.
    assert!(outcomes.iter().any(|it| it["count"] != 20), "no change was seen");
    assert_eq!(rig.verified(text(&outcomes[0]["where"]))["count"], 20);

    let costs = &report["costs"];
    let uplinks = |figure: &str| costs["store_uplinks"][figure].as_f64().unwrap();
    let per_host = uplinks("bytes") / 12.0 / AGENTS as f64;
    assert!(per_host > 0.0 && (per_host - uplinks("bytes_per_host_per_question")).abs() < 1e-6);
    assert!(text(&costs["busiest_querier_bytes_per_question"]["name"]).starts_with('q'));
    let (top, manifest) = (&costs["busiest_top_relay_bytes_per_question"]["name"], rig.manifest());
    assert!(
        list(&manifest["relays"]).iter().any(|it| it["name"] == *top && it["parents"] == json!([]))
    );
}

#[test]
fn with_a_fifth_of_the_fleet_lost_its_stores_are_listed_and_the_others_are_heard() {
    for fault in ["--offline 0.2", "--behind-hostile 0.2"] {
        let (code, report) =
            bench(&start(), &format!("{fault} --distinct --mix 20 --questions 4 --rate 60"));
        let hearing = &report["summary"]["hearing"];
        assert_eq!((code, &report["statuses"]), (0, &json!({"suspect": 4})), "{report}");
        assert!(hearing["lost_stores"]["listed"].as_u64() >= Some(4), "{hearing}");
        assert_eq!([&hearing["lost_stores"]["unlisted"], &hearing["lacking_a_store"]], [0, 0]);
        let questions = list(&report["outcomes"]).iter().map(|it| text(&it["where"]));
        assert_eq!(BTreeSet::from_iter(questions).len(), 4);
    }
}

#[test]
fn monitors_due_every_second_leave_room_for_every_question_and_are_deleted_afterwards() {
    let rig = start();
    let (code, report) =
        bench(&rig, "--monitors 40 --monitor-every-s 1 --rate 120 --duration-s 10");
    assert_eq!((code, &report["statuses"]), (0, &json!({"verified": 20})));
    assert!(report["monitors"]["verified"].as_u64() > Some(0), "{}", report["monitors"]);
    let left: Value = rig.client().get("/v1/monitors").unwrap().json().unwrap();
    assert_eq!(left["monitors"], json!([]));
}

#[test]
fn the_benchmark_ends_with_a_short_table_of_where_every_questions_time_went() {
    let (rig, mut command) = (start(), Command::new(LAB));
    let file = rig.dir.path().join("report.json");
    command.args("bench --attach --phases --idle-s 0 --questions 10 --rate 120 --dir".split(' '));
    let output = command.arg(rig.dir.path()).arg("--json").arg(&file).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let printed = String::from_utf8(output.stdout).unwrap();
    let table = printed.rsplit_once("\n\n").unwrap().1;
    assert!(table.len() < 1400 && table.contains("90% heard"), "{printed}");

    let report: Value = serde_json::from_slice(&std::fs::read(file).unwrap()).unwrap();
    let (phases, answered) = (&report["phases"], list(&report["outcomes"]).iter());
    assert_eq!(phases["timed"], answered.filter(|it| it["id"].is_string()).count(), "{printed}");
    let ends_ms = |name: &str| {
        let phase = list(&phases["phases"]).iter().find(|it| it["name"] == name);
        phase.unwrap()["ends_ms"][0].as_f64().unwrap()
    };
    let trip_ms = phases["limit"]["trip_ms"].as_f64().unwrap();
    assert!(trip_ms > 0.0 && ends_ms("50% heard") >= ends_ms("queue") + trip_ms, "{printed}");
    assert!(ends_ms("saving") > ends_ms("last witness"), "{printed}");
    let rows = list(&phases["activity"]["rows"]).iter();
    let [queriers, agents] = ["queriers", "agents' pools"].map(|name| {
        let row = rows.clone().find(|it| it["name"] == name).unwrap();
        row["computing"].as_f64().unwrap() + row["sending"].as_f64().unwrap()
    });
    assert!(queriers > 0.0 && agents > 0.0, "{printed}");
}

#[test]
fn a_drill_strikes_heals_and_ends_with_a_row_for_each_kind() {
    let rig = start();
    let mut drill = Command::new(LAB);
    drill.args(["drill", "--attach", "--faults", "1", "--rate", "120", "kill-leader", "--dir"]);
    let pids = || Vec::from_iter((0..5).map(|it| rig.manifest()["queriers"][it]["pid"].clone()));
    let (before, output) = (pids(), drill.arg(rig.dir.path()).output().unwrap());
    let [table, log] = [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
    assert!(output.status.success(), "{log}{table}");
    assert_eq!(pids().iter().filter(|pid| !before.contains(pid)).count(), 1);
    for (row, kind) in table.lines().rev().zip(["kill-leader", "none"]) {
        let cells = Vec::from_iter(row.split_whitespace());
        assert_eq!(cells[..2], [kind, "1"], "{table}");
        assert!(cells[2].parse::<usize>().unwrap() > cells[3].parse().unwrap(), "{table}");
    }
}
