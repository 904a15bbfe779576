//! The data that every sketch is given: the shipped ranks and calls of a whole fleet.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use rayon::prelude::*;
use tallyproof_registry::{AgentId, Bytes, SecretKey};
use tallyproof_sketch::{CallKey, Rank};

use crate::{
    attack::Attack,
    sketches::{Design, Outcome},
};

/// The fleet's default setting.
pub const TOLERATED_OFFLINE: f64 = 0.02;

/// Questions with up to this many matches can skip most of the fleet.
const RARE: u32 = 4_000;

pub struct Bench {
    pub agents: u32,
    pub trials: u32,
    pub seed: u64,
    call_keys: Vec<CallKey>,
}

/// One query's luck, whatever it asks.
pub struct Trial {
    pub registered: u32,
    /// In order of rank.
    pub agents: Vec<Agent>,
    notable: Vec<Agent>,
}

#[derive(Clone, Copy)]
pub struct Agent {
    pub id: AgentId,
    pub rank: Rank,
    /// How many agents rank lower.
    pub position: u32,
    pub called: bool,
    /// From 0 to 1. The agents with the least are the first to be offline.
    uptime: f32,
    /// From 0 to 1. Hostile relays own the agents up to some point.
    pub place: f32,
}

/// What is asked, and what stands in the way.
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
        let call_keys = (0..agents).map(|n| CallKey::new(&fleet.agent_secret(AgentId(n))));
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
            let called = key.draw(&query).is_called(rank, self.agents);
            Agent { id, rank, position: 0, called, uptime: rng.random(), place: rng.random() }
        };
        let mut agents: Vec<_> = (0..).map(AgentId).zip(&self.call_keys).map(agent).collect();
        agents.sort_unstable_by_key(|agent| agent.rank);
        (0..).zip(&mut agents).for_each(|(position, agent)| agent.position = position);
        let notable = agents.iter().filter(|it| it.called || it.id.0 < RARE).copied().collect();
        Trial { registered: self.agents, agents, notable }
    }

    /// The outcomes of each run, over the same trials.
    pub fn measure(&self, runs: &[(Design, Case)]) -> Vec<Outcomes> {
        let by_trial: Vec<Vec<_>> = (0..self.trials)
            .into_par_iter()
            .map(|number| {
                let trial = self.trial(number);
                runs.iter().map(|(design, case)| design.run(&trial, case)).collect()
            })
            .collect();
        (0..runs.len()).map(|run| Outcomes(by_trial.iter().map(|all| all[run]).collect())).collect()
    }
}

impl Trial {
    /// Small enough to keep thousands of, and good only for the sealed sketch and rare questions.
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

pub struct Outcomes(pub Vec<Outcome>);

impl Outcomes {
    pub fn share(&self, which: impl Fn(&Outcome) -> bool) -> f64 {
        self.0.iter().filter(|outcome| which(outcome)).count() as f64 / self.0.len() as f64
    }

    pub fn flagged(&self) -> f64 {
        self.share(|outcome| outcome.suspect)
    }

    pub fn within(&self, error: f64) -> f64 {
        self.share(|outcome| outcome.error() <= error)
    }

    /// How often the analyst is not misled: the answer is flagged, or within 25% of the truth.
    pub fn safe(&self) -> f64 {
        self.share(|outcome| outcome.suspect || outcome.error() <= 0.25)
    }

    pub fn error_at(&self, quantile: f64) -> f64 {
        let mut errors: Vec<_> = self.0.iter().map(Outcome::error).collect();
        errors.sort_by(f64::total_cmp);
        errors[((errors.len() - 1) as f64 * quantile) as usize]
    }

    pub fn most_witnesses(&self) -> usize {
        self.0.iter().map(|outcome| outcome.witnesses).max().unwrap_or(0)
    }
}
