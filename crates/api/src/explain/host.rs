//! The sentences about one host.

use tallyproof_indicator_types::{Finding, MAX_MATCHES};
use tallyproof_sketch::{Answer, Doubt, Status};

use crate::findings::Progress;
use crate::hosts::HostState;

pub const OWN_RULES: &str = "its own rules";
pub const NO_MATCHES: &str = "It matches no monitor, and none of the answers that were searched.";
pub const NO_SCANS: &str = "It scans for nothing: no indicator is in force, and it has no rules.";

pub fn host_state(state: HostState) -> &'static str {
    match state {
        HostState::On => "It is answering questions.",
        HostState::SwitchedOff => {
            "It gave notice that it was switching off. Malware can stop an agent too."
        }
        HostState::Unheard => "It is silent, and gave no notice. It may be down, or hidden.",
        HostState::CutOff => {
            "It is running, but its answers do not arrive: suspect a firewall, or its relays."
        }
        HostState::Away => "It has long been silent, or its store is down, so it is taken for off.",
        HostState::Dormant => "It was expired, and is back at its next check-in. It may match.",
        HostState::Expired => {
            "It was expired and lost its key, so it is asked nothing. It may match: readmit or revoke it."
        }
        HostState::Revoked => "It has left the fleet, and is asked nothing.",
    }
}

/// `question` must compile by itself. Otherwise it could close the bracket, and reach other hosts.
pub fn of_one_host(host: &str, question: &str) -> String {
    // A comment on the last line would swallow the bracket.
    let end = if question.lines().last().is_some_and(|it| it.contains("//")) { "\n" } else { "" };
    format!("host == {} && ({question}{end})", serde_json::json!(host))
}

/// What one host said to a question from [`of_one_host`].
pub fn verdict(answer: &Answer) -> Option<&'static str> {
    let (host, rest) = answer.expression.strip_prefix("host == \"")?.split_once('"')?;
    rest.starts_with(" && (").then_some(match (answer.count, answer.interval) {
        _ if answer.hosts.iter().chain(&answer.withheld_hosts).any(|it| it == host) => {
            match (rest == " && (true)", answer.has_no_group_value()) {
                (true, true) => "It answered, but cannot give that value",
                (true, false) => "It answered",
                (false, true) => "Yes, it matches, but it cannot give that value",
                (false, false) => "Yes, it matches",
            }
        }
        _ if answer.has(Doubt::EmptyScope) && !answer.has(Doubt::NoMajority) => {
            "No enrolled host of this name could match"
        }
        _ if answer.failed_count > 0 => "The question failed on it, so it may match",
        (Some(0), Some([0, 0])) if answer.status == Status::Verified => "No, it does not match",
        _ if answer.in_scope.is_some_and(|it| it.switched_off > 0) => {
            "It is switched off, so its answer is not known, and it may match"
        }
        _ => "Its answer is not known, so it may match",
    })
}

pub fn progress(progress: Progress) -> Option<&'static str> {
    Some(match progress {
        Progress::NeverAsked => "Nobody has asked this host for its files yet.",
        Progress::Waiting => "Waiting for the host's report.",
        Progress::Scanning => "It is scanning again. Until it has, these are its earlier results.",
        Progress::Reported => return None,
        Progress::Unanswered => {
            "It did not reply to the last request. If it is on, its agent may be too old, or \
             unable to reach the queriers over HTTPS."
        }
    })
}

/// What an analyst might otherwise misread in a finding.
pub fn finding(finding: &Finding) -> Option<String> {
    let state = match &*finding.state {
        "found" if finding.has_every_match => return None,
        "found" => {
            return Some(format!(
                "Other files may match too. Scanning again lists up to {MAX_MATCHES} of those that \
                 the agent can read."
            ));
        }
        "clean" => None,
        "pending" => Some("Its scan has not ended."),
        "unreadable" => Some("It could not read everything, so it may not be clean."),
        "outside_limits" => Some("The host's limits kept it from looking everywhere."),
        "too_large" => Some("A file was too large for a rule to judge, or to hash in time."),
        "undecided" => {
            Some("Whether a file matches depends on the version of YARA, or on a damaged header.")
        }
        "out_of_time" => Some("The scan ran out of time, and carries on at the next."),
        "failed" => Some("The scanner failed. The agent's log says why."),
        _ => Some("It did not have this indicator when it reported."),
    };
    let earlier = (!finding.matches.is_empty()).then_some("An earlier scan found these files.");
    let sentences: Vec<_> = state.into_iter().chain(earlier).collect();
    (!sentences.is_empty()).then(|| sentences.join(" "))
}
