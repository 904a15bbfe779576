//! Takes one true answer from the simulator, and has the judge hear it against other truths.

use std::{collections::HashMap, time::Duration};

use tallyproof_registry::QuerierId;
use tallyproof_sketch::{NamedRelay, Offence};

use super::*;
use crate::{
    LinkModel, Seed,
    simulator::{BUDGET, Change, FleetSpec, NodeId, World},
};

const QUESTION: &str = "number < 5";
const OFF: AgentId = AgentId(3);
const DOWN: AgentId = AgentId(4);

#[test]
fn each_way_of_being_wrong_is_found_with_evidence_and_without() {
    let links = LinkModel { loss: 0.0, ..LinkModel::LARKSPUR };
    let plan = FleetSpec::larkspur(400, None, 3, links, Seed(1));
    let (answer, evidence) = World::run(&plan, 1, |world| {
        world.change(&[NodeId::Agent(OFF)], Change::SwitchOff);
        world.change(&[NodeId::Agent(DOWN)], Change::Kill);
        world.wait(Duration::from_secs(5));
        world.ask(QuerierId(0), QUESTION).unwrap();
        world.wait(BUDGET + Duration::from_millis(100));
        world.replies.remove(0).answered.unwrap()
    });
    let ids: HashMap<_, _> =
        plan.registry.members().map(|(id, it)| (it.host.clone(), id)).collect();
    let truth_of = |hosts: &[u32], stopped: &[AgentId]| {
        let hosts = Vec::from_iter(hosts.iter().copied().map(AgentId));
        Truth::steady(&hosts, |it| Held::of([!stopped.contains(&it)]))
    };
    let truth = truth_of(&[0, 1, 2, 3, 4], &[OFF, DOWN]);
    let true_case = Case {
        registry: &plan.registry,
        expression: QUESTION,
        truth: &truth,
        may_be_off: &|it| it == OFF,
        is_stolen: &|_| false,
        may_be_convicted: &|_| false,
    };

    for record in [Record::Collected(&evidence), Record::Saved(&evidence), Record::Unsaved(&ids)] {
        let assert_wrong = |case: Case<'_>, answer: &Answer, words: &[&str]| {
            let why = case.judge(answer, record).unwrap_err().to_string();
            assert!(words.iter().any(|it| why.contains(it)), "{why}");
        };
        true_case.judge(&answer, record).unwrap();
        assert!(true_case.read_claim(&answer, record).unwrap().is_exactly_right(&truth));
        for (truth, words) in [
            (truth_of(&[1, 2, 3, 4], &[]), "it lists h0"),
            (truth_of(&[0, 1, 2, 3, 4], &[AgentId(1)]), "it lists h1"),
            (truth_of(&[0, 1, 2, 3, 4, 9], &[]), "such as h9"),
        ] {
            assert_wrong(Case { truth: &truth, ..true_case }, &answer, &[words]);
        }
        assert_wrong(Case { expression: "true", ..true_case }, &answer, &["another question"]);
        assert_wrong(Case { may_be_off: &|_| false, ..true_case }, &answer, &["h3"]);

        let relay = plan.registry.relays[0].name.clone();
        let named_relays =
            vec![NamedRelay { relay, offence: Offence::ForgedWitness, proven: true }];
        for (changed, words) in [
            (Answer { named_relays, ..answer.clone() }, "convicts honest"),
            (Answer { count: Some(4), ..answer.clone() }, "it counts 4"),
            (Answer { interval: Some([3, 4]), ..answer.clone() }, "its interval"),
            (Answer { hosts: vec!["h0".into(); 3], ..answer.clone() }, "twice"),
            (Answer { witnesses: 601, ..answer.clone() }, "601 witnesses"),
        ] {
            assert_wrong(Case { ..true_case }, &changed, &[words, "its evidence"]);
        }
    }

    let is_excused = |status, [unheard, switched_off]: [u32; 2]| {
        let in_scope = Some(HostCounts { heard: 0, unheard, away: 0, switched_off });
        is_scope_switched_off(&Answer { status, in_scope, ..answer.clone() })
    };
    let excused = [[0, 1], [1, 1], [0, 0]].map(|hosts| is_excused(Status::Incomplete, hosts));
    assert_eq!((excused, is_excused(Status::Suspect, [0, 1])), ([true, false, false], false));
}
