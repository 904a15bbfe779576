//! What a question is asked of.

use std::fmt;

use smallvec::SmallVec;

use crate::packed::{self, PackedMap};

/// A dozen small facts fit in the host itself, which saves an evaluation one cache miss.
const INLINE_BYTES: usize = 592;

/// One host's labels and facts, fixed at one moment.
#[derive(Clone, PartialEq, Eq)]
pub struct Host {
    packed: SmallVec<[u8; INLINE_BYTES]>,
}

impl Host {
    /// The names that come from the registry instead of from the host.
    pub const LABELS: [&str; 3] = ["host", "store", "region"];

    /// A label hides any fact of the same name, so a host cannot claim to be another.
    pub fn new(
        host: &str,
        store: &str,
        region: &str,
        mut facts: serde_json::Map<String, serde_json::Value>,
    ) -> Self {
        for (name, label) in Self::LABELS.into_iter().zip([host, store, region]) {
            facts.insert(name.into(), label.into());
        }
        Self { packed: packed::pack(&facts).as_slice().into() }
    }

    /// The names of the labels and facts, in alphabetical order.
    pub fn fact_names(&self) -> impl Iterator<Item = &str> {
        let facts = self.facts();
        (0..facts.len()).filter_map(move |index| str::from_utf8(facts.entry(index).0).ok())
    }

    pub(crate) fn facts(&self) -> PackedMap<'_> {
        PackedMap::new(&self.packed)
    }
}

impl fmt::Debug for Host {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Host ")?;
        formatter.debug_set().entries(self.fact_names()).finish()
    }
}
