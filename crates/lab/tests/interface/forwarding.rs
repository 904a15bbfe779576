//! One querier sweeps for all, and questions are still answered when it
//! cannot.

use std::thread;
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::rig::{Rig, eventually, host, list, lock_ports, text};

/// The sweeper's name, and the other queriers' positions.
pub fn sweeper(rig: &Rig) -> (String, Vec<usize>) {
    let mut sweeper = Value::Null;
    eventually("all queriers follow one sweeper", || {
        let status = |querier| rig.client().get_at(querier, "/v1/status").unwrap().json().unwrap();
        let all: Vec<Value> = (0..5).map(status).collect();
        sweeper = all[0]["sweeper"].clone();
        sweeper.is_string() && all.iter().all(|it| it["sweeper"] == sweeper && it["ready"] == true)
    });
    let others = (0..5).filter(|querier| sweeper != format!("q{}", querier + 1)).collect();
    (text(&sweeper).into(), others)
}

fn metric(rig: &Rig, querier: usize, name: &str) -> u64 {
    let page = String::from_utf8(rig.client().get_at(querier, "/metrics").unwrap().body).unwrap();
    let value = page.lines().find_map(|line| line.strip_prefix(&format!("tallyproof_{name} ")));
    value.unwrap().parse().unwrap()
}

fn epoch(rig: &Rig, querier: usize) -> u64 {
    metric(rig, querier, "sweeper_epoch")
}

/// Asks each of these queriers at the same moment, once, with no other to fall back on.
fn each_answers(rig: &Rig, queriers: &[usize]) {
    let client = &rig.client();
    thread::scope(|scope| {
        for &querier in queriers {
            scope.spawn(move || {
                let answer: Value = client.ask_at(querier, "n < 7", None).unwrap().json().unwrap();
                assert_eq!(
                    [&answer["status"], &answer["saved"], &answer["count"]],
                    [&json!("verified"), &json!(true), &json!(7)],
                    "q{}: {answer}",
                    querier + 1
                );
            });
        }
    });
}

#[test]
fn the_other_queriers_leave_the_sweeping_to_the_sweeper() {
    let rig = Rig::with_inventory(&[]);
    // A stall would rightly move the sweeping, so only a period without one counts.
    eventually("an epoch outlasts four questions", || {
        let term = epoch(&rig, 0);
        let (_, others) = sweeper(&rig);
        let sweeps = || others.iter().map(|&it| metric(&rig, it, "sweeps_started")).sum::<u64>();
        let before = sweeps();
        each_answers(&rig, &others);
        let (after, is_same_term) = (sweeps(), epoch(&rig, 0) == term);
        let rise = after - before;
        assert!(rise == 0 || !is_same_term, "the others swept {rise} times");
        is_same_term && rise == 0
    });
}

#[test]
fn the_others_answer_when_the_sweeper_is_killed() {
    let rig = Rig::with_inventory(&[]);
    let (sweeper, others) = sweeper(&rig);
    rig.fault(&["kill", &sweeper]);
    each_answers(&rig, &others);
}

#[test]
fn the_others_answer_when_the_sweeper_is_paused() {
    let rig = Rig::with_inventory(&[]);
    let (sweeper, others) = sweeper(&rig);
    rig.fault(&["pause", &sweeper]);
    each_answers(&rig, &others);
    rig.fault(&["resume", &sweeper]);
    each_answers(&rig, &others);
}

#[test]
fn the_others_answer_when_the_sweeper_cannot_reach_the_relays() {
    let rig = Rig::with_inventory(&[]);
    let (manifest, (sweeper, others)) = (rig.manifest(), sweeper(&rig));
    let relays = list(&manifest["relays"]).iter().map(|relay| text(&relay["name"]));
    rig.fault(&["cut", &sweeper].into_iter().chain(relays).collect::<Vec<_>>());
    for _ in 0..3 {
        each_answers(&rig, &others);
    }
}

/// The sweeper goes on serving that querier's call, and never hears of its successor. An election
/// that is slow leaves no time to ask again, so it is enough that one of a few is not.
#[test]
fn a_question_leaves_a_deposed_sweeper_that_reaches_only_the_querier_that_asked() {
    let rig = Rig::with_inventory(&[]);
    let is_saved = |_| {
        rig.fault(&["heal"]);
        eventually("the fleet answers", || rig.ask("true").1["saved"] == true);
        let (sweeper, others) = sweeper(&rig);
        let lost = Vec::from_iter(others[1..].iter().map(|it| format!("q{}", it + 1)));
        cut(&rig, &sweeper, &lost);
        let reply = rig.client().ask_at(others[0], "n < 7", None).unwrap();
        reply.json().is_ok_and(|it: Value| it["status"] == "verified" && it["saved"] == true)
    };
    assert!((0..4).any(is_saved));
}

fn relays(rig: &Rig) -> Vec<String> {
    list(&rig.manifest()["relays"]).iter().map(|relay| text(&relay["name"]).into()).collect()
}

/// Calls `ask`, and returns once the sweeper has begun a new sweep.
fn ask_until_it_sweeps(rig: &Rig, others: &[usize], ask: impl FnOnce()) {
    let sweeper = (0..5).find(|it| !others.contains(it)).unwrap();
    let before = metric(rig, sweeper, "sweeps_started");
    ask();
    eventually("the sweeper sweeps", || metric(rig, sweeper, "sweeps_started") > before);
}

fn cut(rig: &Rig, from: &str, to: &[String]) {
    rig.fault(&["cut", from].into_iter().chain(to.iter().map(|it| &**it)).collect::<Vec<_>>());
}

#[test]
fn every_querier_answers_when_the_sweeper_reaches_only_one_top_relay() {
    // Eight relays make one layer, in which each serves only some of the stores.
    let rig = Rig::with_inventory(&["--relays", "8"]);
    cut(&rig, &sweeper(&rig).0, &relays(&rig)[1..]);
    for _ in 0..3 {
        each_answers(&rig, &[0, 1, 2, 3, 4]);
    }
}

fn leave_the_sweeper_one_top_relay_that_is_cut_from_a_store(rig: &Rig) {
    let (manifest, (sweeper, _)) = (rig.manifest(), sweeper(rig));
    let tops = list(&manifest["relays"]).iter().filter(|it| list(&it["parents"]).is_empty());
    let tops = Vec::from_iter(tops.map(|it| text(&it["name"]).to_owned()));
    let below = list(&manifest["stores"][0]["relays"]).iter().map(|it| text(it).to_owned());
    cut(rig, &tops[0], &Vec::from_iter(below));
    cut(rig, &sweeper, &tops[1..]);
}

/// Pings show a route to every store.
#[test]
fn a_sweeper_gives_way_when_the_only_top_relay_that_it_reaches_is_cut_from_a_store() {
    let rig = Rig::with_inventory(&["--relays", "12", "--loss", "0"]);
    // The lead often moves once as the fleet starts.
    (0..4).for_each(|_| _ = rig.verified("true"));
    leave_the_sweeper_one_top_relay_that_is_cut_from_a_store(&rig);
    eventually("every host is counted", || rig.ask("true").1["count"] == 200);
}

/// The hosts that are down outweigh the store.
#[test]
fn a_sweeper_gives_way_for_one_store_although_more_hosts_than_it_has_are_down() {
    let rig = Rig::with_inventory(&["--relays", "12", "--loss", "0"]);
    rig.fault(&["offline", "s1", "s2"]);
    (0..4).for_each(|_| _ = rig.ask("true"));
    leave_the_sweeper_one_top_relay_that_is_cut_from_a_store(&rig);
    eventually("the store is counted", || rig.ask("n % 10 == 0").1["count"] == 20);
}

/// The store is well within the tolerance. A slow election leaves no time to ask again, so it is
/// enough that one of a few is not.
#[test]
fn a_sweeper_that_loses_one_small_store_gives_way_in_time_to_ask_again() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("hosts.jsonl");
    let hosts = (0..300).filter(|&n| n % 10 != 0 || n < 20).map(|n| host(n, json!({ "n": n })));
    std::fs::write(&path, String::from_iter(hosts)).unwrap();
    let flags = ["--inventory", path.to_str().unwrap(), "--relays", "12", "--loss", "0"];
    let ports = lock_ports();
    let rig = Rig::spawn(dir, &flags).ready();
    drop(ports);
    let is_counted = |_| {
        rig.fault(&["heal"]);
        eventually("every host is counted", || rig.ask("true").1["count"] == 272);
        (0..6).for_each(|_| _ = rig.ask("true"));
        leave_the_sweeper_one_top_relay_that_is_cut_from_a_store(&rig);
        // Once pings have shown the cut, the store is sought for longest.
        thread::sleep(Duration::from_secs(1));
        rig.ask("n % 10 == 0").1["count"] == 2
    };
    assert!((0..4).any(is_counted));
}

#[test]
fn a_sweeper_whose_links_fail_just_after_an_outage_saves_no_suspect_answer() {
    let rig = Rig::with_inventory(&["--relays", "12", "--loss", "0"]);
    (0..4).for_each(|_| _ = rig.verified("true"));
    rig.fault(&["offline", "s1", "s2"]);
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(8) {
        assert_eq!(rig.ask("true").1["status"], "suspect");
    }
    rig.fault(&["heal"]);
    eventually("every host is counted", || rig.ask("true").1["count"] == 200);
    (0..4).for_each(|_| _ = rig.verified("true"));
    leave_the_sweeper_one_top_relay_that_is_cut_from_a_store(&rig);
    eventually("every host is counted", || {
        let answer = rig.ask("true").1;
        assert_ne!(answer["status"], "suspect", "{answer}");
        answer["count"] == 200
    });
}

#[test]
fn every_answer_about_a_fleet_that_falls_silent_is_suspect_and_saved() {
    let rig = Rig::with_inventory(&[]);
    (0..6).for_each(|_| _ = rig.verified("true"));
    rig.fault(&["offline", "s0", "s1", "s2", "s3", "s4", "s5", "s6", "s7", "s8", "s9"]);
    for querier in 0..4 {
        let answer: Value = rig.client().ask_at(querier, "true", None).unwrap().json().unwrap();
        assert_eq!(
            [&answer["status"], &answer["saved"]],
            [&json!("suspect"), &json!(true)],
            "{answer}"
        );
    }
}

#[test]
fn every_querier_answers_when_the_sweeper_loses_the_relays_while_it_collects() {
    let rig = Rig::with_inventory(&[]);
    let (relays, (sweeper, others)) = (relays(&rig), sweeper(&rig));
    // Each asks again at once, so some questions are half collected whenever the cut comes.
    let keep_asking = |querier| (0..4).for_each(|_| each_answers(&rig, &[querier]));
    thread::scope(|scope| {
        let ask = || (0..5).for_each(|querier| _ = scope.spawn(move || keep_asking(querier)));
        ask_until_it_sweeps(&rig, &others, ask);
        cut(&rig, &sweeper, &relays);
    });
}

#[test]
fn a_sweeper_that_was_cut_off_from_everything_saves_no_suspect_answer_when_it_is_back() {
    let rig = Rig::with_inventory(&[]);
    (0..6).for_each(|_| _ = rig.verified("true"));
    let (sweeper, others) = sweeper(&rig);
    let own = (0..5).find(|it| !others.contains(it)).unwrap();
    rig.fault(&["isolate", &sweeper]);
    let answer: Value = thread::scope(|scope| {
        let reply = scope.spawn(|| rig.client().ask_at(own, "true", None));
        thread::sleep(Duration::from_millis(3100));
        rig.fault(&["heal"]);
        reply.join().unwrap().unwrap().json().unwrap()
    });
    assert!(answer["status"] != "suspect" || answer["saved"] != true, "{answer}");
}

/// How many answers this querier has given from another's sweep.
fn resumed(rig: &Rig, querier: usize) -> usize {
    let log = rig.dir.path().join(format!("logs/q{}.log", querier + 1));
    std::fs::read_to_string(log).unwrap().matches("resuming a sweep").count()
}

/// On a starved machine the answer may come before the fault, so it is enough that one of a few does not.
#[test]
fn a_successor_resumes_a_scoped_question_and_a_repeated_request_joins_it() {
    let rig = Rig::with_inventory(&["--delay-ms", "75"]);
    let (client, question) = (rig.client(), "store != 's0' && n < 7");
    let is_resumed = |round: usize| {
        rig.verified("true");
        let ((sweeper, others), key) = (sweeper(&rig), format!("key-{round}"));
        let all_resumed = || others.iter().map(|&it| resumed(&rig, it)).sum::<usize>();
        let (own, before) = ((0..5).find(|it| !others.contains(it)).unwrap(), all_resumed());
        thread::scope(|scope| {
            let first = || client.ask_at(own, question, Some(&key)).is_ok();
            ask_until_it_sweeps(&rig, &others, || _ = scope.spawn(first));
            rig.fault(&["pause", &sweeper]);
            let reply = client.ask_at(others[0], question, Some(&key));
            rig.fault(&["resume", &sweeper]);
            let answer: Value = reply.unwrap().json().unwrap();
            assert_eq!([&answer["count"], &answer["saved"]], [&json!(6), &json!(true)], "{answer}");
            all_resumed() > before
        })
    };
    assert!((0..4).any(is_resumed));
}

/// `fault` is given the sweeper and the other queriers.
fn lose_the_sweeper_in_mid_sweep(fault: impl FnOnce(&Rig, &str, &[String])) {
    let rig = Rig::with_inventory(&["--delay-ms", "75"]);
    let (sweeper, others) = sweeper(&rig);
    let sweeps = || others.iter().map(|&it| metric(&rig, it, "sweeps_started"));
    let (first_epoch, before) = (epoch(&rig, others[0]), Vec::from_iter(sweeps()));
    thread::scope(|scope| {
        ask_until_it_sweeps(&rig, &others, || _ = scope.spawn(|| each_answers(&rig, &others)));
        fault(&rig, &sweeper, &Vec::from_iter(others.iter().map(|it| format!("q{}", it + 1))));
    });
    let has_swept = |((after, before), &querier): ((u64, u64), &usize)| {
        after > before || resumed(&rig, querier) > 0
    };
    let sweepers = sweeps().zip(before).zip(&others).filter(|&it| has_swept(it)).count() as u64;
    let takeovers = epoch(&rig, others[0]) - first_epoch;
    assert!(sweepers <= takeovers, "{sweepers} swept, after {takeovers} takeovers");
}

#[test]
fn only_its_successor_sweeps_for_the_open_questions_of_a_killed_sweeper() {
    lose_the_sweeper_in_mid_sweep(|rig, sweeper, _| rig.fault(&["kill", sweeper]));
}

#[test]
fn only_its_successor_sweeps_for_the_open_questions_of_a_sweeper_that_is_told_to_stop() {
    lose_the_sweeper_in_mid_sweep(|rig, sweeper, _| {
        rig.fault(&["stop", sweeper]);
        assert!((0..5).all(|it| resumed(rig, it) == 0), "it left its own sweeps unfinished");
    });
}

#[test]
fn only_its_successor_sweeps_for_the_open_questions_of_a_frozen_sweeper() {
    lose_the_sweeper_in_mid_sweep(|rig, sweeper, _| rig.fault(&["pause", sweeper]));
}

#[test]
fn only_its_successor_sweeps_for_the_open_questions_of_a_sweeper_that_is_cut_from_its_peers() {
    lose_the_sweeper_in_mid_sweep(cut);
}

#[test]
fn the_other_queriers_copy_the_sweepers_pace() {
    let rig = Rig::with_inventory(&[]);
    eventually("all have the pace that a sweep has led to", || {
        let paces = || Vec::from_iter((0..5).map(|it| metric(&rig, it, "pace_hosts_per_second")));
        rig.client().ask_at(0, "n < 7", None).ok();
        thread::sleep(Duration::from_secs(2));
        let paces = paces();
        paces[0] != 1_500_000 && paces.iter().all(|&it| it == paces[0])
    });
}
