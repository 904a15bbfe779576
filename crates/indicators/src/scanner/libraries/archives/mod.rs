//! Opens archives, and those within them, at a bounded cost. What it does not open is a gap, in the
//! ecosystems that it may hold.

mod asar;
mod tar;
#[cfg(test)]
mod tests;
mod zip;

use std::io::{self, ErrorKind, Read, Seek, SeekFrom};

use rawzip::ReaderAt;
use tallyproof_question::Ecosystem;

use super::jars::{self, Jar};
use super::kinds::{self, Kind, START_BYTES};
use super::manifests::{MAX_MANIFEST_BYTES, Manifest};
use super::words::names;
use super::{Contents, Library, Unread, go};

const MAX_DEPTH: usize = 8;
/// These two are for one file on the disk, with all that is in it.
const MAX_UNPACKED_BYTES: u64 = 4 << 30;
const MAX_LIBRARIES: usize = 100_000;

pub struct Opener<'a> {
    /// What the archives that are open at one time may still take.
    memory: u64,
    unpacked: u64,
    may_go_on: &'a dyn Fn() -> bool,
    contents: Contents,
}

/// A file on the disk or in an archive.
#[derive(Clone, Copy)]
struct Place<'a> {
    name: &'a str,
    /// From the file on the disk on.
    path: &'a str,
    depth: usize,
    length: u64,
}

enum Stop {
    Gap(Unread),
    /// The disk may do better next time.
    Disk(io::Error),
    OutOfTime,
}

/// Reads a file in order.
struct Cursor<'a> {
    file: &'a dyn ReaderAt,
    at: u64,
    length: u64,
}

/// Reads with the scan's rests. A great many bytes may unpack to none, so only time bounds them.
struct Resting<'a, R>(R, &'a dyn Fn() -> bool);

impl From<io::Error> for Stop {
    fn from(error: io::Error) -> Self {
        match error.raw_os_error() {
            _ if kinds::is_damage(&error) => Self::Gap(Unread::Damaged),
            Some(_) => Self::Disk(error),
            None => Self::OutOfTime,
        }
    }
}

impl Read for Cursor<'_> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(bytes, self.at).inspect(|it| self.at += *it as u64)
    }
}

impl<R: Read> Read for Resting<'_, R> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        if self.1() { self.0.read(bytes) } else { Err(ErrorKind::TimedOut.into()) }
    }
}

impl Seek for Cursor<'_> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.at = match to {
            SeekFrom::Start(at) => at.min(self.length),
            SeekFrom::End(by) => self.length.saturating_add_signed(by),
            SeekFrom::Current(by) => self.at.saturating_add_signed(by),
        };
        Ok(self.at)
    }
}

fn start_of(bytes: impl Read) -> io::Result<Vec<u8>> {
    let mut start = Vec::with_capacity(START_BYTES as usize);
    bytes.take(START_BYTES).read_to_end(&mut start).map(|_| start)
}

impl<'a> Opener<'a> {
    pub fn new(memory: u64, may_go_on: &'a dyn Fn() -> bool) -> Self {
        Self { memory, unpacked: 0, may_go_on, contents: Contents::default() }
    }

    /// `None` if the time ran out. A file that `may_launch` an archive is searched for one whatever
    /// it starts with.
    pub fn open(
        mut self,
        file: &dyn ReaderAt,
        length: u64,
        name: &str,
        may_launch: bool,
    ) -> io::Result<Option<Contents>> {
        let place = Place { name, path: "", depth: 0, length };
        let read = self.file(file, place, may_launch);
        match self.note(read, "", Ecosystem::ALL) {
            Err(Stop::Disk(error)) => Err(error),
            result => Ok(result.ok().map(|()| self.contents)),
        }
    }

    /// A gap in one part keeps no other from being read.
    fn note(
        &mut self,
        read: Result<(), Stop>,
        path: &str,
        ecosystems: impl IntoIterator<Item = Ecosystem>,
    ) -> Result<(), Stop> {
        let Err(Stop::Gap(why)) = read else { return read };
        for ecosystem in ecosystems {
            self.contents.gaps.entry(ecosystem).or_insert_with(|| (path.into(), why));
        }
        Ok(())
    }

    /// For a damaged archive, of which `rest` is what may not have been read.
    fn note_damage(&mut self, rest: impl Read, place: Place) -> Result<(), Stop> {
        let mut shown = kinds::shown_in(rest, kinds::IN_AN_ARCHIVE)?;
        shown.extend(kinds::ecosystem_of(place.name));
        self.note(Err(Stop::Gap(Unread::Damaged)), place.path, shown)
    }

    fn file(&mut self, file: &dyn ReaderAt, place: Place, may_launch: bool) -> Result<(), Stop> {
        let (cursor, may_go_on) = (|| Cursor { file, at: 0, length: place.length }, self.may_go_on);
        let kind = Kind::of(&start_of(cursor())?);
        if kind == Some(Kind::Program) {
            for module in go::modules(cursor())? {
                self.add(module, place.path)?;
            }
        }
        let read = match kind {
            Some(kind @ (Kind::Tar | Kind::Gzip)) => self.tar(
                &mut io::BufReader::with_capacity(32 << 10, Resting(cursor(), may_go_on)),
                kind,
                place,
            ),
            Some(Kind::Asar) => self.asar(cursor(), place),
            None if !may_launch && !kinds::is_named_as_an_archive(place.name) => Ok(()),
            _ => self.zip(file, kind, place),
        };
        match read {
            Err(Stop::Gap(Unread::Damaged)) => {
                self.note_damage(Resting(cursor(), may_go_on), place)
            }
            read => read,
        }
    }

    /// Reads the member at `inner` of the archive at `outer`, if it may be of interest.
    fn member<R: Read>(
        &mut self,
        outer: Place,
        (inner, length): (&str, u64),
        jar: &mut Jar,
        open: impl FnOnce() -> Result<R, Stop>,
    ) -> Result<(), Stop> {
        jar.note(inner);
        let (name, manifest) = (names(inner).next().unwrap_or_default(), Manifest::at(inner));
        if manifest.is_none() && (length == 0 || kinds::is_named_as_plain(name)) {
            return Ok(());
        } else if !(self.may_go_on)() {
            return Err(Stop::OutOfTime);
        }
        let path = &format!("{}!/{inner}", outer.path);
        let place = Place { name, path, depth: outer.depth + 1, length };
        if let Some(manifest) = manifest {
            let ecosystem = manifest.ecosystem();
            let bytes = open().and_then(|it| self.unpack(it, length, MAX_MANIFEST_BYTES));
            let read = bytes.and_then(|bytes| match manifest {
                _ if inner == jars::MANIFEST => {
                    jar.read_manifest(&bytes);
                    Ok(())
                }
                Manifest::Maven(_) => manifest.libraries(&bytes).into_iter().try_for_each(|it| {
                    if self.contents.libraries.len() < MAX_LIBRARIES {
                        jar.declare(inner, it.clone());
                    }
                    self.add(it, outer.path)
                }),
                _ => manifest.libraries(&bytes).into_iter().try_for_each(|it| self.add(it, path)),
            });
            return self.note(read, path, [ecosystem]);
        }
        let started = open().and_then(|mut it| Ok((start_of(&mut it)?, it)));
        let read = match started {
            Ok((start, rest)) => self.nested(&start, &mut (&start[..]).chain(rest), place),
            // Nothing says that it is an archive.
            Err(Stop::Gap(_)) if !kinds::is_named_as_an_archive(name) => Ok(()),
            Err(stop) => Err(stop),
        };
        let is_a_library = kinds::ecosystem_of(name).is_some();
        let may_hold =
            Ecosystem::ALL.into_iter().filter(|it| !is_a_library || *it != Ecosystem::Go);
        self.note(read, path, may_hold)
    }

    fn nested(&mut self, start: &[u8], whole: &mut dyn Read, place: Place) -> Result<(), Stop> {
        let kind = Kind::of(start);
        let is_an_archive = kinds::is_named_as_an_archive(place.name)
            || matches!(kind, Some(Kind::Zip | Kind::Tar | Kind::Asar));
        match kind {
            None if !is_an_archive => Ok(()),
            _ if place.depth >= MAX_DEPTH => Err(Stop::Gap(Unread::TooDeep)),
            Some(kind @ (Kind::Tar | Kind::Gzip)) => self.tar(whole, kind, place),
            _ if place.length > self.memory && !is_an_archive => {
                self.count(place.length)?;
                let shown = kinds::shown_in(whole.take(place.length), kinds::IN_A_PROGRAM)?;
                self.note(Err(Stop::Gap(Unread::TooLarge)), place.path, shown)
            }
            _ => {
                let bytes = self.unpack(whole, place.length, self.memory)?;
                self.memory -= place.length;
                let read = self.file(&bytes, place, false);
                self.memory += place.length;
                read
            }
        }
    }

    /// Adds what an archive's signs show, once all its members have been seen.
    fn finish(&mut self, jar: Jar, place: Place) -> Result<(), Stop> {
        let undeclared = jar.undeclared(kinds::stem(place.name));
        undeclared.into_iter().try_for_each(|it| self.add(it, place.path))
    }

    fn add(&mut self, library: Library, path: &str) -> Result<(), Stop> {
        if self.contents.libraries.len() == MAX_LIBRARIES {
            return self.note(Err(Stop::Gap(Unread::TooLarge)), "", [library.ecosystem]);
        }
        let path = path[..path.floor_char_boundary(super::MAX_PATH_BYTES)].into();
        self.contents.libraries.push(Library { path, ..library });
        Ok(())
    }

    fn count(&mut self, bytes: u64) -> Result<(), Stop> {
        self.unpacked = self.unpacked.saturating_add(bytes);
        if self.unpacked > MAX_UNPACKED_BYTES { Err(Stop::Gap(Unread::TooLarge)) } else { Ok(()) }
    }

    fn unpack(&mut self, member: impl Read, length: u64, most: u64) -> Result<Vec<u8>, Stop> {
        if length > most {
            return Err(Stop::Gap(Unread::TooLarge));
        }
        self.count(length)?;
        let mut bytes = Vec::with_capacity(length as usize + 1);
        member.take(length + 1).read_to_end(&mut bytes)?;
        if bytes.len() as u64 == length { Ok(bytes) } else { Err(Stop::Gap(Unread::Damaged)) }
    }
}
