use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;
use std::{fs, io, thread};

use rustix::process::Signal;
use serde_json::json;

use crate::regaining::{pass_all_on, restore_whole};
use crate::restore::{ledger, restart_from_backup};
use crate::rig::{Rig, eventually};

const SECRET: &str = "Splunk hunter2";

/// A webhook's URL, and the head of each request that it gets.
fn receiver() -> (String, Receiver<String>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/hook", listener.local_addr().unwrap());
    let (sender, heads) = mpsc::channel();
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            _ = sender.send(lines.take_while(|it| !it.is_empty()).collect::<Vec<_>>().join("\n"));
            _ = stream.write_all(b"HTTP/1.1 204 No Content\r\n\r\n");
            _ = io::copy(&mut stream, &mut io::sink());
        }
    });
    (url, heads)
}

fn set(rig: &Rig, url: &str, options: &[&str]) -> String {
    rig.run(
        &[&["monitor", "set", "m", "false", "--every", "1d", "--webhook", url], options].concat(),
    )
}

#[test]
fn extra_headers_go_to_the_server_that_they_were_set_for_and_to_nobody_else() {
    let rig = Rig::start(3, 1, 1);
    let ((url, heads), (other_url, other_heads)) = (receiver(), receiver());
    let has_secret = |heads: &Receiver<String>| {
        rig.run(&["monitor", "test", "m"]);
        heads.try_iter().last().unwrap().contains(&format!("authorization: {SECRET}"))
    };
    fs::write(rig.path("headers"), format!("Authorization: {SECRET}\n")).unwrap();
    let printed = set(&rig, &url, &["--header", "@headers", "-H", "X-Team: blue"]);
    assert!(printed.contains("Authorization, X-Team") && !printed.contains(SECRET), "{printed}");
    assert!(has_secret(&heads));

    let reader = rig.client_for("rita", &["--role", "reader"]);
    for route in rig.get("/openapi.json")["paths"].as_object().unwrap().keys() {
        let path = route.replace("{name}", "m").replace(['{', '}'], "");
        for (client, hidden) in [(&rig.client, SECRET), (&reader, SECRET), (&reader, "X-Team")] {
            let body = client.get_at(0, &path).unwrap().body;
            assert!(!String::from_utf8_lossy(&body).contains(hidden), "{path} shows {hidden}");
        }
    }

    set(&rig, &format!("{url}/moved"), &[]);
    assert!(has_secret(&heads), "an edit keeps them");
    set(&rig, &other_url, &[]);
    assert!(!has_secret(&other_heads));
    set(&rig, &url, &["-H", "@headers"]);
    set(&rig, &url, &["-H", ""]);
    assert!(!has_secret(&heads));
}

#[test]
fn no_level_of_logging_shows_a_header() {
    let mut rig = Rig::start(3, 0, 0);
    for (querier, name) in ["q1", "q2", "q3"].into_iter().enumerate() {
        rig.stop(name, Signal::TERM);
        rig.launch_under(name, &["env", "TALLYPROOF_LOG=trace"]);
        rig.await_ready(querier);
    }
    let (url, _heads) = receiver();
    set(&rig, &url, &["-H", &format!("Authorization: {SECRET}")]);
    rig.run(&["monitor", "test", "m"]);
    // A querier that stops has written all of its log.
    let queriers = ["q1", "q2", "q3"];
    queriers.iter().for_each(|querier| _ = rig.stop(querier, Signal::TERM));
    let logs = queriers.map(|it| fs::read_to_string(rig.path(&format!("{it}.log"))).unwrap());
    let logs = logs.concat();
    assert!(logs.contains("DEBUG") && logs.contains("testing a webhook"));
    assert_eq!(logs.lines().find(|line| line.contains(SECRET)), None);
}

#[test]
fn a_header_that_could_forge_or_split_a_call_is_refused() {
    let rig = Rig::start(3, 0, 0);
    let put = |webhook: Option<&str>, headers| {
        let body = json!({ "where": "false", "webhook": webhook, "headers": headers });
        rig.client.put("/v1/monitors/m", &body).unwrap().status
    };
    for headers in [
        json!({ "Webhook-Signature": "v1,x" }),
        json!({ "Content-Length": "0" }),
        json!({ "X-Key": "a\r\nHost: b" }),
        json!({ "two words": "a" }),
        json!({ "X-Key": "a", "x-key": "b" }),
    ] {
        assert_eq!(put(Some("http://127.0.0.1:9"), headers.clone()), 400, "{headers}");
    }
    assert_eq!(put(None, json!({ "X-Key": "a" })), 400);
    assert_eq!(rig.get("/v1/monitors")["monitors"], json!([]));
}

#[test]
fn a_webhook_that_is_added_to_a_firing_monitor_is_called() {
    let rig = Rig::start(3, 1, 1);
    let set = ["monitor", "set", "m", "true", "--every", "1d"];
    rig.run(&set);
    eventually("it fires", || rig.get("/v1/monitors/m")["firing_since"].is_string());
    let (url, _heads) = receiver();
    rig.run(&[&set[..], &["--webhook", &url]].concat());
    eventually("the call is accepted", || {
        let event = &rig.get("/v1/monitors/m/history")["events"][0];
        event["type"] == "monitor.firing" && event["delivery"]["state"] == "delivered"
    });
}

#[test]
fn a_querier_does_not_start_with_a_proxy_that_its_calls_would_go_round() {
    let mut rig = Rig::start(3, 0, 0);
    for (at, proxy) in
        ["socks5://127.0.0.1:1", r"http://CORP\tp:hunter2@127.0.0.1:1"].iter().enumerate()
    {
        rig.stop("q1", Signal::KILL);
        rig.launch_under("q1", &["/usr/bin/env", "-i", &format!("HTTPS_PROXY={proxy}")]);
        let log = || fs::read_to_string(rig.path("q1.log")).unwrap();
        eventually("it refuses", || {
            log().matches("cannot use the proxy in HTTPS_PROXY").count() > at
        });
        assert!(!log().contains("hunter2"));
    }
}

#[test]
fn a_call_goes_round_the_proxy_only_to_a_range_that_is_exempt() {
    let (mut rig, (url, heads), (proxy, proxied)) = (Rig::start(3, 0, 0), receiver(), receiver());
    set(&rig, &url, &[]);
    let proxy = format!("HTTPS_PROXY={}", proxy.trim_end_matches("/hook"));
    for (range, is_exempt) in [("127.0.0.0/30", true), ("127.0.0.4/30", false)] {
        rig.stop("q1", Signal::KILL);
        rig.launch_under("q1", &["/usr/bin/env", "-i", &proxy, &format!("NO_PROXY={range}")]);
        rig.await_ready(0);
        let mut taken = [false; 2];
        eventually("a call is made", || {
            rig.command(&["monitor", "test", "m"]).output().unwrap();
            taken = [&heads, &proxied].map(|it| it.try_iter().count() > 0);
            taken[usize::from(!is_exempt)]
        });
        assert!(!(is_exempt && taken[1]), "{range} went through the proxy");
    }
}

fn next_id(heads: &Receiver<String>) -> String {
    let head = heads.recv_timeout(Duration::from_secs(60)).expect("a call comes");
    head.lines().find_map(|it| it.strip_prefix("webhook-id: ")).unwrap().into()
}

#[test]
fn a_restored_hunt_names_other_hosts_under_another_id() {
    let (mut rig, (url, heads)) = (Rig::start(3, 1, 2), receiver());
    ["h0", "h1"].iter().for_each(|it| assert!(rig.stop(it, Signal::TERM)));
    rig.run(&["hunt", "start", "all", "true", "--webhook", &url]);
    ledger(&rig, "backup");
    rig.launch("h0");
    let first = next_id(&heads);
    assert!(rig.stop("h0", Signal::TERM));
    restore_whole(&mut rig);
    heads.try_iter().for_each(drop);
    rig.launch("h1");
    let second = next_id(&heads);
    assert_ne!(first, second);
    eventually("the stream has the same ID", || {
        let reply = rig.client.get("/v1/streams/hunts");
        reply.is_ok_and(|it| String::from_utf8_lossy(&it.body).contains(&second))
    });
}

#[test]
fn a_hunt_that_was_stopped_or_lost_its_webhook_with_its_admin_calls_nobody_even_after_a_restore() {
    let (mut rig, (url, heads)) = (Rig::start(3, 1, 1), receiver());
    assert!(rig.stop("h0", Signal::TERM));
    let thief = rig.client_for("ann", &["--role", "admin"]);
    let hunt = json!({ "where": "true", "for_s": 3600, "webhook": url });
    thief.put("/v1/hunts/stolen", &hunt).unwrap().success().unwrap();
    rig.run(&["hunt", "start", "stopped", "true", "--webhook", &url]);
    ledger(&rig, "backup");
    assert!(rig.refusal(&["token", "revoke", "ann"]).contains("the webhook of the hunt stolen"));
    rig.run(&["token", "revoke", "ann", "--made", "end"]);
    assert!(rig.get("/v1/hunts/stolen")["webhook"].is_null());
    rig.run(&["hunt", "stop", "stopped"]);

    pass_all_on(&rig, &["r0"]);
    restart_from_backup(&mut rig);
    rig.launch("h0");
    for (hunt, why) in [("stolen", "was removed"), ("stopped", "was stopped")] {
        eventually("its match is held back", || {
            assert!(heads.try_recv().is_err(), "the webhook was called");
            let reply = rig.client.get(&format!("/v1/hunts/{hunt}"));
            reply.is_ok_and(|it| String::from_utf8_lossy(&it.body).contains(why))
        });
    }
}
