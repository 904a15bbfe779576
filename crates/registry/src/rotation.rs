//! The fleet's keys, from the first to the newest.
//!
//! A rotation takes three versions of the registry. The first *stages* a key, which nodes fetch and
//! accept, though nothing uses it. The second *switches* to it. The third *retires* the old key, once
//! the sweeps that used it are over. Every other secret is derived from the key, and changes with it.

use serde::{Deserialize, Serialize};

use crate::{PublicKey, Registry, SecretKey, Signature};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rotation {
    pub key: PublicKey,
    /// The previous key's signature on this key, so that anyone who knows the first key can check
    /// all the others.
    pub endorsement: Signature,
    /// The version that staged this key. Agents that left after that version may have its secrets.
    pub staged: u32,
    /// The first version that uses it.
    pub since: Option<u32>,
    /// The first version in which nodes refuse the previous key.
    pub finished: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RotationStep {
    /// Replaces any key that is already staged.
    Stage(PublicKey, Signature),
    Switch(PublicKey),
    Retire(PublicKey),
}

/// A fleet key, and the version that staged it, which is 0 for the first.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FleetKey {
    pub staged: u32,
    pub key: PublicKey,
}

/// The history of keys in a registry or a relay view.
#[derive(Clone, Copy)]
pub struct FleetKeys<'a> {
    pub first: PublicKey,
    pub rotations: &'a [Rotation],
}

impl FleetKeys<'_> {
    /// The key that signs for this version of the registry.
    pub fn in_version(self, version: u32) -> FleetKey {
        let used = self.rotations.iter().rposition(|it| it.since.is_some_and(|it| it <= version));
        self.numbered(used.map_or(0, |at| at + 1))
    }

    pub fn in_force(self) -> FleetKey {
        self.in_version(u32::MAX)
    }

    /// The staged key if there is one, and otherwise the one in force.
    pub fn newest(self) -> FleetKey {
        self.numbered(self.rotations.len())
    }

    pub fn under_way(self) -> Option<Rotation> {
        self.rotations.last().copied().filter(|it| it.finished.is_none())
    }

    /// The key that a rotation under way is replacing.
    pub fn outgoing(self) -> Option<FleetKey> {
        self.under_way().map(|_| self.numbered(self.rotations.len() - 1))
    }

    /// The keys that nodes accept, oldest first.
    pub fn accepted(self) -> impl DoubleEndedIterator<Item = FleetKey> + use<> {
        self.outgoing().into_iter().chain([self.newest()])
    }

    /// Whether `key` is or was in force. A staged key does not count, since it has signed nothing,
    /// and whoever stole the key before it could stage it in a registry of their own.
    pub fn have_used(self, key: PublicKey) -> bool {
        self.first == key || self.rotations.iter().any(|it| it.key == key && it.since.is_some())
    }

    /// Whether each key was endorsed by the one before it.
    pub fn are_endorsed(self) -> bool {
        self.rotations.iter().enumerate().all(|(at, Rotation { key, endorsement, .. })| {
            self.numbered(at).key.verify(&endorsed_bytes(key), endorsement)
        })
    }

    pub fn allow(self, step: RotationStep) -> bool {
        let under_way = self.under_way().map(|it| (it.key, it.since.is_some()));
        match step {
            RotationStep::Stage(key, endorsement) => {
                under_way.is_none_or(|(_, is_in_force)| !is_in_force)
                    && self.in_force().key.verify(&endorsed_bytes(&key), &endorsement)
            }
            RotationStep::Switch(key) => under_way == Some((key, false)),
            RotationStep::Retire(key) => under_way == Some((key, true)),
        }
    }

    fn numbered(self, number: usize) -> FleetKey {
        match number.checked_sub(1).map(|at| self.rotations[at]) {
            Some(Rotation { staged, key, .. }) => FleetKey { staged, key },
            None => FleetKey { staged: 0, key: self.first },
        }
    }
}

impl RotationStep {
    pub fn stage(in_force: &SecretKey, key: PublicKey) -> Self {
        Self::Stage(key, in_force.sign(&endorsed_bytes(&key)))
    }
}

impl Registry {
    pub fn keys(&self) -> FleetKeys<'_> {
        FleetKeys { first: self.fleet_key, rotations: &self.rotations }
    }

    /// Applies `step`, or does nothing if it is out of order.
    pub(crate) fn rotate(&mut self, step: RotationStep) {
        if !self.keys().allow(step) {
            return;
        }
        let version = self.version;
        let under_way = self.rotations.pop_if(|it| it.finished.is_none());
        self.rotations.extend(match step {
            RotationStep::Stage(key, endorsement) => {
                Some(Rotation { key, endorsement, staged: version, since: None, finished: None })
            }
            RotationStep::Switch(_) => under_way.map(|it| Rotation { since: Some(version), ..it }),
            RotationStep::Retire(_) => {
                under_way.map(|it| Rotation { finished: Some(version), ..it })
            }
        });
    }
}

fn endorsed_bytes(key: &PublicKey) -> Vec<u8> {
    [b"tallyproof fleet key v1".as_slice(), &key.0.0].concat()
}

#[cfg(test)]
mod tests {
    use super::{RotationStep::*, *};
    use crate::{Edit, RegistryError, Settings};

    fn key(n: u8) -> SecretKey {
        SecretKey::from_seed([n; 32])
    }

    fn after(steps: &[RotationStep]) -> Registry {
        let mut registry = Registry::new(key(0).public(), Settings::default());
        steps.iter().for_each(|&it| registry.amend(registry.amendment(&[Edit::Rotate(it)])));
        registry
    }

    fn rotation(from: u8, to: u8) -> [RotationStep; 3] {
        let new = key(to).public();
        [RotationStep::stage(&key(from), new), Switch(new), Retire(new)]
    }

    #[test]
    fn a_key_is_accepted_from_before_its_first_use_until_after_its_last() {
        let steps = [rotation(0, 1), rotation(1, 2)].concat();
        let expected: [(u8, &[u8]); 7] = [
            (0, &[0]),
            (0, &[0, 1]),
            (1, &[0, 1]),
            (1, &[1]),
            (1, &[1, 2]),
            (2, &[1, 2]),
            (2, &[2]),
        ];
        let newest = after(&steps);
        for (taken, (in_force, accepted)) in expected.into_iter().enumerate() {
            let registry = after(&steps[..taken]);
            assert_eq!(registry.keys().in_force().key, key(in_force).public());
            assert_eq!(newest.keys().in_version(registry.version), registry.keys().in_force());
            let accepted = accepted.iter().map(|&n| key(n).public());
            assert!(registry.keys().accepted().map(|it| it.key).eq(accepted));
        }
    }

    #[test]
    fn a_staged_key_that_was_replaced_never_comes_into_force() {
        let ([stage, switch, retire], [restage, ..]) = (rotation(0, 1), rotation(0, 2));
        let registry = after(&[stage, restage, switch, retire]);
        assert!(registry.keys().accepted().map(|it| it.key).eq([0, 2].map(|n| key(n).public())));
        assert_eq!(registry.keys().in_force().key, key(0).public());
    }

    #[test]
    fn a_registry_is_refused_if_a_retired_key_signed_it_or_its_key_has_no_endorsement() {
        let mut registry = after(&rotation(0, 1));
        let read = |it: &Registry, n| Registry::from_signed_json(&it.to_signed_json(&key(n)));
        assert_eq!(read(&registry, 1).unwrap(), registry);
        assert_eq!(Registry::from_bytes(&registry.to_bytes()).unwrap(), registry);
        assert!(matches!(read(&registry, 0), Err(RegistryError::BadSignature)));
        registry.rotations[0].key = key(9).public();
        assert!(matches!(read(&registry, 9), Err(RegistryError::BadSignature)));
    }
}
