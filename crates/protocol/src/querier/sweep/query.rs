//! One query of a sweep: its sample, and the witnesses that have come for it.

use std::{iter, sync::Arc};

use rand::{CryptoRng, RngExt, SeedableRng, rngs::StdRng};
use rustc_hash::FxHashMap;
use tallyproof_registry::{AgentId, Bytes};
use tallyproof_sketch::{
    Checked, Cutoff, Digest, Opening, Query, Rank, Sketch, Verdict, WaitedFor, Witness,
};

use super::{
    Opened, Receipts,
    groups::Groups,
    low_ranks::{LowRanks, Sieve},
    summons::Summons,
};
use crate::{
    Time,
    querier::{
        Scope, Topology,
        blame::Shown,
        coverage::{Asked, Sampled},
        queue::{MAX_CALLERS, Request},
    },
    wire::SignedSweep,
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
    /// See [`Receipts::may_lack_much`].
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
    /// For `sketch` and for `complement`.
    of_matches: Summons,
    of_others: Summons,
    /// Since when it may ask for witnesses.
    pub(super) turn_at: Option<Time>,
    pub last_witness: Option<(Time, AgentId)>,
    /// Whether witnesses have been requested since this query was last recorded in
    /// `EarlierMatches`. Relays see those requests, and could hide the same hosts from another
    /// query.
    pub has_shown_more: bool,
    /// Its last wait, if that has ended before its turn to be answered.
    pub(super) waited_for: Option<WaitedFor>,
    pub is_answered: bool,
    /// How many times its sweep has been resumed. Earlier sweepers may have requested any witness.
    pub takeovers: u8,
    /// For batch verification, and to draw probes.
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

impl Slot {
    fn is_filled(&self) -> bool {
        !matches!(self, Self::Requested(_))
    }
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
            of_matches: Summons::default(),
            of_others: Summons::default(),
            turn_at: None,
            last_witness: None,
            has_shown_more: false,
            waited_for: None,
            is_answered: false,
            takeovers: 0,
            rng: StdRng::from_rng(rng),
        }
    }

    /// The number in each caller's answer ID. An earlier sweeper's answer may differ, so its ID must too.
    pub fn callers(&self) -> impl Iterator<Item = u8> + use<> {
        let first = self.takeovers * MAX_CALLERS;
        (first..=first + (MAX_CALLERS - 1)).take(self.request.callers.len())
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
        if !new.matched(self.index).is_empty() {
            let could_match = self.request.scope.could_match[new.part];
            self.impostors.extend(new.fail_matches_outside(self.index, could_match));
        }
    }

    /// `None` once it takes no more receipts.
    pub(super) fn sieve(&self) -> Option<(Sieve, Arc<Scope>)> {
        let sieve = || self.low_ranks.sieve(&self.sketch, &self.complement);
        (!self.is_answered).then(|| (sieve(), Arc::clone(&self.request.scope)))
    }

    pub fn take_receipts(&mut self, new: &Opened) {
        let (matched, candidates) = (new.matched(self.index), new.candidates(self.index));
        let matches = matched.len();
        self.matched += matches as u32;
        self.of_matches.heard += matches;
        self.of_others.heard += new.len() - matches;
        for (seat, agent) in candidates.iter().zip(new.agents(candidates)) {
            let (sketch, summons) = match matched.contains(seat) {
                true => (&mut self.sketch, &mut self.of_matches),
                false => (&mut self.complement, &mut self.of_others),
            };
            summons
                .offer(sketch, agent, || self.witnesses.get(&agent).is_some_and(Slot::is_filled));
        }
        if let Some(groups) = &mut self.groups {
            let all = new.fingerprints(self.index, groups.named.slot);
            all.for_each(|(place, fingerprint)| groups.take_match(place, fingerprint));
        }
    }

    /// The hosts to request witnesses from, now that this share of the fleet has been heard.
    pub fn request_due(&mut self, now: Time, share: f64) -> Vec<AgentId> {
        let matches = iter::from_fn(|| self.of_matches.next_due(&self.sketch, share));
        let others = iter::from_fn(|| self.of_others.next_due(&self.complement, share));
        let new =
            Vec::from_iter(matches.chain(others).filter(|it| !self.witnesses.contains_key(it)));
        self.witnesses.extend(new.iter().map(|&agent| (agent, Slot::Requested(now))));
        self.has_shown_more |= !new.is_empty();
        new
    }

    /// For `EarlierMatches`, which must then be told.
    pub fn show(&mut self) -> Shown<'_> {
        self.has_shown_more = false;
        let (matches, decoys) = (self.sketch.iter().collect(), self.complement.iter().collect());
        let (prompt, index, matched) = (&self.request.prompt, self.index, self.matched);
        Shown { prompt, index, matched, matches, decoys }
    }

    /// Expects a witness of a host that is in neither sample, or not yet.
    pub fn request_extra(&mut self, now: Time, agent: AgentId) {
        self.witnesses.entry(agent).or_insert(Slot::Requested(now));
    }

    /// Whether the matches' witnesses that are still to come are few, or all given up.
    pub fn has_enough_matches(&self, is_given_up: impl Fn(AgentId) -> bool) -> bool {
        let mut lacking = self.of_matches.unsigned();
        lacking.len() <= self.stragglers() || lacking.all(is_given_up)
    }

    /// Whether an answer would be `suspect` for lack of witnesses.
    pub fn is_short_of_witnesses(&self) -> bool {
        self.of_matches.unsigned().len() > self.sketch.iter().len() / 10
    }

    /// The same for lack of several.
    pub fn lacks_many_witnesses(&self) -> bool {
        self.is_short_of_witnesses() && self.of_matches.unsigned().len() > 2
    }

    /// The sampled matches that have yet to sign, if it is short of witnesses, and lacks no more than `most`.
    pub fn last_needed(&self, most: usize) -> impl Iterator<Item = AgentId> {
        let unsigned = self.of_matches.unsigned();
        let are_needed = unsigned.len() <= most && self.is_short_of_witnesses();
        unsigned.take_while(move |_| are_needed)
    }

    /// How many hosts of its samples have yet to sign.
    pub(super) fn owed(&self) -> usize {
        self.of_matches.unsigned().len() + self.of_others.unsigned().len()
    }

    /// The sampled matches whose witnesses have yet to come.
    pub fn unsigned(&self) -> Vec<AgentId> {
        self.of_matches.unsigned().collect()
    }

    /// Whether chance chose this host to testify. Stolen agents can all claim to be among a few matches.
    pub fn has_drawn(&self, verdict: Option<Verdict>) -> bool {
        verdict != Some(Verdict::Match) || self.sketch.cutoff() != Cutoff::ALL
    }

    /// Whether few of the non-matches' witnesses are still worth waiting for.
    pub fn has_enough_others(&self, is_given_up: impl Fn(AgentId) -> bool) -> bool {
        let mut coming = self.of_others.unsigned().filter(|&it| !is_given_up(it));
        coming.nth(self.complement.iter().len() / NON_MATCHES_PER_STRAGGLER).is_none()
    }

    /// How many matches' witnesses need not be waited for.
    pub(super) fn stragglers(&self) -> usize {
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

    /// `None` unless the host's witness has been requested, and has yet to come.
    pub fn requested_at(&self, agent: AgentId) -> Option<Time> {
        let Slot::Requested(at) = self.witnesses.get(&agent)? else { return None };
        Some(*at)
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
        let rank = Rank::of(&self.sketch.key, witness.agent);
        self.of_matches.strike_off(rank, witness.agent);
        self.of_others.strike_off(rank, witness.agent);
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
        let lacking = self.unsigned();
        let are_few = lacking.len() <= self.stragglers() || !is_complete;
        let not_awaited =
            lacking.into_iter().filter(|&it| are_few || !self.was_requested(it)).collect();
        let (matches, complement) = (self.sketch.clone(), self.complement.clone());
        let ranked = self.low_ranks.known();
        (asked, Sampled { matches, complement, witnesses, not_awaited, ranked })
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
