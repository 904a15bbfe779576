//! Turns what a sweep collected for one query into its answer and evidence.

mod clones;
mod impostors;
mod old_agents;
mod outsiders;
mod returns;
mod stale;

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use tallyproof_question::Question;
use tallyproof_registry::{AgentId, StoreId};
use tallyproof_sketch::{
    AgentSet, Answer, AskOptions, Checked, Coverage, Cutoff, DirectPath, Evidence, Extensions,
    Fingerprint, Grouping, HostCounts, HostSets, MAX_LISTED_HOSTS, Members, Missed, Obstacle,
    OpenedWitness, Opening, Proof, Query, Rank, Sketch, Statement, StoreMatches, Verdict, Version,
    WaitedFor, values::HostValue,
};

use super::{
    blame::{EarlierMatches, Missing, Present},
    receipts::{Presence, Receipts},
    scope::Scope,
    timeline::Timeline,
};
use crate::wire::Seats;

/// The fact that holds each indicator's verdict.
const INDICATORS: &str = "indicators";

/// All that is needed to answer one query. Working the answer out takes some milliseconds, and
/// can be done on any thread.
#[derive(Clone)]
pub struct Collected {
    /// Which of the callers that share the query this is for.
    caller: u8,
    asked: Asked,
    sampled: Sampled,
    receipts: Arc<Receipts>,
    earlier: EarlierMatches,
    /// How many hosts in scope have clones, and did not say that they match.
    distrusted: u32,
    /// How many matches may each be another machine too, with another value.
    twins: u32,
    /// The matches whose agents are too old for their values to count.
    overruled: AgentSet,
    /// How many machines that the registry lacks could match, and whether there may be more.
    unregistered: u32,
    is_registry_incomplete: bool,
    /// The parts whose receipts the query did not wait for. Their hosts that are outside its scope,
    /// and were not heard, count as not asked. Those in its scope are unheard all the same.
    pub(super) parts_not_awaited: Vec<usize>,
    pub(super) complete: bool,
    /// Whether it would be complete, if the querier knew where the unheard hosts are.
    pub(super) awaits_knocks: bool,
    pub(super) direct_path: DirectPath,
    pub(super) waited_for: WaitedFor,
    pub timeline: Timeline,
    /// Whether the querier was frozen in the sweep, or ended it early.
    pub was_interrupted: bool,
    /// Whether just the hosts in its scope were asked, with no relay.
    pub was_looked_up: bool,
    pub(super) proofs: Vec<Proof>,
    pub(super) suspected_relays: Vec<String>,
    pub(super) suspected_forgers: Vec<String>,
    pub(super) obstacle: Option<Obstacle>,
}

#[derive(Clone)]
pub struct Asked {
    pub expression: String,
    pub options: AskOptions,
    /// When it was asked and when it was answered, in Unix milliseconds.
    pub times: [u64; 2],
    pub query: Query,
    /// The query's position in its sweep.
    pub index: usize,
    pub scope: Arc<Scope>,
    /// The hosts that claimed a match which their labels rule out. They count as failed.
    pub impostors: Vec<AgentId>,
    pub named: Option<Named>,
}

/// What an answer needs, besides the receipts, to put each match into its group.
#[derive(Clone)]
pub struct Named {
    /// Which of a receipt's fingerprints is this query's.
    pub slot: usize,
    pub texts: Arc<HashMap<Fingerprint, HostValue>>,
    /// What the texts take in the evidence.
    pub text_bytes: usize,
    /// About what it takes there to say which group each match is in.
    pub member_bits: usize,
}

/// A query's two sketches, which share one rank key, and the witnesses that came for them.
///
/// A sketch may lag behind the receipts. The evidence lists a host that ranks under its cutoff, and
/// was never inserted, as not awaited.
#[derive(Clone)]
pub struct Sampled {
    /// Of the hosts that match, with the capacity [`Sketch::MATCHES`].
    pub matches: Sketch,
    /// Of the other hosts that were heard, even if the question failed on them, with the capacity
    /// [`Sketch::NON_MATCHES`].
    pub complement: Sketch,
    /// Each agrees with its host's receipt. Any that is above its cutoff is left out of the evidence.
    pub witnesses: Vec<(Checked, Opening)>,
    /// The matches whose witness the query did not wait for. Non-matches need not be here, since
    /// any that has no witness counts as not awaited.
    pub not_awaited: BTreeSet<AgentId>,
    /// By part, all the seats that rank under this cutoff, if the sweep has found those.
    pub ranked: Option<(Cutoff, Vec<Seats>)>,
}

impl Sampled {
    /// The matches in the sketch whose witness was waited for, and never came.
    pub fn withheld(&self) -> Vec<AgentId> {
        let signed: BTreeSet<_> = self.witnesses.iter().map(|(witness, _)| witness.agent).collect();
        self.matches
            .iter()
            .filter(|it| !signed.contains(it) && !self.not_awaited.contains(it))
            .collect()
    }
}

impl Collected {
    pub(super) fn new(
        asked: Asked,
        sampled: Sampled,
        receipts: Arc<Receipts>,
        earlier: EarlierMatches,
    ) -> Self {
        Self {
            caller: 0,
            asked,
            sampled,
            receipts,
            earlier,
            distrusted: 0,
            twins: 0,
            overruled: AgentSet::default(),
            unregistered: 0,
            is_registry_incomplete: false,
            parts_not_awaited: Vec::new(),
            complete: false,
            awaits_knocks: false,
            direct_path: DirectPath::default(),
            waited_for: WaitedFor::default(),
            timeline: Timeline::default(),
            was_interrupted: false,
            was_looked_up: false,
            proofs: Vec::new(),
            suspected_relays: Vec::new(),
            suspected_forgers: Vec::new(),
            obstacle: None,
        }
    }

    pub(super) fn for_caller(&self, caller: u8, asked_ms: u64) -> Self {
        let mut own = Self { caller, ..self.clone() };
        own.asked.times = [asked_ms, self.asked.times[1].max(asked_ms)];
        own
    }

    pub(super) fn receipts(&self) -> &Receipts {
        &self.receipts
    }

    pub fn answer_id(&self) -> tallyproof_sketch::QueryId {
        self.asked.query.answer_id(self.caller)
    }

    /// About what its groups will add to its evidence.
    pub fn group_bytes(&self) -> usize {
        self.asked.named.as_ref().map_or(0, |it| it.text_bytes + it.member_bits / 8)
    }

    /// Whether so many receipts or witnesses are missing that the answer cannot be verified.
    pub(super) fn is_spoiled(&self, not_awaited: u32) -> bool {
        let (fleet, topology) = (self.receipts.counts(), &self.receipts.topology);
        let tolerated =
            topology.registry.settings.tolerance() * f64::from(fleet.heard + fleet.unheard);
        let are_withheld = self.sampled.withheld().len() * 10 > self.sampled.matches.iter().count();
        let bypassed = if self.direct_path.left_out > 0 { self.direct_path.heard } else { 0 };
        f64::from(fleet.unheard - not_awaited + bypassed) > tolerated
            || !self.complete
            || are_withheld
    }

    /// The counts of heard and unheard hosts, and the heard hosts on which the question failed.
    pub fn failures(&self) -> (HostCounts, Vec<AgentId>) {
        let verdict = |agent| self.receipts.verdict(agent, self.asked.index);
        let heard = self.receipts.agents(Presence::Heard);
        (self.receipts.counts(), heard.filter(|&it| verdict(it) == Some(Verdict::Error)).collect())
    }

    /// Whether the host should be running, and was not heard.
    pub fn is_unheard(&self, agent: AgentId) -> bool {
        self.receipts.presence(agent) == Some(Presence::Unheard)
    }

    pub fn conclude(mut self) -> (Answer, Evidence) {
        let topology = Arc::clone(&self.receipts.topology);
        let (registry, scope) = (&*topology.registry, self.asked.scope.seats.clone());
        for &part in &self.parts_not_awaited {
            Arc::make_mut(&mut self.receipts)
                .excuse(part, topology.parts[part].seats - scope[part]);
        }
        let (Asked { expression, index, query, .. }, receipts) = (&self.asked, &*self.receipts);
        let hosts = receipts.host_sets(*index);
        let is_in_scope = |agent| self.asked.scope.contains(agent);
        let (terms, matched) = ((&self.asked.options).into(), hosts.matched.len() as u32);
        let present = Present { expression, terms, index: *index, matched };
        let [silent, off] = match self.has_absent_in_scope() {
            true => self.earlier.missing(present, receipts, is_in_scope),
            false => Default::default(),
        };
        let name = |&(store, _): &(StoreId, u32)| registry.stores[store.index()].name.clone();
        let [asked_at, answered_at] = self.asked.times.map(rfc_3339);
        let is_grouped = self.asked.options.group_by.is_some();
        let ruled_out = hosts.unknown().filter(|&it| is_grouped && !is_in_scope(it)).collect();
        let groups = self.asked.named.as_ref().map(|Named { slot, texts, .. }| {
            let fingerprint = |agent| {
                let sent = receipts.fingerprint(agent, *slot);
                sent.filter(|_| !self.overruled.contains(agent)).unwrap_or_default()
            };
            Grouping::of_fingerprints(hosts.matched.iter().map(fingerprint), texts)
        });
        let version = groups.as_ref().map(|it| Version::for_groups(it, !self.overruled.is_empty()));
        let mut statement = Statement {
            version: version.unwrap_or(Statement::VERSION),
            id: query.answer_id(self.caller),
            expression: expression.clone(),
            group_by: self.asked.options.group_by.clone(),
            since_s: self.asked.options.since_s,
            lists: self.asked.options.lists.clone(),
            patience_ms: self.asked.options.patience_ms(),
            waited_for: Some(self.waited_for),
            asked_at,
            answered_at,
            query: query.to_bytes(),
            registry_version: registry.version,
            tolerance: registry.settings.into(),
            reads_indicators: Question::compile(expression)
                .is_ok_and(|it| it.facts().any(|fact| fact == INDICATORS)),
            complete: self.complete,
            coverage: self.coverage(&hosts, &scope, [&silent, &off]),
            hosts,
            groups: groups.map(|it| it.to_saved()),
            rank_key: self.sampled.matches.key,
            cutoff: self.sampled.matches.cutoff(),
            complement_cutoff: self.sampled.complement.cutoff(),
            witnesses: Vec::new(),
            withheld: self.sampled.withheld(),
            not_awaited: AgentSet::default(),
            unheard_examples: self.unheard_examples(&scope, &silent),
            silent_matches: silent.listed.into_iter().collect(),
            hidden_matches: silent.hidden.into_iter().collect(),
            switched_off_matches: off.listed.into_iter().collect(),
            ruled_out,
            unheard_stores: receipts.unheard_stores().iter().map(name).collect(),
            proofs: std::mem::take(&mut self.proofs),
            suspected_relays: std::mem::take(&mut self.suspected_relays),
            suspected_forgers: std::mem::take(&mut self.suspected_forgers),
            extensions: Extensions::new(self.obstacle).with_addresses_lost(self.awaits_knocks),
        };
        let low = self.low_ranked(&statement.hosts);
        (statement.witnesses, statement.not_awaited) = self.testimony(&statement, &low);
        statement.complete &= !statement.rests_on_nobody();
        statement.conclude(
            registry,
            Members { count: topology.members.len(), low: &low },
            &topology.key,
        )
    }

    /// See [`Members::low`]. It ranks the fleet only if the sweep has not ranked enough of it.
    fn low_ranked(&self, hosts: &HostSets) -> Vec<AgentId> {
        let (Sampled { matches, complement, ranked, .. }, topology) =
            (&self.sampled, &self.receipts.topology);
        let cutoffs = [matches, complement].map(Sketch::cutoff);
        let mut low = Vec::new();
        if let Some(highest) = cutoffs.into_iter().filter(|&it| it != Cutoff::ALL).max() {
            let is_low = |it: &AgentId| highest.covers(Rank::of(&matches.key, *it));
            low = match ranked.as_ref().filter(|it| highest <= it.0) {
                Some((_, seats)) => {
                    let parts = seats.iter().enumerate();
                    parts.flat_map(|(part, &it)| topology.agents(part, it)).filter(is_low).collect()
                }
                None => topology.members.iter().copied().filter(is_low).collect(),
            };
        }
        match cutoffs {
            [_, Cutoff::ALL] => low.extend(self.receipts.agents(Presence::Heard)),
            [Cutoff::ALL, _] => low.extend(hosts.matched.iter()),
            _ => {}
        }
        low.sort();
        low.dedup();
        low
    }

    /// The witnesses under the cutoffs, and the other hosts there that are not withheld. They are in
    /// order of agent ID, so that a witness's position reveals nothing.
    fn testimony(&self, statement: &Statement, low: &[AgentId]) -> (Vec<OpenedWitness>, AgentSet) {
        let topology = &self.receipts.topology;
        let held: HashMap<_, _> =
            self.sampled.witnesses.iter().map(|it| (it.0.agent, it)).collect();
        let (mut witnesses, mut not_awaited) = (Vec::new(), Vec::new());
        for (agent, _) in statement.sampled(low) {
            match held.get(&agent) {
                Some(&&(witness, Opening { salt, verdict, fingerprint })) => {
                    witnesses.push(OpenedWitness {
                        host: topology.registry.agents[agent.index()].host.clone(),
                        agent,
                        verdict,
                        salt,
                        value: None,
                        fingerprint: statement.group_by.is_some().then_some(fingerprint),
                        signature: witness.signature,
                    })
                }
                None if statement.withheld.contains(&agent) => {}
                None => not_awaited.push(agent),
            }
        }
        (witnesses, not_awaited.into_iter().collect())
    }

    fn coverage(&self, sets: &HostSets, scope: &[Seats], [silent, off]: [&Missing; 2]) -> Coverage {
        let (receipts, topology) = (&self.receipts, &self.receipts.topology);
        let [not_asked, matched, failed] =
            [&sets.not_asked, &sets.matched, &sets.failed].map(|set| set.len() as u32);
        let (fleet, baseline) = (receipts.counts(), receipts.baseline());
        let mut coverage = Coverage { fleet, not_asked, matched, failed, ..Coverage::default() };
        coverage.direct_path =
            DirectPath { heard: self.direct_path.heard.min(fleet.heard), ..self.direct_path };
        let mut stores = Vec::new();
        for (_, parts) in topology.stores() {
            let mut hosts = HostCounts::default();
            parts.clone().for_each(|part| hosts += receipts.counts_of(part, scope[part]));
            coverage.scope += hosts;
            let whole = receipts.counts_in(parts.clone());
            let is_short = whole.is_dark_for(baseline) || whole.is_short_for(baseline);
            // Chance does not choose who switches off: whole stores close, or all their tills do.
            coverage.in_unheard_stores +=
                if is_short { hosts.absent() as u32 } else { hosts.switched_off };
            let verdicts = [Verdict::Match, Verdict::Error, Verdict::Lacking];
            let [matched, failed, lacking] = verdicts.map(|verdict| {
                let said = |part| receipts.said(part, self.asked.index, verdict) & scope[part];
                parts.clone().map(|part| said(part).len() as u32).sum()
            });
            coverage.failed_in_scope += failed;
            // Only a hostile agent lacks a list where none is read. It has just failed.
            if !self.asked.options.lists.is_empty() {
                coverage.lacking_in_scope += lacking;
                coverage.lacking_stores += u32::from(2 * lacking > hosts.heard);
            }
            stores.push(StoreMatches { hosts, matched });
        }
        let missed = Missed::estimate(&stores, baseline);
        let hidden = f64::from(missed.hidden).max(silent.unexplained.values().sum());
        let returning = self.many_returned().unwrap_or(0).min(coverage.scope.away);
        let stood_for: f64 = silent.unexplained.values().chain(off.unexplained.values()).sum();
        coverage.possibly_missed = missed.at_most.max(returning).max(stood_for.round() as u32);
        coverage.probably_hidden =
            (hidden.round() as u32 + self.distrusted).min(coverage.scope.silent() as u32);
        // That is what chance would explain. But relays, or malware, can choose who is not heard,
        // and a host that is recorded as off or away may be running again.
        let earlier = (silent.listed.len() + off.listed.len()) as u32;
        let possibly_missed = coverage.most_absent_matches(matched.into(), earlier) as u32;
        let dormant = scope.iter().enumerate().map(|(part, &seats)| receipts.dormant(part) & seats);
        Coverage {
            possibly_missed,
            in_unheard_stores: coverage.scope.absent() as u32,
            dormant: sets.dormant.len() as u32,
            dormant_in_scope: dormant.map(|it| it.len() as u32).sum(),
            unregistered: self.unregistered + self.twins,
            registry_incomplete: self.is_registry_incomplete,
            open_ended: self.is_registry_incomplete,
            ..coverage
        }
    }

    /// The unheard hosts to list in the answer. Earlier matches come first, then hosts of stores
    /// with unusually many unheard hosts or with a match, then other hosts that could match. Hosts
    /// of a wholly unheard store come after those, since the store itself is listed, and away hosts
    /// after unheard ones.
    fn unheard_examples(&self, scope: &[Seats], silent: &Missing) -> Vec<AgentId> {
        let (receipts, topology) = (&self.receipts, &self.receipts.topology);
        let store_of = |agent: AgentId| topology.registry.agents[agent.index()].store;
        let with_matches: BTreeSet<_> = self.sampled.matches.iter().map(store_of).collect();
        let (fleet, mut groups) = (receipts.baseline(), Vec::new());
        for (store, parts) in topology.stores() {
            let whole = receipts.counts_in(parts.clone());
            let (is_dark, is_short) = (whole.is_dark_for(fleet), whole.is_short_for(fleet));
            let has_no_match = !with_matches.contains(&store);
            for (part, is_away) in parts.flat_map(|part| [(part, false), (part, true)]) {
                let presence = if is_away { Presence::Away } else { Presence::Unheard };
                let seats = receipts.seats(part, presence) - receipts.dormant(part);
                let order = (false, is_away, is_dark, !is_short, has_no_match);
                groups.push((order, part, seats & scope[part]));
                groups.push(((true, is_away, is_dark, true, true), part, seats - scope[part]));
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

#[cfg(test)]
mod tests;
