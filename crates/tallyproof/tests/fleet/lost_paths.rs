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
