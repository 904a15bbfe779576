//! How fast content may be downloaded. Without this, a fleet whose relays withhold a list would fill
//! the queriers' links, and each store its own.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use tallyproof_registry::{RelayId, StoreId};

/// A share may be overdrawn by this long.
const BURST: Duration = Duration::from_secs(2);
/// A node that keeps calling can make others' estimates no longer than this. At this pause, 400,000
/// hosts stay within the calls that the queriers can take.
const LONGEST_WAIT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Downloader {
    HostOf(StoreId),
    Relay(RelayId),
}

/// Hosts and relays have separate shares, so that relays cannot close the way round themselves.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Share {
    Of(Downloader),
    AllHosts,
    AllRelays,
}

impl Share {
    fn bytes_per_s(self) -> f64 {
        match self {
            Self::Of(Downloader::HostOf(_)) => 200e3,
            Self::Of(Downloader::Relay(_)) => 1e6,
            Self::AllHosts => 100e6,
            Self::AllRelays => 200e6,
        }
    }
}

#[derive(Default)]
pub struct Pace(HashMap<Share, Debt>);

struct Debt {
    /// When all that was admitted will have been paid for.
    paid_at: Instant,
    /// When the last who was turned away was told to come.
    queue_ends: Instant,
}

impl Pace {
    /// Those who are turned away are told times that are as far apart as their downloads must be.
    pub fn admit(&mut self, now: Instant, who: Downloader, bytes: usize) -> Result<(), Duration> {
        let all = if let Downloader::Relay(_) = who { Share::AllRelays } else { Share::AllHosts };
        let cost = |share: Share| Duration::from_secs_f64(bytes as f64 / share.bytes_per_s());
        for share in [Share::Of(who), all] {
            let debt = self.debt(now, share);
            if debt.paid_at > now + BURST {
                let wait = (debt.queue_ends + cost(share)).max(debt.paid_at - BURST) - now;
                debt.queue_ends = now + wait.min(LONGEST_WAIT);
                return Err(wait.min(LONGEST_WAIT.mul_f64(rand::random_range(0.5..1.0))));
            }
        }
        for share in [Share::Of(who), all] {
            let debt = self.debt(now, share);
            debt.paid_at = debt.paid_at.max(now) + cost(share);
        }
        Ok(())
    }

    fn debt(&mut self, now: Instant, share: Share) -> &mut Debt {
        self.0.entry(share).or_insert(Debt { paid_at: now, queue_ends: now })
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;
    use std::collections::BinaryHeap;

    use super::*;

    /// How many seconds until all of these hosts are served, and how many calls each makes.
    fn stampede(hosts: u32, stores: u32, bytes: usize) -> (f64, f64) {
        let (mut pace, start) = (Pace::default(), Instant::now());
        let mut due = BinaryHeap::from_iter((0..hosts).map(|host| Reverse((start, host))));
        let (mut last, mut calls) = (start, 0.0);
        while let Some(Reverse((now, host))) = due.pop() {
            let outcome = pace.admit(now, Downloader::HostOf(StoreId(host % stores)), bytes);
            due.extend(outcome.err().map(|wait| Reverse((now + wait, host))));
            (last, calls) = (now, calls + 1.0);
        }
        ((last - start).as_secs_f64(), calls / f64::from(hosts))
    }

    #[test]
    fn a_store_and_the_fleet_get_their_shares_and_no_more() {
        for (hosts, stores) in [(200, 1), (100_000, 5000)] {
            let (took_s, calls) = stampede(hosts, stores, 40_000);
            assert!((37.0..60.0).contains(&took_s) && calls < 2.5, "{took_s} s, {calls} calls");
        }
    }

    #[test]
    fn a_greedy_store_and_greedy_relays_leave_other_hosts_their_turn() {
        let (mut pace, now) = (Pace::default(), Instant::now());
        for relay in 0..3000 {
            pace.admit(now, Downloader::Relay(RelayId(relay)), 10 << 20).ok();
            pace.admit(now, Downloader::HostOf(StoreId(0)), 10 << 20).ok();
        }
        assert_eq!(pace.admit(now, Downloader::HostOf(StoreId(1)), 10 << 20), Ok(()));
    }
}
