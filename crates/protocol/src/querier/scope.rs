//! A question's *scope*: the hosts that its labels do not rule out.
//!
//! A question that does more with `host` than compare it with names must be evaluated for every host,
//! which can take seconds. So the scope is worked out once, before the question is queued, and within one budget for the whole fleet.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use tallyproof_question::{KnownLists, Prospect, Question};
use tallyproof_registry::AgentId;

use super::{Topology, topology::Place};
use crate::wire::Seats;

/// Two to four seconds of one core. It pays for a list of 60 prefixes at 400,000 hosts.
const MAX_STEPS: usize = 200_000_000;
/// On a quick core.
const NANOS_PER_STEP: u64 = 10;
const STEPS_PER_SLICE: usize = 400_000;
/// For the hosts that enrol while a question is queued. These are spent on the protocol's thread.
const STEPS_FOR_NEW_HOSTS: usize = 50_000;

#[derive(Clone)]
pub struct Scope {
    topology: Arc<Topology>,
    /// An expression that does not compile has every host in scope.
    question: Option<Arc<Question>>,
    /// By part.
    pub(super) seats: Vec<Seats>,
    /// The same, without the hosts on which the question cannot match because it fails.
    pub(super) could_match: Vec<Seats>,
}

/// A scope that is being worked out, in slices of some milliseconds, on any number of threads.
pub struct Scoping {
    topology: Arc<Topology>,
    question: Option<Arc<Question>>,
    /// By part, the hosts that the question may tell from their neighbours by `host`.
    singled_out: Vec<Seats>,
    progress: Mutex<Progress>,
}

struct Progress {
    /// The hosts that nobody has begun on, by part.
    left: Vec<(usize, Seats)>,
    found: Vec<(usize, Found)>,
    steps: usize,
}

/// Some seats of a part that are in scope, and those of them that could match.
#[derive(Clone, Copy, Default)]
struct Found(Seats, Seats);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the question does too much with `host`, `store` or `region` for a fleet of this size: \
     simplify that part, or begin with a test of `store` or `region` that rules most hosts out"
)]
pub struct TooCostly;

impl Scoping {
    pub fn new(topology: Arc<Topology>, expression: &str, lists: KnownLists) -> Self {
        let question = Question::compile(expression).ok().map(|it| Arc::new(it.knowing(lists)));
        let left = topology.parts.iter().map(|it| it.seats).enumerate().collect();
        let progress = Mutex::new(Progress { left, found: Vec::new(), steps: 0 });
        let singled_out = match &question {
            Some(question) if !question.only_compares("host") => {
                topology.parts.iter().map(|it| it.seats).collect()
            }
            _ => {
                let values = question.iter().flat_map(|it| it.label_values());
                let names = values.filter(|it| it.0 == "host");
                topology.seats_of(names.flat_map(|it| topology.named(it.1)))
            }
        };
        Self { topology, question, singled_out, progress }
    }

    /// Does one slice of the work. Returns whether there may be more.
    pub fn work(&self) -> bool {
        let reads = |label| self.question.as_ref().is_some_and(|it| it.reads_label(label));
        let [by_store, by_region] = ["store", "region"].map(reads);
        let (mut steps, mut for_all) = (usize::MAX, None);
        let is_spent = |steps: usize| usize::MAX - steps >= STEPS_PER_SLICE;
        loop {
            let Some((part, mut left)) = self.progress().next() else { return false };
            let is_alike = !by_region || self.topology.parts[part].has_one_region;
            let (mut found, before, singled_out) =
                (Found::default(), steps, self.singled_out[part]);
            while let Some(seat) = left.iter().next() {
                let (agent, is_usual) =
                    (self.topology.host(part, seat).0, !singled_out.contains(seat));
                let prospect = (for_all.filter(|_| is_usual))
                    .unwrap_or_else(|| prospect(&self.question, &self.topology, agent, &mut steps));
                for_all = for_all.or((is_usual && !by_store && !by_region).then_some(prospect));
                let seats =
                    if is_usual && is_alike { left - singled_out } else { Seats::only(seat) };
                found.add(seats, prospect);
                left -= seats;
                if is_spent(steps) {
                    break;
                }
            }
            let mut progress = self.progress();
            progress.steps += before - steps;
            progress.found.push((part, found));
            progress.left.extend((!left.is_empty()).then_some((part, left)));
            if is_spent(steps) {
                return true;
            }
        }
    }

    /// About how long one core needs for the rest, going by the hosts that are done.
    pub fn time_left(&self) -> Duration {
        let (progress, hosts) = (self.progress(), self.topology.hosts.len());
        let left: usize = progress.left.iter().map(|it| it.1.len()).sum();
        let steps = progress.steps.saturating_mul(left) / (hosts - left).max(1);
        Duration::from_nanos(steps.min(MAX_STEPS) as u64 * NANOS_PER_STEP)
    }

    /// Does whatever work is left. Every call of [`Self::work`] must have returned.
    pub fn finish(&self) -> Result<Scope, TooCostly> {
        while self.work() {}
        let progress = self.progress();
        (progress.steps <= MAX_STEPS).then_some(()).ok_or(TooCostly)?;
        let mut scope = Scope::empty(Arc::clone(&self.topology), self.question.clone());
        progress.found.iter().for_each(|&(part, found)| scope.add(part, found));
        Ok(scope)
    }

    fn progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().expect("nothing panics while holding the progress")
    }
}

impl Progress {
    fn next(&mut self) -> Option<(usize, Seats)> {
        self.left.pop().filter(|_| self.steps <= MAX_STEPS)
    }
}

impl Found {
    fn add(&mut self, seats: Seats, prospect: Prospect) {
        if prospect != Prospect::RuledOut {
            self.0 |= seats;
        }
        if prospect == Prospect::Open {
            self.1 |= seats;
        }
    }
}

impl Scope {
    /// Works it out on this thread, knowing no list.
    pub fn new(topology: Arc<Topology>, expression: &str) -> Result<Self, TooCostly> {
        Scoping::new(topology, expression, Vec::new()).finish()
    }

    pub fn agents(&self) -> impl Iterator<Item = AgentId> {
        self.seats.iter().enumerate().flat_map(|(part, &seats)| self.topology.agents(part, seats))
    }

    pub(super) fn contains(&self, agent: AgentId) -> bool {
        self.topology.place(agent).is_some_and(|it| self.seats[it.part as usize].contains(it.seat))
    }

    /// The same scope in a later version of the registry. An agent's labels never change, so only
    /// new agents are looked at. Those that are too many for that stay in scope.
    pub(super) fn under(self: Arc<Self>, later: &Arc<Topology>) -> Arc<Self> {
        if Arc::ptr_eq(&self.topology, later) {
            return self;
        }
        let mut scope = Self::empty(Arc::clone(later), self.question.clone());
        for (at, part) in later.parts.iter().enumerate() {
            if let Some(old) = self.topology.part_index(part.id) {
                scope.add(
                    at,
                    Found(self.seats[old] & part.seats, self.could_match[old] & part.seats),
                );
            }
        }
        let mut steps = STEPS_FOR_NEW_HOSTS;
        let new = self.topology.registry.agents.len()..later.registry.agents.len();
        for agent in new.map(|it| AgentId(it as u32)) {
            let Some(Place { part, seat }) = later.place(agent) else { continue };
            let (part, seat, mut found) = (part as usize, Seats::only(seat), Found::default());
            let question = if steps > 0 { &self.question } else { &None };
            found.add(seat, prospect(question, later, agent, &mut steps));
            // The seat may have been another host's.
            scope.seats[part] -= seat;
            scope.could_match[part] -= seat;
            scope.add(part, found);
        }
        Arc::new(scope)
    }

    fn empty(topology: Arc<Topology>, question: Option<Arc<Question>>) -> Self {
        let nobody = vec![Seats::default(); topology.parts.len()];
        Self { topology, question, seats: nobody.clone(), could_match: nobody }
    }

    fn add(&mut self, part: usize, Found(seats, could_match): Found) {
        self.seats[part] |= seats;
        self.could_match[part] |= could_match;
    }
}

fn prospect(
    question: &Option<Arc<Question>>,
    topology: &Topology,
    agent: AgentId,
    steps: &mut usize,
) -> Prospect {
    let host = &topology.registry.agents[agent.index()];
    let labels = [&*host.host, &topology.registry.stores[host.store.index()].name, &host.region];
    question.as_ref().map_or(Prospect::Open, |it| it.prospect(labels, steps))
}
