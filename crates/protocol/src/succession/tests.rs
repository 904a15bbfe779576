use rand::{RngExt, SeedableRng, rngs::SmallRng};

use super::*;

const SITES: [u8; 5] = [0, 0, 1, 1, 2];
const SOUND: Reach = Reach {
    registry_version: 1,
    stores: 100,
    is_deaf: false,
    answers_poorly: false,
    top_relays: 6,
    loss_percent: 13,
    is_congested: false,
};
const SEEDS: u64 = 30;

/// Five queriers, in sites that are 30 ms apart. Querier 0 is the first sweeper.
struct Five {
    all: Vec<Succession<usize>>,
    now_ms: u64,
    in_flight: BTreeMap<u64, Vec<(usize, usize, Beat<usize>)>>,
    loss: fn(usize, usize) -> f64,
    frozen: Vec<usize>,
    rng: SmallRng,
}

impl Five {
    fn new(seed: u64) -> Self {
        let mut all = Vec::from_iter((0..5).map(|id| Succession::new(id, 0..5, 0)));
        all.iter_mut().for_each(|it| it.set_fitness(Readiness::Ready, SOUND));
        let (rng, (in_flight, frozen)) = (SmallRng::seed_from_u64(seed), Default::default());
        let mut five = Self { all, now_ms: 0, in_flight, loss: |_, _| 0.0, frozen, rng };
        five.pass(1000);
        five.all[0].found(Duration::from_secs(1).into(), 1);
        five.pass(2000 + 7 * seed);
        five
    }

    fn pass(&mut self, ms: u64) {
        for now_ms in self.now_ms..self.now_ms + ms {
            let now = Duration::from_millis(now_ms).into();
            for (from, to, beat) in self.in_flight.remove(&now_ms).unwrap_or_default() {
                if !self.frozen.contains(&to) {
                    self.all[to].hear(now, from, beat);
                }
            }
            let from = (now_ms % 50 / 10) as usize;
            if now_ms % 10 == 0 && !self.frozen.contains(&from) {
                for (to, beat) in self.all[from].tick(now) {
                    let delay = if SITES[from] == SITES[to] { 1 } else { 30 };
                    if !self.rng.random_bool((self.loss)(from, to)) {
                        self.in_flight.entry(now_ms + delay).or_default().push((from, to, beat));
                    }
                }
            }
        }
        self.now_ms += ms;
    }

    /// The reign that all of these follow.
    #[track_caller]
    fn reign_of(&self, some: impl IntoIterator<Item = usize>) -> Reign<usize> {
        let roles = Vec::from_iter(some.into_iter().map(|it| self.all[it].roles()));
        assert!(
            roles.iter().all(|it| it.reign == roles[0].reign && it.sweeper.is_some()),
            "{roles:?}"
        );
        roles[0].reign.unwrap()
    }
}

fn leaves_site(from: usize, to: usize) -> bool {
    (SITES[from] == 0) != (SITES[to] == 0)
}

#[test]
fn the_successor_is_in_another_site_and_takes_over_within_half_a_second() {
    let faults: [fn(&mut Five); 5] = [
        |it| it.frozen = vec![0],
        |it| it.frozen = vec![0, 1],
        |it| it.loss = |from, to| f64::from(from == 0 || to == 0),
        |it| it.loss = |from, _| f64::from(from == 0),
        |it| it.loss = |from, to| leaves_site(from, to).into(),
    ];
    for (seed, fault) in (0..SEEDS).zip(faults.iter().cycle()) {
        let mut five = Five::new(seed);
        let successor = five.all[0].roles().successor.unwrap();
        assert_ne!(SITES[successor], SITES[0]);
        fault(&mut five);
        five.pass(450);
        assert_eq!(five.reign_of(2..5), Reign { epoch: 2, sweeper: successor, retiring: None });
        five.pass(5000);
        (five.frozen, five.loss) = (Vec::new(), |_, _| 0.0);
        five.pass(20_000);
        assert_eq!(five.reign_of(0..5).epoch, 2, "the one that came back moved the role");
    }
}

#[test]
fn one_other_takes_over_if_the_successor_is_lost_too() {
    let mut five = Five::new(1);
    five.frozen = vec![0, five.all[0].roles().successor.unwrap()];
    five.pass(700);
    assert_eq!(five.reign_of((0..5).filter(|it| !five.frozen.contains(it))).epoch, 2);
}

#[test]
fn a_sweeper_that_is_heard_and_hears_nobody_is_replaced() {
    let mut five = Five::new(1);
    five.loss = |_, to| f64::from(to == 0);
    five.pass(1600);
    assert_ne!(five.reign_of(1..5).sweeper, 0);
}

#[test]
fn a_minority_never_takes_over() {
    let mut five = Five::new(1);
    five.loss = |from, to| f64::from((SITES[from] == 1) != (SITES[to] == 1));
    five.pass(10_000);
    assert_eq!(five.all[2].roles().sweeper, None);
    five.loss = |_, _| 0.0;
    five.pass(10_000);
    assert_eq!(five.reign_of(0..5).epoch, 1);
}

#[test]
fn queriers_that_are_all_frozen_together_keep_their_sweeper() {
    let mut five = Five::new(1);
    five.frozen = (0..5).collect();
    five.pass(3005);
    five.frozen.clear();
    five.pass(3000);
    assert_eq!(five.reign_of(0..5).epoch, 1);
}

#[test]
fn the_role_leaves_a_lossy_site_and_stays_away() {
    for seed in 0..SEEDS {
        let mut five = Five::new(seed);
        five.loss = |from, to| 0.2 * f64::from(leaves_site(from, to));
        five.pass(20_000);
        let reign = five.reign_of(2..5);
        assert_ne!(SITES[reign.sweeper], 0, "seed {seed}");
        five.pass(60_000);
        assert_eq!(five.reign_of(2..5), reign, "seed {seed}");
    }
}

#[test]
fn loss_on_every_link_seldom_moves_the_role() {
    let mut five = Five::new(1);
    five.loss = |_, _| 0.2;
    five.pass(3_600_000);
    assert!(five.reign_of(0..5).epoch <= 4, "{:?} in an hour", five.reign_of(0..5));
}

#[test]
fn a_sweeper_that_one_querier_cannot_reach_hands_over_to_one_that_all_can() {
    let mut five = Five::new(1);
    five.loss = |from, to| f64::from([(0, 4), (4, 0)].contains(&(from, to)));
    five.pass(5000);
    assert!((1..4).contains(&five.reign_of(0..5).sweeper));
}

#[test]
fn a_sweeper_that_reaches_the_fleet_badly_hands_over_to_the_fittest_in_under_a_second() {
    let poor = [
        Reach { stores: 99, ..SOUND },
        Reach { top_relays: 3, ..SOUND },
        Reach { loss_percent: 60, ..SOUND },
    ];
    for reach in poor {
        let mut five = Five::new(1);
        for id in [0, 2, 3, 4] {
            five.all[id].set_fitness(Readiness::Ready, reach);
        }
        five.pass(400);
        assert_eq!(five.all[0].roles().successor, Some(1), "it must get the open sweeps first");
        five.pass(400);
        assert_eq!(five.reign_of(0..5), Reign { epoch: 2, sweeper: 1, retiring: None });
    }
}

#[test]
fn a_querier_does_not_lead_by_having_new_stores_in_its_registry_first() {
    let mut five = Five::new(1);
    five.all[3].set_fitness(Readiness::Ready, Reach { registry_version: 2, stores: 120, ..SOUND });
    five.pass(3000);
    assert_eq!(five.reign_of(0..5).epoch, 1);
}

#[test]
fn a_fleet_that_no_sweeper_hears_moves_the_role_once() {
    let mut five = Five::new(1);
    for _ in 0..30 {
        let sweeper = five.reign_of(0..5).sweeper;
        five.all[sweeper].set_fitness(Readiness::Ready, Reach { is_deaf: true, ..SOUND });
        five.pass(1000);
    }
    assert_eq!(five.reign_of(0..5).epoch, 2);
}

#[test]
fn a_fleet_that_made_one_sweeper_deaf_and_the_next_answer_poorly_moves_the_role_once() {
    let mut five = Five::new(1);
    five.all[0].set_fitness(Readiness::Ready, Reach { is_deaf: true, ..SOUND });
    five.pass(1000);
    let next = five.reign_of(0..5).sweeper;
    five.all[next].set_fitness(Readiness::Ready, Reach { answers_poorly: true, ..SOUND });
    five.pass(60_000);
    assert_eq!(five.reign_of(0..5).epoch, 2);
}

#[test]
fn a_sweeper_that_answers_poorly_hands_over_to_its_successor_but_not_to_one_that_reaches_less() {
    for (others, moves) in [(SOUND, true), (Reach { stores: 99, ..SOUND }, false)] {
        let mut five = Five::new(1);
        let successor = five.all[0].roles().successor.unwrap();
        five.all.iter_mut().for_each(|it| it.set_fitness(Readiness::Ready, others));
        five.all[0].set_fitness(Readiness::Ready, Reach { answers_poorly: true, ..SOUND });
        five.pass(3500);
        assert_eq!(five.reign_of(0..5).sweeper, if moves { successor } else { 0 });
    }
}

#[test]
fn a_load_that_congests_every_sweeper_moves_the_role_once_but_a_cut_still_does() {
    let mut five = Five::new(1);
    for _ in 0..120 {
        for (id, it) in five.all.iter_mut().enumerate() {
            let busy = Reach { stores: 90, loss_percent: 80, is_congested: true, ..SOUND };
            it.set_fitness(
                Readiness::Ready,
                if it.roles().sweeper == Some(id) { busy } else { SOUND },
            );
        }
        five.pass(1000);
    }
    let Reign { epoch, sweeper, .. } = five.reign_of(0..5);
    five.all[sweeper].set_fitness(Readiness::Ready, Reach { stores: 0, top_relays: 0, ..SOUND });
    five.pass(800);
    assert_eq!([epoch, five.reign_of(0..5).epoch], [2, 3]);
}

#[test]
fn relays_that_are_behind_with_every_queriers_pings_do_not_move_the_role() {
    let late = Reach { loss_percent: 98, is_congested: true, ..SOUND };
    for swept in [
        Reach { is_deaf: true, ..late },
        Reach { answers_poorly: true, ..late },
        Reach { stores: 90, top_relays: 2, ..late },
    ] {
        let mut five = Five::new(1);
        five.all.iter_mut().for_each(|it| it.set_fitness(Readiness::Ready, late));
        five.pass(500);
        five.all[0].set_fitness(Readiness::Ready, swept);
        five.pass(20_000);
        assert_eq!(five.reign_of(0..5).epoch, 1, "{swept:?}");
    }
}

#[test]
fn a_brief_lead_moves_nothing() {
    let mut five = Five::new(1);
    for stores in [50, 100].repeat(50) {
        five.all[0].set_fitness(Readiness::Ready, Reach { stores, ..SOUND });
        five.pass(if stores == 50 { 300 } else { 100 });
    }
    assert_eq!(five.reign_of(0..5).epoch, 1);
}

#[test]
fn relays_that_hide_from_each_sweeper_in_turn_move_the_role_ever_more_rarely() {
    let mut five = Five::new(1);
    for _ in 0..1000 {
        for (id, it) in five.all.iter_mut().enumerate() {
            let stores = if it.roles().sweeper == Some(id) { 0 } else { 100 };
            it.set_fitness(Readiness::Ready, Reach { stores, ..SOUND });
        }
        five.pass(100);
    }
    let Reign { epoch, sweeper, .. } = five.reign_of(0..5);
    assert_eq!(epoch - 1, 4, "moves in 100 s");

    // After a calm, a link that fails is again left at once.
    five.all[sweeper].set_fitness(Readiness::Ready, SOUND);
    five.pass(4000);
    five.all[sweeper].set_fitness(Readiness::Ready, Reach { stores: 0, ..SOUND });
    five.pass(800);
    assert_eq!(five.reign_of(0..5).epoch, epoch + 1);
}

#[test]
fn a_sweeper_that_must_stop_hands_over_at_once_and_never_to_one_that_must_too() {
    let mut five = Five::new(1);
    for _ in 0..4 {
        let sweeper = five.reign_of(0..5).sweeper;
        five.all[sweeper].set_fitness(Readiness::Unable, SOUND);
        five.pass(100);
        assert_eq!(five.all[five.reign_of(0..5).sweeper].fitness.readiness, Readiness::Ready);
    }
    assert_eq!(five.reign_of(0..5).epoch, 5);
}

#[test]
fn a_sweeper_that_retires_is_said_to_be_finishing_for_as_long_as_it_is_heard() {
    let mut five = Five::new(1);
    five.all[0].retire();
    for ms in [100, 3000] {
        five.pass(ms);
        assert_ne!(five.reign_of(0..5).sweeper, 0);
        assert!(five.all.iter().all(|it| it.roles().finishing == Some(0)));
    }
    five.frozen = vec![0];
    five.pass(400);
    assert!(five.all[1..].iter().all(|it| it.roles().finishing.is_none()));
}

#[test]
fn a_sweeper_that_is_only_slightly_outdone_keeps_its_open_sweeps_unless_it_answers_poorly() {
    for answers_poorly in [false, true] {
        let mut five = Five::new(1);
        five.all[0].set_fitness(Readiness::Ready, Reach { top_relays: 5, answers_poorly, ..SOUND });
        five.pass(3500);
        assert_ne!(five.reign_of(0..5).sweeper, 0);
        for _ in 0..45 {
            let finishing = (!answers_poorly).then_some(0);
            assert!(five.all.iter().all(|it| it.roles().finishing == finishing));
            five.pass(100);
        }
    }
}

#[test]
fn a_poorly_linked_sweeper_hands_over_at_once_to_the_querier_that_has_its_sweeps() {
    for seed in 0..SEEDS {
        let mut five = Five::new(seed);
        let successor = five.all[0].roles().successor.unwrap();
        // The others reach one more top relay.
        five.all[successor].set_fitness(Readiness::Ready, Reach { top_relays: 5, ..SOUND });
        five.pass(300);
        five.all[..2].iter_mut().for_each(|it| it.set_poorly_linked(true));
        five.pass(350);
        assert_eq!(five.reign_of(0..5).sweeper, successor);
    }
}
