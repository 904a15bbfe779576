//! Where facts come from, and how often each place is read.

mod directory;
mod listeners;
mod osquery;
mod packages;
mod processes;
mod suricata;
mod system;
mod yara;

use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use crate::{Config, Facts};

pub struct Source {
    /// For logs.
    pub name: &'static str,
    /// The facts that it gives, if they are known beforehand.
    pub owns: &'static [&'static str],
    pub interval: Duration,
    pub reader: Box<dyn Reader>,
}

pub trait Reader: Send {
    /// The facts as they are now.
    fn read(&mut self) -> Result<Facts>;

    /// How many intervals to wait after the last reading, for a source whose cost grows with the host.
    fn slowdown(&self) -> u32 {
        1
    }
}

pub fn configured(config: &Config) -> Vec<Source> {
    let root = || config.root.clone();
    let process_interval_s = config.process_interval_s.get();
    let mut sources = vec![
        source("the system", system::NAMES, 60, system::System(root())),
        source("packages", &["packages"], 10, packages::Packages::new(root())),
        source("processes", &["processes"], process_interval_s, processes::Processes::new(root())),
        source("sockets", listeners::NAMES, process_interval_s, listeners::Listeners(root())),
        source("dropped files", &[], 2, directory::Directory::new(config.directory.clone())),
    ];
    if let Some(config) = &config.osquery {
        sources.push(source("osquery", &["osquery"], 5, osquery::Osquery::new(config)));
    }
    if let Some(config) = &config.suricata {
        sources.push(source("Suricata", &["signatures"], 5, suricata::Suricata::new(config)));
    }
    if let Some(config) = &config.yara {
        let interval_s = config.interval_s.get();
        sources.push(source("YARA", &["signatures"], interval_s, yara::Yara(config.clone())));
    }
    sources
}

pub fn facts<const N: usize>(named: [(&str, Value); N]) -> Facts {
    named.into_iter().map(|(name, fact)| (name.into(), fact.into())).collect()
}

fn source(
    name: &'static str,
    owns: &'static [&'static str],
    interval_s: u32,
    reader: impl Reader + 'static,
) -> Source {
    let interval = Duration::from_secs(interval_s.into());
    Source { name, owns, interval, reader: Box::new(reader) }
}

fn cannot_read(path: &Path) -> impl FnOnce() -> String {
    move || format!("cannot read {}", path.display())
}

/// What a program prints, if it succeeds.
fn output_of(command: &mut Command) -> Result<String> {
    let program = command.get_program().to_string_lossy().into_owned();
    let output = command.stdin(Stdio::null()).output();
    let output = output.with_context(|| format!("cannot run {program}; is it installed?"))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{program} failed ({}): {}", output.status, complaint.trim());
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
