//! Which hosts a scene has taken down, and when.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use rand::{RngExt, rngs::Xoshiro256PlusPlus};
use tallyproof_registry::AgentId;

use crate::{
    judge::Held,
    simulator::{Change, NodeId, World},
};

/// In the full Larkspur, each of 400,000 hosts vanishes once a day.
const DEATHS_A_SECOND: f64 = 400_000.0 / 86_400.0;

/// It stays away for ten minutes, so this share is away at any time.
const SHARE_AWAY: f64 = 1.0 / 144.0;

/// The time allowed for a host that has long been away to link again.
const RELINK_MS: u64 = 30_000;

/// The latest spell of each host that has had one.
#[derive(Default)]
pub struct Downtime(BTreeMap<AgentId, Spell>);

struct Spell {
    cause: Cause,
    from_ms: u64,
    until_ms: u64,
    expected_from_ms: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Cause {
    Crash,
    Notice,
}

/// Hosts that vanish without notice. A fleet of any size loses as many a second as the full one,
/// since each makes a sweep wait. They come back sooner, so that the same share is away.
pub struct Churn {
    away_ms: u64,
    /// By when they are due back.
    away: BTreeSet<(u64, AgentId)>,
    next_death_ms: f64,
    rng: Xoshiro256PlusPlus,
}

impl Downtime {
    pub fn begin(&mut self, host: AgentId, cause: Cause, now_ms: u64) {
        let spell =
            Spell { cause, from_ms: now_ms, until_ms: u64::MAX, expected_from_ms: u64::MAX };
        self.0.insert(host, spell);
    }

    pub fn end(&mut self, host: AgentId, now_ms: u64, expected_in_ms: u64) {
        if let Some(spell) = self.0.get_mut(&host) {
            (spell.until_ms, spell.expected_from_ms) = (now_ms, now_ms + expected_in_ms);
        }
    }

    /// For how much of this time the host could be expected to answer. It is `Never` only if it
    /// could not have.
    pub fn ran(&self, host: AgentId, ms: &RangeInclusive<u64>) -> Held {
        match self.0.get(&host) {
            Some(it) if it.from_ms <= *ms.start() && it.until_ms > *ms.end() => Held::Never,
            Some(it) if it.from_ms <= *ms.end() && it.expected_from_ms > *ms.start() => {
                Held::Partly
            }
            _ => Held::Throughout,
        }
    }

    pub fn gave_notice(&self, host: AgentId, ms: &RangeInclusive<u64>) -> bool {
        let is_during = |it: &Spell| it.from_ms <= *ms.end() && it.until_ms >= *ms.start();
        self.0.get(&host).is_some_and(|it| it.cause == Cause::Notice && is_during(it))
    }
}

impl Churn {
    /// The first call to [`Self::advance`] takes away all the hosts of the steady state.
    pub fn new(world: &World<'_>) -> Self {
        let away_ms = SHARE_AWAY * world.lots.len() as f64 / DEATHS_A_SECOND * 1000.0;
        Self {
            away_ms: away_ms as u64,
            away: BTreeSet::new(),
            next_death_ms: (world.now().micros / 1000) as f64 - away_ms,
            rng: world.plan.seed.rng("deaths", 0),
        }
    }

    pub fn advance(&mut self, world: &mut World<'_>, downtime: &mut Downtime) {
        let (now_ms, mut gone, mut back) = (world.now().micros / 1000, Vec::new(), Vec::new());
        while self.next_death_ms <= now_ms as f64 {
            let host = AgentId(self.rng.random_range(0..world.lots.len() as u32));
            // A question that is still open may depend on the host's last spell.
            let lately = now_ms.saturating_sub(10_000)..=now_ms;
            if downtime.ran(host, &lately) == Held::Throughout {
                downtime.begin(host, Cause::Crash, now_ms);
                self.away.insert(((self.next_death_ms + self.away_ms as f64) as u64, host));
                gone.push(NodeId::Agent(host));
            }
            self.next_death_ms -= (1.0 - self.rng.random::<f64>()).ln() * 1000.0 / DEATHS_A_SECOND;
        }
        while let Some(&(_, host)) = self.away.first().filter(|it| it.0 <= now_ms) {
            self.away.pop_first();
            downtime.end(host, now_ms, RELINK_MS);
            back.push(NodeId::Agent(host));
        }
        for (hosts, change) in [(gone, Change::Unplug), (back, Change::Resume)] {
            if !hosts.is_empty() {
                world.change(&hosts, change);
            }
        }
    }
}
