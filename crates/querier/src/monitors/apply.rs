//! Sets many monitors at once, and leaves alone those that have their settings already.
//!
//! All are checked before any is saved. They are then saved in batches, since one change to thousands
//! would always conflict with some monitor's check. If that is cut short, the same call finishes it.

use std::collections::HashSet;
use std::sync::Arc;

use tallyproof_api::monitor::{AppliedMonitors, MonitorSet, NewMonitor};
use tallyproof_api::token::Token;
use tallyproof_ledger::{Change, Ledger};
use tallyproof_question::Question;

use super::edits::{self, CONFLICT, TRIES};
use super::stored::{DEFINITIONS, Definition, read};
use super::{destination, owners};
use crate::access::sensitive;
use crate::access::tokens::TokenStore;
use crate::blocking::run_blocking;
use crate::deadlines::ledger_deadline;
use crate::refusal::Refusal;
use crate::{indicators, lists, tables};

/// A monitor's name, and its new settings unless it is to be deleted.
type Edit = (String, Option<NewMonitor>);

#[derive(Default)]
struct Plan {
    /// Deletions first, which make room.
    edits: Vec<Edit>,
    /// Those that may read an indicator or a list, by their monitor's name.
    questions: Vec<(String, Question)>,
    outcome: AppliedMonitors,
}

pub async fn apply(
    ledger: &Ledger,
    tokens: Arc<TokenStore>,
    by: &Token,
    set: MonitorSet,
) -> Result<AppliedMonitors, Refusal> {
    owners::check_room(by, (0, 0), set.monitors.len())?;
    if set.prune.as_deref() == Some("") {
        return Err(Refusal::bad_request(
            "`prune` must not be empty, or it would take every monitor",
        ));
    }
    ledger.sync(ledger_deadline()).await?;
    let (shared, caller, is_dry_run) = (ledger.clone(), by.clone(), set.dry_run);
    let plan = run_blocking(move || Plan::new(&shared, &tokens, &caller, set)).await?;
    let mut known_lists = HashSet::new();
    for (name, question) in &plan.questions {
        indicators::check(ledger, question).await.map_err(|it| about(name, it))?;
        if known_lists.insert(question.lists()) {
            lists::check(ledger, question).await.map_err(|it| about(name, it))?;
        }
    }
    if !is_dry_run {
        save(ledger, by, &plan.edits).await?;
    }
    Ok(plan.outcome)
}

impl Plan {
    fn new(
        ledger: &Ledger,
        tokens: &TokenStore,
        by: &Token,
        MonitorSet { monitors, prune, .. }: MonitorSet,
    ) -> Result<Self, Refusal> {
        let (mut plan, mut all) =
            (Self::default(), tables::all::<Definition>(ledger, DEFINITIONS)?);
        let is_pruned = |it: &mut Definition| {
            prune.as_ref().is_some_and(|prefix| it.name.starts_with(prefix))
                && !monitors.contains_key(&it.name)
        };
        for old in all.extract_if(.., is_pruned) {
            owners::check_change(by, &old)?;
            plan.outcome.deleted.push(old.name.clone());
            plan.edits.push((old.name, None));
        }
        for (name, new) in monitors {
            let old = all.binary_search_by(|it| it.name.cmp(&name)).ok().map(|at| &all[at]);
            plan.add((ledger, tokens, by), &name, new, old).map_err(|it| about(&name, it))?;
        }
        owners::check_room(by, owners::places_taken(by, &all), plan.outcome.created.len())?;
        Ok(plan)
    }

    fn add(
        &mut self,
        (ledger, tokens, by): (&Ledger, &TokenStore, &Token),
        name: &str,
        mut new: NewMonitor,
        old: Option<&Definition>,
    ) -> Result<(), Refusal> {
        // This comes first, or the reply would confirm a guess at a webhook's URL or secret.
        owners::check_settings(tokens, by, &new)?;
        if old.is_some_and(|it| it.is_set_to(&new, by)) {
            self.outcome.unchanged += 1;
            return Ok(());
        }
        old.map(|old| owners::check_change(by, old)).transpose()?;
        let question = edits::check_settings(&new)?;
        sensitive::check_question(ledger, by, &question)?;
        if !question.lists().is_empty() || question.facts().any(|it| it == "indicators") {
            self.questions.push((name.into(), question));
        }
        if new.webhook.is_some() && new.secret.is_none() && old.and_then(Definition::url).is_none()
        {
            new.secret =
                Some(self.outcome.secret.get_or_insert_with(destination::new_secret).clone());
        }
        let AppliedMonitors { created, replaced, .. } = &mut self.outcome;
        if old.is_some() { replaced } else { created }.push(name.into());
        self.edits.push((name.into(), Some(new)));
        Ok(())
    }
}

/// A batch is halved when it conflicts, and doubled when it does not.
async fn save(ledger: &Ledger, by: &Token, mut edits: &[Edit]) -> Result<(), Refusal> {
    const LARGEST_BATCH: usize = 512;
    let (mut size, mut conflicts) = (LARGEST_BATCH, 0);
    while !edits.is_empty() {
        let (batch, rest) = edits.split_at(size.min(edits.len()));
        let (shared, caller, own) = (ledger.clone(), by.clone(), batch.to_vec());
        let change = run_blocking(move || change_of(&shared, &caller, own)).await?;
        match tables::commit(ledger, change, CONFLICT).await {
            Ok(()) => (edits, size, conflicts) = (rest, LARGEST_BATCH.min(2 * size), 0),
            Err(refusal) if refusal.reason == CONFLICT && conflicts < TRIES => {
                (size, conflicts) = (batch.len().div_ceil(2), conflicts + 1);
                ledger.sync(ledger_deadline()).await?;
            }
            Err(refusal) => return Err(refusal),
        }
    }
    Ok(())
}

fn change_of(ledger: &Ledger, by: &Token, batch: Vec<Edit>) -> Result<Change, Refusal> {
    let (mut change, mut places) = (Change::new(), 0_isize);
    for (name, new) in batch {
        let old = read(ledger, &name)?;
        let definition = old.as_ref().map(|it| &it.definition);
        definition.map(|it| owners::check_change(by, it)).transpose()?;
        places += isize::from(new.is_some()) - isize::from(old.is_some());
        if let Some(new) = new {
            let new = Definition::new(&name, &new, by, definition);
            change = edits::put(ledger, change, new, old.as_ref())?;
        } else if let Some(old) = &old {
            change = edits::remove(ledger, change, by, old)?;
        }
    }
    owners::take_places(ledger, by, places.try_into().unwrap_or(0), change)
}

/// Leaves out any line and column, which a client could not place.
fn about(name: &str, refusal: Refusal) -> Refusal {
    Refusal::new(refusal.code, format!("monitor {name}: {}", refusal.reason))
}
