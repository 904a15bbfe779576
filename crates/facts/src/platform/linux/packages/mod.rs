//! Installed packages, from every database that the host has.
//!
//! If one cannot be read, the reading fails, or the others would pass for all that is installed.

mod contained;
mod dpkg;
mod rpm;

use std::fs;
use std::io;
use std::io::ErrorKind::{NotADirectory, NotFound};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

pub use self::contained::containers;
use super::host_paths::locate;
use crate::Facts;
use crate::sources::packages::Installed;
use crate::sources::{Reader, cannot_read};
use crate::stamp::Stamp;

pub const PACKAGES_EVERY_S: u32 = 10;

const NO_PACKAGES: &str = "no database of dpkg, rpm, apk or opkg lists any package";

/// Snaps are last.
const MANAGERS: [Manager; 5] = [
    Manager {
        name: "dpkg",
        places: &["var/lib/dpkg/status"],
        files: |_, it| dpkg::files(it),
        read: dpkg::read,
    },
    Manager {
        name: "opkg",
        places: &["usr/lib/opkg/status", "var/lib/opkg/status"],
        files: |_, it| only_file(it),
        read: dpkg::read_opkg,
    },
    Manager {
        name: "rpm",
        places: &["usr/lib/sysimage/rpm", "var/lib/rpm", "usr/share/rpm"],
        files: |_, it| rpm::files(it),
        read: rpm::read,
    },
    Manager {
        name: "apk",
        places: &["lib/apk/db/installed", "usr/lib/apk/db/installed"],
        files: |_, it| only_file(it),
        read: read_apk,
    },
    Manager {
        name: "snap",
        places: &["snap", "var/lib/snapd/snap"],
        files: snap_files,
        read: read_snaps,
    },
];

/// The databases that the agent cannot read, each a directory with an entry for each package.
const UNKNOWN: [(&str, &str); 8] = [
    ("pacman", "var/lib/pacman/local"),
    ("Portage", "var/db/pkg"),
    ("XBPS", "var/db/xbps"),
    ("pkgtools", "var/lib/pkgtools/packages"),
    ("eopkg", "var/lib/eopkg/package"),
    ("Nix", "nix/var/nix/profiles/system"),
    ("Guix", "var/guix/profiles/system"),
    ("a distroless image", DISTROLESS.places[0]),
];

/// It is read only in containers. An agent that finds it at the root sees its own image, and no host.
const DISTROLESS: Manager = Manager {
    name: "dpkg",
    places: &["var/lib/dpkg/status.d"],
    files: |_, it| dpkg::distroless_files(it),
    read: dpkg::read_distroless,
};

struct Manager {
    name: &'static str,
    /// Where its database may be. The first that has any files is read.
    places: &'static [&'static str],
    /// The files of the database at this place, which change whenever a package does.
    files: fn(root: &Path, place: &Path) -> io::Result<Vec<PathBuf>>,
    read: fn(&[PathBuf], &mut Installed) -> Result<()>,
}

pub struct Packages {
    root: PathBuf,
    last: Option<(Stamp, Facts)>,
}

impl Packages {
    pub fn new(root: PathBuf) -> Self {
        Self { root, last: None }
    }

    fn place(&self, path: &str) -> Result<Option<PathBuf>> {
        if_present(locate(&self.root, path)).with_context(cannot_read(&self.root.join(path)))
    }

    fn database_of(&self, manager: &Manager) -> Result<Vec<PathBuf>> {
        for place in manager.places {
            let Some(place) = self.place(place)? else { continue };
            let files = (manager.files)(&self.root, &place).with_context(cannot_read(&place))?;
            if !files.is_empty() {
                return Ok(files);
            }
        }
        Ok(Vec::new())
    }

    fn check_for_unknown_managers(&self, but_at: &[&str]) -> Result<()> {
        for (manager, place) in UNKNOWN.into_iter().filter(|it| !but_at.contains(&it.1)) {
            let Some(place) = self.place(place)? else { continue };
            // pacman writes this file even where it has installed nothing.
            let entries = entries(&place).with_context(cannot_read(&place))?;
            if entries.iter().any(|it| !it.ends_with("ALPM_DB_VERSION")) {
                bail!(
                    "the agent cannot read the package database of {manager}, {}",
                    place.display()
                );
            }
        }
        Ok(())
    }
}

impl Reader for Packages {
    fn read(&mut self) -> Result<Facts> {
        self.check_for_unknown_managers(&[])?;
        let databases =
            MANAGERS.iter().map(|it| self.database_of(it)).collect::<Result<Vec<_>>>()?;
        let stamp = Stamp::of(databases.iter().flatten());
        if let Some((_, facts)) = self.last.as_ref().filter(|last| last.0 == stamp) {
            return Ok(facts.clone());
        }
        let mut installed = Installed::default();
        for (manager, files) in MANAGERS.iter().zip(&databases).filter(|it| !it.1.is_empty()) {
            (manager.read)(files, &mut installed)?;
        }
        let facts = installed.into_facts().context(NO_PACKAGES)?;
        self.last = Some((stamp, facts.clone()));
        Ok(facts)
    }
}

/// Each record is lines such as `P:name` and `V:version`, and then a blank line.
fn read_apk(files: &[PathBuf], installed: &mut Installed) -> Result<()> {
    let text = text_of(&files[0])?;
    let damaged = || format!("apk's database {} is damaged", files[0].display());
    ensure!(text.is_empty() || text.ends_with('\n'), damaged());
    for record in text.split("\n\n").filter(|it| !it.trim().is_empty()) {
        let field = |key| record.lines().find_map(|line| line.strip_prefix(key));
        let (name, version) = field("P:").zip(field("V:")).with_context(damaged)?;
        installed.add_built("apk", (name, version), (field("o:").unwrap_or(name), version));
    }
    Ok(())
}

/// A snap that is disabled has no current revision, so its last counts. If that is not mounted,
/// reading it fails.
fn snap_files(root: &Path, mounts: &Path) -> io::Result<Vec<PathBuf>> {
    let rank = |revision: &Path| match revision.file_name()?.to_str()? {
        "current" => Some(u64::MAX),
        name => name.trim_start_matches('x').parse().ok(),
    };
    let mut files = Vec::new();
    for snap in entries(mounts)?.iter().filter(|it| !it.ends_with("bin")) {
        let revisions = entries(snap)?.into_iter().filter(|it| !is_left_over(root, mounts, it));
        let revisions = revisions.filter_map(|it| Some((rank(&it)?, it)));
        files.extend(revisions.max().map(|it| it.1.join("meta/snap.yaml")));
    }
    Ok(files)
}

/// Whether it is the empty folder of a revision whose image has been removed.
fn is_left_over(root: &Path, mounts: &Path, revision: &Path) -> bool {
    let name =
        revision.strip_prefix(mounts).unwrap_or(revision).to_string_lossy().replace('/', "_");
    let image = || fs::metadata(locate(root, format!("var/lib/snapd/snaps/{name}.snap"))?);
    !revision.is_symlink()
        && if_present(image()).is_ok_and(|it| it.is_none())
        && entries(revision).is_ok_and(|it| it.is_empty())
}

fn read_snaps(files: &[PathBuf], installed: &mut Installed) -> Result<()> {
    // Snaps come on top of a system, whose own packages must not be denied.
    ensure!(!installed.is_empty(), NO_PACKAGES);
    for file in files {
        let text = text_of(file)?;
        let field = |key| text.lines().find_map(|line| line.strip_prefix(key));
        let [name, version] =
            ["name:", "version:"].map(|key| Some(field(key)?.trim().trim_matches(['"', '\''])));
        let name = name.with_context(|| format!("{} names no snap", file.display()))?;
        installed.add("snap", name, version.unwrap_or_default());
    }
    Ok(())
}

fn text_of(path: &Path) -> Result<String> {
    Ok(String::from_utf8_lossy(&fs::read(path).with_context(cannot_read(path))?).into_owned())
}

fn only_file(path: &Path) -> io::Result<Vec<PathBuf>> {
    Ok(Vec::from_iter(if_present(fs::metadata(path))?.map(|_| path.into())))
}

/// In order, and none if there is no such directory.
fn entries(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = if_present(fs::read_dir(directory))?.into_iter().flatten();
    let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}

/// `None` only if there is no such file. One that is out of reach is an error.
fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(None),
        result => result.map(Some),
    }
}
