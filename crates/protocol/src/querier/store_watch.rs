//! Notices stores that are out of reach, however small.
//!
//! Every query secretly summons one agent in each of some stores, which take turns. Only a query
//! that reaches the whole fleet uses up a turn. When analysts ask too few of those, the querier
//! asks `false`: to a relay, just one more question that no host matches.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::{
    Rng, RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use tallyproof_registry::{AgentId, StoreId};
use tallyproof_sketch::{Cutoff, SUMMONS_SLOTS};

use super::{
    collection::Collection,
    note::{Note, StoreNote},
    roster::Roster,
    width,
};
use crate::{Time, brief::STORE_GROUPS};

/// Every store has a turn about this often, and none waits longer than `LONGEST_TURN`. With two
/// second looks, a store that goes dark just after its turn is still listed within a minute.
const ROTATION: Duration = Duration::from_secs(28);
const LONGEST_TURN: Duration = Duration::from_secs(38);

/// How long to wait for an analyst's question to do the job, before asking `false`.
const IDLE_WAIT: Duration = Duration::from_secs(7);
const SECOND_LOOK_WAIT: Duration = Duration::from_secs(1);

/// One second look settles this many doubts, so they can wait longer for a question to come by.
const FEW_DOUBTS: usize = 8;

/// A third of the stores, which bounds the witnesses that one query carries for them.
const MAX_GROUPS: usize = 22;

/// The agents named for a second look at one store.
const AGENTS_PER_SECOND_LOOK: usize = 2;

/// A store is listed when offline hosts would explain its silence less often than this.
const FALSE_LISTINGS: f64 = 1e-5;

/// This many listed stores heard in one query mean that an outage is ending.
const SIGNS_OF_RECOVERY: usize = 3;

pub struct StoreWatch {
    /// When each group last had its turn.
    turns: [Time; STORE_GROUPS],
    doubts: BTreeMap<StoreId, Doubt>,
    /// When any querier last finished a turn, or began a check.
    last_turn_at: Time,
    checking_until: Time,
    /// From 0 to 1. It keeps checks off a regular beat, and queriers from all checking at once.
    jitter: f64,
}

#[derive(Clone, Copy, Default)]
struct Doubt {
    silent_agents: u8,
    wants_second_look: bool,
}

/// The stores that one query looks at.
#[derive(Default)]
pub struct Look {
    /// The groups whose turn it is, and those together with any that get a second look.
    turn: u64,
    pub groups: u64,
    pub named: Vec<AgentId>,
}

impl StoreWatch {
    pub fn new(now: Time, rng: &mut impl Rng) -> Self {
        Self {
            turns: [now; STORE_GROUPS],
            doubts: BTreeMap::new(),
            last_turn_at: now,
            checking_until: now,
            jitter: rng.random(),
        }
    }

    pub fn unheard(&self, roster: &Roster) -> Vec<String> {
        let listed = self.doubts.iter().filter(|(_, doubt)| doubt.is_listed(roster));
        let listed = listed.filter(|(id, _)| has_members(roster, **id));
        listed.map(|(id, _)| roster.registry.stores[id.index()].name.clone()).collect()
    }

    pub fn check_at(&self) -> Time {
        let oldest_turn = *self.turns.iter().min().expect("there are groups");
        let mut due = (self.last_turn_at + IDLE_WAIT).min(oldest_turn + LONGEST_TURN);
        let mut spread = Duration::from_secs(2);
        let doubts = self.doubts.values().filter(|doubt| doubt.wants_second_look).count();
        if doubts > 0 {
            let wait = SECOND_LOOK_WAIT * if doubts <= FEW_DOUBTS { 3 } else { 1 };
            (due, spread) = (due.min(self.last_turn_at + wait), SECOND_LOOK_WAIT / 2);
        }
        due.max(self.checking_until) + spread.mul_f64(self.jitter)
    }

    /// The same rule serves questions and checks, so that their witnesses are as dense. `summon`
    /// may turn an agent down, even while there is `room`.
    pub fn look(
        &self,
        now: Time,
        roster: &Roster,
        room: usize,
        mut summon: impl FnMut(AgentId) -> bool,
        rng: &mut impl Rng,
    ) -> Look {
        let mut oldest_first: Vec<_> = self.turns.iter().zip(0..).collect();
        oldest_first.sort_unstable();
        let owed = (now - self.last_turn_at).div_duration_f64(ROTATION) * STORE_GROUPS as f64;
        let overdue = self.turns.iter().filter(|&&turn| now - turn >= ROTATION);
        let groups = (owed as usize + 1).max(overdue.count()).min(MAX_GROUPS);
        let turn = oldest_first[..groups].iter().fold(0, |mask, (_, group)| mask | 1 << group);

        let doubted = |second_look: bool| {
            let doubts =
                self.doubts.iter().filter(move |(_, d)| d.wants_second_look == second_look);
            doubts.map(|(&id, _)| id).filter(|&id| has_members(roster, id))
        };
        let room = room / AGENTS_PER_SECOND_LOOK;
        let mut stores = doubted(true).sample(rng, room);
        stores.extend(doubted(false).sample(rng, room - stores.len()));
        let mut named = Vec::new();
        for id in stores {
            let members = roster.stores[id.index()].members.sample(rng, SUMMONS_SLOTS).copied();
            named.extend(members.filter(|&agent| summon(agent)).take(AGENTS_PER_SECOND_LOOK));
        }

        // After an outage there are too many to name, so their groups are asked again whole.
        let mut again = 0_u64;
        if doubted(true).count() > SUMMONS_SLOTS / AGENTS_PER_SECOND_LOOK {
            doubted(true).for_each(|id| again |= roster.stores[id.index()].group);
        }
        Look { turn, groups: turn | again, named }
    }

    /// What a finished query shows about the stores that it looked at.
    pub fn notes(&self, look: &Look, collection: &Collection, width: Cutoff) -> Vec<Note> {
        let roster = &collection.roster;
        let store_of = |agent: AgentId| roster.registry.agents[agent.index()].store;
        let reached_all = width.min(collection.intake.sketch.cutoff()) == Cutoff::ALL;
        let mut asked = BTreeMap::<StoreId, u8>::new();
        let groups = match collection.verdicts().next() {
            None => u64::MAX,
            Some(_) if reached_all => look.groups,
            Some(_) => return Vec::new(),
        };
        for (id, store) in (0..).map(StoreId).zip(&roster.stores) {
            if store.group & groups != 0 && !store.members.is_empty() {
                asked.insert(id, 1);
            }
        }
        look.named.iter().for_each(|&agent| *asked.entry(store_of(agent)).or_default() += 1);

        // Every query begins with the same narrow wave, so a relay could let that through and
        // hide a store from rare questions alone. A witness from that wave lifts no doubt.
        let first = width::first(roster.registered());
        let (mut answered, mut heard) = (BTreeSet::new(), BTreeSet::new());
        for (rank, agent, _) in collection.verdicts() {
            let store = store_of(agent);
            answered.insert(store);
            if (first == Cutoff::ALL || !first.covers(rank))
                && (asked.contains_key(&store) || self.doubts.contains_key(&store))
            {
                heard.insert(store);
            }
        }

        let is_listed =
            |store: &&StoreId| self.doubts.get(store).is_some_and(|d| d.is_listed(roster));
        let is_recovering = heard.iter().filter(is_listed).count() >= SIGNS_OF_RECOVERY;
        asked.retain(|store, _| !answered.contains(store));
        (is_recovering.then_some(StoreNote::Recovering).into_iter())
            .chain([StoreNote::Asked(look.turn)])
            .chain(heard.into_iter().map(StoreNote::Heard))
            .chain(asked.into_iter().map(|(store, agents)| StoreNote::Silent(store, agents)))
            .map(Note::Stores)
            .collect()
    }

    pub fn apply(&mut self, now: Time, note: &StoreNote, roster: &Roster, rng: &mut impl Rng) {
        match *note {
            StoreNote::Checking => self.checking_until = now + super::CHECK_BUDGET,
            StoreNote::Asked(groups) => {
                let turns = self.turns.iter_mut().zip(0..);
                turns
                    .filter(|(_, group)| groups & 1 << group != 0)
                    .for_each(|(turn, _)| *turn = now);
                (self.last_turn_at, self.checking_until, self.jitter) = (now, now, rng.random());
                self.doubts.retain(|&store, _| has_members(roster, store));
            }
            StoreNote::Heard(store) => {
                self.doubts.remove(&store);
            }
            StoreNote::Silent(store, agents) if has_members(roster, store) => {
                let doubt = self.doubts.entry(store).or_default();
                doubt.silent_agents = doubt.silent_agents.saturating_add(agents);
                doubt.wants_second_look = !doubt.is_listed(roster);
            }
            StoreNote::Silent(..) => {}
            StoreNote::Recovering => {
                self.doubts.values_mut().for_each(|doubt| doubt.wants_second_look = true);
            }
        }
    }
}

impl Doubt {
    fn is_listed(&self, roster: &Roster) -> bool {
        let offline = roster.registry.settings.tolerated_offline.clamp(0.01, 0.1);
        offline.powi(self.silent_agents.into()) < FALSE_LISTINGS
    }
}

fn has_members(roster: &Roster, store: StoreId) -> bool {
    roster.stores.get(store.index()).is_some_and(|store| !store.members.is_empty())
}
