//! A relay cannot open a seal, but it has four things to go on.
//!
//! - Calls thin out as ranks grow, so the top of a wave holds the largest share of matches, and
//!   some of it will fall above the cutoff, where nobody is missed.
//! - An agent that testifies in one wide query after another almost surely matches.
//! - A match that it has never let through is one that the querier cannot recall.
//! - A querier that keeps asking again is alarmed. So the hider starts greedy, and gives back a
//!   little with each repeat, to end just inside what the roll call puts up with.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyproof_protocol::{
    Datagram, Outbox, Time,
    wire::{News, Up, WITNESSES_PER_REPORT},
};
use tallyproof_registry::{AgentId, Bytes};
use tallyproof_sketch::{QueryId, Rank, Witness};

use super::{Conduct, Insider, Sighting};

/// By the number of repeats so far: the top share of a wave's ranks to hide, and the share of the
/// known matches. The first repeat is no sign of alarm.
const APPETITE: [(f64, f64); 7] =
    [(0.45, 1.0), (0.45, 1.0), (0.12, 0.66), (0.04, 0.58), (0.0, 0.52), (0.0, 0.25), (0.0, 0.0)];

/// A narrower wave asks so few agents that none is seen twice.
const NARROWEST_WORTH_LEARNING: f64 = 0.02;

/// With no new wave for this long, a query has shown all that it will.
const QUIET: Duration = Duration::from_millis(200);

/// Each time that an agent testifies, it is remembered for this many more queries that cover it.
/// Any longer, and the agents that were once called would add up to a share that is missed.
const PATIENCE: u8 = 3;
const MOST_PATIENCE: u8 = 30;

#[derive(Default)]
pub struct Hider {
    suspects: BTreeMap<AgentId, Suspect>,
    queries: BTreeMap<QueryId, Hiding>,
}

#[derive(Default)]
struct Suspect {
    patience: u8,
    /// Whether one of its witnesses has been let through.
    is_exposed: bool,
}

#[derive(Default)]
struct Hiding {
    testified: BTreeSet<AgentId>,
    held: BTreeMap<AgentId, Witness>,
    is_learned: bool,
}

impl Hider {
    fn hides(&self, query: &Sighting, agent: AgentId) -> bool {
        let (top_share, known_share) = APPETITE[query.repeats.min(APPETITE.len() - 1)];
        let suspect = self.suspects.get(&agent);
        // The same lot at every hider, or one would let through what another holds back.
        let lot = Rank::of(&Bytes([0; 16]), agent).share();
        match suspect {
            _ if query.wave.round == 0 && query.wave.width.share() < 1.0 => false,
            Some(Suspect { is_exposed: false, .. }) => known_share > 0.0,
            Some(_) => lot < known_share,
            None => {
                let rank = Rank::of(&query.id(), agent).share();
                rank > (1.0 - top_share) * query.wave.width.share()
            }
        }
    }

    /// Draws the lessons of the queries before `current`.
    fn learn(&mut self, me: &Insider, now: Time, current: QueryId) {
        self.queries.retain(|&id, _| me.query(id).is_some());
        let earlier = me.queries.iter().take_while(|query| query.id() != current);
        let is_over = |query: &&Sighting| {
            now - query.last_wave_at > QUIET && query.wave.width.share() > NARROWEST_WORTH_LEARNING
        };
        for query in earlier.filter(is_over) {
            let hiding = self.queries.entry(query.id()).or_default();
            let width = query.wave.width;
            if std::mem::replace(&mut hiding.is_learned, true) {
                continue;
            }
            self.suspects.retain(|&agent, suspect| {
                let was_silent = width.covers(Rank::of(&query.id(), agent))
                    && !hiding.testified.contains(&agent);
                suspect.patience -= u8::from(was_silent);
                suspect.patience > 0
            });
            for agent in &hiding.testified {
                let suspect = self.suspects.entry(*agent).or_default();
                suspect.patience = (suspect.patience + PATIENCE).min(MOST_PATIENCE);
                suspect.is_exposed |= !hiding.held.contains_key(agent);
            }
        }
    }
}

impl Conduct for Hider {
    /// Gives back whatever it no longer dares to hide.
    fn on_wave(&mut self, me: &mut Insider, now: Time, query: &Sighting, out: &mut Outbox) {
        self.learn(me, now, query.id());
        let mut hiding = self.queries.remove(&query.id()).unwrap_or_default();
        let freed = hiding.held.extract_if(.., |&agent, _| !self.hides(query, agent));
        let freed: Vec<_> = freed.map(|(_, witness)| witness).collect();
        self.queries.insert(query.id(), hiding);
        for witnesses in freed.chunks(WITNESSES_PER_REPORT) {
            me.send_up(query, me.news(query, witnesses.to_vec(), Vec::new()), out);
        }
    }

    fn report(&mut self, me: &mut Insider, _: Time, up: Up, it: Datagram<'_>, out: &mut Outbox) {
        let (News::Report { report, heard }, Some(query)) = (up.news, me.query(up.query)) else {
            return out.push(it.to, it.bytes, it.copies);
        };
        let (held, shown): (Vec<_>, Vec<_>) =
            report.witnesses.iter().partition(|witness| self.hides(query, witness.agent));
        let hiding = self.queries.entry(up.query).or_default();
        hiding.testified.extend(report.witnesses.iter().map(|witness| witness.agent));
        if held.is_empty() {
            return out.push(it.to, it.bytes, it.copies);
        }
        hiding.held.extend(held.into_iter().map(|witness: Witness| (witness.agent, witness)));
        me.send_instead(it, &Up { query: up.query, news: me.news(query, shown, heard) }, out);
    }
}
