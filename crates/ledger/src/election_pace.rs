//! Keeps a new election from overtaking one that is still waiting for disks. It has no I/O and no clock.
//!
//! An election takes four syncs in a row: the candidate and then its voters save the vote, and each saves
//! it again once it has won. `openraft`'s timers are fixed, so on slow disks they would start the next one
//! first, every time. But each election begins with a pre-vote, and a querier gives none, even to itself,
//! for a few syncs after it has taken part in another. On sound disks that is over in milliseconds.

use std::time::{Duration, Instant};

use crate::NodeId;
use crate::consensus::LogId;

/// A candidate syncs once before it asks for votes.
const SYNCS_AFTER_A_PRE_VOTE: u32 = 2;
/// A winner syncs once before it sends heartbeats. If that outlasts its lease, it is silent for three leases
/// in all: see `quorum_loss_probe_interval`.
const SYNCS_AFTER_A_VOTE: u32 = 4;

pub struct Disks {
    /// How long one step of an election takes.
    pub sync_time: Duration,
    pub vote_saved_at: Option<Instant>,
}

#[derive(Clone, Copy)]
pub struct Candidate {
    pub id: NodeId,
    pub log: Option<LogId>,
}

/// The other querier that this one last gave a pre-vote, and when.
#[derive(Default)]
pub struct Backed(Option<(Candidate, Instant)>);

impl Backed {
    /// A longer log need not wait, since the shorter may be unable to win.
    pub fn allows(&self, candidate: Candidate, disks: &Disks, now: Instant) -> bool {
        let yields = |it: Candidate| it.id == candidate.id || it.log < candidate.log;
        disks.vote_saved_at.is_none_or(|at| now >= at + SYNCS_AFTER_A_VOTE * disks.sync_time)
            && self.current(disks, now).is_none_or(yields)
    }

    /// Returns whether the pre-vote may be given. Asking again holds the others off no longer.
    pub fn back(&mut self, candidate: Candidate, disks: &Disks, now: Instant) -> bool {
        let is_allowed = self.allows(candidate, disks, now);
        if is_allowed && self.current(disks, now).is_none_or(|it| it.id != candidate.id) {
            self.0 = Some((candidate, now));
        }
        is_allowed
    }

    fn current(&self, disks: &Disks, now: Instant) -> Option<Candidate> {
        self.0.filter(|it| now < it.1 + SYNCS_AFTER_A_PRE_VOTE * disks.sync_time).map(|it| it.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::consensus::Vote;

    /// Whether each request gets its pre-vote. It is the time in ms, the candidate, and its last entry.
    fn grants<const N: usize>(sync_ms: u64, requests: [(u64, NodeId, u64); N]) -> [bool; N] {
        let (start, mut backed) = (Instant::now(), Backed::default());
        let disks = Disks { sync_time: Duration::from_millis(sync_ms), vote_saved_at: None };
        requests.map(|(ms, id, index)| {
            let log = Some(LogId::new(Vote::new(1, 1).leader_id, index));
            backed.back(Candidate { id, log }, &disks, start + Duration::from_millis(ms))
        })
    }

    #[test]
    fn a_rival_waits_for_the_first_candidate_only_on_slow_disks_and_with_no_longer_log() {
        assert_eq!(grants(20, [(0, 2, 9), (50, 3, 9)]), [true, true]);
        assert_eq!(grants(600, [(0, 2, 9), (50, 3, 9), (100, 4, 10)]), [true, false, true]);
    }

    #[test]
    fn a_candidate_that_keeps_asking_does_not_keep_its_rivals_out() {
        assert_eq!(grants(600, [(0, 2, 9), (1100, 2, 9), (1200, 3, 9)]), [true; 3]);
    }
}
