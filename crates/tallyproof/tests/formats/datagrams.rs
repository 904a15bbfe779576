use std::fmt::Debug;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyproof_hunts::{Piece, Request};
use tallyproof_protocol::content::{Catalogue, Cover};
use tallyproof_protocol::farewell::Farewell;
use tallyproof_protocol::wire::{
    AGENT_VERSION, Aggregate, Announcement, Call, Contents, Definitions, Down, Errand, Frame,
    FromAgent, Kind, LinkKey, Missing, MovedStore, Occupant, Order, Poll, Pong, Prompt,
    QueriersHash, Seats, Sweep, SweepId, Text, ToAgent, ToCollector, Up, VERSION,
};
use tallyproof_registry::{AgentId, Bytes, RelayId, StoreId};
use tallyproof_sketch::{AskOptions, QueryMask, Receipt, ReceiptKey, Verdict, values::HostValue};

use crate::examples::Examples;
use crate::samples::Samples;
use crate::{DIGEST, key};

#[test]
fn datagrams_change_only_with_their_version() {
    let (examples, mut samples) = (examples(), Samples::default());
    add_messages(&mut samples, &examples, VERSION);
    let Order { route, task, .. } = examples.one();
    let order = Order::new(&link(), &DIGEST, route, task);
    samples.bytes("an order's MAC", &order.mac);
    samples.bytes("an order's pass", &order.pass_under(&link(), &DIGEST));
    samples.postcard("the occupant of a seat", &Occupant::new(AgentId(300), &key(1).public()));
    samples.postcard("an announcement", &Announcement::new(&key(1), 300));
    let signed = examples.one::<Sweep>().sign_with(Some(examples.one()), &key(1));
    samples.bytes("a sweep with an extent", &signed.bytes);
    let signed = Sweep { callers: Some(400_000), ..examples.one() }.sign(&key(1));
    samples.bytes("a sweep with a number of callers", &signed.bytes);
    samples.assert_are_those_in(&format!("datagrams-{VERSION}.txt"));
}

#[test]
fn datagrams_on_the_links_of_agents_change_only_with_their_own_version() {
    let (examples, mut samples) = (examples(), Samples::default());
    add_messages(&mut samples, &examples, AGENT_VERSION);
    let queriers = ["192.0.2.1:6441", "[2001:db8::1]:6441"].map(|it| it.parse().unwrap());
    samples.postcard("what follows a knock", &QueriersHash::of(&queriers));
    add_packed_fields(&mut samples);
    add_values(&mut samples);
    add_authenticators(&mut samples);
    add_sweeps(&mut samples, &examples);
    add_content(&mut samples, &examples);
    samples.assert_are_those_in(&format!("agents-datagrams-{AGENT_VERSION}.txt"));
}

fn examples() -> Examples {
    let mut aggregate = Aggregate::single(3, receipt(2));
    assert!(aggregate.insert(70, Receipt { run: Some(0x0102_0304), ..receipt(64) }));
    Examples::default().given(aggregate)
}

fn link() -> LinkKey {
    LinkKey::between(&key(1), &key(2).public()).unwrap()
}

fn receipt_key() -> ReceiptKey {
    ReceiptKey::new(&key(1).number_secret(AgentId(7))).of_run(9)
}

/// As an agent that cannot read pages seals it.
fn unmarked(mut receipt: Receipt, queries: usize) -> Receipt {
    receipt.ciphertext.verdicts &= !1_u128.unbounded_shl(2 * queries as u32);
    Receipt { tag: receipt_key().tag(&DIGEST, AgentId(7), receipt.ciphertext), ..receipt }
}

fn receipt(queries: usize) -> Receipt {
    unmarked(marked_receipt(queries), queries)
}

fn marked_receipt(queries: usize) -> Receipt {
    let verdicts = [Verdict::Match, Verdict::NoMatch, Verdict::Error, Verdict::Lacking];
    let verdicts = verdicts.into_iter().cycle().take(queries).collect();
    receipt_key().seal(&DIGEST, AgentId(7), queries, verdicts)
}

fn add_messages(samples: &mut Samples, examples: &Examples, version: u8) {
    let kinds = examples.of::<Kind>().into_iter().skip(1);
    for (_, kind) in kinds.filter(|it| it.1.version() == version) {
        let add = match kind {
            Kind::ToAgent => add_kind::<ToAgent>,
            Kind::FromAgent => add_kind::<FromAgent>,
            Kind::FromParent | Kind::FromQuerier => add_kind::<Down>,
            Kind::FromChild => add_kind::<Up>,
            Kind::Poll => add_kind::<Poll>,
            Kind::ToCollector => add_kind::<ToCollector>,
            Kind::Pong => add_kind::<Pong>,
            Kind::PageOnLan => add_kind::<(SweepId, u16)>,
            Kind::Call => add_kind::<Call>,
            Kind::ToSource => add_kind::<Missing>,
            Kind::HuntRequest => add_secret_kind::<Request>,
            Kind::HuntReply => add_secret_kind::<Piece>,
            Kind::Farewell | Kind::FarewellSaved => add_kind::<Farewell>,
        };
        add(samples, examples, kind);
    }
}

fn add_kind<T>(samples: &mut Samples, examples: &Examples, kind: Kind)
where
    T: Serialize + DeserializeOwned + Debug + PartialEq,
{
    for (name, message) in examples.of::<T>() {
        let mut datagram = Vec::new();
        link().write(&mut datagram, kind, 0x0a0b_0c0d, &message, b"sweep");
        let frame = Frame::parse(&datagram).unwrap();
        assert_eq!(link().open::<T>(frame).as_ref(), Some(&message));
        samples.encoded(format!("{kind:?}: {name}"), &datagram, &message);
    }
}

fn add_secret_kind<T>(samples: &mut Samples, examples: &Examples, kind: Kind)
where
    T: Serialize + DeserializeOwned,
{
    for (name, message) in examples.of::<T>() {
        let mut datagram = Vec::new();
        link().write_secret(&mut datagram, kind, 0x0a0b_0c0d, &message);
        assert!(link().open_secret::<T>(Frame::parse(&datagram).unwrap()).is_some());
        samples.bytes(format!("{kind:?}: {name}"), &datagram);
    }
}

/// These choose their encoding by their contents, which `Examples` cannot see.
fn add_packed_fields(samples: &mut Samples) {
    samples.postcard("seats as a bitmap", &Seats::from_iter((0..=255).step_by(3)));
    for queries in [1, 255] {
        samples
            .postcard(format!("a marked receipt for {queries} queries"), &marked_receipt(queries));
    }
    let queries = QueryMask::from_iter([3, 200]);
    samples.postcard("a set of queries beyond 64", &queries);
    samples.bytes("its token", &receipt_key().token(&DIGEST, AgentId(7), queries).0);
    for queries in [1, 64] {
        for run in [None, Some(0x0102_0304)] {
            let name = format!("a receipt for {queries} queries, run {run:?}");
            samples.postcard(name, &Receipt { run, ..receipt(queries) });
        }
    }
}

fn add_values(samples: &mut Samples) {
    let (key, value) = (receipt_key(), HostValue::string("7.2"));
    let (fingerprints, verdicts) = ([value.fingerprint(&DIGEST); 2], [Verdict::Match; 2]);
    let grouped =
        key.seal_with(&DIGEST, AgentId(7), 2, verdicts.into_iter().collect(), &fingerprints);
    let grouped = unmarked(grouped, 2);
    samples.postcard("a receipt with fingerprints", &grouped);
    let mut aggregate = Aggregate::single(3, receipt(2));
    assert!(aggregate.insert(70, grouped));
    samples.postcard("an aggregate in which one host has fingerprints", &aggregate);
    samples.bytes("a text request's token", &key.text_token(&DIGEST, AgentId(7), 5.into()).0);
    samples.bytes("the text of a value", &key.seal_text(&DIGEST, &value.to_bytes()));
}

fn add_authenticators(samples: &mut Samples) {
    samples
        .bytes("a witness request's token", &receipt_key().token(&DIGEST, AgentId(7), 5.into()).0);
    let on_lan = LinkKey::of_store(&key(1).question_secret(), StoreId(4));
    let direct = LinkKey::direct(&key(1).number_secret(AgentId(7)));
    for (name, key) in [("a LAN's key", on_lan), ("a direct path's key", direct)] {
        let mut datagram = Vec::new();
        key.write(&mut datagram, Kind::ToAgent, 1, &2_u8, &[]);
        samples.bytes(format!("a datagram under {name}"), &datagram);
    }
}

fn add_sweeps(samples: &mut Samples, examples: &Examples) {
    let (fleet, secret) = (key(1), key(1).question_secret());
    for (name, sweep) in examples.of::<Sweep>() {
        samples.encoded(format!("a sweep: {name}"), &sweep.clone().sign(&fleet).bytes, &sweep);
    }
    for (name, errand) in examples.of::<Errand>() {
        samples.postcard(format!("an errand: {name}"), &errand);
    }
    samples
        .postcard("a moved store", &MovedStore::new(StoreId(4), [5, 6].map(RelayId).into_iter()));

    let prompts = [
        &Prompt::from("indicators['skimmer']"),
        &Prompt::new("true", AskOptions { patience: None, ..examples.one() }),
        &Prompt::with_errand("true", Errand::Why([7; 16])),
    ];
    let definitions = Definitions([("skimmer".into(), "its digest".into())].into());
    let contents = Contents { prompts: &prompts, hint: examples.one(), definitions: &definitions };
    let nonce = Sweep::nonce(1_800_000_000, [0x4e; 16]);
    let sweep = Sweep::new(examples.one(), 300, nonce, contents, &secret);
    let signed = sweep.sign(&fleet);
    samples.bytes("a sweep with questions, one of them grouped", &signed.bytes);
    samples.bytes("that sweep's ID", &signed.id().0);
    samples.bytes("the digest of that sweep's second query", &signed.query(1).unwrap().digest().0);

    let hashes = [1, 2].map(|it| format!("'{}' in files", hex::encode([it; 32])));
    let hashes = Prompt::from(&*hashes.join(" || "));
    let prompts = Vec::from_iter(prompts.into_iter().chain([&hashes; 70]));
    let paged =
        Sweep::new(examples.one(), 300, nonce, Contents { prompts: &prompts, ..contents }, &secret);
    let paged = paged.sign(&fleet);
    samples.bytes("a paged sweep", &paged.bytes);
    samples.postcard("one of its pages", &paged.pages().unwrap().page(paged.id(), 300));

    let hash = |n: u8| format!("'{}' in files", blake3::hash(&[n]));
    let prompts = Vec::from_iter((0..40).map(|n| Prompt::from(&*hash(n))));
    let contents = Contents { prompts: &Vec::from_iter(&prompts), ..contents };
    let mut long = Sweep::new(examples.one(), 300, nonce, contents, &secret);
    long.add_brief(contents, &secret).unwrap();
    let long = long.sign(&fleet);
    samples.bytes("a sweep with a brief", &long.bytes);
    samples.postcard("a page of its brief", &long.draw_pages_of(Text::Brief, 1_u8, 1).next());
    samples.postcard("a witness's hashes in it", &long.hashes_for(QueryMask::only(1)));
}

fn add_content(samples: &mut Samples, examples: &Examples) {
    for (name, catalogue) in examples.of::<Catalogue>() {
        let fields = (&catalogue, catalogue.edition());
        samples.encoded(format!("a catalogue: {name}"), &catalogue.to_bytes(), &fields);
    }
    samples.bytes("a piece", &Cover::under(&key(1), Bytes([0x1d; 16])).seal(&key(1), b"an item"));
}
