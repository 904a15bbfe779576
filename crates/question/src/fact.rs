//! One fact, held compactly.

use std::fmt;
use std::sync::Arc;

use serde_json::Value as Json;

use crate::{Host, json, packed, shapes, value};

/// The fact that names the incomplete lists, as `ports` or `osquery.users`, each with its reason.
pub const FACT_GAPS: &str = "fact_gaps";

/// A JSON value in the form that a [`Host`](crate::Host) keeps, which is several times smaller
/// than a tree of values and is free to clone.
#[derive(Clone, PartialEq, Eq)]
pub struct Fact(Arc<[u8]>);

impl Fact {
    pub fn to_json(&self) -> Json {
        packed::unpack(&self.0)
    }

    /// What it holds that questions about the built-in fact of this name would be refused for.
    pub fn undeclared(&self, name: &str) -> Option<String> {
        shapes::undeclared(shapes::of(name), packed::read_value(&self.0))
    }

    pub(crate) fn packed(&self) -> &[u8] {
        &self.0
    }
}

impl From<Json> for Fact {
    fn from(json: Json) -> Self {
        let mut out = Vec::new();
        packed::write_value(&json, &mut out);
        Self(out.into())
    }
}

/// Makes a list, without ever holding all its items as trees.
impl FromIterator<Json> for Fact {
    fn from_iter<I: IntoIterator<Item = Json>>(items: I) -> Self {
        let mut out = Vec::new();
        packed::write_list(items, |item, out| packed::write_value(&item, out), &mut out);
        Self(out.into())
    }
}

/// Makes a list.
impl<'a> FromIterator<&'a Fact> for Fact {
    fn from_iter<I: IntoIterator<Item = &'a Fact>>(items: I) -> Self {
        let mut out = Vec::new();
        packed::write_list(items, |item, out| out.extend(item.packed()), &mut out);
        Self(out.into())
    }
}

impl fmt::Debug for Fact {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.to_json())
    }
}

impl Host {
    /// The first `limit` bytes of a JSON object of all the labels and facts.
    pub(crate) fn facts_as_json(&self, limit: usize) -> String {
        json::start_of(value::Value::Map(value::Map::Packed(self.facts())), limit)
            .expect("facts were read from JSON")
    }
}
