//! How fast content goes to one store. It takes only what the uplink has to spare, as the delay and
//! the loss of its own pieces show.

use std::time::Duration;

use crate::Time;

/// In bytes a second.
const FIRST: f64 = 150e3;
const LEAST: f64 = 12e3;
const MOST: f64 = 1250e3;
/// The rate falls if even the quickest of some round trips is this much longer than the store's
/// shortest. That is half of what makes a relay ask its questions more slowly, so content gives way
/// first.
const QUEUEING: Duration = Duration::from_millis(50);
const ROUND_TRIPS_PER_STEP: u32 = 3;
const STEP_EVERY: Duration = Duration::from_millis(200);
const FALL: f64 = 0.7;
/// Until the first fall, and after it.
const RISE: [f64; 2] = [1.25, 1.1];
/// A link that drops its excess shows no delay. So the rate also falls if this share is lost, of
/// enough pieces and over long enough that no short outage explains it.
const MOST_LOST: f64 = 0.4;
const LOSS_OVER: (usize, Duration) = (100, Duration::from_secs(2));

pub struct Rate {
    pub bytes_per_s: f64,
    rise: f64,
    shortest: Duration,
    stepped_at: Time,
    /// The quickest of the round trips that began since then, and their number.
    recent: (Duration, u32),
    /// Whether pieces have waited for the rate since then.
    pub is_limiting: bool,
    counted_since: Time,
    sent: usize,
    lost: usize,
    /// Where loss has made the rate fall, it stays below this.
    ceiling: f64,
}

impl Rate {
    pub fn new(now: Time) -> Self {
        Self {
            bytes_per_s: FIRST,
            rise: RISE[0],
            shortest: Duration::MAX,
            stepped_at: now,
            recent: (Duration::MAX, 0),
            is_limiting: false,
            counted_since: now,
            sent: 0,
            lost: 0,
            ceiling: MOST,
        }
    }

    /// Takes the round trip of a datagram that left `age` ago.
    pub fn measure(&mut self, now: Time, age: Duration, round_trip: Duration) {
        self.shortest = self.shortest.min(round_trip);
        if age > now - self.stepped_at {
            return;
        }
        self.recent = (self.recent.0.min(round_trip), self.recent.1 + 1);
        if self.recent.1 < ROUND_TRIPS_PER_STEP || now - self.stepped_at < STEP_EVERY {
            return;
        }
        if self.recent.0 > self.shortest + QUEUEING {
            (self.bytes_per_s, self.rise) = (LEAST.max(self.bytes_per_s * FALL), RISE[1]);
        } else if self.is_limiting {
            self.bytes_per_s = self.ceiling.min(self.bytes_per_s * self.rise);
        }
        (self.stepped_at, self.recent, self.is_limiting) = (now, (Duration::MAX, 0), false);
    }

    /// Takes the fate of some pieces.
    pub fn count(&mut self, now: Time, sent: usize, lost: usize) {
        if self.sent == 0 {
            self.counted_since = now;
        }
        (self.sent, self.lost) = (self.sent + sent, self.lost + lost);
        if self.sent >= LOSS_OVER.0 && now - self.counted_since >= LOSS_OVER.1 {
            let share = self.lost as f64 / self.sent as f64;
            let ceiling = match share > MOST_LOST {
                true => self.bytes_per_s * (1.0 - share),
                false => self.ceiling * RISE[1],
            };
            (self.ceiling, self.sent, self.lost) = (ceiling.clamp(LEAST, MOST), 0, 0);
            self.bytes_per_s = self.bytes_per_s.min(self.ceiling);
        }
    }
}
