//! Stands in for a querier's service, which forwards questions to the leader by the shipped rules.
//!
//! Calls between queriers take no time and are never lost. An election takes [`ELECTION`], and no leader
//! gives way of its own accord.

use std::{collections::BTreeMap, time::Duration};

use tallyproof_protocol::{
    Ticket, Time,
    forwarding::{
        Circumstances, Forwarding, Lead, Outcome, REPLY_TRAVEL, SILENCE_NOTICED, Step, Sweeper,
        Times,
    },
};
use tallyproof_registry::QuerierId;
use tallyproof_sketch::{Answer, AskOptions, Evidence};

use super::{BUDGET, Reply, World, world::Liveness};

/// From the loss of a leader until the others follow its successor.
const ELECTION: Duration = Duration::from_millis(800);
/// From the loss of a leader until the others stop waiting for a successor.
const SUCCESSOR_DUE: Duration = Duration::from_millis(1200);
/// What a late reply may take of the time that is kept for saving.
const LATE_REPLY: Duration = Duration::from_millis(750);

type Answered = (Answer, Evidence);

/// `Q` is what the caller knows of a question. The service's own querier must keep running.
pub struct Service<Q> {
    own: QuerierId,
    /// The latest leader, and when its forerunner was lost.
    lead: (Option<QuerierId>, Option<Time>),
    open: Vec<Question<Q>>,
}

struct Question<Q> {
    callers: Q,
    expression: String,
    options: AskOptions,
    forwarding: Forwarding<QuerierId, Answered, ()>,
    attempts: usize,
    calls: BTreeMap<Ticket, Call>,
}

struct Call {
    attempt: usize,
    querier: QuerierId,
    began: Time,
    heard_at: Time,
    /// It waits here while its querier is out of reach.
    reply: Option<Reply>,
}

/// A question, when it had its reply, and the answer unless it was refused.
pub type Served<Q> = (Q, Time, Option<Answered>);

impl<Q> Service<Q> {
    pub fn new(world: &World<'_>, own: QuerierId) -> Self {
        Self { own, lead: (world.ledger.leader, None), open: Vec::new() }
    }

    /// The question leaves at the next [`Self::advance`].
    pub fn ask(&mut self, now: Time, expression: String, options: AskOptions, callers: Q) {
        let collect_until = now + BUDGET + REPLY_TRAVEL;
        let times = Times { asked_at: now, collect_until, reply_by: collect_until + LATE_REPLY };
        let (forwarding, calls) = (Forwarding::new(self.own, times), BTreeMap::new());
        self.open.push(Question { callers, expression, options, forwarding, attempts: 0, calls });
    }

    /// Takes the election that has just begun to be over.
    pub fn skip_election(&mut self, world: &World<'_>) {
        self.lead = (world.ledger.leader, None);
    }

    /// Each open question, with the attempts that are under way for it.
    pub fn open(&mut self) -> impl Iterator<Item = (&mut Q, Vec<(QuerierId, Ticket)>)> {
        self.open.iter_mut().map(|it| {
            (&mut it.callers, it.calls.iter().map(|(&ticket, it)| (it.querier, ticket)).collect())
        })
    }

    /// Takes all the world's replies. Call it often, since it acts on a lost leader only then.
    pub fn advance(&mut self, world: &mut World<'_>) -> Vec<Served<Q>> {
        for reply in std::mem::take(&mut world.replies) {
            if let Some(call) = self.open.iter_mut().find_map(|it| it.calls.get_mut(&reply.ticket))
            {
                call.reply = Some(reply);
            }
        }
        let lead = self.follow_lead(world);
        let liveness = Vec::from_iter(world.plan.queriers().map(|it| world.liveness(it)));
        let mut served = Vec::new();
        for mut question in std::mem::take(&mut self.open) {
            let at = question.follow_calls(world.now(), &liveness);
            match question.proceed(world, self.own, lead) {
                Some(answered) => served.push((question.callers, at, answered.ok())),
                None => self.open.push(question),
            }
        }
        served
    }

    fn follow_lead(&mut self, world: &World<'_>) -> Lead<QuerierId> {
        if self.lead.0 != world.ledger.leader {
            self.lead = (world.ledger.leader, Some(world.now()));
        }
        let (leader, lost_at) = self.lead;
        Lead {
            leader: leader.filter(|_| lost_at.is_none_or(|at| at + ELECTION <= world.now())),
            successor_due: lost_at.unwrap_or_default() + SUCCESSOR_DUE,
        }
    }
}

impl<Q> Question<Q> {
    /// Returns when the last call ended, or `now` if none has.
    fn follow_calls(&mut self, now: Time, liveness: &[Liveness]) -> Time {
        let mut ended_at = now;
        self.calls.retain(|_, call| {
            let outcome = match liveness[call.querier.index()] {
                Liveness::Dead => Some(Outcome::Failed),
                Liveness::Silent => {
                    if now - call.heard_at >= SILENCE_NOTICED {
                        self.forwarding.fell_silent(now, call.attempt);
                    }
                    None
                }
                Liveness::InReach => {
                    let heard_at = std::mem::replace(&mut call.heard_at, now);
                    call.reply.take().map(|reply| {
                        ended_at = if now - heard_at < SILENCE_NOTICED { reply.at } else { now };
                        outcome(reply, call.began)
                    })
                }
            };
            outcome.map(|it| self.forwarding.ended(ended_at, call.attempt, it)).is_none()
        });
        ended_at
    }

    /// Returns the reply, once there is one.
    fn proceed(
        &mut self,
        world: &mut World<'_>,
        own: QuerierId,
        lead: Lead<QuerierId>,
    ) -> Option<Result<Answered, ()>> {
        loop {
            let now = world.now();
            let (sweeper, within) = match self.forwarding.next(now, lead) {
                Step::WaitUntil(_) => return None,
                Step::Reply(reply) => return Some(reply.map_err(drop)),
                // The world has saved any partial answer, so the next leader learns from it anyway.
                Step::Ask { sweeper, within, partial: _ } => (sweeper, within),
            };
            let querier = if let Sweeper::Leader(it) = sweeper { it } else { own };
            let attempt = self.attempts;
            self.attempts += 1;
            match world.ask_within(querier, &self.expression, self.options.clone(), within) {
                Some(ticket) => {
                    let call = Call { attempt, querier, began: now, heard_at: now, reply: None };
                    self.calls.insert(ticket, call);
                }
                None => self.forwarding.ended(now, attempt, Outcome::Busy(())),
            }
        }
    }
}

fn outcome(
    Reply { at, answered, was_interrupted, .. }: Reply,
    began: Time,
) -> Outcome<Answered, ()> {
    let Some(answered) = answered else { return Outcome::Busy(()) };
    let (status, took) = (answered.0.status, at - began);
    let ran_out_of_time = !answered.1.statement.complete;
    let how = Circumstances { status, is_current: true, took, was_interrupted, ran_out_of_time };
    Outcome::Answered(answered, how)
}
