//! Hosts of a part that have lately been slow.

use std::time::Duration;

use crate::{Time, tuning::TUNING, wire::Seats};

/// Long enough for two more sweeps of an idle fleet.
pub const ON_TRIAL_FOR: Duration = Duration::from_secs(40);

/// Each host counts until a time of its own. Chance makes some host of a large part late every few
/// minutes, so with one time for all of them, none would ever be forgotten.
#[derive(Default)]
pub struct Lately(Vec<Note>);

struct Note {
    seats: Seats,
    until: Time,
    /// When these hosts were late, if that was their first time.
    first_at: Option<Time>,
}

impl Lately {
    pub fn new(seats: Seats, until: Time) -> Self {
        Self(vec![Note { seats, until, first_at: None }])
    }

    pub fn at(&self, now: Time) -> Seats {
        self.0.iter().filter(|it| now < it.until).fold(Seats::default(), |all, it| all | it.seats)
    }

    /// When the last of them is forgotten.
    pub fn until(&self) -> Time {
        self.0.iter().map(|it| it.until).max().unwrap_or_default()
    }

    /// Many hosts that are late at about the same time, and for the first time, have most likely met an
    /// outage or a queue. They count only until the next sweeps have shown whether they stay late.
    pub fn add(&mut self, now: Time, seats: Seats, until: Time) {
        let seats = seats - self.at(until);
        let known = seats & self.at(now);
        self.0.iter_mut().for_each(|it| it.seats -= seats);
        self.0.push(Note { seats: known, until, first_at: None });
        self.0.push(Note { seats: seats - known, until, first_at: Some(now) });
        self.0.retain(|it| now < it.until && !it.seats.is_empty());
        let is_recent =
            |it: &&mut Note| it.first_at.is_some_and(|at| now - at < TUNING.long_patience);
        let recent = Vec::from_iter(self.0.iter_mut().filter(is_recent));
        if recent.iter().map(|it| it.seats.len()).sum::<usize>() > TUNING.few_hosts {
            recent.into_iter().for_each(|it| it.until = now + ON_TRIAL_FOR);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Time {
        Duration::from_secs(seconds).into()
    }

    #[test]
    fn a_slow_host_is_forgotten_in_its_own_time_however_often_its_neighbours_are_late() {
        let mut slow = Lately::default();
        for (now, seat) in [(0, 1), (0, 2), (400, 2), (500, 3)] {
            slow.add(at(now), Seats::only(seat), at(now + 600));
        }
        let seats = [599, 600, 1000, 1100].map(|now| Vec::from_iter(slow.at(at(now)).iter()));
        assert_eq!(seats, [vec![1, 2, 3], vec![2, 3], vec![3], vec![]]);
    }

    #[test]
    fn hosts_that_are_late_together_are_soon_forgotten_unless_they_are_late_again() {
        let mut slow = Lately::default();
        (0..50).for_each(|seat| slow.add(at(0), Seats::only(seat), at(600)));
        slow.add(at(20), (0..10).collect(), at(620));
        assert_eq!([39, 40, 619].map(|now| slow.at(at(now)).len()), [50, 10, 10]);
    }
}
