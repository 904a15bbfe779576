//! Queriers that have mostly restarted trust their disks only once a keeper or an operator vouches for those.

use std::fs;
use std::net::TcpListener;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_api::enrolment::{AgentApplication, Certificate, Voucher};
use tallyproof_ledger::{Change, Config, Ledger, Scan, Table};
use tallyproof_querier::config::QuerierConfig;
use tallyproof_registry::SecretKey;
use tokio::runtime::Runtime;

use crate::forgetting::restart_querier;
use crate::population::saved;
use crate::recovery::{await_keepsakes, await_whole, status};
use crate::regaining::{pass_all_on, restore_whole};
use crate::restore::{QUERIERS, ledger, restart_from_backup};
use crate::rig::{Rig, eventually, free_port};
use crate::rollbacks::{
    await_unconfirmed, copy_every_disk, roll_every_disk_back, snapshot_every_disk, unlock,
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
    unlock(rig);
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
fn a_keeper_that_has_lost_its_keepsake_cannot_vouch_but_an_operator_can() {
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
fn a_revoked_tokens_voucher_enrols_no_host_on_rolled_back_queriers() {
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
        reply.json::<Value>().unwrap()["code"] == "locked"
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
        let config = QuerierConfig::load(&rig.path(&format!("fleet/{querier}/querier.toml")));
        let config = tallyproof_querier::ledger_config(&config.unwrap()).unwrap();
        eventually("its port is free", || std::net::TcpStream::connect(config.listen).is_err());
        let ledger = runtime.block_on(Ledger::open(Config { omits_marks: true, ..config }));
        (querier, (ledger.unwrap(), runtime))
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
fn disks_from_before_an_upgrade_need_a_keeper_even_after_a_rolling_restart() {
    let mut rig = with_an_earlier_release(|rig, stop| {
        QUERIERS.into_iter().for_each(stop);
        QUERIERS.iter().for_each(|querier| rig.launch_in_our_place(querier));
    });
    await_all_ready(&rig);
    QUERIERS.iter().for_each(|querier| restart_querier(&mut rig, querier, Signal::TERM));
    assert_the_later_host_is_not_ruled_out(&rig);
}

/// `q3` and the disks of the others, which are stopped, lack the revocation of the secret that is returned.
fn with_one_frozen_and_two_rolled_back() -> (Rig, String) {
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
    }
    (rig, fired)
}

#[test]
fn a_read_that_waits_for_a_majority_is_not_served_on_the_word_of_rolled_back_disks() {
    let (mut rig, fired) = with_one_frozen_and_two_rolled_back();
    rig.signal("q3", Signal::CONT);
    let client = rig.client_with(&fired);
    let read_until_locked = || {
        let began = Instant::now();
        loop {
            assert!(began.elapsed() < Duration::from_secs(90), "it is never locked");
            let Ok(reply) = client.get_at(2, "/v1/tokens") else { continue };
            assert_ne!(reply.status, 200, "a revoked token works");
            if reply.json::<Value>().is_ok_and(|it| it["code"] == "locked") {
                break;
            }
        }
    };
    std::thread::scope(|scope| {
        (0..4).for_each(|_| _ = scope.spawn(read_until_locked));
        ["q1", "q2"].iter().for_each(|querier| rig.launch(querier));
    });
}

#[test]
fn a_querier_that_was_frozen_does_not_vouch_for_the_disks_of_the_others() {
    let (mut rig, fired) = with_one_frozen_and_two_rolled_back();
    ["q1", "q2"].iter().for_each(|querier| rig.launch(querier));
    rig.signal("q3", Signal::CONT);
    await_all_ready(&rig);
    let (client, began) = (rig.client_with(&fired), Instant::now());
    eventually("it has had the time to vouch", || {
        let works = client.get_at(0, "/v1/whoami").is_ok_and(|it| it.status == 200);
        assert!(!works, "a revoked token works");
        began.elapsed() > Duration::from_secs(60)
    });
}

/// Returns the secrets of the admin who revoked the first, and of a reader. The only relay is down.
fn with_the_first_admin_revoked_after(copy: impl FnOnce(&mut Rig)) -> (Rig, [String; 2]) {
    let mut rig = Rig::start(3, 1, 0);
    let secrets = [["heir", "admin"], ["reader", "reader"]]
        .map(|[name, role]| rig.run(&["token", "create", name, "--role", role]));
    (0..2).for_each(|_| pass_all_on(&rig, &["r0"]));
    copy(&mut rig);
    rig.client_with(&secrets[0]).delete("/v1/tokens/admin?made=keep").unwrap().success().unwrap();
    rig.stop("r0", Signal::KILL);
    (rig, secrets)
}

fn run_as(rig: &Rig, token: &str, args: &[&str]) -> std::process::Output {
    rig.command(args).env("TALLYPROOF_TOKEN", token).output().unwrap()
}

#[test]
fn a_restart_with_the_keepers_down_lets_in_one_unlocked_token_and_everyone_once_a_keeper_calls() {
    let (mut rig, [heir, reader]) = with_the_first_admin_revoked_after(|_| {});
    while_all_are_stopped(&mut rig, |_| {});
    await_all_ready(&rig);
    assert_eq!([&heir, &reader].map(|it| status(&rig, it)), [503, 503]);
    assert!(run_as(&rig, &heir, &["restore", "unlock"]).status.success());
    eventually("the admin gets in", || status(&rig, &heir) == 200);
    assert_eq!(status(&rig, &reader), 503);

    // The operator's word was about those disks, and not about any that are put in their place.
    while_all_are_stopped(&mut rig, |_| {});
    await_all_ready(&rig);
    assert_eq!(status(&rig, &heir), 503);
    rig.launch("r0");
    eventually("both get in", || [&heir, &reader].map(|it| status(&rig, it)) == [200, 200]);
}

#[test]
fn rolled_back_queriers_let_no_token_vouch_for_them_not_even_the_first_admins() {
    let (mut rig, [heir, _]) = with_the_first_admin_revoked_after(snapshot_every_disk);
    roll_every_disk_back(&mut rig);
    await_all_ready(&rig);
    assert_eq!(rig.client.get("/v1/whoami").unwrap().status, 503, "a revoked token works");
    assert_eq!(rig.client.delete("/v1/restore").unwrap().status, 503);
    let without_the_key = rig.refusal(&["restore", "confirm", "--querier-config", "nowhere"]);
    assert!(without_the_key.contains("run this on a querier"), "{without_the_key}");

    assert!(run_as(&rig, &heir, &["restore", "unlock"]).status.success());
    assert!(run_as(&rig, &heir, &["token", "revoke", "admin", "--made", "keep"]).status.success());
    assert_ne!(rig.client.get("/v1/whoami").unwrap().status, 200, "a revoked token works");
    assert!(run_as(&rig, &heir, &["restore", "confirm"]).stdout.starts_with(b"No "));
    eventually("it is refused for good", || rig.client.get("/v1/whoami").unwrap().status == 401);
}

#[test]
fn a_token_that_is_locked_out_can_scrape_the_gauge_that_says_so_and_little_else() {
    let (mut rig, [_, reader]) = with_the_first_admin_revoked_after(|rig| ledger(rig, "backup"));
    let reader = rig.client_with(&reader);
    let assert_says_so = |rig: &Rig| {
        await_all_ready(rig);
        let gauges = reader.get("/metrics").unwrap().success().unwrap().body;
        let gauges = String::from_utf8(gauges).unwrap();
        let values = Vec::from_iter(gauges.lines().filter(|it| !it.starts_with('#')));
        assert_eq!(values, ["tallyproof_ready 1", "tallyproof_restore_unfinished 1"]);
        assert_eq!(rig.client_with("tp_unknown").get("/metrics").unwrap().status, 401);
    };
    while_all_are_stopped(&mut rig, |_| {});
    assert_says_so(&rig);
    restart_from_backup(&mut rig);
    assert_says_so(&rig);
}

#[test]
fn restarting_any_minority_needs_no_keeper_whoever_leads_next() {
    let mut rig = Rig::start(5, 1, 0);
    (0..2).for_each(|_| pass_all_on(&rig, &["r0"]));
    rig.stop("r0", Signal::KILL);
    for pair in [["q1", "q2"], ["q3", "q4"], ["q5", "q1"]] {
        pair.iter().for_each(|querier| _ = rig.stop(querier, Signal::KILL));
        pair.iter().for_each(|querier| rig.launch(querier));
        (0..5).for_each(|querier| rig.await_ready(querier));
        for querier in 0..5 {
            let status: Value = rig.client.get_at(querier, "/v1/restore").unwrap().json().unwrap();
            assert_eq!([&status["awaits_a_keeper"], &status["is_locked"]], [false, false]);
        }
    }
}

#[test]
fn a_fleet_with_no_relay_restarts_without_ceremony() {
    let mut rig = Rig::start(3, 0, 0);
    while_all_are_stopped(&mut rig, |_| {});
    await_all_ready(&rig);
    rig.get("/v1/whoami");
    await_whole(&rig);
}

#[test]
fn a_locked_ledger_calls_no_webhook_since_that_may_have_been_removed_but_loses_no_event() {
    let mut rig = Rig::start(3, 1, 1);
    let address = format!("127.0.0.1:{}", free_port());
    let url = format!("http://{address}/hook");
    rig.run(&["monitor", "set", "m", "true", "--every", "2s", "--webhook", &url]);
    let monitor = |rig: &Rig| rig.get("/v1/monitors/m");
    eventually("an event waits", || monitor(&rig)["pending_calls"].as_u64() > Some(0));
    (0..2).for_each(|_| pass_all_on(&rig, &["r0"]));
    rig.stop("r0", Signal::KILL);
    let mut receiver = None;
    while_all_are_stopped(&mut rig, |_| receiver = TcpListener::bind(&address).ok());
    let receiver = receiver.unwrap();
    receiver.set_nonblocking(true).unwrap();
    await_all_ready(&rig);
    unlock(&rig);
    let before = monitor(&rig)["last_check"].take();
    eventually("it is checked again", || monitor(&rig)["last_check"] != before);
    assert!(receiver.accept().is_err(), "a webhook that may have been removed is called");
    rig.run(&["restore", "confirm"]);
    eventually("the event is sent", || receiver.accept().is_ok());
}
