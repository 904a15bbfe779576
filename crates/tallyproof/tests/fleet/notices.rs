use std::fs;

use rustix::process::Signal;
use serde_json::Value;
use tallyproof_api::notice::{NextSerial, Notice, Power};
use tallyproof_querier::config::QuerierConfig;

use crate::rig::{Rig, eventually};

/// The names that `host list` prints with these flags.
fn listed(rig: &Rig, flags: &[&str]) -> Vec<String> {
    let lines = rig.run(&[&["host", "list", "--json"], flags].concat());
    let name = |line| serde_json::from_str::<Value>(line).unwrap()["host"].as_str().unwrap().into();
    let mut names: Vec<String> = lines.lines().map(name).collect();
    names.sort();
    names
}

fn in_state(rig: &Rig, state: &str) -> Vec<String> {
    listed(rig, &["--state", state])
}

/// How many leases a querier has in force. Unlike a host listing, reading the metrics does not
/// refresh them.
fn leases_at(rig: &Rig, querier: usize) -> Option<usize> {
    let metrics = String::from_utf8(rig.client.get_at(querier, "/metrics").ok()?.body).ok()?;
    metrics
        .lines()
        .find_map(|line| line.strip_prefix("tallyproof_switched_off_hosts "))?
        .parse()
        .ok()
}

fn await_leases(rig: &Rig, queriers: usize, leases: usize) {
    eventually("every querier has the leases", || {
        (0..queriers).all(|querier| leases_at(rig, querier) == Some(leases))
    });
}

#[test]
fn an_agent_that_is_stopped_is_switched_off_and_one_that_is_killed_is_not() {
    let mut rig = Rig::start(3, 1, 4);
    eventually("every host is on", || in_state(&rig, "on").len() == 4);
    assert!(rig.stop("h0", Signal::TERM) && rig.stop("h1", Signal::TERM));
    rig.stop("h2", Signal::KILL);
    await_leases(&rig, 3, 2);
    assert_eq!(in_state(&rig, "switched_off"), ["h0", "h1"]);
    assert_eq!(listed(&rig, &["--state", "switched_off", "--store", "s0"]), ["h0"]);
    let shown: Value = serde_json::from_str(&rig.run(&["host", "show", "h0", "--json"])).unwrap();
    assert!(shown["off_until"].as_str() > shown["last_heard_at"].as_str(), "{shown}");

    // The agent needs nothing from its disk to find its serial again.
    fs::remove_dir_all(rig.path("h0/data")).ok();
    rig.launch("h0");
    rig.run(&["host", "revoke", "h1"]);
    await_leases(&rig, 3, 0);
    assert!(in_state(&rig, "on").contains(&"h0".into()));
    assert_eq!(in_state(&rig, "revoked"), ["h1"]);

    let page = |from: &Value| -> Value {
        rig.client.get(&format!("/v1/hosts?limit=3&from={from}")).unwrap().json().unwrap()
    };
    let first = page(&0.into());
    let second = page(&first["next"]);
    assert_eq!([&first, &second].map(|page| page["hosts"].as_array().unwrap().len()), [3, 1]);
    assert!(second["next"].is_null());
}

/// An agent reads its certificate authority for each notice over HTTPS, so without that it can give none.
#[test]
fn a_farewell_alone_switches_a_host_off_and_its_next_run_is_no_clone() {
    let mut rig = Rig::start(3, 1, 2);
    let ca_cert = fs::read(rig.path("h0/ca.pem")).unwrap();
    let is_certain = |rig: &Rig| rig.ask("false").1["certain"] == true;
    eventually("it has leave, and its path is open", || {
        let shown = rig.run(&["host", "show", "h0", "--json"]);
        serde_json::from_str::<Value>(&shown).unwrap()["direct_path"] == "open" && is_certain(&rig)
    });
    fs::remove_file(rig.path("h0/ca.pem")).unwrap();
    assert!(rig.stop("h0", Signal::TERM));
    await_leases(&rig, 3, 1);
    let log = fs::read_to_string(rig.path("h0.log")).unwrap();
    assert!(log.contains("gave notice of switching off"), "{log}");

    fs::write(rig.path("h0/ca.pem"), ca_cert).unwrap();
    rig.launch("h0");
    await_leases(&rig, 3, 0);
    eventually("its no counts again", || is_certain(&rig));
}

#[test]
fn replayed_and_forged_notices_are_refused_by_every_querier() {
    let mut rig = Rig::start(3, 1, 2);
    eventually("every host is on", || in_state(&rig, "on").len() == 2);
    rig.stop("h0", Signal::KILL);
    let client = rig.client_as("h0");
    let notice = |power, serial| Notice { power, serial, run: 1 };
    let post = |notice: &Notice| client.post("/v1/notices", notice).unwrap();

    let early = post(&notice(Power::Off, 1000));
    let serial = early.json::<NextSerial>().unwrap().next_serial;
    let (off, on) = (notice(Power::Off, serial), notice(Power::On, serial + 1));
    assert_eq!([early.status, post(&off).status, post(&on).status], [409, 200, 200]);

    // `signed_requests` alters signed notices on their way.
    let (next, forger) =
        (notice(Power::Off, serial + 2), client.clone().signing(&rig.key("h1/agent.key")));
    for querier in 0..3 {
        client.prefer(querier);
        assert_eq!([post(&off).status, post(&on).status], [409, 409]);
        assert_eq!(forger.post("/v1/notices", &next).unwrap().status, 401);
    }
    assert_eq!(rig.client.post("/v1/notices", &next).unwrap().status, 401);

    // A querier that has forgotten everything learns the serials again before it takes a notice.
    rig.stop("q1", Signal::KILL);
    fs::remove_dir_all(data_dir(&rig, "q1")).unwrap();
    rig.launch("q1");
    rig.await_ready(0);
    client.prefer(0);
    assert_eq!(post(&off).status, 409);
    assert_eq!(in_state(&rig, "switched_off"), [""; 0]);
}

#[test]
fn a_lease_expires_and_leaves_its_host_unheard() {
    let mut rig = Rig::start(3, 1, 1);
    for (querier, name) in ["q1", "q2", "q3"].into_iter().enumerate() {
        let path = rig.path(&format!("fleet/{name}/querier.toml"));
        QuerierConfig { off_lease_s: 8, ..QuerierConfig::load(&path).unwrap() }
            .save(&path)
            .unwrap();
        rig.stop(name, Signal::TERM);
        rig.launch(name);
        rig.await_ready(querier);
    }
    rig.stop("h0", Signal::TERM);
    await_leases(&rig, 3, 1);
    await_leases(&rig, 3, 0);
    assert_eq!(in_state(&rig, "unheard"), ["h0"]);
}

#[test]
fn leases_outlast_the_queriers_and_a_frozen_querier_costs_no_notice() {
    let mut rig = Rig::start(3, 1, 4);
    let hosts = ["h0", "h1", "h2", "h3"];
    let status: Value = rig.client.get("/v1/status").unwrap().json().unwrap();
    let frozen = if status["leader"] == "q3" { "q2" } else { "q3" };
    rig.signal(frozen, Signal::STOP);
    assert!(hosts.iter().all(|host| rig.stop(host, Signal::TERM)));

    ["q1", "q2", "q3"].iter().for_each(|name| _ = rig.stop(name, Signal::KILL));
    ["q1", "q2", "q3"].iter().for_each(|name| rig.launch(name));
    for querier in 0..3 {
        // The querier's first authenticated reply must already be right.
        let mut leases = None;
        eventually("it serves", || {
            leases = leases_at(&rig, querier);
            leases.is_some()
        });
        assert_eq!(leases, Some(hosts.len()));
    }
}

#[test]
fn an_agent_stops_even_when_no_querier_replies() {
    let mut rig = Rig::start(3, 1, 1);
    ["q1", "q2", "q3"].iter().for_each(|name| rig.signal(name, Signal::STOP));
    assert!(rig.stop("h0", Signal::TERM));
    let log = fs::read_to_string(rig.path("h0.log")).unwrap();
    assert!(log.contains("no querier replied within 3s"), "{log}");
}

fn data_dir(rig: &Rig, querier: &str) -> std::path::PathBuf {
    QuerierConfig::load(&rig.path(&format!("fleet/{querier}/querier.toml"))).unwrap().data_dir
}
