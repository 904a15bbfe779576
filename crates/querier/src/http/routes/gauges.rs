//! What `/metrics` reads from every part at the time of the call.

use std::time::Duration;

use prometheus::proto::MetricFamily;
use prometheus::{Gauge, IntCounterVec, IntGaugeVec, Opts, Registry, TextEncoder};
use tallyproof_api::monitor::{BlindSpot::StoresUnheard, Health, Monitor};
use tallyproof_api::outages::OutageState;
use tallyproof_api::token::Role;
use tallyproof_membership::quarantine;
use tallyproof_membership::restore::gate::Gate;
use tallyproof_monitors as monitors;
use tallyproof_presence::State;
use tallyproof_protocol::Querier;
use tallyproof_registry::ExtraPath;
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::metrics::{new_registry, register};
use tallyproof_tables::backups;

use crate::http::state::AppState;

/// Renders the counters, and gauges that are read at the time of the call.
pub async fn render(app: &AppState, secret: &str) -> String {
    let gauges = new_registry();
    let gauge = |name: &str, help: &str, value: u64| {
        register(&gauges, Gauge::new(name, help)).set(value as f64);
    };
    let ledger = app.trust.correct(app.ledger.saving_status());
    gauge("ready", "1 if this querier can save answers.", ledger.ready.into());
    let gate = Gate::read(&app.ledger).ok();
    let help = "1 while a restore is unfinished, or nothing has ruled out a rollback.";
    gauge("restore_unfinished", help, gate.as_ref().is_some_and(|it| !it.is_open()).into());
    // The token may have been revoked since the backup, so it learns only what an alert needs.
    if gate.is_none_or(|it| !it.admits(Some(secret))) {
        return encode(&gauges.gather());
    }
    gauge("ledger_term", "The Raft term, which rises at each election.", ledger.term);
    gauge("ledger_applied_index", "The last Raft entry applied here.", ledger.applied);
    gauge("ledger_answers", "Saved answers held here.", ledger.answers);
    if let Ok(last) = backups::last(&app.ledger) {
        let help = "When the last whole backup began, or 0 if there has been none.";
        gauge("last_backup_timestamp_seconds", help, last.map_or(0, |it| it.as_second() as u64));
    }
    if let Some(expiry) = app.certificate_expiry {
        let help = "When the HTTPS certificate that this querier serves expires.";
        gauge("certificate_expiry_timestamp_seconds", help, expiry.as_second() as u64);
    }

    let fleet = app.fleet.registry();
    gauge("registry_version", "The newest registry here.", fleet.version.into());
    gauge("registered_hosts", "Hosts that count.", fleet.registered_in(fleet.version).into());
    let cloned = app.clones.list().chunk_by(|a, b| a.0 == b.0).count() as u64;
    gauge("cloned_hosts", "Hosts whose key is in use on another machine.", cloned);
    // Figures that may be old are left out, since an old 0 would say that nobody is missing.
    let is_in_touch = app.ledger.status().ready;
    if is_in_touch {
        let off = app.leases.switched_off().borrow().len() as u64;
        gauge("switched_off_hosts", "Hosts whose notice of switching off is in force.", off);
        let hosts = |state| app.presence.silences().in_state(state).count() as u64;
        gauge("away_hosts", "Silent hosts that have stopped checking in.", hosts(State::Away));
        let dormant = app.presence.dormant().agents.len() as u64;
        gauge("dormant_hosts", "Hosts that were expired, and have not come back.", dormant);
        gauge("cut_off_hosts", "Silent hosts that still check in.", hosts(State::CutOff));
    }
    gauge("check_in_period_seconds", "The fleet's setting.", fleet.settings.check_in_s.into());
    let placed = fleet.placed().count() as u64;
    gauge("relays", "Relays in service.", placed);
    let waiting = fleet.serving().count() as u64 - placed;
    gauge("waiting_relays", "Relays that have enrolled, and have not been seen to work.", waiting);
    let extra = Opts::new("extra_paths", "Paths round relays that are down, by what has them.");
    let extra = register(&gauges, IntGaugeVec::new(extra, &["kind"]));
    let of_relays = fleet.extra_paths.iter().filter(|it| matches!(it, ExtraPath::Relay(_))).count();
    extra.with_label_values(&["relay"]).set(of_relays as i64);
    extra.with_label_values(&["store"]).set((fleet.extra_paths.len() - of_relays) as i64);
    if let Ok(names) = quarantine::names(&app.ledger) {
        gauge("quarantined_relays", "Relays shut out on proof.", names.len() as u64);
    }
    let own = app.ledger.clone();
    let monitors = run_blocking(move || monitors::list(&own, Role::Reader)).await;
    monitor_gauges(&gauges, &monitors.unwrap_or_default());
    // The token may have been revoked since the cut. Alerts need the gauges so far, which date from then.
    if app.trust.seems_cut_off() {
        return encode(&gauges.gather());
    }

    gauge("ledger_disk_bytes", "The size of the data directory.", ledger.disk_bytes);
    gauge("questions_in_flight", "Questions being collected.", app.admission.taken() as u64);

    let [tunnelled, room] = app.tunnels.hosts_and_room();
    gauge("tunnelled_hosts", "Hosts with no UDP that have a tunnel to here.", tunnelled as u64);
    gauge("tunnel_room", "How many more tunnels this querier would take.", room as u64);
    let open = Opts::new("https_connections", "Open now, by what they have shown.");
    let open = register(&gauges, IntGaugeVec::new(open, &["pool"]));
    let evicted = Opts::new("https_evictions_total", "Connections closed to make room.");
    let evicted = register(&gauges, IntCounterVec::new(evicted, &["pool"]));
    for pool in app.connections.stats() {
        open.with_label_values(&[pool.name]).set(pool.open as i64);
        evicted.with_label_values(&[pool.name]).inc_by(pool.evicted);
    }
    if let Ok(state) = app.overlay.read(Querier::load).await {
        let seconds = |name: &str, help: &str, value: Duration| {
            register(&gauges, Gauge::new(name, help)).set(value.as_secs_f64());
        };
        seconds(
            "sweep_seconds",
            "How long nearly all stores take to bring most of their receipts.",
            state.sweep_time,
        );
        let help = "How fast a sweep would start here. The others copy it from the sweeper.";
        gauge("pace_hosts_per_second", help, state.hosts_per_s as u64);
        let help = "Rises by one with each new sweeper.";
        gauge("sweeper_epoch", help, app.overlay.role.epoch().into());
        gauge("sweeps_started", "Sweeps since this querier started.", state.sweeps_started.into());
        gauge("open_sweeps", "Sweeps in progress here.", state.open_sweeps as u64);
        gauge(
            "waiting_questions",
            "Questions waiting for a sweep.",
            state.waiting_questions as u64,
        );
    }
    if is_in_touch
        && let Ok(health) = app.sweeper.health().await
        && health.is_current
    {
        let health = app.presence.fill_in(health);
        let help = "Hosts that the last sweep did not hear, and that are not off or away.";
        gauge("unheard_hosts", help, health.unheard_hosts.into());
        gauge("unheard_stores", "Stores with no host heard.", health.unheard_stores.len() as u64);
        let outages = app.presence.outages(&health);
        let stores = |state| outages.iter().filter(|it| it.state == state).count() as u64;
        gauge("cut_off_stores", "Unheard stores that still check in.", stores(OutageState::CutOff));
        let help = "Unheard stores that do not check in, and are not confirmed to be down.";
        gauge("silent_stores", help, stores(OutageState::Silent));
        gauge("down_relays", "Relays that answer no pings.", health.down_relays.len() as u64);
        gauge(
            "named_relays",
            "Relays accused, with proof or not.",
            health.named_relays.len() as u64,
        );
    }
    encode(&[app.metrics.gather(), gauges.gather()].concat())
}

fn encode(families: &[MetricFamily]) -> String {
    TextEncoder::new().encode_to_string(families).expect("every family has a name and a sample")
}

/// Monitors are read from the ledger, so every querier reports these gauges.
fn monitor_gauges(gauges: &Registry, monitors: &[Monitor]) {
    let gauge = |name: &str, help: &str, read: fn(&Monitor) -> Option<i64>| {
        let options = Opts::new(format!("monitor_{name}"), help);
        let gauge = register(gauges, IntGaugeVec::new(options, &["monitor"]));
        let values = monitors.iter().filter_map(|it| Some((&it.name, read(it)?)));
        values.for_each(|(name, value)| gauge.with_label_values(&[name]).set(value));
    };
    gauge("matches", "Hosts that matched at the last check, if it gave a count.", |it| {
        Some(it.last_check.as_ref()?.count? as i64)
    });
    gauge("threshold", "It fires above this many matches.", |it| Some(it.above.into()));
    gauge("firing", "1 until it has recovered.", |it| Some(it.firing_since.is_some().into()));
    gauge("clearing", "1 while it is clearing.", |it| Some(it.clearing_since.is_some().into()));
    gauge("healthy", "1 only while its last check shows that it would fire.", |it| {
        Some((it.health == Health::Verified).into())
    });
    gauge(
        "unheard_stores",
        "Whole stores that its last check lacked, if nothing worse is wrong.",
        |it| {
            let check = it.last_check.as_ref().filter(|_| it.blind_spot == Some(StoresUnheard))?;
            Some(check.unheard_stores as i64)
        },
    );
    gauge("ok", "1 while it has no alarm, no warning and no other blind spot.", |it| {
        Some((it.firing_since.is_none() && it.blind_spot.is_none()).into())
    });
    gauge("period_seconds", "How often it is due.", |it| Some(it.every_s.into()));
    gauge("last_check_timestamp_seconds", "When it was last checked.", |it| {
        Some(it.last_check.as_ref()?.at.as_second())
    });
    gauge("pending_calls", "Events that its webhook has yet to accept.", |it| {
        Some(it.pending_calls as i64)
    });
}
