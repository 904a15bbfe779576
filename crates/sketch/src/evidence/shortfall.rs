//! Why a statement's answer is not `verified`.

use super::{Statement, Version};
use crate::{Alarm, Doubt, Failure, Sample};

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
        self.shortfalls(sample).next()
    }

    pub(super) fn shortfalls(&self, sample: &Sample) -> impl Iterator<Item = Shortfall> {
        let (tally, coverage) = (sample.tally(), sample.coverage);
        let hears_none = self.version >= Version::V4 && coverage.hears_none_in_scope();
        (sample.alarms().map(Shortfall::Alarm))
            .chain((!self.complete).then_some(Shortfall::OutOfTime))
            .chain(tally.failure.map(Shortfall::Failure))
            .chain(coverage.registry_incomplete.then_some(Shortfall::RegistryIncomplete))
            .chain(hears_none.then_some(Shortfall::NoneHeardInScope))
    }
}

impl Shortfall {
    pub(super) fn doubt(self) -> Doubt {
        use {Alarm::*, Failure::*};
        match self {
            Self::Alarm(Unheard { .. } | UnheardInScope { .. }) => Doubt::TooManyUnheard,
            Self::Alarm(Bypassed { .. }) => Doubt::RelaysBypassed,
            Self::Alarm(Silent { .. } | SilentInScope { .. }) => Doubt::TooManySilent,
            Self::Alarm(Absent { .. }) => Doubt::TooManyAbsent,
            Self::Alarm(Withheld { .. }) => Doubt::WitnessesWithheld,
            Self::Alarm(Hidden { .. }) => Doubt::MatchesHidden,
            Self::OutOfTime => Doubt::OutOfTime,
            Self::Failure(MostlyFailed { .. } | Unscanned { .. }) => Doubt::TooManyFailed,
            Self::Failure(Lacking { .. } | LackingInStores { .. }) => Doubt::ListNotSpread,
            Self::Failure(NotAwaited { .. }) => Doubt::WitnessesNotAwaited,
            Self::RegistryIncomplete => Doubt::RegistryIncomplete,
            Self::NoneHeardInScope => Doubt::NoneHeardInScope,
        }
    }
}
