//! Evidence that the first release wrote must verify for as long as anyone keeps it.
//!
//! The files in `round-1/` were made by the programs at commit 511407e, on a lab of 30 hosts that
//! was asked `n < 7`: as it was, with a forging relay, and with four of its ten stores offline.
//! Each `.answer.json` is what that release's `tallyproof verify --json` printed.

use std::{fs, path::Path};

use serde_json::{Value, json};
use tallyproof_registry::Registry;
use tallyproof_sketch::{HostLists, HostState, Rejection, verify};

fn read(name: &str) -> Vec<u8> {
    fs::read(Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/round-1/{name}.json")))
        .unwrap()
}

fn value(name: &str) -> Value {
    serde_json::from_slice(&read(name)).unwrap()
}

fn registry() -> Registry {
    Registry::from_signed_json(&read("fleet")).unwrap()
}

fn rejection(name: &str, alter: impl FnOnce(&mut Value)) -> Rejection {
    let mut evidence = value(name);
    alter(&mut evidence);
    verify(evidence.to_string().as_bytes(), &registry()).unwrap_err()
}

#[test]
fn old_evidence_gives_the_answer_that_it_gave_then() {
    for name in ["verified", "suspect", "proof"] {
        let now = json!(verify(&read(name), &registry()).unwrap());
        for (field, then) in value(&format!("{name}.answer")).as_object().unwrap() {
            assert_eq!(&now[field], then, "{field} of {name}");
        }
    }
}

#[test]
fn old_evidence_cannot_be_altered() {
    let unsigned = rejection("suspect", |it| it["silent"] = json!([]));
    assert_eq!(unsigned, Rejection::BadSignature);
    let misquoted = rejection("verified", |it| it["where"] = json!("true"));
    assert!(matches!(misquoted, Rejection::InvalidWitness(_)));
    let framed = rejection("proof", |it| it["proofs"][0]["report"]["relay"] = json!(0));
    assert_eq!(framed, Rejection::InvalidProof(0));
    let relabelled = rejection("verified", |it| it["version"] = json!(2));
    assert!(matches!(relabelled, Rejection::Malformed(_)));
}

#[test]
fn old_evidence_lists_its_hosts_and_says_that_its_silence_is_a_sample() {
    let (lists, registry) = (HostLists::from_evidence(&read("suspect")).unwrap(), registry());
    let list = |state| lists.get(&registry, state).unwrap().unwrap().named(&registry);
    assert_eq!(
        json!(list(HostState::Matched)),
        json!({"hosts": ["h4", "h5", "h6"], "sampled": false})
    );
    let unheard = list(HostState::Unheard);
    assert!(unheard.sampled && unheard.hosts.len() == 12, "{unheard:?}");
}
