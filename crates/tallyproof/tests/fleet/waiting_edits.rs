//! A copy of the ledger may have edits that were waiting for the next version of the registry.

use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::json;
use tallyproof_ledger::{Change, Table};
use tallyproof_registry::Edit;
use tokio::runtime::Runtime;

use crate::recovery::open_in_place_of;
use crate::regaining::{pass_all_on, restore_whole};
use crate::restore::{QUERIERS, ledger, restore};
use crate::rig::{Rig, eventually};
use crate::rollbacks::{await_unconfirmed, copy_every_disk, roll_every_disk_back, unlock};

fn await_store(rig: &Rig, store: &str) {
    eventually(&format!("the host is in {store}"), || rig.get("/v1/hosts/h0")["store"] == store);
}

/// `h0` was about to move to `depot` when the backup and the snapshot were taken, and then moved on to `s1`.
fn moved_twice() -> Rig {
    let mut rig = Rig::start(3, 1, 0);
    rig.enrol_all(&["h0".into()]);
    let (host, store, region) = ("h0".into(), "depot".into(), "default".into());
    let edit = Edit::AddAgent { host, store, region, key: rig.key("h0/agent.key").public() };
    let row = json!({ "edit": edit, "by": "admin", "action": "host.move", "subject": "h0" });
    let change = Change::new().put(Table::named("pending-edits"), "host/h0", row.to_string());

    // Ledgers with no querier make no version.
    QUERIERS.iter().for_each(|querier| _ = rig.stop(querier, Signal::TERM));
    let runtime = Runtime::new().unwrap();
    let ledgers = QUERIERS.map(|querier| open_in_place_of(&rig, querier, &runtime));
    let save = || ledgers[0].change(change.clone(), Instant::now() + Duration::from_secs(2));
    ledgers.iter().for_each(|it| runtime.block_on(it.ready()));
    eventually("the edit is saved", || runtime.block_on(save()).is_ok());
    ledger(&rig, "backup");
    ledgers.into_iter().for_each(|it| runtime.block_on(it.shutdown()));
    drop(runtime);
    copy_every_disk(&rig);
    QUERIERS.iter().for_each(|querier| rig.launch_in_our_place(querier));
    (0..QUERIERS.len()).for_each(|querier| rig.await_ready(querier));

    await_store(&rig, "depot");
    rig.run(&["enrol", "agent", "--move", "--dir", "h0", "--host", "h0", "--store", "s1"]);
    rig
}

#[test]
fn an_edit_that_waited_in_the_backup_undoes_no_later_one_but_is_made_if_no_keepsake_has_it() {
    let mut rig = moved_twice();
    restore_whole(&mut rig);
    assert_eq!(rig.get("/v1/hosts/h0")["store"], "s1");
    restore(&mut rig);
    await_store(&rig, "depot");
}

#[test]
fn an_edit_that_waited_on_disks_that_are_rolled_back_undoes_no_later_one() {
    let mut rig = moved_twice();
    pass_all_on(&rig, &["r0"]);
    rig.stop("r0", Signal::KILL);
    roll_every_disk_back(&mut rig);
    (0..QUERIERS.len()).for_each(|querier| rig.await_ready(querier));
    unlock(&rig);
    // The next version has whatever does not wait for a keeper.
    rig.run(&["settings", "--tolerated-offline", "0.01"]);
    rig.launch("r0");
    await_unconfirmed(&rig);
    rig.run(&["restore", "confirm"]);
    assert_eq!(rig.get("/v1/hosts/h0")["store"], "s1", "the later move is undone");
}
