//! One query of a sweep: its sample, and the witnesses that have come for it.

use std::{collections::HashMap, sync::Arc};

use rand::{CryptoRng, RngExt, SeedableRng, rngs::StdRng};
use tallyproof_registry::{AgentId, Bytes};
use tallyproof_sketch::{Checked, Cutoff, Digest, Opening, Query, Sketch, WaitedFor, Witness};

use super::{Receipts, receipts::Opened};
use crate::{
    Time,
    querier::{
        Topology,
        coverage::{Asked, Sampled},
        queue::Request,
    },
    wire::{Errand, SignedSweep},
};

/// An answer need not wait for the witness of one non-match in this many.
const NON_MATCHES_PER_STRAGGLER: usize = 10;

pub struct OpenQuery {
    pub request: Request,
    /// The request's, as it was when the sweep began.
    pub last_moment: Time,
    /// The query's position in the sweep.
    pub index: usize,
    pub query: Query,
    pub digest: Digest,
    /// A question that no host could match is a mistake or a probe, and asks about the fleet.
    has_empty_scope: bool,
    /// The hosts that claimed a match which their labels rule out.
    impostors: Vec<AgentId>,
    /// See [`Receipts::may_lack_a_fifth`].
    pub doubts_fleet: bool,
    pub sketch: Sketch,
    /// Hosts that do not match testify too, so relays cannot tell which hosts do.
    pub complement: Sketch,
    /// How many receipts say `match`.
    pub matched: u32,
    witnesses: HashMap<AgentId, Slot>,
    pub last_witness: Option<(Time, AgentId)>,
    /// The share of the samples that has been requested, unless they have changed since.
    requested_share: Option<f64>,
    /// Whether witnesses have been requested since this query was last recorded in
    /// `EarlierMatches`. Relays see those requests, and could hide the same hosts from another
    /// query.
    pub has_shown_more: bool,
    /// Whether it waits for its matches' witnesses for as long as it has.
    pub is_held_up: bool,
    pub last_wait: WaitedFor,
    pub is_answered: bool,
    /// For batch verification.
    pub rng: StdRng,
}

enum Slot {
    Requested,
    /// The witness has arrived, and is valid.
    Held(Checked, Opening),
    /// The agent's witness is validly signed, but was not requested or does not open.
    Closed,
    /// A witness is held, and the agent has signed a different witness too. Any more are ignored.
    Contradicted(Checked, Opening),
}

impl OpenQuery {
    pub fn new(
        mut request: Request,
        index: usize,
        sweep: &SignedSweep,
        topology: &Arc<Topology>,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let (query, key) =
            (sweep.query(index as u8).expect("the sweep carries it"), Bytes(rng.random()));
        request.scope = request.scope.under(topology);
        Self {
            has_empty_scope: request.scope.seats.iter().all(|it| it.is_empty()),
            impostors: Vec::new(),
            doubts_fleet: true,
            last_moment: request.last_moment(),
            request,
            index,
            digest: query.digest(),
            query,
            sketch: Sketch::new(key, Sketch::MATCHES),
            complement: Sketch::new(key, Sketch::NON_MATCHES),
            matched: 0,
            witnesses: HashMap::new(),
            last_witness: None,
            requested_share: None,
            has_shown_more: false,
            is_held_up: false,
            last_wait: WaitedFor::Replies,
            is_answered: false,
            rng: StdRng::from_rng(rng),
        }
    }

    /// Once most of the fleet has been heard, a query waits only for the parts that could match.
    pub fn waits_for(&self, part: usize) -> bool {
        self.doubts_fleet || self.has_empty_scope || !self.request.scope.seats[part].is_empty()
    }

    /// An agent speaks only for its own host, so a match that its labels rule out is a failure.
    pub fn vet(&mut self, new: &mut Opened) {
        let impostors =
            new.fail_matches_outside(self.index, self.request.scope.could_match[new.part]);
        self.impostors.extend(impostors);
    }

    pub fn take_receipts(&mut self, new: &Opened) {
        for (agent, is_match) in new.hosts(self.index) {
            self.matched += u32::from(is_match);
            if is_match { &mut self.sketch } else { &mut self.complement }.insert(agent);
        }
        self.requested_share = None;
    }

    /// The hosts to request witnesses from, now that this share of the fleet has been heard. As
    /// large a share of each sample, counting from its lowest rank, will probably stay in it.
    pub fn request_due(&mut self, share: f64) -> Vec<AgentId> {
        if self.requested_share.replace(share) == Some(share) {
            return Vec::new();
        }
        let likely = |capacity: usize| (capacity as f64 * share * 1.05).ceil() as usize;
        let matches = self.sketch.iter().take(likely(Sketch::MATCHES));
        let due = matches.chain(self.complement.iter().take(likely(Sketch::NON_MATCHES)));
        let new = Vec::from_iter(due.filter(|it| !self.witnesses.contains_key(it)));
        self.witnesses.extend(new.iter().map(|&agent| (agent, Slot::Requested)));
        self.has_shown_more |= !new.is_empty();
        new
    }

    /// Expects a witness of a host that is in neither sample, or not yet.
    pub fn request_extra(&mut self, agent: AgentId) {
        self.witnesses.insert(agent, Slot::Requested);
    }

    /// Whether the matches' witnesses that are still to come are few, or all given up.
    pub fn has_enough_matches(&self, is_given_up: impl Fn(AgentId) -> bool) -> bool {
        let lacking = self.unsigned();
        lacking.len() <= self.stragglers()
            || (!self.is_held_up && lacking.into_iter().all(is_given_up))
    }

    /// The sampled matches whose witnesses have yet to come.
    pub fn unsigned(&self) -> Vec<AgentId> {
        self.sketch.iter().filter(|&it| !self.has_answered(it)).collect()
    }

    /// How many of the matches' witnesses are still to come, unless they are too few to wait for.
    pub fn unsigned_matches(&self) -> usize {
        let lacking = self.sketch.iter().filter(|&it| !self.has_answered(it)).count();
        if lacking > self.stragglers() { lacking } else { 0 }
    }

    pub fn is_trial(&self) -> bool {
        self.request.prompt.errand == Some(Errand::Trial)
    }

    /// Whether few of the non-matches' witnesses are still worth waiting for.
    pub fn has_enough_others(&self, is_given_up: impl Fn(AgentId) -> bool) -> bool {
        let coming =
            self.complement.iter().filter(|&it| !self.has_answered(it) && !is_given_up(it));
        coming.count() <= self.complement.iter().count() / NON_MATCHES_PER_STRAGGLER
    }

    /// How many matches' witnesses need not be waited for. The last to come are from the slowest
    /// stores, so groups need them all.
    fn stragglers(&self) -> usize {
        if self.sketch.cutoff() == Cutoff::ALL || self.request.prompt.options.group_by.is_some() {
            0
        } else {
            Sketch::MATCHES / Sketch::MATCHES_PER_STRAGGLER
        }
    }

    /// Whether any host of the samples has signed.
    pub fn has_a_witness(&self) -> bool {
        let is_held =
            |it| matches!(self.witnesses.get(&it), Some(Slot::Held(..) | Slot::Contradicted(..)));
        self.complement.iter().chain(self.sketch.iter()).any(is_held)
    }

    pub fn was_requested(&self, agent: AgentId) -> bool {
        self.witnesses.contains_key(&agent)
    }

    fn has_answered(&self, agent: AgentId) -> bool {
        self.witnesses.get(&agent).is_some_and(|slot| !matches!(slot, Slot::Requested))
    }

    /// Whether to check a witness's signature. An unrequested witness must be forged, so it is
    /// checked, to convict the relay.
    pub fn should_verify(&self, witness: &Witness) -> bool {
        match self.witnesses.get(&witness.agent) {
            None | Some(Slot::Requested) => true,
            Some(Slot::Held(held, _)) => **held != *witness,
            Some(Slot::Closed | Slot::Contradicted(..)) => false,
        }
    }

    /// Returns whether the witness was one that the query had requested and lacked.
    pub fn insert(&mut self, now: Time, witness: Checked, topology: &Topology) -> bool {
        let (slot, was_lacking) = match self.witnesses.get(&witness.agent) {
            Some(Slot::Requested) => {
                let secret = topology.registry.agent_secret(&topology.key, witness.agent);
                let opening =
                    Opening::of(&witness, &secret, &self.digest, self.request.prompt.wording());
                self.last_witness = Some((now, witness.agent));
                (opening.map_or(Slot::Closed, |it| Slot::Held(witness, it)), true)
            }
            Some(&Slot::Held(held, opening)) if held != witness => {
                (Slot::Contradicted(held, opening), false)
            }
            None => (Slot::Closed, false),
            _ => return false,
        };
        self.witnesses.insert(witness.agent, slot);
        was_lacking
    }

    /// What the query's answer is made from. Witnesses are not withheld from a query that was cut short.
    pub fn result(&self, now: Time, receipts: &Receipts, is_complete: bool) -> (Asked, Sampled) {
        let asked = Asked {
            expression: self.request.prompt.expression.clone(),
            options: self.request.prompt.options.clone(),
            times: [self.request.unix_ms, self.request.unix_ms_at(now)],
            query: self.query.clone(),
            index: self.index,
            scope: Arc::clone(&self.request.scope),
            impostors: self.impostors.clone(),
        };
        let sampled = self.sketch.iter().chain(self.complement.iter());
        let witnesses = sampled.filter_map(|agent| self.witness(agent, receipts)).collect();
        let lacking = Vec::from_iter(self.sketch.iter().filter(|&it| !self.has_answered(it)));
        let are_few = lacking.len() <= self.stragglers() || !is_complete;
        let not_awaited =
            lacking.into_iter().filter(|&it| are_few || !self.was_requested(it)).collect();
        let (matches, complement) = (self.sketch.clone(), self.complement.clone());
        (asked, Sampled { matches, complement, witnesses, not_awaited })
    }

    /// The agent's witness, if it came and agrees with the agent's receipt.
    fn witness(&self, agent: AgentId, receipts: &Receipts) -> Option<(Checked, Opening)> {
        let (&Slot::Held(witness, opening) | &Slot::Contradicted(witness, opening)) =
            self.witnesses.get(&agent)?
        else {
            return None;
        };
        (receipts.verdict(agent, self.index)? == opening.verdict).then_some((witness, opening))
    }
}
