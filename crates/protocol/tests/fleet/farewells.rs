//! Hosts that stop in one instant, and say so in a datagram each. The querier's service decides which
//! of those it saves, so its tests have the replays.

use std::collections::{BTreeSet, VecDeque};

use tallyproof_protocol::{
    Node, Outbox, Time,
    farewell::{Farewell, Farewells, Leaver},
    wire::{Kind, LinkKey},
};
use tallyproof_registry::{AgentId, direct_address};
use tallyproof_sketch::{Answer, Status};

use crate::{
    direct::{hide, open_quickly},
    interception::link,
    world::{BUDGET, World, address, assert_exactly, ms, on_most_seeds},
};

const FAREWELL: Farewell = Farewell { serial: 1, run: 0, turn: 0 };

/// A querier takes a batch this often. Its notices are in force at most this much later: 150 ms to save
/// them, and 250 ms until the list is next published.
const BATCH_MS: u64 = 100;
const IN_FORCE_AFTER_MS: u64 = 400;

/// The hosts that have stopped, and what stands in for the ledger. No reply reaches the hosts.
struct Closing {
    leavers: Vec<(usize, Leaver)>,
    saving: VecDeque<(Time, Farewells)>,
    saved: BTreeSet<u32>,
}

impl Closing {
    fn begin(world: &mut World, stops: impl Fn(usize) -> bool + Copy + 'static) -> Self {
        let first = world.agent_port(0);
        world.drop_if(move |sent| {
            sent.from.checked_sub(first).is_some_and(stops) && sent.frame().kind != Kind::Farewell
        });
        let hosts = (0..world.agents.len()).filter(|&n| stops(n));
        let leavers = hosts.map(|n| (n, leaver(world, n))).collect();
        Self { leavers, saving: VecDeque::new(), saved: BTreeSet::new() }
    }

    fn step(&mut self, world: &mut World) {
        for (n, leaver) in &mut self.leavers {
            let mut out = Outbox::default();
            leaver.wake(world.now, &mut out);
            world.send(world.agent_port(*n), &mut out);
        }
        if (world.now.micros / 1000).is_multiple_of(BATCH_MS) {
            let batch = world.querier.take_farewells();
            self.saving.push_back((world.now + ms(IN_FORCE_AFTER_MS), batch));
        }
        if let Some((_, batch)) = self.saving.pop_front_if(|it| it.0 <= world.now) {
            self.saved.extend(batch.iter().map(|it| it.0.0));
            world.switch_off(self.saved.iter().copied());
        }
    }
}

fn leaver(world: &World, n: usize) -> Leaver {
    let queriers = world.registry.queriers.iter().filter_map(|it| direct_address(it.address));
    Leaver::new(world.now, world.agents[n].credentials(), FAREWELL, queriers.collect())
}

/// Host `n` is in store `n % 50`. Fifteen stores close after the fifth of 25 questions, which come at
/// 300 a minute. `None` stands for a refusal.
fn ask_through_closing(seed: u64, prepare: fn(&mut World)) -> Vec<Option<Answer>> {
    let mut world = World::with_stores(2000, 50, 24, 3, seed);
    open_quickly(&mut world);
    world.warm_up();
    prepare(&mut world);
    let (mut tickets, mut closing) = (Vec::new(), None);
    for tick in 0..5000 + BUDGET.as_millis() {
        if tick < 5000 && tick % 200 == 0 {
            tickets.push(world.submit(&format!("n % 50 == 49 && n != -{}", tick + 1)));
        }
        if tick == 900 {
            closing = Some(Closing::begin(&mut world, |n| n % 50 < 15));
        }
        closing.iter_mut().for_each(|it| it.step(&mut world));
        world.tick();
    }
    tickets.into_iter().map(|it| world.replies.remove(&it?)?).collect()
}

#[test]
fn answers_are_verified_while_the_farewells_of_hosts_that_stopped_together_come_in() {
    let mut world = World::new(400, 12, 3, 1);
    open_quickly(&mut world);
    world.warm_up();
    let mut closing = Closing::begin(&mut world, |n| n < 120);
    let answer = world.ask_while("n >= 390", |world| closing.step(world));
    assert_eq!((answer.status, answer.count), (Status::Verified, Some(10)));
    assert!(answer.interval.is_some_and(|it| it[1] >= 130), "{:?}", answer.interval);
}

#[test]
fn three_stores_in_ten_that_close_in_one_instant_cost_no_answer_under_load() {
    on_most_seeds((3, 3), 1, |seed| {
        let answers = ask_through_closing(seed, |_| ());
        let outcomes =
            Vec::from_iter(answers.iter().map(|it| it.as_ref().map(|it| (it.status, it.count))));
        assert_eq!(outcomes, [Some((Status::Verified, Some(40))); 25]);
    });
}

#[test]
fn relays_that_hide_a_fifth_as_other_stores_close_are_flagged() {
    on_most_seeds((3, 3), 1, |seed| {
        let answers = ask_through_closing(seed, |world| hide(world, |n| n % 50 >= 40));
        let statuses = Vec::from_iter(answers.iter().map(|it| it.as_ref().map(|it| it.status)));
        assert_eq!(statuses, [Some(Status::Suspect); 25]);
    });
}

/// No acknowledgement comes, so every host uses all its tries. The line carries a datagram in 0.52 ms,
/// and queues for 250 ms.
#[test]
fn the_farewells_of_a_store_of_a_thousand_all_get_through_a_dsl_line() {
    let world = World::new(1, 3, 3, 1);
    let mut sent = Vec::new();
    for n in 0..1000 {
        let mut credentials = world.agents[0].credentials().clone();
        (credentials.agent, credentials.store_config.seats) = (AgentId(n), 1000);
        let mut leaver = Leaver::new(Time::default(), &credentials, FAREWELL, vec![address(7)]);
        while let Some(at) = leaver.wake_at() {
            let mut out = Outbox::default();
            leaver.wake(at, &mut out);
            out.iter().for_each(|it| sent.extend([(at.micros, n)].repeat(it.copies.into())));
        }
    }
    sent.sort_unstable();
    let mut free_at = 0;
    sent.retain(|&(at, _)| {
        let fits = free_at <= at + 250_000;
        free_at = free_at.max(at) + 520 * u64::from(fits);
        fits
    });
    assert_eq!(BTreeSet::from_iter(sent.iter().map(|it| it.1)).len(), 1000);
}

#[test]
fn no_relay_or_neighbour_can_say_farewell_for_a_host() {
    let mut world = World::new(48, 12, 3, 1);
    let credentials = [0, 12].map(|n| world.agents[n].credentials().clone());
    let on_lan =
        LinkKey::of_store(&credentials[1].keys.question_secret, credentials[1].store_config.store);
    let [own, neighbours] = credentials.map(|it| LinkKey::direct(&it.keys.agent_secret));
    let relays = world.relay_ports().flat_map(|it| [link(it, 0), link(it, world.agent_port(0))]);
    let others = Vec::from_iter(relays.chain([on_lan, neighbours]));
    let mut is_taken = |key: &LinkKey, kind| {
        let mut bytes = Vec::new();
        key.write(&mut bytes, kind, 0, &FAREWELL, &[]);
        world.querier.receive(world.now, address(1), &bytes, &mut Outbox::default());
        !world.querier.take_farewells().is_empty()
    };
    assert!(!others.iter().any(|key| is_taken(key, Kind::Farewell)));
    assert!(!is_taken(&own, Kind::FarewellSaved) && is_taken(&own, Kind::Farewell));
}

#[test]
fn a_farewell_that_is_not_saved_excuses_nobody() {
    let mut world = World::new(400, 12, 3, 1);
    open_quickly(&mut world);
    world.warm_up();
    for n in 0..120 {
        let mut out = Outbox::default();
        leaver(&world, n).wake(world.now, &mut out);
        world.send(world.agent_port(n), &mut out);
    }
    assert_exactly(&world.ask("n < 10"), 10);
    world.unplug(|n| n < 120);
    assert_eq!(world.ask("n >= 390").status, Status::Suspect);
}

#[test]
fn a_host_tries_each_querier_in_turn_until_its_own_farewell_is_acknowledged() {
    let mut world = World::new(48, 12, 3, 1);
    let (credentials, queriers) = (world.agents[1].credentials().clone(), [7, 8, 9].map(address));
    let run = |leaver: &mut Leaver| {
        let mut out = Outbox::default();
        while let Some(at) = leaver.wake_at() {
            leaver.wake(at, &mut out);
        }
        out
    };
    let new = |farewell| Leaver::new(Time::default(), &credentials, farewell, queriers.into());
    let later = Farewell { serial: 3, ..FAREWELL };
    let (old, sent) = (run(&mut new(FAREWELL)), run(&mut new(later)));
    assert_eq!(Vec::from_iter(sent.iter().map(|it| it.to.port())), [8, 9, 7, 8]);

    for it in sent.iter().chain(old.iter()) {
        world.querier.receive(world.now, address(1), it.bytes, &mut Outbox::default());
    }
    let (farewells, mut replies) = (world.querier.take_farewells(), Outbox::default());
    assert_eq!(Vec::from_iter(farewells.iter()), [(AgentId(1), later)]);
    farewells.acknowledge(&world.querier.topology(), |_, _| false, &mut replies);
    assert!(replies.is_empty());
    farewells.acknowledge(&world.querier.topology(), |_, _| true, &mut replies);
    let is_saved_by = |farewell, datagrams: &Outbox| {
        let mut leaver = new(farewell);
        for it in datagrams.iter() {
            leaver.receive(world.now, queriers[0], it.bytes, &mut Outbox::default());
        }
        leaver.is_saved() && leaver.wake_at().is_none()
    };
    assert!(is_saved_by(later, &replies));
    assert!(!is_saved_by(FAREWELL, &replies) && !is_saved_by(later, &sent));
}
