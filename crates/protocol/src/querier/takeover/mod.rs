//! A sweep outlives its sweeper.
//!
//! The sweeper copies to its successor how each sweep began, and then the relays' replies. The successor
//! only keeps them. If it takes over, it plays them back and orders what is still lacking, in the same
//! signed sweep and with the same rank keys. A host is asked to testify only once its receipt has been
//! copied, so relays cannot hide from the successor a match that they have seen testify.

mod copies;
mod heir;
mod reach;
mod testator;

use serde::{Deserialize, Serialize};

pub use self::{copies::Copies, reach::Reach};
use self::{
    heir::Heir,
    reach::{Hearing, Pongs, PoorAnswers},
    testator::Testator,
};
use super::{Event, Querier};
use crate::{Time, succession::Roles};

/// Names a question at every querier, so that whoever asked it can claim its answer from a successor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claim(pub [u8; 16]);

#[derive(Default)]
pub struct Takeover {
    /// The epoch in which this querier is the sweeper, and its successor.
    reign: Option<(u32, Option<u64>)>,
    testator: Testator,
    heir: Heir,
    pongs: Pongs,
    hearing: Hearing,
    poor_answers: PoorAnswers,
}

impl Querier {
    /// Takes over or steps down, if the roles have changed so. `own` is this querier among them.
    pub fn follow_roles(&mut self, now: Time, own: u64, roles: Roles<u64>) {
        let Some(reign) = roles.reign else { return };
        self.set_term(reign.epoch.into());
        let new = (reign.sweeper == own).then_some((reign.epoch, roles.successor));
        let old = std::mem::replace(&mut self.takeover.reign, new);
        if reign.retiring.is_some() {
            self.takeover.heir.leave_sweeps_before(reign.epoch);
        }
        match (old, new) {
            (Some(_), None) if reign.retiring != Some(own) => self.step_down(),
            (None, Some(_)) => self.resume_open_sweeps(now),
            _ => {}
        }
        if old != new {
            self.copy_afresh();
        }
    }

    /// Refuses every open question, since the next sweeper has it. Late records stay open.
    fn step_down(&mut self) {
        self.events
            .extend(self.queue.take_all().chain(self.lookups.take_all()).map(Event::Refused));
        for mut sweep in std::mem::take(&mut self.sweeps) {
            // Relays will send its late receipts to the successor.
            sweep.is_cut_short |= !sweep.is_answered();
            for query in sweep.queries.iter_mut().filter(|it| !it.is_answered) {
                self.earlier.remember_open(
                    query.show(),
                    Vec::new(),
                    (&sweep.receipts, sweep.unix_ms),
                    &self.fleet.runs.doubted,
                );
                self.events.extend(query.request.callers.iter().map(|it| Event::Refused(it.0)));
            }
            sweep.note_strays(&mut self.fleet.runs);
            self.closed.extend(sweep.close());
        }
    }

    /// Answers the open questions with what has arrived so far, as a freeze until their deadlines would.
    pub fn cut_short(&mut self, now: Time) {
        self.sweeps.iter_mut().for_each(|sweep| sweep.is_cut_short = true);
        for query in self.sweeps.iter_mut().flat_map(|sweep| &mut sweep.queries) {
            query.request.deadline = query.request.deadline.min(now);
        }
    }

    /// The next event, but for those of resumed questions that nobody has claimed yet.
    pub fn poll(&mut self) -> Option<Event> {
        loop {
            let event = self.events.pop_front()?;
            if let Event::Collected(ticket, _) | Event::Refused(ticket) = &event {
                self.takeover.testator.claims.remove(ticket);
                if !self.lookups.settle(*ticket) {
                    continue;
                }
            }
            if let Some(event) = self.takeover.heir.unless_unclaimed(event) {
                return Some(event);
            }
        }
    }
}
