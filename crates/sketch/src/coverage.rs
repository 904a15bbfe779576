//! The account of who was heard, and the test of whether more hosts are silent than is tolerated.

use serde::{Deserialize, Serialize};
use statrs::distribution::{Binomial, DiscreteCDF};
use tallyproof_registry::Settings;

/// How rarely hosts that fail at the tolerated rate may raise an alarm.
const FALSE_ALARMS: f64 = 0.001;

/// In a handful of hosts no silence is unlikely, so this share is too much in any case.
const NEVER_TOLERATED: f64 = 0.2;

/// How rarely chance may make one store look short of hosts. A fleet has thousands.
const FALSE_SHORTFALLS: f64 = 1e-6;

/// What the receipts of one query show. Only a querier can check a receipt, so in evidence these
/// figures rest on its signature.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Coverage {
    pub fleet: HostCounts,
    /// The same for the hosts that could match, going by their labels.
    pub scope: HostCounts,
    pub matched: u32,
    pub failed: u32,
    /// Unheard hosts in the scope whose store is unheard, or short of hosts.
    pub in_unheard_stores: u32,
    /// How many of the unheard hosts probably match: earlier matches that fell silent together,
    /// or [`Missed::hidden`](crate::Missed::hidden).
    pub probably_hidden: u32,
    /// See [`Missed::at_most`](crate::Missed::at_most). Evidence from before it was added lacks it.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub possibly_missed: u32,
}

fn is_zero(hosts: &u32) -> bool {
    *hosts == 0
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HostCounts {
    pub heard: u32,
    pub unheard: u32,
    pub switched_off: u32,
}

/// The fleet's settings when the question was asked. Evidence has no fractions.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tolerance {
    /// The share of the running hosts that may be unheard.
    pub unheard_ppm: u32,
    /// The share of all hosts that may be unheard or switched off.
    pub absent_ppm: u32,
}

impl HostCounts {
    pub fn total(self) -> u64 {
        self.running() + u64::from(self.switched_off)
    }

    /// The hosts that should have answered.
    pub fn running(self) -> u64 {
        u64::from(self.heard) + u64::from(self.unheard)
    }

    /// The share of the running hosts that were not heard.
    pub fn unheard_share(self) -> f64 {
        f64::from(self.unheard) / self.running().max(1) as f64
    }

    /// Whether this store lacks more hosts than it would if they were missing at the fleet's rate.
    pub fn is_short_for(self, fleet: Self) -> bool {
        let rate = fleet.unheard_share();
        self.unheard_share() > rate
            && chance_of_at_least(self.unheard.into(), self.running(), rate) < FALSE_SHORTFALLS
    }

    /// Whether this store counts as unheard. Relays cannot prevent that by letting a few hosts through.
    pub fn is_dark_for(self, fleet: Self) -> bool {
        self.unheard > self.heard && (self.heard == 0 || self.is_short_for(fleet))
    }

    /// Whether more are unheard than hosts that fail on their own, at the tolerated rate, explain.
    pub fn exceeds(self, tolerance: Tolerance) -> bool {
        let rate = f64::from(tolerance.unheard_ppm) / 1e6;
        self.unheard_share() >= NEVER_TOLERATED
            || (self.unheard_share() > rate
                && chance_of_at_least(self.unheard.into(), self.running(), rate) < FALSE_ALARMS)
    }
}

impl std::ops::AddAssign for HostCounts {
    fn add_assign(&mut self, other: Self) {
        self.heard += other.heard;
        self.unheard += other.unheard;
        self.switched_off += other.switched_off;
    }
}

impl From<Settings> for Tolerance {
    fn from(settings: Settings) -> Self {
        let ppm = |share: f64| (share * 1e6).round() as u32;
        Self { unheard_ppm: ppm(settings.tolerance()), absent_ppm: ppm(settings.tolerated_absent) }
    }
}

/// The chance that `some` or more of `hosts` are missing, if each is so on its own at this `rate`.
pub fn chance_of_at_least(some: u64, hosts: u64, rate: f64) -> f64 {
    match (some.checked_sub(1), Binomial::new(rate, hosts)) {
        (Some(fewer), Ok(missing)) => missing.sf(fewer),
        _ => 1.0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn exceeds(heard: u32, unheard: u32, unheard_ppm: u32) -> bool {
        let tolerance = Tolerance { unheard_ppm, absent_ppm: 0 };
        HostCounts { heard, unheard, switched_off: 1000 }.exceeds(tolerance)
    }

    #[test]
    fn a_large_fleet_is_held_closely_to_the_tolerance() {
        assert!(!exceeds(391_800, 8_200, 20_000));
        assert!(exceeds(391_600, 8_400, 20_000));
        assert!(exceeds(200_000, 40_000, 120_000));
    }

    #[test]
    fn a_store_is_dark_if_most_of_it_is_missing_and_the_fleet_is_not() {
        let hosts = |heard, unheard| HostCounts { heard, unheard, switched_off: 0 };
        let fleet = hosts(397_000, 3000);
        assert!(hosts(2, 188).is_dark_for(fleet) && hosts(0, 1).is_dark_for(fleet));
        assert!(hosts(170, 20).is_short_for(fleet) && !hosts(170, 20).is_dark_for(fleet));
        assert!(!hosts(185, 5).is_short_for(fleet) && !hosts(1, 2).is_dark_for(fleet));
        assert!(!hosts(60, 130).is_dark_for(hosts(120_000, 280_000)));
    }

    #[test]
    fn a_small_fleet_may_lose_a_host_by_chance_but_never_a_fifth() {
        assert!(!exceeds(38, 2, 20_000));
        assert!(exceeds(4, 1, 120_000));
        assert!(!exceeds(0, 0, 0));
    }
}
