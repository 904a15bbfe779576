//! Which faults are injected, in what order and for how long. The seed decides all of it.

use std::ops::Range;

use clap::ValueEnum;
use rand::{
    Rng, RngExt,
    seq::{IndexedRandom, SliceRandom},
};

use super::history::FaultKind::{self, *};
use crate::{Seed, hostile::Mode};

/// Longer than a question may take, so that some questions fall wholly within the fault.
const LONG_MS: u64 = 6500;

/// Faults that overlap. Every one is healed by the end.
#[derive(Debug, PartialEq)]
pub struct Episode {
    pub planned_faults: Vec<PlannedFault>,
    /// The queriers in the order in which [`Victims::Queriers`] counts them.
    pub order: Vec<usize>,
    /// Whether the sweeper and the ledger's leader are moved to the front of `order`, each first in turn.
    pub leader_first: bool,
    /// Whether to start while the queriers are still recovering from the last episode.
    pub skips_recovery: bool,
}

#[derive(Debug, PartialEq)]
pub struct PlannedFault {
    pub fault_kind: FaultKind,
    pub victims: Victims,
    /// From the start of the episode.
    pub during_ms: Range<u64>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Victims {
    Queriers(Range<usize>),
    /// The whole site of the first querier.
    Site,
    /// A tenth of the relays.
    SomeRelays,
    AllRelays,
    /// Every path to more than a fifth of the agents.
    HidingRelays,
}

#[derive(Clone, Copy)]
enum Pattern {
    /// This fault, on this many queriers at once.
    Plain(FaultKind, usize),
    /// Two faults of random kinds, each on a different querier.
    Double,
    /// A bare majority commits without the others. Then all but one of them restart with this disk
    /// fault while that one is frozen, so that a majority is up in which none has those entries.
    Amnesia(FaultKind),
    /// All queriers are killed, and a minority restart with this disk fault.
    Outage(FaultKind),
    /// All queriers and all relays are killed.
    Blackout,
    Hide,
}

/// Draws patterns without replacement, reshuffling when they run out. So even a short run has
/// variety, and a long one covers every pattern.
pub fn draw(seed: Seed, faults: usize, queriers: usize, clock_jumps: bool) -> Vec<Episode> {
    let mut fault_kinds =
        vec![Kill, Pause, Isolate, Split, Mute, Deafen, EmptyDisk, OldDisk, FullDisk, Damage, Rot];
    fault_kinds.extend(clock_jumps.then_some(ClockJump));
    let mut patterns: Vec<_> = fault_kinds
        .iter()
        .flat_map(|&fault_kind| [Pattern::Plain(fault_kind, 1), Pattern::Plain(fault_kind, 2)])
        .filter(|it| !matches!(it, Pattern::Plain(kind, count) if kind.loses_data() && *count > queriers / 2))
        .collect();
    for fault_kind in [Kill, Pause, FullDisk] {
        patterns.extend([Pattern::Plain(fault_kind, 3), Pattern::Plain(fault_kind, queriers)]);
    }
    patterns.extend(
        [EmptyDisk, OldDisk].into_iter().flat_map(|h| [Pattern::Amnesia(h), Pattern::Outage(h)]),
    );
    patterns.extend([Pattern::Outage(Damage), Pattern::Blackout, Pattern::Hide]);
    patterns.extend([Pattern::Double; 4]);
    let mut relay_faults = vec![Kill, Kill, EmptyDisk, EmptyDisk, Pause, Pause];
    relay_faults.extend(Mode::value_variants().iter().map(|&mode| Hostile(mode)));

    let mut rng = seed.rng("check schedule", 0);
    let (mut deck, mut relay_deck, mut episodes, mut dealt) = (vec![], vec![], vec![], 0);
    while dealt < faults {
        let pattern = deal(&mut deck, &patterns, &mut rng);
        let mut planned_faults = pattern.planned_faults(queriers, &fault_kinds, &mut rng);
        if matches!(pattern, Pattern::Plain(..) | Pattern::Double) && rng.random_bool(0.5) {
            let during_ms = 0..planned_faults[0].during_ms.end;
            let fault_kind = deal(&mut relay_deck, &relay_faults, &mut rng);
            planned_faults.push(PlannedFault {
                fault_kind,
                victims: Victims::SomeRelays,
                during_ms,
            });
        }
        let mut order: Vec<_> = (0..queriers).collect();
        order.shuffle(&mut rng);
        // Only a minority of the disks may be lost at a time, so a fault that loses data must wait
        // for earlier ones to be refilled.
        let skips_recovery = rng.random_bool(0.3)
            && !planned_faults.iter().any(|planned| planned.fault_kind.loses_data());
        dealt += planned_faults.len();
        episodes.push(Episode {
            planned_faults,
            order,
            leader_first: rng.random_bool(0.6),
            skips_recovery,
        });
    }
    episodes
}

/// Adds a fault of a whole site after every third episode.
pub fn with_site_faults(seed: Seed, episodes: Vec<Episode>) -> Vec<Episode> {
    let (mut rng, mut deck, mut all) = (seed.rng("check sites", 0), vec![], vec![]);
    for (number, episode) in episodes.into_iter().enumerate() {
        let mut order = episode.order.clone();
        all.push(episode);
        if number % 3 == 2 {
            order.shuffle(&mut rng);
            let fault_kind = deal(&mut deck, &[Kill, Pause, Isolate, Split, Lossy, Flap], &mut rng);
            let during_ms = 0..rng.random_range(2000..2 * LONG_MS);
            all.push(Episode {
                planned_faults: vec![PlannedFault {
                    fault_kind,
                    victims: Victims::Site,
                    during_ms,
                }],
                order,
                leader_first: rng.random_bool(0.6),
                skips_recovery: rng.random_bool(0.3),
            });
        }
    }
    all
}

fn deal<T: Copy>(deck: &mut Vec<T>, cards: &[T], rng: &mut impl Rng) -> T {
    if deck.is_empty() {
        deck.extend(cards);
        deck.shuffle(rng);
    }
    deck.pop().expect("there are cards")
}

impl Pattern {
    fn planned_faults(
        self,
        all: usize,
        fault_kinds: &[FaultKind],
        rng: &mut impl Rng,
    ) -> Vec<PlannedFault> {
        let minority = all / 2;
        let planned = |fault_kind, queriers, during_ms| PlannedFault {
            fault_kind,
            victims: Victims::Queriers(queriers),
            during_ms,
        };
        let end = match rng.random_range(0..4) {
            0 => rng.random_range(0..500),
            1 => LONG_MS,
            _ => rng.random_range(500..3500),
        };
        match self {
            Self::Plain(fault_kind, count) => vec![planned(fault_kind, 0..count, 0..end)],
            Self::Double => {
                let mut any = || *fault_kinds.choose(rng).expect("there are harms");
                let (first, second) = (any(), any());
                let loses_too_many = minority < 2 && first.loses_data() && second.loses_data();
                let second = if loses_too_many { Kill } else { second };
                vec![planned(first, 0..1, 0..end), planned(second, 1..2, end / 3..end)]
            }
            Self::Amnesia(fault_kind) => vec![
                planned(Split, minority + 1..all, 0..3200),
                planned(Pause, minority..minority + 1, 3000..4000 + LONG_MS),
                planned(fault_kind, 0..minority, 3000..3400),
            ],
            Self::Outage(fault_kind) => {
                vec![
                    planned(Kill, minority..all, 0..end),
                    planned(fault_kind, 0..minority, 0..end / 2),
                ]
            }
            Self::Blackout => vec![
                planned(Kill, 0..all, 0..end),
                PlannedFault { fault_kind: Kill, victims: Victims::AllRelays, during_ms: 0..end },
            ],
            Self::Hide => {
                let (fault_kind, victims) = (Hostile(Mode::Drop), Victims::HidingRelays);
                vec![PlannedFault { fault_kind, victims, during_ms: 0..2 * LONG_MS }]
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_repeats_its_schedule() {
        assert_eq!(draw(Seed(1), 200, 5, true), draw(Seed(1), 200, 5, true));
        assert_ne!(draw(Seed(1), 200, 5, true), draw(Seed(2), 200, 5, true));
    }

    #[test]
    fn no_episode_loses_a_majority_of_the_disks_or_any_while_the_fleet_is_recovering() {
        for episode in [3, 5].into_iter().flat_map(|queriers| draw(Seed(3), 2000, queriers, true)) {
            let lost = |planned: &PlannedFault| match &planned.victims {
                Victims::Queriers(queriers) if planned.fault_kind.loses_data() => queriers.len(),
                _ => 0,
            };
            let lost: usize = episode.planned_faults.iter().map(lost).sum();
            assert!(
                lost <= if episode.skips_recovery { 0 } else { episode.order.len() / 2 },
                "{episode:?}"
            );
        }
    }
}
