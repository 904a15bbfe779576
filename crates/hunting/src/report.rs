//! What the API shows of a hunt.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use tallyproof_api::figures::{number, plural};
use tallyproof_api::hosts::HostState;
use tallyproof_api::hunts::{
    CauseCount, Hunt, HuntCounts, HuntMoment, HuntState, HuntSummary, HuntValue, HuntValues,
    HuntedState, Pending, PendingCount, WaitFor,
};
use tallyproof_hunts::{Counts, Hosts, Results, Settle, Wait};
use tallyproof_ledger::Ledger;
use tallyproof_membership::presence::hosts::Snapshot;
use tallyproof_monitors::destination::check_url;
use tallyproof_question::Question;
use tallyproof_registry::{AgentEntry, AgentId, Registry};
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::values::{HOSTS_PER_VALUE, HostValue, Page, Paging, ValueCount};
use tallyproof_tables as tables;

use super::revising::{OUTGROWN, Wanted};
use super::shelf::{Loaded, Shelf};
use super::stored::{Definition, Told, now_s, reasons_key, time};
use super::{second_machines, wound_back};

/// A host that has been running for this long should have answered.
const ANSWERS_WITHIN_S: i64 = 30;
const MAX_MOMENTS: usize = 200;
const DAY_S: i64 = 86_400;
/// A stack is suspect if a larger share of its hosts is unheard, or is unheard or away, as an answer is.
const MOST_SILENT_PERCENT: (u64, u64) = (2, 10);

/// The pending hosts, by why they are. A closed hunt's are stored.
pub type Reasons = BTreeMap<Pending, Hosts>;

/// The hosts, as they stand now.
pub struct FleetNow {
    pub registry: Arc<Registry>,
    pub snapshot: Snapshot,
}

impl FleetNow {
    fn why_pending(&self, agent: AgentId, wait: Option<&Wait>) -> Pending {
        // It has only just enrolled.
        let Ok(entry) = entry(&self.registry, agent) else { return Pending::Running };
        match self.snapshot.state(agent, entry) {
            HostState::On => match wait {
                Some(Wait::List) => Pending::List,
                Some(Wait::Scan) => Pending::Scan,
                Some(Wait::Facts) => Pending::Facts,
                Some(Wait::Leave) => Pending::Leave,
                Some(Wait::Upgrade) => Pending::Upgrade,
                Some(Wait::Settling) => Pending::Settling,
                None => Pending::Running,
            },
            HostState::SwitchedOff => Pending::SwitchedOff,
            HostState::Unheard => Pending::Unheard,
            HostState::CutOff => Pending::CutOff,
            HostState::Away | HostState::Dormant | HostState::Expired | HostState::Revoked => {
                Pending::Away
            }
        }
    }

    pub fn reasons(&self, pending: Hosts, waiting: &HashMap<AgentId, Wait>) -> Reasons {
        let mut reasons = Reasons::new();
        for agent in pending.into_iter().map(AgentId) {
            reasons
                .entry(self.why_pending(agent, waiting.get(&agent)))
                .or_default()
                .insert(agent.0);
        }
        reasons
    }
}

/// As they are now, or as they were when the hunt closed. Release 0.3.0 kept none.
pub fn reasons(
    ledger: &Ledger,
    hunt: &Definition,
    loaded: &Loaded,
    fleet: &FleetNow,
) -> Result<Reasons, Refusal> {
    if hunt.final_counts.is_some() {
        let row = ledger.get(tables::HUNT_HOSTS, &reasons_key(hunt))?;
        return Ok(row.as_ref().map(tables::unpack).transpose()?.unwrap_or_default());
    }
    // From a copy, so that the results do not stay locked while it goes through a fleet.
    let results = loaded.results();
    let (pending, waiting) = (results.pending.clone(), results.waiting.clone());
    drop(results);
    Ok(fleet.reasons(pending, &waiting))
}

/// Hosts may join a hunt after its reader has taken the registry.
pub fn entry(registry: &Registry, agent: AgentId) -> Result<&AgentEntry, Refusal> {
    let behind = || Refusal::unavailable("the registry is behind the hunt: try again");
    registry.agents.get(agent.index()).ok_or_else(behind)
}

pub fn summary(hunt: &Definition, counts: Counts) -> HuntSummary {
    let Definition { name, terms, wait_for, patience, started_by, closed, .. } = hunt.clone();
    HuntSummary {
        name,
        state: if closed.is_some() { HuntState::Closed } else { HuntState::Open },
        counts: shown(counts),
        expression: terms.expression,
        select: terms.select,
        since_s: terms.since_s,
        wait_for,
        settle_s: if let Settle::After(seconds) = patience.settle { Some(seconds) } else { None },
        until_no: patience.until_no,
        started_by,
        started_at: time(terms.started_s),
        ends_at: time(hunt.ends_s()),
        closed,
    }
}

pub fn describe(
    shelf @ Shelf { ledger, leases, .. }: &Shelf,
    hunt: &Definition,
    loaded: &Loaded,
    fleet: &FleetNow,
) -> Result<Hunt, Refusal> {
    let is_wound_back = wound_back::is_wound_back(ledger, hunt)?;
    let doubted = shelf.doubted() | second_machines::doubted(shelf, loaded, &fleet.registry)?;
    let results = loaded.results();
    let unasked = &results.ruled_out & &results.matched;
    let (summary, progress) = (summary(hunt, results.counts()), progress(&results));
    let (lists, owing) =
        (results.terms.lists.clone(), (results.pending.clone(), results.waiting.clone()));
    let [failures, without_value] =
        [(&results.failures, &results.failed), (&results.without_value, &results.matched)]
            .map(|(all, among)| causes(all, among, &fleet.registry));
    let (failures, without_value) = (failures?, without_value?);
    let [values, signed] = [results.texts.counts().count(), results.signed].map(|it| it as u64);
    let [partial, cleared] =
        [HuntedState::Partial, HuntedState::Cleared].map(|it| hosts_in(&results, it).len());
    let (doubted, unsettled) = (doubted & &results.not_matched, results.unsettled.clone());
    let unsure =
        if is_wound_back { results.not_matched.len() } else { (&doubted | &unsettled).len() };
    let (ever_matched, with_rows) =
        (results.row_count(), is_wound_back.then(|| results.ever_matched.clone()));
    let asks = Some(results.terms.expression.clone()).filter(|it| *it != hunt.terms.expression);
    let days = days(&results, hunt.closed.as_ref().map_or(now_s(ledger), |it| it.at.as_second()));
    drop(results);

    let pending = match hunt.final_counts {
        Some(_) => reasons(ledger, hunt, loaded, fleet)?,
        None => fleet.reasons(owing.0, &owing.1),
    };
    let hosts_that =
        |is: fn(Pending) -> bool| pending.iter().filter(move |it| is(*it.0)).map(|it| it.1);
    let long_ago_s = now_s(ledger) - ANSWERS_WITHIN_S;
    let since_s = |it| leases.latest(AgentId(it)).map_or(0, |it| it.at_s).max(hunt.terms.started_s);
    let awaited = hosts_that(|it| it.is_running() && it != Pending::Settling)
        .filter(|_| hunt.closed.is_none());
    let overdue = awaited.flatten().filter(|&it| since_s(it) <= long_ago_s).count() as u64;
    let [off, away] =
        [Pending::SwitchedOff, Pending::Away].map(|it| pending.get(&it).map_or(0, Hosts::len));
    let pending_running = summary.counts.pending.saturating_sub(off + away);
    let is_over = |hosts: u64, percent: u64| 100 * hosts > percent * summary.counts.hosts();
    let too_many_silent = is_over(pending_running, MOST_SILENT_PERCENT.0)
        || is_over(pending_running + away, MOST_SILENT_PERCENT.1);
    let Told { matches: told, error } =
        tables::get(ledger, tables::HUNT_WEBHOOKS, &hunt.id().to_string())?.unwrap_or_default();

    let mut warnings = hunt.warnings.clone();
    if let Some(with_rows) = with_rows {
        warnings.push(wound_back::warning((ledger, &shelf.fleet), hunt, &with_rows)?);
    }
    if hunt.patience.until_no && hunt.closed.is_none() && Wanted::by(ledger, hunt)?.is_outgrown {
        warnings.push(OUTGROWN.into());
    }
    let HuntCounts { failed, .. } = summary.counts;
    if overdue > 0 {
        warnings.push(format!(
            "The hunt has waited over {ANSWERS_WITHIN_S} s for {} that should be running, and may match.",
            plural(overdue, "host")
        ));
    }
    if too_many_silent
        && hunt.closed.is_some()
        && hunt.wait_for == WaitFor::RunningHosts
        && !pending.is_empty()
    {
        let hosts = plural(pending_running + away, "host");
        warnings.push(format!(
            "It lacks {hosts} that gave no notice of switching off, and may have any value."
        ));
    }
    if failed > 0 {
        warnings.push(format!("It failed on {}, and that is not a no.", plural(failed, "host")));
    }
    if let lacking @ 1.. = without_value.iter().map(|it| it.count).sum() {
        let hosts = plural(lacking, "matching host");
        warnings
            .push(format!("The values leave out {hosts}, which may have any of them, or others."));
    }
    if partial > 0 {
        let hosts = plural(partial, "host");
        warnings.push(format!("The values of {hosts} are partial: there may be more."));
    }
    if !doubted.is_empty() {
        warnings.push(format!(
            "A no came from {} that may have a copy, which may match: see `tallyproof host clones`, or ask again if it has since stopped or been given a name of its own.",
            plural(doubted.len(), "host")
        ));
    }
    if !unasked.is_empty() {
        warnings.push(format!(
            "It counts {} that had the key of a match, and that new labels keep it from asking. Check each with another question, and then excuse it: {}.",
            plural(unasked.len(), "machine"),
            names(unasked.iter().take(HOSTS_PER_VALUE), &fleet.registry)?.join(", ")
        ));
    }
    if !unsettled.is_empty() {
        let hosts = plural(unsettled.len(), "host");
        warnings.push(match hunt.closed {
            Some(_) => format!("It closed soon after a no from {hosts} that had only just started, and may match by now."),
            None => format!("A no came from {hosts} that had only just started, so it stays open to ask again. `--settle` sets how long for."),
        });
    }
    if let Some(error) = error {
        warnings.push(format!(
            "{} of the matches are undelivered: {error}.",
            number(ever_matched.saturating_sub(told))
        ));
    }
    let pending_why = |(&why, hosts): (&Pending, &Hosts)| PendingCount {
        why,
        words: why.words().into(),
        count: hosts.len(),
    };
    Ok(Hunt {
        headline: summary.headline(),
        summary,
        pending_running,
        pending_why: pending.iter().map(pending_why).collect(),
        too_many_silent,
        failures,
        values,
        without_value,
        partial,
        unsure,
        cleared,
        ever_matched,
        unregistered: hunt.unregistered,
        signed,
        lists,
        asks,
        progress,
        days,
        warnings,
        webhook: hunt.webhook.as_ref().and_then(|it| check_url(&it.url).ok()),
        secret: None,
    })
}

pub fn hosts_in(results: &Results, state: HuntedState) -> Hosts {
    match state {
        HuntedState::Matched => results.matched.clone(),
        HuntedState::NotMatched => results.not_matched.clone(),
        HuntedState::Failed => results.failed.clone(),
        HuntedState::Pending => results.pending.clone(),
        HuntedState::WithoutValue => {
            Hosts::from_iter(results.without_value.values().flatten()) & &results.matched
        }
        HuntedState::Partial => &results.partial & &results.matched,
        HuntedState::Cleared => &results.ever_matched & &results.not_matched,
    }
}

/// In order.
pub fn names(
    agents: impl IntoIterator<Item = u32>,
    registry: &Registry,
) -> Result<Vec<String>, Refusal> {
    let name = |it| Ok(entry(registry, AgentId(it))?.host.clone());
    let mut names = agents.into_iter().map(name).collect::<Result<Vec<_>, Refusal>>()?;
    names.sort_unstable();
    Ok(names)
}

pub fn values(
    results: &Results,
    paging: Paging,
    registry: &Registry,
) -> Result<HuntValues, Refusal> {
    let keyed = |(count, text)| Some((count, (HostValue::from_json(text)?, text)));
    let Page { keys, total, next } = paging.page(results.texts.counts().filter_map(keyed));
    let value = |(count, (value, text)): (u64, (HostValue, &str))| {
        let hosts = names(results.holders(text, count).into_iter().map(|it| it.0), registry)?;
        let counted = ValueCount { shown: value.shown(), count, hosts };
        Ok(HuntValue { counted, narrowed: narrowed(results, text) })
    };
    Ok(HuntValues {
        values: keys.into_iter().map(value).collect::<Result<_, Refusal>>()?,
        total,
        next,
    })
}

/// JSON is also a literal of CEL, so no value can add to the question.
fn narrowed(results: &Results, json: &str) -> Option<String> {
    let (expression, select) = (&results.terms.expression, results.terms.texts().nth(1)?);
    // A comment would swallow the closing bracket.
    let closed = |text: &str| format!("({text}{})", if text.contains("//") { "\n" } else { "" });
    let test = match (results.lists, results.singles) {
        (_, 0) => format!("{json} in {}", closed(select)),
        (0, _) => format!("{} == {json}", closed(select)),
        _ => {
            format!("[{}].exists(v, v == {json} || type(v) == list && {json} in v)", closed(select))
        }
    };
    let narrowed = match expression.trim() {
        "true" => test,
        _ => format!("{} && {test}", closed(expression)),
    };
    Question::compile(&narrowed).is_ok().then_some(narrowed)
}

fn shown(Counts { matched, not_matched, failed, pending }: Counts) -> HuntCounts {
    HuntCounts { matched, not_matched, failed, pending }
}

fn causes(
    all: &BTreeMap<String, Hosts>,
    among: &Hosts,
    registry: &Registry,
) -> Result<Vec<CauseCount>, Refusal> {
    let mut causes = Vec::new();
    for (cause, hosts) in all.iter().map(|it| (it.0, it.1 & among)).filter(|it| !it.1.is_empty()) {
        let (count, hosts) = (hosts.len(), names(hosts.iter().take(HOSTS_PER_VALUE), registry)?);
        causes.push(CauseCount { cause: cause.clone(), count, hosts });
    }
    causes.sort_by_key(|it| Reverse(it.count));
    Ok(causes)
}

fn days(results: &Results, until_s: i64) -> Vec<HuntMoment> {
    let start = Counts { pending: results.started_with, ..Counts::default() };
    let day = |day: i64| {
        let batches = results.history.partition_point(|it| it.0 / DAY_S <= day);
        let counts = results.history[..batches].last().map_or(start, |it| it.1);
        HuntMoment { at: time(day * DAY_S), counts: shown(counts) }
    };
    (results.terms.started_s / DAY_S..=until_s / DAY_S).map(day).collect()
}

fn progress(results: &Results) -> Vec<HuntMoment> {
    let pending = results.started_with;
    let start = (results.terms.started_s, Counts { pending, ..Counts::default() });
    let step = results.history.len().div_ceil(MAX_MOMENTS - 1).max(1);
    let moments = [&start].into_iter().chain(results.history.chunks(step).filter_map(<[_]>::last));
    moments.map(|&(at_s, counts)| HuntMoment { at: time(at_s), counts: shown(counts) }).collect()
}
