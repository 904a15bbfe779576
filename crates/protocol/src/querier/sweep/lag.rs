//! How far a sweep is behind. Only replies that do come can show that, since silence may be dead hosts
//! or relays that hide them.

use std::time::Duration;

use crate::{Time, tuning::TUNING};

const STEP: Duration = Duration::from_millis(100);

/// How many replies were late by each number of steps. The last count has all that were later still.
#[derive(Default)]
struct Lateness([usize; 32]);

impl Lateness {
    fn add(&mut self, lateness: Duration, replies: usize) {
        self.0[(lateness.div_duration_f64(STEP) as usize).min(self.0.len() - 1)] += replies;
    }

    /// How late more than this many replies were.
    fn beyond(&self, replies: usize) -> Duration {
        let mut later = 0;
        let steps = self.0.iter().rposition(|count| {
            later += count;
            later > replies
        });
        STEP * steps.unwrap_or(0) as u32
    }
}

#[derive(Default)]
pub struct Lag {
    receipts: Lateness,
    witnesses: Lateness,
    /// When the latest reply came that was later than losses usually explain.
    late_at: Option<Time>,
    /// When the latest twentieth of the fleet had been heard, and how many hosts have been since.
    stride: (Time, usize),
    /// Whether relays are known to be hiding hosts. Lateness then says nothing of the load.
    pub is_hiding: bool,
}

impl Lag {
    pub fn take_receipts(&mut self, now: Time, lateness: Duration, hosts: usize, fleet: usize) {
        self.stride.1 += hosts;
        if self.stride.1 * 20 >= fleet {
            self.stride = (now, 0);
        }
        self.receipts.add(lateness, hosts);
        self.note(now, lateness);
    }

    pub fn take_witness(&mut self, now: Time, lateness: Duration) {
        self.witnesses.add(lateness, 1);
        self.note(now, lateness);
    }

    fn note(&mut self, now: Time, lateness: Duration) {
        self.late_at = self.late_at.max((lateness > TUNING.wary_patience).then_some(now));
    }

    /// Whether receipts come so fast that the fleet is plainly at work. No relay can keep that up for long.
    pub fn is_streaming(&self, now: Time) -> bool {
        now - self.stride.0 < TUNING.short_patience
    }

    pub fn has_late_news(&self, now: Time) -> bool {
        self.late_at.is_some_and(|at| now - at < TUNING.long_patience)
    }

    /// How late its typical receipt was.
    pub fn of_most(&self) -> Duration {
        self.receipts.beyond(self.receipts.0.iter().sum::<usize>() / 2)
    }

    /// How late its typical receipt or its typical witness was, whichever is more.
    pub fn of_fleet(&self) -> Duration {
        self.of_most().max(self.witnesses.beyond(self.witnesses.0.iter().sum::<usize>() / 2))
    }

    /// How late the witnesses were without which answers would not be verified.
    pub fn of_witnesses(&self) -> Duration {
        self.witnesses.beyond((self.witnesses.0.iter().sum::<usize>() / 10).max(TUNING.few_hosts))
    }

    /// The same for witnesses and receipts together, if this many hosts may be unheard.
    pub fn of_replies(&self, tolerated: usize) -> Duration {
        self.receipts.beyond(tolerated).max(self.of_witnesses())
    }
}
