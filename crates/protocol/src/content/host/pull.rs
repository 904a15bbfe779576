//! Getting an item from the store's relays, one relay at a time.

use std::time::Duration;

use super::neighbourhood::{Neighbourhood, RelayLink};
use crate::{
    Outbox, Time,
    wire::{Echo, FromAgent, Kind, Missing, Want},
};

/// Pieces that come within this long share one request for the rest.
const ACKNOWLEDGE_AFTER: Duration = Duration::from_millis(60);
/// A request is repeated after a quarter of the time for which no relay has been heard, within these.
/// Otherwise relays that are merely slow would be buried in repeats.
const REPEAT_AFTER: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(4));
/// The longest that a relay can have a host wait between two requests.
const LONGEST_REST: Duration = Duration::from_secs(20);
/// A relay that leaves this many requests in a row unanswered is passed over.
const MAX_UNANSWERED: u8 = 8;

pub struct Pull {
    /// Counts round the store's relays.
    relay: usize,
    /// When the host turned to that relay.
    since: Time,
    /// The relay's latest stamp, and when it came.
    stamp: Option<(u32, Time)>,
    unanswered: u8,
    /// When the first request left that no relay has answered.
    silent_since: Option<Time>,
    pub due: Time,
}

impl Pull {
    pub fn new(now: Time, relay: usize) -> Self {
        Self { relay, since: now, stamp: None, unanswered: 0, silent_since: None, due: now }
    }

    pub fn relay(&self, around: &Neighbourhood<'_>) -> Option<RelayLink> {
        around.relays.get(self.relay.checked_rem(around.relays.len())?).copied()
    }

    /// `rest` is zero beside a piece, and otherwise how long the relay wants the host to wait.
    pub fn hear(&mut self, now: Time, stamp: u32, rest: Duration) {
        (self.unanswered, self.silent_since) = (0, None);
        self.due = match self.stamp.replace((stamp, now)) {
            None => now,
            Some(_) if rest.is_zero() || self.due <= now => self.due.min(now + ACKNOWLEDGE_AFTER),
            Some(_) => now + rest.min(LONGEST_REST),
        };
    }

    /// A relay has one `turn` however it behaves, since it could trickle pieces for ever.
    pub fn move_on_if_due(&mut self, now: Time, turn: Duration) {
        if self.unanswered >= MAX_UNANSWERED || now - self.since >= turn {
            *self = Self { silent_since: self.silent_since, ..Self::new(now, self.relay + 1) };
        }
    }

    pub fn ask(
        &mut self,
        (missing, is_shared): (Missing, bool),
        around: &Neighbourhood<'_>,
        out: &mut Outbox,
    ) {
        let now = around.now;
        let echo =
            self.stamp.map(|(stamp, at)| Echo { stamp, held_ms: (now - at).as_millis() as u32 });
        let copies = if echo.is_some() && self.unanswered == 0 { 1 } else { 2 };
        let silence = now - *self.silent_since.get_or_insert(now);
        let pause = (silence / 4).clamp(REPEAT_AFTER.0, REPEAT_AFTER.1);
        (self.due, self.unanswered) = (now + pause, self.unanswered + 1);
        let Some(RelayLink { address, key, .. }) = self.relay(around) else { return };
        let want = FromAgent::Want(Want { missing, is_shared, echo });
        out.write(address, copies, |to| key.write(to, Kind::FromAgent, around.agent.0, &want, &[]));
    }
}
