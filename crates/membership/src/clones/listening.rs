//! Listening for a host's earlier run, before one that has just started is given leave.
//!
//! If a host's last notice was "on", then either its agent crashed, or that one still runs and the
//! newcomer is a clone. A receipt shows which run made it, and relays cannot forge one. So they
//! cannot make a host pass for a clone.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tallyproof_api::notice::LISTENING_LAPSES;
use tallyproof_registry::AgentId;

/// The time that an agent needs to reach its relays once it has given notice.
const LINKS_WITHIN: Duration = Duration::from_secs(2);
/// Sweeps are far more frequent than this, unless no host can be asked at all.
const LONGEST_WAIT: Duration = Duration::from_secs(60);
/// A sweeper that has not looked for this long may have had no majority, so that nobody could ask.
const LONGEST_ABSENCE: Duration = Duration::from_secs(3);

/// An agent that has started, and has no leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Newcomer {
    pub agent: AgentId,
    pub run: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Finding {
    Alone,
    HeardElsewhere,
    NotYetKnown,
}

#[derive(Default)]
pub struct Listening {
    newcomers: HashMap<Newcomer, Asked>,
    /// Those that have called, with when each began to, until a later sweep has been looked at.
    unswept: HashMap<Newcomer, Instant>,
    /// Grows whenever a newcomer comes or goes.
    pub changes: u64,
    /// When this querier last took another's newcomers. Its sweeps from before then are too old.
    took_over: Option<Instant>,
    /// When it last looked for those that have stopped asking.
    looked_at: Option<Instant>,
}

struct Asked {
    first: Instant,
    last: Instant,
    /// Whether it may have been beside the other agent for longer than this querier knows.
    is_older: bool,
}

/// When this querier's own latest sweep began, and whether it heard the run that has leave.
type Swept = Option<(Instant, bool)>;

impl Listening {
    pub fn all(&self) -> Vec<Newcomer> {
        self.newcomers.keys().copied().collect()
    }

    /// The newcomers that have been waiting since `then`.
    pub fn waiting_since(&self, then: Instant, now: Instant) -> impl Iterator<Item = Newcomer> {
        let is_waiting = move |it: &Asked| !it.has_lapsed(now) && (it.is_older || it.first < then);
        self.newcomers.iter().filter(move |(_, asked)| is_waiting(asked)).map(|(it, _)| *it)
    }

    /// Whether a newcomer is known to have come after `then`.
    pub fn came_after(&self, newcomer: &Newcomer, then: Instant) -> bool {
        self.newcomers.get(newcomer).is_some_and(|it| !it.is_older && it.first >= then)
    }

    /// When a newcomer that is still asking began to.
    pub fn first_asked(&mut self, newcomer: Newcomer, now: Instant) -> Instant {
        let first = self.asked(newcomer, now).first;
        self.unswept.entry(newcomer).or_insert(first);
        first
    }

    /// These outlast their lapse, since an idle fleet's next sweep may come after it.
    pub fn unswept(&self) -> Vec<(Newcomer, Instant)> {
        self.unswept.iter().map(|(it, first)| (*it, *first)).collect()
    }

    pub fn swept(&mut self, began: Instant) {
        self.unswept.retain(|_, first| *first >= began);
    }

    /// Takes in a run that has found another in its place, and is about to ask for leave again.
    /// The two have shared the key, so even the questions in progress are in doubt.
    pub fn displaced(&mut self, newcomer: Newcomer, now: Instant) {
        self.asked(newcomer, now).is_older = true;
    }

    /// Goes on from where the last sweeper was.
    pub fn take_over(
        &mut self,
        newcomers: Vec<Newcomer>,
        has_started: impl Fn(&Newcomer) -> bool,
        now: Instant,
    ) {
        self.newcomers.retain(|it, asked| !asked.has_lapsed(now) && !has_started(it));
        newcomers.into_iter().for_each(|it| self.displaced(it, now));
        self.unswept.clear();
        self.took_over = Some(now);
    }

    /// `other_started` is when the other agent gave notice of being on, or later.
    pub fn judge(
        &mut self,
        newcomer: Newcomer,
        other_started: Instant,
        swept: Swept,
        now: Instant,
    ) -> Finding {
        let first = self.asked(newcomer, now).first;
        match swept.filter(|&(began, _)| Some(began) >= self.took_over) {
            Some((began, true)) if began > first => return Finding::HeardElsewhere,
            Some((began, false)) if began > other_started + LINKS_WITHIN => {}
            _ if now < first.max(other_started) + LONGEST_WAIT => return Finding::NotYetKnown,
            _ => {}
        }
        self.newcomers.remove(&newcomer);
        self.changes += 1;
        Finding::Alone
    }

    /// Only time for which a sweeper has been there to be asked counts.
    pub fn forget_lapsed(&mut self, now: Instant) {
        if self.looked_at.replace(now).is_some_and(|at| now >= at + LONGEST_ABSENCE) {
            self.newcomers.values_mut().for_each(|asked| asked.last = now);
        }
        let before = self.newcomers.len();
        self.newcomers.retain(|_, asked| !asked.has_lapsed(now));
        self.changes += u64::from(self.newcomers.len() < before);
    }

    fn asked(&mut self, newcomer: Newcomer, now: Instant) -> &mut Asked {
        if self.newcomers.get(&newcomer).is_none_or(|it| it.has_lapsed(now)) {
            let is_older = self.newcomers.contains_key(&newcomer);
            self.newcomers.insert(newcomer, Asked { first: now, last: now, is_older });
            self.changes += 1;
        }
        let asked = self.newcomers.get_mut(&newcomer).expect("it is there by now");
        asked.last = now;
        asked
    }
}

impl Asked {
    /// Whether it has stopped asking.
    fn has_lapsed(&self, now: Instant) -> bool {
        now >= self.last + LISTENING_LAPSES
    }
}

#[cfg(test)]
mod tests {
    use std::sync::LazyLock;

    use super::Finding::*;
    use super::*;

    const NEWCOMER: Newcomer = Newcomer { agent: AgentId(1), run: 7 };

    fn at(seconds: u64) -> Instant {
        static START: LazyLock<Instant> = LazyLock::new(Instant::now);
        *START + Duration::from_secs(seconds)
    }

    /// The other agent started at 90 s.
    fn judge(listening: &mut Listening, swept: Option<(u64, bool)>, now_s: u64) -> Finding {
        listening.judge(NEWCOMER, at(90), swept.map(|(s, heard)| (at(s), heard)), at(now_s))
    }

    fn silent(listening: &Listening, since_s: u64, now_s: u64) -> Vec<Newcomer> {
        listening.waiting_since(at(since_s), at(now_s)).collect()
    }

    #[test]
    fn only_a_receipt_for_a_sweep_that_began_after_the_newcomer_asked_shows_a_clone() {
        let listening = &mut Listening::default();
        assert_eq!(judge(listening, Some((99, true)), 100), NotYetKnown);
        assert_eq!(judge(listening, Some((101, true)), 102), HeardElsewhere);
        assert_eq!([100, 101].map(|s| silent(listening, s, 103)), [vec![], vec![NEWCOMER]]);

        // It stopped asking.
        assert_eq!(silent(listening, 111, 112), []);
    }

    #[test]
    fn a_host_that_was_silent_starts_at_once_unless_the_other_agent_had_no_time_to_link() {
        let listening = &mut Listening::default();
        assert_eq!(judge(listening, Some((91, false)), 100), NotYetKnown);
        assert_eq!(judge(listening, Some((95, false)), 100), Alone);
        assert_eq!(silent(listening, 101, 101), []);
    }

    #[test]
    fn a_newcomer_is_not_kept_waiting_for_a_sweep_that_never_comes() {
        let listening = &mut Listening::default();
        let alone_at = (100..200).step_by(2).find(|&now_s| judge(listening, None, now_s) == Alone);
        assert_eq!(alone_at, Some(100 + LONGEST_WAIT.as_secs()));
    }

    #[test]
    fn the_wait_for_a_sweep_begins_only_once_the_other_agent_has_had_time_to_link() {
        let listening = &mut Listening::default();
        // In a crowded store it links at 154 s, and the sweeps before and after are 14 s apart.
        let mut judge = |now_s: u64| {
            let swept = if now_s < 166 { (at(now_s.min(152)), false) } else { (at(166), true) };
            listening.judge(NEWCOMER, at(154), Some(swept), at(now_s))
        };
        let finding = (100..200).step_by(2).map(&mut judge).find(|it| *it != NotYetKnown);
        assert_eq!(finding, Some(HeardElsewhere));
    }

    #[test]
    fn a_newcomer_lapses_only_while_a_leader_is_there_to_be_asked() {
        let listening = &mut Listening::default();
        judge(listening, None, 100);
        let forgotten_at = [100].into_iter().chain(200..300).find(|&now_s| {
            listening.forget_lapsed(at(now_s));
            listening.all().is_empty()
        });
        assert_eq!(forgotten_at, Some(200 + LISTENING_LAPSES.as_secs()));
    }

    #[test]
    fn a_new_leader_doubts_at_once_and_lets_nobody_in_by_a_sweep_from_before() {
        let listening = &mut Listening::default();
        listening.take_over(vec![NEWCOMER], |_| false, at(100));
        assert_eq!(silent(listening, 99, 100), [NEWCOMER]);
        assert_eq!(judge(listening, Some((95, false)), 101), NotYetKnown);
        assert_eq!(judge(listening, Some((102, false)), 103), Alone);
    }
}
