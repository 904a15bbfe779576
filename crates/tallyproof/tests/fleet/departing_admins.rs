//! Whoever revokes an admin says what becomes of the tokens and webhooks that it made.

use serde_json::{Value, json};
use tallyproof_api::client::Client;

use crate::rig::{Rig, eventually};

fn make(rig: &Rig, by: &Client, name: &str, role: &str) -> Client {
    secret_of(rig, by, "/v1/tokens", &json!({ "name": name, "role": role }))
}

fn secret_of(rig: &Rig, by: &Client, path: &str, body: &Value) -> Client {
    let made: Value = by.post(path, body).unwrap().success().unwrap().json().unwrap();
    rig.client_with(made["token"].as_str().unwrap())
}

fn set_webhook(by: &Client, monitor: &str) {
    let body = json!({ "where": "false", "webhook": "https://127.0.0.1:1/alarms" });
    by.put(&format!("/v1/monitors/{monitor}"), &body).unwrap().success().unwrap();
}

fn await_working(rig: &Rig, tokens: &[&str], webhooks: &[&str]) {
    let names = |kind: &str, works: fn(&Value) -> bool| {
        let all = rig.get(&format!("/v1/{kind}"))[kind].take();
        let working = all.as_array().unwrap().iter().filter(|it| works(it));
        Vec::from_iter(working.map(|it| it["name"].as_str().unwrap().to_owned()))
    };
    eventually(&format!("only {tokens:?} and {webhooks:?} work"), || {
        names("tokens", |it| it["revoked_at"].is_null()) == tokens
            && names("monitors", |it| !it["webhook"].is_null()) == webhooks
    });
}

#[test]
fn revoking_a_stolen_admin_token_ends_all_that_came_of_it_and_nothing_else() {
    let rig = Rig::start(3, 0, 0);
    let thief = make(&rig, &rig.client, "stolen", "admin");
    make(&rig, &rig.client, "metrics", "reader");
    make(&rig, &rig.client, "other", "analyst");
    set_webhook(&rig.client, "ours");
    let step = make(&rig, &thief, "step", "admin");
    let hidden = make(&rig, &step, "hidden", "admin");
    set_webhook(&hidden, "theirs");
    thief.delete("/v1/tokens/step?made=keep").unwrap().success().unwrap();
    let rotated =
        secret_of(&rig, &thief, "/v1/tokens/metrics/rotate", &json!({ "overlap_s": 600 }));

    let refusal = rig.refusal(&["token", "revoke", "stolen"]);
    let expected = "the token hidden, the token metrics, the webhook of theirs. Nothing was done";
    assert!(refusal.contains(expected), "{refusal}");
    await_working(&rig, &["admin", "hidden", "metrics", "other", "stolen"], &["ours", "theirs"]);

    rig.run(&["token", "revoke", "stolen", "--made", "end"]);
    await_working(&rig, &["admin", "other"], &["ours"]);
    for ended in [thief, hidden, rotated] {
        assert_eq!(ended.get("/v1/whoami").unwrap().status, 401);
    }
    assert_eq!(rig.get("/v1/monitors/theirs")["where"], "false");
}

#[test]
fn what_a_leaver_made_can_be_kept_and_ended_later_and_the_caller_is_spared() {
    let rig = Rig::start(3, 0, 0);
    let leaver = make(&rig, &rig.client, "leaver", "admin");
    let heir = make(&rig, &leaver, "heir", "admin");
    make(&rig, &leaver, "rollout", "agent");
    make(&rig, &heir, "ann", "analyst");
    let revoke = |choice: &str| heir.delete(&format!("/v1/tokens/leaver{choice}")).unwrap().status;
    assert_eq!(["", "?made=all", "?made=keep", ""].map(revoke), [409, 400, 204, 204]);
    await_working(&rig, &["admin", "ann", "heir", "rollout"], &[]);
    assert_eq!(revoke("?made=end"), 204);
    await_working(&rig, &["admin", "ann", "heir"], &[]);
}

#[test]
fn a_thief_who_rotated_the_callers_own_token_is_not_reported_as_gone() {
    let rig = Rig::start(3, 0, 0);
    let thief = make(&rig, &rig.client, "stolen", "admin");
    let bob = make(&rig, &rig.client, "bob", "admin");
    let as_bob = secret_of(&rig, &thief, "/v1/tokens/bob/rotate", &json!({ "overlap_s": 3600 }));
    let revoke = |by: &Client, choice: &str| {
        by.delete(&format!("/v1/tokens/stolen{choice}")).unwrap().status
    };
    assert_eq!(revoke(&bob, ""), 409);
    let step = make(&rig, &thief, "step", "admin");
    let hidden = make(&rig, &as_bob, "hidden", "admin");
    assert_eq!([revoke(&bob, "?made=end"), revoke(&bob, "?made=end")], [409, 409]);
    await_working(&rig, &["admin", "bob", "hidden"], &[]);

    assert_eq!(revoke(&make(&rig, &bob, "fresh", "admin"), "?made=end"), 204);
    await_working(&rig, &["admin", "fresh"], &[]);
    for ended in [thief, as_bob, step, hidden] {
        assert_eq!(ended.get("/v1/whoami").unwrap().status, 401);
    }
}
