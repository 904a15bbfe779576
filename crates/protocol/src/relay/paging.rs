//! Which hosts a job sends pages to, and how many.
//!
//! A text is many times as long as a request, and a store's uplink may be narrow. Its relays cannot see
//! what the others send, but a host can. So a host gets the text unasked only while no other relay is likely
//! to be sending it. Otherwise it gets as many pages as it says that it lacks. A short brief is the exception:
//! every request brings some of it, since a host that has to ask needs four datagrams in a row to come through.

use std::{collections::BTreeMap, net::SocketAddr};

use smallvec::{SmallVec, smallvec};
use tallyproof_registry::AgentId;
use tallyproof_sketch::QueryMask;

use super::{
    budget::{age, has_left_since},
    job::{Context, OVERHEAD_BYTES},
};
use crate::{
    Outbox, Time,
    binder::FIRST_CLAIM,
    tuning::TUNING,
    wire::{
        DIRECT, Hashes, Imprint, Kind, LinkKey, MAX_COPIES, More, Page, Request, Seats,
        SignedSweep, Stamp, Text, ToAgent,
    },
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
    /// The hosts that have asked for the whole text, since they cannot read the brief.
    read_whole: Seats,
    /// When the store's budget may allow the next of those.
    pub send_at: Option<Time>,
}

impl Paging {
    pub fn take_order(&mut self, expected: Seats, round: u8) {
        (self.expected, self.round) = (expected, round);
    }

    pub fn take_short(&mut self, seat: u8, (pages, echo): (u8, Stamp), cx: &Context<'_>) {
        let (sent, sent_at) = self.sent.get(&seat).copied().unwrap_or_default();
        let (text, pages) = Text::lacked(pages);
        if text == Text::Whole {
            self.read_whole.insert(seat);
        }
        let Some((_, imprint)) = self.text_for(seat, cx) else { return };
        // What it said of an earlier request takes no account of the pages that are on their way.
        if sent < most_pages(imprint) && has_left_since(sent_at, cx.now, age(cx.now, echo)) {
            self.short.insert(seat, (imprint.needed().min(pages), cx.now));
            self.send_at.get_or_insert(cx.now);
        }
    }

    fn text_for(&self, seat: u8, cx: &Context<'_>) -> Option<(Text, Imprint)> {
        let text = if self.read_whole.contains(seat) { Text::Whole } else { cx.sweep.shortest() };
        Some((text, cx.sweep.imprint_of(text)?))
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
        let Some((text, imprint)) = self.text_for(seat, cx) else { return 0 };
        let queue = cx.budget.queue(cx.now);
        let is_narrow = cx.budget.is_tight(cx.now) || queue > TUNING.queueing / 2;
        let trip = cx.budget.round_trip();
        let is_far = trip.saturating_sub(cx.budget.estimate.queue()) > FIRST_CLAIM && !is_narrow;
        let is_alone = self.round == 0 && cx.relay != DIRECT;
        let is_cheap = copies > 1 && self.expected.len() <= TUNING.few_hosts;
        let may_push = match self.sent.get(&seat) {
            None => is_alone || is_cheap || is_far,
            // A far host has no time to say that all were lost.
            Some(&(sent, at)) => is_far && cx.now - at >= trip && sent < most_pages(imprint),
        };
        let (needed, is_short) = (imprint.needed(), text.is_short(imprint));
        let is_due =
            |&(sent, at): &(usize, Time)| cx.now - at >= trip / 2 && sent < most_pages(imprint);
        let may_add = is_short && self.sent.get(&seat).is_none_or(is_due);
        let is_last = self.expected.len() <= TUNING.few_hosts;
        // Spare pages save a round trip, which is worth them unless the link is what takes the time.
        let spare = match is_narrow {
            true => 1,
            false if is_short && is_far => MAX_COPIES,
            false => copies.max(2),
        };
        let count = match self.short.remove(&seat) {
            Some((lacking, _)) => Page::to_send(lacking, spare),
            None if !self.expected.contains(seat) || !(may_push || may_add) => return 0,
            None if may_push && (!is_short || is_narrow || is_far) => Page::to_send(needed, spare),
            // The primary's pages may be in a queue that this relay has yet to see.
            None if !(may_push || is_last || is_far || self.sent.contains_key(&seat)) => 1,
            None if !is_narrow => needed + 1,
            None if is_last => needed,
            None => 1,
        };
        let sent = self.sent.entry(seat).or_default();
        for page in cx.sweep.draw_pages_of(text, (cx.relay, sent.0, cx.now), count) {
            let message = ToAgent::Page { relay: cx.relay, page };
            out.write(address, 1, |buffer| {
                key.write(buffer, Kind::ToAgent, agent.0, &message, &[])
            });
        }
        *sent = (sent.0 + count, cx.now);
        count * (OVERHEAD_BYTES + imprint.page_bytes())
    }
}

fn most_pages(imprint: Imprint) -> usize {
    MAX_TEXTS_PER_HOST * imprint.needed()
}

/// The extensions of each datagram of a request, and the bytes of the hashes in them. A host that has read only
/// the brief needs those of each query whose witness is not `held` already.
pub fn extensions(
    request: Request,
    held: QueryMask,
    sweep: &SignedSweep,
) -> (SmallVec<[More; 1]>, usize) {
    let more =
        More::default().with_any(ToAgent::ALREADY_HELD, Some(held).filter(|it| !it.is_empty()));
    let lots = match request {
        Request::Witness(wanted) => sweep.hashes_for(wanted.queries - held),
        _ => Vec::new(),
    };
    if lots.is_empty() {
        return (smallvec![more], 0);
    }
    let bytes = lots.iter().flatten().map(Hashes::size).sum();
    (lots.iter().map(|it| more.clone().with(ToAgent::HASHES, it)).collect(), bytes)
}
