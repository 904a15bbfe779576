//! Questions that do not fit the datagram of their sweep.
//!
//! They travel as pages of a fountain code, RaptorQ (RFC 6330). Any pages that are as long as the text
//! together nearly always give it back. So a sender need not know which ones were lost, and the pages of
//! different senders add up. The signed sweep has the text's digest.

mod brief;

use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use raptorq::{
    EncodingPacket, ObjectTransmissionInformation, PayloadId, SourceBlockDecoder,
    SourceBlockEncoder,
};
use serde::{Deserialize, Serialize};
use tallyproof_registry::Bytes;
use tallyproof_sketch::Digest;

pub use self::brief::{BriefImprint, Hashes, Text};
use super::{Form, SweepId};

/// Leaves a datagram room for the other fields.
const MAX_PAGE_BYTES: usize = 1160;

/// More than a segment's collectors broadcast at a time.
const CHECKED: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// The [label](super::Text::label) of one of a sweep's texts.
    pub sweep: SweepId,
    /// Counts the code's repair symbols. The text itself is never sent.
    pub number: u16,
    pub bytes: bytes::Bytes,
}

/// What a signed sweep says of its pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Imprint {
    pub(super) queries: u8,
    bytes: u32,
    digest: Digest,
}

/// The encrypted text of a paged sweep, from which any page can be made.
#[derive(Debug)]
pub struct Pages {
    imprint: Imprint,
    text: Vec<u8>,
    /// Most hosts only read.
    encoder: OnceLock<SourceBlockEncoder>,
    /// The latest pages that were found to be its own, by their numbers modulo [`CHECKED`].
    checked: Mutex<Vec<Option<Page>>>,
}

impl PartialEq for Pages {
    fn eq(&self, other: &Self) -> bool {
        self.imprint == other.imprint
    }
}

impl Eq for Pages {}

/// Why some pages do not give the text.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unbound {
    TooFew,
    Forged,
}

impl Page {
    /// The most that any text needs.
    pub const MOST_NEEDED: usize = Imprint::MAX_BYTES.div_ceil(MAX_PAGE_BYTES);

    /// How many to send, so that this many come through a link that loses a fifth about as surely as one
    /// datagram does in so many copies. For one copy, it is so few that hardly any is wasted.
    pub fn to_send(needed: usize, copies: u8) -> usize {
        let (needed, spare) = (needed as f64, f64::from(copies.saturating_sub(1)));
        let lost = if copies > 1 { needed / 4.0 } else { needed / 6.0 };
        (needed + lost + 0.67 * spare * needed.sqrt() - 0.25).ceil() as usize
    }
}

impl Imprint {
    const MAX_BYTES: usize = Form::Paged.max_text_bytes() + MAX_PAGE_BYTES;

    pub(super) fn is_sound(self) -> bool {
        (1..=Self::MAX_BYTES).contains(&(self.bytes as usize))
    }

    pub(super) fn bytes(self) -> usize {
        self.bytes as usize
    }

    /// The fewest pages that give the text.
    pub fn needed(self) -> usize {
        (self.bytes as usize).div_ceil(MAX_PAGE_BYTES)
    }

    pub fn page_bytes(self) -> usize {
        (self.bytes as usize).div_ceil(self.needed())
    }

    /// `None` unless this is the text.
    pub(super) fn check(self, text: Vec<u8>) -> Option<Arc<Pages>> {
        Some(Pages::new(self.queries, text)).filter(|it| it.imprint == self)
    }

    /// The pages must have different numbers.
    pub fn bind(self, pages: &[&Page]) -> Result<Arc<Pages>, Unbound> {
        if pages.iter().any(|it| it.bytes.len() != self.page_bytes()) {
            return Err(Unbound::Forged);
        }
        let packets = pages.iter().map(|it| {
            let id = PayloadId::new(0, self.needed() as u32 + u32::from(it.number));
            EncodingPacket::new(id, it.bytes.to_vec())
        });
        match SourceBlockDecoder::new(0, &self.code(), self.bytes.into()).decode(packets) {
            Some(mut text) => {
                text.truncate(self.bytes as usize);
                self.check(text).ok_or(Unbound::Forged)
            }
            // With two to spare, pages whose numbers were not picked for it fail once in a million.
            None if pages.len() >= self.needed() + 2 => Err(Unbound::Forged),
            None => Err(Unbound::TooFew),
        }
    }

    fn code(self) -> ObjectTransmissionInformation {
        ObjectTransmissionInformation::new(self.bytes.into(), self.page_bytes() as u16, 1, 1, 1)
    }
}

impl Pages {
    pub(super) fn new(queries: u8, text: Vec<u8>) -> Arc<Self> {
        let digest = Bytes(blake3::hash(&text).into());
        let imprint = Imprint { queries, bytes: text.len() as u32, digest };
        Arc::new(Self { imprint, text, encoder: OnceLock::new(), checked: Mutex::default() })
    }

    pub fn imprint(&self) -> Imprint {
        self.imprint
    }

    pub(super) fn text(&self) -> &[u8] {
        &self.text
    }

    /// Whether all of these are its own. The agents of one process ask about the same ones in turn.
    pub fn has(&self, pages: &[&Page]) -> bool {
        let mut checked = self.checked.lock().unwrap_or_else(PoisonError::into_inner);
        checked.resize(CHECKED, None);
        pages.iter().all(|&page| {
            let known = &mut checked[usize::from(page.number) % CHECKED];
            let is_own =
                known.as_ref() == Some(page) || self.page(page.sweep, page.number) == *page;
            *known = is_own.then(|| page.clone());
            is_own
        })
    }

    pub fn page(&self, sweep: SweepId, number: u16) -> Page {
        let encoder = self.encoder.get_or_init(|| {
            let mut padded = self.text.clone();
            padded.resize(self.imprint.needed() * self.imprint.page_bytes(), 0);
            SourceBlockEncoder::new(0, &self.imprint.code(), &padded)
        });
        let packet = encoder.repair_packets(number.into(), 1).pop().expect("one was asked for");
        Page { sweep, number, bytes: packet.split().1.into() }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rand::{RngExt, SeedableRng, rngs::SmallRng};
    use tallyproof_registry::RelayId;

    use super::*;
    use crate::wire::{Kind, LinkKey, ToAgent};

    const ID: SweepId = Bytes([1; 8]);

    fn text(bytes: usize) -> Arc<Pages> {
        Pages::new(9, SmallRng::seed_from_u64(1).random_iter().take(bytes).collect())
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn any_pages_give_the_text_back_if_a_few_are_to_spare_and_a_changed_one_is_noticed(
            bytes in 1..=Imprint::MAX_BYTES, first: u16, step in 1..999_u16,
        ) {
            let sent = text(bytes);
            let (imprint, number) = (sent.imprint(), |n: u16| first.wrapping_add(n * step));
            let needed = imprint.needed();
            let mut pages = Vec::from_iter((0..needed as u16 + 3).map(|n| sent.page(ID, number(n))));
            let bind = |pages: &[Page]| imprint.bind(&Vec::from_iter(pages)).map(|it| it.text.clone());
            prop_assert_eq!(bind(&pages[..needed - 1]), Err(Unbound::TooFew));
            prop_assert_eq!(bind(&pages), Ok(sent.text.clone()));
            pages[0].bytes = pages[0].bytes.iter().map(|it| !it).collect();
            prop_assert!(bind(&pages[..needed]).is_err());
            pages[0].bytes.truncate(imprint.page_bytes() - 1);
            prop_assert_eq!(bind(&pages), Err(Unbound::Forged));
        }
    }

    #[test]
    fn the_longest_page_fits_a_datagram() {
        let page = text(MAX_PAGE_BYTES).page(ID, u16::MAX);
        let (mut datagram, message) =
            (Vec::new(), ToAgent::Page { relay: RelayId(u32::MAX), page });
        LinkKey::direct(&Bytes([0; 32])).write(&mut datagram, Kind::ToAgent, 0, &message, &[]);
        assert!(datagram.len() <= crate::MAX_DATAGRAM_BYTES);
    }

    #[test]
    fn enough_pages_come_through_a_lossy_link_about_as_often_as_one_of_three_copies_does() {
        let mut rng = SmallRng::seed_from_u64(1);
        for needed in 1..=Page::MOST_NEEDED {
            let mut come =
                || (0..Page::to_send(needed, 3)).filter(|_| rng.random_bool(0.8)).count();
            assert!((0..2000).filter(|_| come() < needed).count() < 50, "{needed}");
        }
    }
}
