use std::time::Duration;

use rand::{Rng, RngExt};
use tallyproof_registry::{AgentId, Neighbour, SecretKey};

use crate::{
    LONGEST_QUIET, Outbox, Time,
    allowance::Allowance,
    copies,
    wire::{Cookie, Frame, FromAgent, Kind, LinkKey, Welcome},
};

/// Spreads out the first hellos of a fleet that starts all at once.
const FIRST_HELLO_WITHIN: Duration = Duration::from_secs(1);
const FIRST_RETRY: Duration = Duration::from_millis(300);
const SLOWEST_RETRY: Duration = Duration::from_secs(10);

/// After so long with no word, the relay has probably lost our address, or the NAT has given us
/// another.
const TOO_QUIET: Duration = LONGEST_QUIET.saturating_add(Duration::from_secs(3));

/// At 20% loss, this many hellos go unanswered by chance about once in 100 million.
const UNANSWERED_WHEN_DOWN: u8 = 5;

/// An agent's link to one of its store's relays. The agent opens it, as NAT requires.
pub struct Uplink {
    pub cookie: Cookie,
    pub allowance: Allowance,
    /// When the relay last sent anything.
    pub heard_at: Time,
    next_hello_at: Time,
    pub relay: Neighbour,
    key: LinkKey,
    welcomed: bool,
    unanswered: u8,
}

impl Uplink {
    pub fn new(own: &SecretKey, relay: Neighbour, now: Time, rng: &mut impl Rng) -> Option<Self> {
        let key = LinkKey::between(own, &relay.key)?;
        Some(Self {
            cookie: key.cookie(),
            allowance: Allowance::default(),
            heard_at: now,
            next_hello_at: now + FIRST_HELLO_WITHIN.mul_f64(rng.random()),
            relay,
            key,
            welcomed: false,
            unanswered: 0,
        })
    }

    pub fn is_up(&self) -> bool {
        self.welcomed && self.unanswered <= UNANSWERED_WHEN_DOWN
    }

    pub fn hello_at(&self) -> Time {
        match self.unanswered {
            0 => self.next_hello_at.min(self.heard_at + TOO_QUIET),
            _ => self.next_hello_at,
        }
    }

    pub fn send(&self, agent: AgentId, message: &FromAgent, copies: u8, out: &mut Outbox) {
        out.write(self.relay.address, copies, |buffer| {
            self.key.write(buffer, Kind::FromAgent, agent.0, message);
        });
    }

    pub fn say_hello(
        &mut self,
        now: Time,
        agent: AgentId,
        keepalive_s: u16,
        rng: &mut impl Rng,
        out: &mut Outbox,
    ) {
        self.send(agent, &FromAgent::Hello { keepalive_s }, copies::ON_ONE_PATH, out);
        let pause = FIRST_RETRY.mul_f64(1.5_f64.powi(self.unanswered.min(16).into()));
        self.next_hello_at = now + pause.min(SLOWEST_RETRY).mul_f64(rng.random_range(0.75..1.25));
        self.unanswered = self.unanswered.saturating_add(1);
    }

    /// If `frame` is this relay's welcome, lets the relay choose the moment of the next hello,
    /// within limits that it cannot abuse.
    pub fn take_welcome(&mut self, now: Time, frame: Frame<'_>, keepalive_s: u16) {
        if self.unanswered > 0
            && let Some(Welcome { next_hello_ms }) = self.key.open(frame)
        {
            let keepalive = Duration::from_secs(keepalive_s.max(1).into());
            let asked = Duration::from_millis(next_hello_ms.into());
            self.heard_at = now;
            self.next_hello_at = now + asked.clamp(keepalive / 10, keepalive + keepalive / 10);
            (self.welcomed, self.unanswered) = (true, 0);
        }
    }
}
