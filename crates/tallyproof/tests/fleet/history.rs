use std::fs;

use rustix::process::Signal;
use tallyproof_ledger::{Change, Operator};
use tallyproof_querier::config::QuerierConfig;
use tallyproof_registry::{AgentId, Edit, Registry, SecretKey};

use crate::rig::{Rig, eventually};

/// Writes `versions` amendments as the leader would, only faster. In each, one host replaces another.
fn churn(rig: &Rig, versions: usize) -> Registry {
    let mut registry = Registry::from_signed_json(&document(rig, 0)).unwrap();
    let mut change = Change::new();
    for n in 0..versions {
        let (host, key) = (format!("passing{n}"), SecretKey::generate().public());
        let mut edits =
            vec![Edit::AddAgent { host, store: "s0".into(), region: "default".into(), key }];
        edits.extend((n > 0).then(|| Edit::RemoveAgent(AgentId(registry.agents.len() as u32 - 1))));
        let amendment = registry.amendment(&edits);
        let row = serde_json::to_vec(&amendment).unwrap();
        change = change.put("amendments", &format!("{:010}", amendment.version), row);
        registry.amend(amendment);
    }
    let config = QuerierConfig::load(&rig.path("fleet/q1/querier.toml")).unwrap();
    let ledger = tallyproof_querier::ledger_config(&config).unwrap();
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
