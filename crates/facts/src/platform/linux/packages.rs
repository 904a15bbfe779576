//! Installed packages, from dpkg and rpm.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::ErrorKind::{NotADirectory, NotFound};
use std::io::{self, BufRead, BufReader};
use std::mem;
use std::path::{self, Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

use crate::Facts;
use crate::sources::packages::{Versions, add, to_facts};
use crate::sources::{Reader, cannot_read};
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
        let dpkg = Some(self.root.join(DPKG_STATUS)).filter(|status| size(status).is_some());
        let mut rpm_directories = RPM_DIRECTORIES.iter().map(|directory| self.root.join(directory));
        let rpm = rpm_directories.find(|directory| rpm_files(directory).next().is_some());
        ensure!(dpkg.is_some() || rpm.is_some(), "there is neither a dpkg nor an rpm database");

        let dpkg = dpkg.map(|it| dpkg_files(&it).with_context(cannot_read(&it))).transpose()?;
        let dpkg = dpkg.unwrap_or_default();
        let stamp = Stamp::of(rpm.iter().flat_map(|it| rpm_files(it)).chain(dpkg.clone()));
        if let Some((_, facts)) = self.last.as_ref().filter(|last| last.0 == stamp) {
            return Ok(facts.clone());
        }
        let mut packages = Versions::new();
        read_dpkg(&dpkg, &mut packages)?;
        if let Some(directory) = rpm {
            read_rpm(&directory, &mut packages)?;
        }
        let facts = to_facts(packages);
        self.last = Some((stamp, facts.clone()));
        Ok(facts)
    }
}

/// `status`, and then the journal of the changes that dpkg has yet to write there.
fn dpkg_files(status: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = match fs::read_dir(status.with_file_name("updates")) {
        Err(error) if error.kind() == NotFound => Vec::new(),
        entries => entries?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?,
    };
    let number = |path: &PathBuf| path.file_name()?.to_str()?.parse::<u32>().ok();
    files.retain(|path| number(path).is_some() && path.is_file());
    files.sort_by_key(number);
    files.insert(0, status.into());
    Ok(files)
}

/// What dpkg knows of a package for one architecture.
#[derive(Default)]
struct Record {
    architecture: String,
    version: String,
    /// Whether any of its programs may be on disk, as those of a half-installed package are.
    is_on_disk: bool,
    allows_other_architectures: bool,
}

fn read_dpkg(files: &[PathBuf], packages: &mut Versions) -> Result<()> {
    let mut all = BTreeMap::<String, Vec<Record>>::new();
    for (number, path) in files.iter().enumerate() {
        let records = match dpkg_records(path) {
            // dpkg has just moved its journal into `status`, and may have begun another.
            Err(error) if number > 0 && error.kind() == NotFound => {
                return read_dpkg(&dpkg_files(&files[0])?, packages);
            }
            records => records.with_context(cannot_read(path))?,
        };
        for (name, new) in records {
            let records = all.entry(name).or_default();
            // An upgrade may change a package's architecture.
            let is_replaced = |old: &Record| {
                let may_be_both = old.allows_other_architectures && new.allows_other_architectures;
                old.architecture == new.architecture || (new.is_on_disk && !may_be_both)
            };
            records.retain(|old| number == 0 || !is_replaced(old));
            records.push(new);
        }
    }
    for (name, records) in all {
        let installed = records.iter().filter(|it| it.is_on_disk);
        installed.for_each(|it| add(packages, &name, &it.version));
    }
    Ok(())
}

fn dpkg_records(path: &Path) -> io::Result<Vec<(String, Record)>> {
    let (mut records, mut name, mut record) = (Vec::new(), None, Record::default());
    let closing_blank_line = Ok(Vec::new());
    for line in BufReader::new(File::open(path)?).split(b'\n').chain([closing_blank_line]) {
        let line = line?;
        match String::from_utf8_lossy(&line).split_once(": ") {
            Some(("Package", value)) => name = Some(value.to_owned()),
            Some(("Architecture", value)) => record.architecture = value.into(),
            Some(("Version", value)) => record.version = value.into(),
            Some(("Multi-Arch", value)) => record.allows_other_architectures = value == "same",
            Some(("Status", value)) => {
                record.is_on_disk =
                    !value.ends_with(" not-installed") && !value.ends_with(" config-files");
            }
            _ if line.is_empty() => records.extend(name.take().zip(Some(mem::take(&mut record)))),
            _ => {}
        }
    }
    Ok(records)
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
    paths.filter(|path| size(path).is_some_and(|it| !it.is_ok_and(|bytes| bytes == 0)))
}

/// `None` only if there is no such file. One that is out of reach must fail the reading, or the other
/// database would pass for all that is installed.
fn size(path: &Path) -> Option<io::Result<u64>> {
    match fs::metadata(path) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => None,
        file => Some(file.map(|it| it.len())),
    }
}

/// What a program prints, if it succeeds.
fn output_of(command: &mut Command) -> Result<String> {
    let program = command.get_program().to_string_lossy().into_owned();
    let output = command.env("LC_ALL", "C").stdin(Stdio::null()).output();
    let output = output.with_context(|| format!("cannot run {program}; is it installed?"))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{program} failed ({}): {}", output.status, complaint.trim());
    // rpm passes over a record that it cannot read, and still exits with 0.
    let error = complaint.lines().find_map(|line| line.strip_prefix("error: "));
    ensure!(error.is_none(), "{program} could not read everything: {}", error.unwrap_or_default());
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
