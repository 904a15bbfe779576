use std::fs;

use rustix::process::Signal;
use serde_json::json;

use crate::rig::{QUESTION, Rig};

#[test]
fn ask_gets_a_saved_answer_past_a_frozen_querier_and_a_dead_one() {
    let mut rig = Rig::start(5, 3, 2);
    rig.signal("q1", Signal::STOP);
    rig.stop("q2", Signal::KILL);
    let (code, answer) = rig.ask(QUESTION);
    assert_eq!((code, &answer["count"]), (0, &json!(2)), "{answer}");
}

#[test]
fn without_three_queriers_there_is_a_count_but_no_save_and_no_404() {
    let mut rig = Rig::start(3, 3, 2);
    let saved = rig.client.ask_at(0, QUESTION, None).unwrap();
    let path = format!("/v1/queries/{}", saved.json::<serde_json::Value>().unwrap()["id"]);
    let path = path.replace('"', "");
    assert!(rig.stop("q2", Signal::TERM) && rig.stop("q3", Signal::TERM));

    let (code, answer) = rig.ask(QUESTION);
    assert_eq!((code, &answer["count"], &answer["saved"]), (6, &json!(2), &json!(false)));
    assert_eq!(rig.client.get_at(0, &path).unwrap().body, saved.body);
    assert_eq!(rig.client.get_at(0, "/v1/queries/00").unwrap().status, 503);
    let perhaps_new = rig.client_with(&format!("tp_{:064}", 0));
    assert_eq!(perhaps_new.get_at(0, "/v1/whoami").unwrap().status, 503);

    // The registry comes back with the answers, since both are in the ledger.
    fs::remove_dir_all(rig.path("data/q3")).unwrap();
    rig.launch("q2");
    rig.launch("q3");
    rig.await_hosts(2, 2);
    assert_eq!(rig.client.get_at(2, &path).unwrap().body, saved.body);
}
