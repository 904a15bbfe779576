//! What is in force.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tallyproof_registry::Bytes;

use crate::wire::Edition;

pub type ContentId = Bytes<16>;

pub fn id_of(bytes: &[u8]) -> ContentId {
    Bytes::truncated(&Sha256::digest(bytes))
}

/// What a host does with an item. It only keeps one whose purpose is of a later release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purpose(u8);

impl Purpose {
    /// It is read when a question names it.
    pub const REFERENCE: Self = Self(0);
    /// It is scanned for.
    pub const INDICATOR: Self = Self(1);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub id: ContentId,
    pub bytes: u32,
    pub purpose: Purpose,
}

impl Entry {
    pub fn of(bytes: &[u8], purpose: Purpose) -> Self {
        Self { id: id_of(bytes), bytes: bytes.len() as u32, purpose }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalogue {
    /// Grows with every change, but a restore can take it back.
    pub version: u64,
    /// Those of one purpose are oldest first.
    pub entries: Vec<Entry>,
}

impl Catalogue {
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a catalogue always encodes")
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }

    pub fn edition(&self) -> Edition {
        Edition { version: self.version, check: Bytes::truncated(&id_of(&self.to_bytes()).0) }
    }
}
