//! Which changes a ledger or a keepsake knows of, in whichever history they were made.
//!
//! Two histories use the same revisions for different changes, so only a [`Moment`] names one.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use tallyproof_ledger::{Ledger, Revision, Row, Scan, Term};
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, REGAINED};

/// The registry's version, and the ledger's revision. Versions go by the clock, and every restore makes
/// one, so a later keepsake has a greater pair.
pub type MadeAt = (u32, Revision);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Moment {
    pub term: u64,
    pub revision: Revision,
}

/// Says that a keepsake's rows were brought back. It has the same revision as they do.
#[derive(Serialize, Deserialize)]
pub struct Regained {
    pub made_at: MadeAt,
    /// The end of each term that the keepsake knew better than the ledger did.
    pub learned: Vec<Moment>,
}

/// By term, the last revision that is known.
pub struct Knowledge(HashMap<u64, Revision>);

impl Moment {
    pub fn end_of(term: &Term) -> Self {
        Self { term: term.id, revision: term.last }
    }
}

/// What these rows of [`REGAINED`] add to a ledger's own terms.
pub fn learned_from(rows: &[Row]) -> Result<Vec<Moment>, Refusal> {
    let all: Result<Vec<Regained>, _> = rows.iter().map(tables::decode).collect();
    Ok(all?.into_iter().flat_map(|it| it.learned).collect())
}

impl Knowledge {
    pub fn new(terms: &[Term], learned: &[Moment]) -> Self {
        let mut ends = Vec::from_iter(terms.iter().map(Moment::end_of).chain(learned.to_vec()));
        ends.sort_unstable_by_key(|it| it.revision);
        Self(ends.into_iter().map(|it| (it.term, it.revision)).collect())
    }

    pub fn of(ledger: &Ledger) -> Result<Self, Refusal> {
        Ok(Self::new(&ledger.terms()?, &learned_from(&ledger.scan(REGAINED, Scan::default())?)?))
    }

    pub fn has(&self, moment: Moment) -> bool {
        self.0.get(&moment.term) >= Some(&moment.revision)
    }

    /// The revision up to which it knows the history of these terms, if it knows any of them.
    pub fn reach_in(&self, terms: &[Term]) -> Option<Revision> {
        terms.iter().rev().find_map(|term| Some(term.last.min(*self.0.get(&term.id)?)))
    }

    pub fn beyond(&self, other: &Self) -> Vec<Moment> {
        let ends = self.0.iter().map(|(&term, &revision)| Moment { term, revision });
        ends.filter(|&it| !other.has(it)).collect()
    }
}
