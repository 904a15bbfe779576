//! A fleet is upgraded over weeks.

use serde_json::json;
use tallyproof_api::enrolment::Member;
use tallyproof_registry::AgentId;

use crate::rig::{Rig, eventually};

/// Checks in as a running host, whose own next check-in undoes that.
pub fn claim_version(rig: &Rig, host: &str, version: &str) {
    let agents = rig.get("/v1/fleet")["registry"]["agents"].take();
    let id = agents.as_array().unwrap().iter().position(|it| it["host"] == host).unwrap();
    let client = rig.client_with(&Member::Agent(AgentId(id as u32)).token());
    let client = client.signing(&rig.key(&format!("{host}/agent.key")));
    client.get(&format!("/v1/card?version={version}&platform=linux-x86_64")).ok();
}

#[test]
fn an_old_agents_no_fails_only_where_a_later_release_reads_the_question_differently() {
    let rig = Rig::start(3, 1, 4);
    let changed = "version(patch) == '7.2'";
    eventually("only the old agent's no is a failure", || {
        ["h0", "h3"].iter().for_each(|host| claim_version(&rig, host, "0.2.1"));
        let [changed, unchanged] = [changed, "patch == '7.2'"].map(|it| rig.ask(it).1);
        [&changed["interval"], &unchanged["interval"]] == [&json!([2, 3]), &json!([2, 2])]
            && changed["doubts"].as_array().unwrap().contains(&json!("agents_too_old"))
    });
    eventually("it is believed once it is upgraded", || {
        claim_version(&rig, "h3", env!("CARGO_PKG_VERSION"));
        rig.ask(changed).1["interval"] == json!([2, 2])
    });
}
