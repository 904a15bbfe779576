//! Requests for a host's findings, and its reports.
//!
//! Both are rows of the ledger. So any querier can take the report, and it can still be read once the
//! host is unplugged. The rows are under the host's key, which it keeps when it is moved or renamed.

use std::collections::HashSet;

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use tallyproof_api::explain;
use tallyproof_api::findings::{
    EarlierFile, Findings, FindingsReport, FindingsRequest, HostScan, Progress,
};
use tallyproof_api::indicators::Published;
use tallyproof_indicators::Finding;
use tallyproof_ledger::{Change, Changed, Ledger, Revision};
use tallyproof_registry::AgentEntry;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{
    self as tables, FINDINGS as REPORTS, FINDINGS_REQUESTS as REQUESTS, INDICATORS,
};

/// The parts of facts that a report holds, as expressions that read them.
pub const FACTS: [&str; 4] = ["indicators", "indicator_scans", "signatures", "signature_files"];

/// After these times, a request counts as unanswered. A later report is still taken.
const REPORT_WITHIN: SignedDuration = SignedDuration::from_secs(15);
const SCAN_WITHIN: SignedDuration = SignedDuration::from_hours(1);
/// The oldest stay, so that a stolen agent cannot push its files out with new ones.
const MAX_EARLIER_FILES: usize = 5000;

/// A host's rows, in this querier's copy of the ledger.
pub struct Rows {
    key: String,
    asked: Option<Asked>,
    asked_revision: Option<Revision>,
    reported: Option<Reported>,
    reported_revision: Option<Revision>,
}

#[derive(Serialize, Deserialize)]
struct Asked {
    request: FindingsRequest,
    at: Timestamp,
    by: String,
}

#[derive(Serialize, Deserialize)]
struct Reported {
    report: FindingsReport,
    at: Timestamp,
    /// What earlier reports named, and this one does not.
    #[serde(default)]
    earlier: Vec<EarlierFile>,
}

impl Rows {
    pub fn read(ledger: &Ledger, agent: &AgentEntry) -> Result<Self, Refusal> {
        let key = agent.key.0.to_string();
        let (asked, reported) = (ledger.get(REQUESTS, &key)?, ledger.get(REPORTS, &key)?);
        Ok(Self {
            key,
            asked: asked.as_ref().map(tables::decode).transpose()?,
            asked_revision: asked.map(|it| it.revision),
            reported: reported.as_ref().map(tables::decode).transpose()?,
            reported_revision: reported.map(|it| it.revision),
        })
    }

    /// Saves the next request, which the caller must then put to the host.
    pub async fn ask(
        self,
        ledger: &Ledger,
        host: &str,
        by: &str,
        scan_again: bool,
    ) -> Result<FindingsRequest, Refusal> {
        let last = self.asked.as_ref().map(|it| it.request);
        // This request may overtake the last, and its report must not then pass for that scan's.
        let takes_over =
            self.progress() == Progress::Waiting && last.is_some_and(|it| it.scan_again);
        let number = last.map_or(1, |it| it.number + 1);
        let request = FindingsRequest { number, scan_again: scan_again || takes_over };
        let row = tables::encode(&Asked { request, at: tables::now(), by: by.into() });
        let change = tables::audited(by, if scan_again { "host.scan" } else { "host.files" }, host)
            .expect(REQUESTS, &self.key, self.asked_revision)
            .put(REQUESTS, &self.key, row);
        tables::commit(ledger, change, "somebody else is asking this host: try again").await?;
        Ok(request)
    }

    /// Keeps at most two reports for each request, so that a stolen agent cannot flood the ledger.
    pub async fn take(self, ledger: &Ledger, mut report: FindingsReport) -> Result<(), Refusal> {
        report.request = report.request.min(self.asked.map_or(0, |it| it.request.number));
        let order = |report: &FindingsReport| (report.request, !report.is_scanning);
        if order(&report) <= self.reported.as_ref().map_or((0, true), |it| order(&it.report)) {
            return Ok(());
        }
        let mut new = Reported { report, at: tables::now(), earlier: Vec::new() };
        let is_named =
            HashSet::<_>::from_iter(new.files().map(|it| (it.indicator, it.rule, it.path)));
        new.earlier = (self.reported.into_iter().flat_map(Reported::all_files))
            .filter(|it| {
                !is_named.contains(&(it.indicator.clone(), it.rule.clone(), it.path.clone()))
            })
            .take(MAX_EARLIER_FILES)
            .collect();
        let row = tables::encode(&new);
        let change = Change::new().expect(REPORTS, &self.key, self.reported_revision);
        match ledger.change(change.put(REPORTS, &self.key, row), ledger_deadline()).await? {
            Changed::Done(_) => Ok(()),
            Changed::Conflict => Err(Refusal::unavailable("another report came first: try again")),
        }
    }

    /// `former` are the rows of the other machines that have had this host's name, oldest first.
    pub fn findings(self, ledger: &Ledger, mut former: Vec<Self>) -> Result<Findings, Refusal> {
        let mut keys = HashSet::from([self.key.clone()]);
        former.retain(|it| keys.insert(it.key.clone()));
        let former = former.into_iter().flat_map(|it| it.reported).flat_map(Reported::all_files);
        let earlier =
            former.chain(self.reported.iter().flat_map(|it| it.earlier.clone())).collect();
        let (progress, reported_at) = (self.progress(), self.reported.as_ref().map(|it| it.at));
        let scans = self.reported.map(|it| it.scans(ledger)).transpose()?;
        let note = match &scans {
            Some(scans) if scans.is_empty() && progress == Progress::Reported => {
                Some(explain::NO_SCANS)
            }
            _ => explain::progress(progress),
        };
        let (asked_at, asked_by) = self.asked.map(|it| (it.at, it.by)).unzip();
        let (note, scans) = (note.map(String::from), scans.unwrap_or_default());
        Ok(Findings { progress, note, asked_at, asked_by, reported_at, scans, earlier })
    }

    fn progress(&self) -> Progress {
        let Some(Asked { request, at, .. }) = &self.asked else { return Progress::NeverAsked };
        let report = self.reported.as_ref().map(|it| &it.report);
        let waited = Timestamp::now().duration_since(*at);
        match report.filter(|it| it.request == request.number) {
            Some(report) if !report.is_scanning => Progress::Reported,
            Some(_) if waited < SCAN_WITHIN => Progress::Scanning,
            None if waited < REPORT_WITHIN => Progress::Waiting,
            _ => Progress::Unanswered,
        }
    }
}

impl Reported {
    fn files(&self) -> impl Iterator<Item = EarlierFile> {
        self.report.findings.iter().flat_map(|finding| {
            finding.matches.iter().map(|it| EarlierFile {
                indicator: finding.indicator.clone(),
                rule: it.rule.clone(),
                path: it.path.clone(),
                reported_at: self.at,
            })
        })
    }

    fn all_files(self) -> Vec<EarlierFile> {
        self.earlier.iter().cloned().chain(self.files()).collect()
    }

    /// An indicator in force that the report lacks is listed too, lest the host look clean.
    fn scans(self, ledger: &Ledger) -> Result<Vec<HostScan>, Refusal> {
        let mut findings = self.report.findings;
        for Published { name, withdrawn, .. } in tables::all(ledger, INDICATORS)? {
            let indicator = Some(name);
            if withdrawn.is_none() && findings.iter().all(|it| it.indicator != indicator) {
                findings.push(Finding { indicator, state: "unknown".into(), ..Finding::default() });
            }
        }
        findings.sort_by_key(|it| (it.state != "found", it.matches.is_empty()));
        let time = |age_s: u32| self.at - SignedDuration::from_secs(age_s.into());
        let scan = |finding: Finding| HostScan {
            note: explain::finding(&finding),
            indicator: finding.indicator,
            state: finding.state,
            scanned_at: finding.age_s.map(time),
            covers: Some(finding.covers).filter(|it| !it.is_empty()),
            stopped_at: finding.stopped_at,
            matched_at: finding.matches_age_s.filter(|_| !finding.matches.is_empty()).map(time),
            matches: finding.matches,
            has_every_match: finding.has_every_match,
        };
        Ok(findings.into_iter().map(scan).collect())
    }
}
