//! A hunt's rows in the ledger.

use std::collections::BTreeSet;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tallyproof_api::hunts::{ClosedBecause, Closing, WaitFor};
use tallyproof_api::lists::PublishedList;
use tallyproof_hunts::{Batch, Counts, HuntId, Patience, Revised, Tags, Terms};
use tallyproof_ledger::{Change, Changed, Ledger, Revision, Row, Scan};
use tallyproof_monitors::destination::Webhook;
use tallyproof_monitors::family::{self, Follower};
use tallyproof_published::lists;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::ListVersion;
use tallyproof_tables::{self as tables, HUNT_FIRST_MATCHES};

use super::calls_end;

const DELETED_AT_ONCE: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
pub struct Definition {
    pub name: String,
    /// As it started.
    pub terms: Terms,
    /// Set together with the batch that revises them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revised: Option<Revised>,
    /// See [`family`]. `None` unless it has `until_no` and reads a list, or if an earlier release started it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub follows: Option<BTreeSet<String>>,
    pub tags: Tags,
    pub for_s: u32,
    pub wait_for: WaitFor,
    pub patience: Patience,
    pub started_by: String,
    pub webhook: Option<Webhook>,
    /// Its page in the console, so that a call to the webhook is the same whichever querier makes it.
    pub url: String,
    /// From its start.
    pub warnings: Vec<String>,
    /// How many machines had been turned away when it started.
    pub unregistered: u64,
    /// A batch is saved only if the row is as it was while this was `None`.
    pub closed: Option<Closing>,
    /// Set soon after it closes, so that a list of hunts need not read their batches.
    pub final_counts: Option<Counts>,
    /// Of the row that this was read from.
    #[serde(skip)]
    pub revision: Option<Revision>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Told {
    /// The webhook has accepted this many of the first matches.
    pub matches: u64,
    /// Why the last call failed, if it did.
    pub error: Option<String>,
}

impl Definition {
    /// From this querier's copy.
    pub fn named(ledger: &Ledger, name: &str) -> Result<Option<Self>, Refusal> {
        ledger.get(tables::HUNTS, name)?.as_ref().map(Self::of).transpose()
    }

    /// A 404 only if it is certain that there is none.
    pub async fn find(ledger: &Ledger, name: &str) -> Result<Self, Refusal> {
        if let Some(found) = Self::named(ledger, name)? {
            return Ok(found);
        }
        ledger.sync(ledger_deadline()).await?;
        Self::named(ledger, name)?
            .ok_or_else(|| Refusal::not_found(format!("no hunt is named `{name}`")))
    }

    pub fn all(ledger: &Ledger) -> Result<Vec<Self>, Refusal> {
        ledger.scan(tables::HUNTS, Scan::default())?.iter().map(Self::of).collect()
    }

    fn of(row: &Row) -> Result<Self, Refusal> {
        Ok(Self { revision: Some(row.revision), ..tables::decode(row)? })
    }

    pub fn id(&self) -> HuntId {
        self.terms.id()
    }

    /// Those that hosts keep for it.
    pub fn lists(&self) -> &[ListVersion] {
        self.revised.as_ref().map_or(&self.terms.lists, |it| &it.lists)
    }

    pub fn follower(&self) -> Follower<'_> {
        Follower {
            expression: self.revised.as_ref().map_or(&self.terms.expression, |it| &it.expression),
            follows: self.follows.as_ref(),
            // Its start is rounded down.
            set_at: time(self.terms.started_s + 1),
        }
    }

    /// Decides which families of these lists it follows, unless that has been done.
    pub fn note_families(&mut self, lists: &[PublishedList]) {
        if self.follows.is_none() && self.patience.until_no {
            self.follows = family::covered(self.follower(), None, lists);
        }
    }

    pub fn ends_s(&self) -> i64 {
        self.terms.started_s + i64::from(self.for_s)
    }

    /// It has at least `for_s`, though its start is rounded down.
    pub fn is_overdue(&self, ledger: &Ledger) -> bool {
        ledger.has_passed(1000 * (self.ends_s() + 1) as u64)
    }

    /// Adds this row to a change, which fails if the row has changed since it was read.
    pub fn write(&self, mut change: Change) -> Change {
        if self.wait_for == WaitFor::AllHosts && self.final_counts.is_none() {
            change = match self.closed {
                None => change.put(tables::OPEN_HUNTS, &self.name, ""),
                Some(_) => change.delete(tables::OPEN_HUNTS, &self.name),
            };
        }
        change.expect(tables::HUNTS, &self.name, self.revision).put(
            tables::HUNTS,
            &self.name,
            tables::encode(self),
        )
    }

    /// Commits that with `change`. `by` is whoever stops it.
    pub async fn close(
        mut self,
        ledger: &Ledger,
        change: Change,
        because: ClosedBecause,
        by: Option<&str>,
    ) -> Result<Changed, Refusal> {
        self.closed = Some(Closing { because, at: time(now_s(ledger)), by: by.map(Into::into) });
        let change = lists::release(ledger, change, &self.id().to_string(), self.lists())?;
        let closed = self.webhook.as_ref().and(self.closed.as_ref());
        let change = calls_end::note_stop(ledger, change, self.id(), closed)?;
        tables::once::commit(ledger, self.write(change)).await
    }
}

/// Of the row that is written with its final counts.
pub fn reasons_key(hunt: &Definition) -> String {
    format!("{}/pending", hunt.id())
}

pub fn batch_key(hunt: HuntId, number: usize) -> String {
    format!("{hunt}/{number:010}")
}

/// A batch that is known to have been saved.
pub fn read_batch(ledger: &Ledger, hunt: HuntId, number: usize) -> Result<Batch, Refusal> {
    let row = ledger.get(tables::HUNT_BATCHES, &batch_key(hunt, number))?;
    tables::unpack(&row.ok_or_else(|| Refusal::not_found("the hunt has just expired"))?)
}

/// Deletes some more of the rows of a hunt that has expired.
pub async fn clear_away(ledger: &Ledger, id: &str) -> Result<(), Refusal> {
    let scan = Scan { prefix: id.into(), limit: DELETED_AT_ONCE, ..Scan::default() };
    let change = match &ledger.scan(tables::HUNT_BATCHES, scan)?[..] {
        [] => {
            (ledger.scan(HUNT_FIRST_MATCHES, Scan { prefix: id.into(), ..Scan::default() })?.iter())
                .fold(Change::new(), |change, row| change.delete(HUNT_FIRST_MATCHES, &row.key))
                .delete(tables::HUNT_WEBHOOKS, id)
                .delete(tables::HUNT_CALLS_END, id)
                .delete(tables::EXPIRED_HUNTS, id)
        }
        rows => rows
            .iter()
            .fold(Change::new(), |change, row| change.delete(tables::HUNT_BATCHES, &row.key)),
    };
    Ok(ledger.change(change, ledger_deadline()).await.map(drop)?)
}

/// By the queriers' clocks together, so that no one wrong clock ends a hunt.
pub fn now_s(ledger: &Ledger) -> i64 {
    (ledger.agreed_time_ms() / 1000) as i64
}

pub fn time(unix_s: i64) -> Timestamp {
    Timestamp::from_second(unix_s).unwrap_or_default()
}
