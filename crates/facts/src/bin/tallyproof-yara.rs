//! Scans files with YARA rules, for an agent's `signatures`.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use rustix::fs::{Mode, OFlags};
use walkdir::WalkDir;
use yara_x::{Compiler, MetaValue, Rule, Rules, Scanner, SourceCode};

const MAX_TIME_A_FILE: Duration = Duration::from_secs(60);
const LOWEST_PRIORITY: i32 = 19;

/// Print, as a JSON list, the names of the YARA rules that match any file under the paths.
///
/// A matching rule's `cve` metadata is listed too. The scan fails if it cannot read a file, so
/// that "could not look" is never taken for "found nothing".
#[derive(Parser)]
#[command(name = "tallyproof-yara", version)]
struct Scan {
    /// A rule file, or a directory of *.yar and *.yara files. May be repeated
    #[arg(long, value_name = "PATH", required = true)]
    rules: Vec<PathBuf>,
    /// Larger files are not scanned
    #[arg(long, value_name = "BYTES", default_value_t = 64 << 20)]
    max_file_bytes: u64,
    /// Files and directories. Links and other file systems under them are not followed
    #[arg(required = true)]
    paths: Vec<PathBuf>,
}

fn main() -> ExitCode {
    // The host has its own work to do. Failing to yield to it is no reason not to scan.
    let _ = rustix::process::nice(LOWEST_PRIORITY);
    match Scan::parse().run() {
        Ok(signatures) => {
            println!("{}", serde_json::json!(signatures));
            ExitCode::SUCCESS
        }
        Err(error) => {
            eprintln!("{error:#}");
            ExitCode::FAILURE
        }
    }
}

impl Scan {
    fn run(&self) -> Result<BTreeSet<String>> {
        let rules = self.compile()?;
        let mut scanner = Scanner::new(&rules);
        scanner.set_timeout(MAX_TIME_A_FILE);
        let mut signatures = BTreeSet::new();
        for entry in self.paths.iter().flat_map(|path| WalkDir::new(path).same_file_system(true)) {
            let entry = match entry {
                Err(error) if error.depth() > 0 && error.io_error().is_some_and(is_gone) => {
                    continue;
                }
                entry => entry.context("cannot list the files to scan")?,
            };
            let path = entry.path();
            let is_file = entry.file_type().is_file() || (entry.depth() == 0 && path.is_file());
            let contents = match is_file.then(|| self.read(path)) {
                Some(Ok(Some(contents))) => contents,
                Some(Err(error)) if !is_gone(&error) => {
                    return Err(error).with_context(|| format!("cannot read {path:?}"));
                }
                _ => continue,
            };
            let results =
                scanner.scan(&contents).with_context(|| format!("cannot scan {path:?}"))?;
            signatures.extend(results.matching_rules().flat_map(|rule| names(&rule)));
        }
        Ok(signatures)
    }

    fn compile(&self) -> Result<Rules> {
        let mut compiler = Compiler::new();
        // Most rules in circulation were written for the original YARA, which is less strict.
        compiler.relaxed_re_syntax(true);
        for entry in self.rules.iter().flat_map(|path| WalkDir::new(path).follow_links(true)) {
            let entry = entry.context("cannot list the rules")?;
            let path = entry.path();
            let is_named_as_rules = path.extension().is_some_and(|it| it == "yar" || it == "yara");
            if path.is_file() && (is_named_as_rules || entry.depth() == 0) {
                let source = fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
                let origin = path.display().to_string();
                compiler
                    .new_namespace(&origin)
                    .add_include_dir(path.parent().unwrap_or(path))
                    .add_source(SourceCode::from(source.as_slice()).with_origin(origin))?;
            }
        }
        let rules = compiler.build();
        ensure!(rules.iter().next().is_some(), "there are no rules in {:?}", self.rules);
        Ok(rules)
    }

    /// Whoever owns the file may swap it for a pipe or cut it short meanwhile, so it is opened
    /// without waiting, and copied instead of mapped.
    fn read(&self, path: &Path) -> io::Result<Option<Vec<u8>>> {
        let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY;
        let file = File::from(rustix::fs::open(path, flags, Mode::empty())?);
        let metadata = file.metadata()?;
        if !metadata.is_file() || metadata.len() > self.max_file_bytes {
            return Ok(None);
        }
        let mut contents = Vec::with_capacity(metadata.len() as usize);
        file.take(self.max_file_bytes).read_to_end(&mut contents)?;
        Ok(Some(contents))
    }
}

/// A rule's name cannot hold a hyphen, so rules give their CVE as metadata.
fn names(rule: &Rule<'_, '_>) -> Vec<String> {
    let cves = rule.metadata().filter_map(|(key, value)| match value {
        MetaValue::String(cve) if key.eq_ignore_ascii_case("cve") => Some(cve),
        _ => None,
    });
    cves.chain([rule.identifier()]).map(Into::into).collect()
}

fn is_gone(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::NotFound
}
