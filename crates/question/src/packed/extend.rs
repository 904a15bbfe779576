//! Packs maps straight from their parts, for lists that are too long to pass through JSON.

use super::*;

/// Writes a list whose length is not known until it ends.
pub struct ListWriter<'a> {
    out: &'a mut Vec<u8>,
    start: usize,
    offsets: Vec<u32>,
}

/// A member of one of such a list's maps.
#[derive(Clone, Copy)]
pub enum Cell<'a> {
    Text(&'a str),
    /// A text that is worked out only if it is needed.
    Shown(&'a dyn std::fmt::Display),
    Int(i64),
    Json(&'a Json),
}

impl<'a> ListWriter<'a> {
    pub fn new(out: &'a mut Vec<u8>) -> Self {
        out.push(LIST);
        Self { start: out.len(), out, offsets: Vec::new() }
    }

    /// Including all that comes before the list.
    pub fn bytes(&self) -> usize {
        self.out.len()
    }

    /// Where to write the next item.
    pub fn item(&mut self) -> &mut Vec<u8> {
        self.offsets.push(u32::from_le_bytes(word(self.out.len() - self.start)));
        self.out
    }

    pub fn finish(self) {
        let Self { out, start, offsets } = self;
        let index_bytes = WORD * (1 + offsets.len());
        let index = offsets.iter().flat_map(|&offset| word(index_bytes + offset as usize));
        out.splice(start..start, word(offsets.len()).into_iter().chain(index));
    }
}

impl Cell<'_> {
    pub(crate) fn write(self, out: &mut Vec<u8>) {
        match self {
            Self::Text(text) => {
                out.push(TEXT);
                write_text(text, out);
            }
            Self::Shown(shown) => {
                Self::Text("").write(out);
                let start = out.len();
                _ = std::io::Write::write_fmt(out, format_args!("{shown}"));
                let length = word(out.len() - start);
                out[start - WORD..start].copy_from_slice(&length);
            }
            Self::Int(number) => write_value(&number.into(), out),
            Self::Json(json) => write_value(json, out),
        }
    }
}

/// Writes a map whose `entries` are in the order of their keys.
pub fn write_map<'a, V>(
    entries: impl ExactSizeIterator<Item = (&'a str, V)>,
    write: impl FnMut(V, &mut Vec<u8>),
    out: &mut Vec<u8>,
) {
    out.push(MAP);
    write_sorted(entries, write, out);
}

/// The same without its tag, for [`PackedMap::new`].
pub(super) fn write_sorted<'a, V>(
    entries: impl ExactSizeIterator<Item = (&'a str, V)>,
    mut write: impl FnMut(V, &mut Vec<u8>),
    out: &mut Vec<u8>,
) {
    let start = out.len();
    out.extend(word(entries.len()));
    out.resize(out.len() + 2 * WORD * entries.len(), 0);
    for (index, (key, value)) in entries.enumerate() {
        let offset = out.len() - start;
        set_row(&mut out[start..], index, (key.as_bytes(), offset));
        write_text(key, out);
        write(value, out);
    }
}

/// A copy of a host's facts, in which a few can be added or replaced.
pub struct Extended<'a> {
    out: Vec<u8>,
    /// Each key, and where its entry is.
    index: std::collections::BTreeMap<&'a [u8], usize>,
    room: usize,
}

impl<'a> Extended<'a> {
    pub fn new(facts: PackedMap<'a>, room: usize) -> Self {
        let shift = 2 * WORD * room;
        let locate = |at| (facts.key(at).0, shift + read_word(facts.0, 2 + 2 * at));
        let index = (0..facts.len()).map(locate).collect();
        Self { out: [&vec![0; shift], facts.0].concat(), index, room }
    }

    /// Where to write this key's value.
    pub fn insert(&mut self, key: &'a str) -> &mut Vec<u8> {
        self.room = self.room.checked_sub(1).expect("room was left for each new key");
        self.index.insert(key.as_bytes(), self.out.len());
        write_text(key, &mut self.out);
        &mut self.out
    }

    pub fn remove(&mut self, key: &str) {
        self.index.remove(key.as_bytes());
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.out[..WORD].copy_from_slice(&word(self.index.len()));
        self.index.into_iter().enumerate().for_each(|(at, row)| set_row(&mut self.out, at, row));
        self.out
    }
}

fn set_row(map: &mut [u8], index: usize, (key, offset): (&[u8], usize)) {
    let row = [prefix(key).to_be_bytes(), word(offset)];
    map[WORD * (1 + 2 * index)..][..2 * WORD].copy_from_slice(row.as_flattened());
}
