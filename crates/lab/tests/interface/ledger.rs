use std::fs;

use crate::rig::{Rig, eventually, list, text};

const QUERIERS: [&str; 5] = ["q1", "q2", "q3", "q4", "q5"];

#[test]
fn a_backup_brings_answers_and_settings_back_after_every_disk_is_lost() {
    let rig = Rig::with_inventory(&[]);
    let try_ledger = |words: &[&str]| {
        rig.tallyproof(&[&["ledger", "--config", "fleet/q2/querier.toml"], words].concat())
    };
    let ledger = |words: &[&str]| {
        let output = try_ledger(words);
        assert!(output.status.success(), "{words:?}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    };
    let answer = rig.verified("n < 7");
    let path = format!("/v1/queries/{}/evidence", text(&answer["id"]));
    let late = crate::late::closed(&rig, &answer, &[0]);
    let evidence = rig.client().get(&path).unwrap().body;
    assert_eq!(ledger(&["retention"]), "answers are kept forever\n");
    ledger(&["retention", "90d"]);
    assert!(ledger(&["backup", "all.backup"]).starts_with("wrote"));
    assert!(!try_ledger(&["restore", "all.backup"]).status.success());

    rig.fault(&[&["kill"], &QUERIERS[..]].concat());
    assert!(!try_ledger(&["status"]).status.success());
    for querier in list(&rig.manifest()["queriers"]) {
        fs::remove_dir_all(text(&querier["data_dir"])).unwrap();
    }
    ledger(&["restore", "all.backup"]);
    rig.fault(&[&["start"], &QUERIERS[..]].concat());
    eventually("all five are ready", || try_ledger(&["status"]).status.success());
    let is_ready = |at| rig.client().get_at(at, "/readyz").is_ok_and(|it| it.status == 200);
    eventually("the restore is finished", || (0..QUERIERS.len()).all(is_ready));

    for querier in 0..QUERIERS.len() {
        assert!(rig.client().get_at(querier, &path).unwrap().body == evidence);
    }
    assert_eq!(crate::late::closed(&rig, &answer, &[0, 4]), late);
    assert_eq!(ledger(&["retention"]), "answers are kept for 90d\n");
    assert_eq!(rig.verified("n < 7")["count"], 7);
}
