//! What an answer means, in plain words. The console's `reading.js` says the same.

use tallyproof_sketch::{Answer, NamedRelay, Offence, Status};

use super::terminal::{number, percent};

/// From this share of failures up, the question is more likely at fault than the hosts.
const NEARLY_ALL: f64 = 0.9;

/// The registered hosts, by what they said. The last three are scaled up from the roll call.
#[derive(Debug, PartialEq)]
pub struct Split {
    pub matched: u64,
    pub not_matched: u64,
    pub failed: u64,
    pub unheard: u64,
}

pub fn split(answer: &Answer) -> Split {
    let (matched, complement) = (answer.count.unwrap_or(0), answer.complement.unwrap_or(0));
    let heard = matched + complement;
    let failed = complement.min((answer.error_share * heard as f64).round() as u64);
    let unheard = answer.registered.saturating_sub(heard);
    Split { matched, not_matched: complement - failed, failed, unheard }
}

pub fn fails_nearly_everywhere(answer: &Answer) -> bool {
    answer.error_share >= NEARLY_ALL
}

pub fn status(answer: &Answer) -> &'static str {
    match answer.status {
        Status::Verified => "verified",
        Status::Suspect => "suspect",
        Status::Incomplete => "incomplete",
        Status::Refused => "refused",
    }
}

/// Says "no host matches" only when the fleet said so. Any other zero leads with what is unknown.
pub fn headline(answer: &Answer) -> String {
    let Some(count) = answer.count else { return "No answer from the fleet".into() };
    let unsure = answer.silent_share > 0.0 || answer.error_share > 0.0;
    let matches = match (count, answer.exact) {
        (0, _) => "no match among the rest".into(),
        (1, true) => "1 host matches".into(),
        (_, true) => format!("{} hosts match", number(count)),
        (_, false) => format!("about {} hosts match", number(count)),
    };
    match answer.status {
        Status::Suspect if answer.silent_share > 0.0 => {
            format!("No answer from {} of the fleet; {matches}", percent(answer.silent_share))
        }
        Status::Suspect if count == 0 => "No answer from hosts that matched before".into(),
        Status::Suspect => format!("No answer from hosts that matched before; {matches}"),
        _ if fails_nearly_everywhere(answer) => "The question failed on nearly every host".into(),
        Status::Incomplete if count == 0 => "Time ran out before any match was found".into(),
        Status::Incomplete => format!("Time ran out; so far, {matches}"),
        _ if count == 0 && (unsure || !answer.unheard_stores.is_empty()) => {
            "No match among the hosts that could answer".into()
        }
        _ if count == 0 => "No host matches".into(),
        _ => matches.replacen("about", "About", 1),
    }
}

pub fn advice(answer: &Answer) -> &'static str {
    match answer.status {
        Status::Suspect => {
            "Treat the silent hosts as unknown, not as clean. `tallyproof stores` and \
             `tallyproof relays` show who is out of reach."
        }
        _ if fails_nearly_everywhere(answer) => {
            "A host that fails is not a host that said no. Check the facts' names and types."
        }
        Status::Verified if answer.silent_share > 0.0 => {
            "Every witness is valid, and no more hosts are silent than may be offline at any time."
        }
        Status::Verified => "Every witness is valid, and the fleet is accounted for.",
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
    format!("{} ({})", offence(named.offence), if named.proven { "proven" } else { "unproven" })
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    /// The console's tests read the same file, so the two cannot drift apart.
    #[test]
    fn every_kind_of_answer_reads_as_it_does_in_the_console() {
        let cases = include_str!("../../../tests/console/readings.json");
        let cases: Value = serde_json::from_str(cases).unwrap();
        for case in cases["cases"].as_array().unwrap() {
            let mut fields = cases["usual"].as_object().unwrap().clone();
            fields.extend(case["answer"].as_object().unwrap().clone());
            let answer: Answer = serde_json::from_value(fields.into()).unwrap();
            let Split { matched, not_matched, failed, unheard } = split(&answer);
            assert_eq!(headline(&answer), case["headline"]);
            assert_eq!(Value::from([matched, not_matched, failed, unheard]), case["split"]);
        }
    }
}
