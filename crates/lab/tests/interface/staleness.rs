//! What is read from a querier that is cut off, or has only just begun to lead.

use std::io::{BufRead, BufReader};
use std::process::{Output, Stdio};

use serde_json::{Value, json};

use crate::rig::{Rig, eventually, list, text};

const WARNING: &str = "may be out of date";

fn printed(Output { stdout, stderr, .. }: Output) -> String {
    String::from_utf8([stdout, stderr].concat()).unwrap()
}

/// A fleet whose first querier is cut off, and has `n < 0` for a question that is now `n < 30`.
fn reworded_without_q1() -> Rig {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    let client = rig.client();
    let name = |question: &str| {
        client.prefer(1);
        let reply = client.put("/v1/questions/outbreak", &json!({ "where": question }));
        reply.is_ok_and(|it| it.status == 200)
    };
    eventually("the question is named", || name("n < 0"));
    eventually("q1 has it", || {
        let named: Value = client.get_at(0, "/v1/questions").unwrap().json().unwrap();
        named["questions"][0]["where"] == "n < 0"
    });
    eventually("every querier is current", || {
        let is_current = |at, path| !client.get_at(at, path).unwrap().is_out_of_date;
        (0..5).all(|at| is_current(at, "/v1/stores") && is_current(at, "/v1/hosts"))
    });
    rig.fault(&["isolate", "q1"]);
    eventually("it is reworded", || name("n < 30"));
    rig
}

#[test]
fn old_state_is_passed_over_for_current_state_and_otherwise_has_a_warning() {
    let rig = reworded_without_q1();
    eventually("an answer is saved", || rig.ask("n < 17").0 == 0);
    eventually("an indicator is published", || {
        rig.tallyproof(&["indicator", "publish", "dropper", "--path", "/tmp/x"]).status.success()
    });

    let commands = [
        (&["ask", "--named", "outbreak"][..], "30 hosts match"),
        (&["answer", "list"], "n < 17"),
        (&["indicator", "list"], "dropper"),
        (&["audit"], "dropper"),
    ];
    for (words, news) in commands {
        eventually("a current reply is found", || {
            let output = rig.tallyproof(words);
            let (has_succeeded, text) = (output.status.success(), printed(output));
            let is_current = has_succeeded && !text.contains(WARNING);
            assert!(!is_current || text.contains(news), "{words:?}: {text}");
            is_current
        });
    }

    rig.fault(&["kill", "q2", "q3", "q4", "q5"]);
    rig.say_others_are_down(&["q1"]);
    let lists = ["monitor", "store", "relay", "host", "token"].map(|noun| [noun, "list"]);
    for words in commands.iter().map(|it| it.0).chain(lists.iter().map(|it| &it[..])) {
        let text = printed(rig.tallyproof(words));
        assert_eq!(text.matches(WARNING).count(), 1, "{words:?}: {text}");
    }
}

#[test]
fn a_look_up_by_post_is_marked_if_it_may_be_out_of_date() {
    let rig = reworded_without_q1();
    let client = rig.client();
    let look_ups =
        [("/v1/places", json!({ "hosts": ["h1"] })), ("/v1/check", json!({ "where": "n < 1" }))];
    for (path, body) in &look_ups {
        client.prefer(0);
        eventually("a current reply is found", || {
            client.post(path, body).is_ok_and(|it| it.status == 200 && !it.is_out_of_date)
        });
    }
    rig.fault(&["kill", "q2", "q3", "q4", "q5"]);
    rig.say_others_are_down(&["q1"]);
    for (path, body) in &look_ups {
        let reply = client.post(path, body).unwrap();
        assert_eq!((reply.status, reply.is_out_of_date), (200, true), "{path}");
    }
}

#[test]
fn the_answer_to_an_old_wording_is_not_passed_off_as_that_of_the_named_question() {
    let rig = reworded_without_q1();
    for words in [&["ask"][..], &["watch", "--every", "1s", "--times", "3"]] {
        eventually("an answer is saved", || rig.ask("true").0 == 0);
        rig.fault(&["pause", "q2", "q3", "q4", "q5"]);
        rig.say_others_are_down(&["q1"]);
        let mut command = rig.command(&[words, &["--named", "outbreak", "--json"]].concat());
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        // The majority is back once the wording has been looked up.
        let mut stderr = BufReader::new(child.stderr.take().unwrap()).lines();
        stderr.find(|line| line.as_ref().unwrap().contains(WARNING));
        rig.fault(&["resume", "q2", "q3", "q4", "q5"]);
        for line in String::from_utf8(child.wait_with_output().unwrap().stdout).unwrap().lines() {
            let answer: Value = serde_json::from_str(line).unwrap();
            assert!(answer["saved"] != true || answer["where"] == "n < 30", "{words:?}: {answer}");
        }
    }
}

fn kill_sweeper_once_silence_is_saved(rig: &Rig) {
    let client = rig.client();
    eventually("every querier has saved the silence", || {
        let outages = |querier| client.get_at(querier, "/v1/outages").unwrap().json::<Value>();
        (0..5).all(|querier| outages(querier).unwrap()["unheard"] == 40)
    });
    let mut sweeper = Value::Null;
    eventually("there is a sweeper", || {
        sweeper = client.get("/v1/status").unwrap().json::<Value>().unwrap()["sweeper"].take();
        sweeper.is_string()
    });
    rig.fault(&["kill", text(&sweeper)]);
}

#[test]
fn a_new_sweeper_never_says_that_dark_stores_are_heard() {
    let rig = Rig::with_inventory(&["--loss", "0", "--check-in-s", "60"]);
    let client = rig.client();
    let get = |path| client.get(path).and_then(|it| it.success()?.json::<Value>());
    rig.fault(&["offline", "s1", "s2"]);
    rig.ask("true");
    kill_sweeper_once_silence_is_saved(&rig);
    eventually("the next sweeper has swept", || {
        let (Ok(outages), Ok(stores)) = (get("/v1/outages"), get("/v1/stores")) else {
            return false;
        };
        for dark in ["s1", "s2"] {
            assert!(list(&outages["stores"]).iter().any(|it| it["store"] == dark), "{outages}");
            let store = list(&stores["stores"]).iter().find(|it| it["name"] == dark).unwrap();
            assert_eq!(store["state"], "unheard");
        }
        list(&stores["stores"]).iter().any(|it| it["flow"].is_object())
    });
}

#[test]
fn a_new_sweeper_never_says_that_hosts_are_on_which_fell_silent_after_the_last_answer() {
    let rig = Rig::with_inventory(&["--loss", "0", "--check-in-s", "60"]);
    eventually("an answer is saved", || rig.ask("true").0 == 0);
    rig.fault(&["offline", "s1", "s2"]);
    kill_sweeper_once_silence_is_saved(&rig);
    let client = rig.client();
    eventually("an outage is confirmed", || {
        client.post("/v1/outages", &json!({ "stores": ["s2"] })).is_ok_and(|it| it.status != 503)
    });
    eventually("its hosts are away", || {
        client.get("/v1/outages").and_then(|it| it.json::<Value>()).is_ok_and(|it| it["away"] == 20)
    });
    eventually("the next sweeper has swept", || {
        let is_swept = client.get("/v1/stores").is_ok_and(|it| !it.is_out_of_date);
        for reply in (0..5).filter_map(|at| client.get_at(at, "/v1/hosts?store=s1").ok()) {
            let Ok(page) = reply.success().and_then(|it| it.json::<Value>()) else { continue };
            // A host may have checked in just as its store went dark.
            let is_right = |it: &Value| it["state"] != "on" || it["checked_in_at"].is_string();
            assert!(list(&page["hosts"]).iter().all(is_right), "{page}");
        }
        is_swept
    });
}
