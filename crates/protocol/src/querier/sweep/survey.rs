//! How a sweep's flows stand, all together. Its repeats, and the next sweep, go by that.

use std::time::Duration;

use super::flows::Flows;
use crate::{Time, tuning::TUNING};

/// A round takes up to this many routes to each relay.
pub const ROUTES_TO_RELAY: usize = 3;

/// Repeats may cost as much as if one part in this many, or at least so many parts, took every route.
const PARTS_PER_REPEAT: usize = 16;
const LEAST_REPEATS: usize = 32;

/// At least this many parts are scouts.
const LEAST_SCOUTS: usize = 8;

#[derive(Clone, Copy, Debug, Default)]
pub struct Survey {
    parts: usize,
    /// The hosts that should be running, in parts that lack their bulk. A far part counts once it is overdue.
    pub pending: usize,
    /// The hosts that missed the latest sweeps too, and show no sign of being back.
    pub resting: usize,
    /// The parts that are overdue and lack something, and those of them that have brought nothing.
    lacking: usize,
    pub silent: usize,
    /// Those of them that lack receipts.
    short: usize,
    /// The parts that have been asked for witnesses, those that still owe some, and those whose are overdue.
    testifying: usize,
    owing: usize,
    late_witnesses: usize,
    /// Whether some store's link is too narrow for what it is asked. Its hosts then come a few at a time.
    pub has_a_full_link: bool,
    /// Whether three parts in four are silent, and the scouts too. The fleet is then dark or stalled, and
    /// repeats for the other silent parts would be useless or worse.
    pub is_stalled: bool,
}

impl Survey {
    pub fn new(now: Time, flows: &mut Flows, sweep: u32) -> Self {
        let mut survey = Self { parts: flows.len(), ..Self::default() };
        let (mut due, mut scouts, mut silent_scouts) = (0, 0, 0);
        for (part, flow) in flows.standings(now).enumerate() {
            survey.pending += usize::from(flow.pending);
            survey.has_a_full_link |= flow.has_a_full_link;
            survey.resting += usize::from(flow.resting);
            survey.testifying += usize::from(flow.is_testifying);
            survey.owing += usize::from(flow.is_owing);
            survey.late_witnesses += usize::from(flow.has_late_witnesses);
            survey.lacking += usize::from(flow.is_lacking);
            survey.silent += usize::from(flow.is_silent);
            survey.short += usize::from(flow.is_short);
            let is_scout = flow.is_due && survey.is_scout(part, sweep);
            (due, scouts) = (due + usize::from(flow.is_due), scouts + usize::from(is_scout));
            silent_scouts += usize::from(is_scout && flow.is_silent);
        }
        survey.is_stalled =
            survey.silent > (due * 3 / 4).max(TUNING.few_hosts) && silent_scouts * 4 >= scouts * 3;
        survey
    }

    /// The scouts are repeated whatever happens, and so find out when repeats have begun to work.
    pub fn is_scout(&self, part: usize, sweep: u32) -> bool {
        // An even step would take only parts that start together.
        let step = (self.parts / LEAST_SCOUTS).clamp(1, PARTS_PER_REPEAT);
        (part + sweep as usize).is_multiple_of((step - 1) | 1)
    }

    pub fn lacks_many_receipts(&self) -> bool {
        self.short > self.repeats() * ROUTES_TO_RELAY
    }

    /// Where witnesses are known to be the load, all that are owed count, and not just the overdue ones.
    pub fn lacks_many_witnesses(&self, are_the_load: bool) -> bool {
        let lacking = if are_the_load { self.owing } else { self.late_witnesses };
        lacking > (self.testifying / 2).max(2)
    }

    fn repeats(&self) -> usize {
        (self.parts / PARTS_PER_REPEAT).max(LEAST_REPEATS)
    }

    /// Whether a repeat can afford every route to each relay, and not just one. Silent parts come first,
    /// since they may have only one that works.
    pub fn affords_every_route(&self, is_silent: bool) -> bool {
        self.lacking <= self.repeats() || (is_silent && self.silent <= self.repeats())
    }

    /// How much longer each repeat waits, since so many are due. Each flow still gets a few tries.
    pub fn queue(&self) -> Duration {
        let excess = self.lacking as f64 / (self.repeats() * ROUTES_TO_RELAY) as f64 - 1.0;
        TUNING.longest_pause.mul_f64((excess / 2.0).clamp(0.0, 2.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_more_flows_lack_something_the_less_often_each_repeats() {
        let queue = |lacking| Survey { parts: 1600, lacking, ..Survey::default() }.queue();
        assert_eq!([300, 600, 1500].map(|it| queue(it).as_millis()), [0, 80, 320]);
    }
}
