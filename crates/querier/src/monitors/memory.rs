//! The sets of hosts that a monitor carries from one check to the next.
//!
//! They are saved in the same change as the check, so no restart or failover forgets a host. Each has
//! a row of its own, which is written only when it changes, and not read to list the monitors.

use jiff::Timestamp;
use tallyproof_api::monitor::Check;
use tallyproof_ledger::{Change, Ledger};
use tallyproof_sketch::{AgentSet, Answer, HostSets, Sample, Verdict};

use super::clearing::{Clearing, excused_from, still_excused};
use super::matches::Matches;
use super::silence::{Fates, Silence};
use super::state;
use super::stored::{CLEARED, EXCUSED, MATCHES, UNTOLD, WAIVED};
use super::verdicts::{MAX_NAMED, Verdicts};
use crate::fleet::registry::Fleet;
use crate::refusal::Refusal;
use crate::tables;

/// `None` stands for a missing row.
#[derive(Clone, Default, PartialEq)]
pub struct Memory {
    /// See [`Matches::all`].
    pub matches: Option<AgentSet>,
    /// Present for as long as an alarm is open. See [`excused_from`].
    pub excused: Option<AgentSet>,
    /// Present while an open alarm has no more matches than its threshold. See [`Clearing::cleared`].
    pub cleared: Option<AgentSet>,
    /// The hosts that a person has excused from the open alarm, until they say yes or no.
    pub waived: Option<AgentSet>,
    /// The new matches that came too late for their check. They are new at the next.
    pub untold: Option<AgentSet>,
}

/// One answer, and all else that a check depends on.
pub struct Sighting<'a> {
    pub at: Timestamp,
    pub above: u32,
    pub answer: &'a Answer,
    pub verdicts: Verdicts,
    /// The names of running machines that the registry lacks, and that no sweep can ask.
    pub turned_away: Vec<String>,
    /// The hosts that may have clones. Neither an earlier no nor a long silence speaks for those.
    pub doubted: AgentSet,
    pub silence: Silence,
}

/// A check, and the first names of the hosts that it counts.
pub struct Findings {
    pub check: Check,
    pub memory: Memory,
    pub silence: Silence,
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
            excused: get(EXCUSED)?,
            cleared: get(CLEARED)?,
            waived: get(WAIVED)?,
            untold: get(UNTOLD)?,
        })
    }

    /// Makes `change` replace the rows that differ from `saved`.
    pub fn write(&self, saved: &Self, name: &str, change: Change) -> Change {
        let changed = self.rows().into_iter().zip(saved.rows()).filter(|(new, old)| new != old);
        changed.fold(change, |change, ((table, set), _)| match set {
            Some(set) => change.put(table, name, tables::encode(set)),
            None => change.delete(table, name),
        })
    }

    /// The earlier matches that count against the threshold.
    pub fn known(&self) -> AgentSet {
        let none = AgentSet::default();
        self.matches.as_ref().unwrap_or(&none).without(self.waived.as_ref().unwrap_or(&none))
    }

    pub fn end_alarm(&mut self) {
        (self.excused, self.cleared, self.waived) = (None, None, None);
    }

    pub fn take_in(self, sighting: Sighting, fleet: &Fleet) -> Findings {
        let Sighting { at, above, answer, verdicts, mut turned_away, doubted, mut silence } =
            sighting;
        let undoubted = |set: AgentSet| set.without(&doubted);
        let hosts = &verdicts.statement.hosts;
        let is_open = |&it: &_| !matches!(verdicts.of(it), Some(Verdict::Match | Verdict::NoMatch));
        let waived: AgentSet = self.waived.unwrap_or_default().iter().filter(is_open).collect();
        let known = self.matches.unwrap_or_default().without(&waived);
        let matches = Matches::after(&known, &verdicts, fleet);
        let mut check = state::answered(at, answer, matches.unconfirmed.len() as u64);
        let new = matches.new.with(&self.untold.unwrap_or_default());
        let new = Vec::from_iter(new.iter().filter(|&it| matches.all.contains(it)));
        check.new_matches = new.len() as u64;
        check.reason = check.reason.or_else(|| blind_spot(&verdicts.statement.sample()));

        let is_above = matches.all.len() > above.into();
        let counts = verdicts.statement.coverage.fleet;
        let silent = silence.judge(fates(&known, &matches, hosts), hosts.matched.len(), counts);
        // An open alarm says more than this would, and its matches have testified.
        if let Some(silent) = silent.filter(|_| !is_above && self.excused.is_none()) {
            check.reason.get_or_insert(format!(
                "{silent} hosts that matched have gone silent, which chance does not explain: look \
                 at the unconfirmed hosts, and expire or revoke any that are gone"
            ));
        }
        let (mut cleared, mut awaited_hosts) = (None, Vec::new());
        let excused = self.excused.map(|it| undoubted(still_excused(&it, hosts)));
        if let Some(excused) = excused.as_ref().filter(|_| !is_above) {
            let before = undoubted(self.cleared.unwrap_or_default());
            let clearing = Clearing::after(&before, [excused, &waived], &matches.all, &verdicts);
            turned_away.truncate(answer.unregistered as usize);
            check.awaited = Some((clearing.awaited.len() + turned_away.len()) as u64);
            check.excused = clearing.excused;
            let names = turned_away.into_iter().chain(verdicts.names(&clearing.awaited));
            (cleared, awaited_hosts) = (Some(clearing.cleared), names.take(MAX_NAMED).collect());
        }
        let excused = excused.or_else(|| is_above.then(|| excused_from(hosts)));
        let waived = Some(waived).filter(|it| !it.is_empty());
        Findings {
            silence,
            check,
            awaited_hosts,
            unconfirmed_hosts: verdicts.names(&matches.unconfirmed),
            new_hosts: verdicts.names(&new),
            memory: Self { matches: Some(matches.all), excused, cleared, waived, untold: None },
            hosts: verdicts.statement.hosts,
        }
    }

    fn rows(&self) -> [(&'static str, &Option<AgentSet>); 5] {
        [
            (MATCHES, &self.matches),
            (EXCUSED, &self.excused),
            (CLEARED, &self.cleared),
            (WAIVED, &self.waived),
            (UNTOLD, &self.untold),
        ]
    }
}

fn fates(before: &AgentSet, matches: &Matches, hosts: &HostSets) -> Fates {
    let [unheard, away, failed] = [&hosts.unheard, &hosts.away, &hosts.failed]
        .map(|set| matches.unconfirmed.iter().filter(|&&it| set.contains(it)).count() as u64);
    let matched_again = hosts.matched.len() - matches.new.len();
    let cured = before.len().saturating_sub(matched_again + matches.unconfirmed.len() as u64);
    Fates { left: matched_again + failed, cured, unheard, away }
}

/// Why an outbreak could pass unseen, even if the answer is verified.
fn blind_spot(sample: &Sample) -> Option<String> {
    if let Some((failed, heard)) = sample.often_failed() {
        return Some(format!(
            "the question failed on {failed} of {heard} hosts, so a match there would go unseen: \
             guard any fact that some hosts lack"
        ));
    }
    let reason = "no enrolled host could match: check the names of its hosts, stores and regions";
    sample.has_empty_scope().then(|| reason.into())
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use tallyproof_registry::AgentId;

    use super::*;
    use crate::monitors::state::State;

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
