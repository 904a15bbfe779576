//! Each agent's version and platform, as it last gave them at a check-in.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tallyproof_api::rollout::BuildCount;
use tallyproof_facts::releases::{Release, oldest_reader, own_release, release};
use tallyproof_ledger::{Change, Ledger, Revision, Row, Scan};
use tallyproof_overlay::Overlay;
use tallyproof_question::Question;
use tallyproof_registry::{AgentId, Registry};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::names::check_name;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::AgentSet;
use tallyproof_tables::BUILDS;
use tokio::sync::watch;

use crate::registry::Fleet;

const SAVE_EVERY: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
const MAX_LISTED: usize = 100;
/// The last release whose agents ask for leave without saying which they are.
const LAST_UNSAID: Release = [0, 3, 0];
const READS_BRIEFS: Needed = Needed([0, 3, 1]);
/// Stands for a version or a platform until the next check-in. As a release, it is older than any.
const UNKNOWN: &str = "unknown";
const UNPOISONED: &str = "nothing panics while holding the builds";

pub struct Builds {
    ledger: Ledger,
    unsaved: Mutex<HashMap<AgentId, String>>,
    /// The counts, as they were at this revision of the table and this version of the registry.
    counted: Mutex<((Revision, u32), Vec<BuildCount>)>,
    /// The members whose agents are older than this program, oldest first. `None` until they are read.
    older: watch::Sender<Option<Vec<(Release, AgentSet)>>>,
}

/// The oldest release of the agent that reads some expressions rightly.
#[derive(Clone, Copy)]
pub struct Needed(pub Release);

impl Needed {
    pub fn by<'a>(expressions: impl IntoIterator<Item = &'a str>) -> Self {
        let reader = |text| Question::compile(text).map_or(own_release(), |it| oldest_reader(&it));
        Self(expressions.into_iter().map(reader).max().unwrap_or_default())
    }

    fn lacking(self, older: &[(Release, AgentSet)]) -> Option<&AgentSet> {
        older.iter().rfind(|it| it.0 < self.0).map(|it| &it.1)
    }
}

impl Builds {
    pub fn new(ledger: Ledger) -> Self {
        let (unsaved, counted, older) = Default::default();
        Self { ledger, unsaved, counted, older }
    }

    /// The hosts whose agents may read this expression otherwise than the manual does.
    pub async fn too_old_for(&self, expression: &str) -> AgentSet {
        self.older.subscribe().wait_for(Option::is_some).await.ok();
        let older = self.older.borrow();
        let Some(older @ [_, ..]) = older.as_deref() else { return AgentSet::default() };
        Needed::by([expression]).lacking(older).cloned().unwrap_or_default()
    }

    /// The same for one host. It is true until the hosts' releases have been read.
    pub fn is_too_old(&self, agent: AgentId, needed: Needed) -> bool {
        let older = self.older.borrow();
        older.as_ref().is_none_or(|all| needed.lacking(all).is_some_and(|it| it.contains(agent)))
    }

    /// Keeps [`Self::too_old_for`] up to date, with at most a tenth of a core.
    pub async fn follow(self: Arc<Self>, fleet: Arc<Fleet>) {
        let mut read_at = None;
        loop {
            let (began, registry) = (Instant::now(), fleet.registry());
            let now = (*self.ledger.watch(BUILDS).borrow(), registry.version);
            let own = self.clone();
            if read_at != Some(now)
                && let Ok(older) = run_blocking(move || own.read_older(&registry)).await
            {
                read_at = Some(now);
                self.older.send_replace(Some(older));
            }
            tokio::time::sleep(LOOK_EVERY.max(9 * began.elapsed()).min(LONGEST_PAUSE)).await;
        }
    }

    /// Keeps the sweeper told of the hosts whose agents cannot read a sweep's brief.
    pub async fn tell_of_old_agents(self: Arc<Self>, overlay: Arc<Overlay>) {
        let mut older = self.older.subscribe();
        loop {
            let all = older.borrow_and_update().clone().unwrap_or_default();
            let hosts = READS_BRIEFS.lacking(&all).cloned().unwrap_or_default();
            overlay.tell(|querier, _, _| querier.set_briefs_unread_by(hosts)).await;
            older.changed().await.expect("its sender is in `self`");
        }
    }

    /// For each release, the hosts that have it or an older one. A host that has yet to say is taken to
    /// be as old as the oldest that has.
    fn read_older(&self, registry: &Registry) -> Result<Vec<(Release, AgentSet)>, Refusal> {
        let rows = self.ledger.scan(BUILDS, Scan::default())?;
        let builds = by_agent(&rows);
        let of = |agent: AgentId| builds.get(&agent.0).map(|it| release(it.0));
        let all = Vec::from_iter(registry.members().map(|(agent, _)| (agent, of(agent))));
        let older = BTreeSet::from_iter(all.iter().flat_map(|it| it.1));
        let up_to = |last| all.iter().filter(|it| it.1 <= Some(last)).map(|it| it.0).collect();
        Ok(older.range(..own_release()).map(|&it| (it, up_to(it))).collect())
    }

    /// Its version and platform, with a space between.
    pub fn of(&self, agent: AgentId) -> Option<String> {
        let row = self.ledger.get(BUILDS, &agent.0.to_string()).ok()??;
        Some(String::from_utf8_lossy(&row.value).into())
    }

    pub fn version_of(&self, agent: AgentId) -> Option<String> {
        Some(self.of(agent)?.split_once(' ')?.0.into())
    }

    /// Whether a run that asks for leave may have it. It answers before it checks in, so the table must first
    /// stop taking it for a later release than it is. That is done in about a second.
    pub fn admits(&self, agent: AgentId, version: Option<&str>) -> bool {
        let at_most = version.map_or(LAST_UNSAID, release);
        let is_overrated = at_most < own_release()
            && self.version_of(agent).is_none_or(|saved| release(&saved) > at_most);
        if is_overrated {
            self.record(agent, UNKNOWN, UNKNOWN);
        }
        !is_overrated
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
            let builds = by_agent(&rows);
            let mut hosts = BTreeMap::new();
            for (agent, _) in registry.members() {
                *hosts.entry(builds.get(&agent.0).copied()).or_insert(0) += 1;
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

/// For hosts that a restore takes back. They may be running already, and so answer without first asking for
/// leave, which is when an old agent would show.
pub fn with_unknown(change: Change, agents: impl IntoIterator<Item = AgentId>) -> Change {
    let unknown = format!("{UNKNOWN} {UNKNOWN}");
    agents.into_iter().fold(change, |all, it| all.put(BUILDS, &it.0.to_string(), unknown.clone()))
}

/// The members that have yet to say what they run.
pub fn unsaid(ledger: &Ledger, registry: &Registry) -> Result<Vec<AgentId>, Refusal> {
    let rows = ledger.scan(BUILDS, Scan::default())?;
    let builds = by_agent(&rows);
    Ok(registry.members().map(|it| it.0).filter(|it| !builds.contains_key(&it.0)).collect())
}

/// Each agent's version and platform.
fn by_agent(rows: &[Row]) -> HashMap<u32, (&str, &str)> {
    rows.iter()
        .filter_map(|row| {
            Some((row.key.parse().ok()?, str::from_utf8(&row.value).ok()?.split_once(' ')?))
        })
        .collect()
}
