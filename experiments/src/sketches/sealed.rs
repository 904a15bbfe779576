//! The shipped sketch. Its ranks, calls, size, count and roll call are the shipped code. Only the
//! signing is skipped, and a test shows that signing changes nothing.

use tallyproof_registry::AgentId;
use tallyproof_sketch::{Cutoff, Line, Sample, Verdict, sketch_size};

use super::Outcome;
use crate::{
    agent::Agent,
    attack::{Attack, View},
    trial::{Case, TOLERATED_OFFLINE, Trial},
};

pub fn run(trial: &Trial, case: &Case) -> Outcome {
    let mut view = View { registered: trial.registered, honest_cutoff: 1.0 };
    if case.attack != Attack::None {
        view.honest_cutoff = collect(trial, case, &[], |_| false).cutoff.share();
    }
    conclude(&collect(trial, case, &[], |agent| case.attack.hides(agent, None, view)), case)
}

/// What a querier ends up with, if relays pass every witness that is not `hidden`.
pub fn collect(
    trial: &Trial,
    case: &Case,
    recalled: &[AgentId],
    mut hidden: impl FnMut(&Agent) -> bool,
) -> Sample {
    let registered = trial.registered;
    let mut sample = Sample {
        registered,
        tolerated_offline: TOLERATED_OFFLINE,
        cutoff: Cutoff::ALL,
        covered: registered,
        complete: true,
        lines: Vec::new(),
    };
    let mut room = sketch_size(registered);
    for agent in trial.testifying(case) {
        let heard = case.is_online(agent) && !hidden(agent);
        let verdict = if case.is_match(agent) { Verdict::Match } else { Verdict::NoMatch };
        let (called, recalled) = (agent.called, recalled.contains(&agent.id));
        if heard || called || recalled {
            let (rank, verdict) = (agent.rank, heard.then_some(verdict));
            sample.lines.push(Line { rank, verdict, called, recalled });
        }
        room -= usize::from(heard);
        if room == 0 {
            (sample.cutoff, sample.covered) = (agent.rank.into(), agent.position + 1);
            break;
        }
    }
    sample
}

pub fn conclude(sample: &Sample, case: &Case) -> Outcome {
    let tally = sample.tally();
    Outcome {
        truth: case.matches.into(),
        count: tally.count as f64,
        interval: tally.interval.map(|end| end as f64),
        exact: tally.exact,
        suspect: tally.roll_call.alarm.is_some(),
        witnesses: sample.lines.iter().filter(|line| line.verdict.is_some()).count(),
    }
}

#[cfg(test)]
mod tests {
    use rand::RngExt;
    use tallyproof_registry::{Bytes, SecretKey};
    use tallyproof_sketch::{Sketch, Witness};

    use super::*;
    use crate::trial::Bench;

    #[test]
    fn the_shortcut_keeps_what_a_sketch_of_signed_witnesses_keeps() {
        let bench = Bench::new(10_000, 1, 1);
        let (trial, query) = (bench.trial(0), Bytes(bench.rng(0).random()));
        let (key, digest) = (&SecretKey::from_seed([1; 32]), Bytes([0; 32]));
        for matches in [40, 5_000] {
            let case = Case { offline: 0.02, ..Case::honest(matches) };
            let mut sketch = Sketch::new(query, sketch_size(10_000));
            for agent in trial.agents.iter().rev().filter(|agent| case.is_online(agent)) {
                if agent.called || case.is_match(agent) {
                    let witness = Witness::sign(key, &digest, agent.id, Bytes([0; 16]));
                    sketch.insert(witness.check(&digest, &key.public()).unwrap());
                }
            }
            let sample = collect(&trial, &case, &[], |_| false);
            let heard = sample.lines.iter().filter(|line| line.verdict.is_some());
            assert!(heard.map(|line| line.rank).eq(sketch.iter().map(|(rank, _)| rank)));
            assert_eq!(sample.cutoff, sketch.cutoff());
        }
    }
}
