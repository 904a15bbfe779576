//! What a caller with credentials, or another user of the machine, can get from a querier.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use rustix::process::Signal;
use serde_json::json;
use tallyproof_api::client::Client;
use tallyproof_api::enrolment::RelayApplication;
use tallyproof_registry::SecretKey;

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

/// Whether the querier says that this client has made too many changes.
fn is_spent(client: &Client, (name, key): (&str, &SecretKey), address: String) -> bool {
    let application =
        RelayApplication { name: name.into(), address, key: key.public(), zone: None };
    let reply = client.clone().signing(key).post("/v1/relays", &application);
    let refusal = reply.and_then(|it| it.success()).err();
    refusal.is_some_and(|it| format!("{it:#}").contains("too many changes"))
}

/// Tries the numbers up to `most` on many threads, which lets the ledger sync less often.
fn holds_for_any(most: u16, holds: impl Fn(u16) -> bool + Sync) -> bool {
    let next = AtomicU16::new(1);
    let each = || (0..).map(|_| next.fetch_add(1, Relaxed)).take_while(|&n| n <= most).any(&holds);
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..16).map(|_| scope.spawn(each)));
        threads.into_iter().any(|it| it.join().unwrap())
    })
}

#[test]
fn asking_again_while_a_relays_move_waits_does_not_use_up_a_tokens_changes() {
    let rig = Rig::start(3, 1, 0);
    let (carrier, key) = (rig.client_for("carrier", &["--role", "relay"]), rig.key("r0/relay.key"));
    assert!(!holds_for_any(6000, |n| is_spent(&carrier, ("r0", &key), format!("127.77.0.1:{n}"))));
}

#[test]
fn a_relays_token_cannot_add_relays_without_end() {
    let rig = Rig::start(3, 1, 0);
    let (carrier, key) = (rig.client_for("carrier", &["--role", "relay"]), rig.key("r0/relay.key"));
    // It has a share at each querier. Most of that goes on names, which are cheaper than relays.
    assert!(holds_for_any(20_000, |n| {
        is_spent(&carrier, ("r0", &key), format!("127.77.1:{n}")) && {
            let key = SecretKey::from_seed(std::array::from_fn(|at| n.to_le_bytes()[at % 2]));
            is_spent(&carrier, (&format!("new{n}"), &key), format!("127.77.0.2:{n}"))
        }
    }));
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
