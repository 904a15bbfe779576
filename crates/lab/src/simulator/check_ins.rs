//! The routine check-ins of one shard's agents. They cross their stores' uplinks, and nothing else.

use std::{cmp::Reverse, collections::BinaryHeap};

use rand::rngs::Xoshiro256PlusPlus;
use tallyproof_presence::{Batch, Kind, Period, Routine};
use tallyproof_protocol::Time;
use tallyproof_registry::AgentId;

use super::{
    FleetSpec,
    shard::{Shard, State, time},
};

pub struct CheckIns {
    period: Period,
    timers: Vec<(AgentId, usize, Routine<Time>)>,
    /// Positions in `timers`.
    due: BinaryHeap<Reverse<(Time, usize)>>,
    /// What the queriers have taken, and not yet saved.
    pub batch: Batch,
    /// False while no querier can save a check-in.
    pub are_taken: bool,
    /// How far the queriers' wall clocks are ahead of virtual time.
    pub clock_ahead_ms: u64,
    rng: Xoshiro256PlusPlus,
}

impl CheckIns {
    pub fn new(plan: &FleetSpec, shard: usize) -> Self {
        let (timers, due, batch) = Default::default();
        let (period, rng) =
            (Period(plan.registry.settings.check_in_s), plan.seed.rng("check-ins", shard));
        Self { period, timers, due, batch, are_taken: true, clock_ahead_ms: 0, rng }
    }

    pub fn add(&mut self, agent: AgentId, slot: usize) {
        let routine = Routine::new(Time::default(), self.period, &mut self.rng);
        self.due.push(Reverse((routine.due, self.timers.len())));
        self.timers.push((agent, slot, routine));
    }
}

impl Shard {
    pub(super) fn check_in(&mut self, now_ms: u64) {
        let (now, it) = (time(now_ms), &mut self.check_ins);
        while let Some(mut first) = it.due.peek_mut().filter(|first| first.0.0 <= now) {
            let (agent, slot, routine) = &mut it.timers[first.0.1];
            let (slot, store) =
                (&self.slots[*slot], self.topology.registry.agents[agent.index()].store);
            let is_recorded = matches!(slot.state, State::Running)
                && !slot.is_away
                && self.network.uplink(store).carries_check_in(now.micros, &mut it.rng)
                && it.are_taken;
            if is_recorded {
                it.batch.add(((now_ms + it.clock_ahead_ms) / 1000) as u32, *agent, Kind::Routine);
            }
            routine.advance(now, is_recorded, &mut it.rng);
            first.0.0 = routine.due;
        }
    }
}
