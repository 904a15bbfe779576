//! Monitors rest for as long as their checks took, so that they use the fleet at most half of the time.
//!
//! Answers are slowest as hosts go missing, which is when monitors have most to say. So a rest may
//! be put off for that, but it is taken in full, unless the sweeper changes. A sweeper that was frozen
//! in a check would otherwise rest for as long again, if it took over once more.
//!
//! Time in which nothing was due is rest too. A little of it is saved up, and shortens a long rest.

use std::pin::pin;
use std::time::Duration;

use tallyproof_ledger::NodeId;
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};

const LEAST_REST: Duration = Duration::from_millis(50);
/// Enough for the slow checks of a few short outages.
const MOST_SAVED: Duration = Duration::from_secs(15);
/// Savings shorten no rest to less than this, so that quick groups never run back to back.
const SHORTENED_TO: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Rest {
    put_off: Option<Duration>,
    saved: Duration,
    sweepers: Option<watch::Receiver<Option<NodeId>>>,
}

impl Rest {
    pub fn new(sweepers: watch::Receiver<Option<NodeId>>) -> Self {
        Self { sweepers: Some(sweepers), ..Self::default() }
    }

    /// Counts time in which monitors neither ran nor owed a rest.
    pub fn save(&mut self, idle: Duration) {
        self.saved = MOST_SAVED.min(self.saved + idle);
    }

    /// Checks a group, and rests. Checks return whether they saw a change of health. If `early` yields
    /// another group meanwhile, that waits neither for the first nor for the rest.
    pub async fn take_turn<Checks: Future<Output = bool>>(
        &mut self,
        group: Checks,
        early: impl Future<Output = Checks>,
    ) {
        let mut deposed = pin!(self.until_deposed());
        let (began, can_put_off) = (Instant::now(), self.put_off.is_none());
        let (mut group, mut early) = (pin!(group), pin!(early));
        let rest = tokio::select! {
            biased;
            is_unconfirmed = &mut group => {
                let rest = self.after(began.elapsed(), is_unconfirmed);
                let until = Instant::now() + rest.max(LEAST_REST);
                let early = tokio::select! {
                    biased;
                    () = &mut deposed => return,
                    early = timeout_at(until, early) => early,
                };
                let Ok(early) = early else { return };
                let woken = Instant::now();
                let is_unconfirmed = early.await && can_put_off;
                self.after(until - woken + woken.elapsed(), is_unconfirmed)
            }
            early = &mut early => {
                let (first, second) = tokio::join!(group, early);
                self.after(began.elapsed(), first || second)
            }
        };
        timeout(rest.max(LEAST_REST), deposed).await.ok();
    }

    /// Forgets what was owed from an earlier lead, and resolves when this one ends.
    fn until_deposed(&mut self) -> impl Future<Output = ()> + use<> {
        if self.sweepers.as_mut().is_some_and(|it| it.borrow_and_update().has_changed()) {
            self.put_off = None;
        }
        let sweepers = self.sweepers.clone();
        async {
            if let Some(mut sweepers) = sweepers
                && sweepers.changed().await.is_ok()
            {
                return;
            }
            std::future::pending().await
        }
    }

    /// The rest after a change of health waits until the next check has confirmed it.
    fn after(&mut self, took: Duration, is_unconfirmed: bool) -> Duration {
        match self.put_off.take() {
            None if is_unconfirmed => {
                self.put_off = Some(took);
                Duration::ZERO
            }
            owed => {
                let rest = took + owed.unwrap_or_default();
                let spent = self.saved.min(rest.saturating_sub(SHORTENED_TO));
                self.saved -= spent;
                rest - spent
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::ops::Range;

    use futures_util::FutureExt;
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use tokio::time::sleep;

    use super::*;

    /// How many milliseconds a group's checks take, and whether they see a change of health.
    type Group = (u64, bool);

    /// When each group ran. A turn is a group, and another that is ready this long into the turn.
    async fn play(turns: impl IntoIterator<Item = (Group, u64, Group)>) -> (Vec<Range<u64>>, u64) {
        let (start, ran, mut rest) = (Instant::now(), RefCell::new(Vec::new()), Rest::default());
        let now = || start.elapsed().as_millis() as u64;
        let check = async |(ms, has_changed): Group| {
            ran.borrow_mut().push(now()..now() + ms);
            sleep(Duration::from_millis(ms)).await;
            has_changed
        };
        for (group, ready_at, early) in turns {
            let early = sleep(Duration::from_millis(ready_at)).map(|()| check(early));
            rest.take_turn(check(group), early).await;
        }
        (ran.take(), now())
    }

    #[test]
    fn a_rest_is_put_off_for_one_check_that_confirms_trouble_and_then_taken_in_full() {
        let mut rest = Rest::default();
        let rests = [false, true, true, true, false, false]
            .map(|is_unconfirmed| rest.after(Duration::from_secs(3), is_unconfirmed).as_secs());
        assert_eq!(rests, [3, 0, 6, 0, 6, 3]);
    }

    /// The fleet falls silent just after the healthy monitors have their answers. One that was
    /// suspect already seeks the stores for 4 s, so the group is slow, and no health has changed.
    /// The healthy ones need 5 s for both their answers, and the event is due within 7.
    #[tokio::test(start_paused = true)]
    async fn healthy_monitors_ask_again_in_time_after_a_suspect_one_has_met_a_silent_fleet() {
        let (ran, rested_at) = play([((4000, false), 1000, (5000, false))]).await;
        assert_eq!(ran, [0..4000, 1000..6000], "still resting when the event is due");
        assert_eq!(rested_at, 12_000);
    }

    #[test]
    fn after_a_quiet_time_a_slow_group_rests_briefly_but_not_for_ever() {
        let mut rest = Rest::default();
        rest.save(Duration::from_secs(3600));
        let rests = [3000, 100, 5000, 5000, 5000, 5000, 5000]
            .map(|took| rest.after(Duration::from_millis(took), false).as_millis());
        assert_eq!(rests, [1000, 100, 1000, 1000, 1000, 4000, 5000]);
    }

    /// A short outage makes a group slow. The fleet falls silent again as the rest begins, and nobody
    /// asks it anything, so the sweeper misses no hosts. The monitors have had no time to spare.
    #[tokio::test(start_paused = true)]
    // Known bug (misleading): journal/bugs/r3-k25-healthy-while-resting.md
    #[should_panic(expected = "still resting when the event is due")]
    async fn healthy_monitors_ask_again_in_time_although_nothing_shows_a_silence_that_begins_in_their_rest()
     {
        let (ran, rested_at) = play([((3000, false), 60_000, (5000, false))]).await;
        assert!(rested_at + 5000 - ran[0].end <= 7000, "still resting when the event is due");
    }

    #[tokio::test(start_paused = true)]
    async fn a_rest_that_is_broken_off_for_new_trouble_is_made_up() {
        let (ran, rested_at) = play([((4000, false), 5000, (3000, false))]).await;
        assert_eq!((ran, rested_at), (vec![0..4000, 5000..8000], 14_000));
    }

    #[tokio::test(start_paused = true)]
    async fn a_change_that_an_early_group_sees_is_confirmed_before_the_rest() {
        for ready_at in [1000, 5000] {
            let next = ((1000, false), 60_000, (0, false));
            let (ran, _) = play([((4000, false), ready_at, (4000, true)), next]).await;
            assert_eq!(ran[2].start, ran[1].end + 50);
        }
    }

    /// At most two turns' checks are ever ahead of their rest.
    #[tokio::test(start_paused = true)]
    async fn monitors_leave_the_fleet_half_of_the_time_however_trouble_comes_and_goes() {
        let mut rng = StdRng::seed_from_u64(1);
        for (changes, latest) in [(0.0, 9000), (0.5, 9000), (1.0, 9000), (1.0, 4100), (1.0, 100)] {
            let mut turn = || {
                let [group, early] =
                    [(); 2].map(|()| (rng.random_range(3900..4000), rng.random_bool(changes)));
                (group, rng.random_range(latest / 2..latest), early)
            };
            let (ran, _) = play(std::iter::repeat_with(&mut turn).take(200)).await;
            let (mut busy, mut until) = (0, 0);
            for group in ran {
                busy += group.end.saturating_sub(group.start.max(until));
                until = group.end.max(until);
                assert!(busy <= until - busy + 4 * 4000, "busy for {busy} of {until} ms");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_sweeper_that_was_frozen_in_a_check_owes_no_rest_when_it_leads_again() {
        let (hour, second) = (Duration::from_secs(3600), Duration::from_secs(1));
        let check = async |took, has_changed| sleep(took).map(|()| has_changed).await;
        for (has_changed, early_at) in [(false, second), (false, 9 * hour), (true, 9 * hour)] {
            let (sweeper, sweepers) = watch::channel(Some(1));
            let (start, mut rest) = (Instant::now(), Rest::new(sweepers));
            let early = |at| sleep(at).map(|()| check(second, false));
            let elected = sleep(hour + second).map(|()| sweeper.send_replace(Some(1)));
            tokio::join!(rest.take_turn(check(hour, has_changed), early(early_at)), elected);
            rest.take_turn(check(second, false), early(9 * hour)).await;
            assert_eq!(start.elapsed(), hour + 3 * second);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_quick_group_ends_its_turn_without_waiting_for_another() {
        let (ran, rested_at) = play([((100, false), 1000, (100, false))]).await;
        assert_eq!((ran.len(), rested_at), (1, 200));
    }
}
