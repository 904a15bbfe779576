//! How long to wait for a host whose neighbours have been heard.
//!
//! Hosts die all the time in a large fleet, so nearly every answer waits this long for one. Flows go
//! on asking after the answer, and so show how late the running hosts really are.

use std::time::Duration;

use crate::tuning::TUNING;

pub struct Patience(Duration);

impl Default for Patience {
    fn default() -> Self {
        Self(TUNING.initial_rtt)
    }
}

impl Patience {
    /// Takes one figure for each part, so that no store weighs more than its size.
    pub fn update(&mut self, mut lateness: Vec<Duration>, hosts: usize) {
        lateness.sort_unstable();
        let tolerated = (hosts as f64 * TUNING.too_late) as usize;
        let enough = lateness.iter().rev().nth(tolerated).copied().unwrap_or_default();
        self.0 = (self.0 * 3 + enough.min(TUNING.longest_outage / 2)) / 4;
    }

    /// A sweep of a small fleet is too small to show the rarest delays. Each repeat leaves a fixed
    /// share of the late hosts, so the repeats that it needs grow with the logarithm of the gap.
    pub fn for_fleet_of(&self, hosts: usize) -> Duration {
        let unseen = -(hosts.max(1) as f64 * TUNING.too_late).ln();
        self.0 + TUNING.shortest_pause.mul_f64(unseen.max(0.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOSTS: usize = 400_000;

    /// What is learned from sweeps in which this many of 2,000 parts are this late, and the others
    /// 50 ms.
    fn learned(parts: usize, late_ms: u64) -> u128 {
        let lateness = |part| Duration::from_millis(if part < parts { late_ms } else { 50 });
        let mut patience = Patience::default();
        (0..40).for_each(|_| patience.update((0..2000).map(lateness).collect(), HOSTS));
        patience.for_fleet_of(HOSTS).as_millis()
    }

    #[test]
    fn it_follows_the_late_hosts_of_many_parts_and_not_of_a_few() {
        assert_eq!(learned(3, 300), learned(0, 0));
        assert!(learned(0, 0) < 100 && (290..400).contains(&learned(100, 300)));
    }

    #[test]
    fn no_lateness_makes_it_as_long_as_an_outage() {
        assert!(learned(2000, 5000) <= TUNING.longest_outage.as_millis() / 2);
    }

    #[test]
    fn a_fleet_that_is_too_small_to_show_rare_delays_gets_more() {
        let [small, large] = [1000, HOSTS].map(|it| Patience::default().for_fleet_of(it));
        assert!(small > large + TUNING.shortest_pause);
    }
}
