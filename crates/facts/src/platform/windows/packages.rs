//! Installed programs and updates, from the registry.

use std::io;
use std::path::PathBuf;

use anyhow::{Context, Result};
use winreg::{HKLM, HKU, RegKey};

use super::registry::for_each_entry;
use crate::Facts;
use crate::sources::Reader;
use crate::sources::packages::Installed;

/// Nothing cheap tells that the lists are unchanged, and that of updates has thousands of keys.
pub const PACKAGES_EVERY_S: u32 = 30;
const MANAGER: &str = "windows";
/// For 64-bit and 32-bit programs. The machine has both lists, and so has each user.
const PROGRAMS: [&str; 2] = [
    r"SOFTWARE\Microsoft\Windows\CurrentVersion\Uninstall",
    r"SOFTWARE\WOW6432Node\Microsoft\Windows\CurrentVersion\Uninstall",
];
const UPDATES: &str =
    r"SOFTWARE\Microsoft\Windows\CurrentVersion\Component Based Servicing\Packages";
/// An update's `CurrentState` once it is in force, and not merely staged or awaiting a restart.
const INSTALLED: u32 = 0x70;

pub struct Packages;

impl Packages {
    pub fn new(_root: PathBuf) -> Self {
        Self
    }
}

impl Reader for Packages {
    fn read(&mut self) -> Result<Facts> {
        let mut packages = Installed::default();
        let users = HKU.enum_keys().collect::<io::Result<Vec<_>>>().context("cannot list users")?;
        for list in PROGRAMS {
            for_each_entry(HKLM, list, "", |_, entry| add_program(&mut packages, entry))?;
            for user in &users {
                let list = format!(r"{user}\{list}");
                for_each_entry(HKU, &list, "", |_, entry| add_program(&mut packages, entry))?;
            }
        }
        for_each_entry(HKLM, UPDATES, "Package_for_", |name, it| {
            add_update(&mut packages, name, it)
        })?;
        packages.into_facts().context("the registry lists no program and no update")
    }
}

fn add_program(packages: &mut Installed, entry: &RegKey) {
    let text = |name| entry.get_value::<String, _>(name);
    if let Ok(name) = text("DisplayName") {
        packages.add(MANAGER, name.trim(), text("DisplayVersion").unwrap_or_default().trim());
    }
}

/// A key's name is like `Package_for_KB5011048~31bf3856ad364e35~amd64~~10.0.9191.1`. A cumulative
/// update has its number only in the path that it was installed from.
fn add_update(packages: &mut Installed, name: &str, entry: &RegKey) {
    let source: String = entry.get_value("InstallLocation").unwrap_or_default();
    if entry.get_value("CurrentState").is_ok_and(|state: u32| state == INSTALLED)
        && let Some(article) = article(name).or_else(|| article(&source))
    {
        packages.add(MANAGER, &article, name.rsplit('~').next().unwrap_or_default());
    }
}

/// The first word like `KB5011048`.
fn article(text: &str) -> Option<String> {
    let mut words = text.split(|it: char| !it.is_ascii_alphanumeric()).map(str::to_uppercase);
    words.find(|word| word.strip_prefix("KB").is_some_and(|number| number.parse::<u32>().is_ok()))
}
