//! Who an agent is, as the queriers last told it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyproof_registry::{
    AgentId, Credentials, Neighbour, PublicKey, Registry, RelayId, SecretKey,
};
use utoipa::ToSchema;

use crate::enrolment::{AgentApplication, Certificate, Readmission, Voucher, Warrant};
use crate::notice::Notice;

/// Where an agent asks to be taken back, after a restore has forgotten it.
pub const READMISSION: &str = "/v1/readmissions/hosts";

/// An agent remembers this many of its former places, and its first.
const LATEST_PLACES: usize = 7;

/// What the querier gives an agent that enrols or checks in.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    pub host: String,
    pub store: String,
    pub region: String,
    pub credentials: Credentials,
    /// An agent enrolled by the first release has no certificate until it checks in.
    pub certificate: Option<Certificate>,
    /// The agent's own key. Earlier releases left it out.
    pub key: Option<PublicKey>,
    /// The agent makes this itself, as it enrols.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub voucher: Option<Voucher>,
    /// For the token that enrolled it, then for the admin's that made that, and so on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warrants: Vec<Warrant>,
    /// Oldest first. The agent adds these itself.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_places: Vec<Place>,
    /// Those of their relays that have left the fleet, as the last check-in said.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub removed_relays: Vec<RelayId>,
}

/// The ID and the relays that a copy of a host's disk has, if it was made at some time.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Place {
    agent: AgentId,
    relays: Vec<Neighbour>,
}

impl Place {
    fn links(&self) -> impl Iterator<Item = (AgentId, Neighbour)> {
        self.relays.iter().map(|&relay| (self.agent, relay))
    }
}

/// The reply to an agent's check-in.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct CheckIn {
    /// The same form as at enrolment. It changes if the host was moved or renamed, or the registry
    /// restored.
    #[schema(value_type = Object)]
    pub identity: Identity,
    /// The fleet's check-in period.
    pub period_s: u32,
    /// False if this querier cannot pass the check-in on to the others, so that it does not count.
    pub recorded: bool,
    /// When to check in again, if not just by routine: for an agent that is unlinked, or whose store
    /// config is newer than this querier's.
    pub again_in_s: Option<u32>,
    /// The fleet's size, by which agents spread their fetches of new keys.
    pub registered: u32,
    /// The host's latest notice, from which an agent learns that another has started with its key.
    pub latest_notice: Option<Notice>,
    /// The latest turn that was saved for the caller's run, before this check-in.
    #[serde(default)]
    #[schema(value_type = u64)]
    pub latest_turn: crate::handover::Turn,
    /// Whether the caller should give notice again, since its secrets may end a doubt about its host.
    #[serde(default)]
    pub wants_notice: bool,
    /// Each querier's URL, in the registry's order. The caller may have been enrolled with only some.
    #[serde(default)]
    pub querier_urls: Vec<Option<String>>,
}

impl Identity {
    /// `accepted` are the fleet keys that the registry accepts, oldest first.
    pub fn of(agent: AgentId, registry: &Registry, accepted: &[SecretKey]) -> Self {
        let (entry, fleet) = (&registry.agents[agent.index()], &accepted[0]);
        let (host, region) = (entry.host.clone(), entry.region.clone());
        let store = registry.stores[entry.store.index()].name.clone();
        let terms = AgentApplication::terms_for(&entry.key, &host, &store, &region);
        let certificate = Some(Certificate::new(fleet, entry.since, &terms));
        let newer_keys = accepted.get(1).map(|newer| registry.agent_keys(newer, agent));
        let credentials = Credentials { newer_keys, ..registry.credentials(fleet, agent) };
        let (key, voucher, warrants) = (Some(entry.key), None, Vec::new());
        let (former_places, removed_relays) = Default::default();
        Self {
            host,
            store,
            region,
            credentials,
            certificate,
            key,
            voucher,
            warrants,
            former_places,
            removed_relays,
        }
    }

    /// Takes over the places of an `earlier` identity of the same key.
    pub fn follow(&mut self, earlier: &Self) {
        let (own, present) = (std::mem::take(&mut self.former_places), self.place());
        let places = &mut self.former_places;
        for place in earlier.former_places.iter().cloned().chain([earlier.place()]).chain(own) {
            if place != present && !place.relays.is_empty() && !places.contains(&place) {
                places.push(place);
            }
        }
        while places.len() > 1 + LATEST_PLACES {
            places.remove(1);
        }
    }

    /// The links that it needs besides its own, to share one with each of its former places.
    pub fn former_links(&self) -> Vec<(AgentId, Neighbour)> {
        let mut links = Vec::from_iter(self.place().links());
        let own = links.len();
        // A relay is the same at any address.
        let ends = |(agent, it): &(AgentId, Neighbour)| (*agent, it.relay, it.key);
        for place in self.former_places.iter().rev() {
            let left = || place.links().filter(|it| !self.removed_relays.contains(&it.1.relay));
            if left().all(|it| links.iter().all(|known| ends(known) != ends(&it))) {
                links.extend(left());
            }
        }
        links.split_off(own)
    }

    pub fn former_relays(&self) -> BTreeSet<RelayId> {
        self.former_places.iter().flat_map(|it| &it.relays).map(|it| it.relay).collect()
    }

    fn place(&self) -> Place {
        let Credentials { agent, store_config, .. } = &self.credentials;
        Place { agent: *agent, relays: store_config.relays.clone() }
    }

    pub fn version(&self) -> u32 {
        self.credentials.store_config.version
    }

    /// Whether the two identities differ only in what a running agent can adopt: its store config
    /// and its keys.
    pub fn is_same_agent(&self, other: &Self) -> bool {
        let essence = |Self { host, store, region, credentials: it, .. }: &Self| {
            ([host, store, region].map(String::clone), it.agent, it.store_config.store, it.seat)
        };
        essence(self) == essence(other)
    }

    pub fn readmission(&self, key: &SecretKey) -> Option<Readmission<AgentApplication>> {
        let Self { host, store, region, certificate, voucher, warrants, .. } = self.clone();
        let application = AgentApplication {
            voucher,
            warrants,
            ..AgentApplication::new(key, host, store, region)
        };
        Some(Readmission { application, certificate: certificate? })
    }
}
