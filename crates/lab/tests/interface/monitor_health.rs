//! A monitor that could miss an outbreak says so, whatever restarts.

use serde_json::json;

use crate::late::slow_down;
use crate::monitors::{
    Receiver, SECRET, await_check, await_checks, get, infect, kill_leader_and_sweeper, put, strike,
};
use crate::rig::{Rig, eventually, list, text};

#[test]
fn a_question_that_fails_on_the_few_hosts_that_could_match_is_never_ok() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    let shown = |wording: &str| {
        put(&rig, "m", json!({ "where": wording, "every_s": 1 }));
        await_checks(&rig, "m", 3);
        get(&rig, "/v1/monitors")["monitors"][0].take()
    };
    let mistyped = shown("n < 2 && n.startsWith('1')");
    assert!(mistyped["warnings"].to_string().contains("fails on 2 hosts"), "{mistyped}");
    let unreached = shown("n < 0 && evn");
    assert!(unreached["warnings"].to_string().contains("Did you mean `even`"), "{unreached}");
    let misspelt = shown("n < 2 && evn");
    assert!(misspelt["warnings"].to_string().contains("Did you mean `even`"), "{misspelt}");
    assert!(misspelt["warnings"].to_string().contains("fails on 2 hosts"), "{misspelt}");

    strike(&rig, "facts", 0..2, json!({ "n": 0, "evn": true }));
    eventually("the hosts have shown that they have the fact", || {
        let monitor = get(&rig, "/v1/monitors/m");
        monitor["health"] == "verified" && monitor["warnings"] == json!([])
    });
}

#[test]
fn a_late_match_fires_a_rare_monitor_although_the_leader_that_asked_has_died() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    infect(&rig, 1);
    slow_down(&rig, &[0]);
    put(&rig, "m", json!({ "where": "infected", "every_s": 604_800 }));
    await_check(&rig, "count", 0);
    kill_leader_and_sweeper(&rig);
    eventually("it fires", || get(&rig, "/v1/monitors/m")["state"] == "firing");
}

#[test]
fn a_webhook_hears_of_an_outage_and_of_its_end_from_queriers_that_have_restarted() {
    let (rig, receiver) = (Rig::with_inventory(&["--loss", "0"]), Receiver::start(Some(200)));
    let body = json!({ "where": "n < 0", "every_s": 1, "webhook": receiver.url, "secret": SECRET });
    put(&rig, "m", body);
    await_checks(&rig, "m", 3);
    let all = ["q1", "q2", "q3", "q4", "q5"];
    for (started, word) in [(&all[..2], "stopped"), (&all[..], "resumed")] {
        rig.fault(&[&["kill"], &all[..]].concat());
        rig.fault(&[&["start"], started].concat());
        eventually(word, || receiver.events(SECRET).last().is_some_and(|it| it == word));
    }
}

#[test]
fn an_event_for_a_late_match_has_the_count_of_the_answer_that_it_links() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    infect(&rig, 1);
    slow_down(&rig, &[0]);
    put(&rig, "m", json!({ "where": "infected", "every_s": 1, "above": 1 }));
    await_check(&rig, "count", 0);
    infect(&rig, 2);
    eventually("it fires", || get(&rig, "/v1/monitors/m")["state"] == "firing");
    for event in list(&get(&rig, "/v1/monitors/m/history")["events"]) {
        let answer = get(&rig, &format!("/v1/queries/{}", text(&event["data"]["answer_id"])));
        assert_eq!(event["data"]["count"], answer["count"]);
    }
}

#[test]
fn a_new_webhook_hears_that_a_monitor_is_firing_although_a_spread_was_pending() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    let [old, new] = [(); 2].map(|()| Receiver::start(Some(200)));
    let set = |to: &Receiver| {
        put(
            &rig,
            "m",
            json!({ "where": "infected", "every_s": 1, "webhook": to.url, "secret": SECRET }),
        )
    };
    infect(&rig, 1);
    set(&old);
    await_check(&rig, "count", 1);
    eventually("it has called", || get(&rig, "/v1/monitors/m")["pending_calls"] == 0);
    old.reply_with(500);
    infect(&rig, 2);
    await_check(&rig, "count", 2);
    set(&new);
    eventually("it is told", || new.events(SECRET).contains(&"firing".into()));
}

#[test]
fn a_webhook_hears_that_an_outage_is_over_although_the_querier_that_told_it_has_lost_its_disk() {
    let (rig, receiver) = (Rig::with_inventory(&["--loss", "0"]), Receiver::start(Some(200)));
    put(
        &rig,
        "m",
        json!({ "where": "n < 0", "every_s": 1, "webhook": receiver.url, "secret": SECRET }),
    );
    await_checks(&rig, "m", 3);
    rig.fault(&["kill", "q2", "q3", "q4", "q5"]);
    let has_heard = |word| receiver.calls(SECRET).iter().any(|(id, _)| id.ends_with(word));
    eventually("it hears of the outage", || has_heard("_stopped"));
    rig.fault(&["kill", "q1"]);
    std::fs::remove_dir_all(rig.dir.path().join("data/q1")).unwrap();
    rig.fault(&["start", "q1", "q2", "q3", "q4", "q5"]);
    eventually("they are back", || rig.client().get("/readyz").is_ok_and(|it| it.status == 200));
    await_checks(&rig, "m", 15);
    assert!(has_heard("_resumed"), "its last word is `stopped`");
}

#[test]
fn heartbeats_carry_the_state_under_any_leader_and_fire_nothing_again() {
    let (rig, receiver) = (Rig::with_inventory(&["--loss", "0"]), Receiver::start(Some(200)));
    let mut body = json!({ "where": "n < 5", "every_s": 1, "heartbeat_s": 1, "secret": SECRET });
    assert_eq!(rig.client().put("/v1/monitors/m", &body).unwrap().status, 400, "it has no webhook");
    body["webhook"] = json!(receiver.url);
    put(&rig, "m", body);
    let beats = || {
        let is_beat = |call: &serde_json::Value| {
            json!([call["type"], call["data"]["state"], call["data"]["health"]])
                == json!(["monitor.heartbeat", "firing", "verified"])
        };
        receiver.calls(SECRET).iter().filter(|it| is_beat(&it.1)).count()
    };
    eventually("the state is repeated", || beats() >= 2);
    eventually("no call waits", || get(&rig, "/v1/monitors/m")["pending_calls"] == 0);
    kill_leader_and_sweeper(&rig);
    let before = beats();
    eventually("the next leader repeats it", || beats() >= before + 3);
    assert_eq!(receiver.events(SECRET).iter().filter(|it| *it == "firing").count(), 1);
    assert!(!get(&rig, "/v1/monitors/m/history").to_string().contains("monitor.heartbeat"));
}
