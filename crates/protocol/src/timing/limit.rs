//! How much to send. Links lose so much by chance that only delay shows congestion.

use std::{ops::RangeInclusive, time::Duration};

use crate::Time;

/// It falls while the queue behind it is longer than its target, and rises while that is shorter.
#[derive(Clone, Debug)]
pub struct Limit {
    value: f64,
    range: RangeInclusive<f64>,
    /// Work that was sent before this says nothing of the present value.
    changed_at: Time,
    /// And work that was sent before this has already caused a cut.
    cut_at: Time,
}

impl Limit {
    pub fn new(value: f64, range: RangeInclusive<f64>) -> Self {
        debug_assert!(range.contains(&value));
        Self { value, range, changed_at: Time::default(), cut_at: Time::default() }
    }

    pub fn get(&self) -> f64 {
        self.value
    }

    pub fn set(&mut self, value: f64) {
        self.value = value.min(*self.range.end()).max(*self.range.start());
    }

    /// Learns from work that `used` this much of the limit, and met this `queue`. Only a limit that was used
    /// up rises, and a cut starts from what was used.
    pub fn follow(
        &mut self,
        now: Time,
        sent_at: Time,
        used: f64,
        queue: Duration,
        target: Duration,
    ) {
        let factor = (2.0 / (1.0 + queue.div_duration_f64(target))).clamp(0.5, 1.33);
        if factor < 1.0 && self.cut_at <= sent_at {
            self.set(self.value.min(used) * factor);
            (self.cut_at, self.changed_at) = (now, now);
        } else if factor > 1.0 && self.changed_at <= sent_at && used >= self.value.floor() {
            self.set(self.value * factor);
            self.changed_at = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each report is of when the work was sent, how much it used, and its queue. They come at 10 s.
    fn after(reports: &[(u64, f64, u64)]) -> f64 {
        let (mut limit, s) = (Limit::new(100.0, 10.0..=150.0), Duration::from_secs);
        for &(sent_at, used, queue) in reports {
            limit.follow(s(10).into(), s(sent_at).into(), used, s(queue), s(1));
        }
        limit.get()
    }

    #[test]
    fn it_rises_only_when_it_is_used_up_and_falls_from_what_was_used() {
        assert_eq!([after(&[(0, 40.0, 0)]), after(&[(0, 100.0, 1)])], [100.0; 2]);
        assert!(after(&[(0, 100.0, 0)]) > 100.0 && after(&[(0, 40.0, 2)]) < 40.0);
    }

    #[test]
    fn one_queue_cuts_it_once_and_nothing_takes_it_out_of_its_range() {
        assert_eq!(after(&[(0, 100.0, 3); 9]), after(&[(0, 100.0, 3)]));
        assert_eq!([after(&[(10, 999.0, 9); 9]), after(&[(10, 999.0, 0); 9])], [10.0, 150.0]);
    }
}
