//! Agents that have started since the backup, which therefore lacks their notices.

use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use rustix::process::Signal;
use serde_json::json;
use tallyproof_api::identity::CheckIn;
use tallyproof_api::notice::{Notifier, Power};

use crate::clones::configure;
use crate::population::saved;
use crate::regaining::restore_whole;
use crate::restore::ledger;
use crate::rig::{Rig, eventually};
use crate::virtual_machines::pass_on;

/// Queriers date a host by a saved answer only if no date is within 10 s of that.
const LONGER_THAN_THE_SLACK_S: i64 = 16;

fn await_its_no(rig: &Rig) {
    eventually("it says no", || saved(rig, json!({ "where": "false" }))["certain"] == true);
}

/// Restarts `h0` behind a proxy, and returns its run once the proxy has stopped taking calls.
fn restart_and_cut_off(rig: &mut Rig) -> u32 {
    rig.stop("h0", Signal::TERM);
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut urls = vec![format!("https://{}", proxy.local_addr().unwrap())];
    configure(rig, "h0", |it| std::mem::swap(&mut it.queriers, &mut urls));
    let is_open = Arc::new(AtomicBool::new(true));
    let shared = is_open.clone();
    thread::spawn(move || {
        let calls = proxy.incoming().flatten().filter(|_| shared.load(SeqCst));
        calls.for_each(|it| pass_on(it, urls[0].trim_start_matches("https://")))
    });
    rig.launch("h0");
    await_its_no(rig);
    is_open.store(false, SeqCst);
    let mut notice = None;
    eventually("its notice is known", || {
        let reply = rig.client_as("h0").get("/v1/card").and_then(|it| it.json::<CheckIn>());
        notice = reply.ok().and_then(|it| it.latest_notice).filter(|it| it.power == Power::On);
        notice.is_some()
    });
    notice.unwrap().run
}

/// Gives notice as a run that takes itself to have leave.
fn regain_leave(rig: &Rig, run: u32, swept_s: i64) -> Notifier {
    let agent = rig.identity("h0/credentials.json").credentials.agent;
    let notifier = Notifier::of_run(agent, rig.key("h0/agent.key"), run);
    notifier.claim(|it| it.swept_s = Some(swept_s as u32));
    await_taken(rig, &notifier);
    notifier
}

fn await_taken(rig: &Rig, notifier: &Notifier) {
    eventually("the notice is taken", || {
        notifier.send(&rig.client, 0).is_ok_and(|it| it.status == 200)
    });
}

/// An agent goes on answering while it repeats its notice, which has the date of the first attempt.
#[test]
fn a_running_host_is_not_made_older_by_its_own_answers_but_a_copy_is() {
    let mut rig = Rig::start(3, 1, 1);
    ledger(&rig, "backup");
    let run = restart_and_cut_off(&mut rig);
    restore_whole(&mut rig);
    let now_s = || jiff::Timestamp::now().as_second();
    let asked_s = now_s();
    eventually("it has gone on answering", || {
        await_its_no(&rig);
        now_s() > asked_s + LONGER_THAN_THE_SLACK_S
    });
    let notifier = regain_leave(&rig, run, asked_s);
    await_its_no(&rig);
    assert_eq!(rig.get("/v1/clones")["clones"], json!([]));

    // A copy that had leave before it, and has been frozen since, wakes up.
    rig.stop("h0", Signal::KILL);
    notifier.set(Power::Off);
    await_taken(&rig, &notifier);
    regain_leave(&rig, run ^ 1, asked_s);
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
