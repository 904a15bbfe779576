//! The hosts of one sample that have yet to be asked for their witnesses, and to sign.
//!
//! It follows the sample as that changes, so a tick with no news for a query costs that query nothing.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap},
};

use tallyproof_registry::AgentId;
use tallyproof_sketch::{Rank, Sketch};

#[derive(Default)]
pub struct Summons {
    /// How many hosts have been heard with the sample's verdict.
    pub heard: usize,
    /// Lowest rank first. It also has those that have left the sample.
    unasked: BinaryHeap<Reverse<(Rank, AgentId)>>,
    unsigned: BTreeSet<(Rank, AgentId)>,
}

impl Summons {
    /// Puts a host into the sample, if its rank is low enough. One that was asked ahead may have signed.
    pub fn offer(&mut self, sketch: &mut Sketch, agent: AgentId, has_signed: impl Fn() -> bool) {
        let Some(rank) = sketch.admit(agent) else { return };
        if !has_signed() {
            self.unasked.push(Reverse((rank, agent)));
            self.unsigned.insert((rank, agent));
        }
        if self.unsigned.last().is_some_and(|it| !sketch.cutoff().covers(it.0)) {
            self.unsigned.pop_last();
        }
    }

    /// The next host that may well stay in the sample, now that this share of the fleet has been heard.
    ///
    /// Ranks are even, so its rank says how many of the hosts to come will pass it. One standard error
    /// is allowed on top, since a witness costs less than another order to its store.
    pub fn next_due(&mut self, sketch: &Sketch, share: f64) -> Option<AgentId> {
        let Reverse((rank, _)) = *self.unasked.peek()?;
        let passing = rank.share() * self.heard as f64 * (1.0 - share) / share;
        let surely_passing = (passing - passing.sqrt()).max(0.0);
        (share > 0.0 && surely_passing <= sketch.room_above(rank)? as f64).then_some(())?;
        self.unasked.pop().map(|it| it.0.1)
    }

    pub fn strike_off(&mut self, rank: Rank, agent: AgentId) {
        self.unsigned.remove(&(rank, agent));
    }

    /// In order of rank.
    pub fn unsigned(&self) -> impl ExactSizeIterator<Item = AgentId> {
        self.unsigned.iter().map(|it| it.1)
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use tallyproof_registry::Bytes;

    use super::*;

    const STEPS: u32 = 40;

    /// Hears so many hosts in even steps. Returns the sample, and each host that was asked, with the step.
    fn hear(hosts: u32, key: u8) -> (Sketch, Summons, Vec<(u32, AgentId)>) {
        let mut sketch = Sketch::new(Bytes([key; 16]), Sketch::MATCHES);
        let (mut summons, mut asked) = (Summons::default(), Vec::new());
        for step in 0..STEPS {
            for agent in (step..hosts).step_by(STEPS as usize).map(AgentId) {
                summons.heard += 1;
                summons.offer(&mut sketch, agent, || false);
            }
            let share = f64::from(step + 1) / f64::from(STEPS);
            asked.extend(iter::from_fn(|| summons.next_due(&sketch, share)).map(|it| (step, it)));
        }
        (sketch, summons, asked)
    }

    #[test]
    fn every_host_of_a_sample_is_asked_once_and_is_unsigned_until_it_is_struck_off() {
        for hosts in [0, 3, 512, 513, 20_000] {
            let (sketch, mut summons, asked) = hear(hosts, 1);
            assert!(
                sketch.iter().all(|agent| asked.iter().filter(|it| it.1 == agent).count() == 1)
            );
            assert!(summons.unsigned().eq(sketch.iter()));
            sketch
                .iter()
                .step_by(2)
                .for_each(|it| summons.strike_off(Rank::of(&sketch.key, it), it));
            assert!(summons.unsigned().eq(sketch.iter().skip(1).step_by(2)));
        }
    }

    #[test]
    fn few_hosts_are_asked_in_vain_and_few_later_than_their_receipts_came() {
        let asked = Vec::from_iter((0..20).flat_map(|key| hear(20_000, key).2));
        let late = asked.iter().filter(|(step, agent)| agent.0 % STEPS != *step).count();
        assert!(asked.len() < 20 * Sketch::MATCHES * 105 / 100, "{} were asked", asked.len());
        assert!(late * 50 < asked.len(), "{late} of {} were asked late", asked.len());
    }
}
