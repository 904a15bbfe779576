//! A census costs the fleet nothing more, since every query already brings every host's verdict.

use tallyproof_sketch::{Census, Verdict};

use super::batch::{Presence, Receipts};

/// The verdicts on the query at `index` in its batch.
pub fn take(receipts: &Receipts, index: usize) -> Census {
    let (mut matched, mut failed) = (Vec::new(), Vec::new());
    for &agent in &receipts.topology.members {
        match receipts.verdicts(agent).map(|verdicts| verdicts.get(index)) {
            Some(Verdict::Match) => matched.push(agent),
            Some(Verdict::Error) => failed.push(agent),
            Some(Verdict::NoMatch) | None => {}
        }
    }
    Census {
        matched: matched.into_iter().collect(),
        failed: failed.into_iter().collect(),
        switched_off: receipts.agents(Presence::SwitchedOff).collect(),
    }
}
