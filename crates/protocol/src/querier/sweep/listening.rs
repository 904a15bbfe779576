//! Keeps the late records of a sweep's answers.

use std::sync::Arc;

use super::OpenSweep;
use crate::{
    Time,
    querier::{
        fleet_state::FleetState,
        late::{Late, Listener},
    },
    tuning::TUNING,
};

impl OpenSweep {
    /// Opens the late record of a query that has been answered, without the parts that were `not_awaited`.
    pub fn listen(&mut self, index: usize, not_awaited: &[usize], first_ping: u64) {
        let query = &self.queries[index];
        let answers = query.callers().map(|caller| query.query.answer_id(caller)).collect();
        let scope = Arc::clone(&query.request.scope);
        let listener =
            Listener::new((answers, index), scope, &self.receipts, not_awaited, first_ping);
        self.listeners.push(listener);
    }

    pub fn listens_until(&self) -> Time {
        self.started_at + TUNING.listen_for
    }

    /// Closes the late records that lack nobody, or all of them once the time is up.
    pub fn close_records(&mut self, now: Time, fleet: &FleetState) -> Vec<Late> {
        let is_time = self.listens_until() <= now;
        // A querier that wakes so late has been frozen, and its socket may have overflowed.
        let was_awake = !self.is_cut_short && now - self.listens_until() < TUNING.long_patience;
        let receipts = &*self.receipts;
        let done = self.listeners.extract_if(.., |it| is_time || it.has_heard_all(receipts));
        done.flat_map(|it| it.close(receipts, (self.started_at, was_awake), fleet)).collect()
    }
}
