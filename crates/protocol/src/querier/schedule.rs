//! Decides when the queued questions start as a sweep, and how many more the queue can take.
//!
//! This is the one limit on the whole fleet. A sweep starts once nearly every store has replied to the
//! last, as TCP's packets are clocked by their acknowledgements. So the slowest machines are never
//! sent sweep upon sweep, whatever the pace has learned. The questions in between share a sweep.

use std::{sync::Arc, time::Duration};

use rand::RngExt;
use tallyproof_sketch::Verdicts;

use super::{
    Querier,
    overload::{Extent, Stage},
    pace::{MODEST_WIDTH, Pace},
    queue::{Request, Ticket, weight},
    scope::Scope,
    sweep::{Busy, OpenSweep},
};
use crate::{Time, tuning::TUNING, wire::Prompt};

/// The question that is asked when the fleet is idle. Relays cannot tell it from a real question
/// that no host matches.
const IDLE_QUESTION: &str = "false";

/// A question is accepted only if its sweep is expected to start within this time.
const MAX_QUEUE_WAIT: Duration = Duration::from_millis(1600);

/// A querier that lost the lead for hearing nobody sweeps this often, until it hears somebody.
pub const RECHECK_EVERY: Duration = Duration::from_secs(45);

/// A sweep that is little work holds a question back for no longer than this. It may
/// only be waiting for hosts that are dead or far away.
const LONGEST_HOLD: Duration = Duration::from_millis(800);

<<<<<<< HEAD
/// A sweep that will be `suspect` anyway is kept no more time than this, so that two can take every question.
const NEEDED_WHILE_HIDDEN: Duration = Duration::from_secs(3);

pub struct Schedule {
    /// How long sweeps have lately been busy.
    sweep_time: Duration,
    /// The median part's round trip, as the latest sweep has found it.
    median_trip: Duration,
    /// When the latest sweep will have started all its flows.
    started_at: Time,
    /// When it is expected to be no longer busy.
    free_at: Time,
    /// The sweeps that are still gathering receipts: each one's serial number, and whether it is light.
    busy: Vec<(u32, bool)>,
    /// Whether the last to finish was kept busy by late stores. They may share a machine that is behind.
    was_slow: bool,
    /// The work of each sweep that the fleet has yet to get through, by its serial number.
    in_flight: Vec<(u32, f64)>,
    /// When the work in flight was last cut. Sweeps that began earlier say nothing of the new limit.
    cut_at: Option<Time>,
    /// The serial number and the start of the latest sweep that was too much for the fleet.
    too_much: Option<(u32, Time)>,
}

impl Default for Schedule {
    fn default() -> Self {
        let (started_at, free_at, busy, was_slow, in_flight, cut_at, too_much) = Default::default();
        let (sweep_time, median_trip) = (TUNING.initial_rtt, TUNING.initial_rtt);
        Self {
            sweep_time,
            median_trip,
            started_at,
            free_at,
            busy,
            was_slow,
            in_flight,
            cut_at,
            too_much,
        }
    }
}

impl Schedule {
    pub fn sweep_time(&self) -> Duration {
        self.sweep_time
    }

    fn load(&self) -> f64 {
        self.in_flight.iter().map(|it| it.1).sum()
    }

    /// On a quiet fleet, a question should not wait for the one before it.
    fn is_free(&self) -> bool {
        self.busy.is_empty() || (matches!(self.busy[..], [(_, true)]) && !self.was_slow)
    }

    /// Call it after each tick of a sweep, and after its answers, which may end it.
    pub fn follow(&mut self, now: Time, sweep: &mut OpenSweep, pace: &mut Pace) {
        let elapsed = sweep.awake_for(now);
        let (number, hosts) =
            (sweep.signed.sweep.serial.number, sweep.receipts.topology.hosts.len());
        let is_current = self.cut_at.is_none_or(|at| at < sweep.started_at);
        let is_overloaded = sweep.strain == Strain::Overloaded;
        // A lone query is no load that could be shed.
        if sweep.is_too_much() && sweep.is_shared() {
            self.too_much = self.too_much.max(Some((number, sweep.started_at)));
            if is_current {
                self.cut_at = Some(now);
                pace.cut(hosts, sweep.load);
            }
        }
        sweep.has_shown_queue |= is_overloaded;
        let is_due = elapsed >= sweep.spread + sweep.median_trip + TUNING.queueing;
        // A question that starts now needs the latest measure, and the first flows do not give it.
        if is_due && (!sweep.has_shown_queue || self.busy.iter().any(|it| it.0 == number)) {
            self.median_trip = sweep.measured_trip();
        }
        if is_due && !sweep.has_shown_queue {
            // A fleet that never replies is not behind, but dark. And the first flows to be heard
            // do not speak for the rest.
            let verdict = sweep.is_behind().filter(|&it| it || !sweep.is_busy());
            let verdict = verdict.or(sweep.is_answered().then_some(false));
            if let Some(is_behind) = verdict {
                sweep.has_shown_queue = true;
                sweep.was_behind = is_behind && sweep.knows_trips;
                if is_current {
                    pace.follow(sweep.queries.len(), is_behind);
                }
            }
        }
        let longest = if pace.is_behind() { LONGEST_WHILE_BEHIND } else { MAX_QUEUE_WAIT };
        let is_done = || elapsed >= longest || !sweep.is_busy() || sweep.is_over(now);
        // An overloaded fleet has to get through the sweep, even if that is too late for its answers.
        let has_left = || !sweep.is_working(now) && (!is_overloaded || is_done());
        if let Some(at) = self.in_flight.iter().position(|it| it.0 == number).filter(|_| has_left())
        {
            self.in_flight.remove(at);
            if is_current && !sweep.is_too_much() && !sweep.is_silent() {
                pace.adjust((hosts, sweep.queries.len()), sweep.load, sweep.strain >= Strain::Late);
            }
            let (queries, unheard) = (sweep.queries.len(), sweep.receipts.counts().unheard);
            let (load, strain, choked) = (sweep.load, sweep.strain, sweep.is_choked);
            tracing::debug!(
                number,
                queries,
                ?elapsed,
                unheard,
                load,
                ?strain,
                choked,
                ?pace,
                "swept"
            );
        }
        let at = self.busy.iter().position(|it| it.0 == number);
        if let Some(at) = at.filter(|_| is_done()) {
            self.busy.remove(at);
            // A sweep that needs hardly any spread is too small to hold a machine up.
            self.was_slow = sweep.spread > TUNING.queueing
                && elapsed > sweep.spread + sweep.median_trip + 2 * TUNING.queueing;
            self.sweep_time =
                (self.sweep_time * 3 + elapsed.clamp(sweep.spread, MAX_QUEUE_WAIT)) / 4;
        }
    }
}
||||||| 9816bd34
pub struct Schedule {
    /// How long sweeps have lately been busy.
    sweep_time: Duration,
    /// The median part's round trip, as the latest sweep has found it.
    median_trip: Duration,
    /// When the latest sweep will have started all its flows.
    started_at: Time,
    /// When it is expected to be no longer busy.
    free_at: Time,
    /// The sweeps that are still gathering receipts: each one's serial number, and whether it is light.
    busy: Vec<(u32, bool)>,
    /// Whether the last to finish was kept busy by late stores. They may share a machine that is behind.
    was_slow: bool,
    /// The work of each sweep that the fleet has yet to get through, by its serial number.
    in_flight: Vec<(u32, f64)>,
    /// When the work in flight was last cut. Sweeps that began earlier say nothing of the new limit.
    cut_at: Option<Time>,
    /// The serial number and the start of the latest sweep that was too much for the fleet.
    too_much: Option<(u32, Time)>,
}

impl Default for Schedule {
    fn default() -> Self {
        let (started_at, free_at, busy, was_slow, in_flight, cut_at, too_much) = Default::default();
        let (sweep_time, median_trip) = (TUNING.initial_rtt, TUNING.initial_rtt);
        Self {
            sweep_time,
            median_trip,
            started_at,
            free_at,
            busy,
            was_slow,
            in_flight,
            cut_at,
            too_much,
        }
    }
}

impl Schedule {
    pub fn sweep_time(&self) -> Duration {
        self.sweep_time
    }

    fn load(&self) -> f64 {
        self.in_flight.iter().map(|it| it.1).sum()
    }

    /// On a quiet fleet, a question should not wait for the one before it.
    fn is_free(&self) -> bool {
        self.busy.is_empty() || (matches!(self.busy[..], [(_, true)]) && !self.was_slow)
    }

    /// Call it after each tick of a sweep, and after its answers, which may end it.
    pub fn follow(&mut self, now: Time, sweep: &mut OpenSweep, pace: &mut Pace) {
        let elapsed = now - sweep.started_at;
        let (number, hosts) =
            (sweep.signed.sweep.serial.number, sweep.receipts.topology.hosts.len());
        let is_current = self.cut_at.is_none_or(|at| at < sweep.started_at);
        let is_overloaded = sweep.strain == Strain::Overloaded;
        // A lone query is no load that could be shed.
        if sweep.is_too_much() && sweep.is_shared() {
            self.too_much = self.too_much.max(Some((number, sweep.started_at)));
            if is_current {
                self.cut_at = Some(now);
                pace.cut(hosts, sweep.load);
            }
        }
        sweep.has_shown_queue |= is_overloaded;
        let is_due = elapsed >= sweep.spread + sweep.median_trip + TUNING.queueing;
        // A question that starts now needs the latest measure, and the first flows do not give it.
        if is_due && (!sweep.has_shown_queue || self.busy.iter().any(|it| it.0 == number)) {
            self.median_trip = sweep.measured_trip();
        }
        if is_due && !sweep.has_shown_queue {
            // A fleet that never replies is not behind, but dark. And the first flows to be heard
            // do not speak for the rest.
            let verdict = sweep.is_behind().filter(|&it| it || !sweep.is_busy());
            let verdict = verdict.or(sweep.is_answered().then_some(false));
            if let Some(is_behind) = verdict {
                sweep.has_shown_queue = true;
                sweep.was_behind = is_behind && sweep.knows_trips;
                if is_current {
                    pace.follow(sweep.queries.len(), is_behind);
                }
            }
        }
        let longest = if pace.is_behind() { LONGEST_WHILE_BEHIND } else { MAX_QUEUE_WAIT };
        let is_done = || elapsed >= longest || !sweep.is_busy() || sweep.is_over(now);
        // An overloaded fleet has to get through the sweep, even if that is too late for its answers.
        let has_left = || !sweep.is_working(now) && (!is_overloaded || is_done());
        if let Some(at) = self.in_flight.iter().position(|it| it.0 == number).filter(|_| has_left())
        {
            self.in_flight.remove(at);
            if is_current && !sweep.is_too_much() && !sweep.is_silent() {
                pace.adjust((hosts, sweep.queries.len()), sweep.load, sweep.strain >= Strain::Late);
            }
            let (queries, unheard) = (sweep.queries.len(), sweep.receipts.counts().unheard);
            let (load, strain, choked) = (sweep.load, sweep.strain, sweep.is_choked);
            tracing::debug!(
                number,
                queries,
                ?elapsed,
                unheard,
                load,
                ?strain,
                choked,
                ?pace,
                "swept"
            );
        }
        let at = self.busy.iter().position(|it| it.0 == number);
        if let Some(at) = at.filter(|_| is_done()) {
            self.busy.remove(at);
            // A sweep that needs hardly any spread is too small to hold a machine up.
            self.was_slow = sweep.spread > TUNING.queueing
                && elapsed > sweep.spread + sweep.median_trip + 2 * TUNING.queueing;
            self.sweep_time =
                (self.sweep_time * 3 + elapsed.clamp(sweep.spread, MAX_QUEUE_WAIT)) / 4;
        }
    }
}
=======
/// Checks that fall due together get this long to reach the queue.
const CHECKS_GATHER_FOR: Duration = Duration::from_millis(30);
/// A sweep of nothing but checks comes no sooner than this after any other, so that most checks go
/// with analysts' questions.
const CHECKS_APART: Duration = Duration::from_millis(400);
>>>>>>> draft

impl Querier {
    /// A sweep that ran out of time would look like an attack. If the fleet cannot take all the questions, it
    /// gets those that have the most time left.
    pub(super) fn time_needed(&self) -> Duration {
<<<<<<< HEAD
        let queries = self.queue.len().min(self.width());
        let spread = self.fleet.pace.spread(self.topology.hosts.len(), queries);
        let last_flow = spread + self.schedule.median_trip + TUNING.queueing;
        let queue = TUNING.longest_outage / 2 * u32::from(self.fleet.pace.was_overloaded());
        let needed = last_flow.max(5 * TUNING.initial_rtt) + TUNING.longest_outage + queue;
        if self.fleet.hiding.is_some() { needed.min(NEEDED_WHILE_HIDDEN) } else { needed }
||||||| 9816bd34
        let queries = self.queue.len().min(self.width());
        let spread = self.fleet.pace.spread(self.topology.hosts.len(), queries);
        let last_flow = spread + self.schedule.median_trip + TUNING.queueing;
        let queue = TUNING.longest_outage / 2 * u32::from(self.fleet.pace.was_overloaded());
        last_flow.max(5 * TUNING.initial_rtt) + TUNING.longest_outage + queue
=======
        let limits = &self.fleet.limits;
        let is_full = limits.is_narrowed() && self.queue.len() >= limits.width();
        TUNING.lag
            + TUNING.long_patience
            + if is_full { TUNING.wary_patience } else { Duration::ZERO }
>>>>>>> draft
    }

    /// How long the next sweep will keep the fleet busy.
    pub(super) fn sweep_time(&self) -> Duration {
        let queries = self.queue.len().min(self.fleet.limits.width());
        self.fleet.limits.spread(self.topology.hosts.len(), queries) + self.fleet.limits.busy_for
    }

    pub fn pace(&self) -> Pace {
        self.fleet.limits.pace()
    }

    /// Takes the sweeper's pace, to start from if this querier has to sweep.
    pub fn set_pace(&mut self, pace: Pace) {
        self.fleet.limits.set_pace(pace);
    }

    /// About how many more questions could be started in time.
    pub fn room(&self, now: Time) -> usize {
        self.queue.room(self.sweeps_in_time(now), self.fleet.limits.width())
    }

    /// Whether an asker with `held` questions in flight may add this one.
    pub fn is_fair_share(&self, now: Time, held: usize, prompt: &Prompt) -> bool {
        is_fair_share(
            held,
            self.queue.room_for(prompt, self.sweeps_in_time(now), self.fleet.limits.width()),
        )
    }

    /// The questions that have yet to start.
    pub fn queued(&self) -> impl Iterator<Item = Ticket> {
        self.queue.tickets()
    }

    fn sweeps_in_time(&self, now: Time) -> usize {
        let later = MAX_QUEUE_WAIT.div_duration_f64(self.sweep_time().min(TUNING.lag)) as usize;
        1 + if now < self.fleet.overload.until(Stage::Overloaded) { later.min(1) } else { later }
    }

<<<<<<< HEAD
    fn width(&self) -> usize {
        self.width_beside(0.0)
    }

    /// Hidden stores slow the pace as a queue would, so it then says nothing of how much the fleet can take.
    fn width_beside(&self, load: f64) -> usize {
        match self.fleet.hiding {
            Some(_) => Verdicts::MAX_QUERIES,
            None => self.fleet.pace.width_beside(self.topology.hosts.len(), load),
        }
||||||| 9816bd34
    fn width(&self) -> usize {
        self.fleet.pace.width_beside(self.topology.hosts.len(), 0.0)
=======
    /// Whether nobody waits for a sweep that has begun.
    pub(super) fn has_no_caller(&self) -> bool {
        let mut queries = self.sweeps.iter().flat_map(|it| &it.queries);
        queries.all(|it| it.is_answered || it.request.callers.is_empty())
>>>>>>> draft
    }

<<<<<<< HEAD
    /// The most queries in a sweep that starts now.
    fn free_width(&self) -> usize {
        self.width_beside(self.schedule.load())
    }

    /// When the next sweep should start. `None` if there is nothing to ask, or the fleet is busy.
||||||| 9816bd34
    /// The most queries in a sweep that starts now.
    fn free_width(&self) -> usize {
        self.fleet.pace.width_beside(self.topology.hosts.len(), self.schedule.load())
    }

    /// When the next sweep should start. `None` if there is nothing to ask, or the fleet is busy.
=======
    /// When the next sweep should start. `None` if there is nothing to ask, or the fleet is overloaded.
>>>>>>> draft
    pub(super) fn next_start(&self) -> Option<Time> {
        let idle_at = self.idle_sweep.or(self.recheck).map(|(due, _)| due);
        let checks_at = (self.queue.checks_since())
            .map(|it| (it + CHECKS_GATHER_FOR).max(self.started_at + CHECKS_APART));
        let asked_at = (self.queue.len() > 0).then(Time::default);
        let wanted = [asked_at, checks_at, idle_at].into_iter().flatten().min()?;
        // A few late stores do not hold up a question that is most likely about others.
        let matters = if self.queue.has_narrow() { Busy::Fleet } else { Busy::FewStores };
        let (limits, mut busy) =
            (&self.fleet.limits, self.sweeps.iter().filter(|it| it.busy >= matters));
        let overload = &self.fleet.overload;
        // A fleet with a backlog is left to work it off, but is tried now and then.
        let tried_at = self.started_at
            + if overload.extent == Extent::FewStores && matters == Busy::Fleet {
                TUNING.lag
            } else {
                3 * TUNING.long_patience
            };
        // Sweeps that have been answered hold no lone question for so long that it would be refused.
        let is_alone = self.queue.len() == 1 && self.has_no_caller();
        // Nor do some late stores hold a narrow one that long.
        let is_elsewhere = overload.extent != Extent::Fleet && matters == Busy::Fleet;
        let tried_at = self
            .queue
            .next_late(self.time_needed())
            .filter(|_| is_alone || is_elsewhere)
            .map_or(tried_at, |it| it.min(tried_at));
        let open = busy.clone().flat_map(|it| &it.queries).filter(|it| !it.is_answered);
        let load = weight(open.map(|it| it.is_quiet()));
        let Some(last) = busy.next_back() else {
            return Some(wanted.max(overload.until(Stage::Overloaded).min(tried_at)));
        };
        let is_crowded = load > MODEST_WIDTH && last.wake_at() < overload.until(Stage::Crowded);
        // It is better to refuse the oldest questions than to spoil both sweeps.
        let is_behind = load > 2 && (last.is_backlogged() || limits.is_narrowed());
        if is_crowded || is_behind || overload.was_lately(Stage::Overloaded, last.wake_at()) {
            return Some(wanted.max(tried_at));
        }
        // On a quiet fleet, a question should not wait for the one before it.
        let is_quiet = busy.next().is_none()
            && limits.is_light(self.topology.hosts.len(), last.weight().max(self.queue.len()))
            && (limits.busy_for < last.median_trip + TUNING.short_patience || last.has_the_bulk());
        let all_started_at = last.started_at + last.spread;
        let held_until = all_started_at + LONGEST_HOLD;
        // A caller in a hurry cannot make sweeps come much faster than the fleet takes them.
        let checks_late = checks_at.map(|it| it.max(self.started_at + 2 * TUNING.lag));
        let needed = self.time_needed().max(last.spread + TUNING.flow_time);
        let at_last = self.queue.next_late(needed).or(checks_late)?.max(
            all_started_at
                + if load > 2 { limits.busy_for.min(TUNING.lag) * 3 / 4 } else { Duration::ZERO },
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
        let is_idle = self.idle_sweep.or(self.recheck).is_some_and(|(due, _)| due <= now);
        let mut requests = match self.fleet.overload.needs_a_test(now) {
            _ if is_idle && self.queue.len() == 0 => Vec::new(),
            true => Vec::from_iter(self.queue.take_newest(now)),
            false => self.queue.take(now, &self.fleet.limits),
        };
        // Only witnesses show which relays drop, so quiet checks do not put off the idle sweep.
        let is_quiet = !requests.is_empty() && requests.iter().all(Request::is_quiet);
        let every = if self.idle_sweep.is_some() { TUNING.idle_sweep_every } else { RECHECK_EVERY };
        if let Some(timer) =
            self.idle_sweep.as_mut().or(self.recheck.as_mut()).filter(|_| !is_quiet)
        {
            let (due, (asked_at, unix_ms)) = *timer;
            // The interval is random, so that relays cannot recognise an idle sweep by its timing.
            timer.0 = now + every.mul_f64(self.rng.random_range(0.7..1.3));
            let idle = Request {
                callers: Vec::new(),
                prompt: IDLE_QUESTION.into(),
                scope: Scope::new(self.topology(), IDLE_QUESTION)
                    .expect("it reads no label")
                    .into(),
                is_narrow: false,
                came_alone: true,
                asked_at: now,
                unix_ms: unix_ms + (now - asked_at).as_millis() as u64,
                deadline: now + TUNING.sweep_lifetime * 3 / 4,
            };
            if requests.is_empty() && due <= now {
                requests.push(idle);
                self.queue.fill(now, &mut requests, &self.fleet.limits);
            }
        }
        let (serial, topology) = (self.next_serial, Arc::clone(&self.topology));
        self.fleet.forget_returns(now, &topology);
        self.next_serial.number += 1;
        let own = self.sweeps.iter().filter(|it| it.takeovers() == 0);
        let behind = own.map(|it| serial.number - it.signed.sweep.serial.number);
        let behind = behind.max().unwrap_or(0).try_into().unwrap_or(u8::MAX);
        let mut sweep =
            OpenSweep::new(now, (serial, behind, requests), topology, &self.fleet, &mut self.rng);

        Arc::make_mut(&mut sweep.receipts).runs_of_backup = self.fleet.runs.of_backup.clone();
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
