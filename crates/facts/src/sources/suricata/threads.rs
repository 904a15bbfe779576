//! With `threaded: on`, each of Suricata's threads writes a log of its own: `eve.1.json` and so on.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use crate::tail::{self, LINGER};

/// The threads' logs, or none if Suricata writes to `log` itself.
///
/// logrotate's `extension` gives rotated files the same names. But those are older than the log,
/// once that has a line.
pub fn logs_beside(log: &Path) -> io::Result<Vec<PathBuf>> {
    let mut logs = tail::beside(log)?;
    logs.retain(|it| is_threads_log(log, it));
    let written = |path: &Path| fs::metadata(path).ok().filter(|it| it.len() > 0)?.modified().ok();
    let lead = |own| {
        let newest = logs.iter().filter_map(|it| written(it)).max();
        newest.and_then(|it| it.duration_since(own).ok()).unwrap_or(Duration::ZERO)
    };
    let is_threaded = written(log).is_none_or(|own| lead(own) > LINGER);
    Ok(if is_threaded { logs } else { Vec::new() })
}

fn is_threads_log(log: &Path, other: &Path) -> bool {
    let stem = other.with_extension("");
    let number = stem.extension().and_then(|it| it.to_str()).unwrap_or_default();
    (other.extension(), stem.file_stem()) == (log.extension(), log.file_stem())
        && number.len() < 4
        && !number.starts_with('0')
        && number.parse::<u16>().is_ok()
}
