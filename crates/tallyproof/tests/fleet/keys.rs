use std::net::UdpSocket;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_api::enrolment::{AgentApplication, Certificate};
use tallyproof_api::identity::Identity;
use tallyproof_protocol::wire::{Down, Frame, SignedSweep};
use tallyproof_registry::SecretKey;

use crate::rig::{QUESTION, Rig, eventually};

fn verifies(rig: &Rig, answer: &Value) {
    let id = answer["id"].as_str().unwrap();
    rig.run(&["evidence", id, "--output", "evidence.json", "--fleet", "fleet.json"]);
    rig.run(&["verify", "evidence.json", "--fleet", "fleet.json"]);
}

/// Asks at every querier without pause while `work` runs, and returns the answers.
pub fn under_load(rig: &Rig, queriers: usize, work: impl FnOnce() + Send) -> Vec<Value> {
    let is_done = AtomicBool::new(false);
    let ask = |querier| {
        let reply = || rig.client.ask_at(querier, QUESTION, None).unwrap().json().unwrap();
        std::iter::from_fn(|| (!is_done.load(Ordering::Relaxed)).then(reply)).collect::<Vec<_>>()
    };
    thread::scope(|scope| {
        let askers: Vec<_> = (0..queriers).map(|it| scope.spawn(move || ask(it))).collect();
        let outcome = scope.spawn(work).join();
        is_done.store(true, Ordering::Relaxed);
        outcome.unwrap();
        askers.into_iter().flat_map(|asker| asker.join().unwrap()).collect()
    })
}

#[test]
fn a_rotation_under_load_misses_no_host_and_evidence_from_either_side_verifies() {
    let rig = Rig::start(3, 6, 8);
    let before = rig.get("/v1/keys");
    let answers = under_load(&rig, 3, || drop(rig.run(&["keys", "rotate"])));
    for answer in &answers {
        let found = ["status", "saved", "hosts", "unheard_count"].map(|field| &answer[field]);
        assert_eq!(json!(found), json!(["verified", true, ["h0", "h1"], 0]), "{answer}");
    }
    eprintln!("{} answers", answers.len());
    let after = rig.get("/v1/keys");
    assert_ne!(after["fleet_key"], before["fleet_key"]);
    assert_eq!(json!([after["state"], after["rotations"]]), json!(["settled", 1]));
    verifies(&rig, &answers[0]);
    verifies(&rig, answers.last().unwrap());
    let audit = rig.run(&["audit"]);
    assert!(["keys.rotate", "keys.switch", "keys.retire"].iter().all(|it| audit.contains(it)));
}

/// Takes the place of the only relay, and returns a sweep that carries [`QUESTION`].
pub fn overhear(rig: &mut Rig, read: impl Fn(&SignedSweep) -> bool) -> SignedSweep {
    let address = rig.get("/v1/relays")["relays"][0]["address"].as_str().unwrap().to_owned();
    rig.stop("r0", Signal::TERM);
    let socket = UdpSocket::bind(&address).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(90))).unwrap();
    rig.client.ask_at(0, QUESTION, None).unwrap();
    let next = || {
        let mut buffer = [0; 1200];
        let length = socket.recv(&mut buffer).unwrap();
        let frame = Frame::parse(&buffer[..length])?;
        let Down::Orders { sweep, .. } = frame.peek()? else { return None };
        SignedSweep::parse(sweep, frame.sweep)
    };
    let sweep = std::iter::repeat_with(next).flatten().find(read).unwrap();
    drop(socket);
    // A program that another test is starting holds all our ports for a moment.
    eventually("the relay's port is free", || UdpSocket::bind(&address).is_ok());
    rig.launch("r0");
    sweep
}

pub fn reads(identity: &Identity, signed: &SignedSweep) -> bool {
    let mut secrets = identity.credentials.all_keys().map(|keys| keys.question_secret);
    secrets.any(|secret| format!("{:?}", signed.sweep.decrypt(&secret)).contains("patch"))
}

#[test]
fn a_revoked_host_reads_questions_until_the_next_rotation_and_then_none() {
    let mut rig = Rig::start(3, 1, 3);
    // The host that will be revoked also holds the staged keys of an unfinished rotation.
    rig.signal("h1", Signal::STOP);
    rig.run(&["keys", "rotate", "--no-wait"]);
    eventually("h2 has the staged keys", || {
        let saved = "h2/data/identity.json";
        rig.path(saved).exists() && rig.identity(saved).credentials.newer_keys.is_some()
    });
    rig.run(&["host", "revoke", "h2"]);
    rig.run(&["keys", "rotate", "--no-wait"]);
    let stolen = rig.identity("h2/data/identity.json");
    assert_eq!(rig.get("/v1/keys")["revoked_with_secret"], 1);
    overhear(&mut rig, |sweep| reads(&stolen, sweep));

    rig.signal("h1", Signal::CONT);
    eventually("the rotation is over", || rig.get("/v1/keys")["state"] == "settled");
    assert_eq!(rig.get("/v1/keys")["revoked_with_secret"], 0);
    let member = rig.identity("h0/data/identity.json");
    let sweep = overhear(&mut rig, |sweep| reads(&member, sweep));
    assert!(!reads(&stolen, &sweep) && !reads(&rig.identity("h2/data/identity.json"), &sweep));

    assert_eq!(rig.client_as("h2").get("/v1/card").unwrap().status, 401);
}

#[test]
fn a_stolen_fleet_key_enrols_hosts_until_it_is_retired_and_only_admins_rotate() {
    let rig = Rig::start(3, 1, 0);
    let stolen = rig.key("fleet/q1/fleet.key");
    let enrol = |host: &str| {
        let key = SecretKey::generate();
        let application = AgentApplication::new(&key, host.into(), "s0".into(), "west".into());
        let token = Certificate::new(&stolen, u32::MAX, &application.terms()).token();
        let client = rig.client_with(&token).signing(&key);
        client.post("/v1/readmissions/hosts", &application).unwrap().status
    };
    assert_eq!(enrol("early"), 202);
    eventually("it is enrolled", || rig.client.get("/v1/hosts/early").unwrap().status == 200);
    rig.run(&["host", "revoke", "early"]);
    rig.run(&["keys", "rotate"]);
    assert_eq!(enrol("late"), 401);

    let analyst = rig.client_with(&rig.run(&["token", "create", "ann", "--role", "analyst"]));
    assert_eq!(analyst.post("/v1/keys/rotations", &json!({})).unwrap().status, 403);
}

#[test]
fn nodes_that_were_away_for_two_rotations_catch_up_by_themselves() {
    let mut rig = Rig::start(5, 3, 4);
    let (_, old) = rig.ask(QUESTION);
    // A host and a relay are switched off, and another host and relay are frozen.
    for node in ["h0", "r0", "q4", "q5"] {
        rig.stop(node, Signal::TERM);
    }
    rig.signal("h1", Signal::STOP);
    rig.signal("r1", Signal::STOP);
    fs::remove_dir_all(rig.path("data/q5")).unwrap();
    rig.run(&["keys", "rotate"]);
    rig.run(&["keys", "rotate"]);

    ["h0", "r0", "q4", "q5"].iter().for_each(|node| rig.launch(node));
    ["h1", "r1"].iter().for_each(|node| rig.signal(node, Signal::CONT));
    (0..5).for_each(|querier| rig.await_ready(querier));
    // Check each returned querier, through each returned relay alone.
    for node in ["r2", "q1", "q2"] {
        rig.stop(node, Signal::KILL);
    }
    for (frozen, querier) in [("r0", 3), ("r1", 4)] {
        rig.signal(frozen, Signal::STOP);
        rig.await_hosts(querier, 4);
        rig.signal(frozen, Signal::CONT);
    }
    verifies(&rig, &old);
    rig.stop("q3", Signal::KILL);
    ["q4", "q5"].iter().for_each(|querier| rig.say_others_are_down(querier));
    for querier in [3, 4] {
        eventually("it counts without a leader", || {
            rig.client.ask_at(querier, "true", None).unwrap().json::<Value>().unwrap()["count"] == 4
        });
    }
}

#[test]
fn a_rotation_outlives_each_of_its_leaders() {
    let mut rig = Rig::start(5, 3, 2);
    rig.run(&["keys", "rotate", "--no-wait"]);
    for state in ["distributing", "switching"] {
        eventually(state, || rig.get("/v1/keys")["state"] == state);
        let leader = rig.get("/v1/status")["leader"].as_str().unwrap().to_owned();
        rig.stop(&leader, Signal::KILL);
        eventually("another leads", || {
            rig.client.get("/v1/status").is_ok_and(|reply| {
                reply
                    .json()
                    .is_ok_and(|it: Value| it["leader"].as_str().is_some_and(|it| it != leader))
            })
        });
    }
    eventually("the rotation is over", || rig.get("/v1/keys")["state"] == "settled");
    assert_eq!(rig.get("/v1/keys")["rotations"], 1);
    assert_eq!(rig.ask(QUESTION).0, 0);
}

#[test]
fn a_host_that_cannot_fetch_the_keys_holds_the_switch_up_and_is_named() {
    let mut rig = Rig::start(3, 1, 2);
    rig.stop("h1", Signal::TERM);
    let config = fs::read_to_string(rig.path("h1/agent.toml")).unwrap();
    let config = config.replace("https://127.0.0.1", "https://127.0.0.2:1/");
    fs::write(rig.path("h1/agent.toml"), config).unwrap();
    rig.launch("h1");
    rig.await_hosts(0, 2);

    rig.run(&["keys", "rotate", "--no-wait"]);
    eventually("it is overdue", || rig.get("/v1/keys")["progress"]["overdue"] == true);
    let shown = rig.run(&["keys"]);
    assert!(shown.contains("1 of 2 running hosts") && shown.contains("among them: h1."), "{shown}");
    assert_eq!(rig.ask(QUESTION).1["count"], 2);
    rig.run(&["keys", "rotate", "--force"]);
    assert_eq!(rig.ask(QUESTION).1["unheard_hosts"], json!(["h1"]));
}

#[test]
fn a_fleet_follows_a_restore_from_before_a_rotation() {
    let mut rig = Rig::start(3, 3, 2);
    crate::restore::ledger(&rig, "backup");
    rig.add(&["h2".into()]);
    rig.await_hosts(0, 3);
    rig.run(&["keys", "rotate"]);
    crate::restore::restore(&mut rig);
    assert_eq!(rig.get("/v1/keys")["rotations"], 0);
    rig.await_hosts(0, 3);
}

#[test]
fn the_queriers_own_key_is_replaced_one_querier_at_a_time_and_the_old_one_is_then_shut_out() {
    let mut rig = Rig::start(3, 1, 2);
    let copied =
        Command::new("cp").args(["-r", "fleet/q1", "stolen"]).current_dir(rig.path("")).status();
    assert!(copied.unwrap().success());
    let backup = |rig: &Rig, file| {
        let mut command =
            rig.command(&["ledger", "backup", file, "--config", "stolen/querier.toml"]);
        command.output().unwrap().status.success()
    };
    let old = fs::read_to_string(rig.path("stolen/fleet.key")).unwrap();
    let new = rig.run(&["keys", "generate"]);
    // A thief would present the old key, and would accept either key from the queriers.
    let config = fs::read_to_string(rig.path("stolen/querier.toml")).unwrap();
    fs::write(rig.path("stolen/querier.toml"), format!("querier_key_file = 'both'\n{config}"))
        .unwrap();
    fs::write(rig.path("stolen/both"), format!("{old}\n{new}")).unwrap();
    let roll = |rig: &mut Rig, keys: &[&str]| {
        for (querier, name) in ["q1", "q2", "q3"].into_iter().enumerate() {
            let dir = rig.path("fleet").join(name);
            let config = fs::read_to_string(dir.join("querier.toml")).unwrap();
            if !config.contains("querier_key_file") {
                let config = format!("querier_key_file = 'querier.key'\n{config}");
                fs::write(dir.join("querier.toml"), config).unwrap();
            }
            fs::write(dir.join("querier.key"), keys.join("\n")).unwrap();
            rig.stop(name, Signal::TERM);
            rig.launch(name);
            rig.await_ready(querier);
        }
    };
    rig.run(&["keys", "rotate"]);
    roll(&mut rig, &[&old, &new]);
    roll(&mut rig, &[&new, &old]);
    rig.run(&["keys", "rotate"]);
    assert!(backup(&rig, "first"));
    roll(&mut rig, &[&new]);
    assert!(!backup(&rig, "second"));
    (0..3).for_each(|querier| rig.await_hosts(querier, 2));
}

#[test]
fn verify_can_insist_on_a_key_from_after_a_theft() {
    let rig = Rig::start(3, 1, 1);
    let answer = rig.ask("true").1;
    verifies(&rig, &answer);
    // Whoever has the first key can sign a registry like this one, with any hosts in it.
    fs::rename(rig.path("fleet.json"), rig.path("stolen.json")).unwrap();
    rig.run(&["keys", "rotate"]);
    verifies(&rig, &answer);
    let newest = rig.get("/v1/fleet")["registry"]["rotations"][0]["key"].take();
    let verify = |fleet| {
        ["verify", "evidence.json", "--fleet", fleet, "--fleet-key", newest.as_str().unwrap()]
    };
    // The thief can sign any evidence for the first key's versions of the registry, with any date.
    assert!(rig.refusal(&verify("fleet.json")).contains("retired"));
    let first = rig.get("/v1/fleet")["registry"]["fleet_key"].take();
    let with_first = [&verify("fleet.json")[..5], &[first.as_str().unwrap()]].concat();
    assert!(rig.run(&with_first).contains("retired"));
    let shown = rig.run(&[&with_first[..], &["--json"]].concat());
    let shown: Value = serde_json::from_str(&shown).unwrap();
    assert_eq!([&shown["signed_by"], &shown["signer_retired"]], [&first, &json!(true)]);

    verifies(&rig, &rig.ask("true").1);
    let shown = rig.run(&verify("fleet.json"));
    assert!(shown.contains(newest.as_str().unwrap()) && !shown.contains("retired"), "{shown}");
    assert!(rig.run(&with_first).contains(newest.as_str().unwrap()));
    assert!(rig.refusal(&verify("stolen.json")).contains("older than that key"));
}

#[test]
fn a_rotation_goes_on_waiting_for_hosts_that_lack_the_keys_while_they_are_unheard() {
    let mut rig = Rig::start(3, 1, 2);
    // It answers sweeps, and cannot fetch keys.
    rig.stop("h1", Signal::TERM);
    crate::clones::configure(&rig, "h1", |it| it.queriers = vec!["https://127.0.0.1:9".into()]);
    rig.launch("h1");
    rig.await_hosts(0, 2);
    rig.run(&["keys", "rotate", "--no-wait"]);
    let progress = || rig.get("/v1/keys")["progress"].take();
    eventually("it is overdue", || progress()["overdue"] == true && progress()["lacking"] == 1);

    rig.signal("h1", Signal::STOP);
    let mut checks = std::collections::BTreeSet::new();
    eventually("the fleet has been asked three more times", || {
        let keys = rig.get("/v1/keys");
        assert_eq!(keys["state"], "distributing");
        checks.insert(keys["progress"]["at"].to_string());
        checks.len() > 4
    });
}

#[test]
fn a_retired_key_leaves_an_agents_disk_without_a_check_in() {
    let mut rig = Rig::start(3, 1, 0);
    rig.run(&["settings", "--check-in-s", "3600"]);
    rig.add(&["h0".into()]);
    eventually("it has checked in", || rig.get("/v1/hosts/h0")["checked_in_at"].is_string());
    let old = rig.identity("h0/credentials.json").credentials.keys;
    rig.run(&["keys", "rotate"]);
    eventually("the old keys are gone", || {
        rig.ask("true");
        rig.identity("h0/data/identity.json").credentials.all_keys().all(|it| *it != old)
    });
    rig.stop("h0", Signal::TERM);
    rig.launch("h0");
    rig.await_hosts(0, 1);
}
