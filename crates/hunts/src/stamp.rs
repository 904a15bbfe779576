//! Dates the replies that a host hands in over HTTPS, at whichever querier.
//!
//! A reply names only the terms that it answers. So each call's asks begin with one whose terms are
//! just the time, and the host works out all its replies together.

use tallyproof_registry::Bytes;

use crate::messages::{Ask, Spell};
use crate::terms::{HuntId, Terms};

/// Older replies are asked for again.
const LASTS_S: i64 = 300;
/// Two queriers may read the agreed time differently.
const SKEW_S: i64 = 2;

/// When some asks were sent, in Unix seconds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Stamp(pub i64);

impl Stamp {
    pub fn ask(self) -> Ask {
        let terms = self.terms().pack(&Vec::new()).expect("these terms are short");
        Ask { terms, age_s: 0, wants_signature: false, spell: Spell::All }
    }

    /// From what a call's first reply says that it answers.
    pub fn read(answered: HuntId, now_s: i64) -> Option<Self> {
        (now_s - LASTS_S..=now_s + SKEW_S).rev().map(Self).find(|it| it.terms().id() == answered)
    }

    fn terms(self) -> Terms {
        Terms {
            nonce: Bytes([0; 16]),
            started_s: self.0,
            expression: "false".into(),
            select: None,
            since_s: None,
            lists: Vec::new(),
        }
    }
}
