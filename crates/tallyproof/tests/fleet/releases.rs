//! All that earlier releases stored opens whole. `scripts/keep-release` made each archive.
//!
//! Never make an archive again: it stands for what users have on their disks.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, UdpSocket};
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde_json::{Value, json};
use tallyproof_api::client::Client;

use crate::restore;
use crate::rig::{Rig, eventually};

const QUERIERS: [&str; 3] = ["q1", "q2", "q3"];
/// These fields of the lists tell of the present, and not of what was stored.
const PASSING: &[&str] = &[
    "blind_spot",
    "checked_in_at",
    "covers",
    "current",
    "figure",
    "headline",
    "health",
    "last_check",
    "last_heard_at",
    "off_until",
    "overdue",
    "revoked_with_secret",
    "rotation_due",
    "silent_since",
    "state",
    "unconfirmed_count",
];

#[derive(Clone, Copy)]
enum Source {
    Disks,
    Backup,
}

#[test]
fn the_disks_of_5bb9bfa_open_whole() {
    assert_opens_whole("5bb9bfa", Source::Disks);
}

#[test]
fn a_backup_of_5bb9bfa_opens_whole() {
    assert_opens_whole("5bb9bfa", Source::Backup);
}

#[test]
fn the_disks_of_23f36eb5_open_whole() {
    assert_opens_whole("23f36eb5", Source::Disks);
}

#[test]
fn a_backup_of_23f36eb5_opens_whole() {
    assert_opens_whole("23f36eb5", Source::Backup);
}

#[test]
fn the_disks_of_9816bd34_open_whole() {
    assert_opens_whole("9816bd34", Source::Disks);
}

#[test]
fn a_backup_of_9816bd34_opens_whole() {
    assert_opens_whole("9816bd34", Source::Backup);
}

#[test]
fn the_disks_of_fd6e1ac4_open_whole() {
    assert_opens_whole("fd6e1ac4", Source::Disks);
}

#[test]
fn a_backup_of_fd6e1ac4_opens_whole() {
    assert_opens_whole("fd6e1ac4", Source::Backup);
}

#[test]
fn the_disks_of_57f6bfec_open_whole() {
    assert_opens_whole("57f6bfec", Source::Disks);
}

#[test]
fn a_backup_of_57f6bfec_opens_whole() {
    assert_opens_whole("57f6bfec", Source::Backup);
}

#[test]
fn a_keepsake_of_9816bd34_gives_back_what_an_earlier_backup_lacks() {
    let (_turn, _rig, status) = restore_with_keepsake("9816bd34");
    assert!(status.contains("any changes to lists"), "{status}");
}

#[test]
fn a_keepsake_of_fd6e1ac4_gives_back_what_an_earlier_backup_lacks() {
    let (_turn, rig, status) = restore_with_keepsake("fd6e1ac4");
    for list in ["questions", "settings"] {
        let was = serde_json::from_str(&read(&rig, &format!("replies/{list}"))).unwrap();
        assert!(holds(&rig.get(&format!("/v1/{list}")), &was), "{list}");
    }
    // Its state depends on whether it has yet found its matches silent. The alarm stands either way.
    let was: Value = serde_json::from_str(&read(&rig, "replies/monitors")).unwrap();
    let monitor = rig.get("/v1/monitors/unpatched");
    for field in ["where", "above", "every_s", "firing_since"] {
        assert_eq!(monitor[field], was["monitors"][0][field], "{monitor}");
    }
    // A keepsake has only the names of these.
    for lost in ["the list patches", "the indicator skimmer"] {
        assert!(status.contains(lost), "{status}");
    }
}

/// Also returns the restore's status from before it was confirmed.
fn restore_with_keepsake(release: &str) -> (UdpSocket, Rig, String) {
    let (turn, mut rig) = open(release, Some("early-backup"));
    rig.launch("r0");
    crate::rollbacks::unlock(&rig);
    let state = |host| {
        let reply =
            rig.client.get(&format!("/v1/hosts/{host}")).and_then(|it| it.success()?.json());
        reply.is_ok_and(|it: Value| it["until"].is_null())
    };
    eventually("the hosts are back", || ["h0", "h1", "off", "expired"].map(state) == [true; 4]);
    crate::rollbacks::await_unconfirmed(&rig);
    let status = rig.get("/v1/restore").to_string();
    rig.run(&["restore", "confirm"]);
    assert_eq!(restore::ask_back_in(&rig, "revoked", |_| {}).status, 409);
    let marks: Value = serde_json::from_str(&read(&rig, "replies/sensitive-facts")).unwrap();
    assert!(holds(&rig.get("/v1/sensitive-facts"), &marks));
    (turn, rig, status)
}

/// Starts the queriers on their disks, or from this backup.
fn open(release: &str, backup: Option<&str>) -> (UdpSocket, Rig) {
    let dir = tempfile::tempdir().unwrap();
    let archive = format!("{}/tests/releases/{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let tar = Command::new("tar").args(["-xzof", &archive]).current_dir(&dir).status();
    assert!(tar.unwrap().success());
    let address = fs::read_to_string(dir.path().join("address")).unwrap();
    let turn = await_turn(address.trim());
    let mut rig = Rig::stopped(dir);
    if let Some(backup) = backup {
        fs::remove_dir_all(rig.path("data")).unwrap();
        rig.run(&["ledger", "restore", backup, "--config", "fleet/q1/querier.toml"]);
    }
    for querier in QUERIERS {
        // The one in the archive expires one day.
        rig.run(&["querier", "certify", "fleet", querier, address.trim()]);
        rig.launch(querier);
    }
    (0..QUERIERS.len()).for_each(|querier| rig.await_ready(querier));
    (turn, rig)
}

fn assert_opens_whole(release: &str, source: Source) {
    let (_turn, mut rig) = open(release, matches!(source, Source::Backup).then_some("backup"));
    // These kept no late records, and their expiries ended a host's key.
    let is_early = ["5bb9bfa", "23f36eb5"].contains(&release);
    let has_keepsakes = !is_early && release != "9816bd34";
    let webhook = rig.path("hunts").exists().then(|| receive_calls(&rig));
    if let Source::Backup = source {
        // The relay is not running yet.
        rig.run(&["restore", "confirm"]);
    } else if has_keepsakes {
        crate::rollbacks::unlock(&rig);
    }

    assert_answers_are_the_same(&rig, is_early);
    assert_lists_hold_all_that_they_held(&rig);
    // The monitor is overdue, so it may already have found its matches silent. It keeps them anyway.
    for host in ["h0", "h1"] {
        let monitor = rig.get(&format!("/v1/hosts/{host}/matches"))["monitors"][0].take();
        assert!(monitor["name"] == "unpatched" && monitor["firing_since"].is_string(), "{host}");
    }
    let mut stopped = vec!["r0", "h0", "h1"];
    // Queriers that know of a keepsake take no other token until its keeper shows that their disks
    // were not rolled back.
    if has_keepsakes && matches!(source, Source::Disks) {
        rig.launch(stopped.remove(0));
        eventually("the keeper has called", || rig.get("/v1/restore")["awaits_a_keeper"] == false);
    }
    assert_tokens_have_the_same_rights(&rig);
    if let Some(calls) = webhook {
        assert_hunts_are_the_same(&rig, &calls);
    }
    let state = |host| rig.get(&format!("/v1/hosts/{host}"))["state"].take();
    assert_eq!(state("revoked"), "revoked");
    assert_ne!(rig.get("/v1/hosts/expired")["until"].is_null(), is_early);
    // A backup cannot show that the host has stayed off.
    let expected = if let Source::Backup = source { "unheard" } else { "switched_off" };
    eventually("the notice is in force until a restore", || state("off") == expected);
    // Serial 1 is refused, with the number that follows the stored notice's.
    let notice = json!({ "power": "on", "serial": 1, "run": 1 });
    eventually("the notice has been read", || {
        let reply = rig.client_as("off").post("/v1/notices", &notice).unwrap();
        assert_ne!(reply.status, 200, "the notice is lost");
        reply.json::<Value>().is_ok_and(|it| it["next_serial"].as_u64() > Some(1))
    });

    stopped.iter().for_each(|node| rig.launch(node));
    let matches = |expression| rig.ask(expression).1["hosts"].take();
    eventually("the old agents are heard", || matches(r#"patch == "7.2""#) == json!(["h0", "h1"]));
    eventually("the indicator is found", || matches(r#"indicators["skimmer"]"#) == json!(["h0"]));
    let clones = || rig.get("/v1/clones")["clones"].take();
    // A backup cannot show that its hosts had no later run, so each is doubted, once and for that alone.
    if matches!(source, Source::Backup) {
        eventually("both disks are judged", || clones()[1].is_object());
        let describe = |it: &Value| format!("{} {}", it["host"], it["machine"]);
        let mut listed = Vec::from_iter(clones().as_array().unwrap().iter().map(describe));
        listed.sort();
        let open = |host| format!(r#""{host}" "a disk that lacks an earlier run's secret""#);
        assert_eq!(listed, ["h0", "h1"].map(open));
        ["h0", "h1"].iter().for_each(|host| _ = rig.run(&["host", "clones", "--dismiss", host]));
    }
    eventually("both are believed", || rig.ask("patch == 'none'").1["complement"] == 2);
    assert_eq!(clones(), json!([]));
    let audit = rig.get("/v1/audit").to_string();
    assert!(!audit.contains("readmit"), "a node had to enrol again: {audit}");
    let enrolling = read(&rig, "tokens/enrolling");
    let mut enrol =
        rig.command(&["enrol", "agent", "--host", "h2", "--store", "s0", "--dir", "h2"]);
    assert!(enrol.env("TALLYPROOF_TOKEN", enrolling.trim()).output().unwrap().status.success());
    match is_early {
        true => assert_the_expired_host_is_inside_the_interval(&rig, source),
        false => assert_eq!(rig.ask("host == 'expired'").1["interval"], json!([0, 1])),
    }
}

/// It may have been stolen, so only an admin can let it back in.
fn assert_the_expired_host_is_inside_the_interval(rig: &Rig, source: Source) {
    let allowed_for = |host: &str| {
        let answer = rig.ask(&format!("host == '{host}' && patch == '7.2'")).1;
        ["unregistered", "dormant"].map(|it| answer[it].as_u64().unwrap_or(0))
    };
    assert_eq!(rig.get("/v1/hosts/expired")["state"], "expired");
    assert_eq!(["expired", "revoked", "h0"].map(allowed_for), [[1, 0], [0, 0], [0, 0]]);
    assert_eq!(rig.ask("host == 'expired'").1["interval"], json!([0, 1]));
    assert!(rig.refusal(&["host", "readmit", "revoked"]).contains("neither expired nor"));
    let (command, then) = match source {
        Source::Disks => (["host", "readmit", "--all-expired"], [0, 1]),
        Source::Backup => (["host", "revoke", "expired"], [0, 0]),
    };
    rig.run(&command);
    eventually("the admin's word holds", || allowed_for("expired") == then);
}

/// The archive's registry fixes its addresses, so only one test at a time can run it.
fn await_turn(address: &str) -> UdpSocket {
    loop {
        match UdpSocket::bind((address, 6440)) {
            Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {
                std::thread::sleep(Duration::from_millis(200))
            }
            turn => return turn.unwrap(),
        }
    }
}

fn assert_answers_are_the_same(rig: &Rig, is_early: bool) {
    for name in ["before-the-rotation", "grouped", "keyed", "sensitive", "last"] {
        let id = id_of(rig, name);
        for querier in 0..QUERIERS.len() {
            for (path, kind) in [("", "json"), ("/evidence", "evidence")] {
                let reply = rig.client.get_at(querier, &format!("/v1/queries/{id}{path}")).unwrap();
                let was = read(rig, &format!("answers/{name}.{kind}"));
                assert_eq!(String::from_utf8_lossy(&reply.body), was, "{name}.{kind}");
            }
        }
        let late = rig.get(&format!("/v1/queries/{id}/late"));
        let said = ["closed", "complete", "heard"].map(|it| &late[it]);
        let is_none_kept = json!(said) == json!([true, false, 0]) && late["reason"].is_string();
        assert!(if is_early { is_none_kept } else { late["closed"] == true }, "{late}");
        rig.run(&["answer", "evidence", &id, "-o", "evidence.json", "--fleet", "today.json"]);
        for registry in ["registry.json", "today.json"] {
            rig.run(&["verify", "evidence.json", "--fleet", registry]);
        }
    }
    eventually("the key has its answer", || {
        let reply = rig.client.ask_at(0, r#"patch == "7.3""#, Some("kept")).unwrap();
        assert!(reply.status == 503 || reply.body == read(rig, "answers/keyed.json").as_bytes());
        reply.status == 200
    });
}

/// The bodies of the calls to the webhook of the archive's hunt. It listens while they are held.
fn receive_calls(rig: &Rig) -> Arc<Mutex<Vec<Value>>> {
    let mut bound = None;
    eventually("the last test of this release has let go of the port", || {
        bound = TcpListener::bind((read(rig, "address").trim(), 6460)).ok();
        bound.is_some()
    });
    let (listener, calls) = (bound.unwrap(), Arc::new(Mutex::new(Vec::new())));
    listener.set_nonblocking(true).unwrap();
    let held = Arc::downgrade(&calls);
    std::thread::spawn(move || {
        while let Some(calls) = held.upgrade() {
            let Ok((mut stream, _)) = listener.accept() else {
                std::thread::sleep(std::time::Duration::from_millis(20));
                continue;
            };
            let mut call = BufReader::new(&stream);
            call.by_ref().lines().map_while(Result::ok).find(String::is_empty);
            let body = serde_json::Deserializer::from_reader(call).into_iter().flatten().next();
            calls.lock().unwrap().extend::<Option<Value>>(body);
            stream.write_all(b"HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n").ok();
        }
    });
    calls
}

fn assert_hunts_are_the_same(rig: &Rig, calls: &Mutex<Vec<Value>>) {
    let lines = |text: &str| Value::from_iter(text.lines().map(|it| it.parse::<Value>().unwrap()));
    for name in ["closed", "work", "open", "stopped"] {
        let was: Value = read(rig, &format!("hunts/{name}.json")).parse().unwrap();
        let now = rig.get(&format!("/v1/hunts/{name}"));
        let terms = ["where", "select", "lists", "settle_s", "until_no", "started_at", "ends_at"];
        let found = ["not_matched", "cleared", "ever_matched", "signed", "webhook"];
        for field in terms.into_iter().chain(found) {
            assert_eq!(now[field], was[field], "{field} of {name}");
        }
        assert!(holds(&now["progress"], &was["progress"]), "{now}");
        // The archive's open hunts are 30 days old one day.
        assert!(now["closed"] == was["closed"] || now["closed"]["because"] == "time_up", "{now}");
        let rows = rig.run(&["hunt", "export", name, "--fleet", "today.json"]);
        assert!(holds(&lines(&rows), &lines(&read(rig, &format!("hunts/{name}.rows")))), "{rows}");
        fs::write(rig.path("rows.jsonl"), rows).unwrap();
        rig.run(&["verify", "rows.jsonl", "--fleet", "today.json"]);
    }
    let mut told = BTreeSet::new();
    eventually("the calls that were owed are made", || {
        for call in calls.lock().unwrap().drain(..) {
            told.extend(call["data"]["hosts"].as_array().unwrap().iter().map(Value::to_string));
        }
        told.len() == 3
    });
}

fn assert_lists_hold_all_that_they_held(rig: &Rig) {
    for file in fs::read_dir(rig.path("replies")).unwrap() {
        let name = file.unwrap().file_name().into_string().unwrap();
        let was = read(rig, &format!("replies/{name}"));
        let path = format!("/v1/{}", name.replace('+', "/"));
        let now = rig.client.get(&path).unwrap().success().unwrap().body;
        let now = String::from_utf8_lossy(&now);
        let parse = |text: &str| serde_json::from_str(text).unwrap_or_else(|_| json!(text));
        assert!(holds(&parse(&now), &parse(&was)), "{path} was\n{was}\nand is\n{now}");
    }
}

/// Objects may have gained fields, and lists items.
fn holds(now: &Value, was: &Value) -> bool {
    match (now, was) {
        (Value::Object(now), Value::Object(was)) => was.iter().all(|(name, was)| {
            PASSING.contains(&name.as_str()) || now.get(name).is_some_and(|now| holds(now, was))
        }),
        (Value::Array(now), Value::Array(was)) => {
            let mut now = now.iter();
            was.iter().all(|was| now.any(|now| holds(now, was)))
        }
        _ => now == was,
    }
}

fn assert_tokens_have_the_same_rights(rig: &Rig) {
    let client = |name| rig.client_with(read(rig, &format!("tokens/{name}")).trim());
    let status = |client: &Client, path: &str| client.get(path).unwrap().status;
    for name in ["revoked", "rotated-out"] {
        assert_eq!(status(&client(name), "/v1/whoami"), 401, "{name}");
    }
    let path = format!("/v1/queries/{}/evidence", id_of(rig, "sensitive"));
    assert_eq!(status(&client("analyst"), &path), 200);
    assert_eq!(status(&client("rotated-in"), &path), 403);
}

fn id_of(rig: &Rig, answer: &str) -> String {
    let answer: Value =
        serde_json::from_str(&read(rig, &format!("answers/{answer}.json"))).unwrap();
    answer["id"].as_str().unwrap().into()
}

fn read(rig: &Rig, path: &str) -> String {
    fs::read_to_string(rig.path(path)).unwrap()
}
