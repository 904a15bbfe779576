//! How long a part's receipts are waited for, where no host or route of it is known to be poor.

use std::time::Duration;

use tallyproof_sketch::WaitedFor;

use super::flow::{Flow, Phase};
use crate::{Time, tuning::TUNING, wire::Seats};

/// A part's first silence is sat out for this long even after the last moment, since its link may be out.
const LONGEST_OUTAGE: Duration = Duration::from_millis(1330);

/// A slow host may also lose its first try.
const RETRY: Duration = Duration::from_millis(280);

/// How patient one query is.
#[derive(Clone, Copy)]
pub struct Terms {
    /// How late a host may be that has never been late before.
    pub patience: Duration,
    /// No patience prolongs a wait beyond this. Only lateness that load explains does.
    pub last_moment: Time,
    pub deadline: Time,
}

/// What the wait for one part takes from the whole sweep.
pub struct UsualWait {
    pub tolerated: usize,
    pub median_trip: Duration,
    /// How late its typical receipt has been. No part is taken to be later than that for a fault of its own.
    pub lag: Duration,
    pub heard: usize,
    /// Whether a host may have to ask for the sweep's pages before it can reply.
    pub is_paged: bool,
    /// Whether several queries have been open at once.
    pub has_company: bool,
}

impl UsualWait {
    /// Until when to wait for those hosts of a part that are `missing`, and why.
    pub fn of(&self, flow: &Flow, missing: Seats, terms: Terms) -> (Time, WaitedFor) {
        let (outlook, long) = (&flow.outlook, TUNING.long_patience);
        let (expected, resting) = (flow.expected & missing, flow.resting & missing);
        let mut until = Time::default();
        let mut allow = |time| until = until.max(time);
        // Other queries may have filled this part's link. Half of the time that is left stays for witnesses.
        let own_lag = if self.has_company { flow.news_at - flow.due_at() } else { Duration::ZERO };
        let lateness = self.lag.max(own_lag);
        let last_moment =
            terms.last_moment + lateness.min((terms.deadline - terms.last_moment) / 2);
        let quiet_since = flow.news_at.max(flow.due_behind(self.lag));
        let silent_for = |it: Duration| {
            (quiet_since + it).min(last_moment.max(flow.due_at() + it.min(LONGEST_OUTAGE)))
        };

        if !(flow.absent & missing).is_empty() {
            allow(flow.return_at.min(last_moment.max(flow.due_at())) + TUNING.longest_pause);
        }
        if !(flow.unnamed() & missing).is_empty() {
            allow(flow.unnamed_until.min(last_moment));
        }
        if !resting.is_empty() {
            // The more of the tolerance they use, the more they matter.
            let weight = (resting.len() as f64 / self.tolerated.max(1) as f64).min(1.0);
            let share = (long + outlook.trip).mul_f64(weight).saturating_sub(outlook.trip);
            allow(silent_for(share).min(flow.bulk_at + share));
        }
        if expected.is_empty() {
            return (until, WaitedFor::MissingHosts);
        }
        allow(self.tried_at(flow, last_moment));
        // Neighbours seldom crash together, so many are an outage or a queue.
        if expected.len() > TUNING.few_hosts.min(self.tolerated) {
            allow(silent_for(long));
        }
        allow(flow.closes_at(expected, terms.patience).min(last_moment));
        if !flow.lacks_most() {
            return (until, WaitedFor::MissingHosts);
        }
        // If nobody at all is heard, it may be the querier's own link that is out.
        let own_link = if self.heard == 0 { TUNING.wary_patience } else { Duration::ZERO };
        let silent_until = silent_for(long) + own_link;
        longer((until, WaitedFor::MissingHosts), (silent_until, WaitedFor::SilentStores))
    }

    /// When every relay has had the time for two tries. No host is given up on the word of one relay, even
    /// after the last moment. A primary that gathers receipts early can shorten its part's trip, but not the fleet's.
    fn tried_at(&self, flow: &Flow, last_moment: Time) -> Time {
        let trip = flow.outlook.trip.max(self.median_trip) + TUNING.shortest_pause;
        match flow.phase {
            Phase::Stragglers { since, shared_since } => {
                // A part that was late may be behind a queue, which its repeats meet too.
                let queue = flow.sample.unwrap_or_default().saturating_sub(flow.outlook.trip) / 2;
                let answered_at = since + queue + trip * (1 + u32::from(self.is_paged));
                answered_at.min(last_moment).max(shared_since + trip + TUNING.shortest_pause)
            }
            Phase::Shared { since } if flow.expected.len() > TUNING.few_hosts => since + trip,
            Phase::Shared { since } => (since + trip).max(last_moment),
            Phase::Unasked | Phase::Primary => flow.due_at() + TUNING.long_patience,
        }
    }
}

impl Flow {
    /// The fixed time after its bulk at which these few hosts have had their `patience`.
    fn closes_at(&self, hosts: Seats, patience: Duration) -> Time {
        let (short, wary) = (TUNING.short_patience, TUNING.wary_patience);
        let may_be_slow = match patience {
            // A slow host would have come late to the last sweep, and not missed it.
            _ if patience == wary => hosts - self.missed,
            _ if patience == short => hosts & self.outlook.nearly_late,
            _ => return self.late_at(patience),
        };
        if may_be_slow.is_empty() { self.late_at(short) } else { self.bulk_at + wary + RETRY }
    }
}

/// Of two waits that end together, the second gives the reason.
pub fn longer(first: (Time, WaitedFor), second: (Time, WaitedFor)) -> (Time, WaitedFor) {
    std::cmp::max_by_key(first, second, |it| it.0)
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use tallyproof_registry::StoreId;

    use super::{super::flow::Outlook, *};

    const TRIP: Duration = Duration::from_millis(200);

    fn at(ms: u64) -> Time {
        Duration::from_millis(ms).into()
    }

    fn seats(range: Range<u8>) -> Seats {
        range.collect()
    }

    /// A part of 100 hosts, for which every relay has been asked since time zero.
    fn flow(resting: Seats) -> Flow {
        let (slack, nearly_late, slow, very_slow, is_far, is_fragile) = Default::default();
        let outlook = Outlook {
            store: StoreId(0),
            routes: 9,
            asked_at: at(0),
            trip: TRIP,
            slack,
            is_far,
            nearly_late,
            slow,
            very_slow,
            is_fragile,
        };
        let mut flow = Flow::new(outlook, seats(0..100), resting, Seats::default());
        flow.phase = Phase::Stragglers { since: at(0), shared_since: at(0) };
        flow
    }

    fn waits_until(flow: &Flow) -> Time {
        waits_in_a_late_fleet(flow, Duration::ZERO)
    }

    fn waits_in_a_late_fleet(flow: &Flow, lag: Duration) -> Time {
        waits_by(UsualWait { lag, ..alone() }, flow)
    }

    fn alone() -> UsualWait {
        let (lag, is_paged, has_company) = Default::default();
        UsualWait { tolerated: 8000, median_trip: TRIP, lag, heard: 400_000, is_paged, has_company }
    }

    fn waits_by(rule: UsualWait, flow: &Flow) -> Time {
        let terms =
            Terms { patience: TUNING.short_patience, last_moment: at(3000), deadline: at(4300) };
        rule.of(flow, flow.expected | flow.absent, terms).0
    }

    #[test]
    fn a_part_is_waited_for_by_how_many_hosts_it_lacks_and_no_longer_than_the_long_patience() {
        let mut flow = flow(Seats::default());
        assert_eq!(waits_until(&flow), at(1600));
        for (heard, until) in [(0..60, 1600), (60..96, 540), (96..99, 540)] {
            flow.hear(at(200), seats(heard));
            assert_eq!((waits_until(&flow) - at(0)).as_millis(), until);
        }
        flow.hear(at(200), seats(99..100));
        assert!(waits_until(&flow) <= at(200));
    }

    #[test]
    fn a_silent_part_gets_all_its_time_on_top_of_the_whole_fleets_lateness() {
        let flow = flow(Seats::default());
        assert_eq!(waits_in_a_late_fleet(&flow, Duration::from_millis(900)), at(2500));
    }

    #[test]
    fn lateness_does_not_count_twice_for_a_part_that_it_has_timed() {
        let (mut flow, lag) = (flow(Seats::default()), Duration::from_millis(700));
        flow.hear(at(900), seats(0..60));
        flow.outlook.trip = TRIP + lag;
        assert_eq!(waits_in_a_late_fleet(&flow, lag), at(2300));
    }

    #[test]
    fn a_late_fleet_moves_the_last_moment_at_most_halfway_to_the_deadline() {
        let flow = flow(Seats::default());
        let lags = [1800, 3000].map(Duration::from_millis);
        assert_eq!(lags.map(|it| waits_in_a_late_fleet(&flow, it)), [at(3400), at(3650)]);
    }

    #[test]
    fn no_news_extends_the_wait_beyond_the_last_moment() {
        let mut flow = flow(Seats::default());
        (0..20).for_each(|seat| flow.hear(at(200 * u64::from(seat)), Seats::only(seat)));
        assert_eq!(waits_until(&flow), at(3000));
    }

    #[test]
    fn in_company_the_last_host_of_a_late_part_has_its_patience_until_halfway_to_the_deadline() {
        let until = [2900, 3500].map(|bulk_ms| {
            let mut flow = flow(Seats::default());
            flow.hear(at(bulk_ms), seats(0..99));
            waits_by(UsualWait { has_company: true, ..alone() }, &flow)
        });
        assert_eq!(until, [at(3240), at(3650)]);
    }

    #[test]
    fn a_part_is_timed_by_its_median_host() {
        let mut flow = flow(Seats::default());
        let timed = [(10, 0..40), (150, 40..60), (900, 60..100)].map(|(ms, heard)| {
            flow.hear(at(ms), seats(heard));
            flow.sample.map(|it| it.as_millis())
        });
        assert_eq!(timed, [None, Some(150), Some(150)]);
    }

    #[test]
    fn resting_hosts_are_waited_for_again_once_most_of_them_are_back() {
        let mut flow = flow(seats(0..20));
        flow.hear(at(200), seats(20..100));
        assert!(waits_until(&flow) <= at(200) + TUNING.longest_pause);
        flow.hear(at(250), seats(0..11));
        assert!(flow.expected == seats(11..20));
        assert!(waits_until(&flow) >= at(250) + TUNING.long_patience);
    }
}
