//! Small fleets whose shape and faults all follow from a seed, checked against the promises.

mod account;
mod faults;
mod promises;
mod seed_run;

use std::{
    ops::Range,
    panic,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
    thread,
};

pub use self::promises::Tally;
use crate::{ProfileOptions, Seed};

/// Plays each seed, and returns those that broke a promise, each with the promise that it broke.
pub fn play_all(
    seeds: Range<u64>,
    profile: &ProfileOptions,
    threads: usize,
) -> (Tally, Vec<(u64, String)>) {
    let (next, results) = (AtomicU64::new(seeds.start), Mutex::new((Tally::default(), Vec::new())));
    let work = || {
        let numbers = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        for seed in numbers.take_while(|seed| seeds.contains(seed)) {
            let result = play(seed, profile, false);
            let (total, failures) = &mut *results.lock().expect("no thread has panicked");
            match result {
                Ok(tally) => total.add(&tally),
                Err(broken) => {
                    eprintln!("seed {seed}: {broken}");
                    failures.push((seed, broken));
                }
            }
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    results.into_inner().expect("no thread has panicked")
}

/// With `verbose`, prints every fault and answer on the way.
pub fn play(seed: u64, profile: &ProfileOptions, verbose: bool) -> Result<Tally, String> {
    let tell = || seed_run::tell(&seed_run::fleet_of(Seed(seed), profile, verbose), verbose);
    let result = panic::catch_unwind(tell);
    result.unwrap_or(Err(anyhow::anyhow!("a node panicked"))).map_err(|error| format!("{error:#}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FleetProfile;

    /// Each of the chosen seeds showed a fault of the relays' paths, which the direct one could mask.
    fn through_relays() -> ProfileOptions {
        ProfileOptions { no_direct_path: true, ..ProfileOptions::default() }
    }

    /// Plays the seed's own draw and then others, and gives the promise that each broke.
    fn draws(profile: FleetProfile, seed: u64) -> impl Iterator<Item = Option<String>> {
        let profile = ProfileOptions { profile: Some(profile), ..through_relays() };
        let mut fleet = seed_run::fleet_of(Seed(seed), &profile, false);
        std::iter::repeat_with(move || {
            let broken = seed_run::tell(&fleet, false).err();
            let broken = broken.map(|it| format!("RESEED={}: {it:#}", fleet.draw));
            fleet.draw += 1;
            broken
        })
    }

    fn assert_kept(profile: FleetProfile, seed: u64) {
        assert_eq!(draws(profile, seed).next().flatten(), None);
    }

    #[test]
    fn the_first_seeds_keep_every_promise() {
        for options in [through_relays(), ProfileOptions::default()] {
            let (tally, failures) = play_all(0..130, &options, 2);
            assert_eq!(failures, []);
            assert!(tally.promised_verified > 0 && tally.suspect > 0 && tally.forgers_proven > 0);
        }
    }

    fn assert_kept_by_default(profile: FleetProfile, seeds: &[u64]) {
        let profile = ProfileOptions { profile: Some(profile), ..ProfileOptions::default() };
        seeds.iter().for_each(|&it| assert_eq!(play(it, &profile, false).err(), None, "{it}"));
    }

    #[test]
    fn the_chosen_seeds_keep_every_promise_with_the_direct_path_too() {
        let uneven =
            [3_000_491, 3_000_306, 3_001_843, 9_504_668, 9_504_365, 10_101_648, 10_100_337];
        assert_kept_by_default(FleetProfile::Uneven, &uneven);
        assert_kept_by_default(
            FleetProfile::Uniform,
            &[10_101_648, 10_203_651, 10_204_678, 10_204_787],
        );
    }

    #[test]
    fn a_large_store_on_a_slow_link_is_heard_with_the_direct_path_open() {
        assert_kept_by_default(FleetProfile::Uneven, &[9_704_651]);
    }

    #[test]
    // Known bug (degraded): journal/bugs/README.md
    #[should_panic(expected = "is in reach over links that lose nothing, and is unheard")]
    fn a_large_store_on_a_slow_link_is_heard_in_two_sweeps_at_once_with_the_direct_path_open() {
        assert_kept_by_default(FleetProfile::Uneven, &[9_801_022]);
    }

    /// A store closes but for its away hosts, an agent stops flooding, and a host is slow.
    #[test]
    fn seeds_that_once_failed_keep_every_promise() {
        let profile = Some(FleetProfile::Uneven);
        let profile = ProfileOptions { profile, ..through_relays() };
        for seed in [3_000_491, 3_000_306, 3_001_843] {
            assert_eq!(play_all(seed..seed + 1, &profile, 1).1, []);
        }
    }

    /// A stale cookie holds up a hello, and a store with one relay left loses a second of witnesses.
    #[test]
    fn seeds_in_which_a_host_or_its_witness_had_a_single_chance_keep_every_promise() {
        let profile = Some(FleetProfile::Uneven);
        let profile = ProfileOptions { profile, ..through_relays() };
        for seed in [9_504_668, 9_504_365] {
            assert_eq!(play_all(seed..seed + 1, &profile, 1).1, []);
        }
    }

    /// The store was dark, is on a satellite link, and has hosts that no collector reaches.
    #[test]
    fn every_promise_is_kept_when_many_hosts_resume_at_once_on_a_slow_link() {
        let profile = Some(FleetProfile::Uneven);
        let profile = ProfileOptions { profile, ..through_relays() };
        assert_eq!(play_all(9_704_651..9_704_652, &profile, 1).1, []);
    }

    /// Its 1,917 hosts share a cellular link with no LAN, and only one relay has their addresses.
    #[test]
    fn every_promise_is_kept_when_a_large_store_is_in_two_sweeps_at_once() {
        let profile = Some(FleetProfile::Uneven);
        let profile = ProfileOptions { profile, ..through_relays() };
        assert_eq!(play_all(9_801_022..9_801_023, &profile, 1).1, []);
    }

    /// Its 3,548 hosts share a cellular link with no LAN, and one of its relays uses up a share.
    #[test]
    // Known bug (degraded): journal/bugs/new-the-last-hosts-of-large-and-far-stores.md
    #[should_panic(expected = "is in reach over links that lose nothing, and is unheard")]
    fn every_promise_is_kept_when_a_single_sweep_nearly_fills_a_link() {
        let profile = Some(FleetProfile::Uneven);
        let profile = ProfileOptions { profile, ..through_relays() };
        assert_eq!(play_all(9_800_917..9_800_918, &profile, 1).1, []);
    }

    /// Two links of its only route are out by turns, for the 1.7 s that it is asked.
    #[test]
    fn an_idle_sweep_outlasts_outages_on_two_links_of_a_stores_only_route() {
        assert_kept(FleetProfile::Uneven, 10_101_648);
    }

    /// Its replies meet outages on the link from the only top relay.
    #[test]
    fn an_idle_sweep_outlasts_outages_on_the_leaders_only_link() {
        assert_kept(FleetProfile::Uneven, 10_103_028);
    }

    /// Its repeats are held back for as long as most stores are silent.
    #[test]
    fn a_store_is_heard_although_its_sweep_stalls_at_first() {
        assert_kept(FleetProfile::Uniform, 10_101_648);
    }

    #[test]
    // Known bug (degraded): journal/bugs/failures-on-other-draws.md
    #[should_panic(expected = "but the answer is Suspect")]
    fn a_store_whose_sweep_stalls_at_first_is_heard_on_every_draw() {
        assert_eq!(draws(FleetProfile::Uniform, 10_101_648).take(100).flatten().next(), None);
    }

    #[test]
    // Known bug (degraded): journal/bugs/failures-on-other-draws.md
    #[should_panic(expected = "but the answer is Suspect")]
    fn a_host_that_had_a_single_chance_is_heard_on_every_draw() {
        assert_eq!(draws(FleetProfile::Uneven, 9_504_668).take(300).flatten().next(), None);
    }

    /// One of its four routes is honest, and loses every repeat of the request.
    #[test]
    // Known bug (degraded): journal/bugs/72-stores-with-an-honest-route.md
    #[should_panic(expected = "hosts said that they match, but no witness")]
    fn witnesses_outlast_bursts_on_the_only_honest_route() {
        let broken = Vec::from_iter(draws(FleetProfile::Uniform, 10_100_764).take(80).flatten());
        assert!(broken.len() <= 16, "one draw in 17 used to fail, and now {} of 80", broken.len());
        assert_eq!(broken.first(), None);
    }

    /// Its store has four sound routes, which share the uplink. That is out for half a second.
    #[test]
    fn a_witness_outlasts_an_outage_of_its_stores_uplink() {
        assert_kept(FleetProfile::Uneven, 10_100_337);
    }

    /// Three of its 3,036 hosts are stolen, and keep the uplink's queue full.
    #[test]
    // Known bug (degraded): journal/bugs/new-the-last-hosts-of-large-and-far-stores.md
    #[should_panic(expected = "is in reach over links that lose nothing, and is unheard")]
    fn a_large_store_is_heard_in_full_while_its_own_hosts_flood_its_uplink() {
        assert_eq!(draws(FleetProfile::Uneven, 10_100_181).take(6).flatten().next(), None);
    }

    /// One relay is left to ask the 85 hosts of their store.
    #[test]
    // Known bug (degraded): journal/bugs/r4-last-relay-is-asked-again-too-late.md
    #[should_panic(expected = "hosts said that they match, but no witness")]
    fn many_witnesses_arrive_over_an_honest_path() {
        assert_kept(FleetProfile::Uniform, 10_203_651);
    }

    /// A quarter of the draws failed while that relay took turns with the two dead ones.
    #[test]
    fn a_stores_last_relay_brings_enough_witnesses_on_five_draws_of_six() {
        let broken = Vec::from_iter(draws(FleetProfile::Uniform, 10_203_651).take(240).flatten());
        assert!(broken.len() <= 40, "{broken:?}");
        assert!(broken.iter().all(|it| it.contains("the answer is Suspect")), "{broken:?}");
    }

    #[test]
    // Known bug (degraded): journal/loosened-checks.md
    #[should_panic(expected = "the answer is Suspect")]
    fn a_stores_last_relay_brings_enough_witnesses_on_every_draw() {
        assert_eq!(draws(FleetProfile::Uniform, 10_203_651).take(240).flatten().next(), None);
    }

    /// It has been down, and bursts hold up its store's first receipts for 2.2 s.
    #[test]
    fn one_of_three_hosts_is_heard_over_an_honest_path() {
        assert_kept(FleetProfile::Uniform, 10_204_678);
    }

    /// The host has given notice, answers all the same, and then goes.
    #[test]
    fn no_witness_is_promised_of_a_host_that_has_gone() {
        assert_kept(FleetProfile::Uniform, 10_204_787);
    }

    /// Its store is on a satellite link, has lost its primary, and is in two sweeps at once.
    #[test]
    fn a_host_is_heard_over_uneven_links_that_lose_nothing() {
        assert_kept(FleetProfile::Uneven, 10_200_397);
    }

    /// Their store's uplink is out for most of a second.
    #[test]
    fn two_of_three_witnesses_arrive_over_an_honest_path() {
        assert_kept(FleetProfile::Uneven, 10_202_136);
    }

    #[test]
    fn a_seed_replays_exactly() {
        for profile in [FleetProfile::Uniform, FleetProfile::Uneven] {
            let profile = ProfileOptions { profile: Some(profile), ..ProfileOptions::default() };
            assert_eq!(play(3, &profile, false), play(3, &profile, false));
        }
    }
}
