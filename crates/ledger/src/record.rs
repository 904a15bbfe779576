//! A saved answer: as callers see it, and as it is sent and stored.

use std::io::{self, Write};
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A shorter word in a search, such as `22`, would begin many IDs by chance.
const SHORTEST_ID: usize = 4;

/// What a caller's page of answers may hold, besides its last.
pub const PAGE_BYTES: usize = 8 << 20;

/// An answer's place in the order of saving: 0, 1, 2 and so on, the same on every querier.
pub type Serial = u64;

/// An answer to save. The ledger does not look inside `answer` or `evidence`.
#[derive(Clone, Debug)]
pub struct Record {
    /// The idempotency key.
    pub key: Option<String>,
    pub summary: Summary,
    pub answer: Bytes,
    pub evidence: Bytes,
}

/// What history can be searched by.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub id: String,
    pub expression: String,
    pub asker: String,
    pub status: String,
    pub count: Option<u64>,
    /// Retention goes by this, so check it against [`crate::Ledger::check_time_ms`].
    pub asked_at_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Saved {
    /// The caller's bytes are the saved ones.
    New,
    /// The key was taken by the same expression, and this is the answer saved under it.
    Earlier { id: String, answer: Bytes },
    /// The key was taken by another expression. Nothing was saved.
    Conflict,
    /// Another answer has this ID. Nothing was saved.
    IdTaken,
}

#[derive(Clone, Debug)]
pub struct Keyed {
    pub summary: Summary,
    pub answer: Bytes,
}

#[derive(Clone, Debug, Default)]
pub struct HistoryFilter {
    /// Words. Each is part of the expression, ignoring case and spaces, or the start of the ID, or one of `periods`.
    pub text: Option<String>,
    /// The words that also stand for when the question was asked, in Unix milliseconds.
    pub periods: Vec<(String, Range<u64>)>,
    /// The most answers on one page that have the same expression.
    pub per_question: Option<usize>,
    /// Tells apart the questions that share an expression, by something in their answers.
    pub variant_of: Option<fn(&[u8]) -> String>,
    /// Exactly this expression.
    pub expression: Option<String>,
    pub asker: Option<String>,
    pub status: Option<String>,
    /// The previous page's `next`.
    pub before: Option<u64>,
    /// 0 means 50. At most 1,000.
    pub limit: usize,
    /// A page also ends once its answers have this many bytes.
    pub max_bytes: Option<usize>,
}

#[derive(Clone, Debug)]
pub struct HistoryPage {
    pub items: Vec<Keyed>,
    pub next: Option<u64>,
}

#[derive(Clone, Debug)]
pub struct AnswerPage {
    /// The serials of all the answers that have not expired.
    pub kept: Range<Serial>,
    /// Those from this serial on are not on three disks yet, and are left out.
    pub saved_end: Serial,
    /// Oldest first.
    pub answers: Vec<(Serial, Bytes)>,
}

impl HistoryFilter {
    pub(crate) fn admits(&self, summary: &Summary) -> bool {
        let is =
            |wanted: &Option<String>, found: &String| wanted.as_ref().is_none_or(|w| w == found);
        is(&self.expression, &summary.expression)
            && self.asker.as_ref().is_none_or(|it| is_asker(it, &summary.asker))
            && is(&self.status, &summary.status)
            && self.text.as_ref().is_none_or(|text| self.has_words(summary, &text.to_lowercase()))
    }

    fn has_words(&self, summary: &Summary, words: &str) -> bool {
        let expression = String::from_iter(summary.expression.to_lowercase().split_whitespace());
        words.split_whitespace().all(|word| {
            expression.contains(word)
                || (word.len() >= SHORTEST_ID && summary.id.starts_with(word))
                || self.periods.iter().any(|it| it.0 == word && it.1.contains(&summary.asked_at_ms))
        })
    }
}

/// A name may be typed in any case, and without what kind of asker it is, as in `monitor:`.
fn is_asker(typed: &str, asker: &str) -> bool {
    let names = [asker].into_iter().chain(asker.split_once(':').map(|it| it.1));
    names.map(str::to_lowercase).any(|it| it == typed.trim().to_lowercase())
}

/// A record that was compressed once, by the querier that asked, and is never changed again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Packed {
    pub label: Label,
    pub answer: Compressed,
    pub evidence: Compressed,
}

/// The small part of a record, from which its index entries follow.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Label {
    pub key: Option<String>,
    pub summary: Summary,
}

/// A zstd frame. Its checksum guards the bytes all the way from the asker to the reader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Compressed(pub Bytes);

impl Summary {
    /// Whether this only holds the place of an answer whose last copy was damaged.
    pub(crate) fn is_lost(&self) -> bool {
        self.id.is_empty()
    }
}

impl Packed {
    pub fn lost() -> Packed {
        let [id, expression, asker, status] = Default::default();
        let summary = Summary { id, expression, asker, status, count: None, asked_at_ms: 0 };
        let nothing = || Compressed(Bytes::new());
        Packed { label: Label { key: None, summary }, answer: nothing(), evidence: nothing() }
    }

    pub fn new(record: Record) -> io::Result<Packed> {
        Ok(Packed {
            answer: Compressed::new(&record.answer)?,
            evidence: Compressed::new(&record.evidence)?,
            label: Label { key: record.key, summary: record.summary },
        })
    }

    /// Whether a reader would get the same bytes, by ID and by key.
    pub fn reads_as(&self, other: &Packed) -> bool {
        (&self.label.key, &self.answer, &self.evidence)
            == (&other.label.key, &other.answer, &other.evidence)
    }

    pub fn size_bytes(&self) -> usize {
        self.label.summary.expression.len() + self.answer.0.len() + self.evidence.0.len()
    }
}

impl Compressed {
    fn new(plain: &[u8]) -> io::Result<Compressed> {
        // Evidence is mostly random bytes in hex, which higher levels shrink no further.
        let mut encoder = zstd::Encoder::new(Vec::with_capacity(plain.len() / 2), 1)?;
        encoder.include_checksum(true)?;
        encoder.set_pledged_src_size(Some(plain.len() as u64))?;
        encoder.write_all(plain)?;
        Ok(Compressed(encoder.finish()?.into()))
    }

    pub fn expand(&self) -> io::Result<Bytes> {
        zstd::decode_all(&self.0[..]).map(Bytes::from)
    }
}
