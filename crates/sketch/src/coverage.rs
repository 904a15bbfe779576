//! The account of who was heard, and the test of whether more hosts are silent than is tolerated.

use serde::{Deserialize, Serialize};
use statrs::distribution::{Binomial, DiscreteCDF};
use tallyproof_registry::Settings;
use utoipa::ToSchema;

use crate::Doubt;

/// The accepted probability of an alarm when hosts fail at exactly the tolerated rate.
const FALSE_ALARMS: f64 = 0.001;

/// An unheard share this large always raises the alarm. Among a handful of hosts, the statistical
/// test would never do so.
const NEVER_TOLERATED: f64 = 0.2;

/// This many times the tolerated share always raises the alarm too, once it is [`MANY_UNHEARD`]
/// hosts. So 3% is never excused by default, where the statistical test would in 2,000 hosts.
const WELL_OVER: f64 = 1.5;
const MANY_UNHEARD: u32 = 10;

/// The accepted probability that one store looks short of hosts by chance. It is low because a
/// fleet has thousands of stores.
const FALSE_SHORTFALLS: f64 = 1e-6;

/// What the receipts of one query show. Only a querier can check a receipt, so in evidence these
/// figures rest on its signature.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Coverage {
    pub fleet: HostCounts,
    /// The counts for only those hosts that could match, going by their labels.
    pub scope: HostCounts,
    /// Hosts outside the scope that were neither heard nor waited for. `fleet` leaves them out.
    pub not_asked: u32,
    pub matched: u32,
    pub failed: u32,
    pub failed_in_scope: u32,
    /// How many of `failed_in_scope` lack a list that the question reads.
    #[serde(default, skip_serializing_if = "is_default")]
    pub lacking_in_scope: u32,
    /// In how many stores those are most of the heard hosts in scope.
    #[serde(default, skip_serializing_if = "is_default")]
    pub lacking_stores: u32,
    /// The absent hosts in the scope of which nothing can be assumed, which is all of them.
    /// Earlier releases counted only the silent hosts of unheard and short stores.
    pub in_unheard_stores: u32,
    /// How many of the silent hosts probably match: earlier matches that fell silent together,
    /// or [`Missed::hidden`](crate::Missed::hidden).
    pub probably_hidden: u32,
    /// How many matches may be absent, if chance chose the hosts that are silent in stores that are
    /// otherwise well. Version 3 took the switched-off hosts for random ones too.
    pub possibly_missed: u32,
    /// Members that have expired, and were not heard. `fleet` and every tolerance leave them out.
    #[serde(default, skip_serializing_if = "is_default")]
    pub dormant: u32,
    /// How many of the dormant hosts could match, going by their labels. `scope` leaves them out.
    #[serde(default, skip_serializing_if = "is_default")]
    pub dormant_in_scope: u32,
    /// Machines that the querier knows of and the registry lacks. Any of them may match.
    #[serde(default, skip_serializing_if = "is_default")]
    pub unregistered: u32,
    /// Whether the registry may lack more machines than those, as after a restore.
    #[serde(default, skip_serializing_if = "is_default")]
    pub registry_incomplete: bool,
    /// Whether the intervals allow for any number of those. Earlier releases' allowed for none.
    #[serde(default, skip_serializing_if = "is_default")]
    pub open_ended: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub direct_path: DirectPath,
}

/// What the path with no relay did for a query.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DirectPath {
    /// How many hosts were heard over it, and had not come through their relays.
    pub heard: u32,
    /// How many unheard hosts it could have asked, but for its bound.
    pub left_out: u32,
    /// Whether most of a sample of running hosts did not answer over it, or an unheard host in the
    /// scope had never been reached by it.
    pub was_down: bool,
}

pub(crate) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Some hosts, by whether they were heard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HostCounts {
    pub heard: u32,
    pub unheard: u32,
    /// Not heard, and for long neither heard nor checked in. `unheard` leaves them out.
    pub away: u32,
    pub switched_off: u32,
}

/// The fleet's tolerances when the question was asked, in parts per million, because evidence holds
/// only integers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tolerance {
    /// The share of the running hosts that may be unheard.
    pub unheard_ppm: u32,
    /// The share of all hosts that may be unheard or away.
    pub silent_ppm: u32,
    /// The share of all hosts that may be unheard, away or switched off.
    pub absent_ppm: u32,
}

impl Coverage {
    pub fn registered(&self) -> u64 {
        self.not_dormant() + u64::from(self.dormant)
    }

    /// The counts as they would be without the direct path, if its bound has left hosts unasked. Relays
    /// could otherwise hide a little more than it carries.
    pub fn by_relays_alone(&self) -> Option<HostCounts> {
        let (fleet, DirectPath { heard, left_out, .. }) = (self.fleet, self.direct_path);
        let (heard, unheard) =
            (fleet.heard.saturating_sub(heard), fleet.unheard.saturating_add(heard));
        (left_out > 0).then_some(HostCounts { heard, unheard, ..fleet })
    }

    /// The hosts of which the tolerances are shares.
    pub fn not_dormant(&self) -> u64 {
        self.fleet.total() + u64::from(self.not_asked)
    }

    /// Whether some members could match, going by their labels, and none of them was heard.
    pub fn hears_none_in_scope(&self) -> bool {
        self.scope.heard == 0 && (self.scope.absent() > 0 || self.dormant_in_scope > 0)
    }

    /// Each kind of host that could match, and gave no verdict.
    pub(crate) fn left_out(&self) -> impl Iterator<Item = Doubt> {
        let kinds = [
            (self.scope.unheard, Doubt::HostsUnheard),
            (self.scope.away, Doubt::HostsAway),
            (self.scope.switched_off, Doubt::HostsSwitchedOff),
            (self.dormant_in_scope, Doubt::HostsDormant),
            (self.failed_in_scope, Doubt::HostsFailed),
            (self.unregistered, Doubt::HostsUnregistered),
        ];
        kinds.into_iter().filter(|(hosts, _)| *hosts > 0).map(|(_, doubt)| doubt)
    }

    /// Whether the figures fit each other, and a fleet of this many members.
    pub(crate) fn adds_up_to(&self, members: usize) -> bool {
        let states = |it: HostCounts| [it.heard, it.unheard, it.away, it.switched_off];
        self.registered() == members as u64
            && states(self.scope).into_iter().zip(states(self.fleet)).all(|(some, all)| some <= all)
            && self.failed_in_scope <= self.failed.min(self.scope.heard)
            && self.lacking_in_scope <= self.failed_in_scope
            && self.lacking_stores <= self.lacking_in_scope
            && self.direct_path.heard <= self.fleet.heard
            && self.dormant_in_scope <= self.dormant
    }
}

impl HostCounts {
    pub fn total(self) -> u64 {
        u64::from(self.heard) + self.absent()
    }

    /// The hosts that were not heard, and gave no notice.
    pub fn silent(self) -> u64 {
        u64::from(self.unheard) + u64::from(self.away)
    }

    /// The hosts that were not heard, with notice or without.
    pub fn absent(self) -> u64 {
        self.silent() + u64::from(self.switched_off)
    }

    /// The hosts that should have answered.
    pub fn running(self) -> u64 {
        u64::from(self.heard) + u64::from(self.unheard)
    }

    /// The share of the running hosts that were not heard.
    pub fn unheard_share(self) -> f64 {
        f64::from(self.unheard) / self.running().max(1) as f64
    }

    /// The share of all the hosts that are away.
    pub fn away_share(self) -> f64 {
        f64::from(self.away) / self.total().max(1) as f64
    }

    /// Whether this store is *short*: it has significantly more unheard hosts, or more away hosts,
    /// than the fleet's rate of the same kind explains.
    pub fn is_short_for(self, fleet: Self) -> bool {
        let is_unlikely = |some: u32, hosts: u64, rate: f64| {
            // Nothing within two standard errors is rare, and the exact chance is slow to work out.
            let mean = rate * hosts as f64;
            f64::from(some) > mean + 2.0 * (mean * (1.0 - rate)).max(0.0).sqrt()
                && chance_of_at_least(some.into(), hosts, rate) < FALSE_SHORTFALLS
        };
        is_unlikely(self.unheard, self.running(), fleet.unheard_share())
            || is_unlikely(self.away, self.total(), fleet.away_share())
    }

    /// Whether this store counts as unheard: no host was heard, or the store is short and most
    /// hosts were not heard. So relays cannot keep it off the list by letting a few hosts through.
    /// A store that has closed for the night is not listed for the few dead hosts that it has.
    pub fn is_dark_for(self, fleet: Self) -> bool {
        let is_closed = u64::from(self.switched_off) >= self.silent();
        let missing = if is_closed { self.unheard.into() } else { self.silent() };
        missing > self.heard.into() && (self.heard == 0 || self.is_short_for(fleet))
    }

    /// The most of its running hosts that could be unheard, and not exceed the tolerance.
    pub fn most_tolerated(self, tolerance: Tolerance) -> u32 {
        let running = self.running() as u32;
        let (mut tolerated, mut too_many) = (0, running);
        while tolerated + 1 < too_many {
            let unheard = tolerated.midpoint(too_many);
            let counts = Self { heard: running - unheard, unheard, ..self };
            *if counts.exceeds(tolerance) { &mut too_many } else { &mut tolerated } = unheard;
        }
        tolerated
    }

    /// Whether more hosts are unheard than independent failures at the tolerated rate would
    /// explain.
    pub fn exceeds(self, tolerance: Tolerance) -> bool {
        let rate = f64::from(tolerance.unheard_ppm) / 1e6;
        let is_well_over = f64::from(self.unheard) * 1e6
            >= WELL_OVER * f64::from(tolerance.unheard_ppm) * self.running() as f64;
        self.unheard_share() >= NEVER_TOLERATED
            || (is_well_over && self.unheard >= MANY_UNHEARD)
            || (self.unheard_share() > rate
                && chance_of_at_least(self.unheard.into(), self.running(), rate) < FALSE_ALARMS)
    }
}

impl std::ops::AddAssign for HostCounts {
    fn add_assign(&mut self, other: Self) {
        self.heard += other.heard;
        self.unheard += other.unheard;
        self.away += other.away;
        self.switched_off += other.switched_off;
    }
}

impl std::ops::SubAssign for HostCounts {
    fn sub_assign(&mut self, other: Self) {
        self.heard -= other.heard;
        self.unheard -= other.unheard;
        self.away -= other.away;
        self.switched_off -= other.switched_off;
    }
}

impl From<Settings> for Tolerance {
    fn from(settings: Settings) -> Self {
        let ppm = |share: f64| (share * 1e6).round() as u32;
        Self {
            unheard_ppm: ppm(settings.tolerance()),
            silent_ppm: ppm(settings.tolerated_silent()),
            absent_ppm: ppm(settings.tolerated_absent),
        }
    }
}

/// The binomial tail: the probability that at least `some` of `hosts` are missing, if each is
/// missing independently with probability `rate`.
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
        let tolerance = Tolerance { unheard_ppm, silent_ppm: 0, absent_ppm: 0 };
        HostCounts { heard, unheard, away: 1000, switched_off: 1000 }.exceeds(tolerance)
    }

    #[test]
    fn a_large_fleet_is_held_closely_to_the_tolerance() {
        assert!(!exceeds(391_800, 8_200, 20_000));
        assert!(exceeds(391_600, 8_400, 20_000));
        assert!(exceeds(200_000, 40_000, 120_000));
    }

    #[test]
    fn a_store_is_unheard_if_most_of_it_is_missing_while_the_fleet_is_healthy() {
        let hosts = |heard, unheard| HostCounts { heard, unheard, ..HostCounts::default() };
        let fleet = hosts(397_000, 3000);
        assert!(hosts(2, 188).is_dark_for(fleet) && hosts(0, 1).is_dark_for(fleet));
        assert!(hosts(170, 20).is_short_for(fleet) && !hosts(170, 20).is_dark_for(fleet));
        assert!(!hosts(185, 5).is_short_for(fleet) && !hosts(1, 2).is_dark_for(fleet));
        assert!(!hosts(60, 130).is_dark_for(hosts(120_000, 280_000)));
    }

    #[test]
    fn a_store_that_is_away_is_unheard_and_one_that_is_closed_is_not() {
        let hosts =
            |heard, away, switched_off| HostCounts { heard, unheard: 0, away, switched_off };
        let fleet = hosts(380_000, 20_000, 0);
        assert!(hosts(0, 190, 0).is_dark_for(fleet) && hosts(5, 185, 0).is_dark_for(fleet));
        assert!(!hosts(0, 10, 180).is_dark_for(fleet) && !hosts(178, 12, 0).is_short_for(fleet));
        assert!(HostCounts { unheard: 10, ..hosts(180, 0, 0) }.is_short_for(fleet));
    }

    #[test]
    fn three_percent_is_too_many_in_a_fleet_of_hundreds() {
        assert!(exceeds(388, 12, 20_000) && !exceeds(389, 11, 20_000));
    }

    #[test]
    fn a_small_fleet_may_lose_a_host_by_chance_but_never_a_fifth() {
        assert!(!exceeds(38, 2, 20_000));
        assert!(exceeds(4, 1, 120_000));
        assert!(!exceeds(0, 0, 0));
    }
}
