//! The budget of one evaluation. It counts work instead of reading a clock, so that a busy host
//! gives the same verdict as an idle one.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use bumpalo::Bump;

use crate::Host;
use crate::error::{Failure, Outcome};
use crate::stand_ins::Restored;

/// A step is meant to take 10 ns or so. The `worst_questions` example checks the total.
pub const MAX_STEPS: usize = 200_000;
/// A search of a list costs as much as several comparisons, and a host must be able to look up all
/// of its connections.
const LIST_STEPS_PER_STEP: usize = 3;
/// The arena doubles as it grows, so it may reserve up to four times this.
const MAX_SCRATCH_BYTES: usize = 2 << 20;
/// For copying and comparing, which the processor does many bytes at a time.
const BULK_BYTES_PER_STEP: usize = 32;

/// Hands out steps and scratch space until either runs out, and from then on refuses both.
pub struct Meter {
    steps_left: Cell<usize>,
    bytes_left: Cell<usize>,
    /// Further steps, which only searches of lists can use.
    list_steps_left: Cell<usize>,
    scratch: Bump,
    /// The libraries that were costly to rule out, by their lists' addresses. Every Go program has
    /// `stdlib`, for which a list may have hundreds of entries.
    pub cleared: RefCell<BTreeSet<(usize, Vec<u8>)>>,
    /// Only an abridged question has this.
    pub restored: Option<Restored>,
    /// Whether osquery logs a number as text is up to each host, so a question about it must not care.
    pub is_about_osquery: bool,
}

impl Meter {
    pub fn new() -> Self {
        Self::with_at_most(MAX_STEPS)
    }

    pub fn for_host(host: &Host) -> Self {
        let [steps_left, bytes_left] =
            [MAX_STEPS, MAX_SCRATCH_BYTES].map(|it| Cell::new(it + host.more_steps()));
        let list_steps_left = Cell::new(LIST_STEPS_PER_STEP * steps_left.get());
        Self {
            steps_left,
            bytes_left,
            list_steps_left,
            scratch: Bump::new(),
            cleared: RefCell::default(),
            restored: None,
            is_about_osquery: false,
        }
    }

    pub fn with_at_most(steps: usize) -> Self {
        Self {
            steps_left: Cell::new(steps.min(MAX_STEPS)),
            bytes_left: Cell::new(MAX_SCRATCH_BYTES),
            list_steps_left: Cell::new(0),
            scratch: Bump::new(),
            cleared: RefCell::default(),
            restored: None,
            is_about_osquery: false,
        }
    }

    pub fn steps_left(&self) -> usize {
        self.steps_left.get()
    }

    /// Charges for work. Call it before doing the work.
    pub fn spend(&self, steps: usize) -> Outcome<'static, ()> {
        let left = self.steps_left.get().saturating_sub(steps);
        self.steps_left.set(left);
        if left == 0 { Err(Failure::OverBudget) } else { Ok(()) }
    }

    pub fn spend_on_list(&self, steps: usize) -> Outcome<'static, ()> {
        let covered = steps.min(self.list_steps_left.get());
        self.list_steps_left.update(|left| left - covered);
        self.spend(steps - covered)
    }

    /// Pays for comparing this many bytes.
    pub fn spend_bulk(&self, bytes: usize) -> Outcome<'static, ()> {
        self.spend(bytes / BULK_BYTES_PER_STEP)
    }

    /// A slice of `length` copies of `blank`, which lasts until the evaluation ends.
    pub fn allocate<T: Copy>(&self, length: usize, blank: T) -> Outcome<'static, &mut [T]> {
        let bytes = length.saturating_mul(size_of::<T>());
        match self.bytes_left.get().checked_sub(bytes) {
            Some(left) => self.bytes_left.set(left),
            None => self.steps_left.set(0),
        }
        self.spend(1 + bytes / BULK_BYTES_PER_STEP)?;
        Ok(self.scratch.alloc_slice_fill_copy(length, blank))
    }

    /// The two slices end to end.
    pub fn join(&self, left: &[u8], right: &[u8]) -> Outcome<'static, &mut [u8]> {
        let joined = self.allocate(left.len() + right.len(), 0)?;
        joined[..left.len()].copy_from_slice(left);
        joined[left.len()..].copy_from_slice(right);
        Ok(joined)
    }
}
