//! One hunt's results: the sum of its saved batches, and the answers that wait to be saved.
//!
//! Any querier may draft the next batch. Only one draft can take that number in the ledger, and it
//! moves each of its hosts from one state to another. So no host is counted twice.

mod taking;

use std::collections::{BTreeMap, HashMap};

use indexmap::IndexSet;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, PublicKey};

use crate::batch::{Batch, Kept, Match};
use crate::messages::{Outcome, Spell, Wait};
use crate::patience::Patience;
use crate::terms::Terms;
use crate::texts::{Element, Texts};
use crate::value::Shape;

pub const SIGNED_MATCHES: usize = 512;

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
    pub terms: Terms,
    pub patience: Patience,
    pub matched: RoaringBitmap,
    /// These have a row each, though some have since said no or left the fleet.
    pub ever_matched: RoaringBitmap,
    pub not_matched: RoaringBitmap,
    /// Those of `not_matched` that had only just started.
    pub unsettled: RoaringBitmap,
    pub failed: RoaringBitmap,
    pub pending: RoaringBitmap,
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
    /// How many reasons each waiting host has given.
    reasons: HashMap<AgentId, u8>,
    /// For each batch, how many rows there are after it.
    rows: Vec<u64>,
    /// Each match's elements, if matches can end.
    held: Vec<(AgentId, Vec<u32>)>,
    /// The hosts that are not to be asked again before this time. Each querier has its own.
    rests: HashMap<AgentId, i64>,
    elements: usize,
    unsaved: BTreeMap<AgentId, Outcome<Kept<Element>>>,
    /// Of the hosts whose no is unsaved.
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
    pub fn new(terms: Terms, patience: Patience, hosts: RoaringBitmap) -> Self {
        let (matched, ever_matched, not_matched, unsettled, failed, waiting) = Default::default();
        let (texts, failures, without_value, partial, history) = Default::default();
        let (reasons, rows, held, rests, unsaved, unsaved_unsettled) = Default::default();
        Self {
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
        let at_s = at_s.max(self.history.last().map_or(self.terms.started_s, |it| it.0));
        let (mut batch, mut signed, mut total) =
            (Batch { at_s, ..Batch::default() }, self.signed, 0);
        for (&agent, outcome) in &self.unsaved {
            match outcome {
                Outcome::NoMatch => _ = batch.not_matched.insert(agent.0),
                Outcome::Match(..) | Outcome::Waiting(_) if self.ever_matched.contains(agent.0) => {
                    batch.matched_again.insert(agent.0);
                }
                Outcome::Failed(cause) => {
                    batch.failed.entry(cause.clone()).or_default().insert(agent.0);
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
        let Batch { at_s, texts, matches, not_matched, unsettled, matched_again, failed, waiting } =
            batch;
        texts.into_iter().for_each(|it| self.texts.push(&self.terms, it));
        let matched = RoaringBitmap::from_iter(matches.iter().map(|it| it.agent.0)) | matched_again;
        let answered = failed.values().fold(&matched | &not_matched, |all, it| all | it);
        let pending = RoaringBitmap::from_iter(waiting.iter().map(|it| it.0.0));
        let moved = &answered | &pending;
        let has_changed_a_match = !moved.is_disjoint(&self.ever_matched);
        let states =
            [&mut self.matched, &mut self.not_matched, &mut self.unsettled, &mut self.failed];
        for state in states.into_iter().chain(self.failures.values_mut()) {
            *state -= &moved;
        }
        self.pending -= &answered;
        self.pending |= pending;
        self.ever_matched |= &matched;
        self.matched |= matched;
        self.not_matched |= not_matched;
        self.unsettled |= unsettled;
        for (cause, hosts) in failed {
            *hosts_with(&mut self.failures, cause) |= &hosts;
            self.failed |= hosts;
        }
        matches.into_iter().for_each(|it| self.add_value(it));
        if has_changed_a_match {
            let held = self.held.iter().filter(|it| self.matched.contains(it.0.0));
            self.texts.set_holders(held.map(|it| (it.0, &it.1[..])));
        }
        for (agent, wait) in waiting {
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
            self.forget(agent);
        }
        self.rows.push(self.ever_matched.len());
        self.history.push((at_s, self.counts()));
    }

    fn add_value(&mut self, Match { agent, value, signature }: Match) {
        self.signed += usize::from(signature.is_some());
        self.elements += value.elements().len();
        self.texts.add_holder(agent, value.elements());
        match value {
            Kept::Nothing => {}
            Kept::Missing(cause) => _ = hosts_with(&mut self.without_value, cause).insert(agent.0),
            Kept::Elements(shape, elements) => {
                *if shape == Shape::Single { &mut self.singles } else { &mut self.lists } += 1;
                self.partial.extend((shape == Shape::PartOfAList).then_some(agent.0));
                self.held.extend(self.patience.until_no.then_some((agent, elements)));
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
