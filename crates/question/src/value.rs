//! CEL values that borrow from the host, the plan or one evaluation's scratch space.

use chrono::{DateTime, FixedOffset, TimeDelta};

use crate::kind::Kind;
use crate::marks::Mark;
use crate::packed::{PackedList, PackedMap};
use crate::spelled::Spelled;
use crate::texts::library_names::BEFORE_CLUES;
use crate::version::Origin;

#[derive(Clone, Copy, Debug)]
// With a tag of one byte, values are copied in odd pieces, which makes an evaluation half as slow again.
#[repr(u64)]
pub enum Value<'a> {
    Null,
    Bool(bool),
    Int(i64),
    Uint(u64),
    Double(f64),
    /// Always UTF-8. Held as bytes, so that reading a packed fact need not check it again.
    Text(&'a [u8]),
    /// A host's text that is not compared letter for letter.
    Marked(&'a [u8], Mark),
    /// The same, for a text in the question.
    Spelled(&'a Spelled),
    Bytes(&'a [u8]),
    List(List<'a>),
    Map(Map<'a>),
    Version(&'a str, Origin),
    Timestamp(&'a DateTime<FixedOffset>),
    Duration(&'a TimeDelta),
    Type(Kind),
}

impl<'a> Value<'a> {
    /// The letters of any kind of text.
    #[inline(always)]
    pub fn text(self) -> Option<&'a [u8]> {
        match self {
            Self::Marked(whole, Mark::Library(_)) => {
                Some(memchr::memchr(BEFORE_CLUES as u8, whole).map_or(whole, |at| &whole[..at]))
            }
            Self::Text(text) | Self::Marked(text, _) => Some(text),
            Self::Spelled(literal) => Some(literal.text.as_bytes()),
            _ => None,
        }
    }

    /// The same value, with any text as ordinary text.
    #[inline(always)]
    pub fn plain(self) -> Self {
        self.text().map_or(self, Self::Text)
    }

    pub fn kind(self) -> Kind {
        match self {
            Self::Null => Kind::Null,
            Self::Bool(_) => Kind::Bool,
            Self::Int(_) => Kind::Int,
            Self::Uint(_) => Kind::Uint,
            Self::Double(_) => Kind::Double,
            Self::Text(_) | Self::Marked(..) | Self::Spelled(_) => Kind::Text,
            Self::Bytes(_) => Kind::Bytes,
            Self::List(_) => Kind::List,
            Self::Map(_) => Kind::Map,
            Self::Version(..) => Kind::Version,
            Self::Timestamp(_) => Kind::Timestamp,
            Self::Duration(_) => Kind::Duration,
            Self::Type(_) => Kind::Type,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub enum List<'a> {
    Packed(PackedList<'a>),
    Literals(&'a [Literal]),
    Built(&'a [Value<'a>]),
    /// What a loop over a map visits.
    Keys(PackedMap<'a>),
}

impl<'a> List<'a> {
    pub fn len(self) -> usize {
        match self {
            Self::Packed(list) => list.len(),
            Self::Literals(items) => items.len(),
            Self::Built(items) => items.len(),
            Self::Keys(map) => map.len(),
        }
    }

    pub fn item(self, index: usize) -> Value<'a> {
        match self {
            Self::Packed(list) => list.item(index),
            Self::Literals(items) => items[index].value(),
            Self::Built(items) => items[index],
            Self::Keys(map) if map.ignores_case() => {
                Value::Marked(map.entry(index).0, Mark::AnyCase)
            }
            Self::Keys(map) => Value::Text(map.entry(index).0),
        }
    }

    pub fn items(self) -> impl ExactSizeIterator<Item = Value<'a>> {
        (0..self.len()).map(move |index| self.item(index))
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Map<'a> {
    Packed(PackedMap<'a>),
    /// All the keys, then all the values.
    Built(&'a [Value<'a>]),
}

impl<'a> Map<'a> {
    pub fn keys(self) -> List<'a> {
        match self {
            Self::Packed(map) => List::Keys(map),
            Self::Built(both) => List::Built(&both[..both.len() / 2]),
        }
    }

    /// The value that belongs to `self.keys().item(index)`.
    pub fn value(self, index: usize) -> Value<'a> {
        match self {
            Self::Packed(map) => map.entry(index).1,
            Self::Built(both) => both[both.len() / 2 + index],
        }
    }
}

/// A value that is written out in the question, and owned by its plan.
#[derive(Debug)]
pub enum Literal {
    Null,
    Bool(bool),
    Int(i64),
    Uint(u64),
    Double(f64),
    Text(Box<str>),
    Spelled(Box<Spelled>),
    Bytes(Box<[u8]>),
    Type(Kind),
}

impl Literal {
    pub fn value(&self) -> Value<'_> {
        match self {
            Self::Null => Value::Null,
            Self::Bool(truth) => Value::Bool(*truth),
            Self::Int(int) => Value::Int(*int),
            Self::Uint(uint) => Value::Uint(*uint),
            Self::Double(double) => Value::Double(*double),
            Self::Text(text) => Value::Text(text.as_bytes()),
            Self::Spelled(literal) => Value::Spelled(literal),
            Self::Bytes(bytes) => Value::Bytes(bytes),
            Self::Type(kind) => Value::Type(*kind),
        }
    }
}
