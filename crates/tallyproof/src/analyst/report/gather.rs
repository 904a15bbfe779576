//! Choosing what goes into a report, and downloading it.

use std::collections::{BTreeSet, HashMap};
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use clap::{ArgGroup, Args};
use rayon::prelude::*;
use serde::Deserialize;
use tallyproof_api::client::{Client, Reply};
use tallyproof_api::explain;
use tallyproof_api::sensitive::first_read;
use tallyproof_sketch::{Answer, LateRecord};

use super::bundle::{Bundle, FORMAT, MAX_ITEMS, Packed, SavedAnswer};
use crate::analyst::late;
use crate::analyst::saved::Filter;
use crate::arguments::escaped;

const DOWNLOADS_AT_ONCE: usize = 8;

#[derive(Args)]
#[command(group(ArgGroup::new("contents").required(true).multiple(true)))]
#[command(group(ArgGroup::new("narrowing").args(["latest", "by", "status", "limit"]).multiple(true).requires("search")))]
pub struct Choice {
    /// The IDs of answers, from `ask` or `answer list`
    #[arg(value_name = "ID", group = "contents")]
    ids: Vec<String>,
    /// A hunt, as it stands now. Repeat this for more
    #[arg(long = "hunt", value_name = "NAME", group = "contents")]
    hunts: Vec<String>,
    /// Every answer that `answer list TEXT` finds. Give '' for all answers
    #[arg(long, value_name = "TEXT", group = "contents")]
    search: Option<String>,
    #[command(flatten)]
    filter: Filter,
    /// Only the newest N that the search finds
    #[arg(long, short = 'n', value_name = "N")]
    limit: Option<usize>,
    /// Include the values of sensitive facts, for anyone who gets the page to read. Your token needs
    /// the right to see them
    #[arg(long)]
    sensitive: bool,
}

/// Each different registry, and its position in the bundle. Old answers share a whole one.
type Registries = Mutex<HashMap<Packed, usize>>;

impl Choice {
    pub fn gather(&self, client: &Client) -> Result<Bundle> {
        let threads = rayon::ThreadPoolBuilder::new().num_threads(DOWNLOADS_AT_ONCE).build()?;
        threads.install(|| self.download(client))
    }

    fn download(&self, client: &Client) -> Result<Bundle> {
        #[derive(Deserialize)]
        struct Marks {
            facts: Vec<String>,
        }
        let chosen = self.answers(client)?;
        let marks = client.get("/v1/sensitive-facts")?.success()?;
        // A mark that this querier has missed would let values into the page.
        ensure!(
            self.sensitive || !marks.is_out_of_date,
            "the queriers are out of touch: try again"
        );
        let Marks { facts } = marks.json()?;
        let (left_out, chosen): (Vec<_>, Vec<_>) = chosen.into_iter().partition(|answer| {
            !self.sensitive && answer.group_by.iter().any(|it| first_read(it, &facts).is_some())
        });
        if chosen.is_empty() && self.hunts.is_empty() {
            anyhow::bail!("every chosen answer is grouped by a sensitive fact: see --sensitive");
        }

        let registries = Registries::default();
        let answers = chosen.par_iter().map(|answer| {
            evidence(client, answer, &registries).with_context(|| format!("answer {}", answer.id))
        });
        let answers = answers.collect::<Result<_>>()?;
        let mut registries = Vec::from_iter(registries.into_inner().expect("no download panics"));
        registries.sort_by_key(|&(_, position)| position);
        let hunts = BTreeSet::from_iter(&self.hunts).into_iter().map(|name| {
            let path =
                format!("/v1/hunts/{}/statement?sensitive={}", escaped(name), self.sensitive);
            let reply = get(client, &path).with_context(|| format!("hunt {name}"))?;
            ensure!(
                !reply.is_out_of_date,
                "the queriers are out of touch, so {name} may lack matches"
            );
            Ok(Packed::new(&reply.body))
        });
        Ok(Bundle {
            format: FORMAT,
            answers,
            registries: registries.into_iter().map(|(registry, _)| registry).collect(),
            hunts: hunts.collect::<Result<_>>()?,
            left_out: left_out.iter().map(|it| it.id).collect(),
        })
    }

    /// Each once, oldest first.
    fn answers(&self, client: &Client) -> Result<Vec<Answer>> {
        let mut found = Vec::new();
        if let Some(text) = &self.search {
            let limit = self.limit.unwrap_or(usize::MAX).min(MAX_ITEMS + 1);
            found = self.filter.search(client, Some(text), limit)?;
            ensure!(!found.is_empty(), "no saved answer fits the search");
        }
        ensure!(
            found.len() + self.ids.len() + self.hunts.len() <= MAX_ITEMS,
            "a report holds at most {MAX_ITEMS} answers and hunts: choose fewer, as with --latest or -n"
        );
        let named = self.ids.par_iter().map(|id| {
            let answer = get(client, &format!("/v1/queries/{}", escaped(id)));
            answer.and_then(|it| it.json()).with_context(|| format!("answer {id}"))
        });
        let found = found.par_iter().map(|it| Ok(serde_json::from_str(it.get())?));
        let mut answers: Vec<Answer> = named.chain(found).collect::<Result<_>>()?;
        answers.sort_by(|a, b| (&a.asked_at, a.id.0).cmp(&(&b.asked_at, b.id.0)));
        answers.dedup_by_key(|it| it.id);
        Ok(answers)
    }
}

fn evidence(client: &Client, answer: &Answer, registries: &Registries) -> Result<SavedAnswer> {
    let id = answer.id.to_string();
    let evidence = Packed::new(&get(client, &format!("/v1/queries/{id}/evidence"))?.body);
    // Before the registry, which then has the key that signed it.
    let mut late = None;
    if answer.unheard_count + answer.dormant > 0 {
        let record = late::settle_quietly(client, &id)?;
        late = record.json::<LateRecord>()?.signature.map(|_| Packed::new(&record.body));
    }
    let registry = Packed::new(&get(client, &format!("/v1/fleet?answer={id}&extract=true"))?.body);
    let mut registries = registries.lock().expect("no download panics");
    let next = registries.len();
    let registry = *registries.entry(registry).or_insert(next);
    Ok(SavedAnswer { evidence, registry, late, notes: notes(answer) })
}

fn notes(answer: &Answer) -> Vec<String> {
    let asker = answer.asked_by.iter().map(|name| format!("Asked by {name}."));
    let age = explain::facts_age(answer).map(|age| format!("The facts were {age}."));
    asker.chain(age).chain(answer.scanned.iter().chain(&answer.warnings).cloned()).collect()
}

fn get(client: &Client, path: &str) -> Result<Reply> {
    client.get(path)?.success()
}
