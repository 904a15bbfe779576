use std::time::Duration;

use crate::Time;

/// Allows 100 operations a second, which is several times what the busiest honest fleet needs.
const REFILL: Duration = Duration::from_millis(10);
const BURST: u32 = 200;

/// Bounds the signatures that one link, or one segment, can make a node check.
#[derive(Clone, Copy, Default)]
pub struct SweepChecks {
    current: RateLimiter,
    /// A sweep under a retired key cannot be marked as seen, so anyone can replay it for ever.
    outdated: RateLimiter,
}

impl SweepChecks {
    pub fn allows(&mut self, now: Time, is_current: bool) -> bool {
        if is_current { self.current.allows(now) } else { self.outdated.allows(now) }
    }
}

/// A token bucket that bounds the signature checks and replies that one neighbour can cause.
#[derive(Clone, Copy, Default)]
struct RateLimiter {
    /// When the bucket will be full again.
    repaid_at: Time,
}

impl RateLimiter {
    fn allows(&mut self, now: Time) -> bool {
        let allowed = self.repaid_at - now < REFILL * BURST;
        if allowed {
            self.repaid_at = self.repaid_at.max(now) + REFILL;
        }
        allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_gets_the_burst_and_then_only_the_refill() {
        let mut limiter = RateLimiter::default();
        let mut granted = |now| (0..10_000).filter(|_| limiter.allows(now)).count();
        assert_eq!(granted(Time::default()), 200);
        assert_eq!(granted(Duration::from_secs(1).into()), 100);
    }
}
