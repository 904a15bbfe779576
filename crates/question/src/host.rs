//! A host's labels and facts, on which a question is evaluated.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use smallvec::SmallVec;

use crate::packed::{self, PackedMap};
use crate::{Fact, Record, marks};

/// About a dozen small facts are stored inline, which saves a cache miss in each evaluation.
const INLINE_BYTES: usize = 592;

/// One host's labels and facts, fixed at one moment.
#[derive(Clone)]
pub struct Host {
    packed: SmallVec<[u8; INLINE_BYTES]>,
    /// Worked out once, so that other hosts pay for no lookup in each evaluation.
    may_have_gaps: bool,
    /// What a question may cost on top of the usual limit, for the size of `seen`.
    more_steps: u32,
    record: Option<Arc<dyn Record>>,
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
        let mut out = Vec::with_capacity(INLINE_BYTES);
        packed::write_entries(&facts, packed::write_value, &mut out);
        marks::mark(&mut out);
        Self::packed(out.as_slice().into())
    }

    /// Like [`Host::new`], for facts that are too large to hold as JSON.
    pub fn from_facts(
        host: &str,
        store: &str,
        region: &str,
        mut facts: BTreeMap<String, Fact>,
    ) -> Self {
        for (name, label) in Self::LABELS.into_iter().zip([host, store, region]) {
            facts.insert(name.into(), serde_json::Value::from(label).into());
        }
        let mut out = Vec::new();
        packed::write_entries(&facts, |fact, out| out.extend(fact.packed()), &mut out);
        marks::mark(&mut out);
        out.shrink_to_fit();
        Self::packed(out.into())
    }

    /// Takes `seen` from `record`, in place of any fact of that name. A question reads it through
    /// [`Question::during`](crate::Question::during).
    pub fn with_record(self, record: Arc<dyn Record>) -> Self {
        Self { record: Some(record), ..self }
    }

    fn packed(packed: SmallVec<[u8; INLINE_BYTES]>) -> Self {
        let may_have_gaps = crate::gaps::may_have_gaps(PackedMap::new(&packed));
        Self { packed, may_have_gaps, more_steps: 0, record: None }
    }

    pub(crate) fn with_more_steps(packed: Vec<u8>, steps: usize) -> Self {
        Self { more_steps: steps.try_into().unwrap_or(u32::MAX), ..Self::packed(packed.into()) }
    }

    /// One for each byte of history that was read for a question.
    pub fn more_steps(&self) -> usize {
        self.more_steps as usize
    }

    pub(crate) fn record(&self) -> Option<&dyn Record> {
        self.record.as_deref()
    }

    pub(crate) fn may_have_gaps(&self) -> bool {
        self.may_have_gaps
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

impl PartialEq for Host {
    fn eq(&self, other: &Self) -> bool {
        let record = |host: &Self| host.record.as_ref().map(|it| Arc::as_ptr(it).addr());
        self.packed == other.packed && record(self) == record(other)
    }
}

impl Eq for Host {}

impl fmt::Debug for Host {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Host ")?;
        formatter.debug_set().entries(self.fact_names()).finish()
    }
}
