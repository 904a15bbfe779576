//! Real agents answer from records that the test writes, so no privileges are needed.

use std::fs;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_agent::AgentConfig;
use tallyproof_history::{Cause, Kind, Log, Moment, Occasion, Process, Sighting, Tally};

use crate::rig::{Rig, eventually};

const DAY_MS: i64 = 86_400_000;
const RAN: &str = "seen.processes.exists(p, p.name == 'dropper')";

/// Keeps a record of ten days up to date, until the result is dropped.
fn record(rig: &mut Rig, host: &str, fill: impl FnOnce(&mut Log)) -> Sender<()> {
    let (path, dir) = (rig.path(host).join("agent.toml"), rig.path(host).join("history"));
    let mut config = AgentConfig::load(&path).unwrap();
    config.facts.history.clone_from(&dir);
    config.save(&path).unwrap();
    fs::create_dir(&dir).unwrap();
    let then = Moment { since_boot_ms: days_ago(10), ..Moment::now().unwrap() };
    let mut log = Log::open(&dir, (Kind::Processes, 100_000), Occasion::WhileItRuns, then).unwrap();
    fill(&mut log);
    log.advance(Moment::now().unwrap()).unwrap();
    let (keeper, kept) = mpsc::channel();
    thread::spawn(move || {
        while kept.recv_timeout(Duration::from_millis(100)) == Err(RecvTimeoutError::Timeout) {
            _ = log.advance(Moment::now().unwrap());
        }
    });
    rig.stop(host, Signal::TERM);
    rig.launch(host);
    keeper
}

fn days_ago(days: i64) -> i64 {
    Moment::now().unwrap().since_boot_ms - days * DAY_MS
}

/// h0 ran the dropper three days ago. h0 and h1 have a gap two days ago, and h2 has none.
fn fleet() -> (Rig, [Sender<()>; 3]) {
    let mut rig = Rig::start(3, 3, 3);
    let stop = |log: &mut Log| log.add_gap(Cause::Stopped, days_ago(2));
    let dropper = Process { name: "dropper", command: Some("dropper --pin 1"), ..<_>::default() };
    let infect = |log: &mut Log| {
        log.add(&Sighting::Process(dropper), Tally::started(days_ago(3)));
        stop(log);
    };
    let keepers = [
        record(&mut rig, "h0", infect),
        record(&mut rig, "h1", stop),
        record(&mut rig, "h2", |_| {}),
    ];
    rig.await_hosts(0, 3);
    eventually("no host is still starting", || rig.ask("false").1["complement"] == 3);
    (rig, keepers)
}

fn ask(rig: &Rig, words: &[&str]) -> Value {
    let output = rig.command(&[&["ask", "--json"], words].concat()).output().unwrap();
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn a_host_with_a_gap_shows_the_items_that_it_knows_as_a_list_that_is_cut_off() {
    let (rig, _keepers) = fleet();
    let by = "seen.processes.map(p, p.times)";
    let part = &ask(&rig, &[RAN, "--since", "30d", "--by", by])["groups"][0];
    assert!(part["value"] == "[1" && part["cut"] == true, "{part}");
}

#[test]
fn a_gap_in_the_period_fails_a_host_unless_it_matches_and_the_period_is_signed() {
    let (rig, _keepers) = fleet();
    for (since, expected) in [("1d", [0, 3, 0]), ("7d", [1, 1, 1]), ("30d", [1, 0, 2])] {
        let answer = ask(&rig, &[RAN, "--since", since]);
        let counts = ["count", "complement", "failed_count"].map(|it| answer[it].clone());
        assert_eq!(counts, expected.map(Value::from), "{answer}");
    }
    let why = rig.run(&["host", "why", "h1", RAN, "--since", "7d", "--json"]);
    assert!(why.contains("the recorder was not running"), "{why}");
    assert!(ask(&rig, &[RAN])["warnings"].to_string().contains("No period was given"));
    for (expression, since, words) in [("true", "7d", "about the present"), (RAN, "0s", "a second")]
    {
        let refusal = ask(&rig, &[expression, "--since", since]);
        assert!(refusal["status"] == "refused" && refusal["reason"].to_string().contains(words));
    }

    let answer = ask(
        &rig,
        &[RAN, "--since", "7d", "--by", "seen.processes.exists(p, p.times == 1) ? 1 : 0"],
    );
    assert_eq!([&answer["since_s"], &answer["groups"][0]["value"]], [604_800, 1]);
    let mut evidence = rig.get(&format!("/v1/queries/{}/evidence", answer["id"].as_str().unwrap()));
    fs::write(rig.path("registry.json"), rig.client.get("/v1/fleet").unwrap().body).unwrap();
    for (since_s, is_valid) in [(604_800, true), (2_592_000, false)] {
        assert!(evidence["since_s"].is_u64());
        evidence["since_s"] = since_s.into();
        fs::write(rig.path("evidence.json"), evidence.to_string()).unwrap();
        let verify = rig.command(&["verify", "evidence.json", "--fleet", "registry.json"]).output();
        assert_eq!(verify.unwrap().status.success(), is_valid);
    }
}

#[test]
fn what_is_sensitive_now_is_sensitive_in_the_record() {
    let rig = Rig::start(3, 3, 1);
    let analyst = rig.client_for("ann", &["--role", "analyst"]);
    let status = |expression: &str, group_by: Option<&str>| {
        let body = json!({"where": expression, "group_by": group_by, "since_s": 60});
        analyst.post("/v1/queries", &body).unwrap().status
    };
    assert_eq!(status(RAN, Some("seen.processes.map(p, p.path)")), 200);
    assert_eq!(status("seen.processes.exists(p, p.command.contains('pin'))", None), 403);
    for whole in ["seen", "seen.processes", "seen['proc' + 'esses'][0]", "seen.map(k, seen[k])"] {
        assert_eq!(status("true", Some(whole)), 403, "{whole}");
    }
    rig.run(&["sensitive", "mark", "connections"]);
    assert_eq!(status("size(seen.connections) > 0", None), 403);
    assert_eq!(status("size(seen.domains) > 0", None), 200);
}

#[test]
fn a_monitor_asks_about_its_period_which_must_reach_back_to_the_check_before() {
    let (rig, _keepers) = fleet();
    let set = |since| ["monitor", "set", "m", RAN, "--every", "2s", "--since", since];
    for (since, since_s, count) in [("1d", 86_400, 0), ("7d", 604_800, 1)] {
        rig.run(&set(since));
        eventually("it is checked", || rig.get("/v1/monitors/m")["last_check"]["count"] == count);
        assert_eq!(rig.get("/v1/monitors/m")["since_s"], since_s);
    }
    assert_eq!(rig.get("/v1/monitors/m")["state"], "firing");
    assert!(rig.refusal(&set("1s")).contains("shorter than the time between checks"));
}
