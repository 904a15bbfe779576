//! Queriers that have all restarted trust their disks only once a keeper or an admin vouches for those.

use std::fs;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::json;
use tallyproof_api::enrolment::{AgentApplication, Certificate, Voucher};
use tallyproof_ledger::{Change, Scan, Table};
use tallyproof_registry::SecretKey;
use tokio::runtime::Runtime;

use crate::forgetting::restart_querier;
use crate::population::saved;
use crate::recovery::{await_keepsakes, await_whole, open_in_place_of, status};
use crate::regaining::{pass_all_on, restore_whole};
use crate::restore::{QUERIERS, ledger};
use crate::rig::{Rig, eventually};
use crate::rollbacks::{
    await_unconfirmed, copy_every_disk, roll_every_disk_back, snapshot_every_disk,
    while_all_are_stopped, with_changes_after,
};

fn await_all_ready(rig: &Rig) {
    (0..QUERIERS.len()).for_each(|querier| rig.await_ready(querier));
}

/// The relay has come for a second keepsake, and so has shown its first.
fn snapshot_once_vouched_for(rig: &mut Rig) {
    (0..2).for_each(|_| pass_all_on(rig, &["r0"]));
    snapshot_every_disk(rig);
}

fn assert_the_later_host_is_not_ruled_out(rig: &Rig) {
    let answer = saved(rig, json!({ "where": "host == 'h0'" }));
    assert!(answer["status"] != "verified" && answer["interval"][1] != 0, "{answer}");
    let evidence = rig.get(&format!("/v1/queries/{}/evidence", answer["id"].as_str().unwrap()));
    assert_eq!(evidence["coverage"]["registry_incomplete"], true, "{answer}");
}

#[test]
fn a_rolling_restart_does_not_vouch_for_disks_that_were_rolled_back() {
    let (mut rig, _) = with_changes_after(snapshot_once_vouched_for);
    rig.stop("r0", Signal::KILL);
    roll_every_disk_back(&mut rig);
    await_all_ready(&rig);
    for querier in QUERIERS {
        rig.stop(querier, Signal::TERM);
        rig.launch(querier);
        await_all_ready(&rig);
    }
    assert_the_later_host_is_not_ruled_out(&rig);
}

#[test]
fn nor_does_a_keeper_that_has_lost_its_keepsake_but_an_admin_can() {
    let (mut rig, _) = with_changes_after(snapshot_once_vouched_for);
    rig.stop("r0", Signal::KILL);
    fs::remove_file(rig.path("r0/data/keepsake.json")).unwrap();
    roll_every_disk_back(&mut rig);
    rig.launch("r0");
    await_all_ready(&rig);
    assert_the_later_host_is_not_ruled_out(&rig);

    // It must not have been handed one to vouch with.
    while_all_are_stopped(&mut rig, |_| {});
    await_all_ready(&rig);
    assert_the_later_host_is_not_ruled_out(&rig);

    assert!(rig.run(&["restore", "status"]).contains("restore confirm"));
    assert!(rig.run(&["restore", "confirm"]).starts_with("No "));
    await_keepsakes(&rig, &["r0"]);
    eventually("answers are verified", || rig.ask("true").1["status"] == "verified");
}

#[test]
fn rolled_back_queriers_honour_no_revoked_token_before_a_keeper_has_called() {
    let (mut rig, fired) = with_changes_after(snapshot_once_vouched_for);
    rig.stop("r0", Signal::KILL);
    roll_every_disk_back(&mut rig);
    await_all_ready(&rig);
    assert_eq!(status(&rig, &fired), 503);
    rig.launch("r0");
    await_unconfirmed(&rig);
    rig.run(&["restore", "confirm"]);
    eventually("the token is refused for good", || status(&rig, &fired) == 401);
}

#[test]
fn nor_does_its_voucher_enrol_a_host() {
    // Vouchers count only in a ledger that was once restored.
    let mut rig = Rig::start(3, 1, 0);
    ledger(&rig, "backup");
    restore_whole(&mut rig);
    let stolen = rig.run(&["token", "create", "stolen", "--role", "agent"]);
    snapshot_once_vouched_for(&mut rig);
    rig.run(&["token", "revoke", "stolen"]);
    pass_all_on(&rig, &["r0"]);
    rig.stop("r0", Signal::KILL);
    roll_every_disk_back(&mut rig);
    await_all_ready(&rig);

    let key = SecretKey::generate();
    let mut application = AgentApplication::new(&key, "thief".into(), "s0".into(), "".into());
    application.voucher = Some(Voucher::new(&stolen, &application.terms()));
    let client = rig.client_with(&Certificate::new(&key, 1, &application.terms()).token());
    let client = client.signing(&key);
    let ask_in = || client.post("/v1/readmissions/hosts", &application).unwrap();
    eventually("it must wait for a keeper", || {
        let reply = ask_in();
        assert_eq!(reply.status, 503);
        String::from_utf8_lossy(&reply.body).contains("Every querier has restarted")
    });
    rig.launch("r0");
    await_unconfirmed(&rig);
    rig.run(&["restore", "confirm"]);
    await_whole(&rig);
    eventually("the voucher is refused for good", || ask_in().status == 401);
}

/// Stops every querier, and runs bare ledgers in their place, which are as an earlier release's: they
/// take no roll call, and have no row about one. `then` is given a way to stop each. The only relay is down.
fn with_an_earlier_release(then: impl FnOnce(&mut Rig, &mut dyn FnMut(&str))) -> Rig {
    let mut rig = Rig::start(3, 1, 0);
    rig.enrol_all(&["h1".into()]);
    rig.stop("r0", Signal::KILL);
    QUERIERS.iter().for_each(|querier| _ = rig.stop(querier, Signal::TERM));
    let mut running = std::collections::BTreeMap::from(QUERIERS.map(|querier| {
        let runtime = Runtime::new().unwrap();
        (querier, (open_in_place_of(&rig, querier, &runtime), runtime))
    }));
    let (table, soon) = (Table::named("restore-mark"), || Instant::now() + Duration::from_secs(2));
    for (ledger, runtime) in running.values() {
        runtime.block_on(ledger.ready());
        eventually("the rows are gone", || {
            let Ok(rows) = ledger.scan(table, Scan::default()) else { return false };
            let change = rows.iter().fold(Change::new(), |all, it| all.delete(table, &it.key));
            runtime.block_on(ledger.change(change, soon())).is_ok()
        });
    }
    then(&mut rig, &mut |querier| {
        let (ledger, runtime) = running.remove(querier).unwrap();
        runtime.block_on(ledger.shutdown());
        // Or the one that starts next might be elected, and begin a term afresh.
        if let [(ledger, runtime), _] = &Vec::from_iter(running.values())[..] {
            eventually("the others have a leader", || {
                runtime.block_on(ledger.sync(soon())).is_ok()
            });
        }
    });
    rig
}

#[test]
fn a_rolling_upgrade_needs_no_keeper() {
    let rig = with_an_earlier_release(|rig, stop| {
        for (at, querier) in QUERIERS.into_iter().enumerate() {
            stop(querier);
            rig.launch_in_our_place(querier);
            rig.await_ready(at);
        }
    });
    eventually("no keeper is awaited", || rig.run(&["restore", "status"]).starts_with("No "));
}

#[test]
fn but_disks_from_before_the_upgrade_do_even_after_a_rolling_restart() {
    let mut rig = with_an_earlier_release(|rig, stop| {
        QUERIERS.into_iter().for_each(stop);
        QUERIERS.iter().for_each(|querier| rig.launch_in_our_place(querier));
    });
    await_all_ready(&rig);
    QUERIERS.iter().for_each(|querier| restart_querier(&mut rig, querier, Signal::TERM));
    assert_the_later_host_is_not_ruled_out(&rig);
}

/// See journal/bugs/r3-new-lagging-querier-vouches.md.
#[test]
#[should_panic(expected = "a revoked token works")]
fn a_querier_that_was_frozen_does_not_vouch_for_the_disks_of_the_others() {
    let mut rig = Rig::start(3, 1, 0);
    let fired = rig.run(&["token", "create", "fired", "--role", "admin"]);
    (0..2).for_each(|_| pass_all_on(&rig, &["r0"]));
    rig.signal("q3", Signal::STOP);
    let others = ["q1", "q2"];
    rig.client.prefer(0);
    rig.client.until_done(|it| it.put("/v1/questions/q", &json!({ "where": "true" }))).unwrap();
    others.iter().for_each(|querier| rig.signal(querier, Signal::STOP));
    copy_every_disk(&rig);
    others.iter().for_each(|querier| rig.signal(querier, Signal::CONT));
    rig.client.until_done(|it| it.delete("/v1/tokens/fired")).unwrap();
    ["r0", "q1", "q2"].iter().for_each(|node| _ = rig.stop(node, Signal::KILL));
    for querier in others {
        let [disk, copy] = ["data", "snapshot"].map(|it| rig.path(it).join(querier));
        fs::remove_dir_all(&disk).and_then(|()| fs::rename(copy, disk)).unwrap();
        rig.launch(querier);
    }
    rig.signal("q3", Signal::CONT);
    await_all_ready(&rig);
    let (client, began) = (rig.client_with(&fired), Instant::now());
    eventually("it has had the time to vouch", || {
        let works = client.get_at(0, "/v1/whoami").is_ok_and(|it| it.status == 200);
        assert!(!works, "a revoked token works");
        began.elapsed() > Duration::from_secs(60)
    });
}

/// Returns the secret of the admin who revoked the first. The only relay is down.
fn with_the_first_admin_revoked_after(copy: impl FnOnce(&mut Rig)) -> (Rig, String) {
    let mut rig = Rig::start(3, 1, 0);
    let heir = rig.run(&["token", "create", "heir", "--role", "admin"]);
    (0..2).for_each(|_| pass_all_on(&rig, &["r0"]));
    copy(&mut rig);
    rig.client_with(&heir).delete("/v1/tokens/admin").unwrap().success().unwrap();
    rig.stop("r0", Signal::KILL);
    (rig, heir)
}

#[test]
fn a_restart_with_the_keepers_down_lets_an_admin_in_and_everyone_once_one_calls() {
    let mut reader = String::new();
    let (mut rig, heir) = with_the_first_admin_revoked_after(|rig| {
        reader = rig.run(&["token", "create", "reader", "--role", "reader"]);
    });
    while_all_are_stopped(&mut rig, |_| {});
    await_all_ready(&rig);
    assert_eq!(status(&rig, &heir), 200);
    rig.launch("r0");
    eventually("the reader gets in", || status(&rig, &reader) == 200);
}

#[test]
#[should_panic(expected = "a revoked token works")]
fn nor_do_rolled_back_queriers_honour_the_first_admin_token_if_that_was_revoked() {
    let (mut rig, _) = with_the_first_admin_revoked_after(snapshot_every_disk);
    roll_every_disk_back(&mut rig);
    await_all_ready(&rig);
    assert_ne!(rig.client.get("/v1/whoami").unwrap().status, 200, "a revoked token works");
}
