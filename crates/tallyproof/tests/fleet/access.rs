use std::fs;
use std::net::SocketAddr;
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_api::client::{Client, ClientConfig};
use tallyproof_querier::config::QuerierConfig;
use tokio::net::{TcpListener, TcpStream};

use crate::rig::{Rig, eventually, free_port};

#[test]
fn every_route_but_the_health_checks_challenges_and_sign_on_needs_a_token() {
    let rig = Rig::start(3, 0, 0);
    let document: Value = rig.client.get("/openapi.json").unwrap().json().unwrap();
    let mut open = Vec::new();
    for stranger in [rig.client_with(""), rig.client_with(&format!("tp_{:064}", 0))] {
        for (path, methods) in document["paths"].as_object().unwrap() {
            let url = path.replace(['{', '}'], "");
            for method in methods.as_object().unwrap().keys() {
                let reply = match method.as_str() {
                    "get" => stranger.get(&url),
                    "post" => stranger.post(&url, &json!({})),
                    "put" => stranger.put(&url, &json!({})),
                    _ => stranger.delete(&url),
                };
                if reply.unwrap().status != 401 {
                    open.push(path.as_str());
                }
            }
        }
    }
    let expected = [
        "/healthz",
        "/readyz",
        "/v1/challenge",
        "/v1/sign-on",
        "/v1/sign-on",
        "/v1/sign-on/finish",
    ];
    assert_eq!(open, expected.repeat(2));
}

#[test]
fn a_token_does_only_what_its_role_allows_until_it_is_revoked() {
    let rig = Rig::start(3, 0, 0);
    let secrets = ["reader", "analyst", "agent"]
        .map(|role| rig.run(&["token", "create", &format!("an-{role}"), "--role", role]));
    let [reader, analyst, agent] = secrets.each_ref().map(|secret| rig.client_with(secret));

    assert_eq!(reader.get_at(2, "/v1/queries").unwrap().status, 200);
    assert_eq!(reader.ask_at(1, "true", None).unwrap().status, 403);
    assert_eq!(agent.get("/v1/fleet").unwrap().status, 403);
    assert_eq!(analyst.get("/v1/tokens").unwrap().status, 403);
    assert_eq!(analyst.ask("true").unwrap().json::<Value>().unwrap()["asked_by"], "an-analyst");
    analyst.put("/v1/questions/all", &json!({ "where": "true" })).unwrap().success().unwrap();
    let named: Value = reader.get("/v1/questions").unwrap().json().unwrap();
    assert_eq!(named["questions"][0]["where"], "true");

    rig.run(&["token", "revoke", "an-analyst"]);
    eventually("the revoked token fails everywhere", || {
        (0..3).all(|querier| analyst.get_at(querier, "/v1/whoami").unwrap().status == 401)
    });
    let audit = rig.run(&["audit"]);
    let actions: Vec<_> = audit.lines().filter_map(|line| line.split_whitespace().nth(2)).collect();
    assert_eq!(actions[..3], ["token.revoke", "question.name", "token.create"]);
    assert!(!(audit + &rig.run(&["token", "list", "--json"])).contains(&secrets[1]));
}

#[test]
fn the_first_token_and_a_certificate_can_be_replaced() {
    let mut rig = Rig::start(3, 0, 0);
    rig.run(&["certify", "fleet", "q1", "127.0.0.1"]);
    assert!(rig.stop("q1", rustix::process::Signal::TERM));
    rig.launch("q1");
    rig.await_ready(0);

    assert_eq!(rig.client.delete("/v1/tokens/admin").unwrap().status, 409);
    let second = rig.client_with(&rig.run(&["token", "create", "ann", "--role", "admin"]));
    second.delete("/v1/tokens/admin").unwrap().success().unwrap();
    eventually("the first token fails", || rig.client.get("/v1/whoami").unwrap().status == 401);
}

#[test]
fn a_rotated_token_keeps_its_name_and_its_old_secrets_stop_working() {
    let rig = Rig::start(3, 0, 0);
    let status_everywhere = |secret: &str, status| {
        let client = rig.client_with(secret);
        eventually("every querier agrees", || {
            (0..3).all(|querier| client.get_at(querier, "/v1/whoami").unwrap().status == status)
        });
    };
    let first = rig.run(&["token", "create", "ann", "--role", "analyst", "--expires-in", "9d"]);
    let before = rig.get("/v1/tokens")["tokens"][1].take();
    let second = rig.run(&["token", "rotate", "ann", "--overlap", "1h"]);
    [&first, &second].into_iter().for_each(|secret| status_everywhere(secret, 200));

    let third = rig.run(&["token", "rotate", "ann"]);
    [&first, &second].into_iter().for_each(|secret| status_everywhere(secret, 401));
    let refusal: Value = rig.client_with(&first).get("/v1/whoami").unwrap().json().unwrap();
    assert!(refusal["reason"].as_str().unwrap().contains("rotated"));
    let ann = rig.client_with(&third);
    assert_eq!(ann.ask("true").unwrap().json::<Value>().unwrap()["asked_by"], "ann");
    assert_eq!(ann.post("/v1/tokens/ann/rotate", &json!({})).unwrap().status, 403);
    let listed = rig.get("/v1/tokens")["tokens"].take();
    assert_eq!(listed.as_array().unwrap().len(), 2);
    assert!(listed[1]["expires_at"] == before["expires_at"] && listed[1]["rotated_at"].is_string());

    let fourth = rig.run(&["token", "rotate", "ann", "--overlap", "1h"]);
    rig.run(&["token", "revoke", "ann"]);
    [&third, &fourth].into_iter().for_each(|secret| status_everywhere(secret, 401));
    assert!(rig.refusal(&["token", "rotate", "ann"]).contains("revoked"));
    assert!(rig.refusal(&["token", "rotate", "bob"]).contains("no token named bob"));
    assert_eq!(rig.run(&["audit"]).matches("token.rotate").count(), 3);
}

#[test]
fn an_admin_who_misses_the_reply_to_their_own_rotation_is_not_locked_out() {
    let rig = Rig::start(3, 0, 0);
    rig.run(&["token", "rotate", "admin"]);
    let admin = rig.client_with(&rig.run(&["token", "rotate", "admin"]));
    let ann = admin.post("/v1/tokens", &json!({ "name": "ann", "role": "admin" })).unwrap();
    let ann = rig.client_with(ann.json::<Value>().unwrap()["token"].as_str().unwrap());
    ann.post("/v1/tokens/admin/rotate", &json!({})).unwrap().success().unwrap();
    for old in [&rig.client, &admin] {
        eventually("the old secret fails", || old.get("/v1/whoami").unwrap().status == 401);
    }
}

#[test]
fn only_whoever_named_a_question_or_an_admin_changes_it() {
    let (rig, path) = (Rig::start(3, 0, 0), "/v1/questions/unpatched");
    let [ann, bob] = ["ann", "bob"].map(|name| rig.client_for(name, &["--role", "analyst"]));
    let body = serde_json::json!({ "where": "false" });
    let named = [&ann, &ann, &bob, &rig.client, &ann].map(|it| it.put(path, &body).unwrap().status);
    assert_eq!(named, [200, 200, 403, 200, 403]);
    assert_eq!([&ann, &rig.client].map(|it| it.delete(path).unwrap().status), [403, 204]);
}

/// Restarts `q3` behind a proxy. Once that is dropped, it can call the others, but hears of no change.
fn proxy_to_q3(rig: &mut Rig) -> tokio::runtime::Runtime {
    rig.stop("q3", Signal::KILL);
    let path = rig.path("fleet/q3/querier.toml");
    let front = QuerierConfig::load(&path).unwrap().listen_ledger;
    let back = SocketAddr::new(front.ip(), free_port());
    let config = fs::read_to_string(&path).unwrap();
    let line = |address| format!("listen_ledger = \"{address}\"");
    fs::write(&path, config.replace(&line(front), &line(back))).unwrap();

    let proxy = tokio::runtime::Runtime::new().unwrap();
    let listener = proxy.block_on(TcpListener::bind(front)).unwrap();
    proxy.spawn(async move {
        while let Ok((mut caller, _)) = listener.accept().await {
            tokio::spawn(async move {
                let mut q3 = TcpStream::connect(back).await?;
                tokio::io::copy_bidirectional(&mut caller, &mut q3).await
            });
        }
    });
    rig.launch("q3");
    rig.await_ready(2);
    proxy
}

#[test]
fn a_revoked_token_changes_nothing_through_a_querier_that_lags() {
    let mut rig = Rig::start(3, 0, 0);
    let proxy = proxy_to_q3(&mut rig);
    let token = rig.run(&["token", "create", "leaver", "--role", "admin"]);
    let mut config = ClientConfig::load(&rig.path("fleet/client.toml")).unwrap();
    config.url.drain(..2);
    let leaver = Client::new(&ClientConfig { token, ..config }).unwrap();
    eventually("q3 knows the token", || leaver.get("/v1/whoami").unwrap().status == 200);
    drop(proxy);
    eventually("it is revoked", || rig.client.delete("/v1/tokens/leaver").unwrap().status == 204);

    let replies = [
        leaver.post("/v1/tokens", &json!({ "name": "back", "role": "admin" })),
        leaver.put("/v1/sensitive-facts/patch", &json!({})),
    ];
    assert!(replies.into_iter().all(|reply| matches!(reply.unwrap().status, 401 | 503)));
    assert!(!rig.run(&["token", "list"]).contains("back"));
}

#[test]
fn a_revoked_token_learns_nothing_new_from_a_querier_that_catches_up_during_its_request() {
    let mut rig = Rig::start(3, 3, 1);
    // So that a question takes longer than catching up does.
    rig.stop("h0", Signal::KILL);
    for (at, path) in ["/v1/audit", "/v1/streams/audit", "/v1/queries"].into_iter().enumerate() {
        let name = format!("leaver-{at}");
        let leaver = rig.client_for(&name, &["--role", "admin"]);
        eventually("q3 knows the token", || leaver.get_at(2, "/v1/whoami").unwrap().status == 200);
        let request = || match path {
            "/v1/queries" => leaver.ask_at(2, "true", None),
            _ => leaver.get_at(2, path),
        };
        let reply = at_resumed_q3(&rig, || revoke(&rig, &name), request).unwrap();
        let body = String::from_utf8_lossy(&reply.body);
        let is_new = body.contains(r#""saved":true"#) || body.matches("token.revoke").count() > at;
        assert!(!is_new, "{path}: {body}");
    }
}

/// Has `q3` sleep through a change, and wake with a request waiting.
fn at_resumed_q3<T: Send>(rig: &Rig, change: impl FnOnce(), request: impl Fn() -> T + Send) -> T {
    rig.signal("q3", Signal::STOP);
    change();
    thread::scope(|scope| {
        let request = scope.spawn(request);
        thread::sleep(Duration::from_millis(200));
        rig.signal("q3", Signal::CONT);
        request.join().unwrap()
    })
}

/// A new token, and a client that calls only `q3`, which knows it.
fn client_of_q3(rig: &Rig, name: &str, role: &str) -> Client {
    let token = rig.run(&["token", "create", name, "--role", role]);
    let mut config = ClientConfig::load(&rig.path("fleet/client.toml")).unwrap();
    config.url = vec![config.url.remove(2)];
    let client = Client::new(&ClientConfig { token, ..config }).unwrap();
    eventually("q3 knows the token", || client.get("/v1/whoami").is_ok_and(|it| it.status == 200));
    client
}

fn revoke(rig: &Rig, name: &str) {
    let path = format!("/v1/tokens/{name}");
    eventually("it is revoked", || rig.client.delete(&path).is_ok_and(|it| it.status == 204));
}

#[test]
fn a_revoked_token_calls_no_webhook_through_a_querier_that_resumes() {
    let rig = Rig::start(3, 0, 0);
    let webhook = format!("http://127.0.0.1:{}", free_port());
    rig.run(&["monitor", "set", "m", "true", "--webhook", &webhook]);
    let leaver = client_of_q3(&rig, "leaver", "admin");
    let test = || leaver.post("/v1/monitors/m/test", &json!({})).map(|it| it.status);
    let status = at_resumed_q3(&rig, || revoke(&rig, "leaver"), test);
    assert!(matches!(status, Ok(401 | 503) | Err(_)), "{status:?}");
}

#[test]
fn a_fact_that_was_marked_during_a_queriers_pause_is_not_asked_about_there() {
    let rig = Rig::start(3, 1, 1);
    let ann = client_of_q3(&rig, "ann", "analyst");
    let mark = |fact: &str| {
        let path = format!("/v1/sensitive-facts/{fact}");
        let put = || rig.client.put(&path, &json!({}));
        eventually("it is marked", || put().is_ok_and(|it| it.status == 204));
    };
    _ = at_resumed_q3(&rig, || mark("pin"), || ann.ask_at(0, "pin > 4999", None));
    let set = || ann.put("/v1/monitors/m", &json!({ "where": "code > 4999" }));
    _ = at_resumed_q3(&rig, || mark("code"), set);

    rig.await_ready(2);
    let kept = [("queries?asked_by=ann", "answers"), ("monitors", "monitors")]
        .map(|(path, list)| rig.get(&format!("/v1/{path}"))[list].as_array().unwrap().len());
    assert_eq!(kept, [0, 0]);
}

#[test]
fn what_an_operator_does_to_the_ledger_is_audited() {
    let mut rig = Rig::start(3, 0, 0);
    crate::restore::ledger(&rig, "backup");
    crate::restore::restore(&mut rig);
    for words in [&["retention", "90d"][..], &["replace", "q3", "127.0.0.1:1"]] {
        rig.run(&[&["ledger", "--config", "fleet/q1/querier.toml"], words].concat());
    }
    eventually("each has one entry", || {
        let audit = rig.client.get_at(0, "/v1/streams/audit").unwrap().body;
        let entries = |action| String::from_utf8_lossy(&audit).matches(action).count();
        ["ledger.restore", "ledger.retention", "ledger.replace"].map(entries) == [1; 3]
    });
}

#[test]
fn a_revoked_token_reads_no_new_answer_through_a_querier_that_resumes() {
    let rig = Rig::start(5, 1, 1);
    for (at, part) in ["", "/evidence", ""].into_iter().enumerate() {
        let name = format!("leaver-{at}");
        let leaver = client_of_q3(&rig, &name, "reader");
        let id = std::sync::OnceLock::new();
        let change = || {
            revoke(&rig, &name);
            eventually("an answer is saved", || {
                let answer: Value = rig.client.ask_at(0, "true", None).unwrap().json().unwrap();
                answer["saved"] == true && id.set(answer["id"].as_str().unwrap().to_owned()).is_ok()
            });
        };
        let read = || leaver.get_at(0, &format!("/v1/queries/{}{part}", id.get().unwrap()));
        let status = at_resumed_q3(&rig, change, read).map(|it| it.status);
        assert!(!matches!(status, Ok(200)), "{at}");
    }
}

#[test]
fn a_misspelt_field_is_refused_and_not_left_out() {
    let rig = Rig::start(3, 0, 0);
    for (path, body, field) in [
        ("/v1/tokens", json!({"name": "one", "role": "agent", "max_uses": 1}), "max_uses"),
        ("/v1/tokens/admin/rotate", json!({"expires_in": 1}), "expires_in"),
        ("/v1/expiries", json!({"unseen_for_s": 86_400, "dryrun": true}), "dryrun"),
        ("/v1/queries", json!({"where": "true", "since": 604_800}), "since"),
    ] {
        let reply = rig.client.post(path, &body).unwrap();
        let said = String::from_utf8(reply.body).unwrap();
        assert!(
            reply.status == 400 && said.contains(&format!("field `{field}`")),
            "{path}: {said}"
        );
    }
}
