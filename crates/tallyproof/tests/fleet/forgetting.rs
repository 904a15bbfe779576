//! Each reason to doubt that a host is clean, against each way in which the queriers could forget it.

use std::fs;
use std::process::Command;

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_api::client::{Client, ClientConfig};
use tallyproof_api::notice::{Notifier, Power};

use self::Doubt::*;
use crate::population::{Shutout, saved};
use crate::recovery::{await_keepsakes, await_whole};
use crate::restore::{QUERIERS, ledger, restart_from_backup};
use crate::rig::{Rig, eventually};

const INFECTED: &str = "patch == 'infected'";
/// Only a monitor asks this, and stays under its threshold. So no saved answer has its match.
const WATCHED: &str = "patch == 'watched'";
const HOSTS: usize = 12;
/// It is switched off meanwhile, and comes back on its own disk.
const HONEST: &str = "h5";

#[derive(Clone, Copy, Debug)]
enum Doubt {
    OlderDiskThatStartsLater,
    OlderDisk,
    Twin,
    SilentMatch,
    Dormant,
    JustEnrolled,
    TurnedAway,
}

impl Doubt {
    const ALL: [Self; 7] =
        [JustEnrolled, SilentMatch, OlderDiskThatStartsLater, OlderDisk, Twin, Dormant, TurnedAway];

    fn host(self) -> &'static str {
        match self {
            OlderDiskThatStartsLater => "h0",
            OlderDisk => "h1",
            Twin => "h2",
            SilentMatch => "h3",
            Dormant => "h4",
            JustEnrolled => "h20",
            TurnedAway => "stranger",
        }
    }

    /// The machine that was turned away has no labels, and so is in every interval beside the host.
    fn assert_stands(self, rig: &Rig) {
        let answer = about(rig, self.host(), INFECTED);
        let least = if matches!(self, TurnedAway) { 1 } else { 2 };
        assert!(answer["interval"][1].as_u64() >= Some(least), "{self:?} is ruled out: {answer}");
        if matches!(self, Twin) {
            assert_ne!(answer["status"], "verified", "the twin is forgotten: {answer}");
        }
        if matches!(self, SilentMatch) {
            let answer = saved(rig, json!({ "where": WATCHED }));
            let is_listed = |list: &&str| answer[*list] == json!([self.host()]);
            assert!(
                ["switched_off_hosts", "silent_hosts"].iter().any(is_listed),
                "the match is forgotten: {answer}"
            );
        }
    }
}

/// Copies all of a host's disk.
pub fn copy_of(rig: &Rig, host: &str, copy: &str) {
    let cp = Command::new("cp").args(["-a", host, copy]).current_dir(rig.path("")).status();
    assert!(cp.unwrap().success());
    let path = rig.path(copy).join("agent.toml");
    let config = fs::read_to_string(&path).unwrap();
    fs::write(path, config.replace(&format!("/{host}/"), &format!("/{copy}/"))).unwrap();
}

fn about(rig: &Rig, host: &str, question: &str) -> Value {
    saved(rig, json!({ "where": format!("host == '{host}' && {question}") }))
}

fn await_match(rig: &Rig, host: &str, question: &str) {
    eventually(&format!("{host} matches {question}"), || about(rig, host, question)["count"] == 1);
}

fn await_clones(rig: &Rig, count: usize) {
    eventually(&format!("{count} machines are listed"), || {
        rig.get("/v1/clones")["clones"].as_array().unwrap().len() >= count
    });
}

/// `back_up` is called before any doubt has arisen but that about the silent match.
fn fleet_in_doubt(back_up: impl FnOnce(&Rig)) -> Rig {
    let mut rig = Rig::start(3, 3, 0);
    let shutout = Shutout::begin(&mut rig);
    rig.run(&["settings", "--check-in-s", "10"]);
    rig.add(&Vec::from_iter((0..HOSTS).map(|n| format!("h{n}"))));
    eventually("every host says no", || rig.ask(INFECTED).1["complement"] == HOSTS);
    rig.stop(Dormant.host(), Signal::KILL);

    rig.set_facts(SilentMatch.host(), json!({ "patch": "watched", "is_ready": true }));
    await_match(&rig, SilentMatch.host(), "is_ready");
    let monitor = json!({ "where": WATCHED, "above": 5, "every_s": 86_400 });
    rig.client.put("/v1/monitors/watched", &monitor).unwrap().success().unwrap();
    eventually("the monitor has counted", || {
        rig.get("/v1/monitors/watched")["last_check"]["count"] == 1
    });
    rig.stop(SilentMatch.host(), Signal::TERM);
    back_up(&rig);

    for (doubt, copy) in [(OlderDiskThatStartsLater, "later-copy"), (OlderDisk, "copy")] {
        copy_of(&rig, doubt.host(), copy);
        rig.set_facts(doubt.host(), json!({ "patch": "infected" }));
    }
    eventually("a host has expired", || {
        rig.ask("false");
        rig.run(&["host", "expire", "--unseen-for", "30s"]).contains(Dormant.host())
    });
    for (doubt, signal) in [(OlderDiskThatStartsLater, Signal::TERM), (OlderDisk, Signal::KILL)] {
        await_match(&rig, doubt.host(), INFECTED);
        rig.stop(doubt.host(), signal);
    }
    copy_of(&rig, Twin.host(), "twin");
    rig.set_facts("twin", json!({ "patch": "infected" }));
    ["copy", "twin"].iter().for_each(|machine| rig.launch(machine));
    await_clones(&rig, 2);
    shutout.turn_away(&rig, TurnedAway.host());
    rig.stop(HONEST, Signal::TERM);
    rig.enrol_all(&[JustEnrolled.host().into()]);
    rig
}

fn assert_no_doubt_is_lost(rig: &mut Rig) {
    Doubt::ALL.iter().for_each(|doubt| doubt.assert_stands(rig));
    ["later-copy", HONEST].iter().for_each(|machine| rig.launch(machine));
    await_match(rig, OlderDiskThatStartsLater.host(), "true");
    eventually("the later copy is listed", || {
        OlderDiskThatStartsLater.assert_stands(rig);
        rig.run(&["host", "clones"]).contains(OlderDiskThatStartsLater.host())
    });
    Doubt::ALL.iter().for_each(|doubt| doubt.assert_stands(rig));
}

fn assert_nothing_is_forgotten_in(forgetting: impl FnOnce(&mut Rig)) {
    let mut rig = fleet_in_doubt(|_| {});
    forgetting(&mut rig);
    assert_no_doubt_is_lost(&mut rig);
    eventually("the honest host says no", || {
        about(&rig, HONEST, INFECTED)["interval"] == json!([0, 1])
    });
    assert!(!rig.run(&["audit"]).contains(&format!("{HONEST} on a disk")));
}

pub fn restart_querier(rig: &mut Rig, querier: &str, signal: Signal) {
    rig.stop(querier, signal);
    rig.launch(querier);
    (0..QUERIERS.len()).for_each(|querier| rig.await_ready(querier));
}

#[test]
fn a_new_leader_forgets_no_doubt() {
    assert_nothing_is_forgotten_in(|rig| {
        let leader = rig.get("/v1/status")["leader"].take();
        restart_querier(rig, leader.as_str().unwrap(), Signal::KILL);
    });
}

#[test]
fn a_rolling_restart_forgets_no_doubt() {
    assert_nothing_is_forgotten_in(|rig| {
        QUERIERS.iter().for_each(|querier| restart_querier(rig, querier, Signal::TERM));
    });
}

#[test]
fn a_new_registry_version_forgets_no_doubt() {
    assert_nothing_is_forgotten_in(|rig| rig.enrol_all(&["h21".into()]));
}

#[test]
fn a_move_forgets_no_doubt() {
    assert_nothing_is_forgotten_in(|rig| {
        let enrolled =
            Doubt::ALL.map(Doubt::host).into_iter().filter(|&it| it != TurnedAway.host());
        for host in enrolled.chain([HONEST]) {
            rig.run(&["enrol", "agent", "--move", "--dir", host, "--host", host, "--store", "s2"]);
        }
        Doubt::ALL.iter().for_each(|doubt| doubt.assert_stands(rig));
        [OlderDisk, Twin].iter().for_each(|doubt| await_match(rig, doubt.host(), "store == 's2'"));
    });
}

#[test]
fn an_agents_restart_forgets_no_doubt() {
    assert_nothing_is_forgotten_in(|rig| {
        for machine in ["copy", Twin.host()] {
            rig.stop(machine, Signal::KILL);
            rig.launch(machine);
        }
        [OlderDisk, Twin].iter().for_each(|doubt| await_match(rig, doubt.host(), "true"));
    });
}

/// It does forget which run of the honest host was the last, and so doubts that one too.
#[test]
fn a_restore_forgets_no_doubt() {
    let mut rig = fleet_in_doubt(|rig| ledger(rig, "backup"));
    await_keepsakes(&rig, &["r0", "r1", "r2"]);
    restart_from_backup(&mut rig);
    await_whole(&rig);
    assert_no_doubt_is_lost(&mut rig);
}

/// `h0` has first matched since the backup, and is silent.
fn answer_after_a_restore_from_before_a_match() -> Value {
    let mut rig = Rig::start(3, 1, 2);
    ledger(&rig, "backup");
    rig.set_facts("h0", json!({ "patch": "infected" }));
    eventually("it matches", || saved(&rig, json!({ "where": INFECTED }))["count"] == 1);
    rig.stop("h0", Signal::KILL);
    crate::regaining::restore_whole(&mut rig);
    let answer = saved(&rig, json!({ "where": INFECTED }));
    assert_ne!(answer["interval"][1], 0, "{answer}");
    answer
}

#[test]
fn an_answer_says_that_a_restore_has_forgotten_the_matches_since_its_backup() {
    let answer = answer_after_a_restore_from_before_a_match();
    assert!(answer["doubts"].as_array().unwrap().contains(&json!("matches_forgotten")), "{answer}");
}

#[test]
// Known bug (misleading): journal/bugs/r3-031-new-leader-forgets-matches.md
#[should_panic(expected = "the match is forgotten")]
fn a_restore_forgets_no_match_that_was_first_heard_since_its_backup() {
    let answer = answer_after_a_restore_from_before_a_match();
    assert_eq!(answer["silent_hosts"], json!(["h0"]), "the match is forgotten");
}

#[test]
fn a_run_that_matched_without_leave_hands_over_under_the_next_leader() {
    let mut rig = Rig::start(3, 3, 2);
    eventually("every host says no", || rig.ask(INFECTED).1["certain"] == true);
    rig.stop("h0", Signal::TERM);
    let config = fs::read_to_string(rig.path("h0/agent.toml")).unwrap();
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    crate::clones::configure(&rig, "h0", |it| {
        it.queriers = vec![format!("https://{}", silent.local_addr().unwrap())]
    });
    rig.launch("h0");
    await_match(&rig, "h0", "true");
    rig.stop("h0", Signal::KILL);
    QUERIERS.iter().for_each(|querier| restart_querier(&mut rig, querier, Signal::TERM));

    fs::write(rig.path("h0/agent.toml"), config).unwrap();
    rig.launch("h0");
    eventually("every host says no", || {
        assert_eq!(rig.get("/v1/clones")["clones"], json!([]));
        rig.ask(INFECTED).1["certain"] == true
    });
}

#[test]
fn a_notice_that_is_sent_again_does_not_undo_a_dismissal() {
    let mut rig = Rig::start(3, 1, 1);
    eventually("the host says no", || rig.ask(INFECTED).1["certain"] == true);
    rig.stop("h0", Signal::TERM);
    let agent = rig.identity("h0/credentials.json").credentials.agent;
    let run = Notifier::new(agent, rig.key("h0/agent.key"));
    run.set(Power::Off);
    let on_cards = |cards: u32| {
        run.claim(|it| (it.lacks_leave, it.hardware) = (false, Some(cards.to_string())));
        &run
    };
    let mut config = ClientConfig::load(&rig.path("fleet/client.toml")).unwrap();
    config.url.truncate(1);
    let client = Client::new(&config).unwrap();
    let is_taken = |run: &Notifier| run.send(&client, 0).is_ok_and(|it| it.status == 200);

    eventually("a first run is taken", || is_taken(on_cards(0)));
    rig.run(&["host", "clones", "--dismiss", "h0"]);

    // New cards use up the key's changes. Its next lists the run, and leaves none for the notice.
    let refused = (1..100).find(|&cards| !is_taken(on_cards(cards))).unwrap();
    let older = Notifier::new(agent, rig.key("h0/agent.key"));
    older.set(Power::Off);
    older.claim(|it| (it.lacks_leave, it.hardware) = (true, Some(refused.to_string())));
    let is_listed = || rig.run(&["host", "clones", "--json"]).contains("older_disk");
    eventually("the disk is listed", || {
        assert!(!is_taken(&older));
        is_listed()
    });

    rig.run(&["host", "clones", "--dismiss", "h0"]);
    older.claim(|it| it.hardware = Some((refused - 1).to_string()));
    eventually("its notice is taken", || is_taken(&older));
    assert!(!is_listed());
}
