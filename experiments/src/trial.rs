//! The data that every sketch is given: the ranks and calls of a whole fleet.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyproof_registry::{AgentId, Bytes, SecretKey};
use tallyproof_sketch::Rank;

use crate::{agent::Agent, attack::Attack, round_1::CallKey};

/// The default of the first release.
pub const TOLERATED_OFFLINE: f64 = 0.02;

/// Questions with up to this many matches can skip most of the fleet.
const RARE: u32 = 4_000;

pub struct Bench {
    pub agents: u32,
    pub trials: u32,
    pub seed: u64,
    call_keys: Vec<CallKey>,
}

/// The random draws for one query, which do not depend on the question.
pub struct Trial {
    pub registered: u32,
    /// In order of rank.
    pub agents: Vec<Agent>,
    notable: Vec<Agent>,
}

/// How many agents match, how many are offline, and how relays attack.
#[derive(Clone, Copy)]
pub struct Case {
    /// The agents with the lowest IDs match.
    pub matches: u32,
    pub offline: f64,
    pub attack: Attack,
}

impl Bench {
    pub fn new(agents: u32, trials: u32, seed: u64) -> Self {
        let fleet = SecretKey::from_seed(StdRng::seed_from_u64(seed).random());
        let call_keys = (0..agents).map(|n| CallKey::new(&fleet.number_secret(AgentId(n))));
        Self { agents, trials, seed, call_keys: call_keys.collect() }
    }

    pub fn rng(&self, trial: u32) -> StdRng {
        StdRng::seed_from_u64(self.seed.rotate_left(32) ^ u64::from(trial))
    }

    pub fn trial(&self, number: u32) -> Trial {
        let mut rng = self.rng(number);
        let query = Bytes(rng.random());
        let agent = |(id, key): (AgentId, &CallKey)| {
            let rank = Rank::of(&query, id);
            let called = key.is_called(&query, rank, self.agents);
            Agent { id, rank, position: 0, called, uptime: rng.random(), place: rng.random() }
        };
        let mut agents: Vec<_> = (0..).map(AgentId).zip(&self.call_keys).map(agent).collect();
        agents.sort_unstable_by_key(|agent| agent.rank);
        (0..).zip(&mut agents).for_each(|(position, agent)| agent.position = position);
        let notable = agents.iter().filter(|it| it.called || it.id.0 < RARE).copied().collect();
        Trial { registered: self.agents, agents, notable }
    }
}

impl Trial {
    /// Drops the full list of agents, so that thousands of trials fit in memory. The result suits
    /// only the sealed sketch, with up to `RARE` matches.
    pub fn abridged(self) -> Self {
        Self { agents: Vec::new(), ..self }
    }

    /// The agents that match or are called, in order of rank.
    pub fn testifying(&self, case: &Case) -> impl Iterator<Item = &Agent> {
        let candidates = if case.matches <= RARE { &self.notable } else { &self.agents };
        candidates.iter().filter(|agent| agent.called || case.is_match(agent))
    }
}

impl Case {
    pub fn honest(matches: u32) -> Self {
        Self { matches, offline: 0.0, attack: Attack::None }
    }

    pub fn is_match(&self, agent: &Agent) -> bool {
        agent.id.0 < self.matches
    }

    pub fn is_online(&self, agent: &Agent) -> bool {
        f64::from(agent.uptime) >= self.offline
    }
}
