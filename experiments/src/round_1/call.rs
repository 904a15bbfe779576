//! The roll call: agents that are *called* must testify even without a match. A relay cannot tell
//! them from the matches, so it cannot drop matches without dropping some called agents, and the
//! querier knows who was called.

use siphasher::sip128::SipHasher24;
use tallyproof_registry::{Bytes, Secret};
use tallyproof_sketch::{QueryId, Rank};

use super::roll_call::call_chance;

/// How many agents are called each time the rank grows by a factor of e. Wherever the cutoff
/// falls, the top fifth of the ranks under it then holds nine calls, enough to notice its loss.
const CALLS_PER_SCALE: f64 = 40.0;

/// What a sketch holds beyond the calls: 100 matches, and room for chance in the number of calls.
const ROOM_FOR_MATCHES: usize = 184;

/// The size at 400,000 agents. A smaller fleet needs as many witnesses for the same precision.
const SMALLEST_SKETCH: usize = 592;

/// The expected number of called agents among the `agents` of lowest rank. It ignores the floor on
/// the call probability, which adds a few at the highest ranks.
fn expected_calls(agents: f64) -> f64 {
    if agents <= CALLS_PER_SCALE {
        return agents;
    }
    CALLS_PER_SCALE * (1.0 + (agents / CALLS_PER_SCALE).ln())
}

/// The most witnesses that an answer rests on.
pub fn sketch_size(registered: u32) -> usize {
    (expected_calls(registered.into()) as usize + ROOM_FOR_MATCHES).max(SMALLEST_SKETCH)
}

/// Known to one agent and the queriers.
#[derive(Clone, Copy)]
pub struct CallKey([u8; 16]);

impl CallKey {
    pub fn new(agent_secret: &Secret) -> Self {
        Self(Bytes::truncated(blake3::keyed_hash(&agent_secret.0, b"call").as_bytes()).0)
    }

    pub fn is_called(&self, query: &QueryId, rank: Rank, registered: u32) -> bool {
        let (lot, _) = SipHasher24::new_with_key(&self.0).hash(&query.0).as_u64();
        Rank(lot).share() < call_chance(rank, registered)
    }
}

#[cfg(test)]
mod tests {
    use tallyproof_registry::AgentId;

    use super::*;

    #[test]
    fn as_many_agents_are_called_as_expected() {
        let (registered, queries) = (20_000_u32, 20);
        let secret = |n: u32| Bytes(blake3::hash(&n.to_be_bytes()).into());
        let keys: Vec<_> = (0..registered).map(|n| CallKey::new(&secret(n))).collect();
        let called = |id: QueryId| {
            let agents = (0..).map(AgentId).zip(&keys);
            agents.filter(|(n, key)| key.is_called(&id, Rank::of(&id, *n), registered)).count()
        };
        let total: usize = (0..queries).map(|n| called(Bytes([n; 16]))).sum();
        let mean = total as f64 / f64::from(queries);
        assert!((mean / expected_calls(registered.into()) - 1.0).abs() < 0.05, "{mean}");
    }

    #[test]
    fn evidence_fits_600_witnesses_at_400_000_agents_and_grows_slowly() {
        assert_eq!(sketch_size(400_000), 592);
        assert_eq!(sketch_size(4_000_000), 684);
    }
}
