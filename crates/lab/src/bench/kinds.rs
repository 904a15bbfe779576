//! The figures for each kind of question, and why questions missed.

use std::{cmp::Reverse, collections::BTreeMap, fmt};

use serde::Serialize;

use super::{judge::Outcome, load::Kind};
use crate::summary::percentiles;

/// Enough of a reason to tell it from the others.
const REASON_CHARS: usize = 56;

/// A miss counts as a wait of at least 5 s.
#[derive(Serialize)]
pub(super) struct Figures {
    pub asked: usize,
    pub verified: usize,
    pub p50_s: f64,
    pub p99_s: f64,
    pub worst_s: f64,
}

impl Figures {
    /// There must be some outcome.
    pub fn new<'a>(outcomes: impl Iterator<Item = &'a Outcome> + Clone) -> Self {
        let waits = outcomes.clone().map(|it| it.fate().charged_s());
        let [p50_s, p99_s, worst_s] = percentiles(waits, [50, 99, 100]);
        let verified = outcomes.clone().filter(|it| it.is_hit()).count();
        Self { asked: outcomes.count(), verified, p50_s, p99_s, worst_s }
    }

    pub fn by_kind(outcomes: &[Outcome]) -> BTreeMap<Kind, Self> {
        let mut kinds = BTreeMap::new();
        for kind in outcomes.iter().map(|it| it.kind) {
            let alike = outcomes.iter().filter(|it| it.kind == kind);
            kinds.entry(kind).or_insert_with(|| Self::new(alike));
        }
        kinds
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { asked, verified, p50_s, p99_s, worst_s } = self;
        write!(f, "{verified}/{asked} p50 {p50_s:.2} p99 {p99_s:.2} max {worst_s:.2}")
    }
}

/// Each status with the start of a reason, commonest first.
pub(super) fn reasons_for_misses(outcomes: &[Outcome]) -> Vec<(String, usize)> {
    count_alike(outcomes.iter().filter(|it| !it.is_hit()).map(|missed| {
        format!(
            "{}: {:.REASON_CHARS$}",
            missed.status,
            shape(missed.reason.as_deref().unwrap_or(""))
        )
    }))
}

/// One example of each kind of sentence, and how many there are of that kind, commonest first.
pub(super) fn count_alike(sentences: impl Iterator<Item = String>) -> Vec<(String, usize)> {
    let mut counts = BTreeMap::new();
    for sentence in sentences {
        counts.entry(shape(&sentence)).or_insert((sentence, 0)).1 += 1;
    }
    let mut counts = Vec::from_iter(counts.into_values());
    counts.sort_by_key(|&(_, count)| Reverse(count));
    counts
}

/// Sentences that differ only in their numbers and host names have the same shape.
fn shape(sentence: &str) -> String {
    let words = sentence.split_whitespace();
    let words = words.map(|it| if it.contains(|c: char| c.is_ascii_digit()) { "N" } else { it });
    Vec::from_iter(words).join(" ")
}
