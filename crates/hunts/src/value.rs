//! How a host's value travels.
//!
//! Most of one host's elements are on thousands of others. So a host sends three bytes of a hash of
//! each, and a digest of the whole. The querier puts in the texts that it has learned from other
//! hosts, asks for the rest, and takes the result only if its digest is right.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use sha2::{Digest, Sha256};
use siphasher::sip::SipHasher13;
use tallyproof_registry::Bytes;

use crate::terms::Terms;

/// Up to this size, the text costs less than the chance of a second round trip.
const ALWAYS_TEXT_BYTES: usize = 160;

/// Follows a list that may have more items, wherever it is sent or signed.
pub const AND_MORE: &str = "+";

/// An element's hash, under a key of its hunt. Two elements may have the same.
pub type Short = [u8; 3];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Sent {
    /// The hunt has no `select`.
    Nothing,
    /// With the cause.
    Missing(String),
    /// Canonical JSON.
    Text(String),
    Hashed {
        shape: Shape,
        elements: Vec<Short>,
        spelled: Vec<String>,
        check: Bytes<16>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shape {
    List,
    /// Any other value is its own one element.
    Single,
    /// The host knows only these items. Its JSON is followed by [`AND_MORE`].
    PartOfAList,
}

impl Sent {
    /// Hashes the elements of canonical JSON, and also spells out those that are `unknown`.
    pub(crate) fn hashed(terms: &Terms, json: String, unknown: &[Short]) -> Self {
        let split = (json.len() > ALWAYS_TEXT_BYTES).then(|| split(&json)).flatten();
        let is_shorter = |it: &(_, Vec<_>)| it.1.len() * size_of::<Short>() < json.len() / 2;
        let Some((shape, texts)) = split.filter(is_shorter) else { return Self::Text(json) };
        let elements = Vec::from_iter(texts.iter().map(|it| short(terms, it)));
        let mut unknown = BTreeSet::from_iter(unknown);
        let spelled = texts.iter().zip(&elements).filter(|it| unknown.remove(it.1));
        let spelled = spelled.map(|it| it.0.to_string()).collect();
        Self::Hashed { shape, elements, spelled, check: check(&json) }
    }
}

impl Shape {
    /// The reverse of [`split`].
    pub fn join<'a>(self, elements: impl Iterator<Item = &'a str>) -> String {
        let joined = Vec::from_iter(elements).join(",");
        match self {
            Self::List => ["[", &joined, "]"].concat(),
            Self::Single => joined,
            Self::PartOfAList => ["[", &joined, "]", AND_MORE].concat(),
        }
    }
}

/// The JSON of each element, in order. `None` for a list that is not JSON.
pub fn split(json: &str) -> Option<(Shape, Vec<&str>)> {
    if !json.starts_with('[') {
        return Some((Shape::Single, vec![json]));
    }
    let (shape, json) =
        json.strip_suffix(AND_MORE).map_or((Shape::List, json), |it| (Shape::PartOfAList, it));
    let elements: Vec<&RawValue> = serde_json::from_str(json).ok()?;
    Some((shape, elements.into_iter().map(RawValue::get).collect()))
}

pub fn short(terms: &Terms, element: &str) -> Short {
    let hash = SipHasher13::new_with_key(&terms.nonce.0).hash(element.as_bytes());
    Bytes::truncated(&hash.to_le_bytes()).0
}

pub fn check(json: &str) -> Bytes<16> {
    Bytes::truncated(&Sha256::digest(json))
}
