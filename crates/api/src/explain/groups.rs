//! The sentences about an answer's groups.

use tallyproof_sketch::{Answer, GroupsSummary, MAX_GROUPS, Status};

use super::reading::lists_only_some;
use crate::figures::{floor_or_count, number, plural};

pub fn are_groups_estimated(answer: &Answer) -> bool {
    answer.is_before_version_5() && answer.groups_exact != Some(true) && lists_only_some(answer)
}

/// One group's count in a table.
pub fn group_figure(answer: &Answer, count: u64, [_, most]: [u64; 2]) -> String {
    match are_groups_estimated(answer) {
        true => format!("~{}", number(count)),
        false => floor_or_count(Some(count), most == count),
    }
}

/// How to read the groups, if there are any.
pub fn about_groups(answer: &Answer) -> Option<String> {
    let groups = answer.groups.as_deref()?;
    if groups.is_empty() && answer.unheard_groups.is_empty() {
        return None;
    }
    let mut remarks = vec![match are_groups_estimated(answer) {
        true => format!(
            "Estimated from a random {} of the matches, so a rare value may be missing.",
            answer.hosts.len()
        ),
        false => "Counted host by host.".into(),
    }];
    if answer.status != Status::Verified {
        remarks.push("Any of these may be low.".into());
    } else if groups.iter().any(|it| it.interval[0] < it.interval[1]) {
        let sure = if are_groups_estimated(answer) { "is 95% sure, and " } else { "" };
        remarks.push(format!("Each range {sure}allows for the hosts that gave no verdict."));
    }
    if !answer.unheard_groups.is_empty() {
        remarks.push("Where the count is 0, some hosts gave no verdict, and may match.".into());
    }
    if answer.unheard_groups.len() == MAX_GROUPS {
        remarks.push(format!("Only {MAX_GROUPS} of those are listed, the least known first."));
    }
    if let Some(others) = answer.other_groups {
        let more = plural(others.values as u64, "more value");
        remarks.push(format!("Only the largest {} are listed, and not {more}.", groups.len()));
    }
    if let Some(unnamed) = answer.unnamed_groups.filter(|&it| it > 0) {
        remarks.push(format!(
            "The text of {} was not fetched: there were too many, or no host sent it. Ask the hosts \
             of an unnamed value again.",
            plural(unnamed, "value")
        ));
    }
    if answer.is_before_version_5() && groups.iter().any(|it| it.cut && it.digest.is_none()) {
        remarks.push("A value with … was cut off, and stands for all that start so.".into());
    }
    if groups.iter().any(|it| it.cut && it.value.as_str().is_some_and(|it| it.starts_with('['))) {
        remarks.push(
            "A list also ends with … if the host has a gap in it, and may lack items.".into(),
        );
    }
    if groups.iter().any(|it| it.digest.is_some()) {
        remarks.push("The digits after # tell long values apart that start alike.".into());
    }
    if groups.iter().any(|it| it.failed && !it.too_old) {
        let or_list = if answer.lists.is_empty() { "" } else { ", or a list had yet to arrive" };
        remarks.push(format!(
            "Where it failed, a fact was missing, had a gap or was of the wrong type{or_list}."
        ));
    }
    remarks.extend(answer.groups_summary.as_ref().and_then(about_summary));
    Some(remarks.join(" "))
}

fn about_summary(&GroupsSummary { hosts, left_out, .. }: &GroupsSummary) -> Option<String> {
    let (some, all) = (number(hosts), number(hosts + left_out));
    (left_out > 0).then(|| {
        format!(
            "The sum and the other figures are of the {some} of {all} matches that gave a number."
        )
    })
}
