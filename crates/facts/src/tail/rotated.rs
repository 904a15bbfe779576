//! The files of a log: itself, those that it has been rotated into, and those of its threads.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use super::{LINGER, file};

/// Differs once a file has been written, renamed or replaced. It costs no reading, even on Windows.
#[derive(Clone, PartialEq)]
pub struct Stamp {
    #[cfg(unix)]
    inode: u64,
    written: SystemTime,
    bytes: u64,
    path: PathBuf,
}

#[derive(Clone)]
pub struct Listed {
    pub path: PathBuf,
    /// What follows its number or date, such as `gz`.
    pub suffix: String,
    /// Whether it has a number or a date. Without, it may be `eve.json.old`, or no log at all.
    pub is_labelled: bool,
    pub written: SystemTime,
    pub stamp: Stamp,
    /// With `threaded: on`, each of Suricata's threads has its own files: `eve.1.json` and so on.
    /// This is that number, or 0.
    pub writer: u16,
    /// If the file with the next lower number is missing, when that can last have been written.
    pub lacks_next_until: Option<SystemTime>,
    pub bytes: u64,
    /// 0 if it is named by its date.
    number: u16,
}

impl Listed {
    /// `None` if it is not one of the log's files.
    fn of(log: &Path, path: PathBuf) -> io::Result<Option<Self>> {
        let Some((middle, end)) = round_the_extension(log, &path) else { return Ok(None) };
        let is_separator = |letter| matches!(letter, '.' | '-' | '_' | '~');
        let rest = [middle, end].concat();
        let suffix = rest.trim_start_matches(|it: char| it.is_ascii_digit() || is_separator(it));
        let label = rest[..rest.len() - suffix.len()].trim_matches(is_separator);
        if rest.starts_with(|it| !is_separator(it)) || label.is_empty() && !middle.is_empty() {
            return Ok(None);
        }
        let file = match fs::metadata(&path) {
            Ok(file) if file.is_file() => file,
            Ok(_) if path == log => return Err(io::Error::other("it is not a file")),
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => return Ok(None),
        };
        // What is in an archive is not read, however that is compressed.
        let is_archive = label.is_empty() && suffix.split('.').any(|it| it == "tar");
        let suffix = if is_archive { "tar" } else { suffix };
        Ok(Some(Self {
            suffix: suffix.rsplit('.').next().unwrap_or(suffix).into(),
            is_labelled: !label.is_empty(),
            written: file.modified()?,
            stamp: Stamp {
                #[cfg(unix)]
                inode: std::os::unix::fs::MetadataExt::ino(&file),
                written: file.modified()?,
                bytes: file.len(),
                path: path.clone(),
            },
            writer: middle.rsplit_once('.').map_or(0, |it| number(it.1)),
            lacks_next_until: None,
            bytes: file.len(),
            number: if rest.starts_with('.') { number(label) } else { 0 },
            path,
        }))
    }

    pub fn is_plain(&self) -> bool {
        file::is_plain(&self.suffix)
    }
}

/// Whether no file was renamed or truncated between two listings.
pub fn are_in_place(before: &[Listed], after: &[Listed]) -> bool {
    let after = HashMap::<_, _>::from_iter(after.iter().map(|it| (&it.path, it.bytes)));
    before.len() == after.len() && before.iter().all(|it| after.get(&it.path) >= Some(&it.bytes))
}

/// The log, and then those beside it, newest first: `eve.json.1`, `eve.json-20270131.gz`,
/// `eve.2.json.xz`...
pub fn list(log: &Path) -> io::Result<Vec<Listed>> {
    let (own, mut found) = (Listed::of(log, log.into())?, beside(log)?);
    // logrotate's `extension` names rotated files like threads' logs. But those are older than the
    // log, once that has a line.
    if let Some(own) = own.as_ref().filter(|it| it.bytes > 0)
        && found.iter().all(|it| it.writer == 0 || it.written <= own.written + LINGER)
    {
        found.iter_mut().for_each(|it| it.writer = 0);
    }
    let mut next = (0, SystemTime::now());
    for file in found.iter_mut().filter(|it| it.writer == 0 && it.number > 0) {
        file.lacks_next_until = (file.number > next.0 + 1).then_some(next.1);
        next = (file.number, file.written);
    }
    Ok(own.into_iter().chain(found).collect())
}

fn beside(log: &Path) -> io::Result<Vec<Listed>> {
    let directory = log.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let mut found = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.file_name() != log.file_name() {
            found.extend(Listed::of(log, path)?);
        }
    }
    // A file that is still being compressed lies beside its original.
    let paths = Vec::from_iter(found.iter().map(|it| it.path.clone()));
    found.retain(|it| it.is_plain() || !paths.contains(&it.path.with_extension("")));
    // Numbers begin at 1, so without a small one these are days or hours.
    if !found.iter().any(|it| (1..10).contains(&it.number)) {
        found.iter_mut().for_each(|it| it.number = 0);
    }
    if !found.iter().any(|it| (1..10).contains(&it.writer)) {
        found.iter_mut().for_each(|it| it.writer = 0);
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

/// What the name of `other` adds to the log's, before its extension and after it.
fn round_the_extension<'a>(log: &Path, other: &'a Path) -> Option<(&'a str, &'a str)> {
    let rest = other.file_name()?.to_str()?.strip_prefix(log.file_stem()?.to_str()?)?;
    match log.extension() {
        Some(it) => rest.split_once(&format!(".{}", it.to_str()?)),
        None => Some(("", rest)),
    }
}

/// 0 for a date, which can be short too, as in `.0131` or `.1231`.
fn number(label: &str) -> u16 {
    label.parse().ok().filter(|_| !label.starts_with('0') && label.len() < 4).unwrap_or(0)
}
