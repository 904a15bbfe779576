//! Which faults strike, in what order and for how long. The seed decides all of it.

use std::ops::Range;

use clap::ValueEnum;
use rand::{
    Rng, RngExt,
    seq::{IndexedRandom, SliceRandom},
};

use super::history::Harm::{self, *};
use crate::{Seed, hostile::Mode};

pub const QUERIERS: usize = 5;
/// Longer than a question may take, so that some questions meet nothing but the fault.
const LONG_MS: u64 = 6500;

/// Faults that overlap. Every one is mended by the end.
#[derive(Debug, PartialEq)]
pub struct Episode {
    pub blows: Vec<Blow>,
    /// The queriers in the order in which [`Victims::Queriers`] counts them.
    pub order: [usize; QUERIERS],
    /// Whether whoever leads at the time is moved to the front.
    pub leader_first: bool,
    /// Whether to strike while the queriers are still getting over the last episode.
    pub hasty: bool,
}

#[derive(Debug, PartialEq)]
pub struct Blow {
    pub harm: Harm,
    pub victims: Victims,
    /// From the start of the episode.
    pub during_ms: Range<u64>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Victims {
    Queriers(Range<usize>),
    /// A tenth of the relays.
    SomeRelays,
    AllRelays,
    /// Every path to more than a fifth of the agents.
    HidingRelays,
}

#[derive(Clone, Copy)]
enum Plot {
    /// This harm to so many queriers at once.
    Plain(Harm, usize),
    /// Two different harms, each to one querier.
    Double,
    /// Three queriers save alone. Then two of them come back with this harm while the third is
    /// frozen, so that a majority is up of which none has those answers.
    Amnesia(Harm),
    /// All five are killed, and two come back with this harm.
    Outage(Harm),
    /// The queriers and every relay.
    Blackout,
    Hide,
}

/// Dealt out like cards, so that even a short run meets much variety and a long one meets it all.
pub fn draw(seed: Seed, faults: usize, clock_jumps: bool) -> Vec<Episode> {
    let mut harms =
        vec![Kill, Pause, Isolate, Split, Mute, Deafen, EmptyDisk, OldDisk, FullDisk, Damage, Rot];
    harms.extend(clock_jumps.then_some(ClockJump));
    let mut plots: Vec<_> =
        harms.iter().flat_map(|&harm| [Plot::Plain(harm, 1), Plot::Plain(harm, 2)]).collect();
    for harm in [Kill, Pause, FullDisk] {
        plots.extend([Plot::Plain(harm, 3), Plot::Plain(harm, QUERIERS)]);
    }
    plots
        .extend([EmptyDisk, OldDisk].into_iter().flat_map(|h| [Plot::Amnesia(h), Plot::Outage(h)]));
    plots.extend([Plot::Outage(Damage), Plot::Blackout, Plot::Hide]);
    plots.extend([Plot::Double; 4]);
    let mut relay_harms = vec![Kill, Kill, EmptyDisk, EmptyDisk, Pause, Pause];
    relay_harms.extend(Mode::value_variants().iter().map(|&mode| Hostile(mode)));

    let mut rng = seed.rng("check schedule", 0);
    let (mut deck, mut relay_deck, mut episodes, mut dealt) = (vec![], vec![], vec![], 0);
    while dealt < faults {
        let plot = deal(&mut deck, &plots, &mut rng);
        let mut blows = plot.blows(&harms, &mut rng);
        if matches!(plot, Plot::Plain(..) | Plot::Double) && rng.random_bool(0.5) {
            let during_ms = 0..blows[0].during_ms.end;
            let harm = deal(&mut relay_deck, &relay_harms, &mut rng);
            blows.push(Blow { harm, victims: Victims::SomeRelays, during_ms });
        }
        let mut order = std::array::from_fn(|querier| querier);
        order.shuffle(&mut rng);
        // Two disks may be lost at a time, and no more: the last two must be refilled first.
        let hasty = rng.random_bool(0.3) && !blows.iter().any(|blow| blow.harm.loses_data());
        dealt += blows.len();
        episodes.push(Episode { blows, order, leader_first: rng.random_bool(0.6), hasty });
    }
    episodes
}

fn deal<T: Copy>(deck: &mut Vec<T>, cards: &[T], rng: &mut impl Rng) -> T {
    if deck.is_empty() {
        deck.extend(cards);
        deck.shuffle(rng);
    }
    deck.pop().expect("there are cards")
}

impl Plot {
    fn blows(self, harms: &[Harm], rng: &mut impl Rng) -> Vec<Blow> {
        let blow = |harm, queriers, during_ms| Blow {
            harm,
            victims: Victims::Queriers(queriers),
            during_ms,
        };
        let end = match rng.random_range(0..4) {
            0 => rng.random_range(0..500),
            1 => LONG_MS,
            _ => rng.random_range(500..3500),
        };
        match self {
            Self::Plain(harm, count) => vec![blow(harm, 0..count, 0..end)],
            Self::Double => {
                let mut any = || *harms.choose(rng).expect("there are harms");
                vec![blow(any(), 0..1, 0..end), blow(any(), 1..2, end / 3..end)]
            }
            Self::Amnesia(harm) => vec![
                blow(Split, 3..5, 0..3200),
                blow(Pause, 2..3, 3000..4000 + LONG_MS),
                blow(harm, 0..2, 3000..3400),
            ],
            Self::Outage(harm) => vec![blow(Kill, 2..5, 0..end), blow(harm, 0..2, 0..end / 2)],
            Self::Blackout => vec![
                blow(Kill, 0..QUERIERS, 0..end),
                Blow { harm: Kill, victims: Victims::AllRelays, during_ms: 0..end },
            ],
            Self::Hide => {
                let (harm, victims) = (Hostile(Mode::Drop), Victims::HidingRelays);
                vec![Blow { harm, victims, during_ms: 0..2 * LONG_MS }]
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_repeats_its_schedule() {
        assert_eq!(draw(Seed(1), 200, true), draw(Seed(1), 200, true));
        assert_ne!(draw(Seed(1), 200, true), draw(Seed(2), 200, true));
    }

    #[test]
    fn no_episode_takes_more_than_two_disks_or_takes_one_from_a_fleet_that_is_recovering() {
        for episode in draw(Seed(3), 2000, true) {
            let lost = |blow: &Blow| match &blow.victims {
                Victims::Queriers(queriers) if blow.harm.loses_data() => queriers.len(),
                _ => 0,
            };
            let lost: usize = episode.blows.iter().map(lost).sum();
            assert!(lost <= if episode.hasty { 0 } else { 2 }, "{episode:?}");
        }
    }
}
