//! What a check could not have seen, and so whether it speaks for the monitor's health.

use std::collections::BTreeSet;

use tallyproof_api::explain;
use tallyproof_api::figures::plural;
use tallyproof_api::monitor::{BlindSpot, Check, Health};
use tallyproof_asking::fact_names::{FactNames, Outcome};
use tallyproof_question::Question;
use tallyproof_sketch::{Answer, Sample, Shortfall, Statement};

use super::state::State;

/// A monitor's health, and why it could miss an outbreak. It is healthy only while its last check shows
/// that. Events wait for a second check, so that they do not flap, and this does not.
pub fn standing(
    (expression, above): (&str, u32),
    state: &State,
    is_overdue: bool,
) -> (Health, Option<BlindSpot>) {
    let is_taken_in =
        |it: &&Check| state.firing_since.is_some() || it.known_matches() <= above.into();
    let last = state.last_check.as_ref().filter(is_taken_in).filter(|_| !state.is_from_backup);
    let proven = last.and_then(|it| (!it.is_routine()).then(|| it.health()).or(state.last_health));
    let of_answers = proven.unwrap_or(Health::Stopped).max(state.told.0.unwrap_or_default());
    let spots = [
        (is_overdue, BlindSpot::Overdue, Health::Stopped),
        (mistake_in(expression).is_some(), BlindSpot::FaultyQuestion, Health::Suspect),
        (last.is_none(), BlindSpot::NotChecked, Health::Stopped),
        (last.is_some_and(|it| it.all_switched_off), BlindSpot::HostsOff, Health::Verified),
        (last.is_some_and(|it| it.awaits_list), BlindSpot::AwaitingList, Health::Verified),
        (of_answers == Health::Stopped, BlindSpot::NoAnswers, Health::Stopped),
        (of_answers == Health::Suspect, BlindSpot::SuspectAnswers, Health::Suspect),
        (last.is_some_and(|it| it.unheard_stores > 0), BlindSpot::StoresUnheard, Health::Suspect),
        (!state.warnings.is_empty(), BlindSpot::Warning, Health::Verified),
    ];
    let found = || spots.iter().filter(|it| it.0);
    (found().map(|it| it.2).max().unwrap_or_default(), found().next().map(|it| it.1))
}

/// Why a new question in these words would be refused. A stored one is still asked, since its other
/// parts can match.
pub fn mistake_in(expression: &str) -> Option<String> {
    let mistake = tallyproof_question::refuse_slips(expression).err()?;
    Some(format!("the question must be reworded: {}", mistake.message))
}

/// Says why the check is not healthy, and whether that passes by itself.
pub fn judge(check: &mut Check, statement: &Statement, answer: &Answer) {
    let sample = statement.sample();
    let (shortfall, supplied) = (statement.shortfall(&sample), with_every_list(sample));
    check.all_switched_off =
        shortfall == Some(Shortfall::NoneHeardInScope) && sample.coverage.scope.switched_off > 0;
    check.awaits_list = shortfall.is_some()
        && statement.shortfall(&supplied).is_none()
        && blind_spot(&supplied).is_none();
    check.fails_often = sample.often_failed().is_some();
    check.unheard_stores = explain::unheard_stores_that_matter(answer);
    check.reason = (check.reason.take())
        .or_else(|| blind_spot(&sample))
        .or_else(|| mistake_in(&statement.expression));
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

/// Warnings that the check may have missed just the hosts that matter, however few those are.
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
    let stores =
        (check.unheard_stores > 0).then(|| explain::stores_unheard(&answer.unheard_stores));
    unknown.into_iter().map(|it| it.warning).chain(could_fire).chain(stores).collect()
}
