//! Queries ask for their witnesses in turn, oldest first, as the window allows. So too many questions cost
//! only the last of them, which are refused before any host has signed for them.

use tallyproof_sketch::Sketch;

use super::{OpenQuery, OpenSweep};
use crate::{
    Time,
    querier::{Ticket, pace::Limits},
    tuning::TUNING,
};

impl OpenQuery {
    pub fn awaits_turn(&self) -> bool {
        !self.is_answered && self.turn_at.is_none() && self.owed() > 0
    }
}

impl OpenSweep {
    /// Call it before each tick. Returns the callers whose turn would come too late.
    pub fn give_turns(&mut self, now: Time, others: &[Self], limits: &mut Limits) -> Vec<Ticket> {
        let mut owed: usize = others.iter().chain([&*self]).map(|it| it.owed(now)).sum();
        let place = |sweep: &Self, query: &OpenQuery| (!query.request.goes_first, sweep.started_at);
        let waiting = |sweep: &Self| {
            sweep.queries.iter().filter(|it| it.awaits_turn()).map(|it| place(sweep, it)).min()
        };
        let next_elsewhere = others.iter().filter_map(waiting).min();
        let is_prompt = self.lag.of_most() < TUNING.short_patience;
        let window = limits.window.size(now, self.size().hosts, self.median_trip, is_prompt);
        let has_waiting = self.queries.iter().any(OpenQuery::awaits_turn);
        let is_hidden = self.lag.is_hiding || has_waiting && self.find_hiding(now, None).is_some();
        let mut refused = Vec::new();
        for index in 0..self.queries.len() {
            let is_next = next_elsewhere.is_none_or(|it| place(self, &self.queries[index]) <= it);
            let (needed, query) = (self.needed_by(&self.queries[index]), &mut self.queries[index]);
            if !query.awaits_turn() {
                continue;
            }
            let is_last_chance =
                query.request.deadline <= now + self.median_trip + TUNING.wary_patience;
            // Relays can fill the window, and must not so get an answer refused that would show them hiding.
            if is_next && owed < window || is_last_chance && is_hidden {
                (query.turn_at, owed) = (Some(now), owed + needed);
            } else if is_last_chance {
                query.is_answered = true;
                refused.extend(query.request.callers.iter().map(|it| it.0));
            }
        }
        if !refused.is_empty() {
            limits.cap(self.size(), self.queries.iter().filter(|it| it.turn_at.is_some()).count());
        }
        refused
    }

    /// Whether most of its open queries await their turn, so that those of a further sweep would get none.
    pub fn is_backed_up(&self) -> bool {
        let open = self.queries.iter().filter(|it| !it.is_answered);
        !self.lag.is_hiding && open.clone().filter(|it| it.awaits_turn()).count() * 2 > open.count()
    }

    /// The witnesses that may be on their way. A queue keeps delivering, so those of a query that gets none
    /// are lost or withheld, and hold up no other.
    fn owed(&self, now: Time) -> usize {
        let is_fed = |it: &&OpenQuery| {
            let fed_at =
                it.turn_at.max(it.last_witness.map(|it| it.0)).filter(|_| it.turn_at.is_some());
            fed_at.is_some_and(|at| now - at < self.median_trip + TUNING.long_patience)
        };
        let open = self.queries.iter().filter(|it| !it.is_answered);
        open.filter(is_fed).map(|it| self.needed_by(it)).sum()
    }

    /// The witnesses that a query lacks, with those of the matches that have yet to be heard.
    fn needed_by(&self, query: &OpenQuery) -> usize {
        let coming = query.matched as usize * self.survey.pending / self.heard.max(1);
        query.owed() + coming.min(Sketch::MATCHES.saturating_sub(query.matched as usize))
    }
}
