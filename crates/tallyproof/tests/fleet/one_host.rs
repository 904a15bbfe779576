//! From a host to the next step, on real agents with planted files.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_agent::AgentConfig;

use crate::rig::{QUESTION, Rig, eventually};

const RULES: &str = r#"rule Other { condition: false }
    rule Skimmer { meta: cve = "CVE-2026-1" strings: $a = "track2=" condition: $a }"#;

fn plant(rig: &Rig, host: &str, name: &str) -> String {
    let path = rig.path(host).join("files").join(name);
    fs::write(&path, "POST track2=4111").unwrap();
    fs::write(rig.path("skimmer.yar"), RULES).unwrap();
    path.to_str().unwrap().into()
}

/// Plants a file with a long and awkward name on `h1`, and waits until it is found.
fn infect(rig: &Rig) -> String {
    let path = plant(rig, "h1", &r#"a "quoted\" café "#.repeat(8));
    rig.run(&["indicator", "publish", "skimmer", "--yara", "skimmer.yar", "--wait", "90s"]);
    path
}

fn json_of(rig: &Rig, args: &[&str]) -> Value {
    serde_json::from_str(&rig.run(&[args, &["--json"]].concat())).unwrap()
}

/// The first scan that `tallyproof host VERB HOST` gives: its state, whether it has every match, and
/// each rule with its path.
fn first_scan(rig: &Rig, verb: &str, host: &str) -> Value {
    let output = json_of(rig, &["host", verb, host]);
    let scan = &output.get("findings").unwrap_or(&output)["scans"][0];
    let matches = scan["matches"].as_array().into_iter().flatten();
    let mut matches: Vec<_> = matches.map(|it| json!([it["rule"], it["path"]])).collect();
    matches.sort_by_key(Value::to_string);
    json!([scan["state"], scan["has_every_match"], matches])
}

#[test]
fn a_host_names_the_rule_and_the_whole_path_and_every_querier_keeps_that_once_it_is_gone() {
    let mut rig = Rig::start(3, 3, 2);
    let found = json!(["found", false, [["Skimmer", infect(&rig)]]]);
    assert_eq!(rig.get("/v1/hosts/h1/findings")["progress"], "never_asked");
    assert_eq!(first_scan(&rig, "files", "h1"), found);
    assert_eq!(first_scan(&rig, "files", "h0"), json!(["clean", false, []]));

    let (md5, pattern) = ("900150983cd24fb0d6963f7d28e17f72", rig.path("h0/files/a*"));
    let path = rig.path("h0/files/abc");
    fs::write(&path, "abc").unwrap();
    for (kind, rule) in [("hash", md5), ("path", pattern.to_str().unwrap())] {
        rig.run(&["indicator", "publish", kind, &format!("--{kind}"), rule, "--wait", "90s"]);
        let stale = rig.get("/v1/hosts/h1/findings");
        assert_eq!(
            [&stale["scans"][1]["indicator"], &stale["scans"][1]["state"]],
            [kind, "unknown"]
        );
        assert_eq!(first_scan(&rig, "files", "h0"), json!(["found", false, [[rule, path]]]));
        rig.run(&["indicator", "withdraw", kind]);
    }

    rig.stop("h1", Signal::KILL);
    for verb in ["files", "scan"] {
        assert!(rig.refusal(&["host", verb, "h1"]).contains("was not heard"));
    }
    rig.run(&["host", "revoke", "h1"]);
    assert!(rig.refusal(&["host", "scan", "h1"]).contains("has left the fleet"));
    assert_eq!(first_scan(&rig, "show", "h1"), found);
    for querier in 0..3 {
        let reply = rig.client.get_at(querier, "/v1/hosts/h1/findings").unwrap();
        assert_eq!(
            reply.json::<Value>().unwrap()["scans"][0]["matches"][0]["path"],
            found[2][0][1]
        );
    }
}

#[test]
fn only_the_host_that_is_told_to_scans_again_and_it_lists_every_file() {
    let mut rig = Rig::start(5, 1, 2);
    let paths = [infect(&rig), plant(&rig, "h1", "second")];
    let late = plant(&rig, "h0", "late");
    let both = paths.each_ref().map(|path| json!(["Skimmer", path]));
    // No question passes for a request, which would be in no audit log.
    assert_eq!(rig.ask(r#"host == "h0" // scan 100"#).1["count"], 1);
    assert_eq!(first_scan(&rig, "scan", "h1"), json!(["found", true, both]));
    assert_eq!(first_scan(&rig, "files", "h0")[0], "clean");

    // The host may send its report to the querier that is dead.
    rig.stop("q1", Signal::KILL);
    rig.await_hosts(1, 2);
    assert_eq!(first_scan(&rig, "scan", "h0"), json!(["found", true, [["Skimmer", late]]]));
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    assert_eq!(first_scan(&rig, "scan", "h1"), json!(["clean", false, both]));
    assert!(rig.run(&["host", "show", "h1"]).contains("An earlier scan found"));
    assert_eq!(rig.ask("indicators.skimmer").1["hosts"], json!(["h0"]));
    assert!(rig.get("/v1/audit").to_string().contains("host.scan"));
}

/// Has `h0` scan with rules of its own, and waits for a match.
fn use_own_rules(rig: &mut Rig) {
    let mut config = AgentConfig::load(&rig.path("h0/agent.toml")).unwrap();
    let yara = json!({ "rules": [rig.path("skimmer.yar")], "paths": [rig.path("h0/files")] });
    config.facts.yara = Some(serde_json::from_value(yara).unwrap());
    config.save(&rig.path("h0/agent.toml")).unwrap();
    rig.stop("h0", Signal::TERM);
    rig.launch("h0");
    eventually("it matches", || rig.ask(r#""CVE-2026-1" in signatures"#).1["count"] == 1);
}

#[test]
fn a_question_about_a_hosts_files_sees_more_of_them_than_a_report_lists() {
    let mut rig = Rig::start(3, 1, 1);
    (0..60).for_each(|n| _ = plant(&rig, "h0", &n.to_string()));
    use_own_rules(&mut rig);
    assert_eq!(rig.ask("size(signature_files) == 60").1["count"], 1);
    let scan = first_scan(&rig, "files", "h0");
    assert_eq!((&scan[1], scan[2].as_array().unwrap().len()), (&json!(false), 50));
}

#[test]
fn a_host_reports_and_repeats_the_scan_with_its_own_rules_too() {
    let mut rig = Rig::start(3, 1, 1);
    assert_eq!(json_of(&rig, &["host", "scan", "h0"])["scans"], json!([]));
    let first = plant(&rig, "h0", "first");
    use_own_rules(&mut rig);

    let both = [first, plant(&rig, "h0", "second")].map(|path| json!(["Skimmer", path]));
    assert_eq!(first_scan(&rig, "files", "h0"), json!(["found", true, both[..1]]));
    assert_eq!(first_scan(&rig, "scan", "h0"), json!(["found", true, both]));
}

#[test]
fn an_agent_can_save_two_reports_for_each_request_and_only_about_itself() {
    let rig = Rig::start(3, 1, 2);
    let report = |request: u64, is_scanning: bool, state: &str| {
        let findings = [json!({ "state": state, "matches": [], "has_every_match": false })];
        let report =
            json!({ "request": request, "is_scanning": is_scanning, "findings": findings });
        rig.client_as("h0").post("/v1/findings", &report).unwrap().success().unwrap();
        rig.get("/v1/hosts/h0/findings")["scans"][0]["state"].clone()
    };
    assert_eq!(report(1, false, "unasked"), Value::Null);
    rig.signal("h0", Signal::STOP);
    assert!(rig.refusal(&["host", "files", "h0"]).contains("not heard"));
    assert_eq!([report(1, true, "first"), report(2, true, "again")], ["first"; 2]);
    assert_eq!([report(3, false, "last"), report(4, false, "again")], ["last"; 2]);
    assert_eq!(rig.get("/v1/hosts/h1/findings")["scans"], json!([]));
}

#[test]
fn a_host_lists_its_paths_and_the_monitors_and_answers_that_it_matched_and_no_others() {
    let rig = Rig::start(3, 3, 3);
    rig.run(&["monitor", "set", "old", QUESTION, "--every", "1s", "--above", "0"]);
    eventually("it fires", || rig.get("/v1/monitors/old")["firing_since"].is_string());
    let alone = json_of(&rig, &["ask", "--host", "h2", "false || true", "--by", "patch"]);
    assert_eq!((&alone["hosts"], &alone["groups"][0]["value"]), (&json!(["h2"]), &json!("7.3")));
    assert!(rig.refusal(&["ask", "--host", "h9", "true"]).contains("no host has ever been named"));
    rig.run(&["host", "scan", "h2"]);
    eventually("its agent is named", || rig.run(&["host", "show", "h0"]).contains(" linux-"));

    let listed = |host, list: &str, field: &str| -> Value {
        let page = json_of(&rig, &["host", "show", host]);
        page[list].as_array().unwrap().iter().map(|it| it[field].clone()).collect()
    };
    assert_eq!(listed("h0", "monitors", "name"), json!(["old"]));
    assert_eq!(listed("h2", "monitors", "name"), json!([]));
    assert_eq!(listed("h0", "answers", "where"), json!([QUESTION, "true"]));
    assert_eq!(listed("h2", "answers", "where"), json!([alone["where"], "true"]));
    let (page, stores) = (rig.run(&["host", "show", "h0"]), rig.get("/v1/stores"));
    let mut relays = stores["stores"][0]["relays"].as_array().unwrap().iter();
    assert!(
        page.starts_with("ON  h0") && relays.all(|it| page.contains(it.as_str().unwrap())),
        "{page}"
    );
}

#[test]
fn a_host_that_is_asked_alone_is_said_not_to_match_only_if_it_said_so() {
    let mut rig = Rig::start(3, 1, 5);
    rig.run(&["host", "revoke", "h1"]);
    rig.stop("h2", Signal::TERM);
    eventually("h2 is off", || rig.ask("true").1["switched_off"] == 1);
    let says = |rig: &Rig, host, question, expected| {
        let output =
            rig.command(&["ask", "--host", host, question, "--by", "patch"]).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(text.contains(expected), "{host}: {text}");
    };
    says(&rig, "h0", QUESTION, "Yes, it matches\n  7.2");
    says(&rig, "h3", QUESTION, "No, it does not match");
    says(&rig, "h0", "true // a comment", "Yes, it matches");
    says(&rig, "h3", "misspelt", "The question failed on it");
    says(&rig, "h1", QUESTION, "has left the fleet");
    says(&rig, "h2", QUESTION, "is not known");
    rig.stop("h4", Signal::KILL);
    says(&rig, "h4", QUESTION, "is not known");
}

#[test]
fn a_host_that_was_not_asked_is_not_explained_as_saying_no() {
    let rig = Rig::start(3, 1, 3);
    rig.run(&["host", "revoke", "h1"]);
    let question = json!({ "where": format!(r#"host == "h1" && ({QUESTION})"#) });
    let reply = rig.client.post("/v1/queries?explain=true", &question);
    let answer: Value = reply.unwrap().json().unwrap();
    let verdict = answer["explanation"]["verdict"].as_str().unwrap();
    assert!(verdict.starts_with("No enrolled host"), "{answer}");
}

#[test]
fn findings_follow_the_roles_and_the_right_to_see_sensitive_facts() {
    let rig = Rig::start(3, 1, 2);
    infect(&rig);
    rig.run(&["host", "files", "h1"]);
    let roles = [&["reader"][..], &["analyst"], &["analyst", "--sensitive"]];
    let tokens =
        roles.map(|role| rig.run(&[&["token", "create", &role.concat(), "--role"], role].concat()));
    let sees_path = |token: &String| {
        let mut show = rig.command(&["host", "show", "h1"]);
        let page = String::from_utf8(show.env("TALLYPROOF_TOKEN", token).output().unwrap().stdout)
            .unwrap();
        assert!(page.contains("Matched lately"), "{page}");
        page.contains("café")
    };
    assert_eq!(tokens.each_ref().map(sees_path), [true; 3]);
    for mark in ["indicator_scans.*.path", "signature_files.rule"] {
        rig.run(&["sensitive", "mark", mark]);
        assert_eq!(tokens.each_ref().map(sees_path), [false, false, true]);
        rig.run(&["sensitive", "unmark", mark]);
    }
    for route in ["/v1/hosts/h1/findings", "/v1/hosts/h1/scans"] {
        let post = |token: &String| rig.client_with(token).post(route, &json!({})).unwrap().status;
        assert_eq!(tokens.each_ref().map(post), [403, 204, 204]);
    }
}

#[test]
fn a_file_that_a_report_named_stays_listed_once_its_host_is_cleaned_or_replaced() {
    let mut rig = Rig::start(3, 1, 1);
    let report = |paths: &[&str]| {
        eventually("the host has reported for itself", || {
            rig.command(&["host", "files", "h0"]).output().unwrap().status.success()
        });
        // Its own report has taken this request's turn, so it must miss the next.
        rig.signal("h0", Signal::STOP);
        rig.client.post("/v1/hosts/h0/findings", &json!({})).unwrap();
        let matches = Vec::from_iter(paths.iter().map(|it| json!({ "rule": "r", "path": it })));
        let findings = [json!({ "state": "found", "matches": matches, "has_every_match": true })];
        let report = json!({ "request": u64::MAX, "is_scanning": false, "findings": findings });
        rig.client_as("h0").post("/v1/findings", &report).unwrap().success().unwrap();
        rig.signal("h0", Signal::CONT);
    };
    report(&["/opt/a", "/opt/b"]);
    report(&["/opt/b", "/opt/c"]);
    let earlier = |rig: &Rig| {
        let findings = rig.get("/v1/hosts/h0/findings");
        Value::from_iter(
            findings["earlier"].as_array().unwrap().iter().map(|it| it["path"].clone()),
        )
    };
    assert_eq!(earlier(&rig), json!(["/opt/a"]));

    rig.stop("h0", Signal::TERM);
    rig.run(&["host", "revoke", "h0"]);
    rig.run(&["enrol", "agent", "--host", "h0", "--store", "s0", "--dir", "new"]);
    assert_eq!(earlier(&rig), json!(["/opt/a", "/opt/b", "/opt/c"]));
    assert!(rig.run(&["host", "show", "h0"]).contains("/opt/a"));
}
