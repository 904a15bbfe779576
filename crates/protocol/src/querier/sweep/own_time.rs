//! Time that the querier or the caller has kept from the fleet is not held against any host.

use std::time::Duration;

use tallyproof_sketch::{HostCounts, WaitedFor};

use super::{OpenQuery, OpenSweep, flow::Phase, patience::Terms};
use crate::{Time, tuning::TUNING, wire::Seats};

/// A shorter gap between two ticks may be one tick's work.
const SHORTEST_FREEZE: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct Freezes {
    total: Duration,
    /// How long after its time the present tick has come.
    pub lateness: Duration,
    /// The parts whose first orders the latest tick has written.
    just_begun: Vec<usize>,
}

impl OpenSweep {
    /// A frozen querier repeats no order and reads no reply, so the sweep's clocks stop with it. One
    /// that is late tick after tick has too much to do, which the pace must learn.
    ///
    /// Call it before the replies are checked, which a freeze makes look late.
    pub fn note_freeze(&mut self, now: Time) {
        let gap = now - self.tick_at;
        self.is_cut_short |= gap > TUNING.wary_patience;
        let last_gap = std::mem::replace(&mut self.freezes.lateness, gap);
        if last_gap < SHORTEST_FREEZE && gap >= SHORTEST_FREEZE {
            self.freezes.total += gap;
            self.usually_done_at = self.usually_done_at + gap;
            self.direct.skip(gap);
            self.flows.iter_mut().for_each(|flow| flow.skip(gap));
        }
    }

    /// Call it before a tick visits these parts.
    pub(super) fn note_first_orders(&mut self, now: Time, due: &[usize]) {
        let begins = |&&part: &&usize| {
            self.flows[part].phase == Phase::Unasked && self.flows[part].outlook.asked_at <= now
        };
        self.freezes.just_begun = due.iter().filter(begins).copied().collect();
    }

    /// A part's clocks start when its first order leaves, however late the tick was and however long it took.
    pub fn note_sent(&mut self, now: Time) {
        self.agenda.rest(now);
        for part in std::mem::take(&mut self.freezes.just_begun) {
            let flow = &mut self.flows[part];
            flow.outlook.asked_at = now;
            let due_at = flow.due_at();
            for time in [&mut flow.bulk_at, &mut flow.news_at, &mut flow.return_at] {
                *time = due_at.max(*time);
            }
            (flow.orders.began_at, flow.orders.sent_at) = (now, now);
        }
    }

    pub fn awake_for(&self, now: Time) -> Duration {
        now - (self.started_at + self.freezes.total)
    }

    /// Whether the querier was frozen in it, or ended it early.
    pub fn was_interrupted(&self) -> bool {
        self.is_cut_short || !self.freezes.total.is_zero()
    }

    /// `Some` while a query that is in a hurry would be `suspect` only for receipts or witnesses that one
    /// with all its time would still wait for.
    pub(super) fn wait_before_blaming(&self, now: Time, query: &OpenQuery) -> Option<WaitedFor> {
        let last = query.request.asked_at + self.freezes.total + TUNING.usual_time;
        (query.request.deadline < last).then_some(())?;
        if self.awaits_receipts_that_decide((now, last), query) {
            return Some(WaitedFor::MissingHosts);
        }
        self.awaits_witnesses_that_decide((now, last), query).then_some(WaitedFor::Witnesses)
    }

    fn awaits_receipts_that_decide(&self, (now, last): (Time, Time), query: &OpenQuery) -> bool {
        let topology = &self.receipts.topology;
        let tolerance = topology.registry.settings.into();
        let terms = Terms { patience: TUNING.short_patience, last_moment: last, deadline: last };
        let decide_among = |seats: &dyn Fn(usize) -> Seats| {
            let (mut all, mut coming) = (HostCounts::default(), 0);
            for (part, flow) in self.flows.iter().enumerate().filter(|it| query.waits_for(it.0)) {
                let counts = self.receipts.counts_of(part, seats(part));
                all += counts;
                if counts.unheard > 0 && now < self.usual_wait().of(flow, seats(part), terms).0 {
                    coming += counts.unheard;
                }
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
        let is_overdue = |&it: &usize| self.witnesses_given_up_at(&self.flows[it], last) <= now;
        let spoil = |witnesses: usize| witnesses * 10 > query.sketch.iter().count();
        spoil(unsigned.len()) && !spoil(parts.filter(is_overdue).count())
    }
}
