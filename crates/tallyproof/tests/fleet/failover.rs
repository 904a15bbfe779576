use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::json;
use tallyproof_api::client::{Client, ClientConfig};
use tallyproof_querier::config::QuerierConfig;

use crate::rig::{QUESTION, Rig, eventually};

#[test]
fn ask_gets_a_saved_answer_past_a_frozen_querier_and_a_dead_one() {
    let mut rig = Rig::start(5, 3, 2);
    rig.signal("q1", Signal::STOP);
    rig.stop("q2", Signal::KILL);
    let (code, answer) = rig.ask(QUESTION);
    assert_eq!((code, &answer["count"]), (0, &json!(2)), "{answer}");
}

#[test]
fn a_querier_says_that_it_ignores_sighup_and_goes_on() {
    let mut rig = Rig::start(3, 0, 0);
    rig.signal("q1", Signal::HUP);
    crate::rig::eventually("it has logged the signal", || {
        fs::read_to_string(rig.path("q1.log")).unwrap().contains("SIGHUP")
    });
    assert!(rig.stop("q1", Signal::TERM));
}

#[test]
fn without_three_queriers_there_is_a_count_but_no_save_and_no_404() {
    let mut rig = Rig::start(3, 3, 2);
    let saved = rig.client.ask_at(0, QUESTION, None).unwrap();
    let path = format!("/v1/queries/{}", saved.json::<serde_json::Value>().unwrap()["id"]);
    let path = path.replace('"', "");
    assert!(rig.stop("q2", Signal::TERM) && rig.stop("q3", Signal::TERM));
    rig.say_others_are_down("q1");

    let (code, answer) = rig.ask(QUESTION);
    assert_eq!((code, &answer["count"], &answer["saved"]), (4, &json!(2), &json!(false)));
    assert_eq!(rig.client.get_at(0, &path).unwrap().body, saved.body);
    assert_eq!(rig.client.get_at(0, "/v1/queries/00").unwrap().status, 503);
    let perhaps_new = rig.client_with(&format!("tp_{:064}", 0));
    assert_eq!(perhaps_new.get_at(0, "/v1/whoami").unwrap().status, 503);

    // The registry comes back with the answers, since both are in the ledger.
    fs::remove_dir_all(rig.path("data/q3")).unwrap();
    rig.launch("q2");
    rig.launch("q3");
    rig.await_hosts(2, 2);
    assert_eq!(rig.client.get_at(2, &path).unwrap().body, saved.body);
}

#[test]
fn two_queriers_of_three_refuse_a_key_and_ask_still_gets_a_count() {
    let mut rig = Rig::start(3, 3, 2);
    rig.stop("q3", Signal::KILL);
    assert_eq!(rig.client.ask_at(0, QUESTION, Some("k")).unwrap().status, 503);
    let (code, answer) = rig.ask(QUESTION);
    assert_eq!((code, &answer["count"], &answer["saved"]), (6, &json!(2), &json!(false)));
}

#[test]
fn a_question_is_saved_once_though_ask_had_begun_to_settle_for_an_unsaved_count() {
    let rig = Rig::start(5, 3, 2);
    let signal = |signal| ["q3", "q4", "q5"].iter().for_each(|it| rig.signal(it, signal));
    for (number, frozen_ms) in [1900, 2200, 2500].into_iter().enumerate() {
        (0..5).for_each(|querier| rig.await_ready(querier));
        let question = format!("{QUESTION} && {number} >= 0");
        signal(Signal::STOP);
        thread::scope(|scope| {
            scope.spawn(|| rig.client.ask(&question));
            thread::sleep(Duration::from_millis(frozen_ms));
            signal(Signal::CONT);
            // By then every attempt has ended.
            thread::sleep(Duration::from_secs(5));
        });
        let history = rig.get("/v1/queries");
        let saved =
            history["answers"].as_array().unwrap().iter().filter(|it| it["where"] == question);
        assert!(saved.count() <= 1, "{history}");
    }
}

#[test]
fn two_queriers_of_three_stay_ready_for_a_load_balancer() {
    let mut rig = Rig::start(3, 0, 0);
    rig.stop("q3", Signal::KILL);
    let status = |rig: &Rig, path| rig.client.get_at(0, path).unwrap().status;
    eventually("it is ready, but not to save", || {
        (status(&rig, "/readyz"), status(&rig, "/readyz?saving=false")) == (503, 200)
    });
    rig.stop("q2", Signal::KILL);
    eventually("it is not ready alone", || status(&rig, "/readyz?saving=false") == 503);
}

#[test]
fn a_question_whose_time_a_frozen_sweeper_has_used_up_is_refused() {
    let rig = Rig::start(3, 3, 2);
    // A question that is slow to arrive finds the next sweeper.
    eventually("a question is refused", || {
        (0..3).for_each(|querier| rig.await_ready(querier));
        let status = rig.get("/v1/status");
        let Some(sweeper) = status["sweeper"].as_str() else { return false };
        let mut config = ClientConfig::load(&rig.path("fleet/client.toml")).unwrap();
        config.url = vec![config.url.swap_remove(usize::from(sweeper == "q1"))];
        let follower = Client::new(&config).unwrap();
        rig.signal(sweeper, Signal::STOP);
        let reply = follower.post("/v1/queries", &json!({ "where": QUESTION, "timeout_ms": 500 }));
        rig.signal(sweeper, Signal::CONT);
        reply.is_ok_and(|it| String::from_utf8_lossy(&it.body).contains("the sweeper was lost"))
    });
}

#[test]
fn look_ups_keep_to_the_deadline_and_the_exit_codes_of_ask() {
    let mut rig = Rig::start(5, 3, 2);
    let named = rig.client.put("/v1/questions/old", &json!({ "where": QUESTION }));
    named.unwrap().success().unwrap();
    eventually("q4 and q5 have the name", || {
        let list = |querier| rig.client.get_at(querier, "/v1/questions").unwrap().body;
        (3..5).all(|querier| String::from_utf8_lossy(&list(querier)).contains("patch"))
    });
    let ask = |rig: &Rig, words: &[&str]| {
        let began = Instant::now();
        let output = rig.command(&[&["ask"], words].concat()).output().unwrap();
        // Trying three frozen queriers in turn takes 9 s. The rest is room for a busy machine.
        assert!(began.elapsed() < Duration::from_secs(9), "{words:?}: {:?}", began.elapsed());
        (output.status.code().unwrap(), String::from_utf8(output.stdout).unwrap())
    };
    let (host, named) = (["--host", "h0", QUESTION, "--json"], ["--named", "old", "--json"]);
    for words in [&["--host", "h9", "true", "--json"][..], &["--named", "new", "--json"]] {
        let (code, json) = ask(&rig, words);
        assert!(code == 5 && json.contains("refused"), "{words:?}: {code} {json}");
    }

    ["q1", "q2", "q3"].iter().for_each(|querier| rig.signal(querier, Signal::STOP));
    for words in [&[QUESTION][..], &["misspelt", "--json"], &host, &named] {
        assert!((3..=6).contains(&ask(&rig, words).0), "{words:?}");
    }

    ["q1", "q2", "q3"].iter().for_each(|querier| _ = rig.stop(querier, Signal::KILL));
    ["q4", "q5"].iter().for_each(|querier| rig.say_others_are_down(querier));
    for words in [&host[..], &named, &[QUESTION, "--export", "hosts.csv"]] {
        assert_eq!(ask(&rig, words).0, 4, "{words:?}");
    }

    ["q4", "q5"].iter().for_each(|querier| _ = rig.stop(querier, Signal::KILL));
    for words in [&host[..], &named] {
        let (code, json) = ask(&rig, words);
        assert!(code == 5 && json.contains("refused"), "{words:?}: {code} {json}");
    }
}

#[test]
fn a_connection_that_the_querier_forgot_in_a_power_cut_costs_no_request() {
    // Closing a socket that has unread bytes resets it.
    a_request_outlasts_its_connection(|_| {});
}

#[test]
fn a_connection_that_the_querier_closes_just_as_it_is_reused_costs_no_request() {
    a_request_outlasts_its_connection(|mut socket| {
        socket.shutdown(Shutdown::Write).ok();
        io::copy(&mut socket, &mut io::sink()).ok();
    });
}

/// `end` gets the connection when its second request has come, and it is then closed.
fn a_request_outlasts_its_connection(end: fn(&TcpStream)) {
    let rig = Rig::start(3, 0, 0);
    let mut config = ClientConfig::load(&rig.path("fleet/client.toml")).unwrap();
    let querier = config.url[0].replace("https://", "");
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    config.url = vec![format!("https://{}", proxy.local_addr().unwrap())];
    let forgotten = Arc::new(AtomicBool::new(false));
    let forget = forgotten.clone();
    thread::spawn(move || {
        for near in proxy.incoming().flatten() {
            let (near, mut far) = (Arc::new(near), TcpStream::connect(&querier).unwrap());
            let (back, mut replies) = (Arc::downgrade(&near), far.try_clone().unwrap());
            thread::spawn(move || {
                let mut bytes = [0; 4096];
                while let (Ok(n @ 1..), Some(near)) = (replies.read(&mut bytes), back.upgrade()) {
                    (&*near).write_all(&bytes[..n]).unwrap();
                }
            });
            let mut bytes = [0; 4096];
            while let Ok(n @ 1..) = near.peek(&mut bytes)
                && !forgotten.swap(false, Ordering::Relaxed)
            {
                io::copy(&mut (&*near).take(n as u64), &mut far).unwrap();
            }
            end(&near);
        }
    });

    let client = Client::new(&config).unwrap();
    assert_eq!(client.get_at(0, "/healthz").unwrap().status, 200);
    forget.store(true, Ordering::Relaxed);
    assert_eq!(client.get_at(0, "/healthz").unwrap().status, 200);
}

#[test]
fn ask_waits_out_a_burst_that_fills_every_querier() {
    let mut rig = Rig::start(3, 3, 2);
    for querier in ["q1", "q2", "q3"] {
        let path = rig.path(&format!("fleet/{querier}/querier.toml"));
        QuerierConfig { max_in_flight: 1, ..QuerierConfig::load(&path).unwrap() }
            .save(&path)
            .unwrap();
        rig.stop(querier, Signal::TERM);
        rig.launch(querier);
    }
    (0..3).for_each(|querier| rig.await_ready(querier));
    // With the agents frozen, each question holds its admission place until it times out.
    ["h0", "h1"].iter().for_each(|host| rig.signal(host, Signal::STOP));
    thread::scope(|scope| {
        for querier in 0..3 {
            let client =
                rig.client_with(&ClientConfig::load(&rig.path("fleet/client.toml")).unwrap().token);
            client.prefer(querier);
            scope.spawn(move || {
                client.post("/v1/queries", &json!({"where": "true", "timeout_ms": 1000}))
            });
        }
        thread::sleep(Duration::from_millis(300));
        assert_eq!(rig.client.ask("true").unwrap().status, 200);
    });
}
