//! The runs that recent notices have dealt with, so that a receipt which a notice overtook counts as if
//! it had come first. See [`crate::clones`].

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tallyproof_registry::AgentId;

/// Far longer than a sweep takes receipts for.
const KEPT_FOR: Duration = Duration::from_secs(120);

/// What a notice has shown to be over, or has listed as open. Postcard numbers the variants by position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Ended {
    Run(u32),
    /// Every run that answered an earlier sweep, since a physical machine has begun a new one.
    All,
}

/// With when this querier read the notice.
#[derive(Default)]
pub struct RecentlyEnded(BTreeMap<(AgentId, Ended), Instant>);

impl RecentlyEnded {
    pub fn note(&mut self, ended: Vec<(AgentId, Ended)>, now: Instant) {
        self.0.extend(ended.into_iter().map(|it| (it, now)));
    }

    pub fn has_since(&self, (agent, run): (AgentId, u32), then: Instant) -> bool {
        [Ended::Run(run), Ended::All].iter().any(|&it| self.0.get(&(agent, it)) > Some(&then))
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.0.retain(|_, at| now < *at + KEPT_FOR);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_notice_deals_only_with_its_own_hosts_runs_and_with_sweeps_that_began_before_it() {
        let (before, mut ended) = (Instant::now(), RecentlyEnded::default());
        let (guest, till, read_at) = (AgentId(1), AgentId(2), before + Duration::from_secs(1));
        ended.note(vec![(guest, Ended::Run(7)), (till, Ended::All)], read_at);
        let runs = [(guest, 7), (guest, 8), (till, 8), (AgentId(3), 7)];
        assert_eq!(runs.map(|it| ended.has_since(it, before)), [true, false, true, false]);
        assert_eq!(runs.map(|it| ended.has_since(it, read_at)), [false; 4]);

        ended.forget_old(read_at + KEPT_FOR);
        assert!(ended.0.is_empty());
    }
}
