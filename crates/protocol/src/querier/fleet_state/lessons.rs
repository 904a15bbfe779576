//! What a sweeper teaches its successor, whose first sweeps are then as quick as its own.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyproof_registry::RelayId;

use super::{FleetState, Lately, Learned};
use crate::{
    Time,
    timing::Estimate,
    wire::{Form, PartId, Seats},
};

/// Each span is how much longer something counts.
#[derive(Clone, Serialize, Deserialize)]
pub struct Lessons {
    sweeps: u8,
    form: Form,
    wary_for: Duration,
    parts: Vec<(PartId, Lesson)>,
}

/// See [`Learned`].
#[derive(Clone, Serialize, Deserialize)]
struct Lesson {
    trips_ms: Vec<u16>,
    missed: Seats,
    resting: Seats,
    slow: [(Seats, Duration); 2],
    primary: Option<RelayId>,
}

impl FleetState {
    /// When it last learned from a sweep, or was taught.
    pub fn learned_at(&self) -> Option<Time> {
        self.swept_at
    }

    pub fn lessons(&self, now: Time) -> Lessons {
        let lesson = |it: &Learned| Lesson {
            trips_ms: it.trips.samples().map(|it| it.as_millis() as u16).collect(),
            missed: it.missed,
            resting: it.resting,
            slow: [&it.slow, &it.very_slow].map(|it| (it.at(now), it.until() - now)),
            primary: it.primary,
        };
        let parts = self.parts.iter().map(|(&id, it)| (id, lesson(it))).collect();
        Lessons { sweeps: self.sweeps, form: self.form, wary_for: self.wary_until - now, parts }
    }

    pub fn take_lessons(&mut self, now: Time, Lessons { sweeps, form, wary_for, parts }: Lessons) {
        self.form = form;
        (self.swept_at, self.sweeps, self.wary_until) = (Some(now), sweeps, now + wary_for);
        for (id, Lesson { trips_ms, missed, resting, slow, primary }) in parts {
            let mut trips = Estimate::default();
            // No sweep of this querier's has such a number.
            for (source, ms) in (0..=u32::MAX).rev().zip(trips_ms) {
                trips.add(now, source, Duration::from_millis(ms.into()));
            }
            let [slow, very_slow] = slow.map(|(seats, left)| Lately::new(seats, now + left));
            let learned =
                Learned { trips, missed, resting, slow, very_slow, primary, ..Learned::default() };
            self.parts.insert(id, learned);
        }
    }
}
