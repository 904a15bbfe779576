//! Monitors through long histories on a clock of the test's own. Each check is read from a real ledger
//! and saved to it, with nothing kept in between, as if every one had a new leader.

mod calls;

use std::sync::Arc;

use jiff::{SignedDuration, Timestamp};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::json;
use tallyproof_access::tokens::TokenStore;
use tallyproof_api::monitor::{AlarmState, BlindSpot, DeliveryState, Event, EventType, Health};
use tallyproof_api::token::{Role, Token};
use tallyproof_asking::fact_names::FactNames;
use tallyproof_ledger::Change;
use tallyproof_membership::{keys::KeyFiles, registry::Fleet, restore::mark::Mark};
use tallyproof_registry::{AgentId, Bytes, Registry, SecretKey, Settings};
use tallyproof_serving::config::QuerierConfig;
use tallyproof_serving::outbound::Outbound;
use tallyproof_serving::testing::lone_ledger;
use tallyproof_sketch::{AgentSet, Coverage, Cutoff, HostCounts, HostSets, ListVersion, Statement};
use tallyproof_tables as tables;

use self::Says::*;
use super::draft::Draft;
use super::heard::Heard;
use super::memory::{Memory, Sighting};
use super::state::{self, LONGEST_BLIND, State};
use super::stored::{DEFINITIONS, Definition, EVENTS, STATES, numbered, read};
use super::verdicts::Verdicts;
use super::webhook::Webhooks;

const HOSTS: usize = 100;

#[derive(Clone, Copy, PartialEq)]
enum Says {
    Yes,
    No,
    Fails,
    Lacks,
    Off,
    Nothing,
    Away,
}

struct World {
    _directory: tempfile::TempDir,
    names: FactNames,
    fleet: Fleet,
    webhooks: Webhooks,
    now: Timestamp,
    list_version: u32,
    /// The hosts whose no cannot be believed.
    doubted: Vec<u32>,
    unheard_stores: Vec<String>,
}

fn key() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

/// The first hosts say these things, and all the others `rest`.
fn fleet_where(first: &[Says], rest: Says) -> Option<[Says; HOSTS]> {
    Some(std::array::from_fn(|at| *first.get(at).unwrap_or(&rest)))
}

impl World {
    async fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let ledger = lone_ledger(directory.path(), Change::new()).await;
        let mut registry = Registry::new(key().public(), Settings::default());
        let store = registry.add_store("s0".into());
        for n in 0..HOSTS {
            registry.add_agent(format!("h{n}"), "west".into(), store, key().public());
        }
        let keys = KeyFiles { first_fleet_key: key(), querier_keys: vec![key()] };
        let fleet = Fleet::new(ledger.clone(), keys, registry.into(), Default::default());
        let sample = include_str!("../../../packaging/config/querier.toml");
        let config: Arc<QuerierConfig> = Arc::new(toml::from_str(sample).unwrap());
        let outbound = Outbound::new(&config).unwrap();
        let webhooks = Webhooks::new(outbound, Default::default(), String::new());
        let (names, now) = (FactNames { ledger, config }, Timestamp::UNIX_EPOCH);
        let (list_version, doubted, unheard_stores) = (1, Vec::new(), Vec::new());
        let _directory = directory;
        let world =
            Self { _directory, names, fleet, webhooks, now, list_version, doubted, unheard_stores };
        world.reword(0).await;
        world
    }

    async fn reword(&self, port: u32) {
        self.set(json!({ "where": format!("{port} in ports"), "every_s": 86_400 })).await;
    }

    async fn set(&self, new: serde_json::Value) {
        let (ledger, by) = (&self.names.ledger, Token::new("ann".into(), Role::Admin));
        let tokens = TokenStore::new(ledger.clone(), String::new());
        super::set(ledger, &tokens, &by, "m", serde_json::from_value(new).unwrap()).await.unwrap();
    }

    fn state(&self) -> State {
        read(&self.names.ledger, "m").unwrap().unwrap().state
    }

    /// What every reader of the monitor is given.
    fn shown(&self) -> (Health, Option<BlindSpot>) {
        let ledger = &self.names.ledger;
        let monitor = read(ledger, "m").unwrap().unwrap().view(ledger, Role::Reader).unwrap();
        assert_eq!(monitor.badges[0].words == "OK", monitor.blind_spot.is_none());
        (monitor.health, monitor.blind_spot)
    }

    async fn commit(&self, change: Change) {
        tables::commit(&self.names.ledger, change, "").await.unwrap();
    }

    async fn note_a_restore(&self, name: &str) {
        self.commit(Change::new().put(tables::RESTORES, name, Vec::new())).await;
    }

    /// Whether the alarm is over after three checks like this.
    async fn recovers_on(&mut self, first: &[Says]) -> bool {
        for _ in 0..3 {
            self.check(1, fleet_where(first, No)).await;
        }
        self.state().alarm() == AlarmState::Ok
    }

    /// Checks the monitor this much later. With no `fleet`, its question is refused.
    async fn check(&mut self, after_s: i64, fleet: Option<[Says; HOSTS]>) -> Vec<EventType> {
        self.now += SignedDuration::from_secs(after_s);
        let (ledger, at) = (&self.names.ledger, self.now);
        let monitor = &read(ledger, "m").unwrap().unwrap();
        let saved = Memory::read(ledger, "m").unwrap();
        let draft = match fleet {
            None => Draft::refused(monitor, state::refused(at, "overloaded".into()), saved.clone()),
            Some(fleet) => {
                let statement = self.statement(&monitor.definition.expression, &fleet);
                let (registry, members) = (self.fleet.registry(), (0..HOSTS as u32).map(AgentId));
                let members = Vec::from_iter(members);
                let answer = &statement.clone().conclude(&registry, &members, &key()).0;
                let doubted = self.doubted.iter().copied().map(AgentId).collect();
                let verdicts = Verdicts { statement, registry, lists: Vec::new(), doubted };
                let (verdicts, heard_since_restore) =
                    Heard::default().note(ledger, verdicts).await.unwrap();
                let turned_away = Vec::new();
                let sighting =
                    Sighting { at, monitor, answer, verdicts, turned_away, heard_since_restore };
                let found = saved.clone().take_in(sighting, &self.fleet);
                Draft::answered(monitor, found, answer, &self.names).await
            }
        };
        let outcome = draft.update(ledger).unwrap();
        let events = outcome.events.clone();
        outcome.commit(&saved, ledger, &self.webhooks).await.unwrap();
        events
    }

    fn statement(&self, expression: &str, fleet: &[Says]) -> Statement {
        let set = |kinds: &[Says]| -> AgentSet {
            (0..).map(AgentId).zip(fleet).filter(|it| kinds.contains(it.1)).map(|it| it.0).collect()
        };
        let count = |kinds: &[Says]| set(kinds).len() as u32;
        let (heard, failed) = (count(&[Yes, No, Fails, Lacks]), count(&[Fails, Lacks]));
        let [unheard, away, switched_off] = [Nothing, Away, Off].map(|it| count(&[it]));
        let scope = HostCounts { heard, unheard, away, switched_off };
        // A fleet that is all switched off would be suspect, so others are on outside the scope.
        let others = if switched_off as usize == HOSTS { 1000 } else { 0 };
        let whole = HostCounts { heard: heard + others, ..scope };
        let (registry, version) = (self.fleet.registry(), self.list_version);
        let mut statement: Statement = serde_json::from_value(json!({
            "version": 4, "id": Bytes([2; 16]), "where": expression, "query": "",
            "asked_at": self.now, "answered_at": self.now, "registry_version": registry.version,
            "tolerance": tallyproof_sketch::Tolerance::from(registry.settings),
            "reads_indicators": false, "complete": true, "rank_key": Bytes([3; 16]),
            "hosts": HostSets {
                matched: set(&[Yes]), failed: set(&[Fails, Lacks]), lacking: set(&[Lacks]),
                unheard: set(&[Nothing]), switched_off: set(&[Off]), away: set(&[Away]),
                ..HostSets::default()
            },
            "coverage": Coverage {
                fleet: whole, scope, matched: count(&[Yes]), failed, failed_in_scope: failed,
                lacking_in_scope: count(&[Lacks]), ..Coverage::default()
            },
            "cutoff": Cutoff::ALL, "complement_cutoff": Cutoff::ALL, "witnesses": [], "withheld": [],
            "not_awaited": set(&[]), "unheard_examples": [], "silent_matches": set(&[]),
            "hidden_matches": set(&[]), "switched_off_matches": set(&[]),
            "unheard_stores": self.unheard_stores, "proofs": [], "suspected_relays": [],
        }))
        .unwrap();
        statement.lists =
            vec![ListVersion { name: "feed".into(), version, digest: Bytes([4; 16]) }];
        statement
    }
}

#[tokio::test]
async fn a_list_that_never_arrives_stops_a_monitor_whatever_else_goes_wrong_meanwhile() {
    for other in [fleet_where(&[], Lacks), fleet_where(&[], Nothing), None] {
        let mut world = World::new().await;
        world.check(0, fleet_where(&[], No)).await;
        for fleet in [fleet_where(&[], Lacks), other, fleet_where(&[], Lacks)] {
            assert_eq!(world.check(100, fleet).await, []);
        }
        assert_eq!(world.check(100, fleet_where(&[], Lacks)).await, [EventType::Stopped]);
        assert!(!world.state().last_check.unwrap().awaits_list);
    }
}

#[tokio::test]
async fn hosts_that_lack_a_list_do_not_excuse_a_question_that_fails_on_the_others() {
    for lacking in [1, 10] {
        let (mut world, fleet) = (World::new().await, fleet_where(&vec![Lacks; lacking], Fails));
        world.check(1, fleet).await;
        assert_eq!(world.check(1, fleet).await, [EventType::Stopped]);
    }
}

#[tokio::test]
async fn a_daily_monitor_asks_again_within_the_hour_while_stores_are_closed() {
    let mut world = World::new().await;
    for (fleet, is_due) in [([No, No], false), ([Off, No], true), ([Off, Off], true)] {
        world.check(0, fleet_where(&fleet[..1], fleet[1])).await;
        let later = world.now + SignedDuration::from_hours(1);
        assert_eq!(world.state().is_due(86_400, 0, later), is_due);
    }
}

#[tokio::test]
async fn an_alarm_whose_list_keeps_changing_ends_only_once_all_have_said_no_to_one_version() {
    let mut world = World::new().await;
    world.check(0, fleet_where(&[Yes], No)).await;
    for hour in 1..30 {
        world.list_version += 1;
        world.check(3600, fleet_where(&[[Off, No], [No, Off]][hour % 2], No)).await;
        assert!(world.state().firing_since.is_some(), "{hour}");
    }
    assert!(world.recovers_on(&[Off, No]).await);
}

#[tokio::test]
async fn noes_that_an_earlier_release_kept_across_versions_of_a_list_end_no_alarm() {
    let mut world = World::new().await;
    for first in [[Yes, No], [No, Off], [No, Off]] {
        world.check(1, fleet_where(&first, No)).await;
    }
    let mut state = json!(world.state());
    (state["has_older_noes"], state["owes_health"]) = (json!(true), json!(false));
    world.commit(Change::new().put(STATES, "m", tables::encode(&state))).await;
    assert!(!world.recovers_on(&[Off, No]).await);
}

#[tokio::test]
async fn a_monitor_is_ok_only_while_its_last_check_shows_that() {
    use BlindSpot::*;
    use Health::*;
    let mut world = World::new().await;
    world.now = Timestamp::now();
    assert_eq!(world.shown(), (Stopped, Some(NotChecked)));
    for (fleet, shown) in [
        (fleet_where(&[], Off), (Stopped, Some(HostsOff))),
        (fleet_where(&[], Off), (Stopped, Some(HostsOff))),
        (fleet_where(&[], No), (Verified, None)),
        (fleet_where(&[], Off), (Verified, Some(HostsOff))),
        (fleet_where(&[], Lacks), (Verified, Some(AwaitingList))),
        (fleet_where(&[], No), (Verified, None)),
        (fleet_where(&[Nothing; 50], No), (Suspect, Some(SuspectAnswers))),
        (fleet_where(&[], No), (Verified, None)),
        (None, (Stopped, Some(NoAnswers))),
        (fleet_where(&[Fails], No), (Verified, Some(Warning))),
    ] {
        assert_eq!(world.check(0, fleet).await, []);
        assert_eq!(world.shown(), shown);
    }
    world.reword(1).await;
    assert_eq!(world.shown(), (Stopped, Some(NotChecked)));

    world.set(json!({ "where": "1 in ports", "every_s": 86_400, "above": 1 })).await;
    world.check(0, fleet_where(&[Yes], No)).await;
    assert_eq!(world.shown(), (Verified, None));
    world.reword(1).await;
    assert_eq!(world.shown(), (Stopped, Some(NotChecked)), "its threshold is now under its count");
}

#[tokio::test]
async fn a_question_that_fails_from_the_start_is_never_shown_as_healthy() {
    let mut world = World::new().await;
    world.now = Timestamp::now();
    for _ in 0..3 {
        world.check(0, fleet_where(&[], Fails)).await;
        assert_eq!(world.shown(), (Health::Stopped, Some(BlindSpot::NoAnswers)));
    }
}

/// A large fleet always has one, so an event for it would mask those for suspect answers.
#[tokio::test]
async fn a_monitor_that_lacks_a_whole_store_is_not_ok_and_names_it_and_calls_nobody() {
    let mut world = World::new().await;
    (world.now, world.unheard_stores) = (Timestamp::now(), vec!["s7".into()]);
    for _ in 0..3 {
        assert_eq!(world.check(0, fleet_where(&[Nothing], No)).await, []);
        assert_eq!(world.shown(), (Health::Suspect, Some(BlindSpot::StoresUnheard)));
    }
    assert!(world.state().warnings.concat().contains("s7"));
}

#[tokio::test]
async fn a_stored_question_that_would_now_be_refused_can_fire_and_is_never_ok_and_never_recovers() {
    let mut world = World::new().await;
    world.now = Timestamp::now();
    world.check(0, fleet_where(&[], No)).await;
    let old = read(&world.names.ledger, "m").unwrap().unwrap().definition;
    let old = Definition { expression: "'sleep' in processes || 0 in ports".into(), ..old };
    world.commit(Change::new().put(DEFINITIONS, "m", tables::encode(&old))).await;
    assert_eq!(world.shown(), (Health::Suspect, Some(BlindSpot::FaultyQuestion)));
    assert_eq!(world.check(0, fleet_where(&[Yes], No)).await, [EventType::Firing]);
    assert_eq!(world.check(0, fleet_where(&[], No)).await, [EventType::Suspect]);
    assert!(!world.recovers_on(&[]).await);
}

#[tokio::test]
async fn the_no_of_a_host_that_is_in_doubt_neither_retracts_a_match_nor_ends_an_alarm() {
    for (doubted, state) in [(0, AlarmState::Firing), (1, AlarmState::Clearing)] {
        let mut world = World::new().await;
        world.check(1, fleet_where(&[Yes], No)).await;
        world.doubted = vec![doubted];
        world.recovers_on(&[]).await;
        assert_eq!(world.state().alarm(), state);
        world.doubted.clear();
        assert!(world.recovers_on(&[]).await);
    }
}

#[tokio::test]
async fn a_host_that_is_away_is_excused_from_a_new_alarm_only_if_it_was_heard_since_the_restore() {
    let mut world = World::new().await;
    for (restore, meanwhile, is_excused) in
        [(None, Away, true), (Some("a"), Away, false), (None, No, true), (Some("b"), Away, false)]
    {
        if let Some(name) = restore {
            world.note_a_restore(name).await;
        }
        assert!(world.recovers_on(&[No, meanwhile]).await || meanwhile == Away);
        world.check(1, fleet_where(&[Yes, Away], No)).await;
        assert_eq!(world.recovers_on(&[No, Away]).await, is_excused, "{restore:?}");
    }
}

#[tokio::test]
async fn no_excuse_and_no_no_from_before_a_restore_ends_an_alarm() {
    for (history, later) in [([Away, No], Away), ([No, Off], Off)] {
        for is_restored in [false, true] {
            let mut world = World::new().await;
            world.check(1, fleet_where(&[Yes, history[0]], No)).await;
            world.check(1, fleet_where(&[No, history[0], history[1]], No)).await;
            if is_restored {
                world.note_a_restore("a").await;
                world.check(1, None).await;
            }
            assert_eq!(world.recovers_on(&[No, later]).await, !is_restored);
        }
    }
}

#[tokio::test]
async fn no_alarm_ends_on_a_no_to_an_earlier_version_however_long_it_has_been_clearing() {
    let mut world = World::new().await;
    for first in [[Yes, No], [No, Off], [No, Off]] {
        world.check(1, fleet_where(&first, No)).await;
    }
    world.list_version += 1;
    for after_s in [86_400, 1] {
        let events = world.check(after_s, fleet_where(&[Off], No)).await;
        assert_eq!(events, [], "recovered on a no to an earlier version");
    }
}

#[tokio::test]
async fn a_match_that_was_ruled_out_is_new_when_it_is_back() {
    let mut world = World::new().await;
    world.check(1, fleet_where(&[Yes; 4], No)).await;
    world.set(json!({ "where": "0 in ports && host != 'h0'" })).await;
    world.check(1, fleet_where(&[No, Yes, Yes, Yes], No)).await;
    world.reword(0).await;
    world.check(1, fleet_where(&[Yes; 4], No)).await;
    assert_eq!(world.state().last_check.unwrap().new_matches, 1);
}

#[tokio::test]
async fn a_quiet_monitor_keeps_its_silent_matches_unless_it_is_given_an_unrelated_question() {
    for (old, new, fires) in [
        ("'a' in signatures", "'b' in signatures", false),
        ("'a' in signatures", "4444 in ports", false),
        ("'a' in signatures", "'a' in signatures && 4444 in ports", true),
        ("'a' in signatures", "'b' in signatures || 'a' in signatures", true),
        ("'ab' in signatures", "signatures.exists(s, s.contains('b'))", true),
        ("'a' in signatures && 1 in ports", "'a' in signatures && bad", true),
        ("patch in ['a', 'b', 'c']", "patch in ['d', 'e', 'c']", true),
        ("patch in ['a', 'b', 'c']", "patch in ['d', 'e', 'f']", false),
        ("1 in ports || 2 in ports || 3 in ports", "4 in ports || 2 in ports || 5 in ports", true),
        ("1 in ports || 2 in ports || 3 in ports", "4 in ports || 5 in ports || 6 in ports", false),
        ("role in ['a', 'b'] && n in [1, 2]", "role in ['c', 'a'] && n in [2, 3]", true),
        ("role.matches('^(aa|xx|bb)$')", "role.matches('^(cc|xx|dd)$')", true),
        ("role.matches('^Skimmer')", "role.matches('^Miner')", false),
        ("host.matches('^h') && 1 in ports", "host.matches('^h') && 2 in ports", false),
        ("n < 9", "n < 3", true),
        ("true", "true ", true),
    ] {
        let mut world = World::new().await;
        world.set(json!({ "where": old, "above": 1 })).await;
        world.check(1, fleet_where(&[Yes], No)).await;
        world.set(json!({ "where": new, "above": 1 })).await;
        let events = world.check(1, fleet_where(&[Off, Yes], No)).await;
        assert_eq!(events == [EventType::Firing], fires, "{old} became {new}");
    }
}

#[tokio::test]
async fn trouble_that_began_since_the_backup_is_said_to_be_over_after_a_restore() {
    let mut world = World::new().await;
    world.check(1, fleet_where(&[], No)).await;
    let backup = Change::new().put(STATES, "m", tables::encode(&world.state()));
    world.check(1, fleet_where(&[Nothing; 50], No)).await;
    assert_eq!(world.check(1, fleet_where(&[Nothing; 50], No)).await, [EventType::Suspect]);
    for change in [backup, Change::new().put(tables::RESTORES, "first", Vec::new())] {
        tables::commit(&world.names.ledger, change, "").await.unwrap();
    }
    world.check(1, fleet_where(&[], No)).await;
    let events = world.check(1, fleet_where(&[], No)).await;
    assert_eq!(events, [EventType::Resumed], "the webhook's last word is `suspect`");
}

#[tokio::test]
async fn a_resumed_that_was_given_up_is_sent_again() {
    let mut world = World::new().await;
    world.set(json!({ "where": "0 in ports", "webhook": "http://127.0.0.1:9" })).await;
    for fleet in [None, None, fleet_where(&[], No), fleet_where(&[], No)] {
        world.check(1, fleet).await;
    }
    let key = numbered("m", 1);
    let mut resumed: Event = tables::get(&world.names.ledger, EVENTS, &key).unwrap().unwrap();
    resumed.delivery.as_mut().unwrap().state = DeliveryState::Failed;
    world.commit(Change::new().put(EVENTS, &key, tables::encode(&resumed))).await;
    assert_eq!(world.check(1, fleet_where(&[], No)).await, [EventType::Resumed]);
    assert_eq!(world.check(1, fleet_where(&[], No)).await, []);
}

async fn firing_at_a_webhook_that_hangs_up() -> World {
    let receiver = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let webhook = format!("http://{}", receiver.local_addr().unwrap());
    std::thread::spawn(move || receiver.incoming().for_each(drop));
    let mut world = World::new().await;
    world.set(json!({ "where": "0 in ports", "webhook": webhook })).await;
    world.check(1, fleet_where(&[Yes], No)).await;
    world
}

#[tokio::test]
async fn no_host_is_named_to_a_webhook_whose_removal_a_restore_may_have_lost() {
    let world = firing_at_a_webhook_that_hangs_up().await;
    for tokens_known in [false, true] {
        world.commit(Mark { tokens_known, ..Mark::new(0) }.write(Change::new())).await;
        let ledger = &world.names.ledger;
        super::delivery::attempt(ledger, &world.webhooks, "m").await.ok();
        let event: Event = tables::get(ledger, EVENTS, &numbered("m", 0)).unwrap().unwrap();
        assert_eq!(event.delivery.unwrap().attempts, u32::from(tokens_known));
    }
}

#[tokio::test]
async fn a_call_that_has_hardly_been_tried_is_not_given_up_however_old_its_event_seems() {
    let world = firing_at_a_webhook_that_hangs_up().await;
    let (ledger, key) = (&world.names.ledger, numbered("m", 0));
    let event = || tables::get::<Event>(ledger, EVENTS, &key).unwrap().unwrap();
    for (attempts, state) in [(1, DeliveryState::Pending), (400, DeliveryState::Failed)] {
        let mut old = event();
        old.payload.timestamp -= SignedDuration::from_hours(48);
        old.delivery.as_mut().unwrap().attempts = attempts;
        let change = Change::new().put(EVENTS, &key, tables::encode(&old));
        tables::commit(ledger, change, "").await.unwrap();
        super::delivery::attempt(ledger, &world.webhooks, "m").await.unwrap();
        assert_eq!(event().delivery.unwrap().state, state);
    }
}

#[tokio::test]
async fn no_history_leaves_a_blind_monitor_healthy_or_ends_an_alarm_without_the_noes() {
    let (mut recoveries, mut blind_checks) = (0, 0);
    for seed in 0..6 {
        let (mut world, mut rng) = (World::new().await, StdRng::seed_from_u64(seed));
        let (mut blind_since, mut has_said_no, mut rest) = (None, [false; HOSTS], No);
        for step in 1..200 {
            match rng.random_range(0..25) {
                0 => {
                    world.reword(step).await;
                    has_said_no.fill(false);
                }
                1 => (world.list_version, has_said_no) = (step + 1, [false; HOSTS]),
                2..6 => rest = *[No, No, No, Lacks, Lacks, Fails].choose(&mut rng).unwrap(),
                _ => {}
            }
            let moods =
                [[No; 6], [No, No, Off, Off, Off, Off], [No, No, Yes, Fails, Lacks, Nothing]];
            let first = [(); 2].map(|()| *moods.as_flattened().choose(&mut rng).unwrap());
            let fleet = fleet_where(&first, if rng.random_bool(0.1) { Nothing } else { rest });
            let fleet = fleet.filter(|_| rng.random_bool(0.9));
            let events = world.check(rng.random_range(1..120), fleet).await;

            for (says, no) in fleet.iter().flatten().zip(&mut has_said_no) {
                *no = *says == No || *no && *says != Yes;
            }
            if events.contains(&EventType::Recovered) {
                recoveries += 1;
                assert_eq!(has_said_no, [true; HOSTS], "seed {seed}, step {step}");
            }
            let is_blind = fleet.is_none_or(|it| it[HOSTS - 1] != No);
            blind_since = is_blind.then(|| blind_since.unwrap_or(world.now));
            if blind_since.is_some_and(|it| world.now.duration_since(it) >= LONGEST_BLIND) {
                blind_checks += 1;
                assert_ne!(
                    world.state().told.0,
                    Some(Health::Verified),
                    "seed {seed}, step {step}"
                );
            }
        }
    }
    assert!(recoveries > 5 && blind_checks > 50, "{recoveries}, {blind_checks}");
}
