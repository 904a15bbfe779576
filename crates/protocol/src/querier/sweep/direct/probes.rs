//! Finds out whether missing hosts are behind a queue, or held back by their relays.
//!
//! A few of them are called on the path with no relay. A queue in a host, on its store's link or in the querier
//! delays that call too, and lets the earlier request through first. So where the call is answered at once, and
//! the relays still bring nothing, the relays are the cause. They can slow a probe only by flooding its store.

use std::time::Duration;

use rand::{Rng, RngExt};
use tallyproof_registry::AgentId;
use tallyproof_sketch::QueryMask;

use super::{Presence, Receipts};
use crate::{
    Outbox, Time,
    querier::paths::Paths,
    tuning::TUNING,
    wire::{DIRECT, Kind, Request, SignedSweep, Stamp, ToAgent},
};

/// How many hosts are called in a round, and how many must show the same. Stolen agents are too few to be drawn.
const IN_A_ROUND: usize = 16;
const LEAST: usize = 4;

#[derive(Default)]
pub struct Probes {
    sent: Vec<Probe>,
    next_at: Time,
}

struct Probe {
    agent: AgentId,
    place: (usize, u8),
    /// A later reply has met a queue.
    due_at: Time,
    replied_at: Option<Time>,
}

impl Probes {
    /// Sends a round if one is due, spread evenly over the unheard hosts. Probes are outside the bound, so they ask
    /// for a witness, which counts for nothing without its receipt.
    pub fn send(
        &mut self,
        now: Time,
        (sweep, receipts): (&SignedSweep, &Receipts),
        (paths, round_trip): (&Paths, impl Fn(usize) -> Duration),
        rng: &mut impl Rng,
        out: &mut Outbox,
    ) {
        if now < self.next_at {
            return;
        }
        self.next_at = now + TUNING.wary_patience;
        let topology = &*receipts.topology;
        let step = (receipts.counts().unheard as usize).div_ceil(IN_A_ROUND).max(1);
        let unheard = (0..topology.parts.len()).flat_map(|part| {
            receipts.seats(part, Presence::Unheard).iter().map(move |seat| (part, seat))
        });
        for place @ (part, seat) in unheard.skip(rng.random_range(0..step)).step_by(step) {
            let agent = topology.host(part, seat).0;
            let is_new = self.sent.iter().all(|it| it.agent != agent);
            let path = paths.contact(agent).zip(topology.direct_key(agent));
            let Some((contact, key)) = path.filter(|_| is_new) else { continue };
            // A host that has only the brief of a long question cannot testify.
            let request = match sweep.sweep.is_long() {
                true => Request::Receipt,
                false => {
                    Request::Witness(receipts.witness_request(sweep, place, QueryMask::only(0)))
                }
            };
            let (stamp, copies) = (Stamp::at(now), TUNING.copies);
            let ask = ToAgent::Ask { relay: DIRECT, sweep: sweep.id(), stamp, copies, request };
            out.write(contact.address, copies, |to| {
                key.write(to, Kind::ToAgent, agent.0, &ask, &sweep.bytes)
            });
            let due_at = now + round_trip(part) + TUNING.short_patience;
            self.sent.push(Probe { agent, place, due_at, replied_at: None });
        }
    }

    pub fn take_reply(&mut self, came_at: Time, agent: AgentId) {
        if let Some(probe) = self.sent.iter_mut().find(|it| it.agent == agent) {
            probe.replied_at.get_or_insert(came_at);
        }
    }

    /// Whether most of the hosts that relays still lack, well after their probes, answered those in time.
    pub fn have_overtaken_relays(&self, now: Time, receipts: &Receipts) -> bool {
        let is_lacking = |it: &&Probe| {
            let (part, seat) = it.place;
            (receipts.seats(part, Presence::Unheard) | receipts.bypassed[part]).contains(seat)
        };
        let (mut prompt, mut others) = (0, 0);
        for it in self.sent.iter().filter(is_lacking) {
            match it.replied_at.filter(|&at| at <= it.due_at) {
                Some(at) => prompt += usize::from(at + TUNING.wary_patience <= now),
                None => others += usize::from(it.due_at <= now),
            }
        }
        prompt >= LEAST.max(others)
    }
}
