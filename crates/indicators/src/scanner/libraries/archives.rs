//! Opens ZIP archives, and those within them, at a bounded cost. What it does not open is a gap.

use std::io::{self, Read};

use flate2::read::DeflateDecoder;
use rawzip::{
    CompressionMethod, ErrorKind, ReaderAt, ZipArchive, ZipArchiveEntryWayfinder, ZipLocator,
};

use super::jars::{self, Jar};
use super::manifests::{MAX_MANIFEST_BYTES, Manifest, names};
use super::{Contents, Library, Unread};

/// A file with one of these endings that is no archive is a damaged one.
const ENDINGS: [&str; 13] =
    ["jar", "war", "ear", "aar", "hpi", "jpi", "sar", "nar", "kar", "whl", "egg", "pex", "pyz"];
/// All sorts of files have these.
const SHARED_ENDINGS: [&str; 3] = ["zip", "rar", "par"];
const MAX_DEPTH: usize = 8;
/// These two are for one file on the disk, with all that is in it.
const MAX_UNPACKED_BYTES: u64 = 4 << 30;
const MAX_LIBRARIES: usize = 100_000;
/// An archive's directory ends within this many bytes of its own end.
const MAX_TRAILER_BYTES: u64 = 128 << 10;
/// One record of a directory has three texts of up to 64 KiB.
const BUFFER_BYTES: usize = 256 << 10;
const FIRST_ENTRY: [u8; 4] = *b"PK\x03\x04";
const ENTRIES_BETWEEN_RESTS: u64 = 4096;

pub struct Opener<'a> {
    /// What the archives that are open at one time may still take.
    memory: u64,
    unpacked: u64,
    may_go_on: &'a dyn Fn() -> bool,
    contents: Contents,
}

enum Stop {
    Gap(Unread),
    /// The disk may do better next time.
    Disk(io::Error),
    OutOfTime,
}

fn ends_in(name: &str, endings: &[&str]) -> bool {
    name.rsplit_once('.').is_some_and(|it| endings.iter().any(|end| end.eq_ignore_ascii_case(it.1)))
}

pub fn is_named_so(name: &str) -> bool {
    // macOS leaves a file's attributes beside it under such a name.
    (ends_in(name, &ENDINGS) || ends_in(name, &SHARED_ENDINGS)) && !name.starts_with("._")
}

impl From<io::Error> for Stop {
    fn from(error: io::Error) -> Self {
        if error.raw_os_error().is_some() { Self::Disk(error) } else { Self::Gap(Unread::Damaged) }
    }
}

impl From<rawzip::Error> for Stop {
    fn from(error: rawzip::Error) -> Self {
        match error.into_kind() {
            ErrorKind::IO(error) => error.into(),
            _ => Self::Gap(Unread::Damaged),
        }
    }
}

impl<'a> Opener<'a> {
    pub fn new(memory: u64, may_go_on: &'a dyn Fn() -> bool) -> Self {
        Self { memory, unpacked: 0, may_go_on, contents: Contents::default() }
    }

    /// For an archive, or a script that may have one at its end. `None` if the time ran out.
    pub fn open(
        mut self,
        file: &dyn ReaderAt,
        bytes: u64,
        name: &str,
    ) -> io::Result<Option<Contents>> {
        let read = self.archive(file, bytes, name, "", 0);
        match self.note("", read) {
            Err(Stop::Disk(error)) => Err(error),
            result => Ok(result.ok().map(|()| self.contents)),
        }
    }

    /// A gap in one part keeps no other from being read.
    fn note(&mut self, path: &str, read: Result<(), Stop>) -> Result<(), Stop> {
        let Err(Stop::Gap(why)) = read else { return read };
        self.contents.gap.get_or_insert_with(|| (path.into(), why));
        Ok(())
    }

    fn archive(
        &mut self,
        file: &dyn ReaderAt,
        bytes: u64,
        name: &str,
        path: &str,
        depth: usize,
    ) -> Result<(), Stop> {
        if bytes == 0 {
            return Ok(());
        }
        let mut start = [0; 4];
        file.read_at(&mut start, 0)?;
        let must_be_one = start == FIRST_ENTRY || is_named_so(name) && ends_in(name, &ENDINGS);
        let mut buffer = vec![0; BUFFER_BYTES];
        let locator = ZipLocator::new().max_search_space(MAX_TRAILER_BYTES);
        let archive =
            match locator.locate_in_reader(file, &mut buffer, bytes).map_err(|it| it.1.into()) {
                Err(Stop::Gap(_)) if !must_be_one => return Ok(()),
                archive => archive?,
            };
        let (mut jar, mut entries) = (Jar::default(), archive.entries(&mut buffer));
        let (mut count, mut first_at) = (0, u64::MAX);
        loop {
            let entry = match entries.next_entry().map_err(Stop::from) {
                Ok(Some(entry)) => entry,
                Ok(None) => break,
                // Those few bytes can be in any file by chance.
                Err(Stop::Gap(_)) if count == 0 && !must_be_one => return Ok(()),
                Err(stop) => return Err(stop),
            };
            (count, first_at) = (count + 1, first_at.min(entry.local_header_offset()));
            if count % ENTRIES_BETWEEN_RESTS == 0 && !(self.may_go_on)() {
                return Err(Stop::OutOfTime);
            }
            let inner = String::from_utf8_lossy(entry.file_path().as_bytes()).replace('\\', "/");
            let is_plain = !entry.flags().is_encrypted();
            let member = Member {
                archive: &archive,
                place: entry.wayfinder(),
                method: is_plain.then(|| entry.compression_method()),
            };
            jar.note(&inner);
            let read = self.member(member, &inner, &mut jar, path, depth);
            if read.is_err() {
                self.note(&format!("{path}!/{inner}"), read)?;
            }
        }
        let undeclared = jar.undeclared(name);
        undeclared.into_iter().try_for_each(|it| self.add(it, path.into()))?;
        // One that was cut short may end in the directory of another that is within it.
        let is_whole = count >= archive.entries_hint() && (start != FIRST_ENTRY || first_at == 0);
        if is_whole { Ok(()) } else { Err(Stop::Gap(Unread::Damaged)) }
    }

    fn member(
        &mut self,
        member: Member,
        inner: &str,
        jar: &mut Jar,
        path: &str,
        depth: usize,
    ) -> Result<(), Stop> {
        let name = names(inner).next().unwrap_or_default();
        if let Some(manifest) = Manifest::at(inner) {
            let is_mavens = matches!(manifest, Manifest::Maven(_));
            let Some(library) = manifest.library(&self.unpack(member, MAX_MANIFEST_BYTES)?) else {
                return Ok(());
            };
            jar.declared.extend(is_mavens.then(|| library.clone()));
            self.add(library, if is_mavens { path.into() } else { format!("{path}!/{inner}") })
        } else if inner == jars::MANIFEST {
            let text = String::from_utf8_lossy(&self.unpack(member, MAX_MANIFEST_BYTES)?)
                .replace('\r', "");
            // Its first section is the jar's own, and a space continues a line.
            jar.manifest = text.split("\n\n").next().unwrap_or_default().replace("\n ", "");
            Ok(())
        } else if !is_named_so(name) {
            Ok(())
        } else if depth + 1 == MAX_DEPTH {
            Err(Stop::Gap(Unread::TooDeep))
        } else {
            let bytes = self.unpack(member, self.memory)?;
            let (length, path) = (bytes.len() as u64, format!("{path}!/{inner}"));
            self.memory -= length;
            let read = self.archive(&bytes, length, name, &path, depth + 1);
            self.memory += length;
            read
        }
    }

    fn add(&mut self, library: Library, path: String) -> Result<(), Stop> {
        if self.contents.libraries.len() == MAX_LIBRARIES {
            return Err(Stop::Gap(Unread::TooLarge));
        }
        let path = path[..path.floor_char_boundary(super::MAX_PATH_BYTES)].into();
        self.contents.libraries.push(Library { path, ..library });
        Ok(())
    }

    fn unpack(&mut self, member: Member, most: u64) -> Result<Vec<u8>, Stop> {
        let length = member.place.uncompressed_size_hint();
        if length > most || self.unpacked > MAX_UNPACKED_BYTES {
            return Err(Stop::Gap(Unread::TooLarge));
        }
        if !(self.may_go_on)() {
            return Err(Stop::OutOfTime);
        }
        let entry = member.archive.get_entry(member.place)?;
        let plain: Box<dyn Read> = match member.method {
            Some(CompressionMethod::STORE) => Box::new(entry.reader()),
            Some(CompressionMethod::DEFLATE) => Box::new(DeflateDecoder::new(entry.reader())),
            _ => return Err(Stop::Gap(Unread::Sealed)),
        };
        // Entries may share their bytes, so reading counts as well as what comes of it.
        self.unpacked += length.max(member.place.compressed_size_hint());
        let mut bytes = Vec::with_capacity(length as usize + 1);
        entry.verifying_reader(plain).take(length + 1).read_to_end(&mut bytes)?;
        if bytes.len() as u64 == length { Ok(bytes) } else { Err(Stop::Gap(Unread::Damaged)) }
    }
}

/// One file in an archive.
struct Member<'a> {
    archive: &'a ZipArchive<&'a dyn ReaderAt>,
    place: ZipArchiveEntryWayfinder,
    /// `None` if it is encrypted.
    method: Option<CompressionMethod>,
}
