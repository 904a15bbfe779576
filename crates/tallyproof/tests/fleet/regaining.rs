//! What people changed since the backup is back after a restore, or is named as lost.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_api::client::ClientConfig;
use tallyproof_api::restore::NOT_KEPT;
use tallyproof_ledger::{Change, Operator, Table};
use tallyproof_querier::config::QuerierConfig;
use tallyproof_registry::{AgentId, Edit};
use tokio::runtime::Runtime;

use crate::recovery::{await_keepsakes, await_whole};
use crate::restore::{QUERIERS, ledger, restart_from_backup};
use crate::rig::{QUESTION, Rig, eventually};
use crate::rollbacks::await_unconfirmed;

/// Makes a version of the registry, so that a keepsake which has that has every earlier change.
pub fn pass_all_on(rig: &Rig, relays: &[&str]) {
    let check_in_s = rig.get("/v1/settings")["check_in_s"].as_u64().unwrap() ^ 2;
    rig.run(&["settings", "--check-in-s", &check_in_s.to_string()]);
    await_keepsakes(rig, relays);
}

pub fn restore_whole(rig: &mut Rig) {
    pass_all_on(rig, &["r0"]);
    restart_from_backup(rig);
    await_whole(rig);
    (0..QUERIERS.len()).for_each(|querier| rig.await_ready(querier));
}

pub fn operator(rig: &Rig) -> (Operator, Runtime) {
    let config = QuerierConfig::load(&rig.path("fleet/q1/querier.toml")).unwrap();
    let config = tallyproof_querier::ledger_config(&config).unwrap();
    (Operator::new(config.peers, config.tls), Runtime::new().unwrap())
}

fn rename(rig: &Rig, from: &str, to: &str) {
    fs::rename(rig.path(from), rig.path(to)).unwrap();
}

#[test]
fn a_longer_retention_is_back_before_any_answer_expires() {
    let mut rig = Rig::start(3, 1, 1);
    let (operator, runtime) = operator(&rig);
    let keep_for = |period| runtime.block_on(operator.set_retention(period)).unwrap();
    // The command line takes no period this short.
    let period = std::time::Duration::from_secs(20);
    keep_for(Some(period));
    let path = format!("/v1/queries/{}", rig.ask("true").1["id"].as_str().unwrap());
    ledger(&rig, "backup");
    keep_for(None);
    std::thread::sleep(period);
    let answer = rig.get(&path);
    restore_whole(&mut rig);
    assert_eq!(runtime.block_on(operator.retention()).unwrap(), None);
    assert_eq!(rig.get(&path), answer);
}

#[test]
fn any_querier_and_the_operator_say_that_a_change_is_not_kept_only_if_no_relay_has_it() {
    let mut rig = Rig::start(3, 1, 0);
    rig.stop("r0", Signal::TERM);
    let mut config: toml::Table =
        fs::read_to_string(rig.path("r0/relay.toml")).unwrap().parse().unwrap();
    config["queriers"].as_array_mut().unwrap().truncate(1);
    fs::write(rig.path("r0/relay.toml"), config.to_string()).unwrap();
    rig.launch("r0");
    let mut at_q3 = ClientConfig::load(&rig.path("fleet/client.toml")).unwrap();
    at_q3.url.drain(..2);
    at_q3.save(&rig.path("fleet/q3.toml")).unwrap();
    let warns = |args: &[&str]| {
        let output = rig.command(args).env("TALLYPROOF_CONFIG", "fleet/q3.toml").output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap().contains(NOT_KEPT)
    };
    let mut days = 1..;
    let mut warnings = || {
        let period = format!("{}d", days.next().unwrap());
        [
            warns(&["ledger", "retention", &period, "--config", "fleet/q1/querier.toml"]),
            warns(&["token", "create", &format!("t{period}"), "--role", "reader"]),
        ]
    };
    eventually("neither warns", || warnings() == [false, false]);
    rig.signal("r0", Signal::STOP);
    assert_eq!(warnings(), [true, true]);
}

#[test]
fn a_relay_that_was_removed_since_the_backup_and_still_runs_holds_up_no_restore() {
    let mut rig = Rig::start(3, 1, 0);
    ledger(&rig, "backup");
    rig.add(&["r1".into()]);
    rig.run(&["relay", "remove", "r0"]);
    eventually("it has discarded its keepsake", || !rig.path("r0/data/keepsake.json").exists());
    pass_all_on(&rig, &["r1"]);
    // The restore is to hear the removed one first.
    rig.signal("r1", Signal::STOP);
    restart_from_backup(&mut rig);
    await_unconfirmed(&rig);
    rig.signal("r1", Signal::CONT);
    await_whole(&rig);
}

#[test]
fn relays_are_back_in_the_zones_that_they_were_given_since_the_backup() {
    let mut rig = Rig::start(3, 2, 0);
    rig.run(&["relay", "zone", "r1", "--to", "south"]);
    ledger(&rig, "backup");
    rig.add(&["r2".into()]);
    rig.run(&["relay", "zone", "r0", "r2", "--to", "north"]);
    rig.run(&["relay", "zone", "r1", "--none"]);
    restore_whole(&mut rig);
    let zones = ["r0", "r1", "r2"].map(|relay| rig.relay(relay)["zone"].take());
    assert_eq!(json!(zones), json!(["north", null, "north"]));
}

#[test]
fn a_host_that_was_rebuilt_under_a_barred_name_is_a_member_after_the_next_restore() {
    let mut rig = Rig::start(3, 1, 0);
    rig.enrol_all(&["h0".into()]);
    ledger(&rig, "backup");
    restore_whole(&mut rig);
    rig.run(&["host", "revoke", "h0"]);
    rig.run(&["host", "revoke", "h0"]);
    rig.run(&["enrol", "agent", "--host", "h0", "--store", "s0", "--dir", "rebuilt"]);
    restore_whole(&mut rig);
    assert_eq!(rig.get("/v1/hosts/h0")["key"], rig.key("rebuilt/agent.key").public().0.to_string());
    assert_eq!(crate::restore::ask_back_in(&rig, "rebuilt", |_| {}).status, 200);
}

#[test]
fn hosts_that_were_off_at_the_backup_and_have_started_since_are_counted_without_a_check_in() {
    let mut rig = Rig::start(3, 1, 3);
    rig.run(&["settings", "--check-in-s", "3000"]);
    let hosts = ["h0", "h1"];
    hosts.iter().for_each(|host| _ = rig.stop(host, Signal::TERM));
    ledger(&rig, "backup");
    let check_in = |rig: &Rig, host| rig.get(&format!("/v1/hosts/{host}"))["checked_in_at"].take();
    for host in hosts {
        let before = check_in(&rig, host);
        rig.launch(host);
        eventually("it has checked in", || check_in(&rig, host) != before);
    }
    restore_whole(&mut rig);
    eventually("both are counted", || rig.ask(QUESTION).1["interval"] == json!([2, 2]));
}

#[test]
fn hosts_that_swapped_names_and_stores_since_the_backup_have_their_new_ones() {
    let mut rig = Rig::start(3, 1, 0);
    rig.enrol_all(&["h0".into(), "h1".into()]);
    ledger(&rig, "backup");
    for [dir, host, store] in [["h0", "spare", "s1"], ["h1", "h0", "s0"], ["h0", "h1", "s1"]] {
        rig.run(&["enrol", "agent", "--move", "--dir", dir, "--host", host, "--store", store]);
    }
    let entries = |rig: &Rig| {
        let entries = ["h0", "h1"].map(|host| rig.get(&format!("/v1/hosts/{host}")));
        entries.map(|it| json!([it["key"], it["store"], it["until"]]))
    };
    let before = entries(&rig);
    restore_whole(&mut rig);
    assert_eq!(entries(&rig), before);
}

#[test]
fn after_an_older_backup_and_then_a_newer_a_fact_that_was_closed_last_is_closed() {
    let mut rig = Rig::start(3, 1, 0);
    ledger(&rig, "backup");
    rename(&rig, "backup", "monday");
    for _ in 0..100 {
        rig.client
            .put("/v1/questions/filler", &json!({ "where": "true" }))
            .unwrap()
            .success()
            .unwrap();
    }
    rig.run(&["sensitive", "mark", "pin", "--searchable"]);
    ledger(&rig, "backup");
    rename(&rig, "backup", "tuesday");
    rig.run(&["sensitive", "mark", "pin"]);
    let marks = rig.get("/v1/sensitive-facts");
    for backup in ["monday", "tuesday"] {
        rename(&rig, backup, "backup");
        restore_whole(&mut rig);
    }
    assert_eq!(rig.get("/v1/sensitive-facts"), marks);
}

#[test]
fn a_store_stays_off_the_relays_that_it_was_moved_from_and_keeps_its_holiday() {
    let mut rig = Rig::start(3, 6, 0);
    rig.enrol_all(&["h0".into()]);
    ledger(&rig, "backup");
    fs::write(rig.path("stores.csv"), "store,subnets,hosts\ns0,10.0.18.0/24,2\n").unwrap();
    rig.run(&["store", "move", "s0"]);
    rig.run(&["store", "import", "stores.csv"]);
    rig.run(&["store", "holiday", "set", "stocktaking", "--all", "--for", "1d"]);
    let state = |rig: &Rig| {
        let list = rig.client.get("/v1/store-list").unwrap().body;
        (
            rig.get("/v1/stores")["stores"][0]["relays"].as_array().unwrap().clone(),
            list,
            // Its `looked_at` is the present quarter of an hour.
            ["holidays", "overdue"].map(|it| rig.get("/v1/holidays")[it].take()),
        )
    };
    let before = state(&rig);
    restore_whole(&mut rig);
    assert_eq!(state(&rig), before);
}

#[test]
fn a_later_relay_is_back_before_it_calls_and_a_removed_one_causes_no_rotation() {
    let mut rig = Rig::start(3, 1, 0);
    ledger(&rig, "backup");
    rig.enrol_all(&["r1".into(), "r2".into()]);
    rig.run(&["relay", "remove", "r1"]);
    let keys = rig.get("/v1/keys");
    restore_whole(&mut rig);
    assert_eq!(rig.relay("r2")["name"], "r2");
    assert_eq!(rig.get("/v1/keys"), keys);
}

#[test]
fn a_later_list_is_named_as_lost_and_monitors_and_a_rotation_are_made_again() {
    let mut rig = Rig::start(3, 1, 1);
    let publish = |rig: &Rig, entry: &str| {
        let list = json!({ "kind": "text", "entries": [entry] });
        rig.client.put("/v1/lists/patches", &list).unwrap().success().unwrap();
    };
    let fleet_key = |rig: &Rig| -> Value { rig.get("/v1/keys")["fleet_key"].take() };
    publish(&rig, "7.1");
    rig.run(&["monitor", "set", "old", "false", "--every", "1h"]);
    ledger(&rig, "backup");
    let retired = fleet_key(&rig);
    publish(&rig, "7.2");
    rig.run(&["monitor", "delete", "old"]);
    rig.run(&["monitor", "set", "new", "false", "--every", "1h"]);
    rig.run(&["keys", "rotate"]);
    await_keepsakes(&rig, &["r0"]);
    restart_from_backup(&mut rig);

    assert_eq!(await_unconfirmed(&rig), json!(["a change to the list patches"]));
    assert!(rig.run(&["restore", "status"]).contains("the list patches"));
    assert_ne!(rig.ask("patch in lists.patches").1["status"], "verified");
    let monitor = |name| rig.client.get(&format!("/v1/monitors/{name}")).unwrap().status;
    assert_eq!(["old", "new"].map(monitor), [404, 200]);
    publish(&rig, "7.2");
    await_whole(&rig);
    eventually("the retired key is out of force", || fleet_key(&rig) != retired);
}

#[test]
fn a_host_that_an_earlier_release_expired_since_the_backup_is_expired_and_not_revoked() {
    let mut rig = Rig::start(3, 1, 0);
    rig.enrol_all(&["h0".into()]);
    ledger(&rig, "backup");
    expire_as_of_old(&rig);
    restore_whole(&mut rig);
    eventually("it is expired again", || rig.get("/v1/hosts/h0")["state"] == "expired");
}

/// Ends the key of `h0`, as an expiry did up to release 0.2.0.
pub fn expire_as_of_old(rig: &Rig) {
    let edit = Edit::RemoveAgent(AgentId(0));
    let row = json!({ "edit": edit, "by": "admin", "action": "host.expire", "subject": "h0" });
    let (operator, runtime) = operator(rig);
    let expiry = Change::new().put(Table::named("pending-edits"), "host/h0", row.to_string());
    runtime.block_on(operator.change(expiry)).unwrap();
    eventually("it has expired", || rig.get("/v1/hosts/h0")["state"] == "expired");
}

#[test]
fn a_clone_and_a_host_that_was_turned_away_are_still_listed_after_a_restore() {
    let mut rig = Rig::start(3, 1, 0);
    rig.enrol_all(&["h0".into()]);
    ledger(&rig, "backup");
    rig.enrol_all(&["h1".into()]);
    let lost = crate::restore::lose_keepsakes(&rig);
    restart_from_backup(&mut rig);
    await_unconfirmed(&rig);
    drop(lost);
    assert_eq!(crate::restore::ask_back_in(&rig, "h1", |_| {}).status, 503);
    rig.run(&["restore", "confirm"]);
    let report = json!({ "run": 7, "sign": "other_hardware", "machine": "copy", "running": true });
    rig.client_as("h0").post("/v1/clones", &report).unwrap().success().unwrap();
    restore_whole(&mut rig);
    assert_eq!(rig.get("/v1/clones")["clones"][0]["machine"], "copy");
    assert_eq!(rig.get("/v1/restore")["turned_away"][0]["host"], "h1");
}

#[test]
fn a_late_keepsake_neither_undoes_a_deletion_nor_shortens_the_retention() {
    let mut rig = Rig::start(3, 1, 0);
    rig.run(&["monitor", "set", "m", "false", "--every", "1h"]);
    ledger(&rig, "backup");
    rig.run(&["monitor", "set", "m", "false", "--every", "2h"]);
    rig.run(&["ledger", "retention", "1h", "--config", "fleet/q1/querier.toml"]);
    pass_all_on(&rig, &["r0"]);
    rig.signal("r0", Signal::STOP);
    restart_from_backup(&mut rig);
    await_unconfirmed(&rig);
    rig.run(&["restore", "confirm"]);
    rig.run(&["monitor", "delete", "m"]);
    rig.signal("r0", Signal::CONT);
    assert!(await_unconfirmed(&rig).to_string().contains("retention"));
    assert_eq!(rig.client.get("/v1/monitors/m").unwrap().status, 404);
    let (operator, runtime) = operator(&rig);
    assert_eq!(runtime.block_on(operator.retention()).unwrap(), None);
}

#[test]
fn named_questions_that_are_too_large_to_keep_are_named_as_lost() {
    let mut rig = Rig::start(3, 1, 0);
    ledger(&rig, "backup");
    let question = json!({ "where": "true", "description": "x".repeat(16_000) });
    for number in 0..70 {
        rig.client.put(&format!("/v1/questions/q{number}"), &question).unwrap().success().unwrap();
    }
    pass_all_on(&rig, &["r0"]);
    restart_from_backup(&mut rig);
    assert!(await_unconfirmed(&rig).to_string().contains("the named question q69"));
}

#[test]
fn a_host_that_was_moved_back_stays_there_after_an_older_backup_and_then_a_newer() {
    let mut rig = Rig::start(3, 1, 0);
    rig.enrol_all(&["h0".into()]);
    for (day, store) in [("monday", "depot"), ("tuesday", "s0")] {
        ledger(&rig, "backup");
        rename(&rig, "backup", day);
        rig.run(&["enrol", "agent", "--move", "--dir", "h0", "--host", "h0", "--store", store]);
    }
    for day in ["monday", "tuesday"] {
        rename(&rig, day, "backup");
        restore_whole(&mut rig);
        assert_eq!(rig.get("/v1/hosts/h0")["store"], "s0", "{day}");
    }
}

#[test]
fn a_store_that_was_moved_twice_stays_there_after_an_older_backup_and_then_a_newer() {
    let mut rig = Rig::start(3, 9, 0);
    rig.enrol_all(&["h0".into()]);
    for day in ["monday", "tuesday"] {
        ledger(&rig, "backup");
        rename(&rig, "backup", day);
        rig.run(&["store", "move", "s0"]);
    }
    let relays = |rig: &Rig| -> std::collections::BTreeSet<String> {
        serde_json::from_value(rig.get("/v1/stores")["stores"][0]["relays"].take()).unwrap()
    };
    let before = relays(&rig);
    for day in ["monday", "tuesday"] {
        rename(&rig, day, "backup");
        restore_whole(&mut rig);
        assert_eq!(relays(&rig), before, "{day}");
    }
}
