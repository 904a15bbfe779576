//! ZIP archives that lie within another and do not fit in memory. Their directories come last, so they
//! are read by the header before each member.

use std::io::{self, ErrorKind, Read};

use rawzip::CompressionMethod;

use super::zip::unpacking;
use super::{Ahead, Jar, Opener, Place, Stop, UNKNOWN, Unread};

const MEMBER: &[u8] = b"PK\x03\x04";
const DIRECTORY: &[u8] = b"PK\x01\x02";
const DESCRIPTOR: &[u8] = b"PK\x07\x08";
const HEADER_BYTES: usize = 30;
/// With its mark, a checksum and two short lengths.
const DESCRIPTOR_BYTES: usize = 16;
/// Flags.
const IS_ENCRYPTED: u64 = 1;
const HAS_A_DESCRIPTOR: u64 = 8;

/// A member whose length comes only after it. It ends at the descriptor that has its own.
struct Described<'a, 'b> {
    bytes: &'a mut Ahead<'b>,
    read: u32,
}

impl Opener<'_> {
    pub(super) fn zip_in_order(&mut self, bytes: &mut dyn Read, place: Place) -> Result<(), Stop> {
        let (mut bytes, mut jar) = (Ahead::new(bytes), Jar::default());
        let mut members = || {
            while bytes.peek(MEMBER.len())?.starts_with(MEMBER) {
                self.next_member(&mut bytes, &mut jar, place)?;
            }
            let is_whole = bytes.peek(DIRECTORY.len())?.starts_with(DIRECTORY);
            is_whole.then_some(()).ok_or(Stop::Gap(Unread::Damaged))
        };
        let read = members();
        self.finish(jar, place)?;
        match read {
            // It may be sound by its directory.
            Err(Stop::Gap(Unread::Damaged)) => Err(Stop::Gap(Unread::TooLarge)),
            read => read,
        }
    }

    fn next_member(&mut self, bytes: &mut Ahead, jar: &mut Jar, place: Place) -> Result<(), Stop> {
        let header = bytes.next(HEADER_BYTES)?;
        let [flags, method, name_bytes, extra_bytes] =
            [6, 8, 26, 28].map(|at| number(&header[at..at + 2]));
        let short = [22, 18].map(|at| number(&header[at..at + 4]));
        let inner = String::from_utf8_lossy(bytes.next(name_bytes as usize)?).replace('\\', "/");
        let [mut length, packed_bytes] =
            long_lengths(bytes.next(extra_bytes as usize)?).unwrap_or(short);
        let is_described = flags & HAS_A_DESCRIPTOR != 0;
        let mut packed: Box<dyn Read> = match is_described {
            true => {
                length = UNKNOWN;
                Box::new(Described { bytes, read: 0 })
            }
            false => Box::new(bytes.take(packed_bytes)),
        };
        let method = CompressionMethod::from(method as u16);
        self.member(place, (&inner, length), jar, || {
            unpacking(&mut packed, method, flags & IS_ENCRYPTED != 0)
        })?;
        io::copy(&mut packed, &mut io::sink())?;
        drop(packed);
        if is_described {
            bytes.next(DESCRIPTOR_BYTES)?;
            let rest = bytes.peek(MEMBER.len())?;
            // Its lengths may be twice as long.
            if !rest.starts_with(MEMBER) && !rest.starts_with(DIRECTORY) {
                bytes.next(8)?;
            }
        }
        Ok(())
    }
}

impl Read for Described<'_, '_> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let ahead = self.bytes.peek(2 * DESCRIPTOR_BYTES)?;
        let ahead = &ahead[..ahead.len().min(bytes.len() + DESCRIPTOR_BYTES)];
        let known = ahead.len().checked_sub(DESCRIPTOR_BYTES).ok_or(ErrorKind::UnexpectedEof)?;
        let is_its_own =
            |at: &usize| ahead[at + 8..][..4] == self.read.wrapping_add(*at as u32).to_le_bytes();
        let end = memchr::memmem::find_iter(ahead, DESCRIPTOR)
            .take_while(|it| *it < known)
            .find(is_its_own);
        let read = self.bytes.read(&mut bytes[..end.unwrap_or(known)])?;
        self.read = self.read.wrapping_add(read as u32);
        Ok(read)
    }
}

/// A member's lengths, unpacked and packed, if its extra fields have them in 64 bits.
fn long_lengths(mut fields: &[u8]) -> Option<[u64; 2]> {
    loop {
        let (head, rest) = fields.split_at_checked(4)?;
        let (field, rest) = rest.split_at_checked(number(&head[2..]) as usize)?;
        if number(&head[..2]) == 1 {
            return Some([number(field.get(..8)?), number(field.get(8..16)?)]);
        }
        fields = rest;
    }
}

fn number(bytes: &[u8]) -> u64 {
    bytes.iter().rfold(0, |high, byte| high << 8 | u64::from(*byte))
}
