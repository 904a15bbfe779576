//! Works out what enrolling a host would do. An agent's ID stands for one key, name and seat for
//! ever. So a host that moves or is renamed keeps its key, but gets a new registry entry in place
//! of the old one.

use tallyproof_api::enrolment::AgentApplication;
use tallyproof_registry::{AgentId, PublicKey};
use tallyproof_serving::refusal::Refusal;

use super::registry::{Fleet, LoadedRegistry};

pub const REVOKED: &str = "this key was revoked: delete it, and enrol with a new one";
const DEFAULT_REGION: &str = "default";

#[derive(Clone)]
pub struct EnrolmentRequest {
    pub host: String,
    pub store: String,
    /// `None` means the store's region.
    pub region: Option<String>,
    pub key: PublicKey,
    /// The agent, with another key, whose name this host may take. Or its own ended entry, if an
    /// admin lets it back in.
    pub takes_over: Option<AgentId>,
}

pub enum EnrolmentState {
    /// The host is already enrolled exactly as requested.
    Enrolled(AgentId),
    New {
        region: String,
        replaces: Option<AgentId>,
    },
}

impl EnrolmentRequest {
    pub fn new(application: &AgentApplication) -> Self {
        let AgentApplication { host, store, region, key, .. } = application.clone();
        Self {
            host,
            store,
            region: Some(region).filter(|it| !it.is_empty()),
            key,
            takes_over: None,
        }
    }

    pub fn state(&self, fleet: &Fleet, loaded: &LoadedRegistry) -> Result<EnrolmentState, Refusal> {
        let (Self { host, store, region, key, takes_over }, registry) = (self, &*loaded.registry);
        let entry = |id: AgentId| &registry.agents[id.index()];
        let store_id = registry.store_named(store);

        let own = fleet.latest_with_key(registry, key);
        if own.is_some_and(|id| entry(id).until.is_some() && own != *takes_over) {
            return Err(Refusal::conflict(REVOKED));
        }
        let holder =
            fleet.agents_named(registry, host).pop().filter(|&id| entry(id).until.is_none());
        // A key that is enrolled cannot also take over, or it would have two entries.
        if let Some(id) = holder.filter(|_| own.is_some() || holder != *takes_over) {
            // Otherwise anyone with an enrolment token could take over any host's name.
            if entry(id).key != *key {
                let reason = format!(
                    "{host} is enrolled with another key: revoke that one first, or use a token \
                     whose --reimage rule covers this machine"
                );
                return Err(Refusal::conflict(reason));
            }
            let in_region = region.as_ref().is_none_or(|region| *region == entry(id).region);
            if Some(entry(id).store) == store_id && in_region {
                return Ok(EnrolmentState::Enrolled(id));
            }
        }

        let replaces = holder.or(own);
        let region = match (region, store_id.and_then(|id| loaded.region_of(id, replaces))) {
            (Some(asked), Some(actual)) if asked != actual => {
                return Err(Refusal::conflict(format!(
                    "store {store} is in region {actual}, not {asked}, and a host takes its \
                     store's region: leave the region out, or choose another store"
                )));
            }
            (Some(asked), _) => asked,
            (None, Some(actual)) => actual,
            // The only host of a store keeps its region when it is renamed.
            (None, None) => (replaces.map(entry).filter(|old| Some(old.store) == store_id))
                .map_or(DEFAULT_REGION, |old| &old.region),
        };
        Ok(EnrolmentState::New { region: region.into(), replaces })
    }
}
