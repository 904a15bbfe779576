//! An agent's part in a sweep whose questions come in pages.

use std::net::SocketAddr;

use tallyproof_registry::MAX_PATHS;
use tallyproof_sketch::QueryMask;

use super::{Agent, Asker, POLL_COPIES, Polled, SLOTS};
use crate::{
    Outbox, Time,
    binder::Due,
    tuning::TUNING,
    wire::{
        Frame, FromAgent, Hashes, Kind, LinkKey, More, Page, Request, SignedSweep, Stamp, SweepId,
        ToAgent,
    },
};

/// Each path's pages are kept under its slot, and the segment's under this.
const SEGMENT: usize = SLOTS;

/// What has the agent read a sweep.
#[derive(Clone, Copy)]
pub(super) enum Cue {
    /// With the queries whose witnesses the asker has already.
    Ask(Asker, Request, QueryMask),
    Poll(Polled),
}

impl Agent {
    /// Returns the queries that a request's hashes are the first to spell out.
    pub(super) fn take_hashes(&mut self, id: SweepId, more: &More) -> QueryMask {
        let all = more.get::<Vec<Hashes>>(ToAgent::HASHES).into_iter().flatten();
        all.filter_map(|it| self.spell_out(self.open.position(id)?, it)).collect()
    }

    /// A request comes in as many datagrams as its hashes need, and only the first has an allowance. Each of
    /// the others is answered for its `new` queries, which can be so only once.
    pub(super) fn testify_to_news(
        &mut self,
        id: SweepId,
        asker: Asker,
        (request, new): (Request, QueryMask),
        out: &mut Outbox,
    ) -> Option<()> {
        let Request::Witness(wanted) = request else { return None };
        let at = self.open.position(id).filter(|_| !new.is_empty())?;
        let asker = Asker { copies: asker.copies.clamp(1, TUNING.copies), ..asker };
        self.testify(at, asker, (wanted, wanted.queries - new), out);
        Some(())
    }

    /// Returns their query, if they are news and true.
    fn spell_out(&mut self, at: usize, hashes: Hashes) -> Option<u8> {
        let (open, query) = (&self.open[at], hashes.query);
        open.wording(query).is_none().then_some(())?;
        let (opened, secret) = (open.opened.clone(), &self.keys(open)?.keys.question_secret);
        let abridged = &opened.texts.get(usize::from(query))?.prompt.expression;
        let whole = opened.signed.sweep.unabridge(abridged, hashes, secret)?;
        self.open[at].unabridged.take(opened.print_key?, (query, abridged), whole).then_some(query)
    }

    pub(super) fn take_page(&mut self, now: Time, slot: usize, page: Page) {
        if !self.open.has_read(page.sweep) {
            self.binder.take(now, slot, page);
            self.wake_for_pages();
        }
    }

    /// Takes the pages that any collector of the segment broadcasts, whomever it polls.
    pub(super) fn take_page_from_lan(
        &mut self,
        now: Time,
        from: SocketAddr,
        frame: Frame<'_>,
    ) -> Option<()> {
        (!self.open.has_read(frame.peek()?)).then_some(())?;
        self.segment.as_ref().filter(|segment| segment.contains(from))?;
        let (sweep, number) = self.keyring.iter().find_map(|held| held.lan.open(frame))?;
        self.take_page(
            now,
            SEGMENT,
            Page { sweep, number, bytes: self.cache.copy_of(frame.sweep) },
        );
        None
    }

    /// The sweep with its text. If that has yet to come, the request waits for it.
    pub(super) fn bind(&mut self, now: Time, sweep: SignedSweep, cue: Cue) -> Option<SignedSweep> {
        let (link, can_ask) = match cue {
            Cue::Ask(asker, ..) => (asker.via.slot(), true),
            Cue::Poll(_) => (SEGMENT, false),
        };
        let whole = self.binder.bind(now, (link, sweep), (cue, can_ask));
        self.wake_for_pages();
        whole
    }

    fn wake_for_pages(&mut self) {
        self.wake_at = self.binder.wake_at().map_or(self.wake_at, |it| it.min(self.wake_at));
    }

    pub(super) fn wake_paged(&mut self, now: Time, out: &mut Outbox) {
        while let Some(due) = self.binder.poll(now, |slot| slot == MAX_PATHS) {
            match due {
                Due::Whole(sweep, cues) => {
                    for &cue in cues.iter().filter_map(|it| it.1.back()) {
                        let at = self.evaluate(now, sweep.id(), (&sweep.bytes, Some(&sweep)), cue);
                        at.and_then(|at| self.respond(now, at, cue, out));
                    }
                }
                // It has no more copies than its request, and is far shorter. So it needs no allowance.
                Due::Short { sweep, request: Cue::Ask(asker, ..), text, pages, copies } => {
                    let echo = Stamp { is_counted: false, ..asker.stamp };
                    let copies = copies.min(TUNING.copies.into()) as u8;
                    let short = FromAgent::Short { sweep, pages: text.lacking(pages), echo };
                    self.reply(Asker { copies, ..asker }, &short, out);
                }
                Due::Short { .. } => {}
            }
        }
    }

    /// All that the text needs while it `is_unread` by most hosts. The last few each lack a page or two.
    ///
    /// A collector that was sent the whole text passes that on, since its relay may not send witnesses their hashes.
    pub(super) fn broadcast_pages(
        &self,
        (sweep, key): (&SignedSweep, LinkKey),
        (attempt, is_unread): (u8, bool),
        to: SocketAddr,
        out: &mut Outbox,
    ) {
        let Some(text) = sweep.sweep.text() else { return };
        let Some(imprint) = sweep.imprint_of(text) else { return };
        let (agent, needed) = (self.credentials.agent, imprint.needed());
        let count = match (text.is_short(imprint), is_unread) {
            (true, true) => needed + 1,
            (true, false) => 1,
            (false, true) => Page::to_send(needed, POLL_COPIES),
            (false, false) => Page::to_send(needed.div_ceil(6), POLL_COPIES),
        };
        for page in sweep.draw_pages_of(text, (agent, attempt), count) {
            let Page { sweep, number, bytes } = page;
            out.write(to, 1, |buffer| {
                key.write(buffer, Kind::PageOnLan, agent.0, &(sweep, number), &bytes)
            });
        }
    }
}
