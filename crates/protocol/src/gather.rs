//! Collecting from the relays below, which a relay and a querier do alike.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use tallyproof_registry::RelayId;
use tallyproof_sketch::{Keys, Proof, SignedQuery, Sketch};

use crate::{
    Outbox,
    wire::{Content, Links, Message, Part, Peer},
};

/// With the sketch's own parts, these must be countable in the `u8` of a [`Part`].
const MAX_PROOFS: usize = 200;

pub(crate) struct Gather {
    pub signed: SignedQuery,
    pub sketch: Sketch,
    pub proofs: BTreeMap<RelayId, Proof>,
    unfinished: BTreeMap<RelayId, Child>,
}

#[derive(Default)]
struct Child {
    has_query: bool,
    parts: BTreeSet<u8>,
}

impl Gather {
    pub fn new(signed: SignedQuery, children: impl Iterator<Item = RelayId>) -> Self {
        let unfinished = children.map(|child| (child, Child::default())).collect();
        Self { sketch: Sketch::new(&signed.query), signed, proofs: BTreeMap::new(), unfinished }
    }

    pub fn is_done(&self) -> bool {
        self.unfinished.is_empty()
    }

    pub fn awaits(&self, child: RelayId) -> bool {
        self.unfinished.contains_key(&child)
    }

    /// Sends the query to the children that have not acknowledged it.
    pub fn ask(&self, links: &Links, copies: u8, out: &mut Outbox) {
        let ask = Message::Ask(self.signed.clone());
        for (&relay, _) in self.unfinished.iter().filter(|(_, child)| !child.has_query) {
            links.send(Peer::Relay(relay), &ask, copies, out);
        }
    }

    pub fn asked(&mut self, from: RelayId) {
        self.unfinished.entry(from).and_modify(|child| child.has_query = true);
    }

    pub fn take(&mut self, from: RelayId, part: Part, keys: &impl Keys, rng: &mut StdRng) {
        let Some(child) = self.unfinished.get_mut(&from) else { return };
        child.has_query = true;
        if !child.parts.insert(part.index) {
            return;
        }
        if child.parts.len() >= part.total.into() {
            self.unfinished.remove(&from);
        }

        match part.content {
            Content::Report(report) => {
                let useful = report.relay == from
                    && report.digest == *self.sketch.digest()
                    && report.witnesses.iter().any(|witness| self.sketch.wants(witness));
                if useful
                    && report.is_signed(keys)
                    && self.sketch.admit(&report.witnesses, keys, rng).is_err()
                {
                    self.convict(Proof { report });
                }
            }
            Content::Accusation(proof) => {
                let news = proof.report.digest == *self.sketch.digest()
                    && !self.proofs.contains_key(&proof.relay());
                if news && proof.holds(keys) {
                    self.convict(proof);
                }
            }
        }
    }

    fn convict(&mut self, proof: Proof) {
        self.unfinished.remove(&proof.relay());
        if self.proofs.len() < MAX_PROOFS {
            self.proofs.insert(proof.relay(), proof);
        }
    }
}
