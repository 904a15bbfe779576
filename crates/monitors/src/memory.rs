//! The sets of hosts that a monitor carries from one check to the next.
//!
//! They are saved in the same change as the check, so no restart or failover forgets a host. Each has
//! a row of its own, which is written only when it changes, and not read to list the monitors.

use jiff::Timestamp;
use tallyproof_api::monitor::Check;
use tallyproof_ledger::{Change, Ledger, Table};
use tallyproof_membership::registry::Fleet;
use tallyproof_registry::AgentId;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::{AgentSet, Answer, HostSets, Verdict};
use tallyproof_tables::{self as tables, LAST_MATCHED};

use super::clearing::{Clearing, excused_from, still_excused};
use super::matches::{LastMatched, Matches, present};
use super::state::State;
use super::stored::{CLEARED, EXCUSED, MATCHES, RULED_OUT, Stored, WAIVED};
use super::verdicts::{MAX_NAMED, Verdicts};
use super::{sight, state};

/// `None` stands for a missing row.
#[derive(Clone, Default, PartialEq)]
pub struct Memory {
    /// See [`Matches::all`].
    pub matches: Option<AgentSet>,
    /// See [`Matches::ruled_out`].
    pub ruled_out: Option<AgentSet>,
    /// Of the unconfirmed and the ruled out.
    pub last_matched: LastMatched,
    /// Present for as long as an alarm is open. See [`excused_from`].
    pub excused: Option<AgentSet>,
    /// Present while an open alarm has no more matches than its threshold. See [`Clearing::cleared`].
    pub cleared: Option<AgentSet>,
    /// The hosts that a person has excused from the open alarm, until they say yes or no.
    pub waived: Option<AgentSet>,
}

/// One answer, and all else that a check depends on.
pub struct Sighting<'a> {
    pub at: Timestamp,
    pub monitor: &'a Stored,
    pub answer: &'a Answer,
    pub verdicts: Verdicts,
    /// The names of running machines that the registry lacks, and that no sweep can ask.
    pub turned_away: Vec<String>,
    /// See [`super::heard`]. `None` if the ledger has never been restored.
    pub heard_since_restore: Option<AgentSet>,
}

/// A check, and the first names of the hosts that it counts.
pub struct Findings {
    pub check: Check,
    pub memory: Memory,
    pub hosts: HostSets,
    pub unconfirmed_hosts: Vec<String>,
    pub awaited_hosts: Vec<String>,
    pub new_hosts: Vec<String>,
}

impl Memory {
    pub fn read(ledger: &Ledger, name: &str) -> Result<Self, Refusal> {
        let get = |table| tables::get(ledger, table, name);
        Ok(Self {
            matches: get(MATCHES)?,
            ruled_out: get(RULED_OUT)?,
            last_matched: tables::get(ledger, LAST_MATCHED, name)?.unwrap_or_default(),
            excused: get(EXCUSED)?,
            cleared: get(CLEARED)?,
            waived: get(WAIVED)?,
        })
    }

    /// Makes `change` replace the rows that differ from `saved`.
    pub fn write(&self, saved: &Self, name: &str, change: Change) -> Change {
        let change = match self.last_matched == saved.last_matched {
            true => change,
            false => change.put(LAST_MATCHED, name, tables::encode(&self.last_matched)),
        };
        let changed = self.rows().into_iter().zip(saved.rows()).filter(|(new, old)| new != old);
        changed.fold(change, |change, ((table, set), _)| match set {
            Some(set) => change.put(table, name, tables::encode(set)),
            None => change.delete(table, name),
        })
    }

    pub fn end_alarm(&mut self) {
        (self.excused, self.cleared, self.waived) = (None, None, None);
    }

    /// A host may have come back and matched since a backup, whatever that says of it. The caller
    /// clears [`State::is_from_backup`] when it saves this.
    pub fn distrust_a_backup(&mut self, state: &State) {
        if let Some(ended) = state.redefined.filter(|it| state.firing_since != Some(it.alarm)) {
            self.end_alarm();
            if !ended.keeps_matches {
                (self.matches, self.ruled_out) = (Some(AgentSet::default()), None);
            }
        }
        if state.is_from_backup && state.firing_since.is_some() {
            (self.excused, self.cleared, self.waived) = (Some(AgentSet::default()), None, None);
        }
    }

    pub fn take_in(mut self, sighting: Sighting, fleet: &Fleet) -> Findings {
        let Sighting { at, monitor, answer, verdicts, mut turned_away, heard_since_restore } =
            sighting;
        self.distrust_a_backup(&monitor.state);
        // Neither an earlier no nor a long silence speaks for a host that is in doubt.
        let undoubted = |set: AgentSet| -> AgentSet {
            set.iter().filter(|&it| !verdicts.doubted.contains(it)).collect()
        };
        let hosts = &verdicts.statement.hosts;
        let is_open = |&it: &_| !matches!(verdicts.of(it), Some(Verdict::Match | Verdict::NoMatch));
        let waived: AgentSet = self.waived.unwrap_or_default().iter().filter(is_open).collect();
        let known = [self.matches, self.ruled_out]
            .map(|set| set.unwrap_or_default().iter().filter(|&it| !waived.contains(it)).collect());
        let matches = Matches::after(known, &verdicts, fleet);
        let last_matched = self.last_matched.after(
            matches.unconfirmed.iter().chain(&matches.ruled_out).copied(),
            monitor.state.last_asked_at,
            |agent| present(agent, &verdicts, fleet),
        );
        let mut check = state::answered(at, answer, matches.unconfirmed.len() as u64);
        check.new_matches = matches.new.len() as u64;
        sight::judge(&mut check, &verdicts.statement, answer);

        let is_above = matches.all.len() > monitor.definition.above.into();
        let (mut cleared, mut awaited_hosts) = (None, Vec::new());
        let excused = self.excused.map(|it| undoubted(still_excused(&it, hosts)));
        if let Some(excused) = excused.as_ref().filter(|_| !is_above) {
            let before = self.cleared.filter(|_| monitor.state.keeps_noes(&answer.lists));
            let before = undoubted(before.unwrap_or_default());
            // Versions are Unix times, and a restore makes again the revocations that it had lost.
            let may_have_left_as_a_match = |agent: AgentId| {
                let until = verdicts.registry.agents[agent.index()].until.map(i64::from);
                monitor.restored_s.is_some_and(|it| until >= Some(it))
                    && heard_since_restore.as_ref().is_some_and(|it| !it.contains(agent))
                    && present(agent, &verdicts, fleet) == agent
            };
            let has_left = |it| verdicts.has_left(it) && !may_have_left_as_a_match(it);
            let clearing =
                Clearing::after(&before, [excused, &waived], &matches.all, (&verdicts, has_left));
            turned_away.truncate(answer.unregistered as usize);
            check.awaited = Some((clearing.awaited.len() + turned_away.len()) as u64);
            check.excused = clearing.excused;
            let names = turned_away.into_iter().chain(verdicts.names(&clearing.awaited));
            (cleared, awaited_hosts) = (Some(clearing.cleared), names.take(MAX_NAMED).collect());
        }
        let excused =
            excused.or_else(|| is_above.then(|| excused_from(hosts, heard_since_restore.as_ref())));
        let waived = Some(waived).filter(|it| !it.is_empty());
        let ruled_out = Some(AgentSet::from_iter(matches.ruled_out)).filter(|it| !it.is_empty());
        Findings {
            check,
            awaited_hosts,
            unconfirmed_hosts: verdicts.names(&matches.unconfirmed),
            new_hosts: verdicts.names(&matches.new),
            memory: Self {
                matches: Some(matches.all),
                ruled_out,
                last_matched,
                excused,
                cleared,
                waived,
            },
            hosts: verdicts.statement.hosts,
        }
    }

    fn rows(&self) -> [(Table, &Option<AgentSet>); 5] {
        [
            (MATCHES, &self.matches),
            (RULED_OUT, &self.ruled_out),
            (EXCUSED, &self.excused),
            (CLEARED, &self.cleared),
            (WAIVED, &self.waived),
        ]
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn the_rows_of_a_monitor_stay_small_at_400_000_hosts() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut row = |share| {
            let hosts = (0..400_000).filter(|_| rng.random_bool(share)).map(AgentId);
            tables::encode(&AgentSet::from_iter(hosts)).len()
        };
        // The excused, the cleared by day, and the worst that any set can be.
        let sets = [0.05, 0.943, 0.5].map(&mut row);
        let names = Vec::from_iter((0..MAX_NAMED).map(|n| format!("s{n:04}-pos-01")));
        let state =
            State { awaited_hosts: names.clone(), unconfirmed_hosts: names, ..State::default() };
        let state = tables::encode(&state).len();
        println!("sets {sets:?}, state {state}");
        assert!(sets[0].max(sets[1]) < 50_000 && sets[2] < 100_200 && state < 4000);
    }
}
