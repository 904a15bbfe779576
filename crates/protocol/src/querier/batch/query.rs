//! One query of a batch: its sample, and the witnesses that have come for it.

use std::collections::{BTreeSet, HashMap};

use rand::{Rng, RngExt};
use tallyproof_registry::{AgentId, Bytes, SecretKey};
use tallyproof_sketch::{Checked, Cutoff, Digest, Opening, Query, Rank, Sketch, Verdict, Witness};

use super::{Presence, Receipts};
use crate::{
    Time,
    querier::{
        coverage::{Asked, Sampled},
        queue::Request,
    },
};

pub struct OpenQuery {
    pub request: Request,
    /// The query's position in the batch.
    pub index: usize,
    pub query: Query,
    pub digest: Digest,
    pub sketch: Sketch,
    complement: Sketch,
    /// How many receipts say `match`.
    pub matched: u32,
    /// The hosts of `complement`. They testify so that relays cannot tell which hosts do.
    pub decoys: BTreeSet<AgentId>,
    witnesses: HashMap<AgentId, Slot>,
    /// Whether witnesses have been requested since this query was last recorded in
    /// `EarlierMatches`. Relays see those requests, and could hide the same hosts from another
    /// query.
    pub has_shown_more: bool,
    pub is_answered: bool,
}

enum Slot {
    Requested,
    /// The witness has arrived, and is valid.
    Held(Checked, Opening),
    /// The agent has answered, but its witness is not needed, or is validly signed and does not
    /// open.
    Closed,
    /// A witness is held, and the agent has signed a different witness too. Any more are ignored.
    Contradicted(Checked, Opening),
}

impl OpenQuery {
    pub fn new(request: Request, index: usize, query: Query, rng: &mut impl Rng) -> Self {
        let key = Bytes(rng.random());
        Self {
            request,
            index,
            digest: query.digest(),
            query,
            sketch: Sketch::new(key, Sketch::MATCHES),
            complement: Sketch::new(key, Sketch::NON_MATCHES),
            matched: 0,
            decoys: BTreeSet::new(),
            witnesses: HashMap::new(),
            has_shown_more: false,
            is_answered: false,
        }
    }

    pub fn take_verdict(&mut self, agent: AgentId, verdict: Verdict) {
        if verdict == Verdict::Match {
            self.matched += 1;
            self.sketch.insert(agent);
        }
    }

    /// Takes the non-matches of lowest rank among the hosts that were heard, unless the query has
    /// enough already. If nearly every host matches there are few, but then the matches are no secret.
    pub fn draw_decoys(&mut self, receipts: &Receipts) {
        if self.complement.cutoff() == Cutoff::ALL {
            for part in 0..receipts.topology.parts.len() {
                let heard = receipts.seats(part, Presence::Heard);
                let others = heard - receipts.said(part, self.index, Verdict::Match);
                receipts.topology.agents(part, others).for_each(|it| self.complement.insert(it));
            }
            self.decoys = self.complement.iter().collect();
        }
    }

    /// What the query's answer is made from.
    pub fn result(&self, now: Time, receipts: &Receipts) -> (Asked, Sampled) {
        let asked = Asked {
            expression: self.request.expression.clone(),
            options: self.request.options.clone(),
            times: [self.request.unix_ms, self.request.unix_ms_at(now)],
            query: self.query.clone(),
            index: self.index,
        };
        let sampled = self.sketch.iter().chain(self.complement.iter());
        let witnesses = sampled.filter_map(|agent| self.witness(agent, receipts)).collect();
        let (matches, complement) = (self.sketch.clone(), self.complement.clone());
        (asked, Sampled { matches, complement, witnesses, not_awaited: BTreeSet::new() })
    }

    /// Whether the agent would be in the sample if it matched.
    fn covers(&self, agent: AgentId) -> bool {
        self.sketch.cutoff().covers(Rank::of(&self.sketch.key, agent))
    }

    /// The hosts whose witness is needed and has not come.
    pub fn lacking(&self) -> impl Iterator<Item = AgentId> {
        let needed = self.sketch.iter().chain(self.decoys.iter().copied());
        needed.filter(|agent| matches!(self.witnesses.get(agent), None | Some(Slot::Requested)))
    }

    pub fn request(&mut self, agent: AgentId) {
        self.has_shown_more |= !self.was_requested(agent);
        self.witnesses.entry(agent).or_insert(Slot::Requested);
    }

    pub fn was_requested(&self, agent: AgentId) -> bool {
        self.witnesses.contains_key(&agent)
    }

    pub fn has_answered(&self, agent: AgentId) -> bool {
        self.witnesses.get(&agent).is_some_and(|slot| !matches!(slot, Slot::Requested))
    }

    /// Whether to check a witness's signature. An unrequested witness must be forged, so it is
    /// checked, to convict the relay. A witness that the query does not need is skipped, but only
    /// once its host's receipt has arrived. Before that, skipping would let a relay spoil a
    /// witness, learn from the reaction whether the host matches, and then hide the host's receipt.
    pub fn should_verify(
        &mut self,
        witness: &Witness,
        fleet: &SecretKey,
        receipts: &Receipts,
    ) -> bool {
        match self.witnesses.get(&witness.agent) {
            None => true,
            Some(Slot::Held(held, _)) => **held != *witness,
            Some(Slot::Closed | Slot::Contradicted(..)) => false,
            Some(Slot::Requested) => {
                let opening = receipts
                    .verdicts(witness.agent)
                    .and_then(|_| self.open(witness, fleet, receipts));
                let is_useless = opening.is_some_and(|it| !self.needs(witness.agent, it.verdict));
                if is_useless {
                    self.witnesses.insert(witness.agent, Slot::Closed);
                }
                !is_useless
            }
        }
    }

    pub fn insert(&mut self, witness: Checked, fleet: &SecretKey, receipts: &Receipts) {
        let slot = match self.witnesses.get(&witness.agent) {
            Some(Slot::Requested) => self
                .open(&witness, fleet, receipts)
                .map_or(Slot::Closed, |it| Slot::Held(witness, it)),
            Some(&Slot::Held(held, opening)) if held != witness => {
                Slot::Contradicted(held, opening)
            }
            Some(_) => return,
            None => Slot::Closed,
        };
        self.witnesses.insert(witness.agent, slot);
    }

    /// The agent's witness, if it came and agrees with the agent's receipt.
    pub fn witness(&self, agent: AgentId, receipts: &Receipts) -> Option<(Checked, Opening)> {
        let (&Slot::Held(witness, opening) | &Slot::Contradicted(witness, opening)) =
            self.witnesses.get(&agent)?
        else {
            return None;
        };
        (receipts.verdicts(agent)?.get(self.index) == opening.verdict).then_some((witness, opening))
    }

    fn needs(&self, agent: AgentId, verdict: Verdict) -> bool {
        self.decoys.contains(&agent) || (verdict == Verdict::Match && self.covers(agent))
    }

    fn open(&self, witness: &Witness, fleet: &SecretKey, receipts: &Receipts) -> Option<Opening> {
        let secret = receipts.topology.registry.agent_secret(fleet, witness.agent);
        Opening::of(witness, &secret, &self.digest, self.request.wording())
    }
}
