//! How far a question has got. This has no status, and nothing of it is saved.

use serde::{Deserialize, Serialize};

use super::{Querier, Ticket};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub heard: u32,
    pub matched: u32,
    /// The hosts that should be running, and have yet to be heard.
    pub pending: u32,
}

impl Querier {
    /// `None` once the question has been answered or refused.
    pub fn progress(&self, ticket: Ticket) -> Option<Progress> {
        for sweep in &self.sweeps {
            let mut open = sweep.queries.iter().filter(|it| !it.is_answered);
            if let Some(query) = open.find(|it| it.request.callers.iter().any(|it| it.0 == ticket))
            {
                let counts = sweep.counts();
                let (heard, pending) = (counts.heard, counts.unheard);
                return Some(Progress { heard, matched: query.matched, pending });
            }
        }
        let absences = &self.fleet.absences;
        let down = absences.switched_off.len() + absences.away.len();
        let pending = self.topology.hosts.len().saturating_sub(down) as u32;
        self.queued().any(|it| it == ticket).then_some(Progress { pending, ..Progress::default() })
    }
}
