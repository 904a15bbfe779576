//! The hosts of one part that said anything but `NoMatch`.

use tallyproof_sketch::{Verdict, Verdicts};

use crate::wire::Seats;

/// Each verdict is kept apart, since in most parts no host fails.
#[derive(Clone, Default)]
pub struct Findings {
    pub matched: ByQuery,
    pub failed: ByQuery,
    /// Those of `failed` that lack a list.
    pub lacking: ByQuery,
}

/// It ends with the last query that has had any seat.
#[derive(Clone, Default)]
pub struct ByQuery(Vec<Seats>);

impl Findings {
    pub fn note(&mut self, seat: u8, verdicts: Verdicts) {
        for (query, verdict) in verdicts.findings() {
            if verdict == Verdict::Lacking {
                self.lacking.of(query).insert(seat);
            }
            let kind = if verdict == Verdict::Match { &mut self.matched } else { &mut self.failed };
            kind.of(query).insert(seat);
        }
    }

    pub fn add(&mut self, new: &Self) {
        self.matched.add(&new.matched);
        self.failed.add(&new.failed);
        self.lacking.add(&new.lacking);
    }

    pub fn is_empty(&self) -> bool {
        self.matched.0.is_empty() && self.failed.0.is_empty()
    }
}

impl ByQuery {
    pub fn get(&self, query: usize) -> Seats {
        self.0.get(query).copied().unwrap_or_default()
    }

    pub fn of(&mut self, query: usize) -> &mut Seats {
        self.reach(query + 1);
        &mut self.0[query]
    }

    fn add(&mut self, new: &Self) {
        self.reach(new.0.len());
        self.0.iter_mut().zip(&new.0).for_each(|(known, &new)| *known |= new);
    }

    fn reach(&mut self, queries: usize) {
        if self.0.len() < queries {
            self.0.resize(queries, Seats::default());
        }
    }
}
