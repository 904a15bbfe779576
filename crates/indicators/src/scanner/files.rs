//! Safe access to files whose owner may be hostile.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use super::exclusions::Exclusions;
use super::hangs::Probes;
use super::mounts::{Kind, Mounts};
use crate::paths::Account;
use crate::{Limits, platform};

const MAX_SHOWN_BYTES: usize = 256;
const PEOPLES_UIDS: std::ops::Range<u32> = 1000..60_000;

pub enum Contents {
    Whole(Vec<u8>),
    /// To be read in pieces, up to this many bytes.
    Large(File, usize),
}

/// The host's file system, less what its config excludes.
pub struct Scope {
    root: PathBuf,
    pub accounts: Vec<Account>,
    pub mounts: Mounts,
    pub probes: Probes,
    pub exclusions: Exclusions,
    written_exclusions: Vec<String>,
    /// By each container's root: what they cover under the names that its own mounts give.
    in_containers: RefCell<BTreeMap<PathBuf, Exclusions>>,
    /// The real place of each start of a walk that the config gives another name.
    real_starts: RefCell<BTreeMap<PathBuf, PathBuf>>,
}

impl Scope {
    pub fn new(root: &Path, limits: &Limits, probes: Probes) -> Result<Self> {
        let root = platform::canonical(root).with_context(|| format!("cannot read {root:?}"))?;
        let (accounts, mounts) = (accounts(&root), Mounts::under(&root)?);
        let exclusions = Exclusions::new(&root, &mounts, &limits.exclude, &accounts)?;
        Ok(Self {
            root,
            accounts,
            mounts,
            probes,
            exclusions,
            written_exclusions: limits.exclude.clone(),
            in_containers: RefCell::default(),
            real_starts: RefCell::default(),
        })
    }

    /// Has the exclusions apply in the container of `process`, whose files show at `root`.
    pub fn enter(&self, process: &Path, root: &Path) -> Result<()> {
        if self.exclusions.is_empty() || self.in_containers.borrow().contains_key(root) {
            return Ok(());
        }
        self.judge_as(root, &self.locate(&platform::top_directory()));
        let mut mounts = platform::mounts_of(process).unwrap_or_default();
        mounts.iter_mut().for_each(|it| it.path = platform::locate(root, &it.path));
        let mounts = Mounts::among(root, mounts);
        let exclusions = Exclusions::new(root, &mounts, &self.written_exclusions, &self.accounts)?;
        self.in_containers.borrow_mut().insert(root.into(), exclusions);
        Ok(())
    }

    /// Has the exclusions apply under `start` as they do under `real`.
    pub fn judge_as(&self, start: &Path, real: &Path) {
        self.real_starts.borrow_mut().insert(start.into(), real.into());
    }

    /// Whether it is on a share that does not answer. Links in it are not followed.
    pub fn hangs(&self, located: &Path) -> bool {
        let share = self.mounts.holding(located).filter(|it| it.kind == Kind::Share);
        share.is_some_and(|it| {
            it.device().is_some_and(|device| !self.probes.answers(device, &it.path))
        })
    }

    /// The same, wherever its links lead.
    pub fn leads_to_hang(&self, located: &Path) -> bool {
        self.resolve(located).is_err_and(|it| it.kind() == ErrorKind::TimedOut)
    }

    /// Of a link itself, if it is one.
    pub fn metadata(&self, located: &Path) -> io::Result<Metadata> {
        if self.hangs(located) {
            Err(ErrorKind::TimedOut.into())
        } else {
            located.symlink_metadata()
        }
    }

    /// Where to start walking, for these paths of the host's config. Then those that cannot be walked,
    /// since the kernel would follow them out of the host's files, or into a share that hangs.
    pub fn starts(&self, paths: &[PathBuf]) -> (Vec<PathBuf>, Vec<PathBuf>) {
        let expand = |it: PathBuf| match self.leads_to_hang(&it) {
            true => vec![it],
            false => expand(&it),
        };
        paths.iter().flat_map(|path| expand(self.locate(path))).partition(|path| {
            if self.excludes(path) {
                return true;
            }
            let real = self.resolve(path).ok();
            let other = real.clone().filter(|it| it.as_os_str() != path.as_os_str());
            other.inspect(|it| self.judge_as(path, it));
            !self.leads_to_hang(path) && real == platform::canonical(path).ok()
        })
    }

    /// The path at which this process sees the host's `path`. The two differ in a container.
    pub fn locate(&self, path: &Path) -> PathBuf {
        platform::locate(&self.root, path)
    }

    /// Follows links as the host would.
    pub fn resolve(&self, located: &Path) -> io::Result<PathBuf> {
        let real = platform::resolve_until(&self.root, located, |it| self.hangs(it))?;
        if self.hangs(&real) { Err(ErrorKind::TimedOut.into()) } else { Ok(real) }
    }

    /// Whether it lies in what is excluded, by this name or by its real one. A container's file has
    /// only its names in there: the way in through `/proc` is the scanner's own.
    pub fn excludes(&self, located: &Path) -> bool {
        let is_covered = |path: &Path| self.exclusions.cover(&self.on_host(path));
        let is_really_covered = |(start, real): (&PathBuf, &PathBuf)| {
            let rest = located.strip_prefix(start);
            rest.is_ok_and(|rest| is_covered(&PathBuf::from_iter(real.iter().chain(rest))))
        };
        let is_covered_inside = |(root, exclusions): (&PathBuf, &Exclusions)| {
            located.starts_with(root) && exclusions.cover(&platform::on_host(root, located))
        };
        let is_contained = || self.in_containers.borrow().keys().any(|it| located.starts_with(it));
        !self.exclusions.is_empty()
            && (is_covered(located) && !is_contained()
                || self.in_containers.borrow().iter().any(is_covered_inside)
                || self.real_starts.borrow().iter().any(is_really_covered))
    }

    /// As the host would write it, and short enough for a fact.
    pub fn shown(&self, located: &Path) -> String {
        let mut path = self.on_host(located).to_string_lossy().into_owned();
        path.truncate(path.floor_char_boundary(MAX_SHOWN_BYTES));
        path
    }

    fn on_host(&self, located: &Path) -> PathBuf {
        platform::on_host(&self.root, located)
    }
}

/// Those in /etc/passwd. The homes of any others are taken to be in the usual place.
fn accounts(root: &Path) -> Vec<Account> {
    let table = fs::read(platform::locate(root, "/etc/passwd".as_ref())).unwrap_or_default();
    let account = |line: &str| match Vec::from_iter(line.split(':'))[..] {
        [name, _, uid, _, _, home, ..] => {
            let is_a_services = !uid.parse().is_ok_and(|it| it == 0 || PEOPLES_UIDS.contains(&it));
            Some(Account { name: name.into(), home: home.into(), is_a_services })
        }
        _ => None,
    };
    String::from_utf8_lossy(&table).lines().filter_map(account).collect()
}

/// Replaces each name that is `*` with every name in its directory. A directory that cannot be
/// listed stays as it is, so that the walk reports it.
fn expand(path: &Path) -> Vec<PathBuf> {
    let Some(star) = path.ancestors().filter(|it| it.ends_with("*")).last() else {
        return vec![path.into()];
    };
    let (directory, rest) = (star.with_file_name(""), path.strip_prefix(star).unwrap_or(path));
    let under = |entry: fs::DirEntry| entry.path().iter().chain(rest).collect::<PathBuf>();
    let list = || fs::read_dir(&directory)?.map(|entry| entry.map(under)).collect();
    let listed: io::Result<Vec<_>> = list();
    let again = |path: &PathBuf| match path.starts_with(star) {
        // It is really named `*`.
        true => vec![path.clone()],
        false => expand(path),
    };
    listed.map_or_else(|_| vec![directory.clone()], |paths| paths.iter().flat_map(again).collect())
}

/// Reads a file of about `bytes`, if it has at most `max_bytes`.
///
/// Its owner may truncate it, so it is copied instead of memory-mapped.
pub fn read(file: File, bytes: u64, max_bytes: u64) -> io::Result<Contents> {
    if bytes <= max_bytes {
        let mut contents = Vec::with_capacity(bytes as usize);
        if (&file).take(max_bytes + 1).read_to_end(&mut contents)? as u64 <= max_bytes {
            return Ok(Contents::Whole(contents));
        }
    }
    // It may have grown meanwhile. Or it is like the files in `/proc`, whose length means nothing.
    let bytes = Some(file.metadata()?.len()).filter(|&bytes| bytes > max_bytes);
    let bytes = bytes.and_then(|it| it.try_into().ok()).ok_or(ErrorKind::FileTooLarge)?;
    Ok(Contents::Large(file, bytes))
}

pub fn is_gone(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_star_in_a_configured_path_stands_for_each_name_in_its_directory() {
        let dir = tempfile::tempdir().unwrap();
        for user in ["ann", "*"] {
            fs::create_dir(dir.path().join(user)).unwrap();
        }
        let mut paths = expand(&dir.path().join("*/tmp"));
        paths.sort();
        assert_eq!(paths, ["*/tmp", "ann/tmp"].map(|path| dir.path().join(path)));
    }

    #[test]
    fn a_walk_passes_over_proc_and_enters_dev() {
        assert!(platform::is_kernel_state("/proc".as_ref()));
        assert!(!platform::is_kernel_state("/dev".as_ref()));
    }
}
