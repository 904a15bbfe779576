//! One file of a log, which may be compressed, or truncated while it is read.

use std::fs::File;
use std::io::ErrorKind::{InvalidData, InvalidInput, Other, UnexpectedEof};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::SystemTime;

use flate2::read::MultiGzDecoder;

use super::{Entry, MAX_LINE_BYTES, Position};

/// Suffixes other than `gz`, and the programs that read them.
const DECOMPRESSORS: [(&str, &str); 4] =
    [("xz", "xz"), ("zst", "zstd"), ("bz2", "bzip2"), ("lz4", "lz4")];
const BUFFER_BYTES: usize = 256 << 10;

/// Its hash.
pub type FirstLine = u64;

pub struct LogFile {
    file: File,
    format: Format,
    pub first_line: FirstLine,
}

#[derive(Clone, Copy, PartialEq)]
enum Format {
    Plain,
    Gzip,
    ReadBy(&'static str),
}

impl LogFile {
    /// `None` if it has no whole line yet.
    pub fn open(path: &Path, suffix: &str) -> io::Result<Option<Self>> {
        let format = match DECOMPRESSORS.iter().find(|it| it.0 == suffix) {
            Some(&(_, program)) => Format::ReadBy(program),
            None if suffix == "gz" => Format::Gzip,
            None => Format::Plain,
        };
        let file = File::open(path)?;
        let line = decode(&file, format, |bytes| first_line(bytes))?;
        if format == Format::Plain
            && !suffix.is_empty()
            && line.first().is_some_and(|it| *it != b'{')
        {
            return Err(io::Error::other("its format is unknown"));
        }
        let is_whole = line.ends_with(b"\n") || line.len() as u64 == MAX_LINE_BYTES;
        Ok(is_whole.then(|| Self { file, format, first_line: hash(&line) }))
    }

    pub fn is_plain(&self) -> bool {
        self.format == Format::Plain
    }

    pub fn start(&self, previous: Option<FirstLine>) -> Position {
        Position { file: self.first_line, offset: 0, written: SystemTime::UNIX_EPOCH, previous }
    }

    /// Whether this is the position's file, and a line still ends there.
    pub fn holds(&self, position: &Position) -> bool {
        let (mut file, mut last) = (&self.file, *b"\n");
        let read = |at| file.seek(SeekFrom::Start(at)).and_then(|_| file.read_exact(&mut last));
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
        if self.is_plain() {
            if !self.holds(position) {
                return Ok(false);
            }
            let mut bytes = Untruncated { log: self, offset: position.offset, is_intact: true };
            let rest = read_lines(&mut bytes, position, each)?;
            let written = self.file.metadata()?.modified()?;
            if !(bytes.is_intact && self.is_intact()? && self.holds(position)) {
                return Ok(false);
            }
            if is_closed && !rest.is_empty() {
                each(Entry::Line(&rest));
            }
            position.written = written;
            return Ok(true);
        }
        let written = self.file.metadata()?.modified()?;
        let read = decode(&self.file, self.format, |bytes| {
            io::copy(&mut bytes.take(position.offset), &mut io::sink())?;
            read_lines(bytes, position, each)
        });
        match read {
            Ok(rest) if rest.is_empty() => {}
            Ok(rest) => each(Entry::Line(&rest)),
            // It is damaged, so another try would get no further.
            Err(error) if matches!(error.kind(), InvalidData | InvalidInput | UnexpectedEof) => {
                each(Entry::Lost(Some(written)));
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
) -> io::Result<Vec<u8>> {
    let mut bytes = BufReader::with_capacity(BUFFER_BYTES, bytes);
    let (mut line, mut part, mut length) = (Vec::new(), Vec::new(), 0);
    while (&mut bytes).take(MAX_LINE_BYTES).read_until(b'\n', &mut part)? > 0 {
        length += part.len() as u64;
        // A power cut leaves zeros, and so does a writer that keeps its place after a truncation.
        let zeros = part.iter().take_while(|byte| line.is_empty() && **byte == 0).count();
        line.extend_from_slice(&part[zeros..]);
        line.truncate(MAX_LINE_BYTES as usize);
        if part.ends_with(b"\n") {
            each(Entry::Line(&line));
            position.offset += std::mem::take(&mut length);
            line.clear();
        }
        part.clear();
    }
    Ok(line)
}
