use std::collections::BTreeMap;

use serde::Deserialize;
use tallyproof_api::enrolment::{
    AgentApplication, Certificate, RelayApplication, RelayViewUpdate, Voucher,
};
use tallyproof_api::signed_request::{RequestHead, RequestSignature};
use tallyproof_registry::{
    AgentId, Amendment, Registry, RelayId, RelayView, RelayViewDelta, RotationStep,
};
use tallyproof_sketch::{
    AgentSet, AskOptions, Evidence, Extensions, GroupValue, LateRecord, Obstacle, Opening,
    PerWitness, Query, Report, Statement, Verdict, Version, Witness, values::HostValue,
};

use crate::examples::Examples;
use crate::samples::Samples;
use crate::{DIGEST, key};

/// `old_evidence.rs` in `crates/sketch`, and the archives of releases, have evidence that verifies.
#[test]
fn evidence_changes_only_with_its_version() {
    [Statement::VERSION, Version::V6].into_iter().for_each(check_evidence);
}

fn check_evidence(version: Version) {
    let examples = Examples::default()
        .given(version)
        .given(AgentSet::from_iter([3, 70].map(AgentId)))
        .given(None::<GroupValue>)
        .given(Extensions::default());
    let mut samples = Samples::default();
    for (name, (statement, count, status, signature)) in examples.of() {
        samples.json(name, &Evidence { statement, count, status, signature });
    }
    for (name, obstacle) in examples.of::<Obstacle>() {
        samples.json(format!("extensions: {name}"), &Extensions::new(Some(obstacle)));
    }
    samples.json("extensions: addresses lost", &Extensions::default().with_addresses_lost(true));
    samples.assert_are_those_in(&format!("evidence-{}.txt", u64::from(version)));
}

/// Each has a version of its own, which is in the bytes that are signed, and in its sample's name.
#[test]
fn signed_records_change_only_with_their_versions() {
    let (examples, mut samples) = (Examples::default(), Samples::default());
    add_testimony(&mut samples, &examples);
    add_registry(&mut samples, &examples);
    add_enrolment(&mut samples, &examples);
    samples.assert_are_those_in("signed-records.txt");
}

/// The archives of releases have the ledger's other rows, and the files of agents and relays.
#[test]
fn stored_topology_changes_only_with_its_version() {
    let (examples, mut samples) = (Examples::default(), Samples::default());
    for (name, registry) in with_and_without_zones::<Registry>() {
        samples.bytes(format!("registry v1: {name}"), &registry.to_bytes());
    }
    for (name, amendment) in with_and_without_zones::<Amendment>() {
        samples.json(format!("amendment: {name}"), &amendment);
    }
    for (name, view) in examples.of::<RelayView>() {
        samples.encoded(format!("relay view 2: {name}"), &view.to_bytes(), &view);
    }
    samples.assert_are_those_in("stored-topology.txt");
}

/// The examples that earlier releases could write, and then those with zones and extra paths.
fn with_and_without_zones<T: Deserialize<'static>>() -> Vec<(String, T)> {
    let zones = BTreeMap::from([(RelayId(5), "a zone".to_owned())]);
    let later = Examples::default().given(zones).of().into_iter().skip(1);
    let mut all = Examples::default().lacking(&["zones", "extra_paths"]).of();
    all.extend(later.map(|(name, it)| (format!("{name}, with zones"), it)));
    all
}

fn add_testimony(samples: &mut Samples, examples: &Examples) {
    let query: Query = examples.one();
    samples.encoded("query v1", &query.to_bytes(), &(&query, query.digest()));

    let (agent, grouped) = (AgentId(300), examples.one::<AskOptions>());
    let plain = AskOptions::default();
    let mut witnesses = Vec::new();
    for (name, verdict) in examples.of::<Verdict>().into_iter().skip(1) {
        let opening = Opening::new(&key(1).number_secret(agent), &DIGEST, verdict);
        let fingerprint = HostValue::string("7.2").fingerprint(&DIGEST);
        let seals = [
            opening.seal(plain.wording("true")),
            opening.seal_with_value(grouped.wording("true"), GroupValue::new("\"7.2\"")),
            Opening { fingerprint, ..opening }.seal(grouped.wording("true")),
        ];
        for (version, seal) in (1..).zip(seals) {
            let witness = Witness::sign(&key(2), &DIGEST, agent, seal);
            samples.postcard(format!("witness v1, seal v{version}: {name}"), &witness);
            witnesses.push(witness);
        }
    }
    let agent_key = |_| Some(key(2).public());
    let report = |query: &_, witnesses: &[Witness]| {
        Report::sign(&key(3), query, RelayId(200), witnesses.into(), agent_key).unwrap()
    };
    samples.postcard("report v2", &report(&DIGEST.into(), &witnesses[..2]));
    let queries = PerWitness::new([DIGEST, query.digest()]).unwrap();
    samples.postcard("report v3", &report(&queries, &witnesses[2..4]));

    for (name, record) in examples.of::<LateRecord>() {
        samples.json(format!("late v1: {name}"), &record.signed(300, &key(1)));
    }
}

fn add_registry(samples: &mut Samples, examples: &Examples) {
    for (name, registry) in with_and_without_zones::<Registry>() {
        let signed = String::from_utf8(registry.to_signed_json(&key(1))).unwrap();
        samples.text(format!("registry v1: {name}"), signed);
    }
    for (name, delta) in examples.of::<RelayViewDelta>() {
        samples.encoded(format!("chart delta v1: {name}"), &delta.to_signed_bytes(&key(1)), &delta);
    }
    for (name, update) in examples.of::<RelayViewUpdate>() {
        samples.postcard(format!("the reply that carries a delta: {name}"), &update);
    }
    samples.json("fleet key v1", &RotationStep::stage(&key(1), key(2).public()));
}

fn add_enrolment(samples: &mut Samples, examples: &Examples) {
    let of_agent = AgentApplication::terms_for(&key(2).public(), "till", "store", "region");
    let of_relay = examples.one::<RelayApplication>().terms();
    samples.json("certificate v1, enrol agent v1", &Certificate::new(&key(1), 300, &of_agent));
    samples.json("certificate v1, enrol relay v1", &Certificate::new(&key(1), 300, &of_relay));
    samples.json("voucher v1", &Voucher::new("a token", &of_agent));

    let head = RequestHead { method: "POST", path: "/v1/notices?a=b", token: "a token" };
    let signature = RequestSignature::new(&key(2), examples.one(), head, b"a body");
    samples.text("request v1", signature.to_string());
}
