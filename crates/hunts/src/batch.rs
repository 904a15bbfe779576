//! Answers that are saved together. This is a stored format: its fields and variants keep their order.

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
    pub matches: Vec<Match>,
    pub not_matched: RoaringBitmap,
    /// By the cause.
    pub failed: BTreeMap<String, RoaringBitmap>,
    /// Hosts that stay pending, and have a new reason for that.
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
