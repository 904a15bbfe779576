//! The files that a log has been rotated into.

use std::cmp::Reverse;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

#[derive(PartialEq)]
pub struct Rotated {
    pub path: PathBuf,
    /// What follows its number or date, such as `gz`.
    pub suffix: String,
    pub written: SystemTime,
    bytes: u64,
    /// 0 if it is named by its date.
    number: u16,
}

/// Everything in the log's directory.
pub fn beside(log: &Path) -> io::Result<Vec<PathBuf>> {
    let directory = log.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
    fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect()
}

/// Those beside the log, newest first: `eve.json.1`, `eve.json-20270131.gz`, `eve.2.json.xz`...
/// The logs in `others` are left out, and so are the files that they have been rotated into.
pub fn list(log: &Path, others: &[PathBuf]) -> io::Result<Vec<Rotated>> {
    let mut found = Vec::new();
    for path in beside(log)? {
        if others.iter().any(|other| *other == path || parts(other, &path).is_some()) {
            continue;
        }
        let Some((number, suffix)) = parts(log, &path) else { continue };
        match fs::metadata(&path) {
            Ok(file) if file.is_file() => {
                let (written, bytes) = (file.modified()?, file.len());
                found.push(Rotated { path, suffix, written, bytes, number });
            }
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    // A file that is still being compressed lies beside its original.
    let paths = Vec::from_iter(found.iter().map(|it| it.path.clone()));
    found.retain(|it| it.suffix.is_empty() || !paths.contains(&it.path.with_extension("")));
    // Numbers begin at 1, so without a small one these are days or hours.
    if !found.iter().any(|it| (1..10).contains(&it.number)) {
        found.iter_mut().for_each(|it| it.number = 0);
    }
    found.sort_by_key(|it| (it.number, Reverse((it.written, it.path.clone()))));
    // Numbers outrank times, which a clock may upset. Only times can place dated files among them.
    let mut numbered = found.split_off(found.partition_point(|it| it.number == 0));
    for dated in found.into_iter().rev() {
        let at = numbered.iter().rposition(|it| it.written > dated.written);
        numbered.insert(at.map_or(0, |at| at + 1), dated);
    }
    Ok(numbered)
}

fn parts(log: &Path, other: &Path) -> Option<(u16, String)> {
    let rest = other.file_name()?.to_str()?.strip_prefix(log.file_stem()?.to_str()?)?;
    let rest = match log.extension() {
        Some(it) => rest.split_once(&format!(".{}", it.to_str()?)).map(|(a, b)| [a, b].concat())?,
        None => rest.into(),
    };
    let is_separator = |letter| matches!(letter, '.' | '-' | '_');
    let suffix = rest.trim_start_matches(|it: char| it.is_ascii_digit() || is_separator(it));
    let label = rest.strip_suffix(suffix)?.strip_prefix(is_separator)?.trim_matches(is_separator);
    // A date can be short too, as in `-31`, `.0131` or `.1231`.
    let is_number = rest.starts_with('.') && !label.starts_with('0') && label.len() < 4;
    let number = label.parse().ok().filter(|_| is_number).unwrap_or(0);
    (!label.is_empty()).then(|| (number, suffix.into()))
}
