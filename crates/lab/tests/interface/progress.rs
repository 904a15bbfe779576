//! What can be seen of a question before its answer, and of a host's path with no relay.

use std::fs;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde_json::{Value, json};
use tallyproof_api::client::Progress;
use tallyproof_sketch::AskOptions;

use crate::forwarding::sweeper;
use crate::rig::{Rig, eventually, host, text};

#[test]
fn progress_comes_from_the_sweeper_and_ends_with_what_a_plain_request_gets() {
    let rig = Rig::with_inventory(&[]);
    // A small count waits for this host, so the others are heard long before the answer.
    let file = rig.dir.path().join("slow.jsonl");
    fs::write(&file, host(7, json!({}))).unwrap();
    rig.fault(&["slow", "1200", file.to_str().unwrap()]);
    let seen = Arc::new(Mutex::new(Vec::<Progress>::new()));
    let noted = seen.clone();
    let watching = rig.client().watching(move |it| noted.lock().unwrap().push(it));
    let others = sweeper(&rig).1;
    for querier in [others[0], (0..5).find(|it| !others.contains(it)).unwrap()] {
        let key = format!("key {querier}");
        let reply = watching.ask_at(querier, "n < 3", Some(&key)).unwrap().success().unwrap();
        let seen = std::mem::take(&mut *seen.lock().unwrap());
        assert!(seen.iter().any(|it| it.heard >= 180 && it.matched > 0), "{seen:?}");
        assert!(seen.iter().all(|it| it.heard + it.pending == 200 && it.matched <= 3), "{seen:?}");
        let answer: Value = reply.json().unwrap();
        assert_eq!(answer["count"], 3);
        let saved = rig.client().get(&format!("/v1/queries/{}", text(&answer["id"]))).unwrap();
        assert_eq!(saved.body, reply.body);
        assert_eq!(watching.ask_at(querier, "n < 3", Some(&key)).unwrap().body, reply.body);
    }
    for (expression, key, status) in
        [("n <", None, 400), ("n < 4", Some("key 0"), 422), ("true", Some(""), 400)]
    {
        rig.client().ask_at(0, "n < 3", Some("key 0")).unwrap().success().unwrap();
        let [streamed, plain] =
            [&watching, &rig.client()].map(|it| it.ask_at(0, expression, key).unwrap());
        assert_eq!((streamed.status, plain.status, streamed.body), (status, status, plain.body));
    }
    assert_eq!(watching.with_token("nonsense").ask_at(0, "true", None).unwrap().status, 401);
}

#[test]
fn every_querier_says_whether_a_hosts_path_with_no_relay_is_open() {
    for (flags, state, fewest) in [(&[][..], "open", 192), (&["--no-direct-path"], "closed", 200)] {
        let rig = Rig::with_inventory(flags);
        rig.verified("true");
        let client = rig.client();
        let says = |querier, host: &str| {
            let reply = client.get_at(querier, &format!("/v1/hosts/{host}")).unwrap();
            reply.json::<Value>().unwrap()["direct_path"] == state
        };
        // Knocks are 25 s apart, so loss leaves one host in a hundred unconfirmed for two minutes.
        let mut hosts = Vec::new();
        eventually("the paths' state is known", || {
            hosts = Vec::from_iter((0..200).map(|n| format!("h{n}")).filter(|it| says(0, it)));
            hosts.len() >= fewest
        });
        let host = &hosts[0];
        (1..5).for_each(|querier| eventually("it says so too", || says(querier, host)));
        let shown = String::from_utf8(rig.tallyproof(&["host", "show", host]).stdout).unwrap();
        assert!(shown.contains(&format!("Path with no relay: {state}")), "{shown}");
    }
}

#[test]
fn a_callers_patience_reaches_the_sweeper_and_is_part_of_the_question() {
    let rig = Rig::with_inventory(&[]);
    let (client, follower) = (rig.client(), sweeper(&rig).1[0]);
    let ask = |patience_ms: Option<u64>| {
        let patience = patience_ms.map(Duration::from_millis);
        let options = AskOptions { patience, ..AskOptions::default() };
        client.ask_with_at(follower, "n < 3", &options, Some("key")).unwrap()
    };
    let first = ask(Some(250));
    let answer: Value = first.json().unwrap();
    assert_eq!(answer["patience_ms"], 250, "{answer}");
    assert_eq!(ask(Some(250)).body, first.body);
    assert_eq!([ask(Some(0)).status, ask(None).status, ask(Some(5001)).status], [422, 422, 400]);
    let metrics = client.get_at(follower, "/metrics").unwrap().body;
    let line = format!("tallyproof_waited_for_total{{cause={}}} 0", answer["waited_for"]);
    let metrics = String::from_utf8_lossy(&metrics);
    assert!(metrics.contains(&line[..line.len() - 1]) && !metrics.contains(&line), "{metrics}");
    for bad in [json!(-1), json!("0"), json!(0.5)] {
        let reply = client.post("/v1/queries", &json!({"where": "true", "patience_ms": bad}));
        assert_eq!(reply.unwrap().status, 400);
    }
    for (typed, shown) in [("0", "only its tries"), ("1.5s", "1,500 ms")] {
        let printed = rig.tallyproof(&["ask", "n < 3", "--patience", typed]).stdout;
        let printed = String::from_utf8(printed).unwrap().replace('\n', " ");
        assert!(printed.contains(shown), "{printed}");
    }
}
