//! An answer never says "no" from facts that are older than it admits.
//!
//! These tests do not need a fast machine: an agent that has fallen behind is allowed to fail, or
//! to go unheard.

use std::net::TcpListener;
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use crate::rig::{QUESTION, Rig, eventually};

const FRESH: Duration = Duration::from_secs(5);

fn says_no(answer: &Value) -> bool {
    answer["count"] == 0 && answer["error_share"] == 0.0 && answer["silent_share"] == 0.0
}

fn assert_seen_once_old_enough(rig: &Rig, question: &str) {
    thread::sleep(FRESH);
    let (_, answer) = rig.ask(question);
    assert!(!says_no(&answer), "{answer}");
    eventually("the host matches", || rig.ask(question).1["count"] == 1);
}

#[test]
fn a_process_that_is_five_seconds_old_is_not_denied() {
    let rig = Rig::start(3, 3, 1);
    let mut child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
    let question = format!("processes.exists(p, p.pid == {} && p.name == 'cat')", child.id());
    assert_seen_once_old_enough(&rig, &question);
    child.wait().unwrap();
}

#[test]
fn a_port_that_is_five_seconds_old_is_not_denied() {
    let rig = Rig::start(3, 3, 1);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let question = format!("{} in ports", listener.local_addr().unwrap().port());
    assert_seen_once_old_enough(&rig, &question);
}

#[test]
fn an_agent_that_wakes_to_a_waiting_question_does_not_answer_from_old_facts() {
    let rig = Rig::start(3, 3, 1);
    rig.signal("h0", Signal::STOP);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let question = format!("{} in ports", listener.local_addr().unwrap().port());
    thread::sleep(FRESH);
    let (_, answer) = thread::scope(|scope| {
        let asking = scope.spawn(|| rig.ask(&question));
        thread::sleep(Duration::from_millis(300));
        rig.signal("h0", Signal::CONT);
        asking.join().unwrap()
    });
    assert!(!says_no(&answer), "{answer}");
    eventually("the host matches", || rig.ask(&question).1["count"] == 1);
}

#[test]
fn an_answer_gives_the_greatest_age_of_the_facts_that_its_question_reads() {
    let rig = Rig::start(3, 3, 1);
    for (question, age_s) in [
        ("store == 's0'", 0),
        ("22 in ports || size(processes) > 0", 5),
        (QUESTION, 10),
        ("22 in ports || kernel != ''", 120),
    ] {
        assert_eq!(rig.ask(question).1["facts_age_s"], age_s, "{question}");
    }
    let printed = rig.command(&["ask", "size(ports) >= 0"]).output().unwrap().stdout;
    let printed = String::from_utf8(printed).unwrap();
    assert!(printed.contains("The facts were at most 5 s old."), "{printed}");
}
