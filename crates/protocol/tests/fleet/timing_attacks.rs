//! Relays and stolen agents that work on the timing by plans drawn at random: they poison what the querier
//! learns, hold back, trickle and feign overload. Links lose nothing, so every miss is the rules' fault.

use std::{collections::BTreeSet, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tallyproof_protocol::wire::{FromAgent, Kind};
use tallyproof_sketch::{Answer, Status};

use crate::{
    direct::open_quickly,
    overload::ask_steadily,
    world::{BUDGET, World, ms, on_most_seeds, port},
};

const HOSTS: usize = 900;
const STORES: usize = 60;

/// What hostile relays do to the replies of one store.
#[derive(Clone, Copy, Debug, Default)]
struct Treatment {
    delay_ms: u64,
    /// Each seat beyond this one is held that much longer than the last.
    trickle: (usize, u64),
    /// So many of the last seats are dropped.
    dropped: usize,
    witness_delay_ms: u64,
}

/// What they do to `s0`, and to so many of the next stores.
#[derive(Clone, Copy, Debug)]
struct Plan {
    own: Treatment,
    others: (usize, Treatment),
    /// Whether `h0` is hidden.
    hides: bool,
}

fn pick<T: Copy>(rng: &mut StdRng, choices: &[T]) -> T {
    *choices.choose(rng).unwrap()
}

impl Treatment {
    fn draw(rng: &mut StdRng) -> Self {
        Self {
            delay_ms: pick(rng, &[0, 0, 0, 150, 400, 800, 1200, 2400]),
            trickle: (pick(rng, &[0, 7, 10]), pick(rng, &[0, 0, 60, 140, 300, 700])),
            dropped: pick(rng, &[0, 0, 0, 1, 4, 6, 14]),
            witness_delay_ms: pick(rng, &[0, 0, 1200]),
        }
    }
}

impl Plan {
    fn draw(rng: &mut StdRng, hides: bool) -> Self {
        let others = (pick(rng, &[0, 1, 2, 8, 50, 59]), Treatment::draw(rng));
        Self { own: Treatment::draw(rng), others, hides }
    }

    /// Every relay is hostile, but the one at this port.
    fn apply(self, world: &mut World, honest: Option<usize>) {
        let (first, relays) = (world.agent_port(0), world.relay_ports());
        world.queue = Box::new(move |sent| {
            let is_hostile = relays.contains(&sent.to()) && Some(sent.to()) != honest;
            let Some(n) = sent.from.checked_sub(first).filter(|_| is_hostile) else {
                return Some(Duration::ZERO);
            };
            let (seat, it) = match n % STORES {
                0 => (n / STORES, self.own),
                store if store <= self.others.0 => (n / STORES, self.others.1),
                _ => return Some(Duration::ZERO),
            };
            let more_ms = match sent.message(Kind::FromAgent)? {
                FromAgent::Witness { .. } => it.witness_delay_ms,
                FromAgent::Receipt { .. } => {
                    seat.saturating_sub(it.trickle.0) as u64 * it.trickle.1
                }
                _ => return Some(Duration::ZERO),
            };
            let is_dropped = (self.hides && n == 0) || seat + it.dropped >= HOSTS / STORES;
            (!is_dropped).then_some(ms(it.delay_ms + more_ms))
        });
    }
}

/// Relays prepare the ground, and then hide `h0` from a question that it matches. Returns the answer unless
/// it was refused, and what happened.
fn hide_h0(seed: u64, has_direct_path: bool) -> Option<(Answer, String)> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut world = World::with_stores(HOSTS, STORES, 24, 3, seed);
    world.loss = 0.0;
    let distance_ms = pick(rng, &[0, 0, 250, 600]);
    world.slow_down(0..1, distance_ms);
    if has_direct_path {
        open_quickly(&mut world);
    }
    world.warm_up();
    let honest = (!has_direct_path).then(|| port(pick(rng, &world.store_relays(0))));
    let hides_at_once = rng.random();
    let [first, then] = [hides_at_once, true].map(|hides| Plan::draw(rng, hides));
    let (sweeps, gap_ms, company) =
        (pick(rng, &[0, 1, 3, 8]), pick(rng, &[200, 1500, 4000]), pick(rng, &[0, 0, 3]));
    first.apply(&mut world, honest);
    for n in 1..=sweeps {
        world.submit(&format!("n == -{n}"));
        world.pass(ms(gap_ms));
    }
    then.apply(&mut world, honest);
    let question = pick(rng, &["n == 0", "n == 0 || n % 60 == 59", "store == 's0' && n == 0"]);
    let ticket = world.submit(question)?;
    (1..=company).for_each(|n| _ = world.submit(&format!("n < -{n}")));
    world.pass(BUDGET);
    let answer = world.replies.remove(&ticket).expect("no reply within the budget")?;
    let Answer { status, unheard_count, direct_path, waited_for, .. } = &answer;
    let story = format!(
        "seed {seed}: s0 is {distance_ms} ms away. {sweeps} sweeps, {gap_ms} ms apart, met {first:?}. \
         `{question}` and {company} more met {then:?}. It is {status:?}, with {unheard_count} unheard, \
         {direct_path:?} and {waited_for:?}"
    );
    Some((answer, story))
}

fn assert_h0_is_heard_or_flagged(seed: u64, has_direct_path: bool) {
    if let Some((answer, story)) = hide_h0(seed, has_direct_path) {
        assert!(
            answer.status != Status::Verified || !answer.unheard_hosts.contains(&"h0".into()),
            "{story}"
        );
    }
}

#[test]
fn no_plan_hides_a_host_that_has_the_direct_path_from_a_verified_answer() {
    on_most_seeds((8, 8), 0, |seed| assert_h0_is_heard_or_flagged(seed, true));
}

#[test]
fn no_plan_hides_a_host_that_has_one_honest_relay_from_a_verified_answer() {
    on_most_seeds((8, 8), 0, |seed| assert_h0_is_heard_or_flagged(seed, false));
}

fn calm_fleet() -> World {
    let mut world = World::with_stores(HOSTS, STORES, 24, 3, 1);
    world.warm_up();
    world
}

/// The relays of three stores hold their replies, as one overloaded machine would. Some questions are about
/// the whole fleet, and as many about a store that is well.
#[test]
fn relays_that_make_a_few_stores_late_get_no_question_about_another_refused() {
    let verified = [1200, 4200].map(|delay_ms| {
        let (mut world, late) = (calm_fleet(), Treatment { delay_ms, ..Treatment::default() });
        Plan { own: late, others: (2, late), hides: false }.apply(&mut world, None);
        verified_about_s59(&mut world)
    });
    assert!(verified.iter().all(|&it| it >= 95), "{verified:?} of 100");
}

/// A host that misses two sweeps in a row is taken for down. These never do.
#[test]
fn relays_that_make_a_few_stores_late_by_turns_get_no_question_about_another_refused() {
    let verified = [(2500, 4)].map(|(delay_ms, turns)| {
        let mut world = calm_fleet();
        let first = world.agent_port(0);
        world.queue = Box::new(move |sent| {
            let is_late = match sent.message(Kind::FromAgent) {
                Some(FromAgent::Receipt { sweep, .. }) => {
                    (sent.from - first) % STORES / 2
                        == sent.sweep(sweep).sweep.serial.number as usize % turns
                }
                _ => false,
            };
            Some(ms(if is_late { delay_ms } else { 0 }))
        });
        verified_about_s59(&mut world)
    });
    assert!(verified.iter().all(|&it| it >= 95), "{verified:?} of 100");
}

/// Of 100 in 20 s, beside 100 about the whole fleet.
fn verified_about_s59(world: &mut World) -> usize {
    let mut tickets = BTreeSet::new();
    for n in 1..=100 {
        world.submit(&format!("n == -{n}"));
        world.pass(ms(100));
        tickets.extend(world.submit(&format!("store == 's59' && n == -{n}")));
        world.pass(ms(100));
    }
    world.pass(BUDGET);
    tickets
        .iter()
        .filter_map(|it| world.replies[it].as_ref())
        .filter(|it| it.status == Status::Verified)
        .count()
}

/// They match every question, so they are an eighth of its witnesses.
#[test]
fn fourteen_stolen_agents_that_sign_late_get_no_question_refused() {
    let all = [2200].map(|delay_ms| {
        let mut world = calm_fleet();
        let stolen = world.agent_port(0)..world.agent_port(14);
        world.queue = Box::new(move |sent| {
            let is_late = stolen.contains(&sent.from)
                && matches!(sent.message(Kind::FromAgent), Some(FromAgent::Witness { .. }));
            Some(ms(if is_late { delay_ms } else { 0 }))
        });
        ask_steadily(&mut world, 120, 100)
    });
    assert!(all.iter().all(|it| it.matches('r').count() <= 6), "{all:#?}");
}

/// Twelve sign late, which looks like overload, and the rest never do, which spoils the answer.
#[test]
fn twenty_stolen_agents_cannot_have_the_answers_that_would_name_them_refused() {
    let mut world = calm_fleet();
    let first = world.agent_port(0);
    world.queue = Box::new(move |sent| match sent.message(Kind::FromAgent) {
        Some(FromAgent::Witness { .. }) if sent.from - first < 20 => {
            (sent.from - first < 12).then_some(ms(2200))
        }
        _ => Some(Duration::ZERO),
    });
    let letters = ask_steadily(&mut world, 150, 100);
    assert!(letters.matches('r').count() <= 15, "{letters}");
}

/// Each sweep lacks another fifth of the stores, and gets a twentieth of them late.
#[test]
fn a_hidden_fifth_that_moves_on_with_each_sweep_is_flagged_and_not_refused() {
    let mut world = calm_fleet();
    let first = world.agent_port(0);
    world.queue = Box::new(move |sent| {
        let Some(FromAgent::Receipt { sweep, .. }) = sent.message(Kind::FromAgent) else {
            return Some(Duration::ZERO);
        };
        match (sent.from - first + 15 * sent.sweep(sweep).sweep.serial.number as usize) % STORES {
            0..12 => None,
            12..15 => Some(ms(1250)),
            _ => Some(Duration::ZERO),
        }
    });
    let letters = ask_steadily(&mut world, 100, 200);
    assert!(!letters.contains('v') && letters.matches('r').count() <= 10, "{letters}");
}
