use proptest::prelude::*;
use tallyproof_sketch::Status::{Incomplete, Suspect, Verified};

use super::*;

/// Querier 0 took the question, which has 4 s. An answer is its status, and the attempt that it came from.
type Question = Forwarding<u8, (Status, usize), &'static str>;
type Next = Step<u8, (Status, usize), &'static str>;

const LOST: Next = Step::Reply(Err(Refused::SweeperLost));
const OUT_OF_TIME: Next = Step::Reply(Err(Refused::OutOfTime));

fn at(ms: u64) -> Time {
    Duration::from_millis(ms).into()
}

fn new_question() -> Question {
    Forwarding::new(0, Times { asked_at: at(0), collect_until: at(4000), reply_by: at(4750) })
}

/// It has been forwarded to querier 1.
fn forwarded() -> Question {
    let mut question = new_question();
    assert_asks(question.next(at(0), Some(1)), Sweeper::Reigning(1));
    question
}

#[track_caller]
fn assert_asks(step: Next, expected: Sweeper<u8>) {
    assert!(matches!(step, Step::Ask { sweeper, .. } if sweeper == expected), "{step:?}");
}

fn swept(status: Status, ms: u64) -> Circumstances {
    let took = Duration::from_millis(ms);
    Circumstances { status, is_current: true, took, was_interrupted: false, ran_out_of_time: false }
}

fn ran_out(status: Status, ms: u64) -> Circumstances {
    Circumstances { ran_out_of_time: true, ..swept(status, ms) }
}

fn answer(question: &mut Question, now_ms: u64, attempt: usize, it: Circumstances) {
    question.ended(at(now_ms), attempt, Outcome::Answered((it.status, attempt), it));
}

/// Querier 1 was replaced at this time, and querier 2 has been asked.
fn asked_again_at(ms: u64) -> Question {
    let mut question = forwarded();
    assert_asks(question.next(at(ms), Some(2)), Sweeper::Reigning(2));
    question
}

#[test]
fn a_sweeper_that_is_slow_or_busy_gets_no_rival() {
    let mut question = forwarded();
    assert_eq!(question.next(at(2900), Some(1)), Step::WaitUntil(at(4750)));
    assert_eq!(question.next(at(4750), Some(1)), Step::Reply(Err(Refused::SweeperLate)));
    let mut question = forwarded();
    question.ended(at(10), 0, Outcome::Busy("full"));
    assert_eq!(question.next(at(10), Some(2)), Step::Reply(Err(Refused::BySweeper("full"))));
}

/// The call's own deadline is the question's, so it fails just before the question would give up.
#[test]
fn a_sweeper_whose_call_times_out_is_called_lost_only_if_it_was_replaced() {
    let late = Step::Reply(Err(Refused::SweeperLate));
    for (reigning, expected) in [(Some(1), late), (Some(2), LOST), (None, LOST)] {
        let mut question = forwarded();
        question.ended(at(4750), 0, Outcome::Failed);
        assert_eq!(question.next(at(4750), reigning), expected);
    }
}

#[test]
fn a_question_that_a_busy_sweeper_has_failed_does_not_count_as_moved() {
    let mut question = forwarded();
    question.ended(at(100), 0, Outcome::Failed);
    assert_eq!(question.next(at(100), Some(1)), Step::WaitUntil(at(900)));
    assert_asks(question.next(at(900), Some(1)), Sweeper::Alone);
    assert!(!question.was_moved() && asked_again_at(900).was_moved());
}

#[test]
fn a_querier_sweeps_alone_if_it_has_no_sweeper_or_no_other_follows_one_that_fails() {
    assert_asks(new_question().next(at(0), None), Sweeper::Alone);
    let mut question = forwarded();
    question.ended(at(100), 0, Outcome::Failed);
    assert_eq!(question.next(at(100), Some(1)), Step::WaitUntil(at(900)));
    assert_asks(question.next(at(900), Some(1)), Sweeper::Alone);
    answer(&mut question, 2000, 1, Circumstances { is_current: false, ..swept(Suspect, 900) });
    assert_eq!(question.next(at(2000), None), Step::Reply(Ok((Suspect, 1))));
}

#[test]
fn a_successor_is_asked_however_little_time_is_left() {
    let mut question = asked_again_at(3800);
    answer(&mut question, 3950, 1, swept(Verified, 3900));
    assert_eq!(question.next(at(3950), Some(2)), Step::Reply(Ok((Verified, 1))));
}

#[test]
fn a_second_verified_does_not_replace_a_first_suspect_that_had_its_time() {
    let mut question = asked_again_at(2000);
    answer(&mut question, 2500, 0, swept(Suspect, 1400));
    answer(&mut question, 2500, 1, swept(Verified, 500));
    assert_eq!(question.next(at(2500), Some(2)), Step::Reply(Ok((Suspect, 0))));
}

#[test]
fn a_sweeper_that_froze_in_mid_sweep_blames_no_host_for_that() {
    for status in [Verified, Suspect, Incomplete] {
        let mut question = asked_again_at(3200);
        question.ended(at(3300), 1, Outcome::Busy("too late"));
        assert_eq!(question.next(at(3300), Some(2)), Step::WaitUntil(at(4750)));
        answer(&mut question, 4000, 0, swept(status, 3900));
        let expected = if status == Verified { Step::Reply(Ok((status, 0))) } else { LOST };
        assert_eq!(question.next(at(4000), Some(2)), expected);
    }
}

#[test]
fn a_whole_sweep_is_preferred_to_one_that_was_frozen_in_the_middle() {
    let mut question = asked_again_at(600);
    answer(&mut question, 1000, 0, swept(Verified, 1000));
    assert_eq!(question.next(at(1000), Some(2)), Step::WaitUntil(at(4750)));
    answer(&mut question, 2400, 1, swept(Verified, 1800));
    assert_eq!(question.next(at(2400), Some(2)), Step::Reply(Ok((Verified, 1))));
}

#[test]
fn the_answer_that_a_sweeper_froze_with_is_given_even_if_the_next_falls_silent_too() {
    let mut question = asked_again_at(2800);
    assert_asks(question.next(at(3200), Some(3)), Sweeper::Reigning(3));
    assert_eq!(question.next(at(3200), Some(3)), Step::WaitUntil(at(4750)));
    answer(&mut question, 4500, 0, swept(Suspect, 1400));
    assert_eq!(question.next(at(4500), Some(3)), Step::Reply(Ok((Suspect, 0))));
}

/// Whether a second attempt's answer is given, when the first sweeper is lost for good.
fn is_given(it: Circumstances, ended_ms: u64) -> bool {
    let began_ms = ended_ms - it.took.as_millis() as u64;
    let mut question = asked_again_at(began_ms);
    question.ended(at(began_ms), 0, Outcome::Failed);
    answer(&mut question, ended_ms, 1, it);
    question.next(at(ended_ms), Some(2)) == Step::Reply(Ok((it.status, 1)))
}

#[test]
fn a_question_that_is_asked_again_too_late_blames_no_host_for_running_out_of_time() {
    for took_ms in [1800, 2000, 3000] {
        assert!(!is_given(ran_out(Suspect, took_ms), 3900), "the hosts were blamed");
    }
    assert!(is_given(swept(Suspect, 1600), 3700), "it did not need all its time");
    assert!(is_given(swept(Suspect, 2100), 4000), "it had time enough");
    assert!(is_given(swept(Verified, 1900), 4000) && is_given(ran_out(Incomplete, 1900), 4000));
}

#[test]
fn an_outage_is_reported_by_a_late_second_try_if_the_hosts_have_had_their_time() {
    assert!(is_given(swept(Suspect, 1700), 4000));
}

#[test]
fn a_sweep_that_runs_out_of_time_blames_hosts_only_if_it_had_the_usual_time() {
    for (ms, expected) in [(800, OUT_OF_TIME), (3900, Step::Reply(Ok((Suspect, 0))))] {
        let times = Times { asked_at: at(0), collect_until: at(ms), reply_by: at(ms + 150) };
        let mut question = Forwarding::new(0, times);
        assert_asks(question.next(at(0), Some(1)), Sweeper::Reigning(1));
        answer(&mut question, ms, 0, ran_out(Suspect, ms));
        assert_eq!(question.next(at(ms), Some(1)), expected);
    }
}

#[test]
fn a_querier_that_is_back_in_touch_after_sweeping_alone_asks_the_sweeper() {
    let mut question = new_question();
    assert_asks(question.next(at(0), None), Sweeper::Alone);
    answer(&mut question, 2500, 0, Circumstances { is_current: false, ..swept(Suspect, 2200) });
    assert_asks(question.next(at(2500), Some(1)), Sweeper::Reigning(1));
}

#[test]
fn a_querier_that_was_frozen_until_its_time_was_up_blames_no_host() {
    let mut question = forwarded();
    answer(
        &mut question,
        3900,
        0,
        Circumstances { was_interrupted: true, ..ran_out(Suspect, 3900) },
    );
    assert_eq!(question.next(at(3900), Some(1)), OUT_OF_TIME);
}

#[test]
fn an_outage_is_reported_by_a_successor_that_resumed_the_sweep_late() {
    for took_ms in [3900, 3000] {
        let mut question = asked_again_at(2800);
        answer(&mut question, 3950, 1, ran_out(Suspect, took_ms));
        assert_eq!(question.next(at(3950), Some(2)), Step::Reply(Ok((Suspect, 1))));
    }
}

proptest! {
    #[test]
    fn whatever_other_queriers_do_one_sweeps_at_a_time_and_the_reply_is_in_time(
        news in prop::collection::vec((0..700_u64, 0..8_u8, 0..4_usize), 0..20),
    ) {
        let (mut question, mut now, mut lead) = (new_question(), at(0), Some(1));
        let mut news = news.into_iter();
        loop {
            let until = match question.next(now, lead) {
                Step::Reply(_) => break,
                Step::WaitUntil(until) => until,
                Step::Ask { within, .. } => {
                    let is_live = |it: &&Attempt<_>| it.is_live();
                    prop_assert_eq!(question.attempts.iter().filter(is_live).count(), 1);
                    prop_assert!(question.attempts.len() <= 4 && now + within <= at(4000));
                    continue;
                }
            };
            prop_assert!(now < until, "a driver would spin");
            let last = question.attempts.len().wrapping_sub(1);
            let is_alone = question.attempts.last().is_some_and(|it| it.is_open && it.sweeper == Sweeper::Alone);
            let (gap_ms, kind, attempt) = if is_alone { (0, 3, last) } else { news.next().unwrap_or((5000, 7, 0)) };
            now = until.min(now + Duration::from_millis(gap_ms));
            let is_open = question.attempts.get(attempt).is_some_and(|it| it.is_open);
            match kind {
                0 | 1 => lead = Some(attempt as u8).filter(|&it| it > 0),
                2 if is_open => question.ended(now, attempt, Outcome::Failed),
                3 if is_open => answer(&mut question, now.micros / 1000, attempt, swept(Suspect, gap_ms)),
                _ => {}
            }
        }
        prop_assert!(now <= at(4750));
    }
}

#[test]
fn relays_that_keep_a_sweep_waiting_get_no_caller_refused_who_allows_half_of_the_time() {
    for (ms, expected) in [(2400, Step::Reply(Ok((Suspect, 0)))), (900, OUT_OF_TIME)] {
        let times = Times { asked_at: at(0), collect_until: at(ms), reply_by: at(ms + 400) };
        let mut question = Question::new(0, times);
        assert_asks(question.next(at(0), Some(1)), Sweeper::Reigning(1));
        answer(&mut question, ms, 0, ran_out(Suspect, ms));
        assert_eq!(question.next(at(ms), Some(1)), expected);
    }
}

#[test]
fn a_sweeper_that_is_finishing_keeps_the_question_until_it_falls_silent() {
    let mut question = forwarded();
    question.set_finishing(Some(1));
    assert_eq!(question.next(at(1000), Some(2)), Step::WaitUntil(at(4750)));
    answer(&mut question, 3500, 0, swept(Suspect, 3400));
    assert_eq!(question.next(at(3500), Some(2)), Step::Reply(Ok((Suspect, 0))));

    let mut question = forwarded();
    question.set_finishing(Some(1));
    question.next(at(1000), Some(2));
    question.set_finishing(None);
    assert_asks(question.next(at(1300), Some(2)), Sweeper::Reigning(2));
}
