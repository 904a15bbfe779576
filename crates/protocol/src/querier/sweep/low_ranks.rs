//! Ranks the whole fleet for a query while its first orders are still on their way.
//!
//! A sample soon fills, and then takes only hosts of very low rank. Knowing which those are, the
//! threads that open receipts need not rank the others. The sample is the same whether or not this is done in time.

use std::sync::Arc;

use tallyproof_sketch::{Cutoff, Rank, RankKey, Sketch};

use crate::{
    querier::{
        Cores, Topology,
        cores::{Pending, Urgency},
    },
    wire::Seats,
};

const LOW: Cutoff = Cutoff(u64::MAX / 32);

/// By part, the seats whose ranks are low.
#[derive(Default)]
pub enum LowRanks {
    #[default]
    Unknown,
    Coming(Pending<Arc<[Seats]>>),
    Known(Arc<[Seats]>),
}

impl LowRanks {
    /// Starts the work, or takes its result. Without other threads it would gain nothing.
    pub fn advance(&mut self, key: RankKey, topology: &Arc<Topology>, cores: &Cores) {
        match self {
            Self::Unknown if cores.has_background() => {
                let topology = Arc::clone(topology);
                *self = Self::Coming(cores.start(Urgency::Later, move || find(&key, &topology)));
            }
            Self::Coming(pending) if let Some(seats) = pending.take() => *self = Self::Known(seats),
            _ => {}
        }
    }

    /// By part, all the seats that rank under some cutoff.
    pub fn known(&self) -> Option<(Cutoff, Vec<Seats>)> {
        if let Self::Known(low) = self { Some((LOW, low.to_vec())) } else { None }
    }

    pub fn sieve(&self, matches: &Sketch, others: &Sketch) -> Sieve {
        let low = if let Self::Known(low) = self { Some(Arc::clone(low)) } else { None };
        Sieve { key: matches.key, of_matches: matches.cutoff(), of_others: others.cutoff(), low }
    }
}

/// Tells another thread which hosts a query's samples might still take. Their cutoffs only fall, so it
/// may be out of date.
pub struct Sieve {
    key: RankKey,
    of_matches: Cutoff,
    of_others: Cutoff,
    low: Option<Arc<[Seats]>>,
}

impl Sieve {
    /// Those of a part's `seats`, of which some have `matched`.
    pub fn candidates(
        &self,
        topology: &Topology,
        part: usize,
        seats: Seats,
        matched: Seats,
    ) -> Seats {
        let under = |cutoff: Cutoff, seats: Seats| {
            let seats = match &self.low {
                _ if cutoff == Cutoff::ALL || seats.is_empty() => return seats,
                Some(low) if cutoff <= LOW => seats & low[part],
                _ => seats,
            };
            let rank = |seat| Rank::of(&self.key, topology.host(part, seat).0);
            seats.iter().filter(|&seat| cutoff.covers(rank(seat))).collect()
        };
        under(self.of_matches, matched) | under(self.of_others, seats - matched)
    }
}

fn find(key: &RankKey, topology: &Topology) -> Arc<[Seats]> {
    let parts = topology.parts.iter().map(|part| {
        let hosts = part.seats.iter().zip(&topology.hosts[part.first..]);
        hosts.filter(|(_, host)| LOW.covers(Rank::of(key, host.0))).map(|it| it.0).collect()
    });
    parts.collect()
}

#[cfg(test)]
mod tests {
    use tallyproof_registry::{Bytes, Registry, SecretKey, Settings};

    use super::*;

    #[test]
    fn the_sample_is_the_same_with_few_hosts_ranked() {
        let (fleet, key) = (SecretKey::from_seed([1; 32]), Bytes([7; 16]));
        let mut registry = Registry::new(fleet.public(), Settings::default());
        let stores = Vec::from_iter((0..50).map(|n| registry.add_store(format!("s{n}"))));
        for n in 0..20_000 {
            registry.add_agent(format!("h{n}"), "west".into(), stores[n % 50], fleet.public());
        }
        let topology = Topology::new(&fleet, registry.into(), None);
        let sample = |low: Option<LowRanks>| {
            let (mut sketches, mut offered) =
                ([Sketch::MATCHES, Sketch::NON_MATCHES].map(|it| Sketch::new(key, it)), 0);
            for (at, part) in topology.parts.iter().enumerate() {
                let matched = Seats::from_iter(part.seats.iter().step_by(4));
                let sieve = low.as_ref().map(|it| it.sieve(&sketches[0], &sketches[1]));
                let seats = sieve
                    .map_or(part.seats, |it| it.candidates(&topology, at, part.seats, matched));
                offered += seats.len();
                for (sketch, own) in sketches.iter_mut().zip([seats & matched, seats - matched]) {
                    topology.agents(at, own).for_each(|it| sketch.insert(it));
                }
            }
            (sketches, offered)
        };
        let all = sample(None);
        for low in [LowRanks::Unknown, LowRanks::Known(find(&key, &topology))] {
            let few = sample(Some(low));
            assert!(all.0 == few.0 && few.1 * 4 < all.1, "{} of {}", few.1, all.1);
        }
    }
}
