//! What a host knows of the hashes that a sweep's brief has left out.

use tallyproof_question::PrintKey;

/// Most hosts know nothing.
#[derive(Default)]
pub struct Unabridged(Option<Box<Known>>);

#[derive(Default)]
struct Known {
    /// Those of its own texts that it took stand-ins for.
    restored: Vec<String>,
    /// By query.
    expressions: Vec<(u8, String)>,
}

impl Unabridged {
    pub fn new(restored: Vec<String>) -> Self {
        Self((!restored.is_empty()).then(|| Known { restored, ..Known::default() }.into()))
    }

    /// Keeps a query's whole expression, if it bears out the verdict that was given from the abridged one.
    pub fn take(&mut self, key: PrintKey, (query, abridged): (u8, &str), whole: String) -> bool {
        let known = self.0.get_or_insert_default();
        let is_true = key.bears_out(&whole, abridged, &known.restored);
        known.expressions.extend(is_true.then_some((query, whole)));
        is_true
    }

    pub fn expression(&self, query: u8) -> Option<&str> {
        Some(&self.0.as_ref()?.expressions.iter().find(|it| it.0 == query)?.1)
    }
}
