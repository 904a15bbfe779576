//! Whom answers heard and whom they blamed, beside who was really running and in reach.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    ops::RangeInclusive,
};

use serde::{Deserialize, Serialize};
use tallyproof_registry::{AgentId, Registry, RelayId, StoreEntry, StoreId};
use tallyproof_sketch::Answer;

use crate::{Absences, Class, Uneven, damage::Damage};

/// What the lab knows of a fleet, and the protocol does not.
pub(crate) struct Roll {
    stores: Vec<Store>,
    churn: Absences,
    lost_relays: BTreeSet<String>,
}

struct Store {
    name: String,
    class: Option<Class>,
    /// Without the hosts that are down for good.
    hosts: Vec<AgentId>,
    is_lost: bool,
}

/// When the [`Damage`] was done, as one question saw it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Damaged {
    Later,
    Meanwhile,
    Earlier,
}

/// One answer, and its circumstances.
pub(crate) struct RollCall<'a> {
    pub answer: &'a Answer,
    /// A host is running if churn leaves it alone for all this time.
    pub span_ms: RangeInclusive<u64>,
    pub damaged: Damaged,
    pub is_unheard: &'a dyn Fn(AgentId) -> bool,
    /// Whether a host is switched off, or is otherwise not to be expected.
    pub is_excused: &'a dyn Fn(AgentId) -> bool,
}

/// Every count is summed over the answers.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Hearing {
    pub answers: u64,
    /// Answers that heard no running host of some store that had an honest, live route.
    pub lacking_a_store: u64,
    /// Running hosts with an honest, live route.
    pub hosts: Hosts,
    pub hosts_by_class: BTreeMap<Class, Hosts>,
    /// Stores that were offline or had no such route.
    lost_stores: LostStores,
    pub honest_relays_named: BTreeSet<String>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Hosts {
    pub running: u64,
    pub unheard: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct LostStores {
    listed: u64,
    /// Not listed, because hostile relays let some of their hosts through.
    partly_heard: u64,
    unlisted: u64,
}

impl Roll {
    pub fn new(registry: &Registry, absences: Absences, damage: &Damage) -> Self {
        let (uneven, lost) = (absences.uneven, damage.lost_stores(registry));
        let store = |(id, entry): (StoreId, &StoreEntry)| Store {
            name: entry.name.clone(),
            class: uneven.class_of(id),
            hosts: Vec::new(),
            is_lost: lost.contains(&id),
        };
        let mut stores: Vec<_> = (0..).map(StoreId).zip(&registry.stores).map(store).collect();
        for (id, agent) in registry.members().filter(|&(id, _)| !uneven.is_absent(id)) {
            stores[agent.store.index()].hosts.push(id);
        }
        let name = |relay: RelayId| registry.relays[relay.index()].name.clone();
        let lost_relays = damage.lost_relays().into_iter().map(name).collect();
        Self { stores, churn: Absences { uneven: Uneven::NONE, ..absences }, lost_relays }
    }

    /// For a store that was given another line than its seed's.
    pub fn set_class(&mut self, store: StoreId, class: Class) {
        self.stores[store.index()].class = Some(class);
    }

    pub fn call(&self, case: &RollCall<'_>) -> Hearing {
        let mut hearing = Hearing { answers: 1, ..Hearing::default() };
        let is_running = |&&host: &&AgentId| {
            !(case.is_excused)(host)
                && !self.churn.during(host.index(), case.span_ms.clone()).any(|is_away| is_away)
        };
        for store in &self.stores {
            let mut hosts = Hosts::default();
            for &host in store.hosts.iter().filter(is_running) {
                hosts.add(Hosts { running: 1, unheard: (case.is_unheard)(host).into() });
            }
            let (is_dark, lost) = (hosts.unheard == hosts.running, &mut hearing.lost_stores);
            match if store.is_lost { case.damaged } else { Damaged::Later } {
                _ if hosts.running == 0 => {}
                Damaged::Later => {
                    hearing.lacking_a_store |= u64::from(is_dark);
                    hearing.hosts.add(hosts);
                    if let Some(class) = store.class {
                        hearing.hosts_by_class.entry(class).or_default().add(hosts);
                    }
                }
                Damaged::Meanwhile => {}
                Damaged::Earlier if case.answer.unheard_stores.contains(&store.name) => {
                    lost.listed += 1
                }
                Damaged::Earlier if is_dark => lost.unlisted += 1,
                Damaged::Earlier => lost.partly_heard += 1,
            }
        }
        let named = case.answer.named_relays.iter().map(|named| named.relay.clone());
        let is_honest =
            |it: &String| case.damaged == Damaged::Later || !self.lost_relays.contains(it);
        Hearing { honest_relays_named: named.filter(is_honest).collect(), ..hearing }
    }
}

impl Hearing {
    pub fn add(&mut self, other: &Self) {
        self.answers += other.answers;
        self.lacking_a_store += other.lacking_a_store;
        self.hosts.add(other.hosts);
        for (&class, &hosts) in &other.hosts_by_class {
            self.hosts_by_class.entry(class).or_default().add(hosts);
        }
        self.lost_stores.listed += other.lost_stores.listed;
        self.lost_stores.partly_heard += other.lost_stores.partly_heard;
        self.lost_stores.unlisted += other.lost_stores.unlisted;
        self.honest_relays_named.extend(other.honest_relays_named.iter().cloned());
    }
}

impl Hosts {
    fn add(&mut self, other: Self) {
        self.running += other.running;
        self.unheard += other.unheard;
    }

    pub fn unheard_in_10_000(self) -> f64 {
        1e4 * self.unheard as f64 / self.running.max(1) as f64
    }
}

impl fmt::Display for Hearing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { answers, lacking_a_store, hosts, .. } = self;
        write!(f, "unheard  {:.2} in 10,000 running hosts in reach", hosts.unheard_in_10_000())?;
        write!(f, " ({} of {})", hosts.unheard, hosts.running)?;
        for (class, hosts) in &self.hosts_by_class {
            write!(f, ", {class} {:.2}", hosts.unheard_in_10_000())?;
        }
        write!(f, "\nstores   {lacking_a_store} of {answers} answers lack one that is in reach")?;
        let LostStores { listed, partly_heard, unlisted } = self.lost_stores;
        if listed + partly_heard + unlisted > 0 {
            write!(f, "; those out of reach were listed {listed} times")?;
            write!(f, ", partly heard {partly_heard}, and neither {unlisted}")?;
        }
        let named = &self.honest_relays_named;
        write!(f, "\nrelays   {} live, honest ones named", named.len())?;
        named.first().iter().try_for_each(|relay| write!(f, ", such as {relay}"))?;
        writeln!(f)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use tallyproof_sketch::{NamedRelay, Offence};

    use super::*;
    use crate::{Ingredient, LinkModel, Seed, simulator::FleetSpec};

    #[test]
    fn only_running_hosts_in_reach_count_as_unheard_and_only_live_honest_relays_as_wronged() {
        let uneven = Uneven::new(Seed(1), &[Ingredient::Delay, Ingredient::Absent]);
        let plan = FleetSpec::larkspur(
            8000,
            None,
            3,
            LinkModel { uneven, ..LinkModel::LARKSPUR },
            Seed(1),
        );
        let (registry, [lost, dark]) = (&plan.registry, [StoreId(0), StoreId(1)]);
        let damage = Damage { killed: registry.stores[0].relays.clone(), ..Damage::default() };
        let roll = Roll::new(registry, plan.absences(), &damage);
        let running = |store| plan.agents_in(store).filter(|&it| !uneven.is_absent(it)).count();

        let relay = registry.relays[damage.killed[0].index()].name.clone();
        let named_relays =
            vec![NamedRelay { relay, offence: Offence::ForgedWitness, proven: false }];
        let mut answer = Answer { named_relays, ..Answer::default() };
        let call = |answer: &Answer, damaged, silent: &[StoreId]| {
            let is_unheard = &|it: AgentId| {
                uneven.is_absent(it) || silent.contains(&registry.agents[it.index()].store)
            };
            let is_excused = &|_| false;
            json!(roll.call(&RollCall { answer, span_ms: 0..=0, damaged, is_unheard, is_excused }))
        };
        let figures = |it: serde_json::Value| {
            let named = it["honest_relays_named"].as_array().unwrap().len();
            json!([
                it["hosts"]["unheard"],
                it["lacking_a_store"],
                it["lost_stores"]["unlisted"],
                named
            ])
        };
        assert_eq!(figures(call(&answer, Damaged::Later, &[])), json!([0, 0, 0, 1]));
        assert_eq!(
            figures(call(&answer, Damaged::Later, &[lost])),
            json!([running(lost), 1, 0, 1])
        );
        assert_eq!(figures(call(&answer, Damaged::Meanwhile, &[lost])), json!([0, 0, 0, 0]));
        assert_eq!(figures(call(&answer, Damaged::Earlier, &[lost])), json!([0, 0, 1, 0]));
        answer.unheard_stores.push(registry.stores[0].name.clone());
        let both = call(&answer, Damaged::Earlier, &[lost, dark]);
        let class = uneven.class_of(dark).unwrap().to_string();
        assert_eq!(both["hosts_by_class"][class]["unheard"], running(dark));
        assert_eq!(figures(both), json!([running(dark), 1, 0, 0]));
    }
}
