//! Saved answers on the disk, and their indexes by id and by idempotency key.

use std::collections::HashMap;
use std::ops::Range;

use bytes::Bytes;
use fjall::{OwnedWriteBatch, Readable};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::keys::{self, ANSWER, BY_ID, BY_KEY, EVIDENCE, LABEL};
use super::{Fault, Head, Serial, Store, View, encode};
use crate::consensus::Outcome;
use crate::record::{Compressed, Label, Packed};
use crate::{AnswerPage, HistoryFilter, HistoryPage, Keyed, PAGE_BYTES, Summary};

/// How many answers one call may look at, so that a search that finds nothing stays cheap.
const MAX_SCANNED: usize = 50_000;
/// Opening an answer counts as looking at this many.
const OPENING_COST: usize = 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Lookup {
    Answer { id: String },
    Evidence { id: String },
    AnswerByKey { key: String },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Found {
    pub summary: Summary,
    pub body: Compressed,
}

impl View {
    pub fn look_up(&self, lookup: &Lookup) -> Result<Option<Found>, Fault> {
        let (index, name, part) = match lookup {
            Lookup::Answer { id } => (BY_ID, id, ANSWER),
            Lookup::Evidence { id } => (BY_ID, id, EVIDENCE),
            Lookup::AnswerByKey { key } => (BY_KEY, key, ANSWER),
        };
        let Some((serial, _)) = self.indexed(index, name)? else { return Ok(None) };
        Ok(Some(Found { summary: self.label(serial)?.summary, body: self.part(part, serial)? }))
    }

    pub fn has_answer(&self, id: &str) -> Result<bool, Fault> {
        Ok(self.indexed(BY_ID, id)?.is_some())
    }

    /// What saving this would come to, if its ID or its key is taken. It is `Done` only if these very
    /// bytes are stored, which a damaged copy cannot show.
    pub fn earlier_save(&self, packed: &Packed) -> Result<Option<Outcome>, Fault> {
        let Label { key, summary } = &packed.label;
        let by_id = self.indexed(BY_ID, &summary.id)?.map(|(serial, _)| serial);
        if by_id.is_some_and(|serial| self.packed(serial).is_ok_and(|it| it.reads_as(packed))) {
            return Ok(Some(Outcome::Done));
        }
        let by_key = key.as_ref().map(|key| self.indexed(BY_KEY, key)).transpose()?.flatten();
        Ok(match by_key {
            Some((_, hash)) if *hash == keys::hash(&summary.expression) => Some(Outcome::Repeat),
            Some(_) => Some(Outcome::KeyConflict),
            None => by_id.map(|_| Outcome::IdTaken),
        })
    }

    pub(super) fn id_at(&self, serial: Serial) -> Option<String> {
        let label = self.head.serials.contains(&serial).then(|| self.label(serial).ok())??;
        (!label.summary.is_lost()).then_some(label.summary.id)
    }

    pub(super) fn asked_at_ms(&self, serial: Serial) -> Option<u64> {
        Some(
            self.head
                .serials
                .contains(&serial)
                .then(|| self.label(serial).ok())??
                .summary
                .asked_at_ms,
        )
    }

    pub fn packed(&self, serial: Serial) -> Result<Packed, Fault> {
        let label = self.label(serial)?;
        Ok(Packed {
            label,
            answer: self.part(ANSWER, serial)?,
            evidence: self.part(EVIDENCE, serial)?,
        })
    }

    pub fn history(&self, filter: &HistoryFilter) -> Result<HistoryPage, Fault> {
        let limit = if filter.limit == 0 { 50 } else { filter.limit.min(1000) };
        let oldest = self.head.serials.start;
        let mut next = filter.before.unwrap_or(Serial::MAX).clamp(oldest, self.head.serials.end);
        let (mut items, mut listed, mut scanned) = (Vec::new(), HashMap::new(), 0);
        let mut room = filter.max_bytes.unwrap_or(usize::MAX);
        while next > oldest && scanned < MAX_SCANNED && items.len() < limit && room > 0 {
            (next, scanned) = (next - 1, scanned + 1);
            let summary = self.label(next)?.summary;
            if summary.is_lost() || !filter.admits(&summary) {
                continue;
            }
            let variant =
                filter.variant_of.map(|of| self.answer(next).map(|it| of(&it))).transpose()?;
            scanned += variant.iter().count() * OPENING_COST;
            let count = listed.entry((summary.expression.clone(), variant)).or_insert(0);
            *count += 1;
            if filter.per_question.is_none_or(|most| *count <= most) {
                let answer = self.answer(next)?;
                room = room.saturating_sub(answer.len());
                items.push(Keyed { summary, answer });
            }
        }
        Ok(HistoryPage { items, next: (next > oldest).then_some(next) })
    }

    /// The latest date among the `MAX_SCANNED` answers before this serial.
    pub fn latest_before(&self, serial: Serial) -> Result<Option<u64>, Fault> {
        let serials = self.head.serials.start..serial.min(self.head.serials.end);
        let mut dates = serials.rev().take(MAX_SCANNED).map(|it| self.label(it));
        dates.try_fold(None, |latest, label| Ok(latest.max(Some(label?.summary.asked_at_ms))))
    }

    pub fn answers_from(&self, first: Serial, limit: usize) -> Result<AnswerPage, Fault> {
        let kept = self.head.serials.clone();
        let is_lost = |serial| self.label(serial).is_ok_and(|label| label.summary.is_lost());
        let serials = (first.max(kept.start)..kept.end).filter(|it| !is_lost(*it)).take(limit);
        let (mut answers, mut bytes) = (Vec::new(), 0);
        for serial in serials {
            let answer = self.answer(serial)?;
            bytes += answer.len();
            answers.push((serial, answer));
            if bytes >= PAGE_BYTES {
                break;
            }
        }
        Ok(AnswerPage { answers, saved_end: kept.end, kept })
    }

    /// The serial after the oldest answers that were asked before `than_ms`, looking at no more
    /// than `MAX_SCANNED`. One that is dated after `now_ms` has a wrong date, and goes with the next.
    pub fn end_of_older(&self, than_ms: u64, now_ms: u64) -> Result<Serial, Fault> {
        let mut end = self.head.serials.start;
        for serial in self.head.serials.clone().take(MAX_SCANNED) {
            match self.label(serial)?.summary.asked_at_ms {
                asked if asked < than_ms => end = serial + 1,
                asked if asked <= now_ms => break,
                _ => {}
            }
        }
        Ok(end)
    }

    /// The first of `serials` that is not on this disk, or else their end.
    pub(super) fn first_missing(&self, serials: Range<Serial>) -> Result<Serial, Fault> {
        let mut next = serials.start;
        let labels = keys::numbered(LABEL, next)..keys::numbered(LABEL, serials.end);
        for label in self.snapshot.range(&self.state, labels) {
            if keys::number(&label.key()?)? != next {
                break;
            }
            next += 1;
        }
        Ok(next)
    }

    /// Checks that the newest 10,000 answers are present. `fjall` silently truncates a damaged
    /// journal, which leaves a hole if a newer journal follows.
    pub(super) fn check_newest_answers(&self) -> Result<(), Fault> {
        let serials = &self.head.serials;
        let newest = serials.end.saturating_sub(10_000).max(serials.start)..serials.end;
        match self.first_missing(newest)? {
            missing if missing < serials.end => {
                Err(Fault::Damaged(format!("answer {missing} is missing")))
            }
            _ => Ok(()),
        }
    }

    fn answer(&self, serial: Serial) -> Result<Bytes, Fault> {
        self.part::<Compressed>(ANSWER, serial)?.expand().map_err(|error| damaged(serial, error))
    }

    fn label(&self, serial: Serial) -> Result<Label, Fault> {
        self.part(LABEL, serial)
    }

    fn part<T: DeserializeOwned>(&self, kind: u8, serial: Serial) -> Result<T, Fault> {
        match self.get(&keys::numbered(kind, serial)) {
            Ok(Some(part)) => Ok(part),
            Ok(None) => Err(damaged(serial, "it is missing")),
            Err(Fault::Damaged(detail) | Fault::Disk(detail) | Fault::Medium(detail)) => {
                Err(damaged(serial, detail))
            }
            Err(other) => Err(other),
        }
    }

    /// The serial under this name, and the hash of that answer's expression.
    fn indexed(&self, kind: u8, name: &str) -> Result<Option<(Serial, fjall::Slice)>, Fault> {
        let serials = &self.head.serials;
        let range = keys::index(kind, name, serials.start)..keys::index(kind, name, serials.end);
        let Some(entry) = self.snapshot.range(&self.state, range).next() else { return Ok(None) };
        let (key, expression_hash) = entry.into_inner()?;
        Ok(Some((keys::number(&key)?, expression_hash)))
    }
}

impl Store {
    /// Writes a good copy of an answer over a damaged one.
    pub fn repair(&self, serial: Serial, packed: &Packed) -> Result<(), Fault> {
        let mut batch = self.database.batch();
        self.put_answer(&mut batch, serial, packed);
        self.commit(batch)?;
        self.sync()
    }

    pub(super) fn apply_save(
        &self,
        view: &View,
        head: &mut Head,
        batch: &mut OwnedWriteBatch,
        packed: &Packed,
    ) -> Result<Outcome, Fault> {
        if let Some(outcome) = view.earlier_save(packed)? {
            return Ok(outcome);
        }
        self.put_answer(batch, head.serials.end, packed);
        head.serials.end += 1;
        Ok(Outcome::Done)
    }

    pub(super) fn put_answer(&self, batch: &mut OwnedWriteBatch, serial: Serial, packed: &Packed) {
        batch.insert(&self.state, keys::numbered(LABEL, serial), encode(&packed.label));
        batch.insert(&self.state, keys::numbered(ANSWER, serial), encode(&packed.answer));
        batch.insert(&self.state, keys::numbered(EVIDENCE, serial), encode(&packed.evidence));
        for key in index_keys(&packed.label, serial) {
            batch.insert(&self.state, key, keys::hash(&packed.label.summary.expression));
        }
    }
}

pub(super) fn index_keys(label: &Label, serial: Serial) -> impl Iterator<Item = Vec<u8>> + use<> {
    let by_key = label.key.as_ref().map(|key| keys::index(BY_KEY, key, serial));
    let by_id = (!label.summary.is_lost()).then(|| keys::index(BY_ID, &label.summary.id, serial));
    by_key.into_iter().chain(by_id)
}

fn damaged(serial: Serial, detail: impl ToString) -> Fault {
    Fault::Answer { serial, detail: detail.to_string() }
}
