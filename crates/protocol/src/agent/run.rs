//! A run of an agent, from its start to its end. Each has keys of its own for its receipts, and only
//! the one that has the queriers' leave can say no for its host.

use std::{net::SocketAddr, time::Duration};

use super::{
    Agent, next_idle,
    twins::{Twins, Way},
};
use crate::{
    Node, Outbox, Time,
    replay_window::ReplayWindow,
    tuning::TUNING,
    wire::{Frame, FromAgent, Greeting, Kind, ToAgent},
};

/// By this long after its leave, every sweep that is open knows a run.
const KNOWN_AFTER: Duration = Duration::from_secs(3);

/// Any relay, or a neighbour that spoils tags, can have a run asked for its name. So that makes it
/// call the queriers at most this often.
const CALL_GAP: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Leave {
    #[default]
    Held,
    Lacking,
}

#[derive(Default)]
pub struct Run {
    pub id: u32,
    pub leave: Leave,
    /// Until then its receipts name it.
    named_until: Time,
    may_call_at: Time,
    /// A simulated host has none until it is greeted or moved.
    twins: Option<Box<Twins>>,
}

/// An agent that only greets. Its relays go on asking any other agent with its key.
pub struct Silent<'a>(pub &'a mut Agent);

impl Run {
    pub fn name_at(&self, now: Time) -> Option<u32> {
        (now < self.named_until).then_some(self.id)
    }
}

impl Agent {
    /// Makes a new agent a run that has yet to be given leave. `id` must be random: two runs with
    /// the same would share a keystream. Without this it is run 0, which suits only a simulated host
    /// that has given no notice.
    pub fn begin_run(&mut self, now: Time, id: u32) {
        self.run = Run { id, leave: Leave::Lacking, named_until: Time::NEVER, ..Run::default() };
        self.twins().greet_soon(now);
        self.set_timer();
    }

    pub fn run(&self) -> u32 {
        self.run.id
    }

    pub fn set_leave(&mut self, now: Time, leave: Leave) {
        if std::mem::replace(&mut self.run.leave, leave) == leave {
            return;
        }
        match leave {
            Leave::Held => {
                self.run.named_until = now + KNOWN_AFTER;
                self.twins().rest();
                self.set_timer();
            }
            Leave::Lacking => {
                self.run.named_until = Time::NEVER;
                self.greet_at_once(now);
            }
        }
    }

    /// How many hosts may be waiting to ask for leave, if a sweep has just said so.
    pub fn callers(&self, now: Time) -> Option<u32> {
        let latest = self.open.last().filter(|it| now - it.opened_at <= TUNING.sweep_lifetime)?;
        latest.opened.signed.sweep.callers
    }

    pub fn greet_at_once(&mut self, now: Time) {
        self.twins().greet_at_once(now);
        self.set_timer();
    }

    /// Whether this run knows that it is a copy, and has yet to tell the queriers.
    pub fn set_unreported_copy(&mut self, is_unreported: bool) {
        self.twins().is_unreported_copy = is_unreported;
    }

    /// Opens its links, as a new agent would, after it has been [`Silent`].
    pub fn end_silence(&mut self, now: Time) {
        self.uplinks.clear();
        self.idle_at = next_idle(now);
        self.link(now);
    }

    /// Another run that has lately proven that it has this agent's key.
    pub fn twin(&self, now: Time) -> Option<u32> {
        self.run.twins.as_ref()?.twin(now)
    }

    /// The record of which sweeps have been evaluated, and of any twin. Save it across restarts, so
    /// that old sweeps cost nothing.
    pub fn replay_window(&self) -> Vec<u8> {
        self.evaluated.to_bytes_with(self.may_have_a_twin().then(|| self.key.public()))
    }

    /// Call it after [`Self::begin_run`].
    pub fn restore_replay_window(&mut self, now: Time, saved: &[u8]) {
        self.evaluated = ReplayWindow::from_bytes(saved);
        if self.evaluated.had_a_twin(self.key.public()) {
            self.twins().doubt(now);
            self.set_timer();
        }
    }

    /// Whether this run or an earlier one has met a twin, which has yet to miss enough greetings.
    pub fn may_have_a_twin(&self) -> bool {
        self.run.twins.as_ref().is_some_and(|it| it.is_in_doubt())
    }

    /// While another machine may be the host, this one's "no" proves nothing.
    pub fn may_be_a_clone(&self) -> bool {
        self.run.leave == Leave::Lacking || self.may_have_a_twin()
    }

    /// A tag was wrong, perhaps because the ledger no longer names this run.
    pub(super) fn note_asked_for_name(&mut self, now: Time) {
        if self.run.name_at(now).is_none() && self.run.may_call_at <= now {
            (self.run.may_call_at, self.has_moved) = (now + CALL_GAP, true);
        }
    }

    pub(super) fn greet_at(&self) -> Option<Time> {
        let own = self.run.twins.as_ref().and_then(|it| it.greet_at);
        own.into_iter().chain(self.former.as_ref().map(|it| it.greet_at)).min()
    }

    pub(super) fn greet(&mut self, now: Time, out: &mut Outbox) -> Option<()> {
        self.keep_former_links_open(now, out);
        let (has_a_link, twins) = (self.can_be_greeted(), self.run.twins.as_mut()?);
        let greeting = twins.greet(now, has_a_link)?;
        if self.run.leave == Leave::Held {
            twins.rest();
        }
        self.greet_queriers(greeting, out);
        let greeting = FromAgent::Greeting(greeting);
        for uplink in &self.uplinks {
            uplink.send(self.credentials.agent, &greeting, TUNING.copies, out);
        }
        self.former.iter().for_each(|it| it.send(&greeting, TUNING.copies, out));
        Some(())
    }

    /// The greeting for a link that has come up. A copy that has been running meanwhile may not greet
    /// again for a long pause.
    pub(super) fn open_greetings(&mut self, now: Time) -> Option<Greeting> {
        let twins = self.run.twins.as_mut()?;
        twins.greet_soon(now);
        Some(twins.opening())
    }

    pub(super) fn greet_over_new_link(&mut self, now: Time, uplink: usize, out: &mut Outbox) {
        if let Some(greeting) = self.open_greetings(now).map(FromAgent::Greeting) {
            self.uplinks[uplink].send(self.credentials.agent, &greeting, TUNING.copies, out);
        }
    }

    pub(super) fn take_greeting(
        &mut self,
        now: Time,
        (uplink, greeting): (usize, Greeting),
        out: &mut Outbox,
    ) {
        if let Some(reply) = self.twins().take(now, Way::Relay(uplink), greeting) {
            let reply = FromAgent::Greeting(reply);
            self.uplinks[uplink].send(self.credentials.agent, &reply, TUNING.copies, out);
        }
        self.set_timer();
    }

    pub(super) fn twins(&mut self) -> &mut Twins {
        let (id, keepalive_s) = (self.run.id, self.credentials.store_config.keepalive_s);
        self.run.twins.get_or_insert_with(|| Twins::new(&self.key, id, keepalive_s).into())
    }
}

impl Node for Silent<'_> {
    fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        let frame = Frame::parse(datagram).filter(|it| it.kind == Kind::ToAgent);
        if let Some(ToAgent::Greeting { .. }) = frame.and_then(Frame::peek) {
            self.0.receive(now, from, datagram, out);
        }
    }

    fn wake(&mut self, now: Time, out: &mut Outbox) {
        self.0.greet(now, out);
    }

    fn wake_at(&self) -> Option<Time> {
        self.0.greet_at()
    }
}
