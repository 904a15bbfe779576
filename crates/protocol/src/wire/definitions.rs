//! Which rule an indicator's name stands for.
//!
//! A restore frees the names of later indicators, so a host may hold another rule under a name than
//! the queriers do. A sweep therefore has a tag for each text that may read indicators. A host that
//! works out a different tag fails that question.

use std::collections::BTreeMap;

use tallyproof_question::Question;

const FACTS: [&str; 2] = ["indicators", "indicator_scans"];

pub type Tag = [u8; 4];

/// From each indicator's name to the digest of its definition.
#[derive(Clone, Debug, Default)]
pub struct Definitions(pub BTreeMap<String, String>);

impl Definitions {
    /// Covers the indicators that the text names, or all of them if it searches for others.
    pub fn tag(&self, text: &str) -> Tag {
        let question = Question::compile(text).ok();
        let mut hasher = blake3::Hasher::new();
        for fact in FACTS {
            let names = question.as_ref().and_then(|it| it.keys_of(fact));
            for name in names.unwrap_or_else(|| self.0.keys().map(String::as_str).collect()) {
                hasher.update(self.0.get(name).map_or("", String::as_str).as_bytes()).update(b"\n");
            }
        }
        *hasher.finalize().as_bytes().first_chunk().expect("a digest has 32 bytes")
    }
}

/// Whether this `where` or `group_by` has a tag.
pub fn has_tag(text: &str) -> bool {
    FACTS.iter().any(|fact| text.contains(fact))
}
