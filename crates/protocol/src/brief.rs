//! The encrypted part of a query. The wave's signature covers it, so it needs no tag of its own.

use chacha20::{ChaCha20, KeyIvInit, cipher::StreamCipher};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;
use tallyproof_registry::{Bytes, Secret, StoreId};
use tallyproof_sketch::{QueryId, Summons};

/// The stores are dealt into this many groups, one for each bit of [`Brief::store_groups`].
pub const STORE_GROUPS: usize = 64;

/// Expressions are padded to a multiple of this, and to at least twice this.
const PADDING_BYTES: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Brief {
    /// The size of the fleet, which sets the chance of being called.
    #[serde(with = "postcard::fixint::be")]
    pub registered: u32,
    /// One agent in each store of these groups must testify, to show that the store is in reach.
    #[serde(with = "postcard::fixint::be")]
    pub store_groups: u64,
    /// These agents must testify.
    pub summons: Summons,
    pub expression: String,
}

impl Brief {
    pub fn encrypt(&self, secret: &Secret, query: &QueryId) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(self).expect("a brief always encodes");
        // The last two are for the length of the expression, which needs one when it is short.
        let fixed = 4 + 8 + size_of_val(&self.summons) + 2;
        let padded = self.expression.len().next_multiple_of(PADDING_BYTES).max(2 * PADDING_BYTES);
        bytes.resize(fixed + padded, 0);
        apply_keystream(&mut bytes, secret, query);
        bytes
    }

    pub fn decrypt(bytes: &[u8], secret: &Secret, query: &QueryId) -> Option<Self> {
        let mut bytes = bytes.to_vec();
        apply_keystream(&mut bytes, secret, query);
        postcard::from_bytes(&bytes).ok()
    }
}

/// `nonce` must never be used twice with one `secret`.
pub(crate) fn apply_keystream(bytes: &mut [u8], secret: &Secret, nonce: &Bytes<16>) {
    let key: [u8; 32] = blake3::keyed_hash(&secret.0, &nonce.0).into();
    ChaCha20::new(&key.into(), &[0; 12].into()).apply_keystream(bytes);
}

/// Decides, out of the relays' sight, which group a store is in and which agent speaks for it.
#[derive(Clone, Copy)]
pub struct StoreLots([u8; 16]);

impl StoreLots {
    pub fn new(question_secret: &Secret) -> Self {
        Self(Bytes::truncated(blake3::keyed_hash(&question_secret.0, b"stores").as_bytes()).0)
    }

    /// The store's bit in [`Brief::store_groups`].
    pub fn group(&self, store: StoreId) -> u64 {
        1 << (self.hash(&store.0.to_be_bytes()) % STORE_GROUPS as u64)
    }

    /// Scaled rather than reduced, so that agents whose `seats` are a little out of date still
    /// choose one of their number, or nearly always.
    pub fn seat(&self, query: &QueryId, store: StoreId, seats: u32) -> u32 {
        let lot = self.hash(&[query.0.as_slice(), &store.0.to_be_bytes()].concat());
        (((lot >> 32) * u64::from(seats)) >> 32) as u32
    }

    fn hash(&self, bytes: &[u8]) -> u64 {
        SipHasher24::new_with_key(&self.0).hash(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECRET: Secret = Bytes([1; 32]);
    const QUERY: QueryId = Bytes([2; 16]);

    fn brief(expression: &str) -> Brief {
        let summons = tallyproof_sketch::Seating::default().summons();
        Brief { registered: 400_000, store_groups: 0, summons, expression: expression.into() }
    }

    #[test]
    fn a_brief_of_any_length_comes_back_whole() {
        for length in [0, 1, 64, 127, 128, 768] {
            let brief = brief(&"x".repeat(length));
            let encrypted = brief.encrypt(&SECRET, &QUERY);
            assert_eq!(Brief::decrypt(&encrypted, &SECRET, &QUERY), Some(brief));
        }
    }

    #[test]
    fn a_store_check_is_as_long_as_a_short_question_and_neither_shows() {
        let check = Brief { store_groups: u64::MAX, ..brief("false") }.encrypt(&SECRET, &QUERY);
        let question = brief("patch == '7.2' && 'X' in signatures").encrypt(&SECRET, &QUERY);
        assert_eq!(check.len(), question.len());
        assert!(!question.windows(5).any(|window| window == b"patch"));
    }
}
