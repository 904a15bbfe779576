//! The hosts that are silent without notice, and what their check-ins say about each.
//!
//! A host's silence over HTTPS means something only while its neighbours get through. So it is away
//! only if its store has been checking in as usual for two periods. That one test stops the clock
//! for a store that has lost power, for an uplink that a relay floods, and for queriers that were
//! down, overloaded or apart.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyproof_protocol::{LastHeard, Querier};
use tallyproof_registry::{AgentId, Registry, RelayId, StoreId};

use crate::{CheckIns, Period, blame, check_ins::Latest, period::LINKED_WITHIN_S};

/// The share of a store's heard hosts that must have checked in twice in two periods.
const USUAL_CHECK_INS: f64 = 0.9;

/// A store counts against its relays only with this many hosts cut off. Fewer could be stolen
/// agents that check in and refuse to answer.
const HOSTS_TO_BLAME: u32 = 3;

/// What the leader saves, and every querier judges by.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Silences {
    hosts: BTreeMap<AgentId, Silence>,
    /// The relays of each store that has a host cut off, by which a move is noticed.
    paths: BTreeMap<StoreId, Vec<RelayId>>,
    /// Each relay that its stores' check-ins accuse, with those stores.
    suspects: Vec<(RelayId, Vec<StoreId>)>,
    /// The same for the relays whose stores a layer above explains.
    excused: Vec<(RelayId, Vec<StoreId>)>,
    /// When the layer that had explained a relay's stores let some store through again.
    recovered_s: BTreeMap<RelayId, u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Silence {
    pub state: State,
    /// When a sweep missed the host, which has not been heard since.
    pub missed_s: u32,
    /// Its latest check-in since then.
    pub checked_in_s: Option<u32>,
    /// From when its relays are answerable for its being cut off.
    cut_off_s: Option<u32>,
}

/// Postcard numbers the variants by position, so add new ones at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    Unheard,
    CutOff,
    Away,
}

/// One store's hosts, counted.
#[derive(Clone, Default)]
struct Store {
    members: u32,
    /// Their latest check-in was from outside.
    outside: u32,
    /// Their latest check-in was from inside, and in the last period.
    inside: u32,
    heard: u32,
    /// Heard, and inside. `punctual` of them have checked in twice in two periods.
    neighbours: u32,
    punctual: u32,
    /// Silent without notice, and not away.
    unheard: u32,
    /// For each of those that count against the relays, until when it is known to have been cut off.
    long_cut_off: Vec<u32>,
    away: u32,
}

impl Silences {
    /// Brings every host up to date with the latest sweep and check-ins. `switched_off` is in order.
    pub fn review(
        &mut self,
        now_s: u32,
        registry: &Registry,
        (sweep, switched_off): (&LastHeard, &[AgentId]),
        check_ins: &CheckIns,
    ) {
        let Some(swept_s) = sweep.swept_at.map(seconds) else { return };
        let period = Period(registry.settings.check_in_s);
        let since_s = now_s.saturating_sub(period.away_after_s());
        let mut stores = vec![Store::default(); registry.stores.len()];
        let (earlier, mut silent) = (std::mem::take(&mut self.hosts), Vec::new());
        // A leader whose clock was ahead has left dates that nothing would get past.
        let earlier = |agent| earlier.get(&agent).map(|it: &Silence| it.no_later_than(now_s));
        let mut last_heard = sweep.silent.iter().peekable();
        for (agent, entry) in registry.members() {
            let (store, latest) = (&mut stores[entry.store.index()], check_ins.latest(agent));
            store.members += 1;
            store.outside += u32::from(latest.is_outside);
            store.inside += u32::from(!latest.is_outside && latest.at_s + period.0 > now_s);
            while last_heard.next_if(|&(&it, _)| it < agent).is_some() {}
            // A host that only the direct path brings is as cut off from its relays as a silent one.
            let missed = last_heard.next_if(|&(&it, _)| it == agent).map(|it| *it.1);
            if let Some(heard_at) = missed.or(sweep.is_bypassed(agent).then_some(None)) {
                if switched_off.binary_search(&agent).is_err() {
                    let unbroken = |it: &Silence| heard_at.map(seconds) <= Some(it.missed_s);
                    let silence = earlier(agent).filter(unbroken);
                    let silence = silence.unwrap_or(Silence::new(swept_s));
                    store.unheard += u32::from(silence.state != State::Away);
                    store.away += u32::from(silence.state == State::Away);
                    silent.push((agent, entry.store, silence));
                }
            } else if !entry.counts_in(sweep.registry_version) {
                // The sweep is from before the host enrolled, and says nothing of it.
                silent.extend(earlier(agent).map(|silence| (agent, entry.store, silence)));
            } else {
                store.heard += 1;
                store.neighbours += u32::from(!latest.is_outside);
                store.punctual += u32::from(!latest.is_outside && latest.routine_s[1] >= since_s);
            }
        }

        let old_paths = std::mem::take(&mut self.paths);
        for (agent, id, silence) in &mut silent {
            let (store, latest) = (&mut stores[id.index()], check_ins.latest(*agent));
            if latest.at_s > silence.last_seen_s() {
                silence.check_in(latest, store.has_its_usual_address());
            }
            if silence.state != State::Away
                && silence.last_seen_s() <= since_s
                && !sweep.is_bypassed(*agent)
            {
                silence.state = if store.is_checking_in() { State::Away } else { State::Unheard };
                silence.cut_off_s = None;
            }
            let Some(cut_off_s) = &mut silence.cut_off_s else { continue };
            let relays = &registry.stores[id.index()].relays;
            if old_paths.get(id).is_some_and(|old| old != relays) {
                // Agents may take a period to learn of their new relays.
                *cut_off_s = now_s + period.0;
            }
            self.paths.entry(*id).or_insert_with(|| relays.clone());
            let until_s = silence.checked_in_s.min(Some(swept_s));
            let is_long = |&until_s: &u32| until_s >= *cut_off_s + period.blame_after_s();
            store.long_cut_off.extend(until_s.filter(is_long));
        }
        self.hosts = silent.into_iter().map(|(agent, _, silence)| (agent, silence)).collect();
        self.recovered_s.retain(|_, at_s| *at_s > since_s);
        self.accuse(now_s, registry, &stores);
    }

    /// What a layer above explained never counts against a relay. When that layer recovers, the
    /// stores that are slow to return, or have lost power meanwhile, must show afresh that they run.
    fn accuse(&mut self, now_s: u32, registry: &Registry, stores: &[Store]) {
        let those = |is: fn(&Store) -> bool| {
            Vec::from_iter((0..).map(StoreId).zip(stores).filter(|it| is(it.1)).map(|it| it.0))
        };
        let heard = those(|it| it.heard > it.unheard);
        let cut_off = those(|it| it.is_cut_off_after(0));
        let [mut accused, excused] = blame::suspects(registry, &cut_off, &heard);
        let earlier = std::mem::replace(&mut self.excused, excused);
        if earlier.iter().flat_map(|it| &it.1).any(|it| heard.binary_search(it).is_ok()) {
            self.recovered_s.extend(earlier.iter().map(|&(relay, _)| (relay, now_s)));
        }
        accused.retain_mut(|(relay, its)| {
            let after_s = self.recovered_s.get(relay).map_or(0, |at_s| at_s + LINKED_WITHIN_S);
            its.retain(|it| stores[it.index()].is_cut_off_after(after_s));
            its.len() >= 2
        });
        self.suspects = accused;
    }

    /// Leaves it to an operator to say that these hosts are away.
    pub fn keep_unheard(&mut self, may_be_off: impl Fn(AgentId) -> bool) {
        let away = self.hosts.iter_mut().filter(|(_, it)| it.state == State::Away);
        away.filter(|(agent, _)| may_be_off(**agent)).for_each(|(_, it)| it.state = State::Unheard);
    }

    /// Takes an operator's word that these hosts are down, and returns how many that made away.
    /// Hosts that check in are running whatever the operator says, and stay cut off.
    pub fn confirm_down(&mut self, is_down: impl Fn(AgentId) -> bool) -> usize {
        let unheard = self.hosts.iter_mut().filter(|(_, it)| it.state == State::Unheard);
        unheard.filter(|(agent, _)| is_down(**agent)).map(|(_, it)| it.state = State::Away).count()
    }

    /// Keeps these hosts from being away for as long as they check in, from wherever that is. Their
    /// relays are not answerable for them.
    pub fn keep_cut_off(&mut self, now_s: u32, period: Period, is_meant: impl Fn(AgentId) -> bool) {
        let since_s = now_s.saturating_sub(period.away_after_s());
        let running = self.hosts.iter_mut().filter(|(_, it)| it.checked_in_s > Some(since_s));
        running.filter(|(agent, _)| is_meant(**agent)).for_each(|(_, it)| it.state = State::CutOff);
    }

    pub fn get(&self, agent: AgentId) -> Option<&Silence> {
        self.hosts.get(&agent)
    }

    /// In order of ID.
    pub fn iter(&self) -> impl Iterator<Item = (AgentId, &Silence)> {
        self.hosts.iter().map(|(&agent, silence)| (agent, silence))
    }

    pub fn in_state(&self, state: State) -> impl Iterator<Item = AgentId> {
        self.iter().filter(move |(_, it)| it.state == state).map(|(agent, _)| agent)
    }

    /// Each relay that the check-ins accuse, with its stores that are mostly cut off.
    pub fn suspects(&self) -> &[(RelayId, Vec<StoreId>)] {
        &self.suspects
    }

    /// Has the querier's later answers go by these states.
    pub fn tell(&self, querier: &mut Querier) {
        querier.set_away(Arc::new(self.in_state(State::Away).collect()));
        querier.set_cut_off(Arc::new(self.in_state(State::CutOff).collect()));
        querier.set_cut_off_stores(self.suspects().to_vec());
    }
}

impl Silence {
    fn new(missed_s: u32) -> Self {
        Self { state: State::Unheard, missed_s, checked_in_s: None, cut_off_s: None }
    }

    fn no_later_than(self, now_s: u32) -> Self {
        let (missed_s, checked_in_s) =
            (self.missed_s.min(now_s), self.checked_in_s.min(Some(now_s)));
        Self { missed_s, checked_in_s, ..self }
    }

    /// The host has been neither heard nor checked in since this time.
    pub fn last_seen_s(&self) -> u32 {
        self.checked_in_s.unwrap_or(self.missed_s)
    }

    /// No relay is expected to reach a laptop that is outside its store.
    fn check_in(&mut self, Latest { at_s, is_outside, .. }: Latest, is_store_inside: bool) {
        self.checked_in_s = Some(at_s);
        self.state = if is_outside && is_store_inside { State::Away } else { State::CutOff };
        self.cut_off_s = (!is_outside).then(|| self.cut_off_s.unwrap_or(at_s));
    }
}

impl Store {
    /// Whether a host that was running here would have got a check-in through.
    fn is_checking_in(&self) -> bool {
        self.neighbours >= self.unheard
            && f64::from(self.punctual) >= USUAL_CHECK_INS * f64::from(self.neighbours)
    }

    /// If not, a host that calls from outside may well be in the store, which a relay can push onto a
    /// backup link. Hosts that are switched off call from nowhere, and must not outvote the rest.
    fn has_its_usual_address(&self) -> bool {
        2 * self.outside < self.members && self.inside > self.heard - self.neighbours
    }

    /// Away hosts count too, or a few stolen agents would be most of a store that is down.
    fn is_cut_off_after(&self, after_s: u32) -> bool {
        let not_off = self.heard + self.unheard + self.away;
        let cut_off = self.long_cut_off.iter().filter(|&&it| it > after_s).count() as u32;
        cut_off >= HOSTS_TO_BLAME && 2 * cut_off > not_off
    }
}

fn seconds(unix_ms: u64) -> u32 {
    (unix_ms / 1000) as u32
}
