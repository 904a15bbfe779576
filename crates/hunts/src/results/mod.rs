//! One hunt's results: the sum of its saved batches, and the answers that wait to be saved.
//!
//! Any querier may draft the next batch. Only one draft can take that number in the ledger, and it
//! moves each of its hosts from one state to another. So no host is counted twice.

mod following;
mod taking;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use indexmap::IndexSet;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, PublicKey};

use crate::batch::{Batch, Kept, Match, Release};
use crate::messages::{Outcome, Spell, Wait};
use crate::patience::Patience;
use crate::terms::{HuntId, Tags, Terms};
use crate::texts::{Element, Texts};
use crate::value::Shape;

pub const SIGNED_MATCHES: usize = 512;

/// The first that could answer a hunt.
const FIRST_RELEASE: Release = [0, 3, 0];

/// A batch takes no further answer beyond this weight, so that no question's answer waits long behind
/// it in the ledger. A unit of weight is about a byte on the disk.
const BATCH_WEIGHT: usize = 1_500_000;
/// No host is asked while this much waits to be saved.
const UNSAVED_WEIGHT: usize = 4 * BATCH_WEIGHT;
/// With the host's name, under which a match is logged.
const ANSWER_WEIGHT: usize = 32;

/// Later causes are counted together.
const MAX_CAUSES: usize = 50;
const OTHER_CAUSES: &str = "other causes";
const NO_ROOM: &str = "the hunt had no room for more values: select less, or fewer hosts";

/// What one hunt's values may come to. A match beyond that is kept without its value.
#[derive(Clone, Copy)]
pub struct Limits {
    pub different: usize,
    /// Of the different elements' JSON.
    pub text_bytes: usize,
    /// Of all the hosts together.
    pub elements: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    pub matched: u64,
    pub not_matched: u64,
    pub failed: u64,
    pub pending: u64,
}

/// What became of an answer.
#[derive(Debug, PartialEq, Eq)]
pub enum Taken {
    /// The host owes this hunt nothing more for now.
    Done,
    Later,
    /// It must answer again, with more text.
    Again(Spell),
}

/// The public fields show only what has been saved.
pub struct Results {
    /// As hosts are asked now.
    pub terms: Terms,
    pub patience: Patience,
    pub matched: RoaringBitmap,
    /// These have a row, or are the successors of hosts that have, though some no longer match.
    pub ever_matched: RoaringBitmap,
    pub not_matched: RoaringBitmap,
    /// Those of `not_matched` that had only just started.
    pub unsettled: RoaringBitmap,
    pub failed: RoaringBitmap,
    pub pending: RoaringBitmap,
    /// These are never asked, since they would say no by their labels alone. See [`Batch::ruled_out`].
    pub ruled_out: RoaringBitmap,
    pub waiting: HashMap<AgentId, Wait>,
    pub texts: Texts,
    /// The failed hosts, by the cause.
    pub failures: BTreeMap<String, RoaringBitmap>,
    /// The matches that have no value, by the cause.
    pub without_value: BTreeMap<String, RoaringBitmap>,
    /// The matches whose lists are known only in part.
    pub partial: RoaringBitmap,
    /// For each batch, its time and the counts after it.
    pub history: Vec<(i64, Counts)>,
    pub signed: usize,
    /// How many of the values are lists, and how many are not.
    pub lists: usize,
    pub singles: usize,
    /// How many hosts it had at its start.
    pub started_with: u64,
    /// The ID of `terms`, and their bytes as hosts are sent them.
    asked: (HuntId, Vec<u8>),
    /// The terms that were replaced, each with the number of the batch that did so.
    earlier_terms: Vec<(usize, Terms)>,
    /// The numbers of the batches whose querier asked the first terms, after those were replaced.
    outdated_batches: RoaringBitmap,
    /// A no to a request from before this time may be by the indicators that were replaced.
    current_from_s: i64,
    /// Those of `ever_matched` that were cleared and then asked anew, so that a match needs a new row.
    spent: RoaringBitmap,
    /// For each host that has had several rows, the batch with its last.
    last_rows: HashMap<AgentId, usize>,
    /// The hosts whose last word was a no, by the oldest agent that was believed then.
    noes: BTreeMap<Release, RoaringBitmap>,
    /// The matches that have said nothing but no since this time.
    saying_no: HashMap<AgentId, i64>,
    /// What each host that has matched has become.
    successors: HashMap<AgentId, AgentId>,
    /// Each host that has matched, with those of `ruled_out` that had its key.
    heirs: BTreeSet<(AgentId, AgentId)>,
    /// How many reasons each waiting host has given.
    reasons: HashMap<AgentId, u8>,
    /// For each batch, how many rows there are after it.
    rows: Vec<u64>,
    /// Each match's different elements, in order, if matches can end.
    held: BTreeMap<AgentId, Box<[u32]>>,
    /// The hosts that are not to be asked again before this time. Each querier has its own.
    rests: HashMap<AgentId, i64>,
    elements: usize,
    unsaved: BTreeMap<AgentId, Outcome<Kept<Element>>>,
    /// Of the hosts whose no is unsaved, those whose no is not their last word.
    unsaved_unsettled: RoaringBitmap,
    unsaved_weight: usize,
}

/// A batch that is being filled.
struct Draft<'a> {
    saved: &'a Texts,
    texts: IndexSet<&'a str>,
    room: Limits,
}

impl Limits {
    pub const ONE_HUNT: Self =
        Self { different: 1_000_000, text_bytes: 128 << 20, elements: 400_000_000 };

    fn less(self, other: Self) -> Option<Self> {
        Some(Self {
            different: self.different.checked_sub(other.different)?,
            text_bytes: self.text_bytes.checked_sub(other.text_bytes)?,
            elements: self.elements.checked_sub(other.elements)?,
        })
    }
}

impl Results {
    pub fn new(terms: Terms, tags: Tags, patience: Patience, hosts: RoaringBitmap) -> Self {
        let (matched, ever_matched, not_matched, unsettled, failed, waiting) = Default::default();
        let (texts, failures, without_value, partial, history) = Default::default();
        let (reasons, rows, held, rests, unsaved, unsaved_unsettled) = Default::default();
        Self {
            started_with: hosts.len(),
            asked: following::asked(&terms, &tags),
            earlier_terms: Vec::new(),
            outdated_batches: RoaringBitmap::new(),
            current_from_s: i64::MIN,
            spent: RoaringBitmap::new(),
            last_rows: HashMap::new(),
            noes: BTreeMap::new(),
            saying_no: HashMap::new(),
            successors: HashMap::new(),
            ruled_out: RoaringBitmap::new(),
            heirs: BTreeSet::new(),
            terms,
            patience,
            matched,
            ever_matched,
            not_matched,
            unsettled,
            failed,
            pending: hosts,
            waiting,
            texts,
            failures,
            without_value,
            partial,
            history,
            signed: 0,
            lists: 0,
            singles: 0,
            reasons,
            rows,
            held,
            rests,
            elements: 0,
            unsaved,
            unsaved_unsettled,
            unsaved_weight: 0,
        }
    }

    pub fn counts(&self) -> Counts {
        let [matched, not_matched, failed, pending] =
            [&self.matched, &self.not_matched, &self.failed, &self.pending].map(|it| it.len());
        Counts { matched, not_matched, failed, pending }
    }

    /// The number of the batch to [add](Self::add) next, from 0.
    pub fn next_batch(&self) -> usize {
        self.history.len()
    }

    /// How many matches have been saved. None is ever replaced.
    pub fn row_count(&self) -> u64 {
        self.rows.last().copied().unwrap_or(0)
    }

    pub fn has_unsaved(&self) -> bool {
        !self.unsaved.is_empty()
    }

    pub fn has_unsaved_from(&self, agent: AgentId) -> bool {
        self.unsaved.contains_key(&agent)
    }

    /// The batch that has the match with this number, and the match's place in it. All count from 0.
    pub fn batch_with_match(&self, number: u64) -> Option<(usize, usize)> {
        let batch = self.rows.partition_point(|&it| it <= number);
        let before = batch.checked_sub(1).map_or(0, |it| self.rows[it]);
        (batch < self.history.len()).then(|| (batch, (number - before) as usize))
    }

    /// False while the ledger is behind.
    pub fn has_room(&self) -> bool {
        self.unsaved_weight < UNSAVED_WEIGHT
    }

    pub fn drop_unsaved(&mut self) {
        (self.unsaved, self.unsaved_unsettled, self.unsaved_weight) = Default::default();
    }

    /// It is dated no earlier than the last.
    pub fn empty_batch(&self, at_s: i64) -> Batch {
        let at_s = at_s.max(self.history.last().map_or(self.terms.started_s, |it| it.0));
        Batch { at_s, oldest_believed: Some(FIRST_RELEASE), ..Batch::default() }
    }

    /// The next batch, with some or all of the unsaved answers. They stay until it has been added, so a
    /// draft that loses its race loses nothing. `key_of` gives a host's public key.
    pub fn draft(
        &self,
        at_s: i64,
        limits: Limits,
        key_of: impl Fn(AgentId) -> Option<PublicKey>,
    ) -> Batch {
        let room = Limits {
            different: limits.different.saturating_sub(self.texts.count()),
            text_bytes: limits.text_bytes.saturating_sub(self.texts.bytes()),
            elements: limits.elements.saturating_sub(self.elements),
        };
        let mut draft = Draft { saved: &self.texts, texts: IndexSet::new(), room };
        let (mut batch, mut signed, mut total) = (self.empty_batch(at_s), self.signed, 0);
        for (&agent, outcome) in &self.unsaved {
            match outcome {
                Outcome::NoMatch
                    if self.matched.contains(agent.0)
                        && self.unsaved_unsettled.contains(agent.0) =>
                {
                    batch.matched_again.insert(agent.0);
                    batch.followed.saying_no.insert(agent.0);
                }
                Outcome::NoMatch => _ = batch.not_matched.insert(agent.0),
                Outcome::Match(..) if self.has_its_row(agent) => {
                    batch.matched_again.insert(agent.0);
                }
                Outcome::Failed(cause) => {
                    batch.failed.entry(cause.clone()).or_default().insert(agent.0);
                }
                Outcome::Waiting(Wait::Upgrade) => {
                    batch.waiting.push((agent, Wait::Facts));
                    batch.too_old.insert(agent.0);
                }
                Outcome::Waiting(wait) => batch.waiting.push((agent, *wait)),
                Outcome::Match(unsaved, signature) => {
                    let value = draft.keep(unsaved);
                    let text = || self.terms.signed_bytes(agent, &self.texts.unsaved_json(unsaved));
                    let signature = signature.clone().filter(|it| {
                        (value.is_some() && signed < SIGNED_MATCHES)
                            && key_of(agent).is_some_and(|key| key.verify(&text(), it))
                    });
                    signed += usize::from(signature.is_some());
                    let value = value.unwrap_or_else(|| Kept::Missing(NO_ROOM.into()));
                    batch.matches.push(Match { agent, value, signature });
                }
            }
            total += weight(outcome);
            if total >= BATCH_WEIGHT {
                break;
            }
        }
        batch.unsettled = &batch.not_matched & &self.unsaved_unsettled;
        Batch { texts: draft.texts.into_iter().map(Into::into).collect(), ..batch }
    }

    /// Takes the batch that was saved as [`Self::next_batch`].
    pub fn add(&mut self, batch: Batch) {
        let Batch {
            at_s,
            texts,
            matches,
            mut not_matched,
            mut unsettled,
            matched_again,
            failed,
            waiting,
            followed,
            oldest_believed,
            too_old,
            ruled_out,
        } = batch;
        if oldest_believed.is_none() && !self.earlier_terms.is_empty() {
            self.outdated_batches.insert(self.next_batch() as u32);
            (not_matched, unsettled) = Default::default();
        }
        texts.into_iter().for_each(|it| self.texts.push(&self.terms, it));
        let matched = RoaringBitmap::from_iter(matches.iter().map(|it| it.agent.0)) | matched_again;
        let answered = failed.values().fold(&matched | &not_matched, |all, it| all | it);
        let pending = RoaringBitmap::from_iter(waiting.iter().map(|it| it.0.0));
        let (rows, said_no) =
            (self.row_count() + matches.len() as u64, &not_matched | &followed.saying_no);
        self.take_out(&(&answered | &pending));
        self.pending |= pending;
        *self.noes.entry(oldest_believed.unwrap_or(FIRST_RELEASE)).or_default() |= &said_no;
        matches.iter().for_each(|it| self.retire_any_row(it.agent));
        self.count_as_matches(&matched);
        self.not_matched |= not_matched;
        self.unsettled |= unsettled;
        for (cause, hosts) in failed {
            *hosts_with(&mut self.failures, cause) |= &hosts;
            self.failed |= hosts;
        }
        matches.into_iter().for_each(|it| self.add_value(it));
        for (agent, wait) in waiting {
            let wait = if too_old.contains(agent.0) { Wait::Upgrade } else { wait };
            self.waiting.insert(agent, wait);
            let reasons = self.reasons.entry(agent).or_default();
            *reasons = reasons.saturating_add(1);
            if self.unsaved.get(&agent) == Some(&Outcome::Waiting(wait)) {
                self.forget(agent);
            }
        }
        for agent in answered.into_iter().map(AgentId) {
            self.waiting.remove(&agent);
            self.reasons.remove(&agent);
            // Another querier's no may be the older of the two.
            let is_a_match = matches!(self.unsaved.get(&agent), Some(Outcome::Match(..)));
            if !(is_a_match && said_no.contains(agent.0)) {
                self.forget(agent);
            }
        }
        ruled_out.into_iter().for_each(|(host, parted)| self.rule_out(host, parted));
        self.follow(at_s, followed);
        self.rows.push(rows);
        self.history.push((at_s, self.counts()));
    }

    /// Leaves these hosts in no state.
    fn take_out(&mut self, hosts: &RoaringBitmap) {
        for agent in (hosts & &self.matched).into_iter().map(AgentId) {
            self.saying_no.remove(&agent);
            self.texts.remove_holder(agent, self.held.get(&agent).map_or(&[], |it| it));
        }
        let Self { matched, not_matched, unsettled, failed, pending, failures, noes, .. } = self;
        for state in [matched, not_matched, unsettled, failed, pending]
            .into_iter()
            .chain(failures.values_mut())
            .chain(noes.values_mut())
        {
            *state -= hosts;
        }
    }

    /// For hosts that are in no state.
    fn count_as_matches(&mut self, hosts: &RoaringBitmap) {
        for agent in (hosts & &self.ever_matched).into_iter().map(AgentId) {
            self.texts.add_holder(agent, self.held.get(&agent).map_or(&[], |it| it));
        }
        self.ever_matched |= hosts;
        self.spent -= hosts;
        self.matched |= hosts;
    }

    fn add_value(&mut self, Match { agent, value, signature }: Match) {
        self.signed += usize::from(signature.is_some());
        self.elements += value.elements().len();
        self.texts.add_holder(agent, value.elements());
        match value {
            Kept::Nothing => {}
            Kept::Missing(cause) => _ = hosts_with(&mut self.without_value, cause).insert(agent.0),
            Kept::Elements(shape, mut elements) => {
                *if shape == Shape::Single { &mut self.singles } else { &mut self.lists } += 1;
                self.partial.extend((shape == Shape::PartOfAList).then_some(agent.0));
                if self.patience.until_no {
                    elements.sort_unstable();
                    elements.dedup();
                    self.held.insert(agent, elements.into());
                }
            }
        }
    }

    fn save_later(&mut self, agent: AgentId, outcome: Outcome<Kept<Element>>) {
        self.forget(agent);
        self.unsaved_weight += weight(&outcome);
        self.unsaved.insert(agent, outcome);
    }

    fn forget(&mut self, agent: AgentId) {
        self.unsaved_unsettled.remove(agent.0);
        self.unsaved_weight -= self.unsaved.remove(&agent).as_ref().map_or(0, weight);
    }
}

impl<'a> Draft<'a> {
    /// Numbers a value's elements. `None` if the hunt has no room for it.
    fn keep(&mut self, value: &'a Kept<Element>) -> Option<Kept> {
        let (shape, elements) = match value {
            Kept::Nothing => return Some(Kept::Nothing),
            Kept::Missing(cause) => return Some(Kept::Missing(cause.clone())),
            Kept::Elements(shape, elements) => (*shape, elements),
        };
        let before = self.texts.len();
        let number = |element: &'a Element| match element {
            Element::Known(number) => *number,
            Element::New(text) => self
                .saved
                .number(text)
                .unwrap_or_else(|| (self.saved.count() + self.texts.insert_full(text).0) as u32),
        };
        let numbers = elements.iter().map(number).collect();
        let new = &self.texts[before..];
        let text_bytes = new.iter().map(|it| it.len()).sum();
        let used = Limits { different: new.len(), text_bytes, elements: elements.len() };
        let Some(room) = self.room.less(used) else {
            self.texts.truncate(before);
            return None;
        };
        self.room = room;
        Some(Kept::Elements(shape, numbers))
    }
}

fn hosts_with(causes: &mut BTreeMap<String, RoaringBitmap>, cause: String) -> &mut RoaringBitmap {
    let has_room = causes.len() < MAX_CAUSES || causes.contains_key(&cause) || cause == NO_ROOM;
    causes.entry(if has_room { cause } else { OTHER_CAUSES.into() }).or_default()
}

fn weight(outcome: &Outcome<Kept<Element>>) -> usize {
    let of_element = |it: &Element| if let Element::New(text) = it { text.len() } else { 1 };
    ANSWER_WEIGHT
        + match outcome {
            Outcome::Match(Kept::Missing(cause), _) | Outcome::Failed(cause) => cause.len(),
            Outcome::Match(value, _) => value.elements().iter().map(of_element).sum(),
            Outcome::NoMatch | Outcome::Waiting(_) => 0,
        }
}
