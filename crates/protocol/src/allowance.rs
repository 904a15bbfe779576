use std::time::Duration;

use crate::Time;

/// One signature check every 10 ms, which is twice what the busiest honest fleet asks for.
const REFILL: Duration = Duration::from_millis(10);
const BURST: u32 = 200;

/// Bounds the signature checks that one neighbour can cause by sending queries.
#[derive(Clone, Copy, Default)]
pub struct Allowance {
    /// When everything spent so far will have been earned back.
    repaid_at: Time,
}

impl Allowance {
    pub fn spend(&mut self, now: Time) -> bool {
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
        let mut allowance = Allowance::default();
        let mut granted = |now| (0..10_000).filter(|_| allowance.spend(now)).count();
        assert_eq!(granted(Time::default()), 200);
        assert_eq!(granted(Duration::from_secs(1).into()), 100);
    }
}
