//! What late verdicts add to a monitor's checks.
//!
//! A check's late verdicts come up to ten seconds after it, when later checks may have been made. A
//! relay can hold an old no until after a newer match. So verdicts are ordered by their checks, and a
//! late one counts only if no later check has heard its host, in time or late.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyproof_asking::late::LateVerdicts;
use tallyproof_asking::sweeper::Counted;
use tallyproof_ledger::Revision;
use tallyproof_registry::AgentId;
use tallyproof_sketch::{AgentSet, HostSets};

use super::memory::Memory;

/// Time for a late record to close, and for a group of checks and its rest to end.
const KEPT_FOR: Duration = Duration::from_secs(30);

/// A check that this querier has saved.
pub struct Recorded {
    /// The revision of the definition that it used, and how many checks there had been with it.
    pub place: (Revision, u64),
    pub counted: Counted,
    pub is_saved: bool,
    pub hosts: HostSets,
    /// Whether the count had fallen, so that its no's count towards ending the alarm.
    pub was_clearing: bool,
    pub at: Instant,
}

/// A check, and its late verdicts once they have come.
type Entry = (Arc<Recorded>, Option<Arc<LateVerdicts>>);

/// Each monitor's latest checks, oldest first and with none left out between them.
#[derive(Default)]
pub struct RecentChecks(HashMap<String, VecDeque<Entry>>);

/// The late verdicts of one check that are still their hosts' last word.
pub struct News {
    pub monitor: String,
    /// The check that they belong to, and the monitor's latest.
    pub of: Arc<Recorded>,
    pub latest: Arc<Recorded>,
    matched: AgentSet,
    failed: AgentSet,
    not_matched: AgentSet,
    /// Whether the count has been down from that check on.
    has_stayed_down: bool,
}

impl RecentChecks {
    pub fn note(&mut self, monitor: &str, check: Recorded) {
        let (checks, (revision, number)) = (self.0.entry(monitor.into()).or_default(), check.place);
        if checks.back().is_some_and(|last| last.0.place != (revision, number - 1)) {
            checks.clear();
        }
        checks.push_back((check.into(), None));
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.0.retain(|_, checks| {
            checks.retain(|it| now < it.0.at + KEPT_FOR);
            !checks.is_empty()
        });
    }

    /// `None` unless they are for one of the checks.
    pub fn take(&mut self, late: Arc<LateVerdicts>) -> Option<News> {
        let (monitor, at, checks) = self.0.iter_mut().find_map(|(monitor, checks)| {
            let at = checks.iter().position(|it| it.0.counted.answer.id == late.answer)?;
            Some((monitor.clone(), at, checks))
        })?;
        checks[at].1 = Some(late.clone());
        let is_last_word = |&agent: &AgentId| {
            checks.range(at + 1..).all(|(check, late)| {
                check.hosts.verdict(agent).is_none()
                    && late.as_ref().is_none_or(|it| !it.has(agent))
            })
        };
        let [matched, failed, not_matched] = [&late.matched, &late.failed, &late.not_matched]
            .map(|hosts| hosts.iter().filter(is_last_word).collect());
        let has_stayed_down = checks.range(at..).all(|it| it.0.was_clearing);
        let (of, latest) = (checks[at].0.clone(), checks.back()?.0.clone());
        let is_to_same_lists = of.counted.answer.lists == latest.counted.answer.lists;
        let not_matched = if is_to_same_lists { not_matched } else { AgentSet::default() };
        Some(News { monitor, of, latest, matched, failed, not_matched, has_stayed_down })
    }
}

impl News {
    /// Returns the hosts that were not taken to match before. A no of the `doubted` is ignored.
    pub fn add_to(&self, memory: &mut Memory, doubted: &AgentSet) -> Vec<AgentId> {
        let Self { matched, failed, not_matched, .. } = self;
        let without = |set: &AgentSet, others: &[&AgentSet]| -> AgentSet {
            set.iter().filter(|&it| others.iter().all(|other| !other.contains(it))).collect()
        };
        let not_matched = &without(not_matched, &[doubted]);
        let known = memory.matches.take().unwrap_or_default();
        memory.matches =
            Some(without(&known, &[not_matched]).iter().chain(matched.iter()).collect());
        memory.last_matched.note(matched.iter(), self.of.counted.answer.asked_at.parse().ok());
        if let Some(cleared) = &mut memory.cleared {
            let more = not_matched.iter().filter(|_| self.has_stayed_down);
            *cleared = without(cleared, &[matched, failed]).iter().chain(more).collect();
        }
        if let Some(excused) = &mut memory.excused {
            *excused = without(excused, &[matched, failed, not_matched]);
        }
        if let Some(waived) = &mut memory.waived {
            *waived = without(waived, &[matched, not_matched]);
        }
        without(matched, &[&known]).iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use tallyproof_registry::Bytes;
    use tallyproof_sketch::Answer;

    use super::*;

    fn set(hosts: &[u32]) -> AgentSet {
        hosts.iter().copied().map(AgentId).collect()
    }

    /// Checks with these numbers, of which each lacked these hosts and was clearing or not.
    fn recent(checks: &[(u8, &[u32], bool)]) -> RecentChecks {
        let mut recent = RecentChecks::default();
        for &(number, unheard, was_clearing) in checks {
            let asked_at = format!("2027-01-{number:02}T00:00:00Z");
            let answer = Answer { id: Bytes([number; 16]), asked_at, ..Answer::default() };
            let check = Recorded {
                place: (1, number.into()),
                counted: Counted { answer, evidence: <_>::default() },
                is_saved: false,
                hosts: HostSets { unheard: set(unheard), ..HostSets::default() },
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
            order.iter().for_each(|&it| {
                _ = recent.take(records[it].clone()).unwrap().add_to(&mut memory, &set(&[]))
            });
            assert_eq!(memory.matches, Some(set(&[1, 2])), "{order:?}");
        }
    }

    #[test]
    fn a_late_no_clears_a_host_only_if_the_count_has_been_down_since_it_was_asked() {
        let cleared = |first, second| {
            let mut recent = recent(&[(1, &[7], first), (2, &[7], second), (3, &[7], true)]);
            let mut memory = Memory { cleared: Some(set(&[])), ..Memory::default() };
            recent.take(late(1, &[], &[7])).unwrap().add_to(&mut memory, &set(&[]));
            memory.cleared.unwrap().len()
        };
        assert_eq!([cleared(true, true), cleared(false, true), cleared(true, false)], [1, 0, 0]);
    }

    #[test]
    fn a_late_no_of_a_host_that_is_in_doubt_neither_retracts_its_match_nor_clears_it() {
        let before = Memory { matches: Some(set(&[7])), cleared: Some(set(&[])), ..<_>::default() };
        let (mut memory, mut recent) = (before.clone(), recent(&[(1, &[7, 8], true)]));
        recent.take(late(1, &[], &[7, 8])).unwrap().add_to(&mut memory, &set(&[7, 8]));
        assert!(memory == before);
    }

    #[test]
    fn a_late_match_is_dated_by_the_check_that_it_answers() {
        let (mut memory, mut recent) =
            (Memory::default(), recent(&[(1, &[7], false), (2, &[7], false)]));
        recent.take(late(1, &[7], &[])).unwrap().add_to(&mut memory, &set(&[]));
        assert_eq!(memory.last_matched.get(AgentId(7)), Some("2027-01-01T00:00:00Z".parse().ok()));
    }

    #[test]
    fn no_late_verdict_counts_across_a_check_that_another_leader_made() {
        assert!(recent(&[(1, &[7], false), (3, &[7], false)]).take(late(1, &[], &[7])).is_none());
    }
}
