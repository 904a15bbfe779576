//! A restore neither raises an alarm by what has changed since its backup, nor ends one that is open.

use std::fs;
use std::net::TcpListener;

use jiff::Timestamp;
use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_api::notice::{Notifier, Power};

use crate::recovery::await_whole;
use crate::regaining::{pass_all_on, restore_whole};
use crate::restore::{QUERIERS, ledger, restart_from_backup};
use crate::rig::{Rig, eventually};
use crate::rollbacks::{await_unconfirmed, roll_every_disk_back, snapshot_every_disk, unlock};

fn set(rig: &Rig, question: &str) {
    rig.run(&["monitor", "set", "m", question, "--every", "1s"]);
}

fn await_monitor(rig: &Rig, what: &str, holds: impl Fn(&Value) -> bool) -> Value {
    let mut monitor = Value::Null;
    eventually(what, || {
        monitor = rig.client.get("/v1/monitors/m").and_then(|it| it.json()).unwrap_or_default();
        holds(&monitor)
    });
    monitor
}

fn events(rig: &Rig, kind: &str) -> usize {
    let events = rig.get("/v1/monitors/m/history")["events"].take();
    events.as_array().unwrap().iter().filter(|it| it["type"] == kind).count()
}

#[test]
fn an_alarm_that_had_ended_is_not_raised_under_a_later_question() {
    let mut rig = Rig::start(3, 1, 2);
    rig.set_facts("h0", json!({ "patch": "old" }));
    set(&rig, "patch == 'old'");
    await_monitor(&rig, "it fires", |it| it["state"] == "firing");
    ledger(&rig, "backup");
    rig.set_facts("h0", json!({ "patch": "good" }));
    await_monitor(&rig, "it recovers", |it| it["state"] == "ok");
    set(&rig, "patch == 'bad'");
    rig.stop("h0", Signal::TERM);

    restore_whole(&mut rig);
    let monitor = await_monitor(&rig, "it is checked", |it| it["last_check"]["count"] == 0);
    assert_eq!(json!([monitor["state"], monitor["unconfirmed_hosts"]]), json!(["ok", []]));
    // A restore ends every notice, and no answer is sound without that of `h0`.
    let agent = rig.identity("h0/credentials.json").credentials.agent;
    let notifier = Notifier::new(agent, rig.key("h0/agent.key"));
    notifier.set(Power::Off);
    eventually("its end is told again", || {
        notifier.send(&rig.client, 0).ok();
        events(&rig, "monitor.recovered") == 1
    });
    assert_eq!(events(&rig, "monitor.firing"), 1);
}

#[test]
fn no_monitor_is_checked_by_the_backups_question_while_keepsakes_are_awaited() {
    let mut rig = Rig::start(3, 1, 1);
    set(&rig, "patch == 'old'");
    await_monitor(&rig, "it is checked", |it| it["last_check"]["count"] == 0);
    ledger(&rig, "backup");
    set(&rig, "patch == 'bad'");
    rig.set_facts("h0", json!({ "patch": "old" }));
    pass_all_on(&rig, &["r0"]);
    rig.signal("r0", Signal::STOP);
    restart_from_backup(&mut rig);
    let restored = Timestamp::now();
    await_unconfirmed(&rig);
    let waiting = await_monitor(&rig, "it can be read", |it| it["where"] == "patch == 'old'");
    let checked: Timestamp = serde_json::from_value(waiting["last_check"]["at"].clone()).unwrap();
    assert!(checked < restored, "it was checked by the backup's question");
    rig.signal("r0", Signal::CONT);
    await_whole(&rig);
    await_monitor(&rig, "it is checked", |it| it["last_check"]["count"] == 0);
    assert_eq!(events(&rig, "monitor.firing"), 0);
}

#[test]
// Known bug (misleading): journal/bugs/r4-rollback-fires-by-an-earlier-question.md
#[should_panic(expected = "it fired by the earlier question")]
fn no_monitor_fires_by_a_question_that_a_rollback_brought_back() {
    let mut rig = Rig::start(3, 1, 1);
    set(&rig, "patch == 'old'");
    pass_all_on(&rig, &["r0"]);
    snapshot_every_disk(&mut rig);
    await_whole(&rig);
    set(&rig, "patch == 'bad'");
    pass_all_on(&rig, &["r0"]);
    rig.set_facts("h0", json!({ "patch": "old" }));
    // The relay goes on carrying sweeps, and cannot show its keepsake.
    rig.stop("r0", Signal::TERM);
    let (path, silent) = (rig.path("r0/relay.toml"), TcpListener::bind("127.0.0.1:0").unwrap());
    let config = fs::read_to_string(&path).unwrap();
    let mut cut_off: toml::Table = config.parse().unwrap();
    cut_off["queriers"] = vec![format!("https://{}", silent.local_addr().unwrap())].into();
    fs::write(&path, cut_off.to_string()).unwrap();
    roll_every_disk_back(&mut rig);
    rig.launch("r0");
    (0..QUERIERS.len()).for_each(|querier| rig.await_ready(querier));
    unlock(&rig);
    await_monitor(&rig, "it is checked while locked", |it| it["last_check"]["count"] == 1);
    rig.stop("r0", Signal::KILL);
    fs::write(path, config).unwrap();
    rig.launch("r0");
    await_unconfirmed(&rig);
    await_monitor(&rig, "the later question is back", |it| it["where"] == "patch == 'bad'");
    assert_eq!(events(&rig, "monitor.firing"), 0, "it fired by the earlier question");
}

/// Returns the monitor once it has either recovered or found out whom to wait for.
fn restore_after_revoking_a_match(rig: &mut Rig, host: &str) -> Value {
    rig.set_facts(host, json!({ "patch": "bad" }));
    await_monitor(rig, "it fires", |it| it["state"] == "firing");
    rig.run(&["host", "revoke", host]);
    rig.stop(host, Signal::KILL);
    restore_whole(rig);
    await_monitor(rig, "its checks are sound", |it| {
        it["health"] == "verified" && it["state"] != "firing"
    })
}

fn backed_up_while_quiet(hosts: usize) -> Rig {
    let rig = Rig::start(3, 1, hosts);
    set(&rig, "patch == 'bad'");
    await_monitor(&rig, "it is checked", |it| it["last_check"]["count"] == 0);
    ledger(&rig, "backup");
    rig
}

#[test]
fn a_host_that_matched_and_was_revoked_since_the_backup_holds_its_alarm_until_it_is_excused() {
    let mut rig = backed_up_while_quiet(2);
    restore_after_revoking_a_match(&mut rig, "h1");
    await_monitor(&rig, "it alone is awaited", |it| {
        assert_ne!(it["state"], "ok");
        it["health"] == "verified" && it["awaited_hosts"] == json!(["h1"])
    });
    rig.run(&["monitor", "excuse", "m", "h1"]);
    await_monitor(&rig, "it recovers", |it| it["state"] == "ok");
}

#[test]
// Known bug (wrong answer): journal/bugs/r4-revoked-match-after-a-restore.md
#[should_panic(expected = "nothing waits for it")]
fn a_host_that_enrolled_matched_and_was_revoked_since_the_backup_holds_its_alarm() {
    let mut rig = backed_up_while_quiet(1);
    rig.add(&["h1".into()]);
    restore_after_revoking_a_match(&mut rig, "h1");
    let monitor = await_monitor(&rig, "it ends or waits for the host", |it| {
        it["state"] == "ok" || it["awaited_hosts"] == json!(["h1"])
    });
    assert_ne!(monitor["state"], "ok", "nothing waits for it");
}
