//! What a check could not have seen, and so whether it speaks for the monitor's health.

use std::collections::BTreeSet;

use tallyproof_api::figures::plural;
use tallyproof_api::monitor::Check;
use tallyproof_question::Question;
use tallyproof_sketch::{Answer, Sample, Shortfall, Statement};

use crate::asking::fact_names::{FactNames, Outcome};

/// Says why the check is not healthy, and whether that passes by itself.
pub fn judge(check: &mut Check, statement: &Statement) {
    let sample = statement.sample();
    let (shortfall, supplied) = (statement.shortfall(&sample), with_every_list(sample));
    check.all_switched_off =
        shortfall == Some(Shortfall::NoneHeardInScope) && sample.coverage.scope.switched_off > 0;
    check.awaits_list = shortfall.is_some()
        && statement.shortfall(&supplied).is_none()
        && blind_spot(&supplied).is_none();
    check.fails_often = sample.often_failed().is_some();
    check.reason = check.reason.take().or_else(|| blind_spot(&sample));
}

/// The figures if each host that lacks a list had said no.
fn with_every_list(mut sample: Sample) -> Sample {
    let coverage = &mut sample.coverage;
    coverage.failed_in_scope = coverage.failed_in_scope.saturating_sub(coverage.lacking_in_scope);
    (coverage.lacking_in_scope, coverage.lacking_stores) = (0, 0);
    sample
}

/// Why an outbreak could pass unseen, even if the answer is verified.
fn blind_spot(sample: &Sample) -> Option<String> {
    if let Some((failed, heard)) = sample.often_failed() {
        return Some(format!(
            "the question failed on {failed} of {heard} hosts, so a match there would go unseen: \
             guard any fact that some hosts lack"
        ));
    }
    let reason = "no enrolled host could match: check the names of its hosts, stores and regions";
    sample.has_empty_scope().then(|| reason.into())
}

/// Warnings about a question that may fail on just the hosts that matter, however few those are.
/// `shown` gathers the facts that are known to exist.
pub async fn doubts(
    names: &FactNames,
    shown: &mut BTreeSet<String>,
    (check, answer): (&Check, &Answer),
    above: u32,
) -> Vec<String> {
    let Ok(question) = Question::compile(&answer.expression) else { return Vec::new() };
    shown.extend(Outcome::of(answer).facts_shown());
    let facts = || question.facts().map(String::from);
    let unknown = Vec::from_iter(facts().filter(|it| !shown.contains(it)));
    let unknown = names.unknown_among(&unknown).await;
    *shown = facts().filter(|fact| unknown.iter().all(|it| it.name != *fact)).collect();

    let failed = answer.failed_count.saturating_sub(answer.lacking_count);
    let hosts = plural(failed, "host");
    let room = u64::from(above).checked_sub(check.known_matches());
    let could_fire = (check.reason.is_none() && room.is_some_and(|it| failed > it)).then(|| {
        format!(
            "The question fails on {hosts}, enough to fire this monitor if they matched. Check its \
             facts' names and types, and guard any that some hosts lack."
        )
    });
    unknown.into_iter().map(|it| it.warning).chain(could_fire).collect()
}
