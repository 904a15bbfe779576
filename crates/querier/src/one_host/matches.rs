//! The monitors and saved answers that one host matched.
//!
//! Answers are not indexed by host, since one may have 400,000 matches. They are searched, newest
//! first, for a limited time.

use std::sync::Arc;
use std::time::{Duration, Instant};

use jiff::Timestamp;
use tallyproof_api::host_matches::{HostMatches, MatchedAnswer, MatchedMonitor};
use tallyproof_ledger::{HistoryFilter, Keyed, Ledger};
use tallyproof_registry::{AgentId, Registry};
use tallyproof_sketch::{AgentSet, Answer, HostLists};

use crate::blocking::run_queued;
use crate::deadlines::ledger_deadline;
use crate::monitors::stored::{self, MATCHES, Stored};
use crate::refusal::Refusal;
use crate::tables;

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
}

impl Named {
    pub async fn matches(
        self,
        ledger: &Ledger,
        before: Option<u64>,
    ) -> Result<HostMatches, Refusal> {
        let (named, shared) = (self.clone(), ledger.clone());
        let monitors = run_queued(move || named.monitors(&shared)).await?;
        let mut found =
            HostMatches { monitors, answers: Vec::new(), searched_from: None, next: before };
        let began = Instant::now();
        loop {
            let filter = HistoryFilter { before: found.next, limit: PAGE, ..Default::default() };
            let page = ledger.history(filter).await?;
            for Keyed { summary, answer } in page.items {
                let answer: Answer = serde_json::from_slice(&answer).map_err(unreadable)?;
                let is_listed = found.answers.iter().any(|it| it.expression == answer.expression);
                if !is_listed && self.is_in(ledger, &answer).await? {
                    found.answers.push(MatchedAnswer {
                        id: summary.id,
                        expression: summary.expression,
                        asked_at: answer.asked_at.clone(),
                        asked_by: summary.asker,
                        status: answer.status,
                        count: answer.count,
                    });
                }
                found.searched_from = Some(answer.asked_at);
            }
            found.next = page.next;
            if page.next.is_none() || found.answers.len() >= ENOUGH || began.elapsed() > SEARCH_FOR
            {
                return Ok(found);
            }
        }
    }

    fn monitors(&self, ledger: &Ledger) -> Result<Vec<MatchedMonitor>, Refusal> {
        let mut monitors = Vec::new();
        for monitor in stored::read_all(ledger)? {
            let overdue = monitor.is_overdue(Timestamp::now());
            let Stored { definition, state, .. } = monitor;
            let matches: AgentSet =
                tables::get(ledger, MATCHES, &definition.name)?.unwrap_or_default();
            if self.agents.iter().any(|&agent| matches.contains(agent)) {
                monitors.push(MatchedMonitor {
                    name: definition.name,
                    expression: definition.expression,
                    firing_since: state.firing_since,
                    overdue,
                });
            }
        }
        Ok(monitors)
    }

    /// Reads the evidence only if the answer itself does not name every match.
    async fn is_in(&self, ledger: &Ledger, answer: &Answer) -> Result<bool, Refusal> {
        let is_named = answer.hosts.contains(&self.host);
        if is_named || answer.count.unwrap_or(0) <= answer.hosts.len() as u64 {
            return Ok(is_named);
        }
        // It may have expired since it was listed.
        let evidence = ledger.evidence(&answer.id.to_string(), ledger_deadline()).await?;
        let (Some(evidence), named) = (evidence, self.clone()) else { return Ok(false) };
        let search =
            move || HostLists::from_evidence(&evidence)?.has_match(&named.registry, &named.agents);
        run_queued(search).await.map_err(unreadable)
    }
}

/// The error itself could quote a sensitive value.
fn unreadable<E>(_: E) -> Refusal {
    Refusal::unavailable("cannot read a saved answer: upgrade this querier")
}
