//! The latest notice of every host, in memory.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Instant;

use serde::{Deserialize, Serialize};
use tallyproof_api::handover::Turn;
use tallyproof_api::notice::{Notice, Power};
use tallyproof_registry::AgentId;

/// A host's power state, from a notice or from the end of a lease. The ledger holds it as postcard.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub agent: AgentId,
    pub serial: u32,
    /// When the entry was made, in Unix seconds, by the queriers' clocks together, or its writer's if
    /// that is later.
    pub at_s: i64,
    /// How long the host counts as switched off from `at_s`. 0 means that the host is on.
    pub lease_s: u32,
    /// The run of the agent that gave the notice. The log keeps these apart: see [`super::log`].
    /// It is 0 for the end of a lease, which gives no run leave.
    #[serde(skip)]
    pub run: u32,
    /// The log keeps these apart too.
    #[serde(skip)]
    pub handover: Handover,
}

/// What the next run must show to end the run of a notice. Postcard numbers the variants by position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Handover {
    /// The run is of a release that drew none.
    #[default]
    NoSecret,
    /// This run's secret, from no earlier than this turn.
    Due { run: u32, turn: Turn },
    /// Nothing, since its machine is now asked under a key of its own.
    Departed,
}

/// Keeps each host's entry of highest precedence, so neither the order of merging nor duplicates
/// make a difference. That lets queriers write without a lock, and lets old rows be rewritten.
#[derive(Default)]
pub struct Table {
    /// By agent ID, with when this querier first saw the entry.
    hosts: Vec<Option<(Entry, Instant)>>,
    /// By agent ID, the run of that entry.
    pub runs: Arc<Vec<u32>>,
}

impl Entry {
    pub fn is_off_at(&self, now_s: i64) -> bool {
        self.lease_s > 0 && now_s < self.ends_s()
    }

    /// The run that has given notice of being on.
    pub fn running(&self) -> Option<u32> {
        Some(self.run).filter(|&run| self.lease_s == 0 && run != 0)
    }

    /// The last run that was given leave, even if it has that no more. 0 if it is not known.
    pub fn last_run(&self) -> u32 {
        if let Handover::Due { run, .. } = self.handover { run } else { self.run }
    }

    /// The latest turn of this run, if it is the last.
    pub fn turn_of(&self, wanted: u32) -> Option<Turn> {
        match self.handover {
            Handover::Due { run, turn } if run == wanted => Some(turn),
            _ => None,
        }
    }

    pub fn notice(&self) -> Notice {
        let power = if self.lease_s > 0 { Power::Off } else { Power::On };
        Notice { power, serial: self.serial, run: self.run }
    }

    pub fn ends_s(&self) -> i64 {
        self.at_s + i64::from(self.lease_s)
    }

    /// The higher serial wins. Within one serial "on" wins, so a receipt can end a lease without
    /// affecting a later one. After that the earlier entry wins, so that a copy sent to a second
    /// querier does not extend the lease. Of equal entries, the first in the log stands.
    fn precedence(&self) -> impl Ord + use<> {
        (self.serial, self.lease_s == 0, Reverse((self.at_s, self.lease_s)))
    }

    /// Whether this is the `held` entry again, with a later turn.
    fn is_later_turn_of(&self, held: &Self) -> bool {
        let run = held.last_run();
        self.precedence() == held.precedence() && self.turn_of(run) > held.turn_of(run)
    }
}

impl Table {
    pub fn get(&self, agent: AgentId) -> Option<Entry> {
        Some(self.hosts.get(agent.index()).copied()??.0)
    }

    /// When this querier first saw the host's entry.
    pub fn seen(&self, agent: AgentId) -> Option<Instant> {
        Some(self.hosts.get(agent.index()).copied()??.1)
    }

    /// The hosts whose entry this querier first saw after `then`, in order.
    pub fn seen_after(&self, then: Instant) -> Vec<AgentId> {
        let later = self.hosts.iter().flatten().filter(|(_, seen)| *seen > then);
        later.map(|(entry, _)| entry.agent).collect()
    }

    pub fn next_serial(&self, agent: AgentId) -> u32 {
        self.get(agent).map_or(1, |entry| entry.serial.saturating_add(1))
    }

    pub fn merge(&mut self, entry: Entry, now: Instant) {
        let index = entry.agent.index();
        if index >= self.hosts.len() {
            self.hosts.resize(index + 1, None);
            Arc::make_mut(&mut self.runs).resize(index + 1, 0);
        }
        match &mut self.hosts[index] {
            Some((held, _)) if entry.is_later_turn_of(held) => held.handover = entry.handover,
            Some((held, _)) if held.precedence() >= entry.precedence() => {}
            slot => {
                *slot = Some((entry, now));
                Arc::make_mut(&mut self.runs)[index] = entry.run;
            }
        }
    }

    pub fn is_superseded(&self, entry: &Entry) -> bool {
        self.get(entry.agent).is_some_and(|held| {
            held != *entry
                && held.precedence() >= entry.precedence()
                && !entry.is_later_turn_of(&held)
        })
    }

    /// The entry that records a turn, if that is news of the host's last run.
    pub fn turning(&self, agent: AgentId, run: u32, turn: Turn) -> Option<Entry> {
        let held = self.get(agent)?;
        (held.turn_of(run)? < turn)
            .then_some(Entry { handover: Handover::Due { run, turn }, ..held })
    }

    /// The leases that nothing has ended, however old, in order of agent ID.
    pub fn leases(&self) -> impl Iterator<Item = &Entry> {
        self.hosts.iter().flatten().map(|(entry, _)| entry).filter(|it| it.lease_s > 0)
    }

    /// The entry that ends the lease of an agent that answered a sweep. An agent stops answering
    /// before it gives notice, so an answer to a sweep that began after the notice arrived shows
    /// that it has restarted.
    pub fn ending(&self, agent: AgentId, sweep_began: Instant, now_s: i64) -> Option<Entry> {
        let (held, seen) = self.hosts.get(agent.index()).copied()??;
        (held.lease_s > 0 && seen < sweep_began).then_some(Entry {
            at_s: now_s,
            lease_s: 0,
            run: 0,
            ..held
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const AGENT: AgentId = AgentId(3);

    fn in_force(table: &Table, now_s: i64) -> usize {
        table.leases().filter(|it| it.is_off_at(now_s)).count()
    }

    fn entry(serial: u32, at_s: i64, lease_s: u32) -> Entry {
        Entry { agent: AGENT, serial, at_s, lease_s, run: 0, handover: Handover::NoSecret }
    }

    #[test]
    fn the_order_of_entries_makes_no_difference() {
        let entries = [entry(1, 90, 0), entry(2, 10, 60), entry(2, 11, 60), entry(1, 5, 60)];
        for first in 0..entries.len() {
            let mut table = Table::default();
            for entry in entries.iter().cycle().skip(first).take(6) {
                table.merge(*entry, Instant::now());
            }
            assert_eq!(table.get(AGENT), Some(entry(2, 10, 60)));
            assert_eq!((in_force(&table, 69), in_force(&table, 70)), (1, 0));
        }
    }

    #[test]
    fn a_turn_changes_nothing_else_of_a_notice_and_outlasts_the_end_of_its_lease() {
        let (mut table, seen, second) = (Table::default(), Instant::now(), Duration::from_secs(1));
        let due = |run, turn| Entry {
            run,
            handover: Handover::Due { run, turn: Turn(turn) },
            ..entry(1, 10, 60)
        };
        table.merge(due(7, 1), seen);
        assert_eq!([(8, 5), (7, 1)].map(|it| table.turning(AGENT, it.0, Turn(it.1))), [None; 2]);
        for later in [table.turning(AGENT, 7, Turn(3)).unwrap(), due(7, 2), due(8, 9)] {
            table.merge(later, seen + second);
        }
        assert_eq!((table.get(AGENT), table.seen(AGENT)), (Some(due(7, 3)), Some(seen)));
        assert_eq!([2, 3, 4].map(|it| table.is_superseded(&due(7, it))), [true, false, false]);

        let ending = table.ending(AGENT, seen + second, 20).unwrap();
        assert_eq!((ending.run, ending.last_run(), ending.turn_of(7)), (0, 7, Some(Turn(3))));
    }

    #[test]
    fn a_receipt_ends_only_a_lease_that_is_older_than_its_sweep() {
        let (seen, second) = (Instant::now() + Duration::from_secs(9), Duration::from_secs(1));
        let mut table = Table::default();
        table.merge(entry(1, 10, 60), seen);
        // Rewriting a row does not make its notices new.
        table.merge(entry(1, 10, 60), seen + 2 * second);
        assert_eq!(table.ending(AGENT, seen - second, 20), None);
        let ending = table.ending(AGENT, seen + second, 20).unwrap();
        table.merge(ending, seen + second);
        assert_eq!((in_force(&table, 20), table.next_serial(AGENT)), (0, 2));

        table.merge(entry(2, 21, 60), seen + 2 * second);
        table.merge(ending, seen + 3 * second);
        assert_eq!(in_force(&table, 22), 1);
    }
}
