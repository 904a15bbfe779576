//! Boots in which the agent ran and the recorder did not. The recorder cannot know of one that lies
//! between two clean boots of its own.

use serde::{Deserialize, Serialize};
use tallyproof_history::{Cause, Gap, KEPT_MS, Moment};

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Boots {
    /// The boot in which the agent last started, if the record had nothing of it.
    unrecorded: Option<u128>,
    /// When the last earlier such boot ended, at the latest.
    unrecorded_until: Option<i64>,
}

impl Boots {
    pub fn after_a_start(mut self, now: Moment, is_recorded: bool) -> Self {
        if self.unrecorded.is_some_and(|it| it != now.boot) {
            self.unrecorded_until = Some(now.booted_at);
        }
        Self { unrecorded: (!is_recorded).then_some(now.boot), ..self }
    }

    pub fn gap(self, since_s: Option<u32>, now: Moment) -> Option<Gap> {
        let start = now.time() - since_s.map_or(KEPT_MS, |it| i64::from(it) * 1000);
        let until = self.unrecorded_until.filter(|it| *it >= start)?;
        Some(Gap { cause: Cause::Stopped, until })
    }
}
