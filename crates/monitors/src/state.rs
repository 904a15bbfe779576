//! When a monitor is due, fires and recovers.
//!
//! The count has no sampling error, so the only noise comes from unheard hosts. A monitor fires as
//! soon as more than `above` hosts have matched and not since said no. Once they are fewer it is
//! clearing, and can fire again. It recovers when they and the awaited hosts are at most `above`.
//! Until then it calls whenever a host starts to match, and whenever the outbreak has doubled.

use std::collections::BTreeSet;

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use tallyproof_api::monitor::{AlarmState, Check, EventType, Health};
use tallyproof_ledger::Revision;
use tallyproof_sketch::{Answer, ListVersion, Status};

/// Every state change except firing needs two checks in a row. The second check comes within this
/// long.
const CONFIRM_WITHIN_S: u32 = 30;

/// A monitor that is clearing is checked at least this often. A daily one would otherwise never hear
/// the stores that are closed at its hour.
const CLEARING_EVERY_S: u32 = 600;

/// The same for any monitor while hosts that could match are switched off.
const CLOSED_EVERY_S: u32 = 3600;

/// How long a monitor may stay healthy with no healthy check. A list that hosts lack for longer is
/// being withheld, or changes too often to be of use.
pub const LONGEST_BLIND: SignedDuration = SignedDuration::from_mins(5);

/// An outbreak has spread when it is this many times its `least_size`.
const SPREAD: u64 = 2;

/// The health that the monitor's events have left its webhook believing in, or `None` if that is not
/// known. Any other is sent as soon as two checks in a row have it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Told(pub Option<Health>);

impl Default for Told {
    /// A webhook that has heard nothing expects no trouble.
    fn default() -> Self {
        Self(Some(Health::Verified))
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct State {
    pub firing_since: Option<Timestamp>,
    /// Since when the known matches have been too few to fire, while hosts are awaited.
    pub clearing_since: Option<Timestamp>,
    /// The matches at the last `firing` or `spread` event, with the unconfirmed, or less if the
    /// outbreak has surely shrunk since. Otherwise one host that is never cured would mask a new outbreak.
    pub least_size: u64,
    /// These five are from the last check that had an answer.
    pub awaited_count: u64,
    pub awaited_hosts: Vec<String>,
    pub unconfirmed_count: u64,
    pub unconfirmed_hosts: Vec<String>,
    pub warnings: Vec<String>,
    #[serde(rename = "health")]
    pub told: Told,
    pub last_check: Option<Check>,
    /// The health of this question's last check that was not routine.
    pub last_health: Option<Health>,
    /// Since when no check has been healthy, or has found its hosts switched off.
    #[serde(alias = "lacking_since")]
    pub blind_since: Option<Timestamp>,
    /// When the last question that had an answer was asked.
    pub last_asked_at: Option<Timestamp>,
    /// Whether hosts that could match were switched off at the last answer.
    pub has_hosts_off: bool,
    /// The versions that the last answer was to.
    pub lists: Vec<ListVersion>,
    /// Only in a state of 0.2.1, whose saved no's may then be to earlier versions.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_older_noes: bool,
    /// Those of the question's facts that are known to exist.
    pub facts_shown: BTreeSet<String>,
    /// The revision of the definition that the last check used.
    pub checked_revision: Revision,
    /// How many checks there have been, which is also the next check's number.
    pub checks: u64,
    pub events: u64,
    /// The number of the last `firing` or `spread` event.
    pub last_alarm: u64,
    /// Whether the webhook has moved since it accepted that event.
    pub has_new_webhook: bool,
    /// Whether the ledger has been restored since that event.
    pub was_restored: bool,
    /// Whether it has had no check since a restore. Its last check, no's and excuses then count for nothing.
    #[serde(rename = "has_stale_excuses")]
    pub is_from_backup: bool,
    /// Until its next check, if a restore has replaced the definition under the backup's alarm.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub redefined: Option<Redefined>,
    /// Whether that alarm had ended. Its `recovered` may have been lost, so it is sent again.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub owes_recovery: bool,
    /// The number of the last `suspect`, `stopped` or `resumed` event.
    #[serde(rename = "last_trouble")]
    pub last_health_event: Option<u64>,
    /// Whether it is due at once, as when a person has excused hosts, or an outage has ended.
    #[serde(rename = "has_new_waivers")]
    pub is_check_wanted: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Redefined {
    /// When the backup's alarm began.
    pub alarm: Timestamp,
    /// Whether its matches still count if it has ended: they are few enough, and of a related question.
    pub keeps_matches: bool,
}

impl State {
    pub fn alarm(&self) -> AlarmState {
        match (self.firing_since, self.clearing_since) {
            (None, _) => AlarmState::Ok,
            (Some(_), None) => AlarmState::Firing,
            (Some(_), Some(_)) => AlarmState::Clearing,
        }
    }

    /// Periods are counted from the epoch, so that monitors fall due together and share sweeps. A
    /// last check stamped in a later period, by a querier whose clock was ahead, does not delay the
    /// next.
    pub fn is_due(&self, every_s: u32, above: u32, now: Timestamp) -> bool {
        let Some(last) = &self.last_check else { return true };
        let period = |time: Timestamp| time.as_second() / i64::from(self.period_s(every_s, above));
        period(now) != period(last.at)
    }

    /// How long it may go without its next check.
    pub fn period_s(&self, every_s: u32, above: u32) -> u32 {
        let Some(last) = &self.last_check else { return every_s.min(CONFIRM_WITHIN_S) };
        let may_move_on = match self.clearing_since {
            Some(_) => is_clear(last, above),
            None => self.firing_since.is_some() && has_fallen(last, above),
        };
        let is_owed = may_move_on
            || last.awaits_list
            || self.is_doubted_by(last)
            || last.status == Status::Refused;
        match self.clearing_since {
            _ if is_owed => every_s.min(CONFIRM_WITHIN_S),
            Some(_) => every_s.min(CLEARING_EVERY_S),
            None if self.has_hosts_off => every_s.min(CLOSED_EVERY_S),
            None => every_s,
        }
    }

    /// Whether another check like this one would change the monitor's health.
    pub fn is_doubted_by(&self, check: &Check) -> bool {
        self.told.0 != Some(check.health()) && !check.is_routine()
    }

    /// Takes in a check, and returns the events that it causes. A monitor that is firing fires again
    /// unless it `has_told` of that.
    pub fn update(&mut self, mut check: Check, above: u32, has_told: bool) -> Vec<EventType> {
        let is_too_long = self.note_blindness(&mut check);
        let mut events = self.update_alarm(&check, above, has_told);
        let before = self.last_check.as_ref().filter(|it| !it.is_routine());

        // Alternating suspect and refused answers also confirm that the monitor is no longer
        // verified.
        let may_seem_well = self.told.0.is_none_or(|it| it == Health::Verified);
        let is_first_trouble = may_seem_well && check.health() != Health::Verified;
        let is_confirmed = before.is_some_and(|before| {
            before.health() == check.health()
                || is_first_trouble && before.health() != Health::Verified
        });
        if (is_confirmed || is_first_trouble && is_too_long) && self.is_doubted_by(&check) {
            self.told = Told(Some(check.health()));
            self.last_health_event = Some(self.events + events.len() as u64);
            events.push(match check.health() {
                Health::Verified => EventType::Resumed,
                Health::Suspect => EventType::Suspect,
                Health::Stopped => EventType::Stopped,
            });
        }
        self.last_health = (!check.is_routine()).then(|| check.health()).or(self.last_health);
        self.last_check = Some(check);
        events
    }

    /// Returns whether the monitor has been blind for too long. No list is then on its way.
    fn note_blindness(&mut self, check: &mut Check) -> bool {
        let is_blind = check.health() != Health::Verified && !check.all_switched_off;
        self.blind_since =
            is_blind.then(|| self.blind_since.map_or(check.at, |it| it.min(check.at)));
        let is_too_long =
            self.blind_since.is_some_and(|it| check.at.duration_since(it) >= LONGEST_BLIND);
        check.awaits_list &= !is_too_long;
        is_too_long
    }

    /// Whether the no's so far count beside those to these versions of the question's lists.
    pub fn keeps_noes(&self, lists: &[ListVersion]) -> bool {
        self.lists == lists && !self.has_older_noes
    }

    /// Takes the last check again, with what late verdicts add. That can raise an alarm, but it is
    /// not a second check, and so confirms nothing.
    pub fn amend(&mut self, mut check: Check, above: u32, has_told: bool) -> Vec<EventType> {
        self.note_blindness(&mut check);
        self.last_check = None;
        let events = self.update_alarm(&check, above, has_told);
        self.last_check = Some(check);
        events
    }

    fn update_alarm(&mut self, check: &Check, above: u32, has_told: bool) -> Vec<EventType> {
        // Receipts cannot be forged, so even a suspect answer can show a rise.
        let (size, fires_at) = (check.known_matches(), u64::from(above) + 1);
        let is_open = self.firing_since.is_some();
        let is_known = is_open && has_told && self.clearing_since.is_none();
        let mut events = Vec::new();
        self.owes_recovery &= !is_open;
        if size >= fires_at && !is_known {
            self.firing_since.get_or_insert(check.at);
            (self.clearing_since, self.least_size) = (None, size);
            return vec![self.call(EventType::Firing)];
        } else if !is_open {
            let is_told = self.owes_recovery && check.health() == Health::Verified;
            self.owes_recovery &= !is_told;
            return Vec::from_iter(is_told.then_some(EventType::Recovered));
        } else if size >= SPREAD * self.least_size.max(fires_at) {
            self.least_size = size;
            events.push(self.call(EventType::Spread));
        } else if self.has_new_webhook && check.status != Status::Refused && !is_clear(check, above)
        {
            return vec![self.call(EventType::Firing)];
        } else if let Some(before) = &self.last_check {
            let both = [before, check];
            if both.iter().all(|it| is_clear(it, above)) {
                (self.firing_since, self.clearing_since) = (None, None);
                return vec![EventType::Recovered];
            }
            if both.iter().all(|it| has_fallen(it, above)) && !is_clear(check, above) {
                self.clearing_since.get_or_insert(before.at);
            }
            if both.iter().all(|it| it.health() == Health::Verified) {
                self.least_size = self.least_size.min(size.max(before.known_matches()));
            }
        }
        events.extend((check.new_matches > 0).then_some(EventType::Changed));
        events
    }

    /// Notes that the next event tells the webhook of the alarm.
    fn call(&mut self, kind: EventType) -> EventType {
        (self.has_new_webhook, self.was_restored, self.last_alarm) = (false, false, self.events);
        kind
    }
}

/// Makes a check from an answer. `unconfirmed` counts earlier matches that have now said neither yes
/// nor no, such as a host whose scanner was stopped.
pub fn answered(at: Timestamp, answer: &Answer, unconfirmed: u64) -> Check {
    // An incomplete answer's count of 0 is treated as unknown, since it would read as good news.
    let is_known = |&count: &u64| count > 0 || answer.status != Status::Incomplete;
    let count = answer.count.filter(is_known);
    let most = answer.interval.map_or(answer.registered, |[_, most]| most);
    Check {
        at,
        status: answer.status,
        reason: answer.reason.clone(),
        count,
        unconfirmed,
        // The answer may be older than a match's entry in the registry.
        at_most: count.map(|count| most.max(count + unconfirmed)),
        ..Check::default()
    }
}

pub fn refused(at: Timestamp, reason: String) -> Check {
    Check { at, status: Status::Refused, reason: Some(reason), ..Check::default() }
}

/// Whether an alarm was open, and its known matches were too few to fire.
fn has_fallen(check: &Check, above: u32) -> bool {
    check.awaited.is_some() && check.known_matches() <= above.into()
}

/// Only a healthy check can show that no more than `above` hosts are left.
fn is_clear(check: &Check, above: u32) -> bool {
    check.health() == Health::Verified
        && check.awaited.is_some_and(|awaited| check.known_matches() + awaited <= above.into())
}

#[cfg(test)]
mod tests {
    use EventType::*;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    fn check(status: Status, count: u64, unconfirmed: u64) -> Check {
        let answer = Answer { status, count: Some(count), ..Answer::default() };
        Check { awaited: Some(0), ..answered(Timestamp::UNIX_EPOCH, &answer, unconfirmed) }
    }

    fn verified(count: u64) -> Check {
        check(Status::Verified, count, 0)
    }

    fn awaiting(hosts: u64, count: u64) -> Check {
        Check { awaited: Some(hosts), ..verified(count) }
    }

    /// The events, each with the position of the check that caused it.
    fn events(above: u32, checks: impl IntoIterator<Item = Check>) -> Vec<(usize, EventType)> {
        let mut state = State::default();
        let caused =
            |(at, check)| state.update(check, above, true).into_iter().map(move |it| (at, it));
        checks.into_iter().enumerate().flat_map(caused).collect()
    }

    #[test]
    fn a_list_on_its_way_stops_a_monitor_only_after_five_minutes() {
        let mut state = State::default();
        let mut check = |second, awaits_list| {
            let at = Timestamp::from_second(second).unwrap();
            let status = if awaits_list { Status::Incomplete } else { Status::Verified };
            let events =
                state.update(Check { at, status, awaits_list, ..Check::default() }, 0, true);
            (events, state.is_due(86_400, 0, at + SignedDuration::from_secs(30)))
        };
        for (second, awaits_list) in
            [(0, false), (10, true), (300, true), (310, false), (320, true), (619, true)]
        {
            assert_eq!(check(second, awaits_list), (vec![], awaits_list), "{second}");
        }
        assert_eq!(check(620, true).0, [Stopped]);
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
        let checks = [(40, 0), (0, 40), (39, 40), (40, 40), (80, 0)]
            .map(|(count, unconfirmed)| check(Status::Verified, count, unconfirmed));
        assert_eq!(events(0, checks), [(0, Firing), (3, Spread)]);
    }

    #[test]
    fn matches_that_return_after_a_dip_a_night_or_hiding_are_no_spread() {
        let [night, hidden] = [Status::Verified, Status::Suspect].map(|it| check(it, 600, 2400));
        for low in [vec![verified(600)], vec![night; 3], vec![hidden; 3]] {
            let checks = [vec![verified(3000)], low, vec![verified(3000)]].concat();
            assert!(events(0, checks).iter().all(|&(_, kind)| kind != Spread));
        }
    }

    #[test]
    fn a_new_webhook_hears_once_of_an_alarm_that_can_be_neither_repeated_nor_ended() {
        let mut state = State::default();
        let mut update = |check: Check, is_moved| {
            state.has_new_webhook |= is_moved;
            let has_told = !state.has_new_webhook;
            state.update(check, 2500, has_told)
        };
        let night = || awaiting(120_000, 2100);
        assert_eq!(update(verified(3000), false), [Firing]);
        assert_eq!([update(night(), true), update(night(), false)], [vec![Firing], vec![]]);
    }

    #[test]
    fn the_sampled_count_is_ignored() {
        let with = |count| {
            [2600, 3400, 2700, 2800, 3300].map(Some).map(|estimate| {
                let (status, count) = (Status::Verified, Some(count));
                answered(Timestamp::MIN, &Answer { status, count, estimate, ..<_>::default() }, 0)
            })
        };
        assert_eq!(events(3000, with(3000)), []);
        assert_eq!(events(3000, with(3001)), [(0, Firing)]);
    }

    #[test]
    fn hosts_that_come_and_go_do_not_make_a_count_near_the_threshold_flap() {
        let mut rng = StdRng::seed_from_u64(1);
        for (matches, above) in [(300, 299), (300, 297), (3000, 2990), (3000, 2979), (3000, 2960)] {
            let week = (0..10_000).map(|_| {
                let away = (0..matches).filter(|_| rng.random_bool(0.007)).count() as u64;
                check(Status::Verified, matches - away, away)
            });
            assert_eq!(events(above, week), [(0, Firing)], "{matches} matches, above {above}");
        }
    }

    #[test]
    fn hiding_or_switching_off_the_matches_is_no_recovery() {
        let hidden = check(Status::Suspect, 0, 0);
        assert_eq!(events(10, [verified(40), hidden.clone(), hidden]), [(0, Firing), (2, Suspect)]);

        let off = check(Status::Verified, 0, 1);
        assert_eq!(events(0, [verified(1), off.clone(), off]), [(0, Firing)]);

        let night = awaiting(120_000, 2100);
        assert_eq!(events(2500, [verified(3000), night.clone(), night]), [(0, Firing)]);
    }

    #[test]
    fn an_unheard_store_holds_up_recovery_and_does_not_mask_the_next_outbreak() {
        let dark = || awaiting(190, 0);
        let checks = [verified(5), dark(), dark(), verified(1), dark(), verified(0), verified(0)];
        assert_eq!(events(0, checks), [(0, Firing), (3, Firing), (6, Recovered)]);
    }

    #[test]
    fn awaited_hosts_and_matches_add_up_against_the_threshold() {
        let with = |awaited| [verified(11), awaiting(awaited, 7), awaiting(awaited, 7)];
        assert_eq!(events(10, with(4)), [(0, Firing)]);
        assert_eq!(events(10, with(3)), [(0, Firing), (2, Recovered)]);
    }

    #[test]
    fn new_matches_are_reported_for_as_long_as_the_alarm_is_open() {
        let new = |check| Check { new_matches: 1, ..check };
        let checks = [1, 3, 3, 6].map(verified).into_iter().chain([1, 1].map(|it| awaiting(9, it)));
        assert_eq!(
            events(2, checks.map(new)),
            [(1, Firing), (2, Changed), (3, Spread), (3, Changed), (4, Changed), (5, Changed)]
        );
    }

    #[test]
    fn late_verdicts_can_fire_a_monitor_and_do_not_confirm_its_recovery() {
        let mut state = State::default();
        assert_eq!(state.update(verified(0), 0, true), []);
        assert_eq!(state.amend(check(Status::Verified, 0, 1), 0, true), [Firing]);
        assert_eq!(state.update(verified(0), 0, true), []);
        assert_eq!(state.amend(verified(0), 0, true), []);
        assert_eq!(state.update(verified(0), 0, true), [Recovered]);
    }

    #[test]
    fn at_most_is_the_upper_end_of_the_interval() {
        let (status, count, interval) = (Status::Verified, Some(0), Some([0, 190]));
        let dark = Answer { status, count, interval, ..Answer::default() };
        assert_eq!(answered(Timestamp::UNIX_EPOCH, &dark, 3).at_most, Some(190));
    }

    #[test]
    fn a_change_of_health_needs_two_answers_in_a_row() {
        use Status::{Incomplete as I, Suspect as S, Verified as V};
        let checks = [V, S, V, S, S, S, V, S, I, I, V, V, S, I].map(|it| check(it, 0, 0));
        assert_eq!(events(0, checks), [(4, Suspect), (9, Stopped), (11, Resumed), (13, Stopped)]);
    }

    #[test]
    fn a_store_that_closes_for_the_night_neither_stops_its_monitor_nor_ends_its_alarm() {
        let night = |all_switched_off| {
            vec![Check { all_switched_off, ..check(Status::Incomplete, 0, 0) }; 3]
        };
        assert_eq!(events(0, [vec![verified(1)], night(true)].concat()), [(0, Firing)]);
        assert_eq!(events(0, night(false)), [(1, Stopped)], "its hosts are all dormant");
    }

    fn at(second: i64) -> Timestamp {
        Timestamp::from_second(second).unwrap()
    }

    fn due(state: &State, seconds: [i64; 3]) -> [bool; 3] {
        seconds.map(|it| state.is_due(3600, 0, at(it)))
    }

    #[test]
    fn a_monitor_is_due_once_a_period_and_sooner_when_a_change_needs_confirming() {
        let mut state = State::default();
        state.update(Check { at: at(7300), ..verified(0) }, 0, true);
        assert_eq!(due(&state, [10_799, 10_800, 100]), [false, true, true]);
        state.update(refused(at(10_800), "overloaded".into()), 0, true);
        assert_eq!(due(&state, [10_801, 10_829, 10_830]), [false, false, true]);
        state.update(refused(at(10_830), "overloaded".into()), 0, true);
        assert_eq!(due(&state, [10_831, 10_859, 10_860]), [false, false, true]);
    }

    #[test]
    fn a_rare_monitor_is_checked_every_ten_minutes_while_it_is_clearing() {
        let mut state = State::default();
        state.update(verified(1), 0, true);
        state.update(Check { at: at(3600), ..awaiting(9, 0) }, 0, true);
        assert_eq!(due(&state, [3601, 3629, 3630]), [false, false, true]);
        state.update(Check { at: at(3630), ..awaiting(9, 0) }, 0, true);
        assert_eq!(state.clearing_since, Some(at(3600)));
        assert_eq!(due(&state, [3660, 4199, 4200]), [false, false, true]);
    }
}
