//! When a monitor is due, fires and recovers.
//!
//! A monitor uses the receipt count and not the sampled count, so the only noise comes from unheard
//! hosts. It fires as soon as more than `above` hosts are known to match. It recovers when at most
//! `above` could match, allowing for the missing hosts. In between, its state does not change.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tallyproof_ledger::Revision;
use tallyproof_sketch::{Answer, Status};

use crate::monitor::{Check, EventType, Health};

/// Every state change except firing needs two checks in a row. The second check comes within this
/// long.
const CONFIRM_WITHIN_S: u32 = 30;

/// The margin allowed for missing hosts. It is far more than the 2 standard errors of an answer's
/// interval, since a monitor checks thousands of times a day, and small counts are skewed. With 3,
/// a count just above the threshold flapped within a week.
const STANDARD_ERRORS: f64 = 5.0;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct State {
    pub firing_since: Option<Timestamp>,
    pub health: Health,
    pub last_check: Option<Check>,
    /// The revision of the definition that the last check used.
    pub checked_revision: Revision,
    /// How many checks there have been, which is also the next check's number.
    pub checks: u64,
    pub events: u64,
}

impl State {
    /// Periods are counted from the epoch, so that monitors fall due together and share sweeps. A
    /// last check stamped in a later period, by a querier whose clock was ahead, does not delay the
    /// next.
    pub fn is_due(&self, every_s: u32, above: u32, now: Timestamp) -> bool {
        let Some(last) = &self.last_check else { return true };
        let is_unconfirmed =
            last.health() != self.health || (self.firing_since.is_some() && is_clear(last, above));
        let period_s = if is_unconfirmed { every_s.min(CONFIRM_WITHIN_S) } else { every_s };
        let period = |time: Timestamp| time.as_second() / i64::from(period_s);
        period(now) != period(last.at)
    }

    /// Takes in a check, and returns the events that it causes.
    pub fn update(&mut self, check: Check, above: u32) -> Vec<EventType> {
        let mut events = Vec::new();
        let before = self.last_check.as_ref();

        // Receipts cannot be forged, so even a suspect answer can show a rise.
        if self.firing_since.is_none() && check.count > Some(above.into()) {
            self.firing_since = Some(check.at);
            events.push(EventType::Firing);
        } else if is_clear(&check, above)
            && before.is_some_and(|before| is_clear(before, above))
            && self.firing_since.take().is_some()
        {
            events.push(EventType::Recovered);
        }

        // Alternating suspect and refused answers also confirm that the monitor is no longer
        // verified.
        let is_confirmed = before.is_some_and(|before| match self.health {
            Health::Verified => before.health() != Health::Verified,
            _ => before.health() == check.health(),
        });
        if is_confirmed && check.health() != self.health {
            self.health = check.health();
            events.push(match self.health {
                Health::Verified => EventType::Resumed,
                Health::Suspect => EventType::Suspect,
                Health::Stopped => EventType::Stopped,
            });
        }
        self.last_check = Some(check);
        events
    }
}

/// Makes a check from an answer. `unconfirmed` counts earlier matches that have now said neither yes
/// nor no, such as a host whose scanner was stopped. They may still match, so `at_most` includes
/// them.
pub fn answered(at: Timestamp, answer: &Answer, unconfirmed: u64) -> Check {
    // An incomplete answer's count of 0 is treated as unknown, since it would read as good news.
    let is_known = |&count: &u64| count > 0 || answer.status != Status::Incomplete;
    let count = answer.count.and(answer.matching_receipts).filter(is_known);
    Check {
        at,
        status: answer.status,
        reason: answer.reason.clone(),
        count,
        at_most: count.map(|count| count + most_matches_missing(count, answer).max(unconfirmed)),
        answer_id: None,
    }
}

pub fn refused(at: Timestamp, reason: String) -> Check {
    let (status, reason) = (Status::Refused, Some(reason));
    Check { at, status, reason, count: None, at_most: None, answer_id: None }
}

fn is_clear(check: &Check, above: u32) -> bool {
    check.status == Status::Verified && check.at_most.is_some_and(|most| most <= above.into())
}

/// An upper bound on the matches among missing hosts. They are assumed to match as often as the
/// heard hosts, and earlier matches to match still. Unlike an answer's interval, it does not assume
/// that every host of an unheard store matches. Otherwise one such store would keep every monitor
/// firing, and the next outbreak would raise no event.
fn most_matches_missing(count: u64, answer: &Answer) -> u64 {
    let missing = answer.unheard_count + answer.switched_off;
    let heard = answer.registered.saturating_sub(missing).max(1);
    let expected = count as f64 * missing as f64 / heard as f64;
    let by_chance = (expected + STANDARD_ERRORS * expected.sqrt()).round() as u64;
    let matched_before = (answer.silent_hosts.len() + answer.switched_off_hosts.len()) as u64;
    by_chance.max(matched_before).min(missing)
}

#[cfg(test)]
mod tests {
    use EventType::*;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    const FLEET: u64 = 400_000;

    fn answer(status: Status, receipts: u64, unheard_count: u64) -> Answer {
        let (count, matching_receipts) = (Some(receipts), Some(receipts));
        let registered = FLEET;
        Answer { status, count, matching_receipts, unheard_count, registered, ..Answer::default() }
    }

    fn verified(receipts: u64) -> Answer {
        answer(Status::Verified, receipts, 0)
    }

    /// The events, each with the position of the answer that caused it.
    fn events(above: u32, answers: impl IntoIterator<Item = Answer>) -> Vec<(usize, EventType)> {
        let mut state = State::default();
        let caused = |(at, answer)| {
            let events = state.update(answered(Timestamp::UNIX_EPOCH, &answer, 0), above);
            events.into_iter().map(move |event| (at, event))
        };
        answers.into_iter().enumerate().flat_map(caused).collect()
    }

    #[test]
    fn a_monitor_fires_at_the_first_count_above_and_recovers_at_the_second_clear_check() {
        let counts = [0, 10, 11, 40, 10, 12, 3, 3, 0, 11];
        assert_eq!(events(10, counts.map(verified)), [(2, Firing), (7, Recovered), (9, Firing)]);
    }

    #[test]
    fn the_sampled_count_is_ignored() {
        let noisy = [2600, 3400, 2700, 2800, 3300].map(Some);
        let with = |receipts| noisy.map(|count| Answer { count, ..verified(receipts) });
        assert_eq!(events(3000, with(3000)), []);
        assert_eq!(events(3000, with(3001)), [(0, Firing)]);
    }

    #[test]
    fn hosts_that_come_and_go_do_not_make_a_count_near_the_threshold_flap() {
        let mut rng = StdRng::seed_from_u64(1);
        for (matches, above) in [(300, 299), (300, 297), (3000, 2990), (3000, 2979), (3000, 2960)] {
            let week = (0..10_000).map(|_| {
                let away = (0..matches).filter(|_| rng.random_bool(0.007)).count() as u64;
                answer(Status::Verified, matches - away, FLEET * 7 / 1000)
            });
            let kinds: Vec<_> = events(above, week).into_iter().map(|(_, kind)| kind).collect();
            assert_eq!(kinds, [Firing], "{matches} matches, above {above}");
        }
    }

    #[test]
    fn hiding_or_switching_off_the_matches_is_no_recovery() {
        let hidden = answer(Status::Suspect, 0, 40);
        assert_eq!(events(10, [verified(40), hidden.clone(), hidden]), [(0, Firing), (2, Suspect)]);

        let off = Answer { switched_off: 9, switched_off_hosts: vec!["h".into()], ..verified(0) };
        assert_eq!(events(0, [verified(1), off.clone(), off]), [(0, Firing)]);

        let night = Answer { switched_off: FLEET * 3 / 10, ..verified(2100) };
        assert_eq!(events(2500, [verified(3000), night.clone(), night]), [(0, Firing)]);
    }

    #[test]
    fn an_unheard_store_without_earlier_matches_does_not_keep_a_monitor_firing() {
        let dark = Answer { interval: Some([0, 190]), ..answer(Status::Verified, 0, 190) };
        assert_eq!(events(0, [verified(5), dark.clone(), dark]), [(0, Firing), (2, Recovered)]);
    }

    #[test]
    fn a_change_of_health_needs_two_answers_in_a_row() {
        use Status::{Incomplete as I, Suspect as S, Verified as V};
        let answers = [V, S, V, S, S, S, V, S, I, I, V, V, S, I].map(|it| answer(it, 0, 0));
        assert_eq!(events(0, answers), [(4, Suspect), (9, Stopped), (11, Resumed), (13, Stopped)]);
    }

    #[test]
    fn a_monitor_is_due_once_a_period_and_sooner_when_a_change_needs_confirming() {
        let at = |second| Timestamp::from_second(second).unwrap();
        let mut state = State::default();
        state.update(answered(at(7300), &verified(0), 0), 0);
        let due = |state: &State, seconds: [i64; 3]| seconds.map(|s| state.is_due(3600, 0, at(s)));
        assert_eq!(due(&state, [10_799, 10_800, 100]), [false, true, true]);
        state.update(refused(at(10_800), "overloaded".into()), 0);
        assert_eq!(due(&state, [10_801, 10_829, 10_830]), [false, false, true]);
    }
}
