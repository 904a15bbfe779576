//! Which facts the hosts have. Agents never tell a querier that, so it knows only those in its config
//! and those in questions that worked.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::Serialize;
use tallyproof_api::explain;
use tallyproof_ledger::{HistoryFilter, Ledger};
use tallyproof_published::indicators;
use tallyproof_question::{Host, Question, lint, nearest};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::config::QuerierConfig;
use tallyproof_sketch::Answer;
use utoipa::ToSchema;

/// How many recent answers are searched for fact names.
const ANSWERS_LEARNED_FROM: usize = 100;

pub struct FactNames {
    pub ledger: Ledger,
    pub config: Arc<QuerierConfig>,
}

#[derive(Serialize, ToSchema)]
pub struct Unknown {
    pub name: String,
    /// The closest known name, in case this one is misspelt.
    nearest: Option<String>,
    /// That, in words.
    pub warning: String,
}

impl FactNames {
    /// Each with its description.
    pub async fn known(&self) -> BTreeMap<String, String> {
        let learned = self.learned().await.into_iter();
        let learned = learned.map(|name| (name, "it worked in a recent question".into()));
        learned.chain(self.declared()).collect()
    }

    pub async fn unknown_among(&self, names: &[String]) -> Vec<Unknown> {
        let declared = self.declared();
        if names.iter().all(|name| declared.contains_key(name)) {
            return Vec::new();
        }
        let known = self.known().await;
        let describe = |name: &String| {
            let nearest = nearest(name, known.keys().map(String::as_str));
            let warning = explain::unknown_fact(name, nearest);
            Unknown { name: name.clone(), nearest: nearest.map(Into::into), warning }
        };
        names.iter().filter(|name| !known.contains_key(*name)).map(describe).collect()
    }

    /// What `/v1/check` says of a valid expression, in sentences.
    pub async fn doubts_about(&self, expression: &str) -> Vec<String> {
        let Ok(question) = Question::compile(expression) else { return Vec::new() };
        let unknown = self.unknown_among(question.names()).await.into_iter().map(|it| it.warning);
        unknown.chain(lint(expression).warnings).collect()
    }

    fn declared(&self) -> BTreeMap<String, String> {
        let has_scans = indicators::any_was_published(&self.ledger);
        let built_in = tallyproof_facts::KNOWN.into_iter().filter(|(name, _)| {
            self.config.facts.is_empty() || has_scans && name.starts_with("indicator")
        });
        let labels = Host::LABELS.map(|name| (name, "a label from the registry"));
        let owned = |(name, what): (&str, &str)| (name.into(), what.into());
        built_in.map(owned).chain(self.config.facts.clone()).chain(labels.map(owned)).collect()
    }

    async fn learned(&self) -> BTreeSet<String> {
        let filter = HistoryFilter { limit: ANSWERS_LEARNED_FROM, ..HistoryFilter::default() };
        let saved = self.ledger.history(filter).await.map(|page| page.items).unwrap_or_default();
        run_blocking(move || {
            let answers = saved.iter().flat_map(|it| serde_json::from_slice::<Answer>(&it.answer));
            let outcomes = BTreeSet::from_iter(answers.map(|answer| Outcome::of(&answer)));
            outcomes.iter().flat_map(Outcome::facts_shown).collect()
        })
        .await
    }
}

/// What hosts made of a question.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Outcome {
    expression: String,
    has_no: bool,
    has_yes: bool,
    has_failure: bool,
}

impl Outcome {
    pub fn of(answer: &Answer) -> Self {
        let has_failure = answer.error_share > 0.0;
        let counts_failures = has_failure && answer.is_before_version_4();
        Self {
            expression: answer.expression.clone(),
            has_no: answer.complement > Some(answer.not_asked) && !counts_failures,
            has_yes: answer.count > Some(0),
            has_failure,
        }
    }

    /// The facts that some host must have. A question that tells hosts apart, and fails on none, is
    /// taken to show all of its facts.
    pub fn facts_shown(&self) -> Vec<String> {
        let Ok(question) = Question::compile(&self.expression) else { return Vec::new() };
        let is_shown = |fact: &&str| {
            self.has_no && self.has_yes && !self.has_failure
                || self.has_no && question.needs(fact, false)
                || self.has_yes && question.needs(fact, true)
        };
        question.facts().filter(is_shown).map(Into::into).collect()
    }
}
