//! What comes for an answer after it.
//!
//! An answer cannot wait for every host, since a late one has so far sent the same bytes as a dead one.
//! So its sweep listens on, and the verdicts that then come are kept apart from the answer.

use std::sync::Arc;

use tallyproof_registry::{AgentId, Registry};
use tallyproof_sketch::{QueryId, Verdict};

use super::{
    Event,
    scope::Scope,
    sweep::{OpenQuery, OpenSweep, Presence, Receipts},
};
use crate::{Time, tuning::TUNING, wire::Seats};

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
    /// False if the querier was frozen, and so may have missed some.
    pub is_complete: bool,
}

/// Follows the hosts that one query's answers lack.
pub struct Listener {
    answers: Vec<QueryId>,
    index: usize,
    scope: Arc<Scope>,
    /// Each part that has any, with their seats.
    unheard: Vec<(usize, Seats)>,
}

impl Listener {
    /// In the parts that were `not_awaited`, an answer lists only the hosts in its scope.
    pub fn new(query: &OpenQuery, receipts: &Receipts, not_awaited: &[usize]) -> Self {
        let scope = Arc::clone(&query.request.scope);
        let listed = |part: usize| {
            let unheard = receipts.seats(part, Presence::Unheard);
            let is_awaited = not_awaited.binary_search(&part).is_err();
            let unheard = if is_awaited { unheard } else { unheard & scope.seats[part] };
            (part, unheard | receipts.seats(part, Presence::Away))
        };
        let unheard = (0..scope.seats.len()).map(listed).filter(|it| !it.1.is_empty()).collect();
        let answers = query.callers().map(|caller| query.query.answer_id(caller)).collect();
        Self { answers, index: query.index, scope, unheard }
    }

    fn has_heard_all(&self, receipts: &Receipts) -> bool {
        let is_heard = |&(part, seats): &_| receipts.seats(part, Presence::Heard) & seats == seats;
        self.unheard.iter().all(is_heard)
    }

    /// One for each answer.
    fn close(self, receipts: &Receipts, is_complete: bool) -> impl Iterator<Item = Late> + use<> {
        let hosts = |verdict: Option<Verdict>| {
            let of_part = |&(part, seats): &(usize, Seats)| {
                let said = |verdict| receipts.said(part, self.index, verdict) & seats;
                // An agent speaks only for its own host, so a match that its labels rule out fails.
                let impostors = said(Verdict::Match) - self.scope.could_match[part];
                let seats = match verdict {
                    Some(Verdict::Error) => said(Verdict::Error) | impostors,
                    Some(verdict) => said(verdict) - impostors,
                    None => seats - receipts.seats(part, Presence::Heard),
                };
                receipts.topology.agents(part, seats)
            };
            let mut hosts = Vec::from_iter(self.unheard.iter().flat_map(of_part));
            hosts.sort_unstable();
            hosts
        };
        let late = Late {
            answer: QueryId::default(),
            registry: Arc::clone(&receipts.topology.registry),
            matched: hosts(Some(Verdict::Match)),
            failed: hosts(Some(Verdict::Error)),
            not_matched: hosts(Some(Verdict::NoMatch)),
            silent: hosts(None),
            is_complete,
        };
        self.answers.into_iter().map(move |answer| Late { answer, ..late.clone() })
    }
}

impl OpenSweep {
    pub(super) fn listens_until(&self) -> Time {
        self.started_at + TUNING.listen_for
    }

    /// Closes the late records that lack nobody, or all of them once the time is up.
    pub(super) fn close_records(&mut self, now: Time) -> Vec<Event> {
        let is_time = self.listens_until() <= now;
        // A querier that wakes so late has been frozen, and its socket may have overflowed.
        let was_awake = !self.is_cut_short && now - self.listens_until() < TUNING.long_patience;
        let receipts = &*self.receipts;
        let done = self.listeners.extract_if(.., |it| is_time || it.has_heard_all(receipts));
        let close = |it: Listener| {
            let is_complete = was_awake || it.has_heard_all(receipts);
            it.close(receipts, is_complete)
        };
        done.flat_map(close).map(|it| Event::Late(Box::new(it))).collect()
    }
}
