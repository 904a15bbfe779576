//! Hosts that vanish, the distance between queriers, and offload.

use std::{
    collections::BTreeSet,
    fs,
    time::{Duration, Instant, SystemTime},
};

use rustix::process::Signal;
use serde_json::json;
use tallyproof_lab::{Plan, inventory};
use tallyproof_querier::config::QuerierConfig;
use tallyproof_relay::RelayConfig;

use crate::rig::{Rig, eventually, host, list, text};

#[test]
fn unplugged_hosts_are_silent_until_heal_and_give_no_notice() {
    let rig = Rig::with_inventory(&[]);
    let file = rig.dir.path().join("unplugged.jsonl");
    fs::write(&file, host(3, json!({})) + &host(999, json!({}))).unwrap();
    assert!(!rig.try_fault(&["unplug", file.to_str().unwrap()]).status.success());
    assert_eq!(rig.verified("n == 3 || n == 13")["count"], 2);

    fs::write(&file, host(3, json!({}))).unwrap();
    rig.fault(&["unplug", file.to_str().unwrap()]);
    assert_eq!(rig.ask("n == 3 || n == 13").1["hosts"], json!(["h13"]));
    let off = rig.client().get("/v1/hosts?state=switched_off").unwrap();
    assert_eq!(off.json::<serde_json::Value>().unwrap()["hosts"], json!([]));
    rig.fault(&["heal"]);
    assert_eq!(rig.verified("n == 3 || n == 13")["count"], 2);
}

#[test]
fn with_churn_the_hosts_that_the_plan_says_are_away_are_the_ones_not_heard() {
    let now_ms = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let started_ms = now_ms();
    let rig = Rig::with_inventory(&["--churn", "30"]);
    let absences = Plan::load(rig.dir.path()).unwrap().unwrap().absences();
    let (answer, ended_ms) = (rig.ask("n < 100").1, now_ms());
    let heard: Vec<_> = list(&answer["hosts"]).iter().map(text).collect();

    // Agents are numbered by store, and then by name.
    let mut hosts: Vec<_> = (0..200).map(|n| (n % 10, format!("h{n}"), n)).collect();
    hosts.sort();
    let mut away = 0;
    for (agent, (_, name, _)) in hosts.iter().enumerate().filter(|(_, host)| host.2 < 100) {
        let slots: Vec<_> = absences.during(agent, started_ms..=ended_ms).collect();
        if slots.iter().all(|slot| *slot == slots[0]) {
            assert_eq!(heard.contains(&name.as_str()), !slots[0], "{name}: {answer}");
            away += usize::from(slots[0]);
        }
    }
    assert!((1..50).contains(&away), "{away} of 100 are away");
}

#[test]
fn on_an_uneven_fleet_the_hosts_that_the_manifest_calls_absent_are_the_ones_not_heard() {
    let mut rig =
        Rig::with_inventory(&["--uneven", "delay,absent", "--seed", "1", "--tolerance", "0.12"]);
    for _ in 0..2 {
        let manifest = rig.manifest();
        assert!(list(&manifest["stores"]).iter().any(|store| store["uplink"] == "broadband"));
        let absent = inventory::read(text(&manifest["absent"]).as_ref()).unwrap();
        let absent = BTreeSet::from_iter(absent.iter().map(|entry| entry.host.as_str()));
        assert!((5..20).contains(&absent.len()), "{absent:?}");
        let answer = rig.verified("n < 0");
        assert_eq!(BTreeSet::from_iter(list(&answer["unheard_hosts"]).iter().map(text)), absent);
        rig.restart(Signal::TERM);
    }
}

/// With such outages, a fleet is ready while many hosts have linked with only some of their relays.
#[test]
fn an_absent_host_that_had_yet_to_link_when_the_fleet_was_ready_is_in_no_answer() {
    let flags = ["--uneven", "absent", "--seed", "1", "--loss", "0.5", "--burst-ms", "1000"];
    let rig = Rig::with_inventory(&flags);
    let absent = inventory::read(text(&rig.manifest()["absent"]).as_ref()).unwrap();
    let mut heard = BTreeSet::new();
    eventually("half of the hosts have been heard", || {
        let answer = rig.ask("true").1;
        heard
            .extend(answer["hosts"].as_array().into_iter().flatten().map(|it| text(it).to_owned()));
        heard.len() >= 100
    });
    let listed = Vec::from_iter(absent.iter().map(|it| &it.host).filter(|it| heard.contains(*it)));
    assert!(listed.is_empty(), "the judge takes these for down: {listed:?}");
}

#[test]
fn the_delay_between_queriers_applies_to_the_ledger() {
    let rig = Rig::with_inventory(&["--querier-delay-ms", "40"]);
    let (client, unknown) = (rig.client(), format!("/v1/queries/{}", "0".repeat(32)));
    client.get("/healthz").unwrap();
    // A 404 needs a majority to confirm it, which takes a round trip even for the leader.
    for _ in 0..5 {
        let began = Instant::now();
        assert_eq!(client.get(&unknown).unwrap().status, 404);
        assert!(began.elapsed() >= Duration::from_millis(80), "{:?}", began.elapsed());
    }
    assert_eq!(rig.verified("n < 7")["count"], 7);
}

#[test]
fn the_lab_uses_offload_exactly_if_a_newly_installed_fleet_does() {
    let rig = Rig::with_inventory(&[]);
    let in_lab = Plan::load(rig.dir.path()).unwrap().unwrap().link_model.offload;
    // The shipped code wrote these.
    let querier = QuerierConfig::load(&rig.dir.path().join("fleet/q1/querier.toml")).unwrap();
    let relay = RelayConfig::load(&rig.dir.path().join("fleet/relays/r0000/relay.toml")).unwrap();
    assert_eq!([querier.udp_offload, relay.udp_offload], [in_lab; 2]);
}

#[test]
fn an_answer_is_saved_across_three_sites_whose_links_are_long_and_lossy() {
    let flags = ["--sites", "3", "--querier-delay-ms", "20", "--querier-loss", "0.001"];
    let rig = Rig::with_inventory(&flags);
    let manifest = rig.manifest();
    let sites = Vec::from_iter((0..5).map(|querier| &manifest["queriers"][querier]["site"]));
    assert_eq!(sites, ["site1", "site1", "site2", "site2", "site3"]);
    assert_eq!(rig.verified("n < 7")["count"], 7);
}

#[test]
fn a_site_that_loses_every_packet_or_flaps_drops_out_and_returns() {
    let rig = Rig::with_inventory(&["--sites", "3"]);
    let await_readiness = |status| {
        let deadline = Instant::now() + Duration::from_secs(60);
        for querier in [2, 3] {
            while rig.client().get_at(querier, "/readyz").unwrap().status != status {
                assert!(Instant::now() < deadline, "querier {querier} never gave {status}");
                std::thread::sleep(Duration::from_millis(20));
            }
        }
    };
    assert!(!rig.try_fault(&["lossy", "0.2", "site4"]).status.success());
    assert!(!rig.try_fault(&["flap", "r0000"]).status.success());

    rig.fault(&["lossy", "1", "site2"]);
    await_readiness(503);
    assert_eq!(rig.verified("n < 7")["count"], 7);
    rig.fault(&["flap", "--down-ms", "3000", "--up-ms", "5000", "site2"]);
    [200, 503, 200].into_iter().for_each(await_readiness);
    rig.fault(&["heal"]);

    rig.fault(&["stop", "site2"]);
    let manifest = rig.manifest();
    let states = Vec::from_iter((0..5).map(|querier| &manifest["queriers"][querier]["state"]));
    assert_eq!(states, ["running", "running", "down", "down", "running"]);
}
