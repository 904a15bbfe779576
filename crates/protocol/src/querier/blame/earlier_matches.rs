//! Relays see which hosts testify, and could silence those hosts in later queries so that they look
//! crashed. So the querier also remembers earlier matches, and checks in every query whether they
//! have fallen silent together.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use tallyproof_question::Question;
use tallyproof_registry::AgentId;
use tallyproof_sketch::{HostCounts, Verdict, chance_of_at_least};

use crate::querier::batch::{OpenQuery, Presence, Receipts};

const MAX_QUESTIONS: usize = 1024;

/// The most matches remembered for one question. Hiding more hosts than this is noticed anyway.
const MAX_MATCHES: usize = 8192;

/// Enough for the decoys of a question's last few queries.
const MAX_DECOYS: usize = 256;

const REMEMBERED_MS: u64 = 24 * 3600 * 1000;

/// The accepted probability, per query, that ordinary failures are mistaken for hiding.
const FALSE_ALARMS: f64 = 0.001;

/// A floor on the assumed share of missing hosts, however healthy the fleet is.
const LEAST_RATE: f64 = 0.002;

/// With fewer earlier matches heard than this, the overlap of two questions is not estimated.
const MIN_HEARD_FOR_OVERLAP: usize = 5;

/// The matches of recent questions, least recently asked first. Cloning is cheap.
#[derive(Clone, Default)]
pub struct EarlierMatches(VecDeque<Arc<Asked>>);

#[derive(Clone, Default)]
struct Asked {
    expression: String,
    unix_ms: u64,
    /// `matches` and `decoys` both list the most recent hosts first.
    matches: Vec<AgentId>,
    decoys: Vec<AgentId>,
    /// How many hosts matched, of which `matches` may be only a sample.
    matched: u32,
    /// Matches whose witnesses were withheld in a *spoiled* query, meaning a query that lacked the
    /// witnesses of more than a tenth of its sample.
    spoiled: Vec<AgentId>,
}

/// The hosts that one query revealed to the relays, by requesting their witnesses.
pub struct Exposure {
    /// The sampled matches, including those in `withheld`.
    pub matches: Vec<AgentId>,
    pub withheld: Vec<AgentId>,
    pub decoys: Vec<AgentId>,
    pub matched: u32,
}

/// Earlier matches that one query did not hear.
#[derive(Default)]
pub struct Missing {
    /// The missing earlier matches of this question, and those of other questions when chance does
    /// not explain their absence.
    pub listed: BTreeSet<AgentId>,
    /// For each host whose absence chance does not explain, an estimate of how many matches of the
    /// present question it represents.
    pub unexplained: BTreeMap<AgentId, f64>,
}

impl EarlierMatches {
    /// Adds one query's matches, and forgets earlier matches for which `may_match` is false.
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

    /// Calls [`Self::remember`] with what one of this querier's own queries has revealed so far.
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

    /// The withheld matches of spoiled queries, most recent first. The silence of even one such
    /// host can make an answer suspect.
    pub fn spoiled(&self) -> impl Iterator<Item = AgentId> {
        self.0.iter().rev().flat_map(|asked| asked.spoiled.iter().copied())
    }

    /// How many of a question's earlier matches are still in the fleet, but failed or sent no
    /// receipt.
    pub fn unconfirmed(&self, (expression, query): (&str, usize), receipts: &Receipts) -> usize {
        let is_unconfirmed = |&&agent: &&AgentId| match receipts.verdicts(agent) {
            Some(verdicts) => verdicts.get(query) == Verdict::Error,
            None => receipts.presence(agent).is_some(),
        };
        let asked = self.0.iter().rfind(|asked| asked.expression == expression);
        asked.map_or(0, |asked| asked.matches.iter().filter(is_unconfirmed).count())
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
                // Relays have already withheld the witnesses of the `spoiled` hosts, so their
                // silence is suspicious however few they are.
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
    /// How many matches of the present query each of this question's remembered matches represents.
    /// The matches that were heard show how far the two questions overlap, so an unheard store does
    /// not make unrelated questions suspect.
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
        let overlap = if heard.len() < MIN_HEARD_FOR_OVERLAP {
            1.0
        } else {
            matching as f64 / heard.len() as f64
        };
        overlap * (f64::from(self.matched) / self.matches.len() as f64).max(1.0)
    }
}

/// The probability that at least this many of `some` hosts have this presence, if each host has it
/// independently at the fleet-wide rate.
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
