//! A question is its words, its period and its lists' versions. What follows when any of them changes?

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::{Value, json};
use tallyproof_api::client::Client;

use crate::monitors::{
    await_awaited, await_check, await_recovery, get, infect, printed, put, strike, types,
};
use crate::rig::{Rig, eventually};

fn publish(client: &Client, entries: &[&str]) -> u16 {
    client.put("/v1/lists/feed", &json!({ "kind": "text", "entries": entries })).unwrap().status
}

fn name(client: &Client, wording: &str) -> u16 {
    client.put("/v1/questions/q", &json!({ "where": wording })).unwrap().status
}

#[test]
fn a_no_to_an_earlier_version_of_a_list_ends_no_alarm() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    publish(&rig.client(), &["0"]);
    put(&rig, "m", json!({ "where": "n in lists.feed", "every_s": 1 }));
    strike(&rig, "switch-off", 20..21, json!({}));
    await_check(&rig, "count", 1);
    await_check(&rig, "at_most", 2);
    strike(&rig, "facts", 0..1, json!({ "n": 999 }));
    await_awaited(&rig, [20]);
    strike(&rig, "switch-off", 10..11, json!({}));
    await_check(&rig, "at_most", 2);
    await_awaited(&rig, [20]);

    publish(&rig.client(), &["0", "10"]);
    strike(&rig, "switch-on", 20..21, json!({}));
    await_awaited(&rig, [10]);
    publish(&rig.client(), &["0"]);
    rig.fault(&["heal"]);
    assert_eq!(types(&await_recovery(&rig)).pop(), Some("recovered"));
}

#[test]
fn a_silent_match_outlasts_a_rewording_unless_that_rules_it_out() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    let set = |words: &str| put(&rig, "m", json!({ "where": words, "every_s": 1, "above": 1 }));
    infect(&rig, 1);
    set("infected");
    await_check(&rig, "count", 1);
    strike(&rig, "switch-off", 0..1, json!({}));
    await_check(&rig, "unconfirmed", 1);
    set("infected ");
    strike(&rig, "facts", 1..2, json!({ "infected": true }));
    await_check(&rig, "count", 1);
    eventually("it fires", || get(&rig, "/v1/monitors/m")["state"] == "firing");

    for (region, unconfirmed) in [("wset", 0), ("west", 1)] {
        set(&format!("infected && region == '{region}'"));
        await_check(&rig, "unconfirmed", unconfirmed);
    }
    set("infected && store != 's0'");
    assert_eq!(types(&await_recovery(&rig)).pop(), Some("recovered"));
}

#[test]
fn a_no_that_comes_from_its_labels_cures_no_match() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    let set = |words: &str| put(&rig, "m", json!({ "where": words, "every_s": 1 }));
    infect(&rig, 1);
    set("infected");
    await_check(&rig, "count", 1);
    strike(&rig, "facts", 0..1, json!({}));
    await_check(&rig, "unconfirmed", 1);
    let host = get(&rig, "/v1/monitors/m")["unconfirmed_hosts"][0].take();
    for (words, unconfirmed) in [("store == 's1' && infected", 0), ("infected", 1)] {
        set(words);
        await_check(&rig, "unconfirmed", unconfirmed);
        let matches = get(&rig, &format!("/v1/hosts/{}/matches", host.as_str().unwrap()));
        assert_eq!(matches["monitors"][0].is_object(), unconfirmed == 1, "{words}");
    }
}

#[test]
fn a_watch_follows_the_wording_of_a_named_question() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    name(&rig.client(), "n < 0");
    let mut watch = rig.command(&["watch", "--named", "q", "--every", "1s", "--json"]);
    let mut watch = watch.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(watch.stdout.take().unwrap()).lines();
    let mut answers = lines.map(|it| serde_json::from_str::<Value>(&it.unwrap()).unwrap());
    answers.find(|it| it["where"] == "n < 0");
    name(&rig.client(), "n < 12");
    // By the second such answer, it has said all that it will about the first.
    let reworded = answers.take(30).filter(|it| it["where"] == "n < 12").nth(1);
    watch.kill().unwrap();
    let said = String::from_utf8(watch.wait_with_output().unwrap().stderr).unwrap();
    assert!(reworded.is_some() && said.contains("It has been reworded"), "{said}");
}

#[test]
fn changing_a_list_takes_the_right_to_change_each_question_that_reads_it() {
    let rig = Rig::with_inventory(&["--loss", "0"]);
    let [ann, bob] = ["ann", "bob"].map(|name| {
        rig.client_with(printed(&rig, &["token", "create", name, "--role", "analyst"]).trim())
    });
    assert_eq!([publish(&ann, &["1"]), publish(&bob, &["2"])], [201, 201]);
    assert_eq!(name(&ann, "n in lists.feed"), 200);
    assert_eq!([publish(&ann, &["3"]), publish(&bob, &["4"])], [201, 403]);
    let monitor = json!({ "where": "n in lists.feed", "above": 9 });
    assert_eq!(ann.put("/v1/monitors/m", &monitor).unwrap().status, 200);

    printed(&rig, &["sensitive", "mark", "n"]);
    assert_eq!(name(&ann, "n == 5"), 403);
    for reader in ["/v1/questions/q", "/v1/monitors/m"] {
        assert_eq!(publish(&ann, &["5"]), 403, "{reader}");
        assert_eq!(ann.delete(reader).unwrap().status, 204);
    }
    assert_eq!(publish(&ann, &["5"]), 201);
}
