//! Measures what a trip lost, and whether congestion or a failed route is the likelier cause.

use super::{Batch, Presence, part::RESCUES_TO_SWITCH};
use crate::{
    querier::pacer::Loss,
    tuning::TUNING,
    wire::{Route, Seats},
};

impl Batch {
    /// Notes which parts have made a large retry necessary. Those that lack only a host or two are
    /// at fault only if they would have been enough by themselves.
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

    /// Whether the missing hosts look like dead routes and not like a full queue, which would also
    /// take a few hosts from many other parts.
    pub(super) fn lacks_only_whole_parts(&self) -> bool {
        let missing = self.parts.iter().enumerate().map(|(at, part)| (part, self.missing_in(at)));
        let scattered = missing.filter(|&(part, it)| !part.is_mostly(it)).map(|(_, it)| it.len());
        scattered.sum::<usize>() <= TUNING.few_hosts && self.missing * 3 < self.expected
    }

    /// What the trip has lost, if that says anything about congestion.
    pub(super) fn loss(&self) -> Option<Loss> {
        if self.missing <= TUNING.few_hosts {
            return Some(Loss::default());
        }
        // A querier's first sweep expects every host, so the dead ones would pass for loss.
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
        let overall = parts.map(lost).sum::<usize>() as f64 / self.expected as f64;
        Some(Loss { overall, median: *shares.get(shares.len() / 2)? })
    }

    /// Each part that its first route has failed or held up, with that route, and with one that did
    /// better if there was any.
    pub fn failed_routes(&self) -> impl Iterator<Item = (usize, &Route, Option<&Route>)> {
        let heard = |part| self.receipts.seats(part, Presence::Heard);
        let failed =
            self.parts.iter().enumerate().filter(move |&(at, it)| it.has_route_failed(heard(at)));
        failed.filter_map(|(part, it)| Some((part, it.first_route.as_ref()?, it.rescuer.as_ref())))
    }
}
