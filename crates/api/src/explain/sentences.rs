//! The sentences about an answer.

use tallyproof_sketch::{Answer, Doubt, NamedRelay, Offence, Status};

use super::reading::{
    NEARLY_ALL, Split, Total, fails_too_often, has_full_lists, has_receipts, is_sample, is_whole,
    split, unheard_stores_that_matter,
};
use crate::figures::{floor_or_count, number, percent, plural, roughly, upper_first};

/// A share of the fleet below this is shown as a number of hosts instead of a percentage.
const NOTABLE_SHARE: f64 = 0.01;

/// Up to this share of the fleet, hosts that are away do not explain a suspect answer.
const USUAL_SILENCE: f64 = 0.1;

pub const NO_ANSWER: &str = "No answer from the fleet";
pub(super) const NO_MATCH_HEARD: &str = "No match among the hosts that could answer";
pub(super) const NONE_IS_ON: &str = "Nothing is known: none of the hosts that could match is on";
pub const UNPROVEN_RELAYS: &str = "A dead relay or a firewall can look the same.";
pub const OUT_OF_DATE: &str = "This may be out of date, since no querier could confirm it. Too \
    few may be in touch with each other, or their leader may have just changed.";

/// The question with its options, as they would be given to `ask`.
pub fn question(answer: &Answer) -> String {
    let by = answer.group_by.as_ref().map(|by| format!("  --by {by}")).unwrap_or_default();
    let since = answer.since_s.map(|it| format!("  --since {}", crate::period::as_typed(it)));
    format!("{}{by}{}", answer.expression, since.unwrap_or_default())
}

/// Which part of an answer the evidence proves, and which rests on the querier's word.
pub fn basis(answer: &Answer) -> Option<String> {
    let count = answer.count.filter(|_| has_full_lists(answer))?;
    let mut text = match answer.hosts.len() as u64 {
        _ if count == 0 => "There is no match for the evidence to prove.".into(),
        signed if count == signed => "Every listed match signed the evidence.".into(),
        signed => {
            format!("Of the {} matches, {} signed the evidence.", number(count), number(signed))
        }
    };
    if let (Some(matches), Some(others)) = (answer.estimate, answer.complement_estimate) {
        let [matches, others] = [matches, others].map(number);
        let has_failures = answer.is_before_version_4() && answer.error_share > 0.0;
        let or_failed = if has_failures { ", or failed" } else { "" };
        text += &format!(
            " The witnesses alone give estimates of {matches} that match and {others} that do \
             not{or_failed}."
        );
    }
    Some(text + " The rest is the querier's word, including that it left out no match.")
}

pub fn status(answer: &Answer) -> &'static str {
    match answer.status {
        Status::Verified => "verified",
        Status::Suspect => "suspect",
        Status::Incomplete => "incomplete",
        Status::Refused => "refused",
    }
}

/// The status in a table, where the warnings are not shown.
pub fn listed_status(answer: &Answer) -> String {
    let warning = if answer.warnings.is_empty() { "" } else { ", with a warning" };
    format!("{}{warning}", status(answer))
}

/// Says "No host matches" only if every host answered no. For any other count of zero, the headline
/// starts with what is unknown.
pub fn headline(answer: &Answer) -> String {
    let Some(count) = answer.count else { return NO_ANSWER.into() };
    let awaits_list = answer.lacking_count * 2 > answer.failed_count;
    let matches = match count {
        0 if answer.error_share >= NEARLY_ALL && !awaits_list => {
            "the question failed on nearly all the rest".into()
        }
        0 => "no match among the rest".into(),
        _ if is_sample(answer) => format!("about {} hosts match", number(count)),
        _ => hosts_match(count, is_whole(answer)),
    };
    match answer.status {
        Status::Suspect if is_much_withheld(answer) => withholding(answer),
        Status::Suspect => format!("{}; {matches}", absence(answer)),
        Status::Incomplete if awaits_list => {
            format!("A list has yet to reach {}; {matches}", plural(answer.lacking_count, "host"))
        }
        _ if answer.error_share >= NEARLY_ALL => "The question failed on nearly every host".into(),
        _ if fails_too_often(answer) => {
            format!("The question failed on {}; {matches}", plural(split(answer).failed, "host"))
        }
        Status::Incomplete if answer.has(Doubt::NoMajority) && count > 0 => {
            format!("This querier was out of touch; {matches}")
        }
        Status::Incomplete if answer.has(Doubt::NoMajority) => {
            "This querier was out of touch, so it cannot rule a match out".into()
        }
        Status::Incomplete if answer.cause() == Some(Doubt::NoneHeardInScope) => NONE_IS_ON.into(),
        Status::Incomplete if answer.cause() == Some(Doubt::RegistryIncomplete) => {
            format!("The registry may lack hosts; {matches}")
        }
        Status::Incomplete if answer.cause() == Some(Doubt::AddressesLost) => {
            format!("The unheard hosts could not yet be asked without relays; {matches}")
        }
        Status::Incomplete if count == 0 => "Time ran out before any match was proven".into(),
        Status::Incomplete => format!("Time ran out; so far, {matches}"),
        _ if count > 0 => upper_first(&matches) + &lacking_stores(answer),
        _ if unheard_stores_that_matter(answer) > 0 => {
            format!("No match was found{}", lacking_stores(answer))
        }
        _ if is_whole(answer) && gaps(answer).is_empty() => "No host matches".into(),
        _ => NO_MATCH_HEARD.into(),
    }
}

pub(super) fn hosts_match(count: u64, is_whole: bool) -> String {
    let bound = if is_whole { "" } else { "at least " };
    let verb = if count == 1 { "matches" } else { "match" };
    format!("{bound}{} {verb}", plural(count, "host"))
}

/// The count in a table, where there is no room for words.
pub fn figure(answer: &Answer) -> String {
    match answer.count {
        Some(count) if is_sample(answer) => format!("~{}", number(count)),
        count => floor_or_count(count, is_whole(answer)),
    }
}

/// How old the facts behind the answer can be, unless it read only labels.
pub fn facts_age(answer: &Answer) -> Option<String> {
    let age = match answer.facts_age_s.filter(|&age_s| age_s > 0)? {
        age_s @ ..120 => format!("{age_s} s"),
        age_s => format!("{} min", age_s.div_ceil(60)),
    };
    Some(format!("at most {age} old"))
}

/// About a name in a question that no host is known to have.
pub fn unknown_fact(name: &str, nearest: Option<&str>) -> String {
    let guess = nearest.map(|name| format!(" Did you mean `{name}`?")).unwrap_or_default();
    format!("No fact named `{name}` is known.{guess}")
}

fn lacking_stores(answer: &Answer) -> String {
    match unheard_stores_that_matter(answer) {
        0 => String::new(),
        1 => ", but 1 whole store was not heard".into(),
        stores => format!(", but {} whole stores were not heard", number(stores)),
    }
}

/// The line beside the count, which says what the count leaves out.
pub fn account(answer: &Answer) -> String {
    let ruled_out = answer.not_asked + answer.unheard_count + answer.switched_off + answer.dormant;
    match gaps(answer).join(", ") {
        gaps if !gaps.is_empty() => format!("Not in the count: {gaps}."),
        _ if answer.has(Doubt::NoMajority) || answer.has(Doubt::RegistryIncomplete) => {
            "There may be hosts that this querier does not know of.".into()
        }
        _ if ruled_out > 0 || !all_gaps(answer).is_empty() => {
            "Every host that could match was heard.".into()
        }
        _ if has_receipts(answer) => "Every registered host was heard.".into(),
        _ => "No host was seen to be missing, but only a sample was checked.".into(),
    }
}

/// Hosts that gave no verdict are no gap if the answer has ruled out all of them by their labels.
fn gaps(answer: &Answer) -> Vec<String> {
    if answer.certain == Some(true) { Vec::new() } else { all_gaps(answer) }
}

fn all_gaps(answer: &Answer) -> Vec<String> {
    let Split { failed, unheard, switched_off, .. } = split(answer);
    // Hosts that their labels rule out are missing from no count.
    let (unheard, away, switched_off) =
        answer.in_scope.map_or((unheard, answer.away, switched_off), |it| {
            (it.silent(), it.away.into(), it.switched_off.into())
        });
    // Only the whole fleet's figure is known.
    let cut_off = if unheard >= answer.unheard_count { answer.cut_off } else { 0 };
    let hosts = |hosts| match has_receipts(answer) {
        true => plural(hosts, "host"),
        false => format!("about {} hosts", roughly(hosts)),
    };
    let [were_matches, off_were_matches] = Total::of_earlier_matches(answer).map(|total| {
        (total != Total::Exactly(0)).then(|| format!("{total} matched this or another question"))
    });
    let stores = answer.unheard_stores.len() as u64;
    let stores = (stores > 0).then(|| plural(stores, "whole store"));
    let [away, cut_off] = [(away, "away"), (cut_off, "cut off")]
        .map(|(hosts, state)| (hosts > 0).then(|| format!("{} {state}", number(hosts))));
    let part = |count, what, details: &[Option<String>]| {
        let details = details.iter().flatten().cloned().collect::<Vec<_>>().join(", ");
        match (count, details.is_empty()) {
            (0, true) => None,
            (0, false) => Some(format!("some hosts {what} ({details})")),
            (_, true) => Some(format!("{} {what}", hosts(count))),
            (_, false) => Some(format!("{} {what} ({details})", hosts(count))),
        }
    };
    // In answers from the first release the estimated parts may not add up, so a remainder counts
    // as unheard only if the answer reports silence.
    let unheard = if answer.silent_share > 0.0 || answer.count.is_none() { unheard } else { 0 };
    // A count from receipts includes the withheld matches.
    let withheld = if has_full_lists(answer) { 0 } else { answer.withheld_hosts.len() as u64 };
    let withheld = (withheld > 0).then(|| match is_sample(answer) {
        true => format!("{} of the matches withheld", percent(withheld_share(answer))),
        false => format!("{} withheld", plural(withheld, "matching host")),
    });
    let parts = [
        withheld,
        part(unheard, "unheard", &[away, cut_off, stores, were_matches]),
        part(switched_off, "switched off", &[off_were_matches]),
        part(failed, "on which the question failed", &[]),
        part(answer.dormant, "dormant", &[]),
        part(answer.unregistered, "that the registry lacks", &[]),
    ];
    parts.into_iter().flatten().collect()
}

fn withheld_share(answer: &Answer) -> f64 {
    let withheld = answer.withheld_hosts.len();
    withheld as f64 / (withheld + answer.hosts.len()).max(1) as f64
}

/// Whether a suspect answer is better explained by withheld witnesses than by unheard hosts.
fn is_much_withheld(answer: &Answer) -> bool {
    withheld_share(answer) > answer.silent_share.min(0.1)
}

fn withholding(answer: &Answer) -> String {
    let matched = split(answer).matched;
    let say = if matched == 1 { "says that it matches" } else { "say that they match" };
    let share = match answer.hosts.len() {
        0 => "no witness arrived".into(),
        _ => format!("{} of the witnesses never arrived", percent(withheld_share(answer))),
    };
    format!("{} {say}, but {share}", plural(matched, "host"))
}

fn absence(answer: &Answer) -> String {
    let Answer { registered, switched_off, unheard_count: unheard, silent_share, .. } = *answer;
    let absent = (switched_off + unheard) as f64 / registered.max(1) as f64;
    let away = answer.away as f64 / registered.max(1) as f64;
    if switched_off > unheard && (absent > 0.5 || unheard == 0) {
        format!("{} of the fleet is switched off or unheard", percent(absent))
    } else if silent_share - away >= NOTABLE_SHARE || silent_share > USUAL_SILENCE {
        format!("No answer from {} of the fleet", percent(silent_share))
    } else if unheard == 0 || !answer.silent_hosts.is_empty() {
        "No answer from hosts that matched this or another question".into()
    } else {
        format!("No answer from {}", plural(unheard, "host"))
    }
}

pub fn advice(answer: &Answer) -> &'static str {
    match answer.status {
        Status::Suspect if is_much_withheld(answer) => {
            "Relays may be hiding an outbreak. Treat the withheld hosts as matches."
        }
        Status::Suspect => "Treat the missing hosts as unknown, not as clean.",
        _ if fails_too_often(answer) => "A host that fails is not a host that said no.",
        Status::Verified if answer.silent_share > 0.0 => {
            "Every witness is valid, and no more hosts are unheard than is tolerated."
        }
        Status::Verified => "Every witness is valid.",
        Status::Incomplete | Status::Refused => "Do not rely on this count.",
    }
}

pub fn offence(offence: Offence) -> &'static str {
    match offence {
        Offence::ForgedWitness => "signed a forged witness",
        Offence::DroppedWitnesses => "is down, or drops witnesses",
    }
}

pub fn charge(named: &NamedRelay) -> String {
    match (named.offence, named.proven) {
        (it, true) => format!("{} (proven)", offence(it)),
        (Offence::ForgedWitness, false) => "sent a forged witness (unproven)".into(),
        (it, false) => format!("{} (unproven)", offence(it)),
    }
}
