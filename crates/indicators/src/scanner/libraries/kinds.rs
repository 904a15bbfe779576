//! What a file is, by its first bytes, and what one that cannot be opened may hold.

use std::collections::BTreeSet;
use std::io::{self, Read};

use tallyproof_question::Ecosystem::{self, Go, Maven, Npm, PyPI};

/// Enough for [`Kind::of`].
pub const START_BYTES: u64 = 512;
/// A file with one of these endings, or of the next, that is no ZIP archive is a damaged one.
const JAVAS: [&str; 9] = ["jar", "war", "ear", "aar", "hpi", "jpi", "sar", "nar", "kar"];
const PYTHONS: [&str; 4] = ["whl", "egg", "pex", "pyz"];
/// All sorts of files have these.
const SHARED: [&str; 14] = [
    "zip", "rar", "par", "tar", "tgz", "tbz", "tbz2", "txz", "tzst", "7z", "asar", "cpio", "deb",
    "rpm",
];
/// Most of a host's files have one of these, so its first scan need not read them all.
const PLAIN: [&str; 72] = [
    "a",
    "c",
    "cc",
    "cjs",
    "class",
    "conf",
    "cpp",
    "crt",
    "cs",
    "css",
    "csv",
    "dll",
    "docx",
    "dylib",
    "gif",
    "go",
    "h",
    "hpp",
    "htm",
    "html",
    "ico",
    "ini",
    "java",
    "jmod",
    "jpeg",
    "jpg",
    "js",
    "json",
    "jsx",
    "ko",
    "log",
    "map",
    "md",
    "mjs",
    "mo",
    "mp3",
    "mp4",
    "mts",
    "o",
    "pdf",
    "pem",
    "php",
    "pl",
    "pm",
    "png",
    "po",
    "pptx",
    "properties",
    "py",
    "pyc",
    "pyd",
    "pyi",
    "rb",
    "rlib",
    "rs",
    "rst",
    "scss",
    "so",
    "sql",
    "svg",
    "toml",
    "ts",
    "tsx",
    "ttf",
    "txt",
    "webp",
    "woff",
    "woff2",
    "xlsx",
    "xml",
    "yaml",
    "yml",
];

/// RAR, lzop, ZPAQ, lrzip, xar, and rpm's cpio for large files.
const CLOSED: [&[u8]; 6] =
    [b"Rar!\x1a\x07", b"\x89LZO\0", b"7kSt\xa0\x31", b"LRZI\0", b"xar!\0", b"07070X"];
pub const SEVEN_ZIP: &[u8] = b"7z\xbc\xaf\x27\x1c";
/// Where an image in ISO 9660 or UDF has one of these marks.
pub const ISO_MARKS: (u64, [&[u8]; 2]) = (0x8001, [b"CD001\x01", b"BEA01\x01"]);
const PACKED: [&str; 9] = ["gz", "bz2", "xz", "lzma", "lz", "zst", "lz4", "lzo", "z"];

/// Bytes, in lower case, and the ecosystems that they hint at.
pub type Signs = [(&'static [u8], &'static [Ecosystem])];
/// Archives keep their members' names unpacked, so these show even in a damaged one.
pub const IN_AN_ARCHIVE: &Signs = &[
    (b".class", &[Maven]),
    (b".jar", &[Maven]),
    (b".war", &[Maven, Npm]),
    (b"meta-inf/", &[Maven]),
    (b"package.json", &[Npm]),
    (b".asar", &[Npm]),
    (b".dist-info", &[PyPI]),
    (b"egg-info", &[PyPI]),
    (b".egg", &[PyPI]),
    (b".whl", &[PyPI]),
    (b".zip", &Ecosystem::ALL),
    (b".tar", &Ecosystem::ALL),
    (b".tgz", &Ecosystem::ALL),
    (b"\xff go buildinf:", &[Go]),
];
/// An ISO image keeps names and files unpacked, but what it holds may be packed.
pub const IN_AN_IMAGE: &Signs = &[
    (b".deb", &Ecosystem::ALL),
    (b".rpm", &Ecosystem::ALL),
    (b".wim", &Ecosystem::ALL),
    (b"hsqs", &Ecosystem::ALL),
    (SEVEN_ZIP, &Ecosystem::ALL),
];
pub const IN_A_PROGRAM: &Signs = &[
    (b"\xff go buildinf:", &[Go]),
    (b".classpk", &[Maven]),
    (b".jarpk", &[Maven]),
    (b".dist-info/", &[PyPI]),
];

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Zip,
    Tar,
    SevenZip,
    Cpio,
    /// Such as Debian's packages.
    Ar,
    Rpm,
    /// One file, which may be any of the others.
    Packed(Packing),
    /// An archive or a packed file that the scanner cannot open.
    Closed,
    /// Electron's archive.
    Asar,
    /// It may be Go's. It, or a script, may also launch a ZIP archive that follows it.
    Program,
    Script,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Packing {
    Gzip,
    Bzip2,
    Xz,
    Lzma,
    /// With its window, as a power of two.
    Lzip(u8),
    Zstd,
    Lz4,
}

impl Kind {
    pub fn of(start: &[u8]) -> Option<Self> {
        let has = |at: usize, bytes: &[u8]| start.get(at..).is_some_and(|it| it.starts_with(bytes));
        Some(match start {
            [b'P', b'K', 3, 4, ..] => Self::Zip,
            _ if has(257, b"ustar\0") || has(257, b"ustar ") || is_tars_header(start) => Self::Tar,
            [0x1f, 0x8b, 8, ..] => Self::Packed(Packing::Gzip),
            [b'B', b'Z', b'h', b'1'..=b'9', ..] => Self::Packed(Packing::Bzip2),
            _ if has(0, b"\xfd7zXZ\0") => Self::Packed(Packing::Xz),
            // It has no mark, but its usual options and a length that is unknown or not vast.
            [0x5d, 0, 0, ..] if has(5, &[0xff; 8]) || has(10, &[0; 4]) => {
                Self::Packed(Packing::Lzma)
            }
            [b'L', b'Z', b'I', b'P', 1, window, ..] => Self::Packed(Packing::Lzip(window & 31)),
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => {
                Self::Packed(Packing::Zstd)
            }
            [4, 0x22, 0x4d, 0x18, ..] | [2, 0x21, 0x4c, 0x18, ..] => Self::Packed(Packing::Lz4),
            _ if has(0, SEVEN_ZIP) => Self::SevenZip,
            [b'0', b'7', b'0', b'7', b'0', b'1' | b'2' | b'7', ..] | [0xc7, 0x71, ..] => Self::Cpio,
            // One that starts with an index of symbols is a static library.
            _ if has(0, b"!<arch>\n") && !has(8, b"/ ") && !has(8, b"__.SYMDEF") => Self::Ar,
            [0xed, 0xab, 0xee, 0xdb, ..] => Self::Rpm,
            // `compress`, with the width of its codes.
            [0x1f, 0x9d, 0x89..=0x90, ..] => Self::Closed,
            _ if CLOSED.iter().any(|it| has(0, it)) => Self::Closed,
            [4, 0, 0, 0, ..] if has(16, b"{\"files\"") => Self::Asar,
            [0x7f, b'E', b'L', b'F', ..] | [b'M', b'Z', ..] => Self::Program,
            [b'#', b'!', ..] => Self::Script,
            _ => return None,
        })
    }
}

/// The oldest form of tar, and a label, have no mark but their checksum.
fn is_tars_header(start: &[u8]) -> bool {
    let Some(block) = start.get(..START_BYTES as usize) else { return false };
    let mut header = tar::Header::from_byte_slice(block).clone();
    header.cksum().is_ok_and(|stated| {
        header.set_cksum();
        header.cksum().is_ok_and(|it| it == stated)
    })
}

fn ends_in(name: &str, endings: &[&str]) -> bool {
    // macOS leaves a file's attributes beside it under a name that starts so.
    let ending = name.rsplit_once('.').filter(|_| !name.starts_with("._"));
    ending.is_some_and(|it| endings.iter().any(|end| end.eq_ignore_ascii_case(it.1)))
}

/// The ecosystem whose archives are named so.
pub fn ecosystem_of(name: &str) -> Option<Ecosystem> {
    ends_in(name, &JAVAS).then_some(Maven).or(ends_in(name, &PYTHONS).then_some(PyPI))
}

pub fn is_named_as_an_archive(name: &str) -> bool {
    ecosystem_of(name).is_some() || ends_in(name, &SHARED) || unpacked(name).ends_with(".tar")
}

pub fn is_named_as_an_image(name: &str) -> bool {
    ends_in(name, &["iso"])
}

/// As `split`, 7-Zip and `zip -s` name the first of several. Nothing marks the others.
pub fn is_named_as_a_first_piece(name: &str) -> bool {
    let name = name.strip_suffix(".part").unwrap_or(name);
    let count = &name[name.trim_end_matches(|it: char| it.is_ascii_digit()).len()..];
    name.ends_with("aa") || count.len() > 1 && matches!(count.parse::<u8>(), Ok(0 | 1))
}

/// What a packed file's contents are called.
pub fn unpacked(name: &str) -> &str {
    name.rsplit_once('.').filter(|_| ends_in(name, &PACKED)).map_or(name, |it| it.0)
}

pub fn is_named_as_plain(name: &str) -> bool {
    ends_in(name, &PLAIN) || name.contains(".so.") && !is_named_as_an_archive(name)
}

/// The name before an archive's ending, as in `a-1.0.jar.old`, or else before a launcher's.
pub fn stem(name: &str) -> &str {
    let mut ends = name.match_indices('.').map(|it| it.0).chain([name.len()]);
    let is_last = |at: &usize| *at == name.len() && ends_in(name, &["exe", "bin", "sh"]);
    let end = ends.rfind(|at| is_named_as_an_archive(&name[..*at]) || is_last(at));
    end.and_then(|at| name[..at].rsplit_once('.')).map_or(name, |it| it.0)
}

/// The ecosystems that show in as much of `bytes` as can be unpacked.
pub fn shown_in(mut bytes: impl Read, signs: &Signs) -> io::Result<BTreeSet<Ecosystem>> {
    const CHUNK_BYTES: u64 = 64 << 10;
    const OVERLAP_BYTES: usize = 16;
    let (mut found, mut chunk) = (BTreeSet::new(), Vec::new());
    loop {
        let read = bytes.by_ref().take(CHUNK_BYTES).read_to_end(&mut chunk);
        chunk.make_ascii_lowercase();
        let shown = signs.iter().filter(|it| memchr::memmem::find(&chunk, it.0).is_some());
        found.extend(shown.flat_map(|it| it.1));
        chunk.drain(..chunk.len().saturating_sub(OVERLAP_BYTES));
        match read {
            Ok(1..) => {}
            Err(error) if !is_damage(&error) => return Err(error),
            _ => return Ok(found),
        }
    }
}

/// False if the disk failed, the time or the memory ran out, or a decoder lacks what it takes.
pub fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{OutOfMemory, TimedOut, Unsupported};
    error.raw_os_error().is_none() && !matches!(error.kind(), TimedOut | OutOfMemory | Unsupported)
}
