//! One query of a sweep: its sample, and the witnesses that have come for it.

use std::sync::Arc;

use rand::{CryptoRng, RngExt, SeedableRng, rngs::StdRng};
use rustc_hash::{FxHashMap, FxHashSet};
use tallyproof_registry::{AgentId, Bytes};
use tallyproof_sketch::{
    Checked, Cutoff, Digest, Opening, Query, Sketch, Verdict, WaitedFor, Witness,
};

use super::{Receipts, low_ranks::LowRanks, receipts::Opened, texts::Groups};
use crate::{
    Time,
    querier::{
        Topology,
        coverage::{Asked, Sampled},
        queue::Request,
    },
    wire::{MAX_TAKEOVERS, SignedSweep},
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
    pub(super) low_ranks: LowRanks,
    /// How many receipts say `match`.
    pub matched: u32,
    /// If its receipts have fingerprints, until it is answered.
    pub(super) groups: Option<Groups>,
    witnesses: FxHashMap<AgentId, Slot>,
    /// The sampled hosts that are known to be among those. It is small enough to stay in the cache.
    requested: FxHashSet<AgentId>,
    pub last_witness: Option<(Time, AgentId)>,
    /// The share of the samples that has been requested, unless they have changed since.
    requested_share: Option<f64>,
    /// Whether witnesses have been requested since this query was last recorded in
    /// `EarlierMatches`. Relays see those requests, and could hide the same hosts from another
    /// query.
    pub has_shown_more: bool,
    /// Its last wait, if that has ended before its turn to be answered.
    pub(super) waited_for: Option<WaitedFor>,
    pub is_answered: bool,
    /// How many times its sweep has been resumed. Earlier sweepers may have requested any witness.
    pub takeovers: u8,
    /// For batch verification.
    pub rng: StdRng,
}

enum Slot {
    Requested(Time),
    /// The witness has arrived, and is validly signed. Of the opening only the salt is known, since
    /// the rest is in a receipt that may have yet to come.
    Held(Checked, Opening),
    /// The agent's witness is validly signed, but was not requested.
    Closed,
    /// A witness is held, and the agent has signed a different witness too. Any more are ignored.
    Contradicted(Checked, Opening),
}

impl OpenQuery {
    pub fn new(
        mut request: Request,
        (index, grouped_before): (usize, usize),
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
            groups: (request.prompt.options.needs_fingerprints())
                .then(|| Groups::new(grouped_before, query.digest())),
            request,
            index,
            digest: query.digest(),
            query,
            sketch: Sketch::new(key, Sketch::MATCHES),
            complement: Sketch::new(key, Sketch::NON_MATCHES),
            low_ranks: LowRanks::default(),
            matched: 0,
            witnesses: FxHashMap::default(),
            requested: FxHashSet::default(),
            last_witness: None,
            requested_share: None,
            has_shown_more: false,
            waited_for: None,
            is_answered: false,
            takeovers: 0,
            rng: StdRng::from_rng(rng),
        }
    }

    /// The number in each caller's answer ID. An earlier sweeper's answer may differ, so its ID must too.
    pub fn callers(&self) -> impl Iterator<Item = u8> + use<> {
        let first = self.takeovers * (u8::MAX / (MAX_TAKEOVERS + 1) + 1);
        (first..=u8::MAX).take(self.request.callers.len())
    }

    /// Once most of the fleet has been heard, a query waits only for the parts that could match.
    pub fn waits_for(&self, part: usize) -> bool {
        self.doubts_fleet || self.is_about(part)
    }

    pub fn is_about(&self, part: usize) -> bool {
        self.has_empty_scope || !self.request.scope.seats[part].is_empty()
    }

    /// An agent speaks only for its own host, so a match that its labels rule out is a failure.
    pub fn vet(&mut self, new: &mut Opened) {
        let impostors =
            new.fail_matches_outside(self.index, self.request.scope.could_match[new.part]);
        self.impostors.extend(impostors);
    }

    pub fn take_receipts(&mut self, new: &Opened) {
        let matched = new.matched(self.index);
        self.matched += matched.len() as u32;
        for (sketch, seats) in
            [(&mut self.sketch, matched), (&mut self.complement, new.seats - matched)]
        {
            let seats = self.low_ranks.candidates(sketch, new.part, seats);
            new.agents(seats).for_each(|agent| sketch.insert(agent));
        }
        if let Some(groups) = &mut self.groups {
            let all = new.fingerprints(self.index, groups.named.slot);
            all.for_each(|(place, fingerprint)| groups.take_match(place, fingerprint));
        }
        self.requested_share = None;
    }

    /// The hosts to request witnesses from, now that this share of the fleet has been heard. As
    /// large a share of each sample, counting from its lowest rank, will probably stay in it.
    pub fn request_due(&mut self, now: Time, share: f64) -> Vec<AgentId> {
        if self.requested_share.replace(share) == Some(share) {
            return Vec::new();
        }
        let likely = |capacity: usize| (capacity as f64 * share * 1.05).ceil() as usize;
        let matches = self.sketch.iter().take(likely(Sketch::MATCHES));
        let due = matches.chain(self.complement.iter().take(likely(Sketch::NON_MATCHES)));
        let new = Vec::from_iter(
            due.filter(|&it| self.requested.insert(it) && !self.witnesses.contains_key(&it)),
        );
        self.witnesses.extend(new.iter().map(|&agent| (agent, Slot::Requested(now))));
        self.has_shown_more |= !new.is_empty();
        new
    }

    /// Expects a witness of a host that is in neither sample, or not yet.
    pub fn request_extra(&mut self, now: Time, agent: AgentId) {
        self.witnesses.insert(agent, Slot::Requested(now));
    }

    /// Whether the matches' witnesses that are still to come are few, or all given up.
    pub fn has_enough_matches(&self, is_given_up: impl Fn(AgentId) -> bool) -> bool {
        let lacking = self.unsigned();
        lacking.len() <= self.stragglers() || lacking.into_iter().all(is_given_up)
    }

    /// Whether an answer would be `suspect` for lack of several witnesses.
    pub fn lacks_many_witnesses(&self) -> bool {
        self.unsigned().len() > (self.sketch.iter().count() / 10).max(2)
    }

    /// The sampled matches whose witnesses have yet to come.
    pub fn unsigned(&self) -> Vec<AgentId> {
        self.sketch.iter().filter(|&it| !self.has_answered(it)).collect()
    }

    /// Whether chance chose this host to testify. Stolen agents can all claim to be among a few matches.
    pub fn has_drawn(&self, verdict: Option<Verdict>) -> bool {
        verdict != Some(Verdict::Match) || self.sketch.cutoff() != Cutoff::ALL
    }

    /// Whether few of the non-matches' witnesses are still worth waiting for.
    pub fn has_enough_others(&self, is_given_up: impl Fn(AgentId) -> bool) -> bool {
        let coming =
            self.complement.iter().filter(|&it| !self.has_answered(it) && !is_given_up(it));
        coming.count() <= self.complement.iter().count() / NON_MATCHES_PER_STRAGGLER
    }

    /// How many matches' witnesses need not be waited for.
    fn stragglers(&self) -> usize {
        if self.sketch.cutoff() == Cutoff::ALL {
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
        self.witnesses.get(&agent).is_some_and(|slot| !matches!(slot, Slot::Requested(_)))
    }

    /// Whether to check a witness's signature. An unrequested witness must be forged, so it is
    /// checked, to convict the relay.
    pub fn should_verify(&self, witness: &Witness) -> bool {
        match self.witnesses.get(&witness.agent) {
            None | Some(Slot::Requested(_)) => true,
            Some(Slot::Held(held, _)) => **held != *witness,
            Some(Slot::Closed | Slot::Contradicted(..)) => false,
        }
    }

    /// Returns when the query requested the witness, if it still lacked it.
    pub fn insert(&mut self, now: Time, witness: Checked, topology: &Topology) -> Option<Time> {
        if self.takeovers > 0 {
            self.witnesses.entry(witness.agent).or_insert(Slot::Requested(now));
        }
        let (slot, requested_at) = match self.witnesses.get(&witness.agent) {
            Some(&Slot::Requested(at)) => {
                let secret = topology.registry.agent_secret(&topology.key, witness.agent);
                let opening = Opening::new(&secret, &self.digest, Verdict::NoMatch);
                self.last_witness = Some((now, witness.agent));
                (Slot::Held(witness, opening), Some(at))
            }
            Some(&Slot::Held(held, opening)) if held != witness => {
                (Slot::Contradicted(held, opening), None)
            }
            None => (Slot::Closed, None),
            _ => return None,
        };
        self.witnesses.insert(witness.agent, slot);
        requested_at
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
            named: self.groups.as_ref().map(|it| it.named.clone()),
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
        let fingerprint =
            self.groups.as_ref().and_then(|it| receipts.fingerprint(agent, it.named.slot));
        let (verdict, fingerprint) =
            (receipts.verdict(agent, self.index)?, fingerprint.unwrap_or_default());
        let opening = Opening { verdict, fingerprint, ..opening };
        (opening.seal(self.request.prompt.wording()) == witness.seal).then_some((witness, opening))
    }
}
