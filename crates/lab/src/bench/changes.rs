//! Facts that change during a run, so that a stale answer is a wrong one.
//!
//! Every few seconds, for each question that is about to be asked, one host starts or stops matching,
//! and the hosts of the step before go back to what they were. So the workload does not drift.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    ops::Range,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use rand::{Rng, RngExt, seq::IndexedRandom};
use rayon::prelude::*;

use super::load::Due;
use crate::{
    Fault, Lab, Seed,
    inventory::{self, Entry},
    larkspur::{Condition, Fleet, Profile},
};

const STEP: Duration = Duration::from_secs(3);
const MAX_QUESTIONS_PER_STEP: usize = 32;
/// The most attempts to find a change. No change of facts can flip a question that reads only
/// labels.
const TRIES: usize = 100;
/// A file in the lab's directory, with the original facts of the hosts that are changed at the
/// moment.
const UNDO_FILE: &str = "bench-undo.jsonl";
const CHANGE_FILE: &str = "bench-change.jsonl";

/// The hosts that differ from the generated fleet, by agent ID.
pub(super) type Changed = BTreeMap<usize, Profile>;

pub(super) struct Step {
    pub changed: Changed,
    /// From when the change was requested until it was confirmed, measured from the start of the
    /// run.
    pub applied: Range<Duration>,
}

/// Only `hosts` are changed, because a fault reaches only this machine's agents.
pub(super) fn plan(fleet: &Fleet, hosts: Range<usize>, due: &[Due], seed: Seed) -> Vec<Changed> {
    let step_of = |due: &Due| due.at.div_duration_f64(STEP) as usize;
    let step = |step: usize| {
        let mut rng = seed.rng("changes", step);
        let questions = due.iter().filter(|due| step_of(due) == step).take(MAX_QUESTIONS_PER_STEP);
        let mut changed = Changed::new();
        for due in questions {
            changed.extend(flip(fleet, &hosts, &changed, &due.probe.condition, &mut rng));
        }
        changed
    };
    (0..=due.last().map_or(0, step_of)).into_par_iter().map(step).collect()
}

/// Gives one host the facts of another, so that its verdict changes.
fn flip(
    fleet: &Fleet,
    hosts: &Range<usize>,
    taken: &Changed,
    condition: &Condition,
    rng: &mut impl Rng,
) -> Option<(usize, Profile)> {
    let (yes, no): (Vec<_>, Vec<_>) =
        hosts.clone().partition(|&host| condition.holds(&fleet.hosts[host]));
    (0..TRIES).find_map(|_| {
        let (from, to) = if rng.random() { (&yes, &no) } else { (&no, &yes) };
        let (donor, host) = (*from.choose(rng)?, *to.choose(rng)?);
        let (old, new) = (&fleet.hosts[host], fleet.hosts[host].with_facts_of(&fleet.hosts[donor]));
        (condition.holds(old) != condition.holds(&new) && !taken.contains_key(&host))
            .then_some((host, new))
    })
}

/// Applies each step at its time. The last stays in force until [`undo`].
pub(super) fn apply(
    lab: &Lab,
    fleet: &Fleet,
    plan: impl IntoIterator<Item = Changed>,
    start: Instant,
) -> Result<Vec<Step>> {
    let mut steps: Vec<Step> = Vec::new();
    for (number, changed) in (0..).zip(plan) {
        thread::sleep((STEP * number).saturating_sub(start.elapsed()));
        let before = steps.last().into_iter().flat_map(|step| step.changed.keys());
        let mut hosts: Changed =
            before.chain(changed.keys()).map(|&host| (host, fleet.hosts[host])).collect();
        write(lab, UNDO_FILE, &hosts)?;
        hosts.extend(&changed);
        write(lab, CHANGE_FILE, &hosts)?;
        let ordered = start.elapsed();
        lab.fault(Fault::Facts { file: lab.dir().join(CHANGE_FILE) })?;
        steps.push(Step { changed, applied: ordered..start.elapsed() });
    }
    Ok(steps)
}

/// Restores the hosts' original facts, after this run or an interrupted one.
pub(super) fn undo(lab: &Lab) -> Result<()> {
    let file = lab.dir().join(UNDO_FILE);
    if file.exists() {
        lab.fault(Fault::Facts { file: file.clone() })?;
        fs::remove_file(file)?;
    }
    Ok(())
}

fn write(lab: &Lab, name: &str, hosts: &Changed) -> Result<()> {
    let entries: Vec<Entry> = hosts.values().map(Profile::entry).collect();
    inventory::write(&entries, File::create(lab.dir().join(name))?)
}
