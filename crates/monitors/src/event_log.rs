//! All monitors' events in one order, for those who follow them. It outlives a deleted monitor.

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use tallyproof_api::monitor::Payload;
use tallyproof_ledger::{Change, Ledger, Row, Scan, Table};
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, EVENT_LOG};
use utoipa::ToSchema;

const KEPT_FOR: SignedDuration = SignedDuration::from_hours(30 * 24);
/// How many of the oldest rows each new event looks at.
const PRUNED_TOGETHER: usize = 16;

#[derive(Serialize, Deserialize, ToSchema)]
pub struct LoggedEvent {
    /// The `webhook-id` header of every call about this event.
    pub id: String,
    #[serde(flatten)]
    pub payload: Payload,
}

/// An event, and when it was logged by all the queriers' clocks. Rows of earlier releases lack that.
#[derive(Serialize, Deserialize)]
struct Dated<E> {
    #[serde(flatten)]
    event: E,
    logged_at: Option<Timestamp>,
}

/// Makes `change` add an event, and delete a few that have expired.
pub fn append(ledger: &Ledger, change: Change, event: &LoggedEvent) -> Result<Change, Refusal> {
    append_to(EVENT_LOG, ledger, change, &[event])
}

/// The same for any log whose events have a `timestamp`.
pub fn append_to(
    log: Table,
    ledger: &Ledger,
    change: Change,
    events: &[impl Serialize],
) -> Result<Change, Refusal> {
    let oldest = ledger.scan(log, Scan { limit: PRUNED_TOGETHER, ..Scan::default() })?;
    let now = Timestamp::from_millisecond(ledger.agreed_time_ms() as i64).unwrap_or_default();
    let expired = expired(&oldest, now).iter();
    let change = expired.fold(change, |change, row| change.delete(log, &row.key));
    let rows = events.iter().map(|event| tables::encode(&Dated { event, logged_at: Some(now) }));
    Ok(rows.fold(change, |change, row| change.append(log, row)))
}

/// The newest of the old rows stays: after a quiet month, it is the cursor of every follower.
fn expired(oldest: &[Row], now: Timestamp) -> &[Row] {
    #[derive(Deserialize)]
    struct AnyEvent {
        timestamp: Timestamp,
    }
    let date = |it: Dated<AnyEvent>| it.logged_at.unwrap_or(it.event.timestamp);
    let is_old = |row: &&Row| tables::decode(row).is_ok_and(|it| date(it) < now - KEPT_FOR);
    &oldest[..oldest.iter().take_while(is_old).count().saturating_sub(1)]
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn event(day: &str) -> LoggedEvent {
        let data =
            json!({ "monitor": "m", "where": "", "above": 0, "hosts": [], "text": "", "url": "" });
        let timestamp = format!("2027-{day}T00:00:00Z");
        let event =
            json!({ "id": "", "type": "monitor.firing", "timestamp": timestamp, "data": data });
        serde_json::from_value(event).unwrap()
    }

    #[test]
    fn an_event_expires_once_the_next_one_is_a_month_old() {
        let rows = ["01-01", "01-02", "03-01"].map(|day| Row {
            key: day.into(),
            value: tables::encode(&event(day)).into(),
            revision: 1,
        });
        let deleted = ["01-31", "03-02", "12-31"]
            .map(|day| expired(&rows, event(day).payload.timestamp).len());
        assert_eq!(deleted, [0, 1, 2]);
    }

    #[test]
    fn an_event_does_not_expire_by_its_own_clock() {
        let now = event("06-01").payload.timestamp;
        let value = tables::encode(&Dated { event: event("01-01"), logged_at: Some(now) }).into();
        let row = Row { key: String::new(), value, revision: 1 };
        assert!(tables::decode::<LoggedEvent>(&row).is_ok());
        assert!(expired(&[row.clone(), row], now).is_empty());
    }
}
