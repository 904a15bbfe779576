//! An indicator goes from an admin to real agents, which scan real files.

use std::fs;
use std::io::{Read, Write};
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_agent::AgentConfig;
use tallyproof_api::enrolment::Member;
use tallyproof_indicators::Limits;
use tallyproof_registry::RelayId;

use crate::rig::{QUESTION, Rig, eventually};

const RULE: &str = r#"rule Skimmer { strings: $a = "track2=" condition: $a }"#;
const ENDLESS: &str = "rule Endless { condition: for all i in (0..9999999999) : \
    (for all j in (0..9999999999) : (i + j + filesize >= 0)) }";

fn publish(rig: &Rig, name: &str, body: Value) -> (u16, String) {
    let reply = rig.client.put(&format!("/v1/indicators/{name}"), &body).unwrap();
    (reply.status, reply.json::<Value>().unwrap()["reason"].as_str().unwrap_or_default().into())
}

/// Waits until just these hosts match, and this many others say no.
fn await_verdicts(rig: &Rig, question: &str, hosts: &[&str], clean: u64) -> Value {
    let mut answer = Value::Null;
    eventually(question, || {
        answer = rig.ask(question).1;
        answer["hosts"] == json!(hosts) && answer["complement"] == clean
    });
    answer
}

fn reconfigure(rig: &mut Rig, host: &str, change: impl FnOnce(&mut AgentConfig)) {
    let path = rig.path(host).join("agent.toml");
    let mut config = AgentConfig::load(&path).unwrap();
    change(&mut config);
    config.save(&path).unwrap();
    rig.stop(host, Signal::TERM);
    rig.launch(host);
}

#[test]
fn a_published_rule_finds_the_host_with_the_file_until_it_is_withdrawn() {
    let rig = Rig::start(3, 3, 3);
    fs::write(rig.path("h1/files/update"), "POST track2=4111").unwrap();
    fs::write(rig.path("skimmer.yar"), RULE).unwrap();
    let printed =
        rig.run(&["indicator", "publish", "skimmer", "--yara", "skimmer.yar", "--wait", "90s"]);
    assert!(
        printed.contains("1 found, 2 clean, 0 not scanned yet") && printed.contains("h1"),
        "{printed}"
    );
    let answer = await_verdicts(&rig, "indicators.skimmer", &["h1"], 2);
    assert_eq!((&answer["facts_age_s"], &answer["warnings"]), (&json!(3600), &json!([])));
    assert!(answer["scanned"][0].as_str().unwrap().contains("rules only in a few directories"));
    await_verdicts(&rig, "indicator_scans.skimmer.path.endsWith('h1/files/update')", &["h1"], 2);
    assert!(rig.run(&["indicator", "show", "skimmer"]).contains(RULE));

    rig.run(&["indicator", "withdraw", "skimmer"]);
    assert!(rig.refusal(&["ask", "indicators.skimmer"]).contains("admin withdrew `skimmer`"));
    await_verdicts(&rig, "size(indicator_scans) > 0", &[], 3);
    assert!(rig.run(&["indicator", "list"]).contains("withdrawn"));
    let audit = rig.get("/v1/audit?limit=2");
    let actions = [0, 1].map(|at| audit["entries"][at]["action"].as_str().unwrap());
    assert_eq!(actions, ["indicator.withdraw", "indicator.publish"]);
    assert_eq!(publish(&rig, "skimmer", json!({ "yara": RULE })).0, 409);
}

#[test]
fn indicators_from_before_and_after_a_rotation_are_scanned_for_even_after_a_restart() {
    let mut rig = Rig::start(3, 1, 2);
    fs::write(rig.path("h1/files/update"), "POST track2=4111").unwrap();
    assert_eq!(publish(&rig, "before", json!({ "yara": RULE })).0, 201);
    await_verdicts(&rig, "indicators.before", &["h1"], 1);
    rig.run(&["keys", "rotate"]);
    eventually("h1 has dropped the old key", || {
        let saved = fs::read_to_string(rig.path("h1/data/identity.json")).unwrap();
        !saved.contains("newer_keys")
    });
    reconfigure(&mut rig, "h1", |_| {});
    await_verdicts(&rig, "indicators.before", &["h1"], 1);
    assert_eq!(publish(&rig, "after", json!({ "yara": RULE })).0, 201);
    await_verdicts(&rig, "indicators.after", &["h1"], 1);
}

#[test]
fn a_host_that_has_not_finished_is_never_clean_and_a_slow_rule_holds_up_no_other() {
    let mut rig = Rig::start(3, 3, 3);
    fs::write(rig.path("h1/files/receipt"), "milk").unwrap();
    fs::write(rig.path("h2/facts/lie.json"), r#"{"indicators": {"endless": false}}"#).unwrap();
    reconfigure(&mut rig, "h2", |config| config.facts.indicators.enabled = false);
    assert_eq!(publish(&rig, "endless", json!({ "yara": ENDLESS })).0, 201);
    // Only h0 has no file for the rule to get stuck on.
    let mut answer = Value::Null;
    eventually("every host is heard", || {
        answer = await_verdicts(&rig, "indicators.endless", &[], 1);
        answer["failed_count"] == 2
    });
    let warning = answer["warnings"][1].as_str().unwrap();
    assert!(warning.starts_with("2 hosts are not scanned yet"), "{warning}");
    assert_eq!((rig.ask("indicators.endless").0, &answer["interval"]), (4, &json!([0, 2])));
    for question in
        ["'endless' in indicators && indicators.endless", "indicators.exists(n, indicators[n])"]
    {
        assert!(rig.refusal(&["ask", question]).contains("would pass for a clean one"));
    }
    assert!(rig.refusal(&["ask", "indicators.endles"]).contains("did you mean `endless`?"));

    assert_eq!(publish(&rig, "milk", json!({ "yara": RULE.replace("track2=", "milk") })).0, 201);
    await_verdicts(&rig, "indicators.milk", &["h1"], 1);
}

#[test]
fn a_file_that_changes_after_it_was_cleared_is_read_again() {
    let mut rig = Rig::start(3, 3, 1);
    let path = rig.path("h0/files/update");
    fs::write(&path, "harmless").unwrap();
    reconfigure(&mut rig, "h0", |config| config.facts.indicators.interval_s = 1);
    publish(&rig, "skimmer", json!({ "yara": RULE }));
    let data_dir = AgentConfig::load(&rig.path("h0/agent.toml")).unwrap().data_dir;
    eventually("the file is remembered as cleared", || {
        let files = fs::read_dir(data_dir.join("cleared-files")).into_iter().flatten().flatten();
        files.flat_map(|file| file.metadata()).any(|file| file.len() > 0)
    });
    // Keep the file's length and modification time, as an intruder would.
    let modified = fs::metadata(&path).unwrap().modified().unwrap();
    fs::write(&path, "track2=4").unwrap();
    fs::File::open(&path).unwrap().set_modified(modified).unwrap();
    await_verdicts(&rig, "indicators.skimmer", &["h0"], 0);
}

#[test]
fn a_monitor_or_named_question_on_an_unknown_or_withdrawn_indicator_is_refused() {
    let rig = Rig::start(3, 1, 1);
    for name in ["skimmer", "gone"] {
        assert_eq!(publish(&rig, name, json!({ "yara": RULE })).0, 201);
    }
    rig.run(&["indicator", "withdraw", "gone"]);
    for path in ["/v1/monitors/m", "/v1/questions/q"] {
        let statuses = ["skimer", "gone", "skimmer"].map(|name| {
            let body = json!({ "where": format!("indicators.{name}") });
            rig.client.put(path, &body).unwrap().status
        });
        assert_eq!(statuses, [400, 400, 200], "{path}");
    }
}

#[test]
fn bad_indicators_and_callers_are_refused_with_the_reason_and_change_nothing() {
    let rig = Rig::start(3, 3, 2);
    let deep = format!("rule A {{ condition: {}true{} }}", "(".repeat(50_000), ")".repeat(50_000));
    for (body, reason) in [
        (json!({ "yara": "rule A {\n  condition: $a\n}" }), "line 2, column 14"),
        (json!({ "yara": "include \"/etc/passwd\"" }), "includes are not allowed"),
        (json!({ "yara": "private rule A { condition: true }" }), "not `private`"),
        (json!({ "yara": deep }), "fix the YARA rules"),
        (json!({ "hashes": ["abc"] }), "not a hash"),
        (json!({ "path": ["/tmp/x"] }), "unknown field `path`"),
        (json!({}), "give YARA rules"),
    ] {
        let (status, said) = publish(&rig, "bad", body);
        assert!(status == 400 && said.contains(reason), "{status} {said}");
    }
    let analyst = rig.client_with(&rig.run(&["token", "create", "ann", "--role", "analyst"]));
    assert_eq!(analyst.put("/v1/indicators/a", &json!({ "yara": RULE })).unwrap().status, 403);
    assert_eq!(rig.get("/v1/indicators")["indicators"], json!([]));
    assert_eq!(rig.ask(QUESTION).1["count"], 2);

    let statuses = [RULE, RULE, ENDLESS].map(|yara| publish(&rig, "a", json!({ "yara": yara })).0);
    assert_eq!(statuses, [201, 200, 409]);
    assert_eq!(analyst.delete("/v1/indicators/a").unwrap().status, 403);

    let registry = &rig.get("/v1/fleet")["registry"];
    let relay = registry["relays"].as_array().unwrap().iter().position(|it| it["name"] == "r0");
    let client = rig.client_with(&Member::Relay(RelayId(relay.unwrap() as u32)).token());
    let client = client.signing(&rig.key("r0/relay.key"));
    let labels = || client.get("/v1/content").unwrap().json::<Vec<String>>().unwrap();
    eventually("the catalogue lists the indicator", || labels().len() == 2);
    let definition = serde_json::from_value(json!({ "yara": RULE })).unwrap();
    let item = tallyproof_indicators::Indicator { name: "a".into(), definition }.to_bytes();
    for label in labels() {
        let pieces = client.get(&format!("/v1/content/{label}")).unwrap().success().unwrap().body;
        assert!(!pieces.windows(7).any(|it| it == b"track2=" || *it == item[..7]));
    }
}

#[test]
fn indicators_reach_a_host_that_was_off_or_is_new_while_a_querier_is_dead() {
    let mut rig = Rig::start(5, 3, 2);
    publish(&rig, "first", json!({ "paths": [rig.path("h0/files/none")] }));
    await_verdicts(&rig, "indicators.first", &[], 2);
    rig.stop("h1", Signal::KILL);
    fs::write(rig.path("h1/files/update"), "track2=").unwrap();
    assert_eq!(publish(&rig, "skimmer", json!({ "yara": RULE })).0, 201);
    rig.run(&["indicator", "withdraw", "first"]);
    let leader = rig.get("/v1/status")["leader"].as_str().unwrap().to_owned();
    rig.stop(&leader, Signal::KILL);

    rig.launch("h1");
    rig.add(&["h2".into()]);
    await_verdicts(&rig, "indicators.skimmer", &["h1"], 2);
    await_verdicts(&rig, "'first' in indicator_scans", &[], 3);
}

/// Maps its files, and writes each line of its input over the start of the next one.
const MAPPER: &str = "import mmap, sys
maps = [mmap.mmap((file := open(path, 'r+b')).fileno(), 0) for path in sys.argv[1:]]
for it in maps: it[:8] = b'harmless'
print(flush=True)
for it, line in zip(maps, sys.stdin): it[:8] = line[:8].encode(); print(flush=True)";

#[test]
fn a_write_through_a_memory_map_is_found_by_the_very_next_scan() {
    let mut rig = Rig::start(3, 1, 1);
    // Four files in memory and four on the disk, so that a scan which read a few by chance would fail.
    let (memory, disk) = (tempfile::tempdir_in("/dev/shm").unwrap(), rig.path("h0/files"));
    let files = (0..8).map(|n| if n < 4 { memory.path() } else { &disk }.join(n.to_string()));
    let files = Vec::from_iter(files.inspect(|path| fs::write(path, "harmless").unwrap()));
    let mut mapper = Command::new("python3");
    mapper.args(["-c", MAPPER]).args(&files).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut mapper = mapper.spawn().unwrap();
    let (mut input, mut output) = (mapper.stdin.take().unwrap(), mapper.stdout.take().unwrap());
    output.read_exact(&mut [0]).unwrap();
    // A file that has only just changed is not remembered as cleared.
    std::thread::sleep(std::time::Duration::from_secs(3));
    reconfigure(&mut rig, "h0", |config| {
        config.facts.indicators.paths = vec![memory.path().into(), disk];
        config.facts.indicators.interval_s = 1800;
    });
    for n in 0..8 {
        let rule = RULE.replace("track2=", &format!("malware{n}"));
        assert_eq!(publish(&rig, &format!("m{n}"), json!({ "yara": rule })).0, 201);
    }
    let each = |joint| Vec::from_iter((0..8).map(|n| format!("indicators.m{n}"))).join(joint);
    await_verdicts(&rig, &each(" || "), &[], 1);
    for n in 0..8 {
        writeln!(input, "malware{n}").unwrap();
        output.read_exact(&mut [0]).unwrap();
    }
    drop(input);
    rig.run(&["host", "scan", "h0"]);
    await_verdicts(&rig, &each(" && "), &["h0"], 0);
    mapper.wait().unwrap();
}

#[test]
fn after_a_restore_a_host_does_not_answer_from_the_rule_that_a_name_had_before() {
    assert!((0..3).any(|_| is_asked_while_it_has_the_old_rule()), "the scene was never set");
}

/// False if the host's relay brought it the new rule before any question. Any no is a failure.
fn is_asked_while_it_has_the_old_rule() -> bool {
    let mut rig = Rig::start(3, 1, 1);
    fs::write(rig.path("h0/files/update"), "track2=").unwrap();
    assert_eq!(publish(&rig, "kept", json!({ "yara": RULE })).0, 201);
    crate::restore::ledger(&rig, "backup");
    assert_eq!(publish(&rig, "skimmer", json!({ "yara": RULE.replace("track2=", "no") })).0, 201);
    await_verdicts(&rig, "indicators.skimmer", &[], 1);
    // It goes on answering, but stays behind, as the hosts of a large fleet do for minutes.
    let mut queriers = vec!["https://127.0.0.1:1".into()];
    reconfigure(&mut rig, "h0", |config| std::mem::swap(&mut config.queriers, &mut queriers));
    crate::restore::restore(&mut rig);
    assert_eq!(publish(&rig, "skimmer", json!({ "yara": RULE })).0, 201);
    // The newest indicator is scanned for first, so the old rule has its verdict by now.
    await_verdicts(&rig, "indicators.kept", &["h0"], 0);
    let mut has_failed = false;
    eventually("h0 fails the question, or has the new rule from its relay", || {
        let (_, answer) = rig.ask("indicators.skimmer");
        assert_ne!(answer["complement"], 1, "{answer}");
        has_failed = answer["failed_count"] == 1;
        has_failed || answer["count"] == 1
    });
    reconfigure(&mut rig, "h0", |config| config.queriers = queriers);
    await_verdicts(&rig, "indicators.skimmer", &["h0"], 0);
    has_failed
}

#[test]
fn after_a_restore_a_host_goes_back_to_a_list_with_a_lower_number() {
    let mut rig = Rig::start(3, 1, 1);
    fs::write(rig.path("h0/files/update"), "track2=").unwrap();
    assert_eq!(publish(&rig, "skimmer", json!({ "yara": RULE })).0, 201);
    crate::restore::ledger(&rig, "backup");
    rig.run(&["indicator", "withdraw", "skimmer"]);
    assert_eq!(publish(&rig, "lost", json!({ "yara": RULE })).0, 201);
    await_verdicts(&rig, "indicators.lost", &["h0"], 0);
    crate::restore::restore(&mut rig);
    await_verdicts(&rig, "indicators.skimmer", &["h0"], 0);
}

#[test]
fn hashes_from_a_feed_share_one_index_that_follows_the_files() {
    let mut rig = Rig::start(3, 1, 1);
    let (root, hash) = (rig.path("h0/root"), "900150983cd24fb0d6963f7d28e17f72");
    let (library, memory) = (root.join("usr/lib/libx.so"), root.join("opt"));
    [library.parent().unwrap(), &memory].iter().for_each(|it| fs::create_dir_all(it).unwrap());
    fs::write(&library, "xyz").unwrap();
    reconfigure(&mut rig, "h0", |config| {
        config.facts.root = root;
        config.facts.indicators = Limits { interval_s: 4, ..Limits::default() };
    });
    let feed = json!({ "text": format!("md5,note\n{},a\n192.0.2.7,b", "1".repeat(32)) });
    let read: Value = rig.client.post("/v1/feeds/hashes", &feed).unwrap().json().unwrap();
    assert!(read["left_out"][0].as_str().unwrap().contains("192.0.2.7"), "{read}");
    assert_eq!(publish(&rig, "other", json!({ "hashes": read["values"] })).0, 201);
    assert_eq!(publish(&rig, "abc", json!({ "hashes": [hash] })).0, 201);
    await_verdicts(&rig, "indicators.abc || indicators.other", &[], 1);
    await_verdicts(&rig, "indicator_scans.abc.covers == 'hashes on every local disk'", &["h0"], 0);

    // A file that has only just changed is read in every scan.
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert!(rig.run(&["host", "scan", "h0"]).contains("Looks for hashes on every local disk."));
    let modified = fs::metadata(&library).unwrap().modified().unwrap();
    fs::write(&library, "abc").unwrap();
    fs::File::open(&library).unwrap().set_modified(modified).unwrap();
    await_verdicts(&rig, "indicators.abc && !indicators.other", &["h0"], 0);
    // Another kind of hash of a file that is in the index.
    let sha1 = json!({ "hashes": ["a9993e364706816aba3e25717850c26c9cd0d89d"] });
    assert_eq!(publish(&rig, "sha1", sha1).0, 201);
    await_verdicts(&rig, "indicators.sha1", &["h0"], 0);
    fs::remove_file(&library).unwrap();
    await_verdicts(&rig, "indicators.abc || indicators.sha1", &[], 1);
}
