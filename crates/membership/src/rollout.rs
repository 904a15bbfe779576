//! Bringing each new registry version from the ledger into use, while questions continue.
//!
//! A version is first announced, so that relays fetch their part of it, and only then named in
//! queries. Otherwise the first question after each change would miss the hosts that it added.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyproof_ledger::Ledger;
use tallyproof_overlay::Overlay;
use tallyproof_protocol::{PathChanges, Topology};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::AMENDMENTS;
use tokio::sync::Notify;
use tokio::time::{sleep, sleep_until};

use super::history;
use super::registry::{Fleet, LoadedRegistry};

/// The time from announcing a version to using it.
const GRACE: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_millis(250);

pub struct Rollout {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    overlay: Arc<Overlay>,
    hurried: Notify,
}

impl Rollout {
    pub fn new(ledger: Ledger, fleet: Arc<Fleet>, overlay: Arc<Overlay>) -> Self {
        Self { ledger, fleet, overlay, hurried: Notify::new() }
    }

    /// Puts the newest version in force without its grace, and returns its number.
    pub async fn hurry(&self) -> u32 {
        let version = self.fleet.current().await.version;
        if self.fleet.in_force() < Some(version) {
            self.hurried.notify_one();
            self.fleet.await_in_force(version).await;
        }
        version
    }

    /// Keeps the protocol on the newest registry. `first` is the topology that it started with.
    /// `catch_up` runs once the registry is current, and before the first question is taken.
    pub async fn follow(self: Arc<Self>, first: Arc<Topology>, catch_up: impl Future<Output = ()>) {
        // Replay the amendments on the local disk while the ledger catches up with the others.
        self.advance().await;
        while !self.ledger.status().caught_up {
            tokio::time::timeout(RETRY_AFTER, self.ledger.ready()).await.ok();
        }
        // Versions made while this querier was down are already in force elsewhere, so they get no
        // grace period.
        let mut revisions = self.ledger.watch(AMENDMENTS);
        self.advance().await;
        catch_up.await;
        let mut in_force = self.put_in_force(self.fleet.newest(), &first).await;
        drop(first);

        // Versions come at most once a second, so this queue stays short.
        let mut announced: VecDeque<(Instant, LoadedRegistry)> = VecDeque::new();
        loop {
            let due = announced.front().map_or_else(Instant::now, |(due, _)| *due);
            tokio::select! {
                () = sleep_until(due.into()), if !announced.is_empty() => {
                    let (_, loaded) = announced.pop_front().expect("it is not empty");
                    let next = self.put_in_force(loaded, &in_force).await;
                    tokio::spawn(retire(std::mem::replace(&mut in_force, next)));
                }
                () = self.hurried.notified() => {
                    announced.drain(..announced.len().saturating_sub(1));
                    announced.iter_mut().for_each(|(due, _)| *due = Instant::now());
                }
                Ok(()) = revisions.changed() => {
                    let before = self.fleet.registry().version;
                    self.advance().await;
                    let newest = self.fleet.newest();
                    let version = newest.registry.version;
                    if version > before {
                        self.overlay.tell(move |querier, _, out| querier.announce(version, out)).await;
                        announced.push_back((Instant::now() + GRACE, newest));
                    }
                }
            }
        }
    }

    async fn put_in_force(
        &self,
        LoadedRegistry { registry, secrets, .. }: LoadedRegistry,
        earlier: &Arc<Topology>,
    ) -> Arc<Topology> {
        let (version, key, earlier) = (registry.version, secrets.in_force, earlier.clone());
        let in_force = registry.clone();
        let topology =
            Arc::new(run_blocking(move || Topology::new(&key, registry, Some(&earlier))).await);
        let shared = topology.clone();
        self.overlay.set_topology(shared).await;
        self.fleet.set_in_force(in_force);
        tracing::info!(version, "queries now use this registry");
        topology
    }

    /// Applies every amendment that the ledger has here.
    async fn advance(self: &Arc<Self>) {
        loop {
            let shared = self.clone();
            match run_blocking(move || shared.amend()).await {
                Ok(changes) => {
                    self.overlay.tell(|querier, _, _| querier.expect_paths(changes)).await;
                    return;
                }
                Err(refusal) => {
                    tracing::warn!(refusal.reason, "cannot read the registry's changes")
                }
            }
            sleep(RETRY_AFTER * 4).await;
        }
    }

    fn amend(&self) -> Result<PathChanges, Refusal> {
        let revision = *self.ledger.watch(AMENDMENTS).borrow();
        let mut loaded = self.fleet.newest();
        let (registry, changes) = history::replay(&self.ledger, loaded.registry.clone())?;
        if registry.version != loaded.registry.version {
            self.fleet.index_hosts(&registry);
            let secrets = self.fleet.files.secrets(&self.ledger, &registry)?;
            loaded = LoadedRegistry::new(registry, secrets, loaded.topology_indexes);
        }
        self.fleet.set_newest(LoadedRegistry { revision, ..loaded });
        Ok(changes)
    }
}

/// Holds an old topology until its queries have ended, and then frees it off the protocol's thread.
async fn retire(topology: Arc<Topology>) {
    sleep(Duration::from_secs(8)).await;
    run_blocking(move || drop(topology)).await;
}
