//! Questions that look a label up in a published list.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::population::saved;
use crate::rig::{QUESTION, Rig, eventually};

fn publish(rig: &Rig, entries: &[&str]) {
    let list = json!({ "kind": "text", "entries": entries });
    rig.client.put("/v1/lists/chosen", &list).unwrap().success().unwrap();
}

#[test]
fn a_published_list_of_hosts_gives_a_question_its_scope() {
    let mut rig = Rig::start(3, 1, 3);
    let in_scope = |question: &str| {
        let scope = saved(&rig, json!({ "where": question }))["in_scope"].take();
        scope.as_object().unwrap().values().filter_map(Value::as_u64).sum::<u64>()
    };
    publish(&rig, &["h0", "s1"]);
    let questions = ["host in lists.chosen", "!(store in lists.chosen)", "patch in lists.chosen"];
    assert_eq!(questions.map(in_scope), [1, 2, 3]);
    publish(&rig, &["h0", "h1"]);
    assert_eq!(questions.map(in_scope), [2, 3, 3]);

    ["h0", "h1"].iter().for_each(|host| _ = rig.stop(host, Signal::TERM));
    eventually("the other host has the list", || rig.ask(questions[2]).1["complement"] == 1);
    assert_ne!(saved(&rig, json!({ "where": questions[0] }))["status"], "verified");
}

#[test]
fn a_monitor_recovers_without_the_hosts_that_its_list_rules_out() {
    let mut rig = Rig::start(3, 1, 3);
    publish(&rig, &["h0"]);
    rig.stop("h1", Signal::TERM);
    let question = format!("host in lists.chosen && {QUESTION}");
    let monitor = json!({ "where": question, "above": 0, "every_s": 1 });
    rig.client.put("/v1/monitors/chosen", &monitor).unwrap().success().unwrap();
    let is_firing = || rig.get("/v1/monitors/chosen")["firing_since"].is_string();
    eventually("it fires", is_firing);
    rig.set_facts("h0", json!({ "patch": "7.3" }));
    eventually("it recovers", || !is_firing());
}
