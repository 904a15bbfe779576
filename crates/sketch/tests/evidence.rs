//! Evidence is accepted only exactly as a querier signed it, and even a querier cannot
//! forge its agents' verdicts.

use std::sync::LazyLock;

use serde_json::{Value, json};
use sha2::{Digest as _, Sha256};
use tallyproof_registry::{AgentId, Bytes, QuerierId, Registry, RelayId, SecretKey, Settings};
use tallyproof_sketch::{
    AgentSet, Answer, Coverage, Cutoff, Evidence, HostCounts, HostLists, HostSets, HostState,
    OpenedWitness, Opening, Proof, Query, Rejection, Report, Serial, Sketch, Statement, Status,
    Verdict, Version, Witness, verify,
};

const HOSTS: u32 = 200;
const EXPRESSION: &str = "n < 60";
const UNHEARD: [u32; 2] = [198, 199];

fn set(agents: impl IntoIterator<Item = u32>) -> AgentSet {
    agents.into_iter().map(AgentId).collect()
}

fn key(number: u32) -> SecretKey {
    SecretKey::from_seed([number as u8; 32])
}

fn fleet_key() -> SecretKey {
    key(250)
}

static REGISTRY: LazyLock<Registry> = LazyLock::new(|| {
    let mut registry = Registry::new(fleet_key().public(), Settings::default());
    for n in 0..2 {
        registry.add_relay(format!("r{n}"), key(240 + n).public(), ([127, 0, 0, 1], 1).into());
    }
    let store = registry.add_store("s0".into());
    for n in 0..HOSTS {
        registry.add_agent(format!("h{n}"), "west".into(), store, key(n).public());
    }
    registry
});

/// Evidence with something in every list. The sketch of the non-matches is full.
static GENUINE: LazyLock<Value> = LazyLock::new(|| {
    let serial = Serial { querier: QuerierId(0), boot: Bytes([1; 4]), number: 1 };
    let query = Query { id: Bytes([2; 16]), serial, registry_version: REGISTRY.version };
    let (digest, rank_key) = (query.digest(), Bytes([3; 16]));
    let mut complement = Sketch::new(rank_key, Sketch::NON_MATCHES);
    (60..193).for_each(|n| complement.insert(AgentId(n)));
    let testimony = |agent: AgentId| {
        let verdict = if agent.0 < 60 { Verdict::Match } else { Verdict::NoMatch };
        let opening = Opening::new(&REGISTRY.agent_secret(&fleet_key(), agent), &digest, verdict);
        let witness = Witness::sign(&key(agent.0), &digest, agent, opening.seal(EXPRESSION));
        let (host, salt) = (format!("h{}", agent.0), opening.salt);
        OpenedWitness {
            host,
            agent,
            verdict,
            salt,
            fingerprint: None,
            value: None,
            signature: witness.signature,
        }
    };
    let signers = (0..59).map(AgentId).chain(complement.iter().skip(1));
    let forged =
        Witness { agent: AgentId(0), seal: Bytes([4; 16]).into(), signature: Bytes([5; 64]) };
    let report = Report::sign(&key(241), &digest.into(), RelayId(1), vec![forged], |it| {
        REGISTRY.agent_key(it)
    })
    .unwrap();
    let fleet = HostCounts { heard: 193, unheard: 2, away: 1, switched_off: 3 };
    let statement = Statement {
        version: Statement::VERSION,
        id: query.id,
        expression: EXPRESSION.into(),
        group_by: None,
        groups: None,
        patience_ms: None,
        waited_for: None,
        reads_indicators: false,
        since_s: None,
        lists: Vec::new(),
        asked_at: "2027-01-01T00:00:00.000Z".into(),
        answered_at: "2027-01-01T00:00:00.400Z".into(),
        query: query.to_bytes(),
        registry_version: REGISTRY.version,
        tolerance: REGISTRY.settings.into(),
        rank_key,
        cutoff: Cutoff::ALL,
        complement_cutoff: complement.cutoff(),
        complete: true,
        witnesses: signers.map(testimony).collect(),
        withheld: vec![AgentId(59)],
        not_awaited: complement.iter().take(1).collect(),
        coverage: Coverage {
            fleet,
            scope: fleet,
            not_asked: 1,
            matched: 60,
            ..Coverage::default()
        },
        hosts: HostSets {
            lacking: Default::default(),
            matched: set(0..60),
            failed: set([]),
            unheard: set(UNHEARD),
            cut_off: set([199]),
            away: set([194]),
            switched_off: set(195..198),
            not_asked: set([193]),
            dormant: set([]),
        },
        unheard_examples: UNHEARD.map(AgentId).into(),
        silent_matches: [AgentId(199)].into_iter().collect(),
        hidden_matches: Default::default(),
        switched_off_matches: [AgentId(197)].into_iter().collect(),
        ruled_out: set([]),
        unheard_stores: vec!["s9".into()],
        proofs: vec![Proof::new(digest.into(), report)],
        suspected_relays: vec!["r0".into()],
        suspected_forgers: Vec::new(),
        extensions: Default::default(),
    };
    json!(statement.conclude(&REGISTRY, &REGISTRY.members_in(REGISTRY.version), &fleet_key()).1)
});

fn check(evidence: &Value) -> Result<Answer, Rejection> {
    verify(format!("{evidence:#}").as_bytes(), &REGISTRY)
}

/// Alters the evidence and signs it again, as a dishonest querier could. Returns why it is
/// rejected.
#[track_caller]
fn rejection_of_signed(alter: impl FnOnce(&mut Value)) -> Rejection {
    check(&signed_after(alter)).unwrap_err()
}

fn signed_after(alter: impl FnOnce(&mut Value)) -> Value {
    let mut evidence = GENUINE.clone();
    alter(&mut evidence);
    evidence.as_object_mut().unwrap().remove("signature");
    evidence.sort_all_objects();
    let text = [b"tallyproof evidence v1".as_slice(), &Sha256::digest(evidence.to_string())];
    evidence["signature"] = json!(fleet_key().sign(&text.concat()));
    evidence
}

/// The JSON pointer of every value, and of everything inside it.
fn pointers(value: &Value, at: String) -> Vec<String> {
    let inside: Vec<(String, &Value)> = match value {
        Value::Object(fields) => fields.iter().map(|(key, it)| (key.clone(), it)).collect(),
        Value::Array(items) => (0..).map(|n: usize| n.to_string()).zip(items).collect(),
        _ => Vec::new(),
    };
    let below = inside.into_iter().flat_map(|(key, it)| pointers(it, format!("{at}/{key}")));
    below.chain([at.clone()]).collect()
}

#[test]
fn genuine_evidence_verifies_in_any_layout() {
    let answer = check(&GENUINE).unwrap();
    assert_eq!(verify(GENUINE.to_string().as_bytes(), &REGISTRY).as_ref(), Ok(&answer));
    assert_eq!((answer.status, answer.exact, answer.switched_off), (Status::Verified, false, 3));
    assert_eq!((answer.withheld_hosts.len(), answer.named_relays.len()), (1, 2));
}

#[test]
fn no_value_can_be_changed_added_or_removed() {
    for pointer in pointers(&GENUINE, String::new()) {
        let mut evidence = GENUINE.clone();
        match evidence.pointer_mut(&pointer).unwrap() {
            Value::Null => unreachable!("{pointer} is empty, so nothing is tested there"),
            Value::Bool(it) => *it = !*it,
            Value::Number(it) => *it = (it.as_u64().unwrap() + 1).into(),
            Value::String(it) => {
                let other = if it.pop() == Some('0') { '1' } else { '0' };
                it.push(other);
            }
            Value::Array(items) => drop(items.pop().unwrap()),
            Value::Object(fields) => drop(fields.insert("verified_by".into(), json!("us"))),
        }
        assert!(check(&evidence).is_err(), "a change to {pointer} was accepted");
    }
}

#[test]
fn a_querier_cannot_change_what_a_host_signed() {
    let decoy = GENUINE["witnesses"].as_array().unwrap().len() - 1;
    for rejection in [
        rejection_of_signed(|it| it["where"] = json!("true")),
        rejection_of_signed(|it| it["witnesses"][decoy]["verdict"] = json!("match")),
        rejection_of_signed(|it| it["witnesses"][0]["verdict"] = json!("no_match")),
        // The same witnesses, passed off as those of a later sweep.
        rejection_of_signed(|it| {
            it["query"] = json!(it["query"].as_str().unwrap().replace("0101010101", "0101010102"));
        }),
    ] {
        assert!(matches!(rejection, Rejection::InvalidWitness(_)), "{rejection}");
    }
    let renamed = rejection_of_signed(|it| it["witnesses"][0]["host"] = json!("h150"));
    assert_eq!(renamed, Rejection::UnknownHost("h150".into()));
    assert_eq!(rejection_of_signed(|it| it["id"] = json!("07".repeat(16))), Rejection::WrongQuery);
}

#[test]
fn a_querier_cannot_count_a_host_twice_or_from_outside_the_sample() {
    for rejection in [
        rejection_of_signed(|it| it["witnesses"][1] = it["witnesses"][0].clone()),
        rejection_of_signed(|it| it["withheld"][0] = it["witnesses"][0]["agent"].clone()),
        rejection_of_signed(|it| it["hosts"]["unheard"] = json!(set([0, 198]))),
    ] {
        assert!(matches!(rejection, Rejection::Repeated(_)), "{rejection}");
    }
    for rejection in [
        rejection_of_signed(|it| it["cutoff"] = json!(Cutoff((0.1 * u64::MAX as f64) as u64))),
        rejection_of_signed(|it| it["rank_key"] = json!("09".repeat(16))),
    ] {
        assert!(matches!(rejection, Rejection::AboveCutoff(_)), "{rejection}");
    }
    let stranger = rejection_of_signed(|it| it["hosts"]["unheard"] = json!(set([198, 1_000_000])));
    assert!(matches!(stranger, Rejection::UnknownHost(_)), "{stranger}");
}

#[test]
fn a_querier_cannot_claim_a_result_that_its_own_figures_do_not_give() {
    for rejection in [
        rejection_of_signed(|it| it["count"] = json!(1)),
        rejection_of_signed(|it| it["complete"] = json!(false)),
        rejection_of_signed(|it| it["coverage"]["probably_hidden"] = json!(30)),
        rejection_of_signed(|it| it["tolerance"]["silent_ppm"] = json!(0)),
        rejection_of_signed(|it| it["tolerance"]["absent_ppm"] = json!(0)),
    ] {
        assert!(matches!(rejection, Rejection::WrongResult(..)), "{rejection}");
    }
    for rejection in [
        rejection_of_signed(|it| it["coverage"]["fleet"]["heard"] = json!(196)),
        rejection_of_signed(|it| it["hosts"]["unheard"] = json!(set([]))),
        rejection_of_signed(|it| it["hosts"]["cut_off"] = json!(set([194]))),
        rejection_of_signed(|it| it["coverage"]["matched"] = json!(61)),
        rejection_of_signed(|it| it["coverage"]["failed_in_scope"] = json!(1)),
        rejection_of_signed(|it| it["coverage"]["scope"]["away"] = json!(2)),
    ] {
        assert_eq!(rejection, Rejection::WrongCoverage);
    }
}

/// The answer to the genuine statement once it is changed, which its evidence must give too.
fn answer_after(change: impl FnOnce(&mut Statement)) -> Answer {
    let mut statement = Evidence::from_json(GENUINE.to_string().as_bytes()).unwrap().statement;
    statement.coverage.in_unheard_stores = 6;
    change(&mut statement);
    let members = REGISTRY.members_in(REGISTRY.version);
    let (answer, evidence) = statement.conclude(&REGISTRY, &members, &fleet_key());
    assert_eq!(check(&json!(evidence)).as_ref(), Ok(&answer));
    answer
}

/// Lets the question fail on every host of the complement but the first ten that signed.
fn fail_most(statement: &mut Statement) {
    let signers = statement.witnesses.iter_mut().filter(|it| it.verdict == Verdict::NoMatch);
    let digest = postcard::from_bytes::<Query>(&statement.query).unwrap().digest();
    let fail = |it: &mut OpenedWitness| {
        let secret = REGISTRY.agent_secret(&fleet_key(), it.agent);
        let opening = Opening::new(&secret, &digest, Verdict::Error);
        let signed = Witness::sign(&key(it.agent.0), &digest, it.agent, opening.seal(EXPRESSION));
        (it.verdict, it.salt, it.signature) = (Verdict::Error, opening.salt, signed.signature);
        it.agent
    };
    statement.hosts.failed = signers.skip(10).map(fail).collect();
    (statement.coverage.failed, statement.coverage.failed_in_scope) = (77, 77);
}

#[test]
fn hosts_that_failed_are_in_the_complement_only_in_version_3() {
    let now = answer_after(fail_most);
    let then = answer_after(|it| {
        fail_most(it);
        it.version = Version::V3;
    });
    assert_eq!((now.complement, then.complement), (Some(57), Some(134)));
    assert!(now.complement_estimate < Some(25) && then.complement_estimate > Some(100));
}

#[test]
fn a_scope_in_which_nobody_was_heard_is_incomplete_though_few_of_it_are_silent() {
    for (switched_off, dormant_in_scope) in [(3, 0), (0, 1)] {
        let answer = answer_after(|it| {
            make_one_dormant(it);
            it.coverage.scope = HostCounts { switched_off, ..HostCounts::default() };
            it.coverage.dormant_in_scope = dormant_in_scope;
        });
        assert_eq!((answer.status, answer.has_empty_scope()), (Status::Incomplete, false));
    }
}

#[test]
fn silent_hosts_are_to_be_expired_only_if_most_of_them_are_away() {
    let reason = |unheard, away| {
        let answer = answer_after(|it| {
            it.coverage.scope = HostCounts { heard: 4, unheard, away, switched_off: 0 };
        });
        answer.reason.unwrap()
    };
    assert!(reason(0, 1).contains("host expire"));
    assert!(reason(2, 0).contains("store outages"));
    let blocked = answer_after(|it| it.tolerance.silent_ppm = 1).reason.unwrap();
    assert!(blocked.contains("a firewall"), "{blocked}");
}

fn make_one_dormant(Statement { hosts, coverage, .. }: &mut Statement) {
    (hosts.away, hosts.dormant) = (set([]), set([194]));
    (coverage.fleet.away, coverage.scope.away) = (0, 0);
    (coverage.dormant, coverage.dormant_in_scope) = (1, 1);
}

#[test]
fn the_interval_allows_for_dormant_hosts_and_for_those_that_the_registry_lacks() {
    let outcome = |it: Answer| (it.status, it.interval.unwrap(), it.unheard_count, it.dormant);
    assert_eq!(outcome(answer_after(|_| ())), (Status::Verified, [60, 66], 3, 0));
    assert_eq!(outcome(answer_after(make_one_dormant)), (Status::Verified, [60, 66], 2, 1));
    let with_strangers = answer_after(|it| it.coverage.unregistered = 4);
    assert_eq!(outcome(with_strangers), (Status::Verified, [60, 70], 3, 0));
    let restored = answer_after(|it| {
        (it.coverage.unregistered, it.coverage.registry_incomplete) = (4, true);
    });
    assert_eq!((restored.likely_interval, restored.certain), (None, Some(false)));
    assert_eq!(outcome(restored), (Status::Incomplete, [60, 204], 3, 0));
    let mut open_ended = answer_after(|it| {
        (it.coverage.registry_incomplete, it.coverage.open_ended) = (true, true);
    });
    open_ended.allow_for_every_host();
    assert_eq!(outcome(open_ended), (Status::Incomplete, [60, u32::MAX.into()], 3, 0));
}

#[test]
fn the_digest_of_switched_off_hosts_follows_those_hosts_and_no_others() {
    let digest = answer_after(|_| ()).switched_off_digest;
    assert_eq!(digest, Some(set(195..198).digest()));
    assert_eq!(digest, answer_after(make_one_dormant).switched_off_digest);
    assert_ne!(set([1]).digest(), set([2]).digest());
}

#[test]
fn a_querier_cannot_convict_a_relay_that_did_not_sign() {
    let framed = rejection_of_signed(|it| it["proofs"][0]["report"]["relay"] = json!(0));
    assert_eq!(framed, Rejection::InvalidProof(0));
}

#[test]
fn an_unknown_extension_is_skipped_and_is_covered_by_the_signature() {
    let extensions = json!({ "1": "a later obstacle", "99": { "later": [1, "two"] } });
    let mut evidence = signed_after(|it| it["extensions"] = extensions);
    assert_eq!(check(&evidence).unwrap(), check(&GENUINE).unwrap());
    evidence["extensions"]["99"]["later"][0] = json!(2);
    assert_eq!(check(&evidence), Err(Rejection::BadSignature));
}

#[test]
fn a_later_version_is_refused_with_advice_whatever_its_fields() {
    let rejection = check(&json!({"version": 7})).unwrap_err();
    assert!(rejection.to_string().contains("version 7 needs a newer release"), "{rejection}");
}

#[test]
fn the_lists_have_every_match_and_count_away_hosts_as_unheard() {
    let lists = HostLists::from_evidence(GENUINE.to_string().as_bytes()).unwrap();
    let list = |state| lists.get(&REGISTRY, state).unwrap().unwrap().named(&REGISTRY).hosts;
    assert_eq!(
        (list(HostState::Matched).len(), list(HostState::Withheld)),
        (60, vec!["h59".into()])
    );
    assert_eq!(list(HostState::Unheard), ["h194", "h198", "h199"]);
}
