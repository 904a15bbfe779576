//! Every route makes its change at most once, and never after a later one.

use std::collections::BTreeSet;
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_api::client::{ClientConfig, root_certs};

use crate::rig::{QUESTION, Rig, eventually, free_port};

/// Reads, questions, requests to a host or a webhook, signing on or out, and what nodes sign.
const SAFE_TO_REPEAT: [&str; 24] = [
    "POST /v1/hunt-answers",
    "POST /v1/check",
    "POST /v1/places",
    "POST /v1/trend",
    "POST /v1/feeds/hashes",
    "POST /v1/feeds/lists",
    "POST /v1/queries",
    "POST /v1/hosts/{host}/findings",
    "POST /v1/hosts/{host}/scans",
    "POST /v1/hosts/{host}/why",
    "POST /v1/monitors/{name}/test",
    "POST /v1/sign-on",
    "POST /v1/sign-on/finish",
    "POST /v1/sign-out",
    "POST /v1/clones",
    "DELETE /v1/clones",
    "POST /v1/findings",
    "POST /v1/hosts",
    "POST /v1/keepsakes",
    "POST /v1/notices",
    "POST /v1/readmissions/hosts",
    "POST /v1/readmissions/relays",
    "POST /v1/relays",
    "PUT /v1/why/{digest}",
];

/// The admin, with a client that repeats nothing by itself.
struct Caller {
    http: ureq::Agent,
    config: ClientConfig,
}

impl Caller {
    fn of(rig: &Rig) -> Self {
        let config = ClientConfig::load(&rig.path("fleet/client.toml")).unwrap();
        let tls = ureq::tls::TlsConfig::builder()
            .unversioned_rustls_crypto_provider(tallyproof_api::tls::provider())
            .root_certs(root_certs(config.ca_cert.as_deref()).unwrap());
        let http = ureq::Agent::config_builder().tls_config(tls.build()).proxy(None);
        Self {
            http: http.http_status_as_error(false).max_idle_connections(0).build().into(),
            config,
        }
    }

    /// `request` is the method and the path.
    fn send(&self, at: usize, request: &str, id: Option<&str>, body: &Value) -> (u16, String) {
        let (method, path) = request.split_once(' ').unwrap();
        let mut request = ureq::http::Request::builder()
            .method(method)
            .uri(format!("{}{path}", self.config.url[at]))
            .header("authorization", format!("Bearer {}", self.config.token));
        if let Some(id) = id {
            request = request.header("Tallyproof-Change", id);
        }
        let body = if body.is_null() { String::new() } else { body.to_string() };
        let mut reply = self.http.run(request.body(body).unwrap()).unwrap();
        (reply.status().as_u16(), reply.body_mut().read_to_string().unwrap())
    }

    fn until_done(
        &self,
        at: usize,
        request: &str,
        id: Option<&str>,
        body: &Value,
    ) -> (u16, String) {
        let mut reply = Default::default();
        eventually(request, || {
            reply = self.send(at, request, id, body);
            reply.0 != 503 && reply.1 != r#"{"status":"pending"}"#
        });
        reply
    }
}

fn new_id(rig: &Rig) -> String {
    let reply = rig.client.until_done(|client| client.get("/v1/change-id")).unwrap();
    reply.json::<Value>().unwrap()["id"].as_str().unwrap().into()
}

fn done_by_admin(rig: &Rig) -> Vec<Value> {
    let entries = rig.get("/v1/audit?limit=1000")["entries"].take();
    entries.as_array().unwrap().iter().filter(|it| it["by"] == "admin").cloned().collect()
}

fn addresses(entry: &str) -> Value {
    json!({ "kind": "addresses", "entries": [entry] })
}

/// Each route with the name in its path, its body and its status, in an order in which they work.
fn every_change(rig: &Rig) -> Vec<(&'static str, &'static str, Value, u16)> {
    let (now, none) = (jiff::Timestamp::now(), || Value::Null);
    let holiday = json!({ "from": now, "until": now + jiff::SignedDuration::from_hours(1) });
    let family = json!({ "lists": [{ "name": "b_addresses", "list": addresses("192.0.2.2") }] });
    let address = json!({ "address": format!("127.0.0.1:{}", free_port()) });
    vec![
        ("PUT /v1/monitors/{name}", "m", json!({ "where": QUESTION, "every_s": 1 }), 200),
        ("POST /v1/monitors/{name}/excuse", "m", json!({ "hosts": ["h0"] }), 200),
        ("DELETE /v1/monitors/{name}", "m", none(), 204),
        ("PUT /v1/lists/{name}", "a", addresses("192.0.2.1"), 201),
        ("DELETE /v1/lists/{name}", "a", none(), 204),
        ("PUT /v1/lists/{name}/family", "b", family, 201),
        ("DELETE /v1/lists/{name}/family", "b", none(), 204),
        ("PUT /v1/indicators/{name}", "i", json!({ "hashes": ["ab".repeat(32)] }), 201),
        ("DELETE /v1/indicators/{name}", "i", none(), 204),
        ("PUT /v1/questions/{name}", "q", json!({ "where": "true" }), 200),
        ("DELETE /v1/questions/{name}", "q", none(), 204),
        (
            "PUT /v1/hunts/{name}",
            "u",
            json!({ "where": "true", "for_s": 3600, "until_no": true }),
            200,
        ),
        ("POST /v1/hunts/{name}/excuse", "u", json!({ "hosts": ["h0"] }), 204),
        ("DELETE /v1/hunts/{name}", "u", none(), 204),
        ("PUT /v1/holidays/{name}", "h", holiday, 204),
        ("DELETE /v1/holidays/{name}", "h", none(), 204),
        ("PUT /v1/sensitive-facts/{path}", "pin", none(), 204),
        ("DELETE /v1/sensitive-facts/{path}", "pin", none(), 204),
        ("POST /v1/tokens", "", json!({ "name": "ann", "role": "reader" }), 201),
        ("POST /v1/tokens/{name}/rotate", "ann", json!({}), 200),
        ("DELETE /v1/tokens/{name}", "ann", none(), 204),
        ("DELETE /v1/sessions/{name}", "ann", none(), 404),
        ("DELETE /v1/quarantine/{relay}", "r0", none(), 404),
        ("DELETE /v1/quarantine", "", none(), 200),
        ("DELETE /v1/clones/{host}", "h0", none(), 204),
        ("DELETE /v1/restore", "", none(), 204),
        ("POST /v1/outages", "", json!({ "stores": ["s1"] }), 200),
        ("POST /v1/expiries", "", json!({ "unseen_for_s": 3600 }), 200),
        ("POST /v1/readmissions", "", json!({ "all_expired": true }), 200),
        ("PUT /v1/store-list", "", json!({ "csv": "store,subnets\ns0,10.0.0.0/24\n" }), 200),
        ("PUT /v1/settings", "", json!({ "check_in_s": 90 }), 204),
        ("PUT /v1/stores/{store}/lan", "s0", json!({ "lan": false }), 204),
        ("PUT /v1/stores/{store}/relays", "s0", rig.get("/v1/stores/s0/spare-relays"), 204),
        ("PUT /v1/relays/{relay}/zone", "r1", json!({ "zone": "north" }), 204),
        ("POST /v1/keys/rotations", "", json!({}), 202),
        ("DELETE /v1/hosts/{host}", "h1", none(), 204),
        ("DELETE /v1/relays/{relay}", "r0", none(), 204),
        ("PUT /v1/queriers/{name}/address", "q3", address, 204),
    ]
}

#[test]
fn at_every_route_a_repeat_gets_the_first_result_and_a_delayed_request_changes_nothing() {
    let mut rig = Rig::start(3, 6, 2);
    rig.stop("h1", Signal::KILL);
    let (caller, changes, mut served) = (Caller::of(&rig), every_change(&rig), BTreeSet::new());
    for (path, methods) in rig.get("/openapi.json")["paths"].as_object().unwrap() {
        let methods = methods.as_object().unwrap().keys().filter(|it| *it != "get");
        served.extend(methods.map(|method| format!("{} {path}", method.to_uppercase())));
    }
    let known = changes.iter().map(|it| it.0).chain(SAFE_TO_REPEAT).map(String::from);
    assert_eq!(served, known.collect(), "each route must be in this test");

    let mut made = Vec::new();
    for (route, name, body, status) in changes {
        let steps = route.split('/').map(|step| if step.starts_with('{') { name } else { step });
        let (request, delayed) = (Vec::from_iter(steps).join("/"), new_id(&rig));
        eventually(route, || {
            let id = new_id(&rig);
            let first = caller.until_done(0, &request, Some(&id), &body);
            // An alarm and an outage take a moment to begin.
            assert!([status, 409].contains(&first.0), "{route}: {first:?}");
            made.push((request.clone(), body.clone(), id, delayed.clone(), first.clone()));
            first.0 == status
        });
    }
    let undo = json!({ "check_in_s": 120 });
    assert_eq!(caller.until_done(0, "PUT /v1/settings", None, &undo).0, 204);

    let before = done_by_admin(&rig);
    for (request, body, id, delayed, first) in made {
        assert_eq!(caller.until_done(1, &request, Some(&id), &body), first, "{request}");
        let refusal = match &*request {
            "POST /v1/tokens" => 409,
            "DELETE /v1/hosts/h1" | "DELETE /v1/relays/r0" => 204,
            _ => 412,
        };
        assert_eq!(caller.until_done(2, &request, Some(&delayed), &body).0, refusal, "{request}");
    }
    assert_eq!(done_by_admin(&rig), before);
}

#[test]
fn an_id_stands_for_one_body_and_one_outcome_and_yields_to_a_later_request_that_had_no_id() {
    let rig = Rig::start(3, 0, 0);
    let (caller, list) = (Caller::of(&rig), "PUT /v1/lists/a");
    let status = |request, id, body: &Value| caller.until_done(0, request, id, body).0;
    let (refused, published) = (new_id(&rig), new_id(&rig));
    let question = json!({ "where": "peer in lists.a" });
    let refusal = status("PUT /v1/questions/q", Some(&refused), &question);
    assert_eq!(status(list, Some(&published), &addresses("192.0.2.1")), 201);
    assert_eq!(status(list, Some(&published), &addresses("192.0.2.2")), 422);
    assert_eq!(status("PUT /v1/questions/q", Some(&refused), &question), refusal);
    assert_eq!(rig.get("/v1/questions")["questions"], json!([]));

    let abandoned = new_id(&rig);
    assert_eq!(status(list, None, &addresses("192.0.2.1")), 200);
    assert_eq!(status(list, Some(&abandoned), &addresses("192.0.2.3")), 412);
    assert_eq!(status(list, Some("1-1-1-1-1"), &addresses("192.0.2.3")), 410);
    assert_eq!(status(list, Some("mine"), &addresses("192.0.2.3")), 400);
}

#[test]
fn a_request_from_before_a_restore_undoes_no_change_after_it() {
    let mut rig = Rig::start(3, 1, 0);
    let (caller, request) = (Caller::of(&rig), "PUT /v1/questions/q");
    let name =
        |id, wording: &str| caller.until_done(0, request, id, &json!({ "where": wording })).0;
    crate::restore::ledger(&rig, "backup");
    (0..100).for_each(|n| assert_eq!(name(None, &format!("{n} > 0")), 200));
    let delayed = new_id(&rig);
    crate::restore::restore(&mut rig);
    assert_eq!(name(None, "true"), 200);
    assert_eq!(name(Some(&delayed), "false"), 412);
}

#[test]
fn the_lists_of_one_file_are_all_published_or_none_is() {
    let rig = Rig::start(3, 0, 0);
    rig.client.put("/v1/lists/feed_domains", &addresses("192.0.2.1")).unwrap().success().unwrap();
    std::fs::write(rig.path("feed.txt"), "203.0.113.9\nevil[.]example\n").unwrap();
    let publish = ["list", "publish", "feed", "--from", "feed.txt"];
    assert!(rig.refusal(&publish).contains("feed_domains is a list of addresses"));
    assert_eq!(rig.get("/v1/lists")["lists"].as_array().unwrap().len(), 1);
    rig.run(&["list", "withdraw", "feed_domains"]);
    assert_eq!(rig.run(&publish).lines().count(), 2);
}

#[test]
fn a_repeated_or_delayed_revocation_spares_the_host_that_has_taken_the_name() {
    let mut rig = Rig::start(3, 1, 1);
    let (caller, request, none) = (Caller::of(&rig), "DELETE /v1/hosts/h0", &Value::Null);
    let held_up = new_id(&rig);
    // The second caller finds the revocation already under way.
    let ids = [(); 2].map(|()| {
        let id = new_id(&rig);
        eventually(request, || caller.send(0, request, Some(&id), none).0 < 300);
        id
    });
    assert_eq!(caller.until_done(0, request, None, none).0, 204);
    let delayed = new_id(&rig);
    rig.stop("h0", Signal::KILL);
    std::fs::remove_dir_all(rig.path("h0")).unwrap();
    rig.add(&["h0".into()]);

    let before = done_by_admin(&rig);
    for id in ids.into_iter().chain([held_up]) {
        assert_eq!(caller.until_done(1, request, Some(&id), none).0, 204);
    }
    assert_eq!(caller.until_done(1, &format!("{request}?repeat=true"), None, none).0, 409);
    assert_eq!(caller.until_done(1, request, Some(&delayed), none).0, 412);
    assert_eq!(done_by_admin(&rig), before);
    rig.await_hosts(0, 1);

    // After two minutes it can no longer be a repeat of that revocation.
    thread::sleep(Duration::from_secs(90));
    let late = format!("{request}?repeat=true");
    eventually("it revokes the new host", || caller.send(1, &late, None, none).0 == 202);
}

#[test]
fn a_change_that_is_held_up_between_two_requests_takes_no_new_id() {
    let rig = Rig::start(3, 0, 0);
    let (held_up, body) = (rig.client.for_one_change(), |it| json!({ "where": it }));
    held_up.put("/v1/questions/first", &body("true")).unwrap().success().unwrap();
    rig.client.put("/v1/questions/q", &body("true")).unwrap().success().unwrap();
    thread::sleep(Duration::from_secs(5));
    assert_eq!(held_up.put("/v1/questions/q", &body("false")).unwrap().status, 412);
}

#[test]
fn a_change_that_is_held_up_before_it_has_an_id_yields_only_to_a_later_one() {
    let rig = Rig::start(3, 0, 0);
    let (paths, body) = (["/v1/questions/a", "/v1/questions/b"], |it| json!({ "where": it }));
    let set = |path| _ = rig.client.put(path, &body("true")).unwrap().success().unwrap();
    paths.into_iter().for_each(set);
    let held_up = paths.map(|path| (path, rig.client.for_one_change()));
    thread::sleep(Duration::from_secs(8));
    set(paths[0]);
    assert_eq!(held_up.map(|(path, it)| it.put(path, &body("false")).unwrap().status), [412, 200]);
}

#[test]
fn a_revocation_that_is_held_up_before_it_has_an_id_spares_the_replacement() {
    let rig = Rig::start(3, 1, 1);
    let held_up = rig.client.for_one_change();
    thread::sleep(Duration::from_secs(8));
    rig.run(&["host", "revoke", "h0"]);
    rig.run(&["enrol", "agent", "--host", "h0", "--store", "s0", "--dir", "rebuilt"]);
    let outcome = held_up.until_done(|it| it.delete("/v1/hosts/h0"));
    assert!(rig.get("/v1/hosts/h0")["until"].is_null(), "{outcome:?}");
}

#[test]
fn deleting_what_is_not_there_settles_a_creation_that_was_given_up() {
    let rig = Rig::start(3, 0, 0);
    let (caller, question) = (Caller::of(&rig), json!({ "where": "true" }));
    for (kind, body) in
        [("lists", &addresses("192.0.2.1")), ("monitors", &question), ("questions", &question)]
    {
        let (given_up, path) = (new_id(&rig), format!("/v1/{kind}/a"));
        assert_eq!(rig.client.delete(&path).unwrap().status, 404);
        assert_eq!(caller.until_done(0, &format!("PUT {path}"), Some(&given_up), body).0, 412);
    }
}

#[test]
fn a_files_lists_leave_alone_one_that_was_published_apart_under_their_name_and_a_kind() {
    let rig = Rig::start(3, 0, 0);
    let publish = |name, entries: &str| {
        std::fs::write(rig.path("feed.txt"), entries).unwrap();
        ["list", "publish", name, "--from", "feed.txt"]
    };
    let entries = |name| rig.run(&["list", "show", name, "--entries"]).trim().to_owned();
    rig.run(&publish("c2_domains", "apart[.]example"));
    rig.client.put("/v1/lists/c2_addresses", &addresses("192.0.2.1")).unwrap().success().unwrap();
    let both = "192.0.2.2\nevil[.]example";
    assert!(rig.refusal(&publish("c2", both)).contains("was published apart from c2"));
    rig.run(&publish("c2", "evil[.]example"));
    assert_eq!(rig.run(&["list", "withdraw", "c2"]).trim(), "withdrew c2");
    assert_eq!(["c2_domains", "c2_addresses"].map(entries), ["apart.example", "192.0.2.1"]);

    // One of a file's lists stays with the others when it is corrected by itself.
    rig.run(&publish("aa", both));
    rig.run(&publish("aa_domains", "other[.]example"));
    assert_eq!(rig.run(&publish("aa", both)).lines().count(), 2);
    rig.run(&["list", "withdraw", "aa"]);
    assert_eq!(rig.get("/v1/lists")["lists"].as_array().unwrap().len(), 2);
}

#[test]
fn a_list_remembers_how_its_feed_is_to_be_read() {
    let rig = Rig::start(3, 0, 0);
    let feed = |host| format!("ip,network\n{host},203.0.0.0/12");
    let publish = ["list", "publish", "c2", "--from", "feed.txt"];
    std::fs::write(rig.path("feed.txt"), feed("203.0.113.7")).unwrap();
    assert!(rig.refusal(&publish).contains("--doubtful"));
    rig.run(&[&publish[..], &["--doubtful", "skip"]].concat());
    std::fs::write(rig.path("feed.txt"), feed("203.0.113.8")).unwrap();
    rig.run(&publish);
    assert_eq!(rig.run(&["list", "show", "c2", "--entries"]).trim(), "203.0.113.8");
    let read =
        rig.client.post("/v1/feeds/lists", &json!({"text": feed("203.0.113.9"), "name": "c2"}));
    assert_eq!(
        read.unwrap().json::<Value>().unwrap()["lists"][0]["entries"],
        json!(["203.0.113.9"])
    );
}

#[test]
fn a_change_that_is_held_up_yields_to_none_for_another_person_or_relay() {
    let rig = Rig::start(3, 0, 0);
    for (later, same, other) in [
        ("sessions/ann", "sessions/person:Ann", "sessions/bob"),
        ("quarantine/r0", "quarantine/r0", "quarantine/r1"),
    ] {
        let held_up = [same, other].map(|it| (format!("DELETE /v1/{it}"), new_id(&rig)));
        assert_eq!(rig.client.delete(&format!("/v1/{later}")).unwrap().status, 404);
        let send = |(request, id): (String, String)| {
            Caller::of(&rig).until_done(0, &request, Some(&id), &Value::Null).0
        };
        assert_eq!(held_up.map(send), [412, 404]);
    }
}

/// It has the same bytes as a new request, and a script that sends it may well mean it.
#[test]
fn a_repeat_with_no_id_is_a_new_change_and_is_in_the_audit_log_as_one() {
    let rig = Rig::start(3, 0, 0);
    for wording in ["true", "false", "true"] {
        Caller::of(&rig).until_done(0, "PUT /v1/questions/q", None, &json!({ "where": wording }));
    }
    assert_eq!(rig.get("/v1/questions")["questions"][0]["where"], "true");
    assert_eq!(done_by_admin(&rig).iter().filter(|it| it["action"] == "question.name").count(), 3);
}

#[test]
fn a_repeat_with_no_id_is_refused_only_if_it_would_undo_another_tokens_change() {
    let rig = Rig::start(3, 0, 0);
    let (admin, mut ann) = (Caller::of(&rig), Caller::of(&rig));
    ann.config.token = rig.run(&["token", "create", "ann", "--role", "admin"]);
    let send = |caller: &Caller, at, request: &str, entry: Option<&str>| {
        caller.until_done(at, request, None, &entry.map(addresses).unwrap_or_default())
    };
    let publish = |caller, at, entry| send(caller, at, "PUT /v1/lists/a", Some(entry));
    for caller in [&admin, &ann, &admin] {
        assert!(publish(caller, 0, "192.0.2.1").0 < 300, "it undoes nothing");
    }
    assert_eq!(send(&ann, 1, "DELETE /v1/lists/a", None).0, 204);
    let (status, refusal) = publish(&admin, 2, "192.0.2.1");
    assert!(status == 409 && refusal.contains("may_be_a_repeat"), "{refusal}");
    assert_eq!(publish(&admin, 2, "192.0.2.2").0, 201);
    assert_eq!(send(&ann, 0, "DELETE /v1/lists/a", None).0, 409);
    assert_eq!(ann.until_done(0, "DELETE /v1/lists/a", Some(&new_id(&rig)), &Value::Null).0, 204);
}

/// The second request stands for one that a proxy held up, and that its sender gave up.
#[test]
// Known bug (lost data): journal/bugs/r4-repeat-with-no-id.md
#[should_panic(expected = "it undid the later change")]
fn a_request_with_no_id_that_first_arrives_late_undoes_no_later_change() {
    let rig = Rig::start(3, 0, 0);
    for (id, wording) in [(Some(&*new_id(&rig)), "false"), (None, "true")] {
        Caller::of(&rig).until_done(0, "PUT /v1/questions/q", id, &json!({ "where": wording }));
    }
    let wording = &rig.get("/v1/questions")["questions"][0]["where"];
    assert_eq!(wording, "false", "it undid the later change");
}

/// The last request stands for a repeat of the first.
#[test]
fn a_repeat_with_no_id_undoes_no_later_change() {
    let rig = Rig::start(3, 0, 0);
    let put = |id: Option<&str>, wording| {
        Caller::of(&rig).until_done(0, "PUT /v1/questions/q", id, &json!({ "where": wording })).0
    };
    put(None, "true");
    assert!(put(Some(&new_id(&rig)), "false") < 300);
    put(None, "true");
    let wording = &rig.get("/v1/questions")["questions"][0]["where"];
    assert_eq!(wording, "false", "it undid the later change");
}

#[test]
fn a_request_with_no_id_that_lay_in_a_frozen_querier_past_its_deadline_is_not_applied() {
    let rig = Rig::start(3, 0, 0);
    let put = |at, wording| {
        Caller::of(&rig).until_done(at, "PUT /v1/questions/q", None, &json!({ "where": wording }))
    };
    put(0, "1 == 1");
    let held_up = Caller::of(&rig);
    rig.signal("q1", Signal::STOP);
    let given_up_at = Instant::now() + Duration::from_secs(5);
    let held_up = thread::spawn(move || {
        held_up.send(0, "PUT /v1/questions/q", None, &json!({ "where": "true" }))
    });
    thread::sleep(given_up_at - Instant::now());
    put(1, "false");
    rig.signal("q1", Signal::CONT);
    assert_eq!(held_up.join().unwrap().0, 503);
    let questions: Value = serde_json::from_str(
        &Caller::of(&rig).until_done(1, "GET /v1/questions", None, &Value::Null).1,
    )
    .unwrap();
    assert_eq!(questions["questions"][0]["where"], "false");
    assert!(put(0, "2 == 2").0 < 300);
}

#[test]
fn a_name_that_has_just_passed_to_another_machine_is_revoked_only_with_an_id_or_the_key() {
    let rig = Rig::start(3, 1, 2);
    let (caller, none) = (Caller::of(&rig), &Value::Null);
    assert_eq!(caller.until_done(0, "DELETE /v1/hosts/h0", None, none).0, 204);
    rig.run(&["enrol", "agent", "--move", "--dir", "h1", "--host", "renamed", "--store", "s0"]);
    for host in ["h0", "h1"] {
        rig.run(&[
            "enrol",
            "agent",
            "--host",
            host,
            "--store",
            "s0",
            "--dir",
            &format!("new-{host}"),
        ]);
        let (status, refusal) =
            caller.until_done(1, &format!("DELETE /v1/hosts/{host}"), None, none);
        assert!(status == 409 && refusal.contains("name_changed_hands"), "{refusal}");
    }
    let by_key = format!("DELETE /v1/hosts/{}", rig.get("/v1/hosts/h0")["key"].as_str().unwrap());
    assert_eq!(caller.until_done(1, &by_key, None, none).0, 204);
    assert_eq!(caller.until_done(1, "DELETE /v1/hosts/h1", Some(&new_id(&rig)), none).0, 204);
    rig.await_hosts(0, 1);
}

#[test]
fn a_change_that_is_held_up_yields_only_to_one_of_the_same_list_or_store() {
    let mut rig = Rig::start(3, 6, 2);
    rig.stop("h1", Signal::KILL);
    let caller = Caller::of(&rig);
    let publish = |family: &str, name: &str| {
        let body = json!({ "lists": [{ "name": name, "list": addresses("192.0.2.1") }] });
        (format!("PUT /v1/lists/{family}/family"), body)
    };
    let alone = |name| publish(name, name);
    let withdraw = |path: &str| (format!("DELETE /v1/lists/{path}"), Value::Null);
    for (held_up, later, yields) in [
        (alone("a_addresses"), alone("a_hashes"), false),
        (alone("a_addresses"), alone("a"), false),
        (alone("a"), alone("a_addresses"), false),
        (alone("b_addresses"), publish("b", "b_addresses"), true),
        (publish("b", "b_addresses"), alone("b_addresses"), true),
        (withdraw("b/family"), alone("b_addresses"), true),
        (alone("b_addresses"), withdraw("b/family"), true),
        (publish("c", "c_addresses"), withdraw("c_addresses"), true),
        (publish("c", "c_addresses"), withdraw("c/family"), true),
    ] {
        let id = new_id(&rig);
        caller.until_done(0, &later.0, Some(&new_id(&rig)), &later.1);
        let reply = caller.until_done(1, &held_up.0, Some(&id), &held_up.1);
        let expected = if yields { 412..413 } else { 200..300 };
        assert!(expected.contains(&reply.0), "{held_up:?} after {later:?}: {reply:?}");
    }

    let confirm = |store, id: &str| {
        caller.until_done(0, "POST /v1/outages", Some(id), &json!({ "stores": [store] })).0
    };
    let held_up = ["s0", "s1"].map(|store| (store, new_id(&rig)));
    eventually("its host is unheard", || {
        rig.client.ask_at(0, "true", None).ok();
        confirm("s1", &new_id(&rig)) == 200
    });
    // The other store has nothing to confirm, unless an answer has just missed its host.
    let statuses = held_up.map(|(store, id)| confirm(store, &id));
    assert!(matches!(statuses, [200 | 409, 412]), "{statuses:?}");
}
