//! What comes over HTTPS or TLS, or is handed to `tallyproof verify`. Where a signature guards a
//! document, the input is tried as it is, and again with a good signature.

use std::sync::LazyLock;

use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use tallyproof_api::enrolment::{AgentApplication, Certificate, Member, RelayApplication};
use tallyproof_api::identity::{CheckIn, Identity};
use tallyproof_api::signed_request::{Challenge, RequestHead, RequestSignature};
use tallyproof_protocol::Event;
use tallyproof_question::{Host, Question};
use tallyproof_registry::{
    AgentId, Edit, Registry, RelayId, RelayView, RelayViewDelta, RelayViews, TopologyIndex,
};
use tallyproof_sketch::{Evidence, HostLists, HostState, verify};

use crate::{
    Target,
    fleet::{self, AGENTS, Fleet, RELAYS, address, key},
};

static GENUINE: LazyLock<Evidence> = LazyLock::new(|| next_evidence(&mut Fleet::with_open_query()));

fn next_evidence(fleet: &mut Fleet) -> Evidence {
    loop {
        fleet.step();
        if let Some(Event::Collected(_, collected)) = fleet.events.pop() {
            return collected.conclude().1;
        }
    }
}

pub const EXPRESSION: Target = Target {
    name: "expression",
    run: |input| {
        static HOST: LazyLock<Host> = LazyLock::new(|| {
            let facts = json!({"s": "7.2~é", "n": i64::MIN, "u": u64::MAX, "x": 0.5, "b": true,
                "t": "2027-01-31T12:00:00Z", "l": [1, "a", null, [2]], "m": {"k": "1:2-3", "l": []}});
            Host::new("h", "s", "west", facts.as_object().expect("it is an object").clone())
        });
        let Ok(expression) = str::from_utf8(input) else { return };
        match Question::compile(expression) {
            Ok(question) => {
                assert_eq!(question.evaluate(&HOST), question.evaluate(&HOST));
                // A value that was not truncated must be valid JSON, or it would be shown as
                // truncated.
                let json = question.value_as_json(&HOST, 64).ok().filter(|json| json.len() < 60);
                assert!(json.is_none_or(|json| serde_json::from_str::<Value>(&json).is_ok()));
            }
            Err(error) => drop(error.caret(expression)),
        }
    },
    seeds: || {
        let expressions = [
            r#"s == "7.2" && !("a" in l) || host.startsWith(r"\h") && region.endsWith('t')"#,
            "b ? n / -1 + 2 * 3 % 4 - 1 > 0 : u + 1u >= 0x10u || x * 1e308 != double(n)",
            r#"version(m["k"]) < "1:2-4" || version(s) > version("7.10") || has(m.l)"#,
            "l.exists(e, e == null) && m.all(k, size(k) > 0) && l.exists_one(e, e == l[3][0])",
            "l.filter(e, type(e) == int).map(e, [e, {'a': e}])[0][1].a == dyn(1)",
            r#"s.matches("(?i)^[0-9]+\\.(a|b){2,3}$") || s.lowerAscii().split(".")[1].contains("é")"#,
            r#"(timestamp(t) - duration("1h30m")).getDayOfWeek("+05:30") == timestamp(t).getHours()"#,
            r#"int(s.upperAscii()) < int(uint(x)) || bool(string(b"\xff" + bytes(s)))"#,
            r#"timestamp(n).getFullYear("Europe/Paris") == duration("-1.5s").getMilliseconds()"#,
        ];
        expressions.map(Into::into).into()
    },
};

/// Evidence of version 1, which is no longer written, and the registry that goes with it.
const ROUND_1: [&[u8]; 3] = [
    include_bytes!("../../crates/sketch/tests/round-1/verified.json"),
    include_bytes!("../../crates/sketch/tests/round-1/suspect.json"),
    include_bytes!("../../crates/sketch/tests/round-1/proof.json"),
];
static ROUND_1_REGISTRY: LazyLock<Registry> = LazyLock::new(|| {
    let json = include_bytes!("../../crates/sketch/tests/round-1/fleet.json");
    Registry::from_signed_json(json).expect("a querier signed it")
});

pub const EVIDENCE: Target = Target {
    name: "evidence",
    run: |input| {
        let Ok(document) = serde_json::from_slice::<Value>(input) else {
            return assert!(verify(input, &fleet::REGISTRY).is_err());
        };
        let registry = match document.get("version") {
            Some(_) => &**fleet::REGISTRY,
            None => &*ROUND_1_REGISTRY,
        };
        for state in HostState::ALL {
            let _ = HostLists::from_evidence(input).and_then(|lists| lists.get(registry, state));
        }
        // Signing is deterministic, so `signed` is the only form in which our fleet could have made it.
        let signed = signed_again(document.clone());
        if verify(input, registry).is_ok() {
            let is_it = |old| serde_json::from_slice(old).is_ok_and(|old: Value| old == document);
            let is_genuine = signed.as_ref() == Some(&document) || ROUND_1.into_iter().any(is_it);
            assert!(is_genuine, "altered evidence was accepted");
        }
        // The count and status are worked out only for evidence that a querier signed.
        let ours = Registry { fleet_key: key(0).public(), ..registry.clone() };
        let _ = signed.map(|signed| verify(signed.to_string().as_bytes(), &ours));
    },
    seeds: || {
        let mut fleet = Fleet::with_open_query();
        let plain = next_evidence(&mut fleet);
        fleet.ask(0, 7);
        let present = [plain, next_evidence(&mut fleet)]
            .map(|it| serde_json::to_vec(&it).expect("evidence encodes"));
        ROUND_1.map(Vec::from).into_iter().chain(present).collect()
    },
};

pub const REGISTRY: Target = Target {
    name: "registry",
    run: |input| {
        if let Ok(registry) = Registry::from_signed_json(input) {
            let signature = |json: &[u8]| {
                let document: Value = serde_json::from_slice(json).ok()?;
                document["signature"].as_str().map(str::to_lowercase)
            };
            let ours = signature(&registry.to_signed_json(key(0)));
            assert!(signature(input).is_none_or(|it| Some(it) == ours), "it was altered");
        }
        let Ok(registry) = Registry::from_bytes(input) else { return };
        let _ = Registry::from_signed_json(&registry.to_signed_json(key(0)));
        let _ = GENUINE.verify(&registry);
        let views = RelayViews::new(&registry);
        registry.serving().for_each(|(relay, _)| drop(views.of(relay)));
        registry.members().for_each(|(agent, _)| drop(registry.credentials(key(0), agent)));
    },
    seeds: || vec![fleet::REGISTRY.to_bytes(), fleet::REGISTRY.to_signed_json(key(0))],
};

/// A relay view from a relay's disk, or a delta from a querier. The relay must then be able to run on it.
pub const RELAY_VIEW: Target = Target {
    name: "relay_view",
    run: |input| {
        let Some((relay, input)) = input.split_first() else { return };
        let relay = usize::from(*relay) % RELAYS.len();
        let old = RelayViews::new(&fleet::REGISTRY).of(RelayId(relay as u32));
        assert!(old.updated(input).is_err(), "an unsigned delta was accepted");
        let text = [b"tallyproof chart delta v1".as_slice(), &Sha256::digest(input)].concat();
        let signed = [&key(0).sign(&text).0, input].concat();
        for view in
            [RelayView::from_bytes(input).ok(), old.updated(&signed).ok()].into_iter().flatten()
        {
            run_after(|fleet| fleet.relays[relay].update(view));
        }
    },
    seeds: || {
        let (old, mut new) = (&*fleet::REGISTRY, Registry::clone(&fleet::REGISTRY));
        let (host, store, region) = ("new".into(), "s0".into(), "west".into());
        let newcomer = Edit::AddAgent { host, store, region, key: key(0).public() };
        new.amend(new.amendment(&[newcomer, Edit::RemoveAgent(AgentId(1))]));
        let seeds = |(relay, _): (RelayId, _)| {
            let delta = RelayViewDelta::new(
                &new,
                &TopologyIndex::new(&new),
                Some(&TopologyIndex::new(old)),
                relay,
            );
            let delta = postcard::to_stdvec(&delta).expect("a delta encodes");
            [RelayViews::new(old).of(relay).to_bytes(), delta]
                .map(|s| [vec![relay.0 as u8], s].concat())
        };
        old.serving().flat_map(seeds).collect()
    },
};

const CHECK_IN: RequestHead = RequestHead { method: "GET", path: "/v1/card", token: "agent_0" };

/// What a querier receives from enrolling and enrolled nodes, and what an agent receives back.
pub const ENROLMENT: Target = Target {
    name: "enrolment",
    run: |input| {
        if let Ok(Ok(signature)) = str::from_utf8(input).map(str::parse::<RequestSignature>) {
            signature.is_by(key(AGENTS.start).public(), CHECK_IN);
        }
        let _ = str::from_utf8(input).map(str::parse::<Member>);
        key(AGENTS.start).decrypt(input);
        if let Ok(Ok(certificate)) = str::from_utf8(input).map(str::parse::<Certificate>) {
            certificate.covers(input, &key(0).public());
        }
        let _ =
            serde_json::from_slice(input).map(|it: AgentApplication| it.key.encrypt(&it.terms()));
        let _ =
            serde_json::from_slice(input).map(|it: RelayApplication| it.key.encrypt(&it.terms()));
        if let Ok(CheckIn { identity, .. }) = serde_json::from_slice(input) {
            run_after(|fleet| fleet.agents[0].update(identity.credentials));
        }
    },
    seeds: || {
        let own = key(AGENTS.start);
        let documents = [
            json!(AgentApplication::new(own, "h0".into(), "s0".into(), "west".into())),
            json!(RelayApplication {
                zone: None,
                name: "r0".into(),
                address: address(1).to_string(),
                key: own.public()
            }),
            json!(CheckIn {
                identity: Identity::of(AgentId(0), &fleet::REGISTRY, std::slice::from_ref(key(0))),
                latest_notice: None,
                latest_turn: <_>::default(),
                wants_notice: false,
                querier_urls: vec![Some("https://q1:7441".into()), None],
                period_s: 900,
                recorded: true,
                again_in_s: Some(600),
                registered: 1
            }),
        ];
        let signature =
            RequestSignature::new(own, Challenge { challenge: Default::default() }, CHECK_IN, &[]);
        let headers = [signature.to_string(), CHECK_IN.token.into()];
        documents.map(|it| it.to_string()).into_iter().chain(headers).map(Into::into).collect()
    },
};

/// Decoding only. Raft trusts anyone who holds the queriers' secret, so a frame's meaning is not
/// fuzzed.
pub const LEDGER: Target = Target {
    name: "ledger",
    run: tallyproof_ledger::test_hooks::decode_peer_frame,
    seeds: tallyproof_ledger::test_hooks::peer_frames,
};

fn signed_again(mut evidence: Value) -> Option<Value> {
    evidence.as_object_mut()?.remove("signature");
    evidence.sort_all_objects();
    let text = [b"tallyproof evidence v1".as_slice(), &Sha256::digest(evidence.to_string())];
    evidence["signature"] = json!(key(0).sign(&text.concat()));
    Some(evidence)
}

fn run_after(change: impl FnOnce(&mut Fleet)) {
    let mut fleet = Fleet::with_open_query();
    change(&mut fleet);
    while fleet.answers() == 0 {
        fleet.step();
    }
}
