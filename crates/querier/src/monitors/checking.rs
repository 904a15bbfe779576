//! One check of one monitor: ask, compare the answer with what the monitor knows, and save what follows.

use std::collections::HashSet;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use jiff::Timestamp;
use tallyproof_api::monitor::{DeliveryState, Health};
use tallyproof_ledger::{Change, Changed, Ledger};
use tallyproof_protocol::Prompt;
use tallyproof_sketch::{AgentSet, Answer, Query, Serial};

use super::book::Book;
use super::draft::Draft;
use super::late::{News, RecentChecks, Recorded};
use super::memory::{Findings, Memory, Sighting};
use super::overlap::ask_beside;
use super::stored::{Definition, STATES, Stored, read};
use super::verdicts::Verdicts;
use super::webhook::Webhooks;
use super::writer::Writer;
use super::{state, upgrade};
use crate::asking::handover::{Handover, PING_EVERY};
use crate::asking::pipeline::{self, Pipeline};
use crate::asking::standing::Standing;
use crate::asking::sweeper::Counted;
use crate::blocking::run_blocking;
use crate::deadlines::REPLY_WITHIN;
use crate::fleet::registry::Fleet;
use crate::overlay::Asker;
use crate::refusal::Refusal;
use crate::tables;

const ASKER: &str = "monitor:";

/// For a check's wait in the queue, and for its sweep.
const CHECK_WITHIN: Duration = Duration::from_secs(25);

/// A question that is refused for overload is asked again this often, this many times.
const RETRY_EVERY: Duration = Duration::from_millis(500);
const RETRIES: usize = 2;

/// A check that has taken this long, while the sweeper is missing hosts, will probably need confirming.
const CONFIRM_AFTER: Duration = Duration::from_secs(1);

pub struct Checker {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    standing: Arc<Standing>,
    handover: Arc<Handover>,
    pipeline: Arc<Pipeline>,
    webhooks: Arc<Webhooks>,
    writer: Writer,
    pub book: Arc<Book>,
    progress: Mutex<Progress>,
}

#[derive(Default)]
pub struct Progress {
    /// The monitors whose checks are under way.
    pub running: HashSet<String>,
    pub recent: RecentChecks,
    /// Those whose last answer was dropped, since it would have caused an event and had no witnesses.
    need_witnesses: HashSet<String>,
    /// The latest spell of trouble, and when it was noticed.
    trouble: Option<(u32, Timestamp)>,
}

impl Progress {
    /// When this spell was first noticed. Only a check from before then is followed by extra ones,
    /// so trouble that lasts adds no work.
    fn notice(&mut self, spell: u32, now: Timestamp) -> Timestamp {
        self.trouble.take_if(|(known, _)| *known != spell);
        self.trouble.get_or_insert((spell, now)).1
    }
}

impl Checker {
    pub fn new(
        standing: Arc<Standing>,
        handover: Arc<Handover>,
        pipeline: Arc<Pipeline>,
        webhooks: Arc<Webhooks>,
    ) -> Self {
        let (ledger, fleet) = (standing.ledger.clone(), standing.fleet.clone());
        let writer = Writer::start(ledger.clone());
        Self {
            ledger,
            fleet,
            standing,
            handover,
            pipeline,
            webhooks,
            writer,
            book: Arc::default(),
            progress: Mutex::default(),
        }
    }

    pub fn progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().expect("nothing panics while holding this")
    }

    /// A watchful monitor may ask again before its first answer is in. Each later answer counts only
    /// if a later sweep gave it, or one mishap would confirm itself.
    pub async fn check(&self, monitor: Stored) -> Result<(), Refusal> {
        let (at, Stored { definition, revision, next_phase_s, .. }) = (now(), monitor.clone());
        let prompt = self.prompt(&monitor, at)?;
        if !is_watchful(&monitor) {
            return self
                .record(monitor, at, self.collect(&definition, prompt).await)
                .await
                .map(drop);
        }
        let first_answer = OnceLock::new();
        let keep = |counted: &Counted| _ = first_answer.set(counted.clone());
        let first = async {
            self.record(monitor, at, self.collect(&definition, prompt).await.inspect(keep)).await
        };
        let witnessed = || definition.prompt().for_monitor(AgentSet::default(), 0);
        let ask = || async { (now(), self.collect(&definition, witnessed()).await) };
        let goes_on = async |has_changed| {
            first_answer.get().is_some() && (has_changed || self.trouble().await > Some(at))
        };
        let (_, later) = ask_beside(first, self.hosts_go_missing(), ask, goes_on).await?;

        let Some(earlier) = first_answer.into_inner() else { return Ok(()) };
        let mut last = (at, earlier);
        for (at, counted) in later {
            let Ok(counted) = counted else { break };
            let (last_at, earlier) = std::mem::replace(&mut last, (at, counted.clone()));
            let both = [earlier, counted.clone()];
            let follows = counted.is_current() && run_blocking(|| are_in_turn(both)).await;
            let is_next = |it: &Stored| {
                let last_check = it.state.last_check.as_ref();
                it.revision == revision && last_check.is_some_and(|it| it.at == last_at)
            };
            let monitor = read(&self.ledger, &definition.name)?.filter(|it| follows && is_next(it));
            let Some(monitor) = monitor else { break };
            self.record(Stored { next_phase_s, ..monitor }, at, Ok(counted)).await?;
        }
        Ok(())
    }

    /// The monitor's question, with witnesses only if its answer may cause an event.
    fn prompt(&self, monitor: &Stored, at: Timestamp) -> Result<Prompt, Refusal> {
        let Stored { definition: Definition { name, above, .. }, state, .. } = monitor;
        let known = Memory::read(&self.ledger, name)?.known();
        let has_told = state.last_check.as_ref().map(|it| monitor.has_told(&self.ledger, it));
        let has_news = self.progress().need_witnesses.remove(name)
            || state.has_late_news
            || state.expects_an_event(at, *above, has_told.transpose()?.unwrap_or(false));
        let new_matches = match state.firing_since {
            _ if has_news => 0,
            Some(_) => 1,
            None => above.saturating_add(1).saturating_sub(known.len() as u32),
        };
        Ok(monitor.prompt().for_monitor(known, new_matches))
    }

    async fn hosts_go_missing(&self) {
        tokio::time::sleep(CONFIRM_AFTER).await;
        while self.trouble().await.is_none() {
            tokio::time::sleep(PING_EVERY).await;
        }
    }

    /// While the sweeper is missing hosts: since when monitors have known of that.
    async fn trouble(&self) -> Option<Timestamp> {
        let spell = self.handover.troubled_spell().await?;
        Some(self.progress().notice(spell, Timestamp::now()))
    }

    /// Saves a check with its events. Returns whether the monitor's health is in doubt.
    async fn record(
        &self,
        mut monitor: Stored,
        at: Timestamp,
        counted: Result<Counted, Refusal>,
    ) -> Result<bool, Refusal> {
        let (name, above) = (&monitor.definition.name, monitor.definition.above);
        let (saved, registry) = (Memory::read(&self.ledger, name)?, self.fleet.registry());
        let before =
            upgrade::inherit(&self.ledger, registry, name, &mut monitor.state, saved.clone());
        let before = before.await?;
        let asked = async { self.compare(counted?, before.clone(), at, &monitor).await };
        let (mut draft, answered) = match asked.await {
            Ok((counted, mut found)) => {
                let hosts = std::mem::take(&mut found.hosts);
                monitor.state.silence = found.silence;
                (Draft::answered(&monitor, found, &counted.answer), Some((counted, hosts)))
            }
            Err(it) => (Draft::new(&monitor, state::refused(at, it.reason), before), None),
        };
        let (has_told, state) = (monitor.has_told(&self.ledger, &draft.check)?, &mut draft.state);
        if monitor.definition.webhook.is_some() && state.health != Health::Verified {
            let call = monitor.health_call(&self.ledger)?;
            state.owes_health |= matches!(call, None | Some(DeliveryState::Failed));
        }
        let events = state.update(draft.check.clone(), above, has_told);
        (state.has_new_waivers, state.has_late_news) = (false, false);
        state.phase_s = monitor.next_phase_s;
        let (is_unconfirmed, place) =
            (state.is_doubted_by(&draft.check), (monitor.revision, state.checks + 1));
        if let Some((counted, _)) = answered.as_ref().filter(|_| !events.is_empty()) {
            if counted.answer.evidence_version.is_none() {
                // It is still due, and so is asked again at once.
                self.progress().need_witnesses.insert(name.clone());
                return Ok(false);
            }
            draft.check.answer_id = self.save(&monitor.definition, counted.clone()).await;
        }
        let was_clearing = draft.memory.cleared.is_some();

        // After a conflict the monitor is due again, unless another sweeper has just checked it.
        let saving = draft.commit(&events, &saved, (&self.ledger, &self.writer), &self.webhooks);
        if saving.await? != Changed::Conflict
            && let Some((counted, hosts)) = answered
        {
            let (answer, hosts, at) = (counted.answer.id, Some(hosts), Instant::now());
            self.progress().recent.note(name, Recorded { place, answer, hosts, was_clearing, at });
        }
        Ok(is_unconfirmed)
    }

    /// Saves what late verdicts change of a monitor's hosts. If that may cause an event, the monitor
    /// is checked at once, so that the event has an answer of its own. Call it only while the monitor
    /// has no check under way, since that would then conflict.
    pub async fn amend(&self, news: &News) -> Result<(), Refusal> {
        let is_as_left = |it: &Stored| (it.revision, it.state.checks) == news.latest;
        let Some(mut monitor) = read(&self.ledger, &news.monitor)?.filter(is_as_left) else {
            return Ok(());
        };
        let saved = Memory::read(&self.ledger, &news.monitor)?;
        let mut memory = saved.clone();
        news.add_to(&mut memory);
        if memory == saved {
            return Ok(());
        }
        let untold = memory.untold.as_ref().map_or(0, AgentSet::len);
        monitor.state.take_late(memory.known().len(), untold, monitor.definition.above);
        let change = memory.write(&saved, &news.monitor, monitor.expected_by(Change::new()));
        let change = change.put(STATES, &news.monitor, tables::encode(&monitor.state));
        self.writer.change(change).await.map(drop)
    }

    async fn compare(
        &self,
        counted: Counted,
        before: Memory,
        at: Timestamp,
        monitor: &Stored,
    ) -> Result<(Counted, Findings), Refusal> {
        let (above, silence) = (monitor.definition.above, monitor.state.silence);
        if !counted.is_current() {
            return Err(Refusal::unavailable("the querier that asked was out of touch"));
        }
        let turned_away = self.standing.outsiders.known().await?.turned_away();
        let (fleet, doubted) = (self.fleet.clone(), self.standing.clones.doubted());
        run_blocking(move || {
            let verdicts = Verdicts::read(&counted, fleet.registry())?;
            let (answer, doubted) = (&counted.answer, doubted.into_iter().collect());
            let sighting = Sighting { at, above, answer, verdicts, turned_away, doubted, silence };
            let found = before.take_in(sighting, &fleet);
            Ok((counted, found))
        })
        .await
    }

    /// Checks have their own class in the queue, and the schedule limits how many are in it.
    async fn collect(
        &self,
        definition: &Definition,
        mut prompt: Prompt,
    ) -> Result<Counted, Refusal> {
        let (name, mut retries) = (format!("{ASKER}{}", definition.owner()), 0..RETRIES);
        loop {
            let asker = Asker { held: 0, name: name.clone(), goes_first: true, watched: None };
            let request = request(ASKER.into(), prompt.clone(), CHECK_WITHIN);
            match self.pipeline.collect_as(asker, &request).await {
                Err(refusal) if refusal.is_overload() && retries.next().is_some() => {
                    tokio::time::sleep(RETRY_EVERY).await;
                }
                Ok(counted) if !self.has_reached_hosts(&prompt, &counted) => prompt.line = None,
                counted => return counted,
            }
        }
    }

    /// False if the question was sent as a line, and too many hosts lack its page.
    fn has_reached_hosts(&self, prompt: &Prompt, counted: &Counted) -> bool {
        let Some(line) = prompt.line else { return true };
        let hosts =
            counted.statement().map(|it| (it.hosts.lacking.len(), it.coverage.fleet.heard.into()));
        hosts.is_some_and(|hosts| self.book.judge(line, hosts, Instant::now()))
    }

    /// Returns the answer's ID if it was saved. An alarm goes out even if it was not.
    async fn save(&self, definition: &Definition, counted: Counted) -> Option<String> {
        let asker = format!("{ASKER}{}", definition.name);
        let request = request(asker, definition.prompt(), REPLY_WITHIN);
        let json = self.pipeline.save(&request, counted).await.ok()?;
        let answer: Answer = serde_json::from_slice(&json).ok()?;
        answer.saved.then(|| answer.id.to_string())
    }
}

/// To the millisecond, which is all that a row of checks keeps.
fn now() -> Timestamp {
    Timestamp::from_millisecond(Timestamp::now().as_millisecond()).unwrap_or_default()
}

/// Whether a monitor is healthy, and so frequent that one slow answer can outlast its period.
fn is_watchful(Stored { definition, state, .. }: &Stored) -> bool {
    state.health == Health::Verified
        && state.last_check.as_ref().is_some_and(|it| it.health() == Health::Verified)
        && Duration::from_secs(definition.every_s.into()) < REPLY_WITHIN
}

/// Whether two answers are from sweeps that one querier began in this order.
fn are_in_turn(answers: [Counted; 2]) -> bool {
    let sweep = |counted: Counted| -> Option<Serial> {
        Some(postcard::from_bytes::<Query>(&counted.statement()?.query).ok()?.serial)
    };
    let [Some(first), Some(second)] = answers.map(sweep) else { return false };
    (first.querier, first.boot) == (second.querier, second.boot) && first.number < second.number
}

fn request(asker: String, prompt: Prompt, within: Duration) -> pipeline::Request {
    let received = Instant::now();
    pipeline::Request {
        watched: None,
        prompt,
        asker,
        idempotency_key: None,
        only_if_saved: false,
        received,
        deadline: received + within,
    }
}
