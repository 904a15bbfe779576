//! Puts waves to agents.

use std::{collections::BTreeMap, time::Duration};

use tallyproof_registry::{AgentId, RelayId, StoreId};
use tallyproof_sketch::{Cutoff, QueryId, Rank};

use super::{carousel::Carousel, stores::Store};
use crate::{
    Outbox, Signed, Time, Wave, copies,
    wire::{self, Ask},
};

/// How many agents in each store are sent the first wave whatever their rank, to find out which
/// of the store's other relays are not delivering. All its relays choose the same ones.
const SCOUTS: usize = 4;

/// One scout misses a working path by chance too often to be believed alone.
const SCOUTS_THAT_CONVINCE: usize = 2;

/// A wave that is due at a store this soon goes with one that is due now.
const GOES_ALONG: Duration = Duration::from_millis(40);

/// How far one query has been put to a relay's stores.
pub struct Sweep {
    query: QueryId,
    /// The latest wave's width, and its signed bytes.
    width: Cutoff,
    wave: Vec<u8>,
    stores: BTreeMap<StoreId, StoreSweep>,
}

#[derive(Default)]
struct StoreSweep {
    asked: Option<Cutoff>,
    due: Option<Time>,
    /// Each scout, and the relays that it misses if it has spoken. Empty until the store is asked.
    scouts: Vec<(AgentId, Option<Vec<RelayId>>)>,
}

/// Whom one query is about to be put to, in one store.
struct Plan<'a> {
    query: QueryId,
    wave: &'a [u8],
    asked: Option<Cutoff>,
    width: Cutoff,
    scouts: Option<Cutoff>,
    copies: u8,
}

/// Asks the stores that are due, with as many waves in each datagram as fit.
pub fn ask(now: Time, stores: &[Store], sweeps: &mut [&mut Sweep], out: &mut Outbox) {
    for store in stores {
        if sweeps.iter().any(|sweep| sweep.is_due(store.id, now)) {
            let due = sweeps.iter_mut().filter(|sweep| sweep.is_due(store.id, now + GOES_ALONG));
            let plans: Vec<_> = due.filter_map(|sweep| sweep.plan(store)).collect();
            ask_store(store, &plans, out);
        }
    }
}

fn ask_store(store: &Store, plans: &[Plan<'_>], out: &mut Outbox) {
    let mut waves = Vec::new();
    for (at, &agent) in store.agents.iter().enumerate() {
        let mut send = |mut waves: &[&[u8]], copies, scout| {
            while !waves.is_empty()
                && let Some((address, cookie)) = store.route(at)
            {
                out.write(address, copies, |buffer| {
                    waves = wire::write_ask(buffer, agent, Ask { cookie, scout }, waves);
                });
            }
        };
        let mut copies = 0;
        waves.clear();
        for plan in plans {
            let covers = |cutoff: Option<Cutoff>, rank| cutoff.is_some_and(|c| c.covers(rank));
            let rank = Rank::of(&plan.query, agent);
            if covers(plan.scouts, rank) {
                send(&[plan.wave], plan.copies, true);
            } else if plan.width.covers(rank) && !covers(plan.asked, rank) {
                waves.push(plan.wave);
                copies = copies.max(plan.copies);
            }
        }
        send(&waves, copies, false);
    }
}

impl Sweep {
    pub fn new(query: QueryId) -> Self {
        Self { query, width: Cutoff(0), wave: Vec::new(), stores: BTreeMap::new() }
    }

    pub fn begin_round(&mut self, signed: &Signed<Wave>, stores: &[Store], carousel: Carousel) {
        (self.width, self.wave) = (signed.content.width, signed.to_bytes());
        for store in stores {
            let state = self.stores.entry(store.id).or_default();
            state.due = Some(carousel.turn_of(store.id));
            state.asked = state.asked.filter(|_| !signed.content.again);
        }
    }

    /// Forgets the stores that the relay no longer serves, which would be due for ever.
    pub fn keep_only(&mut self, stores: &[Store]) {
        self.stores.retain(|id, _| stores.iter().any(|store| store.id == *id));
    }

    pub fn due_at(&self) -> Option<Time> {
        self.stores.values().filter_map(|store| store.due).min()
    }

    /// If that leaves fewer paths into the scout's store, the store is asked again, more loudly.
    pub fn take_missing(&mut self, now: Time, store: &Store, scout: AgentId, relays: &[RelayId]) {
        let Some(state) = self.stores.get_mut(&store.id) else { return };
        let before = state.copies(store);
        if let Some((_, missed)) = state.scouts.iter_mut().find(|(agent, _)| *agent == scout) {
            // A scout may take back what it said, but not add to it.
            missed.get_or_insert_with(|| store.other_relays.clone()).retain(|r| relays.contains(r));
        }
        if state.copies(store) > before {
            (state.asked, state.due) = (None, state.due.or(Some(now)));
        }
    }

    fn is_due(&self, store: StoreId, by: Time) -> bool {
        self.stores.get(&store).and_then(|store| store.due).is_some_and(|due| due <= by)
    }

    fn plan(&mut self, store: &Store) -> Option<Plan<'_>> {
        let state = self.stores.get_mut(&store.id)?;
        let mut scouts = None;
        if state.scouts.is_empty() && !store.other_relays.is_empty() {
            let chosen = lowest_ranked(&self.query, store);
            scouts = chosen.last().map(|&(rank, _)| Cutoff::from(rank));
            state.scouts = chosen.into_iter().map(|(_, agent)| (agent, None)).collect();
        }
        let (query, width, asked, copies) =
            (self.query, self.width, state.asked, state.copies(store));
        (state.asked, state.due) = (Some(width), None);
        Some(Plan { query, wave: &self.wave, asked, width, scouts, copies })
    }
}

fn lowest_ranked(query: &QueryId, store: &Store) -> Vec<(Rank, AgentId)> {
    let mut lowest: Vec<(Rank, AgentId)> = Vec::with_capacity(SCOUTS + 1);
    for (at, &agent) in store.agents.iter().enumerate() {
        let rank = Rank::of(query, agent);
        let place = lowest.partition_point(|&(lower, _)| lower < rank);
        if place < SCOUTS && store.route(at).is_some() {
            lowest.insert(place, (rank, agent));
            lowest.truncate(SCOUTS);
        }
    }
    lowest
}

impl StoreSweep {
    /// This relay's part of the copies, shared with the relays that the scouts have not missed.
    fn copies(&self, store: &Store) -> u8 {
        let convincing = SCOUTS_THAT_CONVINCE.min(self.scouts.len()).max(1);
        let is_delivering = |relay: &&RelayId| {
            self.scouts.iter().flat_map(|(_, missed)| missed).filter(|m| m.contains(relay)).count()
                < convincing
        };
        let paths = 1 + store.other_relays.iter().filter(is_delivering).count();
        copies::per_path(copies::TO_AGENT, paths)
    }
}
