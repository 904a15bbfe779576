//! Monitors' questions as content. A sweep then names a *page* and a line in place of each text, so it
//! has room for as many long questions as short ones.

use miniz_oxide::{deflate::compress_to_vec, inflate::decompress_to_vec_with_limit};
use serde::{Deserialize, Serialize};
use tallyproof_registry::Bytes;

/// Where hosts find a question's text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    /// The hash of the item.
    pub page: Bytes<16>,
    pub number: u16,
}

/// As an item, it is postcard in DEFLATE.
#[derive(Default)]
pub struct Page(pub Vec<String>);

impl Page {
    /// A host inflates a page for each sweep that names it.
    const MAX_BYTES: usize = 16 << 10;
    const LENGTH_BYTES: usize = 2;

    /// Puts the questions on as few pages as hold them, in this order.
    pub fn fill(questions: impl IntoIterator<Item = String>) -> Vec<Self> {
        let (mut pages, mut room) = (Vec::<Self>::new(), 0);
        for question in questions {
            let bytes = question.len() + Self::LENGTH_BYTES;
            if room < bytes {
                pages.push(Self::default());
                room = Self::MAX_BYTES - Self::LENGTH_BYTES;
            }
            room = room.saturating_sub(bytes);
            pages.last_mut().expect("one was added").0.push(question);
        }
        pages
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        compress_to_vec(&postcard::to_stdvec(&self.0).expect("texts always encode"), 9)
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let bytes = decompress_to_vec_with_limit(bytes, Self::MAX_BYTES).ok()?;
        postcard::from_bytes(&bytes).ok().map(Self)
    }
}
