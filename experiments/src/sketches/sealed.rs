//! The sealed sketch of the first release, without signatures.

use tallyproof_registry::AgentId;
use tallyproof_sketch::{Cutoff, Rank, Verdict};

use super::Outcome;
use crate::{
    agent::Agent,
    attack::{Attack, View},
    round_1::{Line, Sample, sketch_size},
    trial::{Case, TOLERATED_OFFLINE, Trial},
};

pub fn run(trial: &Trial, case: &Case) -> Outcome {
    let mut view = View { registered: trial.registered, honest_cutoff: 1.0 };
    if case.attack != Attack::None {
        view.honest_cutoff = Rank(collect(trial, case, &[], |_| false).cutoff.0).share();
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
