//! Files that are packed as a whole, such as a tar archive in gzip or in xz.

use std::io::{self, BufRead, BufReader, ErrorKind, Read};

use lzma_rust2::{LzipReader, LzmaReader, XzReader};
use ruzstd::decoding::errors::{FrameDecoderError, ReadFrameHeaderError};
use ruzstd::decoding::{BlockDecodingStrategy, FrameDecoder};

use super::super::kinds::{self, Kind, Packing};
use super::bytes::Stream;
use super::{Ahead, BUFFER_BYTES, Opener, Place, Resting, Stop, Unread};

/// For one that unpacks what follows it. makeself's take 20 KB, and a licence.
const MAX_SCRIPT_BYTES: usize = 128 << 10;

/// These two crates' own readers end with the first frame.
struct Zstd<R>(R, FrameDecoder);
struct Lz4<R: Read>(lz4_flex::frame::FrameDecoder<R>);

impl Opener<'_> {
    pub(super) fn packed(
        &mut self,
        packing: Packing,
        bytes: &mut dyn Read,
        place: Place,
    ) -> Result<(), Stop> {
        // Any table of numbers may start as lzma does.
        let may_be_plain = packing == Packing::Lzma
            && kinds::unpacked(place.name) == place.name
            && !kinds::is_named_as_an_archive(place.name);
        let (may_go_on, place) =
            (self.may_go_on, Place { name: kinds::unpacked(place.name), ..place });
        let mut read = |opener: &mut Self, window| {
            let plain = match decoder(packing, BufReader::new(&mut *bytes), window) {
                Err(error) if may_be_plain && error.kind() == ErrorKind::OutOfMemory => {
                    return Ok(());
                }
                plain => plain?,
            };
            opener
                .rest(&mut BufReader::with_capacity(BUFFER_BYTES, Resting(plain, may_go_on)), place)
        };
        let read = match packing {
            Packing::Gzip | Packing::Bzip2 | Packing::Lz4 => read(self, 0),
            _ => self.with_a_window(read),
        };
        match read {
            Err(Stop::Gap(Unread::Damaged)) if may_be_plain => Ok(()),
            Err(Stop::Gap(Unread::Damaged)) => self.note_damage(&[][..], place),
            Err(Stop::Gap(_)) if kinds::is_named_as_plain(place.name) => Ok(()),
            read => read,
        }
    }

    /// An installer may be a script, with a packed archive in place of its next line.
    pub(super) fn after_a_script(
        &mut self,
        bytes: &mut dyn Read,
        place: Place,
    ) -> Result<(), Stop> {
        let mut bytes = Ahead::new(bytes);
        let start = bytes.peek(MAX_SCRIPT_BYTES)?;
        let is_packed = |at: &usize| matches!(Kind::of(&start[*at..]), Some(Kind::Packed(_)));
        let Some(at) = memchr::memchr_iter(b'\n', start).map(|it| it + 1).find(is_packed) else {
            return Ok(());
        };
        bytes.pass(at as u64)?;
        self.rest(&mut bytes, Place { name: "", ..place })
    }

    /// Lends a decoder most of what is left for windows. The highest levels of xz and 7z take 64 MiB.
    pub(super) fn with_a_window<T>(&mut self, read: impl FnOnce(&mut Self, u64) -> T) -> T {
        let window = self.windows / 3 * 2;
        self.windows -= window;
        let read = read(self, window);
        self.windows += window;
        read
    }
}

fn decoder<'a>(
    packing: Packing,
    bytes: impl BufRead + 'a,
    window: u64,
) -> io::Result<Box<dyn Read + 'a>> {
    let window_kib = (window >> 10).try_into().unwrap_or(u32::MAX);
    Ok(match packing {
        Packing::Gzip => Box::new(flate2::bufread::MultiGzDecoder::new(bytes)),
        Packing::Bzip2 => Box::new(bzip2::bufread::MultiBzDecoder::new(bytes)),
        Packing::Xz => Box::new(XzReader::new_mem_limit(bytes, true, window_kib)),
        Packing::Lzma => Box::new(LzmaReader::new_mem_limit(bytes, window_kib, None)?),
        Packing::Lzip(bits) if 1 << bits > window => return Err(ErrorKind::OutOfMemory.into()),
        Packing::Lzip(_) => Box::new(LzipReader::new(bytes)),
        Packing::Zstd => {
            let mut frames = FrameDecoder::new();
            // Its buffer may grow to twice a window.
            frames.set_max_window_size(window / 2);
            Box::new(Zstd(bytes, frames))
        }
        Packing::Lz4 => Box::new(Lz4(lz4_flex::frame::FrameDecoder::new(bytes))),
    })
}

impl<R: BufRead> Read for Zstd<R> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let Self(packed, frames) = self;
        while frames.can_collect() == 0 {
            let step = match frames.is_finished() {
                true if packed.fill_buf()?.is_empty() => return Ok(0),
                true => frames.reset(&mut *packed),
                false => frames
                    .decode_blocks(&mut *packed, BlockDecodingStrategy::UptoBlocks(1))
                    .map(drop),
            };
            match step {
                Ok(()) => {}
                Err(FrameDecoderError::ReadFrameHeaderError(ReadFrameHeaderError::SkipFrame {
                    length,
                    ..
                })) => {
                    io::copy(&mut packed.take(length.into()), &mut io::sink())?;
                }
                Err(FrameDecoderError::WindowSizeTooBig { .. }) => {
                    return Err(ErrorKind::OutOfMemory.into());
                }
                Err(_) => return Err(ErrorKind::InvalidData.into()),
            }
        }
        frames.read(bytes)
    }
}

impl<R: BufRead> Read for Lz4<R> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        loop {
            let read = self.0.read(bytes)?;
            if read > 0 || bytes.is_empty() || self.0.get_mut().fill_buf()?.is_empty() {
                return Ok(read);
            }
        }
    }
}
