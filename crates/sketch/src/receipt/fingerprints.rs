//! What stands for a host's value in its receipt, and how the value's text travels.

use sha2::{Digest as _, Sha256};
use tallyproof_registry::{AgentId, Bytes};

use super::{Purpose, QueryMask, ReceiptKey, Token, Verdicts};
use crate::{Digest, values::HostValue};

/// A hash of a value that is keyed by its query, so no value can be chosen beforehand to collide.
/// Among two million different values, two share one in about one query of nine million.
pub type Fingerprint = Bytes<8>;

/// A text is padded to a multiple of this, so that relays learn little from its length.
const PADDING_BYTES: usize = 32;
const LENGTH_BYTES: usize = size_of::<u16>();

/// One host's fingerprints, for the grouped queries of a sweep in their order. Where it does not
/// match, it has zeros. In a receipt, any verdicts beyond the first 64 follow them as further words.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fingerprints {
    all: [Fingerprint; Self::MAX_WORDS],
    len: u8,
}

impl Fingerprints {
    /// The most grouped queries in one sweep.
    pub const MAX: usize = 8;
    pub const MAX_WORDS: usize = Self::MAX + Verdicts::words(Verdicts::MAX_QUERIES);
}

impl std::ops::Deref for Fingerprints {
    type Target = [Fingerprint];

    fn deref(&self) -> &[Fingerprint] {
        &self.all[..self.len.into()]
    }
}

/// Takes no more than fit.
impl FromIterator<Fingerprint> for Fingerprints {
    fn from_iter<I: IntoIterator<Item = Fingerprint>>(given: I) -> Self {
        let mut taken = Self::default();
        for (slot, it) in taken.all.iter_mut().zip(given) {
            (*slot, taken.len) = (it, taken.len + 1);
        }
        taken
    }
}

impl HostValue {
    /// That of [`Self::too_old`] is zeros, which is how a receipt with no fingerprints is read.
    pub fn fingerprint(&self, query: &Digest) -> Fingerprint {
        if *self == Self::too_old() {
            return Fingerprint::default();
        }
        let hash = Sha256::new_with_prefix("tallyproof fingerprint v1").chain_update(query.0);
        Bytes::truncated(&hash.chain_update(self.to_bytes()).finalize())
    }
}

impl ReceiptKey {
    /// The most that [`Self::seal_text`] makes of a value.
    pub const MAX_TEXT_BYTES: usize =
        (LENGTH_BYTES + HostValue::MAX_BYTES).next_multiple_of(PADDING_BYTES);

    /// Shows an agent that a querier wants the text of its value in these queries.
    pub fn text_token(&self, sweep: &Digest, agent: AgentId, queries: QueryMask) -> Token {
        self.token_for(Purpose::TextToken, sweep, agent, queries)
    }

    /// It has no tag, since the querier checks a text against its fingerprint.
    pub fn seal_text(&self, query: &Digest, text: &[u8]) -> Vec<u8> {
        self.seal_padded(query, text, text.len())
    }

    /// What a host that does not match sends in place of a text of this length. It opens as
    /// [`HostValue::failed`].
    pub fn seal_decoy(&self, query: &Digest, length: usize) -> Vec<u8> {
        let text = HostValue::failed().to_bytes();
        self.seal_padded(query, &text, length.max(text.len()))
    }

    fn seal_padded(&self, query: &Digest, text: &[u8], length: usize) -> Vec<u8> {
        let mut padded = [&(text.len() as u16).to_be_bytes(), text].concat();
        padded.resize((LENGTH_BYTES + length).next_multiple_of(PADDING_BYTES), 0);
        self.apply_text_keystream(query, &padded)
    }

    /// A relay may have changed it, so look its fingerprint up before believing it.
    pub fn open_text(&self, query: &Digest, sealed: &[u8]) -> Option<HostValue> {
        let padded = self.apply_text_keystream(query, sealed);
        let (&length, text) = padded.split_first_chunk()?;
        let (text, padding) = text.split_at_checked(u16::from_be_bytes(length).into())?;
        // Or a change could spoil a match's text and not a decoy's, and so tell them apart.
        HostValue::from_bytes(text).filter(|_| padding.iter().all(|&it| it == 0))
    }

    fn apply_text_keystream(&self, query: &Digest, text: &[u8]) -> Vec<u8> {
        let mut keystream = vec![0; text.len()];
        let mut hasher = blake3::Hasher::new_derive_key("tallyproof text of a value v1");
        hasher.update(&self.0).update(&self.1.to_be_bytes()).update(&query.0);
        hasher.finalize_xof().fill(&mut keystream);
        keystream.iter().zip(text).map(|(key, byte)| key ^ byte).collect()
    }

    /// Encrypts them, or decrypts them.
    pub fn mask(&self, sweep: &Digest, agent: AgentId, all: &[Fingerprint]) -> Fingerprints {
        let mask = |(at, it): (u128, &Fingerprint)| {
            let keystream = self.hash(sweep, agent, Purpose::Fingerprint, at);
            Bytes((u64::from_be_bytes(it.0) ^ keystream).to_be_bytes())
        };
        (0..).zip(all).map(mask).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::Ciphertext;

    const AGENT: AgentId = AgentId(9);
    const ONE: Digest = Bytes([2; 32]);
    const OTHER: Digest = Bytes([3; 32]);

    fn key() -> ReceiptKey {
        ReceiptKey::new(&Bytes([1; 32]))
    }

    #[test]
    fn equal_fingerprints_look_different_in_every_place_run_and_sweep_and_the_tag_covers_each() {
        let (zeros, mut seen) = ([Fingerprint::default(); Fingerprints::MAX], HashSet::new());
        for (key, sweep) in [(key(), ONE), (key(), OTHER), (key().of_run(1), ONE)] {
            let receipt = key.seal_with(&sweep, AGENT, 8, Verdicts::default(), &zeros);
            let sent = receipt.ciphertext.fingerprints;
            assert!(sent.iter().all(|&it| seen.insert(it)));
            assert_eq!(*key.mask(&sweep, AGENT, &sent), zeros);
            for at in 0..sent.len() {
                let mut changed = sent;
                changed.all[at].0[7] ^= 1;
                for fingerprints in [changed, sent[..at].iter().copied().collect()] {
                    let text = Ciphertext { fingerprints, ..receipt.ciphertext };
                    assert_ne!(key.tag(&sweep, AGENT, text), receipt.tag);
                }
            }
        }
    }

    #[test]
    fn a_text_opens_only_for_its_run_and_query_and_no_token_for_a_witness_fetches_it() {
        for value in [HostValue::string("secret"), HostValue::string(&"x".repeat(2000))] {
            let sealed = key().seal_text(&ONE, &value.to_bytes());
            assert!([PADDING_BYTES, ReceiptKey::MAX_TEXT_BYTES].contains(&sealed.len()));
            assert_ne!(value.fingerprint(&ONE), value.fingerprint(&OTHER));
            assert_eq!(key().of_run(1).open_text(&ONE, &sealed), None);
            assert_eq!(key().open_text(&OTHER, &sealed), None);
            assert_eq!(key().open_text(&ONE, &sealed), Some(value));
        }
        assert_ne!(key().text_token(&ONE, AGENT, 1.into()), key().token(&ONE, AGENT, 1.into()));
    }
}
