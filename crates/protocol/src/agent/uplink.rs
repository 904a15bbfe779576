use std::time::Duration;

use rand::{Rng, RngExt};
use tallyproof_registry::{AgentId, Neighbour, SecretKey};

use super::Agent;
use crate::{
    Outbox, Time,
    rate_limiter::SweepChecks,
    tuning::TUNING,
    wire::{Freshness, FromAgent, Kind, LinkKey, Mac, More, StandIn},
};

/// Spreads out the hellos of hosts that start, or lose touch, all at once.
pub const HELLO_SPREAD: Duration = Duration::from_secs(1);
const FIRST_RETRY: Duration = Duration::from_millis(300);

/// Hellos that have slowed down to this go in one copy. Three copies at a third of the rate would cost
/// as much, and find the end of an outage three times as late.
const SLOWEST_RETRY: Duration = Duration::from_secs(3);

/// In a store with more seats than this, the hellos of all its hosts can fill a narrow link. So the
/// first few go in one copy, and the retries are spread over this long for each seat.
const CROWD: u32 = 512;
const RETRY_PER_SEAT: Duration = Duration::from_millis(2);
const LONGEST_SPREAD: Duration = Duration::from_secs(10);
const SINGLE_HELLOS: u8 = 3;

fn retry_spread(seats: u32) -> Duration {
    (RETRY_PER_SEAT * seats.saturating_sub(CROWD)).min(LONGEST_SPREAD)
}

/// How much longer a host can take to reach its relays, in a store with this many seats.
pub fn crowd_delay(seats: u32) -> Duration {
    let least = if seats > CROWD { 2 * FIRST_RETRY } else { Duration::ZERO };
    retry_spread(seats).max(least) * SINGLE_HELLOS.into()
}

/// At 20% loss, this many hellos go unanswered by chance about once in 100 million.
const UNANSWERED_WHEN_DOWN: u8 = 5;

/// An agent's link to one of its store's relays. The agent opens it, as NAT requires.
pub struct Uplink {
    pub relay: Neighbour,
    pub key: LinkKey,
    pub checks: SweepChecks,
    pub hello_at: Time,
    welcomed: bool,
    unanswered: u8,
    freshness: Freshness,
}

impl Uplink {
    pub fn new(own: &SecretKey, relay: Neighbour, now: Time, rng: &mut impl Rng) -> Option<Self> {
        let (key, draw) = (LinkKey::between(own, &relay.key)?, rng.random());
        let nonce = u64::from_be_bytes(key.cookie(&(draw, now.micros)));
        Some(Self {
            key,
            relay,
            checks: SweepChecks::default(),
            hello_at: now + HELLO_SPREAD.mul_f64(draw),
            welcomed: false,
            unanswered: 0,
            freshness: Freshness { nonce, cookie: None },
        })
    }

    pub fn is_up(&self) -> bool {
        self.welcomed && self.unanswered <= UNANSWERED_WHEN_DOWN
    }

    /// Whether two hellos in a row have gone unanswered.
    pub fn is_failing(&self) -> bool {
        self.unanswered > 2
    }

    pub fn was_welcomed(&self) -> bool {
        self.welcomed
    }

    pub fn send(&self, agent: AgentId, message: &FromAgent, copies: u8, out: &mut Outbox) {
        self.send_with(agent, (message, &More::default()), copies, out);
    }

    pub fn send_with(
        &self,
        agent: AgentId,
        message: (&FromAgent, &More),
        copies: u8,
        out: &mut Outbox,
    ) {
        out.write(self.relay.address, copies, |buffer| {
            self.key.write_with(buffer, (Kind::FromAgent, agent.0), message, &[]);
        });
    }

    /// Forgets any cookie, since a stale one would keep the next challenge from being met at once.
    pub fn hello_soon(&mut self, now: Time, rng: &mut impl Rng) {
        self.freshness.cookie = None;
        self.hello_at = self.hello_at.min(now + HELLO_SPREAD.mul_f64(rng.random()));
    }

    /// Sends a hello, and sets the time to send it again if no welcome comes.
    pub fn say_hello(
        &mut self,
        now: Time,
        agent: AgentId,
        (keepalive_s, segment, seats): (u16, Option<u32>, u32),
        rng: &mut impl Rng,
        out: &mut Outbox,
    ) {
        let hello = FromAgent::Hello { keepalive_s, segment, freshness: self.freshness };
        let pause = FIRST_RETRY.mul_f64(1.5_f64.powi(self.unanswered.min(16).into()));
        let is_probe = pause >= SLOWEST_RETRY && self.freshness.cookie.is_none();
        let is_in_crowd = seats > CROWD && self.unanswered < SINGLE_HELLOS;
        let copies = if is_probe || is_in_crowd { 1 } else { TUNING.copies };
        let joins_teams = (seats > StandIn::SEATS_WITHOUT).then_some(());
        let more = More::default().with_any(FromAgent::JOINS_TEAMS, joins_teams);
        self.send_with(agent, (&hello, &more), copies, out);
        self.hello_at = now + pause.min(SLOWEST_RETRY).mul_f64(rng.random_range(0.75..1.25));
        if seats > CROWD {
            self.hello_at = self.hello_at.max(now + retry_spread(seats).mul_f64(rng.random()));
        }
        self.unanswered = self.unanswered.saturating_add(1);
    }

    /// Repeats the open hello with the relay's cookie. A relay that goes on challenging gets only
    /// the usual retries.
    pub fn take_challenge(&mut self, now: Time, nonce: u64, cookie: Mac) {
        let is_for_open_hello = self.unanswered > 0 && nonce == self.freshness.nonce;
        if is_for_open_hello && self.freshness.cookie.replace(cookie).is_none() {
            self.hello_at = now;
        }
    }

    /// Returns whether the welcome answers the open hello. If so, the next hello is due when the
    /// relay asks, but within 10% to 110% of the keepalive interval, so that a hostile relay can
    /// neither flood itself with hellos nor stop them.
    pub fn take_welcome(
        &mut self,
        now: Time,
        (nonce, next_hello_ms): (u64, u32),
        keepalive_s: u16,
    ) -> bool {
        let is_answer = self.unanswered > 0 && nonce == self.freshness.nonce;
        if is_answer {
            let keepalive = Duration::from_secs(keepalive_s.max(1).into());
            let asked = Duration::from_millis(next_hello_ms.into());
            self.hello_at = now + asked.clamp(keepalive / 10, keepalive + keepalive / 10);
            (self.welcomed, self.unanswered) = (true, 0);
            self.freshness = Freshness { nonce: nonce.wrapping_add(1), cookie: None };
        }
        is_answer
    }
}

/// In a larger fleet, the loss of a zone would have more hosts check in than the queriers can serve.
const LARGEST_EAGER_FLEET: u32 = 15_000;

impl Agent {
    /// Whether it should check in ahead of its routine, in a fleet of this size. Relays that answer
    /// hellos and pass on no sweeps are of no more use than dead ones.
    pub fn lacks_relays(&self, registered: u32) -> bool {
        let working = self.uplinks.iter().filter(|it| it.is_up()).count();
        let can_wait = working >= 2 && registered > LARGEST_EAGER_FLEET;
        self.is_idle() || !(self.is_linked() || can_wait)
    }

    /// Whether sweeps have stopped coming, and no relay answers. It should then check in at once,
    /// since by now the queriers will have given its store an extra path.
    pub fn is_stranded(&self) -> bool {
        self.is_idle && !self.uplinks.is_empty() && self.uplinks.iter().all(|it| it.is_failing())
    }
}
