use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::{Deserialize, Serialize};
use tallyproof_api::explain;
use tallyproof_files as files;
use tallyproof_registry::{Bytes, PublicKey, Registry};
use tallyproof_sketch::{Answer, HostLists, HostState, LateRecord};

use super::hunt::rows;
use super::terminal::{
    DIM, GREEN, RED, YELLOW, harmless, paint, print, print_json, with_progress, wrap,
};
use super::{display, late, saved};

/// Check an answer's evidence or a hunt's rows, offline
///
/// Checks every signature, and works out the count and status again. Exits with 0 if the evidence
/// is valid, and 1 if it is rejected. That proves the matches that signed. It cannot prove that the
/// querier left none out.
///
/// Anyone can make a registry, and evidence that is valid under it. So give --fleet-key, or compare
/// the key that is printed with the one that you know.
#[derive(Args)]
#[command(after_help = "Example:
  tallyproof answer evidence ID --output evidence.json --fleet fleet.json
  tallyproof verify evidence.json --fleet fleet.json --fleet-key HEX")]
pub struct Verify {
    /// The file from `tallyproof answer evidence`, `hunt export` or the console
    evidence: PathBuf,
    /// The signed registry, from `tallyproof answer evidence --fleet` or /v1/fleet
    #[arg(long, value_name = "FILE")]
    fleet: PathBuf,
    /// Reject the evidence unless the fleet has used this key, which endorses any later one. If a key
    /// was stolen, give one from after the theft. Evidence that an earlier key signed is rejected
    #[arg(long, value_name = "HEX")]
    fleet_key: Option<Bytes<32>>,
    /// Also check the answer's late record, from `tallyproof answer evidence --late`
    #[arg(long, value_name = "FILE")]
    late: Option<PathBuf>,
    /// List every host, store and relay that the answer names
    #[arg(long)]
    all: bool,
    /// Print the answer that the evidence supports, the `fleet_key` and the key that signed, as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Verified {
    #[serde(flatten)]
    answer: Answer,
    fleet_key: Bytes<32>,
    signed_by: Bytes<32>,
    signer_retired: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    late: Option<LateRecord>,
}

/// Evidence of every version has this.
#[derive(Deserialize)]
struct Dated {
    registry_version: u32,
}

impl Verify {
    pub fn run(self) -> Result<ExitCode> {
        if rows::are_in(&self.evidence) {
            match with_progress("Checking", || self.check_rows()) {
                Ok(proven) if self.json => print_json(&serde_json::to_vec(&proven)?)?,
                Ok(proven) => print(proven.lines())?,
                Err(error) => return Ok(reject(&error)),
            }
            return Ok(ExitCode::SUCCESS);
        }
        match with_progress("Checking", || self.check()) {
            Ok(verified) if self.json => print_json(&serde_json::to_vec(&verified)?)?,
            Ok(Verified { answer, fleet_key, signed_by, signer_retired, late }) => {
                let (id, witnesses) = (answer.id, answer.witnesses);
                print([paint(GREEN, format!("Valid evidence for {id}: {witnesses} witnesses"))])?;
                print([format!("Fleet key: {fleet_key}")])?;
                print((signed_by != fleet_key).then(|| format!("Signed by: {signed_by}")))?;
                let retired = "The key that signed is now retired. If it was stolen, the thief could have made this.";
                print(signer_retired.then(|| paint(YELLOW, retired)))?;
                let advice = "Any registry is trusted unless you give --fleet-key: check that this is yours.";
                print(self.fleet_key.is_none().then(|| paint(DIM, advice)))?;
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

    /// With the fleet key that is trusted.
    fn registry(&self) -> Result<(Registry, Bytes<32>)> {
        let registry = Registry::from_signed_json(&files::read(&self.fleet)?)
            .with_context(|| self.fleet.display().to_string())?;
        let (first, fleet_key) =
            (registry.fleet_key.0, self.fleet_key.unwrap_or(registry.fleet_key.0));
        ensure!(
            registry.keys().have_used(PublicKey(fleet_key)),
            "{} is the registry of another fleet, or is older than that key. Its first key is {first}",
            self.fleet.display()
        );
        Ok((registry, fleet_key))
    }

    fn check_rows(&self) -> Result<rows::Proven> {
        ensure!(self.late.is_none(), "a hunt has no late record");
        let (registry, fleet_key) = self.registry()?;
        rows::verify(&self.evidence, &registry, fleet_key)
            .with_context(|| self.evidence.display().to_string())
    }

    fn check(&self) -> Result<Verified> {
        let evidence = files::read(&self.evidence)?;
        let (registry, fleet_key) = self.registry()?;
        let answer = tallyproof_sketch::verify(&evidence, &registry)
            .with_context(|| self.evidence.display().to_string())?;
        let Dated { registry_version } = serde_json::from_slice(&evidence)?;
        let (keys, signer) = (registry.keys(), registry.keys().in_version(registry_version).key);
        // Dates prove nothing here, since whoever has a key can sign any.
        let number =
            |key| keys.rotations.iter().rposition(|it| it.key == key && it.since.is_some());
        ensure!(
            number(signer) >= number(PublicKey(fleet_key)),
            "{} was signed by the retired key {}, which is older than --fleet-key. Give that key \
             if you are sure that it was never stolen",
            self.evidence.display(),
            signer.0
        );
        let signer_retired = signer != keys.in_force().key;
        let check_late = |file: &Path| {
            check_late(file, (&evidence, registry_version), &answer, &registry)
                .with_context(|| file.display().to_string())
        };
        let late = self.late.as_deref().map(check_late).transpose()?;
        Ok(Verified { answer, fleet_key, signed_by: signer.0, signer_retired, late })
    }
}

fn reject(error: &anyhow::Error) -> ExitCode {
    anstream::eprintln!("{} {}", paint(RED.bold(), "rejected:"), harmless(&format!("{error:#}")));
    ExitCode::FAILURE
}

/// The evidence, of this version of the registry, must already have been checked.
fn check_late(
    file: &Path,
    (evidence, registry_version): (&[u8], u32),
    answer: &Answer,
    registry: &Registry,
) -> Result<LateRecord> {
    let record = LateRecord::from_json(&files::read(file)?).context("this is not a late record")?;
    ensure!(record.id == answer.id, "this is the late record of another answer, {}", record.id);
    ensure!(record.closed, "this record was still open: download it again");
    ensure!(record.signature.is_some(), "this record has no signature");
    // Or a key that was stolen and retired could add to any later answer.
    let signer = |version| registry.keys().in_version(version).key;
    let is_by_an_earlier_key =
        |version| version < registry_version && signer(version) != signer(registry_version);
    ensure!(
        record.is_signed_by(registry) && !record.registry_version.is_some_and(is_by_an_earlier_key),
        "the fleet key did not sign this record, or the registry is older than the key that did"
    );
    let (lists, mut unheard) = (HostLists::from_evidence(evidence)?, HashSet::new());
    for state in [HostState::Unheard, HostState::Dormant] {
        unheard.extend(lists.get(registry, state)?.iter().flat_map(|it| it.named(registry).hosts));
    }
    for host in record.hosts() {
        ensure!(unheard.remove(host), "{host:?} is named twice, or was not unheard in the answer");
    }
    ensure!(record.hosts().count() as u64 == record.heard, "`heard` does not fit the lists");
    Ok(record)
}
