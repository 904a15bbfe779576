//! The sweeps that an agent has evaluated, and may still be asked about.

use std::{
    collections::VecDeque,
    ops::{Index, IndexMut},
    rc::Rc,
};

use smallvec::SmallVec;
use tallyproof_sketch::{Verdicts, Witness, Wording};

use super::{
    MAX_OPEN_SWEEPS, SLOTS, allowance::Allowance, cache::OpenedSweep, unabridged::Unabridged,
    values::OwnValue,
};
use crate::{
    Time,
    replay_window::least_needed,
    tuning::TUNING,
    wire::{SweepId, Text},
};

/// As many as a busy fleet has open.
const USUAL_OPEN_SWEEPS: usize = 14;

/// A sweep that this agent has evaluated. The verdicts stay fixed even if the facts change.
pub struct OpenSweep {
    pub id: SweepId,
    pub opened: Rc<OpenedSweep>,
    pub opened_at: Time,
    pub verdicts: Verdicts,
    pub values: Box<[OwnValue]>,
    /// By slot, a bit for each poll that it has answered, chosen by the collector and the attempt.
    /// If two collectors share their bits, the relay asks the hosts itself.
    pub polls: [u64; SLOTS],
    /// What it has signed, by query. Each of its relays asks for the same witness.
    pub signed: Vec<(u8, Witness)>,
    pub unabridged: Unabridged,
    /// By slot.
    pub receipts: [Allowance; SLOTS],
    pub witnesses: [Allowance; SLOTS],
    pub texts: [Allowance; SLOTS],
}

impl OpenSweep {
    /// Whether its queries have all been answered, since it began before it came here.
    pub fn has_ended(&self, now: Time) -> bool {
        now - self.opened_at > TUNING.sweep_lifetime
    }

    /// What a witness signs. `None` while it has only the question's brief.
    pub fn wording(&self, query: u8) -> Option<Wording<'_>> {
        let text = self.opened.texts.get(usize::from(query))?;
        let whole = if text.is_abridged {
            self.unabridged.expression(query)?
        } else {
            &text.prompt.expression
        };
        Some(text.prompt.options.wording(whole))
    }
}

/// Oldest first.
#[derive(Default)]
pub struct OpenSweeps {
    /// Each one's ID and `opened_at`. They are stored inline, so that a search misses no CPU cache.
    heads: SmallVec<[(SweepId, Time); USUAL_OPEN_SWEEPS]>,
    sweeps: VecDeque<OpenSweep>,
}

impl OpenSweeps {
    pub fn position(&self, id: SweepId) -> Option<usize> {
        self.heads.iter().rposition(|it| it.0 == id)
    }

    /// Whether pages with this label are of a sweep that has been read.
    pub fn has_read(&self, label: SweepId) -> bool {
        self.heads.iter().rev().any(|it| Text::is_of(label, it.0))
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &OpenSweep> {
        self.sweeps.iter()
    }

    pub fn last(&self) -> Option<&OpenSweep> {
        self.sweeps.back()
    }

    pub fn last_opened_at(&self) -> Option<Time> {
        self.heads.last().map(|it| it.1)
    }

    /// Returns its position.
    pub fn push(&mut self, sweep: OpenSweep) -> usize {
        self.heads.push((sweep.id, sweep.opened_at));
        self.sweeps.reserve_exact(1);
        self.sweeps.push_back(sweep);
        self.heads.len() - 1
    }

    /// Drops one that is too old, or that leaves no room for another.
    pub fn expire(&mut self, now: Time) -> Option<SweepId> {
        let at = if now - self.heads.first()?.1 > TUNING.sweep_lifetime {
            0
        } else {
            // Only queriers can start runs, so few stay open even if all are needed.
            (self.heads.len() >= MAX_OPEN_SWEEPS).then_some(())?;
            least_needed(self.sweeps.iter().map(|it| it.opened.signed.sweep.serial))?
        };
        self.sweeps.remove(at);
        Some(self.heads.remove(at).0)
    }
}

impl Index<usize> for OpenSweeps {
    type Output = OpenSweep;

    fn index(&self, at: usize) -> &OpenSweep {
        &self.sweeps[at]
    }
}

impl IndexMut<usize> for OpenSweeps {
    fn index_mut(&mut self, at: usize) -> &mut OpenSweep {
        &mut self.sweeps[at]
    }
}
