use std::process::Command;

use crate::rig::LAB;

#[test]
fn every_promise_is_kept_through_a_short_run_of_faults() {
    let flags = ["--agents", "300", "--seed", "1", "--faults", "16", "--rate", "90"];
    let output = Command::new(LAB).arg("check").args(flags).output().unwrap();
    let [report, log] = [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
    assert!(output.status.success(), "{log}{report}");
}
