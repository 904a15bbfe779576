//! The boots that the system has noted in `/var/log/wtmp`, which utmp(5) describes.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;

/// The size of an entry, and the place of its time. The host's C library decides these, and not the
/// one that the agent was built with.
const LAYOUT: (usize, usize) = if cfg!(target_arch = "aarch64") { (400, 344) } else { (384, 340) };
const BOOT_TIME: u16 = 2;
const MAX_ENTRIES: u64 = 50_000;

/// Their Unix milliseconds, in the order in which they happened. None if the system keeps no such file.
pub fn boots(root: &Path) -> Vec<i64> {
    let files = ["var/log/wtmp.1", "var/log/wtmp"].into_iter();
    files.flat_map(|it| boots_in(&root.join(it))).flatten().collect()
}

fn boots_in(path: &Path) -> io::Result<Vec<i64>> {
    let (mut file, size) = (File::open(path)?, LAYOUT.0 as u64);
    let entries = file.metadata()?.len() / size;
    file.seek(SeekFrom::Start(entries.saturating_sub(MAX_ENTRIES) * size))?;
    let (mut file, mut entry, mut boots) = (io::BufReader::new(file), [0; LAYOUT.0], Vec::new());
    for _ in 0..entries.min(MAX_ENTRIES) {
        file.read_exact(&mut entry)?;
        let time =
            entry[LAYOUT.1..].first_chunk().filter(|_| entry.starts_with(&BOOT_TIME.to_ne_bytes()));
        boots.extend(time.map(|it| i64::from(u32::from_ne_bytes(*it)) * 1000));
    }
    Ok(boots)
}
