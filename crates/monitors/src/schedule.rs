//! The sweeper checks the monitors that are due, as many together as one sweep has room for.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::FutureExt;
use jiff::Timestamp;
use tallyproof_api::monitor::{Check, Health};
use tallyproof_asking::fact_names::FactNames;
use tallyproof_asking::handover::PING_EVERY;
use tallyproof_asking::late::LateVerdicts;
use tallyproof_asking::pipeline::{self, Pipeline};
use tallyproof_asking::standing::Standing;
use tallyproof_asking::sweeper::Counted;
use tallyproof_ledger::{Changed, Ledger};
use tallyproof_membership::registry::Fleet;
use tallyproof_membership::restore::gate::Gate;
use tallyproof_overlay::Asker;
use tallyproof_protocol::{Prompt, Querier};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::REPLY_WITHIN;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::{AgentSet, Answer, AskOptions, Evidence, Query, Serial};
use tokio::sync::broadcast::Receiver;
use tokio::task::JoinSet;

use super::draft::Draft;
use super::family;
use super::group::{Share, group_of};
use super::heard::Heard;
use super::late::{News, RecentChecks, Recorded};
use super::memory::{Findings, Memory, Sighting};
use super::overlap::ask_beside;
use super::rest::Rest;
use super::state::State;
use super::stored::{DEFINITIONS, Definition, Stored, read, read_all};
use super::verdicts::{Verdicts, names};
use super::webhook::Webhooks;
use super::{state, upgrade};

const ASKER: &str = "monitor:";

/// A question that is refused for overload is asked again this often, for this long.
const RETRY_EVERY: Duration = Duration::from_millis(500);
const RETRY_FOR: Duration = Duration::from_secs(2);

/// A check that has taken this long, while the sweeper is missing hosts, will probably need confirming.
const CONFIRM_AFTER: Duration = Duration::from_secs(1);

pub struct Schedule {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    standing: Arc<Standing>,
    pipeline: Arc<Pipeline>,
    webhooks: Arc<Webhooks>,
    names: FactNames,
    progress: Mutex<Progress>,
    heard: Heard,
}

#[derive(Default)]
struct Progress {
    /// The monitors whose checks are under way.
    running: HashSet<String>,
    /// The latest spell of trouble, and when it was noticed.
    trouble: Option<(u32, Timestamp)>,
    recent: RecentChecks,
    share: Share,
    /// For each monitor, the number of the last check whose late verdicts this sweeper hears.
    followed: HashMap<String, u64>,
}

impl Progress {
    /// When this spell was first noticed. Only a check from before then is followed by extra ones,
    /// so trouble that lasts adds no work.
    fn notice(&mut self, spell: u32, now: Timestamp) -> Timestamp {
        self.trouble.take_if(|(known, _)| *known != spell);
        self.trouble.get_or_insert((spell, now)).1
    }

    /// Whether the last check may have had late matches that were lost, as with an earlier sweeper.
    fn has_lost_track(&self, Stored { definition, state, .. }: &Stored) -> bool {
        state.last_check.as_ref().is_some_and(|it| !it.is_whole())
            && self.followed.get(&definition.name) != Some(&state.checks)
    }

    fn next_group(&self, all: Vec<Stored>, now: Timestamp) -> Vec<Stored> {
        group_of(all, (self.share, now), |it| it.is_due(now) || self.has_lost_track(it))
    }

    /// The next group, if it has a watchful monitor that passed before `trouble`. Those count as due.
    fn early_group(&self, all: Vec<Stored>, trouble: Timestamp, now: Timestamp) -> Vec<Stored> {
        let is_idle = |it: &Stored| !self.running.contains(&it.definition.name);
        let is_outdated = |it: &Stored| {
            is_watchful(it) && it.state.last_check.as_ref().is_some_and(|it| it.at < trouble)
        };
        let group = group_of(all, (self.share, now), |it| {
            is_idle(it) && (is_outdated(it) || it.is_due(now))
        });
        if group.iter().any(is_outdated) { group } else { Vec::new() }
    }
}

impl Schedule {
    pub fn new(standing: Arc<Standing>, pipeline: Arc<Pipeline>, webhooks: Arc<Webhooks>) -> Self {
        let config = webhooks.sender.config();
        let (ledger, fleet) = (standing.ledger.clone(), standing.fleet.clone());
        let (names, progress) = (FactNames { ledger: ledger.clone(), config }, Mutex::default());
        let heard = Heard::default();
        Self { ledger, fleet, standing, pipeline, webhooks, names, progress, heard }
    }

    pub async fn run(self: Arc<Self>, mut late: Receiver<Arc<LateVerdicts>>) {
        self.fleet.settled().await;
        let mut definitions = self.ledger.watch(DEFINITIONS);
        let mut rest = Rest::new(self.standing.overlay.role.watch());
        loop {
            definitions.mark_unchanged();
            self.take_late_verdicts(&mut late).await;
            let now = Timestamp::now();
            let all = self.monitors().await;
            if let Ok(true) = upgrade::note_families(&self.ledger, &all).await {
                continue;
            }
            let names = HashSet::<_>::from_iter(all.iter().map(|it| &it.definition.name));
            self.progress().followed.retain(|name, _| names.contains(name));
            let capacity = self.standing.overlay.read(Querier::capacity).await;
            self.progress().share = capacity.map(Share::from).unwrap_or_default();
            let is_watching = all.iter().any(is_watchful);
            let due = self.progress().next_group(all, now);
            if due.is_empty() {
                let next_second = Duration::from_millis(1001 - now.subsec_millisecond() as u64);
                let idle_since = Instant::now();
                tokio::time::timeout(next_second, definitions.changed()).await.ok();
                if is_watching {
                    rest.save(idle_since.elapsed());
                }
                continue;
            }
            let early = self.early_group().map(|group| self.check_all(group, Timestamp::now()));
            rest.take_turn(self.check_all(due, now), early).await;
        }
    }

    /// None unless this querier is the sweeper, and has caught up. Nor while a restored ledger may have
    /// definitions that have since been replaced, when no webhook is called and no token works.
    async fn monitors(&self) -> Vec<Stored> {
        match self.standing.overlay.role.is_mine()
            && self.fleet.caught_up().await.is_ok()
            && Gate::read(&self.ledger).is_ok_and(|it| !it.awaits_keepsakes())
        {
            true => {
                let ledger = self.ledger.clone();
                run_blocking(move || read_all(&ledger).unwrap_or_default()).await
            }
            false => Vec::new(),
        }
    }

    /// Resolves if hosts begin to go missing while a slow group, or its rest, holds up a watchful monitor.
    async fn early_group(&self) -> Vec<Stored> {
        tokio::time::sleep(CONFIRM_AFTER).await;
        loop {
            let is_new = |&at: &Timestamp| Timestamp::now() < at + REPLY_WITHIN;
            if let Some(trouble) = self.trouble().await.filter(is_new) {
                let all = self.monitors().await;
                let group = self.progress().early_group(all, trouble, Timestamp::now());
                if !group.is_empty() {
                    return group;
                }
            }
            tokio::time::sleep(PING_EVERY).await;
        }
    }

    /// Returns whether any of the checks saw a change of health.
    async fn check_all(self: &Arc<Self>, group: Vec<Stored>, at: Timestamp) -> bool {
        let mut checks = JoinSet::new();
        for monitor in group {
            // The future is too large for a debug build's stack.
            let name = monitor.definition.name.clone();
            let check = Box::pin(self.clone().check(monitor, at));
            self.progress().running.insert(name.clone());
            checks.spawn(async { (name, check.await) });
        }
        let mut is_unconfirmed = false;
        while let Some(ended) = checks.join_next().await {
            let (name, outcome) = ended.expect("a check neither panics nor is cancelled");
            self.progress().running.remove(&name);
            match outcome {
                Ok(has_changed) => is_unconfirmed |= has_changed,
                Err(refusal) => {
                    tracing::warn!(refusal.reason, "a monitor's check was not recorded")
                }
            }
        }
        is_unconfirmed
    }

    fn progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().expect("nothing panics while holding this")
    }

    /// Returns whether it saw a change of health, which the next check has to confirm.
    ///
    /// A watchful monitor may ask again before its first answer is in. Each later answer counts only
    /// if a later sweep gave it, or one mishap would confirm itself.
    async fn check(self: Arc<Self>, monitor: Stored, at: Timestamp) -> Result<bool, Refusal> {
        if !is_watchful(&monitor) {
            let definition = monitor.definition.clone();
            return self.record(monitor, at, self.collect(&definition)).await;
        }
        let (definition, revision) = (monitor.definition.clone(), monitor.revision);
        let evidence = OnceLock::new();
        let keep = |counted: &Counted| _ = evidence.set(counted.evidence.clone());
        let asked = async { self.collect(&definition).await.inspect(keep) };
        let ask = || async { (Timestamp::now(), self.collect(&definition).await) };
        let goes_on = async |has_changed| {
            evidence.get().is_some() && (has_changed || self.trouble().await > Some(at))
        };
        let first = self.record(monitor, at, asked);
        let (mut is_unconfirmed, later) =
            ask_beside(first, self.hosts_go_missing(), ask, goes_on).await?;

        let Some(earlier) = evidence.into_inner() else { return Ok(is_unconfirmed) };
        let mut last = (at, earlier);
        for (at, counted) in later {
            let Ok(counted) = counted else { return Ok(true) };
            let (last_at, earlier) = std::mem::replace(&mut last, (at, counted.evidence.clone()));
            let both = [earlier, counted.evidence.clone()];
            let follows = counted.is_current() && run_blocking(|| are_in_turn(both)).await;
            let is_next = |it: &Stored| {
                let last_check = it.state.last_check.as_ref();
                it.revision == revision && last_check.is_some_and(|it| it.at == last_at)
            };
            let monitor = read(&self.ledger, &definition.name)?.filter(|it| follows && is_next(it));
            let Some(monitor) = monitor else { return Ok(true) };
            is_unconfirmed = self.record(monitor, at, async { Ok(counted) }).await?;
        }
        Ok(is_unconfirmed)
    }

    async fn hosts_go_missing(&self) {
        tokio::time::sleep(CONFIRM_AFTER).await;
        while self.trouble().await.is_none() {
            tokio::time::sleep(PING_EVERY).await;
        }
    }

    /// While the sweeper is missing hosts: since when monitors have known of that.
    async fn trouble(&self) -> Option<Timestamp> {
        let spell = self.standing.overlay.read(Querier::troubled_spell).await.ok()??;
        Some(self.progress().notice(spell, Timestamp::now()))
    }

    /// Saves a check with its events. Returns whether the monitor's health is in doubt.
    async fn record(
        &self,
        mut monitor: Stored,
        at: Timestamp,
        counted: impl Future<Output = Result<Counted, Refusal>>,
    ) -> Result<bool, Refusal> {
        let name = &monitor.definition.name;
        let (saved, registry) = (Memory::read(&self.ledger, name)?, self.fleet.registry());
        let before =
            upgrade::inherit(&self.ledger, registry, name, &mut monitor.state, saved.clone());
        let before = before.await?;
        let asked = async { self.compare(&monitor, counted.await?, before.clone(), at).await };
        let (draft, answered) = match asked.await {
            Ok((counted, mut found)) => {
                let hosts = std::mem::take(&mut found.hosts);
                let draft = Draft::answered(&monitor, found, &counted.answer, &self.names).await;
                (draft, Some((counted, hosts)))
            }
            Err(it) => (Draft::refused(&monitor, state::refused(at, it.reason), before), None),
        };
        let mut outcome = draft.update(&self.ledger)?;
        if let Some((counted, _)) = answered.as_ref().filter(|_| !outcome.events.is_empty()) {
            outcome.check().answer_id = self.save(&monitor, counted.clone()).await;
        }
        let (check, place) = (outcome.check().clone(), (monitor.revision, outcome.state.checks));
        let is_unconfirmed = outcome.state.is_doubted_by(&check);
        let (is_saved, was_clearing) =
            (check.answer_id.is_some(), outcome.memory.cleared.is_some());

        // After a conflict the monitor is due again, unless another sweeper has just checked it.
        if outcome.commit(&saved, &self.ledger, &self.webhooks).await? == Changed::Conflict {
            return Ok(is_unconfirmed);
        }
        self.progress().followed.insert(name.clone(), place.1);
        if let Some((counted, hosts)) = answered {
            let at = Instant::now();
            let check = Recorded { place, counted, is_saved, hosts, was_clearing, at };
            self.progress().recent.note(name, check);
        }
        Ok(is_unconfirmed)
    }

    /// Call it only while no check is under way, since that would then conflict.
    async fn take_late_verdicts(&self, inbox: &mut Receiver<Arc<LateVerdicts>>) {
        while !inbox.is_empty() {
            let Ok(late) = inbox.try_recv() else {
                self.progress().followed.clear();
                continue;
            };
            let Some(news) = self.progress().recent.take(late) else { continue };
            let name = news.monitor.clone();
            if let Err(refusal) = Box::pin(self.amend(news)).await {
                tracing::warn!(refusal.reason, "a monitor's late verdicts were not recorded");
                self.progress().followed.remove(&name);
            }
        }
        self.progress().recent.forget_old(Instant::now());
    }

    /// Saves a monitor's last check again, if late verdicts change what it knows of any host.
    async fn amend(&self, news: News) -> Result<(), Refusal> {
        let is_as_left = |it: &Stored| (it.revision, it.state.checks) == news.latest.place;
        let monitor = read(&self.ledger, &news.monitor)?.filter(is_as_left);
        let Some(monitor @ Stored { state: State { last_check: Some(last), .. }, .. }) = &monitor
        else {
            return Ok(());
        };
        let saved = Memory::read(&self.ledger, &news.monitor)?;
        let mut memory = saved.clone();
        let new = news.add_to(&mut memory, &self.doubted());
        if memory == saved {
            return Ok(());
        }
        let (counted, mut found) =
            self.compare(monitor, news.latest.counted.clone(), memory, last.at).await?;
        found.new_hosts = names(&self.fleet.registry(), &new);
        found.check.new_matches = new.len() as u64;
        found.check.answer_id = last.answer_id.clone();
        let mut draft = Draft::answered(monitor, found, &counted.answer, &self.names).await;
        draft.about.hosts.splice(..0, draft.about.new_hosts.clone());
        let mut outcome = draft.amend(&self.ledger)?;
        if !outcome.events.is_empty() {
            // This is the answer whose late record names the hosts.
            let Recorded { counted, is_saved, .. } = &*news.of;
            let answer_id = match is_saved {
                true => Some(counted.answer.id.to_string()),
                false => self.save(monitor, counted.clone()).await,
            };
            if news.of.place == news.latest.place {
                outcome.check().answer_id = answer_id.clone();
            }
            let check = state::answered(last.at, &counted.answer, 0);
            outcome.about.late_for = Some(Check { answer_id, ..check });
        }
        outcome.commit(&saved, &self.ledger, &self.webhooks).await.map(drop)
    }

    async fn compare(
        &self,
        monitor: &Stored,
        counted: Counted,
        before: Memory,
        at: Timestamp,
    ) -> Result<(Counted, Findings), Refusal> {
        if !counted.is_current() {
            return Err(Refusal::unavailable("the querier that asked was out of touch"));
        }
        let turned_away = self.standing.outsiders.known().await?.turned_away();
        let (fleet, ledger, doubted) = (self.fleet.clone(), self.ledger.clone(), self.doubted());
        let (evidence, registry) = (counted.evidence.clone(), fleet.registry());
        let verdicts = run_blocking(move || Verdicts::read(&ledger, &evidence, registry, doubted));
        let (verdicts, heard_since_restore) =
            self.heard.note(&self.ledger, verdicts.await?).await?;
        let monitor = monitor.clone();
        run_blocking(move || {
            let (monitor, answer) = (&monitor, &counted.answer);
            let sighting =
                Sighting { at, monitor, answer, verdicts, turned_away, heard_since_restore };
            let found = before.take_in(sighting, &fleet);
            Ok((counted, found))
        })
        .await
    }

    fn doubted(&self) -> AgentSet {
        self.standing.clones.doubts(Instant::now()).hosts().collect()
    }

    /// Monitors go ahead of analysts, who could otherwise crowd them out. That takes little from the
    /// analysts, since a group fits one sweep, and [`Self::run`] rests between groups.
    async fn collect(&self, definition: &Definition) -> Result<Counted, Refusal> {
        let (name, began) = (format!("{ASKER}{}", definition.owner()), Instant::now());
        let question = family::question(&self.ledger, definition.follower())?;
        loop {
            let asker = Asker { held: 0, name: name.clone(), goes_first: true, watched: None };
            let request = request(ASKER.into(), &question, definition);
            match self.pipeline.collect_as(asker, &request).await {
                Err(refusal) if refusal.is_overload() && began.elapsed() < RETRY_FOR => {
                    tokio::time::sleep(RETRY_EVERY).await;
                }
                counted => return counted,
            }
        }
    }

    /// Returns the answer's ID if it was saved. An alarm goes out even if it was not.
    async fn save(&self, monitor: &Stored, counted: Counted) -> Option<String> {
        let asker = format!("{ASKER}{}", monitor.definition.name);
        let request = request(asker, &counted.answer.expression, &monitor.definition);
        let json = self.pipeline.save(&request, counted).await.ok()?;
        let answer: Answer = serde_json::from_slice(&json).ok()?;
        answer.saved.then(|| answer.id.to_string())
    }
}

/// Whether a monitor is healthy, and so frequent that one slow answer can outlast its period.
fn is_watchful(Stored { definition, state, .. }: &Stored) -> bool {
    state.told.0 == Some(Health::Verified)
        && state.last_check.as_ref().is_some_and(|it| it.health() == Health::Verified)
        && Duration::from_secs(definition.every_s.into()) < REPLY_WITHIN
}

/// Whether two answers' evidence is from sweeps that one querier began in this order.
fn are_in_turn(evidence: [Bytes; 2]) -> bool {
    let sweep = |json: Bytes| -> Option<Serial> {
        let query = Evidence::from_json(&json).ok()?.statement.query;
        Some(postcard::from_bytes::<Query>(&query).ok()?.serial)
    };
    let [Some(first), Some(second)] = evidence.map(sweep) else { return false };
    (first.querier, first.boot) == (second.querier, second.boot) && first.number < second.number
}

fn request(asker: String, question: &str, monitor: &Definition) -> pipeline::Request {
    let options = AskOptions { since_s: monitor.since_s, ..AskOptions::default() };
    pipeline::Request::plain(Prompt::new(question, options), asker, Instant::now())
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use tallyproof_api::token::{Role, Token};
    use tallyproof_ledger::Revision;
    use tallyproof_protocol::{Capacity, wire::Form};
    use tallyproof_sketch::Status;

    use super::super::group::PLAIN_BYTES;
    use super::*;

    fn due(owner: &str, expression: &str, checked: Revision) -> Stored {
        let new = serde_json::from_value(json!({ "where": expression })).unwrap();
        let definition = Definition::new("m", &new, &Token::new(owner.into(), Role::Analyst), None);
        Stored {
            definition: Definition { set_at: Timestamp::UNIX_EPOCH, ..definition },
            revision: 1,
            state: Default::default(),
            state_revision: Some(checked),
            open_alarm: Default::default(),
            restored_s: None,
        }
    }

    /// Ann's monitor, which has just had an answer with this status, and is not yet due.
    fn checked(name: &str, every_s: u32, status: Status) -> Stored {
        let mut monitor = due("ann", "true", 5);
        (monitor.definition.name, monitor.definition.every_s) = (name.into(), every_s);
        let answer = Answer { status, ..Answer::default() };
        monitor.state.last_check = Some(state::answered(Timestamp::UNIX_EPOCH, &answer, 0));
        monitor.state.checked_revision = monitor.revision;
        monitor
    }

    /// Who is checked early if this spell is seen a second later.
    fn early_names(progress: &mut Progress, all: &[Stored], spell: u32) -> Vec<String> {
        let now = Timestamp::UNIX_EPOCH + Duration::from_secs(1);
        let trouble = progress.notice(spell, now);
        let group = progress.early_group(all.to_vec(), trouble, now);
        group.into_iter().map(|it| it.definition.name).collect()
    }

    #[test]
    fn a_healthy_frequent_monitor_is_checked_early_once_in_a_spell_and_never_beside_itself() {
        let all = [
            checked("passed", 2, Status::Verified),
            checked("running", 2, Status::Verified),
            checked("rare", 60, Status::Verified),
            checked("patchy", 2, Status::Suspect),
        ];
        let mut progress = Progress { running: ["running".into()].into(), ..Progress::default() };
        progress.notice(7, Timestamp::UNIX_EPOCH);
        assert!(early_names(&mut progress, &all, 7).is_empty(), "it has passed since");
        assert_eq!(early_names(&mut progress, &all, 8), ["passed"]);
    }

    /// Otherwise an owner's early checks would use up the turns of their other monitors.
    #[test]
    fn an_early_group_passes_over_no_monitor_whose_turn_it_is() {
        let mut all = vec![checked("passed", 2, Status::Verified), due("ann", "true", 1)];
        assert_eq!(early_names(&mut Progress::default(), &all, 1), ["m", "passed"]);
        all.push(due("bob", &"x".repeat(PLAIN_BYTES), 2));
        assert!(early_names(&mut Progress::default(), &all, 1).is_empty());
    }

    #[test]
    fn one_owners_backlog_does_not_hold_up_anothers_monitor() {
        for expression in ["true".into(), "x".repeat(PLAIN_BYTES)] {
            let backlog = (10..29).chain([31]).map(|checked| due("ann", &expression, checked));
            let all = backlog.chain([due("bob", "true", 30)]).collect();
            let group = Progress::default().next_group(all, Timestamp::UNIX_EPOCH);
            assert_eq!(group[0].definition.owner(), "bob");
        }
    }

    #[test]
    fn a_backlog_of_rare_monitors_holds_up_no_frequent_one_and_no_refused_check() {
        let at = |seconds| Timestamp::UNIX_EPOCH + Duration::from_secs(seconds);
        let last_at = |mut monitor: Stored, seconds| {
            monitor.state.last_check.as_mut().unwrap().at = at(seconds);
            monitor.state.told.0 = Some(Health::Verified);
            Stored { state_revision: Some(seconds), ..monitor }
        };
        let mut all = vec![last_at(checked("rare", 3600, Status::Verified), 10); 100];
        all.push(last_at(checked("frequent", 5, Status::Verified), 3600));
        all.push(last_at(checked("refused", 3600, Status::Refused), 3575));
        let group = Progress::default().next_group(all, at(3610));
        let names = Vec::from_iter(group.iter().map(|it| &it.definition.name));
        assert_eq!(names[..3], ["frequent", "refused", "rare"]);
    }

    #[test]
    fn a_group_is_as_large_as_the_periods_need_but_leaves_analysts_half_of_a_sweep() {
        let size = |monitors: u64, queries| {
            let mut all = Vec::from_iter((0..monitors).map(|it| due("ann", "patch == '7.2'", it)));
            all.iter_mut().for_each(|it| it.definition.every_s = 180);
            let share = Capacity { form: Form::Paged, queries }.into();
            Progress { share, ..Progress::default() }.next_group(all, Timestamp::UNIX_EPOCH).len()
        };
        assert_eq!([size(50, 255), size(500, 255), size(3000, 255)], [12, 27, 127]);
        assert_eq!([size(3000, 50), size(3000, 1)], [25, 12]);
    }

    /// Among 400,000 hosts a sweep holds 110 queries, and a turn takes up to 10 s.
    #[test]
    // Known bug (degraded): journal/bugs/r4-new-monitors-wait-for-minutes.md
    #[should_panic(expected = "are still unchecked")]
    fn five_hundred_new_monitors_are_all_checked_within_eleven_turns() {
        let turn = |new: usize, _| {
            let mut all = Vec::from_iter((0..new).map(|it| due("ann", "true", it as u64)));
            all.iter_mut().for_each(|it| it.definition.every_s = 180);
            all.extend(vec![checked("other", 180, Status::Verified); 500 - new]);
            let share = Capacity { form: Form::Paged, queries: 110 }.into();
            new - Progress { share, ..Progress::default() }
                .next_group(all, Timestamp::UNIX_EPOCH)
                .len()
        };
        let left = (0..11).fold(500, turn);
        assert!(left == 0, "{left} are still unchecked");
    }
}
