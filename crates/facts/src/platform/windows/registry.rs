//! Reading lists of keys.

use std::io::{self, ErrorKind};

use anyhow::{Context, Result};
use winreg::RegKey;

/// Visits the keys under `list` whose names have this prefix. It fails if one cannot be read, since
/// part of a list would pass for all of it.
pub fn for_each_entry(
    hive: &RegKey,
    list: &str,
    prefix: &str,
    mut each: impl FnMut(&str, &RegKey),
) -> Result<()> {
    let mut visit = || -> io::Result<()> {
        let Some(list) = open(hive, list)? else { return Ok(()) };
        for name in list.enum_keys() {
            let name = name?;
            if name.starts_with(prefix) {
                open(&list, &name)?.inspect(|entry| each(&name, entry));
            }
        }
        Ok(())
    };
    visit().with_context(|| format!("cannot read {list}"))
}

pub fn open(parent: &RegKey, name: &str) -> io::Result<Option<RegKey>> {
    match parent.open_subkey(name) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        key => key.map(Some),
    }
}
