//! The hosts of `--uneven absent` have been down for days, so the queriers start with them away.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use tallyproof_api::outages::Outages;
use tallyproof_ledger::Change;
use tallyproof_querier::write_silences;

use super::fleet::{Fleet, order_all};
use crate::{Ingredient, absence::unix_ms, node::Order};

const PATIENCE: Duration = Duration::from_secs(60);

impl Fleet {
    /// Returns once every querier that replies has the absent hosts as away. Call it when the fleet
    /// is in force, since sweeps from before that would seem to have heard them.
    pub fn start_absent_hosts_away(&mut self) -> Result<()> {
        let uneven = self.plan.link_model.uneven;
        if !uneven.has(Ingredient::Absent) {
            return Ok(());
        }
        // Where links lose in bursts, a fleet is ready while a few hosts have yet to link.
        order_all(self.pool_processes(), &Order::LoseAbsentHosts)?;
        let silences = uneven.first_silences(&self.import.registry()?, unix_ms());
        let absent = silences.iter().count();
        let lacks_them = |querier| {
            let reply = self.client.get_at(querier, "/v1/outages").and_then(|it| it.json());
            reply.is_ok_and(|it: Outages| 2 * it.away < absent)
        };
        let (began, is_lacking) = (Instant::now(), || (0..self.plan.queriers).any(lacks_them));
        if self.plan.machine == 0 && is_lacking() {
            self.import.change(write_silences(Change::new(), &silences))?;
        }
        while is_lacking() {
            ensure!(began.elapsed() < PATIENCE, "the absent hosts have not become away");
            thread::sleep(Duration::from_millis(100));
        }
        Ok(())
    }
}
