//! Tar archives, plain or in gzip, which are read once from start to end.

use std::cell::Cell;
use std::io::{self, ErrorKind, Read};

use flate2::read::MultiGzDecoder;

use super::{Jar, Kind, MAX_UNPACKED_BYTES, Opener, Place, Stop, Unread, start_of};

/// For all that comes between two members, such as a long name, which is read into memory.
const MAX_HEADER_BYTES: u64 = 1 << 20;
/// The type of a first header that only names the archive.
const LABEL: u8 = b'V';
const TYPE_AT: usize = 156;

/// Reads no further than an end that can be moved meanwhile.
struct Fenced<'a, R> {
    bytes: R,
    at: u64,
    end: &'a Cell<u64>,
}

impl<R: Read> Read for Fenced<'_, R> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        if self.at > self.end.get() {
            return Err(ErrorKind::InvalidData.into());
        }
        self.bytes.read(bytes).inspect(|it| self.at += *it as u64)
    }
}

impl Opener<'_> {
    pub(super) fn tar(
        &mut self,
        bytes: &mut dyn Read,
        kind: Kind,
        place: Place,
    ) -> Result<(), Stop> {
        if kind == Kind::Gzip {
            let mut plain = MultiGzDecoder::new(bytes);
            return match start_of(&mut plain).map_err(Stop::from) {
                Ok(start) if Kind::of(&start) == Some(Kind::Tar) => {
                    self.tar(&mut (&start[..]).chain(plain), Kind::Tar, place)
                }
                Ok(_) | Err(Stop::Gap(_)) => self.note_damage(&[][..], place),
                Err(stop) => Err(stop),
            };
        }
        let most = MAX_UNPACKED_BYTES.saturating_sub(self.unpacked);
        let start = Some(start_of(&mut *bytes)?).filter(|it| it.get(TYPE_AT) != Some(&LABEL));
        let mut rest = start.as_deref().unwrap_or_default().chain(bytes).take(most);
        let (end, mut jar) = (Cell::new(MAX_HEADER_BYTES), Jar::default());
        let mut archive = tar::Archive::new(Fenced { bytes: &mut rest, at: 0, end: &end });
        // Another may have been joined to it.
        archive.set_ignore_zeros(true);
        let read = archive.entries()?.try_for_each(|entry| {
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
        match read {
            Err(Stop::Gap(_)) => self.note_damage(&mut rest, place)?,
            read => read?,
        }
        self.unpacked += most - rest.limit();
        if rest.limit() == 0 { Err(Stop::Gap(Unread::TooLarge)) } else { Ok(()) }
    }
}
