//! A sweeper that does not lead the ledger still says no false no.

mod lagging_successor;

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_api::notice::{Notifier, Power};

use crate::forgetting::restart_querier;
use crate::rig::{Rig, eventually};

const INFECTED: &str = "patch == 'infected'";
const HOSTS: usize = 6;

/// Restarts queriers until the two roles are apart. Returns the places of the leader and the sweeper.
fn part_the_roles(rig: &mut Rig) -> [usize; 2] {
    let mut roles = [None; 2];
    eventually("the sweeper is not the leader", || {
        let status = rig.get("/v1/status");
        let place = |role| Some(status[role].as_str()?[1..].parse::<usize>().unwrap() - 1);
        roles = ["leader", "sweeper"].map(place);
        let [Some(leader), Some(sweeper)] = roles else { return false };
        if leader == sweeper {
            let signal = if rand::random() { Signal::KILL } else { Signal::TERM };
            restart_querier(rig, &format!("q{}", leader + 1), signal);
        }
        leader != sweeper
    });
    roles.map(Option::unwrap)
}

fn clean_fleet() -> (Rig, [usize; 2]) {
    let mut rig = Rig::start(3, 3, HOSTS);
    let roles = part_the_roles(&mut rig);
    eventually("every host says no", || rig.ask(INFECTED).1["certain"] == true);
    (rig, roles)
}

fn ask_at(rig: &Rig, querier: usize) -> Value {
    let mut answer = Value::Null;
    eventually("an answer is saved", || {
        let reply = rig.client.ask_at(querier, INFECTED, None);
        answer = reply.and_then(|it| it.json()).unwrap_or_default();
        answer["saved"] == true
    });
    answer
}

fn another_run_of(rig: &Rig, host: &str) -> Notifier {
    let agent = rig.identity(&format!("{host}/credentials.json")).credentials.agent;
    Notifier::new(agent, rig.key(&format!("{host}/agent.key")))
}

#[test]
fn a_sweeper_that_follows_doubts_a_host_as_soon_as_its_copy_has_called_the_leader() {
    let (rig, [leader, sweeper]) = clean_fleet();
    let copy = another_run_of(&rig, "h0");
    eventually("it is told to wait", || {
        copy.send(&rig.client, leader).is_ok_and(|reply| matches!(reply.status, 202 | 423))
    });
    let answer = ask_at(&rig, sweeper);
    assert!(answer["doubts"].as_array().unwrap().contains(&json!("clones")), "{answer}");
    assert!(answer["status"] != "verified" && answer["certain"] != true, "{answer}");
}

/// No agent runs, so the host is as good as hidden. Each querier's list is otherwise made four times a second.
#[test]
fn a_sweeper_that_follows_excuses_no_host_that_has_told_the_leader_that_it_is_back() {
    let (mut rig, [leader, sweeper]) = clean_fleet();
    rig.stop("h0", Signal::TERM);
    let run = another_run_of(&rig, "h0");
    let give_notice = |power| {
        run.set(power);
        eventually("its notice is taken", || {
            run.send(&rig.client, leader).is_ok_and(|reply| reply.status == 200)
        });
    };
    for _ in 0..5 {
        eventually("it is switched off", || ask_at(&rig, sweeper)["switched_off"] == 1);
        give_notice(Power::On);
        let answer = ask_at(&rig, sweeper);
        assert_eq!([&answer["switched_off"], &answer["unheard_count"]], [0, 1], "{answer}");
        give_notice(Power::Off);
    }
}

/// Only a monitor has asked, and it stays under its threshold. So no saved answer has the match.
#[test]
fn a_match_that_a_following_sweeper_heard_is_remembered_by_the_next() {
    const WATCHED: &str = "patch == 'watched'";
    let (mut rig, [_, sweeper]) = clean_fleet();
    rig.set_facts("h0", json!({ "patch": "watched", "is_ready": true }));
    eventually("the host has its facts", || rig.ask("is_ready").1["count"] == 1);
    let monitor = json!({ "where": WATCHED, "above": 5, "every_s": 86_400 });
    rig.client.put("/v1/monitors/watched", &monitor).unwrap().success().unwrap();
    eventually("the monitor has counted", || {
        rig.get("/v1/monitors/watched")["last_check"]["count"] == 1
    });
    rig.stop("h0", Signal::TERM);
    restart_querier(&mut rig, &format!("q{}", sweeper + 1), Signal::KILL);
    part_the_roles(&mut rig);
    let answer = crate::population::saved(&rig, json!({ "where": WATCHED }));
    let is_listed = |list: &&str| answer[*list] == json!(["h0"]);
    assert!(["switched_off_hosts", "silent_hosts"].iter().any(is_listed), "{answer}");
}

#[test]
fn a_sweeper_that_follows_verifies_nothing_without_a_majority() {
    let (rig, [_, sweeper]) = clean_fleet();
    rig.say_others_are_down(&format!("q{}", sweeper + 1));
    for other in (0..3).filter(|&it| it != sweeper) {
        rig.signal(&format!("q{}", other + 1), Signal::STOP);
    }
    eventually("it counts alone", || {
        let reply = rig.client.ask_at(sweeper, INFECTED, None);
        let answer: Value = reply.and_then(|it| it.json()).unwrap_or_default();
        assert!(answer["status"] != "verified" && answer["saved"] != true, "{answer}");
        rig.say_others_are_down(&format!("q{}", sweeper + 1));
        answer["count"] == 0
    });
}
