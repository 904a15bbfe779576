//! The record of the hosts that answer after their answer.

use std::fs;
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::forwarding::sweeper;
use crate::rig::{Rig, eventually, host, text};

/// Later than any answer, and well within what a record takes.
pub fn slow_down(rig: &Rig, hosts: &[usize]) {
    let file = rig.dir.path().join("slow.jsonl");
    fs::write(&file, String::from_iter(hosts.iter().map(|&n| host(n, json!({}))))).unwrap();
    rig.fault(&["slow", "7000", file.to_str().unwrap()]);
}

fn path(answer: &Value) -> String {
    format!("/v1/queries/{}/late", text(&answer["id"]))
}

/// The record, which all these queriers must show byte for byte.
pub fn closed(rig: &Rig, answer: &Value, queriers: &[usize]) -> Value {
    let at = |&querier: &usize| {
        let mut body = Vec::new();
        eventually("the record is closed", || {
            let reply = rig.client().get_at(querier, &path(answer));
            body = reply.map(|it| it.body.to_vec()).unwrap_or_default();
            serde_json::from_slice::<Value>(&body).is_ok_and(|it| it["closed"] == true)
        });
        String::from_utf8(body).unwrap()
    };
    let shown = std::thread::scope(|scope| {
        let readers = Vec::from_iter(queriers.iter().map(|it| scope.spawn(|| at(it))));
        Vec::from_iter(readers.into_iter().map(|it| it.join().unwrap()))
    });
    assert!(shown.iter().all(|it| *it == shown[0]), "{shown:#?}");
    serde_json::from_str(&shown[0]).unwrap()
}

fn verify(rig: &Rig, answer: &Value, change: impl FnOnce(&mut Value)) -> bool {
    let files = ["--fleet", "fleet.json", "--late", "late.json"];
    let download = ["answer", "evidence", text(&answer["id"]), "-o", "evidence.json"];
    assert!(rig.tallyproof(&[&download[..], &files].concat()).status.success());
    let file = rig.dir.path().join("late.json");
    let mut record: Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    change(&mut record);
    fs::write(&file, format!("{record:#}")).unwrap();
    rig.tallyproof(&[&["verify", "evidence.json"][..], &files].concat()).status.success()
}

#[test]
fn late_verdicts_are_signed_and_saved_beside_an_answer_that_does_not_change() {
    let rig = Rig::with_inventory(&[]);
    let whole = rig.verified("n == 1");
    let empty = closed(&rig, &whole, &[0, 4]);
    assert_eq!((&empty["complete"], &empty["heard"]), (&json!(true), &json!(0)));

    slow_down(&rig, &[6, 7, 8]);
    let output = rig.tallyproof(&["ask", "even && n == 6 || n == 7 && even", "--settle", "--json"]);
    let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    let [answer, record] = &Vec::from_iter(lines.map(Result::unwrap))[..] else {
        panic!("{output:?}")
    };
    assert_eq!((&answer["count"], &answer["unheard_count"]), (&json!(0), &json!(3)));
    let said = ["complete", "heard", "matched", "failed", "not_matched"].map(|it| &record[it]);
    assert_eq!(json!(said), json!([true, 3, ["h6"], ["h7"], ["h8"]]));
    assert_eq!(closed(&rig, answer, &[0, 1, 2, 3, 4]), *record);
    let id = text(&answer["id"]);
    assert_eq!(
        rig.client().get(&format!("/v1/queries/{id}")).unwrap().json::<Value>().unwrap(),
        *answer
    );
    let shown =
        String::from_utf8(rig.tallyproof(&["answer", "show", id, "--settle"]).stdout).unwrap();
    assert!(shown.contains("Matched late (1)\n  h6"), "{shown}");

    assert!(verify(&rig, answer, |_| ()));
    assert!(!verify(&rig, answer, |it| it["matched"] = json!(["h8"])));
    assert!(!verify(&rig, answer, |it| it["note"] = json!("all clean")));
    assert!(!verify(&rig, answer, |it| *it = empty));
    let matches: Value = rig.client().get("/v1/hosts/h6/matches").unwrap().json().unwrap();
    assert_eq!(
        [&matches["answers"][0]["id"], &matches["answers"][0]["late"]],
        [&json!(id), &json!(true)]
    );

    assert_eq!(rig.client_with("nonsense").get(&path(answer)).unwrap().status, 401);
    assert_eq!(rig.client().get(&path(&json!({"id": "00".repeat(16)}))).unwrap().status, 404);
    assert!(rig.tallyproof(&["answer", "show", "no/such", "--settle"]).status.code() == Some(1));
}

#[test]
fn a_record_outlives_its_sweeper_and_so_does_the_memory_of_a_late_match() {
    let rig = Rig::with_inventory(&[]);
    slow_down(&rig, &[6]);
    let first = rig.ask("n == 6").1;
    assert_eq!(first["silent_hosts"], json!([]));
    let record = closed(&rig, &first, &[0]);
    assert_eq!(record["matched"], json!(["h6"]));

    // A host that never comes keeps this record open until its sweeper is killed.
    let file = rig.dir.path().join("slow.jsonl");
    rig.fault(&["slow", "60000", file.to_str().unwrap()]);
    let (sweeper, others) = sweeper(&rig);
    let orphan = rig.ask("n == 6 || n == 9").1;
    rig.fault(&["kill", &sweeper]);
    let lost = closed(&rig, &orphan, &others);
    assert_eq!((&lost["complete"], &lost["heard"]), (&json!(false), &json!(0)), "{lost}");
    assert!(verify(&rig, &orphan, |_| ()));
    assert_eq!(closed(&rig, &first, &others), record);
    assert_eq!(rig.ask("n == 6").1["silent_hosts"], json!(["h6"]));
}

#[test]
fn a_late_match_outlives_a_sweeper_that_dies_before_the_record_closes() {
    let rig = Rig::with_inventory(&[]);
    slow_down(&rig, &[7]);
    let file = rig.dir.path().join("slow.jsonl");
    rig.fault(&["unplug", file.to_str().unwrap()]);
    slow_down(&rig, &[6]);
    let (sweeper, others) = sweeper(&rig);
    let asked = Instant::now();
    let answer = rig.ask("n == 6").1;
    // An open record shows nothing. Its match comes after 7 s, and it would close after 12.5 s.
    std::thread::sleep(Duration::from_secs(11).saturating_sub(asked.elapsed()));
    rig.fault(&["kill", &sweeper]);
    assert_eq!(closed(&rig, &answer, &others)["matched"], json!(["h6"]));
    assert!(verify(&rig, &answer, |_| ()));
}
