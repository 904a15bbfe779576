//! The querier service: the HTTPS API and the ledger on tokio, and the protocol on its own thread.

mod access;
mod asking;
pub mod config;
mod fleet;
mod http;
mod indicators;
mod metrics;
mod monitors;
mod outbound;
mod overlay;
mod refusal;
pub mod setup;
mod tables;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tallyproof_files as files;
use tallyproof_ledger::{Ledger, PeerTls};
use tallyproof_net::{Link, UdpLink};
use tallyproof_protocol::Topology;
use tallyproof_registry::{MAX_TOLERATED_OFFLINE, QuerierId, Registry, SecretKey};
use tokio::runtime::{Builder, Handle};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Semaphore;

use self::access::challenges::Challenges;
use self::access::sign_on::SignOn;
use self::asking::admission::Admission;
use self::asking::handover::{self, Handover};
use self::asking::{earlier_matches, sweeper};
use self::config::QuerierConfig;
use self::fleet::clones::Clones;
use self::fleet::edits::{self, Backlog};
pub use self::fleet::history::first_snapshot;
use self::fleet::keys::{self, KeyFiles};
use self::fleet::leases::{self, Leases};
pub use self::fleet::presence::write as write_silences;
use self::fleet::presence::{self, Presence};
use self::fleet::registry::Fleet;
use self::fleet::restore::Renewal;
use self::fleet::{history, quarantine, relay_addresses, rollout};
use self::http::connections::Connections;
use self::http::downloads::Downloads;
use self::http::routes;
pub use self::http::routes::openapi;
use self::http::server::Server;
use self::indicators::Indicators;
use self::metrics::Metrics;
use self::outbound::Outbound;
use self::overlay::Overlay;
use self::refusal::Refusal;

/// A reply is promised within 5 s, and 400 ms of that is left for it to reach the client.
const REPLY_WITHIN: Duration = Duration::from_millis(4600);
/// How long a request may wait for the other queriers, other than to save an answer.
const LEDGER_WAIT: Duration = Duration::from_millis(2000);
/// The work here is light, and more threads would only wake each other.
const API_THREADS: usize = 3;
const LEDGER_THREADS: usize = 2;

/// Serves until SIGTERM or SIGINT, and then finishes the questions in flight.
pub fn run<L: Link>(
    config: QuerierConfig,
    wrap_link: impl FnOnce(UdpLink) -> L + Send + 'static,
    adjust_ledger: impl FnOnce(tallyproof_ledger::Config) -> tallyproof_ledger::Config,
) -> Result<()> {
    let runtime = |name: &str, threads| {
        Builder::new_multi_thread().thread_name(name).worker_threads(threads).enable_all().build()
    };
    // Separate runtimes, so that a burst of TLS handshakes cannot delay a Raft heartbeat and cause
    // an election.
    let (api, ledger) = (runtime("api", API_THREADS)?, runtime("ledger", LEDGER_THREADS)?);
    let outcome = api.block_on(serve(config, wrap_link, adjust_ledger, ledger.handle()));
    api.shutdown_timeout(Duration::from_secs(1));
    ledger.shutdown_timeout(Duration::from_secs(1));
    outcome
}

/// What requests and background tasks share.
struct Service {
    config: QuerierConfig,
    ledger: Ledger,
    overlay: Overlay,
    handover: Handover,
    fleet: Fleet,
    challenges: Challenges,
    clones: Clones,
    presence: Presence,
    indicators: Indicators,
    leases: Leases,
    downloads: Downloads,
    backlog: Backlog,
    renewal: Renewal,
    admission: Admission,
    connections: Connections,
    metrics: Metrics,
    outbound: Outbound,
    sign_on: Option<SignOn>,
}

impl Service {
    /// The name of the ledger's leader, as far as this querier knows.
    fn leader(&self) -> Option<&str> {
        let leader = self.ledger.status().leader?;
        (1..).zip(&self.config.peers).find(|(id, _)| *id == leader).map(|(_, peer)| &*peer.name)
    }

    /// Waits up to 500 ms for this querier to catch up after starting. Until then its disk may be
    /// stale, and may still accept a revoked token or host.
    async fn caught_up(&self) -> Result<(), Refusal> {
        tokio::time::timeout(Duration::from_millis(500), self.fleet.settled())
            .await
            .map_err(|_| Refusal::not_ready(self.ledger.status().reason))
    }
}

/// Runs work that takes milliseconds, off the threads that serve requests.
async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and will drop this task too.
        Err(_) => std::future::pending().await,
    }
}

/// Like [`run_blocking`], for work that thousands of nodes may ask for at once. At most two such
/// jobs run at once, so that questions always find a free thread and a free core.
async fn run_queued<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    static TURNS: Semaphore = Semaphore::const_new(2);
    let turn = TURNS.acquire().await;
    run_blocking(move || (work(), turn).0).await
}

fn ledger_deadline() -> Instant {
    Instant::now() + LEDGER_WAIT
}

async fn serve<L: Link>(
    config: QuerierConfig,
    wrap_link: impl FnOnce(UdpLink) -> L + Send + 'static,
    adjust_ledger: impl FnOnce(tallyproof_ledger::Config) -> tallyproof_ledger::Config,
    ledger_runtime: &Handle,
) -> Result<()> {
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let keys = KeyFiles::read(&config)?;
    let (id, registry) = first_registry(&config, &keys.first_fleet_key)?;
    let mut link = UdpLink::bind(config.listen_udp)
        .with_context(|| format!("cannot listen on UDP {}", config.listen_udp))?;
    link.set_offload(config.udp_offload);
    let server = Server::bind(&config)?;
    let outbound = Outbound::new(&config)?;
    let sign_on = SignOn::new(&config, &outbound)?;

    let settings = adjust_ledger(ledger_config(&config)?);
    let ledger = ledger_runtime.spawn(Ledger::open(settings)).await??;
    let topology = Arc::new(Topology::new(&keys.first_fleet_key, registry.clone(), None));
    let (overlay, findings) = Overlay::start(id, topology.clone(), link, wrap_link)?;
    let (leases, notices) = Leases::new();
    let service = Arc::new(Service {
        ledger,
        overlay,
        handover: Handover::default(),
        fleet: Fleet::new(keys, registry),
        challenges: Challenges::default(),
        clones: Clones::default(),
        presence: Presence::default(),
        indicators: Indicators::default(),
        leases,
        downloads: Downloads::default(),
        backlog: Backlog::default(),
        renewal: Renewal::default(),
        admission: Admission::new(config.max_in_flight),
        connections: Connections::default(),
        metrics: Metrics::new(),
        outbound,
        sign_on,
        config,
    });
    tokio::spawn(rollout::follow(service.clone(), topology));
    tokio::spawn(edits::publish(service.clone()));
    tokio::spawn(keys::advance(service.clone()));
    tokio::spawn(relay_addresses::follow(service.clone()));
    tokio::spawn(history::compact(service.clone()));
    presence::start(&service);
    tokio::spawn(indicators::follow(service.clone()));
    tokio::spawn(leases::follow(service.clone()));
    tokio::spawn(leases::write(service.clone(), notices));
    tokio::spawn(leases::compact(service.clone()));
    tokio::spawn(quarantine::record(service.clone(), findings.proofs));
    tokio::spawn(sweeper::follow_leases(service.clone(), findings.back_on));
    tokio::spawn(sweeper::follow(service.clone()));
    tokio::spawn(earlier_matches::save(service.clone()));
    tokio::spawn(handover::ping(service.clone()));
    tokio::spawn(handover::report(service.clone()));
    sweeper::serve(&service);
    tokio::spawn(quarantine::enforce(service.clone()));
    monitors::start(&service);

    tracing::info!(name = service.config.name, listen = %service.config.listen_https, "serving");
    let stop = async {
        tokio::select! {
            _ = terminate.recv() => Ok(()),
            _ = interrupt.recv() => Ok(()),
            () = service.overlay.failed() => Err(anyhow::anyhow!("the querier's UDP socket failed")),
        }
    };
    let outcome = server.serve(routes::router(service.clone()), &service.connections, stop).await;
    service.ledger.shutdown().await;
    outcome
}

fn first_registry(config: &QuerierConfig, key: &SecretKey) -> Result<(QuerierId, Arc<Registry>)> {
    let path = config.registry_file.display();
    let mut registry = Registry::from_bytes(&files::read(&config.registry_file)?)
        .with_context(|| format!("{path} is damaged: copy it from another querier"))?;
    ensure!(
        registry.fleet_key == key.public(),
        "{} is not the key of the fleet in {path}",
        config.key_file.display()
    );
    // The first release accepted any tolerance, and a fleet that it created must still start.
    if registry.settings.tolerance() < registry.settings.tolerated_offline {
        registry.settings.tolerated_offline = registry.settings.tolerance();
        tracing::warn!("{path} tolerates too many silent hosts: using {MAX_TOLERATED_OFFLINE}");
    }
    let position = (registry.queriers.iter().position(|querier| querier.name == config.name))
        .with_context(|| format!("{path} has no querier named {:?}: fix `name`", config.name))?;
    Ok((QuerierId(position as u8), Arc::new(registry)))
}

/// The queriers' numbers in the ledger are their places in `peers`, from 1.
pub fn ledger_config(config: &QuerierConfig) -> Result<tallyproof_ledger::Config> {
    let secrets = KeyFiles::read(config)?.peer_secrets();
    let numbered = || (1..).zip(&config.peers);
    let (id, _) = (numbered().find(|(_, peer)| peer.name == config.name))
        .context("`peers` must list this querier too")?;
    Ok(tallyproof_ledger::Config::new(
        id,
        config.data_dir.clone(),
        config.listen_ledger,
        numbered().map(|(id, peer)| (id, peer.ledger.clone())).collect(),
        PeerTls::from_secrets(&secrets[0], &secrets[1..]),
    ))
}
