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
use tallyproof_hunts::{Counts, Hosts, Results, Wait};
use tallyproof_question::Question;
use tallyproof_registry::{AgentId, Registry};
use tallyproof_sketch::values::{HOSTS_PER_VALUE, HostValue, Page, Paging, ValueCount};

use super::shelf::{Loaded, Shelf};
use super::stored::{Definition, Told, now_s, time};
use crate::fleet::presence::hosts::Snapshot;
use crate::monitors::destination::check_url;
use crate::refusal::Refusal;
use crate::tables;

/// A host that has been running for this long should have answered.
const ANSWERS_WITHIN_S: i64 = 30;
const MAX_MOMENTS: usize = 200;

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
    let Definition { name, terms, wait_for, started_by, closed, .. } = hunt.clone();
    HuntSummary {
        name,
        state: if closed.is_some() { HuntState::Closed } else { HuntState::Open },
        counts: shown(counts),
        expression: terms.expression,
        select: terms.select,
        since_s: terms.since_s,
        wait_for,
        started_by,
        started_at: time(terms.started_s),
        ends_at: time(hunt.ends_s()),
        closed,
    }
}

pub fn describe(
    Shelf { ledger, leases, .. }: &Shelf,
    hunt: &Definition,
    loaded: &Loaded,
    fleet: &FleetNow,
) -> Result<Hunt, Refusal> {
    let results = loaded.results();
    let (summary, progress, owing) =
        (summary(hunt, results.counts()), progress(&results), fleet.pending(&results));
    let [failures, without_value] =
        [&results.failures, &results.without_value].map(|it| causes(it, &fleet.registry));
    let [values, signed] = [results.texts.count(), results.signed].map(|it| it as u64);
    drop(results);

    let (mut pending, mut overdue) = (BTreeMap::new(), 0);
    let long_ago_s = now_s(ledger) - ANSWERS_WITHIN_S;
    for (agent, why) in owing {
        *pending.entry(why).or_insert(0) += 1;
        let since_s = || leases.latest(agent).map_or(0, |it| it.at_s).max(hunt.terms.started_s);
        overdue += u64::from(why.is_running() && hunt.closed.is_none() && since_s() <= long_ago_s);
    }
    let Told { matches: told, error } =
        tables::get(ledger, tables::HUNT_WEBHOOKS, &hunt.id().to_string())?.unwrap_or_default();

    let mut warnings = hunt.warnings.clone();
    let HuntCounts { matched, failed, .. } = summary.counts;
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
    if let Some(error) = error {
        warnings.push(format!(
            "{} of the matches are undelivered: {error}.",
            number(matched.saturating_sub(told))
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
        signed,
        lists: hunt.terms.lists.clone(),
        progress,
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
        HuntedState::WithoutValue => results.without_value.values().flatten().collect(),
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

fn causes(all: &BTreeMap<String, Hosts>, registry: &Registry) -> Vec<CauseCount> {
    let count = |(cause, hosts): (&String, &Hosts)| CauseCount {
        cause: cause.clone(),
        count: hosts.len(),
        hosts: names(hosts.iter().take(HOSTS_PER_VALUE), registry),
    };
    let mut causes = Vec::from_iter(all.iter().map(count));
    causes.sort_by_key(|it| Reverse(it.count));
    causes
}

fn progress(results: &Results) -> Vec<HuntMoment> {
    let pending = shown(results.counts()).hosts();
    let start = (results.terms.started_s, Counts { pending, ..Counts::default() });
    let step = results.history.len().div_ceil(MAX_MOMENTS - 1).max(1);
    let moments = [&start].into_iter().chain(results.history.chunks(step).filter_map(<[_]>::last));
    moments.map(|&(at_s, counts)| HuntMoment { at: time(at_s), counts: shown(counts) }).collect()
}
