//! The entries that make a condition true: `hits(CONDITION)`.
//!
//! Each entry that is found is noted, and forgotten again if the part that found it turns out not to
//! matter. So `c.remote_address in lists.a && c.remote_port == 443` names no address on another port.

use std::cell::RefCell;
use std::collections::BTreeSet;

use crate::error::{Failure, Outcome};
use crate::value::Value;

/// What writing an entry out takes.
pub const NOTING_STEPS: usize = 30;

#[derive(Default)]
pub struct Hits(RefCell<Vec<String>>);

impl Hits {
    pub fn note(&self, entry: String) {
        self.0.borrow_mut().push(entry);
    }

    /// In order, each once.
    pub fn take(&self) -> Vec<String> {
        BTreeSet::from_iter(self.0.take()).into_iter().collect()
    }

    pub fn keep_if_true<'a>(&self, test: impl FnOnce() -> Outcome<'a, bool>) -> Outcome<'a, bool> {
        let before = self.0.borrow().len();
        let outcome = test();
        if outcome.ok() != Some(true) {
            self.0.borrow_mut().truncate(before);
        }
        outcome
    }

    /// The result of `&&`, `||`, `all` or `exists`. It goes on past the first operand that is
    /// `decisive` while the budget lasts, and keeps the hits of all that are, or else of every one.
    pub fn settle<'a>(
        &self,
        decisive: bool,
        operands: impl Iterator<Item = Outcome<'a, bool>>,
    ) -> Outcome<'a, Value<'a>> {
        let mut earlier = self.0.take();
        let (mut outcome, mut kept) = (Ok(!decisive), Vec::new());
        for operand in operands {
            let (mut found, was_decided) = (self.0.take(), outcome.ok() == Some(decisive));
            if operand.ok() == Some(decisive) {
                kept.truncate(if was_decided { kept.len() } else { 0 });
                outcome = operand;
                kept.append(&mut found);
            } else if !was_decided {
                outcome = outcome.and(operand);
                kept.append(&mut found);
            }
            if matches!(operand, Err(Failure::OverBudget)) {
                break;
            }
        }
        earlier.append(&mut kept);
        self.0.replace(earlier);
        outcome.map(Value::Bool)
    }
}
