//! The pause before a notice that got no reply is repeated.
//!
//! In an outage no host knows how many others wait, so each allows for the whole fleet. The sweeper
//! can count them, and a sweep that gives their number also shows that the outage is over.

use std::sync::{Condvar, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use tallyproof_api::notice::longest_retry;

const UNPOISONED: &str = "nothing panics while holding the number of callers";

#[derive(Default)]
pub struct Pause {
    callers: Mutex<Option<u32>>,
    has_changed: Condvar,
}

impl Pause {
    /// Takes [`tallyproof_protocol::Agent::callers`].
    pub fn follow(&self, callers: Option<u32>) {
        if std::mem::replace(&mut *self.callers.lock().expect(UNPOISONED), callers) != callers {
            self.has_changed.notify_all();
        }
    }

    /// Sleeps for `longest`, or for as long as the hosts that really wait need to take turns.
    pub fn take(&self, longest: Duration) {
        let (began, callers) = (Instant::now(), self.callers.lock().expect(UNPOISONED));
        let waited = self.has_changed.wait_timeout_while(callers, longest, |it| it.is_none());
        let Some(callers) = *waited.expect(UNPOISONED).0 else { return };
        let turn = longest_retry(callers).mul_f64(rand::random_range(0.25..1.25));
        thread::sleep(turn.min(longest.saturating_sub(began.elapsed())));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, mpsc};

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn a_host_of_a_large_fleet_asks_for_leave_once_a_sweep_says_that_few_others_wait() {
        let (pause, (ended, has_ended)) = (Arc::new(Pause::default()), mpsc::channel());
        let own = pause.clone();
        thread::spawn(move || {
            own.take(HOUR);
            ended.send(())
        });
        assert!(has_ended.recv_timeout(Duration::from_millis(1500)).is_err(), "no sweep has come");
        pause.follow(Some(50));
        assert!(has_ended.recv_timeout(Duration::from_secs(90)).is_ok());
    }

    #[test]
    fn a_whole_fleet_that_waits_for_leave_does_not_call_at_the_first_sweep() {
        let (pause, began) = (Pause::default(), Instant::now());
        pause.follow(Some(400_000));
        pause.take(Duration::from_secs(2));
        assert!(began.elapsed() >= Duration::from_secs(2));
    }
}
