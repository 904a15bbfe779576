//! What an analyst can ask for.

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

    pub fn wording<'a>(&'a self, expression: &'a str) -> Wording<'a> {
        let Self { group_by, since_s, lists } = self;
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
