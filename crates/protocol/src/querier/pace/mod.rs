//! When to widen a query, when to ask again, and when to stop.
//!
//! No relay has a say in this. The roll call is a sample of the witnesses that the querier knows
//! to be on their way, and a relay cannot hurry those without hurrying the matches too.

use std::time::Duration;

use tallyproof_sketch::Cutoff;

use super::{
    note::AdmissionNote,
    overrun::SweepLoss,
    progress::Progress,
    repeats::Repeats,
    silence::Silence,
    tempo::{Tempo, Timing},
    wave_clock::{LONG_LULL, SHORT_LULL, WaveClock},
    width::{self, Finding},
};
use crate::{SCOUT_PATIENCE, Time};

/// A wave has arrived in bulk once this share of its calls is in.
const BULK: f64 = 0.7;

/// A wave with fewer calls than this cannot be timed by them.
const CALLS_TO_TIME_BY: usize = 30;

/// Used until the first wave has shown how long a round trip takes.
const ROUND_TRIP_GUESS: Duration = Duration::from_millis(300);

/// At the deadline, a wave with calls missing is unfinished if the roll call has only just passed.
const STILL_ARRIVING: Duration = Duration::from_millis(500);

/// A suspect answer is of little use, so slow witnesses are given this share of the budget.
const LAST_HOPE: f64 = 0.6;

/// A link that is out for a moment loses all the copies of a datagram, and a small fleet may have
/// no other path. But it costs little to ask, so while alarmed it is asked again this often.
const SMALL_FLEET: u32 = 5000;
const INSIST_GAP: Duration = Duration::from_millis(60);
const SHORTEST_INSISTENCE: Duration = Duration::from_secs(1);

/// With more queries than this in hand, lateness may well be load, which repeats would add to.
const FEW_RIVALS: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    WaitUntil(Time),
    /// Send a wave of the pace's new width.
    Widen,
    /// Send the last wave again.
    Repeat,
    Finish {
        complete: bool,
    },
}

pub struct Pace {
    pub width: Cutoff,
    /// The width before the last widening.
    pub narrower: Option<Cutoff>,
    /// Set once the answer may be exact, so that no witness can be spared, or some have been lost.
    pub every_path: bool,
    registered: u32,
    silence: Silence,
    asked_at: Time,
    deadline: Time,
    round_trip: Option<Duration>,
    wave: WaveClock,
    repeats: Option<Repeats>,
    /// Whether the answer would have been suspect at the last step, and until when it last was.
    was_alarmed: bool,
    last_alarmed_at: Time,
    /// How late the last call was that came in long after it was due.
    straggler_lag: Option<Duration>,
}

impl Pace {
    pub fn new(now: Time, budget: Duration, registered: u32, silence: Silence) -> Self {
        Self {
            width: width::first(registered),
            narrower: None,
            every_path: width::first(registered) == Cutoff::ALL,
            registered,
            silence,
            asked_at: now,
            deadline: now + budget,
            round_trip: None,
            wave: WaveClock::new(now, Duration::ZERO),
            repeats: None,
            was_alarmed: true,
            last_alarmed_at: now,
            straggler_lag: None,
        }
    }

    pub fn begin_wave(&mut self, now: Time, period: Duration) {
        self.wave = WaveClock::new(now, period.min(self.longest_period(now)));
    }

    /// A wave is not spread so thin that it has too little time to come back.
    fn longest_period(&self, now: Time) -> Duration {
        (self.deadline - now) * 3 / 4
    }

    pub fn period(&self) -> Duration {
        self.wave.period
    }

    /// Any sign of congestion in how the query ended. What is hidden stays hidden, but what is lost
    /// in a crush comes late, or not at all.
    pub fn congestion(&self, progress: &Progress) -> Option<AdmissionNote> {
        if progress.is_alarming && (self.has_straggled() || progress.missing == progress.summoned) {
            return Some(AdmissionNote::Crushed);
        }
        self.straggler_lag.map(AdmissionNote::Lag)
    }

    fn has_straggled(&self) -> bool {
        self.straggler_lag.is_some()
    }

    /// The share of the fleet that the latest wave asks.
    pub fn share_asked(&self) -> f64 {
        let skipped = self.narrower.filter(|_| self.repeats.is_none());
        self.width.share() - skipped.map_or(0.0, Cutoff::share)
    }

    pub fn deadline(&self) -> Time {
        self.deadline
    }

    /// How long the bulk of the latest wave took, at the moment that it has come back.
    pub fn take_timing(&mut self, now: Time, progress: &Progress) -> Option<Timing> {
        let is_news = !self.wave.has_bulk && self.can_time(progress) && progress.arrived() >= BULK;
        self.wave.has_bulk |= is_news;
        is_news.then(|| Timing {
            share_asked: self.share_asked(),
            period: self.wave.period,
            arrived: progress.arrived(),
            took: now - self.wave.sent_at,
        })
    }

    /// The share of calls that asking again would not bring in, if this query shows it. Silence
    /// that was let go unchallenged must not count, or each loss would excuse a greater one.
    pub fn lasting_silence(&self, progress: &Progress) -> Option<f64> {
        let share = progress.missing.saturating_sub(1) as f64 / progress.summoned.max(1) as f64;
        let is_telling = match &self.repeats {
            Some(repeats) => repeats.is_vain(progress) || share < self.silence.lasting,
            None => share < self.silence.lasting / 4.0,
        };
        (is_telling && !progress.is_alarming && !self.has_straggled()).then_some(share)
    }

    /// The share of calls that only a repeat brought in, if this query shows it.
    pub fn passing_silence(&self, progress: &Progress) -> Option<f32> {
        let recovered = self.repeats.as_ref().and_then(|repeats| repeats.recovered(progress));
        let may_be_late = progress.is_congested || self.has_straggled();
        (self.width == Cutoff::ALL && self.every_path && !progress.is_alarming && !may_be_late)
            .then_some(share(recovered.into_iter().flatten().sum(), progress.summoned))
    }

    /// What a sweep of the whole fleet lost at first, if this query shows it. The earlier waves'
    /// calls are kept apart: they climbed chains, which hostile relays break however slow the sweep.
    pub fn sweep_loss(&self, progress: &Progress, began_alone: bool) -> Option<SweepLoss> {
        let ([early, swept], period) = match &self.repeats {
            Some(repeats) => (repeats.recovered(progress)?, repeats.first_period),
            None => self.has_usual_silence(progress).then_some(([0, 0], self.wave.period))?,
        };
        let at_ease = (began_alone && self.narrower.is_some())
            .then(|| share(early, progress.summoned - progress.newly_summoned));
        let loss = SweepLoss { share: share(swept, progress.summoned), period, at_ease };
        (self.width == Cutoff::ALL && !self.has_straggled()).then_some(loss)
    }

    /// Whether an exact count has been asked for less often than has lately been needed.
    fn needs_another_asking(&self, now: Time, progress: &Progress) -> bool {
        let has_time = self.deadline - now > now - self.asked_at;
        let is_affordable = has_time && !progress.is_congested && !self.has_straggled();
        let sendings = self.repeats.as_ref().map_or(1, Repeats::sendings);
        let may_be_short = self.silence.may_hide_one_of(progress.matches, sendings);
        // Repeats that are still bringing calls in may well bring the last one too.
        let is_gaining =
            progress.missing > 0 && self.repeats.is_some() && !self.was_repeat_vain(progress);
        let is_cheap = has_time && self.is_cheap(progress);
        !progress.is_full && ((is_affordable && may_be_short) || (is_cheap && is_gaining))
    }

    fn is_cheap(&self, progress: &Progress) -> bool {
        self.registered <= SMALL_FLEET && progress.rivals <= FEW_RIVALS
    }

    fn was_repeat_vain(&self, progress: &Progress) -> bool {
        self.repeats.as_ref().is_some_and(|repeats| repeats.is_vain(progress))
    }

    fn can_time(&self, progress: &Progress) -> bool {
        self.repeats.is_none() && progress.newly_summoned >= CALLS_TO_TIME_BY
    }

    pub fn step(&mut self, now: Time, progress: &Progress, tempo: &Tempo) -> Step {
        let is_wide_enough = progress.is_full || self.width == Cutoff::ALL;
        let arrived = progress.arrived();
        if std::mem::replace(&mut self.was_alarmed, progress.is_alarming) {
            self.last_alarmed_at = now;
        }
        if now >= self.deadline {
            // A sample can do without its stragglers, but they may hold most of an exact count.
            let is_whole = is_wide_enough && !self.is_cut_short(now, progress);
            return Step::Finish { complete: progress.is_full || is_whole };
        }
        if arrived >= BULK {
            // After a repeat there is no telling which sending is being answered.
            let since_repeat = (now - self.wave.sent_at).max(ROUND_TRIP_GUESS);
            let took = (now - self.asked_at).min(since_repeat);
            self.round_trip.get_or_insert(took.saturating_sub(self.wave.period.mul_f64(BULK)));
        }

        // The stragglers are not worth waiting for if the bulk shows that they will not be enough.
        // That goes for a repeat too, or a relay that trickles could keep a query narrow to the end.
        if !is_wide_enough && progress.newly_summoned >= CALLS_TO_TIME_BY && arrived >= BULK {
            let earlier = self.narrower.map_or(0.0, Cutoff::share);
            let sampled = earlier + (self.width.share() - earlier) * arrived;
            let finding = self.finding(progress, sampled, 1.0);
            if finding.enough() > self.width {
                return self.widen(now, finding);
            }
        }

        if let Some(due) = self.insist_at(progress, tempo.period).filter(|_| is_wide_enough) {
            return if now < due { Step::WaitUntil(due) } else { self.repeat(now, progress) };
        }

        let is_all_in = !progress.is_alarming && self.has_usual_silence(progress);
        let settled_at = self.settled_at(now, progress, is_all_in, tempo);
        if now < settled_at {
            return Step::WaitUntil(settled_at.min(self.deadline));
        }

        let heard = 1.0 - progress.missing as f64 / progress.summoned.max(1) as f64;
        // A wave that is widened on the word of a few may be far too wide.
        if heard == 0.0 || (heard < BULK && !self.every_path) {
            self.repeat(now, progress)
        } else if !is_wide_enough {
            self.widen(now, self.finding(progress, self.width.share(), heard))
        } else if is_all_in && self.needs_another_asking(now, progress) {
            self.repeat(now, progress)
        } else if is_all_in {
            Step::Finish { complete: true }
        } else if progress.is_congested && progress.is_full && !progress.is_alarming {
            // A sample has little to gain from a repeat, and the other questions much to lose.
            Step::Finish { complete: true }
        } else if self.longest_period(now) < tempo.least_period_for(self.width.share())
            && (progress.is_alarming || !self.was_repeat_vain(progress))
        {
            // Squeezed into the time that is left, a repeat would crush itself and the others.
            Step::WaitUntil(self.deadline)
        } else {
            self.repeat_or_give_up(now, progress)
        }
    }

    /// At the deadline, whether more time would have brought in more.
    fn is_cut_short(&self, now: Time, progress: &Progress) -> bool {
        // Repeats that came back on time show loss, and no queue with more in it.
        let is_queued = now - self.last_alarmed_at < STILL_ARRIVING
            && (self.has_straggled() || self.repeats.is_none());
        let is_mending = self.repeats.as_ref().is_some_and(|repeats| repeats.is_mending(progress));
        !self.has_usual_silence(progress) && (is_queued || is_mending)
    }

    /// Rivals share the pace, so that together they stay well inside a relay's allowance.
    fn insist_at(&self, progress: &Progress, queueing: Duration) -> Option<Time> {
        let insist_until = self.repeats.as_ref()?.first_at + SHORTEST_INSISTENCE;
        let until = self.last_hope().max(insist_until).min(self.deadline);
        let due = self.wave.sent_at + INSIST_GAP * (1 + progress.rivals) + queueing;
        (progress.is_alarming && self.is_cheap(progress) && due < until).then_some(due)
    }

    fn last_hope(&self) -> Time {
        self.asked_at + (self.deadline - self.asked_at).mul_f64(LAST_HOPE)
    }

    /// When there will have been a lull long enough to say that this wave has brought all it will.
    fn settled_at(
        &mut self,
        now: Time,
        progress: &Progress,
        is_all_in: bool,
        tempo: &Tempo,
    ) -> Time {
        let round_trip = self.round_trip.unwrap_or(ROUND_TRIP_GUESS);
        let fastest = tempo.fastest_round_trip().unwrap_or(round_trip);
        self.straggler_lag = self.wave.note(now, progress.missing, fastest).or(self.straggler_lag);
        if !is_all_in {
            return self.patience_ends(progress, round_trip, tempo.period);
        }

        let mut settled_at = self.wave.tail_ends(now, progress, fastest);
        if !progress.is_full {
            // A relay that its scouts have shown to be alone asks again, and that takes this long.
            let scouts_done = self.asked_at + SCOUT_PATIENCE + round_trip * 3 / 2 + SHORT_LULL;
            settled_at = settled_at.max(scouts_done);
        }
        if !self.can_time(progress) && self.repeats.is_none() {
            settled_at = settled_at.max(self.wave.swept_at() + round_trip + 2 * SHORT_LULL);
        }
        settled_at
    }

    /// How long to wait for calls that are missing.
    fn patience_ends(&self, progress: &Progress, round_trip: Duration, queueing: Duration) -> Time {
        // A wave of which little has come back is more likely slow than lost.
        let slack = if progress.arrived() < BULK { round_trip + queueing } else { Duration::ZERO };
        let hope_ends = self.wave.hope_ends(round_trip + slack);

        // A relay that trickles must not put off a repeat that has good hope of helping.
        let is_promising = self.repeats.is_none() || !progress.is_alarming;
        let may_help = !self.every_path || (is_promising && progress.rivals <= FEW_RIVALS);
        if !may_help || progress.is_congested {
            return hope_ends;
        }
        let mut patience = (self.deadline - self.wave.swept_at()) / 2;
        if !progress.is_alarming {
            // Nearly all of the wave is back, so it is not stuck in a queue.
            patience = patience.min(3 * round_trip + LONG_LULL).max(round_trip + LONG_LULL);
        }
        hope_ends.min(self.wave.swept_at() + patience)
    }

    fn has_usual_silence(&self, progress: &Progress) -> bool {
        progress.missing <= self.silence.usual_among(progress.summoned)
    }

    fn finding(&self, progress: &Progress, sampled: f64, heard: f64) -> Finding {
        Finding { registered: self.registered, matches: progress.matches as f64, sampled, heard }
    }

    fn widen(&mut self, now: Time, finding: Finding) -> Step {
        if self.deadline - now < self.round_trip.unwrap_or(ROUND_TRIP_GUESS) {
            return Step::Finish { complete: false };
        }
        let finding = finding.cautious();
        (self.narrower, self.width) = (Some(self.width), finding.next_after(self.width));
        self.every_path |= self.width == Cutoff::ALL && finding.may_be_exact();
        self.repeats = None;
        Step::Widen
    }

    fn repeat_or_give_up(&mut self, now: Time, progress: &Progress) -> Step {
        if self.repeats.as_mut().is_none_or(|repeats| repeats.take_chance(progress)) {
            return self.repeat(now, progress);
        }
        if progress.is_alarming && now < self.last_hope() {
            return Step::WaitUntil(self.last_hope());
        }
        Step::Finish { complete: true }
    }

    fn repeat(&mut self, now: Time, progress: &Progress) -> Step {
        match &mut self.repeats {
            Some(repeats) => repeats.add(progress),
            None => {
                self.repeats = Some(Repeats::new(now, progress, self.wave.period, self.every_path))
            }
        }
        self.every_path = true;
        Step::Repeat
    }
}

fn share(part: usize, whole: usize) -> f32 {
    part as f32 / whole.max(1) as f32
}

#[cfg(test)]
mod tests;
