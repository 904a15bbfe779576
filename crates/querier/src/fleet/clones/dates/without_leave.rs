//! The answers of runs that had no leave. Their matches count, so a disk that lacks them is older too.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize};
use tallyproof_protocol::CLOCKS_APART_S;
use tallyproof_registry::AgentId;

use super::table::{Stretches, Table};

/// A run is judged by the run before it, and a stolen agent can make up any number.
const RUNS_PER_HOST: usize = 2;

/// When the last sweep began that heard each, by host and run.
pub type RunDates = BTreeMap<(AgentId, u32), u32>;

/// A row of the log.
#[derive(Serialize, Deserialize)]
pub struct News(pub Stretches, #[serde(deserialize_with = "if_any")] pub RunDates);

/// Rows of an earlier release end before these.
fn if_any<'de, D: Deserializer<'de>>(from: D) -> Result<RunDates, D::Error> {
    Ok(RunDates::deserialize(from).unwrap_or_default())
}

/// Each host's date with leave, and its later ones without.
#[derive(Default)]
pub struct AllDates {
    pub with_leave: Table,
    /// Runs and their dates, latest first.
    without_leave: BTreeMap<AgentId, Vec<(u32, u32)>>,
}

impl AllDates {
    pub fn add(&mut self, News(with_leave, runs): News, now_s: u32) {
        self.with_leave.add(with_leave, now_s);
        for ((agent, run), at_s) in runs {
            let known = self.without_leave.entry(agent).or_default();
            let at_s = known.extract_if(.., |it| it.0 == run).fold(at_s, |at_s, it| at_s.max(it.1));
            known.insert(known.partition_point(|it| it.1 > at_s), (run, at_s));
            known.truncate(RUNS_PER_HOST);
        }
        self.without_leave.retain(|&agent, runs| {
            let with_leave_s = self.with_leave.of(&[agent], now_s).recorded_s();
            runs.retain(|it| {
                with_leave_s < Some(it.1) && it.1 <= now_s.saturating_add(CLOCKS_APART_S)
            });
            !runs.is_empty()
        });
    }

    pub fn as_news(&self) -> News {
        let runs = self
            .without_leave
            .iter()
            .flat_map(|(&agent, runs)| runs.iter().map(move |&(run, at_s)| ((agent, run), at_s)));
        News(Stretches::of(&self.with_leave.0), runs.collect())
    }

    /// The last answer without leave under any of these IDs. A run's own are left out, since it claims
    /// the dates that its disk had when it began.
    pub fn without_leave(&self, agents: &[AgentId], own_run: u32) -> Option<u32> {
        let runs = agents.iter().filter_map(|it| self.without_leave.get(it)).flatten();
        runs.filter(|it| it.0 != own_run).map(|it| it.1).max()
    }
}

#[cfg(test)]
mod tests {
    use super::super::LastAnswer::At;
    use super::*;

    #[test]
    fn a_run_is_held_against_the_one_before_it_until_the_host_answers_with_leave() {
        let (mut dates, host) = (AllDates::default(), AgentId(0));
        for (run, at_s) in [(1, 110), (2, 120), (3, 140), (3, 130)] {
            dates.add(News(Stretches::of(&[At(100)]), [((host, run), at_s)].into()), 200);
        }
        let mut copy = AllDates::default();
        copy.add(dates.as_news(), 200);
        assert_eq!([3, 4].map(|run| copy.without_leave(&[host], run)), [Some(120), Some(140)]);

        let of_earlier_release = postcard::to_stdvec(&Stretches::of(&[At(150)])).unwrap();
        copy.add(postcard::from_bytes(&of_earlier_release).unwrap(), 200);
        assert_eq!((copy.without_leave(&[host], 4), copy.with_leave.0), (None, vec![At(150)]));
    }
}
