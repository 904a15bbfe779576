//! Draws a report from `templates/`. Nothing here may depend on the machine, its clock or its time
//! zone, since the reader's machine must draw the very same page.

use std::collections::BTreeMap;

use anyhow::Result;
use askama::Template;
use tallyproof_api::explain::{self, Tone};
use tallyproof_api::figures::{number, plural};
use tallyproof_api::hunt_statement::{Findings, SignedMatch, Statement};
use tallyproof_api::hunts::{CauseCount, Hunt, HuntCounts};
use tallyproof_api::period;
use tallyproof_hunts::AND_MORE;
use tallyproof_sketch::Answer;
use tallyproof_sketch::values::HostValue;

use super::checked::Checked;
use crate::analyst::trust::{self, Verified};
use crate::analyst::{display, groups, late};

pub const RELEASE: &str = env!("CARGO_PKG_VERSION");
pub const UNSIGNED: &str = "No signature covers which answers, late records and hunts were chosen \
    for the report, or the notes that are marked as unsigned.";
/// How many names stand for a sample. A list of every match is given whole.
const SAMPLE_SHOWN: usize = 24;
const VALUE_CHARS: usize = 200;

#[derive(Template)]
#[template(path = "report.html")]
struct Page<'a> {
    report: &'a Checked,
}

pub fn draw(report: &Checked) -> Result<String> {
    Ok(Page { report }.render()? + "\n")
}

/// The headline, which by itself could say that no match was found though one came late.
pub fn finding(Verified { answer, late, .. }: &Verified) -> String {
    let headline = explain::headline(answer);
    match late.as_ref().map_or(0, |it| it.matched.len() as u64) {
        0 => headline,
        late => format!("{headline}. {} matched late", plural(late, "other host")),
    }
}

fn tone(verified: &Verified) -> &'static str {
    let has_late_match = verified.late.iter().any(|it| !it.matched.is_empty());
    match explain::tone(&verified.answer) {
        Tone::Good if !has_late_match && verified.answer.warnings.is_empty() => "good",
        _ => "warn",
    }
}

fn hunt_tone(hunt: &Hunt) -> &'static str {
    let HuntCounts { failed, pending, .. } = hunt.summary.counts;
    let is_whole = failed + pending + hunt.unsure + hunt.partial + hunt.unregistered == 0;
    if is_whole && hunt.warnings.is_empty() { "good" } else { "warn" }
}

/// The codes of all that limits it, as far as its evidence shows.
fn doubts(answer: &Answer) -> Vec<String> {
    let codes = answer.doubts.iter().flatten().map(|it| serde_json::json!(it));
    codes.filter_map(|it| it.as_str().map(String::from)).collect()
}

fn hunt_parts(counts: &HuntCounts) -> [(&'static str, u64); 4] {
    let HuntCounts { matched, not_matched, failed, pending } = *counts;
    [("matched", matched), ("did not match", not_matched), ("failed", failed), ("pending", pending)]
}

/// Hosts that are also in one of the parts.
fn hunt_details(hunt: &Hunt) -> Vec<(&'static str, u64)> {
    let details = [
        ("matched, with a partial value", hunt.partial),
        ("matched, and since cleared", hunt.cleared),
        ("said no, and may match after all", hunt.unsure),
    ];
    details.into_iter().filter(|it| it.1 > 0).collect()
}

fn causes(hunt: &Hunt) -> [(&'static str, &[CauseCount]); 2] {
    [("Why it failed", &hunt.failures), ("Why matches have no value", &hunt.without_value)]
}

fn some_matches(answer: &Answer) -> (&'static str, Vec<&String>) {
    let is_sample = explain::lists_only_some(answer);
    display::some_matches(answer, if is_sample { SAMPLE_SHOWN } else { usize::MAX })
}

/// Each group's label, count and range.
fn group_rows(answer: &Answer) -> Vec<[String; 3]> {
    let listed = answer.groups.iter().flatten().chain(&answer.unheard_groups);
    let others = answer.other_groups.map(|it| ("(all others)".into(), it.count, it.interval));
    let row = |(label, count, interval)| {
        [label, explain::group_figure(answer, count, interval), groups::range(answer, interval)]
    };
    listed.map(|it| (it.label(), it.count, it.interval)).chain(others).map(row).collect()
}

/// Those that the evidence does not bear out by itself.
fn unsigned<'a>(notes: &'a [String], answer: &Answer) -> Vec<&'a String> {
    notes.iter().filter(|it| !answer.warnings.contains(it)).collect()
}

/// A hunt's matches in order of name, if it asked for values and every match signed.
fn every_match(Statement { hunt, findings, .. }: &Statement) -> Option<Vec<&SignedMatch>> {
    let signed = signed_matches(findings.as_ref()?, false);
    let are_all = !signed.is_empty() && signed.len() as u64 == hunt.summary.counts.matched;
    (are_all && hunt.summary.select.is_some()).then_some(signed)
}

/// Those that still count, or those that have ended.
fn signed_matches(findings: &Findings, have_ended: bool) -> Vec<&SignedMatch> {
    let mut signed = Vec::from_iter(findings.signed.iter().filter(|it| it.has_ended == have_ended));
    signed.sort_by_key(|it| &it.host);
    signed
}

/// Each `where` but the hunt's own that hosts signed, with their names.
fn other_questions(findings: &Findings) -> BTreeMap<&str, Vec<&str>> {
    let mut questions = BTreeMap::<_, Vec<_>>::new();
    for SignedMatch { host, asked, .. } in &findings.signed {
        if let Some(asked) = asked {
            questions.entry(asked.as_str()).or_default().push(host.as_str());
        }
    }
    questions
}

fn short_value(json: &str) -> String {
    let (json, mark) = json.strip_suffix(AND_MORE).map_or((json, ""), |it| (it, " (partial)"));
    let label = HostValue::from_json(json).map_or("(no value)".into(), |it| it.shown().label());
    match label.char_indices().nth(VALUE_CHARS) {
        Some((end, _)) => format!("{}…{mark}", &label[..end]),
        None => label + mark,
    }
}

mod filters {
    use std::fmt::Display;

    use askama::{Result, Values, filter_fn};
    use jiff::Timestamp;

    use crate::analyst::terminal::harmless;

    /// Spells out the characters that could reorder a line or not show. Askama escapes the markup.
    #[filter_fn]
    pub fn visible(text: impl Display, _: &dyn Values) -> Result<String> {
        Ok(harmless(&text.to_string()))
    }

    #[filter_fn]
    pub fn utc(rfc_3339: impl Display, _: &dyn Values) -> Result<String> {
        let text = rfc_3339.to_string();
        let time = text.parse::<Timestamp>();
        Ok(time.map_or_else(|_| harmless(&text), |it| it.strftime("%F %T UTC").to_string()))
    }
}
