//! Which querier sweeps the fleet.
//!
//! A sweep costs little more for a dozen questions than for one. So the ledger's leader sweeps for
//! all the queriers, and the others forward their questions to it. When the leader is lost or gives
//! way, its questions go to the next. Only if there is none does a querier sweep for itself, which
//! costs more, and is saved only if that querier is in touch: see [`super::standing`].
//! [`Forwarding`] has the rules for that.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tallyproof_api::refusal::RefusalCode;
use tallyproof_ledger::{Ledger, NodeId, wire};
use tallyproof_protocol::forwarding::{
    self, Circumstances, Forwarding, Lead, REPLY_TRAVEL, Refused, Step, TIME_TO_ASK_AGAIN, Times,
};
use tallyproof_protocol::{
    Collected, Gaps, Health, LastHeard, PathState, Progress, Prompt, Querier, ReachDoubt, Time,
};
use tallyproof_registry::{AgentId, Registry};
use tallyproof_sketch::{Answer, Doubt, Evidence, QueryId, Status};
use tokio::sync::{Notify, oneshot};
use tokio::time::sleep_until;

use super::earlier_matches::{note_asker, recall};
use super::handover::{Handover, PING_EVERY, beats};
use super::late::{Followed, LateRecords};
use super::spelling;
use super::standing::{Standing, out_of_touch};
use crate::blocking::run_blocking;
use crate::deadlines::ledger_deadline;
use crate::fleet::clones::{Clones, Listened, Newcomer};
use crate::fleet::presence::hosts::LastSweep;
use crate::fleet::registry::Fleet;
use crate::known_paths;
use crate::overlay::{Asker, Overlay, WatchId, unix_ms};
use crate::refusal::Refusal;
use crate::{freshness, lists};

/// The time that a sweep on trial gets, which is about that of a question.
const TRIAL_TIME: Duration = Duration::from_millis(3900);

const PASS_ON_NEWCOMERS_EVERY: Duration = Duration::from_secs(1);
const COPY_PATHS_AGAIN_AFTER: Duration = Duration::from_secs(2);
const FOLLOW_PACE_EVERY: Duration = Duration::from_millis(500);

pub struct Sweeper {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    overlay: Arc<Overlay>,
    handover: Arc<Handover>,
    clones: Arc<Clones>,
    standing: Arc<Standing>,
    pub late: Arc<LateRecords>,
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

/// A call to the leader. Each reply is an `Option`, which is `None` if the leader cannot serve it.
/// See [`wire`] for how calls and replies may grow.
#[derive(Serialize, Deserialize)]
enum Call {
    Count(Box<CountRequest>),
    Health,
    Reach { from: NodeId, stores: usize },
    VersionInForce,
    Listen(Newcomer),
    Expect(Running),
    WantsTrial { from: NodeId },
    Trial { from: NodeId, lacking: u32, gaps: Gaps },
    Pace,
    Unjudged(Vec<(Newcomer, Duration)>),
    LastSweep,
    Returns,
    IsListening(QueryId),
    Progress(WatchId),
    DirectPath(AgentId),
    KnownPaths,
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
    /// The evidence of an earlier attempt that a handover cut short. Relays may have seen who
    /// testified in it, and it will not be saved. So it is passed on, to tell the next leader which
    /// hosts the relays might hide.
    cut_short: Option<Bytes>,
    asker: String,
    goes_first: bool,
    watched: Option<WatchId>,
}

#[derive(Serialize, Deserialize)]
enum Outcome {
    Counted(Swept),
    Overloaded,
    /// The leader handed over to another querier. This holds any partial answer that it had.
    CutShort(Option<Swept>),
    /// No leader would take this question, for this reason.
    Invalid(String),
}

#[derive(Serialize, Deserialize)]
struct Swept {
    counted: Counted,
    /// Whether the querier noticed that it had been frozen.
    was_interrupted: bool,
    #[serde(default)]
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
            Some(Self::CutShort(swept)) => Ended::CutShort(swept.map(Swept::with_circumstances)),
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
        handover: Arc<Handover>,
        standing: Arc<Standing>,
    ) -> Self {
        let clones = standing.clones.clone();
        let late = LateRecords::new(ledger.clone(), fleet.clone(), overlay.clone(), clones.clone());
        Self { ledger, fleet, overlay, handover, clones, standing, late: late.into() }
    }

    /// Gets an answer, from the leader if there is one. The fleet has until `until`, and the leader's
    /// reply is awaited until `reply_by`.
    pub async fn count(
        &self,
        prompt: &Prompt,
        Asker { held, name, goes_first, watched }: Asker,
        (until, reply_by): (Instant, Instant),
    ) -> Result<Counted, Refusal> {
        let began = Instant::now();
        let time = |at: Instant| Time::from(at.saturating_duration_since(began));
        let times =
            Times { asked_at: time(began), collect_until: time(until), reply_by: time(reply_by) };
        let mut question = Forwarding::<_, Counted, _>::new(self.ledger.id(), times);
        // Each gives the number of its attempt, and how that ended, or `None` if it has only fallen silent.
        let mut news = FuturesUnordered::new();
        let (mut leaders, mut attempt) = (self.ledger.watch_leader(), 0);
        let reply = loop {
            let successor_due = time(self.handover.successor_due().unwrap_or(began));
            let lead = Lead { leader: *leaders.borrow_and_update(), successor_due };
            let wake_at = match question.next(time(Instant::now()), lead) {
                Step::Reply(reply) => break reply,
                Step::WaitUntil(at) => began + (at - times.asked_at),
                Step::Ask { sweeper, within, partial } => {
                    let (prompt, asker, cut_short) =
                        (prompt.clone(), name.clone(), partial.map(|it| it.evidence));
                    let request = CountRequest {
                        prompt,
                        held,
                        within,
                        cut_short,
                        asker,
                        goes_first,
                        watched,
                    };
                    let silent = Arc::new(Notify::new());
                    let ended = self.attempt(sweeper, request, reply_by, silent.clone());
                    news.push(ended.map(move |it| (attempt, Some(it))).boxed());
                    news.push(silent.notified_owned().map(move |()| (attempt, None)).boxed());
                    attempt += 1;
                    continue;
                }
            };
            tokio::select! {
                biased;
                Some((attempt, ended)) = news.next() => match ended {
                    Some(outcome) => question.ended(time(Instant::now()), attempt, outcome),
                    None => question.fell_silent(time(Instant::now()), attempt),
                },
                Ok(()) = leaders.changed() => {}
                () = sleep_until(wake_at.into()) => {}
            }
        };
        let mut counted = reply.map_err(|refused| match refused {
            Refused::BySweeper(refusal) => refusal,
            Refused::LeaderLost => {
                Refusal::unavailable("the leader was lost during this question: ask again")
                    .coded(RefusalCode::LeaderLost)
            }
            Refused::LeaderLate => {
                Refusal::unavailable("the leader did not reply in time: ask again")
                    .coded(RefusalCode::LeaderLate)
            }
            Refused::LeaderOutdone => Refusal::unavailable(
                "the leader missed hosts that another querier reaches: ask again",
            )
            .coded(RefusalCode::LeaderOutdone),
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

    /// Has one querier sweep. If that one falls silent, `silent` is notified and the attempt goes on.
    async fn attempt(
        &self,
        sweeper: forwarding::Sweeper<NodeId>,
        request: CountRequest,
        reply_by: Instant,
        silent: Arc<Notify>,
    ) -> Ended {
        Outcome::ended(match sweeper {
            forwarding::Sweeper::Leader(id) if id == self.ledger.id() => {
                self.count_as_leader(request).await
            }
            forwarding::Sweeper::Leader(_) => {
                let call = encode_call(&Call::Count(request.into()));
                let reply = self.ledger.call_leader_patiently(call, reply_by, &silent).await;
                reply.ok().and_then(|it| decode(&it))
            }
            forwarding::Sweeper::Alone => match self.count_here(request).await {
                Ok(swept) => Some(Outcome::Counted(swept)),
                Err(refusal) if refusal.is_temporary() => return Ended::Busy(refusal),
                Err(refusal) => return Ended::Invalid(refusal),
            },
        })
    }

    /// How far a question has got, if a querier in reach is sweeping for it.
    pub async fn progress(&self, question: WatchId) -> Option<Progress> {
        match self.overlay.progress(question).await {
            None if !self.ledger.is_leader() => {
                self.forward(&Call::Progress(question), ledger_deadline()).await
            }
            own => own,
        }
    }

    /// Whether the leader could ask this host without relays. `None` if it is out of reach.
    pub async fn direct_path(&self, agent: AgentId) -> Option<PathState> {
        match self.ledger.is_leader() {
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
                || !self.ledger.is_leader() && self.forward(&call, deadline).await == Some(true)
        };
        self.late.read(answer, is_coming).await
    }

    /// Reports this querier's reach to the leader. It is a separate task from [`Handover::ping`],
    /// so that a hung leader delays no ping.
    pub async fn report_reach(self: Arc<Self>) {
        self.fleet.settled().await;
        loop {
            tokio::time::sleep(PING_EVERY).await;
            let stores = self.handover.own_stores();
            let call = Call::Reach { from: self.ledger.id(), stores };
            if self.ledger.status().ready
                && self.forward(&call, ledger_deadline()).await == Some(true)
            {
                self.handover.took_over();
            }
        }
    }

    /// Copies the leader's pace, so that a change of leader gives the fleet no more than it can take,
    /// and its news of hosts that are back.
    pub async fn follow_pace(self: Arc<Self>) {
        self.fleet.settled().await;
        loop {
            tokio::time::sleep(FOLLOW_PACE_EVERY).await;
            if !self.ledger.is_leader()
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

    /// Sweeps once whenever the leader wants to know whether this querier would hear more.
    pub async fn offer_trials(self: Arc<Self>) {
        self.fleet.settled().await;
        let from = self.ledger.id();
        loop {
            tokio::time::sleep(2 * PING_EVERY).await;
            if self.ledger.status().ready
                && self.handover.has_routes()
                && self.forward(&Call::WantsTrial { from }, ledger_deadline()).await == Some(true)
                && let () = self.copy_returns().await
                && let Some((lacking, gaps)) =
                    self.sweep_on_trial().await.map(|it| (it.lacking, it.gaps))
                && let Some(pause) = self
                    .forward(&Call::Trial { from, lacking, gaps }, ledger_deadline() + TRIAL_TIME)
                    .await
            {
                self.handover.won_trial(pause).await;
            }
        }
    }

    async fn sweep_on_trial(&self) -> Option<Box<Collected>> {
        tracing::info!("sweeping on trial");
        let (asker, until) = (
            Asker { held: 0, name: "trial:".into(), goes_first: true, watched: None },
            Instant::now() + TRIAL_TIME,
        );
        self.overlay.ask(Prompt::trial(), asker, until).await.ok()
    }

    /// The hosts may simply have come back, or the witnesses of one question may be withheld. So
    /// unless its pings or its receipts show the fault, the leader asks the same before it gives way.
    async fn take_trial(&self, from: NodeId, lacking: u32, gaps: Gaps) -> Option<Duration> {
        let own_lacking = match self.handover.doubt().await? {
            (ReachDoubt::Shortfall | ReachDoubt::Late, own)
                if beats(lacking, own) && !self.handover.has_more_gaps(gaps) =>
            {
                tokio::select! {
                    biased;
                    own = self.sweep_on_trial() => own.filter(|it| it.is_poor)?.lacking,
                    own = self.handover.is_outdone(lacking, gaps) => own?,
                }
            }
            (_, own) => own,
        };
        // The trial took these to be away, and would have lacked them too.
        let lacking = lacking.saturating_add(self.handover.returns_since_trial().await);
        self.handover.take_trial(from, (lacking, gaps), own_lacking).await
    }

    pub async fn health(&self) -> Result<Health, Refusal> {
        let health: Health = match self.forward(&Call::Health, ledger_deadline()).await {
            Some(health) => health,
            None if self.ledger.is_leader() => self.overlay.health().await?,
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

    /// What the leader last heard, and its word on which notices came after that sweep. Until the
    /// leader has swept, this is the querier's own copy, which may be hours old.
    pub async fn last_sweep(&self) -> Result<LastSweep, Refusal> {
        let at_leader = match self.ledger.is_leader() {
            true => self.last_sweep_here().await,
            false => self.forward(&Call::LastSweep, ledger_deadline()).await,
        };
        if let Some(last_sweep) = at_leader {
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

    /// Takes the leader's addresses of the hosts that this querier has none for, since its disk may be
    /// old or empty. Most NATs give a host the same address whichever querier it knocks at.
    pub async fn copy_paths(self: Arc<Self>) {
        self.fleet.settled().await;
        known_paths::begin_if_new(&self.ledger, &self.overlay).await;
        while !self.ledger.is_leader() {
            if let Some(known) = self.forward(&Call::KnownPaths, ledger_deadline()).await {
                return self.overlay.tell(|querier, _, _| querier.restore_paths(known)).await;
            }
            tokio::time::sleep(COPY_PATHS_AGAIN_AFTER).await;
        }
    }

    /// Tells each leader of the agents that asked this querier while there was none.
    pub async fn pass_on_newcomers(self: Arc<Self>) {
        let (mut leaders, mut has_failed) = (self.ledger.watch_leader(), false);
        loop {
            let pause = if has_failed { PING_EVERY } else { PASS_ON_NEWCOMERS_EVERY };
            tokio::time::timeout(pause, leaders.changed()).await.ok();
            let newcomers = self.clones.tidy_unjudged();
            has_failed = !newcomers.is_empty()
                && leaders.borrow().is_some()
                && !self.ledger.is_leader()
                && self
                    .forward::<()>(&Call::Unjudged(newcomers), ledger_deadline())
                    .await
                    .is_none();
        }
    }

    /// Asks the leader, whose sweeps would show it, whether another agent has a newcomer's key.
    pub async fn listen(&self, newcomer: Newcomer) -> Result<Listened, Refusal> {
        if self.ledger.is_leader() {
            return self.listen_here(newcomer).await;
        }
        let listened = self.forward(&Call::Listen(newcomer), ledger_deadline()).await;
        listened.ok_or_else(leader_out_of_reach)
    }

    async fn listen_here(&self, newcomer: Newcomer) -> Result<Listened, Refusal> {
        let led = self.standing.prepare(ledger_deadline()).await;
        led.ok_or_else(|| Refusal::unavailable("the leader is changing: try again"))?;
        self.clones.listen(newcomer).await
    }

    /// Has the next question wait for a host. The saved states would take many seconds to say so.
    pub async fn expect(&self, running: Running) {
        if self.ledger.is_leader()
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
    /// by its own timer, so the leader, which sweeps for this one, may be the later of the two.
    pub async fn is_in_force(&self, holds: impl FnOnce(&Registry) -> bool) -> bool {
        let Some(own) = self.fleet.registry_in_force().filter(|it| holds(it)) else { return false };
        let at_leader = self.forward::<u32>(&Call::VersionInForce, ledger_deadline());
        at_leader.await.is_none_or(|it| it >= own.version)
    }

    /// Serves the calls that other queriers forward to this one while it is the leader.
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

    async fn count_as_leader(&self, count_request: CountRequest) -> Option<Outcome> {
        let began = Instant::now();
        if self.handover.has_given_way_since(began) {
            return Some(Outcome::CutShort(None));
        }
        let until = began + count_request.within.saturating_sub(2 * REPLY_TRAVEL);
        let swept = self.count_here(count_request).await;
        let is_poor = |it: &Answer| it.status != Status::Verified || !it.unheard_stores.is_empty();
        let stands = match swept.as_ref().map(|it| &it.counted) {
            Ok(it) if is_poor(&it.answer) => self.handover.settle(&it.answer, began, until).await,
            _ => true,
        };
        match swept {
            swept if !stands || self.handover.has_given_way_since(began) => {
                Some(Outcome::CutShort(swept.ok()))
            }
            Ok(swept) if !swept.counted.is_current() => Some(Outcome::CutShort(Some(swept))),
            Ok(swept) => Some(Outcome::Counted(swept)),
            Err(refusal) if !refusal.is_temporary() => Some(Outcome::Invalid(refusal.reason)),
            Err(refusal) => refusal.is_overload().then_some(Outcome::Overloaded),
        }
    }

    async fn count_here(
        &self,
        CountRequest { prompt, held, within, cut_short, asker, goes_first, watched }: CountRequest,
    ) -> Result<Swept, Refusal> {
        let until = Instant::now() + within;
        if let Some(json) = cut_short
            && let Ok(Evidence { statement, .. }) =
                run_blocking(move || serde_json::from_slice(&json)).await
            && let Ok(asked_at) = statement.asked_at.parse::<jiff::Timestamp>()
        {
            let asked_ms = unix_ms().min(asked_at.as_millisecond() as u64);
            self.overlay
                .tell(move |querier, _, _| querier.learn_matches(asked_ms, &statement))
                .await;
        }
        let recalled = recall(&self.ledger, &self.overlay, &prompt).await;
        let outsiders = self.standing.outsiders.known().await?;
        let mut leaders = self.ledger.watch_leader();
        let had_leader = leaders.borrow_and_update().is_some();
        let first_ping = self.overlay.read(Querier::latest_ping).await?;
        let lists = lists::for_sweep(&self.ledger, &prompt).await;
        let (mut collected, late, mut known, asked) = loop {
            let led = self.standing.prepare(Instant::now() + within / 4).await;
            let (asker, asked) =
                (Asker { held, name: asker.clone(), goes_first, watched }, Instant::now());
            let ((mut collected, late), known) = tokio::try_join!(
                self.overlay.ask_and_listen(
                    (prompt.clone(), lists.clone().unwrap_or_default()),
                    asker,
                    until
                ),
                async { Ok(self.standing.confirm(led, until).await) },
            )?;
            if led.is_none() {
                // It may have caught up only after the sweep.
                let earlier = self.overlay.read(|it| it.earlier_matches().clone()).await?;
                collected.set_earlier_matches(earlier);
            }
            if !known.outdates(&collected) || until < Instant::now() + TIME_TO_ASK_AGAIN {
                break (collected, late, known, asked);
            }
        };
        // Relays can take a querier's routes, but not its leader too.
        let was_cut_off = (!had_leader || leaders.borrow().has_changed())
            && !self.overlay.read(move |it| it.has_kept_its_routes_since(first_ping)).await?;
        if lists.is_none() {
            collected.cut_short();
        }
        note_asker(&self.overlay, &prompt, asker).await;
        let passed_on = self.standing.pass_on(&prompt, &known, until);
        let (doubts, was_interrupted) = (self.clones.doubts(asked), collected.was_interrupted);
        let fleet = self.fleet.clone();
        let outsiders = known.outsiders.take().unwrap_or(outsiders);
        let presence = self.standing.presence.clone();
        let conclude = move || {
            let doubted = doubts.hosts().collect();
            let mut warnings = Vec::from_iter(known.apply(&mut collected));
            warnings.extend(doubts.apply(&mut collected));
            warnings.extend(collected.warn_of_returns());
            warnings.extend(collected.warn_of_impostors());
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
                let misspelt = spelling::warnings(&fleet.registry(), &prompt.expression);
                answer.warn(misspelt.into_iter().map(|it| Doubt::Wording.saying(it)));
            }
            let followed = Followed::new(&evidence.statement, asked, doubted);
            let is_complete = evidence.statement.complete;
            let evidence = serde_json::to_vec(&evidence).expect("evidence always encodes").into();
            (
                Swept { counted: Counted { answer, evidence }, was_interrupted, is_complete },
                followed,
            )
        };
        let (swept, followed) = run_blocking(conclude).await;
        self.late.follow(followed, late);
        passed_on.await;
        Ok(swept)
    }

    /// Calls the leader. Returns `None` if the call failed, or the leader could not serve it.
    async fn forward<T: DeserializeOwned>(&self, call: &Call, deadline: Instant) -> Option<T> {
        let reply = self.ledger.call_leader(encode_call(call), deadline).await.ok()?;
        decode(&reply)
    }

    async fn reply(&self, call: Call) -> Bytes {
        match call {
            Call::Count(count_request) => encode(self.count_as_leader(*count_request).await),
            Call::Reach { from, stores } => {
                encode(Some(self.handover.take_report(from, stores).await))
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
            Call::WantsTrial { from } => encode(Some(self.handover.wants_trial(from).await)),
            Call::Trial { from, lacking, gaps } => {
                let _judging = self.handover.judge(from);
                let pause = self.take_trial(from, lacking, gaps).await;
                self.handover.end_trial(from, lacking, gaps).await;
                encode(pause)
            }
            Call::IsListening(answer) => encode(Some(self.late.is_listening(answer))),
            Call::Progress(question) => encode(self.overlay.progress(question).await),
            Call::DirectPath(agent) => encode(self.direct_path_here(agent).await),
            Call::KnownPaths => encode(known_paths::whole(&self.overlay).await),
            Call::VersionInForce => encode(self.fleet.in_force()),
        }
    }
}

fn leader_out_of_reach() -> Refusal {
    Refusal::unavailable("the leader is out of reach: try again")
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
