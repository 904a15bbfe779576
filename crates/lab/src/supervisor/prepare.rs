//! Turns options into a fleet's files, or finds the ones from last time.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use tallyproof_querier::config::QuerierConfig;
use tallyproof_querier::setup::{self, QuerierSite};
use tallyproof_registry::{
    AgentId, Bytes, QuerierEntry, Registry, RelayView, RelayViews, SecretKey, Settings,
};
use tallyproof_relay::RelayConfig;

use super::{hosts, ports, trust};
use crate::{Options, Plan, inventory::Entry, manifest, plan};

/// Where things are in a lab's directory.
pub(super) struct Layout(pub PathBuf);

pub(super) struct Prepared {
    pub layout: Layout,
    pub plan: Plan,
    pub fleet_key: SecretKey,
    pub registry: Registry,
    pub setup: setup::Fleet,
    /// In order of agent ID.
    pub entries: Vec<Entry>,
    /// Whether the directory held this fleet already.
    pub has_past: bool,
    /// Locks that keep other labs off this directory and these ports.
    pub claims: (File, ports::Claim),
}

impl Layout {
    pub fn fleet(&self) -> PathBuf {
        self.0.join("fleet")
    }

    /// The whole fleet. The queriers' own first registry has no relays or agents.
    pub fn registry(&self) -> PathBuf {
        self.fleet().join("registry.bin")
    }

    pub fn relay(&self, name: &str) -> PathBuf {
        self.fleet().join("relays").join(name)
    }

    pub fn querier_data(&self, name: &str) -> PathBuf {
        self.0.join("data").join(name)
    }

    pub fn absent(&self) -> PathBuf {
        self.0.join("absent.jsonl")
    }

    pub fn logs(&self) -> PathBuf {
        self.0.join("logs")
    }
}

pub(super) fn prepare(dir: &Path, options: &Options) -> Result<Prepared> {
    let layout = Layout(std::path::absolute(dir)?);
    let lock = lock(&layout)?;
    let _ = fs::remove_file(dir.join(manifest::FILE));

    let given = options.inventory.as_deref().map(hosts::read).transpose()?;
    let mut plan = match Plan::load(dir)? {
        Some(mut plan) => plan.adjust(options).map(|()| plan)?,
        None => {
            let fleet = layout.fleet();
            ensure!(!fleet.exists(), "{} is in the way: use an empty directory", fleet.display());
            Plan::new(options, given.as_ref().map(Vec::len))?
        }
    };
    let ports = ports::claim(&mut plan)?;
    manifest::replace(&dir.join(plan::FILE), &serde_json::to_vec_pretty(&plan)?)?;
    fs::create_dir_all(layout.fleet())?;
    let entries = hosts::load(&layout.fleet(), &plan, given)?;
    let absent =
        (0..).zip(&entries).filter(|&(id, _)| plan.link_model.uneven.is_absent(AgentId(id)));
    hosts::save(&layout.absent(), absent.map(|(_, entry)| entry))?;

    let fleet_key = plan.seed.key("fleet", 0);
    let earlier = setup::open_fleet(&layout.fleet())?;
    let has_past = earlier.is_some();
    let (registry, mut setup) = match earlier {
        Some(setup) if layout.registry().exists() => {
            (Registry::from_bytes(&fs::read(layout.registry())?)?, setup)
        }
        // A lab made by the first release has its whole fleet in the queriers' first registry.
        Some(setup) => (saved_first_registry(&setup)?, setup),
        None => {
            eprintln!("Making keys for {} agents, from seed {}", plan.agents, plan.seed.0);
            let first = first_registry(&plan, &fleet_key);
            let registry = register(first.clone(), &plan, &entries);
            fs::write(layout.registry(), registry.to_bytes())?;
            let sites: Vec<_> = (0..plan.queriers).map(|q| site(&layout, &plan, q)).collect();
            let setup = setup::create_fleet(&layout.fleet(), &fleet_key, &first, &sites)?;
            declare_facts(&setup, &entries)?;
            (registry, setup)
        }
    };
    if plan.machines.len() > 1 {
        trust::derive_from_seed(&layout.fleet(), &plan, &mut setup)?;
    }
    create_missing_relays(&layout, &plan, &registry, &setup)?;
    Ok(Prepared {
        layout,
        plan,
        fleet_key,
        registry,
        setup,
        entries,
        has_past,
        claims: (lock, ports),
    })
}

fn lock(layout: &Layout) -> Result<File> {
    let dir = layout.0.display();
    fs::create_dir_all(layout.logs()).with_context(|| format!("cannot create {dir}"))?;
    let lock = File::create(layout.0.join("lab.lock"))?;
    lock.try_lock().ok().with_context(|| {
        format!("a fleet is already running in {dir}: stop it with `tallyproof-lab down`")
    })?;
    Ok(lock)
}

/// What `tallyproof init` makes.
fn first_registry(plan: &Plan, fleet_key: &SecretKey) -> Registry {
    let settings = Settings {
        paths: plan.paths as u8,
        max_children: plan.max_children,
        check_in_s: plan.check_in_s,
        ..Settings::default()
    };
    let mut registry = Registry::new(fleet_key.public(), settings);
    let querier = |q| QuerierEntry { name: querier_name(q), address: plan.querier_address(q) };
    registry.queriers = (0..plan.queriers).map(querier).collect();
    registry
}

/// The relays take turns at this many zones.
const ZONES: usize = 3;

fn register(mut registry: Registry, plan: &Plan, entries: &[Entry]) -> Registry {
    registry.version += 1;
    for relay in 0..plan.relays {
        let key = plan.seed.key("relay", relay).public();
        let id = registry.add_relay(format!("r{relay:04}"), key, plan.relay_address(relay));
        registry.zones.insert(id, format!("zone{}", relay % ZONES + 1));
    }
    let key = |agent| plan.seed.key("agent", agent).public();
    let mut keys = (0..entries.len()).into_par_iter().map(key).collect::<Vec<_>>().into_iter();
    for hosts in entries.chunk_by(|a, b| a.store == b.store) {
        let store = registry.add_store(hosts[0].store.clone());
        for (entry, key) in hosts.iter().zip(&mut keys) {
            registry.add_agent(entry.host.clone(), entry.region.clone(), store, key);
        }
    }
    registry.lay_paths();
    registry
}

fn querier_name(querier: usize) -> String {
    format!("q{}", querier + 1)
}

fn site(layout: &Layout, plan: &Plan, querier: usize) -> QuerierSite {
    let (name, address) = (querier_name(querier), plan.querier_address(querier));
    QuerierSite {
        host: address.ip().to_string(),
        listen_https: address,
        listen_udp: address,
        listen_ledger: plan.ledger_address(querier),
        data_dir: layout.querier_data(&name),
        name,
    }
}

/// Does what an operator would, so that the console offers the facts that these hosts have.
fn declare_facts(setup: &setup::Fleet, entries: &[Entry]) -> Result<()> {
    let mut facts = BTreeMap::new();
    for entry in entries.iter().take(1000) {
        for (name, value) in serde_json::from_str::<serde_json::Map<_, _>>(entry.facts.get())? {
            if facts.get(&name).is_none_or(|description: &String| description.ends_with("[]")) {
                facts.insert(name, format!("such as {:.60}", value.to_string()));
            }
        }
    }
    for path in &setup.querier_configs {
        QuerierConfig { facts: facts.clone(), ..QuerierConfig::load(path)? }.save(path)?;
    }
    Ok(())
}

fn create_missing_relays(
    layout: &Layout,
    plan: &Plan,
    registry: &Registry,
    setup: &setup::Fleet,
) -> Result<()> {
    let views = RelayViews::new(registry);
    let own = registry.serving().filter(|(_, relay)| relay.address.ip() == plan.own_ip());
    own.par_bridge().try_for_each(|(id, relay)| {
        let dir = layout.relay(&relay.name);
        if !dir.join("relay.toml").exists() {
            let key = plan.seed.key("relay", id.index());
            create_relay(&dir, &key, &views.of(id), relay.address, setup)?;
        }
        Ok(())
    })
}

fn saved_first_registry(fleet: &setup::Fleet) -> Result<Registry> {
    let config = QuerierConfig::load(&fleet.querier_configs[0])?;
    Ok(Registry::from_bytes(&fs::read(&config.registry_file)?)?)
}

/// Writes the files of a relay that is already in the registry, and returns its config's path.
fn create_relay(
    dir: &Path,
    key: &SecretKey,
    view: &RelayView,
    listen_udp: SocketAddr,
    fleet: &setup::Fleet,
) -> Result<PathBuf> {
    let config = RelayConfig {
        key_file: "relay.key".into(),
        chart_file: "chart.bin".into(),
        data_dir: "data".into(),
        listen_udp,
        udp_offload: tallyproof_net::DEFAULT_OFFLOAD,
        queriers: fleet.urls.clone(),
        ca_cert: fleet.ca_cert.clone(),
    };
    fs::create_dir_all(dir)?;
    manifest::replace(&dir.join(&config.key_file), format!("{}\n", Bytes(key.seed())).as_bytes())?;
    manifest::replace(&dir.join(&config.chart_file), &view.to_bytes())?;
    let path = dir.join("relay.toml");
    config.save(&path)?;
    Ok(path)
}
