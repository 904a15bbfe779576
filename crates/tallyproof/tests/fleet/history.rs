use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::process::Signal;
use tallyproof_ledger::{Change, Ledger, Operator, Scan, Table};
use tallyproof_querier::config::QuerierConfig;
use tallyproof_registry::{AgentId, Edit, Registry, SecretKey};

use crate::rig::{Rig, eventually};

/// Amendments in each of which one host replaces another, and the registry that they lead to.
fn amendments(rig: &Rig, versions: usize) -> (Change, Registry) {
    let mut registry = Registry::from_signed_json(&document(rig, 0)).unwrap();
    let mut change = Change::new();
    for n in 0..versions {
        let (host, key) = (format!("passing{n}"), SecretKey::generate().public());
        let mut edits =
            vec![Edit::AddAgent { host, store: "s0".into(), region: "default".into(), key }];
        edits.extend((n > 0).then(|| Edit::RemoveAgent(AgentId(registry.agents.len() as u32 - 1))));
        let amendment = registry.amendment(&edits);
        let row = serde_json::to_vec(&amendment).unwrap();
        change = change.put(Table::named("amendments"), &format!("{:010}", amendment.version), row);
        registry.amend(amendment);
    }
    (change, registry)
}

fn ledger_config(rig: &Rig, querier: &str) -> tallyproof_ledger::Config {
    let config = QuerierConfig::load(&rig.path(&format!("fleet/{querier}/querier.toml")));
    tallyproof_querier::ledger_config(&config.unwrap()).unwrap()
}

/// Writes them as the leader would, only faster.
fn churn(rig: &Rig, versions: usize) -> Registry {
    let ((change, registry), ledger) = (amendments(rig, versions), ledger_config(rig, "q1"));
    let operator = Operator::new(ledger.peers, ledger.tls);
    tokio::runtime::Runtime::new().unwrap().block_on(operator.change(change)).unwrap();
    registry
}

fn document(rig: &Rig, querier: usize) -> Vec<u8> {
    rig.client.get_at(querier, "/v1/fleet").unwrap().body
}

fn amendments_kept(rig: &Rig) -> usize {
    rig.run(&["ledger", "backup", "backup", "--config", "fleet/q1/querier.toml"]);
    let backup = fs::read(rig.path("backup")).unwrap();
    fs::remove_file(rig.path("backup")).unwrap();
    String::from_utf8_lossy(&backup).matches(r#""queriers":["#).count()
}

#[test]
fn a_long_history_is_compacted_and_queriers_that_missed_it_reach_the_same_registry() {
    let mut rig = Rig::start(5, 3, 2);
    let (_, answer) = rig.ask("true");
    assert!(amendments_kept(&rig) > 0);
    rig.stop("q4", Signal::KILL);

    for round in 0..2 {
        let expected = churn(&rig, 300);
        eventually("the amendments are compacted", || amendments_kept(&rig) == 0);
        if round == 1 {
            rig.launch("q4");
            rig.await_ready(3);
            rig.stop("q5", Signal::KILL);
            fs::remove_dir_all(rig.path("data/q5")).unwrap();
            rig.launch("q5");
        }
        for querier in 0..3 + 2 * round {
            rig.await_ready(querier);
            eventually("a querier has the whole registry", || {
                Registry::from_signed_json(&document(&rig, querier)).is_ok_and(|it| it == expected)
            });
        }
        rig.run(&["host", "revoke", "passing299"]);
    }
    rig.await_hosts(3, 2);
    let evidence = format!("/v1/queries/{}/evidence", answer["id"].as_str().unwrap());
    fs::write(rig.path("evidence.json"), rig.client.get(&evidence).unwrap().body).unwrap();
    fs::write(rig.path("fleet.json"), document(&rig, 4)).unwrap();
    rig.run(&["verify", "evidence.json", "--fleet", "fleet.json"]);
}

/// A version that is coming back looks for the one before it, which a snapshot would have replaced.
#[test]
fn nothing_is_compacted_while_changes_are_coming_back_from_a_damaged_store() {
    let mut rig = Rig::start(3, 1, 1);
    // The test takes its place, since only a querier can write meanwhile.
    rig.stop("q3", Signal::TERM);
    eventually("another leads", || {
        rig.client.get_at(0, "/v1/tokens").is_ok_and(|it| !it.is_out_of_date)
    });
    let (runtime, kept) = (tokio::runtime::Runtime::new().unwrap(), rig.path("data/q1/kept-1"));
    let ledger = runtime.block_on(Ledger::open(ledger_config(&rig, "q3"))).unwrap();
    eventually("it has caught up", || ledger.is_caught_up());
    let (change, _) = amendments(&rig, 300);

    // A note that cannot be read holds the changes up.
    fs::create_dir(&kept).unwrap();
    fs::write(kept.join("changes-to-repeat"), "").unwrap();
    for querier in 0..2 {
        eventually("a querier waits for them", || {
            let reply = rig.client.get_at(querier, "/readyz").unwrap();
            String::from_utf8_lossy(&reply.body).contains("has yet to repeat")
        });
    }
    runtime.block_on(ledger.change(change, Instant::now() + Duration::from_secs(90))).unwrap();
    // The leader looks every 2 s.
    thread::sleep(Duration::from_secs(5));
    let rows =
        ledger.scan(Table::named("amendments"), Scan { limit: 300, ..Scan::default() }).unwrap();
    assert_eq!(rows.len(), 300, "they were compacted");

    runtime.block_on(ledger.shutdown());
    fs::remove_file(kept.join("changes-to-repeat")).unwrap();
    rig.launch_in_our_place("q3");
    (0..3).for_each(|querier| rig.await_ready(querier));
    eventually("the amendments are compacted", || amendments_kept(&rig) == 0);
}
