use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::Args;
use tallyproof_api::explain;
use tallyproof_files as files;
use tallyproof_registry::{Bytes, Registry};
use tallyproof_sketch::Evidence;

use super::hunt::rows;
use super::terminal::{
    DIM, GREEN, RED, YELLOW, harmless, paint, print, print_json, with_progress, wrap,
};
use super::trust::{RETIRED, Signer, Verified, trusted_key};
use super::{display, late, report, saved};

/// Check a report, an answer's evidence or a hunt's rows, offline
///
/// Checks every signature, and works out the count and status again. Exits with 0 if the evidence
/// is valid, and 1 if it is rejected. That proves the matches that signed. It cannot prove that the
/// querier left none out.
///
/// Anyone can make a registry, and evidence that is valid under it. So give --fleet-key, or compare
/// the key that is printed with the one that you know.
#[derive(Args)]
#[command(after_help = "Examples:
  tallyproof verify report.html --fleet-key HEX
  tallyproof answer evidence ID --output evidence.json --extract fleet.json
  tallyproof verify evidence.json --fleet fleet.json --fleet-key HEX")]
pub struct Verify {
    /// The file from `tallyproof report`, `answer evidence`, `hunt export` or the console
    evidence: PathBuf,
    /// The signed registry or this answer's extract of it, from `tallyproof answer evidence` or
    /// /v1/fleet. A report has its own, and everything else needs this
    #[arg(long, value_name = "FILE")]
    fleet: Option<PathBuf>,
    /// Reject the evidence unless the fleet has used this key, which endorses any later one. If a key
    /// was stolen, give one from after the theft. Evidence that an earlier key signed is rejected
    #[arg(long, value_name = "HEX")]
    fleet_key: Option<Bytes<32>>,
    /// Also check the answer's late record, from `tallyproof answer evidence --late`
    #[arg(long, value_name = "FILE", requires = "fleet")]
    late: Option<PathBuf>,
    /// Check only a report's evidence, and not its words. Write the page that the evidence supports
    /// to this file. This opens a report that another release has worded differently
    #[arg(long, value_name = "FILE", conflicts_with = "fleet")]
    redraw: Option<PathBuf>,
    /// List every host, store and relay that the answer names
    #[arg(long)]
    all: bool,
    /// Print the answer that the evidence supports, the `fleet_key` and the key that signed, as JSON
    #[arg(long)]
    json: bool,
}

impl Verify {
    pub fn run(self) -> Result<ExitCode> {
        let Some(fleet) = &self.fleet else { return self.run_on_report() };
        if rows::are_in(&self.evidence) {
            match with_progress("Checking", || self.check_rows(fleet)) {
                Ok(proven) if self.json => print_json(&serde_json::to_vec(&proven)?)?,
                Ok(proven) => print(proven.lines())?,
                Err(error) => return Ok(reject(&error)),
            }
            return Ok(ExitCode::SUCCESS);
        }
        match with_progress("Checking", || self.check(fleet)) {
            Ok(verified) if self.json => print_json(&serde_json::to_vec(&verified)?)?,
            Ok(Verified { answer, signer, late, .. }) => {
                let (id, witnesses) = (answer.id, answer.witnesses);
                print([paint(GREEN, format!("Valid evidence for {id}: {witnesses} witnesses"))])?;
                print(self.about_keys(&[signer]))?;
                print(explain::basis(&answer).iter().flat_map(|text| wrap("", text.split(' '))))?;
                print([String::new()])?;
                print(saved::provenance(&answer))?;
                display::answer(&answer, None, self.all)?;
                late.iter().try_for_each(|it| late::show(it, &answer, self.all))?;
            }
            Err(error) => return Ok(reject(&error)),
        }
        Ok(ExitCode::SUCCESS)
    }

    fn run_on_report(&self) -> Result<ExitCode> {
        let check = || {
            let page = files::read_text(&self.evidence)?;
            let checked = match self.redraw {
                Some(_) => report::check_evidence(&page, self.fleet_key),
                None => report::check_page(&page, self.fleet_key),
            };
            checked.with_context(named(&self.evidence))
        };
        let checked = match with_progress("Checking", check) {
            Ok(checked) => checked,
            Err(error) => return Ok(reject(&error)),
        };
        let contents = checked.contents();
        let verdict = match &self.redraw {
            None => format!("Valid report: {contents}. The page shows what its evidence supports."),
            Some(file) => {
                report::write(file, &checked)?;
                let file = file.display();
                format!(
                    "Valid evidence for {contents}. The page was not checked: read {file} instead."
                )
            }
        };
        if self.json {
            print_json(&serde_json::to_vec(&checked)?)?;
        } else {
            print([paint(GREEN, verdict)])?;
            print(self.about_keys(&checked.signers()))?;
            print(report::lines(&checked))?;
        }
        Ok(ExitCode::SUCCESS)
    }

    fn about_keys(&self, signers: &[Signer]) -> Vec<String> {
        let mut lines =
            Vec::from_iter(signers.first().map(|it| format!("Fleet key: {}", it.fleet_key)));
        for &Signer { fleet_key, signed_by, signer_retired, .. } in signers {
            let is_news = signed_by != fleet_key || signers.len() > 1;
            lines.extend(is_news.then(|| format!("Signed by: {signed_by}")));
            lines.extend(signer_retired.then(|| paint(YELLOW, RETIRED)));
        }
        let advice =
            "Any registry is trusted unless you give --fleet-key: check that this is yours.";
        lines.extend(self.fleet_key.is_none().then(|| paint(DIM, advice)));
        lines
    }

    fn check_rows(&self, fleet: &Path) -> Result<rows::Proven> {
        ensure!(self.late.is_none(), "a hunt has no late record");
        let registry =
            Registry::from_signed_json(&files::read(fleet)?).with_context(named(fleet))?;
        let fleet_key = trusted_key(registry.keys(), self.fleet_key).with_context(named(fleet))?;
        rows::verify(&self.evidence, &registry, fleet_key).with_context(named(&self.evidence))
    }

    fn check(&self, fleet: &Path) -> Result<Verified> {
        let evidence = files::read(&self.evidence)?;
        ensure!(
            !evidence.starts_with(b"<!doctype"),
            "a report has its own registry: leave out --fleet"
        );
        let registry =
            Evidence::read_registry(&files::read(fleet)?, &evidence).with_context(named(fleet))?;
        trusted_key(registry.keys(), self.fleet_key).with_context(named(fleet))?;
        let verified = Verified::check(&evidence, &registry, self.fleet_key)
            .with_context(named(&self.evidence))?;
        let Some(late) = &self.late else { return Ok(verified) };
        verified.with_late(&files::read(late)?, &evidence, &registry).with_context(named(late))
    }
}

fn named(file: &Path) -> impl FnOnce() -> String {
    move || file.display().to_string()
}

fn reject(error: &anyhow::Error) -> ExitCode {
    anstream::eprintln!("{} {}", paint(RED.bold(), "rejected:"), harmless(&format!("{error:#}")));
    ExitCode::FAILURE
}
