//! Agents whose directory was copied to another machine, as from a disk image.

use std::io::{self, ErrorKind, Read};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_agent::AgentConfig;
use tallyproof_api::clones::{CloneReport, Sign};
use tallyproof_api::notice::{LISTENING_LAPSES, Notifier, Power};
use tallyproof_registry::AgentId;

use crate::rig::{Rig, eventually};

/// Matches the copy alone.
const QUESTION: &str = r#"patch == "infected""#;
/// Enough that one unheard host does not by itself make an answer suspect.
const HOSTS: usize = 6;

pub fn configure(rig: &Rig, host: &str, change: impl FnOnce(&mut AgentConfig)) {
    let path = rig.path(host).join("agent.toml");
    let mut config = AgentConfig::load(&path).unwrap();
    change(&mut config);
    config.save(&path).unwrap();
}

/// Copies all of `h0` to `copy`, and infects that.
pub fn copy(rig: &Rig) {
    let cp = Command::new("cp").args(["-a", "h0", "copy"]).current_dir(rig.path("")).status();
    assert!(cp.unwrap().success());
    let config = fs::read_to_string(rig.path("copy/agent.toml")).unwrap();
    fs::write(rig.path("copy/agent.toml"), config.replace("/h0/", "/copy/")).unwrap();
    rig.set_facts("copy", json!({ "patch": "infected" }));
}

/// Puts a host on a machine whose one network card has this address.
pub fn install(rig: &Rig, host: &str, address: &str) {
    let root = rig.path(host).join("root");
    let card = root.join("sys/class/net/eth0");
    fs::create_dir_all(card.join("device")).unwrap();
    fs::write(card.join("addr_assign_type"), "0\n").unwrap();
    fs::write(card.join("address"), address).unwrap();
    configure(rig, host, |config| config.facts.root = root);
}

fn clones(rig: &Rig) -> Vec<Value> {
    let lines = rig.run(&["host", "clones", "--json"]);
    lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn await_clone(rig: &Rig) -> Value {
    eventually("the clone is listed", || clones(rig).len() == 1);
    clones(rig).remove(0)
}

fn enrol_copy<'a>(host: &'a str, flags: &[&'a str]) -> Vec<&'a str> {
    [&["enrol", "agent", "--dir", "copy", "--store", "s0", "--host", host], flags].concat()
}

/// Asks, and fails on a verified 0 or on evidence that does not verify.
fn assert_not_clean(rig: &Rig) -> Value {
    let (_, answer) = rig.ask(QUESTION);
    assert!(answer["status"] != "verified" || answer["count"] == 1, "{answer}");
    let id = answer["id"].as_str().unwrap();
    rig.run(&["evidence", id, "--output", "evidence.json", "--fleet", "fleet.json"]);
    rig.run(&["verify", "evidence.json", "--fleet", "fleet.json"]);
    answer
}

fn await_cure(rig: &Rig) {
    rig.await_hosts(0, HOSTS + 1);
    eventually("no clone is listed", || clones(rig).is_empty());
    // The leader doubts a host for some seconds after its clone last asked to start.
    eventually("the copy's match is verified, with no warning", || {
        let (code, answer) = rig.ask(QUESTION);
        (code, &answer["hosts"], &answer["warnings"]) == (0, &json!(["till"]), &json!([]))
    });
    assert_eq!(rig.ask(r#"patch == "7.2""#).1["hosts"], json!(["h0", "h1"]));
}

/// Waits until the queriers have had the first request of an agent that has just been launched.
fn await_first_request(rig: &Rig, host: &str) {
    eventually("it has asked to start", || {
        let log = fs::read_to_string(rig.path(&format!("{host}.log"))).unwrap();
        log.contains("waiting for a sweep") || log.contains("this is a clone")
    });
}

#[test]
fn an_exact_copy_is_never_clean_and_is_counted_once_it_has_its_own_identity() {
    let mut rig = Rig::start(3, 3, HOSTS);
    copy(&rig);
    rig.launch("copy");
    await_first_request(&rig, "copy");
    eventually("the clone is listed", || {
        let answer = assert_not_clean(&rig);
        assert!(answer["warnings"].to_string().contains("clones of h0"), "{answer}");
        assert_eq!(
            [&answer["unheard_hosts"], &answer["interval"]],
            [&json!(["h0"]), &json!([0, 1])]
        );
        !clones(&rig).is_empty()
    });
    let clone = await_clone(&rig);
    assert_eq!([&clone["host"], &clone["sign"]], ["h0", "heard_elsewhere"]);
    assert!(rig.run(&["audit"]).contains("host.clone"));
    let metrics = String::from_utf8(rig.client.get("/metrics").unwrap().body).unwrap();
    assert!(metrics.contains("tallyproof_cloned_hosts 1"));
    // The original's matches still count, and questions about other hosts are not touched.
    assert_eq!(rig.ask(r#"patch == "7.2""#).1["hosts"], json!(["h0", "h1"]));
    assert_eq!(rig.ask(&format!(r#"store == "s1" && {QUESTION}"#)).0, 0);

    let names = ["q1", "q2", "q3"];
    names.iter().for_each(|name| _ = rig.stop(name, Signal::KILL));
    names.iter().for_each(|name| rig.launch(name));
    rig.await_hosts(0, HOSTS);
    assert_not_clean(&rig);

    assert!(rig.refusal(&enrol_copy("till", &[])).contains("--new-identity"));
    assert!(rig.refusal(&enrol_copy("h0", &["--new-identity"])).contains("another key"));
    assert_eq!(rig.key("copy/agent.key").public(), rig.key("h0/agent.key").public());
    rig.run(&enrol_copy("till", &["--new-identity"]));
    await_cure(&rig);
}

#[test]
fn a_copy_that_is_enrolled_while_it_waits_to_start_takes_its_new_identity() {
    let mut rig = Rig::start(3, 3, HOSTS);
    copy(&rig);
    rig.launch("copy");
    await_first_request(&rig, "copy");
    rig.signal("copy", Signal::STOP);
    rig.run(&enrol_copy("till", &["--new-identity"]));
    rig.signal("copy", Signal::CONT);
    await_cure(&rig);
}

#[test]
fn of_two_copies_that_start_together_one_answers_and_the_other_takes_over_when_that_stops() {
    let mut rig = Rig::start(3, 3, HOSTS);
    rig.stop("h0", Signal::TERM);
    copy(&rig);
    ["h0", "copy"].iter().for_each(|host| rig.launch(host));
    await_clone(&rig);
    assert_not_clean(&rig);

    // Whichever of the two was answering, this is all that the operator does.
    rig.run(&enrol_copy("till", &["--new-identity"]));
    rig.stop("copy", Signal::TERM);
    rig.launch("copy");
    await_cure(&rig);
}

#[test]
fn a_copy_that_starts_while_the_original_is_frozen_is_found_when_that_checks_in() {
    let mut rig = Rig::start(3, 3, HOSTS);
    copy(&rig);
    rig.signal("h0", Signal::STOP);
    rig.launch("copy");
    eventually("the copy answers", || rig.ask(QUESTION).1["count"] == 1);
    rig.signal("h0", Signal::CONT);
    eventually("the clone is listed", || rig.ask("true").0 < 5 && !clones(&rig).is_empty());
    assert_not_clean(&rig);
}

#[test]
fn an_original_that_wakes_beside_its_copy_is_found_without_waiting_for_a_timer() {
    let mut rig = Rig::start(3, 3, 0);
    rig.run(&["settings", "--check-in-s", "3600"]);
    rig.add(&Vec::from_iter((0..HOSTS).map(|n| format!("h{n}"))));
    rig.await_hosts(0, HOSTS);
    eventually("it has checked in", || rig.get("/v1/hosts/h0")["checked_in_at"].is_string());
    copy(&rig);
    rig.set_facts("copy", json!({ "patch": "7.2" }));
    rig.set_facts("h0", json!({ "patch": "infected" }));
    rig.signal("h0", Signal::STOP);
    rig.launch("copy");
    eventually("the copy answers", || rig.ask("host == 'h0' && patch == '7.2'").1["count"] == 1);
    rig.signal("h0", Signal::CONT);
    let mut clean = 0;
    eventually("the clone is listed", || {
        let (code, answer) = rig.ask(QUESTION);
        clean += usize::from(code == 0 && answer["count"] == 0);
        !clones(&rig).is_empty()
    });
    // The first question can be answered before the original has had time to call.
    assert!(clean <= 1, "{clean} answers were a verified 0");
    assert_not_clean(&rig);
}

#[test]
fn a_copy_on_other_hardware_never_answers_as_the_original_even_if_that_is_off() {
    let mut rig = Rig::start(3, 3, HOSTS);
    rig.stop("h0", Signal::TERM);
    fs::remove_file(rig.path("h0/data/machine.json")).unwrap();
    install(&rig, "h0", "02:00:00:00:00:01");
    rig.launch("h0");
    rig.await_hosts(0, HOSTS);
    rig.stop("h0", Signal::TERM);
    copy(&rig);
    install(&rig, "copy", "02:00:00:00:00:02");
    rig.launch("copy");
    let clone = await_clone(&rig);
    assert_eq!(clone["sign"], "other_hardware");
    assert!(clone["machine"].as_str().unwrap().ends_with("02:00:00:00:00:02"));
    assert_eq!(assert_not_clean(&rig)["count"], 0);
    assert!(rig.refusal(&enrol_copy("h0", &[])).contains("other hardware"));

    // An unplugged clone can be dismissed, by an admin alone.
    rig.stop("copy", Signal::KILL);
    let analyst = rig.client_with(&rig.run(&["token", "create", "ann", "--role", "analyst"]));
    assert_eq!(analyst.delete("/v1/clones/h0").unwrap().status, 403);
    assert_eq!(rig.run(&["host", "clones", "--dismiss", "h0"]), "");
    assert_eq!(rig.ask(QUESTION).0, 0);

    // It turns out to be the original's disk, in a new till.
    rig.launch("copy");
    await_clone(&rig);
    rig.run(&enrol_copy("h0", &["--move"]));
    eventually("it answers", || rig.ask(QUESTION).1["hosts"] == json!(["h0"]));
    assert!(clones(&rig).is_empty());
}

/// Copies `h0`, which goes on running, to other hardware.
pub fn copy_to_other_hardware(rig: &mut Rig) {
    rig.stop("h0", Signal::TERM);
    fs::remove_file(rig.path("h0/data/machine.json")).unwrap();
    install(rig, "h0", "02:00:00:00:00:01");
    rig.launch("h0");
    eventually("it knows its hardware", || rig.path("h0/data/machine.json").exists());
    rig.await_hosts(0, HOSTS);
    rig.signal("h0", Signal::STOP);
    copy(rig);
    rig.signal("h0", Signal::CONT);
    install(rig, "copy", "02:00:00:00:00:02");
}

/// The copy can reach only this many of its relays.
fn leave_the_copy_relays(rig: &Rig, relays: usize) {
    let mut identity = rig.identity("copy/credentials.json");
    let lost = &mut identity.credentials.store_config.relays[relays..];
    lost.iter_mut().for_each(|it| it.address.set_port(9));
    identity.credentials.store_config.direct.clear();
    configure(rig, "copy", |it| _ = fs::remove_file(it.data_dir.join("identity.json")));
    fs::write(rig.path("copy/credentials.json"), serde_json::to_vec(&identity).unwrap()).unwrap();
}

fn is_open(mut call: &TcpStream) -> bool {
    call.set_nonblocking(true).unwrap();
    call.read_to_end(&mut Vec::new()).is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
}

/// A URL that leaves a call unanswered. Only while that caller waits do others reach `querier`.
fn stalling_the_first_call(querier: &str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    let querier = querier.trim_start_matches("https://").to_owned();
    thread::spawn(move || {
        let mut stalled = None;
        for call in listener.incoming().flatten() {
            if !stalled.as_ref().is_some_and(is_open) {
                stalled = Some(call);
            } else if let Ok(onward) = TcpStream::connect(&querier) {
                let back = (onward.try_clone().unwrap(), call.try_clone().unwrap());
                for (mut from, mut to) in [(call, onward), back] {
                    thread::spawn(move || io::copy(&mut from, &mut to));
                }
            }
        }
    });
    url
}

#[test]
fn a_clone_reports_to_the_next_querier_while_the_first_keeps_it_waiting() {
    let mut rig = Rig::start(3, 3, HOSTS);
    copy_to_other_hardware(&mut rig);
    configure(&rig, "copy", |it| it.queriers = vec![stalling_the_first_call(&it.queriers[0]); 3]);
    rig.launch("copy");
    assert_eq!(await_clone(&rig)["sign"], "other_hardware");
    assert_not_clean(&rig);
}

#[test]
fn the_match_of_an_exact_copy_is_not_missed_while_the_queriers_keep_it_waiting() {
    let mut rig = Rig::start(3, 3, HOSTS);
    copy(&rig);
    let silent = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let urls = silent.iter().map(|it| format!("https://{}", it.local_addr().unwrap()));
    configure(&rig, "copy", |it| it.queriers = urls.collect());
    rig.launch("copy");
    eventually("the original fails the question", || rig.ask(QUESTION).1["failed_count"] == 1);
    let log = fs::read_to_string(rig.path("copy.log")).unwrap();
    assert!(!log.contains("answering host"), "it was found only once it had given up waiting");
    assert!(!is_missed_within(&rig, 15), "the copy's match is missed");
}

#[test]
fn a_report_that_arrives_after_its_withdrawal_is_ignored() {
    let rig = Rig::start(3, 1, 1);
    let client = rig.client_as("h0");
    for running in [false, true] {
        let report =
            CloneReport { run: 7, sign: Sign::OtherHardware, machine: "m".into(), running };
        eventually("it is taken", || {
            client.post("/v1/clones", &report).is_ok_and(|it| it.status == 200)
        });
    }
    let answer = answer_where(&rig, 0, |it| it["saved"] == true);
    assert!(clones(&rig).is_empty());
    assert!(!warns_of_the_clone(&answer), "a clone that has gone keeps its host in doubt");
}

#[test]
fn a_querier_that_missed_a_clones_report_does_not_rule_its_match_out() {
    let mut rig = Rig::start(3, 3, HOSTS);
    copy_to_other_hardware(&mut rig);
    rig.signal("q3", Signal::STOP);
    configure(&rig, "copy", |it| it.queriers.truncate(2));
    leave_the_copy_relays(&rig, 0);
    rig.launch("copy");
    eventually("the majority has noted the clone", || {
        let list = rig.client.get_at(0, "/v1/clones").and_then(|it| it.json::<Value>());
        list.is_ok_and(|it| it["clones"][0]["host"] == "h0")
    });
    ["q1", "q2"].iter().for_each(|querier| _ = rig.stop(querier, Signal::KILL));
    rig.say_others_are_down("q3");
    rig.signal("q3", Signal::CONT);
    let answer = answer_where(&rig, 2, |it| it["complement"] == HOSTS || warns_of_the_clone(it));
    assert!(answer["status"] != "verified" && answer["interval"][1] != 0, "{answer}");
}

#[test]
fn a_clones_report_that_could_not_be_saved_keeps_its_host_in_doubt_after_the_outage() {
    let mut rig = Rig::start(3, 3, HOSTS);
    ["q1", "q2"].iter().for_each(|querier| _ = rig.stop(querier, Signal::KILL));
    rig.say_others_are_down("q3");
    // By then it has stopped leading, so the report is not in its log either.
    answer_where(&rig, 2, |it| it["warnings"].to_string().contains("out of touch"));
    let report =
        CloneReport { run: 7, sign: Sign::OtherHardware, machine: "m".into(), running: true };
    let clone = rig.client_as("h0");
    assert_eq!(clone.post("/v1/clones", &report).unwrap().status, 503);
    let answer = answer_where(&rig, 2, |it| it["complement"] == HOSTS || warns_of_the_clone(it));
    assert!(warns_of_the_clone(&answer), "{answer}");

    // The next leader never hears from it. In a large fleet, its next try can be a minute later.
    assert_eq!(clone.post("/v1/clones", &report).unwrap().status, 503);
    ["q1", "q2"].iter().for_each(|querier| rig.launch(querier));
    let answer = answer_where(&rig, 0, |it| it["saved"] == true && warns_of_the_clone(it));
    assert_eq!(answer["status"], "suspect", "{answer}");
}

/// With a pause that doubled each time, these would take over four minutes.
#[test]
fn a_clone_whose_report_has_never_been_taken_keeps_trying_without_long_pauses() {
    let mut rig = Rig::start(3, 3, HOSTS);
    copy_to_other_hardware(&mut rig);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    configure(&rig, "copy", |it| it.queriers = vec![url]);
    rig.launch("copy");
    let mut calls = 0;
    eventually("it has tried nine times, with at most two calls each", || {
        calls += usize::from(listener.accept().is_ok());
        calls == 17
    });
}

fn answer_where(rig: &Rig, querier: usize, holds: impl Fn(&Value) -> bool) -> Value {
    let mut answer = Value::Null;
    eventually("it gives such an answer", || {
        let reply = rig.client.ask_at(querier, QUESTION, None);
        answer = reply.and_then(|it| it.json()).unwrap_or_default();
        holds(&answer)
    });
    answer
}

fn warns_of_the_clone(answer: &Value) -> bool {
    answer["warnings"].to_string().contains("clones of h0")
}

#[test]
fn the_match_of_a_copy_on_other_hardware_that_reaches_no_querier_is_not_missed() {
    let mut rig = Rig::start(3, 3, HOSTS);
    copy_to_other_hardware(&mut rig);
    configure(&rig, "copy", |it| it.queriers = vec!["https://127.0.0.1:9".into()]);
    rig.launch("copy");
    eventually("the copy has tried to report", || {
        fs::read_to_string(rig.path("copy.log")).unwrap().contains("cannot report this clone")
    });
    // The protocol's tests, whose clock no load can upset, hold the three greetings to a second.
    let began = Instant::now();
    eventually("they have met, or have had the time to", || {
        rig.ask(QUESTION).1["failed_count"] == 1 || began.elapsed() > Duration::from_secs(3)
    });
    assert!(!is_missed_within(&rig, 60), "the copy's match is missed");
}

#[test]
fn a_host_that_has_met_its_copy_does_not_say_no_after_a_restart() {
    let mut rig = Rig::start(3, 3, HOSTS);
    copy_to_other_hardware(&mut rig);
    configure(&rig, "copy", |it| it.queriers = vec!["https://127.0.0.1:9".into()]);
    rig.launch("copy");
    eventually("the original fails the question", || rig.ask(QUESTION).1["failed_count"] == 1);
    rig.stop("h0", Signal::KILL);
    // As in the pause between two of its greetings.
    rig.signal("copy", Signal::STOP);
    rig.launch("h0");
    eventually("the new run has leave", || {
        fs::read_to_string(rig.path("h0.log")).unwrap().matches("answering host").count() == 3
    });
    let answer = answer_where(&rig, 0, |it| it["status"] == "verified" && it["unheard_count"] == 0);
    assert_eq!(answer["interval"], json!([0, 1]), "{answer}");
}

#[test]
fn a_host_that_crashes_or_loses_its_data_is_not_taken_for_a_clone() {
    let mut rig = Rig::start(3, 3, 2);
    for loses_data in [false, true, false] {
        rig.stop("h0", Signal::KILL);
        if loses_data {
            fs::remove_dir_all(rig.path("h0/data")).unwrap();
        }
        rig.launch("h0");
        eventually("it answers", || {
            let (_, answer) = rig.ask("true");
            assert!(answer["id"].is_string(), "{answer}");
            // It may have been killed before its first knock.
            let mut warnings = answer["warnings"].as_array().unwrap().iter();
            assert!(warnings.all(|it| it.to_string().contains("no relay was down")), "{answer}");
            answer["count"] == 2
        });
    }
    assert!(!rig.run(&["audit"]).contains("host.clone"));
}

#[test]
fn a_host_that_restarts_at_once_is_not_listened_for_at_any_querier() {
    let mut rig = Rig::start(3, 1, 1);
    rig.stop("h0", Signal::TERM);
    let client = rig.client_as("h0");
    for run in 1..10 {
        let notifier = Notifier::new(AgentId(0), rig.key("h0/agent.key"));
        assert_eq!(notifier.send(&client, run + 1).unwrap().status, 200, "run {run}");
        // The next querier sees this notice, and has little time to see the one after it.
        thread::sleep(Duration::from_millis(500));
        notifier.set(Power::Off);
        assert_eq!(notifier.send(&client, run).unwrap().status, 200);
    }
}

#[test]
fn a_new_leader_doubts_a_host_whose_copy_was_waiting_to_start() {
    let mut rig = Rig::start(3, 3, HOSTS);
    let copy = newcomer(&rig);
    let leader = rig.get("/v1/status")["leader"].as_str().unwrap().to_owned();
    // It asks once, and the next leader never hears from it.
    eventually("it is told to wait", || {
        copy.send(&rig.client, 0).is_ok_and(|reply| matches!(reply.status, 202 | 423))
    });
    rig.stop(&leader, Signal::KILL);
    let reply = rig.client.ask_at(usize::from(leader == "q1"), QUESTION, None).unwrap();
    let answer: Value = reply.json().unwrap();
    assert!(answer["status"] != "verified", "{answer}");
}

/// A second agent with the key of `h0`, which is about to ask whether it may start.
pub fn newcomer(rig: &Rig) -> Notifier {
    let agent = rig.identity("h0/credentials.json").credentials.agent;
    Notifier::new(agent, rig.key("h0/agent.key"))
}

/// The warnings of the first answer that hears `h0`, by a querier that has no majority.
fn warnings_alone(rig: &Rig, querier: usize) -> String {
    let mut answer = Value::Null;
    eventually("it hears every host", || {
        answer = rig.client.ask_at(querier, "true", None).unwrap().json().unwrap();
        answer["count"] == HOSTS
    });
    answer["warnings"].to_string()
}

#[test]
fn a_host_whose_copy_was_waiting_to_start_stays_in_doubt_while_there_is_no_majority() {
    let mut rig = Rig::start(3, 3, HOSTS);
    let (copy, names) = (newcomer(&rig), ["q1", "q2", "q3"]);
    let leader = rig.get("/v1/status")["leader"].clone();
    let follower = usize::from(leader == "q1");
    // The second reply shows that the follower has synced since the first.
    for _ in 0..2 {
        eventually("it is told to wait", || {
            copy.send(&rig.client, follower).is_ok_and(|reply| matches!(reply.status, 202 | 423))
        });
    }
    for name in names.into_iter().filter(|&name| name != names[follower]) {
        rig.stop(name, Signal::KILL);
    }
    rig.say_others_are_down(names[follower]);
    thread::sleep(LISTENING_LAPSES);
    let warnings = warnings_alone(&rig, follower);
    assert!(warnings.contains("clones of h0"), "{warnings}");
}

#[test]
fn a_host_whose_copy_starts_while_there_is_no_majority_is_in_doubt() {
    let mut rig = Rig::start(3, 3, HOSTS);
    ["q1", "q2"].iter().for_each(|querier| _ = rig.stop(querier, Signal::KILL));
    rig.say_others_are_down("q3");
    newcomer(&rig).send(&rig.client, 2).ok();
    assert!(warnings_alone(&rig, 2).contains("clones of h0"), "the host is not in doubt");
}

fn assert_doubted_after_the_outage(rig: &mut Rig) {
    ["q1", "q2"].iter().for_each(|querier| rig.launch(querier));
    eventually("a saved answer doubts the host", || {
        let answer = rig.client.ask_at(0, "true", None).and_then(|it| it.json::<Value>());
        answer.is_ok_and(|it| {
            it["saved"] == true && it["warnings"].to_string().contains("clones of h0")
        })
    });
}

#[test]
fn the_next_leader_doubts_a_host_whose_original_woke_and_checked_in_during_an_outage() {
    let mut rig = Rig::start(3, 3, HOSTS);
    ["q1", "q2"].iter().for_each(|querier| _ = rig.stop(querier, Signal::KILL));
    rig.client_as("h0").get_at(2, "/v1/card?missed_run=7").unwrap().success().unwrap();
    thread::sleep(LISTENING_LAPSES);
    assert_doubted_after_the_outage(&mut rig);
}

#[test]
fn the_next_leader_doubts_a_host_whose_copy_asked_only_during_an_outage() {
    let mut rig = Rig::start(3, 3, HOSTS);
    ["q1", "q2"].iter().for_each(|querier| _ = rig.stop(querier, Signal::KILL));
    let copy = newcomer(&rig);
    copy.send(&rig.client, 2).ok();
    assert_doubted_after_the_outage(&mut rig);

    // It asks again during a question, which a frozen host keeps open.
    rig.signal("h1", Signal::STOP);
    let answer = thread::scope(|scope| {
        let asking = scope.spawn(|| rig.client.ask_at(0, QUESTION, None).unwrap());
        thread::sleep(Duration::from_millis(50));
        copy.send(&rig.client, 2).ok();
        asking.join().unwrap().json::<Value>().unwrap()
    });
    let unheard = answer["unheard_hosts"].as_array();
    assert!(unheard.is_none_or(|it| it.contains(&json!("h0"))), "{answer}");
}

#[test]
fn a_copy_that_reaches_no_querier_never_says_no_for_its_original() {
    let mut rig = Rig::start(3, 3, HOSTS);
    copy(&rig);
    configure(&rig, "copy", |it| it.queriers = vec!["https://127.0.0.1:9".into()]);
    rig.launch("copy");
    eventually("the copy answers", || rig.ask(QUESTION).1["count"] == 1);
    for _ in 0..10 {
        let (_, answer) = rig.ask(crate::rig::QUESTION);
        assert!(
            answer["status"] != "verified" || answer["interval"][1].as_u64() >= Some(2),
            "{answer}"
        );
    }
}

/// Asks for this long, and returns whether any answer ruled the copy's match out.
fn is_missed_within(rig: &Rig, seconds: u64) -> bool {
    let until = Instant::now() + Duration::from_secs(seconds);
    let mut answers = std::iter::from_fn(|| (Instant::now() < until).then(|| rig.ask(QUESTION).1));
    answers.any(|it| it["status"] == "verified" && it["interval"] == json!([0, 0]))
}

#[test]
fn a_host_does_not_say_no_for_as_long_as_a_copy_greets_it() {
    let mut rig = Rig::start(3, 3, HOSTS);
    copy(&rig);
    configure(&rig, "copy", |it| it.queriers = vec!["https://127.0.0.1:9".into()]);
    rig.launch("copy");
    eventually("the original fails the question", || rig.ask(QUESTION).1["failed_count"] == 1);
    assert!(!is_missed_within(&rig, 6), "the copy's match is missed");

    rig.stop("copy", Signal::KILL);
    eventually("it says no again", || rig.ask(QUESTION).1["interval"] == json!([0, 0]));
}

#[test]
fn the_match_of_a_copy_that_reaches_no_querier_and_only_one_relay_is_not_missed() {
    let mut rig = Rig::start(3, 3, HOSTS);
    copy(&rig);
    configure(&rig, "copy", |it| it.queriers = vec!["https://127.0.0.1:9".into()]);
    leave_the_copy_relays(&rig, 1);
    rig.launch("copy");
    eventually("the copy has started without leave", || {
        fs::read_to_string(rig.path("copy.log")).unwrap().contains("answering host")
    });
    thread::sleep(Duration::from_secs(5));
    assert!(!is_missed_within(&rig, 60), "the copy's match is missed");
}

#[test]
fn a_copy_that_started_in_an_outage_is_found_after_it_and_hosts_that_restarted_are_counted() {
    let mut rig = Rig::start(3, 3, HOSTS);
    copy(&rig);
    rig.stop("h2", Signal::TERM);
    rig.stop("h3", Signal::KILL);
    ["q1", "q2"].iter().for_each(|querier| _ = rig.stop(querier, Signal::KILL));
    rig.say_others_are_down("q3");
    ["copy", "h2", "h3"].iter().for_each(|host| rig.launch(host));
    eventually("the copy has started without leave", || {
        fs::read_to_string(rig.path("copy.log")).unwrap().contains("answering host")
    });
    eventually("the others' matches count while there is no majority", || {
        let answer = rig.client.ask_at(2, r#"host in ["h2", "h3"]"#, None).unwrap();
        answer.json::<Value>().unwrap()["count"] == 2
    });
    ["q1", "q2"].iter().for_each(|querier| rig.launch(querier));
    (0..3).for_each(|querier| rig.await_ready(querier));
    eventually("the clone is listed", || rig.ask("true").0 < 5 && !clones(&rig).is_empty());
    assert_eq!(await_clone(&rig)["host"], "h0");
    assert_not_clean(&rig);
    eventually("the others say no", || {
        is_clean(&rig, &format!(r#"host in ["h2", "h3"] && {QUESTION}"#))
    });
}

fn is_clean(rig: &Rig, question: &str) -> bool {
    let (code, answer) = rig.ask(question);
    (code, &answer["interval"], &answer["warnings"]) == (0, &json!([0, 0]), &json!([]))
}

/// Leaves a clean copy of `h0` answering, whose disk is older than the match of the frozen original.
fn replace_a_match_by_an_older_copy(rig: &mut Rig) {
    copy(rig);
    rig.set_facts("copy", json!({ "patch": "7.2" }));
    rig.set_facts("h0", json!({ "patch": "infected" }));
    thread::sleep(Duration::from_secs(2));
    eventually("the original matches", || rig.ask(QUESTION).1["count"] == 1);
    assert_eq!(rig.ask("true").1["count"], HOSTS);
    rig.signal("h0", Signal::STOP);
}

fn await_the_copys_answer(rig: &Rig) {
    eventually("the copy answers", || {
        assert!(!is_missed_within(rig, 1), "the original's match is ruled out");
        rig.ask("host == 'h0' && patch == '7.2'").1["count"] == 1
    });
    assert!(!is_missed_within(rig, 3), "the original's match is ruled out");
}

fn assert_only_h0_is_in_doubt(rig: &Rig, answer: &Value) {
    let id = answer["id"].as_str().unwrap_or_else(|| panic!("{answer}"));
    let failed = rig.get(&format!("/v1/queries/{id}/hosts?state=failed"));
    assert_eq!([&failed["hosts"], &answer["interval"]], [&json!(["h0"]), &json!([0, 1])]);
    assert!(answer["warnings"].to_string().contains("running as h0"), "{answer}");
    rig.run(&["evidence", id, "--output", "evidence.json", "--fleet", "fleet.json"]);
    rig.run(&["verify", "evidence.json", "--fleet", "fleet.json"]);
}

/// A fleet whose hosts are on machines of their own, with cards whose addresses begin so.
fn fleet_with_cards(maker: &str) -> Rig {
    let (mut rig, hosts) =
        (Rig::start(3, 3, 0), Vec::from_iter((0..HOSTS).map(|n| format!("h{n}"))));
    rig.enrol_all(&hosts);
    for (n, host) in hosts.iter().enumerate() {
        install(&rig, host, &format!("{maker}:00:00:0{n}"));
        rig.launch(host);
    }
    eventually("every host says no", || is_clean(&rig, QUESTION));
    rig
}

#[test]
fn physical_hosts_whose_disks_are_rolled_back_or_emptied_say_no_again_by_themselves() {
    let mut rig = fleet_with_cards("3c:52:82");
    let secrets = |rig: &Rig, host: &str| rig.path(host).join("data/handover.json");
    eventually("they have saved it", || ["h0", "h1"].iter().all(|it| secrets(&rig, it).exists()));
    let old = ["h0", "h1"].map(|host| (host, fs::read(secrets(&rig, host)).unwrap()));
    for signal in [Signal::KILL, Signal::TERM] {
        rig.await_hosts(0, HOSTS);
        let hosts = ["h0", "h1", "h2", "h3"];
        hosts.iter().for_each(|host| _ = rig.stop(host, signal));
        // As at a boot.
        fs::remove_dir_all(rig.path("run")).ok();
        old.iter().for_each(|(host, saved)| fs::write(secrets(&rig, host), saved).unwrap());
        ["h2/data", "h3/data"].iter().for_each(|it| fs::remove_dir_all(rig.path(it)).unwrap());
        hosts.iter().for_each(|host| rig.launch(host));
        eventually("every host says no", || is_clean(&rig, QUESTION));
    }
    assert!(!rig.run(&["audit"]).contains("host.older-disk"));
}

#[test]
fn an_emptied_disk_in_another_machine_or_a_virtual_one_fails_and_makes_no_answer_suspect() {
    for (maker, card) in [("3c:52:82", "3c:52:82:00:00:99"), ("00:50:56", "00:50:56:00:00:00")] {
        let mut rig = fleet_with_cards(maker);
        replace_a_match_by_an_older_copy(&mut rig);
        fs::remove_dir_all(rig.path("copy/data")).unwrap();
        install(&rig, "copy", card);
        rig.launch("copy");
        await_the_copys_answer(&rig);
        assert_eq!(await_clone(&rig)["sign"], "older_disk");
        assert_only_h0_is_in_doubt(&rig, &answer_where(&rig, 0, |it| it["status"] == "verified"));
    }
}

#[test]
fn an_older_copy_never_says_no_for_a_host_that_gave_notice_of_switching_off() {
    let mut rig = fleet_with_cards("52:54:00");
    replace_a_match_by_an_older_copy(&mut rig);
    rig.signal("h0", Signal::CONT);
    rig.stop("h0", Signal::TERM);
    rig.launch("copy");
    await_the_copys_answer(&rig);
    assert_only_h0_is_in_doubt(&rig, &rig.ask(QUESTION).1);
}

#[test]
fn an_older_copy_never_says_no_for_a_frozen_host_however_it_is_restarted() {
    let mut rig = fleet_with_cards("52:54:00");
    replace_a_match_by_an_older_copy(&mut rig);
    // It must not get out of being listened for by giving notice that the host is off.
    rig.launch("copy");
    await_first_request(&rig, "copy");
    for signal in [Signal::TERM, Signal::KILL, Signal::TERM] {
        rig.stop("copy", signal);
        rig.launch("copy");
        await_the_copys_answer(&rig);
    }
    assert_eq!(await_clone(&rig)["sign"], "older_disk");
    let answer = rig.ask(QUESTION).1;
    assert_only_h0_is_in_doubt(&rig, &answer);

    rig.run(&enrol_copy("till", &["--new-identity"]));
    rig.stop("copy", Signal::TERM);
    rig.run(&["host", "revoke", "till"]);
    rig.signal("h0", Signal::CONT);
    eventually("the original is back", || rig.ask(QUESTION).1["count"] == 1);
    rig.set_facts("h0", json!({ "patch": "7.2" }));
    eventually("it says no, with nothing dismissed", || is_clean(&rig, QUESTION));
}

#[test]
fn a_new_leader_finds_an_older_disk_and_an_admin_can_say_that_it_is_the_hosts_own() {
    let mut rig = fleet_with_cards("52:54:00");
    replace_a_match_by_an_older_copy(&mut rig);
    let leader = rig.get("/v1/status")["leader"].as_str().unwrap().to_owned();
    rig.stop(&leader, Signal::KILL);
    rig.launch(&leader);
    (0..3).for_each(|querier| rig.await_ready(querier));
    rig.launch("copy");
    await_the_copys_answer(&rig);
    assert!(rig.run(&["audit"]).contains("host.older-disk"));

    rig.stop("h0", Signal::KILL);
    rig.run(&["host", "clones", "--dismiss", "h0"]);
    eventually("it says no", || is_clean(&rig, QUESTION));
}

#[test]
fn hosts_that_crash_among_questions_say_no_again_by_themselves() {
    let mut rig = Rig::start(3, 3, HOSTS);
    for hosts in [1, HOSTS, 2] {
        let hosts = Vec::from_iter((0..hosts).map(|n| format!("h{n}")));
        let client = rig.client.clone();
        thread::scope(|scope| {
            scope.spawn(|| (0..5).for_each(|_| drop(client.ask_at(0, "true", None))));
            hosts.iter().for_each(|host| _ = rig.stop(host, Signal::KILL));
        });
        hosts.iter().for_each(|host| rig.launch(host));
        eventually("every host says no", || is_clean(&rig, QUESTION));
    }
    let audit = rig.run(&["audit"]);
    assert!(!audit.contains("host.clone") && !audit.contains("host.older-disk"), "{audit}");
}

#[test]
fn a_host_whose_run_the_ledger_does_not_name_is_heard_and_gets_leave_again() {
    let mut rig = Rig::start(3, 3, 0);
    rig.run(&["settings", "--check-in-s", "3600"]);
    rig.add(&Vec::from_iter((0..HOSTS).map(|n| format!("h{n}"))));
    rig.await_hosts(0, HOSTS);
    eventually("it has checked in", || rig.get("/v1/hosts/h0")["checked_in_at"].is_string());
    thread::sleep(Duration::from_secs(4));
    let other = newcomer(&rig);
    // Or an idle sweep between the two would rightly get it leave again, and the second be refused.
    rig.signal("h0", Signal::STOP);
    for power in [Power::Off, Power::On] {
        other.set(power);
        eventually("it is taken", || other.send(&rig.client, 0).is_ok_and(|it| it.status == 200));
    }
    rig.signal("h0", Signal::CONT);
    eventually("its match counts", || rig.ask("true").1["count"] == HOSTS);
    eventually("it has leave", || crate::virtual_machines::latest_run(&rig, "h0") != other.run());
    // The other run has not handed over.
    assert!(!is_clean(&rig, QUESTION));
    rig.run(&["host", "clones", "--dismiss", "h0"]);
    eventually("it says no", || is_clean(&rig, QUESTION));
}

#[test]
fn a_clone_that_found_no_room_in_the_list_outlasts_those_that_did() {
    let rig = Rig::start(3, 1, 1);
    let client = rig.client_as("h0");
    for (runs, running) in [(0..21, true), (0..20, false)] {
        for run in runs {
            let report =
                CloneReport { run, sign: Sign::OtherHardware, machine: "m".into(), running };
            client.post("/v1/clones", &report).unwrap().success().unwrap();
        }
    }
    assert_eq!(clones(&rig).len(), 1);
}
