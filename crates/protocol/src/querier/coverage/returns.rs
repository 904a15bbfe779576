//! Matches that have just come back from being away. Others may be on their way, and a sweep does
//! not wait for a host until it has been heard or has checked in.

use tallyproof_sketch::{Doubt, Warning};

use super::{Collected, Presence, Verdict};

/// In a large fleet, a few matches of any common question have always just come back.
const USUAL_SHARE: f64 = 0.1;

impl Collected {
    /// A warning, if more of the away hosts are likely to be running and to match.
    pub fn warn_of_returns(&self) -> Option<Warning> {
        let returned = self.many_returned()?;
        let scope = self.asked.scope.seats.iter().copied().enumerate();
        let away: usize =
            scope.map(|(part, it)| (self.receipts.seats(part, Presence::Away) & it).len()).sum();
        (away > 0).then(|| {
            Doubt::HostsReturning.saying(format!(
                "The count may be low. Hosts are coming back from being away ({returned} of the \
                 matches), and the rest of those ({away}) were not waited for. Ask again in a minute."
            ))
        })
    }

    /// How many of the matches have just come back, if that is more than usual.
    pub(super) fn many_returned(&self) -> Option<u32> {
        let (receipts, query) = (&self.receipts, self.asked.index);
        let returned = Some(receipts.returned_matches(query)).filter(|&it| it > 0)?;
        let parts = 0..receipts.topology.parts.len();
        let matched: usize = parts.map(|it| receipts.said(it, query, Verdict::Match).len()).sum();
        (f64::from(returned) > USUAL_SHARE * matched as f64).then_some(returned)
    }
}
