//! rpm's database. It has had three formats, so the host's own `rpm` is run to read it.

use std::fs;
use std::io;
use std::path::{self, Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use nix::unistd::{AccessFlags, access};

use super::if_present;
use crate::sources::cannot_read;
use crate::sources::packages::Installed;
use crate::stamp::Stamp;

/// The main file of each format: SQLite, ndb and Berkeley DB.
const DATABASES: [&str; 3] = ["rpmdb.sqlite", "Packages.db", "Packages"];
const RECENT_CHANGES: &str = "rpmdb.sqlite-wal";
const FORMAT: &str = r"%{NAME} %|EPOCH?{%{EPOCH}:}:{}|%{VERSION}-%{RELEASE}\n";
const COPY_ATTEMPTS: usize = 3;

/// Those that are not empty. Even a read touches SQLite's empty log, which must not look like a change.
pub fn files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for path in DATABASES.iter().chain([&RECENT_CHANGES]).map(|it| directory.join(it)) {
        if if_present(fs::metadata(&path))?.is_some_and(|it| it.len() > 0) {
            files.push(path);
        }
    }
    Ok(files)
}

pub fn read(database: &[PathBuf], installed: &mut Installed) -> Result<()> {
    let directory = database[0].parent().context("rpm's database is in no directory")?;
    let listing = list_without_writing(directory)
        .with_context(|| format!("cannot read rpm's database {}", database[0].display()))?;
    for (name, version) in listing.lines().filter_map(|line| line.split_once(' ')) {
        // Trusted keys are stored as if they were packages.
        if name != "gpg-pubkey" {
            installed.add("rpm", name, version);
        }
    }
    Ok(())
}

/// Even to answer a query, rpm makes locks, indexes and whole databases wherever it may. So an agent
/// that could write to the directory, as the packaged one cannot, shows it a copy.
fn list_without_writing(directory: &Path) -> Result<String> {
    if access(directory, AccessFlags::W_OK).is_err() {
        return list(directory);
    }
    for _ in 0..COPY_ATTEMPTS {
        let copy = tempfile::tempdir().context("cannot make a directory for a copy")?;
        let originals = files(directory)?;
        let before = Stamp::of(&originals);
        for file in &originals {
            let to = copy.path().join(file.strip_prefix(directory)?);
            fs::copy(file, to).with_context(cannot_read(file))?;
        }
        if Stamp::of(files(directory)?) == before {
            return list(copy.path());
        }
    }
    bail!("it keeps changing")
}

fn list(directory: &Path) -> Result<String> {
    let mut rpm = Command::new("rpm");
    rpm.arg("--dbpath").arg(path::absolute(directory)?);
    rpm.args(["--query", "--all", "--nodigest", "--nosignature", "--queryformat", FORMAT]);
    let output = rpm.env("LC_ALL", "C").stdin(Stdio::null()).output();
    let output = output.context("cannot run rpm; is it installed?")?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "rpm failed ({}): {}", output.status, complaint.trim());
    // rpm passes over a record that it cannot read, and still exits with 0.
    let error = complaint.lines().find_map(|line| line.strip_prefix("error: "));
    ensure!(error.is_none(), "rpm could not read everything: {}", error.unwrap_or_default());
    // An rpm that lacks a database's format makes an empty one in its own, and lists that.
    let formats = files(directory)?.iter().filter(|it| !it.ends_with(RECENT_CHANGES)).count();
    ensure!(formats == 1 || !output.stdout.is_empty(), "this host's rpm does not know its format");
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
