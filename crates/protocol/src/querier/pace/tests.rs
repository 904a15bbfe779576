use super::*;

const REGISTERED: u32 = 400_000;
const DEADLINE_MS: u64 = 4000;

fn at(ms: u64) -> Time {
    Duration::from_millis(ms).into()
}

fn missing(missing: usize) -> Progress {
    Progress {
        summoned: 400,
        newly_summoned: 400,
        missing,
        newly_missing: missing,
        is_alarming: missing > 20,
        ..Progress::default()
    }
}

/// A rare question whose sweep has lost so many calls, and has been repeated at 2.6 s.
fn repeated_after_losing(calls: usize, tempo: &Tempo) -> Pace {
    let budget = Duration::from_millis(DEADLINE_MS);
    let mut pace = Pace::new(at(0), budget, REGISTERED, Silence::default());
    assert_eq!(pace.step(at(150), &missing(0), tempo), Step::Widen);
    pace.begin_wave(at(150), Duration::from_millis(400));
    pace.step(at(700), &missing(calls), tempo);
    assert_eq!(pace.step(at(2600), &missing(calls), tempo), Step::Repeat);
    pace.begin_wave(at(2600), Duration::from_millis(400));
    pace
}

#[test]
fn a_heavy_loss_that_is_only_partly_made_good_by_the_deadline_is_incomplete() {
    let tempo = Tempo::new(REGISTERED);
    let ending = |first, last| {
        repeated_after_losing(first, &tempo).step(at(DEADLINE_MS), &missing(last), &tempo)
    };
    assert_eq!(ending(60, 15), Step::Finish { complete: false });
    assert_eq!(ending(60, 1), Step::Finish { complete: true });
    assert_eq!(ending(8, 6), Step::Finish { complete: true });
}

#[test]
fn only_silence_that_a_repeat_left_unchanged_is_taken_for_offline_hosts() {
    let pace = repeated_after_losing(9, &Tempo::new(REGISTERED));
    assert_eq!(pace.lasting_silence(&missing(9)), Some(0.02));
    assert_eq!(pace.lasting_silence(&missing(5)), None);
}

#[test]
fn a_sweep_is_not_repeated_in_far_less_time_than_the_network_needs() {
    let mut tempo = Tempo::new(REGISTERED);
    let step = |tempo: &Tempo| {
        let mut pace = repeated_after_losing(9, &Tempo::new(REGISTERED));
        pace.step(at(3000), &missing(5), tempo);
        pace.step(at(3600), &missing(5), tempo)
    };
    assert_eq!(step(&tempo), Step::Repeat);
    (0..2).for_each(|_| {
        tempo.learn_loss(SweepLoss { share: 0.2, period: tempo.period, at_ease: None }, REGISTERED)
    });
    assert_eq!(step(&tempo), Step::WaitUntil(at(DEADLINE_MS)));
}
