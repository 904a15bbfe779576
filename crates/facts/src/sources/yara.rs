//! Signatures from YARA rules, by way of the `tallyproof-yara` program.
//!
//! A scan parses hostile files and needs far more memory than an agent, so it gets a process of its
//! own, which holds no key in memory and gives all its memory back.

use std::env;
use std::process::Command;

use anyhow::{Context, Result};

use super::{Reader, facts, output_of};
use crate::{Facts, YaraConfig};

pub struct Yara(pub YaraConfig);

impl Reader for Yara {
    fn read(&mut self) -> Result<Facts> {
        let mut scanner = Command::new(match &self.0.program {
            Some(program) => program.clone(),
            None => env::current_exe()?.with_file_name("tallyproof-yara"),
        });
        scanner.arg(format!("--max-file-bytes={}", self.0.max_file_bytes));
        for rules in &self.0.rules {
            scanner.arg("--rules").arg(rules);
        }
        let output = output_of(scanner.arg("--").args(&self.0.paths))?;
        let signatures: Vec<String> =
            serde_json::from_str(&output).context("the scanner must print a JSON list of names")?;
        Ok(facts([("signatures", signatures.into())]))
    }
}
