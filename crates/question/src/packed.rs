//! JSON laid out in one allocation and read in place, so that a lookup touches few cache lines.
//!
//! ```text
//! value = tag, then nothing | 8 bytes of number | text | list | map
//! text  = length, bytes
//! list  = count, count x offset, count x value
//! map   = count, count x (first 4 bytes of key, offset), count x (text, value); sorted by key
//! ```
//!
//! Counts, lengths and offsets take 4 bytes, and an offset is from the start of its list or map.
//! These bytes never leave the process, so the readers trust them.

pub mod extend;

use serde_json::Value as Json;
use smallvec::SmallVec;

use crate::marks::Mark;
use crate::value::{List, Map, Value};
use crate::version::{Product, Rules};

const NULL: u8 = 0;
const FALSE: u8 = 1;
const TRUE: u8 = 2;
const INT: u8 = 3;
const UINT: u8 = 4;
const DOUBLE: u8 = 5;
const TEXT: u8 = 6;
const LIST: u8 = 7;
const MAP: u8 = 8;
/// A text with the first of [`Mark::ALL`]. The others follow.
const MARKED: u8 = 9;
/// Added to a version's tag if the upper half of its length holds its [`Product`].
const OF_A_PRODUCT: u8 = 0x80;
/// The top bit of a map's count, if the case of its keys does not matter.
const ANY_CASE: u8 = 0x80;
/// The next, if it is one of osquery's rows.
const COLUMNS: u8 = 0x40;

const WORD: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct PackedMap<'a>(&'a [u8]);

impl<'a> PackedMap<'a> {
    pub const EMPTY: Self = Self(&[0; WORD]);

    pub fn new(packed: &'a [u8]) -> Self {
        Self(packed)
    }

    pub fn len(self) -> usize {
        read_word(self.0, 0) & !(usize::from(ANY_CASE | COLUMNS) << 24)
    }

    pub fn ignores_case(self) -> bool {
        self.0[WORD - 1] & ANY_CASE != 0
    }

    pub fn has_columns(self) -> bool {
        self.0[WORD - 1] & COLUMNS != 0
    }

    pub fn address(self) -> usize {
        self.0.as_ptr().addr()
    }

    /// Whether they are the very same map, and not just equal ones.
    pub fn is(self, other: Self) -> bool {
        self.0.as_ptr() == other.0.as_ptr()
    }

    #[inline(always)]
    pub fn entry(self, index: usize) -> (&'a [u8], Value<'a>) {
        let (key, rest) = self.key(index);
        (key, read_value(rest))
    }

    pub fn get(self, wanted: &[u8]) -> Option<Value<'a>> {
        let in_any_case = || self.ignores_case().then(|| self.get_in_any_case(wanted, &mut 0))?;
        self.get_exactly(wanted).or_else(in_any_case)
    }

    pub fn get_exactly(self, wanted: &[u8]) -> Option<Value<'a>> {
        let rows = self.0[WORD..].as_chunks::<{ 2 * WORD }>().0;
        let (rows, wanted_prefix) = (&rows[..self.len()], prefix(wanted));
        let (mut low, mut high) = (0, rows.len());
        while low < high {
            let middle = low.midpoint(high);
            let mut order = u32::from_be_bytes(read_array(&rows[middle])).cmp(&wanted_prefix);
            if order.is_eq() {
                let (key, rest) = self.key(middle);
                order = key.cmp(wanted);
                if order.is_eq() {
                    return Some(read_value(rest));
                }
            }
            if order.is_lt() { low = middle + 1 } else { high = middle }
        }
        None
    }

    /// The value of a key that differs at most in the case of ASCII letters. It adds to `probes`.
    pub fn get_in_any_case(self, wanted: &[u8], probes: &mut usize) -> Option<Value<'a>> {
        // The keys of each range start alike, and for so many letters as `wanted` does.
        let mut ranges = SmallVec::<[_; 8]>::from_iter([(0..self.len(), 0)]);
        while let Some((range, letters)) = ranges.pop() {
            *probes += 1;
            if range.is_empty() {
                continue;
            }
            let Some(letter) = wanted.get(letters).filter(|_| range.len() > 1) else {
                let (key, rest) = self.key(range.start);
                if key.eq_ignore_ascii_case(wanted) {
                    return Some(read_value(rest));
                }
                continue;
            };
            let mut first_above = |bound: i16| {
                let (mut low, mut high) = (range.start, range.end);
                while low < high {
                    let middle = low.midpoint(high);
                    let there = self.key(middle).0.get(letters).map_or(-1, |it| i16::from(*it));
                    if there <= bound {
                        low = middle + 1
                    } else {
                        high = middle
                    }
                    *probes += 1;
                }
                low
            };
            let cases = [letter.to_ascii_uppercase(), letter.to_ascii_lowercase()].map(i16::from);
            for case in &cases[usize::from(cases[0] == cases[1])..] {
                ranges.push((first_above(case - 1)..first_above(*case), letters + 1));
            }
        }
        None
    }

    #[inline(always)]
    fn key(self, index: usize) -> (&'a [u8], &'a [u8]) {
        read_text(&self.0[read_word(self.0, 2 + 2 * index)..])
    }
}

#[derive(Clone, Copy, Debug)]
pub struct PackedList<'a>(&'a [u8]);

impl<'a> PackedList<'a> {
    pub fn len(self) -> usize {
        read_word(self.0, 0)
    }

    pub fn address(self) -> usize {
        self.0.as_ptr().addr()
    }

    pub fn item(self, index: usize) -> Value<'a> {
        read_value(&self.0[read_word(self.0, 1 + index)..])
    }
}

/// Changes to packed bytes, which are gathered while those are being read.
pub struct Edits {
    start: usize,
    bytes: Vec<(usize, u8)>,
}

impl Edits {
    pub fn of(packed: &[u8]) -> Self {
        Self { start: packed.as_ptr().addr(), bytes: Vec::new() }
    }

    /// Does nothing unless `value` is a text.
    pub fn mark(&mut self, value: Option<Value<'_>>, mark: Mark) {
        let Some(Value::Text(text)) = value else { return };
        let (mark, product) = match mark {
            Mark::Version(rules) => (Mark::Version(Rules::of(rules.scheme)), rules.product),
            _ => (mark, Product::Other),
        };
        let tag = MARKED + Mark::ALL.iter().take_while(|it| **it != mark).count() as u8;
        let at = text.as_ptr().addr() - self.start - WORD - 1;
        if product == Product::Other || text.len() > u16::MAX.into() {
            return self.bytes.push((at, tag));
        }
        let [low, high] = product.to_bits().to_le_bytes();
        self.bytes.extend([(at, tag | OF_A_PRODUCT), (at + 3, low), (at + 4, high)]);
    }

    pub fn ignore_case_of_keys(&mut self, value: Option<Value<'_>>) {
        self.flag(value, ANY_CASE);
    }

    pub fn take_keys_for_columns(&mut self, value: Value<'_>) {
        self.flag(Some(value), COLUMNS);
    }

    /// Does nothing unless `value` is a map.
    fn flag(&mut self, value: Option<Value<'_>>, flag: u8) {
        if let Some(Value::Map(Map::Packed(PackedMap(map)))) = value {
            self.bytes.push((map.as_ptr().addr() - self.start + WORD - 1, map[WORD - 1] | flag));
        }
    }

    pub fn apply(self, packed: &mut [u8]) {
        self.bytes.into_iter().for_each(|(at, byte)| packed[at] = byte);
    }
}

pub fn write_value(value: &Json, out: &mut Vec<u8>) {
    match value {
        Json::Null => out.push(NULL),
        Json::Bool(truth) => out.push(if *truth { TRUE } else { FALSE }),
        Json::Number(number) => {
            let (tag, bytes) = match (number.as_i64(), number.as_u64()) {
                (Some(int), _) => (INT, int.to_le_bytes()),
                (_, Some(uint)) => (UINT, uint.to_le_bytes()),
                _ => (DOUBLE, number.as_f64().unwrap_or(f64::NAN).to_le_bytes()),
            };
            out.push(tag);
            out.extend(bytes);
        }
        Json::String(text) => {
            out.push(TEXT);
            write_text(text, out);
        }
        Json::Array(items) => write_list(items, write_value, out),
        Json::Object(object) => {
            out.push(MAP);
            write_entries(object, write_value, out);
        }
    }
}

pub fn write_list<V>(
    items: impl IntoIterator<Item = V>,
    write: impl Fn(V, &mut Vec<u8>),
    out: &mut Vec<u8>,
) {
    let mut list = extend::ListWriter::new(out);
    items.into_iter().for_each(|item| write(item, list.item()));
    list.finish();
}

/// Writes a map without its tag, for [`PackedMap::new`].
pub fn write_entries<'a, V: 'a>(
    entries: impl IntoIterator<Item = (&'a String, &'a V)>,
    write: impl Fn(&V, &mut Vec<u8>),
    out: &mut Vec<u8>,
) {
    // Sort explicitly, because any crate in the build can turn on serde_json's `preserve_order`.
    let mut entries: Vec<_> = entries.into_iter().collect();
    entries.sort_unstable_by_key(|&(key, _)| key);
    extend::write_sorted(entries.into_iter().map(|(key, value)| (&**key, value)), write, out);
}

/// Writes a map that has been packed without its tag.
pub fn write_packed_map(map: &[u8], out: &mut Vec<u8>) {
    out.push(MAP);
    out.extend(map);
}

/// The JSON that [`write_value`] was given.
pub fn unpack(packed: &[u8]) -> Json {
    to_json(read_value(packed))
}

pub fn to_json(value: Value<'_>) -> Json {
    match value {
        Value::Bool(truth) => truth.into(),
        Value::Int(int) => int.into(),
        Value::Uint(uint) => uint.into(),
        Value::Double(double) => double.into(),
        Value::Text(text) | Value::Marked(text, _) => String::from_utf8_lossy(text).into(),
        Value::List(list) => list.items().map(to_json).collect(),
        Value::Map(Map::Packed(map)) => {
            let entries = (0..map.len()).map(|index| map.entry(index));
            entries.map(|(key, value)| (String::from_utf8_lossy(key), to_json(value))).collect()
        }
        Value::Null => Json::Null,
        // Only a question makes these, so no packed fact has one.
        Value::Map(Map::Built(_))
        | Value::Spelled(_)
        | Value::Bytes(_)
        | Value::Version(..)
        | Value::Timestamp(_)
        | Value::Duration(_)
        | Value::Type(_) => Json::Null,
    }
}

#[inline(always)]
pub fn read_value(bytes: &[u8]) -> Value<'_> {
    let rest = &bytes[1..];
    match bytes[0] {
        NULL => Value::Null,
        FALSE => Value::Bool(false),
        TRUE => Value::Bool(true),
        INT => Value::Int(i64::from_le_bytes(read_array(rest))),
        UINT => Value::Uint(u64::from_le_bytes(read_array(rest))),
        DOUBLE => Value::Double(f64::from_le_bytes(read_array(rest))),
        TEXT => Value::Text(read_text(rest).0),
        LIST => Value::List(List::Packed(PackedList(rest))),
        MAP => Value::Map(Map::Packed(PackedMap(rest))),
        tag @ OF_A_PRODUCT.. => read_version_of_a_product(tag - OF_A_PRODUCT, rest),
        tag => Value::Marked(read_text(rest).0, Mark::ALL[usize::from(tag - MARKED)]),
    }
}

#[cold]
fn read_version_of_a_product(tag: u8, bytes: &[u8]) -> Value<'_> {
    let [length, product] = [0, 2].map(|at| u16::from_le_bytes(read_array(&bytes[at..])));
    let mut mark = Mark::ALL[usize::from(tag - MARKED)];
    if let Mark::Version(rules) = &mut mark {
        rules.product = Product::from_bits(product);
    }
    Value::Marked(&bytes[WORD..][..length.into()], mark)
}

/// The text, and whatever follows it.
fn read_text(bytes: &[u8]) -> (&[u8], &[u8]) {
    bytes[WORD..].split_at(read_word(bytes, 0))
}

fn read_word(bytes: &[u8], index: usize) -> usize {
    u32::from_le_bytes(read_array(&bytes[WORD * index..])) as usize
}

fn read_array<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *bytes.first_chunk().expect("values are written whole")
}

/// A key's first four bytes, which sort as the keys do. Most steps of a binary search then need not
/// fetch the key itself.
fn prefix(key: &[u8]) -> u32 {
    let padded = || std::array::from_fn(|index| key.get(index).copied().unwrap_or(0));
    u32::from_be_bytes(key.first_chunk().copied().unwrap_or_else(padded))
}

fn write_text(text: &str, out: &mut Vec<u8>) {
    out.extend(word(text.len()));
    out.extend(text.as_bytes());
}

fn word(number: usize) -> [u8; WORD] {
    u32::try_from(number).expect("one host's facts are far below 4 GiB").to_le_bytes()
}
