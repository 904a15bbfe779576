//! What an answer's late record may say of the verdicts that came.

use std::collections::BTreeSet;
use std::time::Instant;

use tallyproof_membership::clones::Doubts;
use tallyproof_protocol::{Late, Terms};
use tallyproof_registry::AgentId;
use tallyproof_sketch::{AgentSet, LateRecord, QueryId, Sketch, Statement};

use super::rows::LateMatches;

const NOT_FOLLOWED: &str = "some unheard hosts were taken to be off, and were not listened for";

/// What a record needs of its answer.
#[derive(Clone)]
pub struct Followed {
    pub(super) id: QueryId,
    expression: String,
    terms: Terms,
    pub(super) asked: Instant,
    matched: u32,
    silent: AgentSet,
    /// Only a match is taken from these, since another machine may have the same key.
    doubted: BTreeSet<AgentId>,
    /// A no from these is a failure.
    too_old: AgentSet,
}

impl Followed {
    pub fn new(
        answer: &Statement,
        asked: Instant,
        doubted: BTreeSet<AgentId>,
        too_old: AgentSet,
    ) -> Self {
        let Statement { id, expression, hosts, coverage, .. } = answer;
        let silent = hosts.listened_for().collect();
        let (id, expression, matched) = (*id, expression.clone(), coverage.matched);
        Self { id, expression, terms: answer.into(), asked, matched, silent, doubted, too_old }
    }

    /// Takes only a match from the late hosts whose no cannot be believed now.
    pub(super) fn distrust(&mut self, late: &Late, doubts: &Doubts) {
        let others = late.failed.iter().chain(&late.not_matched).copied();
        self.doubted.extend(others.filter(|&it| doubts.about(it).is_some()));
    }

    /// Leaves in `late` only what the record may say, and returns the record.
    pub(super) fn record(&self, late: &mut Late) -> LateRecord {
        let followed = [&late.matched, &late.failed, &late.not_matched, &late.silent];
        let is_covered = |agent| {
            self.doubted.contains(&agent)
                || followed.iter().any(|it| it.binary_search(&agent).is_ok())
        };
        let reason = match self.silent.iter().all(is_covered) {
            true => late.gap,
            false => Some(NOT_FOLLOWED),
        };
        let is_listed = |&agent: &AgentId| self.silent.contains(agent);
        late.matched.retain(is_listed);
        for hosts in [&mut late.failed, &mut late.not_matched] {
            hosts.retain(|it| is_listed(it) && !self.doubted.contains(it));
        }
        late.failed.extend(late.not_matched.extract_if(.., |it| self.too_old.contains(*it)));
        late.failed.sort_unstable();
        let names = |agents: &Vec<AgentId>| {
            let name = |it: &AgentId| late.registry.agents[it.index()].host.clone();
            let mut names = Vec::from_iter(agents.iter().map(name));
            names.sort_unstable();
            names
        };
        let [matched, failed, not_matched] =
            [&late.matched, &late.failed, &late.not_matched].map(names);
        let heard = (matched.len() + failed.len() + not_matched.len()) as u64;
        LateRecord { heard, matched, failed, not_matched, ..LateRecord::closed(self.id, reason) }
    }

    /// Of many matches only a uniform sample is remembered. Hosts that are often unheard would bias
    /// it, and their silence would then stand for hundreds of hidden matches.
    pub(super) fn to_remember(&self, agents: Vec<AgentId>, now_ms: u64) -> Option<LateMatches> {
        let asked_ms = now_ms.saturating_sub(self.asked.elapsed().as_millis() as u64);
        (!agents.is_empty() && self.matched as usize <= Sketch::MATCHES).then(|| LateMatches {
            expression: self.expression.clone(),
            terms: self.terms,
            asked_ms,
            agents,
        })
    }
}

#[cfg(test)]
mod tests {
    use tallyproof_registry::{Registry, SecretKey, Settings};

    use super::*;

    fn ids(numbers: &[u32]) -> Vec<AgentId> {
        numbers.iter().copied().map(AgentId).collect()
    }

    fn followed(unheard: &[u32], doubted: &[u32]) -> Followed {
        Followed {
            id: QueryId::default(),
            expression: "infected".into(),
            terms: Terms::default(),
            asked: Instant::now(),
            matched: 0,
            silent: ids(unheard).into_iter().collect(),
            doubted: ids(doubted).into_iter().collect(),
            too_old: AgentSet::default(),
        }
    }

    /// Hosts 0 and 1 match, 2 and 3 fail, 4 and 5 say no, and 6 stays silent.
    fn late(gap: Option<&'static str>) -> Late {
        let key = SecretKey::from_seed([1; 32]).public();
        let mut registry = Registry::new(key, Settings::default());
        let store = registry.add_store("s0".into());
        for n in 0..8 {
            registry.add_agent(format!("h{n}"), "west".into(), store, key);
        }
        let [matched, failed, not_matched, silent] = [&[0, 1][..], &[2, 3], &[4, 5], &[6]].map(ids);
        let (answer, registry) = (QueryId::default(), registry.into());
        Late {
            answer,
            registry,
            matched,
            failed,
            not_matched,
            silent,
            gap,
            had_only_new_routes: false,
        }
    }

    fn lists(record: &LateRecord) -> [String; 3] {
        [&record.matched, &record.failed, &record.not_matched].map(|it| it.join(" "))
    }

    #[test]
    fn only_a_match_is_taken_from_a_host_that_has_a_clone() {
        let record = followed(&[0, 1, 2, 3, 4, 5, 6, 7], &[1, 3, 5, 7]).record(&mut late(None));
        assert_eq!(lists(&record), ["h0 h1", "h2", "h4"]);
        assert_eq!((record.heard, record.complete), (4, true));
    }

    #[test]
    fn a_late_no_of_an_agent_that_is_too_old_is_a_failure() {
        let too_old = ids(&[1, 5]).into_iter().collect();
        let followed = Followed { too_old, ..followed(&[0, 1, 2, 3, 4, 5], &[]) };
        assert_eq!(lists(&followed.record(&mut late(None))), ["h0 h1", "h2 h3 h5", "h4"]);
    }

    #[test]
    fn a_record_names_only_hosts_that_its_answer_lists_as_unheard() {
        assert_eq!(lists(&followed(&[1, 3, 5], &[]).record(&mut late(None))), ["h1", "h3", "h5"]);
    }

    #[test]
    fn a_dormant_hosts_late_verdict_is_kept_like_an_away_ones() {
        let [away, dormant] = [&[0], &[1]].map(|it| ids(it).into_iter().collect());
        let hosts = tallyproof_sketch::HostSets { away, dormant, ..Default::default() };
        let followed = Followed { silent: hosts.listened_for().collect(), ..followed(&[], &[]) };
        assert_eq!(followed.record(&mut late(None)).matched, ["h0", "h1"]);
    }

    #[test]
    fn a_record_is_not_complete_unless_every_unheard_host_was_listened_for_throughout() {
        let reason = |unheard, gap| {
            let record = followed(unheard, &[]).record(&mut late(gap));
            assert_eq!(record.complete, record.reason.is_none());
            record.reason
        };
        assert_eq!(reason(&[0, 6], None), None);
        assert_eq!(reason(&[0, 6], Some("frozen")).unwrap(), "frozen");
        assert_eq!(reason(&[0, 7], None).unwrap(), NOT_FOLLOWED);
    }

    #[test]
    fn late_matches_do_not_bias_a_remembered_sample() {
        let is_remembered = |matched| {
            Followed { matched, ..followed(&[0], &[]) }.to_remember(ids(&[0]), 0).is_some()
        };
        assert_eq!([0, 512, 513].map(is_remembered), [true, true, false]);
    }
}
