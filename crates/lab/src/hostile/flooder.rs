use std::{net::SocketAddr, time::Duration};

use rand::{Rng, RngExt, seq::IndexedRandom};
use tallyproof_protocol::{
    MAX_DATAGRAM_BYTES, Outbox, Relay, Signed, Time, Wave,
    wire::{self, Ask, Cookie, Down, Kind, LinkKey, News, Up},
};
use tallyproof_registry::{AgentId, Bytes, QuerierId};
use tallyproof_sketch::{Cutoff, Query, Report, Serial};

use super::{Conduct, Insider, Sighting};

const TICK: Duration = Duration::from_millis(10);

/// A flooder that was held up does not make up for more than this.
const LONGEST_TICK: Duration = Duration::from_millis(50);

/// What IP and UDP add to each datagram.
const HEADER_BYTES: usize = 28;

/// Each datagram is made once and sent this often, so that the rig's time goes to the victims.
const COPIES: u8 = 8;

/// Spends its bandwidth on whatever costs its neighbours most, and signs nothing that could
/// convict it.
pub struct Flooder {
    bytes_per_s: f64,
    /// Negative when it has overspent.
    credit_bytes: f64,
    last_at: Option<Time>,
    agents: Option<Vec<(AgentId, SocketAddr, Cookie)>>,
    /// The latest query, and inventions for it under a signature that is not the flooder's.
    bait: Option<(Sighting, Report)>,
}

impl Flooder {
    pub fn new(mbit_s: f64) -> Self {
        let bytes_per_s = mbit_s * 1e6 / 8.0;
        Self { bytes_per_s, credit_bytes: 0.0, last_at: None, agents: None, bait: None }
    }

    /// Writes one datagram, and says where it goes.
    fn make(&self, me: &mut Insider, buffer: &mut Vec<u8>) -> Option<SocketAddr> {
        let (own, agents) = (me.chart.relay.0, self.agents.as_deref().unwrap_or_default());
        match (me.rng.random_range(0..4), &self.bait) {
            (0, Some((query, bait))) => {
                let parent = *me.parents(query).choose(&mut me.rng)?;
                let mut report = bait.clone();
                report.witnesses[0].seal.0[15] = me.rng.random();
                let news = match me.chart.relays_below.choose(&mut me.rng) {
                    Some(&(relay, _)) if me.rng.random() => {
                        News::Accusation(Report { relay, ..report })
                    }
                    _ => News::Report { report, heard: Vec::new() },
                };
                parent.key.write(buffer, Kind::FromChild, own, &Up { query: query.id(), news });
                Some(parent.address)
            }
            (1, _) if !me.children.is_empty() => {
                let child = *me.children.choose(&mut me.rng)?;
                child.key.write(buffer, Kind::FromParent, own, &Down::Wave(self.false_wave(me)));
                Some(child.address)
            }
            (1, _) if !agents.is_empty() => {
                let &(agent, address, cookie) = agents.choose(&mut me.rng)?;
                let (ask, wave) = (Ask { cookie, scout: true }, self.false_wave(me));
                wire::write_ask(buffer, agent, ask, &[&wave.to_bytes()]);
                Some(address)
            }
            _ => {
                let links = if me.children.is_empty() || me.rng.random() {
                    &me.above
                } else {
                    &me.children
                };
                // Under a true head, so that at least a MAC has to be checked.
                let kind = *[Kind::FromParent, Kind::FromChild].choose(&mut me.rng)?;
                buffer.resize(MAX_DATAGRAM_BYTES, kind as u8);
                buffer[1..5].copy_from_slice(&own.to_be_bytes());
                me.rng.fill_bytes(&mut buffer[5..]);
                links.choose(&mut me.rng).map(|link| link.address)
            }
        }
    }

    /// A new query, or the next round of a real one, that only a signature check can reject.
    fn false_wave(&self, me: &mut Insider) -> Signed<Wave> {
        let query = match &self.bait {
            Some((real, _)) if me.rng.random() => real.wave.query.clone(),
            _ => Query {
                id: Bytes(me.rng.random()),
                serial: Serial { querier: QuerierId(0), boot: Bytes(me.rng.random()), number: 0 },
                registry_version: u32::MAX,
                keep: u16::MAX,
                brief: vec![0; 160],
            },
        };
        let (round, width) = (me.rng.random(), Cutoff::ALL);
        let signature = match &self.bait {
            Some((_, bait)) => bait.signature,
            None => me.key.sign(b""),
        };
        Signed {
            content: Wave {
                round,
                query,
                width,
                again: true,
                every_path: true,
                period_ms: 0,
                quarantine_epoch: 0,
            },
            signature,
        }
    }
}

impl Conduct for Flooder {
    fn on_wave(&mut self, me: &mut Insider, _: Time, query: &Sighting, _: &mut Outbox) {
        if self.bait.as_ref().is_none_or(|(last, _)| last.id() != query.id()) {
            let witnesses = me.invent(query);
            let signature = witnesses[0].signature;
            self.bait =
                Some((query.clone(), Report { relay: me.chart.relay, witnesses, signature }));
        }
    }

    fn wake(&mut self, me: &mut Insider, relay: &Relay, now: Time, out: &mut Outbox) {
        self.agents.get_or_insert_with(|| {
            let with_cookie = |(agent, address)| {
                let link = LinkKey::between(&me.key, &me.chart.agent_key(agent)?)?;
                Some((agent, address, link.cookie()))
            };
            relay.addresses().into_iter().filter_map(with_cookie).collect()
        });
        let elapsed = self.last_at.replace(now).map_or(TICK, |last| (now - last).min(LONGEST_TICK));
        self.credit_bytes += self.bytes_per_s * elapsed.as_secs_f64();
        let mut buffer = Vec::new();
        while self.credit_bytes > 0.0 {
            buffer.clear();
            let Some(to) = self.make(me, &mut buffer) else { return };
            out.push(to, &buffer, COPIES);
            self.credit_bytes -= (usize::from(COPIES) * (buffer.len() + HEADER_BYTES)) as f64;
        }
    }

    fn wake_at(&self) -> Option<Time> {
        Some(self.last_at.map_or(Time::default(), |last| last + TICK))
    }
}
