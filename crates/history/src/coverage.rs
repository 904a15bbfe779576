//! The time in which a log has missed nothing.
//!
//! Every period ends now. So a period has a gap just if the latest gap ended within it, and no
//! earlier one need be kept.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Moment;

/// How far a log may lag behind the host, before its recorder counts as stopped.
pub const MAX_AGE_S: u32 = 5;
/// The part of that which is left for evaluating a question.
const MARGIN_MS: i64 = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Coverage {
    /// Nothing is known of the time before this.
    pub from: i64,
    /// All that the kernel reported before this is in the log.
    pub until: Moment,
    pub gap: Option<Gap>,
    /// `None` while the recorder runs, and if it was killed.
    pub stopped: Option<Occasion>,
}

/// When a recorder starts or stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Occasion {
    /// Before the machine's services start, or after they have stopped. A start counts only if the
    /// machine is known to have been off since the last stop.
    WithTheMachine,
    WhileItRuns,
}

/// Time for which a log may lack something.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    pub cause: Cause,
    pub until: i64,
}

/// Files hold a variant's position, so add any at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    BeforeTheRecord,
    Stopped,
    Interrupted,
    Lost,
    Evicted,
    Damaged,
    UnreadableLookup,
    EncryptedLookup,
    OutOfSight,
    /// No file holds this one, since the releases that it speaks of could not open that.
    OldRecorder,
}

impl Coverage {
    pub fn add_gap(&mut self, cause: Cause, until: i64) {
        if self.gap.is_none_or(|it| it.until < until) {
            self.gap = Some(Gap { cause, until });
        }
    }

    /// What time `now` is, by the clock that the log was written by.
    pub fn time_of(&self, now: Moment) -> i64 {
        let is_same_boot = now.boot == self.until.boot;
        if is_same_boot { self.until.booted_at + now.since_boot_ms } else { now.time() }
    }

    /// The latest gap between `start` and `now`.
    pub fn gap_since(&self, start: i64, now: Moment) -> Option<Gap> {
        let lag_ms = now.since_boot_ms - self.until.since_boot_ms;
        if self.stopped.is_some()
            || now.boot != self.until.boot
            || lag_ms.abs() > i64::from(MAX_AGE_S) * 1000 - MARGIN_MS
        {
            return Some(Gap { cause: Cause::Stopped, until: self.time_of(now) });
        }
        let before = Gap { cause: Cause::BeforeTheRecord, until: self.from };
        self.gap.filter(|it| it.until >= start).or((start < self.from).then_some(before))
    }
}

impl fmt::Display for Cause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::BeforeTheRecord => "the record does not go back that far",
            Self::Stopped => "the recorder was not running, or could not write",
            Self::Interrupted => "the recorder was killed, or the machine lost power",
            Self::Lost => "events came faster than the recorder took them",
            Self::Evicted => "the record was full, and entries were dropped",
            Self::Damaged => "the record's file was damaged",
            Self::UnreadableLookup => "something was sent to port 53 that is no readable lookup",
            Self::EncryptedLookup => "names were looked up in secret, on port 853",
            Self::OutOfSight => "some programs or sockets were out of the recorder's sight",
            Self::OldRecorder => "the recorder is older than the agent; restart it",
        })
    }
}
