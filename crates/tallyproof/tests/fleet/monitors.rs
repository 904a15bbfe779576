use std::thread;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_api::client::Client;
use tallyproof_ledger::{Change, Ledger, Table};
use tallyproof_querier::config::QuerierConfig;

use crate::rig::{QUESTION, Rig, eventually};

const ANALYST: &[&str] = &["--role", "analyst"];

fn set(client: &Client, name: &str) -> u16 {
    let body = json!({ "where": "false", "every_s": 86_400 });
    client.put(&format!("/v1/monitors/{name}"), &body).unwrap().status
}

#[test]
fn only_its_owner_or_an_admin_changes_a_monitor() {
    let rig = Rig::start(3, 0, 0);
    let [ann, bob] = ["ann", "bob"].map(|name| rig.client_for(name, ANALYST));
    let delete = |client: &Client| client.delete("/v1/monitors/m").unwrap().status;
    let owner = || rig.get("/v1/monitors/m")["owner"].take();

    assert_eq!(
        [set(&ann, "m"), set(&ann, "m"), set(&bob, "m"), delete(&bob)],
        [200, 200, 403, 403]
    );
    assert_eq!(owner(), "ann");
    let gift = ann.put("/v1/monitors/m", &json!({ "where": "false", "owner": "bob" }));
    assert_eq!(gift.unwrap().status, 403);

    // Taking a name first gives an analyst no hold on the monitor that an admin sets under it.
    assert_eq!([set(&rig.client, "m"), set(&ann, "m"), delete(&ann)], [200, 403, 403]);
    assert_eq!(owner(), "admin");

    assert!(rig.refusal(&["monitor", "set", "m", "false", "--owner", "bbo"]).contains("`owner`"));
    rig.run(&["monitor", "set", "m", "false", "--owner", "bob"]);
    assert!(rig.run(&["monitor", "show", "m"]).contains("It belongs to bob."));
    assert_eq!([delete(&ann), delete(&bob)], [403, 204]);
}

#[test]
fn analysts_cannot_use_up_the_monitors_even_by_racing() {
    let rig = Rig::start(3, 0, 0);
    let ann = rig.client_for("ann", ANALYST);
    let fill = |name: &str, client: &Client| {
        (0..).take_while(|n| set(client, &format!("{name}-{n}")) == 200).count()
    };
    assert_eq!(set(&ann, "first"), 200);
    thread::scope(|scope| {
        for racer in 0..16 {
            let ann = &ann;
            scope.spawn(move || fill(&format!("racer-{racer}"), ann));
        }
    });
    assert_eq!(rig.get("/v1/monitors")["monitors"].as_array().unwrap().len(), 20);
    assert_eq!(set(&ann, "first"), 200, "replacing a monitor takes no new place");

    // That leaves 180 of the 3,000 places. None of these conflicts with another.
    thread::scope(|scope| {
        for racer in 0..20 {
            let client = &rig.client;
            let is_set = move |n| set(client, &format!("bulk-{racer}-{n}")) == 200;
            scope.spawn(move || assert!((0..140).all(is_set)));
        }
    });
    let others = ["b", "c", "d", "e", "f", "g", "h", "i"];
    let made = others.map(|name| fill(name, &rig.client_for(name, ANALYST)));
    assert_eq!(made, [20, 20, 20, 20, 20, 20, 10, 0]);
    assert_eq!(fill("admin", &rig.client), 50);
}

/// A fleet of ten, in which one silent host leaves answers verified, with a monitor that is firing.
fn outbreak() -> Rig {
    let rig = Rig::start(3, 3, 10);
    rig.run(&["settings", "--tolerated-offline", "0.12"]);
    eventually("the facts are read", || rig.ask(QUESTION).1["count"] == 2);
    rig.run(&["monitor", "set", "m", QUESTION, "--every", "1s"]);
    await_count(&rig, 2);
    // The second check can follow at once. A host that was killed in it, between its receipt and its
    // witness, would rightly make every later check `suspect`.
    eventually("the checks keep to their period", || history(&rig)["checks"][1].is_object());
    rig
}

fn patch(rig: &Rig, hosts: &[&str], patch: &str) {
    hosts.iter().for_each(|host| rig.set_facts(host, json!({ "patch": patch })));
}

/// Null while the queriers cannot say.
fn history(rig: &Rig) -> Value {
    let reply = rig.client.get("/v1/monitors/m/history?limit=1440");
    reply.and_then(|reply| reply.success()?.json()).unwrap_or_default()
}

fn await_count(rig: &Rig, count: u64) {
    eventually("the monitor has the count", || history(rig)["checks"][0]["count"] == count);
}

/// The alarms and recoveries so far, oldest first, after three more checks that were verified.
fn settled_events(rig: &Rig) -> Vec<String> {
    let list = |name| history(rig)[name].as_array().cloned().unwrap_or_default();
    let verified = || list("checks").iter().filter(|it| it["status"] == "verified").count();
    let mut before = 0;
    eventually("the history can be read", || {
        before = verified();
        before > 0
    });
    eventually("the monitor is checked", || verified() >= before + 3);
    let types = list("events").into_iter().rev().map(|it| it["type"].as_str().unwrap().to_owned());
    let others = ["changed", "suspect", "stopped", "resumed"];
    types.map(|it| it.replace("monitor.", "")).filter(|it| !others.contains(&&**it)).collect()
}

#[test]
fn an_unplugged_match_keeps_a_monitor_firing_through_failover_restart_and_rewording() {
    let mut rig = outbreak();
    // No event comes of this host, so no saved answer has it.
    patch(&rig, &["h2"], "7.2");
    await_count(&rig, 3);
    patch(&rig, &["h0", "h1"], "7.3");
    await_count(&rig, 1);
    rig.stop("h2", Signal::KILL);
    await_count(&rig, 0);

    let leader = rig.get("/v1/status")["leader"].as_str().unwrap().to_owned();
    rig.stop(&leader, Signal::KILL);
    assert_eq!(settled_events(&rig), ["firing"]);

    rig.launch(&leader);
    ["q1", "q2", "q3"].iter().for_each(|querier| _ = rig.stop(querier, Signal::KILL));
    ["q1", "q2", "q3"].iter().for_each(|querier| rig.launch(querier));
    assert_eq!(settled_events(&rig), ["firing"]);

    rig.run(&["monitor", "set", "m", "patch in ['7.2']", "--every", "1s"]);
    assert_eq!(settled_events(&rig), ["firing"]);
    assert_eq!(rig.get("/v1/monitors/m")["unconfirmed_hosts"], json!(["h2"]));

    recovers_once_excused_and_not_when_revoked(&rig, "h2");
}

fn recovers_once_excused_and_not_when_revoked(rig: &Rig, host: &str) {
    rig.run(&["host", "revoke", host]);
    assert_eq!(settled_events(rig), ["firing"]);
    assert_eq!(rig.get("/v1/monitors/m")["unconfirmed_hosts"], json!([host]));
    let export = rig.run(&["monitor", "export", "m"]);
    assert!(export.lines().any(|it| it.starts_with(host) && it.contains("revoked")), "{export}");
    rig.run(&["monitor", "excuse", "m", host]);
    eventually("it recovers", || settled_events(rig) == ["firing", "recovered"]);
}

#[test]
fn a_revoked_match_counts_towards_the_next_alarm_until_it_is_excused() {
    let rig = Rig::start(3, 1, 2);
    rig.run(&["monitor", "set", "m", "true", "--every", "1s", "--above", "5"]);
    await_count(&rig, 2);
    rig.run(&["host", "revoke", "h1"]);
    let unconfirmed = || rig.get("/v1/monitors/m")["unconfirmed_hosts"].take();
    eventually("it still counts", || unconfirmed() == json!(["h1"]));
    rig.run(&["monitor", "excuse", "m", "h1"]);
    eventually("it is excused", || unconfirmed() == json!([]));
}

/// Deletes the sets of hosts, which 0.1.0 did not keep, by joining the ledger in the place of q3.
fn forget_matches(rig: &mut Rig) {
    rig.stop("q3", Signal::TERM);
    let config = QuerierConfig::load(&rig.path("fleet/q3/querier.toml")).unwrap();
    let config = QuerierConfig { data_dir: rig.path("data/q3"), ..config };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let ledger = Ledger::open(tallyproof_querier::ledger_config(&config).unwrap());
    let ledger = runtime.block_on(ledger).unwrap();
    eventually("the matches are deleted", || {
        let tables = ["monitor-matches", "monitor-excused", "monitor-cleared"].map(Table::named);
        let change = tables.iter().fold(Change::new(), |change, &table| change.delete(table, "m"));
        runtime.block_on(ledger.change(change, Instant::now() + Duration::from_secs(2))).is_ok()
    });
    runtime.block_on(ledger.shutdown());
    drop((ledger, runtime));
    rig.launch_in_our_place("q3");
}

#[test]
fn a_monitor_that_fired_before_matches_were_kept_takes_them_from_its_alarm() {
    let mut rig = outbreak();
    patch(&rig, &["h1"], "7.3");
    rig.set_facts("h0", json!({}));
    await_count(&rig, 0);
    forget_matches(&mut rig);
    assert_eq!(settled_events(&rig), ["firing"]);
    assert_eq!(rig.get("/v1/monitors/m")["unconfirmed_hosts"], json!(["h0"]));
    recovers_once_excused_and_not_when_revoked(&rig, "h0");
}

#[test]
fn a_monitor_whose_alarm_lacks_some_of_its_matches_waits_to_hear_every_host() {
    let mut rig = outbreak();
    patch(&rig, &["h2"], "7.2");
    await_count(&rig, 3);
    patch(&rig, &["h0", "h1"], "7.3");
    rig.set_facts("h2", json!({}));
    await_count(&rig, 0);
    forget_matches(&mut rig);
    assert_eq!(settled_events(&rig), ["firing"]);
    let monitor = rig.get("/v1/monitors/m");
    assert_eq!(monitor["awaited_hosts"], json!(["h2"]), "{monitor}");
    rig.run(&["host", "revoke", "h2"]);
    eventually("it recovers", || settled_events(&rig) == ["firing", "recovered"]);
}

#[test]
fn an_alarm_of_an_earlier_release_excuses_only_the_hosts_that_were_away_when_it_fired() {
    let mut rig = Rig::start(3, 1, 0);
    rig.run(&["settings", "--check-in-s", "10"]);
    rig.add(&Vec::from_iter((0..10).map(|n| format!("h{n}"))));
    rig.await_hosts(0, 10);
    let await_away = |rig: &Rig, hosts| {
        eventually("the host is away", || rig.ask(QUESTION).1["away"] == hosts);
    };
    rig.stop("h8", Signal::KILL);
    await_away(&rig, 1);
    rig.run(&["monitor", "set", "m", QUESTION, "--every", "1s"]);
    await_count(&rig, 2);
    rig.stop("h9", Signal::KILL);
    await_away(&rig, 2);
    forget_matches(&mut rig);
    patch(&rig, &["h0", "h1"], "7.3");
    eventually("it is clearing", || rig.get("/v1/monitors/m")["state"] == "clearing");
    assert_eq!(rig.get("/v1/monitors/m")["awaited_hosts"], json!(["h9"]));
}

#[test]
fn a_match_that_took_anothers_place_before_matches_were_kept_is_not_forgotten() {
    let mut rig = outbreak();
    let every = |rig: &Rig, period| rig.run(&["monitor", "set", "m", QUESTION, "--every", period]);
    // The count should not rise, so no check is due while the two change places.
    every(&rig, "1d");
    for (host, version, count) in [("h0", "7.3", 1), ("h2", "7.2", 2)] {
        patch(&rig, &[host], version);
        eventually("the facts are read", || rig.ask(QUESTION).1["count"] == count);
    }
    every(&rig, "1s");
    settled_events(&rig);
    rig.set_facts("h2", json!({}));
    await_count(&rig, 1);
    patch(&rig, &["h1"], "7.3");
    await_count(&rig, 0);
    forget_matches(&mut rig);
    assert!(!settled_events(&rig).contains(&"recovered".into()));
}

#[test]
fn moving_a_match_that_has_not_said_no_is_no_recovery() {
    let mut rig = outbreak();
    patch(&rig, &["h1"], "7.3");
    rig.stop("h0", Signal::KILL);
    await_count(&rig, 0);
    rig.run(&["enrol", "agent", "--move", "--dir", "h0", "--host", "till", "--store", "s1"]);
    eventually("the move is in force", || rig.ask("true").1["unheard_hosts"] == json!(["till"]));
    assert_eq!(settled_events(&rig), ["firing"]);
    assert_eq!(rig.get("/v1/monitors/m")["unconfirmed_hosts"], json!(["till"]));
}

#[test]
fn a_no_is_taken_back_when_its_host_turns_out_to_have_a_clone() {
    let mut rig = outbreak();
    let awaits = |rig: &Rig, hosts| rig.get("/v1/monitors/m")["awaited_hosts"] == hosts;
    rig.set_facts("h2", json!({}));
    eventually("it fails", || history(&rig)["checks"][0]["at_most"] == 3);
    patch(&rig, &["h0", "h1"], "7.3");
    eventually("the others have said no", || awaits(&rig, json!(["h2"])));
    crate::clones::copy(&rig);
    patch(&rig, &["copy"], "7.2");
    rig.launch("copy");
    eventually("the clone is listed", || rig.run(&["host", "clones"]).contains("h0"));
    patch(&rig, &["h2"], "7.3");
    eventually("the cloned host is awaited", || awaits(&rig, json!(["h0"])));
    assert_eq!(rig.get("/v1/monitors/m")["state"], "clearing");
}

#[test]
fn a_monitor_calls_again_when_the_outbreak_has_doubled() {
    let rig = outbreak();
    patch(&rig, &["h2", "h3"], "7.2");
    await_count(&rig, 4);
    assert_eq!(settled_events(&rig), ["firing", "spread"]);
}

#[test]
fn a_monitor_whose_question_fails_says_so() {
    let rig = Rig::start(3, 1, 4);
    let monitor = |name: &str, question: &str| {
        rig.run(&["monitor", "set", name, question, "--every", "1d"]);
        let read = || rig.get(&format!("/v1/monitors/{name}"));
        eventually("it is checked", || read()["last_check"].is_object());
        read()
    };
    let in_scope = monitor("scoped", "store == 's1' && no_such_fact == 1");
    assert_eq!(in_scope["health"], "stopped", "{in_scope}");
    eventually("the facts are read", || rig.ask("patch != ''").1["count"] == 4);
    let half = monitor("half", "patch == '7.2' && no_such_fact == 1");
    assert!(half["warnings"][0].as_str().is_some_and(|it| it.contains("failed")), "{half}");
}

#[test]
fn a_monitor_calls_when_its_question_starts_to_fail_on_over_a_tenth_of_the_hosts() {
    let rig = Rig::start(3, 1, 6);
    eventually("the facts are read", || rig.ask("patch != ''").1["count"] == 6);
    rig.run(&["monitor", "set", "m", "patch == 'infected'", "--every", "1s"]);
    let read = || rig.get("/v1/monitors/m");
    let last_event = || rig.get("/v1/monitors/m/history")["events"][0].clone();
    eventually("it is healthy", || read()["last_check"]["status"] == "verified");

    rig.set_facts("h0", json!({}));
    eventually("it calls", || last_event()["type"] == "monitor.suspect");
    assert!(last_event()["data"]["text"].as_str().unwrap().contains("failed on 1 of 6"));
    assert_eq!([&read()["health"], &read()["last_check"]["status"]], ["suspect", "verified"]);
    patch(&rig, &["h0"], "7.2");
    eventually("it resumes", || last_event()["type"] == "monitor.resumed");
}

#[test]
fn a_firing_monitor_that_is_given_another_question_fires_for_that_one_too() {
    let rig = outbreak();
    patch(&rig, &["h5"], "infected");
    eventually("the fact is read", || rig.ask("patch == 'infected'").1["count"] == 1);
    rig.run(&["monitor", "set", "m", "patch == 'infected'", "--every", "1s"]);
    await_count(&rig, 1);
    assert_eq!(settled_events(&rig), ["firing", "firing"]);
}

#[test]
fn a_monitor_that_no_host_could_match_says_so() {
    let rig = Rig::start(3, 1, 2);
    rig.run(&["monitor", "set", "m", "host == 'h0' && patch == 7.2", "--every", "1s"]);
    eventually("it is checked", || history(&rig)["checks"][0]["status"] == "verified");
    assert!(rig.run(&["monitor", "show", "m"]).contains("`7.2` is a number"));

    rig.run(&["enrol", "agent", "--move", "--dir", "h0", "--host", "till", "--store", "s0"]);
    // The host is unheard for a moment, which makes a monitor suspect too.
    eventually("it stays suspect", || {
        let monitor = rig.get("/v1/monitors/m");
        let reason = monitor["last_check"]["reason"].to_string();
        monitor["health"] == "suspect" && reason.contains("no enrolled host could match")
    });
}
