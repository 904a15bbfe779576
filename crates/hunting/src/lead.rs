//! The leader's work for hunts: it says whom to ask, summons those that it cannot reach, closes the
//! hunts that are done, and deletes those that have expired.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;
use tallyproof_api::hosts::HostState;
use tallyproof_api::hunts::{ClosedBecause, Closing, WaitFor};
use tallyproof_asking::pipeline::{Pipeline, Request};
use tallyproof_asking::sweeper::Sweeper;
use tallyproof_hunts::{Debtor, Hosts, HuntId, Results, Summons};
use tallyproof_ledger::{Change, Scan};
use tallyproof_membership::presence::Presence;
use tallyproof_membership::presence::hosts::Snapshot;
use tallyproof_monitors::webhook::Webhooks;
use tallyproof_overlay::Overlay;
use tallyproof_protocol::{Prompt, Querier, Topology};
use tallyproof_registry::{AgentId, QuerierId};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_serving::supervisor::{Supervisor, each_term};
use tallyproof_tables as tables;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::asking::{Asking, Work};
use super::batches::after_batches;
use super::following::{Seen, SeenPartings, follow, follow_partings};
use super::report::FleetNow;
use super::shelf::{Loaded, Shelf};
use super::stored::{self, Definition, now_s};
use super::{webhook, wound_back};

const REVIEW_EVERY: Duration = Duration::from_secs(1);
const REVIEWS_APART: Duration = Duration::from_millis(50);
/// A survey goes through all the pending hosts.
const SURVEY_EVERY: Duration = Duration::from_secs(2);
const EXPIRE_EVERY: Duration = Duration::from_secs(5);
/// A summons is a sweep. It is repeated this soon if more hosts are wanted, and otherwise.
const SUMMON_EVERY: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(10));
/// Few enough that looking up their addresses does not hold up the protocol's thread.
const ADDRESSES_AT_ONCE: usize = 16_384;

const LEFT: &str = "the host expired, was revoked or was enrolled again before its last answer";

pub struct Lead {
    pub shelf: Arc<Shelf>,
    pub overlay: Arc<Overlay>,
    pub presence: Arc<Presence>,
    pub sweeper: Arc<Sweeper>,
    pub pipeline: Arc<Pipeline>,
    pub webhooks: Arc<Webhooks>,
    pub querier: QuerierId,
}

/// What lasts while this querier leads.
#[derive(Default)]
struct Reign {
    asking: Option<Asking>,
    /// When the last survey was, and of which hunts.
    surveyed: Option<(Instant, Vec<HuntId>)>,
    /// When a hunt last began, or the reign.
    news_at: Option<Instant>,
    /// How many running hosts had no direct path then, if that was needed.
    pathless: Option<u32>,
    /// When they were first all summoned since then.
    called_all_at: Option<Instant>,
    /// The pending hosts that the last survey found worth waiting for.
    awaited: Option<Arc<Hosts>>,
    summoned: Option<(Instant, Hosts)>,
    /// The sweep of the last summons.
    summons: Option<JoinHandle<Result<(), Refusal>>>,
    /// For each hunt that follows the fleet, what it is up to date with.
    followed: HashMap<HuntId, Seen>,
    /// The same for every hunt, and the machines that have parted from its hosts.
    parted: HashMap<HuntId, SeenPartings>,
    expired_at: Option<Instant>,
    /// Those that call each hunt's webhook.
    tasks: Supervisor,
}

/// The pending hosts that are neither switched off nor away.
#[derive(Default)]
struct Running {
    /// The latest sweep heard them, or they have started since.
    on: Hosts,
    unheard: Hosts,
    all: Hosts,
}

impl Lead {
    pub async fn run(self) {
        self.shelf.fleet.settled().await;
        each_term(&self.shelf.ledger, |tasks| self.lead(Reign { tasks, ..Reign::default() })).await;
    }

    async fn lead(&self, mut reign: Reign) {
        let (mut hunts, mut saves) =
            (self.shelf.ledger.watch(tables::HUNTS), self.shelf.watch_saves());
        loop {
            self.shelf.or_complain("", "cannot review the hunts", self.review(&mut reign).await);
            self.shelf.or_complain(
                "",
                "cannot look after the hunts",
                self.look_after(&mut reign).await,
            );
            sleep(REVIEWS_APART).await;
            tokio::select! {
                _ = hunts.changed() => {}
                _ = saves.changed() => {}
                () = sleep(REVIEW_EVERY) => {}
            }
        }
    }

    async fn review(&self, reign: &mut Reign) -> Result<(), Refusal> {
        let open = self.shelf.open().await?;
        let ids = Vec::from_iter(open.iter().map(|it| it.1.id));
        let known = reign.surveyed.as_ref().map_or(&[][..], |it| &it.1);
        let has_news = ids.iter().any(|it| !known.contains(it));
        if has_news {
            reign.news_at = Some(Instant::now());
            (reign.summoned, reign.pathless, reign.called_all_at) = Default::default();
        }
        reign.followed.retain(|it, _| ids.contains(it));
        reign.parted.retain(|it, _| ids.contains(it));
        if let Some(summons) = reign.summons.take_if(|it| it.is_finished())
            && let Ok(refused @ Err(_)) = summons.await
        {
            self.shelf.or_complain("", "cannot summon the hosts that have no direct path", refused);
            (reign.summoned, reign.called_all_at) = (None, None);
        }
        let is_due = reign.surveyed.as_ref().is_none_or(|it| it.0.elapsed() >= SURVEY_EVERY);
        if open.is_empty() {
            (reign.asking, reign.surveyed) = (None, None);
        } else if is_due || ids != known {
            (reign.surveyed, reign.awaited) = (Some((Instant::now(), ids)), None);
            let hunts = open.iter().map(|it| Arc::clone(&it.1)).collect();
            reign.awaited = Some(Arc::new(self.survey(reign, hunts).await?));
        }
        let mut doubted = None;
        for (definition, hunt) in open {
            let (shelf, own) = (Arc::clone(&self.shelf), Arc::clone(&hunt));
            let doubted = Arc::clone(doubted.get_or_insert_with(|| Arc::new(self.shelf.doubted())));
            let take_back = move || {
                shelf.change(&own, |it| {
                    it.doubt(&doubted);
                    it.believe_only(own.needed(it).0);
                })
            };
            run_blocking(take_back).await;
            let reviewed = self.close_if_done(reign, definition.clone(), &hunt).await;
            self.shelf.or_complain(&definition.name, "cannot review a hunt", reviewed);
        }
        Ok(())
    }

    async fn close_if_done(
        &self,
        reign: &mut Reign,
        mut definition: Definition,
        hunt: &Arc<Loaded>,
    ) -> Result<(), Refusal> {
        let ledger = &self.shelf.ledger;
        let is_overdue = definition.is_overdue(ledger);
        if !is_overdue {
            let (parts, seen) = ((&self.shelf, &*self.overlay), reign.parted.remove(&hunt.id));
            let taken_in = follow_partings(parts, (&definition, hunt), seen).await?;
            let Some(seen) = taken_in else { return Ok(()) };
            reign.parted.insert(hunt.id, seen);
        }
        if definition.patience.until_no && !is_overdue {
            let seen = reign.followed.remove(&hunt.id);
            let followed = follow((&self.shelf, &self.overlay), (&definition, hunt), seen).await?;
            let Some(seen) = followed else { return Ok(()) };
            reign.followed.insert(hunt.id, seen);
            let outsiders = self.shelf.outsiders.known().await?;
            if outsiders.may_lack_more || seen.is_outgrown {
                return Ok(());
            }
            definition.unregistered = outsiders.turned_away().len() as u64;
        }
        let awaited =
            reign.awaited.clone().filter(|_| definition.wait_for == WaitFor::RunningHosts);
        let is_unfollowed = definition.patience.until_no && is_overdue;
        let judge = move |it: &Results| {
            (why_done(it, awaited.as_deref()).filter(|_| !is_unfollowed), it.next_batch())
        };
        let (because, change) = match hunt.read(judge).await {
            (Some(because), batches) => {
                (because, after_batches(ledger, Change::new(), hunt.id, batches)?)
            }
            _ if is_overdue => (ClosedBecause::TimeUp, Change::new()),
            _ => return Ok(()),
        };
        tracing::info!(hunt = definition.name, ?because, "closing a hunt");
        definition.close(ledger, change, because, None).await.map(drop)
    }

    /// Has the hosts asked that owe an answer and may be running. Returns those that are worth waiting for.
    async fn survey(&self, reign: &mut Reign, hunts: Vec<Arc<Loaded>>) -> Result<Hosts, Refusal> {
        let snapshot = Snapshot::take(self.presence.clone(), self.sweeper.last_sweep()).await?;
        let topology = self.overlay.read(Querier::topology).await?;
        let own = (Arc::clone(&self.shelf), hunts.clone(), Arc::clone(&topology));
        let (running, snapshot) =
            run_blocking(move || (running(&own.0, &own.1, &own.2, &snapshot), snapshot)).await;

        let (mut debtors, mut pathless) = (Vec::new(), Hosts::new());
        for agents in Vec::from_iter(running.all.iter().map(AgentId)).chunks(ADDRESSES_AT_ONCE) {
            let wanted = agents.to_vec();
            let read =
                move |it: &Querier| Vec::from_iter(wanted.iter().map(|&id| it.direct_address(id)));
            for (&agent, address) in agents.iter().zip(self.overlay.read(read).await?) {
                let store = topology.registry.agents[agent.index()].store;
                match address {
                    Some(address) => debtors.push(Debtor { agent, store, address }),
                    None => _ = pathless.insert(agent.0),
                }
            }
        }
        let start = || Asking::start(Arc::clone(&self.shelf), Arc::clone(&self.overlay));
        let (asking, newest) = (reign.asking.take().map_or_else(start, Ok)?, hunts[0].id);
        let unreached =
            reign.asking.insert(asking).set(Work { hunts: hunts.clone(), debtors, topology }).await;
        let age = reign.news_at.map_or(Duration::ZERO, |it| it.elapsed());
        // A host that one sweep has missed may still hear the next summons.
        let given_up =
            if age < SUMMON_EVERY.1 { unreached.clone() } else { &unreached | &pathless };
        let given_up = given_up & &running.unheard;
        let wanted = (unreached | pathless) & (running.on | (running.unheard - &given_up));
        if wanted.len() > Summons::MAX_NAMED as u64 && reign.pathless.is_none() {
            reign.pathless = Some(self.count_pathless(snapshot).await);
        }
        for agent in self.summon(reign, wanted, newest) {
            // It may call another querier, and have nothing new to save.
            let host = self.shelf.standing(agent, now_s(&self.shelf.ledger));
            let answered = hunts.iter().map(|it| it.results());
            answered
                .filter(|it| !it.pending.contains(agent.0))
                .for_each(|mut it| it.rest(agent, host));
        }
        Ok(running.all - given_up)
    }

    /// How many hosts would call, if all that have no direct path were summoned.
    async fn count_pathless(&self, snapshot: Snapshot) -> u32 {
        let (registry, mut pathless) = (self.shelf.fleet.registry(), 0);
        let on = move || {
            let on = registry.members().filter(|it| snapshot.state(it.0, it.1) == HostState::On);
            Vec::from_iter(on.map(|it| it.0))
        };
        for agents in run_blocking(on).await.chunks(ADDRESSES_AT_ONCE) {
            let ((reply, count), agents) = (oneshot::channel(), agents.to_vec());
            let read = move |querier: &mut Querier, now, _: &mut _| {
                let lacks = |it: &&AgentId| !querier.direct_path(now, **it).is_open();
                reply.send(agents.iter().filter(lacks).count() as u32).ok();
            };
            self.overlay.tell(read).await;
            pathless += count.await.unwrap_or(0);
        }
        pathless
    }

    /// Returns the hosts that it has named.
    fn summon(&self, reign: &mut Reign, wanted: Hosts, newest: HuntId) -> Vec<AgentId> {
        let is_due = reign.summoned.as_ref().is_none_or(|(at, before)| {
            at.elapsed() >= if wanted.is_subset(before) { SUMMON_EVERY.1 } else { SUMMON_EVERY.0 }
        });
        if wanted.is_empty() || !is_due {
            return Vec::new();
        }
        let named = wanted.iter().map(AgentId).sample(&mut rand::rng(), Summons::MAX_NAMED);
        let age = reign.called_all_at.map_or(Duration::ZERO, |it| it.elapsed());
        let callers = (wanted.len() as u32, reign.pathless.unwrap_or(0));
        let summons = Summons::new(self.querier, named.clone(), callers, (newest, age));
        reign.called_all_at = reign.called_all_at.or(summons.calls_all().then(Instant::now));
        let (pipeline, received) = (Arc::clone(&self.pipeline), Instant::now());
        reign.summoned = Some((received, wanted));
        let prompt = Prompt::with_errand("false", summons.errand());
        let request = Request::plain(prompt, "querier:hunts".into(), received);
        reign.summons =
            Some(tokio::spawn(async move { pipeline.collect(&request).await.map(drop) }));
        named
    }

    /// Saves what a hunt that has just closed is to say from now on.
    async fn finish(&self, hunt: &Definition) -> Result<(), Refusal> {
        let ledger = &self.shelf.ledger;
        if !wound_back::are_restores_known(ledger)? {
            return Ok(());
        }
        // Until then the last batch may be held back.
        ledger.await_saved(hunt.revision.unwrap_or_default(), ledger_deadline()).await?;
        let loaded = self.shelf.load(hunt).await?;
        let snapshot = Snapshot::take(self.presence.clone(), self.sweeper.last_sweep()).await?;
        let fleet = FleetNow { registry: self.shelf.fleet.current().await, snapshot };
        let read = move |it: &Results| {
            (
                it.counts(),
                it.next_batch(),
                tables::pack(&fleet.reasons(it.pending.clone(), &it.waiting)),
            )
        };
        let (counts, batches, reasons) = loaded.read(read).await;
        let change = after_batches(ledger, Change::new(), hunt.id(), batches)?;
        let change = change.put(tables::HUNT_HOSTS, &stored::reasons_key(hunt), reasons);
        let change = Definition { final_counts: Some(counts), ..hunt.clone() }.write(change);
        Ok(ledger.change(change, ledger_deadline()).await.map(drop)?)
    }

    /// What a hunt needs whether it is open or not.
    async fn look_after(&self, reign: &mut Reign) -> Result<(), Refusal> {
        let (ledger, all) = (&self.shelf.ledger, self.shelf.definitions().await?);
        for hunt in all.iter().filter(|it| it.closed.is_some() && it.final_counts.is_none()) {
            self.shelf.or_complain(&hunt.name, "cannot finish a hunt", self.finish(hunt).await);
        }
        for hunt in all.iter().filter(|it| webhook::may_be_called(ledger, it).unwrap_or(true)) {
            let tell = || webhook::tell(self.shelf.clone(), self.webhooks.clone(), hunt.clone());
            reign.tasks.spawn_once(&hunt.id().to_string(), tell);
        }
        if reign.expired_at.is_some_and(|it| it.elapsed() < EXPIRE_EVERY) {
            return Ok(());
        }
        reign.expired_at = Some(Instant::now());
        let expired_before_s = (ledger.expired_before_ms() / 1000) as i64;
        let has_expired = |it: &Closing| it.at.as_second() < expired_before_s;
        for hunt in all.iter().filter(|it| it.closed.as_ref().is_some_and(has_expired)) {
            let change = Change::new().expect(tables::HUNTS, &hunt.name, hunt.revision);
            let change = change.delete(tables::HUNT_HOSTS, &stored::reasons_key(hunt));
            let change = change.delete(tables::HUNTS, &hunt.name).put(
                tables::EXPIRED_HUNTS,
                &hunt.id().to_string(),
                "",
            );
            ledger
                .change(
                    change.delete(tables::HUNT_HOSTS, &hunt.id().to_string()),
                    ledger_deadline(),
                )
                .await?;
        }
        let began = Instant::now();
        while began.elapsed() < REVIEW_EVERY / 2
            && let Some(row) =
                ledger.scan(tables::EXPIRED_HUNTS, Scan { limit: 1, ..Scan::default() })?.pop()
        {
            stored::clear_away(ledger, &row.key).await?;
        }
        Ok(())
    }
}

/// `awaited` is given if the hunt waits only for the hosts that are running.
fn why_done(results: &Results, awaited: Option<&Hosts>) -> Option<ClosedBecause> {
    if results.is_done() {
        Some(ClosedBecause::AllAnswered)
    } else if awaited.is_some_and(|it| it.is_disjoint(&results.pending)) && !results.has_unsaved() {
        Some(ClosedBecause::RunningHostsAnswered)
    } else {
        None
    }
}

/// Also fails the hosts that have left the fleet, unless they match.
fn running(
    shelf: &Shelf,
    hunts: &[Arc<Loaded>],
    topology: &Topology,
    snapshot: &Snapshot,
) -> Running {
    let mut running = Running::default();
    let now_s = now_s(&shelf.ledger);
    for agent in hunts.iter().fold(Hosts::new(), |all, it| all | it.results().wake(now_s)) {
        let Some(entry) = topology.registry.agents.get(agent as usize) else { continue };
        match snapshot.state(AgentId(agent), entry) {
            HostState::On => _ = running.on.insert(agent),
            HostState::Unheard => _ = running.unheard.insert(agent),
            HostState::CutOff => {}
            HostState::SwitchedOff | HostState::Away | HostState::Dormant => continue,
            HostState::Expired | HostState::Revoked => {
                for hunt in hunts {
                    shelf.change(hunt, |it| it.give_up_on(AgentId(agent), LEFT));
                }
                continue;
            }
        }
        running.all.insert(agent);
    }
    running
}
