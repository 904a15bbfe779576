//! Tar archives, which are read once from start to end.

use std::cell::Cell;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};

use super::super::kinds;
use super::bytes::Stream;
use super::{Jar, Opener, Place, START_BYTES, Stop, Unread};

/// For all that comes between two members, such as a long name, which is read into memory.
const MAX_HEADER_BYTES: u64 = 1 << 20;
/// The type of a first header that only names the archive.
const LABEL: u8 = b'V';
const TYPE_AT: usize = 156;

/// Reads no further than an end that can be moved meanwhile.
struct Fenced<'a> {
    bytes: &'a mut dyn Stream,
    at: u64,
    end: &'a Cell<u64>,
}

impl Read for Fenced<'_> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        if self.at > self.end.get() {
            return Err(ErrorKind::InvalidData.into());
        }
        self.bytes.read(bytes).inspect(|it| self.at += *it as u64)
    }
}

/// It goes only forward, past a member.
impl Seek for Fenced<'_> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let SeekFrom::Current(bytes @ 0..) = to else { return Err(ErrorKind::InvalidData.into()) };
        self.bytes.pass(bytes as u64)?;
        self.at = self.at.saturating_add(bytes as u64);
        Ok(self.at)
    }
}

impl Opener<'_> {
    /// `bytes` begin with the `start` again.
    pub(super) fn tar(
        &mut self,
        start: &[u8],
        bytes: &mut dyn Stream,
        place: Place,
    ) -> Result<(), Stop> {
        if start.get(TYPE_AT) == Some(&LABEL) {
            bytes.pass(START_BYTES)?;
        }
        let (end, mut jar) = (Cell::new(MAX_HEADER_BYTES), Jar::default());
        let mut archive = tar::Archive::new(Fenced { bytes: &mut *bytes, at: 0, end: &end });
        // Another may have been joined to it.
        archive.set_ignore_zeros(true);
        let read = archive.entries_with_seek()?.try_for_each(|entry| {
            let entry = entry?;
            let kind = entry.header().entry_type();
            let stored =
                if kind.is_gnu_sparse() { entry.header().entry_size()? } else { entry.size() };
            end.set(stored.saturating_add(entry.raw_file_position() + MAX_HEADER_BYTES));
            if !(kind.is_file() || kind.is_gnu_sparse()) {
                return Ok(());
            }
            let inner = String::from_utf8_lossy(&entry.path_bytes()).into_owned();
            let member = (inner.trim_start_matches("./"), entry.size());
            self.member(place, member, &mut jar, || Ok(entry))
        });
        self.finish(jar, place)?;
        // It ends with no error if it was cut within a member that is passed over.
        let is_cut = kinds::is_named_as_a_first_piece(place.name)
            && (end.get() - MAX_HEADER_BYTES).saturating_add(START_BYTES) > place.length;
        match read {
            Ok(()) if is_cut => self.note_damage(&[][..], place),
            Err(Stop::Gap(Unread::Damaged)) => self.note_damage(bytes, place),
            read => read,
        }
    }
}
