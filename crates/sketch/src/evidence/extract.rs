//! The part of the registry that one answer's evidence needs. The whole is 200 bytes a host.

use std::collections::{BTreeMap, HashMap};

use miniz_oxide::{deflate::compress_to_vec_zlib, inflate::decompress_to_vec_zlib_with_limit};
use serde::{Deserialize, Serialize, de::IgnoredAny};
use tallyproof_registry::{
    AgentEntry, AgentId, Bytes, PublicKey, Registry, RegistryError, Rotation, SecretKey, Settings,
    Signature, StoreId,
};

use super::{AnyEvidence, Evidence, Rejection, Statement, signed_as};
use crate::AgentSet;

const DOMAIN: &str = "tallyproof registry extract v1";
/// No point of the curve, so it has signed nothing.
const NO_KEY: PublicKey = PublicKey(Bytes([2; 32]));
/// Without these limits, a small file could fill a verifier's memory.
const MAX_AGENTS: u32 = 1 << 25;
const MAX_RELAYS: u32 = 1 << 20;
const MAX_LABEL_BYTES: usize = 1 << 30;

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Extract {
    /// The `signature` of the only evidence that it can check.
    extract_for: Signature,
    version: u32,
    fleet_key: PublicKey,
    rotations: Vec<Rotation>,
    /// In the evidence's version of the registry.
    members: AgentSet,
    /// The hosts that the answer or its late record can name, by agent ID.
    hosts: BTreeMap<u32, String>,
    /// Of the agents whose signatures the evidence has.
    keys: BTreeMap<u32, PublicKey>,
    /// Those that its proofs convict.
    relays: BTreeMap<u32, Convicted>,
    /// Only if the answer is grouped by `store` or `region`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    labels: Option<Labels>,
    signature: Signature,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Convicted {
    name: String,
    key: PublicKey,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Labels {
    /// Each is a store and a region.
    places: Vec<(String, String)>,
    /// Every agent's position in `places`, as four big-endian bytes, compressed with zlib.
    #[serde(with = "hex")]
    of_agents: Vec<u8>,
}

#[derive(Debug, thiserror::Error)]
pub enum Unusable {
    #[error(transparent)]
    Registry(#[from] RegistryError),
    #[error("this extract of the registry is for other evidence; fetch the one for this answer")]
    OtherEvidence,
}

impl Evidence {
    /// The signed extract, as JSON. `key` is the one in force in `registry`. `None` for evidence before
    /// version 3, which needs the whole registry.
    pub fn extract_registry(
        evidence: &[u8],
        registry: &Registry,
        key: &SecretKey,
    ) -> Result<Option<Vec<u8>>, Rejection> {
        let AnyEvidence::Present(evidence) = AnyEvidence::from_json(evidence)? else {
            return Ok(None);
        };
        let Self { statement, signature: extract_for, .. } = *evidence;
        statement.checker(registry)?;
        let entry = |agent: AgentId| Some((agent.0, registry.agents.get(agent.index())?));
        let convicted = statement.proofs.iter().filter_map(|proof| {
            let relay = registry.relays.get(proof.relay().index())?;
            Some((proof.relay().0, Convicted { name: relay.name.clone(), key: relay.key }))
        });
        let group_by = statement.group_by.as_deref().map(str::trim);
        let mut extract = Extract {
            extract_for,
            version: registry.version,
            fleet_key: registry.fleet_key,
            rotations: registry.rotations.clone(),
            members: registry.members_in(statement.registry_version).into_iter().collect(),
            hosts: statement
                .named()
                .filter_map(entry)
                .map(|it| (it.0, it.1.host.clone()))
                .collect(),
            keys: statement.signers().filter_map(entry).map(|(id, it)| (id, it.key)).collect(),
            relays: convicted.collect(),
            labels: matches!(group_by, Some("store" | "region")).then(|| Labels::of(registry)),
            signature: Bytes::default(),
        };
        extract.signature = key.sign(&signed_as(DOMAIN, &extract));
        Ok(Some(serde_json::to_vec(&extract)?))
    }

    /// Reads a signed registry, or the signed extract for this evidence. As with
    /// [`Registry::from_signed_json`], the caller must compare `fleet_key` with one that it knows. What
    /// comes of an extract is good only for checking that evidence and its late record.
    pub fn read_registry(json: &[u8], evidence: &[u8]) -> Result<Registry, Unusable> {
        #[derive(Deserialize)]
        struct Marked {
            #[serde(rename = "extract_for")]
            _mark: IgnoredAny,
        }
        #[derive(Deserialize)]
        struct Signed {
            signature: Signature,
        }
        let whole = Registry::from_signed_json(json);
        if whole.is_ok() || serde_json::from_slice::<Marked>(json).is_err() {
            return Ok(whole?);
        }
        let extract: Extract = serde_json::from_slice(json).map_err(malformed)?;
        // Evidence that has no signature is left for its own check, which says more.
        let signed = serde_json::from_slice(evidence);
        if signed.is_ok_and(|Signed { signature }| signature != extract.extract_for) {
            return Err(Unusable::OtherEvidence);
        }
        Ok(extract.expand()?)
    }
}

impl Extract {
    /// A registry in which every entry that was left out has no name and no key.
    fn expand(self) -> Result<Registry, RegistryError> {
        let mut registry = Registry::new(self.fleet_key, Settings::default());
        (registry.version, registry.rotations) = (self.version, self.rotations.clone());
        let (keys, signed) = (registry.keys(), signed_as(DOMAIN, &self));
        if !keys.are_endorsed() || !keys.in_force().key.verify(&signed, &self.signature) {
            return Err(RegistryError::BadSignature);
        }

        let Self { members, mut hosts, keys, mut relays, labels, .. } = self;
        // A proof may hold the witness of an agent that has since left.
        let last_agent = members.iter().map(|it| it.0).chain(keys.keys().copied()).max();
        let last_relay = relays.keys().copied().max();
        if last_agent >= Some(MAX_AGENTS) || last_relay >= Some(MAX_RELAYS) {
            return Err(malformed("an agent's or a relay's number is too large"));
        }
        let up_to = |last: Option<u32>| 0..last.map_or(0, |it| it + 1);
        registry.agents.extend(up_to(last_agent).map(|id| AgentEntry {
            host: hosts.remove(&id).unwrap_or_default(),
            key: keys.get(&id).copied().unwrap_or(NO_KEY),
            since: 0,
            until: (!members.contains(AgentId(id))).then_some(0),
            region: String::new(),
            store: StoreId(0),
            seat: 0,
        }));
        for id in up_to(last_relay) {
            let Convicted { name, key } =
                relays.remove(&id).unwrap_or(Convicted { name: String::new(), key: NO_KEY });
            registry.add_relay(name, key, ([0; 4], 0).into());
        }
        labels.map_or(Ok(()), |it| it.fill_in(&mut registry))?;
        Ok(registry)
    }
}

impl Labels {
    fn of(registry: &Registry) -> Self {
        let (mut places, mut positions, mut of_agents) = (Vec::new(), HashMap::new(), Vec::new());
        for AgentEntry { store, region, .. } in &registry.agents {
            let position = positions.entry((store, region)).or_insert_with(|| {
                places.push((registry.stores[store.index()].name.clone(), region.clone()));
                places.len() as u32 - 1
            });
            of_agents.extend(position.to_be_bytes());
        }
        Self { places, of_agents: compress_to_vec_zlib(&of_agents, 3) }
    }

    fn fill_in(self, registry: &mut Registry) -> Result<(), RegistryError> {
        let limit = 4 * MAX_AGENTS as usize;
        let bytes = decompress_to_vec_zlib_with_limit(&self.of_agents, limit).map_err(malformed)?;
        let mut positions = bytes.as_chunks().0.iter().copied().map(u32::from_be_bytes);
        let mut room = MAX_LABEL_BYTES;
        for agent in &mut registry.agents {
            let place = positions.next().and_then(|at| Some((at, self.places.get(at as usize)?)));
            let (at, (_, region)) = place.ok_or_else(|| malformed("an agent has no place"))?;
            room =
                room.checked_sub(region.len()).ok_or_else(|| malformed("a label is too long"))?;
            (agent.store, agent.region) = (StoreId(at), region.clone());
        }
        self.places.into_iter().for_each(|(store, _)| _ = registry.add_store(store));
        Ok(())
    }
}

impl Statement {
    fn signers(&self) -> impl Iterator<Item = AgentId> {
        let reported = self.proofs.iter().flat_map(|it| &it.report.witnesses).map(|it| it.agent);
        self.witnesses.iter().map(|it| it.agent).chain(reported)
    }

    fn named(&self) -> impl Iterator<Item = AgentId> {
        let lists = self.withheld.iter().chain(&self.unheard_examples).copied();
        let sets = [&self.not_awaited, &self.silent_matches, &self.switched_off_matches];
        let sets = sets.into_iter().flat_map(AgentSet::iter);
        self.witnesses
            .iter()
            .map(|it| it.agent)
            .chain(lists)
            .chain(sets)
            .chain(self.hosts.listened_for())
    }
}

fn malformed(cause: impl ToString) -> RegistryError {
    RegistryError::Malformed(cause.to_string())
}
