//! A fleet is upgraded over weeks.

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_api::enrolment::Member;
use tallyproof_api::notice::Notifier;
use tallyproof_registry::AgentId;

use crate::regaining::restore_whole;
use crate::restore::ledger;
use crate::rig::{Rig, eventually};

fn id_of(rig: &Rig, host: &str) -> AgentId {
    let agents = rig.get("/v1/fleet")["registry"]["agents"].take();
    AgentId(agents.as_array().unwrap().iter().position(|it| it["host"] == host).unwrap() as u32)
}

/// Checks in as a running host, whose own next check-in undoes that.
fn claim_version(rig: &Rig, host: &str, version: &str) {
    let client = rig.client_with(&Member::Agent(id_of(rig, host)).token());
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
    eventually("only the old agents' values are set aside", || {
        ["h0", "h3"].iter().for_each(|host| claim_version(&rig, host, "0.2.1"));
        let grouped = json!({ "where": "true", "group_by": changed });
        let answer: Value = rig.client.post("/v1/queries", &grouped).unwrap().json().unwrap();
        let groups = answer["groups"].as_array().into_iter().flatten();
        let of_true = groups.filter(|it| it["value"] == true).map(|it| &it["interval"]);
        of_true.eq([&json!([1, 3])])
    });
    let mut hunts = 0..;
    let mut hunt = String::from("/v1/hunts/none");
    eventually("a hunt waits for the upgrade", || {
        claim_version(&rig, "h3", "0.2.1");
        let shown = rig.client.get(&hunt).ok().and_then(|it| it.json::<Value>().ok());
        let waits = shown.as_ref().is_some_and(|it| it.to_string().contains(r#""upgrade""#));
        if !waits && shown.is_none_or(|it| it["pending"].as_u64().unwrap_or(0) == 0) {
            hunt = format!("/v1/hunts/h{}", hunts.next().unwrap());
            rig.client.put(&hunt, &json!({ "where": changed, "for_s": 600 })).ok();
        }
        waits
    });
    eventually("it is believed once it is upgraded", || {
        claim_version(&rig, "h3", env!("CARGO_PKG_VERSION"));
        rig.ask(changed).1["interval"] == json!([2, 2]) && rig.get(&hunt)["pending"] == 0
    });
}

#[test]
fn an_agent_that_was_rolled_back_gets_no_leave_while_it_passes_for_the_later_release() {
    let mut rig = Rig::start(3, 1, 1);
    let passes_for_new = |rig: &Rig| {
        let build = rig.get("/v1/hosts/h0")["agent"].take();
        build.as_str().is_some_and(|it| it.starts_with(env!("CARGO_PKG_VERSION")))
    };
    eventually("it has checked in", || passes_for_new(&rig));
    rig.stop("h0", Signal::TERM);
    let old = Notifier::new(id_of(&rig, "h0"), rig.key("h0/agent.key"));
    old.claim(|it| (it.lacks_leave, it.version) = (true, Some("0.2.1".into())));
    eventually("it has leave", || old.send(&rig.client, 0).is_ok_and(|it| it.status == 200));
    assert!(!passes_for_new(&rig));
}

#[test]
fn one_old_agent_leaves_a_grouped_answer_verified() {
    let rig = Rig::start(3, 1, 4);
    let mut answer = Value::Null;
    eventually("its value is set aside", || {
        claim_version(&rig, "h3", "0.2.1");
        let grouped = json!({ "where": "true", "group_by": "version(patch) == '7.2'" });
        answer = rig.client.post("/v1/queries", &grouped).unwrap().json().unwrap();
        answer["groups"].as_array().is_some_and(|all| all.iter().any(|it| it["too_old"] == true))
    });
    assert_eq!(json!([answer["status"], answer["interval"]]), json!(["verified", [4, 4]]));
}

#[test]
fn a_host_that_may_have_started_since_the_backup_passes_for_no_release_after_a_restore() {
    let mut rig = Rig::start(3, 1, 1);
    let build = |rig: &Rig, host| rig.get(&format!("/v1/hosts/{host}"))["agent"].take();
    eventually("it has checked in", || build(&rig, "h0").is_string());
    let known = build(&rig, "h0");
    rig.stop("h0", Signal::TERM);
    rig.enrol_all(&["h1".into()]);
    ledger(&rig, "backup");
    rig.enrol_all(&["h2".into(), "h3".into()]);
    restore_whole(&mut rig);
    assert_eq!(build(&rig, "h0"), known);
    assert_eq!(["h1", "h2", "h3"].map(|it| build(&rig, it)), ["unknown unknown"; 3]);
}
