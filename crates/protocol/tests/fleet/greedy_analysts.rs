//! Questions share sweeps and queries. One analyst must not spoil another's answer through that.

use std::time::Duration;

use rand::{
    SeedableRng,
    distr::{Alphanumeric, SampleString},
    rngs::SmallRng,
};
use tallyproof_protocol::{
    Scope, Ticket,
    wire::{FromAgent, Kind},
};
use tallyproof_sketch::Status;

use crate::{
    primary_attacks::{STORES, fleet},
    world::{BUDGET, World, assert_exactly, ms},
};

/// What the API's least timeout leaves for the fleet.
const HURRIED: Duration = Duration::from_millis(400);

#[test]
fn a_caller_in_a_hurry_does_not_cut_short_another_who_asks_the_same() {
    for budgets in [[HURRIED, BUDGET], [BUDGET, HURRIED]] {
        let mut world = fleet(1);
        world.warm_up();
        world.slow_down(0..1, 300);
        let tickets = budgets.map(|it| world.submit_within("n % 300 == 0", it).unwrap());
        world.pass(BUDGET);
        let patient = tickets[usize::from(budgets[1] == BUDGET)];
        assert_exactly(world.replies[&patient].as_ref().unwrap(), 10);
    }
}

/// Its sweep cannot wait for the others, so it starts at the very moment that it would be refused.
#[test]
fn a_caller_in_a_hurry_is_not_refused_because_other_sweeps_are_under_way() {
    let mut world = fleet(3);
    world.warm_up();
    // One light sweep would leave the fleet free.
    for question in ["n < 1", "n < 2"] {
        world.submit(question).unwrap();
        world.pass(ms(20));
    }
    let hurried = world.submit_within("n < 20", HURRIED).unwrap();
    world.pass(HURRIED);
    assert!(world.replies[&hurried].is_some(), "it was refused");
}

/// The store's receipts come one by one, as over a narrow link, and its last three hosts match.
#[test]
fn a_caller_in_a_hurry_does_not_make_its_sweep_give_up_on_a_store_that_is_making_progress() {
    let mut world = fleet(2);
    world.warm_up();
    let (first, began) = (world.agent_port(0), world.now);
    world.drop_if(move |sent| {
        matches!(sent.message(Kind::FromAgent), Some(FromAgent::Receipt { .. }))
            && (sent.from - first).is_multiple_of(STORES)
            && sent.now - began < ms(20) * ((sent.from - first) / STORES) as u32
    });
    world.submit_within("false", HURRIED).unwrap();
    assert_exactly(&world.ask("n % 30 == 0 && n > 2900"), 3);
}

/// One analyst asks 60 questions, which are ordinary, in a hurry, or each fill a sweep. Another asks
/// 180. For each kind, returns the number of sweeps, and how many of the 180 were admitted.
fn sweeps_and_admissions(delay: Duration) -> [(usize, usize); 3] {
    [(BUDGET, 0), (HURRIED, 0), (BUDGET, 760)].map(|(budget, bytes)| {
        let (mut world, mut rng) = (World::new(600, 12, 3, 3), SmallRng::seed_from_u64(3));
        world.delay = Box::new(move |_| delay);
        world.warm_up();
        let (before, mut modest) = (world.sweeps.len(), Vec::new());
        for n in 0..60 {
            let noise = Alphanumeric.sample_string(&mut rng, bytes);
            world.submit_within(&format!("host == '{noise}'"), budget);
            modest.extend((0..3).filter_map(|it| world.submit(&format!("n == {}", 3 * n + it))));
            world.pass(ms(150));
        }
        world.pass(BUDGET);
        modest.iter().for_each(|it| assert_exactly(world.replies[it].as_ref().unwrap(), 1));
        (world.sweeps.len() - before, modest.len())
    })
}

#[test]
fn an_analyst_gains_no_more_than_a_sweep_a_question_and_crowds_nobody_out_of_a_quick_fleet() {
    let all = sweeps_and_admissions(ms(0));
    assert!(all.iter().all(|&(sweeps, admitted)| sweeps <= 60 && admitted == 180), "{all:?}");
}

#[test]
fn long_or_hurried_questions_gain_few_sweeps_of_a_slow_fleet_and_shut_nobody_out() {
    let all @ [usual, hurried, long] = sweeps_and_admissions(ms(40));
    assert!(usual.0 < 45 && hurried.0.max(long.0) < usual.0 * 3 / 2, "{all:?}");
    assert!(usual.1 == 180 && hurried.1 == 180 && long.1 >= 20, "{all:?}");
}

/// Asks if the asker's share allows it, as the service does. `own` is all that it has asked.
fn submit_fairly(world: &mut World, own: &mut Vec<Ticket>, question: &str) {
    let held = own.iter().filter(|it| !world.replies.contains_key(it)).count();
    if world.querier.is_fair_share(world.now, held, &question.into()) {
        own.extend(world.submit(question));
    }
}

/// For 6 s one analyst asks all that it may of questions that each fill a sweep. `others` runs every
/// 150 ms.
fn beside_long_questions(mut others: impl FnMut(&mut World, usize)) -> World {
    let (mut world, mut rng) = (World::new(600, 12, 3, 3), SmallRng::seed_from_u64(3));
    world.delay = Box::new(|_| ms(40));
    world.warm_up();
    let mut greedy = Vec::new();
    for n in 0..40 {
        for _ in 0..5 {
            let noise = Alphanumeric.sample_string(&mut rng, 740);
            submit_fairly(&mut world, &mut greedy, &format!("host == '{noise}'"));
            world.pass(ms(30));
        }
        others(&mut world, n);
    }
    world.pass(BUDGET);
    world
}

#[test]
fn one_analysts_long_questions_leave_room_for_anothers_short_ones() {
    let mut modest = Vec::new();
    let world = beside_long_questions(|world, n| {
        (0..3).for_each(|it| submit_fairly(world, &mut modest, &format!("n == {}", 3 * n + it)));
    });
    let answered = modest.iter().filter(|it| world.replies[it].is_some()).count();
    assert!(answered >= 108, "{answered} of 120");
}

#[test]
fn a_group_of_monitors_is_answered_however_full_the_queue_is() {
    let mut checks = Vec::new();
    let world = beside_long_questions(|world, n| {
        if n % 10 != 9 {
            return;
        }
        let refused = (0..10_000).filter(|it| world.submit(&format!("n == -{it}")).is_none());
        assert_eq!(refused.take(600).count(), 600, "the queue has no bound");
        for question in (0..12).map(|it| format!("n == {it}")) {
            let question =
                ((&*question).into(), Scope::new(world.querier.topology(), &question).unwrap());
            checks.push(world.querier.ask_first(world.now, 0, question, BUDGET));
        }
    });
    checks.iter().for_each(|it| assert_exactly(world.replies[&it.unwrap()].as_ref().unwrap(), 1));
}

#[test]
fn a_thousand_other_questions_do_not_make_the_querier_forget_who_matched() {
    let mut world = World::new(360, 3, 3, 5);
    world.set_fact(0..12, 5000);
    assert_exactly(&world.ask("n == 5000"), 12);
    for first in (100..).step_by(64).take(16) {
        (first..first + 64).for_each(|n| _ = world.submit(&format!("n == 99 && n < {n}")).unwrap());
        world.pass(ms(1500));
    }
    world.unplug(|n| n < 6);
    let answer = world.ask("n == 5000");
    assert_eq!((answer.status, answer.count, answer.unheard_count), (Status::Suspect, Some(6), 6));
}
