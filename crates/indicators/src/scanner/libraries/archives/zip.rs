//! ZIP archives, which are read from their end, and so may follow a launcher.

use std::io::Read;

use flate2::read::DeflateDecoder;
use rawzip::{CompressionMethod, ErrorKind, ReaderAt, ZipLocator};

use super::{Jar, Kind, Opener, Place, Resting, Stop, Unread, is_a_link, kinds};

/// An archive's directory ends within this many bytes of its own end.
const MAX_TRAILER_BYTES: u64 = 128 << 10;
/// One record of a directory has three texts of up to 64 KiB.
const BUFFER_BYTES: usize = 256 << 10;
const ENTRIES_BETWEEN_RESTS: u64 = 4096;

impl From<rawzip::Error> for Stop {
    fn from(error: rawzip::Error) -> Self {
        match error.into_kind() {
            ErrorKind::IO(error) => error.into(),
            _ => Self::Gap(Unread::Damaged),
        }
    }
}

pub(super) fn unpacking<'a>(
    packed: impl Read + 'a,
    method: CompressionMethod,
    is_encrypted: bool,
) -> Result<Box<dyn Read + 'a>, Stop> {
    match method {
        CompressionMethod::STORE if !is_encrypted => Ok(Box::new(packed)),
        CompressionMethod::DEFLATE if !is_encrypted => Ok(Box::new(DeflateDecoder::new(packed))),
        _ => Err(Stop::Gap(Unread::Sealed)),
    }
}

impl Opener<'_> {
    pub(super) fn zip(
        &mut self,
        file: &dyn ReaderAt,
        kind: Option<Kind>,
        place: Place,
    ) -> Result<(), Stop> {
        if place.length == 0 {
            return Ok(());
        }
        let starts_so = kind == Some(Kind::Zip);
        let must_be_one = starts_so || kinds::ecosystem_of(place.name).is_some();
        let mut buffer = vec![0; BUFFER_BYTES.min(place.length as usize + 1024)];
        let locator = ZipLocator::new().max_search_space(MAX_TRAILER_BYTES);
        let located = locator.locate_in_reader(file, &mut buffer, place.length);
        let archive = match located.map_err(|it| it.1.into()) {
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
                return Err(Stop::Altogether);
            }
            let inner = String::from_utf8_lossy(entry.file_path().as_bytes()).replace('\\', "/");
            let (way, may_go_on) = (entry.wayfinder(), self.may_go_on);
            if is_a_link(entry.mode().value().into(), way.uncompressed_size_hint()) {
                continue;
            }
            let open = || {
                let member = archive.get_entry(way)?;
                let packed = Resting(member.reader(), may_go_on);
                let plain =
                    unpacking(packed, entry.compression_method(), entry.flags().is_encrypted())?;
                Ok(member.verifying_reader(plain))
            };
            self.member(place, (&inner, way.uncompressed_size_hint()), &mut jar, open)?;
        }
        self.finish(jar, place)?;
        // One that was cut short may end in the directory of another that is within it.
        let is_whole = count >= archive.entries_hint() && (!starts_so || first_at == 0);
        if is_whole || count == 0 && !must_be_one {
            Ok(())
        } else {
            Err(Stop::Gap(Unread::Damaged))
        }
    }
}
