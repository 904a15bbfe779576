//! Queriers that start without the addresses at which they can ask hosts with no relay.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_querier::config::QuerierConfig;

use crate::population::saved;
use crate::restore::QUERIERS;
use crate::rig::{Rig, eventually};

#[test]
fn queriers_that_have_all_lost_the_hosts_addresses_verify_no_zero_that_lacks_a_host() {
    let mut rig = Rig::start(3, 1, 12);
    rig.stop("h0", Signal::KILL);
    for querier in QUERIERS {
        let config = QuerierConfig::load(&rig.path(&format!("fleet/{querier}/querier.toml")));
        let file = config.unwrap().data_dir.join("paths.bin");
        eventually("it has saved the addresses", || file.exists());
        rig.stop(querier, Signal::TERM);
        fs::remove_file(file).unwrap();
    }
    QUERIERS.iter().for_each(|querier| rig.launch(querier));
    let mut answer = Value::Null;
    eventually("the other hosts say no, and the queriers are sure of their registry", || {
        answer = saved(&rig, json!({ "where": "patch == 'infected'" }));
        answer["interval"] == json!([0, 1]) && !answer["warnings"].to_string().contains("keeper")
    });
    assert_eq!(answer["status"], "incomplete", "{answer}");
    assert_eq!(answer["doubts"][0], "addresses_lost", "{answer}");
}

#[test]
fn queriers_that_restart_while_they_relearn_the_hosts_addresses_keep_those_that_they_have() {
    let mut rig = Rig::start(3, 1, 1);
    let file = |rig: &Rig, querier: &str, name: &str| rig.path(&format!("data/{querier}/{name}"));
    let has_the_host = |rig: &Rig, querier: &str, name: &str| {
        fs::read(file(rig, querier, name)).is_ok_and(|it| it.len() > 2)
    };
    saved(&rig, json!({ "where": "true" }));
    for querier in QUERIERS {
        eventually("it has saved the address", || has_the_host(&rig, querier, "paths.bin"));
    }
    rig.signal("h0", Signal::STOP);
    QUERIERS.iter().for_each(|querier| _ = rig.stop(querier, Signal::KILL));
    // As if only one had had the host's knock since they all lost the addresses.
    fs::copy(file(&rig, "q3", "paths.bin"), file(&rig, "q3", "some-paths.bin")).unwrap();
    QUERIERS.iter().for_each(|it| fs::remove_file(file(&rig, it, "paths.bin")).unwrap());
    ["q1", "q2"].iter().for_each(|querier| rig.launch(querier));
    rig.launch("q3");
    eventually("the sweeper has it", || {
        let status = rig.client.get("/v1/status").ok().and_then(|it| it.json::<Value>().ok());
        let sweeper = status.and_then(|it| Some(it["sweeper"].as_str()?.to_owned()));
        sweeper.is_some_and(|it| has_the_host(&rig, &it, "some-paths.bin"))
    });
}
