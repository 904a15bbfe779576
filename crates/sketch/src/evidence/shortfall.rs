//! Why a statement's answer is not `verified`.

use super::{Statement, Version};
use crate::{Alarm, Failure, Sample};

/// An alarm makes an answer `suspect`, and each of the others makes it `incomplete`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortfall {
    Alarm(Alarm),
    OutOfTime,
    Failure(Failure),
    RegistryIncomplete,
    NoneHeardInScope,
}

impl Statement {
    /// The first that holds, with the figures of `sample`.
    pub fn shortfall(&self, sample: &Sample) -> Option<Shortfall> {
        let (tally, coverage) = (sample.tally(), sample.coverage);
        let hears_none = self.version >= Version::V4 && coverage.hears_none_in_scope();
        (tally.alarm.map(Shortfall::Alarm))
            .or((!self.complete).then_some(Shortfall::OutOfTime))
            .or(tally.failure.map(Shortfall::Failure))
            .or(coverage.registry_incomplete.then_some(Shortfall::RegistryIncomplete))
            .or(hears_none.then_some(Shortfall::NoneHeardInScope))
    }
}
