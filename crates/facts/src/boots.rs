//! Boots in which the agent ran and the recorder did not. The recorder cannot know of one that lies
//! between two clean boots of its own.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tallyproof_history::{Cause, Gap, KEPT_MS, Moment};

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Boots {
    /// The boot in which the agent last started, if the record had nothing of it.
    unrecorded: Option<u128>,
    /// When the last earlier such boot ended, at the latest.
    unrecorded_until: Option<i64>,
    /// The last boot that the system had noted when the agent last started.
    #[serde(default)]
    last_noted: Option<i64>,
}

impl Boots {
    pub fn after_a_start(mut self, now: Moment, is_recorded: bool) -> Self {
        if self.unrecorded.is_some_and(|it| it != now.boot) {
            self.unrecorded_until = Some(now.booted_at);
        }
        Self { unrecorded: (!is_recorded).then_some(now.boot), ..self }
    }

    /// Takes in the boots that the system has `noted` between the agent's last and this one.
    /// `has_sightings` tells whether the recorder saw anything in some time.
    pub fn with_those_missed(
        mut self,
        noted: &[i64],
        now: Moment,
        has_sightings: impl Fn(Range<i64>) -> bool,
    ) -> Self {
        let since = self.last_noted.and_then(|last| noted.rsplit(|it| *it == last).next());
        let mut missed = since.unwrap_or_default().windows(2);
        if missed.any(|it| !has_sightings(it[0]..it[1].min(now.booted_at))) {
            self.unrecorded_until = Some(now.booted_at);
        }
        Self { last_noted: noted.last().copied().or(self.last_noted).or(Some(0)), ..self }
    }

    pub fn gap(self, since_s: Option<u32>, now: Moment) -> Option<Gap> {
        let start = now.time() - since_s.map_or(KEPT_MS, |it| i64::from(it) * 1000);
        let until = self.unrecorded_until.filter(|it| *it >= start)?;
        Some(Gap { cause: Cause::Stopped, until })
    }
}
