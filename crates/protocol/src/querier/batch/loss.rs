//! Measures what a trip lost, and whether congestion or a failed route is the likelier cause.

use std::collections::HashMap;

use super::{Batch, Presence, part::RESCUES_TO_SWITCH};
use crate::{
    querier::pacer::Loss,
    tuning::TUNING,
    wire::{Route, Seats},
};

impl Batch {
    /// If the first trip missed enough hosts to need a large retry, marks them as overdue, which
    /// counts against their parts' routes. Parts that lack under `RESCUES_TO_SWITCH` hosts are
    /// marked only if those parts alone would have needed a large retry.
    pub(super) fn mark_overdue(&mut self) {
        let missing: Vec<_> = (0..self.parts.len()).map(|at| self.missing_in(at)).collect();
        let is_small = |seats: &Seats| seats.len() < RESCUES_TO_SWITCH;
        let in_small: usize = missing.iter().copied().filter(is_small).map(|it| it.len()).sum();
        for (part, missing) in self.parts.iter_mut().zip(missing) {
            let together = if is_small(&missing) { in_small } else { self.missing };
            if together > TUNING.few_hosts {
                part.overdue = missing;
            }
        }
    }

    /// Whether the missing hosts point to dead routes: nearly all are in parts that are mostly
    /// missing, and they are under a third of the expected hosts. A full queue would also take a
    /// few hosts from many other parts.
    pub(super) fn lacks_only_whole_parts(&self) -> bool {
        let missing = self.parts.iter().enumerate().map(|(at, part)| (part, self.missing_in(at)));
        let scattered = missing.filter(|&(part, it)| !part.is_mostly(it)).map(|(_, it)| it.len());
        scattered.sum::<usize>() <= TUNING.few_hosts && self.missing * 3 < self.expected
    }

    /// The share of the expected hosts that is missing. Up to `few_hosts` count as no loss. `None`
    /// if the loss says nothing about congestion.
    pub(super) fn loss(&self) -> Option<Loss> {
        if self.missing <= TUNING.few_hosts {
            // A sweep that heard few of the running hosts has not tried the network.
            let counts = self.receipts.counts();
            return (counts.heard > counts.unheard).then(Loss::default);
        }
        // A querier's first sweep expects every host, so ignore as many as may simply be down.
        let topology = &self.receipts.topology;
        (self.expected < topology.hosts.len() || self.missing > topology.tolerated())
            .then_some(())?;
        // An aggregate with a wrong tag has arrived, so it is no sign of congestion.
        let lost =
            |at: usize| if self.parts[at].is_spoiled { 0 } else { self.missing_in(at).len() };
        let parts = (0..self.parts.len()).filter(|&at| !self.parts[at].expected.is_empty());
        let mut shares: Vec<_> = parts
            .clone()
            .map(|at| lost(at) as f64 / self.parts[at].expected.len() as f64)
            .collect();
        shares.sort_unstable_by(f64::total_cmp);
        let median = *shares.get(shares.len() / 2)?;
        // Loss that lies behind one relay never counts as heavy. That relay could otherwise give up
        // a few of its parts in each sweep, and have the rate cut every time.
        let mut behind = HashMap::<_, usize>::new();
        for at in parts.clone() {
            let can_avoid = |relay: &&_| topology.routes(at).iter().any(|it| !it.contains(relay));
            for &relay in self.parts[at].first_route.iter().flatten().filter(can_avoid) {
                *behind.entry(relay).or_default() += lost(at);
            }
        }
        let (all, most) = (parts.map(lost).sum::<usize>(), behind.into_values().max().unwrap_or(0));
        let is_one_relay = median == 0.0 && most > 0 && all - most <= TUNING.few_hosts;
        let overall = all as f64 / self.expected as f64;
        let at_most = if is_one_relay { TUNING.heavy_loss } else { 1.0 };
        Some(Loss { overall: overall.min(at_most), median })
    }

    /// Each part whose first route failed or was slow, with that route, and with the route that
    /// rescued its hosts if there was any.
    pub fn failed_routes(&self) -> impl Iterator<Item = (usize, &Route, Option<&Route>)> {
        let heard = |part| self.receipts.seats(part, Presence::Heard);
        let failed =
            self.parts.iter().enumerate().filter(move |&(at, it)| it.has_route_failed(heard(at)));
        failed.filter_map(|(part, it)| Some((part, it.first_route.as_ref()?, it.rescuer.as_ref())))
    }
}
