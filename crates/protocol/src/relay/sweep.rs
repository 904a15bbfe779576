//! Puts waves to agents.

use std::collections::BTreeMap;

use tallyproof_registry::{AgentId, RelayId};
use tallyproof_sketch::{Cutoff, QueryId, Rank};

use super::{
    carousel::Carousel,
    stores::{Part, PartId},
};
use crate::{
    Outbox, Signed, Time, Wave, copies,
    wire::{self, Ask},
};

/// How many agents in each part of a store are sent the first wave whatever their rank, to find out
/// which of the store's other relays are not delivering. All its relays choose the same ones.
const SCOUTS: usize = 4;

/// One scout misses a working path by chance too often to be believed alone.
const SCOUTS_THAT_CONVINCE: usize = 2;

/// A relay that is behind sends this much, and then looks for more waves to share datagrams with.
const ENOUGH_FOR_ONE_TURN_BYTES: usize = 32 << 10;

/// How far one query has been put to a relay's stores.
pub struct Sweep {
    query: QueryId,
    /// The latest wave's width, and its signed bytes.
    width: Cutoff,
    wave: Vec<u8>,
    carousel: Carousel,
    parts: BTreeMap<PartId, PartSweep>,
}

#[derive(Default)]
struct PartSweep {
    asked: Option<Cutoff>,
    due: Option<Time>,
    /// Each scout, and the relays that it misses if it has spoken. Empty until the part is asked.
    scouts: Vec<(AgentId, Option<Vec<RelayId>>)>,
}

/// Whom one query is about to be put to, in one part of a store.
struct Plan<'a> {
    query: QueryId,
    wave: &'a [u8],
    asked: Option<Cutoff>,
    width: Cutoff,
    scouts: Option<Cutoff>,
    copies: u8,
}

/// Asks the parts that are due, with as many waves in each datagram as fit. If that is too much for
/// one turn, those that have waited least are left.
pub fn ask(now: Time, parts: &[Part], sweeps: &mut [&mut Sweep], out: &mut Outbox) {
    let due = |part: &Part| {
        let turns = sweeps.iter().filter_map(|sweep| Some((sweep.turn(part.id)?, sweep.carousel)));
        let turns = turns.filter(|&(at, _)| at <= now);
        let since = turns.clone().map(|(at, _)| at).min()?;
        Some((since, turns.map(|(_, carousel)| carousel).max_by_key(|it| it.period)?))
    };
    let mut due: Vec<_> = parts.iter().filter_map(|part| Some((due(part)?, part))).collect();
    due.sort_by_key(|&((since, _), _)| since);

    let enough = out.bytes() + ENOUGH_FOR_ONE_TURN_BYTES;
    for ((_, slowest), part) in due {
        let is_going =
            |sweep: &Sweep| sweep.turn(part.id).is_some() && slowest.can_carry(&sweep.carousel);
        let going = sweeps.iter_mut().filter(|sweep| is_going(sweep));
        ask_part(part, &going.filter_map(|sweep| sweep.plan(part)).collect::<Vec<_>>(), out);
        if out.bytes() >= enough {
            return;
        }
    }
}

fn ask_part(part: &Part, plans: &[Plan<'_>], out: &mut Outbox) {
    let mut waves = Vec::new();
    for at in (part.first..part.agents.len()).chain(0..part.first) {
        let agent = part.agents[at];
        let mut send = |mut waves: &[&[u8]], copies, scout| {
            while !waves.is_empty()
                && let Some((address, cookie)) = part.route(at)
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
        Self {
            query,
            width: Cutoff(0),
            wave: Vec::new(),
            carousel: Carousel::default(),
            parts: BTreeMap::new(),
        }
    }

    pub fn begin_round(&mut self, signed: &Signed<Wave>, parts: &[Part], carousel: Carousel) {
        (self.width, self.wave) = (signed.content.width, signed.to_bytes());
        self.carousel = carousel;
        for part in parts {
            let state = self.parts.entry(part.id).or_default();
            state.due = Some(carousel.turn_of(part.id));
            state.asked = state.asked.filter(|_| !signed.content.again);
        }
    }

    /// Forgets the parts that the relay no longer serves, which would be due for ever.
    pub fn keep_only(&mut self, parts: &[Part]) {
        self.parts.retain(|id, _| parts.iter().any(|part| part.id == *id));
    }

    pub fn due_at(&self) -> Option<Time> {
        self.parts.values().filter_map(|part| part.due).min()
    }

    /// If that leaves fewer paths into the scout's store, its part is asked again, more loudly.
    pub fn take_missing(&mut self, now: Time, part: &Part, scout: AgentId, relays: &[RelayId]) {
        let Some(state) = self.parts.get_mut(&part.id) else { return };
        let before = state.copies(part);
        if let Some((_, missed)) = state.scouts.iter_mut().find(|(agent, _)| *agent == scout) {
            // A scout may take back what it said, but not add to it.
            missed.get_or_insert_with(|| part.other_relays.clone()).retain(|r| relays.contains(r));
        }
        if state.copies(part) > before {
            (state.asked, state.due) = (None, state.due.or(Some(now)));
        }
    }

    fn turn(&self, part: PartId) -> Option<Time> {
        self.parts.get(&part)?.due
    }

    fn plan(&mut self, part: &Part) -> Option<Plan<'_>> {
        let state = self.parts.get_mut(&part.id)?;
        let mut scouts = None;
        if state.scouts.is_empty() && !part.other_relays.is_empty() {
            let chosen = lowest_ranked(&self.query, part);
            scouts = chosen.last().map(|&(rank, _)| Cutoff::from(rank));
            state.scouts = chosen.into_iter().map(|(_, agent)| (agent, None)).collect();
        }
        let (query, width, asked, copies) =
            (self.query, self.width, state.asked, state.copies(part));
        (state.asked, state.due) = (Some(width), None);
        Some(Plan { query, wave: &self.wave, asked, width, scouts, copies })
    }
}

fn lowest_ranked(query: &QueryId, part: &Part) -> Vec<(Rank, AgentId)> {
    let mut lowest: Vec<(Rank, AgentId)> = Vec::with_capacity(SCOUTS + 1);
    for (at, &agent) in part.agents.iter().enumerate() {
        let rank = Rank::of(query, agent);
        let place = lowest.partition_point(|&(lower, _)| lower < rank);
        if place < SCOUTS && part.route(at).is_some() {
            lowest.insert(place, (rank, agent));
            lowest.truncate(SCOUTS);
        }
    }
    lowest
}

impl PartSweep {
    /// This relay's share of the copies, split with the relays that the scouts have not missed.
    fn copies(&self, part: &Part) -> u8 {
        let convincing = SCOUTS_THAT_CONVINCE.min(self.scouts.len()).max(1);
        let is_delivering = |relay: &&RelayId| {
            self.scouts.iter().flat_map(|(_, missed)| missed).filter(|m| m.contains(relay)).count()
                < convincing
        };
        let paths = 1 + part.other_relays.iter().filter(is_delivering).count();
        copies::per_path(copies::TO_AGENT, paths)
    }
}
