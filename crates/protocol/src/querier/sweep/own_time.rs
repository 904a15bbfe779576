//! Time that the querier or the caller has kept from the fleet is not held against any host.

use std::time::Duration;

use tallyproof_sketch::HostCounts;

use super::{OpenQuery, OpenSweep};
use crate::{Time, tuning::TUNING, wire::Seats};

/// A shorter gap between two ticks may be one tick's work.
const SHORTEST_FREEZE: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct Freezes {
    total: Duration,
    was_last_tick_late: bool,
}

impl OpenSweep {
    /// A frozen querier repeats no order and reads no reply, so the sweep's clocks stop with it. One
    /// that is late tick after tick has too much to do, which the pace must learn.
    pub(super) fn skip_freeze(&mut self, now: Time) {
        let gap = now - self.tick_at;
        let is_late = gap >= SHORTEST_FREEZE;
        if !std::mem::replace(&mut self.freezes.was_last_tick_late, is_late) && is_late {
            self.freezes.total += gap;
            self.usually_done_at = self.usually_done_at + gap;
            self.flows.iter_mut().for_each(|flow| flow.skip(gap));
        }
    }

    pub fn awake_for(&self, now: Time) -> Duration {
        now - (self.started_at + self.freezes.total)
    }

    /// Whether the querier was frozen in it, or ended it early.
    pub fn was_interrupted(&self) -> bool {
        self.is_cut_short || !self.freezes.total.is_zero()
    }

    /// Whether a query that is in a hurry would be `suspect` only for receipts or witnesses that one
    /// with all its time would still wait for.
    pub(super) fn is_too_soon_to_blame(&self, now: Time, query: &OpenQuery) -> bool {
        let began = query.request.asked_at + self.freezes.total;
        let last_moment = began + TUNING.usual_time;
        query.request.deadline < last_moment
            && (self.awaits_receipts_that_decide((now, last_moment), query)
                || self.awaits_witnesses_that_decide((now, last_moment), query))
    }

    fn awaits_receipts_that_decide(&self, (now, last): (Time, Time), query: &OpenQuery) -> bool {
        let topology = &self.receipts.topology;
        let tolerance = topology.registry.settings.into();
        let decide_among = |seats: &dyn Fn(usize) -> Seats| {
            let (mut all, mut coming) = (HostCounts::default(), 0);
            for (part, flow) in self.flows.iter().enumerate().filter(|it| query.waits_for(it.0)) {
                let counts = self.receipts.counts_of(part, seats(part));
                all += counts;
                coming += if now < flow.patient_until(last) { counts.unheard } else { 0 };
            }
            let (heard, unheard) = (all.heard + coming, all.unheard - coming);
            all.exceeds(tolerance) && !HostCounts { heard, unheard, ..all }.exceeds(tolerance)
        };
        decide_among(&|part| topology.parts[part].seats)
            || decide_among(&|part| query.request.scope.seats[part])
    }

    fn awaits_witnesses_that_decide(&self, (now, last): (Time, Time), query: &OpenQuery) -> bool {
        let (topology, unsigned) = (&self.receipts.topology, query.unsigned());
        let parts = unsigned.iter().filter_map(|&it| Some(topology.place(it)?.part as usize));
        let is_overdue =
            |&it: &usize| self.flows[it].witnesses_due_at(topology.routes(it).len(), last) <= now;
        let spoil = |witnesses: usize| witnesses * 10 > query.sketch.iter().count();
        spoil(unsigned.len()) && !spoil(parts.filter(is_overdue).count())
    }
}
