//! The stores that an operator should look at, and what their hosts' check-ins say of each.

use std::collections::{BTreeMap, HashSet};

use jiff::Timestamp;
use tallyproof_api::outages::{Outage, OutageState};
use tallyproof_presence::State;
use tallyproof_protocol::Health;
use tallyproof_registry::StoreId;
use tallyproof_sketch::HostCounts;

use super::Presence;

const RELAYS_DOWN: &str = "All its relays are down. Start them, or move the store to other relays.";
const NO_RELAY: &str = "It has no relay, and its hosts do not answer the queriers. See that they run and can reach them, or enrol a relay.";

impl Presence {
    /// Takes the unheard stores and hosts from the saved states, unless `health` is current.
    pub fn fill_in(&self, health: Health) -> Health {
        if health.is_current {
            return health;
        }
        let (registry, silences) = (self.fleet.registry(), self.silences());
        let off = self.leases.switched_off().borrow().clone();
        let mut stores = vec![HostCounts::default(); registry.stores.len()];
        let mut fleet = HostCounts::default();
        let dormant = self.dormant();
        for (agent, entry) in registry.members().filter(|it| dormant.get(it.0).is_none()) {
            let (is_off, silence) = (off.binary_search(&agent).is_ok(), silences.get(agent));
            for counts in [&mut stores[entry.store.index()], &mut fleet] {
                match silence.map(|it| it.state) {
                    _ if is_off => counts.switched_off += 1,
                    Some(State::Unheard | State::CutOff) => counts.unheard += 1,
                    Some(State::Away) => counts.away += 1,
                    None => counts.heard += 1,
                }
            }
        }
        let dark = registry.stores.iter().zip(stores).filter(|it| it.1.is_dark_for(fleet));
        let unheard_stores = dark.map(|it| it.0.name.clone()).collect();
        Health { unheard_stores, unheard_hosts: fleet.unheard, ..health }
    }

    /// The gravest first. `health` is from [`Self::fill_in`].
    pub fn outages(&self, health: &Health) -> Vec<Outage> {
        let (fleet, silences) = (self.fleet.newest(), self.silences());
        let (registry, sizes) = (&fleet.registry, self.awake_in_each_store(&fleet));
        // By store and state, when each host was first missed.
        let mut silent = BTreeMap::<StoreId, [Vec<u32>; 3]>::new();
        let (outdated, mut old) = (self.outdated.agents(), vec![0; registry.stores.len()]);
        for (agent, silence) in silences.iter() {
            let Some(entry) = registry.agents.get(agent.index()) else { continue };
            old[entry.store.index()] += u32::from(outdated.contains(agent));
            silent.entry(entry.store).or_default()[silence.state as usize].push(silence.missed_s);
        }
        let [unheard_stores, down_relays] =
            [&health.unheard_stores, &health.down_relays].map(HashSet::<_>::from_iter);
        let outage = |(id, entry): (StoreId, &tallyproof_registry::StoreEntry)| {
            let mut missed_s = silent.remove(&id).unwrap_or_default();
            let [unheard, cut_off, away] = missed_s.each_ref().map(|it| it.len() as u32);
            let name = |it: &tallyproof_registry::RelayId| registry.relays[it.index()].name.clone();
            let relays = Vec::from_iter(entry.relays.iter().map(name));
            let has_no_relay = relays.iter().all(|it| down_relays.contains(it));
            let (state, of) = match unheard_stores.contains(&entry.name) {
                true if cut_off > unheard => (OutageState::CutOff, State::CutOff),
                true if unheard == 0 && 2 * away > sizes[id.index()] => {
                    (OutageState::Down, State::Away)
                }
                true if has_no_relay => (OutageState::CutOff, State::CutOff),
                true => (OutageState::Silent, State::Unheard),
                // The path with no relay brings it.
                false if 2 * cut_off > sizes[id.index()] => (OutageState::CutOff, State::CutOff),
                false if cut_off > 0 => (OutageState::PartlyCutOff, State::CutOff),
                false => return None,
            };
            let blames_relays = has_no_relay && state != OutageState::Down;
            let mut missed_s = match blames_relays {
                true => missed_s.concat(),
                false => std::mem::take(&mut missed_s[of as usize]),
            };
            missed_s.sort_unstable();
            let since_s = missed_s.get(missed_s.len() / 2);
            Some(Outage {
                store: entry.name.clone(),
                region: fleet.region_of(id, None).map(Into::into),
                state,
                advice: match 2 * old[id.index()] > unheard + cut_off + away {
                    true => format!(
                        "Its agents are of another release, so {}.",
                        super::outdated::ADVICE
                    ),
                    false if blames_relays && relays.is_empty() => NO_RELAY.into(),
                    false if blames_relays => RELAYS_DOWN.into(),
                    false => state.advice().into(),
                },
                hosts: sizes[id.index()] as usize,
                unheard,
                cut_off,
                away,
                since: since_s.and_then(|&at_s| Timestamp::from_second(at_s.into()).ok()),
                relays,
            })
        };
        let mut outages: Vec<_> =
            (0..).map(StoreId).zip(&registry.stores).filter_map(outage).collect();
        outages.sort_by_cached_key(|it| {
            (it.state, it.advice.clone(), std::cmp::Reverse(it.cut_off + it.unheard))
        });
        outages
    }
}
