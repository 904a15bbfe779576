//! Trouble must not multiply the work: a fleet that falls behind is sent less, and recovers.

use std::{cell::Cell, collections::BTreeSet, rc::Rc, time::Duration};

use rayon::prelude::*;
use tallyproof_protocol::{
    Outbox, Reach, Time,
    wire::{Down, FromAgent, Kind, Order, Request, ToAgent, Work},
};
use tallyproof_sketch::{Answer, Status};

use crate::world::{BUDGET, World, assert_exactly, ms, on_every_seed, on_most_seeds, port};

/// Has one agent in `one_in` share a processor, which takes this long over each copy of a request
/// and drops none. Returns when it will next be free.
pub fn share_a_processor(world: &mut World, one_in: usize, micros: u64) -> Rc<Cell<Time>> {
    let free_at = Rc::new(Cell::new(world.now));
    let (shared, first) = (free_at.clone(), world.agent_port(0));
    world.queue = Box::new(move |sent| {
        if sent.request().is_none() || !(sent.to() - first).is_multiple_of(one_in) {
            return Some(Duration::ZERO);
        }
        shared.set(shared.get().max(sent.now) + Duration::from_micros(micros));
        Some(ms((shared.get() - sent.now).as_millis() as u64))
    });
    free_at
}

/// Asks different questions this far apart. Each gets a letter: `v` for verified with the right
/// count, `r` for refused, and `x` for anything else.
pub fn ask_steadily(world: &mut World, questions: usize, every_ms: u64) -> String {
    let mut ask = |n| {
        world.pass(ms(every_ms));
        world.submit(&format!("n < 20 && n != -{}", n + 1))
    };
    let tickets = Vec::from_iter((0..questions).map(&mut ask));
    world.pass(BUDGET);
    let letter = |ticket: Option<_>| match ticket.and_then(|it| world.replies.remove(&it)?) {
        None => 'r',
        Some(it) if (it.status, it.count) == (Status::Verified, Some(20)) => 'v',
        Some(it) => {
            let is_right = it.count <= Some(20) && it.count.unwrap_or(0) + it.unheard_count >= 20;
            on_every_seed(|| assert!(is_right || it.status != Status::Verified, "{it:?}"));
            'x'
        }
    };
    tickets.into_iter().map(letter).collect()
}

/// A sweep takes the processor about a third of a second.
#[test]
fn a_fleet_that_stalls_for_two_seconds_recovers_under_the_same_load() {
    let mut world = World::with_stores(6000, 64, 40, 3, 1);
    let free_at = share_a_processor(&mut world, 1, 16);
    assert_eq!(ask_steadily(&mut world, 6, 500), "vvvvvv");
    free_at.set(world.now + ms(2500));
    let letters = ask_steadily(&mut world, 30, 500);
    assert!(letters.ends_with(&"v".repeat(14)), "{letters}");
}

/// It has two stores of 32, which is too few to move the pace, and is busy a third of the time. To be
/// asked host by host would be more than it could ever catch up with.
#[test]
fn one_machine_that_stalls_recovers_while_the_rest_of_the_fleet_keeps_up() {
    let mut world = World::with_stores(3000, 32, 40, 3, 11);
    (0..3000).for_each(|n| world.plug(n, (n % 32) as u32));
    world.wait(3);
    let free_at = share_a_processor(&mut world, 16, 2000);
    assert_eq!(ask_steadily(&mut world, 10, 500), "vvvvvvvvvv");
    free_at.set(world.now + ms(2500));
    let letters = ask_steadily(&mut world, 40, 500);
    assert!(letters.ends_with("vvvvvvvvvv"), "the machine is still behind: {letters}");
}

/// The relays have forgotten the sweeps that it then answers.
#[test]
fn one_machine_that_stalls_for_longer_than_a_sweep_is_remembered_recovers_too() {
    let mut world = World::with_stores(1500, 16, 24, 3, 12);
    (0..1500).for_each(|n| world.plug(n, (n % 16) as u32));
    world.wait(3);
    let free_at = share_a_processor(&mut world, 8, 1500);
    assert_eq!(ask_steadily(&mut world, 4, 500), "vvvv");
    free_at.set(world.now + ms(8000));
    let letters = ask_steadily(&mut world, 48, 500);
    assert!(letters.ends_with("vvvvvvvvvv"), "{letters}");
}

/// Each sweep then lacks the same hosts and is just as late, as if they were hidden. But they are
/// queued, so to stop shedding would only give `suspect` answers.
#[test]
fn one_machine_that_stalls_in_a_late_fleet_is_not_taken_for_hiding() {
    let mut world = World::with_stores(1500, 30, 24, 3, 20);
    (0..1500).for_each(|n| world.plug(n, (n % 30) as u32));
    world.querier.set_term(11);
    world.wait(3);
    world.warm_up();
    world.slow_down(0..30, 600);
    share_a_processor(&mut world, 5, 1000).set(world.now + ms(10_000));
    let letters = ask_steadily(&mut world, 60, 400);
    assert!(letters.matches('x').count() < 20, "{letters}");
    let later = ask_steadily(&mut world, 15, 1000);
    assert!(later.contains('v'), "it does nothing but refuse: {later}");
}

/// Its replies come well within a sweep's time. The first few sweeps may be spent learning that.
#[test]
fn a_store_whose_link_grows_much_longer_is_still_heard() {
    let mut world = World::new(1200, 24, 3, 103);
    (0..1200).for_each(|n| world.plug(n, (n % 12) as u32));
    world.wait(3);
    world.warm_up();
    world.slow_down(0..1, 1300);
    let letters = ask_steadily(&mut world, 36, 400);
    assert!(!letters[12..].contains('x'), "the store was given up: {letters}");
}

#[test]
fn a_store_that_is_only_slow_is_given_no_more_collectors_and_few_more_requests() {
    let mut world = World::new(1200, 12, 3, 2);
    (0..1200).for_each(|n| world.plug(n, (n % 12) as u32));
    world.wait(3);
    world.warm_up();
    let first = world.agent_port(0);
    world.queue = Box::new(move |sent| {
        Some(ms(if sent.from < first && sent.to() >= first { 600 } else { 0 }))
    });
    let asked = world.tap(|sent| {
        let request = sent.request().filter(|it| !matches!(it, Request::Witness(_)))?;
        Some((sent.to(), matches!(request, Request::Collect { .. })))
    });
    // The first time, the relays cannot tell it from a store in which most hosts have died.
    for most in [3000, 1000] {
        let answer = world.ask("n < 20");
        assert_eq!((answer.status, answer.count), (Status::Verified, Some(20)));
        let asked = Vec::from_iter(asked.try_iter());
        let collectors = BTreeSet::from_iter(asked.iter().filter(|it| it.1)).len();
        assert!(collectors <= 2 * 12 && asked.len() < most, "{collectors}, in {}", asked.len());
    }
}

/// The relays cannot tell it from a store in which most hosts have died, but the querier sees them all.
#[test]
fn a_store_that_stalls_for_a_second_is_not_asked_host_by_host() {
    let mut world = World::new(1200, 12, 3, 2);
    (0..1200).for_each(|n| world.plug(n, (n % 12) as u32));
    world.wait(3);
    world.warm_up();
    world.slow_down(0..12, 1200);
    let asked = world.tap(|sent| sent.request().filter(|it| matches!(it, Request::Receipt)));
    world.ask("n < 20");
    let asked = asked.try_iter().count();
    assert!(asked < 1200, "{asked} requests for 1200 hosts");
}

#[test]
fn a_host_that_runs_alone_in_a_store_that_has_just_died_is_still_found() {
    for seed in 0..4 {
        let mut world = World::with_stores(750, 3, 12, 3, seed);
        (0..750).for_each(|n| world.plug(n, (n % 3) as u32));
        world.wait(3);
        world.time("n == 300", 1);
        world.unplug(|n| n % 3 == 0 && n != 300);
        assert_eq!(world.ask("n == 300").count, Some(1));
    }
}

#[test]
fn a_busy_fleet_that_falls_silent_is_still_sought_but_with_few_requests() {
    let mut world = World::with_stores(1000, 500, 40, 3, 3);
    world.time("n < 20", 20);
    world.unplug(|_| true);
    (0..64).for_each(|n| _ = world.submit(&format!("n == {n}")));
    world.pass(ms(400));
    let first = world.agent_port(0);
    let sought = world.tap(move |sent| sent.request().map(|_| (sent.to() - first) % 500));
    world.pass(BUDGET);
    let sought = Vec::from_iter(sought.try_iter());
    let (requests, stores) = (sought.len(), BTreeSet::from_iter(sought).len());
    assert!(requests < 7000 && stores >= 20, "{requests} more requests, to {stores} stores");
}

/// The replies queue for several times as long as a relay would otherwise wait for them.
#[test]
fn relays_do_not_swamp_a_large_store_on_a_narrow_link_with_requests_for_witnesses() {
    let mut world = World::with_stores(2000, 2, 12, 3, 9);
    (0..2000).for_each(|n| world.plug(n, (n % 8) as u32));
    world.wait(3);
    world.time("n < 0", 0);
    world.narrow(0, 256);
    let first = world.agent_port(0);
    let asked = world.tap(move |sent| {
        let is_witness = matches!(sent.request(), Some(Request::Witness(_)));
        (is_witness && (sent.to() - first).is_multiple_of(2))
            .then(|| (sent.sweeps.len(), sent.to()))
    });
    // The relays need three sweeps to find the link's rate.
    let letters = ask_steadily(&mut world, 13, 1200);
    let asked = Vec::from_iter(asked.try_iter());
    let each = asked.len() as f64 / BTreeSet::from_iter(&asked).len() as f64;
    assert!(
        each < 4.0 && letters.ends_with("vvvvvvvvvv"),
        "{each} requests for each witness: {letters}"
    );
}

#[test]
fn a_silent_store_gets_several_tries_over_every_route_however_busy_the_querier_is() {
    answers_over_one_lossy_route(0).iter().for_each(|it| assert_exactly(it, 1));
}

#[test]
fn it_gets_them_while_many_other_stores_are_silent_too() {
    let answers = answers_over_one_lossy_route(6);
    assert!(answers.iter().all(|it| it.count == Some(1)), "the store was not heard");
}

/// Nothing warns the querier that `s0` has lost its other routes, and they all pass pings.
#[test]
// Known bug (degraded): journal/bugs/72-stores-with-an-honest-route.md
#[should_panic(expected = "the store was given up")]
fn a_store_that_has_just_been_left_one_route_outlasts_a_long_burst_of_losses() {
    assert_eq!(count_over_one_route_that_is_out_for(2400), Some(1), "the store was given up");
}

#[test]
fn it_outlasts_a_short_one() {
    assert_eq!(count_over_one_route_that_is_out_for(600), Some(1));
}

#[test]
fn a_store_that_one_burst_has_cost_an_answer_outlasts_the_next() {
    let mut world = World::with_stores(3000, 30, 120, 3, 4);
    world.loss = 0.0;
    world.warm_up();
    let honest = world.primary_routes()[&0].clone();
    let counts = [6000, 0, 2000].map(|millis| {
        let (honest, ends_at) = (honest.clone(), world.now + ms(millis));
        world.heal();
        filter_orders_for_s0(&mut world, move |now, it| it.route == honest && ends_at <= now);
        world.ask("n == 30").count
    });
    assert_eq!(counts, [Some(0), Some(1), Some(1)]);
}

fn count_over_one_route_that_is_out_for(millis: u64) -> Option<u64> {
    let mut world = World::with_stores(3000, 30, 120, 3, 4);
    world.loss = 0.0;
    world.warm_up();
    let (honest, ends_at) = (world.primary_routes()[&0].clone(), world.now + ms(millis));
    filter_orders_for_s0(&mut world, move |now, it| it.route == honest && ends_at <= now);
    world.ask("n == 30").count
}

fn filter_orders_for_s0(world: &mut World, mut passes: impl FnMut(Time, &Order) -> bool + 'static) {
    world.meddle(move |sent, out| match sent.message(Kind::FromQuerier) {
        Some(Down::Orders { sweep, orders }) => {
            let mut orders = orders.into_owned();
            orders.retain(|it| it.task.part.store.index() != 0 || passes(sent.now, it));
            sent.rewrite(&Down::Orders { sweep, orders: orders.into() }, out);
        }
        _ => sent.pass(out),
    });
}

/// The one honest route to `s0` loses three orders, and this many other stores are dark. Every other
/// flow lacks a host, so each must wait its turn.
fn answers_over_one_lossy_route(dark: usize) -> Vec<Answer> {
    let mut world = World::with_stores(3000, 30, 120, 3, 4);
    world.loss = 0.0;
    world.warm_up();
    let (honest, mut lost) = (world.primary_routes()[&0].clone(), BTreeSet::new());
    filter_orders_for_s0(&mut world, move |now, it| {
        let is_lost = lost.len() < 3 && matches!(it.task.work, Work::Receipts { .. });
        it.route == honest && !(is_lost && lost.insert(now))
    });
    world.unplug(move |n| (1..30).contains(&n) || (1..=dark).contains(&(n % 30)));
    let tickets = Vec::from_iter((1..=64).map(|n| world.submit(&format!("n == {}", 30 * n))));
    world.pass(BUDGET);
    tickets.into_iter().map(|it| world.replies.remove(&it.unwrap()).unwrap().unwrap()).collect()
}

/// A different third of the stores is silent in each sweep, so sweeps are long and far apart.
#[test]
fn a_question_that_has_queued_still_has_time_for_its_whole_sweep() {
    let mut world = World::with_stores(3000, 60, 40, 3, 5);
    world.hold_back(|port| port == 0, 250);
    world.meddle(|sent, out| match sent.message(Kind::FromQuerier) {
        Some(Down::Orders { sweep, orders }) => {
            let (number, mut orders) = (sent.sweep(sweep).sweep.serial.number, orders.into_owned());
            orders.retain(|it| !(it.task.part.store.0 / 2 + number).is_multiple_of(3));
            sent.rewrite(&Down::Orders { sweep, orders: orders.into() }, out);
        }
        _ => sent.pass(out),
    });
    let mut answers = 0;
    for now_ms in 0..24_000 {
        if now_ms % 70 == 0 {
            world.submit(&format!("n == -{now_ms}"));
        }
        world.tick();
        if let Some(evidence) = world.evidence.take() {
            assert!(evidence.statement.complete, "an answer ran out of time after {now_ms} ms");
            answers += 1;
        }
    }
    assert!(answers >= 10);
}

/// Pings for this many seconds as the service does, and returns how many stores are then in reach.
fn reach_after(world: &mut World, seconds: u64, is_leader: bool) -> usize {
    for _ in 0..10 * seconds {
        let mut out = Outbox::default();
        world.querier.set_watching(world.now, world.now.micros / 1000, is_leader);
        world.querier.ping(&mut out);
        world.send(0, &mut out);
        world.pass(ms(100));
    }
    world.querier.stores_in_reach()
}

/// Otherwise it would be given the lead again, and would again give way.
#[test]
fn a_querier_that_heard_nobody_claims_no_reach_until_it_has_heard_somebody() {
    let mut world = World::new(120, 8, 3, 6);
    world.unplug(|_| true);
    assert_eq!(reach_after(&mut world, 4, true), 0);
    assert!((0..12).all(|_| reach_after(&mut world, 10, false) == 0), "it claims to reach stores");
    world.heal();
    assert_eq!(reach_after(&mut world, 60, false), 12);
    let sweeps = world.sweeps.len();
    reach_after(&mut world, 60, false);
    assert!(sweeps <= 6 && world.sweeps.len() == sweeps, "{sweeps}");
}

#[test]
fn hosts_that_are_all_switched_off_say_nothing_of_a_queriers_reach() {
    let mut world = World::new(120, 8, 3, 7);
    world.unplug(|_| true);
    world.switch_off(0..120);
    assert!((0..20).all(|_| reach_after(&mut world, 1, true) == 12), "it would give way");
}

/// Twenty questions a second are more than the processor can take.
#[test]
fn a_fleet_that_is_asked_too_much_answers_some_and_refuses_the_rest() {
    let mut world = World::with_stores(3000, 64, 40, 3, 8);
    world.warm_up();
    share_a_processor(&mut world, 1, 50);
    let letters = ask_steadily(&mut world, 300, 50);
    assert!(letters[150..].matches('v').count() >= 15, "{letters}");
    assert!(letters.contains('r') || !letters.contains('x'), "it shed nothing: {letters}");
    assert_eq!(ask_steadily(&mut world, 4, 1500), "vvvv");
}

/// Each query's witnesses cost more than the receipts, so a sweep's first replies come in good time.
#[test]
fn questions_that_an_overloaded_fleet_cannot_finish_are_refused_and_never_suspect() {
    overload_with_requests_that_cost(250, 13);
}

#[test]
fn a_fleet_that_is_three_times_slower_still_often_refuses_what_it_cannot_finish() {
    // Which seeds fail is chance, so not even the first must pass.
    let passes = |&seed: &u64| is_good(&ask_too_much(700, seed).1);
    assert_eq!((13..25).filter(passes).take(4).count(), 4);
}

/// On about one seed in four, the first few sweeps leave it over ten seconds behind, before any
/// reply can show that.
#[test]
// Known bug (degraded): journal/bugs/01-collapse.md
#[should_panic(expected = "too few were answered, or some badly")]
fn so_are_those_of_a_fleet_that_is_three_times_slower_still() {
    (13..40).for_each(|seed| overload_with_requests_that_cost(700, seed));
}

/// The term changes the sweeps' IDs, and so which stores are last in the queue.
#[test]
fn questions_whose_sweep_queues_behind_the_ones_that_were_too_much_are_not_suspect() {
    for (hosts, micros, seed, term) in
        [(1500, 250, 13, Some(0)), (1500, 250, 13, Some(5)), (600, 600, 5, None)]
    {
        assert_none_is_suspect(on_thirty_lans(hosts, seed, term), micros);
    }
}

#[test]
fn questions_that_queue_behind_a_deep_overload_are_seldom_suspect() {
    on_most_seeds((3, 8), 2, |seed| assert_none_is_suspect(on_thirty_lans(1500, seed, None), 350));
}

#[test]
fn they_are_suspect_on_no_seed() {
    (3..30)
        .into_par_iter()
        .for_each(|seed| assert_none_is_suspect(on_thirty_lans(1500, seed, None), 350));
}

fn assert_none_is_suspect(mut world: World, micros: u64) {
    share_a_processor(&mut world, 1, micros);
    let letters = ask_steadily(&mut world, 110, 60);
    assert!(!letters.contains('x'), "{} hosts, {micros} µs: {letters}", world.agents.len());
}

/// It has three stores of thirty, which is too few to slow the sweeps.
#[test]
fn nor_are_those_that_are_too_many_for_one_machine() {
    let mut world = on_thirty_lans(1500, 9, None);
    share_a_processor(&mut world, 10, 2500);
    assert_eq!(ask_steadily(&mut world, 3, 1000), "vvv");
    let letters = ask_steadily(&mut world, 60, 60);
    assert!(!letters.contains('x'), "the load made them suspect: {letters}");
}

fn on_thirty_lans(hosts: usize, seed: u64, term: Option<u64>) -> World {
    let mut world = World::with_stores(hosts, 30, 24, 3, seed);
    term.into_iter().for_each(|it| world.querier.set_term(it));
    (0..hosts).for_each(|n| world.plug(n, (n % 30) as u32));
    world.wait(3);
    world.warm_up();
    world
}

fn ask_too_much(micros: u64, seed: u64) -> (World, String) {
    let mut world = on_thirty_lans(1500, seed, None);
    share_a_processor(&mut world, 1, micros);
    let letters = ask_steadily(&mut world, 300, 60);
    (world, letters)
}

fn is_good(letters: &str) -> bool {
    !letters.contains('x') && letters[150..].matches('v').count() >= 8
}

fn overload_with_requests_that_cost(micros: u64, seed: u64) {
    let (mut world, letters) = ask_too_much(micros, seed);
    assert!(is_good(&letters), "too few were answered, or some badly: {letters}");
    assert_eq!(ask_steadily(&mut world, 4, 2000), "vvvv");
}

/// Or relays that slowed every store could hide what they liked, and never be flagged.
#[test]
fn a_question_that_has_a_late_fleet_to_itself_is_not_refused() {
    let mut world = World::new(600, 12, 3, 14);
    world.warm_up();
    world.slow_down(0..12, 900);
    world.unplug(|n| n % 12 < 3);
    (0..3).for_each(|_| assert_eq!(world.ask("n < 20").status, Status::Suspect));
    assert_eq!(ask_steadily(&mut world, 3, 0), "xxx", "nor are those that follow it together");
}

#[test]
fn witnesses_that_a_stall_holds_up_are_waited_for_while_the_question_has_time() {
    let mut world = World::new(240, 12, 3, 15);
    world.warm_up();
    let back_at = world.now + ms(2200);
    world.drop_if(move |sent| {
        sent.now < back_at && matches!(sent.request(), Some(Request::Witness(_)))
    });
    let answer = world.ask("n < 14");
    assert_eq!((answer.status, answer.count), (Status::Verified, Some(14)));
}

#[test]
fn a_store_of_thousands_does_not_say_hello_all_at_once() {
    let mut world = World::with_stores(1500, 1, 3, 3, 16);
    world.loss = 0.0;
    world.watch();
    world.wait(3);
    let hellos = world.tap(|sent| {
        let is_hello = matches!(sent.message(Kind::FromAgent)?, FromAgent::Hello { .. });
        is_hello.then_some(sent.datagram.copies)
    });
    let each_second = [(); 50].map(|()| {
        world.wait(1);
        hellos.try_iter().map(usize::from).sum::<usize>()
    });
    assert!(each_second.iter().all(|&it| it < 500) && each_second != [0; 50], "{each_second:?}");
}

/// The leader waits this long before it takes a host's silence to show that it has no clone.
#[test]
fn hosts_of_a_crowded_store_reach_a_relay_within_the_time_that_is_allowed_for_it() {
    let mut world = World::with_stores(1500, 1, 3, 3, 17);
    world.agents = Vec::from_iter((0..1500).map(|n| world.new_agent(n)));
    let welcomed = world.tap(|sent| {
        matches!(sent.message(Kind::ToAgent)?, ToAgent::Welcome { .. }).then(|| sent.to())
    });
    world.wait(2);
    let mut linked = BTreeSet::from_iter(welcomed.try_iter());
    assert!(linked.len() < 1500, "the time that a small store needs would do");
    world.pass(tallyproof_protocol::crowd_delay(1500));
    linked.extend(welcomed.try_iter());
    assert_eq!(linked.len(), 1500);
}

#[test]
fn a_new_leader_that_is_asked_a_gust_does_not_bury_a_fleet_that_was_overloaded() {
    on_most_seeds((3, 3), 10, |seed| {
        let mut world = on_thirty_lans(600, seed, None);
        let free_at = share_a_processor(&mut world, 1, 250);
        ask_steadily(&mut world, 60, 60);
        world.hand_over(9);
        let began = world.now.max(free_at.get());
        let letters = ask_steadily(&mut world, 64, 0);
        assert!(letters.contains('v') && !letters.contains('x'), "{letters}");
        assert!(free_at.get() - began < BUDGET, "busy for {:?}", free_at.get() - began);
    });
}

#[test]
fn a_new_leader_takes_little_more_of_a_gust_than_one_whose_fleet_was_behind() {
    let [last, new] = [false, true].map(|hands_over| {
        let mut world = World::new(240, 12, 3, 10);
        world.warm_up();
        world.slow_down(0..12, 400);
        world.time("n < 0", 0);
        if hands_over {
            world.hand_over(9);
        }
        (1..=2000).filter_map(|n| world.submit(&format!("n == -{n}"))).count()
    });
    assert!(new <= last * 3 / 2, "{new}, against {last}");
}

/// A fleet whose sweeps have to be spread out, and which has lately been given too much.
fn near_its_limit(seed: u64) -> World {
    let mut world = World::with_stores(3000, 60, 40, 3, seed);
    world.warm_up();
    overload_briefly(&mut world);
    share_a_processor(&mut world, 1, 20);
    world
}

/// The fleet stalls under load, until that has cost answers. It is then as fast as before.
pub fn overload_briefly(world: &mut World) {
    share_a_processor(world, 1, 200);
    ask_steadily(world, 20, 60);
    world.heal();
    world.replies.clear();
}

/// Asks twice a second, and pings as the service does. Returns each reach that the querier has gauged.
fn gauge_while_asking(world: &mut World, questions: usize) -> Vec<Reach> {
    let gauge = |n: usize| {
        if n.is_multiple_of(5) {
            world.submit(&format!("n % 30 == 0 && n != -{}", n / 5 + 1));
        }
        let mut out = Outbox::default();
        let reach = world.querier.gauge_reach(world.now, &mut out);
        world.send(0, &mut out);
        world.pass(ms(100));
        reach
    };
    (0..5 * questions).map(gauge).collect()
}

/// Loss in bursts does this to nearly every answer.
#[test]
fn a_few_late_witnesses_cost_no_answer_in_a_fleet_that_is_near_its_limit() {
    let mut world = near_its_limit(19);
    let first = world.agent_port(0);
    world.drop_if(move |sent| {
        matches!(sent.request(), Some(Request::Witness(_)))
            && (0..6).any(|n| sent.to() == first + 30 * n)
    });
    gauge_while_asking(&mut world, 16);
    let answers = Vec::from_iter(world.replies.values().map(|it| Some(it.as_ref()?.status)));
    assert!(answers.len() >= 8 && answers.iter().all(|&it| it == Some(Status::Verified)));
}

#[test]
fn a_busy_sweeper_that_has_lost_a_top_relay_says_so_to_the_other_queriers() {
    let mut world = near_its_limit(20);
    let sound = *gauge_while_asking(&mut world, 6).last().unwrap();
    let top = port(world.primary_routes()[&0][0]);
    world.drop_if(move |sent| sent.from == top);
    gauge_while_asking(&mut world, 6);
    assert!(gauge_while_asking(&mut world, 14).iter().all(|it| it.top_relays < sound.top_relays));
}

/// The sweeper's own link is slow, and loses the orders for six stores. Another querier would do well.
#[test]
fn a_sweeper_whose_own_slow_link_spoils_its_answers_says_that_most_pings_are_lost() {
    on_most_seeds((6, 6), 22, |seed| {
        let mut world = near_its_limit(seed);
        gauge_while_asking(&mut world, 4);
        let mut processor = std::mem::replace(&mut world.queue, Box::new(|_| None));
        world.queue =
            Box::new(move |sent| if sent.to() == 0 { Some(ms(900)) } else { processor(sent) });
        world.meddle(|sent, out| match sent.message(Kind::FromQuerier) {
            Some(Down::Orders { sweep, orders }) => {
                let mut orders = orders.into_owned();
                orders.retain(|it| it.task.part.store.index() >= 6);
                sent.rewrite(&Down::Orders { sweep, orders: orders.into() }, out);
            }
            _ => sent.pass(out),
        });
        gauge_while_asking(&mut world, 4);
        let gauged = gauge_while_asking(&mut world, 10);
        assert!(gauged.iter().all(|it| it.loss_percent > 50), "they stay suspect");
    });
}

/// A minute at ten a second, in which one machine stalls for a second three times.
#[test]
fn a_long_load_has_no_spell_of_suspect_and_leaves_no_sweep_behind() {
    let mut world = World::with_stores(600, 20, 24, 3, 21);
    (0..600).for_each(|n| world.plug(n, (n % 20) as u32));
    world.wait(3);
    world.warm_up();
    let free_at = share_a_processor(&mut world, 10, 200);
    for _ in 0..3 {
        free_at.set(world.now + ms(1000));
        assert_eq!(ask_steadily(&mut world, 160, 100), "v".repeat(160));
    }
    world.wait(3);
    assert!(world.querier.health().named_relays.is_empty());
    assert_eq!(world.querier.load().open_sweeps, 0);
}

/// The processor can sign for about a dozen queries a second, and nothing has shown that yet.
#[test]
fn a_gust_that_is_too_much_for_a_fleet_costs_only_the_questions_that_come_last() {
    let mut world = on_thirty_lans(1500, 1, None);
    share_a_processor(&mut world, 1, 100);
    let letters = ask_steadily(&mut world, 200, 0);
    assert!(letters.starts_with(&"v".repeat(30)) && !letters.contains('x'), "{letters}");
}
