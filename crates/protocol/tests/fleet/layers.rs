//! Changes of paths, which relays learn before the queriers use them, and agents afterwards.

use std::sync::Arc;

use tallyproof_protocol::{Topology, wire::Request};
use tallyproof_registry::{AgentId, Credentials, Edit, RelayId, RelayViews, StoreId};

use crate::world::{World, assert_exactly, key};

#[test]
fn every_host_is_heard_while_the_relays_gain_or_lose_a_layer() {
    let mut world = World::with_stores(40, 4, 9, 3, 1);
    let nine = world.registry.clone();
    let spare = RelayId(nine.relays.iter().rposition(|it| it.layer == 1).unwrap() as u32);
    for layers in [1, 2] {
        // The ninth relay leaves, and is then put back by hand.
        let mut next = (*world.registry).clone();
        next.amend(next.amendment(&[Edit::RemoveRelay(spare)]));
        next.relays[spare.index()].removed = layers == 1;
        next.lay_paths();
        assert_eq!(next.placed().map(|(_, it)| it.layer + 1).max(), Some(layers));

        let views = RelayViews::new(&next);
        next.serving().for_each(|(id, _)| world.relays[id.index()].update(views.of(id)));
        assert_exactly(&world.ask("true"), 40);

        // The queriers move on while a question is open.
        world.registry = Arc::new(next);
        let mut topology = Some(Topology::new(&key(0), world.registry.clone(), None));
        let answer = world.ask_while("true", |world| {
            topology.take().into_iter().for_each(|it| world.querier.set_topology(it.into()));
        });
        assert_exactly(&answer, 40);

        for (agent, entry) in world.agents.iter_mut().zip(&world.registry.agents) {
            let store_config = world.registry.store_config(entry.store);
            agent.update(Credentials { store_config, ..agent.credentials().clone() });
        }
        assert_exactly(&world.ask("true"), 40);
        world.wait(10);
        assert_exactly(&world.ask("true"), 40);
    }
}

#[test]
fn agents_find_out_that_their_store_has_moved_from_the_sweeps_that_its_old_relays_pass_on() {
    let mut world = World::with_stores(8, 2, 12, 3, 1);
    world.loss = 0.0;
    let (old, mut others) = (world.store_relays(0), world.registry.lowest_relays());
    others.retain(|relay| !old.contains(relay));
    let before = world.registry.credentials(&key(0), AgentId(0));
    world.amend(&[Edit::MoveStore(StoreId(0), others[..3].to_vec())]);
    for n in [0, 2, 4, 6] {
        let credentials = world.agents[n].credentials().clone();
        let store_config = before.store_config.clone();
        world.agents[n].update(Credentials { store_config, ..credentials });
    }
    world.unplug(|n| n % 2 == 0);
    (0..2).for_each(|_| assert_eq!(world.ask("true").count, Some(4)));
    world.heal();

    let sweep = world.sweeps.last().unwrap().clone();
    world.ask_agent(old[0], 0, &sweep, Request::Receipt);
    world.wait(1);
    assert_eq!([0, 1].map(|n| world.agents[n].is_idle()), [true, false]);
}
