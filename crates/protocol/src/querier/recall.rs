//! Analysts repeat questions, so a relay can learn which hosts keep testifying and silence just
//! those. The roll call would not notice. So some earlier matches are made to testify again.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::{Rng, seq::SliceRandom};
use tallyproof_registry::{AgentId, Bytes};
use tallyproof_sketch::{Cutoff, QueryId, Rank, Verdict};

use super::{
    collection::Collection,
    note::{IDS_PER_NOTE, Note, RecallNote},
    progress::Progress,
    roster::Roster,
};
use crate::Time;

const MAX_QUESTIONS: usize = 512;
const MAX_MATCHES: usize = 1024;

/// After this long without a word, a host is taken to be gone rather than hidden.
const MEMORY: Duration = Duration::from_secs(24 * 3600);

/// Under a narrower cutoff, a match so seldom testifies twice that a relay learns next to nothing.
const NARROWEST_LEARNABLE: f64 = 1.0 / 64.0;

/// With this share of the last wave's calls in, a new question's matches are worth passing on.
const MOSTLY_IN: f64 = 0.7;

#[derive(Default)]
pub struct Recall {
    questions: BTreeMap<Bytes<16>, Matches>,
}

struct Matches {
    /// When each last matched.
    agents: BTreeMap<AgentId, Time>,
    cutoff: Cutoff,
    asked_at: Time,
}

impl Recall {
    /// Those likely to rank under the cutoff, in random order. Were the lowest-ranked recalled
    /// first, a relay could let just them through.
    pub fn candidates(
        &self,
        now: Time,
        expression: &str,
        query: &QueryId,
        roster: &Roster,
        rng: &mut impl Rng,
    ) -> Vec<AgentId> {
        let Some(matches) = self.questions.get(&fingerprint(expression)) else { return Vec::new() };
        let recent = matches.agents.iter().filter(|&(_, &at)| now - at < MEMORY);
        let mut agents: Vec<_> = (recent.map(|(&agent, _)| agent))
            .filter(|&agent| {
                matches.cutoff.covers(Rank::of(query, agent)) && roster.is_member(agent)
            })
            .collect();
        agents.shuffle(rng);
        agents
    }

    pub fn notes(&self, collection: &Collection, width: Cutoff) -> Vec<Note> {
        let question = fingerprint(&collection.expression);
        let known = self.questions.get(&question);
        let cutoff = match (collection.view(width).cutoff, known) {
            // Only a full sketch narrows it, or relays could stall one asking to blind the next.
            (cutoff, Some(known)) if cutoff == width => cutoff.max(known.cutoff),
            (cutoff, _) => cutoff,
        };
        if cutoff.share() < NARROWEST_LEARNABLE && known.is_none() {
            return Vec::new();
        }
        let mut changes: [BTreeSet<AgentId>; 2] = Default::default();
        for (_, agent, verdict) in collection.verdicts() {
            let matched = verdict == Verdict::Match;
            if matched || known.is_some_and(|known| known.agents.contains_key(&agent)) {
                changes[usize::from(matched)].insert(agent);
            }
        }
        let mut notes = Vec::new();
        for (agents, matched) in changes.into_iter().zip([false, true]) {
            let agents: Vec<_> = agents.into_iter().collect();
            let note = |some: &[_]| RecallNote { question, cutoff, matched, agents: some.to_vec() };
            notes.extend(agents.chunks(IDS_PER_NOTE).map(note).map(Note::Recall));
        }
        notes
    }

    /// What is known so far of a question that is new. The last notes leave with the answer, and a
    /// script that asks again at once, at another querier, would get there before them.
    pub fn first_notes(
        &self,
        collection: &Collection,
        width: Cutoff,
        progress: &Progress,
    ) -> Vec<Note> {
        let is_mostly_in =
            progress.is_full || (width == Cutoff::ALL && progress.arrived() >= MOSTLY_IN);
        if !is_mostly_in
            || progress.matches == 0
            || self.questions.contains_key(&fingerprint(&collection.expression))
        {
            return Vec::new();
        }
        self.notes(collection, width)
    }

    pub fn apply(&mut self, now: Time, note: &RecallNote) {
        if self.questions.len() == MAX_QUESTIONS && !self.questions.contains_key(&note.question) {
            let oldest = self.questions.iter().min_by_key(|(_, matches)| matches.asked_at);
            let oldest = *oldest.expect("the table is full").0;
            self.questions.remove(&oldest);
        }
        let fresh = || Matches { agents: BTreeMap::new(), cutoff: note.cutoff, asked_at: now };
        let matches = self.questions.entry(note.question).or_insert_with(fresh);
        (matches.cutoff, matches.asked_at) = (note.cutoff, now);
        matches.agents.retain(|_, at| now - *at < MEMORY);
        for &agent in &note.agents {
            // When full it takes no more: making room would forget the very hosts being hidden.
            if !note.matched {
                matches.agents.remove(&agent);
            } else if matches.agents.len() < MAX_MATCHES || matches.agents.contains_key(&agent) {
                matches.agents.insert(agent, now);
            }
        }
    }
}

/// The same for two spellings that differ only in spacing and quotes.
fn fingerprint(expression: &str) -> Bytes<16> {
    let plain = expression.replace(char::is_whitespace, "").replace('\'', "\"");
    Bytes::truncated(blake3::hash(plain.as_bytes()).as_bytes())
}
