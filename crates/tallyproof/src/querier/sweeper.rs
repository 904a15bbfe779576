//! Which querier sweeps the fleet.
//!
//! A sweep costs about as much for sixteen questions as for one. So the ledger's leader sweeps for
//! all the queriers, and the others forward their questions to it. Whenever that fails, a querier
//! sweeps for itself, which is always correct and only costs more.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tallyproof_ledger::HistoryFilter;
use tallyproof_protocol::{Health, LastHeard, Querier};
use tallyproof_registry::AgentId;
use tallyproof_sketch::{Answer, AskOptions, Evidence};
use tokio::sync::mpsc;

use super::overlay::unix_ms;
use super::{Refusal, Service, aside, chore, ledger_deadline};

/// Kept back from a forwarded question's time, for the reply to travel.
const REPLY_TRAVEL: Duration = Duration::from_millis(100);

const CHECK_REACH_EVERY: Duration = Duration::from_millis(100);

/// How often a querier that does not sweep reads the answers that were saved meanwhile, how many
/// it reads when it starts, and how many after that.
const LEARN_EVERY: Duration = Duration::from_millis(500);
const ANSWERS_AT_START: usize = 1000;
const ANSWERS_AT_ONCE: usize = 64;

/// An answer that has yet to be saved.
#[derive(Serialize, Deserialize)]
pub struct Counted {
    #[serde(with = "as_json")]
    pub answer: Answer,
    /// In JSON.
    pub evidence: Bytes,
}

/// The reply to each is an `Option`, which is `None` if the leader cannot help.
#[derive(Serialize, Deserialize)]
enum Call {
    /// Its reply is `Some(None)` if the fleet has no room.
    Count {
        expression: String,
        options: AskOptions,
        held: usize,
        within: Duration,
    },
    Health,
    LastHeard,
}

/// Counts no later than `until`. Whoever asks has `held` other questions in flight.
pub async fn count(
    service: &Service,
    expression: &str,
    options: &AskOptions,
    held: usize,
    until: Instant,
) -> Result<Counted, Refusal> {
    let within = until.saturating_duration_since(Instant::now()).saturating_sub(REPLY_TRAVEL);
    let call =
        Call::Count { expression: expression.into(), options: options.clone(), held, within };
    match forward::<Option<Counted>>(service, &call, until + REPLY_TRAVEL).await {
        Some(None) => Err(Refusal::overloaded()),
        // A leader that heard nobody may be the one that is cut off.
        Some(Some(counted)) if counted.answer.count.is_some() => Ok(counted),
        Some(Some(counted)) if Instant::now() + within / 2 > until => Ok(counted),
        _ => count_here(service, expression.into(), options.clone(), held, until).await,
    }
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

/// Takes the other queriers' calls, whenever this one leads.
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

/// Tells the protocol which hosts are switched off, and ends the leases of those that it hears.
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

async fn count_here(
    service: &Service,
    expression: String,
    options: AskOptions,
    held: usize,
    until: Instant,
) -> Result<Counted, Refusal> {
    let collected = service.overlay.ask(expression, options, held, until).await?;
    let conclude = || {
        let (answer, evidence) = collected.conclude();
        let evidence = serde_json::to_vec(&evidence).expect("evidence always encodes").into();
        Counted { answer, evidence }
    };
    Ok(aside(conclude).await)
}

/// `None` if this querier must do the work itself.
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
        Call::Count { expression, options, held, within } => {
            tokio::select! {
                biased;
                () = until_cut_off(service) => encode(None::<()>),
                counted = count_here(service, expression, options, held, Instant::now() + within) => match counted {
                    Ok(counted) => encode(Some(Some(counted))),
                    Err(refusal) => encode(refusal.is_overload().then_some(None::<()>)),
                },
            }
        }
        Call::Health => encode(service.overlay.read(Querier::health).await.ok()),
        Call::LastHeard => encode(service.overlay.read(|it| it.last_heard().clone()).await.ok()),
    }
}

/// A sweep that hears nobody goes on trying for all of its time. The leader may be the only one that
/// is cut off, so it hands a question back while its caller still has time to sweep.
async fn until_cut_off(service: &Service) {
    while !service.overlay.read(Querier::hears_nobody).await.unwrap_or(true) {
        tokio::time::sleep(CHECK_REACH_EVERY).await;
    }
}

/// Reads the answers that were saved after the one whose ID is `newest`, and updates that.
async fn learn(service: &Service, newest: &mut Option<String>) -> Result<(), Refusal> {
    let limit = if newest.is_some() { ANSWERS_AT_ONCE } else { ANSWERS_AT_START };
    let page = service.ledger.history(HistoryFilter { limit, ..HistoryFilter::default() }).await?;
    let summaries = page.items.into_iter().map(|item| item.summary);
    let mut unread: Vec<_> = summaries.take_while(|it| Some(&it.id) != newest.as_ref()).collect();
    // A question's latest answer may be the one from which its matches were hidden.
    let mut seen = HashSet::new();
    unread.retain(|summary| seen.insert((summary.expression.clone(), summary.count)));
    for summary in unread.into_iter().rev() {
        if let Some(json) = service.ledger.evidence(&summary.id, ledger_deadline()).await?
            && let Ok(Evidence { statement, .. }) =
                chore(move || serde_json::from_slice(&json)).await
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

/// An answer has optional fields, which postcard cannot tell apart.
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
