//! All that can limit an answer. Programs go by these codes, and never by an answer's sentences.

mod saved;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Answer, Status};

/// One thing that limits an answer. A code keeps its meaning in every release, and more may be added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Doubt {
    // Each of these makes an answer `suspect`.
    /// More running hosts were unheard than is tolerated.
    TooManyUnheard,
    /// The relays left out more hosts than can be asked without them.
    RelaysBypassed,
    /// More hosts were unheard or away than is tolerated.
    TooManySilent,
    /// More hosts were unheard, away or switched off than is tolerated.
    TooManyAbsent,
    /// Hosts said that they match, and their witnesses never came.
    WitnessesWithheld,
    /// Hosts that probably match have gone silent together.
    MatchesHidden,

    // Each of these makes it `incomplete`, unless it is `suspect`.
    /// The querier could not confirm with a majority what it knows of the fleet.
    NoMajority,
    OutOfTime,
    /// The queriers have lost the hosts' addresses, and could not ask the unheard ones without relays.
    AddressesLost,
    /// The question failed on so many hosts that it has not been answered.
    TooManyFailed,
    /// Too many hosts lack a list that the question reads.
    ListNotSpread,
    WitnessesNotAwaited,
    /// The registry may lack any number of hosts.
    RegistryIncomplete,
    /// Some hosts could match, by their labels, and none of them was heard.
    NoneHeardInScope,

    // The interval allows that these hosts match.
    HostsUnheard,
    HostsAway,
    HostsSwitchedOff,
    HostsDormant,
    HostsFailed,
    HostsUnregistered,
    /// Several machines have one host's key, and at most one of them was asked.
    Clones,
    /// An earlier run of a host's agent never handed over, so its machine may still exist.
    OpenRun,

    // These explain a warning.
    /// Relays could have hidden any host that was not heard.
    DirectPathDown,
    /// About a fifth of the fleet or more is switched off, in stores that no hours say are closed.
    NoticesAlone,
    /// The question's labels rule out every enrolled host.
    EmptyScope,
    /// The question may not mean what its asker does, as when a name is misspelt.
    Wording,
    /// A list that it reads may have a newer version.
    ListOutOfDate,
    /// `group_by` failed on every match.
    NoGroupValue,
    /// Hosts claimed a match that their labels rule out.
    Impostors,
    /// Many matches have just come back from being away, and more may follow.
    HostsReturning,
    /// The queriers have just come back, and cannot yet tell which hosts are still off.
    AfterOutage,
    /// The queriers have forgotten some earlier matches, whose silence would have been noticed.
    MatchesForgotten,
    /// Unheard hosts have an agent that cannot read this release's datagrams.
    AgentsOutdated,
    /// Some matches have an agent that is too old to send the value of `group_by`, or some hosts one
    /// that is too old to read a paged sweep.
    AgentsTooOld,

    /// A code of a later release.
    #[serde(other)]
    Unknown,
}

/// A doubt, and the sentence that tells a person of it.
#[derive(Clone, Debug, PartialEq)]
pub struct Warning {
    pub doubt: Doubt,
    pub sentence: String,
}

impl Doubt {
    pub fn saying(self, sentence: impl Into<String>) -> Warning {
        Warning { doubt: self, sentence: sentence.into() }
    }
}

impl Answer {
    pub fn has(&self, doubt: Doubt) -> bool {
        self.all_doubts().contains(&doubt)
    }

    /// Why the status is not `verified`.
    pub fn cause(&self) -> Option<Doubt> {
        self.all_doubts().first().copied().filter(|_| self.status != Status::Verified)
    }

    pub fn warn(&mut self, warnings: impl IntoIterator<Item = Warning>) {
        for Warning { doubt, sentence } in warnings {
            self.note([doubt]);
            self.warnings.push(sentence);
        }
    }

    /// Takes back a warning that has proved untrue.
    pub fn retract(&mut self, warning: Warning) {
        self.doubts.iter_mut().for_each(|all| all.retain(|&it| it != warning.doubt));
        self.warnings.retain(|it| *it != warning.sentence);
    }

    pub(crate) fn note(&mut self, doubts: impl IntoIterator<Item = Doubt>) {
        let mut all = self.all_doubts();
        for doubt in doubts {
            if !all.contains(&doubt) {
                all.push(doubt);
            }
        }
        self.doubts = Some(all);
    }

    /// Makes it the cause of the status.
    pub(crate) fn put_first(&mut self, cause: Doubt) {
        let others = self.all_doubts();
        self.doubts = Some(vec![cause]);
        self.note(others);
    }

    fn all_doubts(&self) -> Vec<Doubt> {
        self.doubts.clone().unwrap_or_else(|| saved::doubts(self))
    }
}
