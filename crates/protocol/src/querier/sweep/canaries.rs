//! Finds out for which stores the path with no relay works in this sweep.
//!
//! A host's silence on that path shows that it has stopped only if a host of the same store answers
//! there. So where one is missing, a neighbour that the relays have brought is asked as a *canary*.
//! A far store has no time for one trip after another, so its canaries are asked before that too.

use std::{collections::BTreeMap, time::Duration};

use rand::{Rng, RngExt};
use rustc_hash::FxHashMap;
use tallyproof_registry::StoreId;

use super::{Flow, Presence, Receipts, TRIES};
use crate::{Outbox, Time, querier::paths::Paths, tuning::TUNING, wire::SignedSweep};

#[derive(Default)]
pub struct Canaries {
    /// The stores from which any reply has come, each with whether one came by UDP.
    answered: FxHashMap<StoreId, bool>,
    /// The others that lack a host.
    owed: BTreeMap<StoreId, Owed>,
    has_begun: bool,
}

struct Owed {
    /// Any one of the store's.
    part: usize,
    is_far: bool,
    next_at: Time,
    /// When it is given up. `None` until it has had a neighbour to ask.
    until: Option<Time>,
}

impl Canaries {
    /// Takes the parts whose missing hosts are being asked, and adds the far ones and those of the hosts
    /// that are down.
    pub fn want(
        &mut self,
        asked: impl Iterator<Item = usize>,
        (receipts, is_far): (&Receipts, impl Fn(usize) -> bool),
        paths: &Paths,
    ) {
        let is_new = !std::mem::replace(&mut self.has_begun, true);
        let down = paths.down().take_while(|_| is_new);
        let down = down.filter(|&it| receipts.presence(it) == Some(Presence::Unheard));
        let down = down.filter_map(|it| Some(receipts.topology.place(it)?.part as usize));
        let far =
            (0..receipts.topology.parts.len()).take_while(|_| is_new).filter(|&it| is_far(it));
        for part in asked.chain(down).chain(far) {
            let store = receipts.topology.parts[part].id.store;
            if !self.answered.contains_key(&store) {
                self.owed.entry(store).or_insert(Owed {
                    part,
                    is_far: is_far(part),
                    next_at: Time::default(),
                    until: None,
                });
            }
        }
    }

    /// Asks another neighbour in each store that is due. Returns the parts that lack a host,
    /// each with until when its store may yet answer.
    pub fn send(
        &mut self,
        now: Time,
        (sweep, receipts, flows): (&SignedSweep, &Receipts, &[Flow]),
        (paths, round_trip): (&Paths, impl Fn(usize) -> Duration),
        rng: &mut impl Rng,
        out: &mut Outbox,
    ) -> Vec<(usize, Time)> {
        let (topology, mut awaited) = (&*receipts.topology, Vec::new());
        for owed in self.owed.values_mut() {
            let parts = || topology.parts_beside(owed.part);
            let lacking =
                || parts().filter(|&it| !receipts.seats(it, Presence::Unheard).is_empty());
            let is_due = owed.next_at <= now && owed.until.is_none_or(|until| now < until);
            if is_due && lacking().next().is_some() {
                let is_heard = parts().any(|it| !receipts.seats(it, Presence::Heard).is_empty());
                let running = |part: usize| match (is_heard, owed.is_far) {
                    (false, true) => flows[part].expected,
                    _ => receipts.seats(part, Presence::Heard),
                };
                let hosts = Vec::from_iter(parts().flat_map(|it| topology.agents(it, running(it))));
                let (before, after) = hosts.split_at(rng.random_range(0..=hosts.len()));
                let open = after
                    .iter()
                    .chain(before)
                    .find_map(|&it| Some((it, paths.open(now, it, topology)?)));
                if let Some(canary) = open {
                    topology.call(now, canary, (sweep, &[]), out);
                    if is_heard {
                        owed.until.get_or_insert_with(|| now + round_trip(owed.part) + TRIES);
                    }
                }
                if !hosts.is_empty() {
                    owed.next_at = now + TUNING.longest_pause * 2 / 3;
                }
            }
            awaited.extend(lacking().filter_map(|part| Some((part, owed.until?))));
        }
        awaited
    }

    pub fn skip(&mut self, gap: Duration) {
        self.owed.values_mut().flat_map(|it| &mut it.until).for_each(|it| *it = *it + gap);
    }

    pub fn take_reply(&mut self, store: StoreId, is_by_tunnel: bool) {
        *self.answered.entry(store).or_default() |= !is_by_tunnel;
        self.owed.remove(&store);
    }

    /// A reply by a tunnel says nothing of a host that is asked by UDP, which a firewall may be dropping.
    pub fn has_answered(&self, store: StoreId, for_a_tunnel: bool) -> bool {
        self.answered.get(&store).is_some_and(|&by_udp| by_udp || for_a_tunnel)
    }

    /// Whether running hosts of this store were asked, and none answered.
    pub fn were_lost(&self, store: StoreId) -> bool {
        self.owed.get(&store).is_some_and(|it| it.until.is_some())
    }
}
