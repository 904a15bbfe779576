//! Safe access to files whose owner may be hostile.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::rc::Rc;

use anyhow::{Context, Result};

use super::exclusions::Exclusions;
use super::hangs::Probes;
use super::layers::Layers;
use super::mounts::{Kind, Mount, Mounts, Source};
use super::skips::Skip;
use crate::paths::Account;
use crate::{Limits, platform};

const MAX_SHOWN_BYTES: usize = 256;
const MAX_ACCOUNTS_BYTES: u64 = 16 << 20;
const PEOPLES_UIDS: std::ops::Range<u32> = 1000..60_000;

pub enum Contents {
    Whole(Vec<u8>),
    /// To be read in pieces, up to this many bytes.
    Large(File, usize),
}

/// The host's file tree or a container's, less what the host's config excludes.
pub struct Scope {
    root: PathBuf,
    pub accounts: Vec<Account>,
    pub mounts: Mounts,
    pub probes: Rc<Probes>,
    pub exclusions: Exclusions,
    written_exclusions: Vec<String>,
    /// If this is a container's.
    host: Option<Rc<Scope>>,
    /// The directories that the agent's sandbox hides. No container is a way round that.
    masked: Vec<Source>,
    /// By each overlay's device, if anything is excluded. Those that the host has are in its own scope.
    layers: HashMap<u64, Layers>,
    /// The real place of each start of a walk that the config gives another name.
    real_starts: RefCell<BTreeMap<PathBuf, PathBuf>>,
}

impl Scope {
    pub fn new(root: &Path, limits: &Limits, probes: Probes) -> Result<Self> {
        let root = platform::canonical(root).with_context(|| format!("cannot read {root:?}"))?;
        let mounts = Mounts::under(&root)?;
        let is_masked = |it: &&Mount| {
            it.kind == Kind::Local
                && it.path.parent().is_some_and(|it| !mounts.is_shared(it))
                && fs::metadata(&it.path).is_ok_and(|top| platform::is_masked(&it.path, &top))
        };
        let hidden = |it: &Mount| {
            let (device, directory) = mounts.source_of(it.path.parent()?)?;
            Some((device, directory.join(it.path.file_name()?)))
        };
        let masked = mounts.all().filter(is_masked).filter_map(hidden).collect();
        Ok(Self { masked, ..Self::of(root, mounts, probes.into(), &limits.exclude, None)? })
    }

    /// The same limits apply in a container, by the names that it has for its files.
    pub fn of_container(self: &Rc<Self>, mounts: Mounts) -> Result<Self> {
        let (root, probes) = (mounts.root().into(), self.probes.clone());
        Self::of(root, mounts, probes, &self.written_exclusions, Some(self.clone()))
    }

    fn of(
        root: PathBuf,
        mounts: Mounts,
        probes: Rc<Probes>,
        written: &[String],
        host: Option<Rc<Self>>,
    ) -> Result<Self> {
        let (accounts, exclusions, masked, layers, real_starts) = Default::default();
        let written_exclusions = written.into();
        let mut scope = Self {
            root,
            accounts,
            mounts,
            probes,
            exclusions,
            written_exclusions,
            host,
            masked,
            layers,
            real_starts,
        };
        scope.accounts = scope.read_accounts().unwrap_or_default();
        scope.accounts.extend(scope.host.iter().flat_map(|it| &it.accounts).cloned());
        let seeks_links = !scope.is_contained();
        scope.exclusions =
            Exclusions::new(&scope.root, &scope.mounts, written, &scope.accounts, seeks_links)?;
        let host = scope.host();
        let is_needed = !(written.is_empty() || scope.is_contained());
        let covered = if is_needed { scope.mounts.covered()? } else { Vec::new() };
        let layers = |it: &Mount| {
            let device = it.device().filter(|it| !host.layers.contains_key(it))?;
            Some((device, Layers::of(it, &host.mounts, &covered, scope.is_contained())?))
        };
        scope.layers =
            scope.mounts.all().filter(|_| !written.is_empty()).filter_map(layers).collect();
        Ok(scope)
    }

    /// Those in /etc/passwd. The homes of any others are taken to be in the usual place.
    fn read_accounts(&self) -> io::Result<Vec<Account>> {
        let path = self.resolve(&self.locate("/etc/passwd".as_ref()))?;
        let mut table = Vec::new();
        if path.is_file() {
            platform::open_untrusted(&path, false)?
                .take(MAX_ACCOUNTS_BYTES)
                .read_to_end(&mut table)?;
        }
        Ok(String::from_utf8_lossy(&table).lines().filter_map(account).collect())
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    pub fn is_contained(&self) -> bool {
        self.host.is_some()
    }

    fn host(&self) -> &Self {
        self.host.as_deref().unwrap_or(self)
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
        paths.iter().flat_map(|path| self.expand(&self.locate(path))).partition(|path| {
            if self.excludes(path) {
                return true;
            }
            let real = self.resolve(path).ok();
            let other = real.clone().filter(|it| it.as_os_str() != path.as_os_str());
            other.inspect(|it| self.judge_as(path, it));
            !self.leads_to_hang(path) && real == platform::canonical(path).ok()
        })
    }

    /// The same in a container, where the kernel would follow every absolute link out of it.
    pub fn starts_inside(&self, paths: &[PathBuf]) -> Vec<(PathBuf, Result<PathBuf, Skip>)> {
        let real = |path: &Path| {
            self.leaves_out(path).map_or(Ok(()), Err)?;
            let real = self.resolve(path)?;
            if real != path {
                self.judge_as(&real, path);
            }
            Ok(real)
        };
        let paths = paths.iter().flat_map(|it| self.expand(&self.locate(it)));
        paths.map(|it| (it.clone(), real(&it))).collect()
    }

    /// Replaces each name that is `*` with every name in its directory. A directory that cannot be
    /// listed stays as it is, so that the walk reports it.
    fn expand(&self, path: &Path) -> Vec<PathBuf> {
        let Some(star) = path.ancestors().filter(|it| it.ends_with("*")).last() else {
            return vec![path.into()];
        };
        let (directory, rest) = (star.with_file_name(""), path.strip_prefix(star).unwrap_or(path));
        let under = |entry: fs::DirEntry| -> PathBuf {
            directory.join(entry.file_name()).iter().chain(rest).collect()
        };
        let list = || fs::read_dir(self.resolve(&directory)?)?.map(|it| it.map(under)).collect();
        let listed: io::Result<Vec<_>> = list();
        let again = |path: &PathBuf| match path.starts_with(star) {
            // It is really named `*`.
            true => vec![path.clone()],
            false => self.expand(path),
        };
        listed.map_or_else(|_| vec![directory.clone()], |it| it.iter().flat_map(again).collect())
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

    pub fn excludes(&self, located: &Path) -> bool {
        self.leaves_out(located).is_some()
    }

    /// Whether it lies in what is excluded, by any of its names. The way into a container through `/proc`
    /// is the scanner's own, and is not one of them.
    pub fn leaves_out(&self, located: &Path) -> Option<Skip> {
        let by_name = |path: &Path| self.exclusions.judge(&platform::on_host(&self.root, path));
        let by_real_name = |(start, real): (&PathBuf, &PathBuf)| {
            by_name(&PathBuf::from_iter(real.iter().chain(located.strip_prefix(start).ok()?)))
        };
        let here =
            || by_name(located).or_else(|| self.real_starts.borrow().iter().find_map(by_real_name));
        (!self.exclusions.is_empty())
            .then(here)
            .flatten()
            .or_else(|| self.left_out_by_host(located))
            .or_else(|| self.left_out_in_its_layer(located))
    }

    fn left_out_in_its_layer(&self, located: &Path) -> Option<Skip> {
        let host =
            Some(self.host()).filter(|it| !(it.layers.is_empty() && self.layers.is_empty()))?;
        let (device, within) = self.mounts.source_of(located)?;
        let layers = host.layers.get(&device).or(self.layers.get(&device))?;
        // A container's root is a link in `/proc`.
        let root = (located == self.root).then(|| located.join("."));
        layers.leave_out(host, root.as_deref().unwrap_or(located), &within)
    }

    /// Whether a container's file is left out under every name that the host has for it.
    pub fn left_out_by_host(&self, located: &Path) -> Option<Skip> {
        let host =
            self.host.as_ref().filter(|it| !(it.exclusions.is_empty() && it.masked.is_empty()))?;
        let source = self.mounts.source_of(located)?;
        let names = host.mounts.names_of(&source);
        let skips: Option<Vec<_>> = names.iter().map(|it| host.leaves_out(it)).collect();
        let is_masked =
            host.masked.iter().any(|it| it.0 == source.0 && source.1.starts_with(&it.1));
        skips?.first().copied().or(is_masked.then_some(Skip::AgentsOwn))
    }

    /// Whether a container has the host's whole tree mounted at or above this, as one that watches it may.
    pub fn shows_the_host(&self, located: &Path) -> bool {
        let Some(host) = self.host().mounts.source_of(&self.host().root) else { return false };
        let mounts =
            located.ancestors().filter(|it| *it != self.root).filter_map(|it| self.mounts.at(it));
        mounts
            .filter_map(|it| it.source.as_ref())
            .any(|it| it.0 == host.0 && host.1.starts_with(&it.1))
    }

    /// As the host would write it, and short enough for a fact.
    pub fn shown(&self, located: &Path) -> String {
        let mut path = platform::on_host(&self.host().root, located).to_string_lossy().into_owned();
        path.truncate(path.floor_char_boundary(MAX_SHOWN_BYTES));
        path
    }
}

fn account(line: &str) -> Option<Account> {
    let [name, _, uid, _, _, home, ..] = Vec::from_iter(line.split(':'))[..] else { return None };
    let is_a_services = !uid.parse().is_ok_and(|it| it == 0 || PEOPLES_UIDS.contains(&it));
    Some(Account { name: name.into(), home: home.into(), is_a_services })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_star_in_a_configured_path_stands_for_each_name_in_its_directory() {
        let dir = tempfile::tempdir().unwrap();
        for user in ["ann", "*"] {
            fs::create_dir(dir.path().join(user)).unwrap();
        }
        let scope = Scope::new(dir.path(), &Limits::default(), Probes::default()).unwrap();
        let mut paths = scope.expand(&dir.path().join("*/tmp"));
        paths.sort();
        assert_eq!(paths, ["*/tmp", "ann/tmp"].map(|path| dir.path().join(path)));
    }

    #[test]
    fn a_walk_passes_over_proc_and_enters_dev() {
        assert!(platform::is_kernel_state("/proc".as_ref()));
        assert!(!platform::is_kernel_state("/dev".as_ref()));
    }
}
