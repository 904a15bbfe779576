//! A question, what became of it, and how that compares with the truth.

use std::{collections::HashSet, fmt, time::Duration};

use tallyproof_registry::{AgentId, Registry};
use tallyproof_sketch::{Answer, Cutoff, Statement, Status};

use super::rig::Asked;

pub struct Observation {
    /// The hosts that match, less those that were switched off or that churn had taken away.
    pub matches: Vec<AgentId>,
    /// `None` if it was refused, or there was no reply.
    pub answered: Option<(Answer, Statement)>,
    pub wait: Duration,
}

/// The first of these that is true of an answer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    Suspect,
    /// Within 15%.
    Near,
    /// The answer itself names every match that it lacks, or its store, as withheld or unheard.
    Listed,
    /// Some are only in the whole list of unheard hosts, which is saved with the answer.
    InFullList,
    Miss,
}

impl Outcome {
    pub const ALL: [Self; 5] =
        [Self::Suspect, Self::Near, Self::Listed, Self::InFullList, Self::Miss];
}

impl Observation {
    /// `is_excused` says which hosts may have been off or away. One that was heard all the same counts.
    pub fn new(
        asked: Asked,
        mut matches: Vec<AgentId>,
        is_excused: impl Fn(AgentId) -> bool,
    ) -> Self {
        let Asked { answered, wait } = asked;
        let witnessed: HashSet<_> =
            answered.iter().flat_map(|(_, it)| it.matches()).map(|it| it.agent).collect();
        matches.retain(|&agent| witnessed.contains(&agent) || !is_excused(agent));
        Self { matches, answered, wait }
    }

    pub fn answer(&self) -> Option<&Answer> {
        self.answered.as_ref().map(|(answer, _)| answer)
    }

    pub fn is(&self, status: Status) -> bool {
        self.answer().is_some_and(|answer| answer.status == status)
    }

    /// A refusal is no quick answer.
    pub fn wait_for_answer(&self) -> Duration {
        self.answer().map_or(Duration::from_secs(5), |_| self.wait)
    }

    pub fn is_within(&self, percent: u64) -> bool {
        let (count, truth) = (self.answer().and_then(|it| it.count), self.matches.len() as u64);
        count.is_some_and(|count| count.abs_diff(truth) * 100 <= percent * truth)
    }

    pub fn is_near(&self) -> bool {
        self.is_within(15)
    }

    /// Verified, saved and within 15%.
    pub fn is_good(&self) -> bool {
        self.is(Status::Verified) && self.is_near() && self.answer().is_some_and(|it| it.saved)
    }

    /// Whether it says that it is exact, and lists just the matches.
    pub fn is_exact(&self) -> bool {
        self.answered.as_ref().is_some_and(|(answer, statement)| {
            answer.exact && statement.matches().map(|it| it.agent).eq(self.matches.iter().copied())
        })
    }

    pub fn holds_truth(&self) -> bool {
        let interval = self.answer().and_then(|answer| answer.interval);
        interval.is_some_and(|[low, high]| {
            // Receipts from a host that was away for part of the time count, and so may the truth.
            let heard = self.answer().and_then(|it| it.matching_receipts).unwrap_or(0);
            (low..=high).contains(&heard.max(self.matches.len() as u64))
        })
    }

    /// The matches that it lacks, if it accounts for all of them as withheld or unheard.
    pub fn lacking(&self) -> Option<Vec<AgentId>> {
        let (answer, statement) = self.answered.as_ref()?;
        let listed: HashSet<_> =
            statement.unheard.iter().chain(statement.withheld.clone()).collect();
        let (lacking, rest): (Vec<_>, Vec<_>) =
            self.matches.iter().partition(|it| listed.contains(it));
        let is_whole = match statement.cutoff == Cutoff::ALL {
            true => statement.matches().map(|it| it.agent).eq(rest),
            false => answer.matching_receipts? >= rest.len() as u64,
        };
        is_whole.then_some(lacking)
    }

    pub fn outcome(&self, registry: &Registry) -> Outcome {
        if self.is(Status::Suspect) {
            return Outcome::Suspect;
        } else if self.is_near() {
            return Outcome::Near;
        }
        let (Some(answer), Some(lacking)) = (self.answer(), self.lacking()) else {
            return Outcome::Miss;
        };
        let is_named = |agent: &AgentId| {
            let entry = &registry.agents[agent.index()];
            let hosts = [&answer.withheld_hosts, &answer.unheard_hosts, &answer.silent_hosts];
            hosts.iter().any(|hosts| hosts.contains(&entry.host))
                || answer.unheard_stores.contains(&registry.stores[entry.store.index()].name)
        };
        match lacking.iter().all(is_named) {
            // It lacks nothing, so its sample was unlucky.
            _ if lacking.is_empty() => Outcome::Miss,
            true => Outcome::Listed,
            false => Outcome::InFullList,
        }
    }

    /// The relays that it names, with proof or without.
    pub fn named(&self, proven: bool) -> impl Iterator<Item = &str> {
        let named = self.answer().into_iter().flat_map(|answer| &answer.named_relays);
        named.filter(move |it| it.proven == proven).map(|it| it.relay.as_str())
    }
}

impl fmt::Display for Observation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} match, and after {} ms ", self.matches.len(), self.wait.as_millis())?;
        let Some(it) = self.answer() else { return write!(f, "there is no answer") };
        let Answer { status, count, interval, unheard_count, withheld_hosts, .. } = it;
        let withheld = withheld_hosts.len();
        write!(
            f,
            "it is {status:?}: {count:?} in {interval:?}, {unheard_count} unheard, {withheld} withheld"
        )
    }
}
