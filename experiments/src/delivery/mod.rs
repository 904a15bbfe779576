//! Models one *wave* (the first release's request to the whole fleet) and the witnesses that come
//! back, under several ways of overcoming loss. Time is virtual, nothing queues, and no wave is
//! repeated.

mod link;
mod scheme;

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
use tallyproof_registry::{Registry, RelayId, StoreEntry};

use self::link::{End, Links};
pub use self::{
    link::{Cost, Loss},
    scheme::Scheme,
};
use crate::layouts::layers;

/// The heaviest question that is still exact: 100 matches, and a roll call of 408.
const MATCHES: usize = 100;
const WITNESSES: usize = MATCHES + 408;

const WAVE_BYTES: usize = 290;
const WITNESS_BYTES: usize = 84;
const REPORT_BYTES: usize = 100;
const WITNESSES_PER_REPORT: usize = 12;
const REPORT_GAP_MS: f64 = 8.0;

/// The first release's copies on each link, except to agents.
const COPIES: usize = 4;
const COPIES_FROM_QUERIER: usize = 8;
const COPIES_TO_QUERIER: usize = 12;

pub struct Trip {
    /// When the last of the witnesses that were not lost arrived.
    pub last_ms: f64,
    pub missed: usize,
    pub has_every_match: bool,
    /// For asking one agent, on average.
    pub asking: Cost,
    /// For everything else.
    pub rest: Cost,
}

/// Witnesses by number, with when each arrived.
type Inbox = Vec<(f64, usize)>;

pub fn trip(registry: &Registry, scheme: Scheme, loss: Loss, mut rng: StdRng) -> Trip {
    let layers = layers(registry);
    let store = |_| registry.stores.choose_weighted(&mut rng, |store| store.seats).expect("stores");
    let stores: Vec<&StoreEntry> = (0..WITNESSES).map(store).collect();
    let [mut links, mut to_agents] = [(); 2].map(|()| Links::new(loss, rng.random()));
    let wave_at = flood(registry, &layers, scheme, &mut links);

    // Agents that do not testify cost the same to ask, so these few stand for them all.
    let mut inboxes = BTreeMap::<End, Inbox>::new();
    for (witness, store) in stores.into_iter().enumerate() {
        let agent = End::Agent(witness);
        let pieces = (0..).zip(&store.relays).filter_map(|(path, &relay)| {
            let (link, copies) = ((End::Relay(relay), agent), scheme.copies_to_agent(path));
            Some(scheme.send_wave(&mut to_agents, link, *wave_at.get(&relay)?, copies, WAVE_BYTES))
        });
        let Some(at) = scheme.has_wave_at(pieces.flatten().collect()) else { continue };
        for relay in store.relays.iter().copied().map(End::Relay) {
            let arrived = scheme.send_up(&mut links, (agent, relay), at, COPIES, &[WITNESS_BYTES]);
            inboxes.entry(relay).or_default().extend(arrived[0].map(|at| (at, witness)));
        }
    }

    for &relay in layers.iter().rev().flatten() {
        let inbox = inboxes.remove(&End::Relay(relay)).unwrap_or_default();
        let (parents, copies) = match registry.relays[relay.index()].parents.as_slice() {
            [] => (vec![End::Querier], COPIES_TO_QUERIER),
            parents => (parents.iter().copied().map(End::Relay).collect(), COPIES),
        };
        for (at, batch) in batches(inbox) {
            let reports = batch.chunks(WITNESSES_PER_REPORT);
            let sizes: Vec<_> =
                reports.clone().map(|some| REPORT_BYTES + WITNESS_BYTES * some.len()).collect();
            for &parent in &parents {
                let arrived =
                    scheme.send_up(&mut links, (End::Relay(relay), parent), at, copies, &sizes);
                for (at, report) in arrived.into_iter().zip(reports.clone()) {
                    let witnesses = report.iter().filter_map(|&witness| Some((at?, witness)));
                    inboxes.entry(parent).or_default().extend(witnesses);
                }
            }
        }
    }

    let heard = first_arrivals(inboxes.remove(&End::Querier).unwrap_or_default());
    Trip {
        last_ms: heard.last().map_or(f64::INFINITY, |&(at, _)| at),
        missed: WITNESSES - heard.len(),
        has_every_match: heard.iter().filter(|(_, witness)| *witness < MATCHES).count() == MATCHES,
        asking: to_agents.cost.times(1.0 / WITNESSES as f64),
        rest: links.cost,
    }
}

/// When each relay has the wave, if it ever does.
fn flood(
    registry: &Registry,
    layers: &[Vec<RelayId>],
    scheme: Scheme,
    links: &mut Links,
) -> BTreeMap<RelayId, f64> {
    let mut wave_at = BTreeMap::new();
    for &relay in layers.iter().flatten() {
        let mut send = |from, at, copies| {
            scheme.send_wave(links, (from, End::Relay(relay)), at, copies, WAVE_BYTES)
        };
        let from_parent = |&parent| Some((End::Relay(parent), *wave_at.get(&parent)?));
        let pieces = match registry.relays[relay.index()].parents.as_slice() {
            [] => send(End::Querier, 0.0, COPIES_FROM_QUERIER),
            parents => {
                let senders = parents.iter().filter_map(from_parent);
                senders.flat_map(|(parent, at)| send(parent, at, COPIES)).collect()
            }
        };
        wave_at.extend(scheme.has_wave_at(pieces).map(|at| (relay, at)));
    }
    wave_at
}

/// A relay reports its first witness at once, and gathers later ones for a short while.
fn batches(inbox: Inbox) -> Vec<(f64, Vec<usize>)> {
    let mut batches: Vec<(f64, Vec<usize>)> = Vec::new();
    for (at, witness) in first_arrivals(inbox) {
        match batches.last_mut() {
            Some((leaves_at, batch)) if at <= *leaves_at => batch.push(witness),
            last => {
                let earliest = last.map_or(0.0, |(left_at, _)| *left_at + REPORT_GAP_MS);
                batches.push((at.max(earliest), vec![witness]));
            }
        }
    }
    batches
}

fn first_arrivals(mut inbox: Inbox) -> Inbox {
    let mut seen = BTreeSet::new();
    inbox.sort_by(|a, b| a.0.total_cmp(&b.0));
    inbox.retain(|&(_, witness)| seen.insert(witness));
    inbox
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::layouts::Layout;

    /// Per agent, over 40 trips: the share that is missed, and the datagrams that asking takes.
    fn means(scheme: Scheme, loss: Loss) -> (f64, f64) {
        let registry = Layout::Mesh.lay(40_000, &mut StdRng::seed_from_u64(1));
        let trips = (0..40).map(|n| trip(&registry, scheme, loss, StdRng::seed_from_u64(n)));
        trips.fold((0.0, 0.0), |(missed, datagrams), trip| {
            let missed_now = trip.missed as f64 / WITNESSES as f64;
            (missed + missed_now / 40.0, datagrams + trip.asking.datagrams / 40.0)
        })
    }

    #[test]
    fn misses_and_datagrams_agree_with_the_arithmetic() {
        let (missed, datagrams) =
            means(Scheme::Copies { to_agent: 2, gap_ms: 0.0 }, Loss::Independent);
        assert!((missed - 0.2 * 0.2).abs() < 0.005 && (datagrams - 2.0).abs() < 0.01);

        // A try succeeds 64 times in 100, and 80 in 100 draw an acknowledgement.
        let (missed, datagrams) = means(Scheme::Acks { paths_to_agent: 1 }, Loss::Independent);
        assert!(missed < 0.001 && (datagrams - 1.8 / 0.64).abs() < 0.05);
    }

    #[test]
    fn copies_that_leave_together_are_lost_together_in_a_burst() {
        let (missed, _) = means(Scheme::Copies { to_agent: 6, gap_ms: 0.0 }, Loss::Bursty);
        assert!(missed > 0.2_f64.powi(3));
    }
}
