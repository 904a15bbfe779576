//! A notice of switching off lapses when its store should be open.

use std::fs;

use jiff::{SignedDuration, Timestamp};
use rustix::process::Signal;
use serde_json::json;

use crate::restore::{QUERIERS, fake_clocks, set_clock};
use crate::rig::{QUESTION, Rig, eventually};

/// A fleet whose queriers' clocks are moved on a quarter of an hour at a time.
struct Days(Rig, Timestamp);

impl Days {
    /// Quarters are counted from the present one, even if it ends during the test.
    fn from_now(rig: Rig) -> Self {
        Self(rig, Timestamp::now())
    }

    /// Goes to a minute into this quarter of an hour, and lets the leader take note.
    fn go_to(&self, quarter: i64) {
        let slot = (self.1.as_second() / 900 + quarter) * 900;
        let offset_s = slot + 60 - Timestamp::now().as_second();
        QUERIERS.iter().for_each(|querier| set_clock(&self.0, querier, &format!("{offset_s:+}")));
        eventually("the leader has looked at the stores", || {
            let at = self.0.get("/v1/holidays")["looked_at"].take();
            serde_json::from_value(at).is_ok_and(|at: Timestamp| at.as_second() >= slot)
        });
    }

    fn await_answer(&self, status: &str, switched_off: u32) {
        eventually(&format!("an answer is {status} with {switched_off} off"), || {
            let answer = self.0.ask(QUESTION).1;
            answer["status"] == status && answer["switched_off"] == switched_off
        });
    }
}

/// Only a clean exit frees the shared memory of the library that fakes the clock.
impl Drop for Days {
    fn drop(&mut self) {
        QUERIERS.iter().for_each(|querier| _ = self.0.stop(querier, Signal::TERM));
    }
}

const WEEK: i64 = 7 * 96;

/// Both stores are seen open from quarter 10, and `s0` has closed for the night a week later.
fn closed_a_week_later(mut rig: Rig) -> Days {
    fake_clocks(&mut rig);
    let mut days = Days::from_now(rig);
    (10..=20).for_each(|quarter| days.go_to(quarter));
    days.go_to(WEEK - 20);
    days.0.stop("h0", Signal::TERM);
    days.await_answer("verified", 1);
    days
}

#[test]
fn a_store_that_is_over_a_fifth_of_the_fleet_may_not_open_as_late() {
    let days = closed_a_week_later(Rig::start(3, 1, 2));
    days.go_to(WEEK + 9);
    days.await_answer("verified", 1);
    days.go_to(WEEK + 10);
    days.await_answer("suspect", 0);
    assert_unheard_unless_it_has_a_holiday(days);
}

#[test]
fn a_store_that_does_not_open_when_it_did_last_week_is_unheard_unless_it_has_a_holiday() {
    let mut rig = Rig::start(3, 1, 2);
    rig.add(&["h3", "h5", "h7", "h9"].map(String::from));
    (0..3).for_each(|querier| rig.await_hosts(querier, 6));
    let days = closed_a_week_later(rig);
    days.go_to(WEEK + 13);
    days.await_answer("verified", 1);
    assert_unheard_unless_it_has_a_holiday(days);
}

fn assert_unheard_unless_it_has_a_holiday(mut days: Days) {
    days.go_to(WEEK + 18);
    days.await_answer("suspect", 0);
    assert_eq!(days.0.get("/v1/hosts/h0")["state"], "unheard");
    eventually("it is listed", || {
        days.0.run(&["store", "holiday", "list"]).contains("unheard: s0")
    });

    let from = (Timestamp::now() + SignedDuration::from_hours(6 * 24)).to_string();
    let set = |store| {
        ["store", "holiday", "set", "snow", "--stores", store, "--from", &from, "--for", "3d"]
    };
    assert!(days.0.refusal(&set("s9")).contains("no store is named"));
    days.0.run(&set("s0"));
    days.await_answer("verified", 1);
    days.0.run(&["store", "holiday", "cancel", "snow"]);
    days.await_answer("suspect", 0);
    days.0.launch("h0");
    days.await_answer("verified", 0);
}

#[test]
fn hours_in_the_list_of_stores_hold_from_the_first_day() {
    let mut rig = Rig::start(3, 1, 2);
    let list = "store,region,subnets,hosts,hours,time_zone\ns0,,,,00:00-24:00,UTC\ns1,,,,,\n";
    fs::write(rig.path("stores.csv"), list).unwrap();
    rig.run(&["store", "import", "stores.csv"]);
    assert_eq!(rig.run(&["store", "export"]), list.trim());
    rig.stop("h0", Signal::TERM);
    fake_clocks(&mut rig);
    let days = Days::from_now(rig);
    days.go_to(2 * 96);
    days.await_answer("suspect", 0);
    assert_eq!(days.0.get("/v1/holidays")["overdue"], json!(["s0"]));
}

#[test]
fn a_notice_grows_no_older_in_a_holiday_even_one_that_is_set_again_or_has_ended() {
    assert_lapses_on(15, &on_the_last_of_eleven_days_off());
}

#[test]
fn a_notice_grows_no_older_in_the_past_days_of_a_holiday_that_is_cancelled() {
    let days = on_the_last_of_eleven_days_off();
    days.0.run(&["store", "holiday", "cancel", "refit"]);
    assert_lapses_on(14, &days);
}

fn on_the_last_of_eleven_days_off() -> Days {
    let mut rig = Rig::start(3, 1, 2);
    rig.stop("h0", Signal::TERM);
    fake_clocks(&mut rig);
    let days = Days::from_now(rig);
    for day in [0, 5] {
        let from = (Timestamp::now() + SignedDuration::from_hours(day * 24)).to_string();
        days.0.run(&["store", "holiday", "set", "refit", "--all", "--from", &from, "--for", "6d"]);
        days.go_to((day + 5) * 96 + 4);
        days.await_answer("verified", 1);
    }
    days
}

fn assert_lapses_on(day: i64, days: &Days) {
    days.go_to((day - 2) * 96);
    days.go_to((day - 1) * 96);
    days.await_answer("verified", 1);
    assert_eq!(days.0.get("/v1/hosts/h0")["state"], "switched_off");
    days.go_to((day + 1) * 96);
    days.await_answer("suspect", 0);
}

#[test]
fn an_answer_says_that_it_rests_on_notices_alone_until_the_closed_store_has_hours() {
    let mut rig = Rig::start(3, 1, 2);
    rig.stop("h0", Signal::TERM);
    let await_doubt = |is_there: bool| {
        eventually("the answer is verified with one off", || {
            let answer = rig.ask(QUESTION).1;
            let has_doubt =
                answer["doubts"].as_array().is_some_and(|it| it.contains(&json!("notices_alone")));
            answer["status"] == "verified" && answer["switched_off"] == 1 && has_doubt == is_there
        });
    };
    await_doubt(true);
    let opens = Timestamp::now() + SignedDuration::from_hours(3);
    let hours = opens.strftime("%H:00-%H:30");
    let list = format!("store,subnets,hours,time_zone\ns0,,{hours},UTC\ns1,,,\n");
    fs::write(rig.path("stores.csv"), list).unwrap();
    rig.run(&["store", "import", "stores.csv"]);
    await_doubt(false);
}
