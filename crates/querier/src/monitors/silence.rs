//! Whether a monitor's earlier matches have fallen silent together.
//!
//! A sweep knows only the matches that have testified, and those of a monitor that is under its
//! threshold never do. Malware that stops the agents of its hosts would keep such a monitor healthy.
//! See journal/many-monitors.md.

use serde::{Deserialize, Serialize};
use tallyproof_sketch::{HostCounts, TOLERATED_LOSS, chance_of_at_least};

/// The accepted probability, for each of the two kinds of silence, that chance passes for hiding.
const FALSE_ALARMS: f64 = 0.0005;

/// A floor on the assumed share of silent hosts, however healthy the fleet is.
const LEAST_RATE: f64 = 0.002;

/// What one check shows of the hosts that matched before it.
#[derive(Clone, Copy, Default)]
pub struct Fates {
    /// Heard, and did not say no.
    pub left: u64,
    pub cured: u64,
    pub unheard: u64,
    pub away: u64,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Silence {
    /// How many of the silent matches would have been cured by now, going by those that were heard.
    /// Otherwise the few that have died would pile up, and seem to have gone silent together.
    discounted: f64,
}

impl Silence {
    /// Takes in a check that counted `matched`. Returns how many earlier matches are silent, if chance
    /// does not explain that, and they are enough to matter.
    pub fn judge(&mut self, fates: Fates, matched: u64, fleet: HostCounts) -> Option<u64> {
        let (heard, silent) = (fates.left + fates.cured, fates.unheard + fates.away);
        self.discounted = self.discounted.min(silent as f64);
        let judged = silent - self.discounted.round() as u64;
        // The hosts that have been silent for longest are discounted first.
        let unheard = judged.min(fates.unheard);
        let is_unlikely = |some: u64, of: u64, rate: f64| {
            some > 1 && chance_of_at_least(some, of, rate.max(LEAST_RATE)) < FALSE_ALARMS
        };
        if is_unlikely(unheard, heard + unheard, fleet.unheard_share())
            || is_unlikely(judged - unheard, heard + judged, fleet.away_share())
        {
            return (judged as f64 > TOLERATED_LOSS * (matched + judged) as f64).then_some(judged);
        }
        let cured_share = fates.cured as f64 / heard.max(1) as f64;
        self.discounted += (silent as f64 - self.discounted) * cured_share;
        None
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    const FLEET: HostCounts =
        HostCounts { heard: 377_300, unheard: 2700, away: 20_000, switched_off: 0 };

    fn judge(silence: &mut Silence, [left, cured, unheard, away]: [u64; 4]) -> Option<u64> {
        silence.judge(Fates { left, cured, unheard, away }, left, FLEET)
    }

    #[test]
    fn matches_that_go_silent_together_are_noticed_until_they_are_back() {
        let silence = &mut Silence::default();
        let checks = [[7, 0, 1, 0], [2, 0, 6, 0], [0, 2, 6, 0], [0, 0, 0, 6], [0, 5, 0, 1]];
        assert_eq!(checks.map(|it| judge(silence, it)), [None, Some(6), Some(6), Some(6), None]);
    }

    #[test]
    fn matches_that_go_silent_one_by_one_are_noticed() {
        let silence = &mut Silence::default();
        assert_eq!((0..12).find_map(|gone| judge(silence, [11 - gone, 0, 1, gone])), Some(6));
    }

    #[test]
    fn earlier_cures_do_not_cover_for_matches_that_go_silent_later() {
        let silence = &mut Silence::default();
        let checks = [[0, 950, 7, 43], [0, 0, 0, 50], [0, 0, 5, 50]];
        assert_eq!(checks.map(|it| judge(silence, it)), [None, None, Some(5)]);
    }

    /// Matches come and go, some miss a check, and those that die are never heard again.
    #[test]
    fn ordinary_churn_troubles_hardly_any_of_5000_monitors() {
        let (mut rng, mut troubled) = (StdRng::seed_from_u64(1), [0; 200]);
        let mut some = |of: u64, share| (0..of).filter(|_| rng.random_bool(share)).count() as u64;
        for monitor in 0..5000 {
            let (matches, mut silence, mut dead) = (1 + monitor % 20, Silence::default(), 0);
            for count in &mut troubled {
                dead += some(matches, 0.002);
                let unheard = some(matches, 0.007);
                let cured = some(matches - unheard, 0.05);
                let fates = [matches - unheard - cured, cured, unheard, dead];
                *count += u32::from(judge(&mut silence, fates).is_some());
            }
        }
        let mean = f64::from(troubled.iter().sum::<u32>()) / 200.0;
        println!("{mean} at a time, and {} at the end", troubled[199]);
        assert!(mean < 5.0, "{troubled:?}");
    }
}
