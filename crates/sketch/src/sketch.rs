use std::collections::BTreeMap;

use rand::CryptoRng;
use tallyproof_registry::{AgentId, verify_all};

use crate::{Digest, Keys, Query, QueryId, Rank, Verdict, Witness};

/// A full side estimates its count with a standard error of 6.3%.
pub const KEPT_PER_SIDE: usize = 256;

/// The lowest-ranked matches and the lowest-ranked other witnesses of one query, all valid.
///
/// It depends only on the set of witnesses that it was given, so no order, repeat or retry of
/// them can change it.
#[derive(Clone, Debug, PartialEq)]
pub struct Sketch {
    id: QueryId,
    digest: Digest,
    pub(crate) matches: Side,
    pub(crate) others: Side,
}

pub(crate) type Side = BTreeMap<(Rank, AgentId), Witness>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a witness is not valid for this query")]
pub struct Forgery;

impl Sketch {
    pub fn new(query: &Query) -> Self {
        Self { id: query.id, digest: query.digest(), matches: Side::new(), others: Side::new() }
    }

    pub fn digest(&self) -> &Digest {
        &self.digest
    }

    /// Merges all of `witnesses` or, if one that would win a place is invalid, none. The check
    /// comes first because a forged low rank would push a real witness out.
    pub fn admit(
        &mut self,
        witnesses: &[Witness],
        keys: &impl Keys,
        rng: &mut impl CryptoRng,
    ) -> Result<(), Forgery> {
        let keyed = |witness: &Witness| Some((*witness, keys.agent_key(witness.agent)?));
        let winners: Vec<_> =
            witnesses.iter().filter(|it| self.wants(it)).filter_map(keyed).collect();
        let batch: Vec<_> = (winners.iter())
            .map(|(witness, key)| (*key, witness.signed_bytes(&self.digest), witness.signature))
            .collect();
        if !verify_all(&batch, rng) {
            return Err(Forgery);
        }
        winners.into_iter().for_each(|(witness, _)| self.keep(witness));
        Ok(())
    }

    /// Whether the witness would change the sketch, were it valid.
    pub fn wants(&self, witness: &Witness) -> bool {
        let side = if witness.verdict == Verdict::Match { &self.matches } else { &self.others };
        let place = (Rank::of(&self.id, witness.agent), witness.agent);
        match side.get(&place) {
            // Of two witnesses from one agent, the lesser wins, whichever came first.
            Some(kept) => witness < kept,
            None => side.len() < KEPT_PER_SIDE || side.range(place..).next().is_some(),
        }
    }

    /// The matches and then the others, each from the lowest rank up.
    pub fn witnesses(&self) -> impl Iterator<Item = &Witness> {
        self.matches.values().chain(self.others.values())
    }

    fn keep(&mut self, witness: Witness) {
        let place = (Rank::of(&self.id, witness.agent), witness.agent);
        let side =
            if witness.verdict == Verdict::Match { &mut self.matches } else { &mut self.others };
        side.entry(place).and_modify(|kept| *kept = witness.min(*kept)).or_insert(witness);
        if side.len() > KEPT_PER_SIDE {
            side.pop_last();
        }
    }
}
