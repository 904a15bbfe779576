//! dpkg's database, and opkg's, which has the same form.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::ErrorKind::NotFound;
use std::io::{self, BufRead, BufReader};
use std::mem;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};

use super::{entries, only_file};
use crate::sources::cannot_read;
use crate::sources::packages::Installed;

/// `status`, and then the journal of the changes that dpkg has yet to write there.
pub fn files(status: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = entries(&status.with_file_name("updates"))?;
    let number = |path: &PathBuf| path.file_name()?.to_str()?.parse::<u32>().ok();
    files.retain(|path| number(path).is_some() && path.is_file());
    files.sort_by_key(number);
    // If `status` has been lost, reading it fails.
    if !files.is_empty() || !only_file(status)?.is_empty() || has_had_packages(status)? {
        files.insert(0, status.into());
    }
    Ok(files)
}

pub fn read(files: &[PathBuf], installed: &mut Installed) -> Result<()> {
    read_as("dpkg", files, installed)
}

pub fn read_opkg(files: &[PathBuf], installed: &mut Installed) -> Result<()> {
    read_as("opkg", files, installed)
}

/// A distroless image has a file for each package, which may have no `Status`, and one of its checksums.
pub fn distroless_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = entries(directory)?;
    files.retain(|it| it.extension().is_none_or(|it| it != "md5sums"));
    Ok(files)
}

pub fn read_distroless(files: &[PathBuf], installed: &mut Installed) -> Result<()> {
    for path in files {
        for (name, record) in records_in(path, false).with_context(cannot_read(path))? {
            record.add_to(installed, "dpkg", &name);
        }
    }
    Ok(())
}

/// Each installed package has a list of its files.
fn has_had_packages(status: &Path) -> io::Result<bool> {
    let lists = entries(&status.with_file_name("info"))?;
    Ok(lists.iter().any(|it| it.extension().is_some_and(|it| it == "list")))
}

/// What dpkg knows of a package for one architecture.
#[derive(Default)]
struct Record {
    architecture: String,
    version: String,
    /// `NAME` or `NAME (VERSION)`, as far as they differ from the package's own.
    source: String,
    /// Whether any of its programs may be on disk, as those of a half-installed package are.
    is_on_disk: bool,
    allows_other_architectures: bool,
}

impl Record {
    fn add_to(&self, installed: &mut Installed, manager: &'static str, name: &str) {
        let Self { version, source, .. } = self;
        let mut words = source.split([' ', '(', ')']).filter(|it| !it.is_empty());
        // opkg gives the directory of its source.
        let source = words.next().and_then(|it| it.rsplit('/').next()).unwrap_or(name);
        installed.add_built(manager, (name, version), (source, words.next().unwrap_or(version)));
        if let Some(kernel) = before_signing(source) {
            installed.add_built(manager, (name, version), (&kernel, version));
        }
    }
}

fn read_as(manager: &'static str, files: &[PathBuf], installed: &mut Installed) -> Result<()> {
    let mut all = BTreeMap::<String, Vec<Record>>::new();
    for (number, path) in files.iter().enumerate() {
        let records = match records_in(path, true) {
            // dpkg has just moved its journal into `status`, and may have begun another.
            Err(error) if number > 0 && error.kind() == NotFound => {
                return read_as(manager, &self::files(&files[0])?, installed);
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
    if all.is_empty() && has_had_packages(&files[0])? {
        bail!("{manager}'s database {} has been emptied", files[0].display());
    }
    for (name, records) in all {
        for record in records.iter().filter(|it| it.is_on_disk) {
            record.add_to(installed, manager, &name);
        }
    }
    Ok(())
}

/// A signed kernel has a source of its own, such as `linux-signed-amd64`, which no advisory names.
fn before_signing(source: &str) -> Option<String> {
    let rest = source.strip_prefix("linux-signed")?;
    let flavour = ["-amd64", "-arm64", "-i386"].iter().find_map(|it| rest.strip_suffix(it));
    Some(format!("linux{}", flavour.unwrap_or(rest)))
}

/// It fails on a file that dpkg too would refuse, as one that is cut short or overwritten.
fn records_in(path: &Path, needs_status: bool) -> io::Result<Vec<(String, Record)>> {
    let damaged = || io::Error::other("the database is damaged");
    let (mut records, mut name, mut record) = (Vec::new(), None, Record::default());
    let (mut file, mut bytes, mut has_status) =
        (BufReader::new(File::open(path)?), Vec::new(), false);
    loop {
        bytes.clear();
        file.read_until(b'\n', &mut bytes)?;
        if bytes.last().is_some_and(|it| *it != b'\n') || bytes.contains(&0) {
            return Err(damaged());
        }
        let line = String::from_utf8_lossy(&bytes);
        if line.trim_start_matches(['\r', '\n']).is_empty() {
            match (name.take(), mem::take(&mut has_status)) {
                (Some(name), has_status) if has_status || !needs_status => {
                    records.push((name, mem::take(&mut record)));
                }
                (None, false) => {}
                _ => return Err(damaged()),
            }
            if bytes.is_empty() {
                return Ok(records);
            }
        } else if !line.starts_with([' ', '\t']) {
            let (field, value) = line.split_once(':').ok_or_else(damaged)?;
            let value = value.trim();
            match &*field.to_ascii_lowercase() {
                "package" if name.is_some() => return Err(damaged()),
                "package" => name = Some(value.to_owned()),
                "architecture" => record.architecture = value.into(),
                "version" => record.version = value.into(),
                "source" => record.source = value.into(),
                "multi-arch" => record.allows_other_architectures = value == "same",
                "status" => {
                    has_status = true;
                    record.is_on_disk =
                        !value.ends_with(" not-installed") && !value.ends_with(" config-files");
                }
                _ => {}
            }
        }
    }
}
