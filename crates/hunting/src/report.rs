//! What the API shows of a hunt.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use tallyproof_api::figures::{number, plural};
use tallyproof_api::hosts::HostState;
use tallyproof_api::hunts::{
    CauseCount, Hunt, HuntCounts, HuntMoment, HuntState, HuntSummary, HuntValue, HuntValues,
    HuntedState, Pending, PendingCount,
};
use tallyproof_hunts::{Counts, Hosts, Results, Settle, Wait};
use tallyproof_membership::presence::hosts::Snapshot;
use tallyproof_monitors::destination::check_url;
use tallyproof_question::Question;
use tallyproof_registry::{AgentId, Registry};
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::values::{HOSTS_PER_VALUE, HostValue, Page, Paging, ValueCount};
use tallyproof_tables as tables;

use super::shelf::{Loaded, Shelf};
use super::stored::{Definition, Told, now_s, time};

/// A host that has been running for this long should have answered.
const ANSWERS_WITHIN_S: i64 = 30;
const MAX_MOMENTS: usize = 200;
const DAY_S: i64 = 86_400;

/// The hosts, as they stand now.
pub struct FleetNow {
    pub registry: Arc<Registry>,
    pub snapshot: Snapshot,
}

impl FleetNow {
    fn why_pending(&self, agent: AgentId, wait: Option<&Wait>) -> Pending {
        match self.snapshot.state(agent, &self.registry.agents[agent.index()]) {
            HostState::On => match wait {
                Some(Wait::List) => Pending::List,
                Some(Wait::Scan) => Pending::Scan,
                Some(Wait::Facts) => Pending::Facts,
                Some(Wait::Leave) => Pending::Leave,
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

    /// It works from a copy, so that the results need not stay locked while it goes through a fleet.
    pub fn pending(&self, results: &Results) -> impl Iterator<Item = (AgentId, Pending)> + use<'_> {
        let (pending, waiting) = (results.pending.clone(), results.waiting.clone());
        pending.into_iter().map(AgentId).map(move |it| (it, self.why_pending(it, waiting.get(&it))))
    }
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
    let (doubted, results) = (shelf.doubted(), loaded.results());
    let (summary, progress, owing) =
        (summary(hunt, results.counts()), progress(&results), fleet.pending(&results));
    let [failures, without_value] =
        [(&results.failures, &results.failed), (&results.without_value, &results.matched)]
            .map(|(all, among)| causes(all, among, &fleet.registry));
    let [values, signed] = [results.texts.counts().count(), results.signed].map(|it| it as u64);
    let [partial, cleared] =
        [HuntedState::Partial, HuntedState::Cleared].map(|it| hosts_in(&results, it).len());
    let (doubted, unsettled) = (doubted & &results.not_matched, results.unsettled.clone());
    let ever_matched = results.ever_matched.len();
    let days = days(&results, hunt.closed.as_ref().map_or(now_s(ledger), |it| it.at.as_second()));
    drop(results);

    let (mut pending, mut overdue) = (BTreeMap::new(), 0);
    let long_ago_s = now_s(ledger) - ANSWERS_WITHIN_S;
    for (agent, why) in owing {
        *pending.entry(why).or_insert(0) += 1;
        let since_s = || leases.latest(agent).map_or(0, |it| it.at_s).max(hunt.terms.started_s);
        let is_late = why.is_running() && why != Pending::Settling && hunt.closed.is_none();
        overdue += u64::from(is_late && since_s() <= long_ago_s);
    }
    let Told { matches: told, error } =
        tables::get(ledger, tables::HUNT_WEBHOOKS, &hunt.id().to_string())?.unwrap_or_default();

    let mut warnings = hunt.warnings.clone();
    let HuntCounts { failed, .. } = summary.counts;
    if overdue > 0 {
        warnings.push(format!(
            "The hunt has waited over {ANSWERS_WITHIN_S} s for {} that should be running, and may match.",
            plural(overdue, "host")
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
            "A no came from {} that may have a copy, which may match: see `tallyproof host clones`.",
            plural(doubted.len(), "host")
        ));
    }
    let has_returned =
        |&it: &u32| leases.latest(AgentId(it)).is_some_and(|it| it.at_s > hunt.terms.started_s);
    let hasty =
        Hosts::from_iter(unsettled.iter().filter(|it| hunt.closed.is_none() || has_returned(it)));
    if hunt.closed.is_some() && !hasty.is_empty() {
        warnings.push(format!(
            "It closed soon after a no from {} that had only just started, and may match by now. \
             A hunt with `--settle 10m` waits for that.",
            plural(hasty.len(), "host")
        ));
    }
    if let Some(error) = error {
        warnings.push(format!(
            "{} of the matches are undelivered: {error}.",
            number(ever_matched.saturating_sub(told))
        ));
    }
    let pending_why =
        |(why, count): (Pending, _)| PendingCount { why, words: why.words().into(), count };
    Ok(Hunt {
        headline: summary.headline(),
        summary,
        pending_running: pending.iter().filter(|it| it.0.is_running()).map(|it| it.1).sum(),
        pending_why: pending.into_iter().map(pending_why).collect(),
        failures,
        values,
        without_value,
        partial,
        unsure: (doubted | hasty).len(),
        cleared,
        ever_matched,
        unregistered: hunt.unregistered,
        signed,
        lists: hunt.terms.lists.clone(),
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
pub fn names(agents: impl IntoIterator<Item = u32>, registry: &Registry) -> Vec<String> {
    let mut names =
        Vec::from_iter(agents.into_iter().map(|it| registry.agents[it as usize].host.clone()));
    names.sort_unstable();
    names
}

pub fn values(results: &Results, paging: Paging, registry: &Registry) -> HuntValues {
    let keyed = |(count, text)| Some((count, (HostValue::from_json(text)?, text)));
    let Page { keys, total, next } = paging.page(results.texts.counts().filter_map(keyed));
    let value = |(count, (value, text)): (u64, (HostValue, &str))| {
        let hosts = names(results.texts.first_holders(text).iter().map(|it| it.0), registry);
        let counted = ValueCount { shown: value.shown(), count, hosts };
        HuntValue { counted, narrowed: narrowed(results, text) }
    };
    HuntValues { values: keys.into_iter().map(value).collect(), total, next }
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

fn causes(all: &BTreeMap<String, Hosts>, among: &Hosts, registry: &Registry) -> Vec<CauseCount> {
    let count = |(cause, hosts): (&String, &Hosts)| {
        let hosts = Some(hosts & among).filter(|it| !it.is_empty())?;
        let (count, hosts) = (hosts.len(), names(hosts.iter().take(HOSTS_PER_VALUE), registry));
        Some(CauseCount { cause: cause.clone(), count, hosts })
    };
    let mut causes = Vec::from_iter(all.iter().filter_map(count));
    causes.sort_by_key(|it| Reverse(it.count));
    causes
}

fn days(results: &Results, until_s: i64) -> Vec<HuntMoment> {
    let start = Counts { pending: shown(results.counts()).hosts(), ..Counts::default() };
    let day = |day: i64| {
        let batches = results.history.partition_point(|it| it.0 / DAY_S <= day);
        let counts = results.history[..batches].last().map_or(start, |it| it.1);
        HuntMoment { at: time(day * DAY_S), counts: shown(counts) }
    };
    (results.terms.started_s / DAY_S..=until_s / DAY_S).map(day).collect()
}

fn progress(results: &Results) -> Vec<HuntMoment> {
    let pending = shown(results.counts()).hosts();
    let start = (results.terms.started_s, Counts { pending, ..Counts::default() });
    let step = results.history.len().div_ceil(MAX_MOMENTS - 1).max(1);
    let moments = [&start].into_iter().chain(results.history.chunks(step).filter_map(<[_]>::last));
    moments.map(|&(at_s, counts)| HuntMoment { at: time(at_s), counts: shown(counts) }).collect()
}
