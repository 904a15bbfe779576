//! Without a majority there is no leader, so no check is made and no event can be recorded. Each
//! remaining querier then calls the webhooks by itself. They all use the same event ID, so that a
//! receiver can drop the duplicates.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use jiff::Timestamp;
use tallyproof_api::monitor::{Check, EventType, Health};
use tallyproof_ledger::{Change, Ledger};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::outage_notes::{Notes, NotesFile, Outage};
use super::state::{self, State};
use super::stored::{STATES, Stored, read, read_all};
use super::webhook::{self, Webhooks};
use crate::access::trust::Trust;
use crate::deadlines::ledger_deadline;
use crate::fleet::registry::Fleet;
use crate::tables;

/// An outage is reported after this long without a majority, which is far longer than an election
/// or a restart takes.
const OUT_OF_TOUCH: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_secs(1);
const NOTE_EVERY: Duration = Duration::from_secs(10);
const RETRY_EVERY: Duration = Duration::from_secs(30);
/// This long before the querier must stop calling webhooks, it reports the monitors that are not yet
/// due as well.
const LAST_CHANCE: Duration = Duration::from_secs(30);
/// A day's worth, as for any other call.
const RESUMED_TRIES: usize = 2880;

struct Reporter {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    webhooks: Arc<Webhooks>,
    trust: Arc<Trust>,
    own_name: String,
    notes: Arc<NotesFile>,
    /// When the trust from before this querier started runs out.
    trusted_until: Instant,
}

pub async fn run(
    ledger: Ledger,
    fleet: Arc<Fleet>,
    webhooks: Arc<Webhooks>,
    trust: Arc<Trust>,
    own_name: String,
) {
    let config = webhooks.config();
    let (notes, Notes { in_touch_at, told: mut owed }) = NotesFile::open(&config.data_dir);
    let trusted_until = Instant::now() + trust_left(in_touch_at, config.trust_cut_off_s);
    let notes = Arc::new(notes);
    let reporter =
        Arc::new(Reporter { ledger, fleet, webhooks, trust, own_name, notes, trusted_until });
    let mut tasks: HashMap<String, JoinHandle<()>> = HashMap::new();
    let [mut in_touch_at, mut looked_at, mut next_note] = [Instant::now(); 3];
    loop {
        sleep(LOOK_EVERY).await;
        // After this process was paused, restart the timer, since it has had no chance to
        // reconnect.
        let was_paused =
            std::mem::replace(&mut looked_at, Instant::now()).elapsed() > 5 * LOOK_EVERY;
        let is_ready = reporter.ledger.status().ready;
        if is_ready || was_paused {
            in_touch_at = looked_at;
        }
        tasks.retain(|_, task| !task.is_finished());
        if is_ready && looked_at >= next_note {
            next_note = looked_at + NOTE_EVERY;
            let now = Timestamp::now();
            reporter.notes.change(move |it| it.in_touch_at = now).await;
            for (name, outage) in std::mem::take(&mut owed) {
                let resume = reporter.clone().report_end(name.clone(), outage);
                tasks.entry(name).or_insert_with(|| tokio::spawn(resume));
            }
        }
        if in_touch_at.elapsed() < OUT_OF_TOUCH || reporter.time_left().is_zero() {
            continue;
        }
        for monitor in read_all(&reporter.ledger).unwrap_or_default() {
            if monitor.definition.webhook.is_some()
                && (monitor.is_due(Timestamp::now()) || reporter.time_left() < LAST_CHANCE)
            {
                let name = monitor.definition.name.clone();
                tasks.entry(name).or_insert_with(|| tokio::spawn(reporter.clone().report(monitor)));
            }
        }
    }
}

/// The time for which a querier was down counts against its trust.
fn trust_left(in_touch_at: Timestamp, trust_s: u32) -> Duration {
    let away = Timestamp::now().duration_since(in_touch_at).unsigned_abs();
    Duration::from_secs(trust_s.into()).saturating_sub(away)
}

impl Reporter {
    /// For how long it may still call webhooks, which the others may have removed.
    fn time_left(&self) -> Duration {
        match self.fleet.in_force() {
            Some(_) => self.trust.time_left(),
            None => self.trusted_until.saturating_duration_since(Instant::now()),
        }
    }

    /// Tells the webhook that the monitor has stopped, and later that it has resumed.
    async fn report(self: Arc<Self>, monitor: Stored) {
        let reason = format!(
            "{} is in touch with too few other queriers, so checks have stopped unless those are \
             carrying on without it",
            self.own_name
        );
        let stopped = state::refused(Timestamp::now(), reason);
        let (name, monitor_id) = (monitor.definition.name.clone(), monitor.definition.id.clone());
        let outage = Outage { monitor_id, checks: monitor.state.checks };
        // Even a call that seems to fail may have been taken.
        let told = (name.clone(), outage.clone());
        self.notes.change(|it| it.told.extend([told])).await;
        while !self.tell(&monitor, &outage, EventType::Stopped, &stopped).await {
            sleep(RETRY_EVERY).await;
            if self.ledger.status().ready {
                break;
            }
        }
        self.report_end(name, outage).await;
    }

    async fn report_end(self: Arc<Self>, name: String, outage: Outage) {
        let mut tries = 0;
        while tries < RESUMED_TRIES {
            sleep(LOOK_EVERY).await;
            let monitor = match read(&self.ledger, &name) {
                _ if !self.ledger.status().ready => continue,
                Ok(Some(it)) if it.definition.id == outage.monitor_id => it,
                Ok(_) => break,
                Err(_) => continue,
            };
            let State { checks, health, last_check, .. } = &monitor.state;
            if *checks == outage.checks {
                self.ask_for_check(&monitor).await;
                continue;
            } else if *health != Health::Verified {
                // Its ordinary events will report when it is verified again.
                break;
            }
            let Some(check) = last_check.as_ref().filter(|it| it.health() == Health::Verified)
            else {
                continue;
            };
            if self.tell(&monitor, &outage, EventType::Resumed, check).await {
                break;
            }
            tries += 1;
            sleep(RETRY_EVERY).await;
        }
        self.notes.change(move |it| _ = it.told.remove(&name)).await;
    }

    /// Only a check shows that a monitor has resumed, and its next may be a week away.
    async fn ask_for_check(&self, monitor: &Stored) {
        if !monitor.is_due(Timestamp::now()) {
            let state = tables::encode(&State { is_check_wanted: true, ..monitor.state.clone() });
            let change = Change::new().put(STATES, &monitor.definition.name, state);
            self.ledger.change(monitor.expected_by(change), ledger_deadline()).await.ok();
        }
    }

    /// Calls the webhook once. Returns false if the call should be retried.
    async fn tell(
        &self,
        monitor: &Stored,
        outage: &Outage,
        kind: EventType,
        check: &Check,
    ) -> bool {
        let Some(to) = &monitor.definition.webhook else { return true };
        if self.time_left().is_zero() {
            return false;
        }
        let word = if kind == EventType::Stopped { "stopped" } else { "resumed" };
        let id = format!("msg_{}_{}_{word}", outage.monitor_id, outage.checks);
        let payload =
            self.webhooks.payload(&monitor.definition, kind, Some(check), &<_>::default());
        self.webhooks.call(to, &id, &payload, webhook::TIMEOUT).await.is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "it may call no webhook")]
    fn a_querier_that_was_down_for_long_reports_an_outage_too() {
        let in_touch_at = Timestamp::now() - Duration::from_secs(600);
        assert!(trust_left(in_touch_at, 300) > OUT_OF_TOUCH, "it may call no webhook");
    }
}
