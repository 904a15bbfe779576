//! Which querier sweeps the fleet.
//!
//! A sweep costs little more for a dozen questions than for one. So the ledger's leader sweeps for
//! all the queriers, and the others forward their questions to it. When the leader is lost or gives
//! way, its questions go to the next. Only if there is none does a querier sweep for itself, which
//! costs more, and is saved only if that querier is in touch: see [`super::standing`].

use std::pin::Pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tallyproof_ledger::{Ledger, NodeId, wire};
use tallyproof_protocol::{
    Collected, Gaps, Health, LastHeard, PathState, Progress, Prompt, ReachDoubt,
};
use tallyproof_registry::{AgentId, Registry};
use tallyproof_sketch::{Answer, Evidence, QueryId, Status};
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{sleep_until, timeout_at};

use super::earlier_matches::recall;
use super::handover::{Handover, PING_EVERY, beats};
use super::late::{Followed, LateRecords};
use super::spelling;
use super::standing::{Standing, rule_nothing_out};
use crate::blocking::run_blocking;
use crate::deadlines::ledger_deadline;
use crate::fleet::clones::{Clones, Listened, Newcomer};
use crate::fleet::presence::hosts::LastSweep;
use crate::fleet::registry::Fleet;
use crate::freshness;
use crate::overlay::{Asker, Overlay, WatchId, unix_ms};
use crate::refusal::Refusal;

/// Kept back from a forwarded question's time, for the reply to travel.
const REPLY_TRAVEL: Duration = Duration::from_millis(100);

/// A question that was cut short is asked again only if it has this long left.
const TIME_TO_ASK_AGAIN: Duration = Duration::from_millis(1000);
const MAX_LEADERS_TRIED: usize = 3;
/// How long a leader that has a successor gets to reply, or to say who has testified.
const ONCE_REPLACED: Duration = Duration::from_millis(400);

/// A leader that is found silent sooner into a question cannot have waited out an outage.
const SWEPT_BEFORE_SILENCE: Duration = Duration::from_millis(2000);
/// A leader has been frozen for at least this long when it is found silent.
const SILENCE_NOTICED: Duration = Duration::from_millis(400);

/// The time that a sweep on trial gets, which is about that of a question.
const TRIAL_TIME: Duration = Duration::from_millis(3900);

const PASS_ON_NEWCOMERS_EVERY: Duration = Duration::from_secs(1);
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
        !self.answer.is_out_of_touch()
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
    Counted(Counted),
    Overloaded,
    /// The leader handed over to another querier. This holds any partial answer that it had.
    CutShort(Option<Counted>),
    /// No leader would take this question, for this reason.
    Invalid(String),
}

/// A question that has been forwarded to a leader.
type OpenCount = Pin<Box<dyn Future<Output = Option<Outcome>> + Send>>;

/// A call whose leader has fallen silent, and how long into the call that was found.
type Frozen = (OpenCount, Duration);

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
        asker: Asker,
        times: (Instant, Instant),
    ) -> Result<Counted, Refusal> {
        let mut frozen = None;
        // It is large, and each caller's future would hold further copies, enough to overflow a stack.
        let counted = Box::pin(self.try_leaders(prompt, asker, times, &mut frozen)).await;
        let mut counted = or_once_thawed(counted, frozen).await?;
        if !counted.is_current() {
            rule_nothing_out(&mut counted.answer);
        }
        Ok(counted)
    }

    /// Leaves in `frozen` the call to a leader that fell silent after it had had the time to sweep.
    async fn try_leaders(
        &self,
        prompt: &Prompt,
        Asker { held, name, goes_first, watched }: Asker,
        (until, reply_by): (Instant, Instant),
        frozen: &mut Option<Frozen>,
    ) -> Result<Counted, Refusal> {
        let count_request = |until: Instant, partial: &Option<Counted>| CountRequest {
            prompt: prompt.clone(),
            held,
            within: until.saturating_duration_since(Instant::now()),
            cut_short: partial.as_ref().map(|it| it.evidence.clone()),
            asker: name.clone(),
            goes_first,
            watched,
        };
        let (mut partial, mut failed) = (None, None);
        let half = time_left(until) / 2;
        let (least_time, mut is_late_try) = (TIME_TO_ASK_AGAIN.min(half), false);
        for _ in 0..MAX_LEADERS_TRIED {
            let Some(leader) = self.leader_other_than(failed, until).await else { break };
            let outcome = if leader == self.ledger.id() {
                self.count_as_leader(count_request(until, &partial)).await
            } else {
                let call = Call::Count(count_request(until - REPLY_TRAVEL, &partial).into());
                let (began, silent) = (Instant::now(), Arc::new(Notify::new()));
                let mut reply = self.forward_patiently(&call, reply_by, silent.clone());
                tokio::select! {
                    biased;
                    outcome = &mut reply => outcome,
                    () = silent.notified() => {
                        keep_if_swept(frozen, (reply, began.elapsed()));
                        None
                    }
                    true = is_replaced(leader, self.ledger.watch_leader(), until) => None,
                }
            };
            match outcome {
                Some(Outcome::Counted(counted)) => {
                    return unless_rushed(counted, is_late_try, time_left(until));
                }
                Some(Outcome::Overloaded) => return fall_back(partial, Refusal::overloaded()),
                Some(Outcome::CutShort(counted)) => partial = counted.or(partial),
                Some(Outcome::Invalid(reason)) => return Err(Refusal::bad_request(reason)),
                None => {}
            }
            if let Some(counted) = partial.take_if(|_| until < Instant::now() + TIME_TO_ASK_AGAIN) {
                return fall_back(Some(counted), leader_lost());
            }
            // A sweep with so little time would blame the hosts for what the leader wasted.
            if until < Instant::now() + least_time {
                return Err(leader_lost());
            }
            (failed, is_late_try) = (Some(leader), time_left(until) < half);
        }
        let counted = self.count_here(count_request(until, &partial)).await;
        match counted {
            Ok(counted) => unless_rushed(counted, is_late_try, time_left(until)),
            Err(refusal) => fall_back(partial, refusal),
        }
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
        listened.ok_or_else(|| Refusal::unavailable("the leader is out of reach: try again"))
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

    /// Waits for an election that is under way, but for at most a quarter of the time that is left.
    async fn leader_other_than(&self, failed: Option<NodeId>, until: Instant) -> Option<NodeId> {
        let (now, mut leaders) = (Instant::now(), self.ledger.watch_leader());
        let due = self.handover.successor_due().unwrap_or(now);
        let limit = due.min(now + until.saturating_duration_since(now) / 4);
        let elected = leaders.wait_for(|leader| leader.is_some() && *leader != failed);
        *timeout_at(limit.into(), elected).await.ok()?.ok()?
    }

    async fn count_as_leader(&self, count_request: CountRequest) -> Option<Outcome> {
        let began = Instant::now();
        if self.handover.has_given_way_since(began) {
            return Some(Outcome::CutShort(None));
        }
        let until = began + count_request.within.saturating_sub(2 * REPLY_TRAVEL);
        let counted = self.count_here(count_request).await;
        let is_poor = |it: &Answer| it.status != Status::Verified || !it.unheard_stores.is_empty();
        let stands = match &counted {
            Ok(it) if is_poor(&it.answer) => self.handover.settle(&it.answer, began, until).await,
            _ => true,
        };
        match counted {
            counted if !stands || self.handover.has_given_way_since(began) => {
                Some(Outcome::CutShort(counted.ok()))
            }
            Ok(counted) if !counted.is_current() => Some(Outcome::CutShort(Some(counted))),
            Ok(counted) => Some(Outcome::Counted(counted)),
            Err(refusal) if !refusal.is_temporary() => Some(Outcome::Invalid(refusal.reason)),
            Err(refusal) => refusal.is_overload().then_some(Outcome::Overloaded),
        }
    }

    async fn count_here(
        &self,
        CountRequest { prompt, held, within, cut_short, asker, goes_first, watched }: CountRequest,
    ) -> Result<Counted, Refusal> {
        let until = Instant::now() + within;
        if let Some(json) = cut_short
            && let Ok(Evidence { statement, .. }) =
                run_blocking(move || serde_json::from_slice(&json)).await
        {
            self.overlay
                .tell(move |querier, _, _| querier.learn_matches(unix_ms(), &statement))
                .await;
        }
        let recalled = recall(&self.ledger, &self.overlay, &prompt.expression).await;
        let outsiders = self.standing.outsiders.known().await?;
        let (mut collected, late, known, asked) = loop {
            let led = self.standing.prepare(Instant::now() + within / 4).await;
            let (asker, asked) =
                (Asker { held, name: asker.clone(), goes_first, watched }, Instant::now());
            let ((collected, late), known) = tokio::try_join!(
                self.overlay.ask_and_listen(prompt.clone(), asker, until),
                async { Ok(self.standing.confirm(led, until).await) },
            )?;
            if !known.outdates(&collected) || until < Instant::now() + TIME_TO_ASK_AGAIN {
                break (collected, late, known, asked);
            }
        };
        let (doubts, was_interrupted) = (self.clones.doubts(asked), collected.was_interrupted);
        let registry = self.fleet.registry();
        let outsiders = self.standing.outsiders.with_news(outsiders);
        let conclude = move || {
            let doubted = doubts.hosts().collect();
            let warnings = [
                known.apply(&mut collected),
                doubts.apply(&mut collected),
                collected.warn_of_returns(),
                collected.warn_of_impostors(),
                outsiders.apply(&mut collected, &prompt.expression),
                recalled.warning(&collected),
            ];
            let (mut answer, evidence) = collected.conclude();
            answer.warnings.extend(warnings.into_iter().flatten());
            if !answer.has_empty_scope() {
                answer.warnings.extend(spelling::warnings(&registry, &prompt.expression));
            }
            let followed = Followed::new(&evidence.statement, asked, doubted);
            let evidence = serde_json::to_vec(&evidence).expect("evidence always encodes").into();
            (Counted { answer, evidence }, followed)
        };
        let (counted, followed) = run_blocking(conclude).await;
        self.late.follow(followed, late);
        unless_rushed(counted, was_interrupted, time_left(until))
    }

    /// Calls the leader. Returns `None` if the call failed, or the leader could not serve it.
    async fn forward<T: DeserializeOwned>(&self, call: &Call, deadline: Instant) -> Option<T> {
        let reply = self.ledger.call_leader(encode_call(call), deadline).await.ok()?;
        decode(&reply)
    }

    fn forward_patiently(&self, call: &Call, deadline: Instant, silent: Arc<Notify>) -> OpenCount {
        let (ledger, request) = (self.ledger.clone(), encode_call(call));
        Box::pin(async move {
            let reply = ledger.call_leader_patiently(request, deadline, &silent).await.ok()?;
            decode(&reply)
        })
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
            Call::VersionInForce => encode(self.fleet.in_force()),
        }
    }
}

/// A leader may never hear of its successor, and then cannot confirm what it counts. An older
/// question was confirmed before that, and stays with it.
async fn is_replaced(
    leader: NodeId,
    mut leaders: watch::Receiver<Option<NodeId>>,
    until: Instant,
) -> bool {
    let halfway = until - until.saturating_duration_since(Instant::now()) / 2;
    let elected = leaders.wait_for(|it| it.is_some_and(|it| it != leader));
    let is_early = matches!(timeout_at(halfway.into(), elected).await, Ok(Ok(_)));
    sleep_until(halfway.min(Instant::now() + ONCE_REPLACED).into()).await;
    is_early
}

/// What to reply when a question that was cut short cannot be asked again. The hosts that its
/// leader did not wait for must not be blamed in a saved answer.
fn fall_back(partial: Option<Counted>, refusal: Refusal) -> Result<Counted, Refusal> {
    match partial {
        Some(it) if it.answer.status == Status::Verified || !it.is_current() => Ok(it),
        Some(_) => Err(leader_lost()),
        None => Err(refusal),
    }
}

/// A call that cannot have an answer yet must not take the place of one that may.
fn keep_if_swept(frozen: &mut Option<Frozen>, call: Frozen) {
    if call.1 >= SWEPT_BEFORE_SILENCE {
        *frozen = Some(call);
    }
}

/// A leader that froze for a moment may hold the answer for which its successor had no time.
async fn or_once_thawed(
    counted: Result<Counted, Refusal>,
    frozen: Option<Frozen>,
) -> Result<Counted, Refusal> {
    match (counted, frozen) {
        (Err(refusal), Some((reply, silent_at))) if refusal.is_temporary() => match reply.await {
            Some(Outcome::Counted(it)) if !may_blame_hosts(&it.answer, silent_at) => Ok(it),
            _ => Err(refusal),
        },
        (counted, _) => counted,
    }
}

/// A sweep that was still open when its leader froze lacks what that leader failed to ask for.
fn may_blame_hosts(answer: &Answer, silent_at: Duration) -> bool {
    let times = [&answer.asked_at, &answer.answered_at].map(|it| it.parse::<jiff::Timestamp>());
    let [Ok(asked), Ok(answered)] = times else { return true };
    answer.status != Status::Verified
        && answered.duration_since(asked).unsigned_abs() + SILENCE_NOTICED > silent_at
}

/// A sweep has lost time if its querier froze, or an earlier leader left it under half. If it needed all
/// the rest, it may lack only what the hosts had no time to send, and must not blame them.
fn unless_rushed(counted: Counted, lost_time: bool, left: Duration) -> Result<Counted, Refusal> {
    let is_rushed = lost_time && left < REPLY_TRAVEL * 3 / 2;
    match counted.answer.status {
        Status::Suspect if is_rushed && counted.is_current() => Err(leader_lost()),
        _ => Ok(counted),
    }
}

fn time_left(until: Instant) -> Duration {
    until.saturating_duration_since(Instant::now())
}

fn leader_lost() -> Refusal {
    Refusal::unavailable("the leader was lost during this question: ask again")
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_that_a_handover_cut_short_stands_only_if_it_is_verified() {
        let reply = |status| {
            let answer = Answer { status, ..Answer::default() };
            let partial = Counted { answer, evidence: Bytes::new() };
            fall_back(Some(partial), Refusal::overloaded())
                .map(|_| ())
                .map_err(|it| it.code.as_u16())
        };
        let replies = [Status::Verified, Status::Suspect, Status::Incomplete].map(reply);
        assert_eq!(replies, [Ok(()), Err(503), Err(503)]);
    }

    /// Whether a question that no later leader could answer has one, by what a frozen leader replies.
    async fn is_answered_by(reply: Option<Outcome>) -> bool {
        let frozen: OpenCount = Box::pin(async { reply });
        or_once_thawed(Err(leader_lost()), Some((frozen, SWEPT_BEFORE_SILENCE))).await.is_ok()
    }

    fn swept_for(ms: i64, status: Status) -> Counted {
        let [asked_at, answered_at] =
            [0, ms].map(|it| jiff::Timestamp::from_millisecond(it).unwrap().to_string());
        let answer = Answer { status, asked_at, answered_at, ..Answer::default() };
        Counted { answer, evidence: Bytes::new() }
    }

    #[tokio::test]
    async fn a_leader_that_froze_in_mid_sweep_blames_no_host_for_that() {
        let stands = |status| is_answered_by(Some(Outcome::Counted(swept_for(3900, status))));
        assert!(!stands(Status::Suspect).await);
        assert!(!stands(Status::Incomplete).await);
        assert!(stands(Status::Verified).await);
    }

    #[tokio::test]
    async fn the_answer_of_a_leader_that_froze_stands_in_for_a_refusal_unless_it_was_cut_short() {
        let counted = || swept_for(1400, Status::Suspect);
        assert!(is_answered_by(Some(Outcome::Counted(counted()))).await);
        assert!(!is_answered_by(Some(Outcome::CutShort(Some(counted())))).await);
        let never: OpenCount = Box::pin(std::future::pending());
        assert!(or_once_thawed(Ok(counted()), Some((never, Duration::ZERO))).await.is_ok());
    }

    #[tokio::test]
    async fn it_does_so_even_if_the_next_leader_falls_silent_too() {
        let (mut frozen, answer) = (None, Outcome::Counted(swept_for(1400, Status::Suspect)));
        keep_if_swept(&mut frozen, (Box::pin(async { Some(answer) }), SWEPT_BEFORE_SILENCE));
        keep_if_swept(&mut frozen, (Box::pin(async { None }), SILENCE_NOTICED));
        assert!(or_once_thawed(Err(leader_lost()), frozen).await.is_ok(), "its call was dropped");
    }

    /// The next leader needs 1.4 s to find that hosts are really down.
    #[tokio::test]
    #[should_panic(expected = "the outage was not reported")]
    async fn a_question_is_answered_even_if_its_leader_is_lost_for_good_late_in_an_outage() {
        let answer = Answer { status: Status::Suspect, ..Answer::default() };
        let rushed =
            unless_rushed(Counted { answer, evidence: Bytes::new() }, true, Duration::ZERO);
        let lost: OpenCount = Box::pin(async { None });
        assert!(
            or_once_thawed(rushed, Some((lost, SWEPT_BEFORE_SILENCE))).await.is_ok(),
            "the outage was not reported"
        );
    }

    #[test]
    fn a_question_that_is_asked_again_too_late_blames_no_host_for_running_out_of_time() {
        let is_given = |status, is_late_try, left_ms| {
            let answer = Answer { status, ..Answer::default() };
            let counted = Counted { answer, evidence: Bytes::new() };
            unless_rushed(counted, is_late_try, Duration::from_millis(left_ms)).is_ok()
        };
        assert!(!is_given(Status::Suspect, true, 100), "the hosts were blamed");
        assert!(is_given(Status::Suspect, true, 300), "it did not need all its time");
        assert!(is_given(Status::Suspect, false, 0), "it had time enough");
        assert!(is_given(Status::Verified, true, 0) && is_given(Status::Incomplete, true, 0));
    }
}
