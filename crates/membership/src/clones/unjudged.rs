//! Agents that have asked this querier for leave to answer, and that no sweeper has heard of.
//!
//! Without a majority nothing can be saved. But an agent tries every querier in turn, so each
//! remembers it by itself, and tells the next sweeper. The same goes for a clone's report.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use tallyproof_registry::AgentId;

use super::listening::Newcomer;

/// Whichever run a host's notice names, one of two is another.
const RUNS_PER_HOST: usize = 2;

#[derive(Default)]
pub struct Unjudged(HashMap<AgentId, Vec<Caller>>);

struct Caller {
    run: u32,
    /// When it first asked. `None` if it asked another querier.
    since: Option<Instant>,
    /// By when it will have asked again, if it is still running.
    until: Instant,
}

impl Unjudged {
    pub fn note(
        &mut self,
        Newcomer { agent, run }: Newcomer,
        since: Option<Instant>,
        until: Instant,
    ) {
        let callers = self.0.entry(agent).or_default();
        match callers.iter_mut().find(|it| it.run == run) {
            Some(known) => {
                (known.since, known.until) = (known.since.min(since), known.until.max(until))
            }
            None => callers.insert(0, Caller { run, since, until }),
        }
        callers.truncate(RUNS_PER_HOST);
    }

    pub fn has_asked_before(&self, Newcomer { agent, run }: Newcomer, then: Instant) -> bool {
        self.0.get(&agent).into_iter().flatten().any(|it| it.run == run && it.since < Some(then))
    }

    pub fn forget(&mut self, newcomer: Newcomer) {
        self.0.entry(newcomer.agent).and_modify(|it| it.retain(|it| it.run != newcomer.run));
    }

    /// Forgets those that are settled, and those that have stopped asking by `now`, if it is given.
    pub fn tidy(&mut self, now: Option<Instant>, is_settled: impl Fn(&Newcomer) -> bool) {
        self.0.retain(|&agent, callers| {
            callers
                .retain(|it| Some(it.until) > now && !is_settled(&Newcomer { agent, run: it.run }));
            !callers.is_empty()
        });
    }

    /// Those that first asked before `then`, each with the time that it has left to ask again.
    pub fn before(&self, then: Instant) -> impl Iterator<Item = (Newcomer, Duration)> {
        self.0.iter().flat_map(move |(&agent, callers)| {
            let earlier = callers.iter().filter(move |it| it.since < Some(then));
            earlier.map(move |it| {
                (Newcomer { agent, run: it.run }, it.until.saturating_duration_since(then))
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_caller_is_kept_through_an_outage_and_until_it_would_have_asked_again() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let (mut unjudged, caller) = (Unjudged::default(), Newcomer { agent: AgentId(1), run: 7 });
        unjudged.note(caller, Some(start), start + 75 * second);
        assert_eq!(unjudged.before(start).count(), 0);
        let left = [None, Some(74), Some(75)].map(|now_s| {
            unjudged.tidy(now_s.map(|it| start + second * it), |_| false);
            unjudged.before(start + 100 * second).count()
        });
        assert_eq!(left, [1, 1, 0]);
    }
}
