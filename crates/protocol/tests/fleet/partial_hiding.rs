//! Relays that hide part of an outbreak, and honest silence that must not be taken for that.
//!
//! The ignored tests print the tables of `journal/missed-matches.md`.

use std::{collections::BTreeSet, sync::Arc};

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::index::sample};
use tallyproof_protocol::wire::Work;
use tallyproof_sketch::{Answer, Status};

use crate::{
    direct::{self, is_direct},
    world::{World, assert_exactly, ms},
};

const HOSTS: usize = 6000;

fn fleet(hosts: usize, stores: usize, tolerance: f64) -> World {
    let mut world = World::with_stores(hosts, stores, 12, 3, 60);
    Arc::make_mut(&mut world.registry).settings.tolerated_offline = tolerance;
    world.amend(&[]);
    world
}

/// Makes these hosts the only ones with `n == 1`.
fn infect(world: &mut World, hosts: impl IntoIterator<Item = usize>) {
    world.set_fact(0..world.agents.len(), 0);
    hosts.into_iter().for_each(|n| world.set_fact(n..n + 1, 1));
}

/// Lets the last sweep end, and starts a querier that remembers no match.
fn start_afresh(world: &mut World, run: u8) {
    world.heal();
    world.wait(1);
    world.restart_querier(run + 2);
}

/// Relays that know no match hold back `held` hosts of every store, and release them except where
/// more than 6 others are asked to testify.
fn hide_where_others_testify(world: &mut World, held: usize) {
    let (first, stores) = (world.agent_port(0), world.registry.stores.len());
    let (mut testifying, mut decide_at) = (BTreeSet::new(), None);
    world.drop_if(move |sent| {
        for task in sent.orders().into_iter().map(|order| order.task) {
            if let Work::Witnesses(requests) = task.work {
                // Requests come as receipts do, so the first few show little.
                decide_at.get_or_insert(sent.now + ms(150));
                let seats = requests.iter().map(|it| usize::from(it.0)).filter(|&it| it >= held);
                testifying.extend(seats.map(|seat| (task.part.store.index(), seat)));
            }
        }
        let host = sent.from.checked_sub(first).filter(|_| !is_direct(sent));
        host.filter(|n| n / stores < held).is_some_and(|n| {
            let store = n % stores;
            decide_at.is_none_or(|at| sent.now < at)
                || testifying.range((store, 0)..(store + 1, 0)).count() > 6
        })
    });
}

/// The status, the count, and how many are likely to match at most.
fn outcome(answer: &Answer) -> (Status, u64, u64) {
    let (count, likely) = (answer.count.unwrap(), answer.likely_interval.unwrap()[1]);
    assert_eq!(answer.interval, Some([count, likely.max(count + answer.unheard_count)]));
    (answer.status, count, likely)
}

/// The interval must hold the `truth`, and the count be within 15% of it unless it is flagged.
pub fn assert_right_or_flagged(answer: &Answer, truth: u64) {
    let [least, most] = answer.interval.unwrap();
    assert!((least..=most).contains(&truth), "the interval is {least} to {most}");
    let is_close = answer.count.unwrap().abs_diff(truth) * 100 <= truth * 15;
    assert!(is_close || answer.status != Status::Verified, "a verified count is too low");
}

/// Every host of `infected` stores matches. Relays hide `held` of each, and `cover` other hosts.
fn hide(stores: usize, tolerance: f64, infected: usize, held: usize, cover: usize) -> Answer {
    let mut world = fleet(HOSTS, stores, tolerance);
    infect(&mut world, (0..HOSTS).filter(|n| n % stores < infected));
    hide_where_others_testify(&mut world, held);
    world.unplug(move |n| n < cover);
    world.ask("n == 1")
}

#[test]
fn six_hidden_of_an_outbreak_of_forty_are_suspect_and_listed() {
    let answer = hide(300, 0.02, 2, 3, 0);
    assert_eq!(outcome(&answer), (Status::Suspect, 34, 40));
    assert_eq!(answer.unheard_hosts.len(), 6);
}

#[test]
fn a_high_tolerance_hides_no_more_of_an_outbreak_while_the_rest_of_the_fleet_is_heard() {
    let answer = hide(300, 0.12, 10, 4, 0);
    assert_eq!(outcome(&answer), (Status::Suspect, 160, 200));
    assert_eq!(answer.unheard_hosts.len(), 40);
}

#[test]
fn silencing_the_tolerated_share_of_the_fleet_does_not_cover_for_hiding_more_of_an_outbreak() {
    assert_eq!(outcome(&hide(60, 0.12, 1, 25, 700)), (Status::Suspect, 75, 100));
    assert_eq!(outcome(&hide(60, 0.12, 4, 18, 700)), (Status::Suspect, 328, 400));
}

#[test]
fn the_interval_holds_an_outbreak_of_which_too_little_is_hidden_to_be_suspect() {
    assert_eq!(outcome(&hide(300, 0.02, 10, 1, 0)), (Status::Verified, 190, 200));
    assert_eq!(outcome(&hide(60, 0.02, 4, 5, 110)), (Status::Verified, 380, 400));
}

/// Returns the answer with the direct path open, and then with it blocked.
fn open_and_blocked(tolerance: f64, attack: fn(&mut World)) -> [Answer; 2] {
    [true, false].map(|is_open| {
        let mut world = fleet(HOSTS, 60, tolerance);
        if is_open {
            direct::open_quickly(&mut world);
        }
        attack(&mut world);
        world.ask("n == 1")
    })
}

/// With 12% of the fleet dead, one store in 20 has this many dead hosts by chance.
#[test]
fn hiding_that_the_fleets_silence_explains_works_only_without_the_direct_path() {
    let [open, blocked] = open_and_blocked(0.12, |world| {
        infect(world, (0..HOSTS).step_by(60));
        hide_where_others_testify(world, 18);
        direct::hide(world, |n| n < 700);
    });
    assert_exactly(&open, 100);
    assert_eq!(outcome(&blocked), (Status::Verified, 82, 100));
}

#[test]
fn so_does_hiding_by_relays_that_know_the_very_hosts() {
    let [open, blocked] = open_and_blocked(0.02, |world| {
        infect(world, (0..600).filter(|n| n % 60 < 4));
        direct::hide(world, |n| n % 60 < 4 && n < 300);
    });
    assert_exactly(&open, 40);
    assert_eq!((outcome(&blocked), blocked.unheard_hosts.len()), ((Status::Verified, 20, 40), 20));
}

/// One of a store's five segments is infected. The relays know no match in advance. They let one
/// host of each segment through, and hold back the rest of any segment whose host testifies.
#[test]
fn so_does_hiding_by_relays_that_probe_each_segment() {
    let [open, blocked] = open_and_blocked(0.02, |world| {
        infect(world, (0..20 * 60).step_by(60));
        let (first, mut testifying) = (world.agent_port(0), None::<BTreeSet<_>>);
        world.drop_if(move |sent| {
            for task in sent.orders().into_iter().map(|order| order.task) {
                if let (Work::Witnesses(requests), 0) = (task.work, task.part.store.0) {
                    let probes =
                        requests.iter().map(|it| usize::from(it.0)).filter(|it| it % 20 == 0);
                    testifying.get_or_insert_default().extend(probes.map(|seat| seat / 20));
                }
            }
            let seat = sent.from.checked_sub(first).filter(|n| n % 60 == 0).map(|n| n / 60);
            let is_held = |seat| testifying.as_ref().is_none_or(|it| it.contains(&(seat / 20)));
            !is_direct(sent) && seat.is_some_and(|seat| seat % 20 > 0 && is_held(seat))
        });
    });
    assert_exactly(&open, 20);
    assert_eq!((outcome(&blocked), blocked.unheard_hosts.len()), ((Status::Verified, 1, 20), 19));
}

#[test]
fn the_interval_holds_the_part_of_an_outbreak_that_has_switched_off() {
    let mut world = fleet(1200, 60, 0.02);
    world.switch_off((0..480).step_by(60));
    world.unplug(|n| n % 60 == 0 && n < 480);
    assert_eq!(outcome(&world.ask("n % 60 == 0")), (Status::Verified, 12, 20));
}

#[test]
fn a_match_whose_only_neighbour_has_crashed_is_verified() {
    let mut world = fleet(1200, 600, 0.02);
    world.unplug(|n| n == 600);
    assert_eq!(outcome(&world.ask("n == 0")), (Status::Verified, 1, 2));
}

fn measure_hiding(stores: usize, tolerance: f64, cases: &[(usize, &[usize])]) {
    let (mut world, mut run) = (fleet(HOSTS, stores, tolerance), 0);
    for &(infected, helds) in cases {
        infect(&mut world, (0..HOSTS).filter(|n| n % stores < infected));
        for &held in helds {
            start_afresh(&mut world, run);
            run += 1;
            hide_where_others_testify(&mut world, held);
            let (found, size) = (outcome(&world.ask("n == 1")), HOSTS / stores);
            println!("tolerance {tolerance}, {infected} stores of {size}, {held} held: {found:?}");
        }
    }
}

#[test]
#[ignore = "a measurement"]
fn measure_blind_hiding_in_small_stores() {
    measure_hiding(300, 0.02, &[(1, &[4, 5]), (2, &[3, 4]), (5, &[1, 2]), (10, &[1, 2, 3])]);
    measure_hiding(300, 0.12, &[(2, &[3, 4, 5]), (10, &[3, 4, 5]), (25, &[3, 4])]);
}

#[test]
#[ignore = "a measurement"]
fn measure_blind_hiding_in_large_stores() {
    measure_hiding(60, 0.02, &[(1, &[5, 6, 9, 10, 11]), (4, &[4, 5, 10, 11])]);
    measure_hiding(60, 0.12, &[(1, &[6, 12, 25]), (4, &[5, 6, 18, 19])]);
}

/// Relays know the matches beforehand, and hide `hidden` of them in each store.
#[test]
#[ignore = "a measurement"]
fn measure_informed_hiding() {
    let mut world = fleet(HOSTS, 60, 0.02);
    let cases = [(1, 20, 5), (4, 10, 4), (4, 10, 5), (10, 10, 3), (10, 10, 5), (50, 2, 1)];
    for (run, (stores, seats, hidden)) in (0..).zip(cases) {
        infect(&mut world, (0..60 * seats).filter(|n| n % 60 < stores));
        start_afresh(&mut world, run);
        world.unplug(move |n| n % 60 < stores && n / 60 < hidden);
        let found = outcome(&world.ask("n == 1"));
        println!("informed, {stores} stores with {seats} matches, {hidden} hidden: {found:?}");
    }
}

/// Relays also silence the tolerated share of the fleet, so that a store's missing hosts stand out
/// less.
#[test]
#[ignore = "a measurement"]
fn measure_blind_hiding_under_cover() {
    for (tolerance, cover, cases) in [
        (0.02, 110, [(1, 8), (1, 9), (1, 10), (4, 5), (4, 6)]),
        (0.12, 700, [(1, 24), (1, 25), (1, 26), (4, 18), (4, 19)]),
    ] {
        let mut world = fleet(HOSTS, 60, tolerance);
        for (run, (infected, held)) in (0..).zip(cases) {
            infect(&mut world, (0..HOSTS).filter(|n| n % 60 < infected));
            start_afresh(&mut world, run);
            hide_where_others_testify(&mut world, held);
            world.unplug(move |n| n < cover);
            let found = outcome(&world.ask("n == 1"));
            println!("cover {tolerance}, {infected} stores of 100, {held} held: {found:?}");
        }
    }
}

/// Relays know the outbreak's 25 stores, and hide unevenly.
#[test]
#[ignore = "a measurement"]
fn measure_hiding_behind_a_worse_store() {
    let mut world = fleet(HOSTS, 300, 0.02);
    infect(&mut world, (0..HOSTS).filter(|n| n % 300 < 25));
    for (run, (worse, most, rest)) in (0..).zip([(0, 0, 3), (2, 19, 2), (3, 15, 2), (2, 19, 1)]) {
        start_afresh(&mut world, run);
        world.unplug(move |n| n % 300 < 25 && n / 300 < if n % 300 < worse { most } else { rest });
        let found = outcome(&world.ask("n == 1"));
        println!("{most} hidden in {worse} stores, and {rest} in the others: {found:?}");
    }
}

#[test]
#[ignore = "a measurement"]
fn measure_blind_hiding_of_scattered_matches() {
    for (tolerance, cover) in [(0.02, 110), (0.12, 700)] {
        let mut world = fleet(HOSTS, 60, tolerance);
        infect(&mut world, sample(&mut StdRng::seed_from_u64(62), HOSTS, 300));
        for (run, held) in (0..).zip([0, 3, 15]) {
            start_afresh(&mut world, run);
            hide_where_others_testify(&mut world, held);
            world.unplug(move |n| n < cover / 2);
            println!("scattered {tolerance}, {held} held: {:?}", outcome(&world.ask("n == 1")));
        }
    }
}

/// Hosts are dead at random, and in the first store `outage` more are. Nobody is hostile.
fn measure_false_alarms(hosts: usize, stores: usize, tolerance: f64, silence: f64, outage: usize) {
    let (mut world, mut rng) = (fleet(hosts, stores, tolerance), StdRng::seed_from_u64(61));
    let mut alarms = [0; 4];
    for run in 0..8 {
        let is_dead = |n| rng.random_bool(silence) || (n % stores == 0 && n / stores < outage);
        let dead: Vec<_> = (0..hosts).map(is_dead).collect();
        start_afresh(&mut world, run);
        world.unplug(move |n| dead[n]);
        let scattered = [40, 300].map(|matches| sample(&mut rng, hosts, matches).into_vec());
        let bunched = [1, 4].map(|some| (0..hosts).filter(|n| n % stores < some).collect());
        for (alarms, matches) in alarms.iter_mut().zip(scattered.into_iter().chain(bunched)) {
            infect(&mut world, matches);
            let answer = world.ask("n == 1");
            if answer.status == Status::Suspect {
                *alarms += 1;
                println!("  {stores} {silence} {outage}: {:?} {:?}", answer.count, answer.reason);
            }
        }
    }
    println!("{hosts} in {stores}, {silence} of {tolerance} dead, {outage} out: {alarms:?} of 8");
}

#[test]
#[ignore = "a measurement"]
fn measure_common_questions_at_12_percent() {
    let (mut world, mut rng) = (fleet(HOSTS, 300, 0.12), StdRng::seed_from_u64(63));
    for run in 0..4 {
        let dead = [(); HOSTS].map(|()| rng.random_bool(0.12));
        start_afresh(&mut world, run);
        world.unplug(move |n| dead[n]);
        for matches in [3000, HOSTS] {
            infect(&mut world, sample(&mut rng, HOSTS, matches));
            let answer = world.ask("n == 1");
            println!("{matches} matches: {:?} {:?}", outcome(&answer), answer.reason);
        }
    }
}

macro_rules! false_alarms {
    ($($name:ident: $arguments:tt,)*) => {$(
        #[test]
        #[ignore = "a measurement"]
        fn $name() {
            measure_false_alarms $arguments;
        }
    )*};
}

false_alarms! {
    measure_small_stores_at_2_percent: (HOSTS, 300, 0.02, 0.02, 0),
    measure_small_stores_under_12_percent: (HOSTS, 300, 0.12, 0.10, 0),
    measure_small_stores_at_12_percent: (HOSTS, 300, 0.12, 0.12, 0),
    measure_large_stores_at_12_percent: (HOSTS, 60, 0.12, 0.12, 0),
    measure_many_small_stores_at_12_percent: (20_000, 1000, 0.12, 0.12, 0),
    measure_many_small_stores_under_12_percent: (20_000, 1000, 0.12, 0.11, 0),
    measure_many_large_stores_at_12_percent: (20_000, 200, 0.12, 0.12, 0),
    measure_a_small_outage: (HOSTS, 60, 0.02, 0.01, 8),
    measure_a_partial_outage: (HOSTS, 60, 0.02, 0.01, 30),
}
