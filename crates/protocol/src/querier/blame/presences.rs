//! Counts what became of many hosts at once. Every answer does that for all the day's matches.

use tallyproof_registry::AgentId;
use tallyproof_sketch::HostCounts;

use crate::querier::receipts::{Presence, Receipts};

/// Four counters of this many bits share a word, so that counting a host takes no branch.
const BITS: u8 = 15;
const COUNTED: [Presence; 4] =
    [Presence::Heard, Presence::Unheard, Presence::Away, Presence::SwitchedOff];
/// The bits above those, which may overflow.
const UNCOUNTED: u8 = 4 * BITS;

/// By agent ID, where in that word the host is counted.
pub struct Presences(Vec<u8>);

impl Presences {
    /// It agrees with [`Receipts::presence`], and also finds a host that has been moved by its earlier IDs.
    pub fn new(receipts: &Receipts) -> Self {
        let topology = &receipts.topology;
        let mut all = vec![UNCOUNTED; topology.registry.agents.len()];
        topology.members.iter().for_each(|it| all[it.index()] = 0);
        let absent = COUNTED.into_iter().zip((0..).map(|at| at * BITS)).skip(1);
        for (kind, shift) in absent.chain([(Presence::NotAsked, UNCOUNTED)]) {
            receipts.agents(kind).for_each(|it| all[it.index()] = shift);
        }
        for part in 0..topology.parts.len() {
            let dormant = topology.agents(part, receipts.dormant(part));
            dormant.for_each(|it| all[it.index()] = UNCOUNTED);
        }
        topology.moved.iter().for_each(|(old, new)| all[old.index()] = all[new.index()]);
        Self(all)
    }

    pub fn count(&self, agents: &[AgentId]) -> HostCounts {
        let (most, mut counts) = ((1 << BITS) - 1, HostCounts::default());
        for some in agents.chunks(most) {
            let shifts = some.iter().map(|it| *self.0.get(it.0 as usize).unwrap_or(&UNCOUNTED));
            let word = shifts.fold(0_u64, |word, shift| word.wrapping_add(1 << shift));
            let [heard, unheard, away, switched_off] =
                [0, 1, 2, 3].map(|at| ((word >> (at * BITS)) & most as u64) as u32);
            counts += HostCounts { heard, unheard, away, switched_off };
        }
        counts
    }
}
