//! Answers that are saved together, each of which replaces any earlier one of its host.
//!
//! This is a stored format, at version 2: its fields and variants keep their order, and new fields go last.

use std::collections::BTreeMap;

use roaring::RoaringBitmap;
use serde::{Deserialize, Deserializer, Serialize};
use tallyproof_registry::{AgentId, Signature};
use tallyproof_sketch::ListVersion;

use crate::messages::Wait;
use crate::terms::{Tags, Terms};
use crate::value::Shape;

/// Major, minor and patch.
pub type Release = [u32; 3];

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    /// In Unix seconds.
    pub at_s: i64,
    /// The elements that no earlier batch has, as canonical JSON. They take the next numbers.
    pub texts: Vec<Box<str>>,
    /// A host is among these again only if it has been cleared since, and was then asked anew.
    pub matches: Vec<Match>,
    pub not_matched: RoaringBitmap,
    /// Those of `not_matched` that have only just started, and are to be asked again.
    pub unsettled: RoaringBitmap,
    /// Hosts whose earlier match stands again, since their no has been taken back.
    pub matched_again: RoaringBitmap,
    /// By the cause.
    pub failed: BTreeMap<String, RoaringBitmap>,
    /// Hosts that are pending for a new reason. See also `too_old`.
    pub waiting: Vec<(AgentId, Wait)>,
    /// Version 1, of release 0.3.0, ends before this.
    #[serde(deserialize_with = "unless_ended")]
    pub followed: Followed,
    /// The oldest agent whose no its querier believed. `None` if that was of release 0.3.0, which
    /// believed any, and asked the hunt's first terms however they had been revised.
    #[serde(deserialize_with = "unless_ended")]
    pub oldest_believed: Option<Release>,
    /// Those of `waiting` whose reason is [`Wait::Upgrade`]. They are there with [`Wait::Facts`], since a
    /// querier of version 1 that met a new variant would stop running every hunt.
    #[serde(deserialize_with = "unless_ended")]
    pub too_old: RoaringBitmap,
    /// Each host, with a machine that had its key, and whose own labels are outside the hunt's scope.
    #[serde(deserialize_with = "unless_ended")]
    pub ruled_out: Vec<(AgentId, AgentId)>,
}

/// What a hunt saves as it follows its matches and the fleet.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Followed {
    /// Those of `matched_again` that have said a no, which has yet to last.
    pub saying_no: RoaringBitmap,
    /// Hosts that have come into the hunt's scope.
    pub joined: RoaringBitmap,
    /// What each of these hosts has become, by being moved, renamed or reimaged.
    pub successors: Vec<(AgentId, AgentId)>,
    /// Hosts are asked this from now on, so no earlier no stands.
    pub revised: Option<Revised>,
}

/// All that can change in what a hunt asks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Revised {
    pub expression: String,
    pub lists: Vec<ListVersion>,
    pub tags: Tags,
}

impl Revised {
    pub fn of(&self, first: &Terms) -> Terms {
        Terms { expression: self.expression.clone(), lists: self.lists.clone(), ..first.clone() }
    }
}

fn unless_ended<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    from: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(from).unwrap_or_default())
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
