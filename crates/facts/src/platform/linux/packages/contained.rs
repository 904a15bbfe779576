//! The packages of the containers and jails in which a process runs.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

use anyhow::{Result, ensure};
use serde_json::{Map, Value, json};
use tallyproof_indicators::stamps::Stamp;
use tallyproof_question::Container;

use super::super::containers::container_of;
use super::super::host_paths::locate;
use super::super::pids::{Pids, has_exited};
use super::super::system::{RELEASE_FILES, read_release};
use super::{DISTROLESS, MANAGERS, Packages, UNKNOWN, rpm};
use crate::sources::packages::Installed;

/// A container's users may have made its files, so the agent reads no larger file or database.
const MAX_FILE_BYTES: u64 = 16 << 20;

/// It leaves out those that have no packages of their own, and the agent's own.
pub fn containers(root: &Path) -> io::Result<Vec<Container>> {
    let pids = Pids::new(root);
    let mut seen =
        BTreeSet::from_iter([root, Path::new("/")].into_iter().filter_map(|it| identity(it).ok()));
    let mut all = Vec::new();
    for (pid, _) in super::if_present(pids.list())?.unwrap_or_default() {
        let process = pids.proc.join(pid.to_string());
        let (inside, path) = (process.join("root"), format!("/proc/{pid}/root"));
        let (os, packages) = match identity(&inside) {
            Ok(id) if seen.insert(id) && has_own_packages(root, &inside) => {
                let is_readable = RELEASE_FILES
                    .iter()
                    .all(|it| locate(&inside, it).map_or(true, |it| is_small(&it)));
                (if is_readable { read_release(&inside) } else { json!({}) }, packages(&inside))
            }
            Err(error)
                if !has_exited(&error)
                    && container_of(&pids.proc, &process).is_some_and(|it| !it.is_empty()) =>
            {
                (json!({}), Err(error.into()))
            }
            _ => continue,
        };
        if process.exists() {
            all.push(Container { path, os, packages: packages.map_err(|it| it.to_string()) });
        }
    }
    Ok(all)
}

fn identity(path: &Path) -> io::Result<(u64, u64)> {
    Stamp::at(path).map(|it| (it.device, it.inode))
}

fn is_small(file: &Path) -> bool {
    fs::metadata(file).map_or(true, |it| it.is_file() && it.len() <= MAX_FILE_BYTES)
}

/// A sandboxed service sees the host's.
fn has_own_packages(host: &Path, inside: &Path) -> bool {
    let places =
        MANAGERS.iter().filter(|it| it.name != "snap").flat_map(|it| it.places.iter().copied());
    places.chain(UNKNOWN.map(|it| it.1)).any(|place| {
        let [outer, inner] = [host, inside].map(|root| identity(&locate(root, place)?));
        match inner {
            Ok(inner) => outer.ok() != Some(inner),
            Err(error) => error.kind() == io::ErrorKind::PermissionDenied,
        }
    })
}

fn packages(inside: &Path) -> Result<Map<String, Value>> {
    let (reader, mut installed) = (Packages::new(inside.into()), Installed::default());
    reader.check_for_unknown_managers(DISTROLESS.places)?;
    for manager in MANAGERS.iter().filter(|it| it.name != "snap").chain([&DISTROLESS]) {
        let files = reader.database_of(manager)?;
        if manager.name == "rpm" && !files.is_empty() {
            rpm::read_a_containers(&files, &mut installed)?;
            continue;
        }
        let bytes = files.iter().filter_map(|it| Some(fs::metadata(it).ok()?.len()));
        ensure!(
            files.iter().all(|it| is_small(it) && !it.is_symlink())
                && bytes.sum::<u64>() <= MAX_FILE_BYTES,
            "its database is too large, or no file"
        );
        if !files.is_empty() {
            (manager.read)(&files, &mut installed)?;
        }
    }
    Ok(installed.into_facts().into_iter().flatten().map(|it| (it.0, it.1.to_json())).collect())
}
