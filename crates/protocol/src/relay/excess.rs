//! The reports that a child sends beyond its quota. They do not go up, unless they are false.
//!
//! A child can sign any number of true reports, by regrouping its witnesses, and so could bury a forgery
//! among them. But it has few true witnesses, and each is checked only once.

use std::collections::{HashMap, HashSet};

use tallyproof_registry::{AgentId, RelayView};
use tallyproof_sketch::{Digest, PerWitness, Report, Witness};

/// A child needs dozens of stolen agents, or most of a wide sweep's witnesses, to have this many true ones.
const MAX_WITNESSES: usize = 2048;

/// So many reports have their own signatures checked too. Spoiling one of those invents no witness.
const MAX_REPORTS: usize = 16;

/// How many false reports go up, and how many more that the child has itself rejected.
const MAX_PASSED: u8 = 2;

#[derive(Default)]
pub struct Excess {
    /// The true witnesses, by query and host. `None` once a host has signed two, since only a stolen one does.
    witnesses: HashMap<(u8, AgentId), Option<Witness>>,
    reports: HashSet<blake3::Hash>,
    forgeries: u8,
    rejections: u8,
}

impl Excess {
    /// Whether a report is false, and is to go up for that. `id` tells it from all others.
    pub fn passes_forgery(
        &mut self,
        (query, digest): (&PerWitness<u8>, &PerWitness<Digest>),
        (report, id): (&Report, blake3::Hash),
        view: &RelayView,
    ) -> bool {
        if self.forgeries == MAX_PASSED {
            return false;
        }
        let mut witnesses = query.iter().zip(digest.iter()).zip(&report.witnesses);
        let is_false = witnesses.any(|(query, it)| self.is_invented(query, it, view))
            || (self.reports.len() < MAX_REPORTS
                && self.reports.insert(id)
                && !view
                    .relay_key(report.relay)
                    .is_some_and(|key| report.is_signed_by(&key, digest, |it| view.agent_key(it))));
        self.forgeries += u8::from(is_false);
        is_false
    }

    /// Whether a report that the child has rejected is to go up.
    pub fn passes_rejection(&mut self) -> bool {
        let has_room = self.rejections < MAX_PASSED;
        self.rejections += u8::from(has_room);
        has_room
    }

    fn is_invented(
        &mut self,
        (query, digest): (u8, Digest),
        witness: &Witness,
        view: &RelayView,
    ) -> bool {
        let is_unchecked = match self.witnesses.get(&(query, witness.agent)) {
            Some(known) => known.is_some_and(|it| it != *witness),
            None => self.witnesses.len() < MAX_WITNESSES,
        };
        if !is_unchecked {
            return false;
        }
        if view.agent_key(witness.agent).and_then(|key| witness.check(&digest, &key)).is_none() {
            return true;
        }
        let entry = self.witnesses.entry((query, witness.agent));
        entry.and_modify(|it| *it = None).or_insert(Some(*witness));
        false
    }
}
