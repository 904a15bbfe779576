use chacha20::{ChaCha20, KeyIvInit, cipher::StreamCipher};
use serde::{Deserialize, Serialize};
use tallyproof_registry::{Bytes, PublicKey, Secret, SecretKey};
use tallyproof_sketch::{Digest, Query, Serial, Verdicts, Wording};

/// The questions are padded to a multiple of this, and to at least twice this.
const PADDING_BYTES: usize = 32;

/// Holds the longest question, and leaves a datagram room for the largest order.
const MAX_QUESTIONS_BYTES: usize = 800;

const DOMAIN: &[u8] = b"tallyproof sweep v3";

/// The start of a signed sweep's digest, by which messages name it.
pub type SweepId = Bytes<8>;

/// The questions that are being put to the fleet at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sweep {
    pub serial: Serial,
    pub registry_version: u32,
    /// Random, so that nobody can foresee the queries' IDs.
    pub nonce: Bytes<16>,
    pub queries: u8,
    /// The questions, encrypted for the agents. The signature covers them.
    pub questions: Vec<u8>,
}

/// Which indicator list is in force. The hint is encrypted with a sweep's questions, so relays
/// cannot see it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndicatorHint {
    pub version: u32,
    /// An agent that is behind fetches the list at a random moment within this long.
    pub spread_s: u16,
}

/// A sweep and the bytes that carry it, which end in a signature that may not have been checked.
#[derive(Clone, Debug)]
pub struct SignedSweep {
    pub sweep: Sweep,
    pub bytes: Vec<u8>,
    pub digest: Digest,
}

/// One question of a sweep, decrypted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QuestionText {
    expression: String,
    group_by: Option<String>,
}

impl QuestionText {
    pub fn wording(&self) -> Wording<'_> {
        Wording { expression: &self.expression, group_by: self.group_by.as_deref() }
    }
}

impl Sweep {
    /// Whether one sweep can carry all of these.
    pub fn can_carry(questions: &[Wording<'_>]) -> bool {
        let longest = IndicatorHint { version: u32::MAX, spread_s: u16::MAX };
        questions.len() <= Verdicts::MAX_QUERIES
            && encode(questions, longest).len() <= MAX_QUESTIONS_BYTES
    }

    pub fn new<'a>(
        serial: Serial,
        registry_version: u32,
        nonce: Bytes<16>,
        (questions, hint): (&[impl Into<Wording<'a>> + Copy], IndicatorHint),
        question_secret: &Secret,
    ) -> Self {
        let queries = questions.len() as u8;
        let questions = encode(&Vec::from_iter(questions.iter().map(|&it| it.into())), hint);
        let mut sweep = Self { serial, registry_version, nonce, queries, questions };
        sweep.questions = sweep.apply_keystream(question_secret);
        sweep
    }

    pub fn queries(&self) -> usize {
        self.queries.into()
    }

    pub fn decrypt(&self, question_secret: &Secret) -> Option<(Vec<QuestionText>, IndicatorHint)> {
        decode(&self.apply_keystream(question_secret))
            .filter(|(all, _)| all.len() == self.queries())
    }

    /// Each sweep has a key of its own, so the cipher's nonce can be fixed.
    fn apply_keystream(&self, secret: &Secret) -> Vec<u8> {
        let unique =
            postcard::to_stdvec(&(self.serial, self.nonce)).expect("numbers always encode");
        let (key, mut bytes): ([u8; 32], _) =
            (blake3::keyed_hash(&secret.0, &unique).into(), self.questions.clone());
        ChaCha20::new(&key.into(), &[0; 12].into()).apply_keystream(&mut bytes);
        bytes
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
        (signed.id() == id && signed.sweep.queries() <= Verdicts::MAX_QUERIES).then_some(signed)
    }

    pub fn is_by(&self, fleet: &PublicKey) -> bool {
        (self.bytes.split_last_chunk()).is_some_and(|(text, &signature)| {
            fleet.verify(&[DOMAIN, text].concat(), &Bytes(signature))
        })
    }

    pub fn id(&self) -> SweepId {
        Bytes::truncated(&self.digest.0)
    }

    /// The query for the sweep's question at `index`.
    pub fn query(&self, index: u8) -> Option<Query> {
        let Sweep { serial, registry_version, nonce, queries, .. } = self.sweep;
        let id = Bytes::truncated(blake3::hash(&[&nonce.0[..], &[index]].concat()).as_bytes());
        (index < queries).then_some(Query { id, serial, registry_version })
    }
}

/// The expressions, then each `group_by` with its question's position, then the indicator hint.
fn encode(questions: &[Wording<'_>], hint: IndicatorHint) -> Vec<u8> {
    let expressions: Vec<_> = questions.iter().map(|it| it.expression).collect();
    let groupings: Vec<_> =
        (0_usize..).zip(questions).filter_map(|(at, it)| Some((at, it.group_by?))).collect();
    let mut bytes =
        postcard::to_stdvec(&(expressions, groupings, hint)).expect("text always encodes");
    bytes.resize(bytes.len().next_multiple_of(PADDING_BYTES).max(2 * PADDING_BYTES), 0);
    bytes
}

fn decode(bytes: &[u8]) -> Option<(Vec<QuestionText>, IndicatorHint)> {
    let (expressions, rest) = postcard::take_from_bytes::<Vec<String>>(bytes).ok()?;
    let text = |expression| QuestionText { expression, group_by: None };
    let mut questions: Vec<_> = expressions.into_iter().map(text).collect();
    let (groupings, rest): (Vec<(usize, String)>, _) = postcard::take_from_bytes(rest).ok()?;
    for (at, group_by) in groupings {
        questions.get_mut(at)?.group_by = Some(group_by);
    }
    Some((questions, postcard::from_bytes(rest).ok()?))
}

#[cfg(test)]
mod tests {
    use tallyproof_question::MAX_EXPRESSION_BYTES;
    use tallyproof_registry::QuerierId;

    use super::*;

    const SECRET: Secret = Bytes([1; 32]);
    const HINT: IndicatorHint = IndicatorHint { version: u32::MAX, spread_s: u16::MAX };

    fn sweep<'a>(expressions: &[impl Into<Wording<'a>> + Copy]) -> Sweep {
        let serial = Serial { querier: QuerierId(0), boot: Bytes([0; 4]), number: 0 };
        Sweep::new(serial, 1, Bytes([2; 16]), (expressions, HINT), &SECRET)
    }

    #[test]
    fn the_longest_question_fits_and_comes_back_whole() {
        let longest = "x".repeat(MAX_EXPRESSION_BYTES);
        let (expression, group_by) = longest.split_at(300);
        for wording in [Wording::from(&*longest), Wording { expression, group_by: Some(group_by) }]
        {
            assert!(Sweep::can_carry(&[wording]) && !Sweep::can_carry(&[wording; 2]));
            let (texts, hint) = sweep(&[wording]).decrypt(&SECRET).unwrap();
            assert_eq!((texts[0].wording(), hint), (wording, HINT));
        }
    }

    #[test]
    fn an_idle_sweep_is_as_long_as_a_short_question_and_neither_shows() {
        let question = sweep(&["patch == '7.2' && 'X' in signatures"]).questions;
        assert_eq!(sweep(&["false"]).questions.len(), question.len());
        assert!(!question.windows(5).any(|window| window == b"patch"));
    }
}
