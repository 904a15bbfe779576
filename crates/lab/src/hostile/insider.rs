use std::{collections::VecDeque, net::SocketAddr, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyproof_protocol::{
    Datagram, Outbox, Time, Wave,
    wire::{Down, Frame, Kind, LinkKey, News, Up, WITNESSES_PER_REPORT},
};
use tallyproof_registry::{AgentId, Bytes, Chart, Neighbour, RelayId, SecretKey};
use tallyproof_sketch::{Digest, QueryId, Rank, Report, Witness};

use super::frame_of_kind;

/// After this long, nobody is listening for a query's witnesses.
pub const QUERY_LIFETIME: Duration = Duration::from_secs(6);

/// Enough for a lie to survive a lossy link.
pub const COPIES: u8 = 6;

const MAX_QUERIES: usize = 256;

/// What any hostile relay has: its key, its links, and the queries that it has seen.
pub struct Insider {
    pub key: SecretKey,
    pub chart: Chart,
    /// Its parents, or at the top, the queriers.
    pub above: Vec<Link>,
    pub children: Vec<Link>,
    /// Oldest first.
    pub queries: VecDeque<Sighting>,
    pub rng: StdRng,
}

#[derive(Clone, Copy)]
pub struct Link {
    pub id: u32,
    pub address: SocketAddr,
    pub key: LinkKey,
}

#[derive(Clone)]
pub struct Sighting {
    /// The latest.
    pub wave: Wave,
    pub digest: Digest,
    pub first_seen_at: Time,
    pub last_wave_at: Time,
    /// How often the querier has had to ask again.
    pub repeats: usize,
    /// The parents that have brought the latest wave.
    brought_by: Vec<u32>,
}

impl Sighting {
    pub fn id(&self) -> QueryId {
        self.wave.query.id
    }
}

impl Insider {
    pub fn new(key: SecretKey, chart: Chart, seed: u64) -> Self {
        let link =
            |id, address, theirs| Some(Link { id, address, key: LinkKey::between(&key, &theirs)? });
        let relay = |it: &Neighbour| link(it.relay.0, it.address, it.key);
        let above = if chart.parents.is_empty() {
            let queriers = (0..).zip(&chart.queriers);
            queriers.filter_map(|(id, &address)| link(id, address, chart.fleet_key)).collect()
        } else {
            chart.parents.iter().filter_map(relay).collect()
        };
        let children = chart.children.iter().filter_map(relay).collect();
        let (queries, rng) = (VecDeque::new(), StdRng::seed_from_u64(seed));
        Self { key, chart, above, children, queries, rng }
    }

    /// The query, if `frame` is the first that its sender has brought of its latest wave.
    pub fn watch(&mut self, now: Time, frame: Frame<'_>) -> Option<Sighting> {
        matches!(frame.kind, Kind::FromParent | Kind::FromQuerier).then_some(())?;
        let link = self.above.iter().find(|link| link.id == frame.id)?;
        let Down::Wave(signed) = link.key.open(frame)? else { return None };
        let at = self.queries.iter().rposition(|seen| seen.id() == signed.content.query.id);
        if at.is_none_or(|at| self.queries[at].wave.round < signed.content.round) {
            // Other hostile relays send forgeries too.
            signed.is_by(&self.chart.fleet_key).then_some(())?;
        }
        let wave = signed.content;
        let seen = match at {
            Some(at) => &mut self.queries[at],
            None => {
                self.queries.drain(..self.queries.len().saturating_sub(MAX_QUERIES - 1));
                self.queries.push_back_mut(Sighting {
                    digest: wave.query.digest(),
                    wave: wave.clone(),
                    first_seen_at: now,
                    last_wave_at: now,
                    repeats: 0,
                    brought_by: Vec::new(),
                })
            }
        };
        if seen.wave.round < wave.round {
            seen.repeats += usize::from(wave.again);
            (seen.wave, seen.last_wave_at, seen.brought_by) = (wave, now, Vec::new());
        } else if wave.round < seen.wave.round || seen.brought_by.contains(&frame.id) {
            return None;
        }
        seen.brought_by.push(frame.id);
        Some(seen.clone())
    }

    pub fn query(&self, id: QueryId) -> Option<&Sighting> {
        self.queries.iter().rfind(|seen| seen.id() == id)
    }

    pub fn open_from_child(&self, frame: Frame<'_>) -> Option<Up> {
        (frame.kind == Kind::FromChild).then_some(())?;
        self.children.iter().find(|link| link.id == frame.id)?.key.open(frame)
    }

    pub fn open_own_report(&self, datagram: Datagram<'_>) -> Option<Up> {
        let frame = frame_of_kind(datagram.bytes, Kind::FromChild)?;
        self.above.iter().find(|link| link.address == datagram.to)?.key.open(frame)
    }

    /// Those that listen for news of `query`.
    pub fn parents(&self, query: &Sighting) -> Vec<Link> {
        let asker = u32::from(query.wave.query.serial.querier.0);
        let listens = |link: &&Link| !self.chart.parents.is_empty() || link.id == asker;
        self.above.iter().filter(listens).copied().collect()
    }

    pub fn send_up(&self, query: &Sighting, news: News, out: &mut Outbox) {
        let up = Up { query: query.id(), news };
        for parent in self.parents(query) {
            out.write(parent.address, COPIES, |buffer| {
                parent.key.write(buffer, Kind::FromChild, self.chart.relay.0, &up);
            });
        }
    }

    /// Sends `up` where the shipped relay would have sent `honest`.
    pub fn send_instead(&self, honest: Datagram<'_>, up: &Up, out: &mut Outbox) {
        if let Some(parent) = self.above.iter().find(|link| link.address == honest.to) {
            out.write(honest.to, honest.copies, |buffer| {
                parent.key.write(buffer, Kind::FromChild, self.chart.relay.0, up);
            });
        }
    }

    /// A report under its own signature.
    pub fn news(&self, query: &Sighting, witnesses: Vec<Witness>, heard: Vec<RelayId>) -> News {
        let report = Report::sign(&self.key, &query.digest, self.chart.relay, witnesses);
        News::Report { report, heard }
    }

    /// A report's worth of witnesses in the names of the lowest-ranked agents below. Their seals
    /// are the least there are, so they would also displace those agents' real witnesses.
    pub fn invent(&mut self, query: &Sighting) -> Vec<Witness> {
        let agents = self.chart.agents_below.iter();
        let mut ranked: Vec<_> = agents.map(|&(id, _)| (Rank::of(&query.id(), id), id)).collect();
        if ranked.len() > WITNESSES_PER_REPORT {
            ranked.select_nth_unstable(WITNESSES_PER_REPORT);
            ranked.truncate(WITNESSES_PER_REPORT);
        } else if ranked.is_empty() {
            ranked.push((Rank(0), AgentId(0)));
        }
        // Well formed, so that it takes the whole of a check to reject.
        let signature = self.key.sign(&self.rng.random::<[u8; 16]>());
        let witness = |(_, agent)| Witness { agent, seal: Bytes([0; 16]), signature };
        ranked.into_iter().map(witness).collect()
    }
}
