//! Which hosts a job sends pages to, and how many.
//!
//! A text is many times as long as a request, and a store's uplink may be narrow. Its relays cannot see
//! what the others send, but a host can. So a host gets the text unasked only while no other relay is likely
//! to be sending it. Otherwise it gets as many pages as it says that it lacks.

use std::{collections::BTreeMap, net::SocketAddr};

use tallyproof_registry::AgentId;

use super::{
    budget::{age, has_left_since},
    job::{Context, OVERHEAD_BYTES},
};
use crate::{
    Outbox, Time,
    binder::FIRST_CLAIM,
    tuning::TUNING,
    wire::{DIRECT, Kind, LinkKey, Page, Seats, Stamp, ToAgent},
};

/// A stolen agent cannot have more sent to it than so many times the text.
const MAX_TEXTS_PER_HOST: usize = 6;

#[derive(Default)]
pub struct Paging {
    /// The hosts that should be running, and the round that last listed them.
    expected: Seats,
    round: u8,
    /// By seat, how many pages it has been sent, and when the last were.
    sent: BTreeMap<u8, (usize, Time)>,
    /// By seat, how many it has said that it lacks since it was last sent any, and when.
    short: BTreeMap<u8, (usize, Time)>,
    /// When the store's budget may allow the next of those.
    pub send_at: Option<Time>,
}

impl Paging {
    pub fn take_order(&mut self, expected: Seats, round: u8) {
        (self.expected, self.round) = (expected, round);
    }

    pub fn take_short(&mut self, seat: u8, (pages, echo): (u8, Stamp), cx: &Context<'_>) {
        let (sent, sent_at) = self.sent.get(&seat).copied().unwrap_or_default();
        let needed = cx.sweep.pages_needed();
        // What it said of an earlier request takes no account of the pages that are on their way.
        if sent < most_pages(cx) && has_left_since(sent_at, cx.now, age(cx.now, echo)) {
            self.short.insert(seat, (needed.min(pages.into()), cx.now));
            self.send_at.get_or_insert(cx.now);
        }
    }

    /// The next host that is to have pages now. Those that lack the fewest go first, and ahead of any
    /// other request. One that has waited long has most likely turned to another relay.
    pub fn next_short(&mut self, cx: &Context<'_>) -> Option<u8> {
        self.short.retain(|_, it| cx.now - it.1 < FIRST_CLAIM);
        let ready_at = (cx.budget.ready_at(false) - (TUNING.queueing / 4).into()).into();
        self.send_at = (!self.short.is_empty()).then_some(ready_at);
        self.send_at.filter(|&it| it <= cx.now)?;
        self.short.iter().min_by_key(|it| *it.1).map(|it| *it.0)
    }

    pub fn forget(&mut self, seat: u8) {
        self.short.remove(&seat);
    }

    /// Sends the pages that go ahead of a request in so many `copies`, and returns their bytes.
    pub fn send(
        &mut self,
        (seat, copies): (u8, u8),
        (agent, address, key): (AgentId, SocketAddr, LinkKey),
        cx: &Context<'_>,
        out: &mut Outbox,
    ) -> usize {
        let Some(imprint) = cx.sweep.imprint() else { return 0 };
        let queue = cx.budget.queue(cx.now);
        let is_narrow = cx.budget.is_tight(cx.now) || queue > TUNING.queueing / 2;
        let trip = cx.budget.round_trip();
        let is_far = trip.saturating_sub(cx.budget.estimate.queue()) > FIRST_CLAIM && !is_narrow;
        let is_alone = self.round == 0 && cx.relay != DIRECT;
        let is_cheap = copies > 1 && self.expected.len() <= TUNING.few_hosts;
        let may_push = match self.sent.get(&seat) {
            None => is_alone || is_cheap || is_far,
            // A far host has no time to say that all were lost.
            Some(&(sent, at)) => is_far && cx.now - at >= trip && sent < most_pages(cx),
        };
        let lacking = match self.short.remove(&seat) {
            Some((lacking, _)) => lacking,
            None if may_push && self.expected.contains(seat) => imprint.needed(),
            None => return 0,
        };
        // Spare pages save a round trip, which is worth them unless the link is what takes the time.
        let count = Page::to_send(lacking, if is_narrow { 1 } else { copies.max(2) });
        let sent = self.sent.entry(seat).or_default();
        for page in cx.sweep.draw_pages((cx.relay, sent.0, cx.now), count) {
            let message = ToAgent::Page { relay: cx.relay, page };
            out.write(address, 1, |buffer| {
                key.write(buffer, Kind::ToAgent, agent.0, &message, &[])
            });
        }
        *sent = (sent.0 + count, cx.now);
        count * (OVERHEAD_BYTES + imprint.page_bytes())
    }
}

fn most_pages(cx: &Context<'_>) -> usize {
    MAX_TEXTS_PER_HOST * cx.sweep.pages_needed()
}
