//! What late verdicts add to a monitor's checks.
//!
//! A check's late verdicts come up to ten seconds after it, when later checks may have been made. A
//! relay can hold an old no until after a newer match. So verdicts are ordered by their checks, and a
//! late one counts only if no later check has heard its host, in time or late.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyproof_ledger::Revision;
use tallyproof_registry::AgentId;
use tallyproof_sketch::{AgentSet, HostSets, QueryId};

use super::memory::Memory;
use crate::asking::late::LateVerdicts;

/// Time for a late record to close, and for the next check to end.
const KEPT_FOR: Duration = Duration::from_secs(45);

/// A check that this querier has saved.
pub struct Recorded {
    /// The revision of the definition that it used, and how many checks there had been with it.
    pub place: (Revision, u64),
    pub answer: QueryId,
    /// Kept only while an earlier check may yet have late verdicts.
    pub hosts: Option<HostSets>,
    /// Whether the count had fallen, so that its no's count towards ending the alarm.
    pub was_clearing: bool,
    pub at: Instant,
}

/// A check, and its late verdicts once they have come.
type Entry = (Recorded, Option<Arc<LateVerdicts>>);

/// Each monitor's latest checks, oldest first and with none left out between them.
#[derive(Default)]
pub struct RecentChecks {
    checks: HashMap<String, VecDeque<Entry>>,
    monitors: HashMap<QueryId, String>,
}

/// The late verdicts of one check that are still their hosts' last word.
pub struct News {
    pub monitor: String,
    /// The `place` of the monitor's latest check.
    pub latest: (Revision, u64),
    matched: AgentSet,
    failed: AgentSet,
    not_matched: AgentSet,
    /// Whether the count has been down from that check on.
    has_stayed_down: bool,
}

impl RecentChecks {
    pub fn note(&mut self, monitor: &str, mut check: Recorded) {
        self.monitors.insert(check.answer, monitor.into());
        let (checks, (revision, number)) =
            (self.checks.entry(monitor.into()).or_default(), check.place);
        if checks.back().is_some_and(|last| last.0.place != (revision, number - 1)) {
            checks.drain(..).for_each(|it| drop(self.monitors.remove(&it.0.answer)));
        }
        check.hosts.take_if(|_| checks.is_empty());
        checks.push_back((check, None));
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.checks.retain(|_, checks| {
            while let Some((old, _)) = checks.pop_front_if(|it| it.0.at + KEPT_FOR <= now) {
                self.monitors.remove(&old.answer);
            }
            !checks.is_empty()
        });
    }

    pub fn monitor_of(&self, answer: QueryId) -> Option<&String> {
        self.monitors.get(&answer)
    }

    /// `None` unless they are for one of the checks.
    pub fn take(&mut self, late: Arc<LateVerdicts>) -> Option<News> {
        let monitor = self.monitor_of(late.answer)?.clone();
        let checks = self.checks.get_mut(&monitor)?;
        let at = checks.iter().position(|it| it.0.answer == late.answer)?;
        checks[at].1 = (at > 0).then(|| late.clone());
        let is_last_word = |&agent: &AgentId| {
            checks.range(at + 1..).all(|(check, late)| {
                check.hosts.as_ref().is_some_and(|it| it.verdict(agent).is_none())
                    && late.as_ref().is_none_or(|it| !it.has(agent))
            })
        };
        let [matched, failed, not_matched] = [&late.matched, &late.failed, &late.not_matched]
            .map(|hosts| hosts.iter().filter(is_last_word).collect());
        let has_stayed_down = checks.range(at..).all(|it| it.0.was_clearing);
        let latest = checks.back()?.0.place;
        Some(News { monitor, latest, matched, failed, not_matched, has_stayed_down })
    }
}

impl News {
    pub fn add_to(&self, memory: &mut Memory) {
        let Self { matched, failed, not_matched, .. } = self;
        let known = memory.matches.take().unwrap_or_default();
        memory.matches = Some(known.without(not_matched).with(matched));
        let untold = memory.untold.take().unwrap_or_default().with(&matched.without(&known));
        memory.untold = Some(untold).filter(|it| !it.is_empty());
        if let Some(cleared) = &mut memory.cleared {
            *cleared = cleared.without(matched).without(failed);
            if self.has_stayed_down {
                *cleared = cleared.with(not_matched);
            }
        }
        if let Some(excused) = &mut memory.excused {
            *excused = excused.without(matched).without(failed).without(not_matched);
        }
        if let Some(waived) = &mut memory.waived {
            *waived = waived.without(matched).without(not_matched);
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyproof_registry::Bytes;

    use super::*;

    fn set(hosts: &[u32]) -> AgentSet {
        hosts.iter().copied().map(AgentId).collect()
    }

    /// Checks with these numbers, of which each lacked these hosts and was clearing or not.
    fn recent(checks: &[(u8, &[u32], bool)]) -> RecentChecks {
        let mut recent = RecentChecks::default();
        for &(number, unheard, was_clearing) in checks {
            let check = Recorded {
                place: (1, number.into()),
                answer: Bytes([number; 16]),
                hosts: Some(HostSets { unheard: set(unheard), ..HostSets::default() }),
                was_clearing,
                at: Instant::now(),
            };
            recent.note("m", check);
        }
        recent
    }

    fn late(number: u8, matched: &[u32], not_matched: &[u32]) -> Arc<LateVerdicts> {
        let [matched, failed, not_matched] = [matched, &[], not_matched].map(set);
        LateVerdicts { answer: Bytes([number; 16]), matched, failed, not_matched }.into()
    }

    #[test]
    fn an_old_no_does_not_undo_a_newer_match_in_whatever_order_they_come() {
        // Host 1 matched in time for the second check, and host 2 matched it late.
        let records = [late(1, &[], &[1, 2, 3]), late(2, &[2], &[])];
        for order in [[0, 1], [1, 0]] {
            let mut recent = recent(&[(1, &[1, 2, 3], false), (2, &[2, 3], false)]);
            let mut memory = Memory { matches: Some(set(&[1, 3])), ..Memory::default() };
            order
                .iter()
                .for_each(|&it| recent.take(records[it].clone()).unwrap().add_to(&mut memory));
            assert_eq!(memory.matches, Some(set(&[1, 2])), "{order:?}");
        }
    }

    #[test]
    fn a_late_no_clears_a_host_only_if_the_count_has_been_down_since_it_was_asked() {
        let cleared = |first, second| {
            let mut recent = recent(&[(1, &[7], first), (2, &[7], second), (3, &[7], true)]);
            let mut memory = Memory { cleared: Some(set(&[])), ..Memory::default() };
            recent.take(late(1, &[], &[7])).unwrap().add_to(&mut memory);
            memory.cleared.unwrap().len()
        };
        assert_eq!([cleared(true, true), cleared(false, true), cleared(true, false)], [1, 0, 0]);
    }

    #[test]
    fn no_late_verdict_counts_across_a_check_that_another_leader_made() {
        assert!(recent(&[(1, &[7], false), (3, &[7], false)]).take(late(1, &[], &[7])).is_none());
    }
}
