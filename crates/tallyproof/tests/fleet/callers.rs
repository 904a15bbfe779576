//! What a caller with credentials, or another user of the machine, can get from a querier.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use rustix::process::Signal;
use serde_json::json;

use crate::rig::Rig;

#[test]
fn one_agents_key_adds_few_audit_entries_and_can_still_report_a_clone() {
    let rig = Rig::start(3, 3, 1);
    let thief = rig.client_as("h0");
    let report = |run: u32, running: bool| {
        let report =
            json!({ "run": run, "sign": "other_hardware", "machine": "x", "running": running });
        thief.post("/v1/clones", &report).unwrap().status
    };
    (0..150).for_each(|run| _ = [true, false].map(|running| report(run, running)));
    let entries = rig.run(&["audit", "--limit", "1000"]).matches("host.clone").count();
    assert!((1..=100).contains(&entries), "{entries}");
    assert_eq!(report(999, true), 200);
    assert!(!rig.get("/v1/clones")["clones"].as_array().unwrap().is_empty());
}

#[test]
fn other_users_cannot_read_the_ledgers_files_whatever_the_umask() {
    let mut rig = Rig::start(3, 0, 0);
    let config =
        tallyproof_querier::config::QuerierConfig::load(&rig.path("fleet/q1/querier.toml"));
    let data_dir = config.unwrap().data_dir;
    for is_new in [false, true] {
        rig.stop("q1", Signal::TERM);
        match is_new {
            true => fs::remove_dir_all(&data_dir).unwrap(),
            false => fs::set_permissions(&data_dir, fs::Permissions::from_mode(0o755)).unwrap(),
        }
        rig.launch_under("q1", &["/bin/sh", "-c", r#"umask 022; exec "$@""#, "sh"]);
        rig.await_ready(0);
        assert_eq!(fs::metadata(&data_dir).unwrap().permissions().mode() & 0o077, 0);
    }
}
