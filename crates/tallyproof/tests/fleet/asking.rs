use std::time::Duration;
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::rig::{QUESTION, Rig, eventually};

#[test]
fn an_answer_is_saved_reads_back_the_same_everywhere_and_verifies_offline() {
    let rig = Rig::start(3, 3, 4);
    let reply = rig.client.ask_at(0, QUESTION, None).unwrap();
    let answer: Value = reply.json().unwrap();
    assert_eq!((&answer["status"], &answer["count"]), (&json!("verified"), &json!(2)), "{answer}");
    assert_eq!((&answer["saved"], &answer["asked_by"]), (&json!(true), &json!("admin")));

    let id = answer["id"].as_str().unwrap();
    for querier in 0..3 {
        assert_eq!(
            rig.client.get_at(querier, &format!("/v1/queries/{id}")).unwrap().body,
            reply.body
        );
        assert_eq!(rig.client.get_at(querier, "/v1/queries/00").unwrap().status, 404);
    }
    let found: Value = rig.client.get("/v1/queries?text=PATCH").unwrap().json().unwrap();
    assert_eq!(found["answers"], json!([answer]));

    let mut evidence: Value =
        rig.client.get(&format!("/v1/queries/{id}/evidence")).unwrap().json().unwrap();
    fs::write(rig.path("fleet.json"), rig.client.get("/v1/fleet").unwrap().body).unwrap();
    let verify = |evidence: &Value| {
        fs::write(rig.path("evidence.json"), format!("{evidence:#}")).unwrap();
        let mut command = rig.command(&["verify", "evidence.json", "--fleet", "fleet.json"]);
        command.output().unwrap().status.code()
    };
    assert_eq!(verify(&evidence), Some(0));
    evidence["witnesses"][0]["signature"] = evidence["witnesses"][1]["signature"].clone();
    assert_eq!(verify(&evidence), Some(1));

    assert_eq!(rig.ask(QUESTION).0, 0);
    let (code, refusal) = rig.ask("patch == ");
    assert_eq!((code, &refusal["status"], &refusal["line"]), (5, &json!("refused"), &json!(1)));
}

#[test]
fn an_answer_is_explained_on_request_and_saved_without_its_explanation() {
    let rig = Rig::start(3, 3, 4);
    let reply = rig.client.post("/v1/queries?explain=true", &json!({ "where": QUESTION }));
    let mut answer: Value = reply.unwrap().json().unwrap();
    let path = format!("/v1/queries/{}", answer["id"].as_str().unwrap());
    assert_eq!(answer["explanation"]["headline"], "2 hosts match", "{answer}");
    assert_eq!(rig.get(&format!("{path}?explain=true")), answer);
    assert_eq!(rig.get("/v1/queries?text=patch&explain=true")["answers"], json!([answer]));

    answer.as_object_mut().unwrap().remove("explanation");
    assert_eq!(rig.get(&path), answer);
}

#[test]
fn each_answer_counts_once_against_the_store_that_it_waited_for() {
    let rig = Rig::start(3, 3, 4);
    let terms = || {
        let at = |querier| {
            let page = String::from_utf8(rig.client.get_at(querier, "/metrics").unwrap().body);
            page.unwrap()
                .lines()
                .find(|it| it.starts_with("tallyproof_ledger_term "))
                .map(String::from)
        };
        [0, 1, 2].map(|querier| at(querier).unwrap())
    };
    let delayed = || -> u64 {
        let stores = rig.get("/v1/stores")["stores"].take();
        let of = |store: &Value| store["flow"]["answers_delayed"].as_u64();
        stores.as_array().unwrap().iter().filter_map(of).sum()
    };
    // A new leader would rightly ask again, so only a period without an election counts.
    eventually("a term outlasts a question", || {
        let (terms_before, before) = (terms(), delayed());
        assert_eq!(rig.ask(QUESTION).0, 0);
        let (after, is_same_term) = (delayed(), terms() == terms_before);
        assert!(after == before + 1 || !is_same_term, "{before}, then {after}");
        is_same_term
    });
}

#[test]
fn racing_repeats_of_an_idempotency_key_save_one_answer() {
    let rig = Rig::start(3, 3, 2);
    let client = &rig.client;
    let replies: Vec<_> = thread::scope(|scope| {
        let ask =
            |n: usize| scope.spawn(move || client.ask_at(n % 3, QUESTION, Some("k")).unwrap().body);
        (0..9).map(ask).collect::<Vec<_>>().into_iter().map(|ask| ask.join().unwrap()).collect()
    });
    assert!(replies.iter().all(|reply| *reply == replies[0]));
    assert_eq!(client.ask_at(2, QUESTION, Some("k")).unwrap().body, replies[0]);
    let found: Value = client.get("/v1/queries?text=patch").unwrap().json().unwrap();
    assert_eq!(found["answers"].as_array().unwrap().len(), 1);

    let unasked = client.post("/v1/queries", &json!({"where": QUESTION, "only_if_saved": true}));
    assert_eq!(unasked.unwrap().status, 503);

    let other = client.ask_at(1, "false", Some("k")).unwrap();
    assert_eq!((other.status, &other.json::<Value>().unwrap()["status"]), (422, &json!("refused")));
}

#[test]
fn one_misspelt_label_among_others_has_a_warning() {
    let rig = Rig::start(3, 1, 2);
    let warnings = |question| rig.ask(question).1["warnings"].to_string();
    assert!(warnings("store in ['s0', 's01']").contains(r#"store is named `\"s01\"`"#));
    assert!(warnings("host == 'h0' || 'h11' == host").contains(r#"host is named `\"h11\"`"#));
    assert!(warnings("region != 'wset'").contains(r#"region is named `\"wset\"`"#));
    assert!(!warnings("store in ['s0', 's1'] && ['x'].all(host, host == 'x')").contains("named"));
}

#[test]
fn watch_prints_a_warning_that_comes_after_its_first_answer() {
    let rig = Rig::start(3, 1, 4);
    eventually("the facts are read", || rig.ask("patch != ''").1["count"] == 4);
    let mut watch = rig.command(&["watch", QUESTION, "--every", "1s", "--json"]);
    let file = |name| fs::File::create(rig.path(name)).unwrap();
    let mut watch = watch.stdout(file("out")).stderr(file("err")).spawn().unwrap();
    let read = |name| fs::read_to_string(rig.path(name)).unwrap();
    let answers = |part| read("out").matches(part).count();
    eventually("there is an answer", || answers("answered_at") > 0);
    rig.set_facts("h3", json!({}));
    eventually("answers warn", || answers("The question failed on 1 of") > 1);
    watch.kill().and_then(|()| watch.wait()).unwrap();
    assert!(read("err").contains("The question failed on 1 of"), "{}", read("err"));
}

#[test]
fn a_comparison_that_no_host_could_satisfy_is_refused_wherever_it_is_written() {
    let (rig, slip) = (Rig::start(3, 3, 1), "'eve' in local_users");
    let wording = json!({"where": slip});
    for reply in [
        rig.client.post("/v1/queries", &wording),
        rig.client.post("/v1/queries", &json!({"where": "true", "group_by": slip})),
        rig.client.post("/v1/check", &wording),
        rig.client.post("/v1/hosts/h1/why", &wording),
        rig.client.put("/v1/questions/q", &wording),
        rig.client.put("/v1/monitors/m", &json!({"where": slip, "every_s": 60, "above": 0})),
    ] {
        let said: Value = reply.unwrap().json().unwrap();
        assert!(said["reason"].as_str().is_some_and(|it| it.contains("never equals")), "{said}");
    }
}

#[test]
fn a_repeat_gets_its_saved_answer_from_a_querier_that_is_behind_although_its_list_is_gone() {
    let rig = Rig::start(5, 1, 1);
    let ask = |querier| rig.client.ask_at(querier, "patch in lists.gone", Some("key")).unwrap();
    rig.signal("q5", Signal::STOP);
    let list = json!({ "kind": "text", "entries": ["7.2"] });
    rig.client.until_done(|it| it.put("/v1/lists/gone", &list)).unwrap();
    eventually("the answer is saved", || ask(0).status == 200);
    rig.run(&["list", "withdraw", "gone"]);
    let saved = ask(0).body;
    thread::scope(|scope| {
        let repeats = [(); 8].map(|()| scope.spawn(|| ask(4)));
        thread::sleep(Duration::from_millis(100));
        rig.signal("q5", Signal::CONT);
        for reply in repeats.map(|it| it.join().unwrap()) {
            assert!(reply.body == saved || reply.status == 503, "{}", reply.status);
        }
    });
}
