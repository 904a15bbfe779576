use std::ops::Range;

use rand::{SeedableRng, rngs::StdRng};

use super::*;

const ROUND_TRIP: Duration = Duration::from_millis(200);
const PATIENCE: Duration = TUNING.patience;

fn at(ms: u64) -> Time {
    Duration::from_millis(ms).into()
}

fn seats(range: Range<u8>) -> Seats {
    range.collect()
}

/// A part of 100 hosts, which is asked at time zero.
fn flow(resting: Seats) -> Flow {
    let rng = &mut StdRng::seed_from_u64(0);
    Flow::new(at(0), seats(0..100), (resting, Seats::default()), Some(ROUND_TRIP), 8000.0, rng)
}

fn waits_until(flow: &Flow) -> Time {
    flow.waits_until(at(3000))
}

#[test]
fn a_part_is_waited_for_by_how_many_hosts_it_lacks_and_no_longer_than_an_outage() {
    let mut flow = Flow { helped_at: Some(at(0)), ..flow(Seats::default()) };
    assert_eq!(waits_until(&flow), at(200) + TUNING.longest_outage);
    for (heard, allowance) in
        [(0..60, TUNING.longest_outage), (60..98, 2 * PATIENCE), (98..99, PATIENCE)]
    {
        flow.hear(at(200), seats(heard));
        assert_eq!(waits_until(&flow), at(400) + allowance);
    }
    flow.hear(at(200), seats(99..100));
    assert!(waits_until(&flow) <= at(200) && !flow.lacks_receipts(at(200), at(3000)));
}

#[test]
fn no_news_extends_the_wait_beyond_the_last_moment() {
    let mut flow = flow(Seats::default());
    (0..20).for_each(|seat| _ = flow.hear(at(200 * u64::from(seat)), Seats::only(seat)));
    assert_eq!(waits_until(&flow), at(3000));
}

#[test]
fn a_part_is_timed_by_its_median_host() {
    let mut flow = flow(Seats::default());
    let timed = [(10, 0..40), (150, 40..60), (900, 60..100)];
    let timed = timed.map(|(ms, heard)| flow.hear(at(ms), seats(heard)));
    let median = Duration::from_millis(150);
    assert_eq!((timed, flow.round_trip), ([None, Some(median), None], median));
}

#[test]
fn resting_hosts_are_waited_for_again_once_most_of_them_are_back() {
    let mut flow = flow(seats(0..20));
    flow.hear(at(200), seats(20..100));
    assert!(waits_until(&flow) <= at(200) + PATIENCE);
    flow.hear(at(250), seats(0..11));
    assert!(flow.expected == seats(11..20) && waits_until(&flow) >= at(250) + 9 * PATIENCE);
}

#[test]
fn a_missing_host_is_still_asked_after_the_wait_for_it_has_ended() {
    let mut flow = flow(Seats::default());
    flow.hear(at(200), seats(1..100));
    flow.helped_at = Some(at(0));
    assert!(flow.lacks_receipts(waits_until(&flow) + PATIENCE, at(3000)));
    assert!(!flow.lacks_receipts(at(400) + TUNING.longest_outage, at(3000)));
}

/// When a flow sends its orders in the first second, if its turn comes this seldom.
fn orders_sent_at(turn_ms: u64) -> Vec<u64> {
    let mut rounds = flow(Seats::default()).receipt_orders;
    (0..1000)
        .filter(|&ms| {
            rounds
                .take(at(ms), (Duration::from_millis(120), 9), Duration::from_millis(turn_ms))
                .is_some()
        })
        .collect()
}

#[test]
fn an_order_is_first_repeated_when_its_reply_is_late_and_then_ever_more_slowly() {
    assert_eq!(orders_sent_at(1), [0, 160, 200, 250, 313, 392, 490, 613, 767, 927]);
}

#[test]
fn the_more_flows_lack_something_the_less_often_each_repeats() {
    assert_eq!(orders_sent_at(250), [0, 370, 620, 870]);
}
