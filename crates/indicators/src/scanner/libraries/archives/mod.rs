//! Opens archives, and those within them, at a bounded cost. What it does not open is a gap, in the
//! ecosystems that it may hold.

mod asar;
mod bytes;
mod packed;
mod seven_zip;
mod tar;
mod unix;
mod zip;
mod zip_in_order;

use std::io::{self, BufReader, ErrorKind, Read};

use rawzip::ReaderAt;
use tallyproof_question::Ecosystem;

use self::bytes::{Ahead, BUFFER_BYTES, Cursor, Disk, Resting};
use super::jars::{self, Jar};
use super::kinds::{self, Kind, START_BYTES};
use super::manifests::{MAX_MANIFEST_BYTES, Manifest};
use super::words::names;
use super::{Contents, Library, Unread, go};

const MAX_DEPTH: usize = 8;
/// For one file on the disk, with all that is in it.
const MAX_LIBRARIES: usize = 100_000;
/// The length of a member that shows only once it has been read.
const UNKNOWN: u64 = u64::MAX;

pub struct Opener<'a> {
    /// What the archives that are open at one time may still take.
    memory: u64,
    /// The same, for what their decoders keep of the bytes before.
    windows: u64,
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
    /// The time has run out, or the disk has failed.
    Altogether,
}

impl From<io::Error> for Stop {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            _ if kinds::is_damage(&error) => Self::Gap(Unread::Damaged),
            ErrorKind::OutOfMemory => Self::Gap(Unread::TooLarge),
            ErrorKind::Unsupported => Self::Gap(Unread::Sealed),
            _ => Self::Altogether,
        }
    }
}

fn is_of_interest(inner: &str, length: u64) -> bool {
    let name = names(inner).next().unwrap_or_default();
    Manifest::at(inner).is_some() || length > 0 && !kinds::is_named_as_plain(name)
}

/// By a member's mode on Unix. Such a member holds only the path that it leads to, whatever it is called.
fn is_a_link(mode: u64, length: u64) -> bool {
    const MAX_TARGET_BYTES: u64 = 4096;
    mode & 0o170_000 == 0o120_000 && length <= MAX_TARGET_BYTES
}

fn start_of(bytes: impl Read) -> io::Result<Vec<u8>> {
    let mut start = Vec::with_capacity(START_BYTES as usize);
    bytes.take(START_BYTES).read_to_end(&mut start).map(|_| start)
}

fn is_an_iso_image(file: &dyn ReaderAt, length: u64) -> io::Result<bool> {
    let ((at, marks), mut mark) = (kinds::ISO_MARKS, [0; 6]);
    Ok(length > at && file.read_at(&mut mark, at).map(|_| marks.contains(&&mark[..]))?)
}

impl<'a> Opener<'a> {
    pub fn new(memory: u64, may_go_on: &'a dyn Fn() -> bool) -> Self {
        Self { memory, windows: memory, may_go_on, contents: Contents::default() }
    }

    /// It fails if the disk does, which may do better next time. A file that `may_launch` an archive is
    /// searched for one whatever it starts with.
    pub fn open(
        mut self,
        file: &dyn ReaderAt,
        length: u64,
        name: &str,
        may_launch: bool,
    ) -> io::Result<Contents> {
        let (disk, place) = (Disk::new(file), Place { name, path: "", depth: 0, length });
        let read = self.file(&disk, place, may_launch);
        // A decoder may pass off the end of the time as damage.
        if self.note(read, "", Ecosystem::ALL).is_err() || !(self.may_go_on)() {
            _ = self.note(Err(Stop::Gap(Unread::TooLarge)), "", Ecosystem::ALL);
        }
        disk.into_result().map(|()| self.contents)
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
        if kinds::is_named_as_a_first_piece(place.name) {
            shown.extend(Ecosystem::ALL);
        }
        self.note(Err(Stop::Gap(Unread::Damaged)), place.path, shown)
    }

    /// Its file system is not read, so it is a gap in what its bytes hint at.
    fn note_image(&mut self, bytes: impl Read, place: Place) -> Result<(), Stop> {
        let shown = kinds::shown_in(bytes, &[kinds::IN_AN_ARCHIVE, kinds::IN_AN_IMAGE].concat())?;
        self.note(Err(Stop::Gap(Unread::Sealed)), place.path, shown)
    }

    fn file(&mut self, file: &dyn ReaderAt, place: Place, may_launch: bool) -> Result<(), Stop> {
        let (cursor, may_go_on) = (|| Cursor::new(file, place.length), self.may_go_on);
        let start = start_of(cursor())?;
        let kind = Kind::of(&start);
        if kind == Some(Kind::Program) {
            for module in go::modules(cursor())? {
                self.add(module, place.path)?;
            }
        }
        let in_order = || BufReader::with_capacity(BUFFER_BYTES, Resting(cursor(), may_go_on));
        if kind == Some(Kind::Script) {
            let read = self.after_a_script(&mut in_order(), place);
            self.note(read, place.path, Ecosystem::ALL)?;
        }
        if kind == Some(Kind::Program) {
            let read = self.after_an_extractor(file, place);
            self.note(read, place.path, Ecosystem::ALL)?;
        }
        let read = match kind {
            None | Some(Kind::Program) if is_an_iso_image(file, place.length)? => {
                self.note_image(in_order(), place)
            }
            Some(Kind::Tar) => self.tar(&start, &mut in_order(), place),
            Some(Kind::Cpio | Kind::Ar | Kind::Rpm | Kind::Packed(_) | Kind::Closed) => {
                self.nested(&start, &mut in_order(), place)
            }
            Some(Kind::Asar) => self.asar(cursor(), place),
            Some(Kind::SevenZip) => self.seven_zip(&mut in_order(), place),
            None if !may_launch && !kinds::is_named_as_an_archive(place.name) => Ok(()),
            None | Some(Kind::Zip | Kind::Program | Kind::Script) => self.zip(file, kind, place),
        };
        match read {
            Err(Stop::Gap(Unread::Damaged)) => self.note_damage(in_order(), place),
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
        if !is_of_interest(inner, length) {
            return Ok(());
        } else if !(self.may_go_on)() {
            return Err(Stop::Altogether);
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

    /// For a file that can be read only in order. `whole` begins with its `start` again.
    fn nested(&mut self, start: &[u8], whole: &mut dyn Read, place: Place) -> Result<(), Stop> {
        let kind = Kind::of(start);
        let is_an_archive = kinds::is_named_as_an_archive(place.name)
            || !matches!(kind, None | Some(Kind::Program | Kind::Script));
        match kind {
            None if kinds::is_named_as_an_image(place.name) => self.note_image(whole, place),
            None if !is_an_archive => Ok(()),
            Some(Kind::Closed) if kinds::is_named_as_plain(kinds::unpacked(place.name)) => Ok(()),
            Some(Kind::Closed) => Err(Stop::Gap(Unread::Sealed)),
            _ if place.depth >= MAX_DEPTH => Err(Stop::Gap(Unread::TooDeep)),
            Some(Kind::Packed(packing)) => self.packed(packing, whole, place),
            Some(Kind::Tar) => self.tar(start, &mut Ahead::new(whole), place),
            Some(kind @ (Kind::Cpio | Kind::Ar | Kind::Rpm)) => self.unix(kind, whole, place),
            _ => {
                let bytes = self.load(&mut *whole, place.length)?;
                let length = bytes.len() as u64;
                let is_whole = length <= self.memory && [length, UNKNOWN].contains(&place.length);
                let held = length.min(self.memory);
                self.memory -= held;
                let read = match (&bytes[..]).chain(whole) {
                    _ if is_whole => self.file(&bytes, Place { length, ..place }, false),
                    _ if place.length <= held + self.memory => Err(Stop::Gap(Unread::Damaged)),
                    mut all if kind == Some(Kind::Zip) => self.zip_in_order(&mut all, place),
                    _ if is_an_archive => Err(Stop::Gap(Unread::TooLarge)),
                    all => kinds::shown_in(all, kinds::IN_A_PROGRAM).map_err(Stop::from).and_then(
                        |shown| self.note(Err(Stop::Gap(Unread::TooLarge)), place.path, shown),
                    ),
                };
                self.memory += held;
                read
            }
        }
    }

    /// The same, for what follows a header or comes out of a decoder.
    fn rest(&mut self, bytes: &mut dyn Read, place: Place) -> Result<(), Stop> {
        let start = start_of(&mut *bytes)?;
        let place = match Kind::of(&start) {
            None if kinds::is_named_as_an_image(place.name) => place,
            // It is no archive, so no later piece can hold a member.
            None => {
                let named = kinds::ecosystem_of(place.name);
                return self.note(Err(Stop::Gap(Unread::Damaged)), place.path, named);
            }
            Some(Kind::Program | Kind::Script) if kinds::is_named_as_plain(place.name) => {
                return Ok(());
            }
            // Only these can hold themselves with no archive between.
            Some(Kind::Packed(_) | Kind::Rpm) => Place { depth: place.depth + 1, ..place },
            Some(_) => place,
        };
        self.nested(&start, &mut (&start[..]).chain(bytes), Place { length: UNKNOWN, ..place })
    }

    /// All of a member if it fits in memory. One that is known not to is left unread.
    fn load(&self, mut member: impl Read, length: u64) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        let steps = match length {
            UNKNOWN => [self.memory.min(BUFFER_BYTES as u64), self.memory],
            _ if length <= self.memory => [length; 2],
            _ => return Ok(bytes),
        };
        for most in steps {
            let room = (most + 1).saturating_sub(bytes.len() as u64);
            bytes.reserve_exact(room as usize);
            if ((&mut member).take(room).read_to_end(&mut bytes)? as u64) < room {
                break;
            }
        }
        bytes.shrink_to_fit();
        Ok(bytes)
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

    fn unpack(&self, member: impl Read, length: u64, most: u64) -> Result<Vec<u8>, Stop> {
        let mut bytes = Vec::new();
        if length <= most || length == UNKNOWN {
            bytes.reserve_exact(if length == UNKNOWN { 0 } else { length as usize + 1 });
            member.take(length.min(most) + 1).read_to_end(&mut bytes)?;
        }
        match bytes.len() as u64 {
            read if read == length || length == UNKNOWN && read <= most => Ok(bytes),
            _ if length > most => Err(Stop::Gap(Unread::TooLarge)),
            _ => Err(Stop::Gap(Unread::Damaged)),
        }
    }
}
