//! What a restore brings back yields to what has happened since.

use rustix::process::Signal;
use serde_json::json;
use tallyproof_api::notice::{Notifier, Power};
use tallyproof_ledger::{Change, Table};
use tallyproof_registry::{Edit, QuerierId};

use crate::recovery::await_whole;
use crate::regaining::{operator, pass_all_on, restore_whole};
use crate::restore::{ledger, restart_from_backup};
use crate::rig::{Rig, eventually, free_port};
use crate::rollbacks::await_unconfirmed;

#[test]
fn a_keepsake_that_comes_late_undoes_no_setting_that_was_chosen_meanwhile() {
    let mut rig = Rig::start(3, 1, 0);
    rig.enrol_all(&["h0".into()]);
    ledger(&rig, "backup");
    rig.run(&["settings", "--tolerated-offline", "0.01", "--tolerated-absent", "0.03"]);
    pass_all_on(&rig, &["r0"]);
    let check_in_s = rig.get("/v1/settings")["check_in_s"].take();
    rig.signal("r0", Signal::STOP);
    restart_from_backup(&mut rig);
    await_unconfirmed(&rig);
    rig.run(&["settings", "--tolerated-offline", "0.04"]);
    rig.run(&["store", "lan", "s0", "off"]);
    rig.signal("r0", Signal::CONT);
    await_whole(&rig);
    let settings = rig.get("/v1/settings");
    assert_eq!(
        json!([
            settings["tolerated_offline"],
            settings["tolerated_absent"],
            settings["check_in_s"]
        ]),
        json!([0.04, 0.04, check_in_s])
    );
    let again = rig.client.put("/v1/stores/s0/lan", &json!({ "lan": false })).unwrap();
    assert_eq!(again.status, 204, "the LAN had been turned on");
}

#[test]
fn an_alarm_that_a_restore_opens_again_fires_again_only_if_a_host_matches() {
    let mut rig = Rig::start(3, 1, 1);
    rig.set_facts("h0", json!({ "infected": true }));
    rig.run(&["monitor", "set", "m", "infected", "--every", "2s"]);
    let firings = |rig: &Rig| {
        let events = rig.get("/v1/monitors/m/history")["events"].take();
        events.as_array().unwrap().iter().filter(|it| it["type"] == "monitor.firing").count()
    };
    eventually("it fires", || firings(&rig) == 1);
    ledger(&rig, "backup");
    restore_whole(&mut rig);
    eventually("it fires again", || firings(&rig) > 1);
    for _ in 0..2 {
        let checked_at = || rig.get("/v1/monitors/m")["last_check"]["at"].take();
        let before = checked_at();
        eventually("it is checked", || checked_at() != before);
    }
    assert_eq!(firings(&rig), 2);

    rig.set_facts("h0", json!({ "infected": false }));
    let has_recovered = |rig: &Rig| rig.get("/v1/monitors/m")["state"] == "ok";
    eventually("it recovers", || has_recovered(&rig));
    restore_whole(&mut rig);
    eventually("it recovers again", || has_recovered(&rig));
    assert_eq!(firings(&rig), 1);
}

#[test]
fn a_relay_that_a_restore_gave_another_id_gets_back_in_after_a_rotation() {
    let mut rig = Rig::start(3, 1, 0);
    ledger(&rig, "backup");
    rig.enrol_all(&["r1".into()]);
    rig.add(&["r2".into()]);
    rig.await_placed("r2");
    rig.run(&["relay", "remove", "r1"]);
    rig.run(&["keys", "rotate"]);
    rig.stop("r2", Signal::TERM);
    restore_whole(&mut rig);
    eventually("the old key is retired", || rig.run(&["audit"]).contains("keys.retire"));
    assert_eq!(rig.relay("r2")["state"], "waiting");
    rig.launch("r2");
    rig.await_placed("r2");
}

#[test]
fn no_analyst_takes_a_lost_list_that_an_admins_monitor_reads() {
    let mut rig = Rig::start(3, 1, 0);
    let analyst = rig.client_for("ann", &["--role", "analyst"]);
    ledger(&rig, "backup");
    let list = json!({ "kind": "addresses", "entries": ["192.0.2.1"] });
    rig.client.put("/v1/lists/c2", &list).unwrap().success().unwrap();
    rig.run(&["monitor", "set", "m", "peer in lists.c2", "--every", "1d"]);
    pass_all_on(&rig, &["r0"]);
    restart_from_backup(&mut rig);
    await_unconfirmed(&rig);
    eventually("its token works", || analyst.get("/v1/monitors/m").unwrap().status == 200);
    assert_eq!(analyst.put("/v1/lists/c2", &list).unwrap().status, 403);
    assert_eq!(rig.client.put("/v1/lists/c2", &list).unwrap().status, 201);
}

#[test]
fn named_questions_that_were_too_large_to_keep_are_named_by_a_second_restore_too() {
    let mut rig = Rig::start(3, 1, 0);
    ledger(&rig, "backup");
    let question = json!({ "where": "true", "description": "d".repeat(15_000) });
    for n in 0..80 {
        rig.client.until_done(|it| it.put(&format!("/v1/questions/q{n}"), &question)).unwrap();
    }
    for _ in 0..2 {
        pass_all_on(&rig, &["r0"]);
        restart_from_backup(&mut rig);
        await_unconfirmed(&rig);
        assert_eq!(rig.get("/v1/restore").to_string().matches("named question").count(), 80);
    }
}

fn events_of(rig: &Rig, monitor: &str, kind: &str) -> usize {
    let events = rig.get(&format!("/v1/monitors/{monitor}/history"))["events"].take();
    events.as_array().unwrap().iter().filter(|it| it["type"] == kind).count()
}

#[test]
fn an_alarm_that_began_since_the_backup_recovers_once_its_host_says_no() {
    let mut rig = Rig::start(3, 1, 2);
    let monitors = ["earlier", "later"];
    rig.run(&["monitor", "set", "earlier", "patch == 'bad'", "--every", "2s"]);
    eventually("it is checked", || rig.get("/v1/monitors/earlier")["last_check"]["count"] == 0);
    ledger(&rig, "backup");
    rig.run(&["monitor", "set", "later", "patch == 'bad'", "--every", "2s"]);
    rig.set_facts("h0", json!({ "patch": "bad" }));
    eventually("both fire", || monitors.map(|it| events_of(&rig, it, "monitor.firing")) == [1, 1]);
    rig.stop("h0", Signal::TERM);
    restore_whole(&mut rig);
    for monitor in monitors {
        let awaited = || rig.get(&format!("/v1/monitors/{monitor}"))["awaited_hosts"].take();
        eventually("the host is awaited", || awaited() == json!(["h0"]));
        assert_eq!(events_of(&rig, monitor, "monitor.recovered"), 0);
    }

    rig.set_facts("h0", json!({ "patch": "good" }));
    rig.launch("h0");
    // The restore has lost the date of its last answer.
    eventually("its disk is doubted", || rig.run(&["host", "clones"]).contains("h0"));
    rig.run(&["host", "clones", "--dismiss", "h0"]);
    let count = |kind| monitors.map(|it| events_of(&rig, it, kind));
    eventually("both recover", || count("monitor.recovered") == [1, 1]);
    assert_eq!(count("monitor.firing"), [1, 1], "nobody may have heard of the alarm");
}

#[test]
fn a_monitor_that_got_an_unrelated_question_since_the_backup_forgets_the_old_ones_matches() {
    let mut rig = Rig::start(3, 1, 2);
    let monitor = |rig: &Rig| rig.get("/v1/monitors/m");
    rig.run(&["monitor", "set", "m", "patch == '7.2'", "--above", "5", "--every", "2s"]);
    eventually("both match", || monitor(&rig)["last_check"]["count"] == 2);
    rig.stop("h0", Signal::TERM);
    ledger(&rig, "backup");
    rig.run(&["monitor", "set", "m", "patch == 'bad'", "--every", "2s"]);
    restore_whole(&mut rig);
    eventually("it is checked", || monitor(&rig)["last_check"]["count"] == 0);
    assert_eq!(
        json!([monitor(&rig)["state"], monitor(&rig)["unconfirmed_hosts"]]),
        json!(["ok", []])
    );
}

#[test]
fn a_hunt_that_a_restore_wound_back_names_its_lost_match_and_is_never_clean() {
    let mut rig = Rig::start(3, 1, 3);
    let hunt = |rig: &Rig, name: &str| rig.get(&format!("/v1/hunts/{name}"));
    let await_closing = |rig: &Rig, name: &str| {
        eventually("it closes", || hunt(rig, name)["state"] == "closed");
        let hunt = hunt(rig, name);
        json!([hunt["matched"], hunt["unsure"], hunt["warnings"].to_string().contains("restore")])
    };
    let start = |rig: &Rig, name: &str, question: &str| {
        rig.run(&["hunt", "start", name, question, "--settle", "1s"]);
    };
    start(&rig, "earlier", "patch == 'bad'");
    assert_eq!(await_closing(&rig, "earlier"), json!([0, 0, false]));
    rig.stop("h0", Signal::TERM);
    start(&rig, "incident", "patch == 'bad'");
    eventually("the others say no", || hunt(&rig, "incident")["not_matched"] == 2);
    ledger(&rig, "backup");
    rig.set_facts("h0", json!({ "patch": "bad" }));
    rig.launch("h0");
    assert_eq!(await_closing(&rig, "incident"), json!([1, 0, false]));
    rig.set_facts("h0", json!({ "patch": "good" }));
    eventually("the match has hidden", || rig.ask("patch == 'good'").1["count"] == 1);

    restore_whole(&mut rig);
    assert_eq!(await_closing(&rig, "incident"), json!([0, 3, true]));
    assert!(hunt(&rig, "incident")["warnings"].to_string().contains("did: h0."));
    start(&rig, "later", "patch == 'bad'");
    for name in ["earlier", "later"] {
        assert_eq!(await_closing(&rig, name), json!([0, 0, false]), "{name}");
    }
}

#[test]
fn a_late_keepsake_moves_a_querier_unless_somebody_has_chosen_even_the_backups_address() {
    let mut rig = Rig::start(3, 1, 0);
    let addresses = |rig: &Rig| {
        let queriers = rig.get("/v1/fleet")["registry"]["queriers"].take();
        [1, 2].map(|at| queriers[at]["address"].as_str().unwrap().to_owned())
    };
    let ([_, old], lan) = (addresses(&rig), rig.get("/v1/settings")["lan"].take());
    ledger(&rig, "backup");
    let new = ["127.0.0.8", "127.0.0.9"].map(|ip| format!("{ip}:{}", free_port()));
    rig.run(&["querier", "move", "q2", &new[0]]);
    rig.run(&["querier", "move", "q3", &new[1]]);
    let set_lan = |rig: &Rig, lan: bool| {
        rig.client.until_done(|it| it.put("/v1/settings", &json!({ "lan": lan }))).unwrap();
    };
    set_lan(&rig, lan != true);
    pass_all_on(&rig, &["r0"]);
    rig.signal("r0", Signal::STOP);
    restart_from_backup(&mut rig);
    await_unconfirmed(&rig);
    rig.run(&["querier", "move", "q3", &old]);
    set_lan(&rig, lan == true);
    rig.signal("r0", Signal::CONT);
    await_whole(&rig);
    eventually("one has moved", || addresses(&rig) == [&*new[0], &*old]);
    assert_eq!(rig.get("/v1/settings")["lan"], lan);
}

fn querier_address(rig: &Rig, at: usize) -> String {
    rig.get("/v1/fleet")["registry"]["queriers"][at]["address"].as_str().unwrap().into()
}

#[test]
fn a_queriers_move_comes_back_unless_it_runs_at_the_backups_address_again() {
    let mut rig = Rig::start(3, 1, 1);
    ledger(&rig, "backup");
    let old = [1, 2].map(|at| querier_address(&rig, at));
    let new = ["127.0.0.8", "127.0.0.9"].map(|ip| format!("{ip}:{}", free_port()));
    let listen_on = |rig: &Rig, querier: &str, address: &str| {
        let path = rig.path(&format!("fleet/{querier}/querier.toml"));
        let mut config: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
        let before = config.insert("listen_udp".into(), address.into()).unwrap();
        std::fs::write(path, config.to_string()).unwrap();
        before.as_str().unwrap().to_owned()
    };
    let [before, _] = [("q2", 1), ("q3", 2)].map(|(querier, at)| {
        rig.stop(querier, Signal::TERM);
        let before = listen_on(&rig, querier, &new[at - 1]);
        rig.launch(querier);
        rig.await_ready(at);
        rig.run(&["querier", "move", querier, &new[at - 1]]);
        before
    });
    listen_on(&rig, "q2", &before);
    restore_whole(&mut rig);
    eventually("one has moved", || querier_address(&rig, 2) == new[1]);
    assert_eq!(querier_address(&rig, 1), old[0]);
    (0..3).for_each(|querier| rig.await_hosts(querier, 1));
}

#[test]
fn a_choice_of_the_backups_address_outranks_a_late_keepsake_and_an_edit_that_is_waiting() {
    let mut rig = Rig::start(3, 3, 0);
    let (relay, querier) = (rig.relay("r2")["address"].take(), querier_address(&rig, 2));
    ledger(&rig, "backup");
    rig.stop("r2", Signal::KILL);
    rig.run(&["enrol", "relay", "r2", &format!("localhost:{}", free_port()), "--dir", "r2"]);
    pass_all_on(&rig, &["r0", "r1"]);
    ["r0", "r1"].iter().for_each(|it| rig.signal(it, Signal::STOP));
    restart_from_backup(&mut rig);
    await_unconfirmed(&rig);
    rig.run(&["enrol", "relay", "r2", relay.as_str().unwrap(), "--dir", "r2"]);
    rig.run(&["querier", "move", "q3", &querier]);
    // As if the recovery had planned it just before that choice.
    let edit = Edit::MoveQuerier(QuerierId(2), "127.0.0.9:9".parse().unwrap());
    let row =
        json!({ "edit": edit, "by": "operator:ledger", "action": "querier.move", "subject": "q3" });
    let waiting = Change::new().put(Table::named("pending-edits"), "regained/0", row.to_string());
    let (operator, runtime) = operator(&rig);
    runtime.block_on(operator.change(waiting)).unwrap();
    ["r0", "r1"].iter().for_each(|it| rig.signal(it, Signal::CONT));
    await_whole(&rig);
    pass_all_on(&rig, &["r0"]);
    assert_eq!((rig.relay("r2")["address"].take(), querier_address(&rig, 2)), (relay, querier));
    assert!(!rig.relay("r2").to_string().contains("localhost"), "its DNS name is back");
}

#[test]
fn a_restore_finishes_though_hunts_had_more_first_matches_than_a_keepsake_holds() {
    let mut rig = Rig::start(3, 1, 0);
    ledger(&rig, "backup");
    let names = (0..4100).fold(Change::new(), |all, n| {
        all.put(Table::named("hunt-first-matches"), &format!("{}/{n}", n / 20), "\"h0\"")
    });
    let (operator, runtime) = operator(&rig);
    runtime.block_on(operator.change(names)).unwrap();
    restore_whole(&mut rig);
}

#[test]
fn a_monitor_that_was_made_again_since_the_backup_takes_over_no_alarm() {
    let mut rig = Rig::start(3, 1, 1);
    rig.run(&["monitor", "set", "m", "patch == '7.2'", "--every", "2s"]);
    eventually("it fires", || events_of(&rig, "m", "monitor.firing") == 1);
    rig.stop("h0", Signal::TERM);
    ledger(&rig, "backup");
    rig.client.delete("/v1/monitors/m").unwrap().success().unwrap();
    rig.run(&["monitor", "set", "m", "patch == 'bad'", "--every", "2s"]);
    restore_whole(&mut rig);
    assert_eq!(rig.get("/v1/monitors/m")["state"], "ok");
}

#[test]
fn what_comes_back_is_in_the_audit_log_once() {
    let mut rig = Rig::start(3, 1, 0);
    rig.run(&["token", "create", "fired", "--role", "reader"]);
    rig.run(&["monitor", "set", "m", "false", "--every", "1d"]);
    ledger(&rig, "backup");
    rig.run(&["token", "rotate", "fired"]);
    rig.run(&["token", "revoke", "fired"]);
    rig.run(&["token", "create", "hired", "--role", "reader"]);
    rig.run(&["sensitive", "mark", "pin"]);
    rig.client.delete("/v1/monitors/m").unwrap().success().unwrap();
    restore_whole(&mut rig);
    let log = rig.run(&["audit"]);
    for words in [
        ["token.create", "fired"],
        ["token.rotate", "fired"],
        ["token.revoke", "fired"],
        ["token.create", "hired"],
        ["fact.mark", "pin"],
        ["monitor.delete", "m"],
    ] {
        let lines = log.lines().filter(|line| words.iter().all(|it| line.contains(it)));
        assert_eq!(lines.count(), 1, "{words:?} in {log}");
    }
}

/// Makes a backup in which h1, which is off, is excused from h0's alarm.
fn back_up_an_excuse() -> Rig {
    let mut rig = Rig::start(3, 1, 2);
    rig.stop("h1", Signal::TERM);
    rig.set_facts("h0", json!({ "patch": "bad" }));
    rig.run(&["monitor", "set", "m", "patch == 'bad'", "--every", "2s"]);
    eventually("it fires", || events_of(&rig, "m", "monitor.firing") == 1);
    rig.run(&["monitor", "excuse", "m", "h1"]);
    ledger(&rig, "backup");
    rig
}

/// A restore ends every notice, and no alarm ends while answers are suspect. So `h1`'s is given again.
fn restore_with_h1_off(rig: &mut Rig) {
    restore_whole(rig);
    let agent = rig.identity("h1/credentials.json").credentials.agent;
    let notifier = Notifier::new(agent, rig.key("h1/agent.key"));
    notifier.set(Power::Off);
    eventually("it is switched off", || {
        notifier.send(&rig.client, 0).ok();
        rig.get("/v1/hosts/h1")["state"] == "switched_off"
    });
}

#[test]
fn an_excuse_that_has_ended_since_the_backup_ends_no_alarm() {
    for is_a_later_alarm in [true, false] {
        let mut rig = back_up_an_excuse();
        let monitor = |rig: &Rig| rig.get("/v1/monitors/m");
        rig.launch("h1");
        rig.await_hosts(0, 2);
        if is_a_later_alarm {
            rig.set_facts("h0", json!({ "patch": "good" }));
            eventually("it recovers", || monitor(&rig)["state"] == "ok");
        }
        rig.set_facts("h1", json!({ "patch": "bad" }));
        let matches = if is_a_later_alarm { 1 } else { 2 };
        eventually("h1 matches", || monitor(&rig)["last_check"]["count"] == matches);
        let since = monitor(&rig)["firing_since"].take();
        rig.stop("h1", Signal::TERM);
        rig.set_facts("h0", json!({ "patch": "good" }));

        restore_with_h1_off(&mut rig);
        let recoveries = || events_of(&rig, "m", "monitor.recovered");
        eventually("h1 is awaited", || {
            assert_eq!(recoveries(), 0, "a later alarm: {is_a_later_alarm}");
            monitor(&rig)["awaited_hosts"] == json!(["h1"])
        });
        assert_eq!(monitor(&rig)["firing_since"], since);
        rig.run(&["monitor", "excuse", "m", "h1"]);
        eventually("a new excuse ends it", || recoveries() == 1);
    }
}

#[test]
fn an_alarm_that_fires_before_the_keepsakes_are_back_is_still_the_one_that_was_open() {
    let mut rig = Rig::start(3, 4, 2);
    rig.run(&["monitor", "set", "m", "patch == 'bad'", "--every", "2s"]);
    eventually("it is checked", || rig.get("/v1/monitors/m")["last_check"]["count"] == 0);
    ledger(&rig, "backup");
    rig.set_facts("h0", json!({ "patch": "bad" }));
    eventually("it fires", || events_of(&rig, "m", "monitor.firing") == 1);
    let since = rig.get("/v1/monitors/m")["firing_since"].take();
    pass_all_on(&rig, &["r0", "r1", "r2", "r3"]);

    // The monitor is checked while the restore waits for this keeper.
    rig.stop("r3", Signal::KILL);
    restart_from_backup(&mut rig);
    await_whole(&rig);
    (0..3).for_each(|querier| rig.await_ready(querier));
    // A new alarm would excuse the hosts that were away at the backup.
    eventually("it has its date", || rig.get("/v1/monitors/m")["firing_since"] == since);
}

#[test]
fn a_host_that_was_excused_before_a_restore_is_awaited_until_it_is_excused_again() {
    let mut rig = back_up_an_excuse();
    restore_with_h1_off(&mut rig);
    rig.set_facts("h0", json!({ "patch": "good" }));
    eventually("h1 is awaited", || rig.get("/v1/monitors/m")["awaited_hosts"] == json!(["h1"]));
    assert_eq!(events_of(&rig, "m", "monitor.recovered"), 0);
    rig.run(&["monitor", "excuse", "m", "h1"]);
    eventually("it recovers", || events_of(&rig, "m", "monitor.recovered") == 1);
}

#[test]
fn a_store_that_was_moved_to_relays_that_enrolled_since_the_backup_is_on_those() {
    let mut rig = Rig::start(3, 6, 0);
    rig.enrol_all(&["h0".into()]);
    ledger(&rig, "backup");
    let chosen = ["r6", "r7", "r8"];
    rig.add(&chosen.map(String::from));
    rig.run(&["store", "move", "s0", "--to", &chosen.join(",")]);
    restore_whole(&mut rig);
    let mut relays: Vec<String> =
        serde_json::from_value(rig.get("/v1/stores")["stores"][0]["relays"].take()).unwrap();
    relays.sort();
    assert_eq!(relays, chosen);
}

#[test]
fn publishing_a_lost_list_again_finishes_a_restore_though_the_backup_has_the_same_entries() {
    let mut rig = Rig::start(3, 1, 0);
    let publish = |rig: &Rig, entry: &str| {
        let list = json!({ "kind": "text", "entries": [entry] });
        rig.client.until_done(|it| it.put("/v1/lists/feed", &list)).unwrap();
    };
    publish(&rig, "right");
    ledger(&rig, "backup");
    ["wrong", "right"].iter().for_each(|entry| publish(&rig, entry));
    pass_all_on(&rig, &["r0"]);
    restart_from_backup(&mut rig);
    eventually("it is named", || await_unconfirmed(&rig) == json!(["a change to the list feed"]));
    publish(&rig, "right");
    await_whole(&rig);
}
