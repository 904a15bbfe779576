//! The day's questions that newer ones have displaced. Only their matches are kept, so that asking
//! other questions does not make the querier forget who testified.
//!
//! Each host has room for a share of one question. A question whose matches have enough room
//! between them keeps it for the day, whatever is asked later. The others compete for shared room.
//! Whoever has asked the most loses, and that is noted.

use std::{collections::BTreeMap, sync::Arc};

use tallyproof_registry::AgentId;

use super::{Terms, earlier_matches::Asked};

/// The shared room. It holds a day of questions at 50 a minute, if each has a few matches.
const MAX_BYTES: usize = 16 << 20;

/// Two hosts have room for a short question, and ten for the longest.
const BYTES_PER_HOST: usize = 100;

/// Every answer takes a copy, so a change copies only one bucket.
#[derive(Clone, Default)]
pub struct OlderMatches {
    /// By a hash of the question.
    buckets: Arc<BTreeMap<u8, Arc<Bucket>>>,
    /// A bit for each host whose room is taken.
    taken: Arc<Vec<u64>>,
    /// When the latest of the outbreaks that lost their room was asked about.
    pub pushed_out_ms: Option<u64>,
}

#[derive(Clone, Default)]
struct Bucket {
    /// Oldest first.
    questions: Vec<Kept>,
    /// Of the shared room.
    bytes: usize,
}

#[derive(Clone)]
struct Kept {
    asked: Arc<Asked>,
    /// The hosts whose room it has. `None` if it is in the shared room.
    hosts: Option<Arc<[AgentId]>>,
}

impl OlderMatches {
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Asked>> {
        self.buckets.values().flat_map(|bucket| &bucket.questions).map(|it| &it.asked)
    }

    /// Leaves out most of those that `other` has too, if one of the two is a changed copy of the other.
    pub fn beside<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a Arc<Asked>> {
        let is_shared = |hash, own| other.buckets.get(hash).is_some_and(|it| Arc::ptr_eq(it, own));
        let buckets = self.buckets.iter().filter(move |&(hash, own)| !is_shared(hash, own));
        buckets.flat_map(|(_, bucket)| &bucket.questions).map(|it| &it.asked)
    }

    pub fn len(&self) -> usize {
        self.buckets.values().map(|bucket| bucket.questions.len()).sum()
    }

    /// The questions in these words, latest first.
    pub fn worded(&self, expression: &str) -> impl Iterator<Item = &Arc<Asked>> {
        let bucket = self.buckets.get(&hash(expression)).into_iter();
        let questions = bucket.flat_map(|it| it.questions.iter().rev()).map(|it| &it.asked);
        questions.filter(move |it| it.expression == expression)
    }

    pub fn take(&mut self, question: (&str, Terms)) -> Option<Arc<Asked>> {
        let found = Arc::clone(self.worded(question.0).find(|it| it.question() == question)?);
        self.retain(hash(question.0), |it| it.question() != question);
        Some(found)
    }

    /// Once the shared room is full, it takes a question only if its matches are new to its askers.
    pub fn insert(&mut self, asked: Arc<Asked>) {
        let kept = Kept { hosts: self.take_room(&asked), asked };
        let is_full = self.bytes() + kept.bytes() > MAX_BYTES;
        let bucket = self.bucket(hash(&kept.asked.expression));
        let is_alike = |it: &Kept| {
            it.asked.askers == kept.asked.askers && it.asked.matches == kept.asked.matches
        };
        if is_full && bucket.questions.iter().any(is_alike) {
            return self.note_loss(&kept.asked);
        }
        bucket.bytes += kept.bytes();
        bucket.questions.push(kept);
        while self.bytes() > MAX_BYTES {
            let fullest = self.buckets.iter().max_by_key(|it| it.1.bytes);
            let Some((&hash, bucket)) = fullest else { return };
            let Some(asked) = bucket.first_to_go() else { return };
            self.retain(hash, |it| !Arc::ptr_eq(it, &asked));
            self.note_loss(&asked);
        }
    }

    fn note_loss(&mut self, asked: &Asked) {
        if asked.could_be_hidden() {
            self.pushed_out_ms = self.pushed_out_ms.max(Some(asked.unix_ms));
        }
    }

    /// Forgets the questions that are no longer `is_current`, which must be the oldest.
    pub fn expire(&mut self, is_current: impl Fn(&Arc<Asked>) -> bool) {
        let has_expired =
            |it: &Bucket| it.questions.first().is_some_and(|it| !is_current(&it.asked));
        let expired = self.buckets.iter().filter(|it| has_expired(it.1));
        for hash in Vec::from_iter(expired.map(|it| *it.0)) {
            self.retain(hash, &is_current);
        }
    }

    /// Common questions get none, or a few thousand of them would take every host's.
    fn take_room(&mut self, asked: &Asked) -> Option<Arc<[AgentId]>> {
        let needed = asked.bytes().div_ceil(BYTES_PER_HOST);
        let is_free = |it: &AgentId| {
            self.taken.get(it.index() / 64).is_none_or(|word| (word >> (it.index() % 64)) & 1 == 0)
        };
        let hosts = Vec::from_iter(asked.matches.iter().copied().filter(is_free).take(needed));
        (asked.is_rare() && hosts.len() == needed).then_some(())?;
        hosts.iter().for_each(|&host| self.flip(host));
        Some(hosts.into())
    }

    fn flip(&mut self, host: AgentId) {
        let (taken, word) = (Arc::make_mut(&mut self.taken), host.index() / 64);
        taken.resize(taken.len().max(word + 1), 0);
        taken[word] ^= 1 << (host.index() % 64);
    }

    fn retain(&mut self, hash: u8, is_kept: impl Fn(&Arc<Asked>) -> bool) {
        let bucket = self.bucket(hash);
        let gone = Vec::from_iter(bucket.questions.extract_if(.., |it| !is_kept(&it.asked)));
        bucket.bytes -= gone.iter().map(Kept::bytes).sum::<usize>();
        gone.iter().filter_map(|it| it.hosts.as_deref()).flatten().for_each(|&it| self.flip(it));
    }

    /// Of the shared room.
    fn bytes(&self) -> usize {
        self.buckets.values().map(|bucket| bucket.bytes).sum()
    }

    fn bucket(&mut self, hash: u8) -> &mut Bucket {
        Arc::make_mut(Arc::make_mut(&mut self.buckets).entry(hash).or_default())
    }
}

impl Bucket {
    /// The largest question of the askers that take the most room, since more of its matches must be
    /// hidden to matter.
    fn first_to_go(&self) -> Option<Arc<Asked>> {
        let mut shares = BTreeMap::<_, usize>::new();
        for it in &self.questions {
            *shares.entry(it.asked.askers).or_default() += it.bytes();
        }
        let (askers, _) = shares.into_iter().max_by_key(|it| it.1)?;
        let theirs = self.questions.iter().rev().filter(|it| it.asked.askers == askers);
        theirs.max_by_key(|it| it.bytes()).map(|it| Arc::clone(&it.asked))
    }
}

impl Kept {
    /// Of the shared room.
    fn bytes(&self) -> usize {
        if self.hosts.is_some() { 0 } else { self.asked.bytes() }
    }
}

fn hash(expression: &str) -> u8 {
    blake3::hash(expression.as_bytes()).as_bytes()[0]
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn asked(expression: String, matches: Range<u32>) -> Arc<Asked> {
        let mut asked = Asked::default();
        (asked.expression, asked.matches) = (expression, matches.map(AgentId).collect());
        Arc::new(asked)
    }

    /// An outbreak of 12, and then 150,000 other questions, which these hosts match.
    fn flooded(matches: fn(u32) -> Range<u32>) -> OlderMatches {
        let mut older = OlderMatches::default();
        older.insert(asked("infected".into(), 0..12));
        (0..150_000).for_each(|n| older.insert(asked(format!("n == {n}"), matches(n))));
        assert!(older.bytes() <= MAX_BYTES);
        let hosts = (0..150_000).map(|n| matches(n).end).max().unwrap() as usize;
        let all: usize = older.iter().map(|it| it.bytes()).sum();
        assert!(all <= MAX_BYTES + hosts * BYTES_PER_HOST);
        older
    }

    #[test]
    fn an_outbreak_outlasts_any_number_of_commoner_questions_or_of_repeats_in_other_words() {
        assert!(flooded(|n| n..n + 100).worded("infected").next().is_some());
        assert!(flooded(|_| 50..52).worded("infected").next().is_some());
    }

    #[test]
    fn an_outbreak_outlasts_any_number_of_rarer_questions() {
        assert!(
            flooded(|n| n..n + 2).worded("infected").next().is_some(),
            "the outbreak is forgotten"
        );
        // These overflow the shared room, and aim at the outbreak's own hosts too.
        let older = flooded(|n| n % 20_000..n % 20_000 + 2 + n / 20_000);
        assert!(older.len() < 150_000 && older.worded("infected").next().is_some());
    }

    #[test]
    fn hosts_have_room_again_once_their_question_is_gone() {
        let mut older = OlderMatches::default();
        ["a", "b"].into_iter().for_each(|it| older.insert(asked(it.into(), 0..2)));
        assert!(older.bytes() > 0 && older.take(("b", Terms(0))).is_some() && older.bytes() == 0);
        older.expire(|_| false);
        older.insert(asked("c".into(), 0..2));
        assert_eq!((older.len(), older.bytes()), (1, 0));
    }

    /// An outbreak's hosts have each matched another rare question that day, and the shared room is
    /// flooded. The flood's `askers` are 0. Returns whether it is kept, and what is noted as lost.
    fn keeps_an_outbreak_of(askers: u64) -> (bool, Option<u64>) {
        let mut older = OlderMatches::default();
        let others = |n: u32| asked(format!("n == {n}"), n % 20_000..n % 20_000 + 2 + n / 20_000);
        (0..20_000).for_each(|n| older.insert(others(n)));
        let mut outbreak = asked("infected".into(), 0..12);
        let own = Arc::make_mut(&mut outbreak);
        (own.unix_ms, own.askers) = (7, askers);
        older.insert(outbreak);
        assert_eq!(older.pushed_out_ms, None);
        (20_000..150_000).for_each(|n| older.insert(others(n)));
        (older.worded("infected").next().is_some(), older.pushed_out_ms)
    }

    #[test]
    fn an_outbreak_that_loses_its_room_is_noted() {
        assert_eq!(keeps_an_outbreak_of(0), (false, Some(7)));
    }

    #[test]
    fn an_outbreak_outlasts_the_flood_of_another_token() {
        assert!(keeps_an_outbreak_of(1).0);
    }

    /// See journal/bugs/r3-k15-flood-pushes-out-an-outbreak.md.
    #[test]
    // Known bug (misleading): journal/bugs/r3-k15-flood-pushes-out-an-outbreak.md
    #[should_panic(expected = "the outbreak is forgotten")]
    fn an_outbreak_outlasts_the_flood_of_its_own_token() {
        assert!(keeps_an_outbreak_of(0).0, "the outbreak is forgotten");
    }
}
