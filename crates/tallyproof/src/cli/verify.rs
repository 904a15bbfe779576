use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Args;
use tallyproof_registry::Registry;
use tallyproof_sketch::{Answer, Evidence};

use crate::files;

/// Check an answer's evidence, offline
///
/// Checks every signature, and works out the count and status again. Exits with 0 if the evidence
/// is valid, and 1 if it is rejected.
#[derive(Args)]
#[command(after_help = "Example:\n  tallyproof verify evidence.json --fleet fleet.json")]
pub struct Verify {
    /// From /v1/queries/ID/evidence
    evidence: PathBuf,
    /// The signed registry, from /v1/fleet
    #[arg(long, value_name = "FILE")]
    fleet: PathBuf,
    /// Print the answer that the evidence supports, as JSON
    #[arg(long)]
    json: bool,
}

impl Verify {
    pub fn run(self) -> Result<ExitCode> {
        match self.check() {
            Ok(answer) if self.json => println!("{}", serde_json::to_string(&answer)?),
            Ok(answer) => {
                println!("valid evidence for {}", answer.id);
                super::ask::print(&answer);
            }
            Err(error) => {
                eprintln!("rejected: {error:#}");
                return Ok(ExitCode::FAILURE);
            }
        }
        Ok(ExitCode::SUCCESS)
    }

    fn check(&self) -> Result<Answer> {
        let evidence = Evidence::from_json(&files::read(&self.evidence)?)
            .with_context(|| self.evidence.display().to_string())?;
        let registry = Registry::from_signed_json(&files::read(&self.fleet)?)
            .with_context(|| self.fleet.display().to_string())?;
        Ok(evidence.verify(&registry)?)
    }
}
