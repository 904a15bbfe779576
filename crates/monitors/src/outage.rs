//! Without a majority there is no leader, so no check is made and no event can be recorded. Each
//! remaining querier then calls the webhooks by itself. They all use the same event ID, so that a
//! receiver can drop the duplicates.
//!
//! No querier records what it has sent. One that starts works out what it could have sent, from how far
//! behind its copy is, and takes that back once the monitor is checked again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use jiff::Timestamp;
use tallyproof_api::monitor::{Check, EventType, Health};
use tallyproof_ledger::{Change, Ledger};
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_serving::supervisor::Supervisor;
use tallyproof_tables as tables;
use tokio::time::sleep;

use super::sender::{CallId, Grounds, Owner};
use super::state::{self, State};
use super::stored::{STATES, Stored, read, read_all};
use super::webhook::{self, Webhooks};

/// An outage is reported after this long without a majority, which is far longer than an election
/// or a restart takes.
const OUT_OF_TOUCH: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_secs(1);
const RETRY_EVERY: Duration = Duration::from_secs(30);
/// This long before the querier must stop calling webhooks, it reports the monitors that are not yet
/// due as well.
const LAST_CHANCE: Duration = Duration::from_secs(30);
/// A day's worth, as for any other call.
const RESUMED_TRIES: usize = 2880;

/// The monitors on this querier's disk when it started.
pub struct LastCopy {
    monitors: Vec<Stored>,
    read_at: Timestamp,
}

impl LastCopy {
    /// Call it before the ledger has had time to catch up.
    pub fn read(ledger: &Ledger) -> Self {
        Self { monitors: read_all(ledger).unwrap_or_default(), read_at: Timestamp::now() }
    }

    /// The monitor as this querier's last run knew it, if that run could have reported it as stopped.
    fn may_have_reported(&self, monitor: &Stored, may_call_for: Duration) -> Option<Stored> {
        let since = |at| self.read_at.duration_since(at).try_into().unwrap_or_default();
        let is_same = |it: &&Stored| it.definition.id == monitor.definition.id;
        let Some(known) = self.monitors.iter().find(is_same) else {
            // The disk may be new, or older than that run.
            return (since(monitor.definition.set_at) >= OUT_OF_TOUCH).then(|| monitor.clone());
        };
        let checks = self.monitors.iter().filter_map(|it| Some(it.state.last_check.as_ref()?.at));
        let away = since(checks.fold(known.definition.set_at, Timestamp::max));
        is_to_report(known, self.read_at, away, may_call_for).then(|| known.clone())
    }
}

/// Whether a querier that has been out of touch for this long reports the monitor as stopped.
fn is_to_report(monitor: &Stored, now: Timestamp, away: Duration, may_call_for: Duration) -> bool {
    monitor.definition.webhook.is_some()
        && away >= OUT_OF_TOUCH
        && (monitor.is_due(now) || away + LAST_CHANCE >= may_call_for)
}

struct Reporter {
    ledger: Ledger,
    webhooks: Arc<Webhooks>,
    /// For how long without a majority it may call webhooks, which the others may have removed.
    may_call_for: Duration,
}

pub async fn run(ledger: Ledger, webhooks: Arc<Webhooks>, last_copy: LastCopy) {
    let may_call_for = Duration::from_secs(webhooks.sender.config().trust_cut_off_s.into());
    let reporter = Arc::new(Reporter { ledger, webhooks, may_call_for });
    let mut last_copy = Some(last_copy);
    let tasks = Supervisor::default();
    let [mut in_touch_at, mut running_since, mut looked_at] = [Instant::now(); 3];
    loop {
        sleep(LOOK_EVERY).await;
        // A process that was paused has had no chance to reconnect.
        if std::mem::replace(&mut looked_at, Instant::now()).elapsed() > 5 * LOOK_EVERY {
            running_since = looked_at;
        }
        let all = || read_all(&reporter.ledger).unwrap_or_default();
        if reporter.ledger.status().ready {
            in_touch_at = looked_at;
            let Some(copy) = last_copy.take() else { continue };
            for monitor in all().iter().filter_map(|it| copy.may_have_reported(it, may_call_for)) {
                let name = monitor.definition.name.clone();
                tasks.spawn_once(&name, || reporter.clone().report_end(monitor));
            }
            continue;
        }
        let away = in_touch_at.elapsed();
        if away.min(running_since.elapsed()) < OUT_OF_TOUCH || away >= may_call_for {
            continue;
        }
        for monitor in all() {
            if is_to_report(&monitor, Timestamp::now(), away, may_call_for) {
                let name = monitor.definition.name.clone();
                tasks.spawn_once(&name, || reporter.clone().report(monitor, in_touch_at));
            }
        }
    }
}

impl Reporter {
    /// Tells the webhook that the monitor has stopped, and later that it has resumed.
    async fn report(self: Arc<Self>, monitor: Stored, in_touch_at: Instant) {
        let reason = format!(
            "{} is in touch with too few other queriers, so checks have stopped unless those are \
             carrying on without it",
            self.webhooks.sender.config().name
        );
        let stopped = state::refused(Timestamp::now(), reason);
        let (id, grounds) = (event_id(&monitor, "stopped"), Grounds::CutOffSince(in_touch_at));
        let goes_on = || in_touch_at.elapsed() < self.may_call_for && !self.ledger.status().ready;
        let check = |_: &Stored| goes_on().then(|| stopped.clone());
        while goes_on() {
            match self.tell(&monitor, (id.clone(), EventType::Stopped), grounds, check).await {
                Ok(true) => break,
                _ => sleep(RETRY_EVERY).await,
            }
        }
        // Even a call that seems to fail may have been taken.
        self.report_end(monitor).await;
    }

    /// `before` is the monitor as this querier knew it in the outage.
    async fn report_end(self: Arc<Self>, before: Stored) {
        let (mut tries, mut checks_when_back) = (0, None);
        while tries < RESUMED_TRIES {
            sleep(LOOK_EVERY).await;
            let monitor = match read(&self.ledger, &before.definition.name) {
                _ if !self.ledger.status().ready => continue,
                Ok(Some(it)) if it.definition.id == before.definition.id => it,
                Ok(_) => break,
                Err(_) => continue,
            };
            let State { checks, told, .. } = &monitor.state;
            if checks == checks_when_back.get_or_insert(*checks) {
                self.ask_for_check(&monitor).await;
                continue;
            } else if told.0 != Some(Health::Verified) {
                // Its ordinary events will report when it is verified again.
                break;
            }
            let verified = |it: &Stored| {
                it.state.last_check.clone().filter(|it| it.health() == Health::Verified)
            };
            if verified(&monitor).is_none() {
                continue;
            }
            let event = (event_id(&before, "resumed"), EventType::Resumed);
            match self.tell(&before, event, Grounds::Majority, verified).await {
                Ok(true) => break,
                Ok(false) => {}
                Err(_) => continue,
            }
            tries += 1;
            sleep(RETRY_EVERY).await;
        }
    }

    /// Only a check shows that a monitor has resumed, and its next may be a week away.
    async fn ask_for_check(&self, monitor: &Stored) {
        if !monitor.is_due(Timestamp::now() + 2 * LOOK_EVERY) {
            let state = tables::encode(&State { is_check_wanted: true, ..monitor.state.clone() });
            let change = Change::new().put(STATES, &monitor.definition.name, state);
            self.ledger.change(monitor.expected_by(change), ledger_deadline()).await.ok();
        }
    }

    /// Calls the webhook once, if `check` has one to report by then. Returns false if it should be retried.
    async fn tell(
        &self,
        Stored { definition: before, .. }: &Stored,
        (id, kind): (CallId, EventType),
        grounds: Grounds,
        check: impl Fn(&Stored) -> Option<Check>,
    ) -> Result<bool, Refusal> {
        let Self { ledger, webhooks, .. } = self;
        let turn = webhooks.sender.turn(ledger, Owner::Monitor(&before.name), grounds).await?;
        let monitor = read(ledger, &before.name)?.filter(|it| it.definition.id == before.id);
        let (Some(turn), Some(monitor)) = (turn, monitor) else { return Ok(true) };
        let Some(check) = check(&monitor) else { return Ok(false) };
        let payload = webhooks.payload(&monitor.definition, kind, Some(&check), &<_>::default());
        Ok(turn.send(webhook::message(id, &payload)).await.is_ok())
    }
}

/// The same at every querier whose copy ends at the same check.
fn event_id(Stored { definition, state, .. }: &Stored, kind: &str) -> CallId {
    CallId::of(kind, &(&definition.id, state.checks, state.last_check.as_ref().map(|it| it.at)))
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use tallyproof_api::token::{Role, Token};

    use super::super::stored::Definition;
    use super::*;

    const MAY_CALL_FOR: Duration = Duration::from_secs(300);

    /// It was set and checked at the start of 1970.
    fn monitor(every_s: u32) -> Stored {
        let new = json!({ "where": "true", "every_s": every_s, "webhook": "http://127.0.0.1:9" });
        let (new, by) = (serde_json::from_value(new).unwrap(), Token::new("a".into(), Role::Admin));
        let at = Timestamp::UNIX_EPOCH;
        let check = Check { at, status: tallyproof_sketch::Status::Verified, ..Check::default() };
        Stored {
            definition: Definition { set_at: at, ..Definition::new("m", &new, &by, None) },
            revision: 0,
            state: State { last_check: Some(check), ..State::default() },
            state_revision: None,
            open_alarm: Default::default(),
            restored_s: None,
        }
    }

    #[test]
    fn an_outage_after_a_restore_has_its_own_id_although_as_many_checks_are_counted() {
        let (before, mut after) = (monitor(2), monitor(2));
        after.definition = before.definition.clone();
        let id = |monitor: &Stored| String::from(event_id(monitor, "stopped"));
        assert_eq!(id(&before), id(&after));
        after.state.last_check.as_mut().unwrap().at = Timestamp::now();
        assert_ne!(id(&before), id(&after));
    }

    #[test]
    fn a_querier_that_starts_takes_back_only_what_it_could_have_sent() {
        let owed = |every_s, has_its_disk: bool| {
            let monitor = monitor(every_s);
            [20, 40, 280].map(|away_s| {
                let monitors = Vec::from_iter(has_its_disk.then(|| monitor.clone()));
                let copy = LastCopy { monitors, read_at: Timestamp::from_second(away_s).unwrap() };
                copy.may_have_reported(&monitor, MAY_CALL_FOR).is_some()
            })
        };
        assert_eq!(owed(2, true), [false, true, true]);
        assert_eq!(owed(86_400, true), [false, false, true]);
        assert_eq!(owed(86_400, false), [false, true, true]);
    }
}
