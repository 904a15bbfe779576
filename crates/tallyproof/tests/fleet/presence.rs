use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_querier::config::QuerierConfig;

use crate::rig::{QUESTION, Rig, eventually};

fn host(rig: &Rig, name: &str) -> Value {
    rig.get(&format!("/v1/hosts/{name}"))
}

fn await_state(rig: &Rig, name: &str, state: &str) {
    eventually(&format!("{name} is {state}"), || {
        rig.ask("false");
        host(rig, name)["state"] == state
    });
}

#[test]
fn a_killed_agent_is_away_and_expires_and_agents_that_lose_their_relay_never_do() {
    let mut rig = Rig::start(3, 1, 0);
    rig.run(&["settings", "--check-in-s", "10"]);
    rig.add(&Vec::from_iter((0..6).map(|n| format!("h{n}"))));
    rig.await_hosts(0, 6);
    rig.stop("h0", Signal::KILL);
    await_state(&rig, "h0", "away");

    rig.stop("r0", Signal::KILL);
    await_state(&rig, "h1", "cut_off");
    eventually("the relay is down", || rig.relay("r0")["state"] == "down");
    assert!(rig.run(&["relays"]).contains(" 1 down"));
    let expire = || rig.run(&["host", "expire", "--unseen-for", "60s", "--dry-run"]);
    eventually("the killed host would expire", || !expire().is_empty());
    assert_eq!(expire().trim(), "h0");
    let outages = rig.get("/v1/outages");
    assert_eq!([&outages["cut_off"], &outages["away"]], [5, 1], "{outages}");
}

#[test]
fn an_expired_host_is_dormant_inside_the_interval_and_comes_back_with_its_key() {
    let mut rig = Rig::start(3, 1, 0);
    rig.run(&["settings", "--check-in-s", "10"]);
    rig.add(&["h0".into(), "h2".into(), "h4".into(), "h6".into(), "h8".into()]);
    rig.await_hosts(0, 5);
    ["h0", "h2"].iter().for_each(|name| _ = rig.stop(name, Signal::KILL));
    ["h0", "h2"].iter().for_each(|name| await_state(&rig, name, "away"));
    assert_eq!(rig.ask(QUESTION).1["status"], "suspect");
    eventually("both have expired", || {
        rig.run(&["host", "expire", "--unseen-for", "30s"]);
        rig.run(&["host", "list", "--state", "dormant"]).matches("dormant").count() >= 2
    });
    let await_answer = |rig: &Rig, interval: [u32; 2], dormant: u32| {
        eventually(&format!("an answer is verified with {interval:?}"), || {
            let (code, answer) = rig.ask(QUESTION);
            assert!(answer["interval"][1].as_u64().is_none_or(|it| it >= 1), "{answer}");
            (code, &answer["interval"]) == (0, &json!(interval))
                && answer["dormant"].as_u64().unwrap_or(0) == u64::from(dormant)
        })
    };
    await_answer(&rig, [0, 2], 2);
    assert_eq!(rig.ask("host == 'h4' && patch == '7.2'").1["interval"], json!([0, 0]));

    // It sleeps through a rotation. The other's name goes to a new machine only on an admin's word.
    rig.run(&["keys", "rotate"]);
    rig.launch("h0");
    await_answer(&rig, [1, 2], 1);
    let successor = ["enrol", "agent", "--host", "h2", "--store", "s1", "--dir", "successor"];
    assert!(rig.refusal(&successor).contains("revoke that one first"));
    await_answer(&rig, [1, 2], 1);
    rig.run(&["host", "revoke", "h2"]);
    rig.run(&successor);
    eventually("no host is dormant", || !rig.run(&["host", "list"]).contains("dormant"));
    rig.stop("h0", Signal::KILL);
    await_state(&rig, "h0", "unheard");
}

/// Frozen agents look just like agents behind a flooded uplink.
#[test]
fn the_hosts_of_a_silent_store_do_not_expire_until_its_outage_is_confirmed() {
    let mut rig = Rig::start(3, 1, 0);
    rig.run(&["settings", "--check-in-s", "10"]);
    rig.add(&["h0".into(), "h1".into()]);
    rig.await_hosts(0, 2);
    ["h0", "h1"].iter().for_each(|name| rig.signal(name, Signal::STOP));
    await_state(&rig, "h0", "unheard");
    std::thread::sleep(std::time::Duration::from_secs(33));
    let expire = || rig.run(&["host", "expire", "--unseen-for", "30s", "--dry-run"]);
    assert_eq!(expire(), "");
    let stores = ["h0", "h1"].map(|name| host(&rig, name)["store"].clone());
    rig.client.post("/v1/outages", &json!({ "stores": stores })).unwrap().success().unwrap();
    eventually("both would expire", || expire().lines().count() == 2);
}

#[test]
fn an_outage_may_name_all_the_stores_of_a_large_fleet() {
    let rig = Rig::start(3, 1, 0);
    let stores = Vec::from_iter((0..20_000).map(|n| format!("north-west-{n}")));
    let reply = rig.client.post("/v1/outages", &json!({ "stores": stores })).unwrap();
    assert_eq!(reply.status, 404, "it was not read as far as the first name");
}

#[test]
fn a_check_in_ends_a_lease_and_one_from_outside_the_stores_makes_a_silent_host_away() {
    let mut rig = Rig::start(3, 1, 0);
    rig.run(&["settings", "--check-in-s", "600"]);
    let names = Vec::from_iter((0..6).map(|n| format!("h{n}")));
    rig.add(&names);
    rig.await_hosts(0, 6);
    eventually("all have checked in", || {
        names.iter().all(|name| host(&rig, name)["checked_in_at"].is_string())
    });
    // The others are frozen, so that none of them calls from outside too.
    names[1..].iter().for_each(|name| rig.signal(name, Signal::STOP));
    let path = rig.path("fleet/q1/querier.toml");
    let store_networks = vec!["10.0.0.0/8".parse().unwrap()];
    QuerierConfig { store_networks, ..QuerierConfig::load(&path).unwrap() }.save(&path).unwrap();
    rig.stop("q1", Signal::TERM);
    rig.launch("q1");
    rig.await_ready(0);
    rig.stop("h0", Signal::TERM);
    await_state(&rig, "h0", "switched_off");

    let client = rig.client_as("h0");
    for (querier, state) in [(0, "away"), (1, "cut_off")] {
        eventually(state, || {
            client.prefer(querier);
            client.get("/v1/card").unwrap();
            rig.ask("false");
            host(&rig, "h0")["state"] == state
        });
    }
}

/// Kills the hosts of `s0`, in a fleet of six, and has them counted as away.
fn lose_a_store(rig: &mut Rig) -> [&'static str; 3] {
    let dead = ["h0", "h2", "h4"];
    dead.iter().for_each(|name| _ = rig.stop(name, Signal::KILL));
    eventually("the store is away", || {
        rig.client.post("/v1/outages", &json!({ "stores": ["s0"] })).unwrap();
        rig.ask("false").1["away"] == 3
    });
    dead
}

/// With this period, the saved states take many seconds to follow a check-in.
#[test]
fn an_away_host_that_checks_in_at_any_querier_is_expected_by_the_very_next_question() {
    let mut rig = Rig::start(3, 1, 6);
    rig.run(&["settings", "--check-in-s", "900"]);
    let dead = lose_a_store(&mut rig);
    for (querier, name) in dead.into_iter().enumerate() {
        let client = rig.client_as(name);
        client.prefer(querier);
        client.get("/v1/card").unwrap().success().unwrap();
        assert_eq!(rig.ask("false").1["away"], 2 - querier);
    }
}

#[test]
fn an_agent_that_is_too_old_to_be_asked_is_not_expected_of_its_relays() {
    let mut rig = Rig::start(3, 1, 6);
    rig.run(&["settings", "--check-in-s", "900"]);
    let [name, ..] = lose_a_store(&mut rig);
    for (datagrams, away) in [("", 3), ("&datagrams=4", 3), ("&datagrams=5", 2)] {
        rig.client_as(name).get(&format!("/v1/card?have=1{datagrams}")).unwrap().success().unwrap();
        assert_eq!(rig.ask("false").1["away"], away, "{datagrams}");
    }
}

#[test]
fn a_new_sweeper_expects_an_away_host_that_checked_in_with_the_last() {
    let mut rig = Rig::start(3, 1, 6);
    rig.run(&["settings", "--check-in-s", "900"]);
    let [name, ..] = lose_a_store(&mut rig);
    rig.client_as(name).get("/v1/card").unwrap().success().unwrap();
    assert_eq!(rig.ask("false").1["away"], 2);
    std::thread::sleep(std::time::Duration::from_secs(2));
    let sweeper = rig.get("/v1/status")["sweeper"].clone();
    rig.stop(sweeper.as_str().unwrap(), Signal::KILL);
    eventually("another querier leads", || {
        let status = rig.client.get("/v1/status").and_then(|it| it.json::<Value>());
        status.is_ok_and(|it| it["sweeper"].is_string() && it["sweeper"] != sweeper)
    });
    assert_eq!(rig.ask("false").1["away"], 2);
}

#[test]
fn an_answer_warns_while_its_matches_are_coming_back_and_others_are_still_away() {
    let mut rig = Rig::start(3, 1, 6);
    lose_a_store(&mut rig);
    rig.launch("h0");
    eventually("its match comes with a warning", || {
        let (_, answer) = rig.ask("patch == '7.2'");
        answer["count"] == 2 && answer["warnings"].to_string().contains("coming back")
    });
}

#[test]
fn an_agent_that_was_frozen_checks_in_when_it_wakes() {
    let mut rig = Rig::start(3, 1, 0);
    rig.run(&["settings", "--check-in-s", "3600"]);
    rig.add(&["h0".into()]);
    let checked_in_at = || host(&rig, "h0")["checked_in_at"].clone();
    eventually("it has checked in", || checked_in_at().is_string());
    rig.signal("h0", Signal::STOP);
    std::thread::sleep(std::time::Duration::from_secs(3));
    let before = checked_in_at();
    rig.signal("h0", Signal::CONT);
    eventually("it checks in again", || checked_in_at() != before);
}

#[test]
fn a_querier_on_an_empty_disk_learns_the_hosts_addresses_before_they_knock() {
    let mut rig = Rig::start(3, 1, 2);
    let saved =
        |rig: &Rig, querier| std::fs::read(rig.path(&format!("data/{querier}/paths.bin"))).ok();
    eventually("both have knocked", || {
        ["h0", "h1"].iter().all(|it| host(&rig, it)["direct_path"] == "open")
    });
    ["h0", "h1"].iter().for_each(|it| rig.signal(it, Signal::STOP));
    rig.stop("q3", Signal::KILL);
    std::fs::remove_dir_all(rig.path("data/q3")).unwrap();
    rig.launch("q3");
    eventually("it has them", || saved(&rig, "q3").is_some_and(|it| Some(it) == saved(&rig, "q1")));
}

#[test]
fn the_advice_is_to_finish_an_upgrade_for_as_long_as_the_silent_hosts_agents_are_old() {
    let mut rig = Rig::start(3, 1, 6);
    let hosts = ["h0", "h2", "h4"];
    hosts.iter().for_each(|it| _ = rig.stop(it, Signal::KILL));
    for (datagrams, is_advised) in [(4, true), (5, false)] {
        let check_in = format!("/v1/card?have=1&datagrams={datagrams}");
        eventually("the advice follows", || {
            hosts.iter().for_each(|it| drop(rig.client_as(it).get(&check_in)));
            let (answer, outages) = (rig.ask("true").1, rig.run(&["store", "outages"]));
            let advice = [answer["reason"].to_string(), answer["warnings"].to_string(), outages];
            answer["status"] == "suspect"
                && advice.map(|it| it.contains("upgrading")) == [is_advised; 3]
        });
    }
}
