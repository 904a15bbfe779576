//! An agent's content on disk: the catalogue, and a file for each item, named by its hash.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tallyproof_daemon::saver::Saver;
use tallyproof_files as files;
use tallyproof_indicators::Indicator;
use tallyproof_protocol::content::{Catalogue, ContentId, Entry, Holdings, Purpose};

const CATALOGUE: &str = "catalogue";
/// Where earlier releases kept their indicators, beside this directory.
const OLD_INDICATORS: &str = "indicators";

pub struct Directory {
    path: PathBuf,
    saver: Saver,
    /// What is on the disk, or on its way there.
    catalogue: Catalogue,
    items: BTreeSet<ContentId>,
}

impl Directory {
    pub fn open(data_dir: &Path, saver: Saver) -> (Self, Holdings) {
        let (path, (catalogue, items)) = (data_dir.join("content"), Default::default());
        let mut directory = Self { path, saver, catalogue, items };
        let holdings = directory.load().or_else(|| load_old(data_dir)).unwrap_or_default();
        directory.save(&holdings);
        (directory, holdings)
    }

    fn load(&mut self) -> Option<Holdings> {
        self.catalogue = Catalogue::from_bytes(&files::read(&self.path.join(CATALOGUE)).ok()?)?;
        let ids = || self.catalogue.entries.iter().map(|it| it.id);
        let items = ids().filter_map(|id| files::read(&self.path.join(id.to_string())).ok());
        let holdings = Holdings::restore(self.catalogue.clone(), items);
        self.items = ids().filter(|id| holdings.get(id).is_some()).collect();
        Some(holdings)
    }

    /// Writes what has changed, on another thread.
    pub fn save(&mut self, holdings: &Holdings) {
        if self.catalogue != *holdings.catalogue() {
            self.catalogue = holdings.catalogue().clone();
            self.saver.save(&self.path.join(CATALOGUE), self.catalogue.to_bytes(), write_catalogue);
        }
        let saved = std::mem::take(&mut self.items);
        for Entry { id, .. } in &self.catalogue.entries {
            let Some(bytes) = holdings.get(id) else { continue };
            if self.items.insert(*id) && !saved.contains(id) {
                self.saver.save(&self.path.join(id.to_string()), bytes.to_vec(), write);
            }
        }
    }
}

fn load_old(data_dir: &Path) -> Option<Holdings> {
    let saved = files::read(&data_dir.join(OLD_INDICATORS)).ok()?;
    let (_version, indicators): (u32, Vec<Indicator>) = postcard::from_bytes(&saved).ok()?;
    let items = Vec::from_iter(indicators.iter().map(Indicator::to_bytes));
    let entries = items.iter().map(|it| Entry::of(it, Purpose::INDICATOR)).collect();
    Some(Holdings::restore(Catalogue { version: 0, entries }, items))
}

fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    let directory = path.parent().context("it has a directory")?;
    fs::create_dir_all(directory)
        .with_context(|| format!("cannot make {}", directory.display()))?;
    files::write_secret(path, bytes)
}

/// Also deletes whatever the catalogue does not list.
fn write_catalogue(path: &Path, bytes: &[u8]) -> Result<()> {
    write(path, bytes)?;
    let directory = path.parent().context("it has a directory")?;
    let entries = Catalogue::from_bytes(bytes).context("it is a catalogue")?.entries;
    let kept = Vec::from_iter(entries.iter().map(|it| it.id.to_string()).chain([CATALOGUE.into()]));
    for file in fs::read_dir(directory)?.flatten() {
        if kept.iter().all(|name| file.file_name() != **name) {
            fs::remove_file(file.path()).ok();
        }
    }
    fs::remove_file(directory.with_file_name(OLD_INDICATORS)).ok();
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tallyproof_indicators::Definition;
    use tallyproof_protocol::content::id_of;

    use super::*;

    /// Opens the directory, and saves these items if there are any. Returns what it found.
    fn reopen(data_dir: &Path, items: &[&[u8]]) -> Holdings {
        let saver = Saver::default();
        let (mut directory, found) = Directory::open(data_dir, saver.clone());
        if !items.is_empty() {
            let entries = items.iter().map(|it| Entry::of(it, Purpose::REFERENCE)).collect();
            let items = items.iter().map(|it| it.to_vec());
            directory.save(&Holdings::restore(Catalogue { version: 1, entries }, items));
        }
        assert!(saver.wait(Duration::from_secs(90)));
        found
    }

    #[test]
    fn a_restart_keeps_what_is_in_force_and_intact_and_nothing_else() {
        let data_dir = tempfile::tempdir().unwrap();
        let file = |item: &[u8]| data_dir.path().join("content").join(id_of(item).to_string());
        reopen(data_dir.path(), &[b"kept", b"withdrawn", b"damaged"]);
        reopen(data_dir.path(), &[b"kept", b"damaged"]);
        fs::write(file(b"damaged"), b"damageD").unwrap();
        let found = reopen(data_dir.path(), &[b"kept", b"damaged"]);
        assert_eq!(**found.get(&id_of(b"kept")).unwrap(), *b"kept");
        assert!(found.get(&id_of(b"damaged")).is_none() && !file(b"withdrawn").exists());
        assert_eq!(fs::read(file(b"damaged")).unwrap(), b"damaged");
    }

    #[test]
    fn the_indicators_that_an_earlier_release_saved_are_taken_over() {
        let data_dir = tempfile::tempdir().unwrap();
        let definition = Definition { paths: vec!["/tmp/x".into()], ..Definition::default() };
        let (old, indicator) =
            (data_dir.path().join(OLD_INDICATORS), Indicator { name: "x".into(), definition });
        let signed = (7_u32, vec![&indicator], [[0_u8; 32]; 2]);
        fs::write(&old, postcard::to_stdvec(&signed).unwrap()).unwrap();
        for _ in 0..2 {
            let found = reopen(data_dir.path(), &[]);
            let found = found.in_force(Purpose::INDICATOR).map(|it| Indicator::from_bytes(it.1));
            assert_eq!(Vec::from_iter(found), [Some(indicator.clone())]);
            assert!(!old.exists());
        }
    }
}
