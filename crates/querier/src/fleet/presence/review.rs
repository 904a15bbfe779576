//! The silent hosts' states: one row of the ledger, which the leader keeps up to date.

use std::sync::Arc;
use std::time::Duration;

use tallyproof_ledger::{Change, Changed, Revision};
use tallyproof_presence::Silences;
use tallyproof_protocol::LastHeard;
use tallyproof_registry::{AgentId, StoreId};

use super::{lock, now_s, pause};
use crate::asking::sweeper;
use crate::fleet::leases;
use crate::overlay::unix_ms;
use crate::tables::{self, SILENCES};
use crate::{Refusal, Service, ledger_deadline, run_blocking};

const ROW: &str = "hosts";
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// An operator's change may lose a race with the leader's.
const TRIES: usize = 5;

/// Adds to `change` the saving of these states.
pub fn write(change: Change, silences: &Silences) -> Change {
    change.put(SILENCES, ROW, tables::pack(silences))
}

/// Keeps the protocol on the saved states.
pub async fn follow(service: Arc<Service>) {
    let mut revisions = service.ledger.watch(SILENCES);
    loop {
        catch_up(&service).await;
        if revisions.changed().await.is_err() {
            return;
        }
    }
}

/// Like [`refresh`], but retries until the ledger can be read.
pub async fn catch_up(service: &Arc<Service>) {
    while let Err(refusal) = refresh(service).await {
        tracing::warn!(refusal.reason, "cannot read the hosts' states");
        tokio::time::sleep(RETRY_AFTER).await;
    }
}

/// Reads the states and the check-ins from this querier's copy of the ledger.
pub async fn refresh(service: &Arc<Service>) -> Result<(), Refusal> {
    let shared = service.clone();
    let read = move || {
        // Holding the log also keeps two readers from publishing out of order.
        let mut log = lock(&shared.presence.log);
        log.read_new(&shared)?;
        let known = shared.presence.saved.borrow().1;
        let row = shared.ledger.get(SILENCES, ROW)?.filter(|row| Some(row.revision) != known);
        if let Some(row) = row {
            let silences = Arc::new(tables::unpack(&row)?);
            shared.presence.saved.send_replace((silences, Some(row.revision)));
        }
        Ok::<_, Refusal>(())
    };
    run_blocking(read).await?;
    let saved = service.presence.saved.subscribe();
    service.overlay.tell(move |querier, _, _| saved.borrow().0.tell(querier)).await;
    Ok(())
}

/// Reviews the silent hosts for as long as this querier leads. One that is cut off from the others
/// can save nothing, and so ages nobody.
pub async fn lead(service: Arc<Service>) {
    service.fleet.settled().await;
    let mut followed_at = unix_ms();
    loop {
        pause(&service).await;
        let outcome = if service.ledger.is_leader() {
            review(&service, followed_at).await
        } else {
            followed_at = unix_ms();
            refresh(&service).await
        };
        if let Err(refusal) = outcome {
            tracing::debug!(refusal.reason, "cannot review the silent hosts");
        }
    }
}

/// Goes only by a sweep since `followed_at`, since a follower's may be hours old.
async fn review(service: &Arc<Service>, followed_at: u64) -> Result<(), Refusal> {
    service.ledger.sync(ledger_deadline()).await?;
    refresh(service).await?;
    leases::refresh(service).await?;
    let sweep: LastHeard = service.overlay.read(|it| it.last_heard().clone()).await?;
    if sweep.swept_at < Some(followed_at) {
        return Ok(());
    }
    let shared = service.clone();
    let plan = move || {
        let (old, revision) = shared.presence.saved.borrow().clone();
        let new = reviewed(&shared, &old, &sweep);
        let trim = lock(&shared.presence.log).trim(&shared);
        if new == *old { trim } else { Some(replace(trim.unwrap_or_default(), revision, &new)) }
    };
    if let Some(change) = run_blocking(plan).await {
        service.ledger.change(change, ledger_deadline()).await?;
    }
    Ok(())
}

/// Counts the unheard hosts of these stores as away, and returns how many they are. `audit` is
/// saved with the change.
pub async fn confirm_outage(
    service: &Arc<Service>,
    stores: &[StoreId],
    audit: impl Fn(usize) -> Change,
) -> Result<usize, Refusal> {
    for _ in 0..TRIES {
        service.ledger.sync(ledger_deadline()).await?;
        refresh(service).await?;
        // The leader's last review may be some seconds older than the outage.
        let sweep = sweeper::last_heard(service).await?;
        let (old, revision) = service.presence.saved.borrow().clone();
        let (shared, stores) = (service.clone(), stores.to_vec());
        let confirm = move || {
            let (mut new, registry) = (reviewed(&shared, &old, &sweep), shared.fleet.registry());
            let is_down = |it: AgentId| stores.contains(&registry.agents[it.index()].store);
            (new.confirm_down(is_down), new)
        };
        let (hosts, new) = run_blocking(confirm).await;
        if hosts == 0 {
            return Ok(0);
        }
        let change = replace(audit(hosts), revision, &new);
        if let Changed::Done(_) = service.ledger.change(change, ledger_deadline()).await? {
            return Ok(hosts);
        }
    }
    Err(Refusal::unavailable("the hosts' states keep changing: try again"))
}

fn reviewed(service: &Service, old: &Silences, sweep: &LastHeard) -> Silences {
    let (mut new, off) = (old.clone(), service.leases.switched_off().borrow().clone());
    let check_ins = &lock(&service.presence.log).check_ins;
    new.review(now_s(), &service.fleet.registry(), (sweep, &off), check_ins);
    new
}

fn replace(change: Change, revision: Option<Revision>, silences: &Silences) -> Change {
    write(change.expect(SILENCES, ROW, revision), silences)
}
