//! Agents follow a querier to its new address.

use rustix::process::Signal;

use crate::rig::{Rig, eventually, free_port};

#[test]
fn an_agent_saves_a_queriers_new_address() {
    let mut rig = Rig::start(3, 1, 1);
    // The first check-in may save the identity for another reason.
    for ip in ["127.0.0.8", "127.0.0.9"] {
        rig.run(&["querier", "move", "q3", &format!("{ip}:{}", free_port())]);
        rig.run(&["settings", "--check-in-s", "10"]);
        rig.stop("h0", Signal::TERM);
        rig.launch("h0");
        let saved = || std::fs::read_to_string(rig.path("h0/data/identity.json"));
        eventually("it has saved the address", || saved().is_ok_and(|it| it.contains(ip)));
    }
}
