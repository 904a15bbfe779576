use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Args;
use tallyproof_registry::Registry;
use tallyproof_sketch::Answer;

use super::terminal::{GREEN, RED, harmless, paint, print, print_json, with_progress};
use super::{display, saved};
use crate::files;

/// Check an answer's evidence, offline
///
/// Checks every signature, and works out the count and status again. Exits with 0 if the evidence
/// is valid, and 1 if it is rejected.
#[derive(Args)]
#[command(after_help = "Example:
  tallyproof evidence ID --output evidence.json --fleet fleet.json
  tallyproof verify evidence.json --fleet fleet.json")]
pub struct Verify {
    /// The evidence file, from `tallyproof evidence` or the console
    evidence: PathBuf,
    /// The signed registry, from `tallyproof evidence --fleet` or /v1/fleet
    #[arg(long, value_name = "FILE")]
    fleet: PathBuf,
    /// List every host, store and relay that the answer names
    #[arg(long)]
    all: bool,
    /// Print the answer that the evidence supports, as JSON
    #[arg(long)]
    json: bool,
}

impl Verify {
    pub fn run(self) -> Result<ExitCode> {
        match with_progress("Checking", || self.check()) {
            Ok(answer) if self.json => print_json(&serde_json::to_vec(&answer)?)?,
            Ok(answer) => {
                let (id, witnesses) = (answer.id, answer.witnesses);
                print([paint(GREEN, format!("Valid evidence for {id}: {witnesses} witnesses"))])?;
                print(saved::provenance(&answer))?;
                display::answer(&answer, None, self.all)?;
            }
            Err(error) => {
                let reason = harmless(&format!("{error:#}"));
                anstream::eprintln!("{} {reason}", paint(RED.bold(), "rejected:"));
                return Ok(ExitCode::FAILURE);
            }
        }
        Ok(ExitCode::SUCCESS)
    }

    fn check(&self) -> Result<Answer> {
        let evidence = files::read(&self.evidence)?;
        let registry = Registry::from_signed_json(&files::read(&self.fleet)?)
            .with_context(|| self.fleet.display().to_string())?;
        tallyproof_sketch::verify(&evidence, &registry)
            .with_context(|| self.evidence.display().to_string())
    }
}
