//! Makes again what the relays' keepsakes show was done since the backup, and ends the mark.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyproof_api::restore::{Keepsake, Stage, Unfinished};
use tallyproof_api::token::Token;
use tallyproof_ledger::{Change, Ledger, Revision, Row, Scan, Table};
use tallyproof_registry::{Edit, Registry, RelayId};

use super::keepsake::{Contents, KeptHost, KeptRow, keepers};
use super::mark::{Mark, unrecorded_restore};
use super::{last_touch, renewal};
use crate::blocking::{run_blocking, run_queued};
use crate::deadlines::ledger_deadline;
use crate::fleet::bars::{Barred, last_restore};
use crate::fleet::edits::{HOST_REMOVAL, Pending, Queued, RELAY_REMOVAL, pending_key};
use crate::fleet::registry::Fleet;
use crate::fleet::turned_away::Applicant;
use crate::refusal::Refusal;
use crate::tables::{
    self, BARS, KEEPSAKES, LAST_TOUCHES, MARKS, OPERATOR, PENDING, RESTORES, SEARCHABLE, TOKENS,
};

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// How long the keepers that are silent are waited for. A running one calls every two seconds.
const LISTEN_FOR: Duration = Duration::from_secs(15);
/// The kind of subject of the enrolments that are made again.
const REGAINED: &str = "regained";
const FINISH: &str = "restore.finish";

pub struct Recovery {
    pub ledger: Ledger,
    pub fleet: Arc<Fleet>,
}

/// What the keepers have said. One that had no sound keepsake has an empty row.
struct Returns {
    keepers: usize,
    rows: Vec<Row>,
}

impl Returns {
    fn sound(&self) -> impl Iterator<Item = &Row> {
        self.rows.iter().filter(|row| !row.value.is_empty())
    }
}

impl Recovery {
    /// Marks the ledger if a backup was restored on this querier, and then recovers whenever it leads.
    pub async fn run(self: Arc<Self>) {
        while self.record().await.is_err() {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        self.fleet.settled().await;
        let started = Instant::now();
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            if self.ledger.is_leader()
                && let Ok(Some((mark, Some(revision)))) = Mark::read(&self.ledger)
                && let Err(refusal) = self.advance(mark, revision, started).await
            {
                tracing::warn!(refusal.reason, "cannot finish the restore yet");
            }
        }
    }

    /// Every session ends, since any may have been ended, and a person can simply sign on again.
    async fn record(&self) -> Result<(), Refusal> {
        self.ledger.ready().await;
        let Some(history) = unrecorded_restore(&self.ledger)? else { return Ok(()) };
        let mut change = tables::audited(OPERATOR, "ledger.restore", "from a backup")
            .expect(RESTORES, &history, None)
            .put(RESTORES, &history, "");
        for table in tables::with_fate(tables::InRestore::Emptied) {
            change = self.emptying(change, table)?;
        }
        let mut mark = Mark::new(self.fleet.current().await.version);
        // A backup of a ledger that was still unfinished lacks what the earlier backup did.
        if let Some(earlier) = Mark::saved(&self.ledger)? {
            mark.backup_version = earlier.0.backup_version;
        }
        self.ledger.change(mark.write(renewal::request(change)), ledger_deadline()).await?;
        Ok(())
    }

    /// Whether the ledger is waiting for this keeper's keepsake.
    pub fn wants(&self, relay: RelayId) -> Result<bool, Refusal> {
        Ok(matches!(Mark::read(&self.ledger)?, Some((_, Some(_))))
            && keepers(&self.fleet.registry()).any(|it| it == relay)
            && self.ledger.get(KEEPSAKES, &relay.0.to_string())?.is_none())
    }

    pub async fn take(
        &self,
        relay: RelayId,
        keepsake: Option<Keepsake>,
        current_ago_s: Option<u32>,
    ) -> Result<(), Refusal> {
        let Some((_, Some(revision))) = Mark::read(&self.ledger)? else { return Ok(()) };
        if self.wants(relay)? {
            let fleet = self.fleet.clone();
            let is_sound =
                move |it: &Vec<u8>| Contents::open(it, &fleet.files.querier_keys).is_some();
            let sealed = run_queued(|| keepsake.map(|it| it.sealed).filter(is_sound)).await;
            let (change, key) = (Mark::unchanged(revision), relay.0.to_string());
            let ago_s = current_ago_s.filter(|_| sealed.is_some());
            let change = last_touch::note(&self.ledger, change, relay, ago_s);
            let change = change.put(KEEPSAKES, &key, sealed.unwrap_or_default());
            self.ledger.change(change, ledger_deadline()).await?;
        }
        Ok(())
    }

    /// Takes a relay's first word since a restore on when it last reached a querier, if that is wanted.
    pub async fn note_call(&self, relay: RelayId, ago_s: Option<u32>) -> Result<(), Refusal> {
        let Some((_, revision)) = Mark::read(&self.ledger)? else {
            return Ok(());
        };
        if !last_touch::bystanders(&self.fleet.registry()).any(|it| it == relay)
            || !last_touch::of(&self.ledger, [relay])?.is_empty()
        {
            return Ok(());
        }
        let revision = revision.ok_or_else(|| Refusal::not_ready(None))?;
        let change = last_touch::note(&self.ledger, Mark::unchanged(revision), relay, ago_s);
        self.ledger.change(change, ledger_deadline()).await?;
        Ok(())
    }

    pub fn status(&self) -> Result<Option<Unfinished>, Refusal> {
        let Some((Mark { since, stage, tokens_known, may_be_stale, .. }, _)) =
            Mark::read(&self.ledger)?
        else {
            return Ok(None);
        };
        let returns = self.returns(&self.fleet.registry())?;
        let (keepers, returned) = (returns.keepers, returns.sound().count());
        Ok(Some(Unfinished { since, stage, keepers, returned, tokens_known, may_be_stale }))
    }

    /// Ends the mark on an admin's word. Returns false while the queriers are still at work on it.
    pub async fn confirm(&self, by: &str) -> Result<bool, Refusal> {
        self.ledger.sync(ledger_deadline()).await?;
        match Mark::read(&self.ledger)? {
            None => Ok(true),
            Some((Mark { stage: Stage::Unconfirmed, .. }, Some(revision))) => {
                let change = Mark::unchanged(revision);
                let change = tables::also_audited(change, by, FINISH, "on the admin's word");
                self.ledger.change(self.finishing(change)?, ledger_deadline()).await?;
                Ok(Mark::read(&self.ledger)?.is_none())
            }
            Some(_) => Ok(false),
        }
    }

    async fn advance(
        self: &Arc<Self>,
        mark: Mark,
        revision: Revision,
        started: Instant,
    ) -> Result<(), Refusal> {
        self.ledger.sync(ledger_deadline()).await?;
        // Read before the registry, so that an edit being applied right now is in one of them.
        let is_busy = self.has_pending_edits()?;
        let registry = self.fleet.current().await;
        let returns = self.returns(&registry)?;
        let is_due = match mark.stage {
            Stage::Listening => {
                let bystanders = Vec::from_iter(last_touch::bystanders(&registry));
                let have_all_called = returns.rows.len() >= returns.keepers
                    && bystanders.len() == last_touch::of(&self.ledger, bystanders)?.len();
                have_all_called || started.elapsed() > LISTEN_FOR
            }
            Stage::Removing => !is_busy,
            // If the fleet keeps changing, a version that has these edits is in force all the same.
            Stage::Adding if !is_busy => {
                self.fleet.await_in_force(registry.version).await;
                true
            }
            Stage::Adding => false,
            Stage::Unconfirmed => returns.sound().count() > mark.returned,
        };
        if is_due {
            let shared = self.clone();
            let plan = move || shared.next_stage(mark, revision, &registry, &returns);
            self.ledger.change(run_blocking(plan).await?, ledger_deadline()).await?;
        }
        Ok(())
    }

    fn next_stage(
        &self,
        mut mark: Mark,
        revision: Revision,
        registry: &Registry,
        returns: &Returns,
    ) -> Result<Change, Refusal> {
        let (mut change, returned) = (Mark::unchanged(revision), returns.sound().count());
        let open = |row: &Row| Contents::open(&row.value, &self.fleet.files.querier_keys);
        let newest = returns.sound().filter_map(open).max_by_key(|it| it.made_at);
        // One that is older than the backup cannot say what followed it.
        let Some(newest) = newest.filter(|it| it.made_at.0 >= mark.backup_version) else {
            return Ok(Mark { stage: Stage::Unconfirmed, returned, ..mark }.write(change));
        };
        // Removals have a version of their own, since a new host may have taken a revoked one's name.
        if mark.stage == Stage::Listening || returned > mark.returned {
            change = self.removing(self.with_rows(change, &newest)?, registry, &newest);
            (mark.stage, mark.returned) = (Stage::Removing, returned);
            mark.may_be_stale = last_touch::may_be_stale(
                &last_touch::of(&self.ledger, keepers(registry))?,
                &last_touch::of(&self.ledger, last_touch::bystanders(registry))?,
            );
            mark.tokens_known = 2 * returned > returns.keepers && !mark.may_be_stale;
        } else if mark.stage == Stage::Removing {
            (change, mark.stage) = (self.adding(change, registry, &newest), Stage::Adding);
        } else {
            // Its name has gone to another key since the restore.
            for it in newest.hosts.iter().filter(|it| self.lacks(registry, it)) {
                let (host, store, region) = (it.host.clone(), it.store.clone(), it.region.clone());
                change = Applicant::new(host, store, region, it.key).note(change);
            }
            if mark.tokens_known && newest.whole_after <= mark.backup_version {
                let subject = format!("from the keepsakes of {returned} relays");
                return self.finishing(tables::also_audited(change, OPERATOR, FINISH, &subject));
            }
            mark.stage = Stage::Unconfirmed;
        }
        Ok(mark.write(change))
    }

    /// Brings back the tokens, bars and marks. A row that has changed since the restore stands, except
    /// that a secret ends as soon as either side says.
    fn with_rows(&self, mut change: Change, kept: &Contents) -> Result<Change, Refusal> {
        let restored = last_restore(&self.ledger)?;
        let (searchable, rows): (Vec<_>, _) =
            kept.rows.iter().partition(|it| it.table == SEARCHABLE.name());
        for KeptRow { table, key, value, revision } in rows {
            let Some(table) = tables::declared(table).map(|it| it.table) else { continue };
            let held = self.ledger.get(table, key)?;
            let value = match &held {
                None => Some(value.clone().into_bytes()),
                Some(row) if table == TOKENS => {
                    let (old, new): (Token, _) =
                        (tables::decode(row)?, serde_json::from_str(value));
                    new.ok().and_then(|new| ended_sooner(old, &new)).map(|it| tables::encode(&it))
                }
                Some(row) => (row.revision < *revision && Some(row.revision) < restored)
                    .then(|| value.clone().into_bytes()),
            };
            if let Some(value) = value {
                change =
                    change.expect(table, key, held.map(|it| it.revision)).put(table, key, value);
                // Whether a fact is searchable is set together with its mark.
                change = match searchable.iter().any(|it| it.key == *key) {
                    _ if table != MARKS => change,
                    true => change.put(SEARCHABLE, key, ""),
                    false => change.delete(SEARCHABLE, key),
                };
            }
        }
        Ok(change)
    }

    fn removing(&self, mut change: Change, registry: &Registry, kept: &Contents) -> Change {
        let bar = |change: Change, it: Barred| change.put(BARS, &it.row_key(), tables::encode(&0));
        // A key that an earlier restore forgot, and then barred, may be enrolled in this backup.
        let bars = kept.rows.iter().filter(|it| it.table == BARS.name());
        let barred = bars.filter_map(|it| Barred::key_in(&it.key));
        let revoked = kept.hosts.iter().filter(|it| it.until.is_some()).map(|it| it.key);
        for key in revoked.chain(barred) {
            let id = self.fleet.latest_with_key(registry, &key);
            match id.map(|id| (id, &registry.agents[id.index()])) {
                None => change = bar(change, Barred::Key(key)),
                Some((id, agent)) if agent.until.is_none() => {
                    let row = Queued::removal(id, agent, OPERATOR.into(), "host.revoke");
                    let subject = pending_key(HOST_REMOVAL, &agent.host);
                    change = change.put(PENDING, &subject, tables::encode(&row));
                }
                Some(_) => {}
            }
        }
        for (name, key) in &kept.removed_relays {
            change = bar(change, Barred::Key(*key));
            if let Some((id, _)) = registry.serving().find(|(_, it)| it.key == *key) {
                let row = pending(Edit::RemoveRelay(id), "relay.remove", name.clone());
                change = change.put(PENDING, &pending_key(RELAY_REMOVAL, name), row);
            }
        }
        change
    }

    fn adding(&self, mut change: Change, registry: &Registry, kept: &Contents) -> Change {
        let is_behind = |host: &KeptHost| {
            let id = self.fleet.latest_with_key(registry, &host.key);
            id.is_none_or(|id| registry.agents[id.index()].since < host.since)
        };
        let later = kept.hosts.iter().filter(|it| it.until.is_none() && is_behind(it));
        for (at, it) in later.enumerate() {
            let (host, store, region) = (it.host.clone(), it.store.clone(), it.region.clone());
            let subject = format!("{host} in {store}");
            let row = pending(
                Edit::AddAgent { host, store, region, key: it.key },
                "host.readmit",
                subject,
            );
            change = change.put(PENDING, &pending_key(REGAINED, &format!("{at:08}")), row);
        }
        change
    }

    fn lacks(&self, registry: &Registry, host: &KeptHost) -> bool {
        host.until.is_none() && self.fleet.latest_with_key(registry, &host.key).is_none()
    }

    fn has_pending_edits(&self) -> Result<bool, Refusal> {
        for kind in [HOST_REMOVAL, RELAY_REMOVAL, REGAINED, renewal::SUBJECT.0] {
            let scan = Scan { prefix: pending_key(kind, ""), limit: 1, ..Scan::default() };
            if !self.ledger.scan(PENDING, scan)?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn returns(&self, registry: &Registry) -> Result<Returns, Refusal> {
        let rows = self.ledger.scan(KEEPSAKES, Scan::default())?;
        Ok(Returns { keepers: keepers(registry).count().max(rows.len()), rows })
    }

    fn finishing(&self, change: Change) -> Result<Change, Refusal> {
        self.emptying(self.emptying(Mark::end(change), KEEPSAKES)?, LAST_TOUCHES)
    }

    fn emptying(&self, change: Change, table: Table) -> Result<Change, Refusal> {
        let rows = self.ledger.scan(table, Scan::default())?;
        Ok(rows.iter().fold(change, |change, row| change.delete(table, &row.key)))
    }
}

/// `old`, if `new` revokes it or cuts it short.
fn ended_sooner(old: Token, new: &Token) -> Option<Token> {
    let expires_at = old.expires_at.into_iter().chain(new.expires_at).min();
    let revoked_at = old.revoked_at.or(new.revoked_at);
    ((expires_at, revoked_at) != (old.expires_at, old.revoked_at)).then_some(Token {
        expires_at,
        revoked_at,
        ..old
    })
}

fn pending(edit: Edit, action: &str, subject: String) -> Vec<u8> {
    tables::encode(&Pending { edit, by: OPERATOR.into(), action: action.into(), subject })
}
