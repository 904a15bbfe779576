//! What an analyst can ask for.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyproof_registry::Bytes;
use utoipa::ToSchema;

/// All that a question has besides its expression.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct AskOptions {
    /// An expression by whose value the matches are broken down.
    pub group_by: Option<String>,
    /// How far back the question looks in a host's history.
    pub since_s: Option<u32>,
    /// The lists that its texts read, in order of name. The querier fills them in.
    pub lists: Vec<ListVersion>,
    /// How long to wait for a host that is late for the first time, once every path to it has been
    /// tried. `None` leaves that to the querier. Agents are not told.
    #[serde(rename = "patience_ms", with = "milliseconds")]
    pub patience: Option<Duration>,
}

mod milliseconds {
    use std::time::Duration;

    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(time: &Option<Duration>, to: S) -> Result<S::Ok, S::Error> {
        time.map(|it| it.as_millis() as u64).serialize(to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Option<Duration>, D::Error> {
        Ok(Option::deserialize(from)?.map(Duration::from_millis))
    }
}

/// The version of a list that a question was asked with. No host answers from another.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct ListVersion {
    pub name: String,
    pub version: u32,
    /// The hash of its entries, as hosts hold them.
    #[schema(value_type = String)]
    pub digest: Bytes<16>,
}

/// A question, as agents read it and as their seals cover it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wording<'a> {
    pub expression: &'a str,
    pub group_by: Option<&'a str>,
    pub since_s: Option<u32>,
    pub lists: &'a [ListVersion],
}

impl AskOptions {
    pub fn grouped_by(group_by: Option<String>) -> Self {
        Self { group_by, ..Self::default() }
    }

    pub fn patience_ms(&self) -> Option<u32> {
        self.patience.map(|it| it.as_millis().try_into().unwrap_or(u32::MAX))
    }

    pub fn wording<'a>(&'a self, expression: &'a str) -> Wording<'a> {
        let Self { group_by, since_s, lists, patience: _ } = self;
        Wording { expression, group_by: group_by.as_deref(), since_s: *since_s, lists }
    }
}

impl Wording<'_> {
    /// What a seal covers after the texts: nothing, unless the question has a period or lists.
    /// Each part begins with a byte that UTF-8 lacks, so no text can pass for one.
    pub(crate) fn terms(&self) -> Vec<u8> {
        let mut terms = Vec::new();
        if let Some(since_s) = self.since_s {
            terms.push(0xfe);
            terms.extend(since_s.to_be_bytes());
        }
        for ListVersion { name, version, digest } in self.lists {
            terms
                .extend([&[0xff][..], &version.to_be_bytes(), &digest.0, name.as_bytes()].concat());
        }
        terms
    }
}

impl<'a> From<&'a str> for Wording<'a> {
    fn from(expression: &'a str) -> Self {
        Self { expression, group_by: None, since_s: None, lists: &[] }
    }
}
