//! A paged sweep's *brief*: its questions, with fingerprints of 8 bytes in place of their hashes.
//!
//! Hosts give their receipts from the brief, so thin links carry a quarter of the text. A witness signs
//! the whole of its question, and is sent that question's hashes with its request.
//!
//! The text that relays get is the whole one, then the brief, then where each query's hashes are in the
//! whole one. A node of 0.3.0 takes all that for the whole text, and ignores its end.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyproof_sketch::QueryMask;

use super::{Imprint, Pages};
use crate::wire::{SweepId, questions::Places};

/// The most bytes of hashes that leave a datagram room for a request.
const MAX_HASH_BYTES: usize = 1050;

/// One of a paged sweep's two texts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Text {
    Whole,
    Brief,
}

/// What a signed sweep says of its brief.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BriefImprint {
    pub(in crate::wire) imprint: Imprint,
    /// Where it starts in the text that relays get.
    at: u16,
}

/// One query's hashes, as they are in the encrypted whole text. Its fingerprints vouch for them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hashes {
    pub query: u8,
    pub(in crate::wire) at: u16,
    pub bytes: Vec<u8>,
}

impl Text {
    /// Set in the number of pages that a host lacks, if they are the brief's. A relay of 0.3.0 then
    /// sends all of the whole text.
    const LACKS_BRIEF: u8 = 0x80;

    /// What its pages have for the sweep's ID.
    pub fn label(self, mut sweep: SweepId) -> SweepId {
        sweep.0[7] ^= self as u8;
        sweep
    }

    /// Whether pages with this label are of that sweep.
    pub fn is_of(label: SweepId, sweep: SweepId) -> bool {
        label == sweep || label == Self::Brief.label(sweep)
    }

    /// Whether it is a brief that costs less to send again than to ask for. That of a volley has two pages.
    pub fn is_short(self, imprint: Imprint) -> bool {
        self == Self::Brief && imprint.needed() <= 3
    }

    /// How a host says that it lacks so many of its pages.
    pub fn lacking(self, pages: usize) -> u8 {
        pages as u8 | if self == Self::Brief { Self::LACKS_BRIEF } else { 0 }
    }

    pub fn lacked(said: u8) -> (Self, usize) {
        let text = if said & Self::LACKS_BRIEF == 0 { Self::Whole } else { Self::Brief };
        (text, (said & !Self::LACKS_BRIEF).into())
    }
}

impl BriefImprint {
    /// Also gives the text for relays. `None` if that would be too long for them.
    pub(in crate::wire) fn bind(
        queries: u8,
        (whole, brief): (Vec<u8>, Vec<u8>),
        places: &Places,
    ) -> Option<(Self, Arc<Pages>)> {
        let at = whole.len().try_into().ok()?;
        let all = postcard::to_extend(places, [&whole[..], &brief].concat()).ok()?;
        let all = Some(Pages::new(queries, all)).filter(|it| it.imprint().is_sound())?;
        Some((Self { imprint: Pages::new(queries, brief).imprint(), at }, all))
    }

    pub(in crate::wire) fn pages_in(self, all: &Pages) -> Option<Arc<Pages>> {
        self.imprint.check(all.text().get(self.at.into()..self.end())?.into())
    }

    /// Those of these queries, in lots that each fit a request.
    pub(in crate::wire) fn hashes_in(self, all: &Pages, queries: QueryMask) -> Vec<Vec<Hashes>> {
        let places = all.text().get(self.end()..).and_then(|it| postcard::from_bytes(it).ok());
        let places: Places = places.unwrap_or_default();
        let (mut lots, mut room) = (Vec::<Vec<_>>::new(), 0);
        for (query, place) in places.into_iter().filter(|it| queries.contains(it.0)) {
            let Some(bytes) = all.text().get(place.start.into()..place.end.into()) else {
                continue;
            };
            let hashes = Hashes { query, at: place.start, bytes: bytes.into() };
            if hashes.size() > room {
                lots.push(Vec::new());
                room = MAX_HASH_BYTES;
            }
            room = room.saturating_sub(hashes.size());
            lots.last_mut().expect("the first had no room").push(hashes);
        }
        lots
    }

    fn end(self) -> usize {
        usize::from(self.at) + self.imprint.bytes()
    }
}

impl Hashes {
    /// No fewer than it takes in a datagram.
    pub fn size(&self) -> usize {
        self.bytes.len() + 6
    }
}
