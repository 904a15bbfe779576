//! Questions that arrive at random, whether or not the last has been answered.

use std::{collections::BTreeMap, time::Duration};

use rand::{RngExt, seq::IndexedRandom};
use tallyproof_registry::QuerierId;
use tallyproof_sketch::Status;

use super::{BUDGET, Lots, Reply, World};

pub const HEADING: &str = "\
| Agents | A minute | Verified | Suspect or incomplete | Refused | Most unheard that were running \
| Wait: p50, p90, p99, most (ms) |\n|---|---|---|---|---|---|---|";

/// Time for the fleet's first sweep, and for the last questions of an earlier load, to finish.
const SETTLE: Duration = Duration::from_secs(7);

pub struct Load<'a> {
    pub per_minute: f64,
    pub questions: u32,
    /// Each question has one of these numbers of matches.
    pub counts: &'a [usize],
}

impl Load<'_> {
    /// Calls `inject_faults` once a third of the questions have been asked, and returns a row of the table.
    pub fn run(&self, world: &mut World<'_>, inject_faults: impl Fn(&mut World<'_>)) -> String {
        let (agents, mut rng) = (world.lots.len(), world.plan.seed.rng("load", 0));
        let mut asked = BTreeMap::new();
        world.wait(SETTLE);
        for at in 0..self.questions {
            if at == self.questions / 3 {
                inject_faults(world);
            }
            let count = self.counts.choose(&mut rng).copied().unwrap_or(0);
            let ticket = world.ask(QuerierId(0), &Lots::draw(count, agents, &mut rng).to_string());
            asked.extend(ticket.map(|ticket| (ticket, (world.now(), world.away.len() as u64))));
            let gap_s = -(1.0 - rng.random::<f64>()).ln() * 60.0 / self.per_minute;
            world.wait(Duration::from_secs_f64(gap_s));
        }
        world.wait(BUDGET);

        let (mut waits, mut verified, mut most_unheard) = (Vec::new(), 0, 0);
        for Reply { ticket, at, answered, .. } in world.replies.drain(..) {
            let (Some((answer, _)), (asked_at, away)) = (answered, asked[&ticket]) else {
                continue;
            };
            verified += usize::from(answer.status == Status::Verified);
            most_unheard = most_unheard.max(answer.unheard_count.saturating_sub(away));
            waits.push((at - asked_at).as_millis());
        }
        waits.sort_unstable();
        let quantile = |percent: usize| {
            let at = (waits.len() * percent).div_ceil(100).saturating_sub(1);
            waits.get(at).map_or("-".into(), u128::to_string)
        };
        format!(
            "| {agents} | {} | {verified}/{} | {} | {} | {most_unheard} | {} |",
            self.per_minute,
            self.questions,
            waits.len() - verified,
            self.questions as usize - waits.len(),
            [50, 90, 99, 100].map(quantile).join(", "),
        )
    }
}
