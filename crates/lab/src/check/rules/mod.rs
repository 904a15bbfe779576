//! The checker: one rule for each promise. A rule is a pure function of the history.

mod blame;
mod counts;
mod hiding;
mod recovery;
mod saving;
#[cfg(test)]
mod tests;
mod timeliness;

use anyhow::{Result, ensure};
use serde::Deserialize;

use super::history::{Ask, Event, Exchange, InjectedFault, Read, Shown};

pub const PROMISES: [Promise; 6] = [
    Promise { words: "every query returns within 5 s, and never stale", rule: timeliness::rule },
    Promise { words: "repeats change no result, and counts are close", rule: counts::rule },
    Promise { words: "every witness is valid, and only liars are named", rule: blame::rule },
    Promise { words: "hiding a fifth of the fleet is flagged", rule: hiding::rule },
    Promise { words: "saved answers survive, and read back the same", rule: saving::rule },
    Promise { words: "nodes stay up, and rejoin by themselves", rule: recovery::rule },
];

pub struct Promise {
    pub words: &'static str,
    pub rule: fn(&Record) -> Finding,
}

#[derive(Default)]
pub struct Finding {
    /// How much there was to check, so that a rule with nothing to check is not mistaken for a
    /// pass.
    pub basis: String,
    /// Each violation's time and description.
    pub violations: Vec<(u64, String)>,
}

/// A history, with its events sorted by kind.
#[derive(Default)]
pub struct Record {
    pub queriers: Vec<String>,
    /// The fleet, in words.
    pub setting: String,
    /// In the order in which they ended.
    pub asks: Vec<(Ask, Option<Told>)>,
    pub reads: Vec<Read>,
    pub injected_faults: Vec<InjectedFault>,
    pub crashes: Vec<(u64, String)>,
    /// When each recovery began, how long it took, and which queriers never became ready.
    pub recoveries: Vec<(u64, u64, Vec<String>)>,
    /// When an operator was needed, and whose disks were damaged.
    pub rescues: Vec<(u64, Vec<String>)>,
    pub calm_ms: Option<u64>,
}

/// An answer, as the interface describes it. It is read here without the querier's own types.
#[derive(Deserialize)]
pub struct Told {
    #[serde(flatten)]
    pub shown: Shown,
    pub exact: bool,
    pub estimate: Option<u64>,
    #[serde(default)]
    pub unheard_count: u64,
    #[serde(default)]
    pub switched_off: u64,
    pub hosts: Vec<String>,
    pub named_relays: Vec<Named>,
    pub saved: bool,
}

#[derive(Deserialize)]
pub struct Named {
    pub relay: String,
    pub proven: bool,
}

impl Record {
    pub fn new(events: Vec<Event>) -> Result<Self> {
        let mut record = Self::default();
        for event in events {
            match event {
                Event::Begin { queriers, agents, relays, seed } => {
                    record.setting = format!("{agents} agents, {relays} relays, seed {seed}");
                    record.queriers = queriers;
                }
                Event::Ask(ask) => {
                    let told = serde_json::from_str(&ask.exchange.text).ok();
                    let told = told.filter(|_| ask.exchange.code == Some(200));
                    record.asks.push((ask, told));
                }
                Event::Read(read) => record.reads.push(read),
                Event::Fault(injected) => record.injected_faults.push(injected),
                Event::Crash { at_ms, node, last_words } => {
                    record.crashes.push((at_ms, format!("{node} crashed: {last_words:?}")));
                }
                Event::Recovery { from_ms, until_ms, unready } => {
                    record.recoveries.push((from_ms, until_ms - from_ms, unready));
                }
                Event::Operator { at_ms, damaged } => record.rescues.push((at_ms, damaged)),
                Event::Calm { at_ms } => record.calm_ms = Some(at_ms),
            }
        }
        ensure!(!record.queriers.is_empty(), "this history has no `begin` line");
        record.asks.sort_by_key(|(ask, _)| ask.exchange.ended_ms);
        record.reads.sort_by_key(|read| read.exchange.ended_ms);
        Ok(record)
    }

    pub fn answers(&self) -> impl Iterator<Item = (&Ask, &Told)> {
        self.asks.iter().filter_map(|(ask, told)| Some((ask, told.as_ref()?)))
    }

    /// The faults that may have been in force at some time during the exchange.
    pub fn touching(&self, exchange: &Exchange) -> impl Iterator<Item = &InjectedFault> {
        self.injected_faults.iter().filter(|injected| injected.touches(exchange))
    }

    pub fn strikes_queriers(&self, injected: &InjectedFault) -> bool {
        injected.nodes.iter().any(|node| self.queriers.contains(node))
    }
}

impl Told {
    pub fn is_verified(&self) -> bool {
        self.shown.status == "verified"
    }
}

impl Finding {
    fn add(&mut self, exchange: &Exchange, what: String) {
        let querier = exchange.querier.as_deref().unwrap_or("with failover");
        self.violations.push((exchange.sent_ms, format!("{querier}: {what}")));
    }

    /// For a promise that holds 95% of the time: `misses` count only if they are too many.
    fn allow_one_in_twenty(&mut self, misses: Finding, cases: usize) {
        if misses.violations.len() > cases.div_ceil(20) {
            self.violations.extend(misses.violations);
        }
    }
}
