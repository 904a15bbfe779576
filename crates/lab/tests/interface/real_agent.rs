use std::{fs, process::Command};

use serde_json::{Value, json};

use crate::rig::{Rig, TALLYPROOF, eventually, lock_ports, text};

#[test]
fn a_real_agent_joins_and_is_counted_among_the_simulated_ones() {
    let rig = Rig::with_inventory(&[]);
    let enrolled =
        rig.tallyproof(&["enrol", "agent", "--host", "real", "--store", "s3", "--dir", "real"]);
    assert!(enrolled.status.success(), "{}", String::from_utf8_lossy(&enrolled.stderr));
    let kernel = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    let mut agent = Command::new(&*TALLYPROOF);
    agent.current_dir(rig.dir.path()).args(["agent", "--config", "real/agent.toml"]);
    let _agent = Running(agent.spawn().unwrap());

    // The simulated hosts have no `kernel`, and a question that fails on them all is incomplete.
    let question = format!("host == 'real' && kernel == {:?} || n == 7", kernel.trim());
    eventually("the real agent answers with its real kernel", || {
        let (code, mut answer) = rig.ask(&question);
        answer["hosts"]
            .as_array_mut()
            .into_iter()
            .for_each(|all| all.sort_by_key(|h| h.to_string()));
        (code, &answer["hosts"], &answer["registered"]) == (0, &json!(["h7", "real"]), &json!(201))
    });
}

#[test]
fn an_agent_that_starts_while_a_large_fleet_has_no_queriers_says_no_once_they_are_back() {
    let flags = ["--agents", "2100", "--queriers", "3", "--loss", "0"];
    let rig = {
        let _ports = lock_ports();
        Rig::spawn(tempfile::tempdir().unwrap(), &flags).ready()
    };
    let stores: Value = rig.client().get("/v1/stores").unwrap().json().unwrap();
    let store = text(&stores["stores"][0]["name"]);
    let enrol = ["enrol", "agent", "--host", "real", "--store", store, "--dir", "real"];
    assert!(rig.tallyproof(&enrol).status.success());
    let (config, log) = (rig.dir.path().join("real/agent.toml"), rig.dir.path().join("real.log"));
    rig.fault(&["kill", "q1", "q2", "q3"]);

    let mut agent = Command::new(&*TALLYPROOF);
    agent.arg("agent").arg("--config").arg(config).stderr(fs::File::create(&log).unwrap());
    let _agent = Running(agent.spawn().unwrap());
    eventually("it has no leave", || fs::read_to_string(&log).unwrap().contains("answering"));
    rig.fault(&["start", "q1", "q2", "q3"]);
    eventually("it says no", || {
        let (code, answer) = rig.ask("host == 'real' && kernel == ''");
        (code, &answer["interval"]) == (0, &json!([0, 0]))
    });
}

struct Running(std::process::Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
