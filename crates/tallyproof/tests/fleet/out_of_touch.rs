//! Queriers whose own copy of the ledger is not the truth.

use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_api::client::Progress;
use tallyproof_sketch::ANY_NUMBER;

use crate::rig::{Rig, eventually};

fn ask_at(rig: &Rig, querier: usize, expression: &str) -> Value {
    rig.client.ask_at(querier, expression, None).unwrap().json().unwrap()
}

#[test]
fn a_querier_that_missed_an_enrolment_saves_no_answer_without_that_host() {
    let mut rig = Rig::start(3, 3, 2);
    rig.signal("q3", Signal::STOP);
    rig.add(&["h2".into()]);
    eventually("the others count it", || ask_at(&rig, 0, "true")["count"] == 3);

    ["q1", "q2"].iter().for_each(|querier| rig.signal(querier, Signal::STOP));
    rig.say_others_are_down("q3");
    rig.signal("q3", Signal::CONT);
    // Once it has given up on the leader, it sweeps for itself.
    let mut alone = Value::Null;
    eventually("it counts", || {
        alone = ask_at(&rig, 2, "true");
        alone["count"].is_u64()
    });
    assert!(alone["doubts"].as_array().unwrap().contains(&json!("no_majority")), "{alone}");
    assert!(alone["status"] != "verified" && alone["interval"][1] == ANY_NUMBER, "{alone}");

    let answer = thread::scope(|scope| {
        let asking = scope.spawn(|| ask_at(&rig, 2, "true"));
        thread::sleep(Duration::from_secs(1));
        ["q1", "q2"].iter().for_each(|querier| rig.signal(querier, Signal::CONT));
        asking.join().unwrap()
    });
    assert!(answer["saved"] != true || answer["registered"] == 3, "{answer}");
    rig.await_hosts(2, 3);
}

#[test]
fn hosts_that_opened_while_there_was_no_majority_do_not_pass_for_switched_off() {
    let mut rig = Rig::start(3, 3, 4);
    let closed = ["h2", "h3"];
    assert!(closed.iter().all(|host| rig.stop(host, Signal::TERM)));
    eventually("they are off", || ask_at(&rig, 2, "true")["switched_off"] == 2);
    ["q1", "q2"].iter().for_each(|querier| _ = rig.stop(querier, Signal::KILL));
    rig.say_others_are_down("q3");
    closed.iter().for_each(|host| rig.launch(host));
    eventually("they are heard", || ask_at(&rig, 2, "true")["count"] == 4);

    // From here on nothing shows that they are running.
    closed.iter().for_each(|host| rig.signal(host, Signal::STOP));
    let assert_unheard = |answer: Value| {
        let found = [&answer["switched_off"], &answer["unheard_hosts"]];
        assert_eq!(json!(found), json!([0, closed]), "{answer}");
    };
    let answer_where = |rig: &Rig, holds: fn(&Value) -> bool| {
        let mut answer = Value::Null;
        eventually("it answers", || {
            answer = ask_at(rig, 2, "true");
            holds(&answer)
        });
        answer
    };
    assert_unheard(answer_where(&rig, |it| it["count"] == 2));
    ["q1", "q2"].iter().for_each(|querier| rig.launch(querier));
    assert_unheard(answer_where(&rig, |it| it["count"] == 2 && it["saved"] == true));
    eventually("the ledger has ended their leases", || {
        rig.get("/v1/hosts?state=switched_off")["hosts"] == json!([])
    });
}

#[test]
fn a_querier_that_is_out_of_touch_verifies_nothing_and_rules_no_match_out() {
    let mut rig = Rig::start(3, 3, 3);
    ["q1", "q2"].iter().for_each(|querier| _ = rig.stop(querier, Signal::KILL));
    rig.say_others_are_down("q3");
    let hearing_all = |expression| {
        let mut asked = (0, Value::Null);
        eventually("it hears every host", || {
            asked = rig.ask(expression);
            let missing = [&asked.1["unheard_count"], &asked.1["failed_count"]];
            asked.1["doubts"][0] == "no_majority" && missing == [0, 0] && asked.0 != 3
        });
        json!([asked.0, asked.1["count"], asked.1["interval"]])
    };
    assert_eq!(hearing_all("patch == '9'"), json!([4, 0, [0, ANY_NUMBER]]));
    // It may have enrolled at the others.
    assert_eq!(hearing_all("host == 'h3'"), json!([4, 0, [0, ANY_NUMBER]]));
    assert_eq!(hearing_all("patch == '7.2'"), json!([4, 2, [2, ANY_NUMBER]]));
}

/// The alert rules take the least that any querier reports, so one old 0 would silence them.
#[test]
fn a_querier_that_is_out_of_touch_has_no_gauges_of_who_is_missing() {
    let mut rig = Rig::start(3, 3, 1);
    let gauges = |rig: &Rig| {
        let metrics = String::from_utf8(rig.client.get_at(2, "/metrics").unwrap().body).unwrap();
        ["cut_off_stores", "silent_stores", "down_relays", "cut_off_hosts", "switched_off_hosts"]
            .map(|name| metrics.contains(&format!("tallyproof_{name} ")))
    };
    eventually("it has them", || gauges(&rig) == [true; 5]);
    ["q1", "q2"].iter().for_each(|querier| _ = rig.stop(querier, Signal::KILL));
    eventually("it has none", || gauges(&rig) == [false; 5]);
}

#[test]
fn a_querier_that_may_have_missed_that_a_fact_is_searchable_sends_its_asker_to_another() {
    let rig = Rig::start(3, 0, 0);
    let analyst = rig.client_for("ann", &["--role", "analyst"]);
    rig.run(&["sensitive", "mark", "pin"]);
    let status = || analyst.ask_at(2, "pin == 7", None).unwrap().status;
    eventually("it knows of the mark", || status() == 403);
    ["q1", "q2"].iter().for_each(|querier| rig.signal(querier, Signal::STOP));
    rig.say_others_are_down("q3");
    assert_eq!(status(), 503);
    assert_eq!(analyst.watching(drop).ask_at(2, "pin == 7", None).unwrap().status, 503);
}

#[test]
fn progress_shows_no_host_until_a_majority_has_confirmed_the_token_but_is_not_silent() {
    let rig = Rig::start(3, 3, 2);
    rig.await_hosts(2, 2);
    ["q1", "q2"].iter().for_each(|querier| rig.signal(querier, Signal::STOP));
    let (note, noted) = mpsc::channel();
    let watching = rig.client.watching(move |it| note.send(it).unwrap());
    assert_eq!(watching.ask_at(2, "true", None).unwrap().status, 503);
    let mut seen = Vec::from_iter(noted.try_iter());
    seen.dedup();
    assert_eq!(seen, [Progress { heard: 0, matched: 0, pending: 2 }]);
}

#[test]
fn progress_shows_no_host_to_an_asker_that_lost_its_right_while_the_querier_was_frozen() {
    let rig = Rig::start(3, 3, 2);
    rig.await_hosts(2, 2);
    let cases = [("ann", ["token", "revoke", "ann"]), ("bob", ["sensitive", "mark", "patch"])];
    for (name, change) in cases {
        let (note, noted) = mpsc::channel();
        let client = rig.client_for(name, &["--role", "analyst"]);
        let watching = client.watching(move |it| note.send(it).unwrap());
        let status = || watching.ask_at(2, "patch == '7.2'", None).map_or(0, |it| it.status);
        eventually("it is answered", || status() == 200);
        noted.try_iter().for_each(drop);
        // The sweep waits for this host, so there is time for progress.
        ["q3", "h1"].iter().for_each(|it| rig.signal(it, Signal::STOP));
        rig.run(&change);
        thread::scope(|scope| {
            let asking = scope.spawn(status);
            thread::sleep(Duration::from_millis(300));
            rig.signal("q3", Signal::CONT);
            assert_ne!(asking.join().unwrap(), 200);
        });
        assert!(noted.try_iter().all(|it| it.heard == 0), "{name} was shown a host");
        rig.signal("h1", Signal::CONT);
    }
}
