//! Which rule matched which file on one host.
//!
//! A querier sends the errand with a question that only that host matches. So the request is signed, hidden from
//! relays and taken only once. The host replies over HTTPS, where a long list of paths has room.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tallyproof_indicator_types::{Finding, Match};
use utoipa::ToSchema;

pub const MAX_REPORT_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FindingsRequest {
    /// Counts the requests to this host.
    pub number: u64,
    pub scan_again: bool,
}

/// What an agent sends.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct FindingsReport {
    /// The number of the latest request that it has seen.
    pub request: u64,
    /// Whether another report will follow, once the scans that were asked for have ended.
    pub is_scanning: bool,
    pub findings: Vec<Finding>,
}

/// What a host last reported, for a person to read.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Findings {
    pub progress: Progress,
    /// What `progress` means, if it needs saying.
    pub note: Option<String>,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub asked_at: Option<Timestamp>,
    pub asked_by: Option<String>,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub reported_at: Option<Timestamp>,
    /// Those with matches come first. Empty until the host has reported.
    pub scans: Vec<HostScan>,
    /// What earlier reports named and this one does not, also from machines that had this host's name.
    /// Oldest first, and the first 5,000 of each machine.
    #[serde(default)]
    pub earlier: Vec<EarlierFile>,
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct EarlierFile {
    /// Null for the host's own YARA rules.
    pub indicator: Option<String>,
    pub rule: String,
    pub path: String,
    /// When the last report that named it came.
    #[schema(value_type = String, format = DateTime)]
    pub reported_at: Timestamp,
}

/// How the latest request to the host stands.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[schema(as = FindingsProgress)]
pub enum Progress {
    NeverAsked,
    Waiting,
    Scanning,
    Reported,
    Unanswered,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct HostScan {
    /// Null for the host's own YARA rules, which give the fact `signatures`.
    pub indicator: Option<String>,
    /// As in the fact `indicator_scans`, or `unknown` for an indicator that the report lacks.
    #[schema(example = "found")]
    pub state: String,
    /// What the state means, if it needs saying.
    pub note: Option<String>,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub scanned_at: Option<Timestamp>,
    /// Where the host looks for the indicator, and so what `clean` covers.
    pub covers: Option<String>,
    /// The first place that could not be searched.
    pub stopped_at: Option<String>,
    /// The last that were found. Unless `state` is `found`, they are from an earlier scan.
    pub matches: Vec<Match>,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub matched_at: Option<Timestamp>,
    /// Whether the latest scan listed them all.
    pub has_every_match: bool,
}

impl FindingsReport {
    /// Shortens the largest findings until the report fits in [`MAX_REPORT_BYTES`].
    pub fn new(request: u64, is_scanning: bool, findings: Vec<Finding>) -> Self {
        fn size(value: &impl Serialize) -> usize {
            serde_json::to_vec(value).expect("a report always encodes").len()
        }
        let mut report = Self { request, is_scanning, findings };
        while size(&report) > MAX_REPORT_BYTES {
            let longer = report.findings.iter_mut();
            let longer = longer.filter(|it| !it.matches.is_empty() || it.stopped_at.is_some());
            let Some(largest) = longer.max_by_key(size) else { break };
            largest.has_every_match = false;
            if largest.matches.pop().is_none() {
                largest.stopped_at = None;
            }
        }
        report
    }
}

impl Progress {
    /// Whether a report is on its way.
    pub fn is_under_way(self) -> bool {
        matches!(self, Self::Waiting | Self::Scanning)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_paths_under_one_rule_crowd_out_no_other_finding() {
        let finding = |path: String, matches| Finding {
            matches: vec![Match { rule: "R".into(), path }; matches],
            has_every_match: true,
            ..Finding::default()
        };
        let (long, short) = (finding("\u{1}".repeat(4000), 50), finding("/short".into(), 50));
        let report = FindingsReport::new(1, false, vec![long, short.clone()]);
        assert!(serde_json::to_vec(&report).unwrap().len() <= MAX_REPORT_BYTES);
        assert_eq!(report.findings[1], short);
        assert!(!report.findings[0].has_every_match && !report.findings[0].matches.is_empty());
    }
}
