//! Answers that are saved together, each of which replaces any earlier one of its host.
//!
//! This is a stored format: its fields and variants keep their order.

use std::collections::BTreeMap;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, Signature};

use crate::messages::Wait;
use crate::value::Shape;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    /// In Unix seconds.
    pub at_s: i64,
    /// The elements that no earlier batch has, as canonical JSON. They take the next numbers.
    pub texts: Vec<Box<str>>,
    /// No host is among these twice in one hunt.
    pub matches: Vec<Match>,
    pub not_matched: RoaringBitmap,
    /// Those of `not_matched` that have only just started, and are to be asked again.
    pub unsettled: RoaringBitmap,
    /// Hosts whose earlier match stands again, since their no has been taken back.
    pub matched_again: RoaringBitmap,
    /// By the cause.
    pub failed: BTreeMap<String, RoaringBitmap>,
    /// Hosts that are pending for a new reason.
    pub waiting: Vec<(AgentId, Wait)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Match {
    pub agent: AgentId,
    pub value: Kept,
    /// It has been checked.
    pub signature: Option<Box<Signature>>,
}

/// A match's value. When saved, each element is the number of its text.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Kept<E = u32> {
    /// The hunt has no `select`.
    Nothing,
    /// With the cause.
    Missing(String),
    Elements(Shape, Vec<E>),
}

impl<E> Kept<E> {
    pub fn elements(&self) -> &[E] {
        if let Self::Elements(_, elements) = self { elements } else { &[] }
    }
}
