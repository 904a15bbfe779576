use std::{fs, process::Command};

use serde_json::json;

use crate::rig::{Rig, TALLYPROOF, eventually};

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

struct Running(std::process::Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
