//! Follows a log as it grows and is rotated.
//!
//! Rotation renames, copies, truncates and compresses, but keeps a file's first line. So that line
//! is what a file is known by. When the log starts with another, the rest of the old file is looked
//! for among the rotated ones, and reported as lost if it is not there.

mod file;
mod rotated;

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};

use self::file::{FirstLine, LogFile};
use self::rotated::Rotated;
pub use self::rotated::beside;

/// A longer line is cut short, so that its reader finds it malformed and knows of the loss.
const MAX_LINE_BYTES: u64 = 1 << 20;
/// How long a writer may go on adding to a file after the next one has begun.
pub const LINGER: Duration = Duration::from_secs(60);
/// A reading starts again if the files move under it.
const MAX_TRIES: usize = 10;

pub enum Entry<'a> {
    Line(&'a [u8]),
    /// Lines may be missing here. They were written before this time, or before the next line.
    Lost(Option<SystemTime>),
}

/// The end of the last line that was read.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Position {
    file: FirstLine,
    offset: u64,
    /// The file's modification time.
    written: SystemTime,
    /// The file before it.
    previous: Option<FirstLine>,
}

pub struct Tail {
    path: PathBuf,
    position: Option<Position>,
    /// The file that `position` is in. It can still be read after it is deleted.
    open: Option<LogFile>,
    /// The one before it, and when that was left.
    left: Option<(LogFile, Position, Instant)>,
    /// The rotated files, if they have been read and the log has had no line since.
    passed: Option<Vec<Rotated>>,
    history: History,
    /// Other logs, whose names would pass for those of rotated files.
    others: Vec<PathBuf>,
}

/// Which rotated files a first reading goes through.
#[derive(Clone, Copy, PartialEq)]
enum History {
    Recent,
    All,
}

impl Position {
    pub fn is_in_same_file(&self, other: &Self) -> bool {
        self.file == other.file
    }
}

impl Tail {
    pub fn new(path: &Path, position: Option<Position>) -> Self {
        let (history, others) = (History::Recent, Vec::new());
        Self { path: path.into(), position, open: None, left: None, passed: None, history, others }
    }

    /// Starts with the oldest rotated file. One from before `since` that cannot be opened is lost.
    pub fn with_all_history(self) -> Self {
        Self { history: History::All, ..self }
    }

    /// Takes neither these logs nor their rotated files for its own.
    pub fn apart_from(self, others: Vec<PathBuf>) -> Self {
        Self { others, ..self }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn position(&self) -> Option<Position> {
        self.position
    }

    /// Passes on each whole line written since the last call. The first call starts with the last
    /// rotated file, or with any that was written after `since`. While one of those cannot be
    /// opened, the reading fails.
    pub fn read(&mut self, since: SystemTime, mut each: impl FnMut(Entry<'_>)) -> io::Result<()> {
        if let Some((file, position, left_at)) = &mut self.left {
            file.read(position, false, &mut each)?;
            if left_at.elapsed() > LINGER {
                self.left = None;
            }
        }
        for _ in 0..MAX_TRIES {
            if self.try_to_read(since, &mut each)? {
                return Ok(());
            }
        }
        Err(io::Error::other("it is being rotated"))
    }

    /// False if a rotation got in the way.
    fn try_to_read(
        &mut self,
        since: SystemTime,
        each: &mut dyn FnMut(Entry<'_>),
    ) -> io::Result<bool> {
        let log = match LogFile::open(&self.path, "") {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            log => log,
        };
        let current = log.as_ref().ok().and_then(Option::as_ref);
        let goes_on = current.zip(self.position).is_some_and(|(log, at)| log.holds(&at));
        if !goes_on && !self.read_rotated(current, since, each)? {
            return Ok(false);
        }
        let Some(log) = log? else { return Ok(true) };
        self.passed = None;
        self.go_on_with(log, (goes_on, false), each)
    }

    fn read_rotated(
        &mut self,
        current: Option<&LogFile>,
        since: SystemTime,
        each: &mut dyn FnMut(Entry<'_>),
    ) -> io::Result<bool> {
        let is_closed = current.is_some();
        let has_rest = match (&self.open, &mut self.position) {
            (Some(open), Some(position)) => open.read(position, is_closed, each)?,
            _ => false,
        };
        let listed = rotated::list(&self.path, &self.others)?;
        if self.passed.as_ref() == Some(&listed) {
            return Ok(true);
        }
        let Some(Unread { rest, later }) = self.unread(&listed, current, has_rest, since)? else {
            return Ok(false);
        };
        if !rotated::list(&self.path, &self.others)?
            .iter()
            .map(|it| &it.path)
            .eq(listed.iter().map(|it| &it.path))
        {
            return Ok(false);
        }
        match rest {
            _ if has_rest => {}
            Some(file) => _ = self.go_on_with(file, (true, is_closed), each)?,
            None if self.position.is_some() => each(Entry::Lost(None)),
            None => {}
        }
        for file in later.into_iter().rev() {
            match file {
                Ok(file) => _ = self.go_on_with(file, (false, is_closed), each)?,
                Err(written) => each(Entry::Lost(Some(written))),
            }
        }
        self.passed = Some(listed);
        Ok(true)
    }

    /// Goes back through the rotated files as far as `position`. `None` if one has just moved.
    fn unread(
        &self,
        listed: &[Rotated],
        current: Option<&LogFile>,
        has_rest: bool,
        since: SystemTime,
    ) -> io::Result<Option<Unread>> {
        // The log itself may have been copied, and not truncated yet.
        let not_wanted =
            [current.map(|it| it.first_line), self.position.and_then(|at| at.previous)];
        let mut later = Vec::new();
        for (number, Rotated { path, suffix, written, .. }) in listed.iter().enumerate() {
            let is_earlier = match self.position {
                Some(at) => *written < at.written,
                None => self.history == History::Recent && number > 0 && *written < since,
            };
            let was_read = has_rest && self.position.is_some_and(|at| at.written == *written);
            match LogFile::open(path, suffix) {
                Ok(Some(file)) if self.position.is_some_and(|at| at.file == file.first_line) => {
                    return Ok(Some(Unread { rest: Some(file), later }));
                }
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                _ if is_earlier => break,
                Ok(Some(file)) if not_wanted.contains(&Some(file.first_line)) => {}
                Ok(file) => later.extend(file.map(Ok)),
                Err(_) if was_read => break,
                Err(_) if *written < since => later.push(Err(*written)),
                Err(error) => return Err(io::Error::other(format!("{}: {error}", path.display()))),
            }
        }
        Ok(Some(Unread { rest: None, later }))
    }

    /// Reads from `position` if that is in this file, and otherwise from its start.
    fn go_on_with(
        &mut self,
        file: LogFile,
        (is_same, is_closed): (bool, bool),
        each: &mut dyn FnMut(Entry<'_>),
    ) -> io::Result<bool> {
        let mut position = file.start(self.position.map(|it| it.file));
        match self.position {
            Some(same) if is_same => position = same,
            old => self.left = self.open.take().zip(old).map(|it| (it.0, it.1, Instant::now())),
        }
        let is_intact = file.read(self.position.insert(position), is_closed, each)?;
        self.open = Some(file).filter(LogFile::is_plain);
        Ok(is_intact)
    }
}

struct Unread {
    /// The file that the position is in.
    rest: Option<LogFile>,
    /// Newest first. For one that cannot be opened, when it was written.
    later: Vec<Result<LogFile, SystemTime>>,
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::io::Write;

    use super::*;

    fn append(path: &Path, text: &str) {
        let mut file = File::options().create(true).append(true).open(path).unwrap();
        file.write_all(text.as_bytes()).unwrap();
    }

    fn lines(tail: &mut Tail) -> String {
        let mut lines = Vec::new();
        let read = tail.read(SystemTime::UNIX_EPOCH, |entry| match entry {
            Entry::Line(line) => lines.extend(line),
            Entry::Lost(_) => lines.extend(b"LOST\n"),
        });
        read.unwrap();
        String::from_utf8(lines).unwrap()
    }

    #[test]
    fn each_line_is_read_once_through_partial_writes_rotation_and_truncation() {
        let dir = tempfile::tempdir().unwrap();
        let (log, rotated) = (dir.path().join("eve.json"), dir.path().join("eve.json.1"));
        append(&rotated, "older\n");
        append(&log, "one\ntw");
        let mut tail = Tail::new(&log, None);
        assert_eq!(lines(&mut tail), "older\none\n");
        append(&log, "o\n");
        fs::rename(&log, &rotated).unwrap();
        append(&log, "three\n");
        assert_eq!(lines(&mut tail), "two\nthree\n");
        assert_eq!(lines(&mut tail), "");
        fs::write(&log, "4\n").unwrap();
        assert_eq!(lines(&mut tail), "LOST\n4\n");
    }

    #[test]
    fn lines_around_a_copy_and_truncation_are_read_once_even_if_the_log_outgrows_its_old_length() {
        let dir = tempfile::tempdir().unwrap();
        let (log, copy) = (dir.path().join("eve.json"), dir.path().join("eve.json.1"));
        append(&log, "one\n");
        fs::copy(&log, &copy).unwrap();
        let mut tail = Tail::new(&log, None);
        assert_eq!(lines(&mut tail), "one\n");
        append(&log, "two\n");
        fs::copy(&log, &copy).unwrap();
        fs::write(&log, "longer than before\n").unwrap();
        assert_eq!(lines(&mut tail), "two\nlonger than before\n");
        assert_eq!(lines(&mut tail), "");
    }

    #[test]
    fn no_line_is_lost_if_the_writer_keeps_its_place_after_a_truncation() {
        let dir = tempfile::tempdir().unwrap();
        let (log, copy) = (dir.path().join("eve.json"), dir.path().join("eve.json.1"));
        let (mut writer, mut tail) = (File::create(&log).unwrap(), Tail::new(&log, None));
        writeln!(writer, "{}", "x".repeat(MAX_LINE_BYTES as usize)).unwrap();
        lines(&mut tail);
        for _ in 0..2 {
            writeln!(writer, "before").unwrap();
            fs::copy(&log, &copy).unwrap();
            writer.set_len(0).unwrap();
            writeln!(writer, "after").unwrap();
            assert_eq!(lines(&mut tail), "before\nafter\n");
        }
    }

    #[test]
    fn lines_that_are_added_to_a_log_after_it_was_renamed_are_read() {
        let dir = tempfile::tempdir().unwrap();
        let (log, rotated) = (dir.path().join("eve.json"), dir.path().join("eve.json.1"));
        append(&log, "one\n");
        let mut tail = Tail::new(&log, None);
        assert_eq!(lines(&mut tail), "one\n");
        fs::rename(&log, &rotated).unwrap();
        for (new, late) in [("", "two\n"), ("new\n", "three\n")] {
            append(&log, new);
            assert_eq!(lines(&mut tail), new);
            append(&rotated, late);
            assert_eq!(lines(&mut tail), late);
        }
    }

    #[test]
    fn an_overlong_line_is_passed_on_once_and_cut_short() {
        let dir = tempfile::tempdir().unwrap();
        let log = dir.path().join("log");
        append(&log, &format!("{}\nshort\n", "x".repeat(2 * MAX_LINE_BYTES as usize + 5)));
        assert_eq!(
            lines(&mut Tail::new(&log, None)),
            "x".repeat(MAX_LINE_BYTES as usize) + "short\n"
        );
    }
}
