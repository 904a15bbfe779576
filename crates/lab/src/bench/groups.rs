//! Checks an answer's groups against the truth.

use std::{collections::HashMap, fmt, ops::Range, time::Duration};

use anyhow::{Result, ensure};
use serde::Serialize;
use tallyproof_sketch::{Answer, Group};

use super::truth::History;
use crate::{
    judge::{
        Claim, Held, Truth,
        estimates::{misses_allowed, overlaps},
    },
    larkspur::Grouping,
};

/// Totals over the groups in verified answers.
#[derive(Clone, Copy, Default, Serialize)]
pub(super) struct GroupTally {
    /// Groups with an exact count. Any error in one makes its answer wrong.
    pub counted: usize,
    pub estimated: usize,
    pub intervals_that_hold: usize,
}

impl GroupTally {
    pub fn of(answers: impl Iterator<Item = Self>) -> Self {
        answers.fold(Self::default(), |all, groups| Self {
            counted: all.counted + groups.counted,
            estimated: all.estimated + groups.estimated,
            intervals_that_hold: all.intervals_that_hold + groups.intervals_that_hold,
        })
    }

    pub fn broken_promise(self) -> Option<String> {
        let (of, misses) = (self.estimated, self.estimated - self.intervals_that_hold);
        (misses > misses_allowed(of))
            .then(|| format!("{misses} of {of} estimated groups have an interval that misses"))
    }
}

impl fmt::Display for GroupTally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { counted, estimated, intervals_that_hold: held } = *self;
        if counted + estimated == 0 {
            return Ok(());
        }
        let percent = 100.0 * held as f64 / estimated.max(1) as f64;
        writeln!(
            f,
            "groups   {counted} counted; interval holds: {held} of {estimated} estimated ({percent:.1}%)"
        )
    }
}

/// The least and the most hosts that can have one value, since facts change during a question.
#[derive(Clone, Copy, Default)]
struct Sizes {
    /// Among those that the answer lists.
    listed: [u64; 2],
    running: [u64; 2],
    /// Including hosts that are off, since an interval must allow for those too.
    all: [u64; 2],
}

/// Exact groups must be those of the hosts that the answer lists, which are checked elsewhere.
pub(super) fn judge(
    (answer, claim): (&Answer, &Claim),
    (history, truth): (&History, &Truth),
    grouping: Grouping,
    in_flight: &Range<Duration>,
) -> Result<GroupTally> {
    let mut sizes = HashMap::<_, Sizes>::new();
    for it in &truth.0 {
        let mut values: Vec<_> =
            history.versions(it.host.index(), in_flight).map(|it| grouping.of(it)).collect();
        values.dedup();
        let has_value = if values.len() == 1 { Held::Throughout } else { Held::Partly };
        let listed = if claim.listed.contains(&it.host) { Held::Throughout } else { Held::Never };
        let add = |[least, most]: &mut [u64; 2], held: Held| {
            *least += u64::from(held.min(has_value) == Held::Throughout);
            *most += u64::from(held > Held::Never);
        };
        for value in values {
            let sizes = sizes.entry(value).or_default();
            add(&mut sizes.listed, listed);
            add(&mut sizes.running, it.countable());
            add(&mut sizes.all, it.matched);
        }
    }

    let (groups, mut tally) = (answer.groups.as_deref().unwrap_or_default(), GroupTally::default());
    let is_exact = answer.groups_exact == Some(true);
    ensure!(groups.is_sorted_by(|a, b| a.count >= b.count), "its groups are out of order");
    for Group { value, count, interval, .. } in groups {
        let Sizes { listed, running, all } = sizes.get(value).copied().unwrap_or_default();
        ensure!(running[1] > 0, "it has a group {value}, which no match is in");
        if is_exact {
            ensure!(overlaps([*count; 2], listed), "it counts {count} in {value}, not {listed:?}");
            tally.counted += 1;
        } else if claim.verified {
            tally.estimated += 1;
            let holds = overlaps(*interval, running) && overlaps(*interval, all);
            tally.intervals_that_hold += usize::from(holds);
        }
    }
    let others = answer.other_groups.map(|others| others.count);
    let total: u64 = groups.iter().map(|group| group.count).chain(others).sum();
    // Each estimate is rounded. An answer may have a count, and no witness to give a value.
    let rounding = if is_exact { 0 } else { groups.len() as u64 };
    let adds_up = total.abs_diff(claim.count) <= rounding || !claim.verified;
    ensure!(adds_up, "its groups add up to {total}, and not {}", claim.count);
    Ok(tally)
}
