//! What each of a part's relays has brought in one sweep.

use smallvec::SmallVec;
use tallyproof_registry::RelayId;

use crate::{tuning::TUNING, wire::Route};

/// A route that has brought this many wrong tags may bring only single receipts, which are cheap
/// to check.
const MAX_WRONG_TAGS: usize = 8;

#[derive(Clone, Default)]
pub struct Carriers {
    /// The relay that got the first order.
    pub primary: Option<RelayId>,
    /// The relays that have brought any new host, each with how many of those another could have brought.
    bringers: SmallVec<[(RelayId, usize); 3]>,
    /// A route for each aggregate that had a wrong tag.
    spoiled: Vec<Route>,
}

impl Carriers {
    pub fn is_primary(&self, route: &Route) -> bool {
        route.last() == self.primary.as_ref()
    }

    /// Whether the route leads to the primary, and that has brought receipts.
    pub fn is_working_primary(&self, route: &Route) -> bool {
        self.is_primary(route) && self.bringers.iter().any(|it| Some(it.0) == self.primary)
    }

    /// Notes that a route has brought news, and this many hosts that another relay could have.
    pub fn credit(&mut self, route: &Route, contested: usize) {
        match self.bringers.iter_mut().find(|it| route.last() == Some(&it.0)) {
            Some((_, hosts)) => *hosts += contested,
            None => self.bringers.extend(route.last().map(|&it| (it, contested))),
        }
    }

    pub fn sole_bringer(&self) -> Option<RelayId> {
        self.bringers.first().filter(|_| self.bringers.len() == 1).map(|it| it.0)
    }

    /// The relay that has brought most, if the others have outdone the primary by several hosts, or by most of
    /// the `heard` ones. On a narrow link all of them are slow, and a new primary would have less budget.
    pub fn better_primary(&self, heard: usize) -> Option<RelayId> {
        let (own, others): (Vec<_>, Vec<_>) =
            self.bringers.iter().copied().partition(|it| Some(it.0) == self.primary);
        let [by_primary, by_others] =
            [&own, &others].map(|it| it.iter().map(|it| it.1).sum::<usize>());
        let best = others.iter().max_by_key(|it| it.1)?.0;
        (by_others > 4 * by_primary + (TUNING.few_hosts / 2).min(heard / 2)).then_some(best)
    }

    pub fn spoil(&mut self, route: &Route) {
        if self.may_fold(route) {
            self.spoiled.push(route.clone());
        }
    }

    /// Whether a route to this relay has brought a wrong tag.
    pub fn is_spoiled(&self, route: &Route) -> bool {
        self.spoiled.iter().any(|it| it.last() == route.last())
    }

    pub fn may_fold(&self, route: &Route) -> bool {
        self.spoiled.iter().filter(|&it| it == route).count() < MAX_WRONG_TAGS
    }
}
