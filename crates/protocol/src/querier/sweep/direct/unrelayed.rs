//! Asks the hosts that no relay is meant to bring: those on a tunnel, and those of a store with no relay.
//! The latter stay so until a relay has brought them, since they learn of their first relays only by checking in.
//!
//! All of them are asked as the sweep begins, so relays have no say in which. That is why they need no
//! place within the bound. One that stays silent is unheard, like any other. See `journal/tunnels.md`.

use std::{collections::BTreeMap, sync::Arc};

use super::{Chore, MANY, OpenSweep, Paths, Presence, link};
use crate::{
    Outbox, Time,
    tuning::TUNING,
    wire::{Method, Seats},
};

impl OpenSweep {
    /// The hosts are chosen once. If one could join them later, it would free a place in the bound that
    /// the evidence counts as taken.
    fn choose_unrelayed(
        &mut self,
        now: Time,
        paths: &mut Paths,
        out: &mut Outbox,
    ) -> BTreeMap<usize, Seats> {
        let receipts = Arc::make_mut(&mut self.receipts);
        let topology = &*receipts.topology;
        let mut unrelayed = topology.seats_of(paths.tunnelled(now, topology));
        let (mut parts, mut off) = (BTreeMap::new(), Vec::new());
        for (part, seats) in unrelayed.iter_mut().enumerate() {
            self.flows[part].has_tunnels = !seats.is_empty();
            let (id, all) = (topology.parts[part].id, topology.parts[part].seats);
            if topology.routes(part).is_empty() {
                paths.relayless.insert(id, all);
            }
            *seats |= paths.relayless.get(&id).map_or(Seats::default(), |&it| it & all);
            if !seats.is_empty() {
                *seats -= receipts.seats(part, Presence::Heard);
                // Relays still ask them, in case one has just gone back to UDP, but are not waited for.
                self.flows[part].excuse(*seats);
                parts.insert(part, Seats::default());
                off.extend(
                    topology.agents(part, *seats & receipts.seats(part, Presence::SwitchedOff)),
                );
            }
        }
        // One that still knocks may be running in spite of its notice.
        off.retain(|&it| paths.open(now, it, topology).is_some());
        receipts.unrelayed = unrelayed;
        paths.call(now, &off, (&self.signed, receipts), out);
        parts
    }

    /// Takes a relay's word. If that is false, those hosts are asked as any that relays may be hiding.
    pub(in super::super) fn note_relayed(&mut self, part: usize, seats: Seats) {
        if let Some(relayed) = self.direct.unrelayed.as_mut().and_then(|it| it.get_mut(&part)) {
            *relayed |= seats;
        }
    }

    pub(super) fn ask_unrelayed(&mut self, now: Time, paths: &mut Paths, out: &mut Outbox) {
        let parts = self.direct.unrelayed.take();
        let parts = parts.unwrap_or_else(|| self.choose_unrelayed(now, paths, out));
        let (direct, receipts) = (&mut self.direct, &*self.receipts);
        let topology = &*receipts.topology;
        for &part in parts.keys() {
            let asked = direct.asked.get(part).map(|it| it.receipts.seats).unwrap_or_default();
            let due = (receipts.unrelayed[part] & receipts.seats(part, Presence::Unheard)) - asked;
            let has_path = |&seat: &u8| paths.contact(topology.host(part, seat).0).is_some();
            let due: Seats = due.iter().filter(has_path).collect();
            if due.is_empty() {
                continue;
            }
            let asked = direct.part((part, &self.flows[part]), topology, paths);
            link(&mut asked.links, (part, due), topology, paths);
            asked.receipts = Chore { seats: asked.receipts.seats | due, ..Chore::default() };
            asked.has_collectors = asked.method == Method::OverLan && due.len() > MANY;
            // They have no other way, so they get more than the usual tries.
            let patient = if self.flows[part].has_tunnels { self.terms.last_moment } else { now };
            (asked.asked_at, asked.heard_at) = (now, patient.max(now + TUNING.long_patience));
        }
        direct.unrelayed = Some(parts);
    }
}
