//! A census has every host's verdict, and its lists must agree with the witnesses in its evidence.

use tallyproof_registry::{AgentId, Edit};
use tallyproof_sketch::{
    AgentSet, Census, HostLists, HostState, Rejection, Statement, Status, Verdict,
};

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

#[test]
fn a_census_lists_every_host_by_state_even_after_the_registry_has_changed() {
    let mut world = World::new(3000, 12, 3, 1);
    world.unplug(|n| n < 10);
    world.switch_off(0..4);
    let answer = world.ask_with(QUESTION, true, None);
    assert_exactly(&answer, 1990);
    assert_eq!((answer.hosts.len(), answer.interval), (512, Some([1990, 2000])));

    world.heal();
    world.amend(&[Edit::RemoveAgent(AgentId(100))]);
    assert_eq!(world.evidence.as_ref().unwrap().verify(&world.registry), Ok(answer));
    for (state, hosts) in [
        (HostState::SwitchedOff, 0..4),
        (HostState::Unheard, 4..10),
        (HostState::Matched, 10..2000),
        (HostState::Failed, 2000..2500),
    ] {
        assert_eq!(listed(&world, state), Vec::from_iter(hosts), "{state:?}");
    }
}

#[test]
fn the_fleet_is_sent_the_same_for_a_census_as_for_a_count() {
    let [count, census] = [false, true].map(|census| {
        let mut world = World::new(1200, 12, 3, 2);
        let sent = world.tap(|sent| (sent.from == 0).then(|| sent.datagram.bytes.to_vec()));
        world.ask_with("n < 900", census, None);
        sent.try_iter().collect::<Vec<_>>()
    });
    assert!(count == census && !count.is_empty());
}

#[test]
fn a_census_counts_withheld_hosts_and_is_suspect_if_they_are_many() {
    let mut world = World::new(1200, 150, 3, 3);
    world.withhold(&world.store_relays(0));
    let answer = world.ask_with("n % 12 == 0", true, None);
    assert_eq!((answer.status, answer.count), (Status::Suspect, Some(100)));
    assert_eq!((answer.hosts.len(), listed(&world, HostState::Matched).len()), (0, 100));
}

#[test]
fn a_querier_cannot_sign_lists_that_its_totals_or_witnesses_contradict() {
    let mut world = World::new(3000, 12, 3, 4);
    world.ask_with(QUESTION, true, None);
    let genuine = world.evidence.unwrap().statement;
    let verify = |alter: &dyn Fn(&mut Statement)| {
        let (mut statement, registry) = (genuine.clone(), &world.registry);
        alter(&mut statement);
        let members = registry.members_in(registry.version);
        statement.conclude(registry, &members, &key(0)).1.verify(registry).map(drop)
    };
    let signer = |verdict| genuine.witnesses.iter().find(|it| it.verdict == verdict).unwrap().agent;
    let set = |hosts: std::ops::Range<u32>, without: AgentId, with: AgentId| -> AgentSet {
        hosts.map(AgentId).filter(|&it| it != without).chain([with]).collect()
    };
    fn census(statement: &mut Statement) -> &mut Census {
        statement.census.as_mut().unwrap()
    }
    let (yes, no) = (signer(Verdict::Match), signer(Verdict::NoMatch));

    assert_eq!(verify(&|_| {}), Ok(()));
    let swapped = verify(&|it| census(it).matched = set(0..2000, yes, no));
    assert_eq!(swapped, Err(Rejection::WrongCensus));
    let longer = verify(&|it| census(it).failed = (2000..2501).map(AgentId).collect());
    assert_eq!(longer, Err(Rejection::WrongCoverage));
    let twice = verify(&|it| census(it).failed = set(2000..2500, AgentId(2000), yes));
    assert!(matches!(twice, Err(Rejection::Repeated(_))));
    let stranger = verify(&|it| census(it).failed = set(2000..2500, AgentId(2000), AgentId(9999)));
    assert!(matches!(stranger, Err(Rejection::UnknownHost(_))));
    // Some of the added hosts rank below the cutoff, but have no witness.
    let padded = verify(&|it| {
        it.witnesses.retain(|witness| witness.verdict == Verdict::Match);
        census(it).matched = (0..2000).chain(2500..2600).map(AgentId).collect();
        it.coverage.matched += 100;
    });
    assert_eq!(padded, Err(Rejection::WrongCensus));
}
