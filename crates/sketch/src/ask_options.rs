//! What an analyst can ask for.

use serde::{Deserialize, Serialize};

/// What an answer is to hold besides its count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct AskOptions {
    /// An expression by whose value the matches are broken down.
    pub group_by: Option<String>,
}

/// The text of a question, as agents read it and as their seals cover it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wording<'a> {
    pub expression: &'a str,
    pub group_by: Option<&'a str>,
}

impl AskOptions {
    pub fn wording<'a>(&'a self, expression: &'a str) -> Wording<'a> {
        Wording { expression, group_by: self.group_by.as_deref() }
    }
}

impl<'a> From<&'a str> for Wording<'a> {
    fn from(expression: &'a str) -> Self {
        Self { expression, group_by: None }
    }
}
