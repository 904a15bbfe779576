use tallyproof_registry::{Bytes, QuerierId, Registry, SecretKey, Settings};
use tallyproof_sketch::{Group, Serial, Status, Witness};

use super::*;
use crate::querier::{Topology, receipts::Absences};

/// Four stores of 100 hosts, and so four parts. Only the first is heard. Ten of its hosts match,
/// and only they have testified.
fn collected(expression: &str) -> Collected {
    let key = SecretKey::from_seed([1; 32]);
    let mut registry = Registry::new(key.public(), Settings::default());
    for store in 0..4 {
        let id = registry.add_store(format!("s{store}"));
        for n in 0..100 {
            registry.add_agent(format!("s{store}-{n}"), "west".into(), id, key.public());
        }
    }
    let serial = Serial { querier: QuerierId(0), boot: Bytes([0; 4]), number: 0 };
    let query = Query { id: Bytes([2; 16]), serial, registry_version: registry.version };
    let testify = |agent: AgentId| {
        let digest = query.digest();
        let opening = Opening::new(&registry.agent_secret(&key, agent), &digest, Verdict::Match);
        let witness = Witness::sign(&key, &digest, agent, opening.seal(expression));
        (witness.check(&digest, &key.public()).unwrap(), opening)
    };
    let witnesses = (0..10).map(AgentId).map(testify).collect();
    let topology = Arc::new(Topology::new(&key, registry.into(), None));
    let scope = Scope::new(Arc::clone(&topology), expression).unwrap().into();
    let mut receipts = Receipts::new(topology, &Absences::default());
    for n in 0..100 {
        receipts.hear(AgentId(n), if n < 10 { Verdict::Match } else { Verdict::NoMatch });
    }
    let [matches, complement] =
        [Sketch::MATCHES, Sketch::NON_MATCHES].map(|it| Sketch::new(Bytes([3; 16]), it));
    let (expression, options) = (expression.into(), AskOptions::default());
    let asked = Asked {
        expression,
        options,
        times: [0; 2],
        query,
        index: 0,
        scope,
        impostors: Vec::new(),
        named: None,
    };
    let sampled =
        Sampled { matches, complement, witnesses, not_awaited: BTreeSet::new(), ranked: None };
    let collected = Collected::new(asked, sampled, receipts.into(), EarlierMatches::default());
    Collected { complete: true, parts_not_awaited: vec![1, 2, 3], ..collected }
}

fn answer(collected: Collected) -> Answer {
    let registry = Arc::clone(&collected.receipts.topology.registry);
    let (answer, evidence) = collected.conclude();
    assert_eq!(evidence.verify(&registry).as_ref(), Ok(&answer));
    answer
}

#[test]
fn hosts_outside_the_scope_that_were_not_waited_for_are_not_silent() {
    let answer = answer(collected("store == 's0' && infected"));
    assert_eq!((answer.status, answer.interval), (Status::Verified, Some([10, 10])));
    assert_eq!((answer.not_asked, answer.unheard_count, answer.complement), (300, 0, Some(390)));
    assert_eq!((answer.unheard_stores, answer.unheard_hosts), (vec![], vec![]));
}

#[test]
fn hosts_in_scope_are_unheard_even_if_they_were_not_waited_for() {
    let answer = answer(collected("store in ['s0', 's1'] && infected"));
    assert_eq!(
        (answer.status, answer.not_asked, answer.unheard_count),
        (Status::Suspect, 200, 100)
    );
}

#[test]
fn hosts_that_are_switched_off_are_not_taken_for_a_random_sample() {
    let mut collected = collected("infected");
    let topology = Arc::clone(&collected.receipts.topology);
    // A closed store, a store's tills, and one host.
    let off = Vec::from_iter((100..260).chain([399]).map(AgentId));
    let absences = Absences { switched_off: off.clone().into(), ..Absences::default() };
    let mut receipts = Receipts::new(topology, &absences);
    for agent in (0..400).map(AgentId).filter(|it| !off.contains(it)) {
        receipts.hear(agent, if agent.0 < 10 { Verdict::Match } else { Verdict::NoMatch });
    }
    (collected.receipts, collected.parts_not_awaited) = (receipts.into(), Vec::new());
    assert_eq!(answer(collected).likely_interval, Some([10, 171]));
}

#[test]
fn a_store_in_scope_that_was_not_heard_has_a_group_of_its_own() {
    let mut collected = collected("store in ['s0', 's1'] && infected");
    (collected.asked.options.group_by, collected.parts_not_awaited) =
        (Some("store".into()), vec![]);
    let (Answer { groups, unheard_groups, .. }, _) = collected.conclude();
    let rows =
        |it: Vec<Group>| Vec::from_iter(it.into_iter().map(|it| (it.shown.value, it.interval)));
    assert_eq!(rows(groups.unwrap()), [("s0".into(), [10, 10])]);
    assert_eq!(rows(unheard_groups), [("s1".into(), [0, 100])]);
}

#[test]
fn a_match_without_a_witness_is_withheld_only_if_it_was_waited_for() {
    let mut collected = collected("store == 's0' && infected");
    collected.sampled.witnesses.clear();
    (0..4).for_each(|n| collected.sampled.matches.insert(AgentId(n)));
    collected.sampled.not_awaited = (1..4).map(AgentId).collect();
    let answer = answer(collected);
    assert_eq!((answer.count, answer.exact, answer.not_awaited), (Some(10), false, 99));
    assert_eq!(answer.withheld_hosts, ["s0-0"]);
}

#[test]
fn a_cloned_host_counts_if_it_matches_and_is_otherwise_unheard_and_a_likely_match() {
    let with_clones = |count: usize| {
        let mut collected = collected("store == 's0' && infected");
        (10..100).for_each(|n| collected.sampled.complement.insert(AgentId(n)));
        let non_matches = collected.sampled.complement.iter().take(count);
        let cloned = non_matches.chain([AgentId(0), AgentId(399)]).collect();
        assert_eq!(collected.distrust(cloned).len(), count + 1);
        let Answer { count, unheard_count, status, .. } = answer(collected);
        (count, unheard_count, status)
    };
    assert_eq!(with_clones(1), (Some(10), 1, Status::Verified));
    assert_eq!(with_clones(2), (Some(10), 2, Status::Suspect));
}

#[test]
fn evidence_is_the_same_however_much_of_the_fleet_its_sweep_had_ranked() {
    let mut collected = collected("store == 's0' && infected");
    (10..100).for_each(|n| collected.sampled.complement.insert(AgentId(n)));
    let (topology, key) = (Arc::clone(&collected.receipts.topology), collected.sampled.matches.key);
    let own = collected.sampled.complement.cutoff();
    let under = |cutoff: Cutoff| {
        let low = topology.members.iter().copied().filter(|&it| cutoff.covers(Rank::of(&key, it)));
        let mut collected = collected.clone();
        collected.sampled.ranked = Some((cutoff, topology.seats_of(low)));
        answer(collected)
    };
    let all = [Cutoff(own.0 / 2), own, Cutoff::ALL].map(under);
    assert!(own != Cutoff::ALL && all.iter().all(|it| *it == answer(collected.clone())));
}
