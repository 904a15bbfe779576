//! The leader gives way to a querier that reaches more of the fleet.
//!
//! Every querier pings the top relays, and tells the leader how many stores it has a route to.
//! Lying relays can at worst make the leadership move every few seconds. They cannot make several
//! queriers sweep at once.
//!
//! Pings miss a link that is too narrow, or a fault further down. So a leader that misses hosts
//! now and then lets another querier sweep once, on *trial*, and gives way if that hears far more.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tallyproof_ledger::{Ledger, NodeId};
use tallyproof_protocol::{Querier, ReachDoubt};

use crate::overlay::Overlay;

pub const PING_EVERY: Duration = Duration::from_millis(100);
/// Another querier must be ahead in this many reports in a row. Relays that fail or return for
/// everyone are noticed by each querier at a slightly different moment.
const REPORTS_AHEAD: u32 = 4;
/// An older report is forgotten.
const REPORT_LASTS: Duration = Duration::from_millis(500);
/// A querier that has given or taken the lead by a handover does not hand over again for this long.
const REST: Duration = Duration::from_secs(3);
/// The longest that questions wait for the next leader. Electing one takes about ten trips between queriers.
pub const ELECTION_WAIT: Duration = Duration::from_millis(600);
/// The pause between trials doubles while the leader goes on missing hosts.
const TRIAL_PAUSES: RangeInclusive<Duration> = Duration::from_secs(5)..=Duration::from_secs(120);
/// The longest that a poor answer is held back for a handover or a trial to begin.
const HOLD: Duration = Duration::from_millis(800);

pub struct Handover {
    ledger: Ledger,
    overlay: Arc<Overlay>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    own_stores: usize,
    /// The queriers that reach more stores than this one.
    ahead: BTreeMap<NodeId, Report>,
    gave_at: Option<Instant>,
    took_at: Option<Instant>,
    /// When this querier last knew of a leader.
    led_at: Option<Instant>,
    last_trial: Option<Trial>,
}

struct Trial {
    querier: NodeId,
    at: Instant,
    pause: Duration,
    has_ended: bool,
}

struct Report {
    stores: usize,
    in_a_row: u32,
    at: Instant,
}

impl Handover {
    pub fn new(ledger: Ledger, overlay: Arc<Overlay>) -> Self {
        Self { ledger, overlay, state: Default::default() }
    }

    /// Whether this querier has handed over the lead since `then`, or was doing so at that time.
    pub fn has_given_way_since(&self, then: Instant) -> bool {
        self.state().gave_at.is_some_and(|at| then < at + ELECTION_WAIT)
    }

    /// Until when a new leader is worth waiting for.
    pub fn successor_due(&self) -> Option<Instant> {
        self.state().led_at.map(|at| at + ELECTION_WAIT)
    }

    /// How many stores this querier has a route to.
    pub fn own_stores(&self) -> usize {
        self.state().own_stores
    }

    /// Records that the leader has given way to this querier.
    pub fn took_over(&self) {
        self.state().took_at = Some(Instant::now());
    }

    pub async fn ping(self: Arc<Self>) {
        let leaders = self.ledger.watch_leader();
        loop {
            self.overlay.tell(|querier, _, out| querier.ping(out)).await;
            tokio::time::sleep(PING_EVERY).await;
            let Ok(stores) = self.overlay.read(Querier::stores_in_reach).await else { return };
            let mut state = self.state();
            state.own_stores = stores;
            state.led_at = leaders.borrow().map(|_| Instant::now()).or(state.led_at);
        }
    }

    /// Handles a reach report at the leader. Returns whether the lead is handed to the querier `from`.
    pub async fn take_report(&self, from: NodeId, stores: usize) -> bool {
        let gives_way =
            self.ledger.is_leader() && self.state().take_report(Instant::now(), from, stores);
        if gives_way {
            let own_stores = self.state().own_stores;
            tracing::warn!(
                to = from,
                stores,
                own_stores,
                "another querier reaches more, and will lead"
            );
            self.give_way(from).await;
        }
        gives_way
    }

    /// Waits while this querier may be about to give way: another reaches more, or its own links
    /// have a fault and a trial will show whether that matters.
    pub async fn settle(&self, began: Instant, until: Instant) {
        let since = Instant::now();
        let has_fault = |it: &Querier| it.lacks_a_top_relay() && it.doubt_about_reach().is_some();
        let has_fault = self.overlay.read(has_fault).await.unwrap_or(false);
        while Instant::now() < until
            && self.state().holds(Instant::now(), since, has_fault)
            && !self.has_given_way_since(began)
        {
            tokio::time::sleep(PING_EVERY / 4).await;
        }
    }

    /// Lets go of the answers that were held back for a trial.
    pub fn end_trial(&self) {
        if let Some(trial) = &mut self.state().last_trial {
            trial.has_ended = true;
        }
    }

    pub async fn doubt(&self) -> Option<(ReachDoubt, u32)> {
        self.overlay.read(Querier::doubt_about_reach).await.ok().flatten()
    }

    /// At the leader: whether the querier `from` is to sweep on trial now.
    pub async fn wants_trial(&self, from: NodeId) -> bool {
        let is_in_doubt = self.ledger.is_leader() && self.doubt().await.is_some();
        self.state().wants_trial(Instant::now(), from, is_in_doubt)
    }

    /// Gives way if the trial at `from` lacked under half as much as this querier's sweep.
    pub async fn take_trial(&self, from: NodeId, lacking: u32, own_lacking: u32) -> bool {
        let gives_way = self.ledger.is_leader() && lacking < own_lacking.div_ceil(2);
        if gives_way {
            tracing::warn!(
                to = from,
                lacking,
                own_lacking,
                "another querier hears more, and will lead"
            );
            self.state().give_way(Instant::now());
            self.give_way(from).await;
        }
        gives_way
    }

    async fn give_way(&self, to: NodeId) {
        self.ledger.hand_over(to).await;
        self.overlay.tell(|querier, now, _| querier.cut_short(now)).await;
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while holding this")
    }
}

impl State {
    /// Should the lead come back, its trials start afresh.
    fn give_way(&mut self, now: Instant) {
        (self.gave_at, self.last_trial) = (Some(now), None);
    }

    /// Whether to go on holding back a poor answer, which has been ready `since`.
    fn holds(&self, now: Instant, since: Instant, has_fault: bool) -> bool {
        let is_behind = self.ahead.values().any(|it| now < it.at + REPORT_LASTS);
        let trial = self.last_trial.as_ref();
        let is_due = trial.is_none_or(|it| it.at + it.pause <= now);
        let is_on = trial.is_some_and(|it| !it.has_ended && now < it.at + *TRIAL_PAUSES.start());
        now < since + HOLD && (is_behind || has_fault && is_due) || has_fault && is_on
    }

    /// The querier that had the last trial gets the next only if no other takes it.
    fn wants_trial(&mut self, now: Instant, from: NodeId, is_in_doubt: bool) -> bool {
        let is_due = self.last_trial.as_ref().is_none_or(|last| {
            last.at + last.pause + REPORT_LASTS * u32::from(last.querier == from) <= now
        });
        if is_due {
            let pause = self.last_trial.take().map_or(*TRIAL_PAUSES.start(), |last| 2 * last.pause);
            let pause = pause.min(*TRIAL_PAUSES.end());
            let trial = Trial { querier: from, at: now, pause, has_ended: false };
            self.last_trial = is_in_doubt.then_some(trial);
        }
        is_due && is_in_doubt
    }

    /// Whether to give way to the querier that sent this report.
    fn take_report(&mut self, now: Instant, from: NodeId, stores: usize) -> bool {
        self.ahead.retain(|_, it| it.stores > self.own_stores && now < it.at + REPORT_LASTS);
        let in_a_row = self.ahead.remove(&from).map_or(0, |it| it.in_a_row) + 1;
        if stores <= self.own_stores {
            return false;
        }
        let is_best = self.ahead.values().all(|other| other.stores <= stores);
        self.ahead.insert(from, Report { stores, in_a_row, at: now });
        let has_rested = self.gave_at.max(self.took_at).is_none_or(|at| at + REST <= now);
        let gives_way = is_best && in_a_row >= REPORTS_AHEAD && has_rested;
        if gives_way {
            self.give_way(now);
        }
        gives_way
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// At which ticks a leader that reaches 5 stores gives way, and to whom.
    fn handovers(ticks: u32, stores: impl Fn(u32, NodeId) -> usize) -> Vec<(u32, NodeId)> {
        let (mut state, start) = (State { own_stores: 5, ..State::default() }, Instant::now());
        let reports = (0..ticks).flat_map(|tick| (2..=5).map(move |from| (tick, from)));
        let gives_way = |&(tick, from): &_| {
            state.take_report(start + PING_EVERY * tick, from, stores(tick, from))
        };
        reports.filter(gives_way).collect()
    }

    #[test]
    fn the_leader_gives_way_to_the_querier_that_reaches_most() {
        assert_eq!(handovers(10, |_, from| if from == 4 { 9 } else { 7 }), [(3, 4)]);
    }

    #[test]
    fn a_querier_that_is_ahead_only_briefly_is_not_given_the_lead() {
        assert_eq!(handovers(100, |tick, _| if tick % 4 == 0 { 5 } else { 9 }), []);
    }

    #[test]
    fn trials_grow_rarer_while_the_doubt_lasts_and_start_afresh_after_it() {
        let (mut state, start) = (State::default(), Instant::now());
        let is_granted = |&second: &u64| {
            let is_in_doubt = !(100..200).contains(&second);
            (2..=3).any(|from| {
                state.wants_trial(start + Duration::from_secs(second), from, is_in_doubt)
            })
        };
        assert_eq!(Vec::from_iter((0..210).filter(is_granted)), [0, 5, 15, 35, 75, 200, 205]);
    }

    #[test]
    fn a_leader_with_a_faulty_link_holds_a_poor_answer_until_the_trial_has_ended() {
        let (mut state, start) = (State::default(), Instant::now());
        let holds = |state: &State, ms| state.holds(start + Duration::from_millis(ms), start, true);
        assert!(!state.holds(start, start, false), "its own links are sound");
        assert!(holds(&state, 100));
        assert!(!holds(&state, 900), "nobody has offered a trial");
        assert!(state.wants_trial(start + PING_EVERY, 2, true));
        assert!(holds(&state, 2000));
        assert!(!holds(&state, 6000), "the querier on trial has died");
        state.last_trial.as_mut().unwrap().has_ended = true;
        assert!(!holds(&state, 200));
    }

    #[test]
    fn a_leader_that_gave_way_does_not_pause_longer_between_trials_when_it_leads_again() {
        let (mut state, start) = (State::default(), Instant::now());
        assert!(state.wants_trial(start, 2, true));
        state.give_way(start);
        for second in [30, 35] {
            assert!(state.wants_trial(start + Duration::from_secs(second), second % 4, true));
        }
    }

    #[test]
    fn a_querier_gives_way_at_most_once_in_three_seconds() {
        assert_eq!(handovers(70, |_, _| 9), [(3, 2), (33, 2), (63, 2)]);
    }
}
