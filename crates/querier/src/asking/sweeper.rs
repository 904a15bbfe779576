//! Which querier sweeps the fleet.
//!
//! A sweep costs about as much for sixteen questions as for one. So the ledger's leader sweeps for
//! all the queriers, and the others forward their questions to it. When the leader is lost or gives
//! way, its questions go to the next. Only if there is none does a querier sweep for itself, which is
//! always correct and only costs more.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tallyproof_ledger::{HistoryFilter, NodeId};
use tallyproof_protocol::{Health, LastHeard, Querier};
use tallyproof_registry::AgentId;
use tallyproof_sketch::{Answer, AskOptions, Evidence};
use tokio::sync::mpsc;

use super::handover;
use crate::fleet::clones::{self, Finding, Newcomer};
use crate::overlay::unix_ms;
use crate::{Refusal, Service, ledger_deadline, run_blocking, run_queued};

/// Kept back from a forwarded question's time, for the reply to travel.
const REPLY_TRAVEL: Duration = Duration::from_millis(100);

/// A question that was cut short is asked again only if it has this long left.
const TIME_TO_ASK_AGAIN: Duration = Duration::from_millis(1000);
const MAX_LEADERS_TRIED: usize = 3;

/// A querier that is not the leader reads newly saved answers this often. It reads up to
/// `ANSWERS_AT_START` the first time, and up to `ANSWERS_AT_ONCE` after that.
const LEARN_EVERY: Duration = Duration::from_millis(500);
const ANSWERS_AT_START: usize = 1000;
const ANSWERS_AT_ONCE: usize = 64;

/// An answer that has yet to be saved.
#[derive(Serialize, Deserialize)]
pub struct Counted {
    #[serde(with = "as_json")]
    pub answer: Answer,
    /// The evidence, encoded as JSON.
    pub evidence: Bytes,
}

/// A call to the leader. Each reply is an `Option`, which is `None` if the leader cannot serve it.
#[derive(Serialize, Deserialize)]
enum Call {
    Count(CountRequest),
    Health,
    LastHeard,
    Reach { from: NodeId, stores: usize },
    VersionInForce,
    Listen(Newcomer),
}

#[derive(Serialize, Deserialize)]
struct CountRequest {
    expression: String,
    options: AskOptions,
    held: usize,
    within: Duration,
    /// The evidence of an earlier attempt that a handover cut short. Relays may have seen who
    /// testified in it, and it will not be saved. So it is passed on, to tell the next leader which
    /// hosts the relays might hide.
    cut_short: Option<Bytes>,
}

#[derive(Serialize, Deserialize)]
enum Outcome {
    Counted(Counted),
    Overloaded,
    /// The leader handed over to another querier. This holds any partial answer that it had.
    CutShort(Option<Counted>),
}

/// Gets an answer, from the leader if there is one. The fleet has until `until`, and the leader's
/// reply is awaited until `reply_by`. `held` is how many other questions the asker has in flight.
pub async fn count(
    service: &Service,
    expression: &str,
    options: &AskOptions,
    held: usize,
    (until, reply_by): (Instant, Instant),
) -> Result<Counted, Refusal> {
    let count_request = |until: Instant, partial: &Option<Counted>| CountRequest {
        expression: expression.into(),
        options: options.clone(),
        held,
        within: until.saturating_duration_since(Instant::now()),
        cut_short: partial.as_ref().map(|it| it.evidence.clone()),
    };
    let (mut partial, mut failed) = (None, None);
    for _ in 0..MAX_LEADERS_TRIED {
        let Some(leader) = leader_other_than(service, failed, until).await else { break };
        let outcome = if leader == service.ledger.id() {
            count_as_leader(service, count_request(until, &partial)).await
        } else {
            let call = Call::Count(count_request(until - REPLY_TRAVEL, &partial));
            forward(service, &call, reply_by).await
        };
        match outcome {
            Some(Outcome::Counted(counted)) => return Ok(counted),
            Some(Outcome::Overloaded) => return partial.ok_or_else(Refusal::overloaded),
            Some(Outcome::CutShort(counted)) => partial = counted.or(partial),
            None => {}
        }
        if let Some(counted) = partial.take_if(|_| until < Instant::now() + TIME_TO_ASK_AGAIN) {
            return Ok(counted);
        }
        failed = Some(leader);
    }
    let counted = count_here(service, count_request(until, &partial)).await;
    counted.or_else(|refusal| partial.ok_or(refusal))
}

/// Returns whether the leader has given way to this querier.
pub async fn report_reach(service: &Service, stores: usize) -> bool {
    let call = Call::Reach { from: service.ledger.id(), stores };
    forward(service, &call, ledger_deadline()).await.unwrap_or(false)
}

pub async fn health(service: &Service) -> Result<Health, Refusal> {
    match forward(service, &Call::Health, ledger_deadline()).await {
        Some(health) => Ok(health),
        None => service.overlay.read(Querier::health).await,
    }
}

pub async fn last_heard(service: &Service) -> Result<LastHeard, Refusal> {
    match forward(service, &Call::LastHeard, ledger_deadline()).await {
        Some(last_heard) => Ok(last_heard),
        None => service.overlay.read(|querier| querier.last_heard().clone()).await,
    }
}

/// Asks the leader, whose sweeps would show it, whether another agent has a newcomer's key.
pub async fn listen(service: &Service, newcomer: Newcomer) -> Result<Finding, Refusal> {
    if service.ledger.is_leader() {
        return clones::listen(service, newcomer).await;
    }
    let finding = forward(service, &Call::Listen(newcomer), ledger_deadline()).await;
    finding.ok_or_else(|| Refusal::unavailable("the leader is out of reach: try again"))
}

/// Whether new questions use this registry version, or a later one. Each querier puts a version in
/// force by its own timer, so the leader, which sweeps for this one, may be the later of the two.
pub async fn is_in_force(service: &Service, version: u32) -> bool {
    let at_leader = forward::<u32>(service, &Call::VersionInForce, ledger_deadline());
    service.fleet.in_force() >= Some(version) && at_leader.await.is_none_or(|it| it >= version)
}

/// Serves the calls that other queriers forward to this one while it is the leader.
pub fn serve(service: &Arc<Service>) {
    // Weak, since the ledger keeps the handler and the service keeps the ledger.
    let weak = Arc::downgrade(service);
    service.ledger.serve_calls(move |request| {
        let service = weak.upgrade().filter(|service| service.fleet.in_force().is_some());
        async move {
            match (service, postcard::from_bytes(&request)) {
                (Some(service), Ok(call)) => reply(&service, call).await,
                _ => encode(None::<()>),
            }
        }
    });
}

/// Has the leader watch the fleet, and the others learn from its saved answers.
pub async fn follow(service: Arc<Service>) {
    service.fleet.settled().await;
    let (mut leaders, mut newest, mut was_leader) = (service.ledger.watch_leader(), None, false);
    loop {
        let is_leader = service.ledger.is_leader();
        service
            .overlay
            .tell(move |querier, now, _| querier.set_watching(now, unix_ms(), is_leader))
            .await;
        if !(is_leader && was_leader)
            && let Err(refusal) = learn(&service, &mut newest).await
        {
            tracing::debug!(refusal.reason, "cannot read the latest answers");
        }
        was_leader = is_leader;
        tokio::time::timeout(LEARN_EVERY, leaders.changed()).await.ok();
    }
}

/// Tells the protocol which hosts are switched off, and ends the leases of any that a sweep hears.
pub async fn follow_leases(
    service: Arc<Service>,
    mut back_on: mpsc::Receiver<(Vec<AgentId>, Instant)>,
) {
    let mut switched_off = service.leases.switched_off();
    switched_off.mark_changed();
    loop {
        tokio::select! {
            Ok(()) = switched_off.changed() => {
                let agents = switched_off.borrow_and_update().clone();
                service.overlay.tell(|querier, _, _| querier.set_switched_off(agents)).await;
            }
            Some((agents, sweep_began)) = back_on.recv() => service.leases.heard(agents, sweep_began),
            else => return,
        }
    }
}

/// Waits for an election that is under way, but for at most a quarter of the time that is left.
async fn leader_other_than(
    service: &Service,
    failed: Option<NodeId>,
    until: Instant,
) -> Option<NodeId> {
    let (now, mut leaders) = (Instant::now(), service.ledger.watch_leader());
    let due = service.handover.successor_due().unwrap_or(now);
    let limit = due.min(now + until.saturating_duration_since(now) / 4);
    let elected = leaders.wait_for(|leader| leader.is_some() && *leader != failed);
    *tokio::time::timeout_at(limit.into(), elected).await.ok()?.ok()?
}

async fn count_as_leader(service: &Service, count_request: CountRequest) -> Option<Outcome> {
    let began = Instant::now();
    if service.handover.has_given_way_since(began) {
        return Some(Outcome::CutShort(None));
    }
    match count_here(service, count_request).await {
        counted if service.handover.has_given_way_since(began) => {
            Some(Outcome::CutShort(counted.ok()))
        }
        Ok(counted) => Some(Outcome::Counted(counted)),
        Err(refusal) => refusal.is_overload().then_some(Outcome::Overloaded),
    }
}

async fn count_here(
    service: &Service,
    CountRequest { expression, options, held, within, cut_short }: CountRequest,
) -> Result<Counted, Refusal> {
    let until = Instant::now() + within;
    if let Some(json) = cut_short
        && let Ok(Evidence { statement, .. }) =
            run_blocking(move || serde_json::from_slice(&json)).await
    {
        service
            .overlay
            .tell(move |querier, _, _| querier.learn_matches(unix_ms(), &statement))
            .await;
    }
    let mut collected = service.overlay.ask(expression, options, held, until).await?;
    let doubts = clones::doubts(service);
    let conclude = || {
        let warning = doubts.apply(&mut collected);
        let (mut answer, evidence) = collected.conclude();
        answer.warnings.extend(warning);
        let evidence = serde_json::to_vec(&evidence).expect("evidence always encodes").into();
        Counted { answer, evidence }
    };
    Ok(run_blocking(conclude).await)
}

/// Calls the leader. Returns `None` if the call failed, or the leader could not serve it.
async fn forward<T: DeserializeOwned>(
    service: &Service,
    call: &Call,
    deadline: Instant,
) -> Option<T> {
    let reply = service.ledger.call_leader(encode(call), deadline).await.ok()?;
    postcard::from_bytes(&reply).ok()?
}

async fn reply(service: &Service, call: Call) -> Bytes {
    match call {
        Call::Count(count_request) => encode(count_as_leader(service, count_request).await),
        Call::Reach { from, stores } => {
            encode(Some(handover::take_report(service, from, stores).await))
        }
        Call::Health => encode(service.overlay.read(Querier::health).await.ok()),
        Call::LastHeard => encode(service.overlay.read(|it| it.last_heard().clone()).await.ok()),
        Call::Listen(newcomer) => encode(clones::listen(service, newcomer).await.ok()),
        Call::VersionInForce => encode(service.fleet.in_force()),
    }
}

/// Passes the answers saved after `newest` to the protocol, and advances `newest`.
async fn learn(service: &Service, newest: &mut Option<String>) -> Result<(), Refusal> {
    let limit = if newest.is_some() { ANSWERS_AT_ONCE } else { ANSWERS_AT_START };
    let page = service.ledger.history(HistoryFilter { limit, ..HistoryFilter::default() }).await?;
    let summaries = page.items.into_iter().map(|item| item.summary);
    let mut unread: Vec<_> = summaries.take_while(|it| Some(&it.id) != newest.as_ref()).collect();
    // Keep one answer for each expression and count, not just the latest, since relays may have
    // hidden matches from the latest.
    let mut seen = HashSet::new();
    unread.retain(|summary| seen.insert((summary.expression.clone(), summary.count)));
    for summary in unread.into_iter().rev() {
        if let Some(json) = service.ledger.evidence(&summary.id, ledger_deadline()).await?
            && let Ok(Evidence { statement, .. }) =
                run_queued(move || serde_json::from_slice(&json)).await
        {
            service
                .overlay
                .tell(move |querier, _, _| querier.learn_from(summary.asked_at_ms, &statement))
                .await;
        }
        *newest = Some(summary.id);
    }
    Ok(())
}

fn encode(value: impl Serialize) -> Bytes {
    postcard::to_stdvec(&value).expect("calls and replies always encode").into()
}

/// Encodes an answer as a JSON string, because postcard cannot encode fields that are sometimes
/// left out.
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
