//! How much of the fleet a wave asks.

use tallyproof_sketch::{Cutoff, expected_calls, sketch_size};

/// The first wave covers this share of the fleet, but between so many sketches' worth of agents.
/// Fewer would tell too little about how wide the second must be, and more would be wasted on a
/// question that most hosts match.
const FIRST_SHARE: f64 = 1.0 / 160.0;
const FIRST_SKETCHES: [f64; 2] = [2.0, 4.0];

/// However few matches a wave finds, the next is at most this much wider, so that a wrong guess
/// cannot make the whole of a large fleet testify.
const MAX_GROWTH: f64 = 512.0;

pub fn first(registered: u32) -> Cutoff {
    let [least, most] = FIRST_SKETCHES.map(|n| n * sketch_size(registered) as f64);
    covering((f64::from(registered) * FIRST_SHARE).clamp(least, most), registered)
}

/// What the waves so far have found.
#[derive(Clone, Copy)]
pub struct Finding {
    pub registered: u32,
    pub matches: f64,
    /// The share of the fleet that the matches came from.
    pub sampled: f64,
    /// The share of the fleet that answers at all.
    pub heard: f64,
}

impl Finding {
    /// A wave that falls short costs a round trip, so this assumes fewer matches than were seen:
    /// few enough to be right nine times in ten.
    pub fn cautious(self) -> Self {
        Self { matches: (self.matches.sqrt() - 0.7).max(0.0).powi(2), ..self }
    }

    pub fn may_be_exact(&self) -> bool {
        self.matches / self.sampled < sketch_size(self.registered) as f64 / 2.0
    }

    /// The width that would fill the sketch.
    pub fn enough(&self) -> Cutoff {
        let registered = f64::from(self.registered);
        let share = (self.matches / self.sampled / registered).min(1.0);
        let witnesses = |n| share * n + (self.heard - share).max(0.0) * expected_calls(n);
        let size = sketch_size(self.registered) as f64;
        let mut agents = std::iter::successors(Some(size), |agents| Some(agents * 1.03));
        let enough = agents.find(|&n| n >= registered || witnesses(n) >= size + 2.0 * size.sqrt());
        covering(enough.expect("the widths grow without end"), self.registered)
    }

    /// As near to enough as it is worth going, and safe to go, from `width`.
    pub fn next_after(&self, width: Cutoff) -> Cutoff {
        let agents = width.share() * f64::from(self.registered);
        let [least, most] = [1.2, (MAX_GROWTH * self.heard).max(4.0)]
            .map(|growth| covering(agents * growth, self.registered));
        self.enough().clamp(least, most)
    }
}

/// Most of the fleet is rounded up to all of it, which is exact and checks on the stores too.
fn covering(agents: f64, registered: u32) -> Cutoff {
    let share = agents / f64::from(registered.max(1));
    if share > 0.7 { Cutoff::ALL } else { Cutoff::at_share(share) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn second_width(registered: u32, matches: f64) -> f64 {
        let width = first(registered);
        let finding = Finding { registered, matches, sampled: width.share(), heard: 1.0 };
        finding.cautious().next_after(width).share()
    }

    #[test]
    fn a_rare_question_goes_to_everyone_next_and_a_common_one_to_few() {
        assert_eq!(second_width(400_000, 0.0), 1.0);
        assert!((0.008..0.015).contains(&second_width(400_000, 240.0)));
    }

    #[test]
    fn a_huge_fleet_is_not_all_asked_on_the_word_of_the_first_wave() {
        assert!(second_width(4_000_000, 0.0) < 0.4);
    }
}
