//! Stands in for a querier's service, which forwards questions to the sweeper by the shipped rules.

use std::time::Duration;

use tallyproof_protocol::{
    Claim, Ticket, Time,
    forwarding::{Circumstances, Forwarding, Outcome, REPLY_TRAVEL, Step, Sweeper, Times},
};
use tallyproof_registry::QuerierId;
use tallyproof_sketch::{Answer, AskOptions, Evidence};

use super::{
    BUDGET, Reply, World,
    sites::{SMALL_BYTES, Sites},
    world::Liveness,
};

/// What a late reply may take of the time that is kept for saving.
const LATE_REPLY: Duration = Duration::from_millis(750);
/// With the evidence of a hundred witnesses.
const ANSWER_BYTES: usize = 20_000;

type Answered = (Answer, Evidence);

/// `Q` is what the caller knows of a question. The service's own querier must keep running.
pub struct Service<Q> {
    own: QuerierId,
    pub sites: Sites,
    questions: u128,
    open: Vec<Question<Q>>,
}

struct Question<Q> {
    callers: Q,
    expression: String,
    options: AskOptions,
    forwarding: Forwarding<QuerierId, Answered, ()>,
    claim: Claim,
    /// By attempt. `None` once it has ended.
    calls: Vec<Option<Call>>,
}

struct Call {
    sweeper: Sweeper<QuerierId>,
    querier: QuerierId,
    began: Time,
    stage: Stage,
}

/// A request or a reply waits beyond its time while its link is cut.
enum Stage {
    Leaving { arrives_at: Time, within: Duration },
    Sweeping(Ticket),
    Returning { arrives_at: Time, outcome: Box<Outcome<Answered, ()>> },
}

/// A question, when it had its reply, and the answer unless it was refused.
pub type Served<Q> = (Q, Time, Option<Answered>);

impl<Q> Service<Q> {
    /// Returns once the queriers have a sweeper.
    pub fn new(world: &mut World<'_>, own: QuerierId) -> Self {
        Self { own, sites: Sites::new(world, own), questions: 0, open: Vec::new() }
    }

    /// The question leaves at the next [`Self::advance`].
    pub fn ask(&mut self, now: Time, expression: String, options: AskOptions, callers: Q) {
        let collect_until = now + BUDGET + REPLY_TRAVEL;
        let times = Times { asked_at: now, collect_until, reply_by: collect_until + LATE_REPLY };
        let (forwarding, calls) = (Forwarding::new(self.own, times), Vec::new());
        self.questions += 1;
        let claim = Claim(self.questions.to_be_bytes());
        self.open.push(Question { callers, expression, options, forwarding, claim, calls });
    }

    /// Each open question, with the attempts that are under way for it.
    pub fn open(&mut self) -> impl Iterator<Item = (&mut Q, Vec<(QuerierId, Ticket)>)> {
        let sweeping = |call: &Call| Some((call.querier, call.ticket()?));
        self.open.iter_mut().map(move |it| {
            (&mut it.callers, it.calls.iter().flatten().filter_map(sweeping).collect())
        })
    }

    /// Takes all the world's replies. Call it every 20 ms or so, since queriers hear each other only then.
    pub fn advance(&mut self, world: &mut World<'_>) -> Vec<Served<Q>> {
        self.sites.advance(world);
        for reply in std::mem::take(&mut world.replies) {
            let mut calls = self.open.iter_mut().flat_map(|it| &mut it.calls).flatten();
            if let Some(call) = calls.find(|it| it.ticket() == Some(reply.ticket)) {
                let arrives_at = reply.at + self.sites.trip(call.querier, self.own, ANSWER_BYTES);
                let outcome = call.outcome(Some(reply), &self.sites).into();
                call.stage = Stage::Returning { arrives_at, outcome };
            }
        }
        let mut served = Vec::new();
        for mut question in std::mem::take(&mut self.open) {
            match self.proceed(&mut question, world) {
                Some((at, answered)) => served.push((question.callers, at, answered)),
                None => self.open.push(question),
            }
        }
        served
    }

    /// Returns the reply and when it came, once there is one.
    fn proceed(
        &mut self,
        question: &mut Question<Q>,
        world: &mut World<'_>,
    ) -> Option<(Time, Option<Answered>)> {
        loop {
            let (now, ended_at) = (world.now(), self.follow_calls(question, world));
            let (sweeper, within) =
                match question.forwarding.next(now, self.sites.sweeper_for(self.own)) {
                    Step::WaitUntil(_) => return None,
                    Step::Reply(reply) => return Some((ended_at, reply.ok())),
                    Step::Ask { sweeper, within } => (sweeper, within),
                };
            let querier = if let Sweeper::Reigning(it) = sweeper { it } else { self.own };
            let stage = Stage::Leaving {
                arrives_at: now + self.sites.trip(self.own, querier, SMALL_BYTES),
                within,
            };
            question.calls.push(Some(Call { sweeper, querier, began: now, stage }));
        }
    }

    /// Returns when the last call ended, or the present time if none has.
    fn follow_calls(&self, question: &mut Question<Q>, world: &mut World<'_>) -> Time {
        let (now, mut ended_at) = (world.now(), world.now());
        for (attempt, open) in question.calls.iter_mut().enumerate() {
            let Some(mut call) = open.take() else { continue };
            let is_linked = self.sites.is_linked(world, self.own, call.querier);
            let mut end = |at, outcome| {
                ended_at = at;
                question.forwarding.ended(at, attempt, outcome);
                None
            };
            let stage = match call.stage {
                _ if matches!(world.liveness(call.querier), Liveness::Dead) => {
                    end(now, Outcome::Failed)
                }
                Stage::Leaving { arrives_at, within } if is_linked && arrives_at <= now => {
                    let (options, terms) =
                        (question.options.clone(), (within, Some(question.claim)));
                    match call.is_deposed(&self.sites) {
                        // It may yet hear that it has been handed the role.
                        true => Some(Stage::Leaving { arrives_at, within }),
                        false => {
                            (world.ask_within(call.querier, &question.expression, options, terms))
                                .map(Stage::Sweeping)
                                .or_else(|| end(now, call.outcome(None, &self.sites)))
                        }
                    }
                }
                Stage::Returning { arrives_at, outcome } if arrives_at <= now => match is_linked {
                    true => end(arrives_at, *outcome),
                    false => Some(Stage::Returning { arrives_at: now, outcome }),
                },
                same => Some(same),
            };
            if let Some(stage) = stage {
                call.stage = stage;
                *open = Some(call);
            }
        }
        ended_at
    }
}

impl Call {
    fn ticket(&self) -> Option<Ticket> {
        if let Stage::Sweeping(ticket) = self.stage { Some(ticket) } else { None }
    }

    fn is_deposed(&self, sites: &Sites) -> bool {
        self.sweeper != Sweeper::Alone && sites.sweeper_for(self.querier) != Some(self.querier)
    }

    fn outcome(&self, reply: Option<Reply>, sites: &Sites) -> Outcome<Answered, ()> {
        let Some(Reply { at, answered: Some(answered), was_interrupted, .. }) = reply else {
            return if self.is_deposed(sites) { Outcome::Failed } else { Outcome::Busy(()) };
        };
        let (status, took) = (answered.0.status, at - self.began);
        let ran_out_of_time = !answered.1.statement.complete;
        let how =
            Circumstances { status, is_current: true, took, was_interrupted, ran_out_of_time };
        Outcome::Answered(answered, how)
    }
}
