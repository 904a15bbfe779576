use std::{fmt, ops::Range};

use rand::{Rng, RngExt};

/// Asks which hosts have a lot in this range.
#[derive(Clone, Debug, PartialEq)]
pub struct Lots(pub Range<u32>);

impl Lots {
    /// Matches `count` hosts, chosen at random, of a fleet whose lots are as they were dealt.
    pub fn draw(count: usize, agents: usize, rng: &mut impl Rng) -> Self {
        let count = count.min(agents) as u32;
        let first = rng.random_range(0..=agents as u32 - count);
        Self(first..first + count)
    }

    /// The same question in other words for each `number`. Number 0 is how it is displayed.
    pub fn worded(&self, number: usize) -> String {
        let Range { start, end } = self.0;
        match number {
            0 => self.to_string(),
            1 => format!("!(lot < {start} || lot >= {end})"),
            _ => format!("lot + {number} >= {start} + {number} && {end} > lot"),
        }
    }
}

impl fmt::Display for Lots {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "lot >= {} && lot < {}", self.0.start, self.0.end)
    }
}
