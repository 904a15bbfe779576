//! The silent hosts' states: one row of the ledger, which the sweeper keeps up to date.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyproof_ledger::{Change, Changed, Revision};
use tallyproof_presence::Silences;
use tallyproof_presence::State;
use tallyproof_protocol::{LastHeard, Querier};
use tallyproof_registry::{AgentId, StoreId};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::freshness;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, AMENDMENTS, DORMANT, SILENCES, once};

use super::log::now_s;
use super::{Presence, lock};

const ROW: &str = "hosts";
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// An operator's change may lose a race with the sweeper's.
const TRIES: usize = 5;

/// Adds to `change` the saving of these states.
pub fn write(change: Change, silences: &Silences) -> Change {
    change.put(SILENCES, ROW, tables::pack(silences))
}

impl Presence {
    /// Keeps the protocol on the saved states.
    pub async fn follow(self: Arc<Self>) {
        let [mut silences, mut dormant, mut versions] =
            [SILENCES, DORMANT, AMENDMENTS].map(|table| self.ledger.watch(table));
        loop {
            self.catch_up().await;
            tokio::select! {
                Ok(()) = silences.changed() => {}
                Ok(()) = dormant.changed() => {}
                Ok(()) = versions.changed() => drop(self.fleet.current().await),
                else => return,
            }
        }
    }

    /// Like [`Self::refresh`], but retries until the ledger can be read.
    pub async fn catch_up(self: &Arc<Self>) {
        while let Err(refusal) = self.refresh().await {
            tracing::warn!(refusal.reason, "cannot read the hosts' states");
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    /// Reads the states and the check-ins from this querier's copy of the ledger.
    pub async fn refresh(self: &Arc<Self>) -> Result<(), Refusal> {
        let shared = self.clone();
        let read = move || {
            // Holding the log also keeps two readers from publishing out of order.
            let mut log = lock(&shared.log);
            log.read_new(&shared.ledger)?;
            let known = shared.saved.borrow().1;
            let row = shared.ledger.get(SILENCES, ROW)?.filter(|row| Some(row.revision) != known);
            if let Some(row) = row {
                let silences = Arc::new(tables::unpack(&row)?);
                shared.saved.send_replace((silences, Some(row.revision)));
            }
            if let Some(dormant) = shared.dormant().reread(&shared.ledger, &shared.fleet)? {
                *lock(&shared.dormant) = dormant.into();
            }
            Ok::<_, Refusal>(())
        };
        run_blocking(read).await?;
        let shared = self.clone();
        let tell = move |querier: &mut Querier| {
            shared.silences().tell(querier);
            querier.set_dormant(shared.dormant().agents.clone());
        };
        self.overlay.tell(move |querier, _, _| tell(querier)).await;
        Ok(())
    }

    /// Reviews the silent hosts for as long as this querier is the sweeper. One that is cut off from the others
    /// can save nothing, and so ages nobody.
    pub async fn lead(self: Arc<Self>) {
        self.fleet.settled().await;
        let mut followed_at = Instant::now();
        loop {
            self.pause().await;
            let outcome = if self.overlay.role.is_mine() {
                self.review(followed_at).await
            } else {
                followed_at = Instant::now();
                self.refresh().await
            };
            if let Err(refusal) = outcome {
                tracing::debug!(refusal.reason, "cannot review the silent hosts");
            }
        }
    }

    /// Goes only by a sweep since `followed_at`, since a follower's may be hours old.
    async fn review(self: &Arc<Self>, followed_at: Instant) -> Result<(), Refusal> {
        self.ledger.sync(ledger_deadline()).await?;
        self.refresh().await?;
        self.leases.refresh().await?;
        let sweep = self.overlay.own_sweep(LastHeard::clone).await?;
        let Some((_, sweep)) = sweep.filter(|(began, _)| *began >= followed_at) else {
            return Ok(());
        };
        let shared = self.clone();
        let plan = move || {
            let (old, revision) = shared.saved.borrow().clone();
            let new = shared.reviewed(&old, &sweep);
            let mut change = lock(&shared.log).trim(shared.period());
            for key in shared.woken(&shared.fleet.registry(), &sweep) {
                change = Some(change.unwrap_or_default().delete(DORMANT, &key));
            }
            if new == *old {
                change
            } else {
                Some(replace(change.unwrap_or_default(), revision, &new))
            }
        };
        if let Some(change) = run_blocking(plan).await {
            self.ledger.change(change, ledger_deadline()).await?;
        }
        Ok(())
    }

    /// Counts the unheard hosts of these stores as away, and returns how many they are. `audit` is
    /// saved with the change. `last_heard` fetches what the sweeper's sweeps have heard.
    pub async fn confirm_outage<F: Future<Output = Result<LastHeard, Refusal>>>(
        self: &Arc<Self>,
        stores: &[StoreId],
        last_heard: impl Fn() -> F,
        audit: impl Fn(usize) -> Change,
    ) -> Result<usize, Refusal> {
        for _ in 0..TRIES {
            self.ledger.sync(ledger_deadline()).await?;
            self.refresh().await?;
            // The sweeper's last review may be some seconds older than the outage.
            let sweep = last_heard().await?;
            // An old sweep would wipe out every silence that has begun since.
            let is_current = freshness::is_current();
            let sweep = if is_current { sweep } else { LastHeard::default() };
            let (old, revision) = self.saved.borrow().clone();
            let (shared, stores) = (self.clone(), stores.to_vec());
            let confirm = move || {
                let (mut new, registry) = (shared.reviewed(&old, &sweep), shared.fleet.registry());
                // A host that the path with no relay brings is running.
                let is_down = |it: AgentId| {
                    stores.contains(&registry.agents[it.index()].store)
                        && !sweep.bypassed.contains_key(&it)
                };
                (new.confirm_down(is_down), new)
            };
            let (hosts, new) = run_blocking(confirm).await;
            if hosts == 0 {
                let too_soon = || Refusal::unavailable("the sweeper has yet to sweep: try again");
                return is_current.then_some(0).ok_or_else(too_soon);
            }
            let change = replace(audit(hosts), revision, &new);
            if let Changed::Done(_) = once::commit(&self.ledger, change).await? {
                return Ok(hosts);
            }
        }
        Err(Refusal::unavailable("the hosts' states keep changing: try again"))
    }

    fn reviewed(&self, old: &Silences, sweep: &LastHeard) -> Silences {
        // Nothing is expected of a dormant host either, so it has no state.
        let (mut new, mut off) = (old.clone(), self.leases.switched_off().borrow().to_vec());
        off.extend(self.dormant().agents.iter());
        off.sort_unstable();
        let check_ins = &lock(&self.log).check_ins;
        new.review(now_s(), &self.fleet.registry(), (sweep, &off), check_ins);
        // An alarm excuses a host that is away, and awaits one that is switched off.
        let was_away = |it| old.get(it).is_some_and(|it| it.state == State::Away);
        new.keep_unheard(|it| !was_away(it) && self.leases.is_ended_only_by_a_restore(it));
        let outdated = self.outdated.agents();
        new.keep_cut_off(now_s(), self.period(), |it| outdated.contains(it));
        new
    }
}

fn replace(change: Change, revision: Option<Revision>, silences: &Silences) -> Change {
    write(change.expect(SILENCES, ROW, revision), silences)
}
