//! What can be seen of a question before its answer, and of a host's path with no relay.

use std::fs;
use std::sync::{Arc, Mutex};

use serde_json::{Value, json};
use tallyproof_api::client::Progress;

use crate::forwarding::leader;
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
    let others = leader(&rig).1;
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
    for (flags, state) in [(&[][..], "open"), (&["--no-direct-path"], "closed")] {
        let rig = Rig::with_inventory(flags);
        rig.verified("true");
        for querier in 0..5 {
            eventually("the path's state is known", || {
                let reply = rig.client().get_at(querier, "/v1/hosts/h3").unwrap();
                reply.json::<Value>().unwrap()["direct_path"] == state
            });
        }
        let shown = String::from_utf8(rig.tallyproof(&["host", "show", "h3"]).stdout).unwrap();
        assert!(shown.contains(&format!("Path with no relay: {state}")), "{shown}");
    }
}
