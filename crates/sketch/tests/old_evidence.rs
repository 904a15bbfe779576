//! Evidence that earlier releases wrote must verify for as long as anyone keeps it.
//!
//! The files in `round-1/` were made by the programs at commit 511407e, on a lab of 30 hosts that
//! was asked `n < 7`: as it was, with a forging relay, and with four of its ten stores offline.
//! Those in `round-2/` are from commit bcc8b30, on 600 hosts of which two were unplugged and three
//! switched off: a sampled count with groups, a census by region, and two stores offline.
//! Those in `round-3/` are from commit 5bb9bfa, on 300 hosts of which three were unplugged and a
//! store switched off. Its intervals took those for random hosts.
//! Those in `round-4/` are from commit 23f36eb5, on 60 hosts of which two were switched off: a
//! question that failed on 18, and one about a host that was off.
//! Those in `round-5/` are from commit fd6e1ac4, on 24 hosts: groups with a packed hash, two long
//! values that start alike, and a failure.
//! Those in `version-6/` are from 0.3.1, on six hosts: groups with an agent of 0.3.0, and with a gap.
//! Each `.answer.json` is what that release's `tallyproof verify --json` printed, but for the keys.

use std::{fs, path::Path};

use serde_json::{Value, json};
use tallyproof_registry::Registry;
use tallyproof_sketch::{HostLists, HostState, Rejection, verify};

const VERSION_6: [&str; 2] = ["version-6/old-agent", "version-6/gap"];

/// `name` begins with its folder.
fn read(name: &str) -> Vec<u8> {
    fs::read(Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/{name}.json"))).unwrap()
}

fn value(name: &str) -> Value {
    serde_json::from_slice(&read(name)).unwrap()
}

fn registry(name: &str) -> Registry {
    let (folder, _) = name.split_once('/').unwrap();
    Registry::from_signed_json(&read(&format!("{folder}/fleet"))).unwrap()
}

fn rejection(name: &str, alter: impl FnOnce(&mut Value)) -> Rejection {
    let mut evidence = value(name);
    alter(&mut evidence);
    verify(evidence.to_string().as_bytes(), &registry(name)).unwrap_err()
}

#[test]
fn old_evidence_gives_the_answer_that_it_gave_then() {
    let first = ["round-1/verified", "round-1/suspect", "round-1/proof"];
    let second = ["round-2/sampled", "round-2/census", "round-2/suspect"];
    let third = ["round-3/none", "round-3/grouped", "round-4/failing", "round-4/off"];
    for name in
        first.into_iter().chain(second).chain(third).chain(["round-5/grouped"]).chain(VERSION_6)
    {
        let now = json!(verify(&read(name), &registry(name)).unwrap());
        for (field, then) in value(&format!("{name}.answer")).as_object().unwrap() {
            assert_eq!(&now[field], then, "{field} of {name}");
        }
    }
}

#[test]
fn version_6_verifies_only_by_its_own_rules() {
    let [old_agent, gap] = VERSION_6;
    let as_version_5 = rejection(old_agent, |it| it["version"] = json!(5));
    assert_eq!(as_version_5, Rejection::WrongGroup("h0".into()));
    let regrouped = rejection(old_agent, |it| it["groups"]["values"][0] = json!("n:7"));
    assert!(matches!(regrouped, Rejection::WrongGroup(_)));
    for name in [old_agent, gap] {
        let answer = json!(verify(&read(name), &registry(name)).unwrap());
        let shown = [&answer["status"], &answer["interval"], &answer["groups"][0]["interval"]];
        assert_eq!(json!(shown), json!(["verified", [6, 6], [5, 6]]), "{name}");
    }
}

#[test]
fn in_old_evidence_the_matches_that_signed_have_their_values() {
    let (name, registry) = ("round-5/grouped", registry("round-5/grouped"));
    let lists = HostLists::from_evidence(&read(name)).unwrap();
    let value_of = lists.values(&registry).unwrap().unwrap();
    let matches = lists.get(&registry, HostState::Matched).unwrap().unwrap().agents;
    let values = Vec::from_iter(matches.into_iter().filter_map(&*value_of));
    let hashes = values.iter().filter(|it| it.value == "0f".repeat(32)).count();
    assert_eq!((values.len(), hashes), (12, 4));
}

/// Only an answer whose `interval` allows for every absent host has a `likely_interval`.
#[test]
fn an_interval_that_assumed_chance_does_not_pass_for_one_that_is_certain() {
    for name in ["round-3/none", "round-3/grouped"] {
        assert_eq!(verify(&read(name), &registry(name)).unwrap().likely_interval, None, "{name}");
    }
}

#[test]
fn old_evidence_cannot_be_altered() {
    let unsigned = rejection("round-1/suspect", |it| it["silent"] = json!([]));
    assert_eq!(unsigned, Rejection::BadSignature);
    let misquoted = rejection("round-1/verified", |it| it["where"] = json!("true"));
    assert!(matches!(misquoted, Rejection::InvalidWitness(_)));
    let framed = rejection("round-1/proof", |it| it["proofs"][0]["report"]["relay"] = json!(0));
    assert_eq!(framed, Rejection::InvalidProof(0));
    let relabelled = rejection("round-1/verified", |it| it["version"] = json!(2));
    assert!(matches!(relabelled, Rejection::Malformed(_)));

    let upgraded = rejection("round-4/failing", |it| it["version"] = json!(4));
    assert_eq!(upgraded, Rejection::BadSignature);

    let recounted = rejection("round-2/sampled", |it| it["coverage"]["matched"] = json!(600));
    assert_eq!(recounted, Rejection::BadSignature);
    let emptied = rejection("round-2/census", |it| it["census"]["matched"] = json!([]));
    assert_eq!(emptied, Rejection::WrongCoverage);
}

#[test]
fn old_evidence_lists_its_hosts_and_says_that_its_silence_is_a_sample() {
    let (lists, registry) =
        (HostLists::from_evidence(&read("round-1/suspect")).unwrap(), registry("round-1/"));
    let list = |state| lists.get(&registry, state).unwrap().unwrap().named(&registry);
    assert_eq!(
        json!(list(HostState::Matched)),
        json!({"hosts": ["h4", "h5", "h6"], "sampled": false})
    );
    let unheard = list(HostState::Unheard);
    assert!(unheard.sampled && unheard.hosts.len() == 12, "{unheard:?}");
}

#[test]
fn version_2_has_every_list_only_for_a_census() {
    let size = |name, state| {
        let list = HostLists::from_evidence(&read(name)).unwrap().get(&registry(name), state);
        list.unwrap().map(|it| (it.agents.len(), it.sampled))
    };
    let states = [HostState::Matched, HostState::Failed, HostState::Unheard];
    let sizes = |name| states.map(|state| size(name, state));
    assert_eq!(sizes("round-2/sampled"), [Some((512, true)), None, Some((2, false))]);
    assert_eq!(sizes("round-2/census"), [Some((25, false)), Some((170, false)), Some((2, false))]);
}
