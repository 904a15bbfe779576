//! Which queriers sweep for one question, and whose answer its caller gets.
//!
//! 1. Ask the sweeper. With none, or if the call fails, wait briefly for another, and then sweep alone.
//! 2. Ask each new sweeper, which has the question's sweep already, unless the last is finishing that.
//!    Never ask again because one is slow: overload would then start a second sweep, and a third.
//! 3. Keep every attempt open, since a sweeper that was replaced may only have frozen.
//! 4. Take the first answer that stands, whatever its status. So nothing replaces a sound `suspect`.
//! 5. An answer does not stand if a querier's trouble cost it time. It may still be given when no
//!    better one is coming, but never to blame hosts.
//! 6. Nor are hosts blamed by a sweep that had too little time, and was still waiting for them.

use std::time::Duration;

use tallyproof_sketch::Status;

use crate::{Time, succession::TAKEN_OVER_AFTER, tuning::TUNING};

/// A caller who allows this long is told of missing hosts. Relays can keep a sweep waiting, so with the
/// usual time here they could have a caller refused who has only had to leave a frozen querier.
const TIME_TO_BLAME: Duration = Duration::from_millis(2200);

/// Kept back from a forwarded question's time, for the reply to travel.
pub const REPLY_TRAVEL: Duration = Duration::from_millis(100);
/// A sweep with less time than this is seldom worth starting.
pub const TIME_TO_ASK_AGAIN: Duration = Duration::from_millis(1000);
/// A resumed sweep may go on for this much longer, out of the time that its callers have kept for saving.
pub const OVERTIME: Duration = Duration::from_millis(250);
/// Enough for the second in line to take over.
const SUCCESSOR_DUE: Duration = Duration::from_millis(800);
const MOST_SWEEPERS_ASKED: usize = 3;

/// One question, at the querier that took it. `Id` names queriers, `A` is an answer and `R` a refusal.
///
/// The driver does what [`Self::next`] says, and reports on the attempts. They are numbered from 0.
pub struct Forwarding<Id, A, R> {
    own: Id,
    times: Times,
    attempts: Vec<Attempt<Id>>,
    /// Until when the next attempt waits for a sweeper.
    waits_until: Option<Time>,
    /// Whether some querier has refused it for now.
    was_busy: bool,
    was_answered: bool,
    /// Whether this querier has lacked a sweeper, or has had another than one that it asked. A call
    /// that fails does not show that: a busy sweeper's calls time out too.
    has_lost_a_sweeper: bool,
    finishing: Option<Id>,
    /// The best reply so far.
    reply: (Worth, Result<A, Refused<R>>),
}

#[derive(Clone, Copy)]
pub struct Times {
    pub asked_at: Time,
    /// When the fleet's time is up.
    pub collect_until: Time,
    pub reply_by: Time,
}

#[derive(Debug, PartialEq)]
pub enum Step<Id, A, R> {
    /// Start the next attempt, and call [`Forwarding::next`] again.
    Ask {
        sweeper: Sweeper<Id>,
        within: Duration,
    },
    /// Call again at this time, or when an attempt has ended or the sweeper has changed.
    WaitUntil(Time),
    Reply(Result<A, Refused<R>>),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sweeper<Id> {
    /// It may be this querier.
    Reigning(Id),
    /// This querier, for lack of a sweeper.
    Alone,
}

/// How an attempt ended.
pub enum Outcome<A, R> {
    Answered(A, Circumstances),
    /// Another sweep would only add to the trouble.
    Busy(R),
    /// No querier would take this question.
    Invalid(R),
    /// The call failed, or its querier is not the sweeper any more.
    Failed,
}

#[derive(Clone, Copy)]
pub struct Circumstances {
    pub status: Status,
    /// Whether it went by what the ledger knew of the fleet. Any other answer says so, and is not saved.
    pub is_current: bool,
    pub took: Duration,
    /// Whether its querier noticed that it had been frozen.
    pub was_interrupted: bool,
    /// Whether its time ended while hosts that it lacks could still have come.
    pub ran_out_of_time: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Refused<R> {
    BySweeper(R),
    /// It ended, froze or was cut off.
    SweeperLost,
    /// It was in touch throughout, but did not reply in time.
    SweeperLate,
    /// The fleet had too little time.
    OutOfTime,
}

/// Of a reply, from least to most.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Worth {
    Refusal,
    OutOfTouch,
    /// It may lack hosts that more time would have brought.
    Hurried,
    Stands,
}

struct Attempt<Id> {
    sweeper: Sweeper<Id>,
    began: Time,
    /// When this querier first saw that it had no such sweeper any more.
    replaced_at: Option<Time>,
    is_open: bool,
}

impl<Id> Attempt<Id> {
    fn is_live(&self) -> bool {
        self.is_open && self.replaced_at.is_none()
    }
}

impl<Id: Copy + PartialEq, A, R> Forwarding<Id, A, R> {
    pub fn new(own: Id, times: Times) -> Self {
        let reply = (Worth::Refusal, Err(Refused::SweeperLost));
        Self {
            own,
            times,
            attempts: Vec::new(),
            waits_until: None,
            was_busy: false,
            was_answered: false,
            has_lost_a_sweeper: false,
            finishing: None,
            reply,
        }
    }

    /// Says which former sweeper is still answering the questions that it was given, if any is.
    pub fn set_finishing(&mut self, finishing: Option<Id>) {
        self.finishing = finishing;
    }

    /// `reigning` is the sweeper, if one is in reach.
    pub fn next(&mut self, now: Time, reigning: Option<Id>) -> Step<Id, A, R> {
        let Times { collect_until, reply_by, .. } = self.times;
        let first = self.attempts.first().map(|it| it.sweeper);
        self.has_lost_a_sweeper |=
            reigning.is_none_or(|id| first.is_some_and(|it| it != Sweeper::Reigning(id)));
        if self.reply.0 == Worth::Stands {
            return self.finish();
        }
        if let Some(until) = self.awaits_last_attempt(now, reigning) {
            return Step::WaitUntil(until);
        }
        if !self.may_ask(now, reigning) {
            let may_thaw = now < reply_by && self.attempts.iter().any(|it| it.is_open);
            return match self.reply.0 {
                Worth::Refusal if may_thaw => Step::WaitUntil(reply_by),
                _ => self.finish(),
            };
        }

        let last = self.attempts.last();
        let is_new = |it: &Sweeper<Id>| last.is_none_or(|last| last.sweeper != *it);
        // A querier that knows of no sweeper has already waited for a successor.
        let patience = if reigning.is_some() { SUCCESSOR_DUE } else { Duration::ZERO };
        let limit = collect_until.min(now + patience);
        let waits_until = *self.waits_until.get_or_insert(limit);
        let sweeper = match reigning.map(Sweeper::Reigning).filter(is_new) {
            Some(sweeper) if self.attempts.len() < MOST_SWEEPERS_ASKED => sweeper,
            _ if now < waits_until => return Step::WaitUntil(waits_until),
            _ => Sweeper::Alone,
        };
        self.waits_until = None;
        self.attempts.push(Attempt { sweeper, began: now, replaced_at: None, is_open: true });
        let travel = if self.is_here(sweeper) { Duration::ZERO } else { REPLY_TRAVEL };
        let within = (collect_until - now).saturating_sub(travel);
        Step::Ask { sweeper, within }
    }

    /// Whether the question had to be asked again, because its sweeper was lost.
    pub fn was_moved(&self) -> bool {
        self.has_lost_a_sweeper && self.attempts.len() > 1
    }

    pub fn ended(&mut self, now: Time, attempt: usize, outcome: Outcome<A, R>) {
        debug_assert!(self.attempts[attempt].is_open, "an attempt ends once");
        self.attempts[attempt].is_open = false;
        let (answer, worth) = match outcome {
            Outcome::Answered(answer, it) => (answer, self.judge(now, &self.attempts[attempt], it)),
            Outcome::Failed => return,
            Outcome::Busy(why) => {
                self.was_busy = true;
                return self.offer(Worth::Refusal, Err(Refused::BySweeper(why)));
            }
            Outcome::Invalid(why) => {
                return self.offer(Worth::Stands, Err(Refused::BySweeper(why)));
            }
        };
        self.was_answered = true;
        match worth {
            Ok(worth) => self.offer(worth, Ok(answer)),
            Err(why) => self.offer(Worth::Refusal, Err(why)),
        }
    }

    /// The first reply that stands is final. Of lesser ones that are worth the same, the later is kept.
    fn offer(&mut self, worth: Worth, reply: Result<A, Refused<R>>) {
        if self.reply.0 != Worth::Stands && worth >= self.reply.0 {
            self.reply = (worth, reply);
        }
    }

    fn judge(
        &self,
        now: Time,
        attempt: &Attempt<Id>,
        answer: Circumstances,
    ) -> Result<Worth, Refused<R>> {
        let ran_for = |until: Time| (until - attempt.began).saturating_sub(TAKEN_OVER_AFTER);
        let froze = attempt.replaced_at.is_some_and(|at| ran_for(at) < answer.took);
        if froze || !answer.is_current {
            return answer.worth_if_cut_short().ok_or(Refused::SweeperLost);
        }
        let until = self.times.collect_until;
        let was_resumed = answer.took > now - attempt.began;
        let had = (until - attempt.began).max(answer.took.saturating_sub(TAKEN_OVER_AFTER));
        let had_under = |time| answer.was_interrupted || had < time;
        let began_late = !was_resumed && attempt.began - self.times.asked_at > REPLY_TRAVEL;
        let fair_time = if began_late { TUNING.usual_time } else { TIME_TO_BLAME };
        let used_it_all = until - now < REPLY_TRAVEL * 3 / 2;
        match answer.status {
            Status::Suspect if answer.ran_out_of_time && had_under(fair_time) => {
                Err(Refused::OutOfTime)
            }
            Status::Suspect => Ok(Worth::Stands),
            _ if used_it_all && had_under(self.half_the_time()) => Ok(Worth::Hurried),
            _ => Ok(Worth::Stands),
        }
    }

    /// When to look again, unless the querier that was last asked is lost or out of time.
    fn awaits_last_attempt(&mut self, now: Time, reigning: Option<Id>) -> Option<Time> {
        let (is_here, reply_by) =
            (self.is_here(self.attempts.last()?.sweeper), self.times.reply_by);
        let last = self.attempts.last_mut()?;
        let is_replaced = match (last.sweeper, reigning) {
            (Sweeper::Alone, _) => false,
            (Sweeper::Reigning(asked), _) if Some(asked) == self.finishing => false,
            (Sweeper::Reigning(asked), Some(reigning)) => asked != reigning,
            (_, None) => !is_here,
        };
        last.replaced_at = last.replaced_at.or(Some(now)).filter(|_| is_replaced);
        last.is_live().then_some(())?;
        // A querier's own sweep always ends.
        if is_here {
            Some(reply_by.max(now + REPLY_TRAVEL))
        } else {
            (now < reply_by).then_some(reply_by)
        }
    }

    fn may_ask(&self, now: Time, reigning: Option<Id>) -> bool {
        let Some(last) = self.attempts.last() else { return true };
        // A successor may have the answer ready, so it is asked however late.
        let needed = if self.was_answered { TIME_TO_ASK_AGAIN } else { Duration::ZERO };
        let has_another = last.sweeper != Sweeper::Alone
            || reigning.is_some() && self.attempts.len() < MOST_SWEEPERS_ASKED;
        has_another && !self.was_busy && now + needed < self.times.collect_until
    }

    fn finish(&mut self) -> Step<Id, A, R> {
        Step::Reply(match std::mem::replace(&mut self.reply.1, Err(Refused::SweeperLost)) {
            Err(Refused::SweeperLost) if !self.has_lost_a_sweeper => Err(Refused::SweeperLate),
            reply => reply,
        })
    }

    fn is_here(&self, sweeper: Sweeper<Id>) -> bool {
        [Sweeper::Alone, Sweeper::Reigning(self.own)].contains(&sweeper)
    }

    fn half_the_time(&self) -> Duration {
        (self.times.collect_until - self.times.asked_at) / 2
    }
}

impl Circumstances {
    /// The hosts that its querier did not wait for must not be blamed in a saved answer.
    fn worth_if_cut_short(self) -> Option<Worth> {
        match self.status {
            _ if !self.is_current => Some(Worth::OutOfTouch),
            Status::Verified => Some(Worth::Hurried),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests;
