use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::mpsc::{self, Receiver};
use std::{fs, io, thread};

use rustix::process::Signal;
use serde_json::json;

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
