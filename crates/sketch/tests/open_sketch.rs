use std::{sync::LazyLock, time::Duration};

use proptest::{collection::vec, prelude::*};
use serde_json::{Value, json};
use tallyproof_registry::{AgentId, Bytes, Registry, RelayId, SecretKey, Settings};
use tallyproof_sketch::{
    Answer, Evidence, Forgery, Proof, Query, Rejection, Report, Sketch, Status, Verdict, Witness,
};

const AGENTS: u32 = 1500;
const FLEET: u32 = u32::MAX;
const RELAY: u32 = u32::MAX - 1;

fn key(n: u32) -> SecretKey {
    SecretKey::from_seed(blake3::hash(&n.to_be_bytes()).into())
}

static REGISTRY: LazyLock<Registry> = LazyLock::new(|| {
    let mut registry = Registry::new(key(FLEET).public(), Settings::default());
    registry.add_relay("r0".into(), key(RELAY).public(), ([127, 0, 0, 1], 1).into());
    let store = registry.add_store("s0".into());
    for n in 0..AGENTS {
        registry.add_agent(format!("h{n}"), "west".into(), store, key(n).public());
    }
    registry
});

/// Every verdict of every agent, so that samples hold agents that contradict themselves.
static POOL: LazyLock<Vec<Witness>> = LazyLock::new(|| {
    let verdicts = [Verdict::Match, Verdict::NoMatch, Verdict::Error];
    verdicts.into_iter().flat_map(|verdict| testimony(&query(0), |_| verdict)).collect()
});

fn query(n: u8) -> Query {
    Query {
        id: Bytes([n; 16]),
        expression: "patch == '7.2'".into(),
        asked_unix_ms: 1_700_000_000_000,
        budget_ms: 4000,
        registry_version: 1,
        tolerated_offline: 0.02,
    }
}

fn testimony(query: &Query, verdict: impl Fn(u32) -> Verdict) -> Vec<Witness> {
    (0..AGENTS).map(|n| Witness::sign(&key(n), &query.digest(), AgentId(n), verdict(n))).collect()
}

fn first(matches: u32) -> impl Fn(u32) -> Verdict {
    move |n| if n < matches { Verdict::Match } else { Verdict::NoMatch }
}

fn admit(sketch: &mut Sketch, witnesses: &[Witness]) -> Result<(), Forgery> {
    sketch.admit(witnesses, &(&*REGISTRY, 1), &mut rand::rng())
}

fn sketch_of(query: &Query, witnesses: &[Witness]) -> Sketch {
    let mut sketch = Sketch::new(query);
    witnesses.chunks(100).for_each(|chunk| admit(&mut sketch, chunk).unwrap());
    sketch
}

fn merge(a: &Sketch, b: &Sketch) -> Sketch {
    let mut merged = a.clone();
    admit(&mut merged, &b.witnesses().copied().collect::<Vec<_>>()).unwrap();
    merged
}

fn conclude(query: &Query, witnesses: &[Witness], finished: bool) -> (Answer, Evidence) {
    let (sketch, elapsed) = (sketch_of(query, witnesses), Duration::from_secs(1));
    Evidence::conclude(&key(FLEET), &REGISTRY, query.clone(), &sketch, vec![], finished, elapsed)
}

fn samples() -> impl Strategy<Value = Vec<Witness>> {
    vec((0..3 * AGENTS as usize).prop_map(|n| POOL[n]), 0..1200)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn merging_is_commutative_associative_and_idempotent(
        a in samples(), b in samples(), c in samples(),
    ) {
        let [a, b, c] = [a, b, c].map(|witnesses| sketch_of(&query(0), &witnesses));
        prop_assert_eq!(merge(&a, &b), merge(&b, &a));
        prop_assert_eq!(merge(&merge(&a, &b), &c), merge(&a, &merge(&b, &c)));
        prop_assert_eq!(merge(&a, &a), a);
    }

    #[test]
    fn duplicating_and_reordering_witnesses_never_changes_the_answer(
        (once, jumbled) in (samples(), 0..1200usize).prop_flat_map(|(once, repeats)| {
            let repeated = [&once[..], &once[..repeats.min(once.len())]].concat();
            (Just(once), Just(repeated).prop_shuffle())
        }),
    ) {
        prop_assert_eq!(conclude(&query(0), &once, true), conclude(&query(0), &jumbled, true));
    }

    #[test]
    fn a_witness_replayed_from_another_query_never_changes_the_sketch(old in samples()) {
        let before = sketch_of(&query(1), &testimony(&query(1), first(40))[..600]);
        let mut after = before.clone();
        old.chunks(14).for_each(|chunk| _ = admit(&mut after, chunk));
        prop_assert_eq!(after, before);
    }
}

#[test]
fn one_forgery_rejects_all_that_came_with_it() {
    let mut witnesses = POOL[..10].to_vec();
    witnesses[7].verdict = Verdict::NoMatch;
    let mut sketch = Sketch::new(&query(0));
    assert_eq!(admit(&mut sketch, &witnesses), Err(Forgery));
    assert_eq!(sketch.witnesses().count(), 0);
}

#[test]
fn only_a_report_that_the_relay_signed_with_a_bad_witness_is_proof() {
    let holds = |signer, query: Query| {
        let report = Report::sign(&key(signer), RelayId(0), query.digest(), POOL[..3].to_vec());
        Proof { report }.holds(&(&*REGISTRY, 1))
    };
    assert!(holds(RELAY, query(1)));
    assert!(!holds(RELAY, query(0)));
    assert!(!holds(7, query(1)));
}

#[test]
fn small_counts_are_exact_and_name_their_hosts() {
    for matches in [0, 1, 255] {
        let (answer, _) = conclude(&query(2), &testimony(&query(2), first(matches)), true);
        assert_eq!((answer.count, answer.exact), (Some(matches.into()), true));
        assert_eq!(answer.hosts.len(), matches as usize);
    }
}

#[test]
fn large_counts_are_nearly_always_within_15_percent_and_verified() {
    let good = |n: &u8| {
        let (answer, _) = conclude(&query(*n), &testimony(&query(*n), first(1000)), true);
        answer.status == Status::Verified && answer.count.unwrap().abs_diff(1000) <= 150
    };
    assert!((0..40).filter(good).count() >= 37);
}

#[test]
fn a_missing_third_is_suspect_even_if_time_also_ran_out() {
    let witnesses = testimony(&query(3), first(40));
    assert_eq!(conclude(&query(3), &witnesses[..1000], true).0.status, Status::Suspect);
    assert_eq!(conclude(&query(3), &witnesses[..1000], false).0.status, Status::Suspect);
    let (nothing, _) = conclude(&query(3), &[], false);
    assert_eq!((nothing.status, nothing.count), (Status::Incomplete, None));
}

#[test]
fn evidence_gives_the_same_answer_again_unless_it_is_altered() {
    let (answer, evidence) = conclude(&query(4), &testimony(&query(4), first(40)), true);
    let verify = |alter: fn(&mut Value)| {
        let mut json = serde_json::to_value(&evidence).unwrap();
        alter(&mut json);
        Evidence::from_json(json.to_string().as_bytes())?.verify(&REGISTRY)
    };
    assert_eq!(verify(|_| {}), Ok(answer));
    let alterations: [fn(&mut Value); 6] = [
        |json| json["query"]["where"] = json!("true"),
        |json| json["witnesses"][0]["host"] = json!("h1499"),
        |json| json["witnesses"][0]["verdict"] = json!("no_match"),
        |json| json["witnesses"][0]["agent"] = json!(AGENTS),
        |json| json["witnesses"][1] = json["witnesses"][0].clone(),
        |json| json["finished"] = json!(false),
    ];
    alterations.into_iter().for_each(|alter| assert!(verify(alter).is_err()));
    let shortened = verify(|json| _ = json["witnesses"].as_array_mut().unwrap().remove(0));
    assert_eq!(shortened, Err(Rejection::BadSignature));
}
