//! A hunt is about machines, and one of its hosts may turn out to have been two.
//!
//! The machine that gets a key of its own joins every open hunt that has the host. A no is unsure while
//! any second machine of its host may not have joined. Nothing shows that a clone which was seen is the
//! machine that parted, or the only one.

use tallyproof_hunts::Hosts;
use tallyproof_membership::clones::second_machines::SecondMachine;
use tallyproof_membership::registry::Fleet;
use tallyproof_registry::{AgentId, PublicKey, Registry};
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::HUNT_HOSTS;

use super::shelf::{Loaded, Shelf};

/// The second machines that have turned up since a hunt began, and that it lacks.
#[derive(Default)]
pub struct Lacking {
    /// Each of the hunt's hosts, with a machine that has parted from it.
    pub parted: Vec<(AgentId, AgentId)>,
    /// The hosts of those that were only seen.
    with_a_clone: Hosts,
    /// How many the hunt had.
    pub batches: usize,
}

impl Lacking {
    pub fn of(
        Shelf { ledger, fleet, clones, .. }: &Shelf,
        hunt: &Loaded,
        registry: &Registry,
    ) -> Result<Self, Refusal> {
        let all = clones.second_machines()?;
        let started = ledger.get(HUNT_HOSTS, &hunt.id.to_string())?.map(|it| it.revision);
        let since = &all[all.partition_point(|it| Some(it.revision) <= started)..];
        if since.is_empty() {
            return Ok(Self::default());
        }
        let (hosts, batches) = {
            let results = hunt.results();
            (results.hosts(), results.next_batch())
        };
        let in_hunt = |key| ids(fleet, registry, key).into_iter().rfind(|it| hosts.contains(it.0));
        let mut lacking = Self { batches, ..Self::default() };
        for SecondMachine { of, own_key, .. } in since {
            let Some(host) = in_hunt(of) else { continue };
            match own_key {
                Some(key) if in_hunt(key).is_none() => {
                    lacking.parted.extend(ids(fleet, registry, key).pop().map(|it| (host, it)));
                }
                Some(_) => {}
                None => _ = lacking.with_a_clone.insert(host.0),
            }
        }
        Ok(lacking)
    }
}

/// Every ID that a key has had, and last the one that stands for its host now.
fn ids(fleet: &Fleet, registry: &Registry, key: &PublicKey) -> Vec<AgentId> {
    let mut ids = fleet.agents_with_key(registry, key);
    ids.extend(ids.last().and_then(|&it| fleet.successor(registry, it)));
    ids
}

/// The hosts that have had a second machine which this hunt does not ask.
pub fn doubted(shelf: &Shelf, hunt: &Loaded, registry: &Registry) -> Result<Hosts, Refusal> {
    let Lacking { parted, with_a_clone, .. } = Lacking::of(shelf, hunt, registry)?;
    Ok(with_a_clone | Hosts::from_iter(parted.iter().map(|it| it.0.0)))
}
