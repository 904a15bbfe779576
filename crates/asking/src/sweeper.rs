//! Which querier sweeps the fleet.
//!
//! A sweep costs little more for a dozen questions than for one. So one querier sweeps for all, and
//! the others forward their questions to it. When it is lost or hands over, they claim their answers
//! from its successor. Only if there is none does a querier sweep for itself, which
//! costs more, and is saved only if that querier is in touch: see [`super::standing`].
//! [`Forwarding`] has the rules for that.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, future::OptionFuture, stream::FuturesUnordered};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tallyproof_api::refusal::RefusalCode;
use tallyproof_ledger::{Ledger, NodeId, wire};
use tallyproof_membership::clones::{Clones, Listened, Newcomer};
use tallyproof_membership::presence::hosts::LastSweep;
use tallyproof_membership::registry::Fleet;
use tallyproof_overlay::known_paths;
use tallyproof_overlay::{self as overlay, Asker, Overlay, WatchId, Watched};
use tallyproof_protocol::forwarding::{
    self, Circumstances, Forwarding, OVERTIME, Refused, Step, TIME_TO_ASK_AGAIN, Times,
};
use tallyproof_protocol::{
    Claim, Copies, Health, LastHeard, PathState, Progress, Prompt, Querier, Time,
};
use tallyproof_published::lists;
use tallyproof_registry::{AgentId, Registry};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::freshness;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::{Answer, Doubt, QueryId, Status};
use tokio::sync::{Mutex, oneshot};
use tokio::time::{sleep_until, timeout};

use super::earlier_matches::{note_asker, recall};
use super::group_room::GroupRoom;
use super::handover::PING_EVERY;
use super::joined::Joined;
use super::late::{Followed, LateRecords};
use super::spelling;
use super::standing::{Standing, out_of_touch};

/// A caller may hear of a handover before the querier that it is to.
const HEARS_OF_HANDOVER_WITHIN: Duration = Duration::from_millis(300);
/// A new sweeper waits no longer for the ledger, whose leader may have been lost too.
const CATCHES_UP_WITHIN: Duration = Duration::from_millis(100);
const PASS_ON_NEWCOMERS_EVERY: Duration = Duration::from_secs(1);
const COPY_PATHS_AGAIN_AFTER: Duration = Duration::from_secs(2);
const BORROW_PATHS_EVERY: Duration = Duration::from_secs(10);
const COPY_AGAIN_AFTER: Duration = Duration::from_millis(500);
const FOLLOW_PACE_EVERY: Duration = Duration::from_millis(500);
/// One read of the progress serves all the questions that look within this time. With a call for each, a
/// volley would make thousands a second.
const PROGRESS_LASTS: Duration = Duration::from_millis(40);

pub struct Sweeper {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    overlay: Arc<Overlay>,
    joined: Arc<Joined<Option<Outcome>>>,
    group_room: GroupRoom,
    clones: Arc<Clones>,
    standing: Arc<Standing>,
    pub late: Arc<LateRecords>,
    /// The latest read, and when it ended.
    progress: Mutex<Option<(Instant, Watched)>>,
}

/// An answer that has yet to be saved.
#[derive(Clone, Serialize, Deserialize)]
pub struct Counted {
    #[serde(with = "as_json")]
    pub answer: Answer,
    /// The evidence, encoded as JSON.
    pub evidence: Bytes,
}

impl Counted {
    /// Whether it went by what the ledger knew of the fleet. No other answer is saved.
    pub fn is_current(&self) -> bool {
        !self.answer.has(Doubt::NoMajority)
    }
}

/// A call to the sweeper. Each reply is an `Option`, which is `None` if the sweeper cannot serve it.
/// See [`wire`] for how calls and replies may grow.
#[derive(Serialize, Deserialize)]
enum Call {
    Count(Box<CountRequest>),
    Health,
    /// This one is from the sweeper, to its successor.
    Copies(Copies),
    VersionInForce,
    Listen(Newcomer),
    Expect(Running),
    Pace,
    Unjudged(Vec<(Newcomer, Duration)>),
    LastSweep,
    Returns,
    IsListening(QueryId),
    Progress(WatchId),
    DirectPath(AgentId),
    KnownPaths,
    AllProgress,
    /// Unlike `KnownPaths`, these may lack many hosts.
    PathsSoFar,
}

/// A host that sweeps may have missed, and that has just called a querier.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Running {
    pub agent: AgentId,
    /// The caller's run, if another agent has taken its place.
    pub displaced_run: Option<u32>,
}

#[derive(Serialize, Deserialize)]
struct CountRequest {
    prompt: Prompt,
    held: usize,
    within: Duration,
    claim: Claim,
    /// Whether the claim comes from an idempotency key, so that another querier may bring it too.
    is_keyed: bool,
    /// Whether an earlier sweeper was asked.
    is_repeat: bool,
    asker: String,
    goes_first: bool,
    watched: Option<WatchId>,
}

#[derive(Clone, Serialize, Deserialize)]
enum Outcome {
    Counted(Box<Swept>),
    Overloaded,
    /// No sweeper would take this question, for this reason.
    Invalid(String),
}

#[derive(Clone, Serialize, Deserialize)]
struct Swept {
    counted: Counted,
    /// Whether the querier noticed that it had been frozen.
    was_interrupted: bool,
    is_complete: bool,
}

type Ended = forwarding::Outcome<Counted, Refusal>;

impl Outcome {
    /// `None` stands for a call that failed.
    fn ended(outcome: Option<Self>) -> Ended {
        match outcome {
            Some(Self::Counted(swept)) => {
                let (counted, circumstances) = swept.with_circumstances();
                Ended::Answered(counted, circumstances)
            }
            Some(Self::Overloaded) => Ended::Busy(Refusal::overloaded()),
            Some(Self::Invalid(reason)) => Ended::Invalid(Refusal::bad_request(reason)),
            None => Ended::Failed,
        }
    }
}

impl Swept {
    fn with_circumstances(self) -> (Counted, Circumstances) {
        let Self { counted, was_interrupted, is_complete } = self;
        let Answer { status, asked_at, answered_at, .. } = &counted.answer;
        let took = match [asked_at, answered_at].map(|it| it.parse::<jiff::Timestamp>()) {
            [Ok(asked), Ok(answered)] => answered.duration_since(asked).unsigned_abs(),
            _ => Duration::MAX,
        };
        let (status, is_current) = (*status, counted.is_current());
        let ran_out_of_time = !is_complete;
        (counted, Circumstances { status, is_current, took, was_interrupted, ran_out_of_time })
    }
}

impl Sweeper {
    pub fn new(
        ledger: Ledger,
        fleet: Arc<Fleet>,
        overlay: Arc<Overlay>,
        standing: Arc<Standing>,
    ) -> Self {
        let clones = standing.clones.clone();
        let late = LateRecords::new(ledger.clone(), fleet.clone(), overlay.clone(), clones.clone());
        let (joined, group_room) = (Joined::new(), GroupRoom::new());
        let (late, progress) = (late.into(), Mutex::default());
        Self { ledger, fleet, overlay, joined, group_room, clones, standing, late, progress }
    }

    /// Gets an answer, from the sweeper if there is one. The fleet has until `until`, and the sweeper's
    /// reply is awaited until `reply_by`. Requests with the same `key` and prompt share their sweep.
    pub async fn count(
        self: &Arc<Self>,
        (prompt, key): (&Prompt, Option<String>),
        Asker { held, name, goes_first, watched }: Asker,
        (until, reply_by): (Instant, Instant),
    ) -> Result<Counted, Refusal> {
        let began = Instant::now();
        let time = |at: Instant| Time::from(at.saturating_duration_since(began));
        let times =
            Times { asked_at: time(began), collect_until: time(until), reply_by: time(reply_by) };
        let mut question = Forwarding::<_, Counted, _>::new(self.ledger.id(), times);
        let claim =
            key.as_ref().map_or_else(|| Claim(rand::random()), |it| claim_for((it, prompt)));
        let (mut news, mut sweepers, mut attempt) =
            (FuturesUnordered::new(), self.overlay.role.watch(), 0);
        let mut finishing = self.overlay.role.watch_finishing();
        let reply = loop {
            let reigning = *sweepers.borrow_and_update();
            question.set_finishing(*finishing.borrow_and_update());
            let wake_at = match question.next(time(Instant::now()), reigning) {
                Step::Reply(reply) => break reply,
                Step::WaitUntil(at) => began + (at - times.asked_at),
                Step::Ask { sweeper, within } => {
                    let (prompt, asker) = (prompt.clone(), name.clone());
                    let request = CountRequest {
                        prompt,
                        held,
                        within,
                        claim,
                        is_keyed: key.is_some(),
                        is_repeat: attempt > 0,
                        asker,
                        goes_first,
                        watched,
                    };
                    news.push(
                        self.attempt(sweeper, request, reply_by)
                            .map(move |it| (attempt, it))
                            .boxed(),
                    );
                    attempt += 1;
                    continue;
                }
            };
            tokio::select! {
                biased;
                Some((attempt, ended)) = news.next() => question.ended(time(Instant::now()), attempt, ended),
                Ok(()) = sweepers.changed() => {}
                Ok(()) = finishing.changed() => {}
                () = sleep_until(wake_at.into()) => {}
            }
        };
        let mut counted = reply.map_err(|refused| match refused {
            // It is the time that was lost which left the next sweeper no room.
            Refused::BySweeper(it)
                if question.was_moved()
                    && (it.is_overload() || it.code == RefusalCode::LeaderLate) =>
            {
                sweeper_lost()
            }
            Refused::BySweeper(refusal) => refusal,
            Refused::SweeperLost => sweeper_lost(),
            Refused::SweeperLate => sweeper_late(),
            Refused::OutOfTime => Refusal::unavailable(
                "too little time was left to hear the fleet: ask again, with no `timeout_ms`",
            )
            .coded(RefusalCode::OutOfTime),
        })?;
        if !counted.is_current() {
            counted.answer.rule_nothing_out();
        }
        Ok(counted)
    }

    pub fn is_in_reach(&self) -> bool {
        self.overlay.role.sweeper().is_some()
    }

    /// Has one querier sweep.
    async fn attempt(
        self: &Arc<Self>,
        sweeper: forwarding::Sweeper<NodeId>,
        request: CountRequest,
        reply_by: Instant,
    ) -> Ended {
        let (within, is_repeat) = (request.within, request.is_repeat);
        let ended = Outcome::ended(match sweeper {
            forwarding::Sweeper::Reigning(id) if id == self.ledger.id() => {
                self.count_as_sweeper(request).await
            }
            forwarding::Sweeper::Reigning(id) => {
                let call = encode_call(&Call::Count(request.into()));
                let reply = self.ledger.call_peer(id, call, reply_by).await;
                reply.ok().and_then(|it| decode(&it))
            }
            // The others have a sweeper, whose questions a second sweep would only slow down.
            forwarding::Sweeper::Alone if self.ledger.is_poorly_linked() => {
                return Ended::Busy(sweeper_out_of_reach());
            }
            forwarding::Sweeper::Alone => match self.count_here(request).await {
                Ok(swept) => Some(Outcome::Counted(swept.into())),
                Err(refusal) if refusal.is_temporary() => return Ended::Busy(refusal),
                Err(refusal) => return Ended::Invalid(refusal),
            },
        });
        if is_repeat {
            let outcome = match &ended {
                Ended::Answered(it, _) => format!("{} is {:?}", it.answer.id, it.answer.status),
                Ended::Busy(it) | Ended::Invalid(it) => it.reason.clone(),
                Ended::Failed => "no answer".into(),
            };
            tracing::info!(?sweeper, ?within, outcome, "asked another sweeper");
        }
        ended
    }

    /// How far a question has got, if a querier in reach is sweeping for it.
    pub async fn progress(&self, question: WatchId) -> Option<Progress> {
        let mut latest = self.progress.lock().await;
        if latest.as_ref().is_none_or(|it| it.0.elapsed() >= PROGRESS_LASTS) {
            let mut all = self.overlay.progress().await;
            let forwarded = self.forward::<Watched>(&Call::AllProgress, ledger_deadline()).await;
            all.extend(forwarded.into_iter().flatten());
            *latest = Some((Instant::now(), all));
        }
        furthest(&latest.as_ref()?.1, question)
    }

    /// Whether the sweeper could ask this host without relays. `None` if it is out of reach.
    pub async fn direct_path(&self, agent: AgentId) -> Option<PathState> {
        match self.overlay.role.is_mine() {
            true => self.direct_path_here(agent).await,
            false => self.forward(&Call::DirectPath(agent), ledger_deadline()).await,
        }
    }

    async fn direct_path_here(&self, agent: AgentId) -> Option<PathState> {
        let (reply, state) = oneshot::channel();
        self.overlay
            .tell(move |querier, now, _| _ = reply.send(querier.direct_path(now, agent)))
            .await;
        state.await.ok()
    }

    /// The late record of a saved answer, as JSON.
    pub async fn late_record(&self, answer: &Answer) -> Result<Bytes, Refusal> {
        let (call, deadline) = (Call::IsListening(answer.id), ledger_deadline());
        let is_coming = async {
            self.late.is_listening(answer.id)
                || !self.overlay.role.is_mine() && self.forward(&call, deadline).await == Some(true)
        };
        self.late.read(answer, is_coming).await
    }

    /// Sends the successor what the protocol copies to it. Each batch is a call of its own, so that one
    /// lost packet holds up no other.
    pub async fn send_copies(self: Arc<Self>) {
        while let Some((successor, copies)) = self.overlay.next_copies().await {
            let (sweeper, number) = (self.clone(), copies.number);
            tokio::spawn(async move {
                let call = encode_call(&Call::Copies(copies));
                let reply = sweeper.ledger.call_peer(successor, call, ledger_deadline()).await;
                if reply.ok().and_then(|it| decode::<()>(&it)).is_some() {
                    return sweeper.overlay.tell(move |it, _, _| it.confirm_copies(number)).await;
                }
                tokio::time::sleep(COPY_AGAIN_AFTER).await;
                sweeper.overlay.tell(move |it, _, _| it.lose_copies(number)).await;
            });
        }
    }

    /// Copies the sweeper's pace, so that a change of sweeper gives the fleet no more than it can take,
    /// and its news of hosts that are back.
    pub async fn follow_pace(self: Arc<Self>) {
        self.fleet.settled().await;
        loop {
            tokio::time::sleep(FOLLOW_PACE_EVERY).await;
            if !self.overlay.role.is_mine()
                && let Some(pace) = self.forward(&Call::Pace, ledger_deadline()).await
            {
                self.overlay.tell(move |querier, _, _| querier.set_pace(pace)).await;
                self.copy_returns().await;
            }
        }
    }

    async fn copy_returns(&self) {
        if let Some(back) = self.forward::<Vec<AgentId>>(&Call::Returns, ledger_deadline()).await {
            self.overlay.tell(move |querier, now, _| querier.learn_returns(now, &back)).await;
        }
    }

    pub async fn health(&self) -> Result<Health, Refusal> {
        let health: Health = match self.forward(&Call::Health, ledger_deadline()).await {
            Some(health) => health,
            None if self.overlay.role.is_mine() => self.overlay.health().await?,
            None => Health { is_current: false, ..self.overlay.health().await? },
        };
        if !health.is_current {
            freshness::doubt();
        }
        Ok(health)
    }

    pub async fn last_heard(&self) -> Result<LastHeard, Refusal> {
        Ok(self.last_sweep().await?.heard)
    }

    /// What the sweeper last heard, and its word on which notices came after that sweep. Until the
    /// sweeper has swept, this is the querier's own copy, which may be hours old.
    pub async fn last_sweep(&self) -> Result<LastSweep, Refusal> {
        let at_sweeper = match self.overlay.role.is_mine() {
            true => self.last_sweep_here().await,
            false => self.forward(&Call::LastSweep, ledger_deadline()).await,
        };
        if let Some(last_sweep) = at_sweeper {
            return Ok(last_sweep);
        }
        freshness::doubt();
        Ok(LastSweep { heard: self.overlay.last_heard().await?.0, later_notices: None })
    }

    async fn last_sweep_here(&self) -> Option<LastSweep> {
        let (heard, _) =
            self.overlay.last_heard().await.ok().filter(|(_, is_current)| *is_current)?;
        let later_notices = match self.overlay.own_sweep(|_| ()).await.ok()? {
            Some((began, ())) => self.standing.leases.noticed_after(began).await.ok(),
            None => None,
        };
        Some(LastSweep { heard, later_notices })
    }

    /// Takes the sweeper's addresses of the hosts that this querier has none for, since its disk may be
    /// old or empty. Most NATs give a host the same address whichever querier it knocks at.
    pub async fn copy_paths(self: Arc<Self>) {
        self.fleet.settled().await;
        known_paths::begin_if_new(&self.ledger, &self.overlay).await;
        while !self.overlay.role.is_mine() {
            if let Some(known) = self.forward(&Call::KnownPaths, ledger_deadline()).await {
                return self.overlay.tell(|querier, _, _| querier.restore_paths(known)).await;
            }
            tokio::time::sleep(COPY_PATHS_AGAIN_AFTER).await;
        }
        // It has become the sweeper itself, so it needs them most.
        for peer in self.ledger.other_queriers() {
            let call = encode_call(&Call::KnownPaths);
            let reply = self.ledger.call_peer(peer, call, ledger_deadline()).await;
            if let Some(known) = reply.ok().and_then(|it| decode(&it)) {
                self.overlay.tell(|querier, _, _| querier.restore_paths(known)).await;
            }
        }
        // If all have lost them, a knock that this querier missed has most likely reached another.
        while known_paths::are_lacking(&self.overlay).await {
            for peer in self.ledger.other_queriers() {
                let call = encode_call(&Call::PathsSoFar);
                let reply = self.ledger.call_peer(peer, call, ledger_deadline()).await;
                if let Some(known) = reply.ok().and_then(|it| decode(&it)) {
                    self.overlay.tell(|querier, _, _| querier.borrow_paths(known)).await;
                }
            }
            tokio::time::sleep(BORROW_PATHS_EVERY).await;
        }
    }

    /// Tells each sweeper of the agents that asked this querier while there was none.
    pub async fn pass_on_newcomers(self: Arc<Self>) {
        let (mut sweepers, mut has_failed) = (self.overlay.role.watch(), false);
        loop {
            let pause = if has_failed { PING_EVERY } else { PASS_ON_NEWCOMERS_EVERY };
            tokio::time::timeout(pause, sweepers.changed()).await.ok();
            let newcomers = self.clones.tidy_unjudged();
            has_failed = !newcomers.is_empty()
                && sweepers.borrow().is_some()
                && !self.overlay.role.is_mine()
                && self
                    .forward::<()>(&Call::Unjudged(newcomers), ledger_deadline())
                    .await
                    .is_none();
        }
    }

    /// Asks the sweeper, whose sweeps would show it, whether another agent has a newcomer's key.
    pub async fn listen(&self, newcomer: Newcomer) -> Result<Listened, Refusal> {
        if self.overlay.role.is_mine() {
            return self.listen_here(newcomer).await;
        }
        let listened = self.forward(&Call::Listen(newcomer), ledger_deadline()).await;
        listened.ok_or_else(sweeper_out_of_reach)
    }

    async fn listen_here(&self, newcomer: Newcomer) -> Result<Listened, Refusal> {
        if !self.standing.prepare(ledger_deadline()).await.is_caught_up() {
            return Err(Refusal::unavailable("the sweeper is changing: try again"));
        }
        // The run that it would replace may only just have given notice.
        self.ledger.sync(ledger_deadline()).await?;
        self.clones.listen(newcomer).await
    }

    /// Has the next question wait for a host. The saved states would take many seconds to say so.
    pub async fn expect(&self, running: Running) {
        if self.overlay.role.is_mine()
            || self.forward::<()>(&Call::Expect(running), ledger_deadline()).await.is_none()
        {
            self.expect_here(running).await;
        }
    }

    async fn expect_here(&self, Running { agent, displaced_run }: Running) {
        self.overlay.tell(move |querier, now, _| querier.expect(now, agent)).await;
        if let Some(run) = displaced_run {
            self.clones.displaced(agent, run).await;
        }
    }

    /// Whether new questions use a registry of which this holds. Each querier puts a version in force
    /// by its own timer, so the sweeper, which sweeps for this one, may be the later of the two.
    pub async fn is_in_force(&self, holds: impl FnOnce(&Registry) -> bool) -> bool {
        let Some(own) = self.fleet.registry_in_force().filter(|it| holds(it)) else { return false };
        let at_sweeper = self.forward::<u32>(&Call::VersionInForce, ledger_deadline());
        at_sweeper.await.is_none_or(|it| it >= own.version)
    }

    /// Serves the calls that other queriers forward to this one while it is the sweeper.
    pub fn serve(self: &Arc<Self>) {
        // Weak, since the ledger keeps the handler and the sweeper keeps the ledger.
        let weak = Arc::downgrade(self);
        self.ledger.serve_calls(move |request| {
            let sweeper = weak.upgrade().filter(|it| it.fleet.in_force().is_some());
            async move {
                match (sweeper, wire::decode(&request)) {
                    (Some(sweeper), Ok(call)) => sweeper.reply(call).await,
                    _ => encode(None::<()>),
                }
            }
        });
    }

    async fn count_as_sweeper(self: &Arc<Self>, request: CountRequest) -> Option<Outcome> {
        if !request.is_keyed {
            return self.count_for_all(request).await;
        }
        let (sweeper, terms) = (self.clone(), (request.claim, Instant::now() + request.within));
        let work = async move { sweeper.count_for_all(request).await }.boxed();
        let is_kept = |it: &_| matches!(it, Some(Outcome::Counted(it)) if it.counted.is_current());
        self.joined.run(terms, work, is_kept).await?
    }

    /// `None` if this querier is not the sweeper, or has handed the question over.
    async fn count_for_all(&self, mut request: CountRequest) -> Option<Outcome> {
        let (began, mut sweepers) = (Instant::now(), self.overlay.role.watch());
        let (own, finishing) = (Some(self.ledger.id()), self.overlay.role.watch_finishing());
        let is_own = sweepers.wait_for(|&it| it == own || *finishing.borrow() == own);
        timeout(HEARS_OF_HANDOVER_WITHIN, is_own).await.ok()?.ok()?;
        request.within = request.within.saturating_sub(began.elapsed());
        match self.count_here(request).await {
            Ok(swept) => Some(Outcome::Counted(swept.into())),
            Err(refusal) if !refusal.is_temporary() => Some(Outcome::Invalid(refusal.reason)),
            Err(refusal) => (refusal.is_overload() && self.overlay.role.is_mine())
                .then_some(Outcome::Overloaded),
        }
    }

    async fn count_here(
        &self,
        CountRequest { prompt, held, within, claim, is_repeat, asker, goes_first, watched, .. }: CountRequest,
    ) -> Result<Swept, Refusal> {
        let until = Instant::now() + within;
        let confirmed_by = if is_repeat { until + OVERTIME } else { until };
        let is_grouped = prompt.options.needs_fingerprints();
        let reserved = is_grouped.then(|| self.group_room.reserve(&asker)).transpose()?;
        let mut recalled = recall(&self.ledger, &self.overlay, &prompt).await;
        let outsiders = self.standing.outsiders.known().await?;
        let mut peers = [self.ledger.watch_leader(), self.overlay.role.watch()];
        let had_peers = peers.iter_mut().all(|it| it.borrow_and_update().is_some());
        let first_ping = self.overlay.begin_read(Querier::latest_ping).await;
        let lists = lists::for_sweep(&self.ledger, &prompt, Instant::now() + within / 4).await;
        let (mut collected, late, mut known, asked) = loop {
            let prepared = self.standing.prepare(Instant::now() + CATCHES_UP_WITHIN).await;
            let (asker, asked) =
                (|| Asker { held, name: asker.clone(), goes_first, watched }, Instant::now());
            // No sweep is resumed that asked about other indicators, or was scoped without its lists.
            let claim = claim_for((claim, prepared.indicators_of(&prompt), lists.is_some()));
            let question = (prompt.clone(), lists.clone().unwrap_or_default(), Some(claim));
            let sweep = async {
                if is_repeat && let Some(resumed) = self.overlay.claim(claim, asker()).await {
                    return resumed;
                }
                if is_repeat && within < TIME_TO_ASK_AGAIN {
                    return Err(sweeper_late());
                }
                self.overlay.ask_and_listen(question, asker(), until).await
            };
            let (overlay::Outcome { mut collected, late, was_resumed }, mut known) = tokio::try_join!(
                sweep,
                self.standing.confirm(&prompt, &prepared, confirmed_by).map(Ok)
            )?;
            if was_resumed {
                tracing::info!(id = %collected.answer_id(), "answered by resuming a sweep");
                known.accept_version();
            }
            known.add_later_notices(&self.standing.leases);
            // A sweep is resumed as soon as the role moves, which is before this querier has caught up.
            if was_resumed || self.standing.has_new_matches_since(&prepared) {
                recalled = recall(&self.ledger, &self.overlay, &prompt).await;
                let earlier = self.overlay.read(|it| it.earlier_matches().clone()).await?;
                collected.set_earlier_matches(earlier);
            }
            if !known.outdates(&collected) || until < Instant::now() + TIME_TO_ASK_AGAIN {
                break (collected, late, known, asked);
            }
        };
        if let Some(reserved) = reserved {
            self.group_room.charge(&asker, reserved, collected.group_bytes())?;
        }
        let first_ping = first_ping.await.unwrap_or_default();
        // Relays can take a querier's routes, but not its peers too.
        let was_cut_off = (!had_peers || peers.iter().any(|it| it.borrow().has_changed()))
            && !self.overlay.read(move |it| it.has_kept_its_routes_since(first_ping)).await?;
        if lists.is_none() {
            collected.cut_short();
        }
        note_asker(&self.overlay, &prompt, asker).await;
        let passed_on = self.standing.pass_on(&prompt, &known, until);
        // A lookup has shown relays nothing, and has heard only runs with leave.
        let passed_on = OptionFuture::from((!collected.was_looked_up).then_some(passed_on));
        let (doubts, was_interrupted) = (self.clones.doubts(asked), collected.was_interrupted);
        let too_old = self.standing.builds.too_old_for(&prompt.expression).await;
        let too_old_to_group = prompt.options.group_by.as_deref();
        let too_old_to_group = too_old_to_group.map(|it| self.standing.builds.too_old_for(it));
        let too_old_to_group = OptionFuture::from(too_old_to_group).await.unwrap_or_default();
        let fleet = self.fleet.clone();
        let outsiders = known.outsiders.take().unwrap_or(outsiders);
        let presence = self.standing.presence.clone();
        let timeline = serde_json::json!(collected.timeline);
        let conclude = move || {
            let doubted = doubts.hosts().collect();
            let mut warnings = Vec::from_iter(known.apply(&mut collected));
            warnings.extend(doubts.apply(&mut collected));
            warnings.extend(collected.warn_of_returns());
            warnings.extend(collected.warn_of_impostors());
            warnings.extend(collected.warn_of_old_agents());
            warnings.extend(collected.take_no_denial_from_old_agents(&too_old));
            collected.take_no_value_from_old_agents(&too_old_to_group);
            warnings.extend(outsiders.apply(&mut collected, &prompt, &fleet));
            warnings.extend(recalled.warning(&collected));
            let (mut answer, evidence) = collected.conclude();
            answer.warn(warnings);
            if was_cut_off && answer.status == Status::Suspect && !answer.has(Doubt::NoMajority) {
                answer.warn([out_of_touch()]);
            }
            outsiders.correct(&mut answer);
            presence.outdated.explain(&mut answer, &evidence.statement.hosts);
            answer.warn(presence.warn_of_notices(&evidence.statement));
            if !answer.has_empty_scope() {
                let misspelt = spelling::warnings(&fleet, &prompt.expression);
                answer.warn(misspelt.into_iter().map(|it| Doubt::Wording.saying(it)));
            }
            let followed = Followed::new(&evidence.statement, asked, doubted, too_old);
            let is_complete = evidence.statement.complete;
            let evidence = serde_json::to_vec(&evidence).expect("evidence always encodes").into();
            (
                Swept { counted: Counted { answer, evidence }, was_interrupted, is_complete },
                followed,
            )
        };
        let (swept, followed) = run_blocking(conclude).await;
        tracing::info!(id = %swept.counted.answer.id, %timeline, "collected");
        self.late.follow(followed, late);
        passed_on.await;
        Ok(swept)
    }

    /// Calls the sweeper. Returns `None` if the call failed, or the sweeper could not serve it.
    async fn forward<T: DeserializeOwned>(&self, call: &Call, deadline: Instant) -> Option<T> {
        let mut sweepers = self.overlay.role.watch();
        let sweeper = sweepers.borrow_and_update().filter(|&it| it != self.ledger.id())?;
        tokio::select! {
            reply = self.ledger.call_peer(sweeper, encode_call(call), deadline) => decode(&reply.ok()?),
            _ = sweepers.changed() => None,
        }
    }

    async fn reply(self: &Arc<Self>, call: Call) -> Bytes {
        match call {
            Call::Count(count_request) => encode(self.count_as_sweeper(*count_request).await),
            Call::Copies(copies) => {
                self.overlay.tell(|querier, now, _| querier.keep_copies(now, copies)).await;
                encode(Some(()))
            }
            Call::Pace => encode(self.overlay.read(|it| it.pace()).await.ok()),
            Call::Returns => encode(self.overlay.read(|it| it.returns()).await.ok()),
            Call::Health => encode(self.overlay.health().await.ok()),
            Call::Listen(newcomer) => encode(self.listen_here(newcomer).await.ok()),
            Call::Unjudged(newcomers) => {
                self.clones.take_unjudged(newcomers);
                encode(Some(()))
            }
            Call::LastSweep => encode(self.last_sweep_here().await),
            Call::Expect(running) => {
                self.expect_here(running).await;
                encode(Some(()))
            }
            Call::IsListening(answer) => encode(Some(self.late.is_listening(answer))),
            Call::Progress(question) => encode(furthest(&self.overlay.progress().await, question)),
            Call::AllProgress => encode(Some(self.overlay.progress().await)),
            Call::DirectPath(agent) => encode(self.direct_path_here(agent).await),
            Call::KnownPaths => encode(known_paths::whole(&self.overlay).await),
            Call::PathsSoFar => encode(self.overlay.read(|it| it.known_paths()).await.ok()),
            Call::VersionInForce => encode(self.fleet.in_force()),
        }
    }
}

fn furthest(all: &Watched, question: WatchId) -> Option<Progress> {
    all.iter().filter(|it| it.0 == question).map(|it| it.1).max_by_key(|it| it.heard)
}

fn claim_for(what: impl Serialize) -> Claim {
    let hash = blake3::hash(&wire::encode(&what, Vec::new()));
    Claim(*hash.as_bytes().first_chunk().expect("a hash is longer than a claim"))
}

fn sweeper_lost() -> Refusal {
    Refusal::unavailable("the sweeper was lost during this question: ask again")
        .coded(RefusalCode::LeaderLost)
}

fn sweeper_late() -> Refusal {
    Refusal::unavailable("the sweeper did not reply in time: ask again")
        .coded(RefusalCode::LeaderLate)
}

fn sweeper_out_of_reach() -> Refusal {
    Refusal::unavailable("the sweeper is out of reach: try again")
}

fn encode_call(call: &Call) -> Bytes {
    wire::encode(call, Vec::new()).into()
}

/// As a `Result`, since `Some(())` would arrive as `None`.
fn encode(reply: Option<impl Serialize>) -> Bytes {
    wire::encode(&reply.ok_or(()), Vec::new()).into()
}

fn decode<T: DeserializeOwned>(reply: &[u8]) -> Option<T> {
    wire::decode::<Result<T, ()>>(reply).ok()?.ok()
}

/// Encodes an answer as a JSON string, which is the one form that all its fields are
/// written for.
mod as_json {
    use serde::{Deserialize, Deserializer, Serializer, de, ser};
    use tallyproof_sketch::Answer;

    pub fn serialize<S: Serializer>(answer: &Answer, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&serde_json::to_string(answer).map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Answer, D::Error> {
        serde_json::from_str(&String::deserialize(from)?).map_err(de::Error::custom)
    }
}
