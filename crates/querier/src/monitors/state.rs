//! When a monitor is due, fires and recovers.
//!
//! The count has no sampling error, so the only noise comes from unheard hosts. A monitor
//! fires as soon as more than `above` hosts have matched and not since said no. It recovers when
//! at most `above` could match, allowing for the hosts that are missing or fail. In between, its
//! state does not change.
//! While it is firing, it calls again whenever the outbreak has doubled.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tallyproof_api::monitor::{Check, EventType, Health};
use tallyproof_ledger::Revision;
use tallyproof_sketch::{AgentSet, Answer, Status};

/// Every state change except firing needs two checks in a row. The second check comes within this
/// long.
const CONFIRM_WITHIN_S: u32 = 30;

/// The margin allowed for missing hosts. It is far more than the 2 standard errors of an answer's
/// interval, since a monitor checks thousands of times a day, and small counts are skewed. With 3,
/// a count just above the threshold flapped within a week.
const STANDARD_ERRORS: f64 = 5.0;

/// An outbreak has spread when it is this many times its `least_size`.
const SPREAD: u64 = 2;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct State {
    pub firing_since: Option<Timestamp>,
    /// The matches at the last `firing` or `spread` event, with the unconfirmed, or less if the
    /// outbreak has surely shrunk since. Otherwise one host that is never cured would mask a new outbreak.
    pub least_size: u64,
    /// These three are from the last check that had an answer.
    pub unconfirmed_count: u64,
    pub unconfirmed_hosts: Vec<String>,
    pub warnings: Vec<String>,
    /// Whether `last_check` is the only one of this question.
    pub is_first_check: bool,
    pub health: Health,
    pub last_check: Option<Check>,
    /// The revision of the definition that the last check used.
    pub checked_revision: Revision,
    /// How many checks there have been, which is also the next check's number.
    pub checks: u64,
    pub events: u64,
    /// The number of the last `firing` or `spread` event.
    pub last_alarm: u64,
    /// Whether the webhook has moved since it accepted that event.
    pub has_new_webhook: bool,
    /// Whether the webhook has yet to hear of `health`.
    pub owes_health: bool,
    /// Hosts that may have matched under 0.1.0, and have not answered since.
    pub unknown: Option<AgentSet>,
}

impl State {
    /// Periods are counted from the epoch, so that monitors fall due together and share sweeps. A
    /// last check stamped in a later period, by a querier whose clock was ahead, does not delay the
    /// next.
    pub fn is_due(&self, every_s: u32, above: u32, now: Timestamp) -> bool {
        let Some(last) = &self.last_check else { return true };
        let is_unconfirmed =
            last.health() != self.health || (self.firing_since.is_some() && is_clear(last, above));
        let is_owed = is_unconfirmed || last.status == Status::Refused;
        let period_s = if is_owed { every_s.min(CONFIRM_WITHIN_S) } else { every_s };
        let period = |time: Timestamp| time.as_second() / i64::from(period_s);
        period(now) != period(last.at)
    }

    /// A question is not shown as healthy before it has once been verified, although the event
    /// still waits for a second check.
    pub fn shown_health(&self) -> Health {
        let first = self.last_check.as_ref().filter(|_| self.is_first_check);
        first.filter(|_| self.health == Health::Verified).map_or(self.health, Check::health)
    }

    /// Takes in a check, and returns the events that it causes. A monitor that is firing fires again
    /// unless it `has_told` of that.
    pub fn update(&mut self, check: Check, above: u32, has_told: bool) -> Vec<EventType> {
        let mut events = Vec::new();
        let before = self.last_check.as_ref();

        // Receipts cannot be forged, so even a suspect answer can show a rise.
        let (count, fires_at) = (check.count.unwrap_or(0), u64::from(above) + 1);
        // Unplugging the matches must not make room for as many new ones.
        let size = count + check.unconfirmed;
        let surely_at_most = before.and_then(ceiling).zip(ceiling(&check)).map(|(a, b)| a.max(b));
        let is_firing = self.firing_since.is_some();
        if size >= fires_at && !(is_firing && has_told) {
            self.firing_since.get_or_insert(check.at);
            self.has_new_webhook = false;
            (self.least_size, self.last_alarm) = (size, self.events);
            events.push(EventType::Firing);
        } else if is_firing && size >= SPREAD * self.least_size.max(fires_at) {
            self.has_new_webhook = false;
            (self.least_size, self.last_alarm) = (size, self.events);
            events.push(EventType::Spread);
        } else if is_firing && self.has_new_webhook && is_open(&check, above) {
            (self.has_new_webhook, self.last_alarm) = (false, self.events);
            events.push(EventType::Firing);
        } else if is_firing && let Some(most) = surely_at_most {
            self.least_size = self.least_size.min(most);
            if most < fires_at {
                (self.firing_since, self.unknown) = (None, None);
                events.push(EventType::Recovered);
            }
        }

        // Alternating suspect and refused answers also confirm that the monitor is no longer
        // verified.
        let is_confirmed = before.is_some_and(|before| match self.health {
            Health::Verified => before.health() != Health::Verified,
            _ => before.health() == check.health(),
        });
        let is_owed = self.owes_health && self.health != Health::Verified;
        if is_confirmed && (check.health() != self.health || is_owed) {
            (self.health, self.owes_health) = (check.health(), false);
            events.push(match self.health {
                Health::Verified => EventType::Resumed,
                Health::Suspect => EventType::Suspect,
                Health::Stopped => EventType::Stopped,
            });
        }
        self.is_first_check = self.last_check.replace(check).is_none();
        events
    }
}

/// Makes a check from an answer. `unconfirmed` counts earlier matches that have now said neither yes
/// nor no, such as a host whose scanner was stopped. They may still match, so `at_most` includes
/// them.
pub fn answered(at: Timestamp, answer: &Answer, unconfirmed: u64) -> Check {
    // An incomplete answer's count of 0 is treated as unknown, since it would read as good news.
    let is_known = |&count: &u64| count > 0 || answer.status != Status::Incomplete;
    let count = answer.count.filter(is_known);
    Check {
        at,
        status: answer.status,
        reason: answer.reason.clone(),
        count,
        unconfirmed,
        at_most: count.map(|count| count + most_matches_missing(count, answer).max(unconfirmed)),
        answer_id: None,
    }
}

pub fn refused(at: Timestamp, reason: String) -> Check {
    let (status, reason) = (Status::Refused, Some(reason));
    Check { at, status, reason, count: None, unconfirmed: 0, at_most: None, answer_id: None }
}

fn is_clear(check: &Check, above: u32) -> bool {
    ceiling(check).is_some_and(|most| most <= above.into())
}

/// Whether the fleet was asked, and more than `above` may match.
fn is_open(check: &Check, above: u32) -> bool {
    check.status != Status::Refused && !is_clear(check, above)
}

/// Only a healthy check can show that there are no more matches than this.
fn ceiling(check: &Check) -> Option<u64> {
    check.at_most.filter(|_| check.health() == Health::Verified)
}

/// An upper bound on the matches among hosts that are missing or fail. They are assumed to match as
/// often as the rest, and earlier matches to match still. Unlike an answer's interval, it does not
/// assume that all of them match. Otherwise one unheard store would keep every monitor firing, and
/// the next outbreak would raise no event.
fn most_matches_missing(count: u64, answer: &Answer) -> u64 {
    let missing = answer.unheard_count + answer.switched_off + answer.failed_count;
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
        let (count, registered) = (Some(receipts), FLEET);
        Answer { status, count, unheard_count, registered, ..Answer::default() }
    }

    fn verified(receipts: u64) -> Answer {
        answer(Status::Verified, receipts, 0)
    }

    /// The events, each with the position of the answer that caused it.
    fn events(above: u32, answers: impl IntoIterator<Item = Answer>) -> Vec<(usize, EventType)> {
        let mut state = State::default();
        let caused = |(at, answer)| {
            let events = state.update(answered(Timestamp::UNIX_EPOCH, &answer, 0), above, true);
            events.into_iter().map(move |event| (at, event))
        };
        answers.into_iter().enumerate().flat_map(caused).collect()
    }

    #[test]
    fn a_monitor_fires_at_the_first_count_above_and_recovers_at_the_second_clear_check() {
        let counts = [0, 10, 11, 21, 10, 12, 3, 3, 0, 11];
        assert_eq!(events(10, counts.map(verified)), [(2, Firing), (7, Recovered), (9, Firing)]);
    }

    #[test]
    fn a_firing_monitor_calls_again_each_time_the_outbreak_doubles() {
        let counts = [3, 5, 6, 11, 100, 199, 200];
        assert_eq!(
            events(0, counts.map(verified)),
            [(0, Firing), (2, Spread), (4, Spread), (6, Spread)]
        );
    }

    #[test]
    fn a_host_that_is_never_cured_does_not_mask_the_next_outbreak() {
        assert_eq!(events(0, [900, 1, 1, 30].map(verified)), [(0, Firing), (3, Spread)]);
    }

    #[test]
    fn matches_that_were_unplugged_do_not_mask_as_many_new_ones() {
        let mut state = State::default();
        let events = [(40, 0), (0, 40), (39, 40), (40, 40), (80, 0)].map(|(count, unconfirmed)| {
            state.update(answered(Timestamp::UNIX_EPOCH, &verified(count), unconfirmed), 0, true)
        });
        assert_eq!(events, [vec![Firing], vec![], vec![], vec![Spread], vec![]]);
    }

    #[test]
    fn matches_that_return_after_a_dip_a_night_or_hiding_are_no_spread() {
        let night = Answer { switched_off: FLEET * 8 / 10, ..verified(600) };
        let hidden = answer(Status::Suspect, 600, 2400);
        for low in [vec![verified(600)], vec![night; 3], vec![hidden; 3]] {
            let answers = [vec![verified(3000)], low, vec![verified(3000)]].concat();
            assert!(events(0, answers).iter().all(|&(_, kind)| kind != Spread));
        }
    }

    #[test]
    fn a_new_webhook_hears_once_of_an_alarm_that_can_be_neither_repeated_nor_ended() {
        let mut state = State::default();
        let mut update = |answer: Answer, is_moved| {
            state.has_new_webhook |= is_moved;
            let has_told = !state.has_new_webhook;
            state.update(answered(Timestamp::UNIX_EPOCH, &answer, 0), 2500, has_told)
        };
        let night = || Answer { switched_off: FLEET * 3 / 10, ..verified(2100) };
        assert_eq!(update(verified(3000), false), [Firing]);
        assert_eq!([update(night(), true), update(night(), false)], [vec![Firing], vec![]]);
    }

    #[test]
    fn a_question_that_fails_from_the_start_is_never_shown_as_healthy() {
        let mut state = State::default();
        for _ in 0..3 {
            state.update(
                answered(Timestamp::UNIX_EPOCH, &answer(Status::Incomplete, 0, 0), 0),
                0,
                true,
            );
            assert_eq!(state.shown_health(), Health::Stopped);
        }
    }

    #[test]
    fn the_sampled_count_is_ignored() {
        let noisy = [2600, 3400, 2700, 2800, 3300].map(Some);
        let with = |receipts| noisy.map(|estimate| Answer { estimate, ..verified(receipts) });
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
        state.update(answered(at(7300), &verified(0), 0), 0, true);
        let due = |state: &State, seconds: [i64; 3]| seconds.map(|s| state.is_due(3600, 0, at(s)));
        assert_eq!(due(&state, [10_799, 10_800, 100]), [false, true, true]);
        state.update(refused(at(10_800), "overloaded".into()), 0, true);
        assert_eq!(due(&state, [10_801, 10_829, 10_830]), [false, false, true]);
        state.update(refused(at(10_830), "overloaded".into()), 0, true);
        assert_eq!(due(&state, [10_831, 10_859, 10_860]), [false, false, true]);
    }
}
