//! What an agent signs in place of its verdict, so that relays cannot read it.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use sha2::{Digest as _, Sha256, Sha512};
use tallyproof_registry::{Bytes, Secret};

use crate::{Digest, Fingerprint, GroupValue, Verdict, Wording};

type Ciphertext = Bytes<{ GroupValue::BYTES }>;

/// The prefix of a seal that has a group value, so that an ordinary seal needs no flag byte. An
/// ordinary hash begins with these bytes once in 2^64 times, and that witness is lost.
const MARK: Bytes<8> = Bytes([0xff; 8]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Seal {
    pub hash: Bytes<16>,
    /// The encrypted start of a group value. Only seals from before evidence version 5 have one.
    pub value: Option<Ciphertext>,
}

/// What is inside a seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Opening {
    pub salt: Bytes<16>,
    pub verdict: Verdict,
    /// As in the host's receipt. Zeros if that has none.
    pub fingerprint: Fingerprint,
}

impl Opening {
    pub fn new(agent_secret: &Secret, query: &Digest, verdict: Verdict) -> Self {
        let salt = Bytes::truncated(blake3::keyed_hash(&agent_secret.0, &query.0).as_bytes());
        Self { salt, verdict, fingerprint: Fingerprint::default() }
    }

    /// The seal covers the question's plaintext, so that evidence can show what was asked without
    /// revealing the key that encrypted the sweep. It covers `group_by` only with a fingerprint, so a
    /// host that has sent none need not know of groups.
    pub fn seal<'a>(&self, wording: impl Into<Wording<'a>>) -> Seal {
        let wording = wording.into();
        match wording.group_by.filter(|_| self.fingerprint != Fingerprint::default()) {
            None => self.hash("tallyproof seal v1", &[], Wording { group_by: None, ..wording }),
            Some(_) => self.hash("tallyproof seal v3", &self.fingerprint.0, wording),
        }
        .into()
    }

    /// The seal of a grouped question before evidence version 5.
    pub fn seal_with_value(&self, wording: Wording<'_>, value: GroupValue) -> Seal {
        let hash = self.hash("tallyproof seal v2", &value.padded(), wording);
        Seal { hash, value: Some(Bytes(self.apply_keystream(&hash, value.padded()))) }
    }

    fn hash(&self, domain: &str, value: &[u8], wording: Wording<'_>) -> Bytes<16> {
        let Wording { expression, group_by, .. } = wording;
        let length = (expression.len() as u32).to_be_bytes();
        let hash = Sha256::new_with_prefix(domain)
            .chain_update(self.salt.0)
            .chain_update([self.verdict as u8])
            .chain_update(value)
            .chain_update(group_by.map_or(&[][..], |_| &length))
            .chain_update(expression)
            .chain_update(group_by.unwrap_or_default())
            .chain_update(wording.terms());
        Bytes::truncated(&hash.finalize())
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
    use super::*;

    const SECRET: Secret = Bytes([1; 32]);
    const QUERY: Digest = Bytes([2; 32]);
    const GROUPED: Wording =
        Wording { expression: "true", group_by: Some("patch"), since_s: None, lists: &[] };

    fn opening(verdict: Verdict, byte: u8) -> Opening {
        Opening { fingerprint: Bytes([byte; 8]), ..Opening::new(&SECRET, &QUERY, verdict) }
    }

    #[test]
    fn a_seal_has_one_size_and_one_of_an_earlier_release_is_still_read() {
        let long = GroupValue::new(&format!("{:?}", "é".repeat(100)));
        for opening in [opening(Verdict::NoMatch, 0), opening(Verdict::Match, 7)] {
            let old = opening.seal_with_value(GROUPED, long);
            for (seal, size) in [(opening.seal("true"), 16), (opening.seal(GROUPED), 16), (old, 88)]
            {
                let bytes = postcard::to_stdvec(&seal).unwrap();
                assert_eq!((bytes.len(), &bytes), (size, &seal.to_bytes()));
                assert_eq!(postcard::from_bytes(&bytes), Ok(seal));
                assert_eq!(serde_json::from_value::<Seal>(serde_json::json!(seal)).unwrap(), seal);
            }
        }
    }

    #[test]
    fn a_seal_covers_the_verdict_the_fingerprint_and_both_texts() {
        let own = opening(Verdict::Match, 7);
        let others = [
            opening(Verdict::Error, 7).seal(GROUPED),
            opening(Verdict::Match, 8).seal(GROUPED),
            own.seal("true"),
            own.seal(Wording { expression: "truep", group_by: Some("atch"), ..GROUPED }),
        ];
        assert!(!others.contains(&own.seal(GROUPED)));
    }

    #[test]
    fn a_seal_with_no_fingerprint_is_that_of_the_plain_question() {
        let own = opening(Verdict::Match, 0);
        assert_eq!(own.seal(GROUPED), own.seal("true"));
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
                let opening = opening(Verdict::Lacking, 7);
                assert_eq!(opening.seal(sealed) == opening.seal(opened), sealed == opened);
            }
        }
    }
}
