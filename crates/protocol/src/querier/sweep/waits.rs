//! What a query is still waiting for.

use tallyproof_sketch::WaitedFor;

use super::{OpenQuery, OpenSweep};
use crate::{Time, tuning::TUNING};

/// A count of up to this many is over 15% out if it lacks one match.
const SMALL_COUNT: u32 = 5;

impl OpenSweep {
    /// `None` while the query at `index` has something that is worth waiting for, and then what
    /// it waited for last.
    pub fn ended_wait(&mut self, now: Time, index: usize) -> Option<WaitedFor> {
        if let Some(wait) = self.open_wait(now, index) {
            self.queries[index].last_wait = wait;
            return (self.queries[index].request.deadline <= now).then_some(WaitedFor::Deadline);
        }
        let query = &self.queries[index];
        let has_come = match query.last_wait {
            WaitedFor::Witnesses => {
                query.has_enough_matches(|_| false) && query.has_enough_others(|_| false)
            }
            _ => (self.flows.iter().enumerate())
                .all(|(part, it)| !query.waits_for(part) || (it.expected | it.absent).is_empty()),
        };
        Some(match has_come {
            true => self.wait_just_given_up(now, query).unwrap_or(WaitedFor::Replies),
            false => query.last_wait,
        })
    }

    /// The last witnesses are requested only once missing hosts are given up, and so come after them.
    fn wait_just_given_up(&self, now: Time, query: &OpenQuery) -> Option<WaitedFor> {
        let short = self.short.iter().filter(|&&it| query.waits_for(it));
        let flow = short.map(|&it| &self.flows[it]).max_by_key(|it| it.holds_until(query))?;
        let ended_at = flow.holds_until(query);
        (ended_at - self.usually_done_at > now - ended_at).then(|| flow.wait())
    }

    fn open_wait(&self, now: Time, index: usize) -> Option<WaitedFor> {
        let query = &self.queries[index];
        if !self.has_enough(now, index) {
            let parts = self.awaited.iter().filter(|&&it| query.waits_for(it));
            let late = parts.map(|&it| &self.flows[it]).find(|it| now < it.holds_until(query));
            return Some(late.map_or(WaitedFor::Witnesses, |it| it.wait()));
        }
        (self.wait_for_late_hosts(now, query))
            .or(self.direct.holds_up(query).then_some(WaitedFor::DirectPath))
    }

    /// A missing host has most likely crashed, and few answers wait long for it. But a count so
    /// small that it would be wrong without that one host gives it all the time that it can,
    /// unless the caller has said how long to wait.
    fn wait_for_late_hosts(&self, now: Time, query: &OpenQuery) -> Option<WaitedFor> {
        let (scope, limits) =
            (&query.request.scope.seats, (query.last_moment, query.request.deadline));
        let patience = query.request.prompt.options.patience;
        self.short.iter().find_map(|&part| {
            let (flow, seats) = (&self.flows[part], scope[part]);
            let hoped_for = if patience.is_some() { seats & flow.very_slow } else { seats };
            // So many neighbours seldom crash together. A count that is suspect anyway need not find out.
            let may_be_slow = || {
                (hoped_for & flow.expected).len() > TUNING.few_hosts
                    && !flow.is_silent()
                    && now < query.last_moment
                    && self.has_heard_enough()
            };
            if query.matched <= SMALL_COUNT
                && (now < flow.hopes_until(hoped_for, limits) || may_be_slow())
            {
                return Some(WaitedFor::SmallCount);
            }
            let until = (flow.tried_at(query.last_moment) + patience?).min(query.last_moment);
            (now < until && !(seats & flow.expected).is_empty()).then_some(WaitedFor::MissingHosts)
        })
    }
}
