//! Published lists, which a question reads as `VALUE in lists.NAME`.
//!
//! A host searches a list in the very bytes that it was sent. They are a format's number, the kind,
//! which sources of signatures it needs, and two tables: the entries that are searched, and those
//! that lie within one of them, such as an address in a listed prefix. So one search finds any entry
//! that holds a value, and the same entries in any order and spelling give the same bytes.

pub(crate) mod hits;
mod kind;
mod names;
mod packages;
mod search;
mod table;
pub(crate) mod uses;

pub use self::kind::{ListKind, MAX_ENTRY_BYTES};
pub use self::packages::{Affected, Bound, Origin, UNKNOWN_VERSION};
use self::table::{Key, Table};
pub use self::uses::{ListUse, written_name};
use crate::signature_sources::Sought;
pub use crate::spelling::host_in;

pub const MAX_ENTRIES: usize = 200_000;
const FORMAT: u8 = 1;
/// How much of a bad entry is quoted.
const QUOTED_BYTES: usize = 80;

/// The lists that a host has for one question, by name.
pub type Lists<'a> = &'a [(&'a str, List<'a>)];

#[derive(Clone, Copy, Debug)]
pub struct List<'a> {
    pub(crate) kind: ListKind,
    /// What a host needs, to rule out that its signatures are in the list.
    pub(crate) sought: Sought,
    searched: Table<'a>,
    covered: Table<'a>,
}

pub struct Encoded {
    pub bytes: Vec<u8>,
    /// How many different entries it has.
    pub size: usize,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ListError {
    #[error("a list may have 200,000 entries: split this one")]
    TooMany,
    #[error("entry {position}, {entry:?}, is not {expected}")]
    BadEntry { position: usize, entry: String, expected: &'static str },
}

pub fn encode(kind: ListKind, entries: &[impl AsRef<str>]) -> Result<Encoded, ListError> {
    if entries.len() > MAX_ENTRIES {
        return Err(ListError::TooMany);
    }
    let key = |(position, entry): (usize, &str)| {
        kind.key(entry).map_err(|expected| {
            let entry = entry[..entry.floor_char_boundary(QUOTED_BYTES)].into();
            ListError::BadEntry { position, entry, expected }
        })
    };
    let entries = entries.iter().map(AsRef::as_ref);
    let mut keys = (1..).zip(entries.clone()).map(key).collect::<Result<Vec<_>, _>>()?;
    keys.sort_unstable();
    keys.dedup();
    let (size, mut searched, mut covered) = (keys.len(), Vec::<Key>::new(), Vec::new());
    for key in keys {
        let is_covered = searched.last().is_some_and(|last| kind.covers(last, &key));
        if is_covered { &mut covered } else { &mut searched }.push(key);
    }
    let texts = entries.filter(|_| kind == ListKind::Text);
    let sought = Sought::any(texts.map(|it| Sought::whole(it.trim().as_bytes())));
    let mut bytes = vec![FORMAT, kind as u8, sought.to_byte()];
    table::write(&searched, &mut bytes);
    table::write(&covered, &mut bytes);
    Ok(Encoded { bytes, size })
}

impl<'a> List<'a> {
    /// Takes no longer for a large list. `None` unless [`encode`] could have made these bytes.
    pub fn open(bytes: &'a [u8]) -> Option<Self> {
        let (&[FORMAT, kind, sought], rest) = bytes.split_first_chunk()? else { return None };
        let (searched, rest) = Table::take(rest)?;
        let (covered, []) = Table::take(rest)? else { return None };
        let kind = *ListKind::ALL.get(usize::from(kind))?;
        Some(Self { kind, sought: Sought::from_byte(sought), searched, covered })
    }

    /// Each in its usual spelling.
    pub fn entries(self) -> impl Iterator<Item = String> {
        let keys = [self.searched, self.covered].into_iter().flat_map(|it| it.starting_with(&[]));
        keys.map(move |key| self.kind.entry(&key))
    }
}
