//! The kinds of fault in a drill, whom they fall on, and how they are undone.

use std::{
    fmt, thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rand::{Rng, seq::IndexedRandom};
use serde_json::Value;

use super::RECOVERY_TIMEOUT;
use crate::{Fault, Lab, Manifest, manifest::Relay};

/// The questions of this long after a fault are judged with those that were open at it.
pub(super) const WINDOW: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub(super) enum Kind {
    None,
    /// Each querier in turn is stopped, started and awaited. Each counts as a fault
    RollingRestart,
    KillSweeper,
    FreezeSweeper,
    CutSweeper,
    KillLeader,
    FreezeLeader,
    CutLeader,
    /// The sweeper's site or the leader's, at random, as for the next four
    KillSite,
    FreezeSite,
    CutSite,
    /// It loses a fifth of its packets
    LossySite,
    /// It is down for 2 s, and up for 3 s
    FlappingSite,
    TenthOfRelays,
    ZoneOfRelays,
    TopRelays,
}

/// A fault, with its victims chosen.
pub(super) struct Blow {
    pub kind: Kind,
    pub victims: Vec<String>,
}

impl Kind {
    pub fn faults_a_round(self, queriers: usize) -> usize {
        if self == Self::RollingRestart { queriers } else { 1 }
    }

    /// The longest that striking may take.
    pub fn longest(self) -> Duration {
        Duration::from_secs(if self == Self::RollingRestart { 180 } else { 2 })
    }

    /// For how long the load goes on afterwards. The overlay has 30 s to heal.
    pub fn aftermath(self) -> Duration {
        match self {
            Self::TenthOfRelays | Self::ZoneOfRelays | Self::TopRelays => Duration::from_secs(35),
            _ => WINDOW,
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("no kind is hidden").get_name())
    }
}

impl Blow {
    pub fn aim(kind: Kind, lab: &Lab, rng: &mut impl Rng) -> Result<Self> {
        let Manifest { queriers, relays, .. } = lab.manifest()?;
        let (client, deadline) = (lab.client()?, Instant::now() + RECOVERY_TIMEOUT);
        let holder = |role: &str| loop {
            let status: Value = client.get("/v1/status")?.json()?;
            if let Some(querier) = queriers.iter().find(|it| status[role] == it.name) {
                return Ok(querier);
            }
            ensure!(Instant::now() < deadline, "no {role} is known, though no fault is in force");
            thread::sleep(Duration::from_millis(50));
        };
        let relays_that = |is_struck: &dyn Fn(&Relay) -> bool| {
            relays.iter().filter(|it| is_struck(it)).map(|it| it.name.clone()).collect()
        };
        use Kind::*;
        let victims = match kind {
            None => Vec::new(),
            RollingRestart => queriers.iter().map(|it| it.name.clone()).collect(),
            KillSweeper | FreezeSweeper | CutSweeper => vec![holder("sweeper")?.name.clone()],
            KillLeader | FreezeLeader | CutLeader => vec![holder("leader")?.name.clone()],
            KillSite | FreezeSite | CutSite | LossySite | FlappingSite => {
                let querier = holder(["sweeper", "leader"].choose(rng).expect("there are two"))?;
                vec![querier.site.as_ref().unwrap_or(&querier.name).clone()]
            }
            TenthOfRelays => {
                relays.sample(rng, relays.len().div_ceil(10)).map(|it| it.name.clone()).collect()
            }
            ZoneOfRelays => {
                let zone = &relays.choose(rng).context("there are no relays")?.zone;
                relays_that(&|it| it.zone == *zone)
            }
            TopRelays => relays_that(&|it| it.parents.is_empty()),
        };
        Ok(Self { kind, victims })
    }

    pub fn strike(&self, lab: &Lab) -> Result<()> {
        let nodes = self.victims.clone();
        use Kind::*;
        match self.kind {
            None => Ok(()),
            RollingRestart => nodes.chunks(1).try_for_each(|querier| {
                lab.fault(Fault::Stop { nodes: querier.into() })?;
                lab.fault(Fault::Start { nodes: querier.into() })?;
                await_readiness(lab)
            }),
            KillSweeper | KillLeader | KillSite | TenthOfRelays | ZoneOfRelays | TopRelays => {
                lab.fault(Fault::Kill { nodes })
            }
            FreezeSweeper | FreezeLeader | FreezeSite => lab.fault(Fault::Pause { nodes }),
            CutSweeper | CutLeader | CutSite => lab.fault(Fault::Isolate { nodes }),
            LossySite => lab.fault(Fault::lossy_site(nodes)),
            FlappingSite => lab.fault(Fault::flapping_site(nodes)),
        }
    }

    pub fn undo(&self, lab: &Lab) -> Result<()> {
        lab.fault(Fault::Heal)?;
        lab.fault(Fault::Resume { nodes: self.victims.clone() })?;
        lab.fault(Fault::Start { nodes: self.victims.clone() })?;
        await_readiness(lab)
    }
}

fn await_readiness(lab: &Lab) -> Result<()> {
    let (client, deadline) = (lab.client()?, Instant::now() + RECOVERY_TIMEOUT);
    for (position, querier) in lab.manifest()?.queriers.iter().enumerate() {
        while let Err(error) = client.get_at(position, "/readyz").and_then(|it| it.success()) {
            ensure!(Instant::now() < deadline, "{} is still not ready: {error:#}", querier.name);
            thread::sleep(Duration::from_millis(50));
        }
    }
    Ok(())
}
