//! Starts the querier: the HTTPS API and the ledger on tokio, and the protocol on its own thread.
//!
//! This is the only place where the parts are made, and handed each other.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::fs::Mode;
use tallyproof_access::sign_on::SignOn;
use tallyproof_access::tokens::TokenStore;
use tallyproof_access::trust::Trust;
use tallyproof_asking::earlier_matches::SavedMatches;
use tallyproof_asking::handover::Handover;
use tallyproof_asking::pipeline::Pipeline;
use tallyproof_asking::standing::Standing;
use tallyproof_asking::sweeper::Sweeper;
use tallyproof_asking::{late, learning};
use tallyproof_files as files;
use tallyproof_hunting::{lead::Lead, shelf::Shelf};
use tallyproof_ledger::{Ledger, PeerTls};
use tallyproof_membership::builds::Builds;
use tallyproof_membership::clones::Clones;
use tallyproof_membership::edits::Edits;
use tallyproof_membership::enroller::Enroller;
use tallyproof_membership::keys::KeyFiles;
use tallyproof_membership::leases::Leases;
use tallyproof_membership::opening::Opening;
use tallyproof_membership::outsiders::Outsiders;
use tallyproof_membership::presence::Presence;
use tallyproof_membership::recovery::{Recovery, renewal::Renewal};
use tallyproof_membership::registry::Fleet;
use tallyproof_membership::restore::milestones::{self, Milestones};
use tallyproof_membership::restore::{handing_out::Keepsakes, homes, roll_call::RollCall};
use tallyproof_membership::rollout::Rollout;
use tallyproof_membership::rotation::Rotator;
use tallyproof_membership::store_list::StoreLists;
use tallyproof_membership::{healing, history, quarantine, relay_addresses};
use tallyproof_monitors::schedule::Schedule;
use tallyproof_monitors::webhook::Webhooks;
use tallyproof_monitors::{delivery, heartbeat, outage};
use tallyproof_net::{Link, Porter, QuerierLink};
use tallyproof_overlay::{Findings, Overlay};
use tallyproof_protocol::Topology;
use tallyproof_published::content::Content;
use tallyproof_registry::{MAX_TOLERATED_OFFLINE, QuerierId, Registry, SecretKey};
use tallyproof_serving::config::QuerierConfig;
use tallyproof_serving::deadlines::REPLY_WITHIN;
use tallyproof_serving::metrics::Metrics;
use tallyproof_serving::outbound::Outbound;
use tallyproof_serving::room::Room;
use tallyproof_serving::supervisor::Supervisor;
use tallyproof_tables::{AMENDMENTS, KEYS, SNAPSHOTS, TOKENS};
use tokio::runtime::{Builder, Handle};
use tokio::signal::unix::{SignalKind, signal};

use crate::http::connections::Connections;
use crate::http::routes;
use crate::http::server::{Server, Threads};
use crate::http::state::AppState;
use crate::tunnels::{Tunnels, WithTunnels};

/// The work here is light, and more threads would only wake each other.
const API_THREADS: usize = 3;
const CONNECTION_THREADS: usize = 2;
const HANDSHAKE_THREADS: usize = 2;
const LEDGER_THREADS: usize = 2;
/// All that was confirmed is on the disk already, so a store that hangs need not be waited for.
const CLOSE_WITHIN: Duration = Duration::from_secs(15);

/// Serves until SIGTERM or SIGINT, and then hands over and finishes the questions in flight.
pub fn run<L: Link>(
    config: QuerierConfig,
    wrap_link: impl FnOnce(QuerierLink) -> L + Send + 'static,
    adjust_ledger: impl FnOnce(tallyproof_ledger::Config) -> tallyproof_ledger::Config,
) -> Result<()> {
    keep_private(&config.data_dir);
    let runtime = |name: &str, threads| {
        Builder::new_multi_thread().thread_name(name).worker_threads(threads).enable_all().build()
    };
    // Separate runtimes, so that no burst of requests or handshakes can delay a Raft heartbeat and cause
    // an election, or delay a deadline.
    let (api, ledger) = (runtime("api", API_THREADS)?, runtime("ledger", LEDGER_THREADS)?);
    let (https, tls) = (runtime("https", CONNECTION_THREADS)?, runtime("tls", HANDSHAKE_THREADS)?);
    let threads = Threads { connections: https.handle().clone(), handshakes: tls.handle().clone() };
    let outcome = api.block_on(serve(config, wrap_link, adjust_ledger, (ledger.handle(), threads)));
    [tls, https, api, ledger]
        .into_iter()
        .for_each(|it| it.shutdown_timeout(Duration::from_secs(1)));
    outcome
}

/// The ledger holds webhooks' secrets and sensitive groups. An earlier release may have
/// left its files open to all.
fn keep_private(data_dir: &Path) {
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
    if let Err(error) = fs::set_permissions(data_dir, fs::Permissions::from_mode(0o700))
        && error.kind() != ErrorKind::NotFound
    {
        tracing::warn!(%error, "cannot keep other users out of {}", data_dir.display());
    }
}

async fn serve<L: Link>(
    config: QuerierConfig,
    wrap_link: impl FnOnce(QuerierLink) -> L + Send + 'static,
    adjust_ledger: impl FnOnce(tallyproof_ledger::Config) -> tallyproof_ledger::Config,
    (ledger_runtime, threads): (&Handle, Threads),
) -> Result<()> {
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let mut hangup = signal(SignalKind::hangup())?;
    // It lasts until the ledger has closed, since a handover and the last answers need its tasks.
    let tasks = &Supervisor::default();
    tasks.spawn(async move {
        while hangup.recv().await.is_some() {
            tracing::warn!("ignoring SIGHUP: a querier reads its config only when it starts");
        }
    });
    let keys = KeyFiles::read(&config)?;
    let (id, registry) = first_registry(&config, &keys.first_fleet_key)?;
    let link = tallyproof_overlay::sockets::bind(&config)?;
    let server = Server::bind(&config, threads)?;
    let outbound = Outbound::new(&config)?;
    let sign_on = SignOn::new(&config, &outbound)?;

    let settings = adjust_ledger(ledger_config(&config)?);
    settings.holds_answers.store(true, Ordering::SeqCst);
    let ledger = ledger_runtime.spawn(Ledger::open(settings)).await??;
    let last_copy = outage::LastCopy::read(&ledger);
    let topology = Arc::new(Topology::new(&keys.first_fleet_key, registry.clone(), None));
    let tunnels = Tunnels::new(link.relays.waker());
    let carried = tunnels.clone();
    let wrap_link = |link: QuerierLink| {
        Porter::start(link.relays.waker(), || WithTunnels(wrap_link(link), carried))
            .expect("a thread can be started")
    };
    let (overlay, findings) =
        Overlay::start((id, config.sweep_threads()), topology.clone(), link, wrap_link)?;
    let (config, overlay) = (Arc::new(config), Arc::new(overlay));
    tallyproof_overlay::known_paths::keep(tasks, &config.data_dir, overlay.clone()).await;
    let fleet = Arc::new(Fleet::new(ledger.clone(), keys, registry, config.registry_file.clone()));
    let core = Core { tasks, config, ledger, fleet, overlay, metrics: Arc::default() };

    let recovery = Arc::new(Recovery {
        ledger: core.ledger(),
        fleet: core.fleet(),
        redefine_monitor: tallyproof_monitors::redefining::in_a_restore,
    });
    let roll_call = RollCall::start(tasks, core.ledger(), core.fleet());
    let (edits, rotator) = core.start_registry();
    tasks.spawn(recovery.clone().run(rotator.clone()));
    let rollout = Arc::new(Rollout::new(core.ledger(), core.fleet(), core.overlay()));
    healing::start(
        tasks,
        core.ledger(),
        core.fleet(),
        core.overlay(),
        edits.clone(),
        rollout.clone(),
    );
    let matches = Arc::new(SavedMatches::new(core.ledger(), core.overlay()));
    let opening = core.start_presence(rollout.clone(), matches.clone(), topology, findings);
    let (leases, presence) = (opening.leases.clone(), opening.presence.clone());
    let clones = Clones::start(
        tasks,
        core.ledger(),
        core.fleet(),
        core.overlay(),
        leases.clone(),
        core.name(),
    );
    let clones = Arc::new(clones);
    let outsiders = Outsiders::start(tasks, core.ledger(), core.fleet(), presence.expired.clone());
    let content = Content::start(tasks, core.ledger(), core.fleet(), core.overlay());
    let builds = Arc::new(Builds::new(core.ledger()));
    tasks.spawn(builds.clone().save());
    tasks.spawn(builds.clone().follow(core.fleet()));
    tasks.spawn(builds.clone().tell_of_old_agents(core.overlay()));
    let standing = Arc::new(Standing {
        ledger: core.ledger(),
        fleet: core.fleet(),
        overlay: core.overlay(),
        rollout,
        leases: leases.clone(),
        presence: presence.clone(),
        clones: clones.clone(),
        builds: builds.clone(),
        outsiders: outsiders.clone(),
        matches,
        indicators_told: content.indicators_told(),
        tenure: Default::default(),
    });
    let store_lists = opening.store_lists.clone();
    let enroller = Arc::new(Enroller {
        ledger: core.ledger(),
        fleet: core.fleet(),
        edits: edits.clone(),
        store_lists: store_lists.clone(),
        leases: leases.clone(),
        presence: presence.clone(),
        clones: clones.clone(),
    });
    let admission = Room::new(core.config.max_in_flight);
    let handover =
        Handover::start(tasks, core.ledger(), core.fleet(), core.overlay(), ledger_runtime);
    let trust = Trust::start(tasks, core.ledger(), &core.config);
    let (sweeper, pipeline) = core.start_asking(standing.clone(), admission.clone(), trust.clone());
    let webhooks =
        core.start_monitors(standing.clone(), (&sweeper, pipeline.clone()), outbound, last_copy);
    let keepsakes = Keepsakes::start(tasks, core.ledger(), core.fleet(), presence.expired.clone());
    tasks.spawn(milestones::follow(core.ledger(), keepsakes.clone()));
    tasks.spawn(homes::follow(core.ledger(), core.fleet(), core.name(), core.config.listen_udp));
    let milestones = Arc::new(Milestones::new(core.ledger(), core.fleet()));
    let hunts = Shelf::start(tasks, &standing);
    let hunting = Lead {
        shelf: hunts.clone(),
        overlay: core.overlay(),
        presence: presence.clone(),
        sweeper: sweeper.clone(),
        pipeline: pipeline.clone(),
        webhooks: webhooks.clone(),
        querier: id,
    };
    tasks.spawn(hunting.run());

    let (Core { config, ledger, fleet, overlay, metrics, .. }, connections) =
        (core, Connections::default());
    tracing::info!(name = config.name, listen = %config.listen_https, "serving");
    let router = routes::router(AppState {
        ledger: ledger.clone(),
        overlay: overlay.clone(),
        connections: connections.clone(),
        certificate_expiry: server.certificate_expiry,
        tokens: TokenStore::new(ledger.clone(), config.first_token_hash.clone()).into(),
        renewal: Renewal::new(fleet.clone(), edits.clone()).into(),
        tunnels,
        keepsakes,
        milestones,
        trust,
        recovery,
        roll_call,
        opening,
        outsiders,
        challenges: Arc::default(),
        downloads: Arc::default(),
        sign_on: sign_on.into(),
        config,
        metrics,
        fleet,
        edits,
        enroller,
        store_lists,
        builds,
        rotator,
        leases,
        presence,
        clones,
        admission,
        sweeper,
        pipeline,
        content,
        hunts,
        webhooks,
    });
    let stop = async {
        let outcome = tokio::select! {
            _ = terminate.recv() => Ok(()),
            _ = interrupt.recv() => Ok(()),
            () = overlay.failed() => Err(anyhow::anyhow!("the querier's UDP socket failed")),
        };
        handover.retire().await;
        outcome
    };
    let outcome = server.serve(router, &connections, stop).await;
    ledger.retire(Instant::now() + REPLY_WITHIN).await;
    let closed = tokio::time::timeout(CLOSE_WITHIN, ledger.shutdown()).await;
    closed.context("the ledger's disk is not finishing its writes")?;
    outcome
}

/// What the other parts are made from. It lasts only while they are started.
struct Core<'a> {
    tasks: &'a Supervisor,
    config: Arc<QuerierConfig>,
    ledger: Ledger,
    fleet: Arc<Fleet>,
    overlay: Arc<Overlay>,
    metrics: Arc<Metrics>,
}

impl Core<'_> {
    fn start_registry(&self) -> (Arc<Edits>, Arc<Rotator>) {
        let edits = Arc::new(Edits::new(self.ledger(), self.fleet(), self.overlay(), self.name()));
        let rotator =
            Arc::new(Rotator::new(self.ledger(), self.fleet(), self.overlay(), edits.clone()));
        self.tasks.spawn(edits.clone().publish());
        self.tasks.spawn(rotator.clone().advance());
        self.tasks.spawn(rotator.clone().follow_revocations());
        self.tasks.spawn(relay_addresses::follow(self.ledger(), self.fleet(), edits.clone()));
        self.tasks.spawn(history::compact(self.ledger(), self.fleet()));
        (edits, rotator)
    }

    /// Starts all that tells the protocol whom to ask and whom to expect.
    fn start_presence(
        &self,
        rollout: Arc<Rollout>,
        matches: Arc<SavedMatches>,
        first: Arc<Topology>,
        findings: Findings,
    ) -> Arc<Opening> {
        let (leases, notices) = Leases::new(self.ledger(), self.fleet(), self.config.off_lease_s);
        let (leases, networks) = (Arc::new(leases), self.config.store_networks.clone());
        let presence = Arc::new(Presence::start(
            self.tasks,
            self.ledger(),
            self.fleet(),
            self.overlay(),
            leases.clone(),
            self.metrics.clone(),
            networks,
        ));
        let opening = Arc::new(Opening {
            ledger: self.ledger(),
            fleet: self.fleet(),
            leases: leases.clone(),
            presence: presence.clone(),
            store_lists: StoreLists::new(self.ledger(), self.fleet()).into(),
        });
        let catch_up = {
            let (leases, presence, opening) = (leases.clone(), presence.clone(), opening.clone());
            async move {
                leases.catch_up().await;
                presence.catch_up().await;
                if let Err(refusal) = opening.review().await {
                    tracing::warn!(refusal.reason, "cannot read the stores' hours");
                }
                if let Err(refusal) = matches.catch_up().await {
                    tracing::warn!(refusal.reason, "cannot read the earlier matches");
                }
            }
        };
        self.tasks.spawn(rollout.follow(first, catch_up));
        self.tasks.spawn(presence.clone().save());
        self.tasks.spawn(presence.clone().lead());
        self.tasks.spawn(presence.clone().follow());
        self.tasks.spawn(leases.clone().follow());
        self.tasks.spawn(leases.clone().write(notices));
        self.tasks.spawn(leases.clone().save_farewells(self.overlay()));
        self.tasks.spawn(leases.clone().compact());
        self.tasks.spawn(leases.clone().follow_sweeps(self.overlay(), findings.back_on));
        self.tasks.spawn(quarantine::record(
            self.ledger(),
            self.fleet(),
            self.name(),
            findings.proofs,
        ));
        self.tasks.spawn(quarantine::enforce(self.ledger(), self.fleet(), self.overlay()));
        self.tasks.spawn(opening.clone().follow());
        opening
    }

    fn start_asking(
        &self,
        standing: Arc<Standing>,
        admission: Room,
        trust: Arc<Trust>,
    ) -> (Arc<Sweeper>, Arc<Pipeline>) {
        let sweeper =
            Arc::new(Sweeper::new(self.ledger(), self.fleet(), self.overlay(), standing.clone()));
        self.tasks.spawn(standing.matches.clone().follow(self.fleet()));
        self.tasks.spawn(standing.follow());
        self.tasks.spawn(late::rows::follow(self.ledger(), self.fleet(), self.overlay()));
        self.tasks.spawn(learning::follow(self.ledger(), self.fleet(), self.overlay()));
        self.tasks.spawn(sweeper.clone().send_copies());
        self.tasks.spawn(sweeper.clone().follow_pace());
        self.tasks.spawn(sweeper.clone().copy_paths());
        self.tasks.spawn(sweeper.clone().pass_on_newcomers());
        sweeper.serve();
        let pipeline =
            Pipeline::new(self.ledger(), admission, sweeper.clone(), self.metrics.clone(), trust);
        (sweeper, pipeline.into())
    }

    fn start_monitors(
        &self,
        standing: Arc<Standing>,
        (sweeper, pipeline): (&Sweeper, Arc<Pipeline>),
        outbound: Outbound,
        last_copy: outage::LastCopy,
    ) -> Arc<Webhooks> {
        let console_url = self.config.console_url().into();
        let webhooks = Arc::new(Webhooks::new(outbound, self.metrics.clone(), console_url));
        let schedule = Schedule::new(standing, pipeline, webhooks.clone());
        self.tasks.spawn(Arc::new(schedule).run(sweeper.late.verdicts()));
        self.tasks.spawn(delivery::run(self.ledger(), self.fleet(), webhooks.clone()));
        self.tasks.spawn(heartbeat::run(self.ledger(), webhooks.clone()));
        self.tasks.spawn(outage::run(self.ledger(), webhooks.clone(), last_copy));
        webhooks
    }

    fn ledger(&self) -> Ledger {
        self.ledger.clone()
    }

    fn fleet(&self) -> Arc<Fleet> {
        self.fleet.clone()
    }

    fn overlay(&self) -> Arc<Overlay> {
        self.overlay.clone()
    }

    fn name(&self) -> String {
        self.config.name.clone()
    }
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
    let settings = tallyproof_ledger::Config::new(
        id,
        config.data_dir.clone(),
        config.listen_ledger,
        numbered().map(|(id, peer)| (id, peer.ledger.clone())).collect(),
        PeerTls::from_secrets(&secrets[0], &secrets[1..]),
    );
    let tables_of_answers = const { &[AMENDMENTS.name(), SNAPSHOTS.name(), KEYS.name()] };
    let (judge, describe) = (crate::later_changes::judge, crate::later_changes::describe);
    Ok(tallyproof_ledger::Config {
        judge,
        describe,
        tokens: TOKENS.name(),
        tables_of_answers,
        ..settings
    })
}
