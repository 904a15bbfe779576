use serde_json::{Value, json};
use tallyproof_api::client::Client;
use tallyproof_sketch::AskOptions;

use crate::rig::{Rig, eventually};

const SECRET: &str = "hunter2";

fn group(client: &Client, by: &str) -> (u16, Value) {
    let reply = client.post("/v1/queries", &json!({ "where": "true", "group_by": by })).unwrap();
    (reply.status, reply.json().unwrap())
}

/// The routes at which this client finds the secret, of all that take a GET.
fn leaks(rig: &Rig, client: &Client, id: &str) -> Vec<String> {
    let document = rig.get("/openapi.json");
    let routes = document["paths"].as_object().unwrap().keys();
    let leaks = |route: &&String| {
        let path = route.replace("{id}", id).replace(['{', '}'], "");
        (0..3).any(|querier| {
            let reply = client.get_at(querier, &format!("{path}?state=matched&format=csv"));
            String::from_utf8_lossy(&reply.unwrap().body).contains(SECRET)
        })
    };
    routes.filter(leaks).cloned().collect()
}

#[test]
fn grouping_by_command_lines_needs_a_right_of_its_own() {
    let rig = Rig::start(3, 1, 1);
    let ann = rig.client_for("ann", &["--role", "analyst"]);
    let bob = rig.client_for("bob", &["--role", "analyst", "--sensitive"]);
    for by in ["processes.map(p, p.command)", "processes[0]", "osquery.ps[0].cmdline", "autostarts"]
    {
        let (status, refusal) = group(&ann, by);
        assert!(status == 403 && refusal["reason"].as_str().unwrap().contains("sensitive"), "{by}");
    }
    assert_eq!(rig.get("/v1/queries?asked_by=ann")["answers"], json!([]));
    assert_eq!(group(&bob, "processes.map(p, p.command)").0, 200);
    assert_eq!(group(&ann, "processes.map(p, p.name)").0, 200);
    assert_eq!(group(&ann, "processes.map(").0, 400);

    let path = "/v1/sensitive-facts/processes.command";
    assert_eq!(
        [bob.put(path, &json!({})), bob.delete(path)].map(|it| it.unwrap().status),
        [403; 2]
    );
    rig.run(&["sensitive", "unmark", "processes.command"]);
    assert_eq!(group(&ann, "processes.map(p, p.command)").0, 200);
    assert!(rig.refusal(&["sensitive", "mark", "processes[0].name"]).contains("members"));
    assert_eq!(
        rig.run(&["sensitive", "list"]),
        "autostarts.command\nosquery.*.cmdline\nosquery.*.command"
    );
}

#[test]
fn marking_a_fact_hides_the_answers_that_were_saved_before() {
    let rig = Rig::start(3, 1, 1);
    let ann = rig.client_for("ann", &["--role", "analyst"]);
    let auditor = rig.client_for("auditor", &["--role", "reader", "--sensitive"]);
    rig.set_facts("h0", json!({ "till": { "pin": SECRET } }));
    eventually("the fact is read", || rig.ask("has(till.pin)").1["count"] == 1);
    let options = AskOptions::grouped_by(Some("till.pin".into()));
    let ask = || ann.ask_with_at(1, "true", &options, Some("key")).unwrap();
    let answer: Value = ask().json().unwrap();
    let id = answer["id"].as_str().unwrap();
    let everywhere = [
        "/v1/queries",
        "/v1/queries/{id}",
        "/v1/queries/{id}/evidence",
        "/v1/queries/{id}/export",
        "/v1/queries/{id}/groups",
        "/v1/streams/answers",
    ];
    assert_eq!(leaks(&rig, &ann, id), everywhere);

    rig.run(&["sensitive", "mark", "till.pin"]);
    assert_eq!(leaks(&rig, &ann, id), [""; 0]);
    let late = [&ann, &auditor].map(|it| it.get(&format!("/v1/queries/{id}/late")).unwrap().status);
    assert_eq!(late, [403, 200]);
    assert_eq!(ask().status, 403, "a repeat under the same key is refused");
    let listed: Value = ann.get("/v1/queries").unwrap().json().unwrap();
    assert!(listed["answers"][0]["id"] == id && listed["answers"][0]["count"] == 1, "{listed}");
    assert_eq!(leaks(&rig, &auditor, id), everywhere);
    assert_eq!(rig.get(&format!("/v1/queries/{id}")), answer);
    assert!(rig.run(&["audit"]).contains("fact.mark"));
}

#[test]
fn an_analyst_cannot_spell_out_a_fact_with_questions_or_monitors_unless_it_is_made_searchable() {
    let rig = Rig::start(3, 1, 1);
    let ann = rig.client_for("ann", &["--role", "analyst"]);
    let bob = rig.client_for("bob", &["--role", "analyst", "--sensitive"]);
    let statuses = |client: &Client, monitor: &str, question: &str| {
        let set = client.put(&format!("/v1/monitors/{monitor}"), &json!({ "where": question }));
        [client.ask_at(2, question, None), set].map(|it| it.unwrap().status)
    };
    let guess = "processes.exists(p, p.command.contains('--password=h'))";
    assert_eq!(statuses(&ann, "ann", guess), [403; 2]);
    assert_eq!(statuses(&ann, "ann", "processes.exists(p, p['com' + 'mand'] < 'h')"), [403; 2]);
    assert_eq!(statuses(&ann, "ann", "processes.exists(p, p.name == 'nc')"), [200; 2]);
    assert_eq!(statuses(&bob, "bob", guess), [200; 2]);

    rig.run(&["sensitive", "mark", "processes.command", "--searchable"]);
    assert_eq!(statuses(&ann, "ann", guess), [200; 2]);
    assert_eq!(group(&ann, "processes.map(p, p.command)").0, 403);
    assert!(rig.run(&["audit"]).contains("processes.command, searchable"));
    rig.run(&["sensitive", "mark", "processes.command"]);
    assert_eq!(statuses(&ann, "ann", guess), [403; 2]);
}

#[test]
fn an_answer_whose_groups_are_hidden_keeps_its_warnings() {
    let rig = Rig::start(3, 1, 2);
    rig.set_facts("h1", json!({}));
    eventually("the facts are read", || rig.ask("patch != ''").1["hosts"] == json!(["h0"]));
    rig.run(&["ask", "patch == ''", "--by", "processes.map(p, p.command)"]);
    let reader = rig.client_for("rita", &["--role", "reader"]);
    let line = reader.get("/v1/streams/answers?newest=true").unwrap().json::<Value>().unwrap();
    let warnings = line["answer"]["warnings"].to_string();
    assert!(warnings.contains("failed on 1 of 2") && warnings.contains("sensitive"), "{line}");
}

#[test]
fn a_streams_cursor_confirms_no_guess_at_a_group_that_its_line_leaves_out() {
    let rig = Rig::start(3, 1, 1);
    let reader = rig.client_for("reader", &["--role", "reader"]);
    rig.run(&["sensitive", "mark", "patch"]);
    let id = group(&rig.client, "patch").1["id"].as_str().unwrap().to_owned();
    let saved = rig.client.get(&format!("/v1/queries/{id}")).unwrap().body;
    let line: Value = reader.get("/v1/streams/answers?newest=true").unwrap().json().unwrap();
    assert!(line["answer"]["id"] == id && line["answer"].get("groups").is_none(), "{line}");
    let (position, hash) = line["cursor"].as_str().unwrap().rsplit_once('-').unwrap();
    let [right, wrong] =
        [&saved[..], b"guess"].map(|it| blake3::hash(it).to_hex()[..16].to_owned());
    assert!(!hash.starts_with(&right));

    // Those are cursors as 0.3.0 made them.
    let statuses = |client: &Client| {
        let after = |hash| client.get(&format!("/v1/streams/answers?after={position}-{hash}"));
        [hash, &right, &wrong].map(|it| after(it).unwrap().status)
    };
    assert_eq!([statuses(&reader), statuses(&rig.client)], [[200; 3], [200, 200, 410]]);
}
