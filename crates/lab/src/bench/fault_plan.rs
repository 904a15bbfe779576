//! Faults for a benchmark to run under.

use std::{
    collections::HashSet,
    ops::Range,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use rand::seq::SliceRandom;

use crate::{
    Fault, Lab, Seed,
    options::{RelayFaults, share},
};

#[derive(clap::Args)]
#[command(next_help_heading = "Faults")]
pub(super) struct FaultOptions {
    #[command(flatten)]
    relays: RelayFaults,
    /// Take whole stores offline, up to this share of the hosts
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    offline: f64,
    /// Kill the querier that leads the ledger. Implies --failover
    #[arg(long)]
    pub kill_querier: bool,
    /// When the faults are injected, as a share of the run. 0 is just before the first question
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    faults_at: f64,
}

/// The faults, with their victims chosen.
pub(super) struct FaultPlan {
    pub at: Duration,
    pub faults: Vec<Fault>,
    pub hostile: HashSet<String>,
    pub offline_stores: HashSet<u32>,
}

impl FaultOptions {
    pub fn aim(&self, lab: &Lab, span: Duration, seed: Seed) -> Result<FaultPlan> {
        ensure!(
            self.relays.kill_relays + self.relays.corrupt_relays <= 1.0,
            "that is more than all the relays"
        );
        let (manifest, mut rng) = (lab.manifest()?, seed.rng("sabotage", 0));
        let mut relays: Vec<_> = manifest.relays.iter().map(|relay| relay.name.clone()).collect();
        relays.shuffle(&mut rng);
        let (total, mut relays) = (relays.len() as f64, relays.into_iter());
        let mut take =
            |share: f64| relays.by_ref().take((share * total).round() as usize).collect();
        let (mut killed, hostile): (Vec<_>, Vec<_>) =
            (take(self.relays.kill_relays), take(self.relays.corrupt_relays));
        if self.kill_querier {
            killed.push(manifest.queriers[lab.leader()?].name.clone());
        }

        let mut stores: Vec<_> = (0..).zip(&manifest.stores).collect();
        stores.shuffle(&mut rng);
        let mut room = (self.offline * lab.plan()?.agents as f64) as usize;
        stores
            .retain(|(_, store)| room.checked_sub(store.agents).map(|left| room = left).is_some());

        let mut faults = Vec::new();
        if !killed.is_empty() {
            faults.push(Fault::Kill { nodes: killed });
        }
        for (turn, &mode) in self.relays.modes.iter().enumerate().take(hostile.len()) {
            let relays =
                hostile.iter().skip(turn).step_by(self.relays.modes.len()).cloned().collect();
            faults.push(Fault::Corrupt { mode, relays });
        }
        if !stores.is_empty() {
            faults
                .push(Fault::Offline { stores: stores.iter().map(|s| s.1.name.clone()).collect() });
        }
        Ok(FaultPlan {
            at: span.mul_f64(self.faults_at),
            faults,
            hostile: hostile.into_iter().collect(),
            offline_stores: stores.into_iter().map(|(store, _)| store).collect(),
        })
    }
}

impl FaultPlan {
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

    /// Such as "300 killed, 12 forge".
    pub fn describe(&self) -> Vec<String> {
        let describe = |fault: &Fault| match fault {
            Fault::Kill { nodes } => format!("{} killed", nodes.len()),
            Fault::Corrupt { mode, relays } => format!("{} {mode}", relays.len()),
            Fault::Offline { stores } => format!("{} stores offline", stores.len()),
            other => format!("{other:?}"),
        };
        self.faults.iter().map(describe).collect()
    }

    fn inject(&self, lab: &Lab) -> Result<()> {
        self.faults.iter().try_for_each(|fault| lab.fault(fault.clone()))
    }
}
