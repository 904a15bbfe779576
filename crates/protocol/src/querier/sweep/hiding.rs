//! Tells a fifth of the fleet that is hidden from one that is queued.
//!
//! Relays can release what they hide once the answer is given. If that passed for overload, they could
//! have the questions refused whose answers would flag them.

use super::{Flow, OpenSweep};
use crate::{Time, querier::overload::Hiding, tuning::TUNING};

/// When a further fiftieth of the fleet was last heard, and how many hosts that made.
#[derive(Default)]
pub struct Surge {
    at: Time,
    heard: usize,
}

impl OpenSweep {
    /// Call it at each tick.
    pub(super) fn note_surge(&mut self, now: Time) {
        if (self.heard - self.last_surge.heard) * 50 > self.receipts.topology.hosts.len() {
            self.last_surge = Surge { at: now, heard: self.heard };
        }
    }

    /// A queue keeps delivering, and delivers less as the load grows. So an `earlier` finding stands until
    /// a sweep that is still being answered has heard a tenth less.
    pub(super) fn find_hiding(&self, now: Time, earlier: Option<Hiding>) -> Option<Hiding> {
        let (heard, running) = (self.heard, self.receipts.counts().running() as usize);
        let is_prompt = self.last_surge.at - self.started_at < self.spread + TUNING.wary_patience;
        let lacks_a_fifth =
            if is_prompt { self.receipts.may_lack_a_fifth() } else { heard * 5 < running * 4 };
        let has_dried_up = heard * 2 > running && now - self.last_surge.at > TUNING.wary_patience;
        let stands = |it: &Hiding| heard * 10 >= it.heard * 9;
        (has_dried_up.then_some(Hiding { heard }).or(earlier.filter(stands)))
            .filter(|_| lacks_a_fifth && !self.lacks_one_link())
    }

    /// Whether most of what it lacks is in one store that does reply. Other sweeps can fill that store's
    /// link, so that this one hears nothing for a while.
    fn lacks_one_link(&self) -> bool {
        let unheard = self.receipts.counts().unheard;
        self.receipts.topology.stores().any(|(_, parts)| {
            2 * self.receipts.counts_in(parts.clone()).unheard > unheard
                && !self.flows[parts].iter().all(Flow::is_silent)
        })
    }
}
