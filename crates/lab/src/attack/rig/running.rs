use std::{
    collections::HashMap,
    env,
    fs::File,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use serde_json::{Value, value::to_raw_value};
use tallyproof::client::Client;
use tallyproof_registry::Registry;
use tallyproof_sketch::{Answer, Status};
use tempfile::TempDir;

use super::Rig;
use crate::{
    Fault, Lab, Options, Seed, inventory, larkspur,
    simulator::{Lots, deal_lots},
};

pub struct Running {
    lab: Lab,
    client: Client,
    registry: Arc<Registry>,
    lots: HashMap<String, u32>,
    started: Instant,
    /// Removed after the lab has stopped.
    _dir: TempDir,
}

impl Running {
    pub fn start(agents: usize, paths: u8, seed: Seed) -> Result<Self> {
        let dir = tempfile::Builder::new().prefix("tallyproof-attack-").tempdir()?;
        let (mut entries, mut lots) =
            (larkspur::Fleet::generate(agents, seed).inventory(), HashMap::new());
        for (entry, lot) in entries.iter_mut().zip(deal_lots(agents, seed)) {
            let mut facts: Value = serde_json::from_str(entry.facts.get())?;
            facts["lot"] = lot.into();
            entry.facts = to_raw_value(&facts)?;
            lots.insert(entry.host.clone(), lot);
        }
        let file = dir.path().join("hosts.jsonl");
        inventory::write(&entries, File::create(&file)?)?;

        let options = Options {
            inventory: Some(file),
            paths: Some(paths.into()),
            seed: Some(seed.0),
            ..Options::default()
        };
        let lab = Lab::start(&env::current_exe()?, &dir.path().join("lab"), &options)?;
        let client = lab.client()?;
        let registry =
            Registry::from_signed_json(&client.get("/v1/fleet")?.success()?.body)?.into();
        Ok(Self { lab, client, registry, lots, started: Instant::now(), _dir: dir })
    }
}

impl Rig for Running {
    fn registry(&self) -> Arc<Registry> {
        self.registry.clone()
    }

    fn lot_of(&self, host: &str) -> Option<u32> {
        self.lots.get(host).copied()
    }

    fn fault(&mut self, fault: Fault) -> Result<()> {
        self.lab.fault(fault)
    }

    fn ask_all(&mut self, questions: &[Lots], analysts: usize) -> Vec<Option<Answer>> {
        let (answers, next) = (vec![OnceLock::new(); questions.len()], AtomicUsize::new(0));
        let analyst = || {
            let turns = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
            for at in turns.take_while(|&at| at < questions.len()) {
                super::show_progress(at, questions.len());
                let querier = at % self.registry.queriers.len();
                let reply = self.client.ask_at(querier, &questions[at].to_string(), None);
                if let Ok(answer) = reply.and_then(|reply| reply.json::<Answer>()) {
                    answers[at].get_or_init(|| answer);
                }
            }
        };
        thread::scope(|scope| (0..analysts).for_each(|_| drop(scope.spawn(analyst))));
        let answered =
            |it: OnceLock<Answer>| it.into_inner().filter(|it| it.status != Status::Refused);
        answers.into_iter().map(answered).collect()
    }

    fn unheard_stores(&mut self) -> Result<Vec<String>> {
        let reply: Value = self.client.get("/v1/stores")?.success()?.json()?;
        let stores = reply["stores"].as_array().context("/v1/stores lists no stores")?;
        let unheard = stores.iter().filter(|store| store["state"] == "unheard");
        Ok(unheard.filter_map(|store| Some(store["name"].as_str()?.into())).collect())
    }

    fn wait(&mut self, span: Duration) -> Duration {
        thread::sleep(span);
        self.started.elapsed()
    }
}
