//! The monitors and saved answers that one host matched.
//!
//! Answers are not indexed by host, since one may have 400,000 matches. They are searched, newest
//! first, for a limited time.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};

use jiff::Timestamp;
use tallyproof_api::explain;
use tallyproof_api::host_matches::{HostMatches, MatchedAnswer, MatchedMonitor};
use tallyproof_asking::late::rows::Rows;
use tallyproof_ledger::{HistoryFilter, Keyed, Ledger};
use tallyproof_membership::registry::{Fleet, KeptRegistry};
use tallyproof_monitors::stored::{self, MATCHES, Stored};
use tallyproof_registry::{AgentId, Registry};
use tallyproof_serving::blocking::run_queued;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::{AgentSet, Answer, HostLists, LateRecord};
use tallyproof_tables as tables;

/// A search reads pages of answers until it has run for this long, or has found this many.
const SEARCH_FOR: Duration = Duration::from_secs(1);
const ENOUGH: usize = 20;
const PAGE: usize = 32;

/// A host's name, and every agent that has had it.
#[derive(Clone)]
pub struct Named {
    pub host: String,
    pub agents: Vec<AgentId>,
    pub registry: Arc<Registry>,
    pub fleet: Arc<Fleet>,
}

impl Named {
    pub async fn matches(
        self,
        ledger: &Ledger,
        before: Option<u64>,
    ) -> Result<HostMatches, Refusal> {
        let (named, shared) = (self.clone(), ledger.clone());
        let monitors = run_queued(move || named.monitors(&shared)).await?;
        let (mut found, mut oldest, mut next) = (Vec::<(_, MatchedAnswer)>::new(), None, before);
        let began = Instant::now();
        loop {
            let filter = HistoryFilter { before: next, limit: PAGE, ..Default::default() };
            let page = ledger.history(filter).await?;
            for Keyed { summary, answer } in page.items {
                let answer: Answer = serde_json::from_slice(&answer).map_err(unreadable)?;
                // An answer from a kept store is saved after newer ones.
                let at = summary.asked_at_ms;
                let is_same = |it: &MatchedAnswer| {
                    it.expression == answer.expression && it.since_s == answer.since_s
                };
                let is_listed = found.iter().any(|(listed_at, it)| is_same(it) && *listed_at >= at);
                let late = !is_listed && self.was_late_for(ledger, &answer)?;
                if late || !is_listed && self.is_in(ledger, &answer).await? {
                    found.retain(|(_, it)| !is_same(it));
                    let matched = MatchedAnswer {
                        id: summary.id,
                        expression: summary.expression,
                        since_s: answer.since_s,
                        late,
                        asked_at: answer.asked_at.clone(),
                        asked_by: summary.asker,
                        status: answer.status,
                        count: answer.count,
                        figure: explain::figure(&answer),
                    };
                    found.push((at, matched));
                }
                oldest = oldest.filter(|(oldest, _)| *oldest < at).or(Some((at, answer.asked_at)));
            }
            next = page.next;
            if next.is_none() || found.len() >= ENOUGH || began.elapsed() > SEARCH_FOR {
                break;
            }
        }
        let unsearched = match next {
            Some(next) => ledger.latest_before(next).await?,
            None => None,
        };
        let searched_from =
            oldest.map(|(oldest, text)| match unsearched.filter(|it| *it > oldest) {
                Some(ms) => {
                    Timestamp::from_millisecond(ms as i64).unwrap_or(Timestamp::MAX).to_string()
                }
                None => text,
            });
        found.sort_by_key(|(at, _)| Reverse(*at));
        let answers = found.into_iter().map(|(_, answer)| answer).collect();
        Ok(HostMatches { monitors, answers, searched_from, next })
    }

    fn monitors(&self, ledger: &Ledger) -> Result<Vec<MatchedMonitor>, Refusal> {
        let mut monitors = Vec::new();
        for monitor in stored::read_all(ledger)? {
            let overdue = monitor.is_overdue(Timestamp::now());
            let Stored { definition, state, .. } = monitor;
            let matches: AgentSet =
                tables::get(ledger, MATCHES, &definition.name)?.unwrap_or_default();
            if self.agents.iter().any(|&it| matches.contains(it)) {
                monitors.push(MatchedMonitor {
                    name: definition.name,
                    expression: definition.expression,
                    state: state.alarm(),
                    firing_since: state.firing_since,
                    overdue,
                });
            }
        }
        Ok(monitors)
    }

    fn was_late_for(&self, ledger: &Ledger, answer: &Answer) -> Result<bool, Refusal> {
        let Some(json) = Rows::new(ledger.clone()).get(answer.id)? else { return Ok(false) };
        let record: LateRecord = serde_json::from_slice(&json).map_err(unreadable)?;
        Ok(record.matched.contains(&self.host))
    }

    /// Reads the evidence only if the answer itself does not name every match.
    async fn is_in(&self, ledger: &Ledger, answer: &Answer) -> Result<bool, Refusal> {
        let is_named = answer.hosts.contains(&self.host);
        if is_named || answer.count.unwrap_or(0) <= answer.hosts.len() as u64 {
            return Ok(is_named);
        }
        // It may have expired since it was listed.
        let evidence = ledger.evidence(&answer.id.to_string(), ledger_deadline()).await?;
        let (Some(evidence), mut named) = (evidence, self.clone()) else { return Ok(false) };
        let kept = self.fleet.kept_with(&answer.id.to_string()).await?;
        let search = move || {
            if let Some(KeptRegistry { registry, .. }) = kept {
                let numbered = (0..).map(AgentId).zip(&registry.agents);
                named.agents =
                    numbered.filter(|it| it.1.host == named.host).map(|it| it.0).collect();
                named.registry = registry;
            }
            HostLists::from_evidence(&evidence)?.has_match(&named.registry, &named.agents)
        };
        run_queued(search).await.map_err(unreadable)
    }
}

/// The error itself could quote a sensitive value.
fn unreadable<E>(_: E) -> Refusal {
    Refusal::unavailable("cannot read a saved answer: upgrade this querier")
}
