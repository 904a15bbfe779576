use std::time::Duration;

use crate::Time;

/// Allows 100 failures a second.
const REFILL: Duration = Duration::from_millis(10);
const BURST: u32 = 200;

/// Bounds the false signatures that one link, or one segment, can make a node check.
///
/// What a querier has really signed is checked only once, and is free. Otherwise anyone could use
/// up the limit by replaying all that the node has missed.
#[derive(Clone, Copy, Default)]
pub struct SweepChecks {
    current: RateLimiter,
    /// A sweep under a retired key cannot be marked as seen, so anyone can replay it for ever.
    outdated: RateLimiter,
}

impl SweepChecks {
    pub fn allows(&self, now: Time, is_current: bool) -> bool {
        if is_current { self.current.allows(now) } else { self.outdated.allows(now) }
    }

    pub fn note_failure(&mut self, now: Time, is_current: bool) {
        if is_current { self.current.charge(now) } else { self.outdated.charge(now) }
    }
}

/// A token bucket.
#[derive(Clone, Copy, Default)]
struct RateLimiter {
    /// When the bucket will be full again.
    repaid_at: Time,
}

impl RateLimiter {
    fn allows(self, now: Time) -> bool {
        self.repaid_at - now < REFILL * BURST
    }

    fn charge(&mut self, now: Time) {
        self.repaid_at = self.repaid_at.max(now) + REFILL;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_gets_the_burst_and_then_only_the_refill() {
        let mut limiter = RateLimiter::default();
        let mut granted = |now| {
            std::iter::from_fn(|| limiter.allows(now).then(|| limiter.charge(now)))
                .take(9999)
                .count()
        };
        assert_eq!(granted(Time::default()), 200);
        assert_eq!(granted(Duration::from_secs(1).into()), 100);
    }
}
