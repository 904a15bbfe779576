//! The account of one batch: who was heard, and what each said.

use std::{ops::Range, sync::Arc};

use tallyproof_registry::{AgentId, StoreId};
use tallyproof_sketch::{HostCounts, Verdict, Verdicts};

use super::JoinedSweep;
use crate::{
    querier::{Topology, topology::Place},
    wire::{Aggregate, Seats, SignedSweep},
};

#[derive(Clone)]
pub struct Receipts {
    pub topology: Arc<Topology>,
    /// The hosts whose receipt has arrived, indexed by part.
    heard: Vec<Seats>,
    /// The hosts that had given notice of being off when the batch began, indexed by part.
    pub noticed: Vec<Seats>,
    /// In the order of [`Topology::hosts`].
    verdicts: Vec<Verdicts>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    Heard,
    Unheard,
    SwitchedOff,
}

impl Receipts {
    pub fn new(topology: Arc<Topology>, switched_off: &[AgentId]) -> Self {
        Self {
            heard: vec![Seats::default(); topology.parts.len()],
            noticed: topology.seats_of(switched_off.iter().copied()),
            verdicts: vec![Verdicts::default(); topology.hosts.len()],
            topology,
        }
    }

    /// Whether every receipt in an aggregate is its host's own, for this sweep.
    pub fn is_authentic(&self, sweep: &SignedSweep, part: usize, aggregate: &Aggregate) -> bool {
        let tag = |(seat, ciphertext)| {
            let (agent, key) = &self.topology.hosts[self.index(part, seat)];
            key.tag(&sweep.digest, *agent, ciphertext)
        };
        (aggregate.seats() - self.topology.parts[part].seats).is_empty()
            && aggregate.iter().map(tag).fold(0, |all, tag| all ^ tag) == aggregate.tag
    }

    /// Adds an authentic aggregate, and calls `each` for every host that had not been heard. A
    /// host's first receipt stands.
    pub fn insert(
        &mut self,
        JoinedSweep { sweep, queries }: &JoinedSweep,
        part: usize,
        aggregate: &Aggregate,
        mut each: impl FnMut(AgentId, Verdicts),
    ) {
        for (seat, ciphertext) in
            aggregate.iter().filter(|&(seat, _)| !self.heard[part].contains(seat))
        {
            let at = self.index(part, seat);
            let (agent, key) = &self.topology.hosts[at];
            let all = key.decrypt(&sweep.digest, *agent, queries.end, ciphertext);
            self.verdicts[at] = all.slice(queries.start, queries.len());
            each(*agent, self.verdicts[at]);
        }
        self.heard[part] |= aggregate.seats();
    }

    /// A receipt shows that a host is running, whatever notice it gave.
    pub fn seats(&self, part: usize, presence: Presence) -> Seats {
        match presence {
            Presence::Heard => self.heard[part],
            Presence::SwitchedOff => self.noticed[part] - self.heard[part],
            Presence::Unheard => {
                self.topology.parts[part].seats - self.heard[part] - self.noticed[part]
            }
        }
    }

    pub fn agents(&self, presence: Presence) -> impl Iterator<Item = AgentId> {
        (0..self.heard.len())
            .flat_map(move |part| self.topology.agents(part, self.seats(part, presence)))
    }

    /// `None` if the agent is not a member.
    pub fn presence(&self, agent: AgentId) -> Option<Presence> {
        let Place { part, seat } = self.topology.place(agent)?;
        Some(
            match (
                self.heard[part as usize].contains(seat),
                self.noticed[part as usize].contains(seat),
            ) {
                (true, _) => Presence::Heard,
                (false, true) => Presence::SwitchedOff,
                (false, false) => Presence::Unheard,
            },
        )
    }

    /// `None` if the host was not heard.
    pub fn verdicts(&self, agent: AgentId) -> Option<Verdicts> {
        let place = self.topology.place(agent)?;
        (self.heard[place.part as usize].contains(place.seat))
            .then(|| self.verdicts[self.topology.host_index(place)])
    }

    /// How many of a part's hosts have said that they match.
    pub fn matches(&self, part: usize, query: usize) -> u32 {
        let part = &self.topology.parts[part];
        let verdicts = &self.verdicts[part.first..][..part.seats.len()];
        verdicts.iter().filter(|it| it.get(query) == Verdict::Match).count() as u32
    }

    pub fn counts(&self) -> HostCounts {
        self.counts_in(0..self.heard.len())
    }

    pub fn counts_in(&self, parts: Range<usize>) -> HostCounts {
        let mut counts = HostCounts::default();
        parts.for_each(|part| counts += self.counts_of(part, self.topology.parts[part].seats));
        counts
    }

    pub fn counts_of(&self, part: usize, seats: Seats) -> HostCounts {
        let [heard, unheard, switched_off] =
            [Presence::Heard, Presence::Unheard, Presence::SwitchedOff]
                .map(|presence| (self.seats(part, presence) & seats).len() as u32);
        HostCounts { heard, unheard, switched_off }
    }

    pub fn count(&self, agents: &[AgentId]) -> HostCounts {
        let mut counts = HostCounts::default();
        for presence in agents.iter().filter_map(|&agent| self.presence(agent)) {
            *match presence {
                Presence::Heard => &mut counts.heard,
                Presence::Unheard => &mut counts.unheard,
                Presence::SwitchedOff => &mut counts.switched_off,
            } += 1;
        }
        counts
    }

    /// The stores that were not heard, and how many hosts each lacks.
    pub fn unheard_stores(&self) -> Vec<(StoreId, u32)> {
        let stores = self.topology.stores().map(|(store, parts)| (store, self.counts_in(parts)));
        let fleet = self.counts();
        let unheard = stores.filter(|(_, counts)| counts.is_dark_for(fleet));
        unheard.map(|(store, counts)| (store, counts.unheard)).collect()
    }

    fn index(&self, part: usize, seat: u8) -> usize {
        self.topology.host_index(Place { part: part as u32, seat })
    }
}
