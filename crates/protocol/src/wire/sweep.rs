use chacha20::{ChaCha20, KeyIvInit, cipher::StreamCipher};
use serde::{Deserialize, Serialize};
use tallyproof_registry::{Bytes, PublicKey, Secret, SecretKey};
use tallyproof_sketch::{Digest, Query, Serial, Verdicts, Wording};

/// The questions are padded to a multiple of this, and to at least twice this.
const PADDING_BYTES: usize = 32;

/// Holds the longest question, and leaves a datagram room for the largest order.
const MAX_QUESTIONS_BYTES: usize = 800;

const BATCH_HEADER_BYTES: usize = 22;

const DOMAIN: &[u8] = b"tallyproof sweep v2";

/// The start of a signed sweep's digest, by which messages name it.
pub type SweepId = Bytes<8>;

/// The questions that are being put to the fleet at one moment.
///
/// A batch of questions that arrives during a pass over the fleet joins it at once. The querier then
/// signs a new sweep, for the hosts that are still to come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sweep {
    pub serial: Serial,
    pub registry_version: u32,
    pub batches: Vec<BatchHeader>,
    /// The questions of all the batches, encrypted for the agents. The signature covers them.
    pub questions: Vec<u8>,
}

/// Identifies a batch's queries, which keep their IDs in every sweep that carries the batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchHeader {
    /// Random, so that nobody can foresee the queries' IDs.
    pub nonce: Bytes<16>,
    /// The serial number of the first sweep that carried the batch.
    pub number: u32,
    pub queries: u8,
}

/// Which indicator list is in force. The hint is encrypted with a sweep's questions, where older
/// agents expect padding, so relays cannot see it and older agents ignore it.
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
    /// Whether one sweep can carry all of these, in this many batches.
    pub fn can_carry(questions: &[Wording<'_>], batches: usize) -> bool {
        let headers = BATCH_HEADER_BYTES * batches.saturating_sub(1);
        let longest = IndicatorHint { version: u32::MAX, spread_s: u16::MAX };
        questions.len() <= Verdicts::MAX_QUERIES
            && encode(questions, longest).len() + headers <= MAX_QUESTIONS_BYTES
    }

    pub fn new<'a>(
        serial: Serial,
        registry_version: u32,
        batches: Vec<BatchHeader>,
        (questions, hint): (&[impl Into<Wording<'a>> + Copy], IndicatorHint),
        question_secret: &Secret,
    ) -> Self {
        let questions = encode(&Vec::from_iter(questions.iter().map(|&it| it.into())), hint);
        let mut sweep = Self { serial, registry_version, batches, questions };
        sweep.questions = sweep.apply_keystream(question_secret);
        sweep
    }

    pub fn queries(&self) -> usize {
        self.batches.iter().map(|batch| usize::from(batch.queries)).sum()
    }

    pub fn decrypt(&self, question_secret: &Secret) -> Option<(Vec<QuestionText>, IndicatorHint)> {
        decode(&self.apply_keystream(question_secret))
            .filter(|(all, _)| all.len() == self.queries())
    }

    /// Each sweep has a key of its own, so the cipher's nonce can be fixed.
    fn apply_keystream(&self, secret: &Secret) -> Vec<u8> {
        let unique =
            postcard::to_stdvec(&(self.serial, &self.batches)).expect("numbers always encode");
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
        let Sweep { serial, registry_version, batches, .. } = &self.sweep;
        let mut places =
            batches.iter().flat_map(|batch| (0..batch.queries).map(move |at| (batch, at)));
        places.nth(index.into()).map(|(batch, at)| batch.query(at, *serial, *registry_version))
    }
}

impl BatchHeader {
    /// Its query at `index`. `serial` is that of any sweep by the same run of the same querier.
    pub fn query(&self, index: u8, serial: Serial, registry_version: u32) -> Query {
        let id = Bytes::truncated(blake3::hash(&[&self.nonce.0[..], &[index]].concat()).as_bytes());
        Query { id, serial: Serial { number: self.number, ..serial }, registry_version }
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
    // An older querier sends only zero padding here, which decodes as no groupings and the default
    // hint.
    let (groupings, rest): (Vec<(usize, String)>, _) =
        postcard::take_from_bytes(rest).unwrap_or_default();
    for (at, group_by) in groupings {
        questions.get_mut(at)?.group_by = Some(group_by);
    }
    Some((questions, postcard::from_bytes(rest).unwrap_or_default()))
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
        let batch =
            BatchHeader { nonce: Bytes([2; 16]), number: 0, queries: expressions.len() as u8 };
        Sweep::new(serial, 1, vec![batch], (expressions, HINT), &SECRET)
    }

    #[test]
    fn the_longest_question_fits_and_comes_back_whole() {
        let longest = "x".repeat(MAX_EXPRESSION_BYTES);
        let (expression, group_by) = longest.split_at(300);
        for wording in [Wording::from(&*longest), Wording { expression, group_by: Some(group_by) }]
        {
            assert!(Sweep::can_carry(&[wording], 1) && !Sweep::can_carry(&[wording], 3));
            let (texts, hint) = sweep(&[wording]).decrypt(&SECRET).unwrap();
            assert_eq!((texts[0].wording(), hint), (wording, HINT));
        }
        assert!(!Sweep::can_carry(&[Wording::from(&*longest)], 2));
    }

    #[test]
    fn an_idle_sweep_is_as_long_as_a_short_question_and_neither_shows() {
        let question = sweep(&["patch == '7.2' && 'X' in signatures"]).questions;
        assert_eq!(sweep(&["false"]).questions.len(), question.len());
        assert!(!question.windows(5).any(|window| window == b"patch"));
    }
}
