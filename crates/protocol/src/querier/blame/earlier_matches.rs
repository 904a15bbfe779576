//! Relays see who testifies, and could make those hosts look crashed in later queries. So the
//! querier remembers them too, and notices when they fall silent together, whatever it is asking.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use tallyproof_question::Question;
use tallyproof_registry::AgentId;
use tallyproof_sketch::{HostCounts, Verdict, chance_of_at_least};

use crate::querier::batch::{OpenQuery, Presence, Receipts};

const MAX_QUESTIONS: usize = 1024;

/// Hiding more hosts than this is noticed without remembering them.
const MAX_MATCHES: usize = 8192;

/// Those of the last few askings.
const MAX_DECOYS: usize = 256;

const REMEMBERED_MS: u64 = 24 * 3600 * 1000;

/// How rarely hosts that fail on their own may be taken for hidden, in one query.
const FALSE_ALARMS: f64 = 0.001;

/// However well the fleet is doing, hosts are taken to be missing at least this often.
const LEAST_RATE: f64 = 0.002;

/// If fewer of a question's matches are heard, they say nothing about the others.
const FEWEST_TO_GO_BY: usize = 5;

/// By question, least recently asked first. It is cheap to clone.
#[derive(Clone, Default)]
pub struct EarlierMatches(VecDeque<Arc<Asked>>);

#[derive(Clone, Default)]
struct Asked {
    expression: String,
    unix_ms: u64,
    /// The latest first, in both.
    matches: Vec<AgentId>,
    decoys: Vec<AgentId>,
    /// How many hosts matched, of which `matches` may be only a sample.
    matched: u32,
    /// Matches whose witnesses were withheld in such numbers as to spoil an asking.
    spoiled: Vec<AgentId>,
}

/// What one asking showed the relays.
pub struct Exposure {
    /// Those in the sample, with the `withheld`.
    pub matches: Vec<AgentId>,
    pub withheld: Vec<AgentId>,
    pub decoys: Vec<AgentId>,
    pub matched: u32,
}

/// Earlier matches that one query did not hear.
#[derive(Default)]
pub struct Missing {
    /// Those of its own question, and those of any question that are missing far more often than
    /// other hosts.
    pub listed: BTreeSet<AgentId>,
    /// For each of the latter, how many matches of the present question it probably stands for.
    pub unexplained: BTreeMap<AgentId, f64>,
}

impl EarlierMatches {
    /// Adds one asking's matches, and forgets the earlier ones that no longer `may_match`.
    pub fn remember(
        &mut self,
        expression: &str,
        unix_ms: u64,
        Exposure { matches, mut withheld, decoys, matched }: Exposure,
        may_match: impl Fn(AgentId) -> bool,
    ) {
        let known = self.0.iter().rposition(|asked| asked.expression == expression);
        let old = known.and_then(|at| self.0.remove(at)).unwrap_or_default();
        if withheld.len() * 10 <= matches.len() {
            withheld.clear();
        }
        let is_still_missing = |&agent: &AgentId| may_match(agent) && !matches.contains(&agent);
        let spoiled =
            latest(withheld, old.spoiled.iter().copied().filter(is_still_missing), MAX_MATCHES);
        let matches =
            latest(matches, old.matches.iter().copied().filter(|&it| may_match(it)), MAX_MATCHES);
        let decoys = latest(decoys, old.decoys.iter().copied(), MAX_DECOYS);
        // Labels are no secret, so relays learn nothing from a question that reads no fact.
        if !matches.is_empty() && Question::compile(expression).is_ok_and(|it| it.reads_facts()) {
            let (expression, unix_ms) = (expression.into(), unix_ms.max(old.unix_ms));
            let asked = Asked { expression, unix_ms, matches, decoys, matched, spoiled };
            self.0.push_back(Arc::new(asked));
        }
        self.0.retain(|asked| unix_ms.saturating_sub(asked.unix_ms) < REMEMBERED_MS);
        self.0.drain(..self.0.len().saturating_sub(MAX_QUESTIONS));
    }

    /// The same for one of this querier's own queries, as far as it has come.
    pub fn remember_open(
        &mut self,
        query: &mut OpenQuery,
        withheld: Vec<AgentId>,
        receipts: &Receipts,
    ) {
        query.has_shown_more = false;
        let (matches, decoys) =
            (query.sketch.iter().collect(), query.decoys.iter().copied().collect());
        let exposure = Exposure { matches, withheld, decoys, matched: query.matched };
        let may_match = |agent| {
            receipts.verdicts(agent).is_none_or(|it| it.get(query.index) != Verdict::NoMatch)
        };
        self.remember(&query.request.expression, query.request.unix_ms, exposure, may_match);
    }

    /// The hosts whose silence, even alone, can make an answer suspect. The latest come first.
    pub fn spoiled(&self) -> impl Iterator<Item = AgentId> {
        self.0.iter().rev().flat_map(|asked| asked.spoiled.iter().copied())
    }

    /// How many of a question's own earlier matches are still in the fleet, and said neither yes nor no.
    pub fn unconfirmed(&self, (expression, query): (&str, usize), receipts: &Receipts) -> usize {
        let is_in_doubt = |&&agent: &&AgentId| match receipts.verdicts(agent) {
            Some(verdicts) => verdicts.get(query) == Verdict::Error,
            None => receipts.presence(agent).is_some(),
        };
        let asked = self.0.iter().rfind(|asked| asked.expression == expression);
        asked.map_or(0, |asked| asked.matches.iter().filter(is_in_doubt).count())
    }

    /// The earlier matches that are unheard, and those that are switched off. Only hosts that
    /// `could_match` the present question count.
    pub fn missing(
        &self,
        (expression, query): (&str, usize),
        receipts: &Receipts,
        could_match: impl Fn(AgentId) -> bool,
    ) -> [Missing; 2] {
        let fleet = receipts.counts();
        let [mut unheard, mut off] = [Missing::default(), Missing::default()];
        for asked in &self.0 {
            let matches = receipts.count(&asked.matches);
            if matches.total() == u64::from(matches.heard) {
                continue;
            }
            let mut witnesses = receipts.count(&asked.decoys);
            witnesses += matches;
            let is_same = asked.expression == expression;
            let threshold = FALSE_ALARMS / if is_same { 2.0 } else { 2.0 * self.0.len() as f64 };
            for (missing, presence) in
                [(&mut unheard, Presence::Unheard), (&mut off, Presence::SwitchedOff)]
            {
                let is_unexplained = [matches, witnesses]
                    .into_iter()
                    .any(|some| chance(some, fleet, presence) < threshold);
                let is_missing =
                    |&it: &AgentId| receipts.presence(it) == Some(presence) && could_match(it);
                if is_same {
                    missing.listed.extend(asked.matches.iter().copied().filter(is_missing));
                }
                // Relays have shown an interest in the hosts of a spoiled asking, however few.
                let suspects = if is_unexplained { &asked.matches } else { &asked.spoiled };
                let mut weight = None;
                for host in suspects.iter().copied().filter(is_missing) {
                    let weight =
                        *weight.get_or_insert_with(|| asked.weight(query, receipts, &could_match));
                    missing.listed.insert(host);
                    let most = missing.unexplained.entry(host).or_default();
                    *most = weight.max(*most);
                }
            }
        }
        [unheard, off]
    }
}

impl Asked {
    /// How many matches of this query one of its own stands for. Those that are still heard show how
    /// far the two questions overlap, so a dark store does not put every other question in doubt.
    fn weight(
        &self,
        query: usize,
        receipts: &Receipts,
        could_match: impl Fn(AgentId) -> bool,
    ) -> f64 {
        let heard = self
            .matches
            .iter()
            .filter(|&&it| could_match(it))
            .filter_map(|&it| receipts.verdicts(it));
        let heard: Vec<_> = heard.map(|verdicts| verdicts.get(query)).collect();
        let matching = heard.iter().filter(|&&verdict| verdict == Verdict::Match).count();
        let overlap =
            if heard.len() < FEWEST_TO_GO_BY { 1.0 } else { matching as f64 / heard.len() as f64 };
        overlap * (f64::from(self.matched) / self.matches.len() as f64).max(1.0)
    }
}

/// The chance that so many of `some` hosts have this presence, at the rate of the whole fleet.
fn chance(some: HostCounts, fleet: HostCounts, presence: Presence) -> f64 {
    let share = |counts: HostCounts| match presence {
        Presence::SwitchedOff => (u64::from(counts.switched_off), counts.total()),
        _ => (u64::from(counts.unheard), counts.running()),
    };
    let ((missing, hosts), (all_missing, all)) = (share(some), share(fleet));
    chance_of_at_least(missing, hosts, (all_missing as f64 / all.max(1) as f64).max(LEAST_RATE))
}

fn latest(new: Vec<AgentId>, old: impl Iterator<Item = AgentId>, most: usize) -> Vec<AgentId> {
    let mut seen = std::collections::HashSet::new();
    new.into_iter().chain(old).filter(|&agent| seen.insert(agent)).take(most).collect()
}
