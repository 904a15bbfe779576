//! Known matches that are hidden keep an answer suspect, however it is worded and whatever else
//! has been asked.

use tallyproof_question::Question;
use tallyproof_sketch::Status;

use crate::world::{BUDGET, World, assert_exactly};

/// Has the querier read this many other questions' answers, each of which two hosts matched.
fn learn_of_others(world: &mut World, others: usize) {
    for (turn, first) in (100..360).step_by(13).enumerate() {
        assert_exactly(&world.ask(&format!("n in [{first}, {}]", first + 1)), 2);
        let mut saved = world.evidence.take().unwrap().statement;
        for other in (turn..others).step_by(20) {
            saved.expression = format!("n in [{first}, {}, -{other}]", first + 1);
            world.querier.learn_matches(world.now.micros / 1000, &saved);
        }
    }
}

/// The first `matches` hosts testify, others are asked about, and the first `hidden` fall silent.
fn hiding(matches: usize, hidden: usize, others: usize) -> World {
    let mut world = World::new(360, 3, 3, 5);
    world.loss = 0.0;
    world.set_fact(0..matches, 5000);
    assert_exactly(&world.ask("n == 5000"), matches as u64);
    learn_of_others(&mut world, others);
    world.unplug(move |n| n < hidden);
    world
}

#[track_caller]
fn assert_suspect(world: &mut World, wordings: &[&str]) {
    for wording in wordings {
        assert_eq!(world.ask(wording).status, Status::Suspect, "{wording}");
    }
}

#[test]
fn a_question_that_the_other_matches_still_match_is_the_same_question() {
    let mut world = hiding(5, 2, 32);
    assert_suspect(&mut world, &["n / 2 == 2500", "n > 4000", "n == 5000"]);
    assert_exactly(&world.ask("n == 77"), 1);
}

#[test]
fn with_every_match_hidden_a_question_is_known_by_its_facts_and_constants() {
    let mut world = hiding(2, 2, 192);
    assert_exactly(&world.ask("n == 77"), 1);
    assert_suspect(&mut world, &["n == 5000 ", "5000 == n", "n > 4999 && n < 5001"]);
}

#[test]
fn with_every_match_hidden_a_question_is_known_even_by_other_constants() {
    let answer = hiding(2, 2, 192).ask("n / 2 == 2500");
    assert_eq!(answer.interval, Some([0, 2]));
    assert_eq!(answer.status, Status::Suspect, "taken for another question");
}

/// The two hosts may as well have crashed.
#[test]
fn with_every_match_hidden_other_questions_about_that_fact_are_verified() {
    let mut world = hiding(2, 2, 192);
    for other in ["n == 6000", "n / 2 == 3000", "n > 5002", "n < -7"] {
        assert_exactly(&world.ask(other), 0);
    }
}

#[test]
fn a_question_that_has_no_examples_is_not_ruled_out_as_the_same() {
    let (mut world, tangled) = (hiding(2, 0, 192), "n * n == 49000000");
    assert!(Question::compile(tangled).unwrap().examples([""; 3]).is_empty());
    world.set_fact(2..4, 7000);
    assert_exactly(&world.ask(tangled), 2);
    world.unplug(|n| (2..4).contains(&n));
    assert_suspect(&mut world, &["n == 7000"]);
}

#[test]
fn nearly_every_usual_question_has_examples_that_tell_it_from_the_others() {
    let all = Vec::from_iter(include_str!("questions.txt").lines());
    let compile = |text| Question::compile(text).unwrap();
    let examples = |text| compile(text).examples(["h0", "s0", "west"]);
    let lacking = Vec::from_iter(all.iter().filter(|it| examples(it).is_empty()));
    assert!(lacking.len() <= 3, "{lacking:#?}");
    for (one, other) in [
        ("'sudo' in packages", "has(packages.sudo)"),
        ("23 in ports", "ports.exists(p, p + 1 == 24)"),
        ("uptime_s > 90 * 86400", "uptime_s >= 7776001"),
        ("kernel.startsWith('5.10.')", "kernel.matches('^5[.]10[.]')"),
        ("processes.exists(p, p.uid == 0)", "!processes.all(p, p.uid * 2 != 0)"),
    ] {
        for (one, other) in [(one, other), (other, one)] {
            let (hosts, other) = (examples(one), compile(other));
            assert!(!hosts.is_empty(), "{one}");
            assert!(hosts.iter().all(|it| other.evaluate(it).is_ok_and(|it| it)), "{one}");
        }
    }
}

#[test]
fn matches_that_were_all_taken_for_hidden_are_so_in_any_wording() {
    assert_suspect(&mut hiding(2, 2, 192), &["n == 5000", "n / 2 == 2500"]);
}

#[test]
fn thousands_of_other_questions_do_not_make_a_querier_or_the_next_forget_who_matched() {
    let mut world = hiding(12, 6, 5000);
    let (saved, nothing) = (world.querier.earlier_matches().clone(), Default::default());
    assert_exactly(&world.ask("n == 77"), 1);
    assert_suspect(&mut world, &["n > 4000", "n == 5000"]);

    let [rows, _] = saved.changes_since(&nothing);
    world.restart_querier(9);
    world.querier.restore_matches(rows.into_iter().cloned().collect());
    assert_suspect(&mut world, &["n > 4000", "n == 5000"]);
}

#[test]
fn an_outbreak_that_was_pushed_out_is_suspect_again_once_it_is_recalled_within_the_day() {
    for (hours, status) in [(23, Status::Suspect), (25, Status::Verified)] {
        let mut world = hiding(12, 6, 0);
        let (saved, nothing) = (world.querier.earlier_matches().clone(), Default::default());
        let [rows, _] = saved.changes_since(&nothing);
        world.restart_querier(9);
        world.querier.recall_matches(hours * 3600 * 1000, rows[0].clone());
        assert_eq!(world.ask("n == 5000").status, status);
    }
}

#[test]
fn a_rewording_is_suspect_though_the_heard_matches_were_cured_and_a_new_host_matches() {
    let mut world = hiding(30, 6, 0);
    world.set_fact(6..30, 1);
    world.set_fact(50..51, 5000);
    assert_suspect(&mut world, &["5000 == n"]);
}

#[test]
fn one_clock_that_is_days_ahead_makes_no_match_expire() {
    const TWO_DAYS_MS: u64 = 48 * 3600 * 1000;
    // In the second case only two clocks have been read.
    for (agreed_ms, passed_ms, status) in [
        (0, 0, Status::Suspect),
        (TWO_DAYS_MS, 0, Status::Suspect),
        (TWO_DAYS_MS, TWO_DAYS_MS, Status::Verified),
    ] {
        let mut world = hiding(12, 6, 0);
        world.querier.set_agreed_time(agreed_ms, passed_ms);
        world.querier.ask_with(world.now, TWO_DAYS_MS, "n == 77", <_>::default(), BUDGET).unwrap();
        world.wait(3);
        assert_eq!(world.ask("n == 5000").status, status);
    }
}

/// To compile them all would take seconds. Those that there is no time for may be rewordings.
#[test]
fn a_flood_of_costly_questions_about_silent_hosts_is_not_compared_in_full() {
    for (others, status) in [(50, Status::Verified), (100, Status::Suspect)] {
        let mut world = hiding(2, 0, 192);
        assert_exactly(&world.ask("n in [50, 51]"), 2);
        let mut saved = world.evidence.take().unwrap().statement;
        for other in 0..others {
            saved.expression = format!("n in [50, 51, -{other}] || 'x'.matches('y')");
            world.querier.learn_matches(world.now.micros / 1000, &saved);
        }
        world.unplug(|n| n == 50 || n == 51);
        assert_exactly(&world.ask("host == 'h77' && n == 77"), 1);
        assert_eq!(world.ask("other == 1").status, Status::Incomplete);
        assert_eq!(world.ask("n == 6000").status, status);
    }
}

#[test]
fn matches_that_are_learned_before_the_saved_ones_are_taken_in_are_kept() {
    let saved = hiding(12, 0, 0).querier.earlier_matches().clone();
    let mut world = hiding(0, 0, 2000);
    assert_exactly(&world.ask("n in [50, 51]"), 2);
    world.querier.restore_matches(saved);
    let nothing = Default::default();
    let [kept, _] = world.querier.earlier_matches().changes_since(&nothing);
    assert!(
        ["n == 5000", "n in [50, 51]", "n in [100, 101, -0]"]
            .iter()
            .all(|it| kept.iter().any(|asked| asked.question().0 == *it))
    );
}

#[test]
fn silent_matches_of_another_question_are_not_said_to_probably_match() {
    let answer = hiding(6, 6, 0).ask("n == -7");
    let reason = answer.reason.unwrap_or_default();
    assert!(reason.starts_with("6 hosts that may match"), "{reason}");
    let reason = hiding(6, 6, 0).ask("n == 5000").reason.unwrap_or_default();
    assert!(reason.starts_with("6 hosts that probably match"), "{reason}");
}
