//! Decides when the queued questions start as a sweep, and how many more the queue can take.
//!
//! This is the one limit on the whole fleet. A sweep starts once nearly every store has replied to the
//! last, as TCP's packets are clocked by their acknowledgements. So the slowest machines are never
//! sent sweep upon sweep, whatever the pace has learned. The questions in between share a sweep.

use std::{sync::Arc, time::Duration};

use rand::RngExt;

use super::{
    Querier,
    overload::Stage,
    pace::{Limits, MODEST_WIDTH, Pace},
    queue::{Capacity, Request, Ticket},
    scope::Scope,
    sweep::OpenSweep,
};
use crate::{Time, tuning::TUNING, wire::Prompt};

/// The question that is asked when the fleet is idle. Relays cannot tell it from a real question
/// that no host matches.
const IDLE_QUESTION: &str = "false";

/// What a sweep needs beyond its half time: a round trip, its far stores and its witnesses.
const TAIL: Duration = Duration::from_millis(1900);

/// A sweep that has less time than this would look like an attack when that ran out.
pub const LEAST_TIME: Duration = TUNING.lag.saturating_add(TUNING.long_patience);

/// The time that the service gives a question, unless its caller is in a hurry.
const FULL_TIME: Duration = Duration::from_secs(4);

/// A querier that lost the lead for hearing nobody sweeps this often, until it hears somebody.
pub const RECHECK_EVERY: Duration = Duration::from_secs(45);

/// A sweep that is little work holds a question back for no longer than this. It may
/// only be waiting for hosts that are dead or far away.
const LONGEST_HOLD: Duration = Duration::from_millis(800);

impl Querier {
    /// How long a sweep of the waiting questions needs for its answers. Pages keep narrow links busy for longer.
    fn time_needed(&self) -> Duration {
        let queries = self.queue.len().min(self.capacity().queries);
        let pages = if self.queue.has_pages() { TUNING.long_patience } else { Duration::ZERO };
        LEAST_TIME
            .max(self.fleet.limits.half_time(self.topology.hosts.len(), queries) + TAIL + pages)
    }

    /// How long the next sweep will keep the fleet busy.
    pub(super) fn sweep_time(&self) -> Duration {
        let queries = self.queue.len().min(self.capacity().queries);
        self.fleet.limits.spread(self.topology.hosts.len(), queries) + self.fleet.limits.busy_for
    }

    /// Has a sweep wait this long for a further question, for callers whose volleys do not reach the queue
    /// in one instant. Otherwise the first of each would start alone, and keep the rest waiting.
    pub fn set_gathering(&mut self, pause: Duration) {
        self.gathering = pause;
    }

    pub fn pace(&self) -> Pace {
        self.fleet.limits.pace()
    }

    /// Takes the sweeper's pace, to start from if this querier has to sweep.
    pub fn set_pace(&mut self, pace: Pace) {
        self.fleet.limits.set_pace(pace);
    }

    /// What the next sweep may carry.
    pub fn capacity(&self) -> Capacity {
        let form = self.fleet.form;
        Capacity {
            form,
            queries: self.fleet.limits.width_for(self.topology.hosts.len()).min(form.max_queries()),
        }
    }

    /// About how many more questions like this one could be started in time.
    pub(super) fn room_for(&self, now: Time, prompt: &Prompt) -> usize {
        self.queue.room_for(prompt, self.sweeps_in_time(now), self.fleet.form)
    }

    /// Whether an asker with `held` questions in flight may add this one.
    pub fn is_fair_share(&self, now: Time, held: usize, prompt: &Prompt) -> bool {
        is_fair_share(held, self.room_for(now, prompt))
    }

    /// The questions that have yet to start.
    pub fn queued(&self) -> impl Iterator<Item = Ticket> {
        self.queue.tickets()
    }

    /// How many sweeps can start in time for a question that is asked now, and how many queries they can finish.
    /// Each takes all that wait, so a further one counts only behind one that is full.
    fn sweeps_in_time(&self, now: Time) -> (usize, usize) {
        let (hosts, full) = (self.topology.hosts.len(), self.capacity().queries);
        let (limits, busy) = (&self.fleet.limits, self.sweeps.iter().filter(|it| it.is_busy));
        let free_at = busy.map(|it| it.started_at + limits.clear_time(hosts, it.queries.len()));
        let mut start =
            free_at.fold(now.max(self.fleet.overload.until(Stage::Overloaded)), Time::max);
        let mut deadline = self.queue.first_asked_at().unwrap_or(now) + FULL_TIME;
        let (mut sweeps, mut queries) = (0, 0);
        // The last sweep's witnesses come while the next hears its hosts.
        let open =
            self.sweeps.last().filter(|it| it.has_laggards()).map_or(0, |it| it.queries.len());
        let beside = Limits::most_queries(hosts).saturating_sub(open);
        let is_owed_one = |sweeps| sweeps == 0 && self.has_no_caller();
        while queries == sweeps * full && (start + LEAST_TIME < deadline || is_owed_one(sweeps)) {
            let spare = (deadline - start).saturating_sub(TAIL);
            let width = limits.width_within(hosts, spare).min(beside).max(MODEST_WIDTH).min(full);
            (sweeps, queries) = (sweeps + 1, queries + width);
            (start, deadline) = (start + limits.clear_time(hosts, width), now + FULL_TIME);
        }
        (sweeps, queries)
    }

    /// Whether nobody waits for a sweep that has begun.
    pub(super) fn has_no_caller(&self) -> bool {
        let mut queries = self.sweeps.iter().flat_map(|it| &it.queries);
        queries.all(|it| it.is_answered || it.request.callers.is_empty())
    }

    /// When the next sweep should start. `None` if there is nothing to ask, or the fleet is overloaded.
    pub(super) fn next_start(&self) -> Option<Time> {
        let idle_at = self.idle_sweep.or(self.recheck).map(|(due, _)| due);
        let wanted = self.queue.gathered_at(self.gathering).or(idle_at)?;
        if self.sweeps.iter().any(OpenSweep::is_backed_up) && !self.queue.has_urgent() {
            return None;
        }
        let (limits, overload) = (&self.fleet.limits, &self.fleet.overload);
        let (hosts, late_at) =
            (self.topology.hosts.len(), self.queue.next_late(self.time_needed()));
        let is_light =
            |last: &OpenSweep| limits.is_light(hosts, last.queries.len().max(self.queue.len()));
        // Sweeps that came faster than their work is done would only slow each other's last replies.
        let newest = self.sweeps.last().filter(|it| !is_light(it) && !it.is_answered());
        let done_at = newest.map(|it| {
            it.started_at + it.median_trip + 2 * limits.half_time(hosts, it.queries.len())
        });
        // A store that is behind would fall further behind with each sweep, until none heard it. That holds up
        // no question that is most likely about others, and one light sweep holds up none.
        let mut older = self.sweeps.iter().rev().skip(usize::from(newest.is_none()));
        let is_behind = older.any(|it| !it.is_busy && it.has_laggards());
        let spared_until = (is_behind && !self.queue.has_narrow())
            .then(|| self.started_at + TUNING.lag.max(limits.busy_for));
        // A sweep asks for hidden hosts until its deadline, so as many questions as can wait share one.
        let shared_until = late_at.filter(|_| overload.hiding().is_some() && !self.has_no_caller());
        let wanted = done_at
            .max(spared_until)
            .max(shared_until)
            .map_or(wanted, |it| wanted.max(it.min(late_at.unwrap_or(it))));
        let mut busy = self.sweeps.iter().filter(|it| it.is_busy);
        // A fleet with a backlog is left to work it off, but is tried now and then.
        let tried_at = self.started_at + 3 * TUNING.long_patience;
        // Sweeps that have been answered hold no lone question for so long that it would be refused.
        let is_alone = self.queue.len() == 1 && self.has_no_caller();
        let tried_at = late_at.filter(|_| is_alone).map_or(tried_at, |it| it.min(tried_at));
        let load = busy.clone().flat_map(|it| &it.queries).filter(|it| !it.is_answered).count();
        let Some(last) = busy.next_back() else {
            return Some(wanted.max(overload.until(Stage::Overloaded).min(tried_at)));
        };
        let is_crowded = load > MODEST_WIDTH
            && (last.lacks_most() || last.wake_at() < overload.until(Stage::Crowded));
        // It is better to refuse the oldest questions than to spoil both sweeps.
        let is_behind = load > 2 && (last.is_backlogged() || limits.is_narrowed());
        if is_crowded || is_behind || overload.was_lately(Stage::Overloaded, last.wake_at()) {
            return Some(wanted.max(tried_at));
        }
        // On a quiet fleet, a question should not wait for the one before it.
        let is_quick =
            limits.busy_for < last.median_trip + TUNING.short_patience || self.queue.has_narrow();
        let is_quiet = busy.next().is_none() && is_light(last) && (is_quick || !last.lacks_most());
        let all_started_at = last.started_at + last.spread;
        let held_until = all_started_at + LONGEST_HOLD;
        // A caller in a hurry cannot make sweeps come much faster than the fleet takes them.
        let needed = self.time_needed().max(last.spread + TUNING.flow_time);
        let at_last = self.queue.next_late(needed)?.max(
            all_started_at
                + if load > 2 && !self.queue.has_pages() {
                    limits.busy_for.min(TUNING.lag) * 3 / 4
                } else {
                    Duration::ZERO
                },
        );
        Some(wanted.max(if is_quiet {
            all_started_at
        } else if load > MODEST_WIDTH || last.lacks_most() || last.spread > TUNING.queueing / 2 {
            at_last
        } else {
            held_until.min(at_last)
        }))
    }

    pub(super) fn start_sweep(&mut self, now: Time) {
        let mut requests = match self.fleet.overload.needs_a_test(now) {
            true => Vec::from_iter(self.queue.take_newest()),
            false => self.queue.take(self.capacity()),
        };
        let every = if self.idle_sweep.is_some() { TUNING.idle_sweep_every } else { RECHECK_EVERY };
        if let Some(timer) = self.idle_sweep.as_mut().or(self.recheck.as_mut()) {
            let (due, (asked_at, unix_ms)) = *timer;
            // The interval is random, so that relays cannot recognise an idle sweep by its timing.
            timer.0 = now + every.mul_f64(self.rng.random_range(0.7..1.3));
            let idle = Request {
                callers: Vec::new(),
                prompt: IDLE_QUESTION.into(),
                weight: 0,
                scope: Scope::new(self.topology(), IDLE_QUESTION)
                    .expect("it reads no label")
                    .into(),
                is_narrow: false,
                came_alone: true,
                goes_first: false,
                asked_at: now,
                unix_ms: unix_ms + (now - asked_at).as_millis() as u64,
                deadline: now + TUNING.sweep_lifetime * 3 / 4,
            };
            requests.extend((requests.is_empty() && due <= now).then_some(idle));
        }
        let (serial, topology) = (self.next_serial, Arc::clone(&self.topology));
        self.fleet.forget_returns(now, &topology);
        self.next_serial.number += 1;
        let own = self.sweeps.iter().filter(|it| it.takeovers() == 0);
        let behind = own.map(|it| serial.number - it.signed.sweep.serial.number);
        let behind = behind.max().unwrap_or(0).try_into().unwrap_or(u8::MAX);
        let mut sweep =
            OpenSweep::new(now, (serial, behind, requests), topology, &self.fleet, &mut self.rng);
        sweep.is_lone = self.fleet.limits.is_light(self.topology.hosts.len(), sweep.queries.len())
            && sweep.signed.pages_needed() <= 1
            && !self.sweeps.iter().any(|it| it.is_busy)
            && !self.fleet.overload.was_lately(Stage::Crowded, now);
        self.sweeps.push(sweep);
        self.started_at = now;
        let open = Vec::from_iter(self.sweeps.iter_mut().filter(|it| !it.is_answered()));
        // An idle sweep gives no reason to refuse a question.
        let queries = open.iter().flat_map(|it| &it.queries).filter(|it| !it.is_answered);
        let company = queries.filter(|it| !it.request.callers.is_empty()).count();
        open.into_iter().for_each(|sweep| sweep.company = sweep.company.max(company));
    }
}

/// Whether a token with `held` questions in flight may start another, when the fleet has `room` for
/// that many more. A token may hold up to four times the remaining room. The last unit of room is
/// kept for tokens with nothing in flight.
fn is_fair_share(held: usize, room: usize) -> bool {
    held == 0 || held < 4 * room.saturating_sub(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_token_can_use_most_of_the_fleets_time_but_never_all() {
        for window in 8..500 {
            let held = (0..).find(|&held| !is_fair_share(held, window - held)).unwrap();
            assert!(held * 10 >= window * 7 && held < window, "{held} of {window}");
        }
    }
}
