//! Greetings that cross a querier, for two machines with one key that share no relay.

use std::net::SocketAddr;

use super::{Agent, direct::Knocked, twins::Way};
use crate::{
    Outbox, Time,
    tuning::TUNING,
    wire::{FromAgent, Greeting, Kind, LinkKey},
};

impl Agent {
    /// Whether the queriers are all that this host can expect to reach.
    pub(super) fn is_unrelayed(&self) -> bool {
        self.uplinks.is_empty() || self.direct.are_tunnelled()
    }

    /// Whether a twin's silence means anything. It may have been met through a relay, so a host whose
    /// relays have merely failed goes on doubting.
    pub(super) fn can_be_greeted(&self) -> bool {
        self.has_a_link || self.is_unrelayed() && self.direct.is_any_open()
    }

    /// A host with relays greets here too, since its twin may have none.
    pub(super) fn greet_queriers(&self, greeting: Greeting, out: &mut Outbox) {
        let copies = if self.is_unrelayed() { TUNING.copies } else { 1 };
        for address in (0..).map_while(|it| self.direct.address(it)) {
            for held in self.keyring.iter() {
                self.greet_querier((address, held.direct), greeting, copies, out);
            }
        }
    }

    /// Does for a host with no relay what a relay's welcome does for others.
    pub(super) fn follow_knock(
        &mut self,
        now: Time,
        querier: (SocketAddr, LinkKey),
        knocked: Knocked,
        out: &mut Outbox,
    ) {
        match knocked {
            _ if !self.is_unrelayed() => {}
            Knocked::Nothing => {}
            Knocked::Moved => self.note_second_address(now),
            Knocked::Open => {
                if let Some(greeting) = self.open_greetings(now) {
                    self.greet_querier(querier, greeting, TUNING.copies, out);
                }
            }
        }
    }

    /// Takes a querier's word that this key is in use at another address, or on another tunnel. The host
    /// then greets, and checks in, which finds a copy of its memory.
    pub fn note_second_address(&mut self, now: Time) {
        self.has_moved = true;
        self.greet_at_once(now);
    }

    pub(super) fn take_direct_greeting(
        &mut self,
        now: Time,
        querier: (SocketAddr, LinkKey),
        greeting: Greeting,
        out: &mut Outbox,
    ) {
        let way = self.direct.position(querier.0).map(Way::Querier);
        if let Some(reply) = way.and_then(|way| self.twins().take(now, way, greeting)) {
            self.greet_querier(querier, reply, TUNING.copies, out);
        }
        self.set_timer();
    }

    fn greet_querier(
        &self,
        (address, key): (SocketAddr, LinkKey),
        greeting: Greeting,
        copies: u8,
        out: &mut Outbox,
    ) {
        let (agent, message) = (self.credentials.agent, FromAgent::Greeting(greeting));
        out.write(address, copies, |to| key.write(to, Kind::FromAgent, agent.0, &message, &[]));
    }
}
