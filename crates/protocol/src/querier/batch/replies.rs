//! Takes in the replies from top relays. Receipts are checked at once, and reports are queued.

use std::sync::Arc;

use tallyproof_registry::RelayId;

use super::{Batch, Presence, State, trip::Trip};
use crate::{
    Time,
    wire::{Aggregate, Content, Mac, PartId, Reply, Route, SweepId, Up},
};

/// The most datagram MACs that a batch remembers, so that a flooding top relay cannot exhaust
/// memory.
const MAX_SEEN: usize = 1 << 18;

impl Batch {
    /// Whether the batch is in this sweep, and has not already taken this datagram.
    pub fn wants(&self, sweep: SweepId, datagram: &Mac) -> bool {
        self.joined_sweep(sweep).is_some() && !self.seen.contains(datagram)
    }

    /// Takes the replies in a datagram that `top` is known to have sent.
    pub fn take(&mut self, now: Time, top: RelayId, datagram: Mac, up: &Up<'_>) {
        let Some(joined_sweep) = self.joined_sweep(up.sweep) else { return };
        self.seen.extend((self.seen.len() < MAX_SEEN).then_some(datagram));
        self.orders.informed.insert((up.sweep, top));
        let own = self.joined_sweeps[joined_sweep].queries.clone();
        for Reply { route, trip, content } in
            up.replies.iter().filter(|it| it.route.first() == Some(&top))
        {
            match content {
                Content::Receipts { part, receipts, over_lan } => {
                    self.take_receipts(
                        now,
                        (joined_sweep, route, *trip),
                        *part,
                        receipts,
                        *over_lan,
                    );
                }
                Content::Witnesses { query, report } if own.contains(&usize::from(*query)) => {
                    self.reports.push(
                        usize::from(*query) - own.start,
                        *trip,
                        route.clone(),
                        report.clone(),
                        &self.receipts.topology.registry,
                    );
                }
                Content::Witnesses { .. } => {}
            }
        }
        if self.is_collecting() || self.reports.has_unchecked() {
            self.wake_at = self.wake_at.min(now);
        }
    }

    fn joined_sweep(&self, sweep: SweepId) -> Option<usize> {
        self.joined_sweeps.iter().position(|joined_sweep| joined_sweep.sweep.id() == sweep)
    }

    /// Checks an aggregate's tag, records its verdicts, and notes which route brought it.
    ///
    /// An aggregate with a wrong tag is treated as lost. No relay is blamed, since an agent can
    /// spoil an aggregate as well as a relay can.
    fn take_receipts(
        &mut self,
        now: Time,
        (joined_sweep, route, trip): (usize, &Route, u8),
        id: PartId,
        aggregate: &Aggregate,
        over_lan: u16,
    ) -> Option<()> {
        let part = self.receipts.topology.part_index(id)?;
        let (state, new) =
            (&mut self.parts[part], aggregate.seats() - self.receipts.seats(part, Presence::Heard));
        let is_allowed = aggregate.seats().len() == 1 || state.folding.contains(route);
        // A stalling relay may deliver just before the retry does. The retry then brings no new
        // host, but still shows that its route works.
        let shows_route = trip > 0 && state.needs_rescuer_like(route);
        let is_news = !new.is_empty() || shows_route;
        (is_allowed && state.joined_sweep == Some(joined_sweep) && is_news).then_some(())?;
        let joined_sweep = &self.joined_sweeps[joined_sweep];
        if !self.receipts.is_authentic(&joined_sweep.sweep, part, aggregate) {
            state.spoil(route);
            return None;
        }
        if shows_route {
            state.rescuer = Some(route.clone());
        }
        (!new.is_empty()).then_some(())?;
        Arc::make_mut(&mut self.receipts).insert(
            joined_sweep,
            part,
            aggregate,
            |agent, verdicts| {
                if !verdicts.is_all_no_match() {
                    self.matched_at = now;
                    self.queries
                        .iter_mut()
                        .for_each(|it| it.take_verdict(agent, verdicts.get(it.index)));
                }
            },
        );

        state.over_lan += new.len().min(over_lan.into()) as u32;
        let expected = (new & state.expected).len();
        let coming_back =
            state.expect_those_coming_back(self.receipts.seats(part, Presence::Heard));
        self.heard += new.len();
        if state.counts_in_flight {
            self.in_flight = self.in_flight.saturating_sub(expected);
        }
        self.expected += coming_back;
        self.missing = self.missing + coming_back - expected;
        self.heard_at = Some(now);
        if state.first_route.as_ref() == Some(route) {
            self.delays.push(now - state.asked_at, part, new.len(), trip == 0);
        } else if expected > 0 && !matches!(self.state, State::Collecting(Trip { number: 0, .. })) {
            // Count a rescue only after the first trip. Until then, a receipt over another route is
            // no sign that the first route has failed.
            state.rescued += expected;
            state.rescuer.get_or_insert_with(|| route.clone());
        }
        Some(())
    }
}
