//! The day's questions that newer ones have displaced. Only their matches are kept, so that asking
//! other questions does not make the querier forget who testified.

use std::{collections::BTreeMap, sync::Arc};

use super::earlier_matches::Asked;

/// Room for a day of questions at 50 a minute, if each has a few matches.
const MAX_BYTES: usize = 16 << 20;

/// By a hash of the question. Every answer takes a copy, so a change copies only one bucket.
#[derive(Clone, Default)]
pub struct OlderMatches(Arc<BTreeMap<u8, Arc<Bucket>>>);

#[derive(Clone, Default)]
struct Bucket {
    /// Oldest first.
    questions: Vec<Arc<Asked>>,
    bytes: usize,
}

impl OlderMatches {
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Asked>> {
        self.0.values().flat_map(|bucket| &bucket.questions)
    }

    pub fn len(&self) -> usize {
        self.0.values().map(|bucket| bucket.questions.len()).sum()
    }

    pub fn find(&self, expression: &str) -> Option<&Arc<Asked>> {
        self.0.get(&hash(expression))?.questions.iter().find(|it| it.expression == expression)
    }

    pub fn take(&mut self, expression: &str) -> Option<Arc<Asked>> {
        let found = Arc::clone(self.find(expression)?);
        self.bucket(hash(expression)).retain(|it| it.expression != expression);
        Some(found)
    }

    /// Once there is no room, a question is kept only if its matches are new. The largest then go
    /// first, since more of their matches must be hidden to matter.
    pub fn insert(&mut self, asked: Arc<Asked>) {
        let is_full = self.bytes() + asked.bytes() > MAX_BYTES;
        let bucket = self.bucket(hash(&asked.expression));
        if is_full && bucket.questions.iter().any(|it| it.matches == asked.matches) {
            return;
        }
        bucket.bytes += asked.bytes();
        bucket.questions.push(asked);
        while self.bytes() > MAX_BYTES {
            let Some((&fullest, _)) = self.0.iter().max_by_key(|it| it.1.bytes) else { return };
            let bucket = self.bucket(fullest);
            let largest = bucket.questions.iter().rev().max_by_key(|it| it.bytes()).cloned();
            bucket.retain(|it| largest.as_ref().is_none_or(|largest| !Arc::ptr_eq(it, largest)));
        }
    }

    /// Forgets the questions that are no longer `is_current`, which must be the oldest.
    pub fn expire(&mut self, is_current: impl Fn(&Arc<Asked>) -> bool) {
        let has_expired = |it: &Bucket| it.questions.first().is_some_and(|it| !is_current(it));
        let hashes = Vec::from_iter(self.0.iter().filter(|it| has_expired(it.1)).map(|it| *it.0));
        hashes.into_iter().for_each(|hash| self.bucket(hash).retain(&is_current));
    }

    fn bytes(&self) -> usize {
        self.0.values().map(|bucket| bucket.bytes).sum()
    }

    fn bucket(&mut self, hash: u8) -> &mut Bucket {
        Arc::make_mut(Arc::make_mut(&mut self.0).entry(hash).or_default())
    }
}

impl Bucket {
    fn retain(&mut self, is_kept: impl Fn(&Arc<Asked>) -> bool) {
        self.questions.retain(is_kept);
        self.bytes = self.questions.iter().map(|it| it.bytes()).sum();
    }
}

fn hash(expression: &str) -> u8 {
    blake3::hash(expression.as_bytes()).as_bytes()[0]
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use tallyproof_registry::AgentId;

    use super::*;

    /// An outbreak of 12, and then 150,000 other questions, which these hosts match.
    fn flooded(matches: fn(u32) -> Range<u32>) -> OlderMatches {
        let asked = |expression, matches: Range<u32>| {
            let mut asked = Asked::default();
            (asked.expression, asked.matches) = (expression, matches.map(AgentId).collect());
            Arc::new(asked)
        };
        let mut older = OlderMatches::default();
        older.insert(asked("infected".into(), 0..12));
        (0..150_000).for_each(|n| older.insert(asked(format!("n == {n}"), matches(n))));
        assert!(older.bytes() <= MAX_BYTES);
        older
    }

    #[test]
    fn an_outbreak_outlasts_any_number_of_commoner_questions_or_of_repeats_in_other_words() {
        assert!(flooded(|n| n..n + 100).find("infected").is_some());
        assert!(flooded(|_| 50..52).find("infected").is_some());
    }

    #[test]
    #[should_panic(expected = "the outbreak is forgotten")]
    fn an_outbreak_outlasts_any_number_of_rarer_questions() {
        assert!(flooded(|n| n..n + 2).find("infected").is_some(), "the outbreak is forgotten");
    }
}
