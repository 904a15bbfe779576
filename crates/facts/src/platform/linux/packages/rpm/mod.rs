//! rpm's database. The host's own `rpm` is run to read the host's, whatever its format.

mod records;
mod sqlite;
mod untrusted;

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::{self, Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Mutex, PoisonError};

use anyhow::{Context, Result, bail, ensure};
use nix::unistd::{AccessFlags, access};

use super::if_present;
use crate::sources::cannot_read;
use crate::sources::packages::Installed;
use crate::stamp::Stamp;

/// The main file of each format: SQLite, ndb and Berkeley DB.
const DATABASES: [&str; 3] = ["rpmdb.sqlite", "Packages.db", "Packages"];
const RECENT_CHANGES: &str = "rpmdb.sqlite-wal";
const FORMAT: &str = r"%{NAME} %|EPOCH?{%{EPOCH}:}:{}|%{VERSION}-%{RELEASE} %{SOURCERPM}\n";
const COPY_ATTEMPTS: usize = 3;
/// Of containers' lists, which take some 15 KB each.
const MAX_KEPT_BYTES: usize = 1 << 20;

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
    add_all(&listing, installed);
    Ok(())
}

/// The host's `rpm` is not safe to run on a database that a container has written. That may have tens of
/// megabytes, so it is read again only when it has changed.
pub fn read_a_containers(database: &[PathBuf], installed: &mut Installed) -> Result<()> {
    static KEPT: Mutex<Vec<(Stamp, String)>> = Mutex::new(Vec::new());
    let (mut kept, stamp) =
        (KEPT.lock().unwrap_or_else(PoisonError::into_inner), Stamp::of(database));
    let listing = match kept.iter().position(|it| it.0 == stamp) {
        Some(at) => kept.remove(at).1,
        None => records::list(database).context("its database of rpm cannot be read")?,
    };
    ensure!(Stamp::of(database) == stamp, "its database of rpm is being changed");
    add_all(&listing, installed);
    kept.push((stamp, listing));
    while kept.iter().map(|it| it.1.len()).sum::<usize>() > MAX_KEPT_BYTES {
        kept.remove(0);
    }
    Ok(())
}

fn add_all(listing: &str, installed: &mut Installed) {
    let packages = listing.lines().filter_map(|line| {
        let mut words = line.split(' ');
        Some(((words.next()?, words.next()?), words.next().and_then(source_in)))
    });
    // Trusted keys are stored as if they were packages.
    let packages = packages.filter(|it| it.0.0 != "gpg-pubkey");
    // A source's file shows no epoch. The packages that have kept its version do.
    let mut with_epochs = BTreeMap::new();
    for ((name, version), source) in packages.clone() {
        let plain = version.split_once(':').map_or(version, |it| it.1);
        if let Some(source) = source.filter(|it| it.1 == plain)
            && (name == source.0 || !with_epochs.contains_key(&source))
        {
            with_epochs.insert(source, version);
        }
    }
    for (own, source) in packages {
        let source = source.map_or(own, |it| (it.0, with_epochs.get(&it).copied().unwrap_or(it.1)));
        installed.add_built("rpm", own, source);
    }
}

/// The name and version in `NAME-VERSION-RELEASE.src.rpm`.
fn source_in(file: &str) -> Option<(&str, &str)> {
    let whole = file.strip_suffix(".src.rpm").or(file.strip_suffix(".nosrc.rpm"))?;
    let at = whole.rmatch_indices('-').nth(1)?.0;
    Some((&whole[..at], &whole[at + 1..]))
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

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// rpm 4.18 wrote the first. The others have its headers, from SQLite, a script and `db_load`.
    #[test]
    fn a_containers_database_is_read_in_each_format_and_no_damage_to_it_is_fatal() {
        let samples = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/rpm");
        let expected =
            json!({"till": "2:1.4-3.el9", "till-libs": "2:1.4-3.el9", "scales": "0.9-1"});
        let packages = |directory: &Path| {
            let mut installed = Installed::default();
            read_a_containers(&files(directory).unwrap(), &mut installed).ok()?;
            Some(installed.into_facts()?["packages"].to_json())
        };
        for format in ["sqlite", "sqlite-with-a-log", "ndb", "berkeley"] {
            assert_eq!(packages(&samples.join(format)), Some(expected.clone()), "{format}");
            let original = files(&samples.join(format)).unwrap().remove(0);
            let (bytes, copy) = (fs::read(&original).unwrap(), tempfile::tempdir().unwrap());
            let path = copy.path().join(original.file_name().unwrap());
            for at in (0..bytes.len()).step_by(7) {
                fs::write(&path, [&bytes[..at], &[!bytes[at]], &bytes[at + 1..]].concat()).unwrap();
                _ = records::list(std::slice::from_ref(&path));
            }
            fs::write(&path, &bytes[..bytes.len() / 2]).unwrap();
            assert_eq!(packages(copy.path()), None, "half of {format}");
        }
    }

    #[test]
    fn a_source_rpm_gets_the_epoch_of_the_packages_that_have_its_version() {
        let mut installed = Installed::default();
        let listing = "perl-Errno 0:1.30-481.el9 perl-5.32.1-481.el9.src.rpm\n\
            perl-libs 4:5.32.1-481.el9 perl-5.32.1-481.el9.src.rpm\n\
            libuuid 2.37.4-18.el9 util-linux-2.37.4-18.el9.src.rpm\n\
            vendor-tool 1.0-1 (none)\ngpg-pubkey fd431d51-4ae0493b (none)\n";
        add_all(listing, &mut installed);
        let facts = installed.into_facts().unwrap();
        assert_eq!(
            facts["source_packages"].to_json(),
            json!({"perl": "4:5.32.1-481.el9", "util-linux": "2.37.4-18.el9", "vendor-tool": "1.0-1"})
        );
        assert_eq!(facts["newer_source_packages"].to_json(), json!({}));
    }
}
