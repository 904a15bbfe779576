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
    pace::{Pace, SMALL_LOAD, work},
    queue::{Request, Ticket},
    scope::Scope,
    sweep::{OpenSweep, Strain},
};
use crate::{Time, tuning::TUNING, wire::Prompt};

/// The question that is asked when the fleet is idle. Relays cannot tell it from a real question
/// that no host matches.
const IDLE_QUESTION: &str = "false";

/// A question is accepted only if its sweep is expected to start within this time. Unless the whole
/// fleet is behind, no sweep is busy for longer, so relays that keep their stores late can only space
/// sweeps this far apart.
const MAX_QUEUE_WAIT: Duration = Duration::from_millis(1600);

/// A querier that lost the lead for hearing nobody sweeps this often, until it hears somebody.
pub const RECHECK_EVERY: Duration = Duration::from_secs(45);

/// A fleet that has fallen behind is given up to this long to get through each sweep.
const LONGEST_WHILE_BEHIND: Duration = Duration::from_secs(4);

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

impl Querier {
    /// How long the next sweep needs, with some slack. One that ran out of time would look like an
    /// attack. Even the last flow to start must have the time to wait out an outage.
    pub(super) fn time_needed(&self) -> Duration {
        let queries = self.queue.len().min(self.width());
        let spread = self.fleet.pace.spread(self.topology.hosts.len(), queries);
        let last_flow = spread + self.schedule.median_trip + TUNING.queueing;
        let queue = TUNING.longest_outage / 2 * u32::from(self.fleet.pace.was_overloaded());
        let needed = last_flow.max(5 * TUNING.initial_rtt) + TUNING.longest_outage + queue;
        if self.fleet.hiding.is_some() { needed.min(NEEDED_WHILE_HIDDEN) } else { needed }
    }

    /// Whether a sweep is queued behind earlier ones: the last was too much, or it has heard nobody while
    /// a late one is still being answered. This is not handed on, so it cannot keep itself going.
    pub(super) fn has_backlog(&self, sweep: &OpenSweep) -> bool {
        let is_next = |(number, started_at): (u32, Time)| {
            number + 1 == sweep.signed.sweep.serial.number
                && sweep.started_at - started_at < TUNING.sweep_lifetime
        };
        let is_ahead = |it: &OpenSweep| {
            it.started_at < sweep.started_at && it.strain >= Strain::Late && !it.is_answered()
        };
        self.schedule.too_much.is_some_and(is_next)
            || (sweep.is_silent() && self.sweeps.iter().any(is_ahead))
    }

    pub fn pace(&self) -> Pace {
        self.fleet.pace
    }

    /// Takes the leader's pace, to start from if this querier has to sweep.
    pub fn set_pace(&mut self, pace: Pace) {
        self.fleet.pace = pace;
    }

    /// About how many more questions could be started in time.
    pub fn room(&self, now: Time) -> usize {
        self.queue.room(self.sweeps_in_time(now), self.width())
    }

    /// Whether an asker with `held` questions in flight may add this one.
    pub fn is_fair_share(&self, now: Time, held: usize, prompt: &Prompt) -> bool {
        is_fair_share(held, self.queue.room_for(prompt, self.sweeps_in_time(now), self.width()))
    }

    /// The questions that have yet to start.
    pub fn queued(&self) -> impl Iterator<Item = Ticket> {
        self.queue.tickets()
    }

    fn sweeps_in_time(&self, now: Time) -> usize {
        let Schedule { sweep_time, started_at, free_at, .. } = self.schedule;
        let next_at = if self.schedule.is_free() { started_at } else { free_at };
        let left = MAX_QUEUE_WAIT.saturating_sub(next_at - now);
        let gap = sweep_time.max(TUNING.initial_rtt);
        1 + left.div_duration_f64(gap) as usize
    }

    fn width(&self) -> usize {
        self.width_beside(0.0)
    }

    /// Hidden stores slow the pace as a queue would, so it then says nothing of how much the fleet can take.
    fn width_beside(&self, load: f64) -> usize {
        match self.fleet.hiding {
            Some(_) => Verdicts::MAX_QUERIES,
            None => self.fleet.pace.width_beside(self.topology.hosts.len(), load),
        }
    }

    /// The most queries in a sweep that starts now.
    fn free_width(&self) -> usize {
        self.width_beside(self.schedule.load())
    }

    /// When the next sweep should start. `None` if there is nothing to ask, or the fleet is busy.
    pub(super) fn next_start(&self) -> Option<Time> {
        // Sweeps that have been answered hold no lone question for so long that it would be refused.
        let is_alone = self.queue.len() == 1 && self.sweeps.iter().all(OpenSweep::is_answered);
        let at_last = self.queue.next_late(self.time_needed()).filter(|_| is_alone);
        // Nor is a small load held back for long, unless it has proved too much.
        let load = self.schedule.load() + work(self.topology.hosts.len(), self.queue.len());
        let is_small =
            load <= SMALL_LOAD && self.fleet.pace.has_room(load) && self.queue.fits_one_sweep();
        let soon = self.queue.next_late(self.time_needed() + TUNING.longest_outage);
        self.next_turn().or(at_last).into_iter().chain(soon.filter(|_| is_small)).min()
    }

    fn next_turn(&self) -> Option<Time> {
        // Each sweep costs every host something, so one that would leave questions behind waits.
        (self.free_width() >= self.queue.len().clamp(1, self.width().div_ceil(2))).then_some(())?;
        let idle_at = self.idle_sweep.or(self.recheck).map(|(due, _)| due);
        let wanted = if self.queue.len() > 0 { Some(Time::default()) } else { idle_at };
        // A fleet that is behind gets one sweep at a time, unless that is all that is being asked of it.
        let can_overlap = !self.fleet.pace.is_behind() || self.queue.len() == 1;
        let start = match self.schedule.busy.len() {
            _ if self.schedule.is_free() => wanted?,
            // One busy sweep holds no question for so long that it would be refused.
            1 if can_overlap => self.queue.next_late(self.time_needed())?,
            _ => return None,
        };
        Some(start.max(self.schedule.started_at))
    }

    pub(super) fn start_sweep(&mut self, now: Time) {
        let late_by = now - self.queue.next_late(self.time_needed()).unwrap_or(now);
        let mut requests = self.queue.take(self.free_width().max(1));
        let every = if self.idle_sweep.is_some() { TUNING.idle_sweep_every } else { RECHECK_EVERY };
        if let Some(timer) = self.idle_sweep.as_mut().or(self.recheck.as_mut()) {
            let (due, (asked_at, unix_ms)) = *timer;
            // The interval is random, so that relays cannot recognise an idle sweep by its timing.
            timer.0 = now + every.mul_f64(self.rng.random_range(0.7..1.3));
            let idle = Request {
                callers: Vec::new(),
                prompt: IDLE_QUESTION.into(),
                scope: Scope::new(self.topology(), IDLE_QUESTION)
                    .expect("it reads no label")
                    .into(),
                asked_at: now,
                unix_ms: unix_ms + (now - asked_at).as_millis() as u64,
                deadline: now + TUNING.sweep_lifetime * 3 / 4,
            };
            requests.extend((requests.is_empty() && due <= now).then_some(idle));
        }
        let (serial, topology) = (self.next_serial, Arc::clone(&self.topology));
        self.fleet.forget_returns(now, &topology);
        self.next_serial.number += 1;
        let is_light = self.fleet.pace.is_light(topology.hosts.len(), requests.len());
        let behind = self.sweeps.iter().map(|it| serial.number - it.signed.sweep.serial.number);
        let behind = behind.max().unwrap_or(0).try_into().unwrap_or(u8::MAX);
        let mut sweep = OpenSweep::new(
            now,
            (serial, behind, requests),
            (topology, late_by),
            &self.fleet,
            &mut self.rng,
        );
        self.schedule.started_at = now + sweep.spread;
        self.schedule.free_at =
            now + self.schedule.sweep_time.max(sweep.spread + TUNING.initial_rtt);
        self.schedule.busy.push((serial.number, is_light));
        let hosts = sweep.receipts.topology.hosts.len();
        self.schedule.in_flight.push((serial.number, work(hosts, sweep.queries.len())));
        Arc::make_mut(&mut sweep.receipts).runs_of_backup = self.fleet.runs.of_backup.clone();
        self.sweeps.push(sweep);
        let open = Vec::from_iter(self.sweeps.iter_mut().filter(|it| it.is_working(now)));
        // An idle sweep gives no reason to refuse a question.
        let asked =
            open.iter().filter(|it| it.queries.iter().any(|it| !it.request.callers.is_empty()));
        let load = asked.map(|it| work(hosts, it.queries.len())).sum();
        open.into_iter().for_each(|sweep| sweep.load = sweep.load.max(load));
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
