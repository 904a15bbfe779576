//! JSON in one spelling, so that equal values have equal text.

use std::{collections::BTreeMap, fmt};

use serde::de::{MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;

const RESERVED_KEYS: &str = "$serde_json::private::";

/// JSON as it is written. `Value` gives some keys a meaning of its own, and fails on others' use of
/// them, which would make a whole answer unreadable.
#[derive(Serialize)]
#[serde(untagged)]
pub(crate) enum Literal {
    List(Vec<Literal>),
    Map(BTreeMap<String, Literal>),
    Single(Value),
}

/// The same JSON with no spaces, its keys in order, and whole numbers written as integers. `None` if
/// it is not JSON.
pub fn canonical(json: &str) -> Option<String> {
    Literal::canonical(json).map(|it| it.to_json())
}

/// Reads a value that is shown. Release 0.2.0 saved reserved keys as they were.
pub(crate) fn read<'de, D: Deserializer<'de>>(from: D) -> Result<Value, D::Error> {
    Ok(Literal::deserialize(from)?.to_value())
}

impl Literal {
    pub fn canonical(json: &str) -> Option<Self> {
        let mut literal: Self = serde_json::from_str(json).ok()?;
        literal.respell_numbers();
        Some(literal)
    }

    fn respell_numbers(&mut self) {
        match self {
            Self::List(items) => items.iter_mut().for_each(Self::respell_numbers),
            Self::Map(members) => members.values_mut().for_each(Self::respell_numbers),
            Self::Single(value) => {
                let whole = value.as_f64().filter(|it| value.is_f64() && it.fract() == 0.0);
                if let Some(it) = whole.and_then(|it| serde_json::Number::from_i128(it as i128)) {
                    *value = it.into();
                }
            }
        }
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("it was read from JSON")
    }

    pub fn is_reserved(&self) -> bool {
        match self {
            Self::List(items) => items.iter().any(Self::is_reserved),
            Self::Map(members) => {
                members.iter().any(|(key, it)| key.starts_with(RESERVED_KEYS) || it.is_reserved())
            }
            Self::Single(_) => false,
        }
    }

    /// How many lists and maps lie inside one another.
    pub fn depth(&self) -> usize {
        match self {
            Self::List(items) => 1 + items.iter().map(Self::depth).max().unwrap_or(0),
            Self::Map(members) => 1 + members.values().map(Self::depth).max().unwrap_or(0),
            Self::Single(_) => 0,
        }
    }

    /// Its JSON as a string, if a `Value` cannot hold it.
    pub fn to_value(&self) -> Value {
        match self.is_reserved() {
            true => self.to_json().into(),
            false => serde_json::to_value(self).expect("it was read from JSON"),
        }
    }
}

/// Written out, since a derived reader would copy all that is below each level once more.
impl<'de> Deserialize<'de> for Literal {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_any(AnyJson)
    }
}

struct AnyJson;

macro_rules! singles {
    ($($visit:ident: $kind:ty),*) => {
        $(fn $visit<E>(self, it: $kind) -> Result<Literal, E> {
            Ok(Literal::Single(it.into()))
        })*
    };
}

impl<'de> Visitor<'de> for AnyJson {
    type Value = Literal;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("any JSON")
    }

    singles!(visit_bool: bool, visit_i64: i64, visit_u64: u64, visit_f64: f64, visit_str: &str);

    fn visit_unit<E>(self) -> Result<Literal, E> {
        Ok(Literal::Single(Value::Null))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Literal, A::Error> {
        let items = std::iter::from_fn(|| items.next_element().transpose());
        items.collect::<Result<_, _>>().map(Literal::List)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Literal, A::Error> {
        let members = std::iter::from_fn(|| members.next_entry().transpose());
        members.collect::<Result<_, _>>().map(Literal::Map)
    }
}
