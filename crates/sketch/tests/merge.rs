use std::sync::LazyLock;

use proptest::{prelude::*, sample::subsequence};
use tallyproof_registry::{AgentId, Bytes, SecretKey};
use tallyproof_sketch::{Checked, Sketch, Witness};

/// Two witnesses from each agent, so that samples hold agents that contradict themselves.
static POOL: LazyLock<Vec<Checked>> = LazyLock::new(|| {
    let witness = |n: u8| {
        let (key, digest) = (SecretKey::from_seed([n / 2; 32]), Bytes([9; 32]));
        let witness = Witness::sign(&key, &digest, AgentId((n / 2).into()), Bytes([n; 16]));
        witness.check(&digest, &key.public()).unwrap()
    };
    (0..120).map(witness).collect()
});

fn witnesses() -> impl Strategy<Value = Vec<Checked>> {
    subsequence(POOL.clone(), 0..60).prop_shuffle()
}

fn sketch_of(witnesses: &[Checked]) -> Sketch {
    let mut sketch = Sketch::new(Bytes([1; 16]), 20);
    for witness in witnesses {
        sketch.insert(*witness);
    }
    sketch
}

fn merged(a: &Sketch, b: &Sketch) -> Sketch {
    let mut both = a.clone();
    both.merge(b);
    both
}

proptest! {
    #[test]
    fn merging_is_commutative(a in witnesses(), b in witnesses()) {
        let (a, b) = (sketch_of(&a), sketch_of(&b));
        prop_assert_eq!(merged(&a, &b), merged(&b, &a));
    }

    #[test]
    fn merging_is_associative(a in witnesses(), b in witnesses(), c in witnesses()) {
        let (a, b, c) = (sketch_of(&a), sketch_of(&b), sketch_of(&c));
        prop_assert_eq!(merged(&merged(&a, &b), &c), merged(&a, &merged(&b, &c)));
    }

    #[test]
    fn merging_is_idempotent(a in witnesses()) {
        let a = sketch_of(&a);
        prop_assert_eq!(merged(&a, &a), a);
    }

    #[test]
    fn merging_loses_nothing_that_one_sketch_would_have_kept(a in witnesses(), b in witnesses()) {
        prop_assert_eq!(merged(&sketch_of(&a), &sketch_of(&b)), sketch_of(&[a, b].concat()));
    }

    #[test]
    fn duplicates_and_order_change_nothing(
        (once, again) in witnesses().prop_flat_map(|w| (Just(w.clone()), Just(w.repeat(3)).prop_shuffle()))
    ) {
        prop_assert_eq!(sketch_of(&once), sketch_of(&again));
    }
}
