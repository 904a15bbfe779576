//! Which process has a querier's number, when two claim it in one generation.
//!
//! That happens if a name passes to a new machine while the old one is only cut off, or if a
//! replaced machine is emptied and started again. The one that answers our calls has the number. A
//! querier starts only once most of the others have taken it, so its twin then has no majority.

use std::collections::VecDeque;

/// How many ousted processes are remembered. Every restart adds one.
const KEPT: usize = 64;

/// Each process is known by its *run*, a random number in its hellos.
#[derive(Default)]
pub struct Runs {
    current: Option<u128>,
    ousted: VecDeque<u128>,
    /// How often a process has been ousted.
    pub changes: u64,
}

impl Runs {
    pub fn is_current(&self, run: u128) -> bool {
        self.current == Some(run)
    }

    pub fn is_ousted(&self, run: u128) -> bool {
        self.ousted.contains(&run)
    }

    /// This process answered at the querier's address.
    pub fn answered(&mut self, run: u128) {
        self.ousted.retain(|it| *it != run);
        if let Some(earlier) = self.current.replace(run).filter(|it| *it != run) {
            self.oust(earlier);
        }
    }

    /// This process called, and we then called the address. Silence lets a new process pass, since
    /// a firewall may work one way.
    pub fn called(&mut self, run: u128, was_answered: bool) {
        match (self.is_current(run) || self.is_ousted(run), was_answered) {
            (true, _) => {}
            (false, true) => self.oust(run),
            (false, false) => self.answered(run),
        }
    }

    fn oust(&mut self, run: u128) {
        self.changes += 1;
        self.ousted.push_front(run);
        self.ousted.truncate(KEPT);
    }
}
