//! A successor resumes a sweep while its copy of the ledger is behind. What its sync brings still counts.

use std::time::Duration;
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_api::notice::Power;

use super::another_run_of;
use crate::forgetting::restart_querier;
use crate::rig::{Rig, eventually};

const INFECTED: &str = "patch == 'infected'";
const HOSTS: usize = 4;
/// It is frozen, so that the sweep stays open.
const SILENT: &str = "h3";

/// The answer to a question whose sweep a successor has resumed, and whether it is from that sweep.
/// The successor sleeps through what happens `meanwhile`. The first sweeper leads the ledger too, so
/// the successor can catch up only after an election.
///
/// On a starved machine no sweep may be resumed, or no answer given. The scene is then set again.
fn resumed_reply(
    question: &str,
    set_up: impl Fn(&Rig),
    meanwhile: impl Fn(&mut Rig, usize),
) -> (Value, bool) {
    let scene = |_| {
        let mut rig = Rig::start(3, 3, HOSTS);
        let status = rig.get("/v1/status");
        let first = status["sweeper"].as_str()?[1..].parse::<usize>().unwrap() - 1;
        let [sweeper, successor, third] = [0, 1, 2].map(|it| format!("q{}", (first + it) % 3 + 1));
        // That leaves one querier to be the successor.
        restart_querier(&mut rig, &third, Signal::TERM);
        rig.await_hosts(first, HOSTS);
        set_up(&rig);
        rig.signal(SILENT, Signal::STOP);
        let client = rig.client.for_one_question();
        let reply = thread::scope(|scope| {
            let reply = scope.spawn(|| client.ask_at((first + 2) % 3, question, None));
            thread::sleep(Duration::from_millis(400));
            rig.signal(&successor, Signal::STOP);
            meanwhile(&mut rig, first);
            rig.signal(&sweeper, Signal::STOP);
            rig.signal(&successor, Signal::CONT);
            reply.join().unwrap().and_then(|it| it.json::<Value>()).ok()
        })?;
        let log = fs::read_to_string(rig.path(&format!("{successor}.log"))).unwrap();
        let resumed = log.lines().find(|it| it.contains("answered by resuming a sweep"))?;
        let is_of_that_sweep = resumed.contains(reply["id"].as_str()?);
        Some((reply, is_of_that_sweep))
    };
    (0..5).find_map(scene).expect("no sweep was resumed")
}

#[test]
fn a_resumed_sweep_takes_no_no_from_a_run_that_its_successor_learns_was_replaced() {
    let replace_the_run = |rig: &mut Rig, sweeper| {
        rig.stop("h0", Signal::TERM);
        let run = another_run_of(rig, "h0");
        run.set(Power::On);
        eventually("the next run has leave", || {
            run.send(&rig.client, sweeper).is_ok_and(|reply| reply.status == 200)
        });
    };
    let (answer, _) = resumed_reply(INFECTED, |_| {}, replace_the_run);
    assert_eq!(
        [&answer["interval"], &answer["complement"]],
        [&json!([0, 2]), &json!(2)],
        "{answer}"
    );
}

/// Only a monitor has asked, so no saved answer has the match.
#[test]
fn a_resumed_sweep_names_a_silent_host_that_its_successor_learns_had_matched() {
    let hear_the_match = |rig: &Rig| {
        rig.set_facts(SILENT, json!({ "patch": "infected", "is_ready": true }));
        eventually("the host has its facts", || rig.ask("is_ready").1["count"] == 1);
        let monitor = json!({ "where": INFECTED, "above": 5, "every_s": 86_400 });
        rig.client.put("/v1/monitors/watched", &monitor).unwrap().success().unwrap();
        eventually("the monitor has counted", || {
            rig.get("/v1/monitors/watched")["last_check"]["count"] == 1
        });
    };
    let (answer, _) = resumed_reply(INFECTED, hear_the_match, |_, _| {});
    assert_eq!(answer["silent_hosts"], json!([SILENT]), "{answer}");
}

#[test]
fn a_resumed_sweep_is_not_believed_if_its_successor_learns_that_the_indicators_have_changed() {
    let publish = |rig: &Rig| {
        let rule = json!({ "yara": r#"rule Skimmer { strings: $a = "track2=" condition: $a }"# });
        rig.client.put("/v1/indicators/skimmer", &rule).unwrap().success().unwrap();
        eventually("all are clean", || rig.ask("indicators.skimmer").1["complement"] == HOSTS);
    };
    let withdraw = |rig: &mut Rig, sweeper| {
        rig.client.prefer(sweeper);
        rig.client.delete("/v1/indicators/skimmer").unwrap().success().unwrap();
    };
    let (answer, is_of_that_sweep) = resumed_reply("indicators.skimmer", publish, withdraw);
    let is_doubted = answer["doubts"].as_array().unwrap().contains(&json!("no_majority"));
    assert!(!is_of_that_sweep || is_doubted, "{answer}");
}
