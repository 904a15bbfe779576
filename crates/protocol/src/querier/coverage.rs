//! Turns what a sweep collected for one query into its answer and evidence.

use std::{collections::BTreeSet, sync::Arc};

use tallyproof_question::Question;
use tallyproof_registry::{AgentId, StoreId};
use tallyproof_sketch::{
    Answer, AskOptions, Checked, Coverage, Evidence, HostCounts, MAX_LISTED_HOSTS, Missed,
    OpenedWitness, Opening, Proof, Query, Sketch, Statement, StoreMatches, Verdict,
};

use super::{
    batch::{OpenQuery, Presence, Receipts},
    blame::{EarlierMatches, Missing, Present},
    census,
};
use crate::{Time, wire::Seats};

/// All that is needed to answer one query. Working the answer out takes some milliseconds, and
/// can be done on any thread.
pub struct Collected {
    receipts: Arc<Receipts>,
    earlier: EarlierMatches,
    expression: String,
    options: AskOptions,
    /// When it was asked and when it was answered, in Unix milliseconds.
    times: [u64; 2],
    query: Query,
    index: usize,
    sketch: Sketch,
    matched: u32,
    failed: u32,
    witnesses: Vec<(Checked, Opening)>,
    pub(super) withheld: Vec<AgentId>,
    pub(super) complete: bool,
    pub(super) trips: u16,
    pub(super) proofs: Vec<Proof>,
    pub(super) suspected_relays: Vec<String>,
}

impl Collected {
    pub(super) fn new(
        now: Time,
        query: &OpenQuery,
        receipts: &Arc<Receipts>,
        earlier: EarlierMatches,
    ) -> Self {
        let witness = |agent| query.witness(agent, receipts);
        // Sorted by agent ID, so that a witness's position in the evidence reveals nothing.
        let asked: BTreeSet<_> = query.sketch.iter().chain(query.decoys.iter().copied()).collect();
        Self {
            receipts: Arc::clone(receipts),
            earlier,
            expression: query.request.expression.clone(),
            options: query.request.options.clone(),
            times: [query.request.unix_ms, query.request.unix_ms_at(now)],
            query: query.query.clone(),
            index: query.index,
            sketch: query.sketch.clone(),
            matched: query.matched,
            failed: query.failed,
            witnesses: asked.into_iter().filter_map(witness).collect(),
            withheld: query.sketch.iter().filter(|&agent| witness(agent).is_none()).collect(),
            complete: false,
            trips: 0,
            proofs: Vec::new(),
            suspected_relays: Vec::new(),
        }
    }

    /// How many trips the query's batch had begun when the query was answered.
    pub fn trips(&self) -> u16 {
        self.trips
    }

    /// The counts of heard and unheard hosts, and the heard hosts on which the question failed.
    pub fn failures(&self) -> (HostCounts, Vec<AgentId>) {
        let verdict = |agent| Some(self.receipts.verdicts(agent)?.get(self.index));
        let heard = self.receipts.agents(Presence::Heard);
        (self.receipts.counts(), heard.filter(|&it| verdict(it) == Some(Verdict::Error)).collect())
    }

    /// How many hosts matched this question before, and now fail it, are unheard or are switched off.
    pub fn unconfirmed_matches(&self) -> u64 {
        self.earlier.unconfirmed((&self.expression, self.index), &self.receipts) as u64
    }

    pub fn conclude(self) -> (Answer, Evidence) {
        let (receipts, topology) = (&*self.receipts, &*self.receipts.topology);
        let registry = &*topology.registry;
        let scope = self.scope();
        let is_in_scope = |agent| {
            topology.place(agent).is_some_and(|it| scope[it.part as usize].contains(it.seat))
        };
        let present =
            Present { expression: &self.expression, index: self.index, matched: self.matched };
        let [silent, off] = self.earlier.missing(present, receipts, is_in_scope);
        let unheard_stores = receipts.unheard_stores();
        let testimony = |&(witness, Opening { salt, verdict, value }): &(Checked, Opening)| {
            let (agent, signature) = (witness.agent, witness.signature);
            OpenedWitness {
                host: registry.agents[agent.index()].host.clone(),
                agent,
                verdict,
                salt,
                value: self.options.group_by.is_some().then_some(value),
                signature,
            }
        };
        let name = |&(store, _): &(StoreId, u32)| registry.stores[store.index()].name.clone();
        let [asked_at, answered_at] = self.times.map(rfc_3339);
        let statement = Statement {
            version: Statement::VERSION,
            id: self.query.id,
            asked_at,
            answered_at,
            query: self.query.to_bytes(),
            registry_version: registry.version,
            tolerance: registry.settings.into(),
            rank_key: self.sketch.key,
            cutoff: self.sketch.cutoff(),
            complete: self.complete,
            witnesses: self.witnesses.iter().map(testimony).collect(),
            coverage: self.coverage(&scope, &silent),
            unheard: receipts.agents(Presence::Unheard).collect(),
            unheard_examples: self.unheard_examples(&scope, &silent),
            silent_matches: silent.listed.into_iter().collect(),
            hidden_matches: silent.hidden.into_iter().collect(),
            switched_off_matches: off.listed.into_iter().collect(),
            unheard_stores: unheard_stores.iter().map(name).collect(),
            census: self.options.census.then(|| census::take(receipts, self.index)),
            expression: self.expression,
            group_by: self.options.group_by,
            withheld: self.withheld,
            proofs: self.proofs,
            suspected_relays: self.suspected_relays,
        };
        statement.conclude(registry, &topology.members, &topology.key)
    }

    /// The seats that could match, going by their labels, by part.
    fn scope(&self) -> Vec<Seats> {
        let topology = &self.receipts.topology;
        let question = Question::compile(&self.expression).ok();
        let could_match = |agent: AgentId| {
            let host = &topology.registry.agents[agent.index()];
            let store = &topology.registry.stores[host.store.index()].name;
            question.as_ref().is_none_or(|it| it.could_match(&host.host, store, &host.region))
        };
        let reads = |label| question.as_ref().is_some_and(|it| it.reads_label(label));
        let (by_host, by_region) = (reads("host"), reads("region"));
        let parts = topology.parts.iter().enumerate().map(|(at, part)| {
            if by_host || (by_region && !part.has_one_region) {
                let hosts = part.seats.iter().zip(topology.agents(at, part.seats));
                hosts.filter(|&(_, agent)| could_match(agent)).map(|(seat, _)| seat).collect()
            } else if could_match(topology.hosts[part.first].0) {
                part.seats
            } else {
                Seats::default()
            }
        });
        parts.collect()
    }

    fn coverage(&self, scope: &[Seats], silent: &Missing) -> Coverage {
        let (receipts, topology) = (&self.receipts, &self.receipts.topology);
        let (fleet, Self { matched, failed, .. }) = (receipts.counts(), self);
        let mut coverage =
            Coverage { fleet, matched: *matched, failed: *failed, ..Coverage::default() };
        let mut stores = Vec::new();
        for (_, parts) in topology.stores() {
            let mut hosts = HostCounts::default();
            parts.clone().for_each(|part| hosts += receipts.counts_of(part, scope[part]));
            coverage.scope += hosts;
            let whole = receipts.counts_in(parts.clone());
            if whole.heard == 0 || whole.is_short_for(fleet) {
                coverage.in_unheard_stores += hosts.unheard;
            }
            // A compromised agent can claim a match that its labels rule out, so cap the matches at
            // the number of hosts heard in scope.
            let matched = parts.map(|part| receipts.matches(part, self.index)).sum::<u32>();
            stores.push(StoreMatches { hosts, matched: matched.min(hosts.heard) });
        }
        let missed = Missed::estimate(&stores, fleet.unheard_share());
        let hidden = f64::from(missed.hidden).max(silent.unexplained.values().sum());
        coverage.possibly_missed = missed.at_most;
        coverage.probably_hidden = (hidden.round() as u32).min(coverage.scope.unheard);
        coverage
    }

    /// The unheard hosts to list in the answer. Earlier matches come first, then hosts of stores
    /// with unusually many unheard hosts or with a match, then other hosts that could match. Hosts
    /// of a wholly unheard store come after those, since the store itself is listed.
    fn unheard_examples(&self, scope: &[Seats], silent: &Missing) -> Vec<AgentId> {
        let (receipts, topology) = (&self.receipts, &self.receipts.topology);
        let store_of = |agent: AgentId| topology.registry.agents[agent.index()].store;
        let with_matches: BTreeSet<_> = self.sketch.iter().map(store_of).collect();
        let (fleet, mut groups) = (receipts.counts(), Vec::new());
        for (store, parts) in topology.stores() {
            let whole = receipts.counts_in(parts.clone());
            let (is_dark, is_short) = (whole.is_dark_for(fleet), whole.is_short_for(fleet));
            for part in parts {
                let unheard = receipts.seats(part, Presence::Unheard);
                groups.push((
                    (false, is_dark, !is_short, !with_matches.contains(&store)),
                    part,
                    unheard & scope[part],
                ));
                groups.push(((true, is_dark, true, true), part, unheard - scope[part]));
            }
        }
        groups.retain(|(.., seats)| !seats.is_empty());
        groups.sort_by_key(|&(order, ..)| order);
        let others = groups.into_iter().flat_map(|(_, part, seats)| topology.agents(part, seats));
        let others = others.filter(|agent| !silent.listed.contains(agent));
        silent.listed.iter().copied().chain(others).take(MAX_LISTED_HOSTS).collect()
    }
}

fn rfc_3339(unix_ms: u64) -> String {
    format!("{:.3}", jiff::Timestamp::from_millisecond(unix_ms as i64).unwrap_or_default())
}
