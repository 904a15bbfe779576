//! A hunt is about machines, and one of its hosts may turn out to have been two.
//!
//! The machine that gets a key of its own joins every open hunt that has the host. A no is unsure while
//! any second machine of its host has not joined.

use std::collections::HashSet;

use tallyproof_hunts::Hosts;
use tallyproof_membership::clones::second_machines::SecondMachine;
use tallyproof_membership::registry::Fleet;
use tallyproof_registry::{AgentId, PublicKey, Registry};
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{HUNT_BATCHES, HUNT_HOSTS};

use super::shelf::{Loaded, Shelf};
use super::stored::batch_key;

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
        let written = |table, key: &str| ledger.get(table, key).map(|it| it.map(|it| it.revision));
        let (all, started) =
            (clones.second_machines()?, written(HUNT_HOSTS, &hunt.id.to_string())?);
        let since = &all[all.partition_point(|it| Some(it.revision) <= started)..];
        if since.is_empty() {
            return Ok(Self::default());
        }
        let (hosts, batches) = {
            let results = hunt.results();
            (results.hosts(), results.next_batch())
        };
        let last_saved = written(HUNT_BATCHES, &batch_key(hunt.id, batches.saturating_sub(1)))?;
        let in_hunt = |key| ids(fleet, registry, key).into_iter().rfind(|it| hosts.contains(it.0));
        let partings = since.iter().filter(|it| it.own_key.is_some());
        let parted_from: HashSet<_> = partings.filter_map(|it| in_hunt(&it.of)).collect();
        let mut lacking = Self { batches, ..Self::default() };
        for SecondMachine { of, own_key, revision } in since {
            let Some(host) = in_hunt(of) else { continue };
            match own_key {
                Some(key) if in_hunt(key).is_none() => {
                    lacking.parted.extend(ids(fleet, registry, key).pop().map(|it| (host, it)));
                }
                // A clone that runs while the hunt is open is taken to be the machine that parts.
                None if !parted_from.contains(&host) || Some(*revision) > last_saved => {
                    lacking.with_a_clone.insert(host.0);
                }
                _ => {}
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
