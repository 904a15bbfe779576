mod following;
mod world;

use std::cell::RefMut;
use std::collections::BTreeMap;
use std::time::Duration;

use rand::distr::{Alphanumeric, SampleString};
use rand::{SeedableRng, rngs::SmallRng};
use serde_json::{Value, json};
use tallyproof_hunts::{
    Answerer, Batch, Book, Collector, Compiler, Counts, Limits, Outcome, Reply, Results, Sent,
    Spell, Stamp, Taken, Wait, answer_each,
};
use tallyproof_protocol::Leave;
use tallyproof_question::{Covered, Host, Record, Rows};
use tallyproof_registry::{AgentId, Bytes};

use self::world::World;

const LONG: Duration = Duration::from_secs(120);

impl World {
    fn results(&self, hunt: usize) -> RefMut<'_, Results> {
        self.hunts.all[hunt].borrow_mut()
    }

    /// Each match's value, read back from the saved batches.
    fn values(&self, hunt: usize) -> BTreeMap<usize, Option<Value>> {
        let matches = self.batches[hunt]
            .iter()
            .flat_map(|it| postcard::from_bytes::<Batch>(it).unwrap().matches);
        let value = |kept| self.results(hunt).texts.json(&kept).map(|it| it.parse().unwrap());
        matches.map(|it| (it.agent.index(), value(it.value))).collect()
    }

    fn set_facts(&mut self, host: usize, facts: Value) {
        let facts = serde_json::from_value(facts).unwrap();
        self.agents[host].0.set_host(Host::new("h", "s", "west", facts).into());
    }
}

/// Host 7 alone has a skimmer, and every host has `sh` twice.
fn programs(host: usize) -> Value {
    let names = (0..60).map(|it| format!("program-{}", (it * it + host % 13 * it) % 400));
    names.chain(["sh"; 2].map(Into::into)).chain((host == 7).then(|| "skimmer".into())).collect()
}

fn noise(bytes: usize, seed: usize) -> String {
    Alphanumeric.sample_string(&mut SmallRng::seed_from_u64(seed as u64), bytes)
}

#[test]
fn a_stack_has_every_hosts_value_and_count_though_its_collector_is_replaced() {
    for seed in 0..4 {
        let mut world = World::new((0..1000).map(|it| json!({"programs": programs(it)})), seed);
        world.start("true", Some("programs"));
        world.run(Duration::from_millis(500));
        world.results(0).drop_unsaved();
        world.collector = Collector::new(2);
        world.run(LONG);
        assert_eq!(world.values(0), (0..1000).map(|it| (it, Some(programs(it)))).collect());
        let results = world.results(0);
        let has = |text: &str| {
            (0..1000).filter(|&it| programs(it).to_string().contains(text)).count() as u64
        };
        assert!(results.texts.counts().step_by(20).all(|(count, text)| count == has(text)));
        assert!(results.texts.counts().any(|it| it == (1000, r#""sh""#)));
        assert_eq!(
            (results.texts.first_holders(r#""skimmer""#), results.signed),
            (&[AgentId(7)][..], 512)
        );
    }
}

#[test]
fn a_value_is_whole_up_to_64_kib_and_a_host_with_a_longer_one_or_none_still_matches() {
    let sizes = [0, 158, 159, 1000, 1100, 1140, 2280, 30_000, (64 << 10) - 2, (64 << 10) - 1];
    let mut values = Vec::from_iter(sizes.map(|it| json!(noise(it, it))));
    values.extend([
        json!(vec![7; 30_000]),
        json!([]),
        json!([[1], {"a": null}]),
        (0..9000).collect(),
    ]);
    values.push((0..2000).map(|it| noise(20, it)).collect());
    let facts = values.iter().map(|it| json!({"v": it})).chain([json!({})]);
    let mut world = World::new(facts, 0);
    world.start("true", Some("v"));
    world.run(LONG);
    let mut expected: BTreeMap<_, _> =
        (0..).zip(values.into_iter().map(Some).chain([None])).collect();
    expected.insert(sizes.len() - 1, None);
    assert!(world.values(0) == expected);
    let causes = Vec::from_iter(world.results(0).without_value.keys().cloned());
    assert!(causes.len() == 2 && causes.concat().contains("64 KiB"), "{causes:?}");
}

#[test]
fn a_host_that_lacks_a_scan_or_its_leave_stays_pending_and_holds_up_no_other_hunt() {
    let scan = |state| json!({"indicators": {}, "indicator_scans": {"x": {"state": state}}});
    let clean = json!({"indicators": {"x": false}});
    let mut world = World::new([json!({}), scan("pending"), scan("unreadable"), clean], 0);
    world.agents[3].0.set_leave(world.now, Leave::Lacking);
    (0..20).for_each(|_| world.start("indicators.x", None));
    world.start("true", None);
    world.run(Duration::from_secs(20));
    let waiting =
        [(0, Wait::Scan), (1, Wait::Scan), (3, Wait::Leave)].map(|it| (AgentId(it.0), it.1));
    assert_eq!(world.results(19).waiting, waiting.into());
    assert_eq!(world.results(20).counts(), Counts { matched: 3, pending: 1, ..Counts::default() });

    (0..2).for_each(|host| world.set_facts(host, json!({"indicators": {"x": true}})));
    world.agents[3].0.set_leave(world.now, Leave::Held);
    world.run(Duration::from_secs(30));
    assert_eq!(
        world.results(19).counts(),
        Counts { matched: 2, not_matched: 1, failed: 1, pending: 0 }
    );
}

#[test]
fn a_host_that_is_still_reading_a_fact_neither_fails_nor_goes_without_its_value() {
    let mut world = World::new([json!({})], 0);
    world.start("slow == 7", None);
    world.start("true", Some("slow"));
    world.run(Duration::from_secs(20));
    assert!((0..2).all(|hunt| world.results(hunt).waiting[&AgentId(0)] == Wait::Facts));
    world.set_facts(0, json!({"slow": 7}));
    world.run(Duration::from_secs(30));
    assert_eq!((world.results(0).matched.len(), &world.values(1)[&0]), (1, &Some(json!(7))));
}

#[test]
fn a_path_that_drops_long_replies_leaves_their_hosts_pending_and_unreached() {
    let mut world =
        World::new((0..20).map(|it| json!({"v": noise(if it == 7 { 900 } else { 9 }, it)})), 0);
    world.passes = |_, bytes| bytes < 600;
    world.start("true", Some("v"));
    world.run(Duration::from_secs(20));
    for _ in 0..20 {
        world.run(Duration::from_millis(700));
        assert_eq!(Vec::from_iter(&world.results(0).pending), [7]);
        assert_eq!(Vec::from_iter(world.collector.unreached()), [AgentId(7)]);
    }
    world.passes = |_, _| true;
    world.run(Duration::from_secs(30));
    assert_eq!(world.values(0)[&7], Some(json!(noise(900, 7))));
}

#[test]
fn a_silent_host_costs_a_few_bytes_a_second_however_many_hunts_it_owes() {
    let mut world = World::new([json!({})], 0);
    world.passes = |_, _| false;
    (0..100).for_each(|_| world.start("true", None));
    world.run(Duration::from_secs(20));
    world.bytes = [0; 2];
    world.run(LONG);
    assert!(world.bytes[0] < 60 * LONG.as_secs() as usize, "{:?}", world.bytes);
    world.passes = |_, _| true;
    world.run(Duration::from_secs(30));
    assert!((0..100).all(|hunt| world.results(hunt).matched.len() == 1));
}

#[test]
fn past_its_limits_a_hunt_keeps_each_match_and_names_those_whose_values_it_lacks() {
    let mut world = World::new((0..50).map(|it| json!({"v": ["all", it]})), 0);
    world.limits = Limits { different: 21, ..Limits::ONE_HUNT };
    world.start("true", Some("v"));
    world.run(LONG);
    let (values, results) = (world.values(0), world.results(0));
    let lacking = results.without_value.values().next().unwrap();
    assert_eq!((results.matched.len(), lacking.len()), (50, 30));
    for (host, value) in values {
        assert_eq!(value, (!lacking.contains(host as u32)).then(|| json!(["all", host])));
    }
}

#[test]
fn a_stolen_agent_changes_only_its_own_answer_and_gives_only_one() {
    let mut world = World::new((0..30).map(|it| json!({"programs": programs(it)})), 0);
    world.start("true", Some("programs"));
    let text = |json: &str| Outcome::Match(Sent::Text(json.into()), Some(Bytes([0; 64]).into()));
    let respelled = r#"["\u0073kimmer"]"#;
    let lies = [
        respelled,
        r#""a","skimmer""#,
        "[",
        r#"["sh","sh"]"#,
        &json!(noise(70_000, 0)).to_string(),
    ];
    for (host, lie) in (0..).zip(lies) {
        assert_eq!(world.results(0).take(AgentId(host), text(lie), <_>::default()), Taken::Done);
        world.results(0).take(AgentId(host), text(r#"["skimmer"]"#), <_>::default());
    }
    world.save();
    world.results(0).take(AgentId(0), text(r#"["skimmer"]"#), <_>::default());
    let forged = json!({"Hashed": {"shape": "List", "elements": [], "spelled": [], "check": "00".repeat(16)}});
    let forged = Outcome::Match(serde_json::from_value(forged).unwrap(), None);
    assert_eq!(world.results(0).take(AgentId(5), forged, <_>::default()), Taken::Again(Spell::All));
    world.run(LONG);
    assert!((5..30).all(|host| world.values(0)[&host] == Some(programs(host))));
    let results = world.results(0);
    let counts = BTreeMap::from_iter(results.texts.counts().map(|(count, text)| (text, count)));
    assert_eq!([counts[r#""skimmer""#], counts[r#""sh""#], results.signed as u64], [1, 26, 25]);
    assert_eq!(Vec::from_iter(results.without_value.values().flatten()), [0, 1, 2, 4]);
}

#[test]
fn elements_with_the_same_short_hash_are_told_apart() {
    // Among 240,000 elements, about 1,700 pairs share three bytes of their hashes.
    let value = |host: usize| {
        Value::from_iter((0..2000).map(|it| format!("element {it} of {}", host % 120)))
    };
    let mut world = World::new((0..240).map(|it| json!({"v": value(it)})), 0);
    world.passes = |host, _| host.0 < 120;
    world.start("true", Some("v"));
    world.run(LONG);
    world.passes = |_, _| true;
    world.run(LONG);
    assert!(world.values(0) == (0..240).map(|it| (it, Some(value(it)))).collect());
}

#[test]
fn a_hosts_period_reaches_back_to_before_the_hunt_began_however_late_it_answers() {
    struct Period;

    impl Record for Period {
        fn read(&self, _: &str, since_s: Option<u32>, rows: &mut Rows<'_>) -> Covered {
            rows.push_json(&json!({ "times": since_s }));
            Covered::All
        }
    }

    let mut world = World::new([json!({})], 0);
    let host = Host::clone(world.agents[0].0.host()).with_record(std::sync::Arc::new(Period));
    world.agents[0].0.set_host(host.into());
    world.start("seen.domains[0].times == 67", Some("seen.processes[0].times"));
    world.run(LONG);
    assert_eq!(world.values(0)[&0], Some(json!(67)));
}

#[test]
fn a_stolen_agent_cannot_fill_the_ledger_with_reasons_for_waiting() {
    let mut world = World::new([json!({})], 0);
    world.start("true", None);
    for wait in [Wait::List, Wait::Scan].repeat(50) {
        world.results(0).take(AgentId(0), Outcome::Waiting(wait), <_>::default());
        world.save();
    }
    assert!(world.batches[0].len() < 10);
    world.run(LONG);
    assert_eq!(world.results(0).matched.len(), 1);
}

#[test]
fn no_change_to_a_reply_of_hashes_gives_another_value() {
    let mut world = World::new((0..3000).map(|_| json!({"programs": programs(7)})), 0);
    world.passes = |host, _| host.0 == 0;
    world.start("true", Some("programs"));
    world.run(Duration::from_secs(5));
    let (_, ask) = world.hunts.asks(AgentId(1)).next().unwrap();
    let host =
        Answerer { agent: &world.agents[1].0, sign: &|_| Bytes([0; 64]), is_awaiting: &|_| false };
    let honest = answer_each(host, &mut Compiler::default(), &[ask]).remove(0);
    for bit in 0..8 * honest.len() {
        let mut changed = honest.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        for answer in Reply::unpack(&changed).unwrap_or_default().answers {
            world.results(0).take(AgentId(1 + bit as u32), answer.outcome, <_>::default());
        }
    }
    world.save();
    let values = Vec::from_iter(world.values(0).into_values().flatten());
    assert!(values.len() > 512 && values.iter().all(|it| *it == programs(7)));
}

#[test]
fn a_recorded_reply_passes_for_no_later_request_of_any_collector() {
    for collector in [None, Some(7)] {
        let mut world = World::new([json!({"skimmer": false})], 0);
        world.start("skimmer", None);
        let (terms, first_ms) = (world.results(0).terms.clone(), world.now);
        world.run(LONG);
        let recorded = std::mem::take(&mut world.replies);

        // The host is asked again, and its true replies are lost. A new collector's clock starts afresh.
        world.hunts.all[0] =
            Results::new(terms.clone(), terms.tags(&<_>::default()), <_>::default(), [0].into())
                .into();
        world.set_facts(0, json!({"skimmer": true}));
        world.passes = |_, _| false;
        if let Some(id) = collector {
            (world.collector, world.now) = (Collector::new(id), first_ms);
        }
        for _ in 0..200 {
            world.run(Duration::from_millis(5));
            recorded.iter().for_each(|it| _ = world.collector.receive(world.now, it, &world.hunts));
        }
        world.passes = |_, _| true;
        world.run(LONG);
        assert_eq!(world.results(0).counts(), Counts { matched: 1, ..Counts::default() });
    }
}

#[test]
fn a_reply_is_dated_by_its_request_however_late_it_is_read() {
    let mut world = World::new([json!({})], 0);
    world.start("false", None);
    world.run(Duration::from_millis(10));
    world.hunts.now_s += 3600;
    world.run(LONG);
    assert_eq!(*world.hunts.asked_s.borrow(), [6]);

    let host =
        Answerer { agent: &world.agents[0].0, sign: &|_| Bytes([0; 64]), is_awaiting: &|_| false };
    let reply = answer_each(host, &mut Compiler::default(), &[Stamp(5000).ask()]).remove(0);
    let answered = Reply::unpack(&reply).unwrap().answers[0].hunt;
    assert_eq!([5100, 9000].map(|it| Stamp::read(answered, it)), [Some(Stamp(5000)), None]);
}

#[test]
fn a_host_that_is_far_slower_than_its_store_gets_through() {
    for seed in 0..10 {
        let mut world = World::new((0..100).map(|_| json!({})), seed);
        world.delay = |host| Duration::from_secs(if host.0 == 99 { 3 } else { 0 });
        world.start("true", None);
        world.run(Duration::from_secs(40));
        assert_eq!(world.results(0).matched.len(), 100, "seed {seed}");
    }
}
