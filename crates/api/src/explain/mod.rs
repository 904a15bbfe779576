//! What an answer means, in plain words. The command line calls this, and the console gets the
//! same words from a querier, so each is written once.

mod groups;
mod host;
mod lists;
mod monitor;
mod reading;
mod sentences;
mod trend;
mod waiting;

use clap::ValueEnum;
use serde::Serialize;
use serde_json::{Map, Value, json};
use tallyproof_sketch::{ANY_NUMBER, Answer, Offence};
use utoipa::ToSchema;

pub use self::groups::*;
pub use self::host::*;
pub use self::lists::*;
pub use self::monitor::*;
pub use self::reading::*;
pub use self::sentences::*;
pub use self::trend::*;
pub use self::waiting::*;
use crate::hosts::HostState;

/// An answer in words, for a person to read. It is not saved, and its wording may change.
#[derive(Serialize, ToSchema)]
pub struct Explanation {
    #[schema(example = "4,081 hosts match")]
    headline: String,
    /// The status for a table, which also says whether there is a warning.
    listed_status: String,
    /// The count for a table, with a `+` if more may match.
    #[schema(example = "4,081+")]
    figure: String,
    /// How many hosts may match, and how many are likely to.
    ranges: Vec<String>,
    /// The most hosts that can match. Null if the answer's interval assumes chance.
    at_most: Option<u64>,
    /// Where the count lies if chance chose the hosts that were not heard. Null if the saved figure
    /// cannot be relied on even for that.
    likely: Option<[u64; 2]>,
    /// What the count leaves out.
    account: String,
    advice: &'static str,
    /// Which part the evidence proves. Null for an answer that saved no full lists.
    basis: Option<String>,
    /// How to read the groups, if there are any.
    #[serde(skip_serializing_if = "Option::is_none")]
    about_groups: Option<String>,
    /// The `figure` of each of `groups`, then of `unheard_groups`, then of `other_groups`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    group_figures: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    hosts_to_check: Vec<HostsToCheck>,
    /// What each of `named_relays` is charged with.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    charges: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    facts_age: Option<String>,
    /// What the answer waited for.
    #[serde(skip_serializing_if = "Option::is_none")]
    waiting: Option<String>,
    /// For `/v1/trend`. Null if there is no count.
    level: Option<Level>,
    /// What the one host said, if the question is `host == "NAME" && (...)`.
    #[serde(skip_serializing_if = "Option::is_none")]
    verdict: Option<&'static str>,
    tone: Tone,
    split: Split,
    /// If false, `split` is estimated from a sample.
    has_receipts: bool,
    /// Whether every match is saved with the answer.
    has_full_lists: bool,
    /// Whether `hosts` has fewer matches than were counted.
    lists_only_some: bool,
    /// Whether the count needs no "about" or "at least".
    is_whole: bool,
    /// Whether the count is scaled up from a sample.
    is_sample: bool,
    /// Whether the question failed on so many hosts that it has not been answered.
    fails_too_often: bool,
}

impl Explanation {
    pub fn of(answer: &Answer) -> Self {
        let groups = answer.groups.iter().flatten().chain(&answer.unheard_groups);
        let groups = (groups.map(|it| (it.count, it.interval)))
            .chain(answer.other_groups.map(|it| (it.count, it.interval)));
        Self {
            headline: headline(answer),
            listed_status: listed_status(answer),
            figure: figure(answer),
            ranges: ranges(answer),
            at_most: sure_interval(answer).map(|[_, most]| most).filter(|&it| it < ANY_NUMBER),
            likely: likely_interval(answer),
            group_figures: groups
                .map(|(count, range)| group_figure(answer, count, range))
                .collect(),
            hosts_to_check: hosts_to_check(answer),
            charges: answer.named_relays.iter().map(charge).collect(),
            facts_age: facts_age(answer),
            waiting: waiting(answer),
            level: Level::of(answer),
            account: account(answer),
            advice: advice(answer),
            basis: basis(answer),
            about_groups: about_groups(answer),
            verdict: verdict(answer),
            tone: tone(answer),
            split: split(answer),
            has_receipts: has_receipts(answer),
            has_full_lists: has_full_lists(answer),
            lists_only_some: lists_only_some(answer),
            is_whole: is_whole(answer),
            is_sample: is_sample(answer),
            fails_too_often: fails_too_often(answer),
        }
    }
}

/// The sentences that are the same for every answer, for the console.
pub fn fixed_sentences() -> Value {
    let host_states: Map<_, _> =
        HostState::value_variants().iter().map(|&it| (it.name(), host_state(it).into())).collect();
    json!({
        "host_states": host_states,
        "own_rules": OWN_RULES,
        "no_matches": NO_MATCHES,
        "no_answer": NO_ANSWER,
        "out_of_date": OUT_OF_DATE,
        "unproven_relays": UNPROVEN_RELAYS,
        "unheard_stores": UNHEARD_STORES,
        "offences": {
            "forged_witness": offence(Offence::ForgedWitness),
            "dropped_witnesses": offence(Offence::DroppedWitnesses),
        },
    })
}

/// A text that differs for answers with other periods or groupings.
pub fn options_in(answer: &[u8]) -> String {
    #[derive(Default, serde::Deserialize)]
    struct Options {
        since_s: Option<u32>,
        group_by: Option<String>,
    }

    let Options { since_s, group_by } = serde_json::from_slice(answer).unwrap_or_default();
    format!("{since_s:?} {group_by:?}")
}

#[cfg(test)]
mod tests {
    use tallyproof_sketch::{Doubt, NO_HOST_IN_SCOPE, Status};

    use super::*;

    #[test]
    fn every_kind_of_answer_has_its_own_words() {
        let cases = include_str!("cases.json");
        let cases: Value = serde_json::from_str(cases).unwrap();
        for case in cases["cases"].as_array().unwrap() {
            let mut fields = cases["usual"].as_object().unwrap().clone();
            fields.extend(case["answer"].as_object().unwrap().clone());
            let answer: Answer = serde_json::from_value(fields.into()).unwrap();
            let Split { matched, not_matched, failed, unheard, switched_off } = split(&answer);
            let split = [matched, not_matched, failed, unheard, switched_off];
            assert_eq!(headline(&answer), case["headline"]);
            assert_eq!(account(&answer), case["account"]);
            assert_eq!(Value::from(split), case["split"]);
        }
    }

    #[test]
    fn only_hosts_in_scope_are_said_to_be_missing_from_the_count() {
        let cases: Value = serde_json::from_str(include_str!("cases.json")).unwrap();
        let usual: Answer = serde_json::from_value(cases["usual"].clone()).unwrap();
        let scope = tallyproof_sketch::HostCounts { heard: 5, switched_off: 1, ..<_>::default() };
        let answer = Answer { switched_off: 10, in_scope: Some(scope), ..usual };
        assert_eq!(account(&answer), "Not in the count: 1 host switched off.");
    }

    #[test]
    fn not_every_registered_host_was_heard_if_some_outside_the_scope_were_absent() {
        let cases: Value = serde_json::from_str(include_str!("cases.json")).unwrap();
        let usual: Answer = serde_json::from_value(cases["usual"].clone()).unwrap();
        let in_scope = Some(tallyproof_sketch::HostCounts { heard: 5, ..<_>::default() });
        for (switched_off, unheard_count) in [(59, 0), (0, 3)] {
            let answer = Answer { switched_off, unheard_count, in_scope, ..usual.clone() };
            assert_eq!(account(&answer), "Every host that could match was heard.");
        }
    }

    #[test]
    fn one_host_is_said_to_match_or_not_only_on_its_own_word() {
        let cases: Value = serde_json::from_str(include_str!("cases.json")).unwrap();
        let said = |count: u64, hosts: &[&str], warnings: &[&str]| {
            let mut fields = cases["usual"].as_object().unwrap().clone();
            let own = json!({
                "where": r#"host == "a" && (x) || host == "b" && (y)"#, "status": "verified",
                "count": count, "interval": [count, count], "hosts": hosts, "warnings": warnings,
            });
            fields.extend(own.as_object().unwrap().clone());
            verdict(&serde_json::from_value(fields.into()).unwrap()).unwrap()
        };
        assert!(said(1, &["a"], &[]).starts_with("Yes"));
        assert!(!said(1, &["b"], &[]).starts_with("Yes"));
        assert!(said(0, &[], &[]).starts_with("No, "));
        assert!(!said(0, &[], &[NO_HOST_IN_SCOPE]).starts_with("No, "));
    }

    #[test]
    fn a_querier_that_is_out_of_touch_says_so_and_not_that_no_host_matches() {
        let answer = Answer {
            expression: r#"host == "a" && (x)"#.into(),
            status: Status::Incomplete,
            count: Some(0),
            doubts: Some(vec![Doubt::NoMajority, Doubt::EmptyScope]),
            ..Answer::default()
        };
        assert!(headline(&answer).starts_with("This querier was out of touch"));
        assert!(!headline(&answer).contains("no match"), "a host that it knows of may match too");
        assert!(account(&answer).starts_with("There may be hosts"));
        assert!(verdict(&answer).unwrap().ends_with("it may match"));
    }

    fn saved_answer(name: &str) -> Answer {
        let path = format!("{}/../sketch/tests/{name}.answer.json", env!("CARGO_MANIFEST_DIR"));
        serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
    }

    /// The question failed on 18 of its hosts, and two were switched off.
    #[test]
    fn an_answer_of_version_3_is_not_worded_as_if_those_hosts_said_no() {
        let answer = saved_answer("round-4/failing");
        assert_eq!((&*headline(&answer), &*figure(&answer)), ("At least 5 hosts match", "5+"));
        assert_eq!((split(&answer).not_matched, split(&answer).failed), (35, 18));
        assert!(basis(&answer).unwrap().contains("53 that do not, or failed"));
        assert_eq!(ranges(&answer), ["Interval: 5 to 25."]);
        assert_eq!(headline(&saved_answer("round-4/off")), NO_MATCH_HEARD);
    }

    #[test]
    fn a_list_that_is_cut_short_is_not_given_as_the_total() {
        let totals = [Some(543), None].map(|silent_hosts_count| {
            let silent_hosts = vec!["a".into(); 100];
            let answer = Answer { silent_hosts, silent_hosts_count, ..Answer::default() };
            hosts_to_check(&answer).remove(0).total.to_string()
        });
        assert_eq!(totals, ["543", "100 or more"]);
    }

    /// A querier that missed this warning on an earlier leader's answer would save that answer.
    #[test]
    fn an_earlier_queriers_warning_that_it_was_out_of_touch_is_recognised() {
        let warning = "This querier was out of touch with the others. Hosts may have enrolled or \
            switched on without its knowing, so the answer is not saved. Ask another querier.";
        assert!(
            Answer { warnings: vec![warning.into()], ..Answer::default() }.has(Doubt::NoMajority)
        );
    }

    /// The console's tests show this explanation, since no querier now makes such an answer.
    #[test]
    fn an_answer_of_the_first_release_is_explained_as_an_estimate() {
        let cases: Value = serde_json::from_str(include_str!("cases.json")).unwrap();
        let mut fields = cases["usual"].as_object().unwrap().clone();
        fields.extend(cases["first_release"].as_object().unwrap().clone());
        let expected = fields.remove("explanation").unwrap();
        assert_eq!(
            json!(Explanation::of(&serde_json::from_value(fields.into()).unwrap())),
            expected
        );
    }
}
