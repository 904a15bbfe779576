//! 7z archives. Their members' names are packed too, so one that cannot be read may hold anything.

use std::io::{self, BufReader, Read, Seek};

use rawzip::ReaderAt;
use sevenz_rust2::{ArchiveReader, EntryDecision, Error, Password};

use super::super::kinds::SEVEN_ZIP;
use super::bytes::{BUFFER_BYTES, Cursor};
use super::{Jar, Opener, Place, Resting, Stop, Unread, is_a_link, is_of_interest};

/// 7-Zip's own programs that unpack what follows them take up to about 600 KB.
const MAX_EXTRACTOR_BYTES: u64 = 1 << 20;

/// A file from some offset on.
struct After<'a>(&'a dyn ReaderAt, u64);

impl ReaderAt for After<'_> {
    fn read_at(&self, bytes: &mut [u8], at: u64) -> io::Result<usize> {
        self.0.read_at(bytes, at.saturating_add(self.1))
    }
}

/// A program that reads such archives has their mark too, but no header with the right checksum.
fn is_a_header(bytes: &[u8]) -> bool {
    let Some(header) = bytes.get(..32) else { return false };
    let mut checksum = flate2::Crc::new();
    checksum.update(&header[12..]);
    header[8..12] == checksum.sum().to_le_bytes()
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        match error {
            Error::MaxMemLimited { .. } => Self::Gap(Unread::TooLarge),
            _ => Self::Gap(Unread::Sealed),
        }
    }
}

impl Opener<'_> {
    /// Reads any archive that follows a program.
    pub(super) fn after_an_extractor(
        &mut self,
        file: &dyn ReaderAt,
        place: Place,
    ) -> Result<(), Stop> {
        let mut start = Vec::with_capacity(place.length.min(MAX_EXTRACTOR_BYTES) as usize);
        Cursor::new(file, place.length).take(MAX_EXTRACTOR_BYTES).read_to_end(&mut start)?;
        let found =
            memchr::memmem::find_iter(&start, SEVEN_ZIP).find(|at| is_a_header(&start[*at..]));
        let Some(at) = found.map(|it| it as u64) else { return Ok(()) };
        drop(start);
        let archive = After(file, at);
        let bytes = Resting(Cursor::new(&archive, place.length.saturating_sub(at)), self.may_go_on);
        self.seven_zip(BufReader::with_capacity(BUFFER_BYTES, bytes), place)
    }

    pub(super) fn seven_zip(&mut self, bytes: impl Read + Seek, place: Place) -> Result<(), Stop> {
        self.with_a_window(|opener, window| {
            let window_kib = (window >> 10) as usize;
            let mut archive =
                ArchiveReader::new_with_memory_limit(bytes, Password::empty(), window_kib)?;
            let (mut jar, may_go_on, files) =
                (Jar::default(), opener.may_go_on, &archive.archive().files);
            files.iter().for_each(|it| jar.note(&it.name));
            let (mut left, mut read) =
                (files.iter().filter(|it| is_of_interest(&it.name, it.size)).count(), Ok(()));
            let mut each = |entry: &sevenz_rust2::ArchiveEntry, bytes: &mut dyn Read| {
                let (mut bytes, member) = (Resting(bytes, may_go_on), (&*entry.name, entry.size));
                left -= usize::from(is_of_interest(&entry.name, entry.size));
                if !is_a_link((entry.windows_attributes >> 16).into(), entry.size) {
                    read = opener.member(place, member, &mut jar, || Ok(&mut bytes));
                }
                if left == 0 || read.is_err() {
                    return Ok(EntryDecision::Stop);
                }
                io::copy(&mut bytes, &mut io::sink())?;
                Ok(EntryDecision::Continue)
            };
            let is_needed = files.iter().any(|it| is_of_interest(&it.name, it.size));
            let listed =
                if is_needed { archive.for_each_entries_with_decision(&mut each) } else { Ok(()) };
            opener.finish(jar, place)?;
            read.and(listed.map_err(Stop::from))
        })
    }
}
