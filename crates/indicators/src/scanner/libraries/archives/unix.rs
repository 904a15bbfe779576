//! cpio and ar, in which each member follows a header of fixed fields, and rpm's packages, which hold a
//! cpio archive. Debian's are ar.

use std::io::{self, ErrorKind, Read};

use super::bytes::Stream;
use super::{Ahead, Jar, Kind, Opener, Place, Stop, Unread, is_a_link};

const MAX_NAME_BYTES: u64 = 64 << 10;
const LAST_OF_CPIO: &str = "TRAILER!!!";
/// In ar, the member that has the others' long names.
const NAMES: &str = "//";
const AR_MARK_BYTES: u64 = 8;
const RPM_LEAD_BYTES: u64 = 96;

struct Header {
    name: String,
    mode: u64,
    length: u64,
    /// What follows the member's bytes.
    padding: u64,
}

impl Opener<'_> {
    pub(super) fn unix(
        &mut self,
        kind: Kind,
        bytes: &mut dyn Read,
        place: Place,
    ) -> Result<(), Stop> {
        let (mut bytes, mut jar, mut names) = (Ahead::new(bytes), Jar::default(), String::new());
        if kind == Kind::Rpm {
            pass_rpms_headers(&mut bytes)?;
            return self.rest(&mut bytes, place);
        }
        bytes.pass(if kind == Kind::Ar { AR_MARK_BYTES } else { 0 })?;
        let mut members = || loop {
            let Header { name, mode, length, padding } = match kind {
                _ if bytes.peek(1)?.is_empty() => return Ok(false),
                Kind::Ar => ar_header(&mut bytes, &names)?,
                _ => cpio_header(&mut bytes)?,
            };
            if name == LAST_OF_CPIO {
                // Another may have been joined to it, packed or not, as in the image that Linux boots from.
                while let zeros @ 1.. = bytes.peek(1)?.iter().take_while(|it| **it == 0).count() {
                    bytes.pass(zeros as u64)?;
                }
                if Kind::of(bytes.peek(16)?) == Some(Kind::Cpio) {
                    continue;
                }
                return Ok(true);
            }
            let mut own = (&mut bytes).take(length);
            if name == NAMES {
                names =
                    String::from_utf8_lossy(&self.unpack(&mut own, length, MAX_NAME_BYTES << 4)?)
                        .into();
            } else if !is_a_link(mode, length) {
                self.member(place, (name.trim_start_matches("./"), length), &mut jar, || {
                    Ok(&mut own)
                })?;
            }
            let left = own.limit();
            bytes.pass(left.saturating_add(padding))?;
        };
        let read = members();
        self.finish(jar, place)?;
        match read {
            Ok(true) => self.rest(&mut bytes, Place { name: "", ..place }),
            Ok(false) => Ok(()),
            Err(Stop::Gap(Unread::Damaged)) => self.note_damage(bytes, place),
            Err(stop) => Err(stop),
        }
    }
}

/// In its new form, its old portable one, or its binary one.
fn cpio_header(bytes: &mut Ahead) -> io::Result<Header> {
    let (own, unit, mode, name_bytes, length) = match bytes.peek(6)? {
        [b'0', b'7', b'0', b'7', b'0', b'1' | b'2', ..] => {
            let it = bytes.next(110)?;
            (110, 4, number(&it[14..22], 16)?, number(&it[94..102], 16)?, number(&it[54..62], 16)?)
        }
        [b'0', b'7', b'0', b'7', b'0', b'7', ..] => {
            let it = bytes.next(76)?;
            (76, 1, number(&it[18..24], 8)?, number(&it[59..65], 8)?, number(&it[65..], 8)?)
        }
        [0xc7, 0x71, ..] => {
            let it = bytes.next(26)?;
            let word = |at: usize| u64::from(u16::from_le_bytes([it[at], it[at + 1]]));
            (26, 2, word(6), word(20), word(22) << 16 | word(24))
        }
        _ => return Err(ErrorKind::InvalidData.into()),
    };
    let name = text(bytes, (own + name_bytes).next_multiple_of(unit) - own)?;
    Ok(Header { name, mode, length, padding: length.next_multiple_of(unit) - length })
}

/// GNU keeps a long name among the `names`, and BSD before the member's bytes.
fn ar_header(bytes: &mut Ahead, names: &str) -> io::Result<Header> {
    let header = bytes.next(60)?;
    let (short, whole) = (
        String::from_utf8_lossy(&header[..16]).trim_end().to_owned(),
        number(&header[48..58], 10)?,
    );
    let after = |start| short.strip_prefix(start).and_then(|it| it.parse::<u64>().ok());
    let (name, length) = match (after("#1/"), after("/").and_then(|it| names.get(it as usize..))) {
        (Some(name_bytes), _) => (text(bytes, name_bytes)?, whole.saturating_sub(name_bytes)),
        _ if short == NAMES => (short, whole),
        (_, long) => (
            long.unwrap_or(&short).lines().next().unwrap_or_default().trim_end_matches('/').into(),
            whole,
        ),
    };
    Ok(Header { name, mode: 0, length, padding: whole % 2 })
}

/// Its signatures, which are padded, and then its description.
fn pass_rpms_headers(bytes: &mut Ahead) -> io::Result<()> {
    bytes.pass(RPM_LEAD_BYTES)?;
    for unit in [8, 1] {
        let words = bytes.next(16)?.as_chunks().0;
        let [entries, data] = [2, 3].map(|at| u64::from(u32::from_be_bytes(words[at])));
        bytes.pass((16 * entries + data).next_multiple_of(unit))?;
    }
    Ok(())
}

fn number(digits: &[u8], radix: u32) -> io::Result<u64> {
    let number = u64::from_str_radix(str::from_utf8(digits).unwrap_or_default().trim_end(), radix);
    number.map_err(|_| ErrorKind::InvalidData.into())
}

fn text(bytes: &mut Ahead, length: u64) -> io::Result<String> {
    if length > MAX_NAME_BYTES {
        return Err(ErrorKind::InvalidData.into());
    }
    Ok(String::from_utf8_lossy(bytes.next(length as usize)?).trim_end_matches('\0').into())
}
