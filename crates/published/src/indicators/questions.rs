//! Keeps a host that has not been scanned from reading as a clean one.
//!
//! An unscanned host has no entry for the indicator, so `indicators["NAME"]` fails there. A
//! question that searches the map instead, with `in`, `has` or a loop, would get "no", so it is
//! refused.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tallyproof_api::indicators::Published;
use tallyproof_ledger::Ledger;
use tallyproof_protocol::Prompt;
use tallyproof_question::{LIBRARIES, Question, nearest};
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::Answer;
use tallyproof_tables::{self as tables, INDICATORS};

pub const VERDICTS: &str = "indicators";
/// How long a question waits to hear whether an indicator has only just been published.
const SYNC_WAIT: Duration = Duration::from_millis(300);

/// Refuses a question that searches `indicators`, or names an unknown or withdrawn indicator.
/// Nothing is refused until the first indicator is published.
pub async fn check(ledger: &Ledger, question: &Question) -> Result<(), Refusal> {
    if !question.names().iter().any(|name| name == VERDICTS) {
        return Ok(());
    }
    let names = question.keys_of(VERDICTS);
    let in_force = |name| {
        let row = tables::get::<Published>(ledger, INDICATORS, name);
        row.is_ok_and(|row| row.is_some_and(|it| it.withdrawn.is_none()))
    };
    if names.as_ref().is_some_and(|names| names.iter().copied().all(in_force)) {
        return Ok(());
    }
    let is_current = ledger.sync(Instant::now() + SYNC_WAIT).await.is_ok();
    let all: Vec<Published> = tables::all(ledger, INDICATORS)?;
    let names = names.or_else(|| all.is_empty().then(Vec::new)).ok_or_else(|| {
        Refusal::bad_request(
            "name each indicator, as in `indicators[\"NAME\"]`: with `in`, `has` or a loop, a host \
             that has not been scanned yet would pass for a clean one. To ask how far scans have \
             got, use `indicator_scans[\"NAME\"].state`",
        )
    })?;
    for name in names {
        let reason = match all.iter().find(|it| it.name == name) {
            Some(Published { withdrawn: Some(act), .. }) => {
                format!(
                    "the user {} withdrew `{name}` at {}, so hosts no longer scan for it",
                    act.by, act.at
                )
            }
            None if is_current && !all.is_empty() => {
                let in_force = all.iter().filter(|it| it.withdrawn.is_none());
                let hint = nearest(name, in_force.map(|it| &*it.name))
                    .map_or(String::new(), |meant| format!("; did you mean `{meant}`?"));
                format!("no indicator is named `{name}`{hint}")
            }
            _ => continue,
        };
        return Err(Refusal::bad_request(reason));
    }
    Ok(())
}

/// Says, for each indicator that the questions read and for libraries, what a host's no covers.
pub fn scanned(ledger: &Ledger, questions: &[Question]) -> Vec<String> {
    let names = questions.iter().filter_map(|it| it.keys_of(VERDICTS)).flatten();
    let published = |name| tables::get::<Published>(ledger, INDICATORS, name).ok().flatten();
    let covers = BTreeSet::from_iter(names).into_iter().filter_map(published).map(|it| it.covers());
    let libraries = questions.iter().any(reads_libraries).then(|| {
        "By default, hosts look for libraries on every local disk and in running containers. \
         `library_scan.covers` gives each host's own limits."
            .into()
    });
    covers.chain(libraries).collect()
}

fn reads_libraries(question: &Question) -> bool {
    question.facts().any(|it| it == LIBRARIES)
}

/// It errs towards yes.
pub fn are_read_by(prompt: &Prompt) -> bool {
    prompt.options.group_by.iter().chain([&prompt.expression]).any(|it| it.contains(VERDICTS))
}

/// Says what the failures in an answer about indicators or libraries mean.
pub fn warning(answer: &Answer) -> Option<String> {
    let failed = answer.failed_count;
    if failed == 0 || ![VERDICTS, LIBRARIES].iter().any(|it| answer.expression.contains(it)) {
        return None;
    }
    let question = Question::compile(&answer.expression).ok()?;
    let Some(&first) = question.keys_of(VERDICTS)?.first() else {
        return reads_libraries(&question).then(|| {
            "A host may scan for libraries only once it is asked about them, and fails until that \
             has ended. So ask again, and see `library_scan.state` for those that still fail."
                .into()
        });
    };
    let hosts = if failed == 1 { "1 host is".into() } else { format!("{failed} hosts are") };
    let other_cause = if question.facts().count() > 1 { ", or failed on another fact" } else { "" };
    Some(format!(
        "{hosts} not scanned yet{other_cause}. That counts as failed, and does not mean clean. \
         `indicator_scans[{first:?}].state` says why."
    ))
}
