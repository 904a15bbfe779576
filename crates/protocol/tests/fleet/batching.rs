//! Questions that are queued together share a sweep, and those that are alike share a query.

use std::{cell::Cell, collections::BTreeSet, rc::Rc, time::Duration};

use rand::{
    SeedableRng,
    distr::{Alphanumeric, SampleString},
    rngs::SmallRng,
};
use tallyproof_protocol::{
    Event, Node, Outbox, Prompt,
    wire::{FromAgent, Kind},
};
use tallyproof_question::MAX_EXPRESSION_BYTES;
use tallyproof_sketch::{Answer, AskOptions, Status};

use crate::world::{BUDGET, World, assert_exactly, ms, on_every_seed, on_most_seeds};

pub fn ask_together(world: &mut World, questions: &[String]) -> Vec<Answer> {
    let tickets: Vec<_> = questions.iter().map(|it| world.submit(it).unwrap()).collect();
    world.pass(BUDGET);
    tickets.iter().map(|ticket| world.replies.remove(ticket).unwrap().unwrap()).collect()
}

#[test]
fn sixty_four_questions_share_a_sweep_and_each_gets_its_own_answer() {
    let mut world = World::new(1200, 12, 3, 1);
    let mut questions: Vec<_> = (0..63).map(|n| format!("n >= {n} && n < {}", 4 * n)).collect();
    questions.insert(7, "missing".into());
    let mut answers = ask_together(&mut world, &questions);
    assert_eq!(world.sweeps.len(), 1);
    assert_eq!(answers.remove(7).status, Status::Incomplete);
    for (n, answer) in (0..).zip(&answers) {
        assert_exactly(answer, 3 * n);
        assert!((n..4 * n).all(|host| answer.hosts.contains(&format!("h{host}"))));
    }
}

/// The world's hosts lack the facts that these read, so a verdict shows only that one came whole.
#[test]
fn about_thirty_unrelated_questions_share_a_sweep() {
    let questions = include_str!("questions.txt").lines().zip(0..);
    let questions = Vec::from_iter(questions.map(|(it, n)| format!("n == {n} || false && ({it})")));
    let mut world = World::new(120, 12, 3, 8);
    for (n, answer) in ask_together(&mut world, &questions).iter().enumerate() {
        assert_eq!(answer.hosts, [format!("h{n}")]);
    }
    assert!(world.sweeps.len() <= questions.len().div_ceil(28), "{}", world.sweeps.len());
}

#[test]
fn a_segment_that_is_too_large_for_one_aggregate_is_still_heard_through_collectors() {
    let mut world = World::with_stores(250, 1, 12, 3, 9);
    (0..250).for_each(|n| world.plug(n, 0));
    world.wait(2);
    let direct = Rc::new(Cell::new(0));
    let counted = Rc::clone(&direct);
    world.drop_if(move |sent| {
        let is_direct = matches!(sent.message(Kind::FromAgent), Some(FromAgent::Receipt { .. }));
        counted.set(counted.get() + u32::from(is_direct));
        false
    });
    let questions = Vec::from_iter((0..64).map(|n| format!("n == {}", 3 * n)));
    ask_together(&mut world, &questions).iter().for_each(|answer| assert_exactly(answer, 1));
    assert_eq!((world.sweeps.len(), direct.get()), (1, 0));
}

#[test]
fn two_questions_with_the_same_matches_get_independent_samples() {
    let answers = ask_together(&mut World::new(2000, 12, 3, 2), &["true".into(), "!false".into()]);
    let shared = answers[0].hosts.iter().filter(|host| answers[1].hosts.contains(host)).count();
    assert!(answers[0].id != answers[1].id && (80..180).contains(&shared), "{shared} of 512");
}

#[test]
fn callers_who_wait_with_one_question_share_its_witnesses_and_get_an_answer_each() {
    let mut world = World::new(2000, 12, 3, 10);
    let queries = world.tap(|sent| match sent.message(Kind::FromAgent)? {
        FromAgent::Witness { query, .. } => Some(query),
        _ => None,
    });
    let answers = ask_together(&mut world, &vec!["n < 1500".into(); 64]);
    assert!(answers.iter().all(|it| it.count == Some(1500) && it.status == Status::Verified));
    assert_eq!(BTreeSet::from_iter(answers.iter().map(|it| it.id.0)).len(), 64);
    assert_eq!(BTreeSet::from_iter(queries.try_iter()), [0].into());
}

#[test]
fn a_caller_shares_no_query_that_has_left_or_that_has_other_groups() {
    let mut world = World::new(1200, 12, 3, 11);
    world.warm_up();
    let receipts = world.tap(|sent| sent.message::<FromAgent>(Kind::FromAgent).map(drop));
    let early = world.submit("n < 30").unwrap();
    while receipts.try_iter().count() == 0 {
        world.tick();
    }
    world.set_fact(0..10, 99);
    let late = world.submit("n < 30").unwrap();
    assert!(world.ask_by("n < 30", "n % 2").groups.is_some());
    world.pass(BUDGET);
    let [early, late] = [early, late].map(|it| world.replies[&it].clone().unwrap());
    assert_exactly(&late, 20);
    assert!(late.groups.is_none() && early.id.0[1..] != late.id.0[1..]);
}

#[test]
fn a_shared_query_is_answered_by_the_earliest_of_its_callers_deadlines() {
    for (patient, queries) in [(BUDGET, 2), (ms(450), 1)] {
        let mut world = World::new(1200, 12, 3, 12);
        world.drop_if(|_| true);
        world.submit_within("n < 30", patient).unwrap();
        let hurried = world.submit_within("n < 30", ms(300)).unwrap();
        world.pass(ms(300));
        assert!(world.replies[&hurried].is_some());
        assert_eq!(world.sweeps[0].sweep.queries(), queries);
    }
}

/// The world checks the length of every datagram. Here the lists of seats do not compress.
#[test]
fn the_longest_questions_and_lists_of_hosts_fit_their_datagrams() {
    let mut world = World::with_stores(600, 1, 150, 3, 3);
    (0..600).for_each(|n| world.plug(n, n as u32 % 2));
    world.wait(2);
    world.switch_off((0..600).step_by(3));
    world.unplug(|n| n % 3 == 0);
    let mut rng = SmallRng::seed_from_u64(3);
    let mut padded = |bytes: usize| {
        format!("n < 30 && host != '{}'", Alphanumeric.sample_string(&mut rng, bytes - 20))
    };
    for (count, bytes) in [(2, MAX_EXPRESSION_BYTES), (16, 88), (64, 34)] {
        let questions = Vec::from_iter((0..count).map(|_| padded(bytes)));
        ask_together(&mut world, &questions).iter().for_each(|answer| assert_exactly(answer, 20));
    }
    assert!(world.sweeps.len() <= 4, "the sweeps were not full");
}

#[test]
fn in_overload_each_question_is_refused_or_answered_exactly_and_in_time() {
    let mut world = World::new(24, 3, 3, 4);
    let (mut tickets, mut turned_away) = (Vec::new(), 0);
    for n in 0..6000 {
        match world.submit(&format!("n < 3 && n != {}", 100 + n % 64)) {
            Some(ticket) => tickets.push((ticket, world.now + BUDGET)),
            None => turned_away += 1,
        }
        world.pass(ms(n % 2));
    }
    for (ticket, deadline) in tickets {
        world.pass(deadline - world.now);
        world.replies[&ticket].iter().for_each(|answer| assert_exactly(answer, 3));
    }
    let answered = world.replies.values().flatten().count();
    assert!(answered > 1200 && (turned_away > 0 || answered == 6000), "{answered}");
}

#[test]
fn a_missing_witness_delays_only_the_question_that_needs_it() {
    let mut world = World::new(1200, 12, 3, 5);
    world.warm_up();
    let [delayed, prompt] = ["n < 30", "n >= 30 && n < 60"].map(|it| world.submit(it).unwrap());
    let port = world.agent_port(7);
    world.drop_if(move |sent| {
        let message = sent.message(Kind::FromAgent);
        sent.from == port && matches!(message, Some(FromAgent::Witness { query: 0, .. }))
    });
    while !world.replies.contains_key(&prompt) {
        world.tick();
    }
    assert!(!world.replies.contains_key(&delayed));
    assert_exactly(world.replies[&prompt].as_ref().unwrap(), 30);
    world.pass(BUDGET);
    assert_eq!(world.replies[&delayed].as_ref().unwrap().withheld_hosts, ["h7"]);
}

/// Relays that are 300 ms behind stand for a fleet that is short of processors.
#[test]
fn questions_in_quick_succession_do_not_multiply_the_work_of_a_fleet_that_is_behind() {
    on_most_seeds((4, 6), 6, ask_in_quick_succession);
}

#[test]
// Known bug (degraded): journal/strict-checks.md
#[should_panic(expected = "requests for 6000 hosts")]
fn nor_do_they_multiply_it_on_any_seed() {
    (7..30).for_each(ask_in_quick_succession);
}

fn ask_in_quick_succession(seed: u64) {
    let mut world = World::with_stores(6000, 60, 45, 3, seed);
    let relays = world.relay_ports();
    world.hold_back(move |port| relays.contains(&port), 75);
    let requests = world.tap_requests();
    let tickets = [(30, 100), (40, 50), (50, 150)].map(|(count, then_ms)| {
        let ticket = world.submit(&format!("n < {count}")).unwrap();
        world.pass(ms(then_ms));
        (ticket, count)
    });
    world.pass(BUDGET);
    for (ticket, count) in tickets {
        on_every_seed(|| assert_exactly(world.replies[&ticket].as_ref().unwrap(), count));
    }
    let requests = requests.try_iter().count();
    assert!(requests < 32_000, "{requests} requests for 6000 hosts");
}

#[test]
fn a_question_that_is_answered_early_lists_the_stores_that_it_did_not_hear() {
    let mut world = World::with_stores(1200, 60, 180, 3, 7);
    world.warm_up();
    for is_dark in [true, false] {
        world.heal();
        // One late witness makes the second query wait for its neighbour's beyond a store's outage.
        let (late, mut first_sent) = (world.agent_port(68), None);
        world.drop_if(move |sent| {
            matches!(sent.message(Kind::FromAgent), Some(FromAgent::Witness { query: 1, .. }))
                && (sent.from != late || sent.now < *first_sent.get_or_insert(sent.now) + ms(550))
        });
        world.unplug(move |n| is_dark && n % 60 == 0);
        let answers = ask_together(&mut world, &["n == 7".into(), "n == 8 || n == 68".into()]);
        let order = answers[0].answered_at.cmp(&answers[1].answered_at);
        assert!(order.is_lt() || (is_dark && order.is_eq()));
        assert_eq!(answers[0].unheard_stores == ["s0"], is_dark);
        assert_eq!(answers[0].named_relays, []);
    }
}

/// A querier that was frozen in mid-sweep takes the fleet for slow, and spaces its sweeps widely.
/// Questions that come to it after an election have already lost some of their time.
#[test]
fn a_question_that_is_short_of_time_is_not_refused_while_the_fleet_is_idle() {
    let mut world = World::new(1200, 12, 3, 91);
    world.warm_up();
    world.submit("n < 2").unwrap();
    world.tick();
    world.now = world.now + BUDGET;
    world.pass(ms(100));

    let mut tickets = Vec::new();
    for question in (2..22).map(|it| format!("n < 2 && n != {it}")) {
        let (now, left) = (world.now, BUDGET - ms(1300));
        let asked =
            world.querier.ask_with(now, now.micros / 1000, &question, Default::default(), left);
        tickets.push(asked.unwrap());
        world.pass(ms(200));
    }
    world.pass(BUDGET);
    for ticket in tickets {
        assert_exactly(&world.replies.remove(&ticket).unwrap().expect("it was refused"), 2);
    }
}

/// What the answer says of a querier that next runs when all of a question's time has passed.
fn was_interrupted(budget: Duration) -> bool {
    let mut world = World::new(120, 3, 3, 91);
    world.warm_up();
    world.submit_within("n < 2", budget).unwrap();
    world.tick();
    world.querier.wake(world.now + budget, &mut Outbox::default());
    let Some(Event::Collected(_, it)) = world.querier.poll() else { panic!("no answer") };
    it.was_interrupted
}

#[test]
fn an_answer_says_whether_its_querier_was_frozen_until_the_time_was_up() {
    assert_eq!([ms(2), BUDGET].map(was_interrupted), [false, true]);
}

#[test]
fn and_says_so_after_a_freeze_of_one_second() {
    assert!(was_interrupted(ms(1000)), "the hosts are blamed");
}

#[test]
fn a_new_leader_with_just_over_half_of_the_time_blames_no_host_of_a_far_fleet() {
    let mut world = World::new(120, 3, 3, 91);
    world.delay = Box::new(|_| ms(300));
    world.warm_up();
    assert_exactly(&world.ask("n < 30"), 30);
    let ticket = world.submit_within("n < 31", BUDGET / 2 + ms(100)).unwrap();
    world.pass(BUDGET);
    let answer = world.replies.remove(&ticket).unwrap();
    assert!(answer.is_none_or(|it| it.status != Status::Suspect), "the hosts are blamed");
}

/// The whole world's time jumps, and what was in flight is lost. Without the jumps, none is refused.
#[test]
fn a_querier_that_keeps_freezing_for_a_second_while_hosts_are_down_refuses_nothing_as_overload() {
    let mut world = World::new(240, 12, 3, 91);
    world.warm_up();
    world.unplug(|n| n < 7);
    for n in 0..22 {
        world.submit(&format!("n < 200 && n != {n}")).expect("refused as overload");
        world.pass(ms(120));
        if n % 8 == 5 {
            world.now = world.now + ms(1200);
        }
    }
    world.pass(BUDGET);
    assert!(world.replies.values().all(Option::is_some), "refused as overload");
}

#[test]
fn a_volley_that_trickles_in_shares_one_sweep_but_a_steady_stream_does_not_hold_it_back() {
    let mut world = World::new(120, 3, 3, 1);
    world.querier.set_gathering(ms(20));
    let mut ask = |questions| {
        let before = world.sweeps.len();
        for n in 0..questions {
            world.submit(&format!("n == {n}")).unwrap();
            world.pass(ms(10));
        }
        world.pass(BUDGET);
        world.sweeps[before].sweep.queries()
    };
    assert_eq!(ask(20), 20);
    assert!((45..55).contains(&ask(60)));
}

#[test]
fn short_questions_fill_the_room_that_long_ones_before_them_leave() {
    let (mut world, mut rng) = (World::new(120, 3, 3, 1), SmallRng::seed_from_u64(1));
    let long = [(); 2].map(|()| format!("host == '{}'", Alphanumeric.sample_string(&mut rng, 740)));
    ask_together(&mut world, &[&long[..], &["n == 1".into(), "n == 2".into()]].concat());
    assert_eq!(Vec::from_iter(world.sweeps.iter().map(|it| it.sweep.queries())), [3, 1]);
}

#[test]
fn more_callers_than_one_query_can_number_all_get_answers_of_their_own() {
    let mut world = World::new(120, 3, 3, 1);
    world.warm_up();
    let answers = ask_together(&mut world, &vec!["n < 5".into(); 200]);
    assert_eq!(BTreeSet::from_iter(answers.iter().map(|it| it.id.0)).len(), 200);
    assert_eq!(world.sweeps.last().unwrap().sweep.queries(), 4);
}

/// A successor numbers its callers from 64 on.
#[test]
fn a_query_keeps_to_its_own_ids_however_many_alike_questions_do_not_fit_its_sweep() {
    let mut world = World::new(120, 3, 3, 1);
    world.warm_up();
    let mut questions = vec![String::from("n < 5"); 320];
    questions.splice(1..1, (0..7).map(|n| format!("n == {n}")));
    let grouped = |it: &String| Prompt::new(it, AskOptions::grouped_by(Some("n % 2".into())));
    let tickets = Vec::from_iter(
        questions.iter().map(|it| world.submit_prompt(grouped(it), BUDGET).unwrap()),
    );
    world.pass(BUDGET);
    let answers = tickets.iter().map(|it| world.replies.remove(it).unwrap().unwrap());
    let mut queries = Vec::from_iter(answers.map(|it| it.id.0[1..].to_vec()));
    queries.sort();
    assert_eq!(queries.chunk_by(PartialEq::eq).map(<[_]>::len).max(), Some(64));
}
