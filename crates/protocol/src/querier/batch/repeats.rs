//! Repeats: quick extra trips, for links that lose in bursts.
//!
//! Copies leave together, so a burst takes them all, and a host with few routes can miss several
//! trips by chance. The querier measures how often that happens. Before it settles for a suspect
//! answer, it asks again for as long as chance could explain the silence. On links that lose
//! datagrams one by one, that is hardly any time.

use std::time::Duration;

use super::{Batch, Presence};
use crate::{Time, tuning::TUNING};

/// Silence is believed once chance would explain it less often than this.
const FALSE_SILENCES: f64 = 1e-8;

/// The tries that a host gets without any repeat.
const USUAL_TRIES: f64 = 3.0;

/// Tries that are this far apart are taken to be lost independently.
const LONGEST_BURST: Duration = Duration::from_millis(100);

/// The estimate follows about this many observations.
const MEMORY: f64 = 16.0;

/// The share of witnesses that miss the trip in which they are first requested, and come later.
#[derive(Clone, Copy)]
pub struct TripLoss(pub f64);

/// Until it has been measured, it is that of one route whose every link is out a fifth of the time.
impl Default for TripLoss {
    fn default() -> Self {
        Self(0.7)
    }
}

impl TripLoss {
    /// Witnesses that share a link are lost together, so a sweep counts as one observation for each
    /// top relay.
    pub fn update(&mut self, share: f64, top_relays: usize) {
        self.0 = (self.0 * MEMORY + share * top_relays as f64) / (MEMORY + top_relays as f64);
    }

    /// For how long a sweep may repeat its requests.
    pub fn patience(self) -> Duration {
        let tries = FALSE_SILENCES.ln() / self.0.min(0.9).ln();
        LONGEST_BURST.mul_f64((tries - USUAL_TRIES).max(0.0))
    }
}

impl Batch {
    /// Whether the answers are at stake, and little enough is missing to ask for it again and again.
    pub(super) fn wants_repeat(&self, now: Time) -> bool {
        let queries = || self.queries.iter().filter(|query| !query.is_answered);
        let lacking =
            || queries().flat_map(|it| it.lacking().filter(|host| !it.decoys.contains(host)));
        let tolerance = self.receipts.topology.registry.settings.into();
        let is_too_silent = |part| self.receipts.counts_in(part..part + 1).exceeds(tolerance);
        now < self.repeat_until
            && self.receipts.counts().unheard as usize + lacking().count() <= TUNING.max_repeated
            && (lacking().next().is_some()
                || self.is_too_silent()
                || (0..self.parts.len()).any(is_too_silent))
    }

    /// Whether repeats would go on for longer than the first trip could wait.
    pub(super) fn can_leave_to_repeats(&self) -> bool {
        self.patience > TUNING.max_trip_wait && self.missing <= TUNING.max_repeated
    }

    /// Hosts that were silent in the last sweep too are from now on asked like any others.
    pub(super) fn expect_everyone(&mut self) {
        for (at, part) in self.parts.iter_mut().enumerate() {
            let more = self.receipts.seats(at, Presence::Unheard) - part.expected;
            part.expected |= more;
            (self.expected, self.missing) = (self.expected + more.len(), self.missing + more.len());
        }
    }

    /// This sweep's sample for [`TripLoss`], once it has finished. A witness that never came says
    /// nothing about the links.
    pub(super) fn trip_loss(&self) -> Option<f64> {
        let (requested, late) = self.first_requests?;
        let never = self.queries.iter().flat_map(|query| query.lacking()).count();
        (requested > never).then(|| late.saturating_sub(never) as f64 / (requested - never) as f64)
    }
}
