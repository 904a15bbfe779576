//! Relays see which hosts testify, and could silence those hosts in later queries so that they look
//! crashed. So the querier also remembers earlier matches, and checks in every query whether they
//! have fallen silent together.

use std::{
    borrow::Cow,
    cell::{Cell, LazyCell, OnceCell},
    collections::{BTreeMap, BTreeSet, HashSet, VecDeque},
    sync::Arc,
};

use rustc_hash::{FxBuildHasher, FxHashSet};
use serde::{Deserialize, Deserializer, Serialize};
use tallyproof_question::Question;
use tallyproof_registry::AgentId;
use tallyproof_sketch::{
    Absence, HostCounts,
    HostOutcome::{Absent, Heard},
    Sketch, Statement, Tolerance, Verdict, chance_of_at_least,
};

use super::{Terms, older_matches::OlderMatches, presences::Presences};
use crate::querier::{
    Topology,
    receipts::{Presence, Receipts},
};
use crate::{tuning::TUNING, wire::Prompt};

/// This many questions are remembered in full.
const RECENT_QUESTIONS: usize = 1024;

/// The most matches remembered for one question. Hiding more hosts than this is noticed anyway.
const MAX_MATCHES: usize = 8192;

/// Enough for the decoys of a question's last few queries.
const MAX_DECOYS: usize = 256;

pub(super) const REMEMBERED_MS: u64 = 24 * 3600 * 1000;

/// How far a question's date may be from the agreed time, which is told every few seconds.
const CLOCK_SLACK_MS: u64 = 60_000;

/// The accepted probability, per query, that ordinary failures are mistaken for hiding.
const FALSE_ALARMS: f64 = 0.001;

/// A floor on the assumed share of missing hosts, however healthy the fleet is.
const LEAST_RATE: f64 = 0.002;

/// With fewer earlier matches heard than this, the overlap of two questions is not estimated.
const MIN_HEARD_FOR_OVERLAP: usize = 5;

/// One answer compiles this many plain questions at most, to compare them with its own. One with a
/// pattern, or with a size to make up, may take a millisecond or two, and counts as many.
const MAX_COMPARISONS: usize = 2048;
const COSTLY_COMPARISON: usize = 32;

const ABSENCES: [Presence; 3] = [Presence::Unheard, Presence::Away, Presence::SwitchedOff];

/// The matches of the day's questions. Cloning is cheap.
#[derive(Clone, Default)]
pub struct EarlierMatches {
    /// Least recently asked first.
    pub(super) recent: VecDeque<Arc<Asked>>,
    pub(super) older: OlderMatches,
    /// A recent time by most queriers' clocks, so that one wrong clock misdates nothing.
    pub(super) agreed_ms: Option<u64>,
    /// One that most of them have passed, so that one wrong clock makes nothing expire.
    pub(super) passed_ms: Option<u64>,
}

/// What is remembered of one question. The ledger holds it as postcard.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Asked {
    pub(super) expression: String,
    pub(super) unix_ms: u64,
    /// `matches` and `decoys` both list the most recent hosts first.
    pub(super) matches: Vec<AgentId>,
    decoys: Box<[AgentId]>,
    /// How many hosts matched, of which `matches` may be only a sample.
    matched: u32,
    /// Matches whose witnesses were withheld in a *spoiled* query, meaning a query that lacked the
    /// witnesses of more than a tenth of its sample.
    spoiled: Box<[AgentId]>,
    /// Former matches that may well have been cured, but were not heard to say so. Their silence is
    /// judged apart, so that they neither raise a false alarm nor cover for hidden `matches`.
    excused: Vec<AgentId>,
    /// How many matches were cured as those were excused.
    cured: u32,
    #[serde(deserialize_with = "if_any")]
    terms: Terms,
    /// Hosts that matched the same words on other terms, and have said no on these.
    #[serde(deserialize_with = "if_any")]
    denied: Box<[AgentId]>,
    /// Hosts that are listed only since they matched the same words on other terms.
    #[serde(deserialize_with = "if_any")]
    inherited: Box<[AgentId]>,
    /// Two bits for each token that has asked it, chosen by the token's name.
    #[serde(deserialize_with = "if_any")]
    pub(super) askers: u64,
    #[serde(deserialize_with = "if_any")]
    remainder: Remainder,
}

/// The cures that have yet to add up to one more excused host.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Remainder {
    /// For the unheard matches and for those that are away, in parts of [`WHOLE_HOST`].
    shares: [u16; 2],
    cured: u32,
}

const WHOLE_HOST: u64 = 1 << u16::BITS;

/// For the end of a postcard row, where rows of earlier releases have nothing.
fn if_any<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    from: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(from).unwrap_or_default())
}

/// The hosts that one query revealed to the relays, by requesting their witnesses.
struct Exposure {
    /// The sampled matches, including those in `withheld`.
    matches: Vec<AgentId>,
    withheld: Vec<AgentId>,
    decoys: Vec<AgentId>,
    matched: u32,
    /// See [`usual_silence`].
    silence: [(Finding, f64); 2],
}

/// What a query shows about an earlier match of its question.
#[derive(Clone, Copy, PartialEq)]
enum Finding {
    Match,
    MayMatch,
    NoMatch,
    Unheard,
    Away,
    Unknown,
}

/// The query that is being answered.
#[derive(Clone, Copy)]
pub struct Present<'a> {
    pub expression: &'a str,
    pub terms: Terms,
    /// Its position in its sweep.
    pub index: usize,
    pub matched: u32,
}

/// An earlier question beside the present one.
struct Comparison<'a> {
    asked: &'a Asked,
    present: Option<&'a Question>,
    left: &'a Cell<usize>,
    own: OnceCell<Option<Question>>,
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
    /// The hosts of `unexplained` that are earlier matches of this very question.
    pub hidden: Vec<AgentId>,
}

/// What the requests for an open query's witnesses may have shown to relays.
pub struct Shown<'a> {
    pub prompt: &'a Prompt,
    /// The query's position in its sweep.
    pub index: usize,
    /// How many receipts say `match`.
    pub matched: u32,
    /// The hosts of its two samples.
    pub matches: Vec<AgentId>,
    pub decoys: Vec<AgentId>,
}

impl EarlierMatches {
    /// Adds what one of this querier's own queries has revealed so far. Its sweep began at `began_ms`.
    /// A no from a host that is `doubted` may be another machine's.
    pub fn remember_open(
        &mut self,
        query: Shown<'_>,
        withheld: Vec<AgentId>,
        (receipts, began_ms): (&Receipts, u64),
        doubted: &BTreeSet<AgentId>,
    ) {
        let Shown { prompt, matches, decoys, .. } = query;
        let silence = usual_silence(receipts.counts(), receipts.topology.registry.settings.into());
        let exposure = Exposure { matches, withheld, decoys, matched: query.matched, silence };
        let finding = |agent| match receipts.verdict(agent, query.index) {
            Some(Verdict::NoMatch) if !doubted.contains(&agent) => Finding::NoMatch,
            Some(Verdict::Match) => Finding::Match,
            Some(_) => Finding::MayMatch,
            None if receipts.presence(agent) == Some(Presence::Unheard) => Finding::Unheard,
            None if receipts.presence(agent) == Some(Presence::Away) => Finding::Away,
            None => Finding::Unknown,
        };
        let earliest = self.agreed_ms.unwrap_or(0).saturating_sub(CLOCK_SLACK_MS);
        let unix_ms = began_ms.max(earliest);
        let question = (&*prompt.expression, Terms::from(&prompt.options));
        self.remember((question, unix_ms), exposure, &receipts.topology, finding);
    }

    /// Adds what another querier's answer revealed.
    pub fn remember_saved(&mut self, unix_ms: u64, saved: &Statement, topology: &Topology) {
        let (hosts, withheld) = (&saved.hosts, saved.withheld.clone());
        let shown = saved.witnesses.iter().map(|it| it.agent).chain(saved.not_awaited.iter());
        let (mut matches, decoys): (Vec<_>, Vec<_>) =
            shown.partition(|&it| hosts.matched.contains(it));
        // The query that revealed the hidden hosts to the relays may never have been saved.
        matches.extend(withheld.iter().copied().chain(saved.hidden_matches.iter()));
        let silence = usual_silence(saved.coverage.fleet, saved.tolerance);
        let exposure =
            Exposure { matches, withheld, decoys, matched: saved.coverage.matched, silence };

        let question = (&*saved.expression, Terms::from(saved));
        let was_member = |agent: AgentId| {
            let entry = topology.registry.agents.get(agent.index());
            entry.is_some_and(|it| it.counts_in(saved.registry_version))
        };
        let finding = |agent| match hosts.outcome(agent) {
            _ if !was_member(agent) => Finding::Unknown,
            Heard(Verdict::NoMatch) => Finding::NoMatch,
            Heard(Verdict::Match) => Finding::Match,
            Heard(Verdict::Error | Verdict::Lacking) => Finding::MayMatch,
            Absent(Absence::Unheard) => Finding::Unheard,
            Absent(Absence::Away) => Finding::Away,
            Absent(Absence::SwitchedOff | Absence::NotAsked | Absence::Dormant) => Finding::Unknown,
        };
        self.remember((question, unix_ms), exposure, topology, finding);
    }

    /// Adds hosts whose match came after the answer to a question that was asked at `unix_ms`. They
    /// stay until a query hears them say no. A late no takes nobody out, since a relay can hold one
    /// back until after a newer match.
    pub(super) fn remember_late(
        &mut self,
        (question, unix_ms): ((&str, Terms), u64),
        mut late: Vec<AgentId>,
        topology: &Topology,
    ) {
        let old = self.find(question).cloned().unwrap_or_default();
        let known = HashSet::<_>::from_iter(&old.matches);
        let matched = old.matched.max(late.len() as u32);
        late.retain(|it| !known.contains(it));
        // Old news, from a querier that has restarted. Those hosts may have said no since.
        if late.is_empty() || old.unix_ms > unix_ms + CLOCK_SLACK_MS {
            return;
        }
        let (withheld, decoys) = Default::default();
        let silence = [(Finding::Unheard, 1.0), (Finding::Away, 1.0)];
        let exposure = Exposure { matches: late, withheld, decoys, matched, silence };
        self.remember((question, unix_ms), exposure, topology, |_| Finding::Unknown);
    }

    /// Adds one query's matches, and forgets the earlier matches that no longer match. What the same
    /// words matched on other terms stays, since a no cures only what it answered.
    fn remember(
        &mut self,
        (question @ (expression, terms), unix_ms): ((&str, Terms), u64),
        Exposure { matches, mut withheld, decoys, matched, silence }: Exposure,
        topology: &Topology,
        finding: impl Fn(AgentId) -> Finding,
    ) {
        let unix_ms = self.agreed_ms.map_or(unix_ms, |it| unix_ms.min(it + CLOCK_SLACK_MS));
        self.renumber(expression, topology);
        let old = self.nearest(question).cloned().unwrap_or_default();
        if old.terms == terms || (old.listed().next().is_none() && old.denied.is_empty()) {
            self.take(old.question());
        }
        let old = old.renumbered(topology);
        // Sweeps end in any order, and an earlier no says nothing of a later match.
        let is_latest = old.unix_ms <= unix_ms;
        let finding = |agent| if is_latest { finding(agent) } else { Finding::Unknown };
        let matched = if is_latest { matched } else { matched.max(old.matched) };
        if withheld.len() * 10 <= matches.len() {
            withheld.clear();
        }
        let may_match = |&agent: &AgentId| finding(agent) != Finding::NoMatch;
        let noes = Vec::from_iter(old.listed().filter(|it| !may_match(it)));
        let has_others = self.worded(expression).next().is_some();
        let denied = match (has_others, old.terms == terms) {
            (false, _) => Vec::new(),
            (true, false) => {
                latest(noes, old.denied.iter().copied().filter(|it| !may_match(it)), MAX_MATCHES)
            }
            (true, true) => {
                let mut cured = HashSet::<_>::from_iter(noes.iter().copied());
                old.inherited.iter().for_each(|it| _ = cured.remove(it));
                self.cure_for_other_lists(question, &cured);
                latest(noes, old.denied.iter().copied(), MAX_MATCHES)
            }
        };
        let has_matched = |&agent: &AgentId| finding(agent) == Finding::Match;
        self.end_denials(expression, has_matched);
        let mut inherited =
            if old.terms == terms { old.inherited.to_vec() } else { old.listed().collect() };
        inherited.retain(|it| may_match(it) && !has_matched(it));
        let is_still_missing = |agent: &AgentId| may_match(agent) && !matches.contains(agent);
        let spoiled =
            latest(withheld, old.spoiled.iter().copied().filter(is_still_missing), MAX_MATCHES);
        let (newly_excused, newly_cured, remainder) = old.to_excuse(silence, finding);
        let excused = latest(
            newly_excused.clone(),
            old.excused.iter().copied().filter(is_still_missing),
            MAX_MATCHES,
        );
        let cured = if excused.is_empty() { 0 } else { old.cured.saturating_add(newly_cured) };
        let newly_excused: HashSet<_> = newly_excused.into_iter().collect();
        let kept = old.matches.iter().copied().filter(may_match);
        let matches = latest(matches, kept.filter(|it| !newly_excused.contains(it)), MAX_MATCHES);
        let decoys = latest(decoys, old.decoys.iter().copied(), MAX_DECOYS);
        // One with no hosts keeps the next terms from inheriting those that have said no since.
        let matters = !matches.is_empty() || !excused.is_empty() || has_others;
        // Labels are no secret, so relays learn nothing from a question that reads no fact.
        if matters && Question::compile(expression).is_ok_and(|it| it.reads_facts()) {
            let (expression, unix_ms) = (expression.into(), unix_ms.max(old.unix_ms));
            let asked = Asked {
                expression,
                unix_ms,
                matches,
                decoys: decoys.into(),
                matched,
                spoiled: spoiled.into(),
                excused,
                cured,
                terms,
                denied: denied.into(),
                inherited: inherited.into(),
                askers: old.askers,
                remainder,
            };
            self.recent.push_back(Arc::new(asked));
        }
        let passed_ms = self.passed_ms.map_or(unix_ms, |it| unix_ms.min(it + CLOCK_SLACK_MS));
        let is_current = |asked: &Arc<Asked>| asked.is_current(passed_ms);
        self.recent.retain(is_current);
        self.older.expire(is_current);
        self.make_room();
    }

    /// A query also changes what the same words matched on other terms, and knows only today's IDs.
    fn renumber(&mut self, expression: &str, topology: &Topology) {
        for asked in self.recent.iter_mut().filter(|it| it.expression == expression) {
            if let Cow::Owned(renumbered) = asked.renumbered(topology) {
                *asked = Arc::new(renumbered);
            }
        }
    }

    /// A match that has stopped may have done so before it could testify, so its silence now counts like any
    /// other's. That of more than a few is unexplained anyway.
    pub fn excuse_witnesses(&mut self, has_stopped: impl Fn(AgentId) -> bool) {
        for asked in self.recent.iter_mut().filter(|it| it.spoiled.len() <= TUNING.few_hosts) {
            if asked.spoiled.iter().any(|&it| has_stopped(it)) {
                let spoiled =
                    asked.spoiled.iter().copied().filter(|&it| !has_stopped(it)).collect();
                Arc::make_mut(asked).spoiled = spoiled;
            }
        }
    }

    /// A host that matches again may have changed since its no on any other terms.
    fn end_denials(&mut self, expression: &str, has_matched: impl Fn(&AgentId) -> bool) {
        for asked in self.recent.iter_mut().filter(|it| it.expression == expression) {
            if asked.denied.iter().any(&has_matched) {
                let denied = asked.denied.iter().copied().filter(|it| !has_matched(it)).collect();
                Arc::make_mut(asked).denied = denied;
            }
        }
    }

    /// A host that matched and then said no with the same lists has changed, and they have not.
    fn cure_for_other_lists(
        &mut self,
        (expression, terms): (&str, Terms),
        cured: &HashSet<AgentId>,
    ) {
        for asked in self.recent.iter_mut().filter(|_| !cured.is_empty()) {
            if asked.expression == expression
                && asked.terms.period_s() == terms.period_s()
                && asked.listed().any(|it| cured.contains(&it))
            {
                let Asked { matches, spoiled, excused, .. } = Arc::make_mut(asked);
                [matches, excused].into_iter().for_each(|it| it.retain(|it| !cured.contains(it)));
                *spoiled = spoiled.iter().copied().filter(|it| !cured.contains(it)).collect();
            }
        }
    }

    /// Moves the questions that are no longer recent to the older ones. The silence of a lone
    /// match shows nothing, unless its witness was withheld.
    pub(super) fn make_room(&mut self) {
        for asked in self.recent.drain(..self.recent.len().saturating_sub(RECENT_QUESTIONS)) {
            if asked.listed().count() > 1 || !asked.spoiled.is_empty() {
                self.older.insert(Arc::new(asked.abridged()));
            }
        }
    }

    pub(super) fn take(&mut self, question: (&str, Terms)) -> Option<Arc<Asked>> {
        let known = self.recent.iter().rposition(|asked| asked.question() == question);
        known.and_then(|at| self.recent.remove(at)).or_else(|| self.older.take(question))
    }

    pub(super) fn find(&self, (expression, terms): (&str, Terms)) -> Option<&Arc<Asked>> {
        self.worded(expression).find(|it| it.terms == terms)
    }

    /// A question that is new on these terms starts from the latest in the same words.
    fn nearest(&self, question: (&str, Terms)) -> Option<&Arc<Asked>> {
        self.find(question).or_else(|| self.worded(question.0).next())
    }

    /// The questions in these words, latest first.
    fn worded(&self, expression: &str) -> impl Iterator<Item = &Arc<Asked>> {
        let recent = self.recent.iter().rev().filter(move |it| it.expression == expression);
        recent.chain(self.older.worded(expression))
    }

    /// The earlier matches that are unheard or away, and those that are switched off. Only hosts
    /// that `could_match` the present question count.
    pub fn missing(
        &self,
        present: Present<'_>,
        receipts: &Receipts,
        could_match: impl Fn(AgentId) -> bool,
    ) -> [Missing; 2] {
        let (fleet, presences) = (receipts.baseline(), Presences::new(receipts));
        let [mut silent, mut off] = [Missing::default(), Missing::default()];
        let older = self.older.iter().map(|it| (it, false));
        let (recent_share, older_share) =
            (self.recent.len() as f64, 10.0 * self.older.len() as f64);
        let (question, left) = (Question::compile(present.expression).ok(), MAX_COMPARISONS.into());
        let same = self.nearest((present.expression, present.terms));
        let own = same.filter(|it| it.terms == present.terms);
        let own = own.map(|it| it.renumbered(&receipts.topology));
        let denied = HashSet::<_>::from_iter(own.iter().flat_map(|it| &it.denied));
        for (asked, is_recent) in self.recent.iter().map(|it| (it, true)).chain(older) {
            let [matches, mut excused] =
                [&asked.matches, &asked.excused].map(|it| presences.count(it));
            let is_same = same.is_some_and(|it| Arc::ptr_eq(it, asked));
            if !is_same && [matches, excused].iter().all(|it| it.total() == u64::from(it.heard)) {
                continue;
            }
            excused.heard = excused.heard.saturating_add(asked.cured);
            let mut together = excused;
            together += matches;
            together.heard = together.heard.saturating_add(asked.remainder.cured);
            let mut witnesses = presences.count(&asked.decoys);
            witnesses += matches;
            let is_rare = |some, presence| chance(some, fleet, presence) < FALSE_ALARMS / 2.0;
            let has_a_rarity = |presence| {
                [matches, witnesses].into_iter().any(|it| is_rare(it, presence))
                    || !asked.excused.is_empty()
                        && [together, excused].into_iter().any(|it| is_rare(it, presence))
            };
            // So nearly all the questions are done with, before any of their hosts is looked up.
            if !is_same && asked.spoiled.is_empty() && !ABSENCES.into_iter().any(has_a_rarity) {
                continue;
            }
            let asked = &*asked.renumbered(&receipts.topology);
            let could_match = |it| {
                could_match(it)
                    && (is_same || asked.expression != present.expression || !denied.contains(&it))
            };
            let both =
                Comparison { asked, present: question.as_ref(), left: &left, own: OnceCell::new() };
            let is_alike = LazyCell::new(|| is_same || both.is_like(present, receipts));
            // All the other questions share one allowance of false alarms, and the older a small one.
            let counts_anyway = |chance: f64| match is_recent {
                true => chance < FALSE_ALARMS / 2.0 / recent_share,
                false => {
                    chance < FALSE_ALARMS / 2.0 / older_share.max(recent_share)
                        && both.reads_no_more()
                }
            };
            for presence in ABSENCES {
                let missing = match presence {
                    Presence::SwitchedOff if is_recent || is_same => &mut off,
                    Presence::SwitchedOff => continue,
                    _ => &mut silent,
                };
                let is_missing =
                    |&it: &AgentId| receipts.presence(it) == Some(presence) && could_match(it);
                let is_unlikely = |some| {
                    let chance = chance(some, fleet, presence);
                    chance < FALSE_ALARMS / 2.0
                        && asked.listed().any(|it| is_missing(&it))
                        && (counts_anyway(chance) || *is_alike)
                };
                // Or relays could hide a few more each time that some had been excused.
                let are_too_many = !asked.excused.is_empty() && is_unlikely(together);
                let is_unexplained = are_too_many || is_unlikely(matches) || is_unlikely(witnesses);
                if is_same {
                    missing.listed.extend(asked.listed().filter(is_missing));
                }
                // Relays have already withheld the witnesses of the `spoiled` hosts, so their
                // silence is suspicious however few they are.
                let suspects = match is_unexplained {
                    true => &asked.matches[..],
                    false if is_recent || (!asked.spoiled.is_empty() && *is_alike) => {
                        &asked.spoiled
                    }
                    false => &[],
                };
                let no_longer_excused =
                    if are_too_many || is_unlikely(excused) { &asked.excused[..] } else { &[] };
                let mut weight = None;
                for host in suspects.iter().chain(no_longer_excused).copied().filter(is_missing) {
                    let weight = *weight.get_or_insert_with(|| {
                        asked.weight((present, &both), (receipts, &presences), could_match)
                    });
                    missing.listed.insert(host);
                    missing.hidden.extend(is_same.then_some(host));
                    let most = missing.unexplained.entry(host).or_default();
                    *most = weight.max(*most);
                }
            }
        }
        [silent, off]
    }
}

impl Asked {
    pub fn question(&self) -> (&str, Terms) {
        (&self.expression, self.terms)
    }

    /// With each host under the ID that it has now. One that is moved or renamed gets a new one.
    fn renumbered(&self, topology @ Topology { moved, .. }: &Topology) -> Cow<'_, Self> {
        let has_moved = |it: &AgentId| topology.place(*it).is_none() && moved.contains_key(it);
        if moved.is_empty() || !self.lists().into_iter().flatten().any(has_moved) {
            return Cow::Borrowed(self);
        }
        Cow::Owned(self.with_lists(|hosts| {
            latest(Vec::new(), hosts.iter().map(|it| *moved.get(it).unwrap_or(it)), MAX_MATCHES)
        }))
    }

    /// Every list of hosts. It names all the fields, so that a new one cannot be left out.
    fn lists(&self) -> [&[AgentId]; 6] {
        let Self {
            matches,
            decoys,
            spoiled,
            excused,
            denied,
            inherited,
            expression: _,
            unix_ms: _,
            matched: _,
            cured: _,
            terms: _,
            askers: _,
            remainder: _,
        } = self;
        [matches, decoys, spoiled, excused, denied, inherited]
    }

    fn with_lists(&self, change: impl Fn(&[AgentId]) -> Vec<AgentId>) -> Self {
        let [matches, decoys, spoiled, excused, denied, inherited] = self.lists().map(change);
        let [decoys, spoiled, denied, inherited] =
            [decoys, spoiled, denied, inherited].map(Into::into);
        let expression = self.expression.clone();
        Self { expression, matches, decoys, spoiled, excused, denied, inherited, ..*self }
    }

    /// With the hosts of an `earlier` asking that this one did not know of. They stay until they say no.
    pub(super) fn joined(&self, earlier: &Self) -> Self {
        let both = |list: fn(&Self) -> &[AgentId]| {
            latest(list(self).to_vec(), list(earlier).iter().copied(), MAX_MATCHES)
        };
        Self {
            matches: both(|it| &it.matches),
            spoiled: both(|it| &it.spoiled).into(),
            excused: both(|it| &it.excused),
            cured: self.cured.max(earlier.cured),
            askers: self.askers | earlier.askers,
            ..self.clone()
        }
    }

    fn listed(&self) -> impl Iterator<Item = AgentId> {
        self.matches.iter().chain(&self.excused).copied()
    }

    /// Without the decoys, and with no more matches than one query reveals.
    fn abridged(&self) -> Self {
        let mut abridged = self.with_lists(|it| it[..it.len().min(Sketch::MATCHES)].to_vec());
        abridged.matches.sort_unstable();
        Self { decoys: Box::default(), ..abridged }
    }

    /// Whether `matches` has all that its latest query counted, and is no mere sample.
    pub(super) fn is_rare(&self) -> bool {
        self.matched as usize <= Sketch::MATCHES
    }

    /// Whether the matches that one query reveals are enough of them to matter.
    pub(super) fn could_be_hidden(&self) -> bool {
        self.matched as usize <= MAX_MATCHES
    }

    /// About how much memory it takes.
    pub(super) fn bytes(&self) -> usize {
        let hosts = self.lists().map(<[_]>::len);
        size_of::<Self>()
            + self.expression.len()
            + size_of::<AgentId>() * hosts.iter().sum::<usize>()
    }

    /// Only hosts that are heard can show that they no longer match. If just those were forgotten,
    /// the few that had crashed would be left, and would seem to have gone silent together. So where
    /// chance explains the silent matches, the same share of them is excused, oldest first.
    ///
    /// Also returns how many hosts were cured beside the silent ones that it excuses, and what is left
    /// over, since a slow cure excuses less than one host at each step.
    fn to_excuse(
        &self,
        silence: [(Finding, f64); 2],
        finding: impl Fn(AgentId) -> Finding,
    ) -> (Vec<AgentId>, u32, Remainder) {
        let found = Vec::from_iter(self.matches.iter().rev().map(|&it| (it, finding(it))));
        let all = |kind| found.iter().filter(move |it| it.1 == kind).map(|it| it.0);
        let cured = all(Finding::NoMatch).count();
        let left = all(Finding::Match).chain(all(Finding::MayMatch)).count();
        let (mut excused, mut shares) = (Vec::new(), [0; 2]);
        if cured + left == 0 {
            return (excused, 0, self.remainder);
        }
        for (at, (kind, rate)) in silence.into_iter().enumerate() {
            let silent = all(kind).count();
            let chance = chance_of_at_least(silent as u64, (cured + left + silent) as u64, rate);
            let mut excusable = all(kind).filter(|it| !self.spoiled.contains(it));
            if chance >= FALSE_ALARMS {
                let share = u64::from(self.remainder.shares[at])
                    + WHOLE_HOST * (silent * cured) as u64 / (cured + left) as u64;
                excused.extend(excusable.by_ref().take((share / WHOLE_HOST) as usize));
                shares[at] = excusable.next().map_or(0, |_| (share % WHOLE_HOST) as u16);
            }
        }
        let cured = self.remainder.cured.saturating_add(cured as u32);
        match (excused.is_empty(), shares) {
            (false, _) => (excused, cured, Remainder { shares, cured: 0 }),
            (true, [0, 0]) => (excused, 0, Remainder::default()),
            (true, _) => (excused, 0, Remainder { shares, cured }),
        }
    }

    /// How many matches of the present query each of this question's remembered matches represents.
    /// The matches that were heard show how far the two questions overlap, so an unheard store does
    /// not make unrelated questions suspect. But they show nothing if the present question could be
    /// this one reworded, and they have merely been cured.
    fn weight(
        &self,
        (present, both): (Present<'_>, &Comparison<'_>),
        (receipts, presences): (&Receipts, &Presences),
        could_match: impl Fn(AgentId) -> bool,
    ) -> f64 {
        let heard = self
            .matches
            .iter()
            .filter(|&&it| could_match(it))
            .filter_map(|&it| receipts.verdict(it, present.index));
        let heard: Vec<_> = heard.collect();
        let matching = heard.iter().filter(|&&verdict| verdict == Verdict::Match).count();
        let overlap = matching as f64 / heard.len().max(1) as f64;
        let may_be_same = match presences.count(&Vec::from_iter(self.listed())).absent() {
            // One host may simply have crashed, so it takes more to hold it against another question.
            ..=1 => {
                both.reads_no_more()
                    && (constants(&self.expression).is_subset(&constants(present.expression))
                        || both.has_same_examples(receipts))
            }
            _ if heard.len() < MIN_HEARD_FOR_OVERLAP => true,
            _ => {
                (matching >= present.matched as usize
                    || have_same_constants(&self.expression, present.expression)
                    || both.has_same_examples(receipts))
                    && both.reads_no_more()
            }
        };
        let overlap =
            if may_be_same || self.expression == present.expression { 1.0 } else { overlap };
        overlap * (f64::from(self.matched) / self.matches.len().max(1) as f64).max(1.0)
    }
}

impl Comparison<'_> {
    /// Both questions, the earlier first. `None` once the answer has no time to compare more, and
    /// nothing then rules out that the two are the same.
    fn compiled(&self) -> Option<[&Question; 2]> {
        let own = self.own.get_or_init(|| {
            let expression = &self.asked.expression;
            let is_costly = ["matches", "size"].iter().any(|it| expression.contains(it));
            let cost = if is_costly { COSTLY_COMPARISON } else { 1 };
            self.left.set(self.left.get().checked_sub(cost)?);
            Question::compile(expression).ok()
        });
        Some([own.as_ref()?, self.present?])
    }

    /// Whether the present question may be the earlier one in other words. It may if most of the
    /// matches that were heard match it. Otherwise it must read the same facts, and have the same
    /// constants or the same examples, unless the earlier one has itself been asked since its last
    /// match fell silent.
    fn is_like(&self, present: Present<'_>, receipts: &Receipts) -> bool {
        let Asked { expression, matches, matched, .. } = self.asked;
        let heard = matches.iter().filter_map(|&it| receipts.verdict(it, present.index));
        let (matching, others): (Vec<_>, Vec<_>) = heard.partition(|&it| it == Verdict::Match);
        matching.len() >= others.len().max(1)
            || ((*matched == 0 || have_same_constants(expression, present.expression))
                && self.reads_no_more())
            || self.has_same_examples(receipts)
    }

    /// Whether the present question matches the made-up hosts that the earlier does, as every rewording
    /// must. If none can be made up, only a match that is heard, or other facts, tell the two apart.
    fn has_same_examples(&self, receipts: &Receipts) -> bool {
        let registry = &receipts.topology.registry;
        let host = self.asked.listed().find_map(|it| registry.agents.get(it.index()));
        let Some(host) = host.filter(|_| self.may_share_a_fact()) else { return false };
        let Some([own, other]) = self.compiled() else { return true };
        let [facts, other_facts] = [own, other].map(|it| BTreeSet::from_iter(it.facts()));
        if facts.is_disjoint(&other_facts) {
            return false;
        }
        let store = &registry.stores[host.store.index()].name;
        match &own.examples([&host.host, store, &host.region])[..] {
            [] => {
                let is_heard = |it| receipts.presence(it) == Some(Presence::Heard);
                facts == other_facts && !self.asked.matches.iter().copied().any(is_heard)
            }
            examples => examples.iter().all(|it| other.evaluate(it).is_ok_and(|it| it)),
        }
    }

    /// Whether the present question reads every fact that the earlier one does.
    fn reads_no_more(&self) -> bool {
        let reads = |[own, other]: [&Question; 2]| {
            own.facts().all(|fact| other.facts().any(|it| it == fact))
        };
        self.may_share_a_fact() && self.compiled().is_none_or(reads)
    }

    fn may_share_a_fact(&self) -> bool {
        self.present.is_some_and(|it| it.facts().any(|it| self.asked.expression.contains(it)))
    }
}

/// The strings and numbers in a question. A rewording keeps them.
fn constants(expression: &str) -> BTreeSet<&str> {
    let pieces = || expression.split(['"', '\'']);
    let numbers = pieces().step_by(2).flat_map(|code| code.split(|it: char| !it.is_ascii_digit()));
    numbers.chain(pieces().skip(1).step_by(2)).filter(|it| !it.is_empty()).collect()
}

/// A bound may be off by one, as in `n < 40` and `n <= 39`.
fn have_same_constants(one: &str, other: &str) -> bool {
    let has_bounds = [one, other].iter().any(|it| it.contains(['<', '>']));
    let is_near = |a: &str, b: &str| match (a.parse::<u64>(), b.parse::<u64>()) {
        (Ok(a), Ok(b)) if has_bounds => a.abs_diff(b) <= 1,
        _ => a == b,
    };
    let (one, other) = (constants(one), constants(other));
    [(&one, &other), (&other, &one)]
        .iter()
        .all(|(some, all)| some.iter().all(|a| all.iter().any(|b| is_near(a, b))))
}

/// The probability that at least this many of `some` hosts have this presence, if each host has it
/// independently at the fleet-wide rate. It is given as 1 where it is plainly not small.
fn chance(some: HostCounts, fleet: HostCounts, presence: Presence) -> f64 {
    let share = |counts: HostCounts| match presence {
        Presence::SwitchedOff => (u64::from(counts.switched_off), counts.total()),
        Presence::Away => (u64::from(counts.away), counts.total()),
        _ => (u64::from(counts.unheard), counts.running()),
    };
    let ((missing, hosts), (all_missing, all)) = (share(some), share(fleet));
    let rate = (all_missing as f64 / all.max(1) as f64).max(LEAST_RATE);
    let mean = rate * hosts as f64;
    let is_usual = missing as f64 <= (mean + 2.0 * (mean * (1.0 - rate)).sqrt()).max(1.0);
    if is_usual { 1.0 } else { chance_of_at_least(missing, hosts, rate) }
}

/// The shares of hosts that may be unheard, and away, by chance. They are capped at the tolerances,
/// so that relays cannot have hidden matches excused by silencing much of the fleet for one query.
fn usual_silence(fleet: HostCounts, tolerance: Tolerance) -> [(Finding, f64); 2] {
    let capped = |share: f64, ppm| share.min(f64::from(ppm) / 1e6).max(LEAST_RATE);
    [
        (Finding::Unheard, capped(fleet.unheard_share(), tolerance.unheard_ppm)),
        (Finding::Away, capped(fleet.away_share(), tolerance.silent_ppm)),
    ]
}

fn latest(new: Vec<AgentId>, old: impl Iterator<Item = AgentId>, most: usize) -> Vec<AgentId> {
    let mut seen = FxHashSet::with_capacity_and_hasher(new.len(), FxBuildHasher);
    new.into_iter().chain(old).filter(|&agent| seen.insert(agent)).take(most).collect()
}
