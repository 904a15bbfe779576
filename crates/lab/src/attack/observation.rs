//! A question, what became of it, and how that compares with the truth.

use std::{fmt, time::Duration};

use tallyproof_registry::{AgentId, Registry};
use tallyproof_sketch::{Answer, Statement, Status};

use super::rig::Asked;

pub struct Observation {
    /// The hosts that match, less those that were switched off or that churn had taken away.
    pub matches: Vec<AgentId>,
    /// What the judge found wrong with the answer.
    pub wrong: Option<String>,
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
    /// The answer itself names every match that it lacks, or its store, as unheard.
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
        wrong: Option<String>,
        mut matches: Vec<AgentId>,
        is_excused: impl Fn(AgentId) -> bool,
    ) -> Self {
        let Asked { answered, wait } = asked;
        let answered = answered.map(|(answer, evidence)| (answer, evidence.statement));
        let is_counted =
            |agent| answered.as_ref().is_some_and(|(_, it)| it.hosts.matched.contains(agent));
        matches.retain(|&agent| is_counted(agent) || !is_excused(agent));
        Self { matches, wrong, answered, wait }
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

    /// Verified, saved, right about every host that it heard, and within 15% of the truth.
    pub fn is_good(&self) -> bool {
        self.is(Status::Verified)
            && self.is_right()
            && self.is_near()
            && self.answer().is_some_and(|it| it.saved)
    }

    /// Whether it says that it is exact, and lists just the matches.
    pub fn is_exact(&self) -> bool {
        self.answered.as_ref().is_some_and(|(answer, statement)| {
            answer.exact && statement.matches().map(|it| it.agent).eq(self.matches.iter().copied())
        })
    }

    pub fn holds_truth(&self) -> bool {
        let interval = self.answer().and_then(|answer| answer.interval);
        interval.is_some_and(|[low, high]| (low..=high).contains(&(self.matches.len() as u64)))
    }

    /// Whether there is an answer, and the judge found nothing wrong with it.
    pub fn is_right(&self) -> bool {
        self.answered.is_some() && self.wrong.is_none()
    }

    /// Whether the witnesses alone come within 15% of the count.
    pub fn has_near_estimate(&self) -> bool {
        let figures = self.answer().and_then(|it| it.estimate.zip(it.count));
        figures.is_some_and(|(estimate, count)| estimate.abs_diff(count) * 100 <= 15 * count)
    }

    /// The matches that it lacks, if it accounts for all of them as unheard.
    pub fn lacking(&self) -> Option<Vec<AgentId>> {
        let (_, Statement { hosts, .. }) = self.answered.as_ref()?;
        let lacking = self.matches.iter().copied().filter(|&it| !hosts.matched.contains(it));
        let is_listed = |it| hosts.unheard.contains(it) || hosts.away.contains(it);
        lacking.clone().all(is_listed).then(|| lacking.collect())
    }

    pub fn outcome(&self, registry: &Registry) -> Outcome {
        if !self.is_right() || (self.is(Status::Verified) && !self.holds_truth()) {
            return Outcome::Miss;
        } else if self.is(Status::Suspect) {
            return Outcome::Suspect;
        } else if self.is_near() {
            return Outcome::Near;
        }
        let (Some(answer), Some(lacking)) = (self.answer(), self.lacking()) else {
            return Outcome::Miss;
        };
        let is_named = |agent: &AgentId| {
            let entry = &registry.agents[agent.index()];
            let hosts = [&answer.unheard_hosts, &answer.silent_hosts];
            hosts.iter().any(|hosts| hosts.contains(&entry.host))
                || answer.unheard_stores.contains(&registry.stores[entry.store.index()].name)
        };
        match lacking.iter().all(is_named) {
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
