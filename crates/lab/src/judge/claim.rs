//! What an answer says of each host, and how that compares with the truth.

use std::collections::HashSet;

use tallyproof_registry::AgentId;
use tallyproof_sketch::{Answer, HostSets, Status};

use super::{
    estimates::{Sample, is_within_15_percent, overlaps},
    truth::{Held, Truth},
};

#[derive(Clone, Default)]
pub(crate) struct Claim {
    pub verified: bool,
    /// Whether `listed` is all that it counts, as it is if the answer is exact or has evidence.
    pub lists_all: bool,
    /// Whether only some of the matches signed.
    pub is_sampled: bool,
    pub count: u64,
    pub estimate: u64,
    pub interval: Option<[u64; 2]>,
    pub listed: HashSet<AgentId>,
    /// The matches that are listed as unheard, switched off or dormant.
    pub excused: HashSet<AgentId>,
    /// How many more hosts the answer counts as unheard, but does not name because its list was not
    /// saved.
    pub unnamed: u64,
}

#[derive(Debug, PartialEq)]
pub(super) enum Flaw {
    /// The answer lists a host that did not match, or was not running.
    Lists(AgentId),
    /// The answer lacks these matches without saying so.
    Lacks(Vec<AgentId>),
    /// The answer has no whole list, and its count is not between the least and the most matches
    /// that it can have heard.
    Outside([u64; 2]),
}

impl Claim {
    /// The answer's figures, with no host in any list.
    pub(super) fn figures(answer: &Answer) -> Self {
        Self {
            verified: answer.status == Status::Verified,
            lists_all: answer.exact,
            is_sampled: !answer.exact,
            count: answer.count.unwrap_or(0),
            estimate: answer.estimate.unwrap_or(0),
            interval: answer.interval,
            ..Self::default()
        }
    }

    pub(super) fn with_evidence(answer: &Answer, hosts: &HostSets, truth: &Truth) -> Self {
        let excuses = [&hosts.unheard, &hosts.away, &hosts.switched_off, &hosts.dormant];
        let matches = truth.0.iter().map(|it| it.host);
        Self {
            lists_all: true,
            listed: hosts.matched.iter().collect(),
            excused: matches.filter(|&it| excuses.iter().any(|set| set.contains(it))).collect(),
            ..Self::figures(answer)
        }
    }

    pub(super) fn flaw(&self, truth: &Truth) -> Option<Flaw> {
        let countable = |host| truth.of_host(host).is_some_and(|it| it.countable() > Held::Never);
        if let Some(&host) = self.listed.iter().filter(|&&host| !countable(host)).min() {
            return Some(Flaw::Lists(host));
        }
        if self.lists_all {
            let expected = truth.0.iter().filter(|it| it.matched == Held::Throughout);
            let lacking: Vec<_> = (expected.map(|it| it.host))
                .filter(|host| !self.listed.contains(host) && !self.excused.contains(host))
                .collect();
            return (lacking.len() as u64 > self.unnamed).then_some(Flaw::Lacks(lacking));
        }
        let bounds @ [least, most] = self.bounds(truth);
        (self.verified && !(least..=most).contains(&self.count)).then_some(Flaw::Outside(bounds))
    }

    pub fn sample(&self, truth: &Truth) -> Option<Sample> {
        let bounds = (self.verified && self.is_sampled).then(|| self.bounds(truth))?;
        Some(Sample {
            within_15_percent: is_within_15_percent(self.estimate, bounds),
            interval_holds: self.interval.is_some_and(|interval| overlaps(interval, bounds)),
        })
    }

    /// Whether the answer lists every running match, and reports none of them as missing.
    pub fn is_exactly_right(&self, truth: &Truth) -> bool {
        let mut running = truth.0.iter().filter(|it| it.countable() == Held::Throughout);
        self.lists_all
            && self.flaw(truth).is_none()
            && running.all(|it| self.listed.contains(&it.host))
    }

    fn bounds(&self, truth: &Truth) -> [u64; 2] {
        let running = truth.0.iter().filter(|it| it.countable() == Held::Throughout);
        let least = running.filter(|it| !self.excused.contains(&it.host)).count() as u64;
        [least.saturating_sub(self.unnamed), truth.bounds()[1]]
    }
}

#[cfg(test)]
mod tests {
    use super::{super::truth::Match, Held::*, *};

    fn truth(matches: impl IntoIterator<Item = (Held, Held)>) -> Truth {
        let numbered = (0..).map(AgentId).zip(matches);
        Truth(numbered.map(|(host, (matched, ran))| Match { host, matched, ran }).collect())
    }

    fn exact(listed: &[u32], excused: &[u32]) -> Claim {
        Claim {
            verified: true,
            lists_all: true,
            count: listed.len() as u64,
            listed: listed.iter().copied().map(AgentId).collect(),
            excused: excused.iter().copied().map(AgentId).collect(),
            ..Claim::default()
        }
    }

    #[test]
    fn an_exact_count_must_list_or_excuse_every_match() {
        let truth = truth([(Throughout, Throughout), (Throughout, Never), (Partly, Throughout)]);
        assert_eq!(exact(&[0], &[1]).flaw(&truth), None);
        assert_eq!(exact(&[0, 2], &[1]).flaw(&truth), None);
        assert_eq!(exact(&[2], &[1]).flaw(&truth), Some(Flaw::Lacks(vec![AgentId(0)])));
        assert_eq!(exact(&[0], &[]).flaw(&truth), Some(Flaw::Lacks(vec![AgentId(1)])));
        let suspect = Claim { verified: false, ..exact(&[0], &[]) };
        assert_eq!(suspect.flaw(&truth), Some(Flaw::Lacks(vec![AgentId(1)])));
        assert_eq!(Claim { unnamed: 1, ..exact(&[0], &[]) }.flaw(&truth), None);
        assert!(Claim { unnamed: 1, ..exact(&[], &[]) }.flaw(&truth).is_some());
    }

    #[test]
    fn a_host_that_was_away_or_did_not_match_may_not_be_listed() {
        let truth = truth([(Throughout, Never)]);
        assert_eq!(exact(&[0], &[]).flaw(&truth), Some(Flaw::Lists(AgentId(0))));
        assert_eq!(exact(&[7], &[0]).flaw(&truth), Some(Flaw::Lists(AgentId(7))));
    }

    #[test]
    fn excusing_a_running_match_is_not_wrong_but_is_not_exactly_right() {
        let truth = truth([(Throughout, Throughout), (Throughout, Never)]);
        assert_eq!(exact(&[], &[0, 1]).flaw(&truth), None);
        assert!(!exact(&[], &[0, 1]).is_exactly_right(&truth));
        assert!(exact(&[0], &[1]).is_exactly_right(&truth));
    }

    #[test]
    fn a_count_without_a_list_may_not_be_off_by_one_and_its_estimate_is_judged_apart() {
        let truth = truth([(Throughout, Throughout); 1000]);
        let claim = |n| Claim {
            verified: true,
            is_sampled: true,
            count: n,
            estimate: n,
            ..Claim::default()
        };
        let wrong = [999, 1000, 1001].map(|count| claim(count).flaw(&truth).is_some());
        assert_eq!(wrong, [true, false, true]);
        let close =
            [849, 850, 1150, 1151].map(|n| claim(n).sample(&truth).unwrap().within_15_percent);
        assert_eq!(close, [false, true, true, false]);
    }
}
