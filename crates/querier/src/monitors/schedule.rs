//! The leader checks the monitors that are due, as many together as one sweep has room for.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::maybe_done;
use jiff::Timestamp;
use tallyproof_api::monitor::{Delivery, DeliveryState, Event, Health};
use tallyproof_ledger::{Change, Changed, Ledger, Revision};
use tallyproof_sketch::{AgentSet, Answer, Evidence, Query, Serial};
use tokio::task::JoinSet;

use super::event_log::{self, LoggedEvent};
use super::matches::Matches;
use super::stored::{
    CHECKS, DEFINITIONS, Definition, EVENTS, KEPT_CHECKS, KEPT_EVENTS, MATCHES, OUTBOX, STATES,
    Stored, numbered, read, read_all,
};
use super::webhook::{self, Webhooks};
use super::{state, upgrade};
use crate::asking::handover::{Handover, PING_EVERY};
use crate::asking::pipeline::{self, Pipeline};
use crate::asking::sweeper::Counted;
use crate::blocking::run_blocking;
use crate::deadlines::{REPLY_WITHIN, ledger_deadline};
use crate::fleet::registry::Fleet;
use crate::overlay::Asker;
use crate::refusal::Refusal;
use crate::tables;

/// Well under what a sweep carries, so that analysts' questions can still join it.
const MAX_TOGETHER: usize = 12;
const MAX_BYTES_TOGETHER: usize = 600;

const ASKER: &str = "monitor:";

/// A question that is refused for overload is asked again this often, for this long.
const RETRY_EVERY: Duration = Duration::from_millis(500);
const RETRY_FOR: Duration = Duration::from_secs(2);

/// A check that has taken this long, while the leader is missing hosts, will probably need confirming.
const CONFIRM_AFTER: Duration = Duration::from_secs(1);

pub struct Schedule {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    handover: Arc<Handover>,
    pipeline: Arc<Pipeline>,
    webhooks: Arc<Webhooks>,
}

#[derive(Default)]
struct Owner {
    last_checked: Option<Revision>,
    turns: usize,
}

/// Monitors rest for as long as their checks took, so that they use the fleet at most half of the time.
#[derive(Default)]
struct Rest {
    put_off: Option<Duration>,
}

impl Rest {
    /// Answers are slowest as hosts go missing, so that rest waits until the trouble is confirmed.
    fn after(&mut self, took: Duration, is_unconfirmed: bool) -> Duration {
        match self.put_off.take() {
            None if is_unconfirmed => {
                self.put_off = Some(took);
                Duration::ZERO
            }
            owed => took + owed.unwrap_or_default(),
        }
    }
}

impl Schedule {
    pub fn new(
        ledger: Ledger,
        fleet: Arc<Fleet>,
        handover: Arc<Handover>,
        pipeline: Arc<Pipeline>,
        webhooks: Arc<Webhooks>,
    ) -> Self {
        Self { ledger, fleet, handover, pipeline, webhooks }
    }

    pub async fn run(self: Arc<Self>) {
        self.fleet.settled().await;
        let (mut definitions, mut rest) = (self.ledger.watch(DEFINITIONS), Rest::default());
        loop {
            definitions.mark_unchanged();
            let (began, now) = (Instant::now(), Timestamp::now());
            let due = match self.ledger.is_leader() && self.fleet.caught_up().await.is_ok() {
                true => read_all(&self.ledger).map(|all| next_group(all, now)).unwrap_or_default(),
                false => Vec::new(),
            };
            if due.is_empty() {
                let next_second = Duration::from_millis(1001 - now.subsec_millisecond() as u64);
                tokio::time::timeout(next_second, definitions.changed()).await.ok();
                continue;
            }
            let checks = due.into_iter().map(|monitor| self.clone().check(monitor, now));
            let mut is_unconfirmed = false;
            for outcome in JoinSet::from_iter(checks).join_all().await {
                match outcome {
                    Ok(has_changed) => is_unconfirmed |= has_changed,
                    Err(refusal) => {
                        tracing::warn!(refusal.reason, "a monitor's check was not recorded");
                    }
                }
            }
            let rest = rest.after(began.elapsed(), is_unconfirmed);
            tokio::time::sleep(rest.max(Duration::from_millis(50))).await;
        }
    }

    /// Returns whether it saw a change of health, which the next check has to confirm.
    ///
    /// Answers are slowest as hosts go missing, and can outlast a short period. The question that
    /// confirms that then runs beside the first, and is dropped if the first turns out healthy.
    /// It counts only if a later sweep has answered it, or one mishap would confirm itself.
    async fn check(self: Arc<Self>, monitor: Stored, at: Timestamp) -> Result<bool, Refusal> {
        let (definition, revision) = (monitor.definition.clone(), monitor.revision);
        let is_calm = monitor.state.health == Health::Verified
            && monitor.state.last_check.as_ref().is_some_and(|it| it.health() == Health::Verified);
        let is_frequent = Duration::from_secs(definition.every_s.into()) < REPLY_WITHIN;
        let evidence = OnceLock::new();
        let keep = |counted: &Counted| _ = evidence.set(counted.evidence.clone());
        let asked = async { self.collect(&definition).await.inspect(keep) };
        let mut first = pin!(self.record(monitor, at, asked));
        tokio::select! {
            biased;
            outcome = &mut first => return outcome,
            () = self.hosts_go_missing(), if is_calm && is_frequent => {}
        }
        let second_at = Timestamp::now();
        let mut second = pin!(maybe_done(self.collect(&definition)));
        let is_unconfirmed = tokio::select! {
            biased;
            outcome = &mut first => outcome?,
            () = &mut second => first.await?,
        };
        let Some(earlier) = evidence.get().filter(|_| is_unconfirmed) else {
            return Ok(is_unconfirmed);
        };
        second.as_mut().await;
        let Some(Ok(counted)) = second.take_output() else { return Ok(true) };
        let both = [earlier.clone(), counted.evidence.clone()];
        let confirms = counted.is_current() && run_blocking(|| are_in_turn(both)).await;
        let is_next = |it: &Stored| {
            it.revision == revision && it.state.last_check.as_ref().is_some_and(|it| it.at == at)
        };
        match read(&self.ledger, &definition.name)?.filter(|it| confirms && is_next(it)) {
            Some(monitor) => self.record(monitor, second_at, async { Ok(counted) }).await,
            None => Ok(true),
        }
    }

    async fn hosts_go_missing(&self) {
        tokio::time::sleep(CONFIRM_AFTER).await;
        while self.handover.doubt().await.is_none() {
            tokio::time::sleep(PING_EVERY).await;
        }
    }

    /// Saves a check with its events. Returns whether the monitor's health is in doubt.
    async fn record(
        &self,
        mut monitor: Stored,
        at: Timestamp,
        counted: impl Future<Output = Result<Counted, Refusal>>,
    ) -> Result<bool, Refusal> {
        let mut change = monitor.expected_by(Change::new());
        let (definition, name) = (&monitor.definition, &monitor.definition.name);
        let saved: Option<AgentSet> = tables::get(&self.ledger, MATCHES, name)?;
        let before = match &saved {
            None if monitor.state.firing_since.is_some() => {
                let registry = self.fleet.registry();
                upgrade::inherit(&self.ledger, registry, name, &mut monitor.state).await?
            }
            saved => saved.clone().unwrap_or_default(),
        };
        let mut state = monitor.state.clone();
        let asked = async { self.compare(counted.await?, &before, state.unknown.clone()).await };
        let (mut check, counted, after) = match asked.await {
            Ok((counted, matches)) => {
                let check = state::answered(at, &counted.answer, matches.unconfirmed);
                let check = matches.complete(check);
                state.unconfirmed_count = matches.unconfirmed;
                state.unconfirmed_hosts = matches.unconfirmed_hosts;
                state.unknown = matches.unknown;
                state.warnings = counted.answer.warnings.clone();
                state.warnings.extend(matches.warning);
                (check, Some(counted), matches.all)
            }
            Err(refusal) => (state::refused(at, refusal.reason), None, before),
        };
        if saved.as_ref() != Some(&after) {
            change = change.put(MATCHES, name, tables::encode(&after));
        }
        let has_told = monitor.has_told(&self.ledger, &check)?;
        if definition.webhook.is_some() && state.health != Health::Verified {
            let call = monitor.health_call(&self.ledger)?;
            state.owes_health |= matches!(call, None | Some(DeliveryState::Failed));
        }
        let events = state.update(check.clone(), definition.above, has_told);

        let mut hosts = Vec::new();
        if let Some(counted) = counted.filter(|_| !events.is_empty()) {
            hosts = counted.answer.hosts.clone();
            check.answer_id = self.save(&monitor, counted).await;
        }

        change = change.put(CHECKS, &numbered(name, state.checks), tables::encode(&check));
        if let Some(oldest) = state.checks.checked_sub(KEPT_CHECKS) {
            change = change.delete(CHECKS, &numbered(name, oldest));
        }
        for &kind in &events {
            // The ID is random and not the event's number, which would be reused after a restore.
            let id = webhook::new_id();
            let payload = self.webhooks.payload(definition, kind, Some(&check), &hosts);
            let logged = LoggedEvent { id: id.clone(), payload: payload.clone() };
            change = event_log::append(&self.ledger, change, &logged)?;
            let delivery = definition.webhook.as_ref().map(|_| Delivery::default());
            let key = numbered(name, state.events);
            if delivery.is_some() {
                change = change.put(OUTBOX, &key, Vec::new());
            }
            change = change.put(EVENTS, &key, tables::encode(&Event { id, payload, delivery }));
            if let Some(oldest) = state.events.checked_sub(KEPT_EVENTS).map(|it| numbered(name, it))
            {
                change = change.delete(EVENTS, &oldest).delete(OUTBOX, &oldest);
            }
            state.events += 1;
        }
        let is_unconfirmed = check.health() != state.health;
        (state.last_check, state.checked_revision) = (Some(check), monitor.revision);
        state.checks += 1;
        change = change.put(STATES, name, tables::encode(&state));

        // After a conflict the monitor is due again, unless another leader has just checked it.
        if self.ledger.change(change, ledger_deadline()).await? != Changed::Conflict {
            events
                .iter()
                .for_each(|event| tracing::info!(monitor = name, ?event, "a monitor changed"));
        }
        Ok(is_unconfirmed)
    }

    async fn compare(
        &self,
        counted: Counted,
        before: &AgentSet,
        unknown: Option<AgentSet>,
    ) -> Result<(Counted, Matches), Refusal> {
        if !counted.is_current() {
            return Err(Refusal::unavailable("the querier that asked was out of touch"));
        }
        let (fleet, before) = (self.fleet.clone(), before.clone());
        run_blocking(move || {
            let matches = Matches::after(&before, unknown.as_ref(), &counted.evidence, &fleet)?;
            Ok((counted, matches))
        })
        .await
    }

    /// Monitors go ahead of analysts, who could otherwise crowd them out. That takes little from the
    /// analysts, since a group fits one sweep, and [`Self::run`] rests between groups.
    async fn collect(&self, definition: &Definition) -> Result<Counted, Refusal> {
        pipeline::check_is_no_request(&definition.expression)?;
        let (name, began) = (format!("{ASKER}{}", definition.owner()), Instant::now());
        loop {
            let asker = Asker { held: 0, name: name.clone(), goes_first: true };
            let request = request(ASKER.into(), &definition.expression);
            match self.pipeline.collect_as(asker, &request).await {
                Err(refusal) if refusal.is_overload() && began.elapsed() < RETRY_FOR => {
                    tokio::time::sleep(RETRY_EVERY).await;
                }
                counted => return counted,
            }
        }
    }

    /// Returns the answer's ID if it was saved. An alarm goes out even if it was not.
    async fn save(&self, monitor: &Stored, counted: Counted) -> Option<String> {
        let asker = format!("{ASKER}{}", monitor.definition.name);
        let request = request(asker, &monitor.definition.expression);
        let json = self.pipeline.save(&request, counted).await.ok()?;
        let answer: Answer = serde_json::from_slice(&json).ok()?;
        answer.saved.then(|| answer.id.to_string())
    }
}

/// Owners take turns, so that one's many monitors cannot hold up another's few. Ledger revisions
/// order the last checks without depending on any clock.
fn next_group(mut monitors: Vec<Stored>, now: Timestamp) -> Vec<Stored> {
    let mut owners: HashMap<String, Owner> = HashMap::new();
    for monitor in &monitors {
        let owner = owners.entry(monitor.definition.owner().into()).or_default();
        owner.last_checked = owner.last_checked.max(monitor.state_revision);
    }
    monitors.retain(|Stored { definition, state, revision, .. }| {
        state.checked_revision != *revision
            || state.is_due(definition.every_s, definition.above, now)
    });
    monitors.sort_by_key(|monitor| monitor.state_revision.unwrap_or(monitor.revision));
    let with_turn = |monitor: Stored| {
        let owner = owners.get_mut(monitor.definition.owner()).expect("every owner was listed");
        owner.turns += 1;
        ((owner.turns, owner.last_checked), monitor)
    };
    let mut queue: Vec<_> = monitors.into_iter().map(with_turn).collect();
    queue.sort_by_key(|&(turn, _)| turn);
    let mut monitors: Vec<_> = queue.into_iter().map(|(_, monitor)| monitor).collect();
    let sizes = monitors.iter().scan(0, |bytes, monitor| {
        *bytes += monitor.definition.expression.len();
        Some(*bytes)
    });
    let fitting = sizes.take_while(|&bytes| bytes <= MAX_BYTES_TOGETHER).count();
    monitors.truncate(fitting.clamp(1, MAX_TOGETHER));
    monitors
}

/// Whether two answers' evidence is from sweeps that one querier began in this order.
fn are_in_turn(evidence: [Bytes; 2]) -> bool {
    let sweep = |json: Bytes| -> Option<Serial> {
        let query = Evidence::from_json(&json).ok()?.statement.query;
        Some(postcard::from_bytes::<Query>(&query).ok()?.serial)
    };
    let [Some(first), Some(second)] = evidence.map(sweep) else { return false };
    (first.querier, first.boot) == (second.querier, second.boot) && first.number < second.number
}

fn request(asker: String, expression: &str) -> pipeline::Request {
    let received = Instant::now();
    pipeline::Request {
        expression: expression.into(),
        options: Default::default(),
        asker,
        idempotency_key: None,
        only_if_saved: false,
        received,
        deadline: received + REPLY_WITHIN,
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use tallyproof_api::token::{Role, Token};

    fn due(owner: &str, expression: &str, checked: Revision) -> Stored {
        let new = serde_json::from_value(json!({ "where": expression })).unwrap();
        let definition = Definition::new("m", &new, &Token::new(owner.into(), Role::Analyst), None);
        Stored { definition, revision: 1, state: Default::default(), state_revision: Some(checked) }
    }

    #[test]
    fn a_rest_is_put_off_for_one_check_that_confirms_trouble_and_then_taken_in_full() {
        let mut rest = Rest::default();
        let rests = [false, true, true, true, false, false]
            .map(|is_unconfirmed| rest.after(Duration::from_secs(3), is_unconfirmed).as_secs());
        assert_eq!(rests, [3, 0, 6, 0, 6, 3]);
    }

    /// The fleet falls silent just after the healthy monitors have their answers. One that was
    /// suspect already seeks the stores for 4 s, so the group is slow, and no health has changed.
    #[test]
    #[should_panic(expected = "still resting when the event is due")]
    fn healthy_monitors_ask_again_in_time_after_a_suspect_one_has_met_a_silent_fleet() {
        let (took, event_within) = (Duration::from_secs(4), Duration::from_secs(7));
        let next_check = took + Rest::default().after(took, false);
        assert!(next_check < event_within, "still resting when the event is due");
    }

    #[test]
    fn one_owners_backlog_does_not_hold_up_anothers_monitor() {
        for expression in ["true".into(), "x".repeat(MAX_BYTES_TOGETHER)] {
            let backlog = (10..29).chain([31]).map(|checked| due("ann", &expression, checked));
            let all = backlog.chain([due("bob", "true", 30)]).collect();
            assert_eq!(next_group(all, Timestamp::UNIX_EPOCH)[0].definition.owner(), "bob");
        }
    }
}
