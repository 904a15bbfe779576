//! The links between queriers, and the data centres that they join.
//!
//! Queriers talk over TCP, so a loss shows as the delay of a retransmission. That is all that is
//! imitated: a long message is lost no more often than a short one, and no window shrinks.

use std::time::Duration;

use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

/// Linux waits this much longer than a round trip before it sends again, and doubles that each time.
const LEAST_TIMEOUT: Duration = Duration::from_millis(200);

/// Linux gives a connection up after this many retransmissions.
const MOST_RETRANSMISSIONS: u32 = 15;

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

impl QuerierLinks {
    /// Queriers and sites count from 0. Five queriers in three sites are 2, 2 and 1.
    pub(crate) fn site_of(self, querier: usize, queriers: usize) -> Option<usize> {
        self.sites.map(|sites| querier * sites / queriers)
    }

    /// Draws how long one message takes between two of so many queriers.
    pub(crate) fn trip(self, ends: [usize; 2], queriers: usize, rng: &mut impl Rng) -> Duration {
        let [here, there] = ends.map(|querier| self.site_of(querier, queriers));
        if here.is_some() && here == there {
            return Duration::ZERO;
        }
        let delay = Duration::from_millis(self.delay_ms.into());
        let losses = (0..MOST_RETRANSMISSIONS).take_while(|_| rng.random_bool(self.loss)).count();
        delay + (2 * delay + LEAST_TIMEOUT) * ((1 << losses) - 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Seed;

    #[test]
    fn only_messages_between_sites_are_delayed_and_each_loss_doubles_the_timeout() {
        let links = QuerierLinks { delay_ms: 30, loss: 0.2, sites: Some(3) };
        assert_eq!([0, 1, 2, 3, 4].map(|it| links.site_of(it, 5).unwrap()), [0, 0, 1, 1, 2]);
        let mut rng = Seed(1).rng("test", 0);
        let mut share = |links: QuerierLinks, ends, ms: u128| {
            (0..10_000).filter(|_| links.trip(ends, 5, &mut rng).as_millis() == ms).count()
        };
        assert_eq!(share(links, [2, 3], 0), 10_000);
        for (links, ends) in [(links, [1, 2]), (QuerierLinks { sites: None, ..links }, [2, 3])] {
            for (ms, expected) in [(30, 8000), (290, 1600), (810, 320)] {
                assert!(share(links, ends, ms).abs_diff(expected) < 150, "{ms} ms");
            }
        }
    }
}
