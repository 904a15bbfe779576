//! The ledger's leader sweeps for all the queriers, and no answer depends on its being able to.

use std::thread;

use serde_json::{Value, json};

use crate::rig::{Rig, eventually, list, text};

/// The leader's name, and the other queriers' positions.
fn leader(rig: &Rig) -> (String, Vec<usize>) {
    let mut leader = Value::Null;
    eventually("all queriers follow one leader", || {
        let status = |querier| rig.client().get_at(querier, "/v1/status").unwrap().json().unwrap();
        let all: Vec<Value> = (0..5).map(status).collect();
        leader = all[0]["leader"].clone();
        leader.is_string() && all.iter().all(|it| it["leader"] == leader && it["ready"] == true)
    });
    let others = (0..5).filter(|querier| leader != format!("q{}", querier + 1)).collect();
    (text(&leader).into(), others)
}

fn metric(rig: &Rig, querier: usize, name: &str) -> u64 {
    let page = String::from_utf8(rig.client().get_at(querier, "/metrics").unwrap().body).unwrap();
    let value = page.lines().find_map(|line| line.strip_prefix(&format!("tallyproof_{name} ")));
    value.unwrap().parse().unwrap()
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
fn the_other_queriers_leave_the_sweeping_to_the_leader() {
    let rig = Rig::with_inventory(&[]);
    // An election would rightly move the sweeping, so only a spell without one counts.
    eventually("a term outlasts four questions", || {
        let term = metric(&rig, 0, "ledger_term");
        let (_, others) = leader(&rig);
        let sweeps = || others.iter().map(|&it| metric(&rig, it, "sweeps_started")).sum::<u64>();
        let before = sweeps();
        each_answers(&rig, &others);
        let (after, is_same_term) = (sweeps(), metric(&rig, 0, "ledger_term") == term);
        assert!(after == before || !is_same_term, "the others swept {} times", after - before);
        is_same_term
    });
}

#[test]
fn the_others_answer_when_the_leader_is_killed() {
    let rig = Rig::with_inventory(&[]);
    let (leader, others) = leader(&rig);
    rig.fault(&["kill", &leader]);
    each_answers(&rig, &others);
}

#[test]
fn the_others_answer_when_the_leader_is_paused() {
    let rig = Rig::with_inventory(&[]);
    let (leader, others) = leader(&rig);
    rig.fault(&["pause", &leader]);
    each_answers(&rig, &others);
    rig.fault(&["resume", &leader]);
    each_answers(&rig, &others);
}

#[test]
fn the_others_answer_when_the_leader_still_leads_but_cannot_reach_the_relays() {
    let rig = Rig::with_inventory(&[]);
    let (manifest, (leader, others)) = (rig.manifest(), leader(&rig));
    let relays = list(&manifest["relays"]).iter().map(|relay| text(&relay["name"]));
    rig.fault(&["cut", &leader].into_iter().chain(relays).collect::<Vec<_>>());
    for _ in 0..3 {
        each_answers(&rig, &others);
    }
}
