//! What a querier hears while it has no majority.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::forgetting::{copy_of, restart_querier};
use crate::rig::{Rig, eventually};

const INFECTED: &str = "patch == 'infected'";

/// Only `q3` has heard `h0` match. Both have stopped, and another querier leads.
fn after_a_lone_match(mut rig: Rig) -> Rig {
    eventually("every host says no", || rig.ask(INFECTED).1["certain"] == true);
    ["q1", "q2"].iter().for_each(|querier| rig.signal(querier, Signal::STOP));
    rig.say_others_are_down("q3");
    // Until its calls to them have failed, a write could wait in an open connection for them to wake.
    let await_count = |rig: &Rig, count: u32| {
        eventually(&format!("the lone querier counts {count}"), || {
            let answer = rig.client.ask_at(2, INFECTED, None).and_then(|it| it.json::<Value>());
            answer.is_ok_and(|it| it["count"] == count)
        })
    };
    await_count(&rig, 0);
    copy_of(&rig, "h0", "copy");
    rig.set_facts("h0", json!({ "patch": "infected" }));
    await_count(&rig, 1);
    rig.stop("h0", Signal::KILL);
    rig.stop("q3", Signal::TERM);
    ["q1", "q2"].iter().for_each(|querier| rig.signal(querier, Signal::CONT));
    eventually("one of the others leads", || {
        let status = rig.client.get_at(0, "/v1/status").and_then(|it| it.json::<Value>());
        status.is_ok_and(|it| it["leader"] == "q1" || it["leader"] == "q2")
    });
    rig
}

#[test]
fn a_copy_does_not_rule_out_a_match_that_only_a_lone_querier_heard() {
    let mut rig = Rig::start(3, 3, 3);
    // A leader's last writes could still reach the others.
    eventually("q3 follows", || {
        let leader = rig.get("/v1/status")["leader"].take();
        if leader == "q3" {
            restart_querier(&mut rig, "q3", Signal::TERM);
        }
        leader == "q1" || leader == "q2"
    });
    let mut rig = after_a_lone_match(rig);
    rig.launch("copy");
    eventually("the copy is listed", || {
        let answer = rig.client.ask_at(0, INFECTED, None).and_then(|it| it.json::<Value>());
        assert_ne!(answer.unwrap_or_default()["interval"][1], 0, "the original is ruled out");
        // A querier that has just woken still names the last leader, so there may be none yet.
        let listed = rig.command(&["host", "clones", "--json"]).output().unwrap().stdout;
        String::from_utf8_lossy(&listed).contains("older_disk")
    });
}
