//! Agents that have started since the backup, which therefore lacks their notices.

use rustix::process::Signal;
use serde_json::json;
use tallyproof_api::notice::Notifier;

use crate::population::saved;
use crate::regaining::restore_whole;
use crate::restore::ledger;
use crate::rig::{Rig, eventually};
use crate::virtual_machines::latest_run;

fn await_its_no(rig: &Rig) {
    eventually("it says no", || saved(rig, json!({ "where": "patch == ''" }))["certain"] == true);
}

#[test]
fn a_run_that_outlasts_a_restore_ends_the_backups_run_but_a_copy_that_wakes_later_leaves_it_open() {
    let mut rig = Rig::start(3, 1, 1);
    await_its_no(&rig);
    ledger(&rig, "backup");
    rig.stop("h0", Signal::TERM);
    rig.launch("h0");
    await_its_no(&rig);
    let run = latest_run(&rig, "h0");
    restore_whole(&mut rig);
    eventually("it has given notice again", || {
        rig.ask("false");
        latest_run(&rig, "h0") == run
    });
    await_its_no(&rig);
    assert_eq!(rig.get("/v1/clones")["clones"], json!([]));

    // A copy that had leave before it, and has been frozen since, wakes up.
    rig.stop("h0", Signal::TERM);
    let agent = rig.identity("h0/credentials.json").credentials.agent;
    let copy = Notifier::of_run(agent, rig.key("h0/agent.key"), run ^ 1);
    eventually("its notice is taken", || {
        copy.send(&rig.client, 0).is_ok_and(|it| it.status == 200)
    });
    eventually("the copy is listed", || rig.get("/v1/clones").to_string().contains("older_disk"));
}

#[test]
fn a_host_that_was_off_at_the_backup_and_has_since_gone_dark_is_not_taken_to_be_off() {
    let mut rig = Rig::start(3, 1, 2);
    await_its_no(&rig);
    rig.stop("h0", Signal::TERM);
    ledger(&rig, "backup");
    rig.launch("h0");
    await_its_no(&rig);
    rig.stop("h0", Signal::KILL);
    restore_whole(&mut rig);
    let answer = |rig: &Rig| saved(rig, json!({ "where": "false" }));
    // Notices are set aside for a while after any outage, so only the host's state is sure to show this.
    eventually("its notice has ended", || rig.get("/v1/hosts/h0")["state"] != "switched_off");
    eventually("answers say so", || {
        let answer = answer(&rig);
        assert_ne!(answer["status"], "verified", "{answer}");
        answer["status"] == "suspect" && answer["switched_off"] == 0
    });

    rig.stop("h1", Signal::TERM);
    eventually("a later notice counts", || answer(&rig)["switched_off"] == 1);
}

/// See journal/bugs/r3-new-restore-revives-ended-notices.md.
#[test]
// Known bug (degraded): journal/bugs/r3-new-restore-revives-ended-notices.md
#[should_panic(expected = "its notice is lost")]
fn a_host_that_has_switched_off_since_the_backup_is_still_taken_to_be_off() {
    let mut rig = Rig::start(3, 1, 1);
    await_its_no(&rig);
    ledger(&rig, "backup");
    rig.stop("h0", Signal::TERM);
    restore_whole(&mut rig);
    assert_eq!(rig.get("/v1/hosts/h0")["state"], "switched_off", "its notice is lost");
}

/// Or a new alarm would excuse it.
#[test]
fn a_host_whose_notice_a_restore_has_ended_does_not_become_away() {
    let mut rig = Rig::start(3, 1, 0);
    rig.run(&["settings", "--check-in-s", "14"]);
    rig.add(&Vec::from_iter((0..6).map(|n| format!("h{}", 2 * n))));
    rig.await_hosts(0, 6);
    rig.stop("h0", Signal::TERM);
    ledger(&rig, "backup");
    restore_whole(&mut rig);
    rig.stop("h2", Signal::KILL);
    let state = |host| rig.get(&format!("/v1/hosts/{host}"))["state"].take();
    eventually("a neighbour that died later is away", || {
        rig.ask("false");
        state("h2") == "away"
    });
    assert_ne!(state("h0"), "away");
}
