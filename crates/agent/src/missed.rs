//! Signs that this agent may have been taken for dead, so that a clone could have its place.
//! Either sign makes it check in at once.

use std::time::{Duration, Instant, SystemTime};

/// The agent looks at its clocks at least this often.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A look that is this late shows that the agent was frozen, asleep or starved.
const STALL: Duration = Duration::from_secs(1);

pub struct Missed {
    /// On both clocks, since the monotonic one stops while a machine sleeps.
    looked_at: (Instant, SystemTime),
    has_stalled: bool,
    has_moved: bool,
    /// A relay's word is not acted on before this time, since relays may lie.
    believed_after: Instant,
}

impl Missed {
    pub fn new() -> Self {
        let (now, wall) = (Instant::now(), SystemTime::now());
        Self { looked_at: (now, wall), has_stalled: false, has_moved: false, believed_after: now }
    }

    pub fn next_look(&self) -> Instant {
        self.looked_at.0 + LOOK_EVERY
    }

    /// Returns whether a check-in is due. `has_moved` is a relay's word that the key has been used
    /// from another address, or that the queriers may not know this run.
    pub fn look(&mut self, has_moved: bool) -> bool {
        let (then, wall) =
            std::mem::replace(&mut self.looked_at, (Instant::now(), SystemTime::now()));
        let elapsed = then.elapsed().max(wall.elapsed().unwrap_or_default());
        self.has_stalled |= elapsed > LOOK_EVERY + STALL;
        self.has_moved |= has_moved;
        self.has_stalled || (self.has_moved && self.believed_after <= self.looked_at.0)
    }

    /// A check-in is leaving. Relays can cause the next no sooner than `pause` from now.
    pub fn checking_in(&mut self, pause: Duration) {
        if !self.has_stalled {
            self.believed_after = Instant::now() + pause;
        }
        (self.has_stalled, self.has_moved) = (false, false);
    }
}
