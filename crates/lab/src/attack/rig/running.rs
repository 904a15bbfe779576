use std::{
    env,
    fs::File,
    path::PathBuf,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use serde_json::{Value, json, value::to_raw_value};
use tallyproof_api::client::{Client, Reply};
use tallyproof_registry::{AgentId, Registry, RelayId, StoreId};
use tallyproof_sketch::{Answer, Evidence};
use tempfile::TempDir;

use super::{Asked, FaultKind, Harmed, Rig};
use crate::{
    Fault, Lab, Options, Seed,
    absence::unix_ms,
    attack::{CHURN, Settings},
    damage::flood_mbit_s,
    hostile::Mode,
    inventory::{self, Entry},
    larkspur,
    simulator::{Lots, deal_lots},
};

pub struct Running {
    lab: Lab,
    client: Client,
    registry: Arc<Registry>,
    lots: Vec<u32>,
    /// Planted hosts get lots that no host has had.
    next_lot: u32,
    killed: Vec<String>,
    harmed: Harmed,
    /// Removed after the lab has stopped.
    dir: TempDir,
}

impl Running {
    pub fn start(settings: &Settings, seed: Seed) -> Result<Self> {
        let dir = tempfile::Builder::new().prefix("tallyproof-attack-").tempdir()?;
        let (agents, file) = (settings.agents as usize, dir.path().join("hosts.jsonl"));
        let (mut entries, lots) =
            (larkspur::Fleet::generate(agents, seed).inventory(), deal_lots(agents, seed));
        // The lab numbers its agents in this order.
        entries.sort_unstable_by(|a, b| (&a.store, &a.host).cmp(&(&b.store, &b.host)));
        for (entry, lot) in entries.iter_mut().zip(&lots) {
            let mut facts: Value = serde_json::from_str(entry.facts.get())?;
            facts["lot"] = (*lot).into();
            entry.facts = to_raw_value(&facts)?;
        }
        inventory::write(&entries, File::create(&file)?)?;

        let options = Options {
            inventory: Some(file),
            paths: Some(settings.paths.into()),
            profile: settings.profile.clone(),
            sites: settings.sites,
            burst_ms: Some(settings.burst_ms),
            churn: Some(CHURN),
            seed: Some(seed.0),
            ..Options::default()
        };
        let lab = Lab::start(&env::current_exe()?, &dir.path().join("lab"), &options)?;
        let client = lab.client()?;
        let (registry, next_lot) = (fetch_registry(&client)?, agents as u32);
        let (killed, harmed) = Default::default();
        Ok(Self { lab, client, registry, lots, next_lot, killed, harmed, dir })
    }

    /// An inventory of these hosts, with their lots for facts.
    fn inventory(&self, hosts: &[AgentId]) -> Result<PathBuf> {
        let entry = |agent: &AgentId| {
            let it = &self.registry.agents[agent.index()];
            let store = self.registry.stores[it.store.index()].name.clone();
            let facts = to_raw_value(&json!({"lot": self.lots[agent.index()]}))?;
            Ok(Entry { host: it.host.clone(), store, region: it.region.clone(), facts })
        };
        let file = self.dir.path().join("some.jsonl");
        inventory::write(
            &hosts.iter().map(entry).collect::<Result<Vec<_>>>()?,
            File::create(&file)?,
        )?;
        Ok(file)
    }

    fn names(&self, relays: &[RelayId]) -> Vec<String> {
        relays.iter().map(|relay| self.registry.relays[relay.index()].name.clone()).collect()
    }

    fn ask_one(&self, querier: usize, question: &str, due: Instant) -> Asked {
        let reply = self.client.ask_at(querier, question, None);
        let wait = due.elapsed();
        let with_evidence = |reply: Reply| {
            let answer: Answer = reply.success()?.json()?;
            let path = format!("/v1/queries/{}/evidence", hex::encode(answer.id.0));
            let reply =
                self.client.until_done(|client| client.get(&path)).context("no evidence")?;
            Ok((answer, Evidence::from_json(&reply.body)?))
        };
        let answered = reply.and_then(with_evidence);
        Asked {
            answered: answered.inspect_err(|why| eprintln!("after {wait:?}, {why:#}")).ok(),
            wait,
        }
    }
}

fn fetch_registry(client: &Client) -> Result<Arc<Registry>> {
    Ok(Registry::from_signed_json(&client.get("/v1/fleet")?.success()?.body)?.into())
}

impl Rig for Running {
    fn registry(&self) -> Arc<Registry> {
        self.registry.clone()
    }

    fn lots(&self) -> &[u32] {
        &self.lots
    }

    fn plant(&mut self, hosts: &[AgentId]) -> Result<Lots> {
        let range = self.next_lot..self.next_lot + hosts.len() as u32;
        hosts.iter().zip(range.clone()).for_each(|(host, lot)| self.lots[host.index()] = lot);
        self.next_lot = range.end;
        self.lab.fault(Fault::Facts { file: self.inventory(hosts)? })?;
        Ok(Lots(range))
    }

    fn inject(&mut self, fault_kind: FaultKind) -> Result<()> {
        self.harmed.note(&fault_kind);
        let fault = match fault_kind {
            FaultKind::Corrupt(Mode::Flood, relays) => {
                let mbit_s = flood_mbit_s(relays.len(), &self.registry).ceil() as u16;
                Fault::Flood { mbit_s, relays: self.names(&relays) }
            }
            FaultKind::Corrupt(mode, relays) => {
                Fault::Corrupt { mode, relays: self.names(&relays) }
            }
            FaultKind::CorruptAgents(mode, agents) => {
                let name = |agent: &AgentId| self.registry.agents[agent.index()].host.clone();
                Fault::CorruptAgents { mode, hosts: agents.iter().map(name).collect() }
            }
            FaultKind::Kill(relays) => {
                self.killed.extend(self.names(&relays));
                Fault::Kill { nodes: self.names(&relays) }
            }
            FaultKind::Unplug(agents) => Fault::Unplug { file: self.inventory(&agents)? },
            FaultKind::SwitchOff(agents) => Fault::SwitchOff { file: self.inventory(&agents)? },
        };
        self.lab.fault(fault)
    }

    fn heal(&mut self) -> Result<()> {
        if !self.killed.is_empty() {
            self.lab.fault(Fault::Start { nodes: std::mem::take(&mut self.killed) })?;
        }
        self.lab.fault(Fault::Heal)
    }

    fn restart_leader(&mut self) -> Result<()> {
        let status: Value = self.client.get("/v1/status")?.success()?.json()?;
        let nodes = vec![status["sweeper"].as_str().context("no querier sweeps")?.to_owned()];
        self.lab.fault(Fault::Kill { nodes: nodes.clone() })?;
        self.lab.fault(Fault::Start { nodes })
    }

    fn confirm_outage(&mut self, stores: &[StoreId]) -> Result<()> {
        let names = Vec::from_iter(stores.iter().map(|it| &self.registry.stores[it.index()].name));
        if !names.is_empty() {
            self.client.post("/v1/outages", &json!({ "stores": names }))?.success()?;
        }
        Ok(())
    }

    fn harmed(&self) -> &Harmed {
        &self.harmed
    }

    fn set_tolerance(&mut self, share: f64) -> Result<()> {
        self.lab.set_tolerance(share)?;
        self.registry = fetch_registry(&self.client)?;
        Ok(())
    }

    fn ask(&mut self, questions: &[String], gap: Duration) -> Vec<Asked> {
        let (this, start) = (&*self, Instant::now());
        thread::scope(|scope| {
            let ask = |(at, question): (usize, _)| {
                let (due, querier) = (start + gap * at as u32, at % this.registry.queriers.len());
                thread::sleep(due.saturating_duration_since(Instant::now()));
                scope.spawn(move || this.ask_one(querier, question, due))
            };
            let asking: Vec<_> =
                questions.iter().map(String::as_str).enumerate().map(ask).collect();
            asking.into_iter().map(|it| it.join().expect("asking does not panic")).collect()
        })
    }

    fn unheard_stores(&mut self) -> Result<Vec<String>> {
        let reply: Value = self.client.get("/v1/stores")?.success()?.json()?;
        let stores = reply["stores"].as_array().context("/v1/stores lists no stores")?;
        let unheard = stores.iter().filter(|store| store["state"] == "unheard");
        Ok(unheard.filter_map(|store| Some(store["name"].as_str()?.into())).collect())
    }

    fn wait(&mut self, span: Duration) -> Duration {
        thread::sleep(span);
        Duration::from_millis(unix_ms())
    }
}
