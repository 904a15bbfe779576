//! Gives each store its moment in a sweep of the fleet.
//!
//! Every part of a store has a fixed place on a wheel, the same at all its relays. A wide wave
//! starts the wheel, and waits for each part to come round. One that arrives while the wheel is
//! turning joins it where it is. So each is done in one turn, however many there are, and those
//! that overlap share their datagrams.

use std::{f64::consts::SQRT_2, time::Duration};

use super::stores::PartId;
use crate::Time;

/// Its multiples fall evenly around a circle, however many are taken.
const GOLDEN_RATIO: f64 = 1.618_033_988_749_895;

/// A wave is about as slow as another if it has this much of its period.
const ABOUT_AS_SLOW: f64 = 0.7;

#[derive(Clone, Copy, Default)]
pub struct Carousel {
    joined_at: Time,
    /// Where the wheel stood then, from 0 to 1.
    angle: f64,
    pub period: Duration,
}

impl Carousel {
    /// The wheel as a wave with this `period` finds it. With none, every store is due at once.
    pub fn join(&mut self, now: Time, period: Duration) -> Self {
        let turning_for = now - self.joined_at;
        let is_turning = turning_for < self.period;
        let angle =
            if is_turning { self.angle + turning_for.div_duration_f64(self.period) } else { 0.0 };
        let joined = Self { joined_at: now, angle: angle.fract(), period };
        if !is_turning || joined.can_carry(self) {
            *self = joined;
        }
        joined
    }

    /// Whether a wave of `other` may go early to share this one's datagrams. With a much quicker
    /// wave it would no longer be spread out.
    pub fn can_carry(&self, other: &Self) -> bool {
        self.period >= other.period.mul_f64(ABOUT_AS_SLOW)
    }

    pub fn turn_of(&self, (store, part): PartId) -> Time {
        let place = (f64::from(store.0) * GOLDEN_RATIO + f64::from(part) * SQRT_2).fract();
        self.joined_at + self.period.mul_f64((place - self.angle).rem_euclid(1.0))
    }
}

#[cfg(test)]
mod tests {
    use tallyproof_registry::StoreId;

    use super::*;

    #[test]
    fn a_wave_that_joins_late_shares_the_stores_still_to_come_and_takes_one_turn() {
        let at = |ms| Time::from(Duration::from_millis(ms));
        let (mut carousel, period) = (Carousel::default(), Duration::from_millis(300));
        let (first, second) = (carousel.join(at(1000), period), carousel.join(at(1100), period));
        let mut shared = 0;
        for store in (0..300).map(|store| (StoreId(store), 0)) {
            assert!((at(1100)..=at(1400)).contains(&second.turn_of(store)));
            shared +=
                u32::from(second.turn_of(store).micros.abs_diff(first.turn_of(store).micros) < 10);
        }
        assert!((198..=202).contains(&shared), "{shared}");
    }
}
