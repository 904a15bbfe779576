//! Finds a copy that answers through the relays, while its host answers by a tunnel.
//!
//! The two cannot greet if the copy reaches no querier. And a host's first receipt stands, which is
//! nearly always the tunnel's. So the other one is looked at here, and makes its run a stray.

use std::collections::{BTreeSet, HashMap};

use tallyproof_registry::AgentId;

use super::OpenSweep;
use crate::wire::{Aggregate, Packed, Route};

/// Any relay can write a run's name on an aggregate, which then costs a check.
const CHECKS_PER_ROUTE: u8 = 4;

#[derive(Default)]
pub struct SecondRuns {
    found: BTreeSet<(AgentId, u32)>,
    checks: HashMap<(usize, Route), u8>,
}

impl SecondRuns {
    pub fn take(&mut self) -> impl Iterator<Item = (AgentId, u32)> + use<> {
        std::mem::take(&mut self.found).into_iter()
    }
}

impl OpenSweep {
    pub fn look_for_second_runs(
        &mut self,
        part: usize,
        route: &Route,
        packed: &Packed,
    ) -> Option<()> {
        let (receipts, second_runs) = (&*self.receipts, &mut self.direct.second_runs);
        let seats = Some(packed.seats & receipts.unrelayed[part]).filter(|it| !it.is_empty())?;
        let aggregate = Aggregate::try_from(packed.clone()).ok()?;
        let stray = |seat| {
            let (agent, run) = (receipts.topology.host(part, seat).0, aggregate.run_of(seat)?);
            let is_known = receipts.leave.is_with(agent, run) || receipts.leave.may_be_lost(agent);
            (!is_known).then_some((agent, run))
        };
        let strays = Vec::from_iter(seats.iter().filter_map(stray));
        strays.first()?;
        let checks = second_runs.checks.entry((part, route.clone())).or_default();
        (*checks < CHECKS_PER_ROUTE).then(|| *checks += 1)?;
        receipts.open(&self.signed, part, &aggregate)?;
        second_runs.found.extend(strays);
        Some(())
    }
}
