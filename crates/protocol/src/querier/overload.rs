//! Whether the fleet has been asked too much. That is the only reason to refuse a question that has run.

use std::time::Duration;

use crate::{Time, tuning::TUNING};

/// Trouble is forgotten this long after its backlog should have gone.
const REMEMBERED_FOR: Duration = Duration::from_secs(5);

/// Each stage includes the ones before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// Replies that answers need come later than losses explain.
    Late,
    /// They lag, with several queries open.
    Crowded,
    /// That has spoiled an answer.
    Overloaded,
}

/// The finding that the relays leave out a fifth of the fleet, and that fewer questions would not bring it.
#[derive(Clone, Copy)]
pub struct Hiding {
    /// How many hosts they did bring.
    pub heard: usize,
}

#[derive(Default)]
pub struct Overload {
    /// By stage, until when the fleet is working off what brought it there.
    until: [Option<Time>; 3],
    /// When the latest sweep began that met no backlog.
    kept_up_at: Time,
    /// When the first sweep since then began that was overloaded.
    began_at: Option<Time>,
    /// Whether answers are known to be spoiled by something other than the load.
    is_ruled_out: bool,
    /// While it stands, no lateness is put down to the load.
    hiding: Option<Hiding>,
}

impl Overload {
    /// What has been sent since a reply that is this late is in the same queue, unless a later sweep has kept up.
    pub fn note(&mut self, now: Time, started_at: Time, stage: Stage, lag: Duration) {
        if self.hiding.is_some() {
            return;
        }
        let stage = if started_at < self.kept_up_at { Stage::Late } else { stage };
        if stage == Stage::Overloaded {
            self.began_at.get_or_insert(started_at);
        }
        for until in &mut self.until[..=stage as usize] {
            *until = Some(now + lag / 2).max(*until);
        }
    }

    pub fn note_kept_up(&mut self, started_at: Time) {
        let until = &mut self.until[Stage::Overloaded as usize];
        self.began_at = None;
        (*until, self.kept_up_at) = (until.map(|it| it.min(started_at)), started_at);
    }

    pub fn hiding(&self) -> Option<Hiding> {
        self.hiding
    }

    pub fn set_hiding(&mut self, hiding: Option<Hiding>) {
        self.hiding = hiding;
        if hiding.is_some() {
            self.until = Default::default();
        }
    }

    /// A lone query was spoiled too. That holds until a sweep is sound.
    pub fn rule_out(&mut self, is_ruled_out: bool) {
        self.is_ruled_out = is_ruled_out;
    }

    /// Hosts that have not even replied late explain the spoiled answers, so sweeps need no spacing.
    pub fn forget(&mut self, now: Time) {
        self.until[Stage::Overloaded as usize].take_if(|it| now - *it > TUNING.sweep_lifetime / 2);
    }

    pub fn until(&self, stage: Stage) -> Time {
        self.until[stage as usize].unwrap_or_default()
    }

    /// Whether it was at this stage so lately that lateness most likely means the same again.
    pub fn was_lately(&self, stage: Stage, now: Time) -> bool {
        self.until[stage as usize].is_some_and(|at| now - at < REMEMBERED_FOR)
    }

    /// Whether the load explains what a sweep lacks that began at this time.
    pub fn explains(&self, started_at: Time) -> bool {
        started_at < self.until(Stage::Crowded) && !self.is_ruled_out
    }

    /// Whether spacing the sweeps has not helped. Relays can fake overload, so a lone query must then show
    /// whether the load is the cause.
    pub fn needs_a_test(&self, now: Time) -> bool {
        !self.is_ruled_out
            && self.was_lately(Stage::Overloaded, now)
            && self.began_at.is_some_and(|at| {
                self.until(Stage::Overloaded) - at > TUNING.sweep_lifetime + TUNING.lag
            })
    }
}
