//! What every agent returns when it is asked: its verdicts and fingerprints, encrypted and then
//! authenticated under a key that only it and the queriers have. All receipts look alike to a relay.
//!
//! The tags of different agents can be XORed into one, which the querier checks by recomputing them
//! all (Katz and Lindell, "Aggregate message authentication codes", CT-RSA 2008).

mod encoding;
mod fingerprints;
mod query_mask;

use std::hash::Hasher;

use serde::de::{self, Deserialize, SeqAccess};
use siphasher::sip::SipHasher24;
use tallyproof_registry::{AgentId, Bytes, Secret};

pub use self::{
    fingerprints::{Fingerprint, Fingerprints},
    query_mask::QueryMask,
};
use crate::{Digest, Verdict};

/// How many verdicts fill 64 bits.
const PER_WORD: usize = 32;

/// One host's verdicts on the queries of a sweep, two bits each, the first query lowest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Verdicts([u64; 8]);

/// A host's [`Verdicts`] and fingerprints, encrypted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ciphertext {
    /// The first 64. Fewer are followed by a set bit, the mark of an agent that can read pages.
    pub verdicts: u128,
    pub fingerprints: Fingerprints,
}

/// The two fields of a [`Ciphertext`], where they lie apart.
pub type Halves<'a> = (u128, &'a [Fingerprint]);

/// For a sweep with no grouped query.
impl From<u128> for Ciphertext {
    fn from(verdicts: u128) -> Self {
        Self { verdicts, ..Self::default() }
    }
}

impl Verdicts {
    pub const MAX_QUERIES: usize = u8::MAX as usize;
    /// So many have a field of their own in a receipt.
    pub const FIRST: usize = 2 * PER_WORD;

    /// How many words the verdicts beyond those take.
    pub const fn words(queries: usize) -> usize {
        queries.saturating_sub(Self::FIRST).div_ceil(PER_WORD)
    }

    /// What they all take in a receipt, with the mark.
    pub fn bits(queries: usize) -> usize {
        (2 * queries + 1).min(2 * Self::FIRST) + 2 * PER_WORD * Self::words(queries)
    }

    pub fn get(self, query: usize) -> Verdict {
        match (self.0[query / PER_WORD] >> (2 * (query % PER_WORD))) & 3 {
            0 => Verdict::NoMatch,
            1 => Verdict::Match,
            2 => Verdict::Error,
            _ => Verdict::Lacking,
        }
    }

    /// Each verdict other than `NoMatch`, with its query. Most hosts have few.
    pub fn findings(mut self) -> impl Iterator<Item = (usize, Verdict)> {
        std::iter::from_fn(move || {
            let word = self.0.iter().position(|&it| it != 0)?;
            let within = self.0[word].trailing_zeros() as usize / 2;
            let query = PER_WORD * word + within;
            let verdict = self.get(query);
            self.0[word] &= !(3 << (2 * within));
            Some((query, verdict))
        })
    }
}

impl FromIterator<Verdict> for Verdicts {
    fn from_iter<I: IntoIterator<Item = Verdict>>(verdicts: I) -> Self {
        let mut all = Self::default();
        for (query, verdict) in (0..Self::MAX_QUERIES).zip(verdicts) {
            all.0[query / PER_WORD] |= (verdict as u64) << (2 * (query % PER_WORD));
        }
        all
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub ciphertext: Ciphertext,
    pub tag: u64,
    /// The run of the agent that made it, unless the querier knows that.
    pub run: Option<u32>,
}

/// Shows an agent that a querier, and not just a relay, wants its witness.
pub type Token = Bytes<8>;

/// A SipHash-2-4 key that one agent shares with the queriers, and the run that uses it.
#[derive(Clone, Copy)]
pub struct ReceiptKey([u8; 16], u32);

/// Domain separation for the uses of the key.
enum Purpose {
    Keystream,
    Tag,
    Token,
    TextToken,
    Fingerprint,
}

impl ReceiptKey {
    pub fn new(agent_secret: &Secret) -> Self {
        Self(Bytes::truncated(blake3::keyed_hash(&agent_secret.0, b"receipt").as_bytes()).0, 0)
    }

    /// No two runs share a keystream, a tag or a token.
    pub fn of_run(self, run: u32) -> Self {
        Self(self.0, run)
    }

    /// A run must never seal two different `verdicts` for one sweep: they would share a keystream.
    pub fn seal(
        &self,
        sweep: &Digest,
        agent: AgentId,
        queries: usize,
        verdicts: Verdicts,
    ) -> Receipt {
        self.seal_with(sweep, agent, queries, verdicts, &[])
    }

    /// The same for a sweep with grouped queries.
    pub fn seal_with(
        &self,
        sweep: &Digest,
        agent: AgentId,
        queries: usize,
        verdicts: Verdicts,
        fingerprints: &[Fingerprint],
    ) -> Receipt {
        let [low, high, further @ ..] = verdicts.0;
        let first =
            self.apply_keystream(sweep, agent, queries, u128::from(high) << 64 | u128::from(low));
        let further = further[..Verdicts::words(queries)].iter().map(|it| Bytes(it.to_be_bytes()));
        let words = Fingerprints::from_iter(fingerprints.iter().copied().chain(further));
        let ciphertext = Ciphertext {
            verdicts: first | 1_u128.unbounded_shl(2 * queries as u32),
            fingerprints: self.mask(sweep, agent, &words),
        };
        Receipt { ciphertext, tag: self.tag(sweep, agent, ciphertext), run: None }
    }

    pub fn tag(&self, sweep: &Digest, agent: AgentId, ciphertext: Ciphertext) -> u64 {
        self.tag_of(sweep, agent, (ciphertext.verdicts, &ciphertext.fingerprints))
    }

    /// The same for the two halves of a ciphertext. A querier tags each host's a few times in every sweep, and
    /// copying a whole [`Ciphertext`] takes as long.
    #[inline]
    pub fn tag_of(&self, sweep: &Digest, agent: AgentId, (verdicts, words): Halves<'_>) -> u64 {
        if words.is_empty() {
            return self.hash(sweep, agent, Purpose::Tag, verdicts);
        }
        let mut hasher = SipHasher24::new_with_key(&self.0);
        hasher.write(&self.input(sweep, agent, Purpose::Tag, verdicts));
        words.iter().for_each(|it| hasher.write(&it.0));
        hasher.finish()
    }

    /// This does not authenticate `text`, so check the tag first.
    pub fn decrypt(
        &self,
        sweep: &Digest,
        agent: AgentId,
        queries: usize,
        text: Ciphertext,
    ) -> Verdicts {
        self.decrypt_halves(sweep, agent, queries, (text.verdicts, &text.fingerprints))
    }

    #[inline]
    pub fn decrypt_halves(
        &self,
        sweep: &Digest,
        agent: AgentId,
        queries: usize,
        (verdicts, words): Halves<'_>,
    ) -> Verdicts {
        let first = self.apply_keystream(sweep, agent, queries, verdicts);
        let mut all = [first as u64, (first >> 64) as u64, 0, 0, 0, 0, 0, 0];
        if queries > Verdicts::FIRST {
            let words = self.mask(sweep, agent, words);
            let further = &words[words.len().saturating_sub(Verdicts::words(queries))..];
            for (at, word) in (2..).zip(further) {
                all[at] = u64::from_be_bytes(word.0) & used_bits(queries - PER_WORD * at) as u64;
            }
        }
        Verdicts(all)
    }

    /// `queries` are those in which the agent is to testify.
    pub fn token(&self, sweep: &Digest, agent: AgentId, queries: QueryMask) -> Token {
        self.token_for(Purpose::Token, sweep, agent, queries)
    }

    fn token_for(
        &self,
        purpose: Purpose,
        sweep: &Digest,
        agent: AgentId,
        QueryMask([low, high]): QueryMask,
    ) -> Token {
        let mut hasher = SipHasher24::new_with_key(&self.0);
        hasher.write(&self.input(sweep, agent, purpose, low));
        if high != 0 {
            hasher.write(&high.to_be_bytes());
        }
        Bytes(hasher.finish().to_be_bytes())
    }

    #[inline]
    fn apply_keystream(&self, sweep: &Digest, agent: AgentId, queries: usize, text: u128) -> u128 {
        let block = |n: usize| {
            u128::from(self.hash(sweep, agent, Purpose::Keystream, n as u128)) << (64 * n)
        };
        let keystream: u128 = (0..queries.div_ceil(PER_WORD).min(2)).map(block).sum();
        (text ^ keystream) & used_bits(queries)
    }

    #[inline]
    fn hash(&self, sweep: &Digest, agent: AgentId, purpose: Purpose, value: u128) -> u64 {
        SipHasher24::new_with_key(&self.0).hash(&self.input(sweep, agent, purpose, value))
    }

    #[inline]
    fn input(&self, sweep: &Digest, agent: AgentId, purpose: Purpose, value: u128) -> [u8; 53] {
        let mut input = [purpose as u8; 53];
        input[..28].copy_from_slice(&sweep.0[..28]);
        input[28..32].copy_from_slice(&self.1.to_be_bytes());
        input[32..36].copy_from_slice(&agent.0.to_be_bytes());
        input[36..52].copy_from_slice(&value.to_be_bytes());
        input
    }
}

fn used_bits(queries: usize) -> u128 {
    !u128::MAX.unbounded_shl(2 * queries as u32)
}

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| de::Error::custom("a receipt is cut short"))
}

#[cfg(test)]
mod tests {
    use super::*;

    const AGENT: AgentId = AgentId(9);

    fn key() -> ReceiptKey {
        ReceiptKey::new(&Bytes([1; 32]))
    }

    #[test]
    fn a_full_sweep_of_verdicts_comes_back_whole() {
        let all =
            [Verdict::Match, Verdict::Error, Verdict::NoMatch, Verdict::Lacking, Verdict::Error];
        for queries in 1..=Verdicts::MAX_QUERIES {
            let (all, sweep) = (all.into_iter().cycle().take(queries), Bytes([2; 32]));
            let fingerprints = &[Bytes([7; 8]); Fingerprints::MAX][..queries % 9];
            let receipt =
                key().seal_with(&sweep, AGENT, queries, all.clone().collect(), fingerprints);
            let opened = key().decrypt(&sweep, AGENT, queries, receipt.ciphertext);
            assert!((0..queries).map(|query| opened.get(query)).eq(all.clone()));
            assert!(opened.findings().eq(all.enumerate().filter(|it| it.1 != Verdict::NoMatch)));
            assert!(
                key()
                    .mask(&sweep, AGENT, &receipt.ciphertext.fingerprints)
                    .starts_with(fingerprints)
            );
        }
    }

    #[test]
    fn the_tag_covers_the_sweep_the_agent_the_run_and_the_ciphertext() {
        let (sweep, other) = (Bytes([2; 32]), Bytes([3; 32]));
        let Receipt { ciphertext, tag, .. } = key().seal(&sweep, AGENT, 1, Verdicts::default());
        assert_eq!(key().tag(&sweep, AGENT, ciphertext), tag);
        assert_ne!(key().of_run(1).tag(&sweep, AGENT, ciphertext), tag);
        assert_ne!(key().tag(&other, AGENT, ciphertext), tag);
        assert_ne!(key().tag(&sweep, AgentId(10), ciphertext), tag);
        assert!((0..128).all(|bit| key().tag(
            &sweep,
            AGENT,
            (ciphertext.verdicts ^ 1 << bit).into()
        ) != tag));
    }

    #[test]
    fn a_token_is_for_just_its_own_queries() {
        let token = |query| key().token(&Bytes([2; 32]), AGENT, QueryMask::only(query));
        assert_eq!(std::collections::HashSet::<_>::from_iter((0..=255).map(token)).len(), 256);
    }

    #[test]
    fn one_verdict_gives_every_ciphertext_about_equally_often() {
        let mut seen = [0; 4];
        for sweep in 0..=255 {
            let receipt = key().seal(&Bytes([sweep; 32]), AGENT, 1, Verdicts::default());
            seen[receipt.ciphertext.verdicts as usize - 4] += 1;
        }
        assert!(seen.iter().all(|times| (40..90).contains(times)), "{seen:?}");
    }

    #[test]
    fn every_verdict_of_a_full_sweep_has_keystream_of_its_own() {
        let keystream = |sweep| {
            key().seal(&Bytes([sweep; 32]), AGENT, 64, Verdicts::default()).ciphertext.verdicts
        };
        assert_eq!((0..32).map(keystream).fold(0, |all, it| all | it), u128::MAX);
        assert!((0..32).map(keystream).all(|it| it as u64 != (it >> 64) as u64));
    }
}
