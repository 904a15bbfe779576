//! A fleet of 400,000 through weeks of nights, weekends and changes of the clocks.

use std::collections::BTreeMap;
use std::ops::Range;

use jiff::{Timestamp, civil::Weekday, tz::TimeZone};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyproof_presence::{Closures, Hours, Look, SLOT_S, Timetable};
use tallyproof_registry::{AgentId, Bytes, PublicKey, Registry, Settings, StoreId};
use tallyproof_sketch::HostCounts;

/// Written as rules, so that the test needs no database of time zones.
const ZONES: [&str; 5] = [
    "PST8PDT,M3.2.0,M11.1.0",
    "EST5EDT,M3.2.0,M11.1.0",
    "GMT0BST,M3.5.0/1,M10.5.0",
    "IST-5:30",
    "AEST-10AEDT,M10.1.0,M4.1.0/3",
];
const DAY: u32 = 24 * 3600 / SLOT_S;
const HOSTS: u32 = 200;

struct Store {
    zone: usize,
    /// In local minutes.
    hours: Range<i32>,
    opens_on_sunday: bool,
}

#[derive(Default)]
struct Fleet {
    stores: Vec<Store>,
    hours: Hours,
    holidays: Closures,
}

fn slot(time: &str) -> u32 {
    time.parse::<Timestamp>().unwrap().as_second() as u32 / SLOT_S
}

impl Fleet {
    fn new(stores: usize) -> Self {
        let mut rng = StdRng::seed_from_u64(1);
        let store = |at: usize| Store {
            zone: at % ZONES.len(),
            hours: 30 * rng.random_range(12..21)..30 * rng.random_range(34..47),
            opens_on_sunday: rng.random_bool(0.5),
        };
        Self { stores: (0..stores).map(store).collect(), ..Fleet::default() }
    }

    /// How many hosts of each store are off. Staff are up to 20 minutes early or late, the hosts take
    /// 20 minutes to start, a tenth stay on all night, and each store is shut on one day in 200.
    fn switched_off(&self, slot: u32) -> Vec<u32> {
        let now = Timestamp::from_second((slot * SLOT_S).into()).unwrap();
        let local = ZONES.map(|zone| TimeZone::posix(zone).unwrap().to_datetime(now));
        let off = |(at, store): (usize, &Store)| {
            let local = local[store.zone];
            let chance = (at as u64 * 1000 + local.day_of_year() as u64)
                .wrapping_mul(0x9e37_79b9_7f4a_7c15)
                >> 40;
            let is_shut = chance.is_multiple_of(200)
                || (local.weekday() == Weekday::Sunday && !store.opens_on_sunday);
            let minute = i32::from(local.hour()) * 60 + i32::from(local.minute());
            let since_opening = minute - store.hours.start - ((chance / 200) % 41) as i32 + 20;
            match is_shut || minute >= store.hours.end {
                true => 180,
                false => 180 - 9 * since_opening.clamp(0, 20) as u32,
            }
        };
        self.stores.iter().enumerate().map(off).collect()
    }

    /// The queriers' view in one slot, of which they then take note.
    fn live(&mut self, slot: u32, off: &[u32], sizes: &[u32]) -> HostCounts {
        let closed = self.hours.overdue(slot, sizes).closed(off, HOSTS as usize * off.len());
        let unheard: u32 = closed.iter().map(|it| off[it.index()]).sum();
        self.hours.looks.insert(slot, self.hours.looks_at(slot, sizes, off));
        let all_off: u32 = off.iter().sum();
        let heard = HOSTS * off.len() as u32 - all_off;
        HostCounts { heard, unheard, away: 0, switched_off: all_off - unheard }
    }

    fn learn(&mut self, slots: Range<u32>) {
        for slot in slots {
            let looks = self.switched_off(slot).into_iter().map(|off| Look::of(HOSTS, off));
            self.hours.looks.insert(slot, looks.collect());
        }
    }

    /// The slots in which answers are suspect, while the stores that `is_kept` say nothing new.
    fn suspect(
        &mut self,
        slots: Range<u32>,
        is_kept: impl Fn(usize) -> bool,
        sizes: u32,
    ) -> Vec<u32> {
        let (sizes, mut suspect, mut most) = (vec![sizes; self.stores.len()], Vec::new(), 0.0);
        for slot in slots {
            let offsets = |slot: u32| {
                let at = Timestamp::from_second((slot * SLOT_S).into()).unwrap();
                ZONES.map(|zone| TimeZone::posix(zone).unwrap().to_offset(at))
            };
            if offsets(slot).into_iter().zip(offsets(slot - 1)).any(|(new, old)| new < old) {
                self.hours.set_back_at = slot;
            }
            let mut off = self.switched_off(slot);
            off.iter_mut().enumerate().filter(|it| is_kept(it.0)).for_each(|it| *it.1 = 180);
            let counts = self.live(slot, &off, &sizes);
            most = counts.unheard_share().max(most);
            suspect.extend(counts.exceeds(Settings::default().into()).then_some(slot));
        }
        println!("at most {:.2}% of the running hosts were unheard", 100.0 * most);
        suspect
    }
}

/// From its first day, through the spring and the autumn changes of every zone.
#[test]
fn an_honest_fleet_is_never_suspect_by_day_by_night_or_at_opening_time() {
    for (from, until) in
        [("2027-03-01T00:00Z", "2027-04-12T00:00Z"), ("2027-09-27T00:00Z", "2027-11-15T00:00Z")]
    {
        assert_eq!(Fleet::new(2000).suspect(slot(from)..slot(until), |_| false, HOSTS), [0; 0]);
    }
}

#[test]
fn stores_that_are_kept_closed_are_flagged_each_day_from_the_second_week_on() {
    for weeks in [1, 3, 5] {
        let (mut fleet, monday) = (Fleet::new(500), slot("2027-06-07T00:00Z"));
        fleet.learn(monday - weeks * 7 * DAY..monday);
        // The British stores, all of which have opened by 09:20 UTC, and none of which closes before 16:00.
        let suspect = fleet.suspect(monday..monday + 4 * DAY, |store| store % 5 == 2, HOSTS);
        for day in (0..4).map(|day| monday + day * DAY) {
            assert!((day + 9 * 4..day + 16 * 4).all(|it| suspect.contains(&it)), "{weeks}");
            assert!((day..day + 5 * 4).all(|it| !suspect.contains(&it)), "{weeks}");
        }
    }
}

#[test]
fn a_holiday_is_suspect_only_if_nobody_set_it_and_does_not_disarm_the_next_week() {
    for (sizes, is_suspect) in [(0, false), (HOSTS, true)] {
        let (mut fleet, holiday) = (Fleet::new(500), slot("2027-06-07T00:00Z"));
        fleet.learn(holiday - 28 * DAY..holiday);
        assert_eq!(!fleet.suspect(holiday..holiday + DAY, |_| true, sizes).is_empty(), is_suspect);
        let next = holiday + 7 * DAY;
        fleet.learn(holiday + DAY..next);
        assert!(
            fleet.suspect(next..next + DAY, |store| store % 5 == 2, HOSTS).contains(&(next + 48))
        );
    }
}

#[test]
fn a_store_may_close_early_and_its_new_hours_are_learned_in_two_weeks() {
    let (mut fleet, monday) = (Fleet::new(500), slot("2027-06-07T00:00Z"));
    let is_british = |store| store % 5 == 2;
    fleet.learn(monday - 28 * DAY..monday + 12 * 4);
    assert_eq!(fleet.suspect(monday + 12 * 4..monday + DAY, is_british, HOSTS), [0; 0]);

    let shut_on_tuesday = |week: u32| {
        let tuesday = monday + DAY + week * 7 * DAY;
        let suspect = fleet.suspect(tuesday..tuesday + DAY, is_british, HOSTS);
        fleet.learn(tuesday + DAY..tuesday + 7 * DAY);
        !suspect.is_empty()
    };
    assert_eq!([0, 1, 2].map(shut_on_tuesday), [true, true, false]);
}

#[test]
fn listed_hours_hold_from_the_first_day_and_lapse_only_the_notices_of_a_store_that_is_closed() {
    let mut registry = Registry::new(PublicKey(Bytes([0; 32])), Settings::default());
    for store in ["closed", "opening", "unlisted", "open", "also open", "open too"] {
        let store = registry.add_store(store.into());
        (0..10)
            .for_each(|_| _ = registry.add_agent("".into(), "".into(), store, registry.fleet_key));
    }
    let timetable = Timetable::parse("Mon-Sat 08:00-20:00", "UTC").unwrap();
    let timetables = BTreeMap::from([0, 1].map(|store| (StoreId(store), timetable.clone())));
    let lapsed = |time| {
        let hours = Hours { timetables: timetables.clone(), ..Hours::default() };
        let mut off = Vec::from_iter((0..9).chain(10..15).chain(20..30).map(AgentId));
        let lapsed = hours.overdue(slot(time), &[10; 3]).lapse(&mut off, &registry);
        assert_eq!(lapsed.len() + off.len(), 24);
        lapsed
    };
    assert_eq!(lapsed("2027-06-07T09:30Z"), Vec::from_iter((0..9).map(AgentId)));
    for time in ["2027-06-07T09:29Z", "2027-06-07T20:00Z", "2027-06-06T12:00Z"] {
        assert_eq!(lapsed(time), [], "{time}");
    }
}

#[test]
fn a_store_that_never_opened_gets_no_new_grace_after_its_lunch_break() {
    let timetable = Timetable::parse("08:00-12:00 15:00-21:00", "UTC").unwrap();
    let mut hours = Hours { timetables: [(StoreId(0), timetable)].into(), ..Hours::default() };
    let monday = slot("2027-06-07T00:00Z");
    hours.looks.extend((monday..monday + 2 * DAY).map(|it| (it, vec![Look::Closed])));
    let is_overdue = |hours: &Hours, hour: u32| {
        !hours.overdue(monday + 4 * hour, &[10]).closed(&[10], 100).is_empty()
    };
    let overdue = (0..36).filter(|&hour| is_overdue(&hours, hour));
    assert_eq!(Vec::from_iter(overdue), [10, 11, 15, 16, 17, 18, 19, 20, 34, 35]);
    hours.looks.insert(monday + 4 * 15 + 1, vec![Look::Open]);
    assert!(!is_overdue(&hours, 16));
}

/// Stores in one zone, which all open at about 08:00 UTC in summer.
fn chain() -> Fleet {
    let store = |_| Store { zone: 2, hours: 9 * 60..20 * 60, opens_on_sunday: false };
    Fleet { stores: (0..200).map(store).collect(), ..Fleet::default() }
}

/// Whether every answer is suspect from 08:45 until closing time, with a quarter of the stores kept closed.
fn is_flagged_all_day(fleet: &mut Fleet, day: u32) -> bool {
    let suspect = fleet.suspect(day..day + DAY, |store| store % 4 == 0, HOSTS);
    (day + 35..day + 19 * 4).all(|it| suspect.contains(&it))
}

#[test]
fn a_chain_whose_stores_all_open_together_is_never_suspect_even_when_the_clocks_go_back() {
    let slots = slot("2027-10-06T12:00Z")..slot("2027-12-13T00:00Z");
    assert_eq!(chain().suspect(slots, |_| false, HOSTS), [0; 0]);
}

#[test]
fn a_fifth_of_the_fleet_is_flagged_as_soon_as_the_rest_has_opened_and_is_never_learned() {
    for weeks in [2, 4] {
        let (mut fleet, monday) = (chain(), slot("2027-06-07T00:00Z"));
        fleet.learn(monday - weeks * 7 * DAY..monday);
        for day in 0..8 * 7 {
            assert_eq!(is_flagged_all_day(&mut fleet, monday + day * DAY), day % 7 < 6, "{day}");
        }
    }
}

#[test]
fn a_flood_is_not_learned_as_hours_a_few_stores_at_a_time() {
    let (mut fleet, monday) = (chain(), slot("2027-05-03T00:00Z"));
    fleet.learn(monday - 28 * DAY..monday);
    for step in 0..5 {
        let from = monday + step * 21 * DAY;
        let is_kept = |store: usize| store.is_multiple_of(4) && store / 40 <= step as usize;
        fleet.suspect(from..from + 21 * DAY, is_kept, HOSTS);
    }
    assert!(is_flagged_all_day(&mut fleet, monday + 5 * 21 * DAY));
}

fn is_flagged_in_the_first_week(day: u32) -> bool {
    let (mut fleet, monday) = (chain(), slot("2027-06-07T00:00Z"));
    fleet.learn(monday..monday + day * DAY);
    is_flagged_all_day(&mut fleet, monday + day * DAY)
}

#[test]
fn a_fifth_that_is_kept_closed_is_flagged_from_a_fleets_second_workday() {
    assert!((1..4).all(is_flagged_in_the_first_week));
}

/// Whether an answer in this slot says that it rests on notices alone.
fn rests_on_notices(fleet: &Fleet, slot: u32, is_kept: impl Fn(usize) -> bool) -> bool {
    let (mut off, stores) = (fleet.switched_off(slot), fleet.stores.len());
    off.iter_mut().enumerate().filter(|it| is_kept(it.0)).for_each(|it| *it.1 = 180);
    let shut = fleet.hours.shut(slot, stores, &fleet.holidays);
    shut.unexplained(&off, &vec![HOSTS; stores], HOSTS as usize * stores).is_some()
}

/// Nothing yet tells that from a chain that closes for the weekend.
#[test]
fn a_fifth_that_is_kept_closed_on_a_fleets_first_saturday_is_said_to_rest_on_notices() {
    let (mut fleet, saturday) = (chain(), slot("2027-06-12T00:00Z"));
    fleet.learn(saturday - 5 * DAY..saturday);
    assert!((saturday..saturday + DAY).all(|it| rests_on_notices(&fleet, it, |it| it % 4 == 0)));
    assert!(!rests_on_notices(&fleet, saturday + 48, |it| it % 10 == 0));
}

/// The second day follows the clocks going forward, and the third their going back.
#[test]
fn no_slot_in_which_a_fifth_is_kept_closed_is_both_verified_and_free_of_doubt() {
    for day in ["2027-06-07T00:00Z", "2027-03-29T00:00Z", "2027-11-01T00:00Z"].map(slot) {
        for days_known in [0, 1, 7, 14, 28] {
            let (mut fleet, is_kept) = (chain(), |store: usize| store.is_multiple_of(4));
            fleet.learn(day - days_known * DAY..day);
            let set_back_at = slot("2027-10-31T01:00Z");
            fleet.hours.set_back_at = if set_back_at < day { set_back_at } else { 0 };
            for slot in day..day + DAY {
                let off = fleet.switched_off(slot).into_iter().step_by(4);
                let hidden: u32 = off.map(|off| 180 - off).sum();
                let has_doubt = rests_on_notices(&fleet, slot, is_kept);
                let is_suspect = !fleet.suspect(slot..slot + 1, is_kept, HOSTS).is_empty();
                assert!(hidden == 0 || is_suspect || has_doubt, "{days_known}: {}", slot - day);
            }
        }
    }
}

#[test]
fn a_night_rests_on_notices_alone_only_until_its_hours_are_learned_or_listed_or_it_is_a_holiday() {
    let (mut fleet, night) = (chain(), slot("2027-06-14T01:00Z"));
    let has_doubt = |fleet: &Fleet| rests_on_notices(fleet, night, |_| false);
    assert!(has_doubt(&fleet));
    let mut on_holiday = chain();
    (0..200).for_each(|store| on_holiday.holidays.add(StoreId(store), 0..i64::MAX));
    assert!(!has_doubt(&on_holiday));
    fleet.learn(night - 8 * DAY..night);
    assert!(!has_doubt(&fleet));
    let timetable = Timetable::parse("08:20-19:00", "UTC").unwrap();
    let timetables = (0..200).map(|store| (StoreId(store), timetable.clone())).collect();
    fleet.hours = Hours { timetables, ..Hours::default() };
    assert!(!has_doubt(&fleet));
}

/// How many of these stores of 100 hosts lapse, in a fleet of 1,000, while all are still closed.
fn lapsing(hours: &Hours, now: u32, stores: usize) -> usize {
    hours.overdue(now, &vec![100; stores]).closed(&vec![100; stores], 1000).len()
}

#[test]
fn a_fifth_of_the_fleet_gets_no_grace_from_the_minute_at_which_it_is_listed_to_open() {
    let timetable = Timetable::parse("08:05-20:05", "UTC").unwrap();
    let timetables = BTreeMap::from([0, 1].map(|store| (StoreId(store), timetable.clone())));
    let mut hours = Hours { timetables, ..Hours::default() };
    let mut at = |time, into_slot_s, stores| {
        hours.into_slot_s = into_slot_s;
        lapsing(&hours, slot(time), stores)
    };
    assert_eq!([299, 300].map(|it| at("2027-06-07T08:00Z", it, 2)), [0, 2]);
    assert_eq!(at("2027-06-07T09:00Z", 0, 1), 0);
}

#[test]
fn a_fifth_of_the_fleet_gets_no_grace_from_the_slot_in_which_it_was_open_last_week() {
    let (opens, mut hours) = (slot("2027-06-14T08:00Z"), Hours::default());
    let look = |slot| if slot + 7 * DAY < opens { Look::Closed } else { Look::Open };
    let last_week = opens - 7 * DAY - 8..opens - 7 * DAY + 8;
    hours.looks.extend(last_week.map(|slot| (slot, vec![look(slot); 2])));
    assert_eq!([opens - 1, opens].map(|now| lapsing(&hours, now, 2)), [0, 2]);
    assert_eq!(lapsing(&hours, opens, 1), 0);
}

/// Its tills start from 20 minutes before 08:00 to 40 minutes after.
#[test]
fn a_chain_is_never_suspect_if_it_lists_a_time_by_which_most_of_its_tills_are_on() {
    let (mut fleet, monday) = (chain(), slot("2027-06-07T00:00Z"));
    let timetable = Timetable::parse("Mon-Sat 08:30-19:00", "UTC").unwrap();
    fleet.hours.timetables = (0..200).map(|store| (StoreId(store), timetable.clone())).collect();
    assert_eq!(fleet.suspect(monday..monday + 14 * DAY, |_| false, HOSTS), [0; 0]);
}

#[test]
fn a_fleet_that_was_installed_on_a_sunday_is_expected_on_only_one_more() {
    let (mut fleet, sunday) = (chain(), slot("2027-06-06T00:00Z"));
    fleet.learn(sunday..sunday + DAY);
    let open = vec![Look::Open; fleet.stores.len()];
    fleet.hours.looks.extend((sunday + 40..sunday + 64).map(|it| (it, open.clone())));
    let suspect = fleet.suspect(sunday + DAY..sunday + 36 * DAY, |_| false, HOSTS);
    assert!(suspect.iter().all(|it| (it - sunday) / DAY == 7), "{suspect:?}");
}
