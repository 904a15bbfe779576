//! What comes for an answer after it.
//!
//! An answer cannot wait for every host, since a late one has so far sent the same bytes as a dead one.
//! So its sweep listens on, and the verdicts that then come are kept apart from the answer.

use std::{collections::BTreeSet, sync::Arc};

use tallyproof_registry::{AgentId, Registry, RelayId, StoreId};
use tallyproof_sketch::{AgentSet, QueryId, Verdict};

use super::{
    Querier,
    fleet_state::FleetState,
    receipts::{Presence, Receipts},
    scope::Scope,
};
use crate::{
    Time,
    tuning::TUNING,
    wire::{Route, Seats},
};

const INTERRUPTED: &str = "the querier was frozen while it listened for late hosts, or handed its sweep \
    to another";
const NO_ROUTE: &str = "every route through the relays to some missing host failed while the querier \
    listened for late hosts";
const SLOW_STORE: &str = "the store of some missing host was too slow to be asked in full";

/// The hosts that an answer lists as unheard, and whose verdict on that very query came after it.
#[derive(Clone)]
pub struct Late {
    pub answer: QueryId,
    /// The version that the query was asked under.
    pub registry: Arc<Registry>,
    /// Each of these is in order of ID.
    pub matched: Vec<AgentId>,
    pub failed: Vec<AgentId>,
    pub not_matched: Vec<AgentId>,
    /// Those that were listened for in vain.
    pub silent: Vec<AgentId>,
    /// Why one of those may have been missed, if it may.
    pub gap: Option<&'static str>,
    /// Whether every route that lasted to some silent host was too new for that host to know of it.
    pub had_only_new_routes: bool,
}

impl Late {
    /// For an answer that lacks no host.
    pub(super) fn of_nobody(answer: QueryId, registry: Arc<Registry>) -> Self {
        let [matched, failed, not_matched, silent] = Default::default();
        Self {
            answer,
            registry,
            matched,
            failed,
            not_matched,
            silent,
            gap: None,
            had_only_new_routes: false,
        }
    }

    /// Whether the silent hosts knew of their relays, and are still reached as they were in the newest version
    /// that has been published. Relays follow that before sweeps do, and drop the receipts of a host that it has
    /// taken from them.
    pub fn is_undisturbed_by(&self, newest: &Registry) -> bool {
        let old = &*self.registry;
        let is_member = |it: &AgentId| {
            newest.agents.get(it.index()).is_some_and(|it| it.counts_in(newest.version))
        };
        let way_to = |registry: &Registry, store: StoreId| {
            let relays = registry.relays_above(store).into_iter();
            let shunned = registry.shunned.range((store, RelayId(0))..=(store, RelayId(u32::MAX)));
            let relays = Vec::from_iter(relays.map(|it| registry.relays[it.index()].clone()));
            (relays, shunned.count(), registry.uses_lan(store))
        };
        let stores = BTreeSet::from_iter(self.silent.iter().map(|it| old.agents[it.index()].store));
        let is_same_way = |store| {
            (&old.queriers, &old.rotations) == (&newest.queriers, &newest.rotations)
                && way_to(old, store) == way_to(newest, store)
        };
        !self.had_only_new_routes
            && (old.version == newest.version
                || (self.silent.iter().all(is_member) && stores.into_iter().all(is_same_way)))
    }
}

/// Follows the hosts that one query's answers lack.
pub struct Listener {
    answers: Vec<QueryId>,
    index: usize,
    scope: Arc<Scope>,
    /// Each part that has any, with their seats.
    unheard: Vec<(usize, Seats)>,
    /// The number of the last ping before it began.
    first_ping: u64,
    was_frozen: bool,
}

impl Listener {
    /// In the parts that were `not_awaited`, an answer lists only the hosts in its scope.
    pub fn new(
        (answers, index): (Vec<QueryId>, usize),
        scope: Arc<Scope>,
        receipts: &Receipts,
        not_awaited: &[usize],
        first_ping: u64,
    ) -> Self {
        let listed = |part: usize| {
            let unheard = receipts.seats(part, Presence::Unheard);
            let is_awaited = not_awaited.binary_search(&part).is_err();
            let unheard = if is_awaited { unheard } else { unheard & scope.seats[part] };
            (part, unheard | receipts.seats(part, Presence::Away))
        };
        let unheard = (0..scope.seats.len()).map(listed).filter(|it| !it.1.is_empty()).collect();
        Self { answers, index, scope, unheard, first_ping, was_frozen: false }
    }

    /// A record for each of its answers. Their sweep began at `began`.
    pub fn close(
        self,
        receipts: &Receipts,
        (began, was_awake): (Time, bool),
        fleet: &FleetState,
    ) -> Vec<Late> {
        let has_held =
            |route: &Route| route.iter().all(|&it| fleet.pings.has_lasted(it, self.first_ping));
        let was_known = |store, route: &Route| {
            route.last().is_some_and(|&it| fleet.changed_paths.was_known(began, store, it))
        };
        let gap = [
            (!self.has_heard_all(receipts) && (!was_awake || self.was_frozen), INTERRUPTED),
            (!self.has_had_routes(receipts, |_, it| has_held(it)), NO_ROUTE),
            (self.may_have_spared_some(receipts), SLOW_STORE),
        ];
        let gap = gap.into_iter().find_map(|(is_so, why)| is_so.then_some(why));
        let had_only_new_routes = gap.is_none()
            && !self.has_had_routes(receipts, |store, it| has_held(it) && was_known(store, it));
        let late = Late { gap, had_only_new_routes, ..self.so_far(receipts) };
        self.answers.iter().map(|&answer| Late { answer, ..late.clone() }).collect()
    }

    pub fn has_heard_all(&self, receipts: &Receipts) -> bool {
        let is_heard = |&(part, seats): &_| receipts.seats(part, Presence::Heard) & seats == seats;
        self.unheard.iter().all(is_heard)
    }

    /// Whether each host that it still lacks has had a route that `is_sound`.
    fn has_had_routes(
        &self,
        receipts: &Receipts,
        is_sound: impl Fn(StoreId, &Route) -> bool,
    ) -> bool {
        self.unheard.iter().all(|&(part, seats)| {
            let store = receipts.topology.parts[part].id.store;
            (seats - receipts.seats(part, Presence::Heard)).is_empty()
                || receipts.topology.routes(part).iter().any(|it| is_sound(store, it))
        })
    }

    /// Whether some host that it still lacks, and that should be running, may never have been asked.
    fn may_have_spared_some(&self, receipts: &Receipts) -> bool {
        self.unheard.iter().any(|&(part, seats)| {
            !(seats & receipts.seats(part, Presence::Unheard)).is_empty()
                && self.was_behind(part, receipts)
        })
    }

    /// Whether the part's store was so far behind that its relays may have spared some of its hosts. They
    /// do not say whom they have asked. Some part then had more than a few hosts come late, or had a late
    /// one and lacked most.
    fn was_behind(&self, part: usize, receipts: &Receipts) -> bool {
        let store = receipts.topology.parts_beside(part);
        let first = self.unheard.partition_point(|it| it.0 < store.start);
        self.unheard[first..].iter().take_while(|it| it.0 < store.end).any(|&(part, seats)| {
            let [heard, unheard] =
                [Presence::Heard, Presence::Unheard].map(|it| receipts.seats(part, it));
            let (late, lacked) = ((seats & heard).len(), (seats & (heard | unheard)).len());
            late > TUNING.few_hosts
                || (late > 0 && lacked > (heard - seats).len().max(TUNING.few_hosts))
        })
    }

    fn so_far(&self, receipts: &Receipts) -> Late {
        let hosts = |verdict: Option<Verdict>| {
            let of_part = |&(part, seats): &(usize, Seats)| {
                let heard = seats & receipts.seats(part, Presence::Heard);
                let said = |verdict| receipts.said(part, self.index, verdict) & seats;
                // An agent speaks only for its own host, so a match that its labels rule out fails.
                let impostors = || said(Verdict::Match) - self.scope.could_match[part];
                let seats = match verdict {
                    None => seats - heard,
                    _ if heard.is_empty() => heard,
                    Some(Verdict::Error) => said(Verdict::Error) | impostors(),
                    Some(verdict) => said(verdict) - impostors(),
                };
                receipts.topology.agents(part, seats)
            };
            // For thousands of hosts a bitmap is several times quicker than sorting.
            AgentSet::from_iter(self.unheard.iter().flat_map(of_part)).iter().collect()
        };
        Late {
            answer: QueryId::default(),
            registry: Arc::clone(&receipts.topology.registry),
            matched: hosts(Some(Verdict::Match)),
            failed: hosts(Some(Verdict::Error)),
            not_matched: hosts(Some(Verdict::NoMatch)),
            silent: hosts(None),
            gap: Some(INTERRUPTED),
            had_only_new_routes: false,
        }
    }
}

impl Querier {
    /// For each round of pings. A querier that has been frozen may have lost receipts.
    pub(super) fn note_awake(&mut self, now: Time) {
        if self.awake_at.replace(now).is_some_and(|at| now - at >= TUNING.long_patience) {
            let sweeps = self.sweeps.iter_mut().chain(&mut self.closed);
            sweeps.flat_map(|it| &mut it.listeners).for_each(|it| it.was_frozen = true);
        }
    }

    pub(super) fn has_an_open_record(&self) -> bool {
        let mut listening =
            self.sweeps.iter().chain(&self.closed).filter(|it| !it.listeners.is_empty());
        self.awake_at.is_some_and(|now| listening.any(|it| now < it.listens_until()))
    }

    /// What has come for an answer whose record is open, if that has more than `known` matches.
    pub fn late_so_far(&self, answer: QueryId, known: usize) -> Option<Late> {
        self.sweeps.iter().chain(&self.closed).find_map(|sweep| {
            let (listeners, receipts) = (&sweep.listeners, &sweep.receipts);
            let listener = listeners.iter().find(|it| it.answers.contains(&answer))?;
            let matches = |&(part, seats): &(usize, Seats)| {
                (receipts.said(part, listener.index, Verdict::Match)
                    & seats
                    & listener.scope.could_match[part])
                    .len()
            };
            let has_come =
                |it: &&(usize, Seats)| !(receipts.seats(it.0, Presence::Heard) & it.1).is_empty();
            let has_news =
                listener.unheard.iter().filter(has_come).map(matches).sum::<usize>() > known;
            has_news.then(|| Late { answer, ..listener.so_far(receipts) })
        })
    }
}
