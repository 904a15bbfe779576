//! Faults for a benchmark to run under.

use std::{
    collections::{BTreeSet, HashSet},
    ops::Range,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use tallyproof_registry::{Registry, RelayId};

use crate::{Fault, Lab, Seed, damage::DamageOptions, judge::Roll, options::share};

#[derive(Default, clap::Args)]
#[command(next_help_heading = "Faults")]
pub(super) struct FaultOptions {
    #[command(flatten)]
    damage: DamageOptions,
    /// Kill the querier that leads the ledger, and the one that sweeps if that is another. Implies --failover
    #[arg(long)]
    pub kill_querier: bool,
    /// When the faults are injected, as a share of the run. 0 is just before the first question
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    faults_at: f64,
}

/// The faults, with their victims chosen.
pub(super) struct FaultPlan {
    pub at: Duration,
    faults: Vec<Fault>,
    pub description: Vec<String>,
    pub hostile: HashSet<String>,
    pub offline_stores: HashSet<u32>,
    /// Who should be heard, before the faults and after them.
    pub roll: Roll,
}

impl FaultOptions {
    pub fn aim(&self, lab: &Lab, span: Duration, seed: Seed) -> Result<FaultPlan> {
        let (plan, reply) = (lab.plan()?, lab.client()?.get("/v1/fleet")?.success()?);
        let registry = Registry::from_signed_json(&reply.body)?;
        let damage = self.damage.draw(&registry, plan.link_model.uneven, seed)?;
        let name = |relay: RelayId| registry.relays[relay.index()].name.clone();
        let names = |relays: &[RelayId]| relays.iter().copied().map(name).collect::<Vec<_>>();

        let (mut nodes, mut description) = (names(&damage.killed), damage.describe());
        if self.kill_querier {
            let (queriers, holders) = (lab.manifest()?.queriers, [lab.leader()?, lab.sweeper()?]);
            nodes.extend(BTreeSet::from(holders).into_iter().map(|it| queriers[it].name.clone()));
            description.push("the leader and the sweeper killed".into());
        }
        let mut faults = Vec::from_iter((!nodes.is_empty()).then_some(Fault::Kill { nodes }));
        for (mode, relays) in &damage.hostile {
            faults.push(Fault::Corrupt { mode: *mode, relays: names(relays) });
        }
        if !damage.offline.is_empty() {
            let stores = damage.offline.iter().map(|it| registry.stores[it.index()].name.clone());
            faults.push(Fault::Offline { stores: stores.collect() });
        }
        Ok(FaultPlan {
            at: span.mul_f64(self.faults_at),
            faults,
            description,
            hostile: damage.hostile_relays().map(name).collect(),
            offline_stores: damage.offline.iter().map(|store| store.0).collect(),
            roll: Roll::new(&registry, plan.absences(), &damage),
        })
    }
}

impl FaultPlan {
    /// Expects every store to be heard, and no relay to be named.
    pub fn none(lab: &Lab) -> Result<Self> {
        FaultOptions::default().aim(lab, Duration::ZERO, Seed(0))
    }

    pub fn inject_if_at_start(&self, lab: &Lab) -> Result<()> {
        if self.at.is_zero() { self.inject(lab) } else { Ok(()) }
    }

    /// Returns when the faults were ordered and when they were confirmed.
    pub fn inject_in_mid_run(&self, lab: &Lab, start: Instant) -> Result<Range<Duration>> {
        if self.at.is_zero() {
            return Ok(Duration::ZERO..Duration::ZERO);
        }
        // A killed process cannot report its resource use, so read the meters shortly before.
        let warning = self.at.min(Duration::from_secs(1));
        thread::sleep(self.at - warning);
        lab.meter()?;
        thread::sleep(self.at.saturating_sub(start.elapsed()));
        self.inject(lab).map(|()| self.at..start.elapsed())
    }

    fn inject(&self, lab: &Lab) -> Result<()> {
        self.faults.iter().try_for_each(|fault| lab.fault(fault.clone()))
    }
}
