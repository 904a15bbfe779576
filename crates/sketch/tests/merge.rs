//! The sketch is a set, so it does not matter over which path, or how often, a match is heard.

use proptest::prelude::*;
use tallyproof_registry::{AgentId, Bytes};
use tallyproof_sketch::{Cutoff, Rank, Sketch};

fn sketch(agents: &[u32]) -> Sketch {
    let mut sketch = Sketch::new(Bytes([7; 16]), Sketch::MATCHES);
    agents.iter().for_each(|&agent| sketch.insert(AgentId(agent)));
    sketch
}

fn agents() -> impl Strategy<Value = Vec<u32>> {
    proptest::collection::vec(0..3000_u32, 0..1500)
}

proptest! {
    #[test]
    fn order_and_duplicates_change_nothing(a in agents(), b in agents()) {
        prop_assert_eq!(sketch(&[&a[..], &b].concat()), sketch(&[&b[..], &a, &b].concat()));
    }

    #[test]
    fn a_sketch_holds_exactly_the_matches_under_its_cutoff(mut agents in agents()) {
        let sketch = sketch(&agents);
        let rank = |&agent: &u32| Rank::of(&sketch.key, AgentId(agent));
        agents.sort_by_key(rank);
        agents.dedup();
        prop_assert_eq!(sketch.cutoff() == Cutoff::ALL, agents.len() <= Sketch::MATCHES);
        agents.retain(|agent| sketch.cutoff().covers(rank(agent)));
        prop_assert!(sketch.iter().eq(agents.into_iter().map(AgentId)));
    }
}
