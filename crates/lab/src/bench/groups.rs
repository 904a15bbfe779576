//! The truth about groups, in a fleet whose facts change.

use std::{ops::Range, time::Duration};

use serde_json::Value;
use tallyproof_registry::AgentId;

use super::truth::History;
use crate::larkspur::Grouping;

impl History<'_> {
    /// Each value that a host had while a question was in flight.
    pub(super) fn values(
        &self,
        host: AgentId,
        by: Grouping,
        in_flight: &Range<Duration>,
    ) -> Vec<Value> {
        let mut values = Vec::from_iter(self.versions(host.index(), in_flight).map(|it| by.of(it)));
        values.dedup();
        values
    }
}
