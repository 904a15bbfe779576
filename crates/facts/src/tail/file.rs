//! One file of a log, which may be compressed, or truncated while it is read.

use std::fs::File;
use std::io::ErrorKind::{InvalidData, InvalidInput, Other, UnexpectedEof, Unsupported};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::path::Path;
use std::process::{Command, Stdio};

use flate2::read::MultiGzDecoder;
use serde_json::{Map, Value};

use super::{Entry, MAX_LINE_BYTES, Position};

/// Suffixes other than `gz`, and the programs that read them.
const DECOMPRESSORS: [(&str, &str); 4] =
    [("xz", "xz"), ("zst", "zstd"), ("bz2", "bzip2"), ("lz4", "lz4")];
/// Each of Suricata's lines has the first, and each of osquery's the second.
const KEYS: [&str; 2] = ["event_type", "unixTime"];
const BUFFER_BYTES: usize = 256 << 10;

/// Its hash.
pub type FirstLine = u64;

pub struct LogFile {
    file: File,
    format: Format,
    first_line: FirstLine,
    start: Start,
    is_foreign: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Format {
    Plain,
    Gzip,
    ReadBy(&'static str),
}

#[derive(Clone, Copy, PartialEq)]
enum Start {
    Empty,
    Unfinished,
    Line,
    /// A writer that keeps its place after a truncation starts every file so.
    Zeros,
}

impl Format {
    fn of(suffix: &str) -> Self {
        match DECOMPRESSORS.iter().find(|it| it.0 == suffix) {
            Some(&(_, program)) => Self::ReadBy(program),
            None if suffix == "gz" => Self::Gzip,
            None => Self::Plain,
        }
    }
}

pub fn is_plain(suffix: &str) -> bool {
    Format::of(suffix) == Format::Plain
}

impl LogFile {
    pub fn open(path: &Path, suffix: &str) -> io::Result<Self> {
        Self::of(File::open(path)?, suffix)
    }

    /// A plain file as it is now, wherever it has been moved.
    pub fn again(self) -> io::Result<Self> {
        Self::of(self.file, "")
    }

    fn of(file: File, suffix: &str) -> io::Result<Self> {
        let format = Format::of(suffix);
        let line = decode(&file, format, |bytes| first_line(bytes))?;
        let start = match line.last() {
            None => Start::Empty,
            Some(b'\n') => Start::Line,
            _ if (line.len() as u64) < MAX_LINE_BYTES => Start::Unfinished,
            Some(0) => Start::Zeros,
            _ => Start::Line,
        };
        // Text may come before the JSON.
        let mut bytes = line.iter().skip_while(|it| **it == 0).peekable();
        let is_json =
            bytes.peek().is_none() || bytes.find(|it| !matches!(it, b' '..=b'z')) == Some(&b'{');
        // As `jq` prints a log.
        let is_indented = line.trim_ascii() == b"{" && start == Start::Line;
        let has_odd_suffix = format == Format::Plain && !suffix.is_empty();
        if has_odd_suffix && (!is_json || is_indented) {
            return Err(io::Error::new(Unsupported, "its format is unknown"));
        }
        let is_no_event = |it: Map<String, Value>| KEYS.iter().all(|key| !it.contains_key(*key));
        let is_foreign = has_odd_suffix && serde_json::from_slice(&line).is_ok_and(is_no_event);
        Ok(Self { file, format, first_line: hash(&line), start, is_foreign })
    }

    /// Whether it is another program's JSON, such as a shipper's `eve.json.bookmark`.
    pub fn is_foreign(&self) -> bool {
        self.is_foreign
    }

    /// An unfinished one counts if the file `is_closed`.
    pub fn has_a_line(&self, is_closed: bool) -> bool {
        self.start != Start::Empty && (is_closed || self.start != Start::Unfinished)
    }

    pub fn starts_like(&self, other: &Position) -> bool {
        self.first_line == other.file && self.start != Start::Zeros
    }

    pub fn start(&self) -> Position {
        Position::start_of(self.first_line)
    }

    /// Whether this is the position's file, and a line still ends there.
    pub fn holds(&self, position: &Position) -> bool {
        let (mut file, mut last) = (&self.file, *b"\n");
        let read = |at| match (self.format, self.start) {
            (Format::Plain, _) => {
                file.seek(SeekFrom::Start(at)).and_then(|_| file.read_exact(&mut last))
            }
            (format, Start::Zeros) => {
                decode(file, format, |bytes| skip(bytes, at)?.read_exact(&mut last))
            }
            _ => Ok(()),
        };
        position.file == self.first_line
            && position.offset.checked_sub(1).map_or(Ok(()), read).is_ok()
            && last == *b"\n"
    }

    /// Passes on the whole lines after `position`, and moves it. If the file `is_closed`, an unfinished
    /// line is passed on too. False if the file was truncated.
    pub fn read(
        &self,
        position: &mut Position,
        is_closed: bool,
        each: &mut dyn FnMut(Entry<'_>),
    ) -> io::Result<bool> {
        if self.format == Format::Plain {
            if !self.holds(position) {
                return Ok(false);
            }
            let mut bytes = Untruncated { log: self, offset: position.offset, is_intact: true };
            let rest = read_lines(&mut bytes, position, each)?;
            let written = self.file.metadata()?.modified()?;
            if !(bytes.is_intact && self.is_intact()? && self.holds(position)) {
                return Ok(false);
            }
            if is_closed {
                finish(&rest, position, each);
            } else if rest.follows_a_loss || !rest.line.is_empty() {
                each(Entry::Unfinished);
            }
            position.written = written;
            return Ok(true);
        }
        let written = self.file.metadata()?.modified()?;
        let read = decode(&self.file, self.format, |bytes| {
            read_lines(skip(bytes, position.offset)?, position, each)
        });
        match read {
            Ok(rest) => finish(&rest, position, each),
            // It is damaged, so another try would get no further.
            Err(error) if matches!(error.kind(), InvalidData | InvalidInput | UnexpectedEof) => {
                if !std::mem::replace(&mut position.is_finished, true) {
                    each(Entry::Lost(Some(written)));
                }
            }
            Err(error) => return Err(error),
        }
        position.written = written;
        Ok(true)
    }

    fn is_intact(&self) -> io::Result<bool> {
        Ok(hash(&decode(&self.file, Format::Plain, |bytes| first_line(bytes))?) == self.first_line)
    }
}

/// Ends where the file turns out to have been truncated, and so never gives bytes of the next.
struct Untruncated<'a> {
    log: &'a LogFile,
    offset: u64,
    is_intact: bool,
}

impl Read for Untruncated<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut file = &self.log.file;
        file.seek(SeekFrom::Start(self.offset))?;
        let length = file.read(buffer)?;
        self.is_intact &= length == 0 || self.log.is_intact()?;
        self.offset += length as u64;
        Ok(if self.is_intact { length } else { 0 })
    }
}

/// Gives `read` the file's contents, from their start.
fn decode<T>(
    mut file: &File,
    format: Format,
    read: impl FnOnce(&mut dyn Read) -> io::Result<T>,
) -> io::Result<T> {
    file.rewind()?;
    let program = match format {
        Format::Plain => return read(&mut file),
        Format::Gzip => return read(&mut MultiGzDecoder::new(file)),
        Format::ReadBy(program) => program,
    };
    let mut command = Command::new(program);
    command.arg("-dc").stdin(file.try_clone()?).stdout(Stdio::piped()).stderr(Stdio::null());
    let started = command.spawn();
    let mut child =
        started.map_err(|it| io::Error::other(format!("cannot run {program}: {it}")))?;
    let mut output = child.stdout.take().expect("it was piped");
    let result = read(&mut output);
    let has_ended = output.read(&mut [0]).is_ok_and(|length| length == 0);
    drop(output);
    match child.wait()? {
        status if status.success() || !has_ended => result,
        status => {
            let kind = if status.code().is_some() { InvalidData } else { Other };
            Err(io::Error::new(kind, format!("{program} failed ({status})")))
        }
    }
}

fn skip(bytes: &mut dyn Read, count: u64) -> io::Result<&mut dyn Read> {
    io::copy(&mut bytes.take(count), &mut io::sink())?;
    Ok(bytes)
}

/// Passes on the unfinished line at the end of a closed file, once.
fn finish(rest: &Unfinished, position: &mut Position, each: &mut dyn FnMut(Entry<'_>)) {
    if !std::mem::replace(&mut position.is_finished, true) {
        rest.pass_on(each);
    }
}

/// A line, as far as it has been read.
#[derive(Default)]
struct Unfinished {
    line: Vec<u8>,
    follows_a_loss: bool,
}

impl Unfinished {
    fn pass_on(&self, each: &mut dyn FnMut(Entry<'_>)) {
        if self.follows_a_loss {
            each(Entry::Lost(None));
        }
        if !self.line.is_empty() {
            each(Entry::Line(&self.line));
        }
    }
}

fn first_line(bytes: impl Read) -> io::Result<Vec<u8>> {
    let mut line = Vec::new();
    BufReader::new(bytes.take(MAX_LINE_BYTES)).read_until(b'\n', &mut line)?;
    Ok(line)
}

fn hash(line: &[u8]) -> FirstLine {
    u64::from_le_bytes(*blake3::hash(line).as_bytes().first_chunk().expect("it has 32 bytes"))
}

/// Returns the unfinished line at the end.
fn read_lines(
    bytes: impl Read,
    position: &mut Position,
    each: &mut dyn FnMut(Entry<'_>),
) -> io::Result<Unfinished> {
    let mut bytes = BufReader::with_capacity(BUFFER_BYTES, bytes);
    let (mut next, mut part, mut length) = (Unfinished::default(), Vec::new(), 0);
    while (&mut bytes).take(MAX_LINE_BYTES).read_until(b'\n', &mut part)? > 0 {
        length += part.len() as u64;
        let mut text = &part[..];
        // A power cut leaves zeros in place of lines. Those at a file's start are from a writer
        // that kept its place after a truncation.
        if text.contains(&0) {
            next.follows_a_loss |= position.offset > 0 || !next.line.is_empty() || text[0] != 0;
            next.line.clear();
            text = text.rsplit(|it| *it == 0).next().unwrap_or(text);
        }
        next.line.extend_from_slice(text);
        next.line.truncate(MAX_LINE_BYTES as usize);
        if part.ends_with(b"\n") {
            next.pass_on(each);
            position.offset += std::mem::take(&mut length);
            (position.is_finished, next.follows_a_loss) = (false, false);
            next.line.clear();
        }
        part.clear();
    }
    Ok(next)
}
