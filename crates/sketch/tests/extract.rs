//! An extract of the registry checks its answer exactly as the whole registry does.

use serde_json::{Value, json};
use tallyproof_registry::{AgentId, Bytes, Edit, Registry, RotationStep, SecretKey};
use tallyproof_sketch::{Evidence, HostLists, HostState, Proof, Statement, verify};

const KEPT: [&str; 4] = ["round-3/none", "round-3/grouped", "round-4/failing", "round-4/off"];

fn read(name: &str) -> Vec<u8> {
    std::fs::read(format!("{}/tests/{name}.json", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

/// Evidence that was kept from a real fleet, under a key that we have. Its first witness then leaves, a host
/// joins, and the key is rotated.
fn scene(name: &str, change: impl FnOnce(&mut Statement, &mut Registry)) -> (Vec<u8>, Registry) {
    let folder = name.split('/').next().unwrap();
    let mut registry = Registry::from_signed_json(&read(&format!("{folder}/fleet"))).unwrap();
    (registry.fleet_key, registry.rotations) = (key(1).public(), Vec::new());
    let mut statement = Evidence::from_json(&read(name)).unwrap().statement;
    let leaves = Edit::RemoveAgent(statement.witnesses[0].agent);
    change(&mut statement, &mut registry);
    let members = registry.members_in(statement.registry_version);
    let (_, evidence) = statement.conclude(&registry, &members, &key(1));

    let ([host, store, region], new) = (["new"; 3].map(String::from), key(2).public());
    let joins = Edit::AddAgent { host, store, region, key: key(3).public() };
    let steps =
        [RotationStep::stage(&key(1), new), RotationStep::Switch(new), RotationStep::Retire(new)];
    for edit in [leaves, joins].into_iter().chain(steps.map(Edit::Rotate)) {
        registry.amend(registry.amendment(&[edit]));
    }
    (serde_json::to_vec(&evidence).unwrap(), registry)
}

fn extract((evidence, registry): &(Vec<u8>, Registry)) -> Vec<u8> {
    Evidence::extract_registry(evidence, registry, &key(2)).unwrap().unwrap()
}

/// A proof from another fleet, whose relay takes over an entry of this one.
fn add_a_proof(statement: &mut Statement, registry: &mut Registry) {
    let other = Registry::from_signed_json(&read("round-1/fleet")).unwrap();
    let mut old: Value = serde_json::from_slice(&read("round-1/proof")).unwrap();
    let proof: Proof = serde_json::from_value(old["proofs"][0].take()).unwrap();
    registry.relays[proof.relay().index()].key = other.relays[proof.relay().index()].key;
    statement.proofs.push(proof);
}

/// The witnesses signed for other groups, so they go.
fn regroup(statement: &mut Statement, label: &str) {
    let signers = statement.witnesses.drain(..).map(|it| it.agent);
    statement.not_awaited = statement.not_awaited.iter().chain(signers).collect();
    statement.group_by = Some(label.into());
}

/// The hosts that were switched off are dormant instead, so they may be in a late record.
fn let_the_absent_expire(Statement { hosts, coverage, .. }: &mut Statement) {
    hosts.dormant = std::mem::take(&mut hosts.switched_off);
    coverage.dormant = std::mem::take(&mut coverage.fleet.switched_off);
    coverage.dormant_in_scope = std::mem::take(&mut coverage.scope.switched_off);
    assert!(coverage.dormant > 0);
}

#[test]
fn an_extract_gives_the_same_answer_and_the_same_unheard_hosts_as_the_whole_registry() {
    let changed = [
        scene("round-4/failing", add_a_proof),
        scene("round-4/off", |it, _| let_the_absent_expire(it)),
        scene("round-3/grouped", |it, _| regroup(it, "store")),
        scene("round-3/grouped", |it, registry| {
            registry.agents.iter_mut().step_by(7).for_each(|it| it.region = "elsewhere".into());
            regroup(it, " region");
        }),
    ];
    for scene in KEPT.map(|name| scene(name, |_, _| ())).into_iter().chain(changed) {
        let (evidence, whole) = &scene;
        let part = Evidence::read_registry(&extract(&scene), evidence).unwrap();
        assert_eq!(verify(evidence, &part).unwrap(), verify(evidence, whole).unwrap());
        let lists = HostLists::from_evidence(evidence).unwrap();
        for state in [HostState::Unheard, HostState::Dormant] {
            let named = |it| lists.get(it, state).unwrap().map(|list| list.named(it));
            assert_eq!(named(&part), named(whole));
        }
    }
}

#[test]
fn an_extract_has_no_key_but_those_of_the_witnesses() {
    let scene = scene("round-3/none", |_, _| ());
    let part = Evidence::read_registry(&extract(&scene), &scene.0).unwrap();
    let keyed = (0..).map(AgentId).zip(&part.agents).filter(|it| it.1.key.is_sound());
    let mut witnesses = Evidence::from_json(&scene.0).unwrap().statement.witnesses;
    witnesses.sort_by_key(|it| it.agent);
    assert!(keyed.map(|it| it.0).eq(witnesses.iter().map(|it| it.agent)));
}

#[test]
fn an_extract_that_was_altered_or_is_for_other_evidence_is_refused() {
    let scene = scene("round-4/failing", add_a_proof);
    let genuine: Value = serde_json::from_slice(&extract(&scene)).unwrap();
    let refusal = |extract: &Value, evidence: &[u8]| {
        Evidence::read_registry(extract.to_string().as_bytes(), evidence).unwrap_err().to_string()
    };
    assert!(refusal(&genuine, &read("round-4/off")).contains("for other evidence"));
    for (field, value) in [
        ("hosts", json!({ "0": "other" })),
        ("keys", json!({})),
        ("relays", json!({})),
        ("rotations", json!([])),
        ("members", json!("7801010200fdff710200e60074")),
        ("fleet_key", json!(Bytes([9; 32]))),
        ("labels", json!({ "places": [], "of_agents": "" })),
    ] {
        let mut altered = genuine.clone();
        altered[field] = value;
        assert!(refusal(&altered, &scene.0).contains("signature is wrong"), "{field}");
    }
}

#[test]
fn evidence_before_version_3_has_no_extract_and_a_whole_registry_still_opens() {
    for (evidence, fleet) in
        [("round-1/proof", "round-1/fleet"), ("round-2/census", "round-2/fleet")]
    {
        let whole = Evidence::read_registry(&read(fleet), &read(evidence)).unwrap();
        assert_eq!(Evidence::extract_registry(&read(evidence), &whole, &key(1)), Ok(None));
        verify(&read(evidence), &whole).unwrap();
    }
}
