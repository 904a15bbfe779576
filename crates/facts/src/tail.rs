//! Follows a log as it grows and is rotated.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::path::{Path, PathBuf};

use same_file::Handle;

/// A longer line is cut short, so that its reader finds it malformed and knows of the loss.
const MAX_LINE_BYTES: u64 = 1 << 20;

pub struct Tail {
    path: PathBuf,
    open: Option<OpenLog>,
}

impl Tail {
    /// Starts with `PATH.1` if there is one, so that a restart just after a rotation forgets little.
    pub fn new(path: &Path) -> Self {
        Self { path: path.into(), open: OpenLog::new(&path.with_added_extension("1")).ok() }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Passes on each whole line written since the last call.
    pub fn read(&mut self, mut each: impl FnMut(&[u8])) -> io::Result<()> {
        // Check the path before reading, so that the last lines of a log that is rotated meanwhile
        // are not missed.
        let current = Handle::from_path(&self.path);
        if let Some(open) = &mut self.open {
            open.read(&mut each)?;
            if open.identity == current? {
                return Ok(());
            }
        }
        self.open.insert(OpenLog::new(&self.path)?).read(&mut each)
    }
}

struct OpenLog {
    reader: BufReader<File>,
    identity: Handle,
    /// The start of a line whose end has not been written yet.
    line: Vec<u8>,
    is_skipping_line: bool,
}

impl OpenLog {
    fn new(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let identity = Handle::from_file(file.try_clone()?)?;
        Ok(Self {
            reader: BufReader::new(file),
            identity,
            line: Vec::new(),
            is_skipping_line: false,
        })
    }

    fn read(&mut self, each: &mut impl FnMut(&[u8])) -> io::Result<()> {
        let was_truncated =
            self.reader.get_ref().metadata()?.len() < self.reader.stream_position()?;
        if was_truncated {
            self.reader.rewind()?;
            self.line.clear();
            self.is_skipping_line = false;
        }
        while (&mut self.reader).take(MAX_LINE_BYTES).read_until(b'\n', &mut self.line)? > 0 {
            let is_overlong = self.line.len() as u64 >= MAX_LINE_BYTES;
            let is_whole = self.line.ends_with(b"\n");
            if (is_whole || is_overlong) && !self.is_skipping_line {
                self.line.truncate(MAX_LINE_BYTES as usize);
                each(&self.line);
            }
            self.is_skipping_line |= is_overlong;
            if is_whole || self.is_skipping_line {
                self.line.clear();
            }
            self.is_skipping_line &= !is_whole;
        }
        self.line.shrink_to_fit();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::io::Write;

    use super::*;

    fn append(path: &Path, text: &str) {
        let mut file = File::options().create(true).append(true).open(path).unwrap();
        file.write_all(text.as_bytes()).unwrap();
    }

    fn lines(tail: &mut Tail) -> String {
        let mut lines = Vec::new();
        tail.read(|line| lines.extend(line)).unwrap();
        String::from_utf8(lines).unwrap()
    }

    #[test]
    fn each_line_is_read_once_through_partial_writes_rotation_and_truncation() {
        let dir = tempfile::tempdir().unwrap();
        let (log, rotated) = (dir.path().join("eve.json"), dir.path().join("eve.json.1"));
        append(&rotated, "older\n");
        append(&log, "one\ntw");
        let mut tail = Tail::new(&log);
        assert_eq!(lines(&mut tail), "older\none\n");
        append(&log, "o\n");
        fs::rename(&log, &rotated).unwrap();
        append(&log, "three\n");
        assert_eq!(lines(&mut tail), "two\nthree\n");
        assert_eq!(lines(&mut tail), "");
        fs::write(&log, "4\n").unwrap();
        assert_eq!(lines(&mut tail), "4\n");
    }

    #[test]
    fn an_overlong_line_is_passed_on_once_and_cut_short() {
        let dir = tempfile::tempdir().unwrap();
        let log = dir.path().join("log");
        append(&log, &format!("{}\nshort\n", "x".repeat(2 * MAX_LINE_BYTES as usize + 5)));
        assert_eq!(lines(&mut Tail::new(&log)), "x".repeat(MAX_LINE_BYTES as usize) + "short\n");
    }
}
