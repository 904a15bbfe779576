//! Ranks the whole fleet for a query while its first orders are still on their way.
//!
//! A sample soon fills, and then takes only hosts of very low rank. Knowing which those are, the
//! querier's own thread need not rank the others. The sample is the same whether or not this is done in time.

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
    Coming(Pending<Vec<Seats>>),
    Known(Vec<Seats>),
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
        if let Self::Known(low) = self { Some((LOW, low.clone())) } else { None }
    }

    /// Those of a part's `seats` that `sketch` could still take.
    pub fn candidates(&self, sketch: &Sketch, part: usize, seats: Seats) -> Seats {
        match self {
            Self::Known(low) if sketch.cutoff() <= LOW => seats & low[part],
            _ => seats,
        }
    }
}

fn find(key: &RankKey, topology: &Topology) -> Vec<Seats> {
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
        let [all, few] = [LowRanks::Unknown, LowRanks::Known(find(&key, &topology))].map(|low| {
            let (mut sketch, mut ranked) = (Sketch::new(key, Sketch::NON_MATCHES), 0);
            for (at, part) in topology.parts.iter().enumerate() {
                let seats = low.candidates(&sketch, at, part.seats);
                ranked += seats.len();
                topology.agents(at, seats).for_each(|it| sketch.insert(it));
            }
            (sketch, ranked)
        });
        assert!(all.0 == few.0 && few.1 * 4 < all.1, "{} of {}", few.1, all.1);
    }
}
