//! The receipt of a run that has ended, which reaches the querier after the next run's notice.

use std::time::Duration;
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_api::handover::{Secret, Secrets};
use tallyproof_api::notice::{Notifier, Power};

use super::{check_in, clones, enrolled_with, match_without_leave};
use crate::population::saved;
use crate::rig::{Rig, eventually};

/// Plays a later run of `h2` that answers no sweep.
fn begin_a_run(rig: &Rig, earlier: &[Secret], is_physical: bool) -> (Notifier, Secret) {
    let (agent, secret) = (rig.identity("h2/credentials.json").credentials.agent, Secret::draw());
    let run = Notifier::of_run(agent, rig.key("h2/agent.key"), secret.run());
    run.claim(|it| {
        it.secrets = Secrets([earlier, &[secret]].concat());
        (it.hardware, it.is_physical) = (Some("cards".into()), is_physical);
    });
    give_notice(rig, &run, Power::On);
    (run, secret)
}

fn give_notice(rig: &Rig, run: &Notifier, power: Power) {
    run.set(power);
    eventually("it is taken", || run.send(&rig.client, 0).is_ok_and(|it| it.status == 200));
}

fn secret_in_memory(rig: &Rig) -> Secret {
    let file = fs::read_dir(rig.path("run")).unwrap().next().unwrap().unwrap().path();
    let mut record: Value = serde_json::from_slice(&fs::read(file).unwrap()).unwrap();
    serde_json::from_value(record["secrets"].as_array_mut().unwrap().pop().unwrap()).unwrap()
}

/// A frozen relay holds the receipt, so the agent must have no other path.
fn assert_that_it_leaves_no_doubt(is_physical: bool) {
    let mut rig = enrolled_with("fpu avx");
    let mut identity = rig.identity("h2/credentials.json");
    identity.credentials.store_config.direct.clear();
    fs::write(rig.path("h2/credentials.json"), json!(identity).to_string()).unwrap();
    let mut last = begin_a_run(&rig, &[], is_physical);

    eventually("a receipt has come after the next run's notice", || {
        give_notice(&rig, &last.0, Power::Off);
        match_without_leave(&mut rig);
        eventually("its run is on record", || check_in(&rig, "h2", "").wants_notice);
        rig.signal("h2", Signal::STOP);
        let mut answer = Value::Null;
        eventually("it is missed, and not taken to be off", || {
            answer = saved(&rig, json!({ "where": "true" }));
            answer["unheard_hosts"] == json!(["h2"])
        });
        rig.signal("r0", Signal::STOP);
        rig.signal("h2", Signal::CONT);
        thread::sleep(Duration::from_secs(1));
        rig.stop("h2", Signal::KILL);
        let shown = if is_physical { vec![] } else { vec![last.1, secret_in_memory(&rig)] };
        last = begin_a_run(&rig, &shown, is_physical);
        rig.signal("r0", Signal::CONT);

        let (path, mut late) =
            (format!("/v1/queries/{}/late", answer["id"].as_str().unwrap()), Value::Null);
        eventually("the late record has closed", || {
            late = rig.get(&path);
            late["closed"] == true
        });
        late["matched"] == json!(["h2"])
    });
    eventually("no run is on record", || !check_in(&rig, "h2", "").wants_notice);
    assert_eq!(clones(&rig), json!([]));
}

#[test]
fn a_guests_late_receipt_leaves_no_doubt_once_the_next_run_has_shown_its_secret() {
    assert_that_it_leaves_no_doubt(false);
}

#[test]
fn a_physical_hosts_late_receipt_leaves_no_doubt_once_it_has_begun_another_run() {
    assert_that_it_leaves_no_doubt(true);
}
