//! Adding paths round relays that stay down, and ending them once those are back.
//!
//! The querier that watches the fleet does it. [`Registry::wanted_extra_paths`] has the rule.

mod roll_call;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use tallyproof_ledger::Ledger;
use tallyproof_overlay::Overlay;
use tallyproof_protocol::Querier;
use tallyproof_registry::{Edit, ExtraPath, Pulse, Registry, RelayId};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::refusal::Refusal;
use tallyproof_serving::supervisor::Supervisor;

use super::edits::{Edits, Pending, RESCUE};
use super::registry::Fleet;
use super::rollout::Rollout;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// The pause after other queriers have disagreed, or too few have replied.
const AFTER_DOUBT: Duration = Duration::from_secs(5);

type Paths = std::collections::BTreeSet<ExtraPath>;

struct Healer {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    overlay: Arc<Overlay>,
    edits: Arc<Edits>,
    rollout: Arc<Rollout>,
}

pub fn start(
    tasks: &Supervisor,
    ledger: Ledger,
    fleet: Arc<Fleet>,
    overlay: Arc<Overlay>,
    edits: Arc<Edits>,
    rollout: Arc<Rollout>,
) {
    tasks.spawn(roll_call::answer(ledger.clone(), fleet.clone(), overlay.clone()));
    let healer = Healer { ledger, fleet, overlay, edits, rollout };
    tasks.spawn(async move {
        healer.fleet.settled().await;
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            if let Err(refusal) = healer.review().await {
                tracing::info!(refusal.reason, "adding no extra paths yet");
                tokio::time::sleep(AFTER_DOUBT).await;
            }
        }
    });
}

impl Healer {
    async fn review(&self) -> Result<(), Refusal> {
        if self.edits.is_pending(RESCUE, "")? {
            return Ok(());
        }
        let registry = self.fleet.current().await;
        self.hurry_any_rescue(&registry).await?;
        let Some((mut wanted, mut pulses)) = self.plan(&registry, &[]).await? else {
            return Ok(());
        };
        if !is_rescue(&registry, &wanted - &registry.extra_paths, &pulses)
            && self.edits.is_pending("paths", "")?
        {
            return Ok(());
        }
        let down =
            Vec::from_iter(registry.placed().map(|it| it.0).filter(|&it| is_down(&pulses, it)));
        let passes =
            |path: &ExtraPath| registry.passed_by(*path).iter().any(|&it| is_down(&pulses, it));
        if wanted.symmetric_difference(&registry.extra_paths).any(passes) {
            let silent = roll_call::silent_everywhere(&self.ledger, &registry, down).await?;
            let doubted = registry.placed().map(|it| it.0).filter(|it| !silent.contains(it));
            (wanted, pulses) = (self.plan(&registry, &Vec::from_iter(doubted)).await?)
                .ok_or_else(|| Refusal::unavailable("some querier still reaches those relays"))?;
        }
        let kind = if is_rescue(&registry, &wanted - &registry.extra_paths, &pulses) {
            RESCUE
        } else {
            "paths"
        };
        let subject =
            format!("from {} extra paths to {}", registry.extra_paths.len(), wanted.len());
        tracing::warn!("going {subject}");
        let (by, action) = (self.edits.own_name.clone(), "path.review".into());
        let pending = Pending { edit: Edit::SetExtraPaths(wanted), by, action, subject };
        self.edits.submit(&self.edits.look_up(kind, "").await?, pending).await
    }

    /// A version is announced for seconds before it is used, so that it misses no new host. Hosts
    /// that have no other path cannot wait for that.
    async fn hurry_any_rescue(&self, newest: &Registry) -> Result<(), Refusal> {
        let in_force = self.fleet.registry_in_force().filter(|it| it.version < newest.version);
        if let Some(in_force) = in_force
            && let Some(pulses) = self.overlay.read(Querier::pulses).await?
            && is_rescue(newest, &newest.extra_paths - &in_force.extra_paths, &pulses)
        {
            self.rollout.hurry().await;
        }
        Ok(())
    }

    /// The paths that there should be, and the pulses behind that. `None` if nothing is to change.
    /// No relay that is `doubted` counts as down.
    async fn plan(
        &self,
        registry: &Arc<Registry>,
        doubted: &[RelayId],
    ) -> Result<Option<(Paths, Vec<Pulse>)>, Refusal> {
        let Some(mut pulses) = self.overlay.read(Querier::pulses).await? else { return Ok(None) };
        if registry.extra_paths.is_empty() && !pulses.contains(&Pulse::Down) {
            return Ok(None);
        }
        for &relay in doubted {
            if is_down(&pulses, relay) {
                pulses[relay.index()] = Pulse::Unknown;
            }
        }
        let named = self.overlay.read(Querier::named_relays).await?;
        let (named, registry) =
            (HashSet::<String>::from_iter(named.into_iter().map(|it| it.relay)), registry.clone());
        let plan = move || {
            let is_accused = |it: RelayId| named.contains(&registry.relays[it.index()].name);
            let wanted = registry.wanted_extra_paths(&pulses, is_accused);
            (wanted != registry.extra_paths).then_some((wanted, pulses))
        };
        Ok(run_blocking(plan).await)
    }
}

fn is_down(pulses: &[Pulse], relay: RelayId) -> bool {
    pulses.get(relay.index()) == Some(&Pulse::Down)
}

/// Whether some new path is for a relay or store that has none of its own left.
fn is_rescue(registry: &Registry, new: Paths, pulses: &[Pulse]) -> bool {
    new.into_iter().any(|path| registry.passed_by(path).iter().all(|&it| is_down(pulses, it)))
}
