use std::sync::{Arc, LazyLock};

use serde_json::{Value, json};
use tallyproof_registry::{Registry, SecretKey};
use tallyproof_sketch::{Evidence, Rejection};

use crate::world::World;

/// A registry, and the evidence of two queries with the same question.
static SAVED: LazyLock<(Arc<Registry>, [Value; 2])> = LazyLock::new(|| {
    let mut world = World::new(2000, 9, 3, 20);
    let evidence = [(); 2].map(|()| {
        world.ask("n < 1000");
        serde_json::to_value(&world.evidence).unwrap()
    });
    (world.registry, evidence)
});

fn verify_edited(edit: impl FnOnce(&mut Value)) -> Result<(), Rejection> {
    let mut evidence = SAVED.1[0].clone();
    edit(&mut evidence);
    let json = serde_json::to_vec_pretty(&evidence).unwrap();
    Evidence::from_json(&json)?.verify(&SAVED.0).map(drop)
}

fn witnesses(evidence: &mut Value) -> &mut Vec<Value> {
    evidence["witnesses"].as_array_mut().unwrap()
}

#[test]
fn evidence_verifies_whatever_its_json_formatting() {
    assert_eq!(verify_edited(|_| {}), Ok(()));
}

#[test]
fn a_witness_is_good_only_for_its_own_verdict_question_and_query() {
    let is_invalid = |result| matches!(result, Err(Rejection::InvalidWitness(_)));
    assert!(is_invalid(verify_edited(|e| witnesses(e)[0]["verdict"] = json!("error"))));
    assert!(is_invalid(verify_edited(|e| e["where"] = json!("n < 1001"))));
    assert!(is_invalid(verify_edited(|e| {
        e["cutoff"] = json!("ffffffffffffffff");
        witnesses(e)[0] = SAVED.1[1]["witnesses"][0].clone();
    })));
    assert_eq!(verify_edited(|e| e["id"] = SAVED.1[1]["id"].clone()), Err(Rejection::WrongQuery));
}

#[test]
fn nobody_is_counted_twice_or_under_another_name() {
    let twice = verify_edited(|e| witnesses(e)[1] = witnesses(e)[0].clone());
    assert!(matches!(twice, Err(Rejection::Repeated(_))));
    let renamed = verify_edited(|e| witnesses(e)[0]["host"] = json!("other"));
    assert_eq!(renamed, Err(Rejection::UnknownHost("other".into())));
}

#[test]
fn nothing_can_be_left_out_changed_or_added() {
    assert!(matches!(verify_edited(|e| drop(witnesses(e).pop())), Err(Rejection::LeftOut(_))));
    assert_eq!(verify_edited(|e| e["count"] = json!(7)), Err(Rejection::BadSignature));
    assert!(matches!(verify_edited(|e| e["exact"] = json!(true)), Err(Rejection::Malformed(_))));
}

#[test]
fn evidence_outlives_a_revocation_but_not_a_change_of_fleet() {
    let evidence: Evidence = serde_json::from_value(SAVED.1[0].clone()).unwrap();
    let mut later = Registry { version: 2, ..Registry::clone(&SAVED.0) };
    later.agents[evidence.statement.witnesses[0].agent.index()].until = Some(2);
    assert_eq!(evidence.verify(&later), evidence.verify(&SAVED.0));
    later.fleet_key = SecretKey::from_seed([7; 32]).public();
    assert_eq!(evidence.verify(&later), Err(Rejection::BadSignature));
}
