//! Every answer has every host's verdict, and its lists must agree with its witnesses.

use std::sync::Arc;

use tallyproof_registry::{AgentId, Edit};
use tallyproof_sketch::{AgentSet, HostLists, HostState, Rejection, Statement, Status, Verdict};

use crate::world::{World, assert_exactly, key};

/// True below 2,000, false from 2,500, and an error between them.
const QUESTION: &str = "n < 2000 || (n < 2500 && missing)";

fn listed(world: &World, state: HostState) -> Vec<u32> {
    let json = serde_json::to_vec(world.evidence.as_ref().unwrap()).unwrap();
    let list = HostLists::from_evidence(&json).unwrap().get(&world.registry, state).unwrap();
    let mut agents: Vec<_> = list.unwrap().agents.iter().map(|agent| agent.0).collect();
    agents.sort_unstable();
    agents
}

fn agents(numbers: impl IntoIterator<Item = u32>) -> Arc<Vec<AgentId>> {
    Arc::new(numbers.into_iter().map(AgentId).collect())
}

#[test]
fn an_answer_lists_every_host_by_state_even_after_the_registry_has_changed() {
    let mut world = World::new(3000, 12, 3, 1);
    world.unplug(|n| n < 10);
    world.switch_off(0..4);
    // A notice overrides being away, and a receipt overrides both that and being cut off.
    world.querier.set_away(agents([3, 4, 5, 20]));
    world.querier.set_cut_off(agents([9, 21]));
    let answer = world.ask(QUESTION);
    assert_eq!((answer.status, answer.count, answer.exact), (Status::Verified, Some(1990), false));
    assert_eq!((answer.hosts.len(), answer.interval), (512, Some([1990, 2500])));
    assert_eq!((answer.unheard_count, answer.away, answer.cut_off), (6, 2, 1));

    world.heal();
    world.amend(&[Edit::RemoveAgent(AgentId(100))]);
    assert_eq!(world.evidence.as_ref().unwrap().verify(&world.registry), Ok(answer));
    for (state, hosts) in [
        (HostState::SwitchedOff, 0..4),
        (HostState::Unheard, 4..10),
        (HostState::Away, 4..6),
        (HostState::CutOff, 9..10),
        (HostState::Matched, 10..2000),
        (HostState::Failed, 2000..2500),
    ] {
        assert_eq!(listed(&world, state), Vec::from_iter(hosts), "{state:?}");
    }
}

#[test]
fn dead_hosts_make_an_answer_suspect_only_until_they_are_known_to_be_away() {
    let mut world = World::new(3000, 12, 3, 2);
    world.unplug(|n| n % 19 == 0);
    assert_eq!(world.ask("n < 0").status, Status::Suspect);
    world.querier.set_away(agents((0..3000).step_by(19)));
    let answer = world.ask("n < 380");
    assert_exactly(&answer, 360);
    assert!(answer.interval.unwrap()[1] >= 380 && answer.unheard_stores.is_empty(), "{answer:?}");
}

#[test]
fn dormant_hosts_count_against_no_tolerance_and_are_inside_the_interval_until_they_are_heard() {
    let mut world = World::new(3000, 12, 3, 6);
    let is_dormant = |n: usize| n < 1500 || n.is_multiple_of(10);
    world.unplug(move |n| n > 0 && is_dormant(n));
    world.querier.set_dormant(agents((0..3000).filter(|&n| is_dormant(n as usize))));
    world.warm_up();
    let answer = world.ask("n < 1600");
    assert_eq!((answer.status, answer.interval), (Status::Verified, Some([91, 91 + 1649])));
    assert_eq!((answer.dormant, answer.away, answer.registered), (1649, 0, 3000));
    assert!(answer.unheard_stores.is_empty() && answer.unheard_hosts.is_empty(), "{answer:?}");
    assert_eq!(listed(&world, HostState::Dormant).len(), 1649);
    assert_eq!(world.ask("host == 'h1501' && n < 0").interval, Some([0, 0]));
    let answer = world.ask("host == 'h7' && n == 7");
    assert_eq!((answer.status, answer.interval), (Status::Incomplete, Some([0, 1])));

    // They are no cover for hosts that are hidden.
    world.unplug(|n| n % 25 == 1);
    assert_eq!(world.ask("n < 0").status, Status::Suspect);
}

#[test]
fn matches_that_go_away_together_are_suspect_however_many_others_are_away() {
    let mut world = World::new(3000, 12, 3, 5);
    assert_exactly(&world.ask("n < 20"), 20);
    let is_dead = |n| n < 20 || n % 19 == 0;
    world.unplug(is_dead);
    world.querier.set_away(agents((0..3000).filter(|&n| is_dead(n as usize))));
    let answer = world.ask("n < 20");
    assert_eq!((answer.status, answer.silent_hosts.len()), (Status::Suspect, 20));
}

#[test]
fn withheld_hosts_are_counted_and_the_answer_is_suspect_if_they_are_many() {
    let mut world = World::new(1200, 150, 3, 3);
    world.withhold(&world.store_relays(0));
    let answer = world.ask("n % 12 == 0");
    assert_eq!((answer.status, answer.count), (Status::Suspect, Some(100)));
    assert_eq!((answer.hosts.len(), listed(&world, HostState::Matched).len()), (0, 100));
}

#[test]
fn non_matches_whose_witness_never_comes_change_neither_the_status_nor_the_interval() {
    let mut world = World::new(1200, 150, 3, 3);
    world.withhold(&world.store_relays(0));
    let answer = world.ask("n % 12 == 1");
    assert_exactly(&answer, 100);
    assert_eq!((answer.interval, answer.withheld_hosts), (Some([100, 100]), vec![]));
    assert!(answer.not_awaited > 0);
}

#[test]
fn a_question_that_fails_on_too_much_of_its_scope_is_incomplete() {
    let mut world = World::new(1200, 12, 3, 6);
    for (question, status, most, warnings) in [
        ("store == 's1' && missing == 1", Status::Incomplete, 100, 1),
        ("n >= 144 && missing", Status::Incomplete, 1056, 1),
        ("store > 5", Status::Incomplete, 1200, 1),
        ("n < 300 && indicators['x']", Status::Incomplete, 300, 1),
        ("n < 300 && missing", Status::Verified, 300, 1),
        ("n < 120 && indicators['x']", Status::Verified, 120, 0),
    ] {
        let answer = world.ask(question);
        let found = (answer.status, answer.interval, answer.warnings.len());
        assert_eq!(found, (status, Some([0, most]), warnings), "{question}");
    }
}

/// Moves a host into or out of the list of matches, and adjusts the total.
fn flip(statement: &mut Statement, agent: AgentId) {
    let old = &statement.hosts.matched;
    let added = (!old.contains(agent)).then_some(agent);
    statement.hosts.matched = old.iter().filter(|&it| it != agent).chain(added).collect();
    statement.coverage.matched = statement.hosts.matched.len() as u32;
}

#[test]
fn a_querier_cannot_sign_lists_that_its_witnesses_contradict() {
    let mut world = World::new(3000, 12, 3, 4);
    world.loss = 0.0;
    world.ask(QUESTION);
    let (genuine, registry) = (world.evidence.unwrap().statement, &world.registry);
    let members = registry.members_in(registry.version);
    let verify = |alter: &dyn Fn(&mut Statement)| {
        let mut statement = genuine.clone();
        alter(&mut statement);
        statement.conclude(registry, &members, &key(0)).1.verify(registry).map(drop)
    };
    let signer = |verdict| genuine.witnesses.iter().find(|it| it.verdict == verdict).unwrap().agent;
    let silence = |it: &mut Statement, agent| it.witnesses.retain(|it| it.agent != agent);
    let name = |agent: AgentId| format!("h{}", agent.0);
    let [yes, no, error] = [Verdict::Match, Verdict::NoMatch, Verdict::Error].map(signer);
    assert_eq!(verify(&|_| {}), Ok(()));

    // A match is added to the list under the cutoff, with or without the host's own "no".
    assert_eq!(verify(&|it| flip(it, no)), Err(Rejection::Contradicted(name(no))));
    let added = verify(&|it| _ = (flip(it, no), silence(it, no)));
    assert_eq!(added, Err(Rejection::LeftOut(name(no))));

    // A match is dropped from the list under the cutoff, with or without its witness.
    assert_eq!(verify(&|it| flip(it, yes)), Err(Rejection::Contradicted(name(yes))));
    let dropped = verify(&|it| _ = (flip(it, yes), silence(it, yes)));
    assert!(matches!(dropped, Err(Rejection::CutoffTooLow | Rejection::LeftOut(_))), "{dropped:?}");

    // A host under its cutoff is left out of the sample.
    for agent in [yes, no, error] {
        assert_eq!(verify(&|it| silence(it, agent)), Err(Rejection::LeftOut(name(agent))));
        let excused = |it: &mut Statement| {
            it.not_awaited = it.not_awaited.iter().chain([agent]).collect::<AgentSet>()
        };
        assert_eq!(verify(&|it| _ = (silence(it, agent), excused(it))), Ok(()));
    }

    // The cutoffs are lowered until nothing needs proving.
    for verdict in [Verdict::Match, Verdict::NoMatch] {
        let emptied = verify(&|it| {
            let is_match = verdict == Verdict::Match;
            it.witnesses.retain(|it| (it.verdict == Verdict::Match) != is_match);
            let others =
                it.not_awaited.iter().filter(|&id| it.hosts.matched.contains(id) != is_match);
            it.not_awaited = others.collect();
            (if is_match { &mut it.cutoff } else { &mut it.complement_cutoff }).0 = 0;
        });
        assert_eq!(emptied, Err(Rejection::CutoffTooLow));
    }
}
