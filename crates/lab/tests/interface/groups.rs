//! Exact groups, through the API and the command line.

use std::fs;

use serde_json::{Value, json};

use crate::{
    census::run,
    rig::{Rig, host, list, lock_ports, text},
};

const HOSTILE: &str = "=cmd|' /c calc'!A1,\"\r\n\u{1b}[2J<img src=x>";

fn rig() -> Rig {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("hosts.jsonl");
    let facts = |n| match n {
        7 => json!({"n": n, "v": HOSTILE}),
        8 => json!({"n": n}),
        9 | 10 => json!({"n": n, "v": -5}),
        _ => json!({"n": n, "v": if n % 500 == 3 { "2.15.0" } else { "2.17.1" }}),
    };
    fs::write(&path, (0..1500).map(|n| host(n, facts(n))).collect::<String>()).unwrap();
    let _ports = lock_ports();
    Rig::spawn(dir, &["--inventory", path.to_str().unwrap(), "--loss", "0"]).ready()
}

#[test]
fn a_rare_value_and_its_hosts_are_found_paged_exported_and_verified() {
    let rig = rig();
    let file = |name: &str| rig.dir.path().join(name).to_str().unwrap().to_owned();
    let ask = |by: &str| -> Value {
        serde_json::from_str(&run(&rig, &["ask", "n > 0", "--by", by, "--json"])).unwrap()
    };
    let (client, answer) = (rig.client(), ask("v"));
    let page = |answer: &Value, search: &str| {
        client.get_at(2, &format!("/v1/queries/{}/groups?{search}", text(&answer["id"]))).unwrap()
    };
    let expected = json!({"total": 5, "next": 4, "groups": [
        {"value": HOSTILE, "count": 1, "hosts": ["h7"]},
        {"value": null, "failed": true, "count": 1, "hosts": ["h8"]},
        {"value": -5, "count": 2, "hosts": ["h10", "h9"]},
        {"value": "2.15.0", "count": 3, "hosts": ["h1003", "h3", "h503"]},
    ]});
    assert_eq!(page(&answer, "order=rarest&limit=4").json::<Value>().unwrap(), expected);
    let largest = &page(&answer, "").json::<Value>().unwrap()["groups"][0];
    assert_eq!((&largest["count"], list(&largest["hosts"]).len()), (&json!(1492), 10));
    assert_eq!(page(&answer, "order=oddest").status, 400);
    assert_eq!(page(&json!({"id": "00".repeat(16)}), "").status, 404);
    let plain = client.ask_at(0, "true", None).unwrap().json().unwrap();
    assert_eq!(page(&plain, "").status, 400);

    let id = text(&answer["id"]);
    let listed = run(&rig, &["answer", "groups", id]);
    assert!(listed.lines().count() == 7 && !listed.contains(['\x1b', '\r']), "{listed}");
    run(&rig, &["answer", "show", id, "--export", &file("hosts.csv")]);
    let csv = fs::read_to_string(file("hosts.csv")).unwrap();
    let hostile = format!(",\"'{}\",string\r\n", HOSTILE.replace('"', "\"\""));
    for end in [",answer,value,value_kind\r\n", &hostile, ",-5,number\r\n", ",,failed\r\n"] {
        assert!(csv.contains(end), "{end}");
    }
    let rows = client.get(&format!("/v1/queries/{id}/export?format=jsonl&host=h503")).unwrap();
    assert_eq!(rows.json::<Value>().unwrap()["value"], "2.15.0");

    let numbers = ask("n");
    assert_eq!(numbers["groups_summary"]["sum"], 1499 * 1500 / 2);
    let id = text(&numbers["id"]);
    let all = run(&rig, &["answer", "groups", id, "-n", "5000", "--json"]);
    let expected = (1..1500).map(|n| json!({"value": n, "count": 1, "hosts": [format!("h{n}")]}));
    assert!(all.lines().map(|it| serde_json::from_str::<Value>(it).unwrap()).eq(expected));
    run(&rig, &["answer", "evidence", id, "-o", &file("e.json"), "--fleet", &file("f.json")]);
    let verified = run(&rig, &["verify", &file("e.json"), "--fleet", &file("f.json")]);
    assert!(verified.contains("least 1, greatest 1499, mean 750") && verified.contains("p50 750"));
}
