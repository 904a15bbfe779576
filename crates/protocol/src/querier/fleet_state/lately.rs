//! Hosts of a part that have lately been slow.

use crate::{Time, wire::Seats};

/// Each host counts until a time of its own. Chance makes some host of a large part late every few
/// minutes, so with one time for all of them, none would ever be forgotten.
#[derive(Default)]
pub struct Lately(Vec<(Seats, Time)>);

impl Lately {
    pub fn at(&self, now: Time) -> Seats {
        self.0.iter().filter(|it| now < it.1).fold(Seats::default(), |all, it| all | it.0)
    }

    /// When the last of them is forgotten.
    pub fn until(&self) -> Time {
        self.0.iter().map(|it| it.1).max().unwrap_or_default()
    }

    pub fn add(&mut self, now: Time, seats: Seats, until: Time) {
        self.0.iter_mut().for_each(|it| it.0 -= seats);
        self.0.push((seats, until));
        self.0.retain(|it| now < it.1 && !it.0.is_empty());
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_slow_host_is_forgotten_in_its_own_time_however_often_its_neighbours_are_late() {
        let (mut slow, at) = (Lately::default(), |s| Time::from(Duration::from_secs(s)));
        for (now, seat) in [(0, 1), (0, 2), (400, 2), (500, 3)] {
            slow.add(at(now), Seats::only(seat), at(now + 600));
        }
        let seats = [599, 600, 1000, 1100].map(|now| Vec::from_iter(slow.at(at(now)).iter()));
        assert_eq!(seats, [vec![1, 2, 3], vec![2, 3], vec![3], vec![]]);
    }
}
