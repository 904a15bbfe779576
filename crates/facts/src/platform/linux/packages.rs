//! Installed packages, from dpkg and rpm.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::path::{self, Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

use crate::Facts;
use crate::sources::packages::{Versions, add};
use crate::sources::{Reader, cannot_read, facts};
use crate::stamp::Stamp;

pub const PACKAGES_EVERY_S: u32 = 10;
const DPKG_STATUS: &str = "var/lib/dpkg/status";
const RPM_DIRECTORIES: [&str; 2] = ["usr/lib/sysimage/rpm", "var/lib/rpm"];
/// One for each of rpm's storage formats, and SQLite's log of recent changes.
const RPM_FILES: [&str; 4] = ["rpmdb.sqlite", "Packages.db", "Packages", "rpmdb.sqlite-wal"];
const RPM_FORMAT: &str = r"%{NAME} %|EPOCH?{%{EPOCH}:}:{}|%{VERSION}-%{RELEASE}\n";

pub struct Packages {
    root: PathBuf,
    last: Option<(Stamp, Facts)>,
}

impl Packages {
    pub fn new(root: PathBuf) -> Self {
        Self { root, last: None }
    }
}

impl Reader for Packages {
    fn read(&mut self) -> Result<Facts> {
        let dpkg = Some(self.root.join(DPKG_STATUS)).filter(|status| status.exists());
        let mut rpm_directories = RPM_DIRECTORIES.iter().map(|directory| self.root.join(directory));
        let rpm = rpm_directories.find(|directory| rpm_files(directory).next().is_some());
        ensure!(dpkg.is_some() || rpm.is_some(), "there is neither a dpkg nor an rpm database");

        let stamp = Stamp::of(rpm.iter().flat_map(|it| rpm_files(it)).chain(dpkg.clone()));
        if let Some((_, facts)) = self.last.as_ref().filter(|last| last.0 == stamp) {
            return Ok(facts.clone());
        }
        let mut packages = Versions::new();
        if let Some(status) = dpkg {
            read_dpkg(&status, &mut packages).with_context(cannot_read(&status))?;
        }
        if let Some(directory) = rpm {
            read_rpm(&directory, &mut packages)?;
        }
        let facts = facts([("packages", packages.into())]);
        self.last = Some((stamp, facts.clone()));
        Ok(facts)
    }
}

/// A package counts if any of its programs may be on disk, so a half-installed one does.
fn read_dpkg(status: &Path, packages: &mut Versions) -> io::Result<()> {
    let (mut name, mut version, mut is_on_disk) = (None, None, false);
    let closing_blank_line = Ok(Vec::new());
    for line in BufReader::new(File::open(status)?).split(b'\n').chain([closing_blank_line]) {
        let line = line?;
        match String::from_utf8_lossy(&line).split_once(": ") {
            Some(("Package", value)) => name = Some(value.to_owned()),
            Some(("Version", value)) => version = Some(value.to_owned()),
            Some(("Status", value)) => {
                is_on_disk =
                    !value.ends_with(" not-installed") && !value.ends_with(" config-files");
            }
            _ if line.is_empty() => {
                if let (Some(name), Some(version), true) = (name.take(), version.take(), is_on_disk)
                {
                    add(packages, &name, &version);
                }
            }
            _ => {}
        }
    }
    Ok(())
}

/// rpm has had three database formats, so run `rpm` instead of parsing them.
fn read_rpm(directory: &Path, packages: &mut Versions) -> Result<()> {
    let mut rpm = Command::new("rpm");
    rpm.arg("--dbpath").arg(path::absolute(directory)?);
    rpm.args(["--query", "--all", "--nodigest", "--nosignature", "--queryformat", RPM_FORMAT]);
    for (name, version) in output_of(&mut rpm)?.lines().filter_map(|line| line.split_once(' ')) {
        // Trusted keys are stored as if they were packages.
        if name != "gpg-pubkey" {
            add(packages, name, version);
        }
    }
    Ok(())
}

/// The non-empty database files. Even a read touches SQLite's empty write-ahead log, which must not
/// look like a change.
fn rpm_files(directory: &Path) -> impl Iterator<Item = PathBuf> {
    let paths = RPM_FILES.iter().map(|file| directory.join(file));
    paths.filter(|path| fs::metadata(path).is_ok_and(|file| file.len() > 0))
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
