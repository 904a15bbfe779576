//! Which hosts matched a question, and which of them were running, while it was being asked.
//!
//! A host that changed or left between the question and its reply may rightly be counted or not.

use tallyproof_registry::AgentId;

/// For how much of the time that a question was in flight a condition held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Held {
    Never,
    Partly,
    Throughout,
}

/// A stolen agent may say what it likes of itself, so it matches `Partly`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Match {
    pub host: AgentId,
    pub matched: Held,
    pub ran: Held,
}

/// Every host that matched at any time during one question, in order of ID.
pub(crate) struct Truth(pub Vec<Match>);

impl Held {
    /// There must be some moment.
    pub fn of(moments: impl IntoIterator<Item = bool>) -> Held {
        let held = moments.into_iter().map(|it| if it { Held::Throughout } else { Held::Never });
        held.reduce(|a, b| if a == b { a } else { Held::Partly }).expect("there is some moment")
    }
}

impl Match {
    /// For how much of the question the host both matched and ran.
    pub fn countable(&self) -> Held {
        self.matched.min(self.ran)
    }
}

impl Truth {
    /// For hosts, in order, whose facts did not change.
    pub fn steady(hosts: &[AgentId], ran: impl Fn(AgentId) -> Held) -> Self {
        let describe = |&host| Match { host, matched: Held::Throughout, ran: ran(host) };
        Self(hosts.iter().map(describe).collect())
    }

    /// The least and the most that a count of the running hosts can rightly be.
    pub fn bounds(&self) -> [u64; 2] {
        self.least_and_most(Match::countable)
    }

    /// The same for all matches, whether they ran or not.
    pub fn bounds_of_all(&self) -> [u64; 2] {
        self.least_and_most(|it| it.matched)
    }

    pub fn of_host(&self, host: AgentId) -> Option<&Match> {
        Some(&self.0[self.0.binary_search_by_key(&host, |it| it.host).ok()?])
    }

    fn least_and_most(&self, held: impl Fn(&Match) -> Held) -> [u64; 2] {
        [Held::Throughout, Held::Partly]
            .map(|least| self.0.iter().filter(|it| held(it) >= least).count() as u64)
    }
}
