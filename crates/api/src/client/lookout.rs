//! Decides when to give up on the querier that has a question, and which to ask next. It has no I/O.
//!
//! A querier that runs sends progress events, even if their figures stand still. So only silence, or
//! its own word that it is not ready, counts against it. The others are then probed all at once, since
//! its neighbour in the list may be in the same data centre.

use std::time::{Duration, Instant};

const PROBE_EVERY: Duration = Duration::from_millis(150);
/// Progress events come at least every 120 ms. After this much silence the others are probed.
const DOUBT_AFTER: Duration = Duration::from_millis(250);
/// After this much, one that is ready is asked.
const LEAVE_AFTER: Duration = Duration::from_millis(400);
/// After this much trouble, the next is asked even if none has said that it is ready.
const LEAVE_ANYWAY_AFTER: Duration = Duration::from_millis(700);
/// Queriers learn of a new leader within this long of each other.
const ELECTION_SKEW: Duration = Duration::from_millis(100);

pub struct Lookout {
    /// In the order of their turns.
    queriers: Vec<Seen>,
    newest: Attempt,
}

#[derive(Clone, Copy)]
enum Attempt {
    Open { querier: usize, heard_at: Instant, began: Instant },
    Failed { retry_at: Instant },
}

struct Seen {
    querier: usize,
    attempts: usize,
    is_probed: bool,
    probe_at: Instant,
    readiness: Option<Readiness>,
    /// It has asked for no attempt before this.
    rests_until: Instant,
}

/// A run of probes with the same result.
#[derive(Clone, Copy)]
struct Readiness {
    is_ready: bool,
    since: Instant,
    latest: Instant,
}

impl Lookout {
    pub fn new(in_order: impl Iterator<Item = usize>, now: Instant) -> Self {
        let seen = |querier| Seen {
            querier,
            attempts: 0,
            is_probed: false,
            probe_at: now,
            readiness: None,
            rests_until: now,
        };
        Self { queriers: in_order.map(seen).collect(), newest: Attempt::Failed { retry_at: now } }
    }

    /// The querier to ask now, if it is time for another attempt. Those that are `busy` have one.
    pub fn next_attempt(&mut self, now: Instant, busy: &[usize]) -> Option<usize> {
        let idle =
            self.queriers.iter().filter(|it| !busy.contains(&it.querier) && it.rests_until <= now);
        let next = idle.min_by_key(|it| {
            (it.attempts, it.ready_since(now).is_none(), it.readiness.is_none())
        })?;
        let is_due = match self.newest {
            Attempt::Failed { retry_at } => now >= retry_at,
            Attempt::Open { heard_at, began, .. } => {
                let unready = self.unreadiness();
                let troubled_since =
                    unready.map_or(heard_at, |it| it.since.max(began).min(heard_at));
                let is_outdone = |ready_since| {
                    now >= heard_at + LEAVE_AFTER
                        || unready.is_some_and(|it| {
                            it.latest >= it.since.max(ready_since) + ELECTION_SKEW
                        })
                };
                now >= troubled_since + LEAVE_ANYWAY_AFTER
                    || next.ready_since(now).is_some_and(is_outdone)
            }
        };
        let querier = is_due.then_some(next.querier)?;
        self.newest = Attempt::Open { querier, heard_at: now, began: now };
        let seen = self.seen(querier);
        (seen.attempts, seen.probe_at) = (seen.attempts + 1, now + PROBE_EVERY);
        Some(querier)
    }

    /// The queriers to probe now.
    pub fn probes(&mut self, now: Instant) -> Vec<usize> {
        let is_wanted = |querier| match self.newest {
            Attempt::Open { querier: asked, .. } => querier == asked || self.is_in_doubt(now),
            Attempt::Failed { .. } => false,
        };
        let due = self.queriers.iter().filter(|it| !it.is_probed && now >= it.probe_at);
        let due = Vec::from_iter(due.map(|it| it.querier).filter(|&it| is_wanted(it)));
        for &querier in &due {
            let seen = self.seen(querier);
            (seen.is_probed, seen.probe_at) = (true, now + PROBE_EVERY);
        }
        due
    }

    /// Notes the end of a probe. `None` if there was no reply.
    pub fn probed(&mut self, querier: usize, is_ready: Option<bool>, now: Instant) {
        let seen = self.seen(querier);
        let since =
            seen.readiness.filter(|it| Some(it.is_ready) == is_ready).map_or(now, |it| it.since);
        seen.readiness = is_ready.map(|is_ready| Readiness { is_ready, since, latest: now });
        seen.is_probed = false;
        if is_ready.is_some() {
            self.heard(querier, now);
        }
    }

    pub fn heard(&mut self, from: usize, now: Instant) {
        if let Attempt::Open { querier, heard_at, .. } = &mut self.newest
            && *querier == from
        {
            *heard_at = now;
        }
    }

    pub fn failed(&mut self, at: usize, retry_at: Instant) {
        if matches!(self.newest, Attempt::Open { querier, .. } if querier == at) {
            self.newest = Attempt::Failed { retry_at };
        }
    }

    /// No attempt goes to that querier `until` then, or with `None` to any.
    pub fn leave_alone(&mut self, querier: Option<usize>, until: Instant) {
        let meant = self.queriers.iter_mut().filter(|it| querier.is_none_or(|q| q == it.querier));
        meant.for_each(|it| it.rests_until = it.rests_until.max(until));
    }

    pub fn has_tried_all(&self) -> bool {
        self.queriers.iter().all(|it| it.attempts > 0)
    }

    /// Whether it has not been ready for longer than an election takes.
    pub fn is_long_unready(&mut self, querier: usize, now: Instant) -> bool {
        self.seen(querier).readiness.is_some_and(|it| !it.is_ready && now >= it.since + LEAVE_AFTER)
    }

    /// The querier of the newest attempt, while it is heard and says that it is ready.
    pub fn able(&self, now: Instant) -> Option<usize> {
        let asked = self.asked().filter(|_| !self.is_in_doubt(now))?;
        asked.ready_since(now).map(|_| asked.querier)
    }

    fn is_in_doubt(&self, now: Instant) -> bool {
        matches!(self.newest, Attempt::Open { heard_at, .. } if now >= heard_at + DOUBT_AFTER)
            || self.unreadiness().is_some()
    }

    fn unreadiness(&self) -> Option<Readiness> {
        self.asked()?.readiness.filter(|it| !it.is_ready)
    }

    fn asked(&self) -> Option<&Seen> {
        let Attempt::Open { querier, .. } = self.newest else { return None };
        self.queriers.iter().find(|it| it.querier == querier)
    }

    fn seen(&mut self, querier: usize) -> &mut Seen {
        self.queriers.iter_mut().find(|it| it.querier == querier).expect("it is one of the URLs")
    }
}

impl Seen {
    fn ready_since(&self, now: Instant) -> Option<Instant> {
        self.readiness.filter(|it| it.is_ready && now < it.latest + LEAVE_AFTER).map(|it| it.since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When each of five queriers is asked in the first 2 s. `state` gives whether a querier is ready
    /// at a millisecond, or `None` if it is frozen. None ever answers.
    fn attempts(state: impl Fn(usize, u64) -> Option<bool>) -> Vec<(u64, usize)> {
        let start = Instant::now();
        let (mut lookout, mut busy, mut times) =
            (Lookout::new(0..5, start), Vec::new(), Vec::new());
        for ms in (0..2000).step_by(10) {
            let now = start + Duration::from_millis(ms);
            for &querier in busy.iter().filter(|&&it| ms % 120 == 0 && state(it, ms).is_some()) {
                lookout.heard(querier, now);
            }
            for querier in lookout.probes(now).into_iter().filter(|&it| state(it, ms).is_some()) {
                lookout.probed(querier, state(querier, ms), now);
            }
            if let Some(querier) = lookout.next_attempt(now, &busy) {
                busy.push(querier);
                times.push((ms, querier));
            }
        }
        times
    }

    #[test]
    fn a_querier_that_is_only_slow_or_waits_for_an_election_keeps_the_question() {
        assert_eq!(attempts(|_, _| Some(true)), [(0, 0)]);
        for from in (0..300).step_by(10) {
            let until = |querier| from + if querier == 0 { 480 } else { 400 };
            assert_eq!(
                attempts(|it, ms| Some(!(from..until(it)).contains(&ms))),
                [(0, 0)],
                "{from}"
            );
        }
    }

    #[test]
    fn a_site_that_is_frozen_or_cut_off_is_passed_over_in_one_step() {
        for (from, fault) in
            [0, 500, 570].into_iter().flat_map(|it| [(it, None), (it, Some(false))])
        {
            let asked = attempts(|it, ms| if it < 2 && ms >= from { fault } else { Some(true) });
            assert!(matches!(asked[..], [(0, 0), (ms, 2)] if ms <= from + 400), "{asked:?}");
        }
    }

    #[test]
    fn while_none_is_ready_each_gets_its_turn() {
        assert_eq!(attempts(|_, _| None), [(0, 0), (700, 1), (1400, 2)]);
        assert_eq!(attempts(|_, _| Some(false)), [(0, 0), (850, 1), (1550, 2)]);
    }
}
