//! Reports of real answers and hunts.

use std::fs;

use base64::prelude::{BASE64_STANDARD, Engine};
use miniz_oxide::{deflate::compress_to_vec_zlib, inflate::decompress_to_vec_zlib};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::rig::{QUESTION, Rig, eventually};

const HOSTILE: &str = "</script><img src=x onerror=alert(1)>\u{202e}";
const SECRET: &str = "hunter2 pin";

fn bundle(page: &str) -> Value {
    page.lines().find(|it| it.starts_with(r#"{"format""#)).unwrap().parse().unwrap()
}

fn unpacked(packed: &str) -> Option<String> {
    String::from_utf8(decompress_to_vec_zlib(&BASE64_STANDARD.decode(packed).ok()?).ok()?).ok()
}

/// The page, and the text of all that it carries.
fn everything(page: &str) -> String {
    page.split('"').filter_map(unpacked).chain([page.into()]).collect()
}

/// The ID of a saved answer with this count.
fn saved_answer(rig: &Rig, question: Value, count: u64) -> String {
    let mut answer = Value::Null;
    eventually("the answer is saved", || {
        let reply = rig.client.post("/v1/queries", &question);
        answer = reply.and_then(|it| it.json()).unwrap_or_default();
        let has_groups = answer["unnamed_groups"].as_u64().is_none_or(|it| it == 0);
        answer["count"] == count && answer["saved"] == true && has_groups
    });
    answer["id"].as_str().unwrap().into()
}

/// It is refused while a querier cannot confirm that it is up to date.
fn report(rig: &Rig, args: &[&str]) -> String {
    let args = [&["report", "-o", "report.html"], args].concat();
    eventually("the report is written", || rig.command(&args).output().unwrap().status.success());
    fs::read_to_string(rig.path("report.html")).unwrap()
}

#[test]
fn a_report_is_checked_offline_and_holds_no_sensitive_value_unless_asked_to() {
    let mut rig = Rig::start(3, 1, 3);
    for (host, service) in [("h0", "cron"), ("h1", HOSTILE), ("h2", "cron")] {
        rig.set_facts(host, json!({ "service": service, "till": { "pin": SECRET } }));
    }
    let by = |by| json!({ "where": "service != '<b>'", "group_by": by });
    let [services, pins] = ["service", "till.pin"].map(|it| saved_answer(&rig, by(it), 3));
    rig.stop("h2", Signal::KILL);
    let none = saved_answer(&rig, json!({ "where": "service == 'miner'" }), 0);
    for (name, select) in [("services", "service"), ("pins", "till.pin"), ("all", "*")] {
        rig.run(&["hunt", "start", name, "true", "--for", "1d", "--select", select]);
        eventually("two hosts answer", || rig.get(&format!("/v1/hunts/{name}"))["matched"] == 2);
    }
    rig.run(&["sensitive", "mark", "till.pin"]);

    let chosen =
        [&services, &pins, &none, &none, "--hunt", "services", "--hunt", "pins", "--hunt", "all"];
    let whole = report(&rig, &[&chosen[..], &["--sensitive"]].concat());
    assert!(whole.contains(SECRET) && whole.contains("3 answers and 3 hunts"));
    assert!(everything(&whole).matches(SECRET).count() > whole.matches(SECRET).count());
    assert!(report(&rig, &["--search", "miner", "--latest"]).contains(&none));
    let page = report(&rig, &chosen);
    assert!(!everything(&page).contains(SECRET) && page.contains(&pins));
    assert!(!page.contains("<img") && !page.contains('\u{202e}') && page.contains("onerror"));
    for words in [
        "2 answers and 3 hunts",
        "Late hosts: ",
        "hosts_unheard",
        "It is waiting for 1 more",
        "<li>h2<",
    ] {
        assert!(page.contains(words), "the page lacks {words:?}");
    }
    assert!(!page.contains("No host matches"));

    let reader = rig.client_for("rita", &["--role", "reader"]);
    for hunt in ["pins", "all"] {
        let reply = reader.get(&format!("/v1/hunts/{hunt}/statement?sensitive=true")).unwrap();
        assert_eq!(reply.status, 403);
    }
    for args in [&["--hunt", "lost"][..], &["lost"], &["--search", "lost"], &[&pins], &[]] {
        rig.refusal(&[&["report", "-o", "report.html"], args].concat());
    }

    let key = rig.get("/v1/fleet")["registry"]["fleet_key"].take();
    ["q1", "q2", "q3"].iter().for_each(|it| _ = rig.stop(it, Signal::KILL));
    let verify = ["verify", "report.html", "--fleet-key", key.as_str().unwrap()];
    let elsewhere = rig.command(&verify).env("TZ", "JST-9").output().unwrap();
    assert!(elsewhere.stdout.starts_with(b"Valid report: 2 answers and 3 hunts"), "{elsewhere:?}");

    let rejection = |edited: String| {
        fs::write(rig.path("report.html"), edited).unwrap();
        rig.refusal(&verify)
    };
    let lie = |text: &str| text.replace("2 of 3 hosts matched", "0 of 3 hosts matched");
    assert!(rejection(lie(&page)).contains("is not what the evidence gives"));
    rig.run(&[&verify[..], &["--redraw", "again.html"]].concat());
    assert_eq!(fs::read_to_string(rig.path("again.html")).unwrap(), page);

    let mut forged = lie(&page);
    for hunt in bundle(&page)["hunts"].as_array().unwrap().iter().filter_map(Value::as_str) {
        let statement = compress_to_vec_zlib(lie(&unpacked(hunt).unwrap()).as_bytes(), 1);
        forged = forged.replace(hunt, &BASE64_STANDARD.encode(statement));
    }
    assert!(rejection(forged).contains("did not sign this statement"));
    assert!(rejection(page.replace(r#""registry":1"#, r#""registry":0"#)).contains("answer 1"));
}

#[test]
fn a_report_of_a_hunt_marks_partial_values_and_names_the_hosts_that_were_cleared() {
    let rig = Rig::start(3, 1, 2);
    let select = "[1, 0].map(it, 6 / it)";
    rig.run(&[
        "hunt",
        "start",
        "fix",
        QUESTION,
        "--for",
        "1d",
        "--until-no",
        "--settle",
        "1s",
        "--select",
        select,
    ]);
    eventually("both hosts match", || rig.get("/v1/hunts/fix")["matched"] == 2);
    rig.set_facts("h1", json!({ "patch": "7.3" }));
    eventually("h1 is cleared", || rig.get("/v1/hunts/fix")["cleared"] == 1);

    let page = report(&rig, &["--hunt", "fix"]);
    for words in [
        "[6] (partial)",
        "Cleared hosts (1)",
        "<li>h1<",
        "Former matches",
        "At the end of each day",
        "result warn",
    ] {
        assert!(page.contains(words), "the page lacks {words:?}");
    }
    assert!(rig.run(&["verify", "report.html"]).starts_with("Valid report: 1 hunt"));
}
