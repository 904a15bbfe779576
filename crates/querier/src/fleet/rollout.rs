//! Bringing each new registry version from the ledger into use, while questions continue.
//!
//! A version is first announced, so that relays fetch their part of it, and only then named in
//! queries. Otherwise the first question after each change would miss the hosts that it added.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyproof_protocol::Topology;
use tokio::time::{sleep, sleep_until};

use super::registry::LoadedRegistry;
use super::{history, leases, presence};
use crate::asking::earlier_matches;
use crate::tables::AMENDMENTS;
use crate::{Refusal, Service, run_blocking};

/// The time from announcing a version to using it.
const GRACE: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_millis(250);

/// Keeps the protocol on the newest registry. `first` is the topology that it started with.
pub async fn follow(service: Arc<Service>, first: Arc<Topology>) {
    // Replay the amendments on the local disk while the ledger catches up with the others.
    advance(&service).await;
    while !service.ledger.status().caught_up {
        tokio::time::timeout(RETRY_AFTER, service.ledger.ready()).await.ok();
    }
    // Versions made while this querier was down are already in force elsewhere, so they get no
    // grace period.
    let mut revisions = service.ledger.watch(AMENDMENTS);
    advance(&service).await;
    leases::catch_up(&service).await;
    presence::catch_up(&service).await;
    if let Err(refusal) = earlier_matches::restore(&service).await {
        tracing::warn!(refusal.reason, "cannot read the earlier matches");
    }
    let mut in_force = put_in_force(&service, service.fleet.newest(), &first).await;
    drop(first);

    // Versions come at most once a second, so this queue stays short.
    let mut announced: VecDeque<(Instant, LoadedRegistry)> = VecDeque::new();
    loop {
        let due = announced.front().map_or_else(Instant::now, |(due, _)| *due);
        tokio::select! {
            () = sleep_until(due.into()), if !announced.is_empty() => {
                let (_, loaded) = announced.pop_front().expect("it is not empty");
                let next = put_in_force(&service, loaded, &in_force).await;
                tokio::spawn(retire(std::mem::replace(&mut in_force, next)));
            }
            Ok(()) = revisions.changed() => {
                let before = service.fleet.registry().version;
                advance(&service).await;
                let newest = service.fleet.newest();
                let version = newest.registry.version;
                if version > before {
                    service.overlay.tell(move |querier, _, out| querier.announce(version, out)).await;
                    announced.push_back((Instant::now() + GRACE, newest));
                }
            }
            else => return,
        }
    }
}

async fn put_in_force(
    service: &Service,
    LoadedRegistry { registry, secrets, .. }: LoadedRegistry,
    earlier: &Arc<Topology>,
) -> Arc<Topology> {
    let (version, key, earlier) = (registry.version, secrets.in_force, earlier.clone());
    let topology =
        Arc::new(run_blocking(move || Topology::new(&key, registry, Some(&earlier))).await);
    let shared = topology.clone();
    service.overlay.tell(|querier, _, _| querier.set_topology(shared)).await;
    service.fleet.set_in_force(version);
    tracing::info!(version, "queries now use this registry");
    topology
}

/// Holds an old topology until its queries have ended, and then frees it off the protocol's thread.
async fn retire(topology: Arc<Topology>) {
    sleep(Duration::from_secs(8)).await;
    run_blocking(move || drop(topology)).await;
}

/// Applies every amendment that the ledger has here.
async fn advance(service: &Arc<Service>) {
    loop {
        let service = service.clone();
        match run_blocking(move || amended(&service).map(|next| service.fleet.set_newest(next)))
            .await
        {
            Ok(()) => return,
            Err(refusal) => tracing::warn!(refusal.reason, "cannot read the registry's changes"),
        }
        sleep(RETRY_AFTER * 4).await;
    }
}

fn amended(service: &Service) -> Result<LoadedRegistry, Refusal> {
    let revision = *service.ledger.watch(AMENDMENTS).borrow();
    let old = service.fleet.newest();
    let registry = history::replay(&service.ledger, old.registry.clone())?;
    if registry.version == old.registry.version {
        return Ok(LoadedRegistry { revision, ..old });
    }
    let secrets = service.fleet.files.secrets(&service.ledger, &registry)?;
    Ok(LoadedRegistry { revision, ..LoadedRegistry::new(registry, secrets, old.topology_indexes) })
}
