//! How often a whole trip fails a host that is up.
//!
//! Copies leave together, so on links that lose in bursts, a host with few routes can miss many
//! trips by chance. Silence is believed only once chance no longer explains it. On links that lose
//! datagrams one by one, that takes no extra time.

use std::time::Duration;

/// Silence is believed once chance would explain it less often than this.
const FALSE_SILENCES: f64 = 1e-8;

/// The tries that a host gets on any link.
const USUAL_TRIES: f64 = 3.0;

/// Tries that are this far apart are taken to be lost independently.
const LONGEST_BURST: Duration = Duration::from_millis(100);

/// The estimate follows about this many observations.
const MEMORY: f64 = 24.0;

#[derive(Clone, Copy)]
pub struct TripLoss(pub f64);

/// Until it has been measured, it is that of one route whose every link is out a fifth of the time.
impl Default for TripLoss {
    fn default() -> Self {
        Self(0.7)
    }
}

impl TripLoss {
    /// Takes the share of a batch's witnesses that came, but not in reply to the first request.
    /// Those of one relay are lost together, so they count as one observation.
    pub fn update(&mut self, share: f64, relays: usize) {
        self.0 = (self.0 * MEMORY + share * relays as f64) / (MEMORY + relays as f64);
    }

    /// For how much longer than usual a batch should keep asking.
    pub fn extra_time(self) -> Duration {
        let tries = FALSE_SILENCES.ln() / self.0.min(0.9).ln();
        LONGEST_BURST.mul_f64((tries - USUAL_TRIES).floor().max(0.0))
    }
}
