//! The links between queriers, and the data centres that they join.
//!
//! Queriers talk over TCP, so a loss shows as delay. Each segment and each acknowledgement is lost
//! by itself, a loss shrinks the window, and what follows a gap waits for it. A connection that has
//! lost nothing has no limit to its window.

use std::time::{Duration, Instant};

use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

const SEGMENT_BYTES: usize = 1448;
/// Linux waits this much longer than a round trip before it sends again, and doubles that each time.
const LEAST_TIMEOUT: Duration = Duration::from_millis(200);
/// Linux gives a connection up after this many timeouts in a row.
const MOST_TIMEOUTS: u32 = 15;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct QuerierLinks {
    /// One way.
    #[serde(rename = "querier_delay_ms")]
    pub delay_ms: u32,
    #[serde(rename = "querier_loss")]
    pub loss: f64,
    /// With any, the delay and the loss are only between sites.
    pub sites: Option<usize>,
}

/// What the packets between two queriers meet, each way.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Path {
    delay: Duration,
    loss: f64,
}

/// One direction of a TCP connection.
pub(crate) struct Stream {
    /// In segments.
    window: usize,
    /// When the window has room again.
    free_at: Instant,
}

impl QuerierLinks {
    /// Queriers and sites count from 0. Five queriers in three sites are 2, 2 and 1.
    pub(crate) fn site_of(self, querier: usize, queriers: usize) -> Option<usize> {
        self.sites.map(|sites| querier * sites / queriers)
    }

    /// The path between two of so many queriers.
    pub(crate) fn path(self, ends: [usize; 2], queriers: usize) -> Path {
        let [here, there] = ends.map(|querier| self.site_of(querier, queriers));
        match here.is_some() && here == there {
            true => Path::default(),
            false => Path { delay: Duration::from_millis(self.delay_ms.into()), loss: self.loss },
        }
    }
}

impl Path {
    pub(crate) fn losing_another(self, share: f64) -> Self {
        Self { loss: 1.0 - (1.0 - self.loss) * (1.0 - share), ..self }
    }
}

impl Stream {
    pub(crate) fn new(now: Instant) -> Self {
        Self { window: usize::MAX, free_at: now }
    }

    /// Draws when the last of these bytes arrives.
    pub(crate) fn send(
        &mut self,
        bytes: usize,
        Path { delay, loss }: Path,
        now: Instant,
        rng: &mut impl Rng,
    ) -> Instant {
        let mut survivors = |packets| (0..packets).filter(|_| !rng.random_bool(loss)).count();
        let (mut left, mut timeouts) = (bytes.div_ceil(SEGMENT_BYTES), 0);
        self.free_at = self.free_at.max(now);
        while timeouts < MOST_TIMEOUTS {
            let flight = left.min(self.window);
            let arrived = survivors(flight);
            left -= arrived;
            self.window = match arrived == flight {
                true => self.window.saturating_add(if loss == 0.0 { flight } else { 1 }),
                // CUBIC's factor.
                false => (flight * 7 / 10).max(2),
            };
            if left == 0 {
                break;
            } else if survivors(arrived) > 0 {
                (self.free_at, timeouts) = (self.free_at + 2 * delay, 0);
            } else {
                self.free_at += (2 * delay + LEAST_TIMEOUT) * (1 << timeouts);
                (self.window, timeouts) = (1, timeouts + 1);
            }
        }
        self.free_at + delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Seed;

    const LINKS: QuerierLinks = QuerierLinks { delay_ms: 30, loss: 0.2, sites: Some(3) };

    /// The sorted times of 10,000 messages, each on a new connection.
    fn trips_ms(path: Path, bytes: usize) -> Vec<u128> {
        let (now, mut rng) = (Instant::now(), Seed(1).rng("test", 0));
        let trip = |_| (Stream::new(now).send(bytes, path, now, &mut rng) - now).as_millis();
        let mut trips = Vec::from_iter((0..10_000).map(trip));
        trips.sort_unstable();
        trips
    }

    #[test]
    fn only_messages_between_sites_are_delayed_and_each_loss_doubles_the_timeout() {
        assert_eq!([0, 1, 2, 3, 4].map(|it| LINKS.site_of(it, 5).unwrap()), [0, 0, 1, 1, 2]);
        let share = |links: QuerierLinks, ends, ms: u128| {
            trips_ms(links.path(ends, 5), 100).into_iter().filter(|&it| it == ms).count()
        };
        assert_eq!(share(LINKS, [2, 3], 0), 10_000);
        for (links, ends) in [(LINKS, [1, 2]), (QuerierLinks { sites: None, ..LINKS }, [2, 3])] {
            for (ms, expected) in [(30, 8000), (290, 1600), (810, 320)] {
                assert!(share(links, ends, ms).abs_diff(expected) < 150, "{ms} ms");
            }
        }
    }

    #[test]
    fn a_long_message_crawls_over_a_lossy_path_and_holds_up_the_next() {
        let (lossy, bytes) = (LINKS.path([0, 4], 5), 100_000);
        assert_eq!(trips_ms(Path { loss: 0.0, ..lossy }, bytes)[9999], 30);

        // The first losses shrink the window. After that, Mathis's formula allows about 65 kB/s.
        let (now, mut rng) = (Instant::now(), Seed(2).rng("test", 0));
        let mut stream = Stream::new(now);
        let arrivals = Vec::from_iter((0..100).map(|_| stream.send(bytes, lossy, now, &mut rng)));
        assert!(arrivals.is_sorted());
        let kb_per_s = 10_000 / (arrivals[99] - now).as_secs();
        assert!((15..65).contains(&kb_per_s), "{kb_per_s}");
    }
}
