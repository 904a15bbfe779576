//! The stores that an operator should look at, and what their hosts' check-ins say of each.

use std::collections::{BTreeMap, HashSet};

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tallyproof_presence::State;
use tallyproof_registry::StoreId;
use utoipa::ToSchema;

use crate::querier::Service;

/// A store that is not heard, or that has hosts cut off.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Outage {
    pub store: String,
    pub region: Option<String>,
    pub state: OutageState,
    /// What the state means, and what to do about it.
    pub advice: String,
    /// How many hosts are registered in it.
    pub hosts: usize,
    /// How many are silent, and neither cut off nor away.
    pub unheard: u32,
    pub cut_off: u32,
    pub away: u32,
    /// When half of the hosts that the state is about had fallen silent.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub since: Option<Timestamp>,
    pub relays: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OutageState {
    /// The store is not heard, and most of its silent hosts check in.
    CutOff,
    /// The store is not heard, and does not check in. An operator can confirm that it is down.
    Silent,
    /// The store is heard, but some hosts that check in are not.
    PartlyCutOff,
    /// The store is not heard, and its hosts are away.
    Down,
}

impl OutageState {
    fn advice(self) -> &'static str {
        match self {
            Self::CutOff => {
                "Its hosts are running, and no relay delivers their replies. Check that its \
                 firewall lets UDP through. If it does, move the store to other relays."
            }
            Self::Silent => {
                "Nothing gets through. Find out whether it has power and an uplink. If it is \
                 down, confirm the outage. If it is not, a relay may be flooding the uplink."
            }
            Self::PartlyCutOff => {
                "Some hosts are running and not heard. Check their firewalls, and whether they \
                 have left the store. If neither explains it, move the store to other relays."
            }
            Self::Down => "Its hosts count as away until they are heard or check in.",
        }
    }
}

/// The gravest first. `unheard_stores` are those that the latest sweep did not hear.
pub fn outages(service: &Service, unheard_stores: &[String]) -> Vec<Outage> {
    let (fleet, silences) = (service.fleet.newest(), service.presence.silences());
    let registry = &fleet.registry;
    // By store and state, when each host was first missed.
    let mut silent = BTreeMap::<StoreId, [Vec<u32>; 3]>::new();
    for (agent, silence) in silences.iter() {
        let Some(entry) = registry.agents.get(agent.index()) else { continue };
        silent.entry(entry.store).or_default()[silence.state as usize].push(silence.missed_s);
    }
    let unheard_stores: HashSet<_> = unheard_stores.iter().collect();
    let outage = |(id, entry): (StoreId, &tallyproof_registry::StoreEntry)| {
        let mut missed_s = silent.remove(&id).unwrap_or_default();
        let [unheard, cut_off, away] = missed_s.each_ref().map(|it| it.len() as u32);
        let (state, of) = match unheard_stores.contains(&entry.name) {
            true if cut_off > unheard => (OutageState::CutOff, State::CutOff),
            true if unheard == 0 && 2 * away as usize > fleet.size_of(id) => {
                (OutageState::Down, State::Away)
            }
            true => (OutageState::Silent, State::Unheard),
            false if cut_off > 0 => (OutageState::PartlyCutOff, State::CutOff),
            false => return None,
        };
        let missed_s = &mut missed_s[of as usize];
        missed_s.sort_unstable();
        let since_s = missed_s.get(missed_s.len() / 2);
        Some(Outage {
            store: entry.name.clone(),
            region: fleet.region_of(id, None).map(Into::into),
            state,
            advice: state.advice().into(),
            hosts: fleet.size_of(id),
            unheard,
            cut_off,
            away,
            since: since_s.and_then(|&at_s| Timestamp::from_second(at_s.into()).ok()),
            relays: entry
                .relays
                .iter()
                .map(|it| registry.relays[it.index()].name.clone())
                .collect(),
        })
    };
    let mut outages: Vec<_> = (0..).map(StoreId).zip(&registry.stores).filter_map(outage).collect();
    outages.sort_by_key(|it| (it.state, std::cmp::Reverse(it.cut_off + it.unheard)));
    outages
}
