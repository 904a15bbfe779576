//! Small files that a crash leaves either as they were or as they should be.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

pub fn write(dir: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    let partial = dir.join(name).with_extension("new");
    let mut file = File::create(&partial)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(partial, dir.join(name))?;
    File::open(dir)?.sync_all()
}
