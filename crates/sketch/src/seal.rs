//! What an agent signs in place of its verdict, so that relays cannot read it.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use sha2::{Digest as _, Sha256, Sha512};
use tallyproof_registry::{Bytes, Secret};

use crate::{Digest, GroupValue, Verdict, Witness, Wording};

type Ciphertext = Bytes<{ GroupValue::BYTES }>;

/// The prefix of a seal that has a group value, so that an ordinary seal needs no flag byte. An
/// ordinary hash begins with these bytes once in 2^64 times, and that witness is lost.
const MARK: Bytes<8> = Bytes([0xff; 8]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Seal {
    pub hash: Bytes<16>,
    /// The encrypted group value. It is present whenever the question has groups, whatever the
    /// verdict.
    pub value: Option<Ciphertext>,
}

/// What is inside a seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Opening {
    pub salt: Bytes<16>,
    pub verdict: Verdict,
    /// Empty unless the question has groups and the host matches.
    pub value: GroupValue,
}

impl Opening {
    pub fn new(agent_secret: &Secret, query: &Digest, verdict: Verdict) -> Self {
        let salt = Bytes::truncated(blake3::keyed_hash(&agent_secret.0, &query.0).as_bytes());
        Self { salt, verdict, value: GroupValue::EMPTY }
    }

    /// Opens a seal by trying each verdict. `None` means that the agent's seal is invalid.
    pub fn of(
        witness: &Witness,
        agent_secret: &Secret,
        query: &Digest,
        wording: Wording<'_>,
    ) -> Option<Self> {
        let mut opening = Self::new(agent_secret, query, Verdict::NoMatch);
        if let Some(ciphertext) = witness.seal.value {
            let padded = opening.apply_keystream(&witness.seal.hash, ciphertext.0);
            opening.value = GroupValue::from_padded(padded)?;
        }
        [Verdict::NoMatch, Verdict::Match, Verdict::Error, Verdict::Lacking]
            .map(|verdict| Self { verdict, ..opening })
            .into_iter()
            .find(|opening| opening.seal(wording) == witness.seal)
    }

    /// The seal covers the question's plaintext, so that evidence can show what was asked without
    /// revealing the key that encrypted the sweep.
    pub fn seal<'a>(&self, wording: impl Into<Wording<'a>>) -> Seal {
        let wording @ Wording { expression, group_by, .. } = wording.into();
        let begin = |domain| {
            Sha256::new_with_prefix(domain)
                .chain_update(self.salt.0)
                .chain_update([self.verdict as u8])
        };
        let Some(group_by) = group_by else {
            let hash = begin("tallyproof seal v1").chain_update(expression);
            return Bytes::truncated(&hash.chain_update(wording.terms()).finalize()).into();
        };
        let hash = begin("tallyproof seal v2")
            .chain_update(self.value.padded())
            .chain_update((expression.len() as u32).to_be_bytes())
            .chain_update(expression)
            .chain_update(group_by)
            .chain_update(wording.terms());
        let hash = Bytes::truncated(&hash.finalize());
        Seal { hash, value: Some(Bytes(self.apply_keystream(&hash, self.value.padded()))) }
    }

    /// `hash` covers the value, so no two values ever share a keystream.
    fn apply_keystream(
        &self,
        hash: &Bytes<16>,
        text: [u8; GroupValue::BYTES],
    ) -> [u8; GroupValue::BYTES] {
        let keystream = Sha512::new_with_prefix("tallyproof value v1")
            .chain_update(self.salt.0)
            .chain_update(hash.0)
            .finalize();
        std::array::from_fn(|at| text[at] ^ keystream[at])
    }
}

impl Seal {
    /// The seal as it is sent and signed. The encoding is self-delimiting, so a signed list of
    /// witnesses can be parsed in only one way.
    pub fn to_bytes(&self) -> Vec<u8> {
        match &self.value {
            None => self.hash.0.into(),
            Some(value) => [&MARK.0[..], &self.hash.0, &value.0].concat(),
        }
    }
}

impl From<Bytes<16>> for Seal {
    fn from(hash: Bytes<16>) -> Self {
        Self { hash, value: None }
    }
}

impl Serialize for Seal {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self.value {
            _ if to.is_human_readable() => hex::serialize(self.to_bytes(), to),
            None => self.hash.serialize(to),
            Some(value) => (MARK, self.hash, value).serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for Seal {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if !from.is_human_readable() {
            return from.deserialize_tuple(2, SealVisitor);
        }
        match postcard::take_from_bytes(&hex::deserialize::<_, Vec<u8>>(from)?) {
            Ok((seal, [])) => Ok(seal),
            _ => Err(de::Error::custom("a seal has the wrong length")),
        }
    }
}

struct SealVisitor;

impl<'de> de::Visitor<'de> for SealVisitor {
    type Value = Seal;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a seal")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut parts: A) -> Result<Seal, A::Error> {
        let short = || de::Error::invalid_length(0, &self);
        let first: Bytes<8> = parts.next_element()?.ok_or_else(short)?;
        if first == MARK {
            let (hash, value) = parts.next_element()?.ok_or_else(short)?;
            return Ok(Seal { hash, value: Some(value) });
        }
        let rest: Bytes<8> = parts.next_element()?.ok_or_else(short)?;
        Ok(Bytes::truncated([first.0, rest.0].as_flattened()).into())
    }
}

#[cfg(test)]
mod tests {
    use tallyproof_registry::AgentId;

    use super::*;

    const SECRET: Secret = Bytes([1; 32]);
    const QUERY: Digest = Bytes([2; 32]);
    const GROUPED: Wording =
        Wording { expression: "true", group_by: Some("patch"), since_s: None, lists: &[] };

    fn opening(verdict: Verdict, json: &str) -> Opening {
        Opening { value: GroupValue::new(json), ..Opening::new(&SECRET, &QUERY, verdict) }
    }

    fn open(seal: Seal, wording: Wording) -> Option<Opening> {
        let witness = Witness { agent: AgentId(0), seal, signature: Bytes::default() };
        Opening::of(&witness, &SECRET, &QUERY, wording)
    }

    #[test]
    fn a_seal_has_one_size_without_groups_and_one_with_them() {
        let long = format!("{:?}", "é".repeat(100));
        for opening in [opening(Verdict::NoMatch, ""), opening(Verdict::Match, &long)] {
            for (seal, size) in [(opening.seal("true"), 16), (opening.seal(GROUPED), 88)] {
                let bytes = postcard::to_stdvec(&seal).unwrap();
                assert_eq!((bytes.len(), &bytes), (size, &seal.to_bytes()));
                assert_eq!(postcard::from_bytes(&bytes), Ok(seal));
                assert_eq!(serde_json::from_value::<Seal>(serde_json::json!(seal)).unwrap(), seal);
            }
            assert_eq!(open(opening.seal(GROUPED), GROUPED), Some(opening));
        }
    }

    #[test]
    fn a_seal_opens_only_unchanged_and_for_its_own_question() {
        let seal = opening(Verdict::Match, "7").seal(GROUPED);
        let mut changed = seal;
        changed.value.as_mut().unwrap().0[0] ^= 1;
        assert_eq!(open(changed, GROUPED), None);
        assert_eq!(open(seal.hash.into(), GROUPED), None);
        assert_eq!(open(seal, "true".into()), None);
        assert_eq!(
            open(seal, Wording { expression: "truep", group_by: Some("atch"), ..GROUPED }),
            None
        );
    }

    #[test]
    fn a_seal_covers_the_period_and_each_version_of_a_list() {
        let list = |name: &str, version, byte| {
            [crate::ListVersion { name: name.into(), version, digest: Bytes([byte; 16]) }]
        };
        let lists = [list("a", 1, 1), list("b", 1, 1), list("a", 2, 1), list("a", 1, 2)];
        for plain in [GROUPED, "true".into()] {
            let periods = [None, Some(0), Some(60)].map(|since_s| Wording { since_s, ..plain });
            let all =
                [&periods[..], &lists.each_ref().map(|lists| Wording { lists, ..plain })].concat();
            for (sealed, opened) in all.iter().flat_map(|a| all.iter().map(move |b| (*a, *b))) {
                let seal = opening(Verdict::Lacking, "").seal(sealed);
                assert_eq!(open(seal, opened).is_some(), sealed == opened);
            }
        }
    }
}
