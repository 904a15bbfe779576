//! The modules that Go's linker names in each program, as `go version -m` prints them.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::io::{self, Read, Seek, SeekFrom};

use object::{Object, ObjectSection, ObjectSegment, ReadCache, ReadCacheOps};
use tallyproof_question::{BETWEEN_READINGS, Ecosystem, GO_COMMANDS, GO_LIBRARY, UNKNOWN_READING};

use super::Library;
use super::words::is_plausible;

const MAGIC: &[u8] = b"\xff Go buildinf:";
const HEADER_BYTES: usize = 32;
/// In the header's flags, since Go 1.18. Before that it points to its two texts.
const TEXTS_FOLLOW: u8 = 2;
/// Before and after the list of modules.
const FRAME_BYTES: usize = 16;
const MAX_READ_BYTES: u64 = 16 << 20;

type Program<'a> = object::File<'a, &'a ReadCache<Source<'a>>>;

trait File: Read + Seek {}

impl<F: Read + Seek> File for F {}

/// Keeps an error of the disk, which the parser would pass off as a file of another kind.
struct Source<'a> {
    file: &'a mut dyn File,
    error: &'a Cell<Option<io::Error>>,
}

impl Source<'_> {
    fn noting<T>(&mut self, act: impl FnOnce(&mut dyn File) -> io::Result<T>) -> Result<T, ()> {
        act(&mut *self.file).map_err(|it| self.error.set(Some(it)))
    }
}

impl ReadCacheOps for Source<'_> {
    fn len(&mut self) -> Result<u64, ()> {
        self.noting(|it| it.seek(SeekFrom::End(0)))
    }

    fn seek(&mut self, at: u64) -> Result<u64, ()> {
        self.noting(|it| it.seek(SeekFrom::Start(at)))
    }

    fn read(&mut self, bytes: &mut [u8]) -> Result<usize, ()> {
        self.noting(|it| it.read(bytes))
    }

    fn read_exact(&mut self, bytes: &mut [u8]) -> Result<(), ()> {
        self.noting(|it| it.read_exact(bytes))
    }
}

/// There are none in a program that is not Go's.
pub fn modules(mut file: impl Read + Seek) -> io::Result<Vec<Library>> {
    let error = Cell::new(None);
    let file = ReadCache::new(Source { file: &mut file, error: &error });
    let modules = Program::parse(&file).map(|it| named_in(&it)).unwrap_or_default();
    error.take().filter(|it| it.raw_os_error().is_some()).map_or(Ok(modules), Err)
}

fn named_in(program: &Program) -> Vec<Library> {
    let Some([release, modules]) = texts(program) else {
        // Go before 1.13 says nothing of itself.
        let is_gos =
            [".go.buildinfo", ".gopclntab"].iter().any(|it| program.section_by_name(it).is_some());
        return Vec::from_iter(is_gos.then(|| Library::new(Ecosystem::Go, GO_LIBRARY, None)));
    };
    let modules = modules.get(FRAME_BYTES..modules.len().saturating_sub(FRAME_BYTES));
    listed(&String::from_utf8_lossy(release), &String::from_utf8_lossy(modules.unwrap_or_default()))
}

/// The release of Go, and the list of modules.
fn texts<'a>(program: &Program<'a>) -> Option<[&'a [u8]; 2]> {
    let read = |address, length| {
        let length = Some(length).filter(|it| *it <= MAX_READ_BYTES)?;
        let mut segments = program.segments();
        let holds = |start: u64, size: u64| (start..start.saturating_add(size)).contains(&address);
        let segment = segments.find(|it| holds(it.address(), it.file_range().1))?;
        segment.data_range(address, length).ok()?
    };
    let find = |data: &'a [u8]| {
        let mut places = (0..data.len()).step_by(16);
        places.find(|it| data[*it..].starts_with(MAGIC)).map(|it| &data[it..])
    };
    let info = match program.section_by_name(".go.buildinfo") {
        Some(section) if section.size() <= MAX_READ_BYTES => find(section.data().ok()?)?,
        None if program.format() == object::BinaryFormat::Elf
            && program.sections().next().is_some() =>
        {
            return None;
        }
        // It is at the start of the data that can be written.
        _ => {
            let data = program.segments().find(|it| it.permissions().writable())?;
            find(read(data.address(), data.file_range().1.min(MAX_READ_BYTES))?)?
        }
    };
    let (header, mut rest) = info.split_at_checked(HEADER_BYTES)?;
    let (width, flags) = (usize::from(header[MAGIC.len()]), header[MAGIC.len() + 1]);
    if flags & TEXTS_FOLLOW != 0 {
        // Each has its length before it, as in postcard.
        let mut next = || {
            postcard::take_from_bytes(rest).ok().map(|(text, after)| {
                rest = after;
                text
            })
        };
        return Some([next()?, next()?]);
    }
    let number = |bytes: &[u8], index: usize| {
        let mut bytes = bytes.get(index * width..(index + 1) * width)?.to_vec();
        if program.is_little_endian() {
            bytes.reverse();
        }
        Some(bytes.into_iter().fold(0_u64, |all, it| all << 8 | u64::from(it)))
    };
    let text = |index| {
        let place = read(number(&header[16..], index)?, 2 * width as u64)?;
        read(number(place, 0)?, number(place, 1)?)
    };
    Some([text(0)?, text(1).unwrap_or_default()])
}

fn listed(release: &str, modules: &str) -> Vec<Library> {
    let module = |name, version: &str| Library::new(Ecosystem::Go, name, version.strip_prefix('v'));
    let of_go = |name| Library::new(Ecosystem::Go, name, as_semantic(release).as_deref());
    let doubted = |version: &str| [version, UNKNOWN_READING].join(BETWEEN_READINGS);
    let mut all = vec![of_go(GO_LIBRARY)];
    for line in modules.lines() {
        match Vec::from_iter(line.split('\t'))[..] {
            ["path", path, ..] if path.starts_with("cmd/") => all.push(of_go(GO_COMMANDS)),
            // Go stamps a release so if its tag does not fit the module's path, or was not fetched.
            ["mod", name, version, ..] if names_a_commit(version) => {
                all.push(module(name, &doubted(version)));
            }
            ["mod" | "dep", name, version, ..] => all.push(module(name, version)),
            // Advisories name the module that a fork stands in for, so that one stays.
            ["=>", name, version, ..] if version.starts_with('v') => {
                all.pop_if(|it| it.name == name);
                all.push(module(name, version));
            }
            // A folder has taken its place.
            ["=>", ..] => all.last_mut().into_iter().for_each(|it| it.version = None),
            _ => {}
        }
    }
    all.retain(|it| is_plausible(it) && it.name != "command-line-arguments");
    let names = BTreeSet::from_iter(all.iter().map(|it| it.name.clone()));
    for module in &mut all {
        let within = names.range(format!("{}/", module.name)..format!("{}0", module.name));
        module.add_clues(within.map(String::as_str));
    }
    all
}

/// As `v0.0.0-20250301101500-0123456789ab+dirty` does.
fn names_a_commit(version: &str) -> bool {
    let mut parts = version.split('+').next().unwrap_or_default().rsplit(['-', '.']);
    let mut is = |length, radix| {
        parts.next().is_some_and(|it| it.len() == length && it.chars().all(|it| it.is_digit(radix)))
    };
    is(12, 16) && is(14, 10)
}

/// `go1.20` is 1.20.0, and `go1.21rc2` is 1.21.0-rc.2.
fn as_semantic(release: &str) -> Option<String> {
    let release = release.strip_prefix("go")?.split([' ', '-']).next()?;
    let end = release.find(|it: char| it.is_ascii_alphabetic()).unwrap_or(release.len());
    let (numbers, word) = release.split_at(end);
    let zero = if numbers.matches('.').count() == 1 { ".0" } else { "" };
    let stage =
        ["rc", "beta"].iter().find_map(|it| Some(format!("-{it}.{}", word.strip_prefix(it)?)));
    Some(format!("{numbers}{zero}{}", stage.unwrap_or_default()))
}
