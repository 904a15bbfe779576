//! Each agent's version and platform, as it last gave them at a check-in.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tallyproof_api::rollout::BuildCount;
use tallyproof_ledger::{Change, Ledger, Revision, Scan};
use tallyproof_registry::{AgentId, Registry};
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::names::check_name;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::BUILDS;

const SAVE_EVERY: Duration = Duration::from_secs(1);
const MAX_LISTED: usize = 100;
const UNPOISONED: &str = "nothing panics while holding the builds";

pub struct Builds {
    ledger: Ledger,
    unsaved: Mutex<HashMap<AgentId, String>>,
    /// The counts, as they were at this revision of the table and this version of the registry.
    counted: Mutex<((Revision, u32), Vec<BuildCount>)>,
}

impl Builds {
    pub fn new(ledger: Ledger) -> Self {
        Self { ledger, unsaved: Default::default(), counted: Default::default() }
    }

    /// Its version and platform, with a space between.
    pub fn of(&self, agent: AgentId) -> Option<String> {
        let row = self.ledger.get(BUILDS, &agent.0.to_string()).ok()??;
        Some(String::from_utf8_lossy(&row.value).into())
    }

    pub fn version_of(&self, agent: AgentId) -> Option<String> {
        Some(self.of(agent)?.split_once(' ')?.0.into())
    }

    /// Only a change is written. One that is lost is made good at the agent's next check-in.
    pub fn record(&self, agent: AgentId, version: &str, platform: &str) {
        let build = format!("{version} {platform}");
        if [version, platform].iter().all(|it| check_name("", it).is_ok())
            && self.of(agent).is_none_or(|saved| saved != build)
        {
            self.unsaved.lock().expect(UNPOISONED).insert(agent, build);
        }
    }

    pub async fn save(self: Arc<Self>) {
        loop {
            tokio::time::sleep(SAVE_EVERY).await;
            let unsaved = std::mem::take(&mut *self.unsaved.lock().expect(UNPOISONED));
            if !unsaved.is_empty() {
                let change = unsaved.into_iter().fold(Change::new(), |change, (agent, build)| {
                    change.put(BUILDS, &agent.0.to_string(), build)
                });
                self.ledger.change(change, ledger_deadline()).await.ok();
            }
        }
    }

    /// May read a row for every host.
    pub fn count(&self, registry: &Registry) -> Result<Vec<BuildCount>, Refusal> {
        let mut counted = self.counted.lock().expect(UNPOISONED);
        let now = (*self.ledger.watch(BUILDS).borrow(), registry.version);
        if counted.0 != now || counted.1.is_empty() {
            let rows = self.ledger.scan(BUILDS, Scan::default())?;
            let builds: HashMap<u32, _> = (rows.iter())
                .filter_map(|row| Some((row.key.parse().ok()?, str::from_utf8(&row.value).ok()?)))
                .collect();
            let mut hosts = BTreeMap::new();
            for (agent, _) in registry.members() {
                *hosts
                    .entry(builds.get(&agent.0).and_then(|it| it.split_once(' ')))
                    .or_insert(0) += 1;
            }
            let counts = hosts.into_iter().map(|(build, hosts)| {
                let (version, platform) = build.map(|(a, b)| (a.into(), b.into())).unzip();
                BuildCount { version, platform, hosts }
            });
            *counted = (now, counts.collect());
            counted.1.sort_by_key(|it| Reverse(it.hosts));
            counted.1.truncate(MAX_LISTED);
        }
        Ok(counted.1.clone())
    }
}
