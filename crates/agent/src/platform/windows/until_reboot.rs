//! A value under a volatile key of the registry, which outlasts its process and is in no copy of a disk.

use std::io;
use std::path::Path;

use anyhow::Result;
use winreg::enums::{KEY_READ, KEY_WRITE, REG_OPTION_VOLATILE};
use winreg::{HKLM, RegKey};

pub struct UntilReboot {
    key: RegKey,
    name: String,
}

impl UntilReboot {
    pub fn of(data_dir: &Path) -> Result<Self> {
        let (key, _) = HKLM.create_subkey_with_options_flags(
            r"SOFTWARE\TallyproofRuns",
            REG_OPTION_VOLATILE,
            KEY_READ | KEY_WRITE,
        )?;
        Ok(Self { key, name: data_dir.display().to_string() })
    }

    pub fn read(&self) -> io::Result<Vec<u8>> {
        self.key.get_value(&self.name).map(String::into_bytes)
    }

    pub fn write(&self, text: &[u8]) -> Result<()> {
        Ok(self.key.set_value(&self.name, &std::str::from_utf8(text)?)?)
    }

    pub fn remove(&self) -> io::Result<()> {
        self.key.delete_value(&self.name)
    }
}
