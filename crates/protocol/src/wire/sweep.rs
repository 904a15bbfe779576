use chacha20::{ChaCha20, KeyIvInit, cipher::StreamCipher};
use serde::{Deserialize, Serialize};
use tallyproof_registry::{Bytes, PublicKey, Secret, SecretKey};
use tallyproof_sketch::{Digest, Query, Serial, Verdicts};

/// The questions are padded to a multiple of this, and to at least twice this.
const PADDING_BYTES: usize = 32;

/// Holds the longest question, and leaves a datagram room for the largest order.
const MAX_QUESTIONS_BYTES: usize = 800;

const DOMAIN: &[u8] = b"tallyproof sweep v2";

/// The start of a signed sweep's digest, by which messages name it.
pub type SweepId = Bytes<8>;

/// One pass over the fleet, for all the questions that were waiting when it began.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sweep {
    /// Random, so that nobody can foresee the digest.
    pub nonce: Bytes<16>,
    pub serial: Serial,
    pub registry_version: u32,
    pub queries: u8,
    /// Encrypted for the agents. The signature covers it, so it needs no tag.
    pub questions: Vec<u8>,
}

/// A sweep and the bytes that carry it, which end in a signature that may not have been checked.
#[derive(Clone, Debug)]
pub struct SignedSweep {
    pub sweep: Sweep,
    pub bytes: Vec<u8>,
    pub digest: Digest,
}

impl Sweep {
    /// Whether one sweep can carry all of these.
    pub fn can_carry(expressions: &[&str]) -> bool {
        expressions.len() <= Verdicts::MAX_QUERIES
            && encode(expressions).len() <= MAX_QUESTIONS_BYTES
    }

    pub fn new(
        nonce: Bytes<16>,
        serial: Serial,
        registry_version: u32,
        expressions: &[&str],
        question_secret: &Secret,
    ) -> Self {
        let mut questions = encode(expressions);
        questions.resize(questions.len().next_multiple_of(PADDING_BYTES).max(2 * PADDING_BYTES), 0);
        apply_keystream(&mut questions, question_secret, &nonce);
        Self { nonce, serial, registry_version, queries: expressions.len() as u8, questions }
    }

    pub fn decrypt(&self, question_secret: &Secret) -> Option<Vec<String>> {
        let mut bytes = self.questions.clone();
        apply_keystream(&mut bytes, question_secret, &self.nonce);
        postcard::from_bytes(&bytes)
            .ok()
            .filter(|all: &Vec<_>| all.len() == usize::from(self.queries))
    }

    pub fn sign(self, fleet: &SecretKey) -> SignedSweep {
        let mut bytes = postcard::to_stdvec(&self).expect("a sweep always encodes");
        bytes.extend(fleet.sign(&[DOMAIN, &bytes].concat()).0);
        SignedSweep { sweep: self, digest: Bytes(blake3::hash(&bytes).into()), bytes }
    }
}

impl SignedSweep {
    /// `None` unless `bytes` are the sweep that has this ID.
    pub fn parse(id: SweepId, bytes: &[u8]) -> Option<Self> {
        let sweep: Sweep = postcard::from_bytes(bytes).ok()?;
        let signed =
            Self { sweep, digest: Bytes(blake3::hash(bytes).into()), bytes: bytes.to_vec() };
        (signed.id() == id && usize::from(signed.sweep.queries) <= Verdicts::MAX_QUERIES)
            .then_some(signed)
    }

    pub fn is_by(&self, fleet: &PublicKey) -> bool {
        (self.bytes.split_last_chunk()).is_some_and(|(text, &signature)| {
            fleet.verify(&[DOMAIN, text].concat(), &Bytes(signature))
        })
    }

    pub fn id(&self) -> SweepId {
        Bytes::truncated(&self.digest.0)
    }

    /// The query that its question at `index` is part of.
    pub fn query(&self, index: u8) -> Query {
        let id = Bytes::truncated(blake3::keyed_hash(&self.digest.0, &[index]).as_bytes());
        Query { id, serial: self.sweep.serial, registry_version: self.sweep.registry_version }
    }
}

fn encode(expressions: &[&str]) -> Vec<u8> {
    postcard::to_stdvec(expressions).expect("text always encodes")
}

/// Each sweep has a key of its own, so the cipher's nonce can be fixed.
fn apply_keystream(bytes: &mut [u8], secret: &Secret, nonce: &Bytes<16>) {
    let key: [u8; 32] = blake3::keyed_hash(&secret.0, &nonce.0).into();
    ChaCha20::new(&key.into(), &[0; 12].into()).apply_keystream(bytes);
}

#[cfg(test)]
mod tests {
    use tallyproof_question::MAX_EXPRESSION_BYTES;
    use tallyproof_registry::QuerierId;

    use super::*;

    const SECRET: Secret = Bytes([1; 32]);

    fn sweep(expressions: &[&str]) -> Sweep {
        let serial = Serial { querier: QuerierId(0), boot: Bytes([0; 4]), number: 0 };
        Sweep::new(Bytes([2; 16]), serial, 1, expressions, &SECRET)
    }

    #[test]
    fn the_longest_question_fits_and_comes_back_whole() {
        let longest = "x".repeat(MAX_EXPRESSION_BYTES);
        assert!(Sweep::can_carry(&[&longest]) && !Sweep::can_carry(&[&longest, &longest]));
        assert_eq!(sweep(&[&longest]).decrypt(&SECRET), Some(vec![longest]));
    }

    #[test]
    fn an_idle_sweep_is_as_long_as_a_short_question_and_neither_shows() {
        let question = sweep(&["patch == '7.2' && 'X' in signatures"]).questions;
        assert_eq!(sweep(&["false"]).questions.len(), question.len());
        assert!(!question.windows(5).any(|window| window == b"patch"));
    }
}
