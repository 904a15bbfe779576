//! Which hosts a job sends pages to, and how many.
//!
//! A text is many times as long as a request, and a store's uplink may be narrow. So a host gets all of
//! it once, if it should be running. After that it gets only as many pages as it says that it lacks.

use std::collections::BTreeMap;

use tallyproof_registry::AgentId;

use super::job::Context;
use crate::{
    Outbox, Time,
    wire::{Kind, LinkKey, Page, Seats, ToAgent},
};

/// A stolen agent cannot have more sent to it than so many times the text.
const MAX_TEXTS_PER_HOST: usize = 6;

#[derive(Default)]
pub struct Paging {
    /// The hosts that should be running.
    pub expected: Seats,
    /// By seat, how many pages it has been sent.
    sent: BTreeMap<u8, usize>,
    /// By seat, how many it has said that it lacks, since it was last sent any.
    short: BTreeMap<u8, usize>,
    /// When the store's budget may allow the next of those.
    pub send_at: Option<Time>,
}

impl Paging {
    pub fn take_short(&mut self, seat: u8, pages: u8, cx: &Context<'_>) {
        let (sent, needed) = (self.sent.get(&seat).copied().unwrap_or(0), cx.sweep.pages_needed());
        if sent < MAX_TEXTS_PER_HOST * needed {
            self.short.insert(seat, needed.min(pages.into()));
            self.send_at.get_or_insert(cx.now);
        }
    }

    /// The next host that is to have pages now. They count as a first request, since they complete one.
    pub fn next_short(&mut self, cx: &Context<'_>) -> Option<u8> {
        self.send_at = (!self.short.is_empty()).then(|| cx.budget.ready_at(false));
        self.send_at.filter(|&it| it <= cx.now).and(self.short.keys().next().copied())
    }

    pub fn forget(&mut self, seat: u8) {
        self.short.remove(&seat);
    }

    /// Sends the pages that go ahead of a request in so many `copies`, and returns their bytes. The whole
    /// text goes unasked only if the job `may_push`.
    pub fn send(
        &mut self,
        (seat, may_push, copies): (u8, bool, u8),
        (agent, address, key): (AgentId, std::net::SocketAddr, LinkKey),
        cx: &Context<'_>,
        out: &mut Outbox,
    ) -> usize {
        let Some(imprint) = cx.sweep.imprint() else { return 0 };
        let is_first = may_push && self.expected.contains(seat) && !self.sent.contains_key(&seat);
        let count = match self.short.remove(&seat) {
            // Another try would cost another round trip.
            Some(lacking) => Page::to_send(lacking, copies.max(2)),
            None if is_first => Page::to_send(imprint.needed(), copies),
            None => return 0,
        };
        let sent = self.sent.entry(seat).or_default();
        for page in cx.sweep.draw_pages((cx.relay, *sent, cx.now.micros), count) {
            let message = ToAgent::Page { relay: cx.relay, page };
            out.write(address, 1, |buffer| {
                key.write(buffer, Kind::ToAgent, agent.0, &message, &[])
            });
        }
        *sent += count;
        count * (super::job::OVERHEAD_BYTES + imprint.page_bytes())
    }
}
