//! Collecting from agents. A witness is its own acknowledgement, so only the relay retries.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use tallyproof_registry::{AgentId, Chart, ServedStore};
use tallyproof_sketch::{Rank, Witness};

use crate::{
    Outbox,
    gather::Gather,
    wire::{Links, Message, Peer},
};

/// Seven tries in all, which at 20% loss each way miss one agent in 1,300 on each path.
const ROUNDS: u32 = 4;
/// A store that has said nothing is down or busy, not unlucky, so only this many are asked again.
const PROBES: usize = 8;
const BATCH: usize = 64;

pub(crate) struct Canvass {
    stores: Vec<Store>,
    unchecked: Vec<Witness>,
}

struct Store {
    linked: usize,
    silent: BTreeSet<AgentId>,
    rounds: u32,
}

impl Canvass {
    pub fn new(chart: &Chart, links: &Links) -> Self {
        let linked = |agent: &AgentId| links.address(Peer::Agent(*agent)).is_some();
        let store = |served: &ServedStore| {
            let silent: BTreeSet<_> = served.agents.iter().copied().filter(linked).collect();
            Store { linked: silent.len(), silent, rounds: 0 }
        };
        Self { stores: chart.stores.iter().map(store).collect(), unchecked: Vec::new() }
    }

    pub fn is_done(&self) -> bool {
        self.stores.iter().all(|store| store.silent.is_empty())
    }

    /// Starts a round, or gives up on the last few agents of a store.
    pub fn ask(&mut self, gather: &Gather, links: &Links, copies: u8, out: &mut Outbox) {
        let ask = Message::Ask(gather.signed.clone());
        for store in &mut self.stores {
            if store.rounds >= ROUNDS && store.silent.len() <= store.linked.div_ceil(10) {
                store.silent.clear();
            }
            let probing = store.rounds > 0 && store.silent.len() == store.linked;
            store.rounds += u32::from(!probing);
            for &agent in store.silent.iter().take(if probing { PROBES } else { usize::MAX }) {
                links.send(Peer::Agent(agent), &ask, copies, out);
            }
        }
    }

    pub fn take(&mut self, witness: Witness) {
        if self.stores.iter_mut().any(|store| store.silent.remove(&witness.agent)) {
            self.unchecked.push(witness);
        }
    }

    /// Checks what has come in and merges it, lowest rank first so that losers cost nothing.
    pub fn merge(&mut self, gather: &mut Gather, chart: &Chart, rng: &mut StdRng) {
        let mut witnesses = std::mem::take(&mut self.unchecked);
        witnesses.sort_by_cached_key(|witness| Rank::of(&gather.signed.query.id, witness.agent));
        for batch in witnesses.chunks(BATCH) {
            if gather.sketch.admit(batch, chart, rng).is_err() {
                // An agent that signs badly loses only its own say.
                batch.iter().for_each(|&one| _ = gather.sketch.admit(&[one], chart, rng));
            }
        }
    }
}
