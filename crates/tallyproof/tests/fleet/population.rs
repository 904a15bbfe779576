//! Machines that the registry of a sweep lacks, or has in another store.

use std::thread;

use serde_json::{Value, json};
use tallyproof_api::enrolment::{AgentApplication, Certificate, Voucher, Warrant};
use tallyproof_registry::SecretKey;

use crate::restore::{enrol_with, ledger, restore};
use crate::rig::{QUESTION, Rig, eventually};

/// The first answer to this request that is saved.
pub fn saved(rig: &Rig, request: Value) -> Value {
    let mut answer = Value::Null;
    eventually("an answer is saved", || {
        answer =
            rig.client.post("/v1/queries", &request).and_then(|it| it.json()).unwrap_or_default();
        answer["saved"] == true
    });
    answer
}

/// A token that a restore has forgotten. Any machine for which it vouches is turned away.
pub struct Shutout {
    token: String,
    warrants: Vec<Warrant>,
}

impl Shutout {
    pub fn begin(rig: &mut Rig) -> Self {
        ledger(rig, "backup");
        let token = rig.run(&["token", "create", "forgotten", "--role", "agent"]);
        enrol_with(rig, "first", &token);
        restore(rig);
        std::fs::remove_file(rig.path("backup")).unwrap();
        Self { token, warrants: rig.identity("first/credentials.json").warrants }
    }

    pub fn turn_away(&self, rig: &Rig, host: &str) {
        let key = SecretKey::generate();
        let mut application = AgentApplication::new(&key, host.into(), "s0".into(), "".into());
        application.voucher = Some(Voucher::new(&self.token, &application.terms()));
        application.warrants = self.warrants.clone();
        let client =
            rig.client.with_token(&Certificate::new(&key, 1, &application.terms()).token());
        let client = client.signing(&key);
        eventually("it is turned away", || {
            client.post("/v1/readmissions/hosts", &application).is_ok_and(|it| it.status == 401)
        });
    }
}

#[test]
fn a_host_is_inside_the_interval_as_soon_as_it_has_enrolled_or_moved() {
    let rig = Rig::start(3, 3, 6);
    rig.enrol_all(&["h6".into()]);
    eventually("sweeps ask the new host", || {
        let [own, other] = ["s0", "s1"]
            .map(|store| saved(&rig, json!({ "where": format!("store == '{store}'") })));
        assert_eq!([&own["interval"][1], &other["interval"][1]], [4, 3], "{own} {other}");
        own["registered"] == 7
    });

    rig.run(&["enrol", "agent", "--move", "--dir", "h0", "--host", "h0", "--store", "s1"]);
    eventually("the host is counted in its new store", || {
        let left = saved(&rig, json!({ "where": "store == 's0' && host == 'h0'" }));
        assert_eq!(left["interval"][0], 0, "it is counted in its old store: {left}");
        let there = saved(&rig, json!({ "where": "store == 's1'" }));
        assert_eq!(there["interval"][1], 4, "{there}");
        let anywhere = saved(&rig, json!({ "where": "true" }));
        assert_eq!(anywhere["interval"][1], 7, "it is allowed for twice: {anywhere}");
        there["count"] == 4
    });
}

#[test]
fn a_new_store_is_not_taken_for_a_misspelt_one() {
    let rig = Rig::start(3, 1, 1);
    let warns = |answer: &Value| answer["warnings"].to_string().contains("No enrolled host");
    rig.enrol_all(&["h1".into()]);
    eventually("sweeps ask the new host", || {
        let [new, misspelt] = ["s1", "s9"]
            .map(|store| saved(&rig, json!({ "where": format!("store == '{store}'") })));
        assert!(!warns(&new) && warns(&misspelt), "{new} {misspelt}");
        new["registered"] == 2
    });
}

#[test]
fn a_host_that_is_being_readmitted_stays_inside_the_interval_while_another_calls() {
    let mut rig = Rig::start(3, 1, 0);
    let shutout = Shutout::begin(&mut rig);
    shutout.turn_away(&rig, "one");
    rig.run(&["host", "readmit", "one"]);
    shutout.turn_away(&rig, "other");
    eventually("sweeps ask the first", || {
        let answer = saved(&rig, json!({ "where": QUESTION }));
        assert_eq!(answer["interval"], json!([0, 2]), "{answer}");
        answer["registered"] == 1
    });
}

#[test]
fn nothing_is_verified_once_more_machines_have_called_than_can_be_listed() {
    let mut rig = Rig::start(3, 1, 1);
    let shutout = Shutout::begin(&mut rig);
    thread::scope(|scope| {
        for first in 0..4 {
            let (rig, shutout) = (&rig, &shutout);
            scope.spawn(move || {
                (first..1000).step_by(4).for_each(|n| shutout.turn_away(rig, &format!("till{n}")))
            });
        }
    });
    let await_verified = |most: u32| {
        eventually("an answer is verified", || {
            let (code, answer) = rig.ask(QUESTION);
            (code, &answer["interval"]) == (0, &json!([1, most]))
        })
    };
    await_verified(1001);
    shutout.turn_away(&rig, "unlisted");
    assert_ne!(saved(&rig, json!({ "where": QUESTION }))["status"], "verified");
    assert!(rig.refusal(&["restore", "confirm"]).contains("can be listed"));
    rig.run(&["host", "revoke", "till0"]);
    assert_ne!(saved(&rig, json!({ "where": QUESTION }))["status"], "verified");
    rig.run(&["restore", "confirm"]);
    await_verified(1000);
}
