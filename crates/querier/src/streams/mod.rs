//! Saved answers, monitors' events, hunts' matches and the audit log, in the order in which the ledger
//! committed them.
//!
//! A querier keeps nothing about its followers, and reads only what is committed. So any querier
//! can continue from any cursor.

mod cursor;

use bytes::Bytes;
use jiff::Timestamp;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tallyproof_access::sensitive::{self, Hidden};
use tallyproof_api::stream::Stream;
use tallyproof_api::token::Token;
use tallyproof_hunting::matched::HuntEvent;
use tallyproof_ledger::{Ledger, Row, Scan, Table};
use tallyproof_monitors::event_log::LoggedEvent;
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::{Ground, Refusal};
use tallyproof_sketch::{Answer, QueryId};
use tallyproof_tables::{self as tables, AUDIT, AuditEntry, EVENT_LOG};
use utoipa::ToSchema;

pub use self::cursor::Cursor;

pub enum Start {
    Oldest,
    Newest,
    After(Cursor),
}

#[derive(Serialize, ToSchema)]
pub struct Line {
    /// Send it as `after` to get the lines that follow. It also identifies the line.
    cursor: String,
    /// By one querier's clock, so it is not always in order.
    #[schema(value_type = String, format = DateTime)]
    time: Timestamp,
    #[serde(flatten)]
    content: Content,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Content {
    #[schema(value_type = Answer)]
    Answer(Box<RawValue>),
    Event(LoggedEvent),
    Hunt(HuntEvent),
    Audit(AuditEntry),
}

/// Up to `limit` lines, as `token` may see them.
pub async fn read(
    ledger: &Ledger,
    token: &Token,
    stream: Stream,
    start: Start,
    limit: usize,
) -> Result<Vec<Line>, Refusal> {
    // A querier that is cut off must refuse, or its followers would take it that nothing is new.
    ledger.sync(ledger_deadline()).await?;
    match stream {
        Stream::Answers => answers(ledger, Hidden::from(ledger, token)?, start, limit).await,
        Stream::Events => rows(ledger, stream, EVENT_LOG, start, limit, |event: LoggedEvent| {
            (event.payload.timestamp, Content::Event(event))
        }),
        Stream::Hunts => {
            let lines =
                rows(ledger, stream, tables::HUNT_MATCH_LOG, start, limit, |event: HuntEvent| {
                    (event.payload.timestamp, Content::Hunt(event))
                })?;
            // Like the hunt itself, it shows only what three disks have.
            let newest = Scan { limit: 1, reverse: true, ..Scan::default() };
            if !lines.is_empty()
                && let Some(row) = ledger.scan(tables::HUNT_MATCH_LOG, newest)?.pop()
            {
                ledger.await_saved(row.revision, ledger_deadline()).await?;
            }
            Ok(lines)
        }
        Stream::Audit => rows(ledger, stream, AUDIT, start, limit, |entry: AuditEntry| {
            (entry.at, Content::Audit(entry))
        }),
    }
}

async fn answers(
    ledger: &Ledger,
    hidden: Hidden,
    start: Start,
    limit: usize,
) -> Result<Vec<Line>, Refusal> {
    let first = match &start {
        Start::Oldest => 0,
        Start::Newest => ledger.answers_from(0, 0).await?.saved_end.saturating_sub(1),
        Start::After(after) => {
            let serial = u64::from_str_radix(&after.position, 16).map_err(|_| gone())?;
            // If this answer has expired, it is enough that the next one has not.
            let found = ledger.answers_from(serial, 1).await?;
            if serial >= found.kept.end {
                return Err(gone());
            }
            if let Some((_, saved)) = found.answers.iter().find(|it| it.0 == serial) {
                let Answered { id, .. } = sensitive::parse(saved)?;
                let whole = (hidden.redact(saved)? == **saved).then_some(&saved[..]);
                after.is_of_answer(serial, id, whole).then_some(()).ok_or_else(gone)?;
            }
            serial + 1
        }
    };
    let page = ledger.answers_from(first, limit).await?;
    if matches!(start, Start::After(_)) && page.kept.start > first {
        return Err(gone());
    }
    let line = move |(serial, saved): &(u64, Bytes)| {
        let answer: Box<RawValue> = sensitive::parse(&hidden.redact(saved)?)?;
        let Answered { id, answered_at: time } = sensitive::parse(saved)?;
        let cursor = Cursor::of_answer(*serial, id).to_string();
        Ok(Line { cursor, time, content: Content::Answer(answer) })
    };
    run_blocking(move || page.answers.iter().map(line).collect()).await
}

#[derive(Deserialize)]
struct Answered {
    id: QueryId,
    answered_at: Timestamp,
}

/// Reads a table whose rows were all appended, and are deleted only from its start.
fn rows<T: DeserializeOwned>(
    ledger: &Ledger,
    stream: Stream,
    table: Table,
    start: Start,
    limit: usize,
    content: impl Fn(T) -> (Timestamp, Content),
) -> Result<Vec<Line>, Refusal> {
    let cursor = |row: &Row| Cursor::new(stream, row.key.clone(), &row.value);
    let scan = match &start {
        Start::Oldest => Scan { limit, ..Scan::default() },
        Start::Newest => Scan { limit: 1, reverse: true, ..Scan::default() },
        Start::After(it) => Scan { limit, after: Some(it.position.clone()), ..Scan::default() },
    };
    let rows = ledger.scan(table, scan)?;
    // Checked after the scan, so that no row can have been deleted unnoticed in between.
    if let Start::After(after) = start
        && ledger.get(table, &after.position)?.as_ref().map(cursor) != Some(after)
    {
        return Err(gone());
    }
    let line = |row: &Row| {
        let (time, content) = content(tables::decode(row)?);
        Ok(Line { cursor: cursor(row).to_string(), time, content })
    };
    rows.iter().map(line).collect()
}

fn gone() -> Refusal {
    let reason = "this cursor cannot be continued: its line has expired, or was lost in a \
                  restore, or is another fleet's. Start again without it";
    Refusal::new(Ground::Gone, reason)
}
