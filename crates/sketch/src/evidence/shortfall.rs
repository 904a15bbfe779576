//! Why a statement's answer is not `verified`.

use super::{Statement, Version};
use crate::{Alarm, Doubt, Failure, Sample};

/// An alarm makes an answer `suspect`, and each of the others makes it `incomplete`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortfall {
    Alarm(Alarm),
    OutOfTime,
    AddressesLost,
    NotAskedYet,
    Failure(Failure),
    RegistryIncomplete,
    NoneHeardInScope,
}

impl Statement {
    /// The first that holds, with the figures of `sample`.
    pub fn shortfall(&self, sample: &Sample) -> Option<Shortfall> {
        self.shortfalls(sample).next()
    }

    /// Whether its answer would be `verified`, though no host that could match was asked, or no host
    /// at all has signed. A querier signs that as not complete. Earlier ones did not, so the status
    /// of evidence cannot go by it.
    pub fn rests_on_nobody(&self) -> bool {
        let is_unsigned = self.coverage.fleet.heard > 0 && self.witnesses.is_empty();
        (is_unsigned || self.awaits_its_only_hosts()) && self.shortfall(&self.sample()).is_none()
    }

    fn awaits_its_only_hosts(&self) -> bool {
        self.coverage.scope.total() == 0 && self.coverage.unregistered > 0
    }

    pub(super) fn shortfalls(&self, sample: &Sample) -> impl Iterator<Item = Shortfall> {
        let (tally, coverage) = (sample.tally(), sample.coverage);
        let hears_none = self.version >= Version::V4 && coverage.hears_none_in_scope();
        let unfinished = if self.awaits_its_only_hosts() {
            Shortfall::NotAskedYet
        } else if self.extensions.are_addresses_lost() {
            Shortfall::AddressesLost
        } else {
            Shortfall::OutOfTime
        };
        (sample.alarms().map(Shortfall::Alarm))
            .chain((!self.complete).then_some(unfinished))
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
            Self::AddressesLost => Doubt::AddressesLost,
            Self::Failure(MostlyFailed { .. } | Unscanned { .. }) => Doubt::TooManyFailed,
            Self::Failure(Lacking { .. } | LackingInStores { .. }) => Doubt::ListNotSpread,
            Self::Failure(NotAwaited { .. }) => Doubt::WitnessesNotAwaited,
            Self::RegistryIncomplete => Doubt::RegistryIncomplete,
            Self::NoneHeardInScope | Self::NotAskedYet => Doubt::NoneHeardInScope,
        }
    }
}
