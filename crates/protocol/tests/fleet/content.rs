//! Handing content to every host: what it costs an uplink, and what relays and hosts can spoil.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::mpsc::Receiver,
    time::Duration,
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyproof_protocol::{
    Agent,
    content::{Catalogue, Cover, Downloaded, Entry, Label, Purpose, id_of, sealed_bytes},
    wire::{Call, FromAgent, Hint, Kind, LinkKey, Stock, ToAgent},
};
use tallyproof_registry::StoreId;

use crate::{
    interception::Sent,
    world::{World, key, ms, port},
};

const HOSTS: usize = 100;
/// Three segments, and ten hosts that are on none.
const COPIES: usize = 13;

/// One store, and what its queriers would serve over HTTPS.
struct Store {
    world: World,
    items: Vec<Vec<u8>>,
    version: u64,
    pieces: BTreeMap<Label, Vec<u8>>,
    /// How many downloads hosts have made.
    downloads: usize,
}

fn noise(bytes: usize) -> Vec<u8> {
    StdRng::seed_from_u64(bytes as u64).random_iter().take(bytes).collect()
}

fn is_piece(sent: Sent<'_>) -> bool {
    matches!(sent.message(Kind::ToAgent), Some(ToAgent::Piece { .. }))
}

impl Store {
    fn new(seed: u64) -> Self {
        let mut world = World::with_stores(HOSTS, 1, 12, 3, seed);
        (10..HOSTS).for_each(|n| world.plug(n, n as u32 % 3));
        Self::of(world)
    }

    fn of(mut world: World) -> Self {
        world.wait(3);
        Self { world, items: Vec::new(), version: 0, pieces: BTreeMap::new(), downloads: 0 }
    }

    /// Puts just these in force, and has a sweep say so, as in a fleet of 400,000.
    fn publish(&mut self, items: &[&[u8]]) {
        self.version += 1;
        let entries = items.iter().map(|it| Entry::of(it, Purpose::REFERENCE)).collect();
        let catalogue = Catalogue { version: self.version, entries };
        let (edition, listing) = (catalogue.edition(), catalogue.to_bytes());
        let seal = |(id, bytes)| {
            let cover = Cover::under(&key(0), id);
            (cover.label, cover.seal(&key(0), bytes))
        };
        let named = items.iter().map(|&it| (id_of(it), it)).chain([(edition.id(), &*listing)]);
        (self.pieces, self.items) =
            (named.map(seal).collect(), items.iter().map(|it| it.to_vec()).collect());
        self.world.querier.set_content(self.world.now, Hint::new(edition, 400_000));
        self.world.submit("n < 0").unwrap();
    }

    fn serve(&mut self) {
        let now = self.world.now;
        for supply in self.world.relays.iter_mut().map(|it| it.supply()) {
            for label in supply.lacking() {
                self.pieces
                    .get(&label)
                    .into_iter()
                    .for_each(|it| supply.add(now, label, it.clone()));
            }
        }
        for agent in &mut self.world.agents {
            let Some((_, wanted)) = agent.next_download().filter(|it| it.0 <= now) else {
                continue;
            };
            let parcel = self.pieces.get(&wanted.label()).map(|it| wanted.open(it).unwrap());
            agent.take_download(now, wanted, parcel.map_or(Downloaded::Unknown, Downloaded::Got));
            self.downloads += 1;
        }
    }

    fn pass(&mut self, time: Duration) {
        for _ in 0..time.as_millis() / 20 {
            self.world.pass(ms(20));
            self.serve();
        }
    }

    fn holders(&self) -> usize {
        let has = |agent: &Agent, item: &Vec<u8>| {
            agent.content().get(&id_of(item)).inspect(|it| assert!(***it == **item)).is_some()
        };
        self.world.agents.iter().filter(|it| self.items.iter().all(|item| has(it, item))).count()
    }

    #[track_caller]
    fn all_have_it_within(&mut self, seconds: u64) {
        let start = self.world.now;
        while self.holders() < HOSTS {
            assert!((self.world.now - start).as_secs() < seconds, "{} have it", self.holders());
            self.pass(ms(100));
        }
        println!("all had it after {:?}", self.world.now - start);
    }

    /// The size of each piece that relays send from now on.
    fn tap_pieces(&mut self) -> Receiver<usize> {
        self.world.tap(|sent| is_piece(sent).then(|| sent.frame().sweep.len()))
    }
}

#[test]
fn an_item_crosses_the_uplink_once_for_each_segment_and_no_relay_can_read_it() {
    for seed in 0..5 {
        let (mut store, item) = (Store::new(seed), b"203.0.113.7 ".repeat(3000));
        let pieces = store.tap_pieces();
        let secrets = [item[..12].to_vec(), id_of(&item).0[..8].to_vec()];
        store.world.drop_if(move |sent| {
            let shows =
                |secret: &Vec<u8>| sent.datagram.bytes.windows(secret.len()).any(|it| it == secret);
            assert!(!secrets.iter().any(shows));
            false
        });
        store.publish(&[&item]);
        store.all_have_it_within(12);
        // Loss alone makes it 1.25.
        let copies = pieces.try_iter().sum::<usize>() as f64 / sealed_bytes(item.len()) as f64;
        assert!(copies < 1.6 * COPIES as f64 && store.downloads == 0, "{copies}");
    }
}

#[test]
fn questions_on_a_narrow_uplink_wait_little_longer_while_it_carries_a_large_item() {
    let mut store = Store::new(10);
    store.world.narrow(0, 1000);
    store.world.warm_up();
    // Once there is an item, only the questions that are asked while a host lacks it count.
    let median_wait = |store: &mut Store| {
        let mut waits = Vec::from_iter((0..41).map_while(|_| {
            store.pass(ms(400));
            let counts = store.items.is_empty() || store.holders() < HOSTS;
            counts.then(|| store.world.time("n < 7", 7))
        }));
        assert!(waits.len() > 20);
        waits.sort_unstable();
        waits[waits.len() / 2]
    };
    let before = median_wait(&mut store);
    store.publish(&[&noise(800_000)]);
    let meanwhile = median_wait(&mut store);
    assert!(meanwhile < before.mul_f64(1.2), "{before:?}, and then {meanwhile:?}");
    store.all_have_it_within(60);
    assert_eq!(store.downloads, 0);
}

#[test]
fn a_link_that_drops_its_excess_with_no_delay_is_not_kept_full() {
    let mut store = Store::new(11);
    let (pieces, mut free_at) = (store.tap_pieces(), store.world.now);
    store.world.drop_if(move |sent| {
        let is_full = is_piece(sent) && free_at - sent.now > ms(100);
        if is_piece(sent) && !is_full {
            free_at = free_at.max(sent.now) + ms(10);
        }
        is_full
    });
    store.publish(&[&noise(300_000)]);
    store.all_have_it_within(120);
    let copies = pieces.try_iter().sum::<usize>() / sealed_bytes(300_000);
    assert!(copies < 5 * COPIES / 2, "{copies}");
}

#[test]
fn hosts_turn_from_a_relay_that_is_dead_withholds_trickles_or_alters() {
    for (seed, hostile) in (20..).zip([1, 3]) {
        for way in ["dead", "withholds", "trickles", "alters"] {
            let mut store = Store::new(seed);
            let mut ports = Vec::from_iter(store.world.store_relays(0).into_iter().map(port));
            ports.sort_unstable();
            ports.truncate(hostile);
            let mut rng = StdRng::seed_from_u64(seed);
            store.world.meddle(move |sent, out| match (way, sent.message(Kind::ToAgent)) {
                _ if !ports.contains(&sent.from) => sent.pass(out),
                ("dead", Some(ToAgent::Queued { .. })) => {}
                ("trickles", _) if rng.random_bool(0.005) => sent.pass(out),
                ("alters", Some(ToAgent::Piece { .. })) => {
                    let mut bytes = sent.datagram.bytes.to_vec();
                    let at = bytes.len() - rng.random_range(1..=sent.frame().sweep.len());
                    bytes[at] ^= 1 << rng.random_range(0..8);
                    out.push(sent.datagram.to, &bytes, 1);
                }
                (_, Some(ToAgent::Piece { .. })) => {}
                _ => sent.pass(out),
            });
            store.publish(&[&noise(40_000)]);
            store.all_have_it_within(if hostile == 1 { 30 } else { 130 });
            // A host that has downloaded it passes it on to its segment.
            assert!(store.downloads <= hostile * COPIES, "{way}: {}", store.downloads);
        }
    }
}

#[test]
fn a_segment_gets_an_item_though_its_source_dies_or_only_pretends() {
    let mut store = Store::new(30);
    let sources = store.world.tap(|sent| is_piece(sent).then(|| sent.to()));
    store.publish(&[&noise(200_000)]);
    store.pass(ms(4000));
    let first = store.world.agent_port(10);
    let dead = BTreeSet::from_iter(sources.try_iter().filter(|&it| it >= first));
    assert!(store.holders() < HOSTS / 2 && dead.len() >= 3);
    let left = HOSTS - dead.len();
    store.world.drop_if(move |sent| dead.contains(&sent.from));
    store.pass(ms(25_000));
    assert!(store.holders() >= left && store.downloads == 0, "{}", store.holders());

    let mut store = Store::new(31);
    store.publish(&[&noise(40_000)]);
    let lan = LinkKey::of_store(&key(0).question_secret(), StoreId(0));
    for _ in 0..100 {
        for (&label, n) in store.pieces.keys().flat_map(|it| (11..HOSTS).map(move |n| (it, n))) {
            let mut bytes = Vec::new();
            lan.write(&mut bytes, Kind::Call, 10, &Call { label, offer: Some(Stock::Whole) }, &[]);
            store.world.inject(first, store.world.agent_port(n), bytes);
        }
        store.pass(ms(300));
    }
    assert_eq!(store.holders(), HOSTS);
}

#[test]
fn hosts_ask_silent_relays_ever_more_slowly() {
    let mut store = Store::new(35);
    let is_want =
        |sent: Sent<'_>| matches!(sent.message(Kind::FromAgent), Some(FromAgent::Want(_)));
    let wants = store.world.tap(move |sent| is_want(sent).then_some(()));
    store.world.drop_if(is_want);
    store.publish(&[&noise(40_000)]);
    store.world.wait(30);
    let each = wants.try_iter().count() / COPIES;
    assert!((8..30).contains(&each), "{each}");
}

#[test]
fn hosts_whose_lan_is_broken_each_get_their_own_copy() {
    let mut store = Store::new(40);
    store.world.drop_if(|sent| sent.frame().kind.is_for_lan());
    store.publish(&[&noise(40_000)]);
    store.all_have_it_within(25);
}

#[test]
fn a_host_that_comes_late_gets_everything_from_its_neighbours() {
    let (mut store, items) = (Store::new(50), Vec::from_iter((0..12).map(|n| noise(n * 544))));
    store.publish(&Vec::from_iter(items.iter().map(|it| &**it)));
    store.all_have_it_within(20);
    store.pass(ms(3000));
    let pieces = store.tap_pieces();
    store.world.agents[50].set_content(Default::default());
    store.world.ask("n < 0");
    store.all_have_it_within(20);
    assert!(pieces.try_iter().count() < 12);
}

#[test]
fn a_withdrawn_item_goes_after_a_minute_and_only_a_querier_takes_a_host_back() {
    let (mut store, old, new) = (Store::new(60), noise(100), noise(200));
    let have = |store: &Store, item: &[u8]| {
        store.world.agents.iter().filter(|it| it.content().get(&id_of(item)).is_some()).count()
    };
    store.publish(&[&old]);
    store.all_have_it_within(10);
    let first_edition = store.world.agents[0].content().catalogue().edition();
    store.publish(&[&new]);
    store.all_have_it_within(10);
    assert_eq!(have(&store, &old), HOSTS);
    // The relays and the neighbours still have the first catalogue.
    store.world.querier.set_content(store.world.now, Hint::new(first_edition, 400_000));
    store.world.ask("n < 0");
    store.pass(ms(61_000));
    assert_eq!((have(&store, &old), have(&store, &new)), (0, HOSTS));
    assert!(store.world.agents.iter().all(|it| it.content().is_complete()));

    store.version = 0;
    store.publish(&[&old]);
    store.all_have_it_within(60);
}

#[test]
fn a_recorded_request_soon_makes_a_relay_send_no_piece() {
    let mut store = Store::new(70);
    let recorded = store.world.tap(|sent| {
        let is_want = matches!(sent.message(Kind::FromAgent), Some(FromAgent::Want(_)));
        is_want.then(|| (sent.from, sent.to(), sent.datagram.bytes.to_vec()))
    });
    store.publish(&[&noise(40_000)]);
    store.all_have_it_within(12);
    store.pass(ms(4000));
    let (pieces, recorded) = (store.tap_pieces(), Vec::from_iter(recorded.try_iter()));
    assert!(recorded.len() > COPIES);
    recorded.into_iter().for_each(|(from, to, bytes)| store.world.inject(from, to, bytes));
    store.pass(ms(2000));
    assert_eq!(pieces.try_iter().count(), 0);
}

#[test]
fn a_list_that_is_replaced_before_a_stores_turn_does_not_put_that_turn_off() {
    let mut stores = Store::of(World::with_stores(HOSTS, 20, 12, 3, 1));
    stores.publish(&[&noise(40_000)]);
    stores.all_have_it_within(15);
    let mut reached = BTreeSet::new();
    for version in 1..=3 {
        let list = noise(40_000 + version);
        stores.publish(&[&list]);
        stores.pass(ms(30_000));
        let has_it = |n: &usize| stores.world.agents[*n].content().get(&id_of(&list)).is_some();
        reached.extend((0..HOSTS).filter(has_it));
    }
    assert_eq!((reached.len(), stores.downloads), (HOSTS, 0));
}

#[test]
fn the_stores_of_a_large_fleet_begin_on_a_new_list_in_turn_unless_it_is_small() {
    let mut stores = Store::of(World::with_stores(HOSTS, 20, 12, 3, 1));
    // Hosts that have just started do not wait.
    stores.publish(&[&noise(40_000)]);
    stores.all_have_it_within(15);
    stores.publish(&[&noise(500)]);
    stores.all_have_it_within(15);

    stores.publish(&[&noise(41_000)]);
    for _ in 0..4 {
        let before = stores.holders();
        stores.pass(ms(10_000));
        assert!(stores.holders() - before < HOSTS / 2, "{before}, then {}", stores.holders());
    }
    stores.all_have_it_within(15);
    assert_eq!(stores.downloads, 0);
}

#[test]
fn a_list_of_400_kb_reaches_a_large_fleet_a_few_stores_at_a_time_and_within_three_minutes() {
    let mut stores = Store::of(World::with_stores(HOSTS, 20, 12, 3, 1));
    stores.publish(&[&noise(500)]);
    stores.all_have_it_within(15);
    stores.publish(&[&noise(400_000)]);
    for _ in 0..6 {
        let before = stores.holders();
        stores.pass(ms(20_000));
        assert!(stores.holders() - before < HOSTS / 3, "{before}, then {}", stores.holders());
    }
    stores.all_have_it_within(60);
    assert_eq!(stores.downloads, 0);
}

#[test]
// Known bug (degraded): journal/bugs/r3-new-busy-list-misses-late-stores.md
#[should_panic(expected = "no version reaches every host")]
fn a_list_that_changes_faster_than_it_spreads_is_whole_on_every_host_now_and_then() {
    let mut stores = Store::of(World::with_stores(HOSTS, 20, 12, 3, 1));
    stores.publish(&[&noise(40_000)]);
    stores.all_have_it_within(15);
    let reaches_all = |version: usize| {
        stores.publish(&[&noise(40_000 + version)]);
        stores.pass(ms(20_000));
        stores.holders() == HOSTS
    };
    assert!((1..=3).any(reaches_all), "no version reaches every host");
}
