//! A request with no ID has the same bytes as its own repeat. So one that was made a moment ago is refused,
//! if somebody else has changed its subject since: it would undo a change that its sender may not know of.

use serde::{Deserialize, Serialize};
use tallyproof_api::refusal::RefusalCode;
use tallyproof_ledger::{Change, Ledger};
use tallyproof_serving::refusal::Refusal;

use crate::catalog::SUBJECTS;

/// Longer than clients go on repeating a request. After that, it is taken to be meant anew.
pub const REPEATED_WITHIN_MS: u64 = 120_000;
const MAX_IN_A_ROW: usize = 32;

type Digest = [u8; 8];

/// What was asked, and by whom.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Asked {
    /// `None` for a request with an ID, whose repeats are known.
    sender: Option<Digest>,
    request: Digest,
}

#[derive(Serialize, Deserialize)]
struct Made {
    subject: Digest,
    asked: Asked,
    at_ms: u64,
}

impl Asked {
    pub fn new(token: Option<&str>, request: &str, body: Option<[u8; 32]>) -> Self {
        let request = [request.as_bytes(), &body.unwrap_or_default()].concat();
        Self { sender: token.map(|it| digest(it.as_bytes())), request: digest(&request) }
    }
}

/// The latest changes to the subjects that share a row, oldest first. It changes only with that row.
pub struct Recent {
    key: String,
    subject: Digest,
    made: Vec<Made>,
    now_ms: u64,
}

impl Recent {
    /// `row` is the key of the subject's own row.
    pub fn read(ledger: &Ledger, subject: &blake3::Hash, row: &str) -> Result<Self, Refusal> {
        let (key, now_ms) = (format!("{row}-recent"), ledger.agreed_time_ms());
        let row = ledger.get(SUBJECTS, &key)?;
        let mut made: Vec<Made> =
            row.and_then(|it| postcard::from_bytes(&it.value).ok()).unwrap_or_default();
        made.retain(|it| it.at_ms.abs_diff(now_ms) < REPEATED_WITHIN_MS);
        Ok(Self { key, subject: digest(subject.as_bytes()), made, now_ms })
    }

    pub fn check(&self, asked: Asked) -> Result<(), Refusal> {
        let mut latest = self.made.iter().rev().filter(|it| it.subject == self.subject);
        let is_anothers =
            |it: &Made| it.asked.sender != asked.sender && it.asked.request != asked.request;
        let may_undo = latest.next().is_some_and(is_anothers) && latest.any(|it| it.asked == asked);
        let reason = "this very request was made in the last two minutes, and somebody has changed \
                      the same thing since: to undo that, send it with an ID from /v1/change-id";
        if may_undo {
            Err(Refusal::conflict(reason).coded(RefusalCode::MayBeARepeat))
        } else {
            Ok(())
        }
    }

    /// A request with an ID matters only after one with none.
    pub fn note(mut self, change: Change, asked: Asked) -> Change {
        let Self { subject, now_ms: at_ms, .. } = self;
        let has_no_id = |it: &Made| it.subject == subject && it.asked.sender.is_some();
        self.made.retain(|it| it.subject != subject || (has_no_id(it) && it.asked != asked));
        self.made.push(Made { subject, asked, at_ms });
        let kept = &self.made[self.made.len().saturating_sub(MAX_IN_A_ROW)..];
        match kept.iter().any(has_no_id) {
            true => change.put(SUBJECTS, &self.key, postcard::to_stdvec(kept).expect("it encodes")),
            false => change,
        }
    }
}

fn digest(bytes: &[u8]) -> Digest {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer")
}
