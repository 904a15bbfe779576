//! Tells a fifth of the fleet that is hidden from one that is queued.
//!
//! Relays can make the rest of the fleet as late as they like. If that passed for overload, they could
//! have the questions refused whose answers would flag them.

use super::{Flow, OpenSweep, Strain};
use crate::{Time, tuning::TUNING};

/// The finding that the relays leave out a fifth of the fleet, and that fewer questions would not bring
/// it. While that stands, none is refused for the fleet's sake.
#[derive(Clone, Copy)]
pub struct Hiding {
    /// How many hosts they did bring.
    heard: usize,
}

impl OpenSweep {
    /// A queue keeps delivering, and delivers less as the load grows. So an `earlier` finding stands until
    /// a sweep that is still being answered has heard a tenth less.
    pub(super) fn find_hiding(&self, now: Time, earlier: Option<Hiding>) -> Option<Hiding> {
        let (heard, running) = (self.heard, self.receipts.counts().running() as usize);
        let (has_most, lacks_a_fifth) = (heard * 2 > running, heard * 5 < running * 4);
        let has_dried_up = heard > 0 && now - self.last_surge.0 > TUNING.longest_outage / 2;
        let is_found = match self.strain {
            Strain::None if has_most => self.receipts.may_lack_a_fifth(),
            _ => lacks_a_fifth && (has_dried_up || (has_most && !self.is_shared())),
        };
        let stands = |it: &Hiding| lacks_a_fifth && heard * 10 >= it.heard * 9;
        is_found
            .then_some(Hiding { heard })
            .or(earlier.filter(stands))
            .filter(|_| !self.lacks_one_link())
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
