//! Estimates how often a whole trip fails to hear a host that is up.
//!
//! The copies of a datagram leave together, so one burst of loss can take them all, and a host with
//! few routes can miss many trips by chance. The querier therefore keeps asking until chance no
//! longer explains the silence. On links with independent losses, this takes no extra time.

use std::time::Duration;

use crate::tuning::TUNING;

/// A host is given up once the probability that its silence is random falls below this.
const FALSE_SILENCES: f64 = 1e-8;

/// The tries that a host gets on any link.
const USUAL_TRIES: f64 = 3.0;

/// The moving average covers about this many observations.
const MEMORY: f64 = 24.0;

#[derive(Clone, Copy)]
pub struct TripLoss(pub f64);

/// The initial estimate is about that of a single route whose links are each down 20% of the time.
impl Default for TripLoss {
    fn default() -> Self {
        Self(0.7)
    }
}

impl TripLoss {
    /// `share` is the share of a batch's witnesses that arrived only after a repeated request. One
    /// relay's witnesses are lost together, so each of the `relays` counts as one observation.
    pub fn update(&mut self, share: f64, relays: usize) {
        self.0 = (self.0 * MEMORY + share * relays as f64) / (MEMORY + relays as f64);
    }

    /// For how much longer than usual a batch should keep asking.
    pub fn extra_time(self) -> Duration {
        let tries = FALSE_SILENCES.ln() / self.0.min(0.9).ln();
        TUNING.longest_burst.mul_f64((tries - USUAL_TRIES).floor().max(0.0))
    }
}
