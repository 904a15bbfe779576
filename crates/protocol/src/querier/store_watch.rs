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
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};
use tallyproof_registry::{AgentId, QuerierId, StoreId};
use tallyproof_sketch::{Cutoff, SUMMONS_SLOTS};

use super::{
    collection::Collection,
    note::{Note, Occasion, StoreNote},
    roster::Roster,
    rota::Rota,
    width,
};
use crate::Time;

/// After an outage, second looks follow each other this closely.
const SECOND_LOOK_WAIT: Duration = Duration::from_secs(1);

/// One query settles this many doubts, so they can wait for whichever comes by, until their stores
/// have not been heard for `LONGEST_DOUBT`.
const FEW_DOUBTS: usize = 20;
const LONGEST_DOUBT: Duration = Duration::from_secs(42);

/// The queriers take a due check in line, this far apart, which is ample for a note to say so.
const PLACE_IN_LINE: Duration = Duration::from_millis(250);

/// The agents named for a second look at one store.
const AGENTS_PER_SECOND_LOOK: usize = 2;

/// A store is listed when offline hosts would explain its silence less often than this.
const FALSE_LISTINGS: f64 = 1e-5;

/// This many listed stores heard in one query mean that an outage is ending.
const SIGNS_OF_RECOVERY: usize = 3;

pub struct StoreWatch {
    rota: Rota,
    doubts: BTreeMap<StoreId, Doubt>,
    /// While nobody at all is heard, the stores that were listed before that.
    listed_before_blackout: Option<BTreeSet<StoreId>>,
    /// When any querier last finished a turn, or began a check.
    last_turn_at: Time,
    checking_until: Time,
    own: QuerierId,
    /// How long this querier leaves a check that is due to the others.
    deference: Duration,
}

#[derive(Clone, Copy, Default)]
struct Doubt {
    silent_agents: u8,
    /// Only a question forgives these, so it gains a relay nothing to behave during checks.
    silent_to_questions: u8,
    wants_second_look: bool,
    last_heard_at: Time,
}

/// The stores that one query looks at.
pub struct Look {
    occasion: Occasion,
    pause: Duration,
    /// The groups whose turn it is, and those together with any that get a second look.
    turn: u64,
    pub groups: u64,
    named: Vec<AgentId>,
}

impl StoreWatch {
    pub fn new(now: Time, own: QuerierId) -> Self {
        Self {
            rota: Rota::new(now),
            doubts: BTreeMap::new(),
            listed_before_blackout: None,
            last_turn_at: now,
            checking_until: now,
            own,
            deference: PLACE_IN_LINE * u32::from(own.0),
        }
    }

    pub fn unheard(&self, roster: &Roster) -> Vec<String> {
        let listed = self.doubts.iter().filter(|(_, doubt)| doubt.is_listed(roster));
        let listed = listed.filter(|(id, _)| has_members(roster, **id));
        listed.map(|(id, _)| roster.registry.stores[id.index()].name.clone()).collect()
    }

    pub fn is_checking(&self, now: Time) -> bool {
        now < self.checking_until
    }

    /// `quiet_from` is when the analysts' questions will be out of the way.
    pub fn check_at(&self, quiet_from: Time) -> Time {
        let doubts = || self.doubts.values().filter(|doubt| doubt.wants_second_look);
        let patience = if doubts().count() <= FEW_DOUBTS { LONGEST_DOUBT } else { Duration::ZERO };
        let second_look = doubts().map(|doubt| doubt.last_heard_at + patience).min();
        let second_look = second_look.map(|due| due.max(self.last_turn_at + SECOND_LOOK_WAIT));
        let due = second_look.into_iter().fold(self.rota.check_at(quiet_from), Time::min);
        due.max(self.checking_until) + self.deference
    }

    /// The same rule serves questions and checks, so that their witnesses are as dense. `summon`
    /// may turn an agent down, even while there is `room`.
    pub fn look(
        &self,
        now: Time,
        occasion: Occasion,
        roster: &Roster,
        room: usize,
        mut summon: impl FnMut(AgentId) -> bool,
        rng: &mut impl Rng,
    ) -> Look {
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
        let (turn, pause) = (self.rota.next_groups(now), Rota::draw_pause(occasion, rng));
        Look { occasion, pause, turn, groups: turn | again, named }
    }

    /// What a finished query shows about the stores that it looked at.
    pub fn notes(&self, look: &Look, collection: &Collection, width: Cutoff) -> Vec<Note> {
        let roster = &collection.roster;
        let store_of = |agent: AgentId| roster.registry.agents[agent.index()].store;
        let reached_all = width.min(collection.intake.sketch.cutoff()) == Cutoff::ALL;
        let mut asked = BTreeMap::<StoreId, u8>::new();
        let contact = self.listed_before_blackout.as_ref().map(|_| StoreNote::Contact);
        let (groups, reach) = match collection.verdicts().next() {
            None => (u64::MAX, Some(StoreNote::Blackout)),
            Some(_) if reached_all => (look.groups, contact),
            Some(_) => return Vec::from_iter(contact.map(Note::Stores)),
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
        (reach.into_iter())
            .chain(is_recovering.then_some(StoreNote::Recovering))
            .chain([StoreNote::Asked(look.turn, look.pause)])
            .chain(heard.into_iter().map(|store| StoreNote::Heard(store, look.occasion)))
            .chain(asked.into_iter().map(|(store, n)| StoreNote::Silent(store, n, look.occasion)))
            .map(Note::Stores)
            .collect()
    }

    pub fn apply(&mut self, now: Time, note: &StoreNote, roster: &Roster) {
        match *note {
            StoreNote::Checking => self.checking_until = now + super::CHECK_BUDGET,
            StoreNote::Asked(groups, pause) => {
                self.rota.end_turn(now, groups, pause);
                (self.last_turn_at, self.checking_until) = (now, now);
                // The pause is a lot that all of them know, and it shuffles the line.
                let queriers = roster.registry.queriers.len().max(1) as u32;
                let place = (u32::from(self.own.0) + pause.subsec_micros()) % queriers;
                self.deference = PLACE_IN_LINE * place;
                self.doubts.retain(|&store, _| has_members(roster, store));
            }
            StoreNote::Heard(store, occasion) => {
                let Some(doubt) = self.doubts.remove(&store) else { return };
                let silent_to_questions =
                    doubt.silent_to_questions.min(nearly_listed(roster, store));
                if occasion == Occasion::Check && silent_to_questions > 0 {
                    self.doubts.insert(store, Doubt { silent_to_questions, ..Doubt::default() });
                }
            }
            StoreNote::Silent(store, agents, occasion) if has_members(roster, store) => {
                let last_heard_at = self.rota.turn_before_last(roster.stores[store.index()].group);
                let doubt = self.doubts.entry(store).or_default();
                if doubt.silent_agents == 0 {
                    doubt.last_heard_at = last_heard_at;
                }
                doubt.silent_agents = doubt.silent_agents.saturating_add(agents);
                if occasion == Occasion::Question {
                    doubt.silent_to_questions = doubt.silent_to_questions.saturating_add(agents);
                    doubt.silent_agents = doubt.silent_agents.max(doubt.silent_to_questions);
                }
                doubt.wants_second_look = !doubt.is_listed(roster);
            }
            StoreNote::Silent(..) => {}
            StoreNote::Blackout => {
                let listed = self.doubts.iter().filter(|(_, doubt)| doubt.is_listed(roster));
                self.listed_before_blackout
                    .get_or_insert_with(|| listed.map(|(&id, _)| id).collect());
            }
            StoreNote::Contact => self.end_blackout(roster),
            StoreNote::Recovering => {
                for doubt in self.doubts.values_mut().filter(|doubt| doubt.is_listed(roster)) {
                    doubt.wants_second_look = true;
                }
            }
        }
    }

    /// Takes the stores that only the blackout spoke against off the list, until they are looked at.
    fn end_blackout(&mut self, roster: &Roster) {
        let Some(listed) = self.listed_before_blackout.take() else { return };
        for (&store, doubt) in self.doubts.iter_mut().filter(|(id, _)| !listed.contains(id)) {
            let most = nearly_listed(roster, store);
            doubt.silent_agents = doubt.silent_agents.min(most);
            doubt.silent_to_questions = doubt.silent_to_questions.min(most);
            doubt.wants_second_look = true;
        }
    }
}

impl Doubt {
    fn is_listed(&self, roster: &Roster) -> bool {
        self.silent_agents >= agents_to_list(roster)
    }
}

fn agents_to_list(roster: &Roster) -> u8 {
    let offline = roster.registry.settings.tolerated_offline.clamp(0.01, 0.1);
    FALSE_LISTINGS.log(offline) as u8 + 1
}

/// With so many silent, it takes one more second look to list a store, so one offline host cannot.
fn nearly_listed(roster: &Roster, store: StoreId) -> u8 {
    let members = roster.stores.get(store.index()).map_or(0, |it| it.members.len());
    agents_to_list(roster) - members.min(AGENTS_PER_SECOND_LOOK) as u8
}

fn has_members(roster: &Roster, store: StoreId) -> bool {
    roster.stores.get(store.index()).is_some_and(|store| !store.members.is_empty())
}
