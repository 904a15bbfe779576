//! Follows a log as it grows and is rotated.
//!
//! Rotation renames, copies, truncates and compresses, but keeps a file's first line. So that line
//! is what a file is known by. Every file of the log has a position of its own, and any that has
//! changed is read on from there. Lines are reported as lost if the file that was being written
//! went while nobody watched. Some losses leave no trace in the files, so no report is not proof
//! that every line was read.

mod file;
mod rotated;
#[cfg(test)]
mod tests;

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};

use self::file::{FirstLine, LogFile};
use self::rotated::{Listed, Stamp};

/// The pause between two readings of a log.
pub const EVERY_S: u32 = 5;
/// Between readings that are further apart, a whole file may have come and gone.
const WATCHED: Duration = Duration::from_millis(EVERY_S as u64 * 1500);
/// A longer line is cut short, so that its reader finds it malformed and knows of the loss.
pub const MAX_LINE_BYTES: u64 = 1 << 20;
/// How long a writer may go on adding to a file after the next one has begun.
const LINGER: Duration = Duration::from_secs(60);
/// A reading starts again if the files move under it.
const MAX_TRIES: usize = 10;

pub enum Entry<'a> {
    Line(&'a [u8]),
    /// Lines may be missing here. They were written before this time, or before the next line.
    Lost(Option<SystemTime>),
    /// A file ends in part of a line, which may yet be finished. Each reading says so again.
    Unfinished,
}

/// The end of the last line that was read in one file.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Position {
    file: FirstLine,
    offset: u64,
    /// The file's modification time.
    written: SystemTime,
    /// See [`Listed::writer`].
    #[serde(default)]
    writer: u16,
    /// Whether its writer has gone on to another file.
    #[serde(default)]
    is_left: bool,
    /// Whether all of it has been passed on, even an unfinished line, or been reported as lost.
    #[serde(default)]
    is_finished: bool,
    /// Earlier releases saved a position for an empty log too. It stands for no file.
    #[serde(default, skip_serializing)]
    is_empty: bool,
}

pub struct Tail {
    path: PathBuf,
    files: Vec<Followed>,
    /// The files that need no reading as they are: old ones, copies, and what is no log.
    passed: Vec<Stamp>,
    /// The live files that had no line yet. They may get one, and be moved away, before the next reading.
    empty: Vec<(Listed, LogFile)>,
    /// When the last good reading began.
    read_at: Option<Instant>,
}

struct Followed {
    at: Position,
    /// The file as it was before it was last read.
    stamp: Option<Stamp>,
    /// It can still be read once it is moved or deleted. With when it was last its writer's newest.
    open: Option<(LogFile, Instant)>,
}

/// A listed file that is followed, or is about to be.
struct Found {
    listed: Listed,
    /// `None` if it has not changed.
    file: Option<LogFile>,
    /// Its place in `files`.
    known: Option<usize>,
    is_left: bool,
}

impl Tail {
    pub fn new(path: &Path, positions: impl IntoIterator<Item = Position>) -> Self {
        Self {
            path: path.into(),
            files: positions.into_iter().filter(|it| !it.is_empty).map(Followed::from).collect(),
            passed: Vec::new(),
            empty: Vec::new(),
            read_at: None,
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn positions(&self) -> Vec<Position> {
        self.files.iter().map(|it| it.at).collect()
    }

    /// Whether files have come, gone or been left. If not, a restart can read on from `earlier`.
    pub fn was_rotated_since(&self, earlier: &[Position]) -> bool {
        let role = |at: &Position| (at.file, at.is_left);
        !self.positions().iter().map(role).eq(earlier.iter().map(role))
    }

    /// Passes on each whole line written since the last call, the oldest file's first. Files from
    /// before `since` are passed over, but for the last rotated one. While a later one cannot be
    /// opened, the reading fails.
    pub fn read(&mut self, since: SystemTime, mut each: impl FnMut(Entry<'_>)) -> io::Result<()> {
        for _ in 0..MAX_TRIES {
            let began = Instant::now();
            self.follow_those_moved()?;
            if let Some(found) = self.find(since, &mut each)?
                && self.read_on(found, &mut each)?
            {
                self.read_at = Some(began);
                return Ok(());
            }
        }
        Err(io::Error::other("it is being rotated"))
    }

    fn was_watched(&self) -> bool {
        self.read_at.is_some_and(|it| it.elapsed() < WATCHED)
    }

    fn follow_those_moved(&mut self) -> io::Result<()> {
        for (listed, file) in std::mem::take(&mut self.empty) {
            let file = file.again()?;
            let at = Position { writer: listed.writer, ..file.start() };
            let is_in_place = || LogFile::open(&listed.path, "").is_ok_and(|it| it.holds(&at));
            if file.has_a_line(false) && !is_in_place() {
                self.files.push(Followed { at, stamp: None, open: Some((file, Instant::now())) });
            }
        }
        Ok(())
    }

    /// Tells which file is which, newest first. `None` if a rotation got in the way.
    fn find(
        &mut self,
        since: SystemTime,
        each: &mut dyn FnMut(Entry<'_>),
    ) -> io::Result<Option<Vec<Found>>> {
        let list = rotated::list(&self.path)?;
        let (mut found, mut passed, mut lost) = (Vec::<Found>::new(), Vec::new(), None);
        for listed in list.iter().cloned() {
            let newer = || found.iter().filter(|it| it.listed.writer == listed.writer);
            // Compression may give an old file a new time.
            let is_left = newer().any(|it| it.listed.is_plain() || !listed.is_plain());
            let known = self.files.iter().position(|it| it.stamp.as_ref() == Some(&listed.stamp));
            if known.is_some_and(|it| self.files[it].at.is_left == is_left)
                && (is_left || !listed.is_plain())
            {
                found.push(Found { listed, file: None, known, is_left });
                continue;
            }
            if self.passed.contains(&listed.stamp) {
                passed.push(listed.stamp);
                continue;
            }
            let file = match LogFile::open(&listed.path, &listed.suffix) {
                Ok(file) if file.is_foreign() => continue,
                Ok(file) if file.has_a_line(is_left) => file,
                Ok(file) => {
                    if file.has_a_line(true) {
                        each(Entry::Unfinished);
                    }
                    self.empty
                        .extend((listed.suffix.is_empty() && !is_left).then_some((listed, file)));
                    continue;
                }
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                Err(error) => {
                    lost = lost.max(self.lost_with(&listed, error, since)?);
                    passed.push(listed.stamp);
                    continue;
                }
            };
            let is_free = |index: &usize| found.iter().all(|it| it.known != Some(*index));
            let known =
                (0..self.files.len()).filter(|it| file.holds(&self.files[*it].at)).find(is_free);
            let is_old = listed.written < since && newer().count() > 1;
            // The log is still the file that it was, so this one never was the log.
            let is_stray = !listed.is_labelled
                && found
                    .first()
                    .is_some_and(|it| it.listed.path == self.path && it.known.is_some());
            match known {
                None if is_old || is_stray => passed.push(listed.stamp),
                _ => found.push(Found { listed, file: Some(file), known, is_left }),
            }
        }
        if !rotated::are_in_place(&list, &rotated::list(&self.path)?) {
            return Ok(None);
        }
        if lost.is_some() {
            each(Entry::Lost(lost));
        }
        self.passed = passed;
        Ok(Some(self.without_copies(found)))
    }

    /// A new file that starts like a newer or a known one is a copy, as of a log that has yet to be
    /// truncated.
    fn without_copies(&self, mut found: Vec<Found>) -> Vec<Found> {
        let mut starts =
            Vec::from_iter(found.iter().filter_map(|it| Some(self.files[it.known?].at)));
        found.retain(|it| {
            let (None, Some(file)) = (it.known, &it.file) else { return true };
            let is_copy = starts.iter().any(|at| file.starts_like(at));
            starts.push(file.start());
            !is_copy || it.listed.path == self.path
        });
        found
    }

    /// Until when lines are lost with a file that cannot be opened. Fails if they are recent.
    fn lost_with(
        &self,
        listed: &Listed,
        error: io::Error,
        since: SystemTime,
    ) -> io::Result<Option<SystemTime>> {
        let is_later =
            |it: &Followed| it.at.writer == listed.writer && it.at.written >= listed.written;
        if listed.path == self.path {
            Err(error)
        } else if error.kind() == ErrorKind::Unsupported && !listed.is_labelled
            || self.files.iter().any(is_later)
        {
            Ok(None)
        } else if listed.written < since {
            Ok(Some(listed.written))
        } else {
            Err(io::Error::other(format!("{}: {error}", listed.path.display())))
        }
    }

    /// False if a file was truncated meanwhile.
    fn read_on(&mut self, found: Vec<Found>, each: &mut dyn FnMut(Entry<'_>)) -> io::Result<bool> {
        let was_watched = self.was_watched();
        let (mut is_kept, mut with_losses) = (Vec::new(), Vec::new());
        for (index, followed) in self.files.iter_mut().enumerate() {
            let writer = followed.at.writer;
            let now = found.iter().find(|it| it.known == Some(index));
            let has_next = found.iter().any(|it| it.known.is_none() && it.listed.writer == writer);
            let has_rest = now.is_some_and(|it| it.listed.is_plain())
                || followed.read_what_is_open(has_next, each)?;
            if now.is_none() {
                if !(followed.at.is_left || has_rest && was_watched) {
                    match has_next {
                        true => with_losses.push(writer),
                        false => each(Entry::Lost(Some(SystemTime::now()))),
                    }
                }
                followed.at.is_finished |= !has_rest && !has_next;
            }
            followed.open.take_if(|it| it.1.elapsed() > LINGER && !found.is_empty());
            is_kept.push(now.is_some() || found.is_empty());
        }
        let is_first_reading = self.files.is_empty();
        for Found { listed, file, known, is_left } in found.into_iter().rev() {
            let Some(file) = file else { continue };
            if known.is_none() {
                if with_losses.contains(&listed.writer) {
                    each(Entry::Lost(None));
                }
                self.files.push(file.start().into());
            }
            let index = known.unwrap_or(self.files.len() - 1);
            let followed = &mut self.files[index];
            if !file.read(&mut followed.at, is_left, each)? {
                return Ok(false);
            }
            if let Some(until) = listed.lacks_next_until
                && !followed.at.is_left
            {
                // At first all files are read in order, so the next line tells the time better.
                each(Entry::Lost((!is_first_reading).then_some(until)));
            }
            (followed.at.writer, followed.at.is_left) = (listed.writer, is_left);
            if listed.is_plain() && !is_left {
                followed.open = Some((file, Instant::now()));
            }
            followed.stamp = Some(listed.stamp);
        }
        let mut is_kept = is_kept.into_iter();
        self.files.retain_mut(|it| {
            let is_gone = is_kept.next() == Some(false);
            it.at.is_left |= is_gone;
            !is_gone || it.open.is_some()
        });
        Ok(true)
    }
}

impl Position {
    fn start_of(file: FirstLine) -> Self {
        let (is_left, is_finished, is_empty) = Default::default();
        let written = SystemTime::UNIX_EPOCH;
        Self { file, offset: 0, written, writer: 0, is_left, is_finished, is_empty }
    }
}

impl From<Position> for Followed {
    fn from(at: Position) -> Self {
        Self { at, stamp: None, open: None }
    }
}

impl Followed {
    /// For a file that is gone or compressed. Returns whether all of it has now been read.
    fn read_what_is_open(
        &mut self,
        is_closed: bool,
        each: &mut dyn FnMut(Entry<'_>),
    ) -> io::Result<bool> {
        if let Some((file, _)) = &self.open
            && !file.read(&mut self.at, is_closed, each)?
        {
            self.open = None;
        }
        Ok(self.open.is_some() || self.at.is_finished)
    }
}
