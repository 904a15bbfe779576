//! Access ends when it is revoked, with no second step.

use std::fs::{self, File};
use std::net::TcpListener;
use std::sync::mpsc;
use std::time::{Duration, Instant, SystemTime};

use jiff::Timestamp;
use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_api::client::Client;
use tallyproof_querier::config::QuerierConfig;

use crate::keys::{overhear, reads, under_load};
use crate::restore::{ledger, restore};
use crate::rig::{QUESTION, Rig, eventually};

const TRUST_S: u32 = 60;

/// The queriers gather revocations for a minute, which is most of what [`eventually`] allows.
fn gather() {
    std::thread::sleep(Duration::from_secs(45));
}

fn await_rotation(rig: &Rig) {
    eventually("a rotation has begun", || rig.get("/v1/audit").to_string().contains("keys.rotate"));
    eventually("it is over", || {
        let keys = rig.get("/v1/keys");
        keys["state"] == "settled" && keys["rotations"] == 1
    });
}

#[test]
fn revoked_hosts_stop_reading_by_themselves_and_no_answer_or_sleeping_host_is_lost() {
    let mut rig = Rig::start(5, 1, 6);
    let stolen = ["h2", "h3"].map(|it| rig.identity(&format!("{it}/credentials.json")));
    assert!(rig.stop("h4", Signal::TERM));
    assert!(rig.get("/v1/keys")["rotation_due"].is_null());
    rig.run(&["host", "revoke", "h2"]);
    rig.run(&["host", "revoke", "h3"]);
    assert!(rig.run(&["keys"]).contains("will begin a rotation"));
    let leader = rig.get("/v1/status")["leader"].as_str().unwrap().to_owned();
    rig.stop(&leader, Signal::KILL);
    rig.launch(&leader);
    gather();
    (0..5).for_each(|querier| rig.await_ready(querier));
    for answer in under_load(&rig, 2, || await_rotation(&rig)) {
        let found = ["status", "saved", "hosts", "unheard_count"].map(|field| &answer[field]);
        assert_eq!(json!(found), json!(["verified", true, ["h0", "h1"], 0]), "{answer}");
    }
    let keys = rig.get("/v1/keys");
    assert_eq!(json!([keys["revoked_with_secret"], keys["rotation_due"]]), json!([0, null]));
    let member = rig.identity("h0/data/identity.json");
    let sweep = overhear(&mut rig, |sweep| reads(&member, sweep));
    assert!(stolen.iter().all(|it| !reads(it, &sweep)));
    rig.launch("h4");
    rig.await_hosts(0, 4);

    rig.run(&["host", "revoke", "h5"]);
    let due: Timestamp =
        serde_json::from_value(rig.get("/v1/keys")["rotation_due"].take()).unwrap();
    let wait = due.duration_since(Timestamp::now());
    assert!(wait.as_mins() < 1, "one that is revoked just after a rotation reads on for {wait}");
}

#[test]
fn a_revoked_host_that_a_restore_forgot_is_shut_out_too_and_a_moved_one_causes_no_rotation() {
    let mut rig = Rig::start(3, 1, 1);
    rig.enrol_all(&["h2".into()]);
    rig.run(&["enrol", "agent", "--move", "--dir", "h2", "--host", "till", "--store", "s1"]);
    assert!(rig.get("/v1/keys")["rotation_due"].is_null());
    ledger(&rig, "backup");
    rig.enrol_all(&["h1".into()]);
    restore(&mut rig);
    rig.run(&["host", "revoke", "h1"]);
    gather();
    await_rotation(&rig);
    assert!(rig.get("/v1/keys")["rotation_due"].is_null());
}

fn shorten_trust(rig: &mut Rig) {
    let path = rig.path("fleet/q3/querier.toml");
    let config = QuerierConfig::load(&path).unwrap();
    QuerierConfig { trust_cut_off_s: TRUST_S, ..config }.save(&path).unwrap();
    rig.stop("q3", Signal::TERM);
    rig.launch("q3");
    rig.await_ready(2);
}

/// Cuts off the third querier until it has warned a webhook and stopped retrying. Returns the
/// webhook's later calls.
fn warn_and_fall_silent() -> (Rig, mpsc::Receiver<Instant>) {
    let mut rig = Rig::start(3, 1, 1);
    shorten_trust(&mut rig);
    // It accepts no call, so the querier would try again every 30 s.
    let (listener, (sender, calls)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let url = format!("http://{}/hook", listener.local_addr().unwrap());
    std::thread::spawn(move || listener.incoming().try_for_each(|_| sender.send(Instant::now())));
    rig.run(&["monitor", "set", "m", "true", "--above", "1", "--every", "1d", "--webhook", &url]);
    eventually("it has been checked", || {
        let monitor: Value = rig.client.get_at(2, "/v1/monitors/m").unwrap().json().unwrap();
        monitor["last_check"].is_object() && monitor["health"] == "verified"
    });

    ["q1", "q2"].iter().for_each(|querier| _ = rig.stop(querier, Signal::KILL));
    let (cut, trust) = (Instant::now(), Duration::from_secs(TRUST_S.into()));
    std::thread::sleep(trust + Duration::from_secs(40));
    let last = calls.try_iter().last().expect("the webhook was never warned");
    assert!((cut..cut + trust + Duration::from_secs(5)).contains(&last), "{:?}", last - cut);
    (rig, calls)
}

#[test]
fn a_querier_that_is_cut_off_warns_even_a_daily_monitors_webhook_and_then_calls_it_no_more() {
    let (mut rig, calls) = warn_and_fall_silent();
    ["q1", "q2"].iter().for_each(|querier| rig.launch(querier));
    eventually("it is told that the outage is over", || calls.try_recv().is_ok());
}

#[test]
fn a_querier_that_restarts_long_after_it_was_cut_off_warns_a_monitors_webhook_again() {
    let (mut rig, calls) = warn_and_fall_silent();
    rig.stop("q3", Signal::KILL);
    rig.launch("q3");
    eventually("it is warned again", || calls.try_recv().is_ok());
}

#[test]
fn a_querier_that_is_cut_off_serves_no_token_unless_told_that_the_others_are_down() {
    let rig = Rig::start(3, 1, 1);
    let fired = rig.client_for("fired", &["--role", "analyst"]);
    let mut saved = Value::Null;
    eventually("an answer is saved", || {
        saved = fired.ask_at(2, QUESTION, Some("key")).unwrap().json().unwrap();
        saved["saved"] == true
    });
    let answer = format!("/v1/queries/{}", saved["id"].as_str().unwrap());
    let status = |client: &Client, path: &str| client.get_at(2, path).unwrap().status;
    // The entry that calls an answer saved needs only two disks, so the third may not have it yet.
    eventually("the third knows that it is saved", || status(&rig.client, &answer) == 200);

    // For all that the third can tell, the others carry on and revoke the token.
    ["q1", "q2"].iter().for_each(|querier| rig.signal(querier, Signal::STOP));
    for path in [
        &answer,
        &format!("{answer}/evidence"),
        "/v1/queries",
        "/v1/hosts",
        "/v1/monitors",
        "/v1/streams/events",
    ] {
        assert_eq!(status(&fired, path), 503, "{path}");
    }
    for key in [None, Some("key")] {
        let reply = fired.ask_at(2, QUESTION, key).unwrap();
        assert_eq!(reply.status, 503);
        assert!(String::from_utf8_lossy(&reply.body).contains("others-are-down"));
    }
    assert_eq!(status(&rig.client, "/metrics"), 200);

    let word = rig.path("data/q3/others-are-down");
    let touch = |time| File::create(&word).unwrap().set_modified(time).unwrap();
    touch(SystemTime::now());
    eventually("it serves on the operator's word", || status(&fired, &answer) == 200);
    touch(SystemTime::now() - Duration::from_secs(3601));
    eventually("the word lapses", || status(&fired, &answer) == 503);

    ["q1", "q2"].iter().for_each(|querier| rig.signal(querier, Signal::CONT));
    eventually("it serves again", || status(&fired, &answer) == 200);
    eventually("the word is gone", || !fs::exists(&word).unwrap());
}

#[test]
fn a_machine_that_was_replaced_can_still_be_revoked() {
    let mut rig = Rig::start(3, 1, 1);
    let token =
        rig.run(&["token", "create", "image", "--role", "agent", "--reimage", "any-hardware"]);
    rig.stop("h0", Signal::TERM);
    let mut enrol =
        rig.command(&["enrol", "agent", "--host", "h0", "--store", "s0", "--dir", "spare"]);
    assert!(enrol.env("TALLYPROOF_TOKEN", token).output().unwrap().status.success());
    let status = || rig.client_as("h0").get("/v1/card").unwrap().status;
    eventually("it is told that it was replaced", || status() == 423);
    rig.run(&["host", "revoke", &rig.key("h0/agent.key").public().0.to_string()]);
    eventually("it is shut out", || status() == 401);
    assert!(rig.get("/v1/hosts/h0")["until"].is_null());
}

#[test]
fn a_querier_that_is_cut_off_soon_has_nothing_new_in_its_metrics() {
    let rig = Rig::start(3, 0, 0);
    let status = |path| rig.client.get_at(2, path).unwrap().status;
    rig.run(&["monitor", "set", "m", "true", "--every", "1s"]);
    eventually("it has the monitor", || status("/v1/monitors/m") == 200);
    ["q1", "q2"].iter().for_each(|querier| rig.signal(querier, Signal::KILL));
    let metrics = || String::from_utf8(rig.client.get_at(2, "/metrics").unwrap().body).unwrap();
    eventually("it has only what it knew before", || {
        let metrics = metrics();
        !metrics.contains("tallyproof_questions_in_flight")
            && metrics.contains("tallyproof_ready 0")
    });
    let first = metrics();
    assert!(first.contains("tallyproof_ready 0") && first.contains("tallyproof_monitor_firing{"));
    assert_eq!(status("/v1/hosts"), 503);
    assert_eq!(metrics(), first, "it may have been revoked");
}
