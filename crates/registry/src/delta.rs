//! Bringing a relay's view up to date. A top relay's view has the keys of half the fleet, which
//! is megabytes, while a minute's changes to it are kilobytes.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{AgentId, Registry, RelayId, RelayView, Rotation, SecretKey, Signature, TopologyIndex};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RelayViewDelta {
    /// The version that this delta applies to, or `None` if it holds a whole view.
    from: Option<u32>,
    /// The new relay view, with only the added agents in `agents_below`.
    view: RelayView,
    /// The agents that are no longer below, in order of ID.
    gone: Vec<AgentId>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum DeltaError {
    #[error("the relay view update is malformed")]
    Malformed,
    #[error("the relay view update is not signed by this fleet")]
    BadSignature,
    #[error("the relay view update is for another relay or another version")]
    DoesNotApply,
}

impl RelayViewDelta {
    /// Takes a relay from `old` to `new`, which is the topology index of `registry`. Without `old`, the
    /// delta is the whole relay view.
    pub fn new(
        registry: &Registry,
        new: &TopologyIndex,
        old: Option<&TopologyIndex>,
        relay: RelayId,
    ) -> Self {
        let Some(old) = old.filter(|old| old.knows(relay)) else {
            return Self { from: None, view: new.view(registry, relay), gone: Vec::new() };
        };
        let view = new.view_with(registry, relay, &only_in(new, old, relay));
        Self { from: Some(old.version), view, gone: only_in(old, new, relay) }
    }

    /// A finished rotation never changes, and there are more of them every day.
    pub fn without_old_rotations(mut self) -> Self {
        self.view.rotations.retain(|it| it.finished.is_none() || it.finished > self.from);
        self
    }

    pub fn to_signed_bytes(&self, fleet: &SecretKey) -> Vec<u8> {
        let body = postcard::to_stdvec(self).expect("a delta always encodes");
        [&fleet.sign(&signed_bytes(&body)).0[..], &body].concat()
    }
}

impl RelayView {
    /// Verifies a signed delta, and returns this view with the delta applied.
    pub fn updated(&self, signed_delta: &[u8]) -> Result<Self, DeltaError> {
        let (signature, body) = signed_delta.split_first_chunk().ok_or(DeltaError::Malformed)?;
        let signature: Signature = crate::Bytes(*signature);
        let RelayViewDelta { from, mut view, gone } =
            postcard::from_bytes(body).map_err(|_| DeltaError::Malformed)?;
        if from.is_some() {
            let first_sent = view.rotations.first().map_or(u32::MAX, |it| it.staged);
            let left_out = |it: &&Rotation| it.finished.is_some() && it.staged < first_sent;
            view.rotations.splice(..0, self.rotations.iter().take_while(left_out).copied());
        }
        // The relay may have missed any number of rotations, so it checks the chain of endorsements
        // from the first key. The chain may be shorter than its own, or fork from it, because a
        // restored backup forgets later rotations. No signature can tell that from a thief with a
        // retired key, so the caller must have the delta from a querier, over TLS.
        let keys = view.keys();
        let is_this_fleet = keys.first == self.fleet_key
            && (keys.rotations == self.rotations || keys.are_endorsed());
        if !is_this_fleet || !keys.in_force().key.verify(&signed_bytes(body), &signature) {
            return Err(DeltaError::BadSignature);
        }
        let fits = from.is_none_or(|from| from == self.version);
        if !fits || view.relay != self.relay || view.version <= self.version {
            return Err(DeltaError::DoesNotApply);
        }
        if from.is_some() {
            let stayed = self.agents_below.iter().filter(|(id, _)| gone.binary_search(id).is_err());
            view.agents_below.reserve_exact(self.agents_below.len().saturating_sub(gone.len()));
            view.agents_below.extend(stayed);
            // Two sorted runs, which the stable sort merges in one pass.
            view.agents_below.sort_by_key(|&(id, _)| id);
        }
        Ok(view)
    }
}

/// The agents that are below `relay` in `this` topology index and not in the `other`.
fn only_in(this: &TopologyIndex, other: &TopologyIndex, relay: RelayId) -> Vec<AgentId> {
    let others_stores = other.stores_below(relay);
    let mut agents = Vec::new();
    for store in this.stores_below(relay) {
        let shared = others_stores.binary_search(&store).is_ok();
        let (here, there) =
            (this.agents_in(store), if shared { other.agents_in(store) } else { &[] });
        if here != there {
            agents.extend(here.iter().filter(|agent| there.binary_search(agent).is_err()));
        }
    }
    agents.sort_unstable();
    agents
}

fn signed_bytes(body: &[u8]) -> Vec<u8> {
    [b"tallyproof chart delta v1".as_slice(), &Sha256::digest(body)].concat()
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::RotationStep::{self, Retire, Switch};
    use crate::{Edit, Settings};

    fn fleet() -> SecretKey {
        SecretKey::from_seed([1; 32])
    }

    fn random_edit(registry: &Registry, rng: &mut StdRng) -> Edit {
        let key = crate::PublicKey(crate::Bytes(rng.random()));
        let name = format!("n{}", rng.random::<u32>());
        let (agents, relays) = (registry.agents.len() as u32, registry.relays.len() as u32);
        match rng.random_range(0..10) {
            0 | 1 => Edit::AddRelay { name, key, address: ([127, 0, 0, 1], 1).into(), zone: None },
            2 if relays > 0 => Edit::RemoveRelay(RelayId(rng.random_range(0..relays))),
            3 | 4 if agents > 0 => Edit::RemoveAgent(AgentId(rng.random_range(0..agents))),
            _ => {
                let store = format!("s{}", rng.random_range(0..40));
                Edit::AddAgent { host: name, store, region: "west".into(), key }
            }
        }
    }

    /// A fleet that grows from nothing, with every version kept.
    fn history() -> Vec<(Registry, TopologyIndex)> {
        let mut rng = StdRng::seed_from_u64(7);
        let mut registry = Registry::new(fleet().public(), Settings::default());
        let mut next = |_| {
            let mut edits: Vec<_> = (0..12).map(|_| random_edit(&registry, &mut rng)).collect();
            let waiting = registry.serving().filter(|(_, relay)| relay.is_waiting());
            edits.extend(waiting.map(|(id, _)| Edit::PlaceRelay(id)));
            registry.amend(registry.amendment(&edits));
            (registry.clone(), TopologyIndex::new(&registry))
        };
        (0..40).map(&mut next).collect()
    }

    #[test]
    fn a_delta_gives_the_same_view_as_building_it_from_the_registry() {
        for versions in history().windows(3) {
            let (old_registry, old) = &versions[0];
            for (registry, new) in &versions[1..] {
                for (relay, _) in old_registry.serving() {
                    for base in [Some(old), None] {
                        let delta = RelayViewDelta::new(registry, new, base, relay);
                        let updated =
                            old.view(old_registry, relay).updated(&delta.to_signed_bytes(&fleet()));
                        assert_eq!(updated, Ok(new.view(registry, relay)));
                    }
                }
            }
        }
    }

    #[test]
    fn views_contradict_each_other_only_if_a_restore_came_between_them() {
        let history = history();
        let (backup, _) = &history[20];
        let relay = backup.stores[0].relays[0];
        let views: Vec<_> =
            history[20..].iter().map(|(r, topology_index)| topology_index.view(r, relay)).collect();
        assert!(views.iter().all(|view| !view.contradicts(&views[0])));

        let after_enrolling = |seed| {
            let (store, key) = (backup.stores[0].name.clone(), SecretKey::from_seed(seed).public());
            let edit = Edit::AddAgent { host: "new".into(), store, region: "west".into(), key };
            let mut registry = backup.clone();
            registry.amend(registry.amendment(&[edit]));
            let secret = registry.agent_secret(&fleet(), AgentId(backup.agents.len() as u32));
            (TopologyIndex::new(&registry).view(&registry, relay), secret)
        };
        let (lost, new) = (after_enrolling([2; 32]), after_enrolling([3; 32]));
        assert!(new.0.contradicts(&lost.0));
        assert_ne!(new.1, lost.1);
    }

    #[test]
    fn a_retired_key_is_obeyed_only_in_a_history_that_never_retired_it_as_after_a_restore() {
        let (backup, _) = history().pop().unwrap();
        let (mut rotated, new) = (backup.clone(), SecretKey::from_seed([2; 32]).public());
        for step in [RotationStep::stage(&fleet(), new), Switch(new), Retire(new)] {
            rotated.amend(rotated.amendment(&[Edit::Rotate(step)]));
        }
        let view = TopologyIndex::new(&rotated).view(&rotated, RelayId(0));
        let key_after = |mut registry: Registry| {
            registry.version = view.version + 1;
            let index = TopologyIndex::new(&registry);
            let delta = RelayViewDelta::new(&registry, &index, None, RelayId(0));
            view.updated(&delta.to_signed_bytes(&fleet())).map(|it| it.keys().in_force().key)
        };
        assert_eq!(key_after(rotated), Err(DeltaError::BadSignature));
        assert_eq!(key_after(backup), Ok(fleet().public()));
    }

    #[test]
    fn a_delta_does_not_grow_with_the_rotations_before_it() {
        let (mut registry, _) = history().pop().unwrap();
        let (mut in_force, mut sizes) = (fleet(), Vec::new());
        for seed in 2..12 {
            let new = SecretKey::from_seed([seed; 32]);
            let key = new.public();
            for step in [RotationStep::stage(&in_force, key), Switch(key), Retire(key)] {
                let old = TopologyIndex::new(&registry);
                let view = old.view(&registry, RelayId(0));
                registry.amend(registry.amendment(&[Edit::Rotate(step)]));
                if step == Switch(key) {
                    in_force = new.clone();
                }
                let index = TopologyIndex::new(&registry);
                let delta = RelayViewDelta::new(&registry, &index, Some(&old), RelayId(0));
                let signed = delta.without_old_rotations().to_signed_bytes(&in_force);
                assert_eq!(view.updated(&signed), Ok(index.view(&registry, RelayId(0))));
                sizes.push(signed.len());
            }
        }
        assert_eq!(sizes.last_chunk::<3>(), sizes.first_chunk());
    }

    #[test]
    fn the_newest_registry_still_knows_who_counted_in_every_version() {
        let history = history();
        let (newest, _) = history.last().unwrap();
        assert_eq!(&Registry::from_bytes(&newest.to_bytes()).unwrap(), newest);
        for (registry, _) in &history {
            assert_eq!(newest.registered_in(registry.version) as usize, registry.members().count());
        }
    }

    #[test]
    fn a_forged_replayed_or_misdirected_delta_is_refused() {
        let history = history();
        let [.., (older_registry, older), (old_registry, old), (registry, new)] = &history[..]
        else {
            unreachable!()
        };
        let delta = RelayViewDelta::new(registry, new, Some(old), RelayId(0));
        let view = old.view(old_registry, RelayId(0));
        let forged = delta.to_signed_bytes(&SecretKey::from_seed([2; 32]));
        assert_eq!(view.updated(&forged), Err(DeltaError::BadSignature));

        let signed = delta.to_signed_bytes(&fleet());
        let wrong = [
            view.updated(&signed).unwrap(),
            old.view(old_registry, RelayId(1)),
            older.view(older_registry, RelayId(0)),
        ];
        for view in wrong {
            assert_eq!(view.updated(&signed), Err(DeltaError::DoesNotApply));
        }
    }
}
