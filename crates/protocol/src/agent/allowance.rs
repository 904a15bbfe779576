use std::time::Duration;

use crate::{tuning::TUNING, wire::Stamp};

/// How often an agent has answered one relay about one sweep.
///
/// A store's uplink is narrowest upwards, so a hostile relay could fill it by asking every host
/// again and again. The answers therefore come ever further apart, and soon in one copy.
#[derive(Clone, Copy, Default)]
pub struct Allowance {
    answers: u8,
    /// The stamp of the last request that was answered.
    last_sent_ms: u16,
}

impl Allowance {
    /// How many of the copies that the relay asks for to send, this long after the sweep arrived.
    /// A request that is no newer than the last one answered is a replay, and gets none.
    pub fn take(&mut self, elapsed: Duration, stamp: Stamp, copies: u8) -> Option<u8> {
        let age = Duration::from_millis(self.last_sent_ms.wrapping_sub(stamp.sent_ms).into());
        (self.answers == 0 || age > TUNING.sweep_lifetime).then_some(())?;
        let copies = self.take_turn(elapsed, stamp, copies)?;
        Some(if self.answers <= TUNING.full_answers { copies } else { 1 })
    }

    /// The same for queriers, which are trusted with the uplink. One may resume another's sweep by a
    /// clock of its own, so only a copy of the last request is a replay.
    pub fn take_for_querier(&mut self, elapsed: Duration, stamp: Stamp, copies: u8) -> Option<u8> {
        (self.answers == 0 || stamp.sent_ms != self.last_sent_ms).then_some(())?;
        self.take_turn(elapsed, stamp, copies)
    }

    fn take_turn(&mut self, elapsed: Duration, stamp: Stamp, copies: u8) -> Option<u8> {
        (elapsed >= TUNING.answer_spacing * u32::from(self.answers).pow(2)).then_some(())?;
        (self.answers, self.last_sent_ms) = (self.answers.saturating_add(1), stamp.sent_ms);
        Some(copies.clamp(1, TUNING.copies))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(sent_ms: u16) -> Stamp {
        Stamp { sent_ms, is_counted: false }
    }

    /// When a relay that asks every millisecond is answered.
    fn answered_at(until_ms: u64) -> Vec<u64> {
        let mut allowance = Allowance::default();
        (0..until_ms)
            .filter(|&it| allowance.take(Duration::from_millis(it), at(it as u16), 1).is_some())
            .collect()
    }

    #[test]
    fn the_first_answer_comes_at_once_and_the_others_ever_further_apart() {
        let times = answered_at(TUNING.sweep_lifetime.as_millis() as u64);
        assert!(times[0] == 0 && (10..=20).contains(&times.len()), "{times:?}");
        assert!(times.windows(3).all(|it| it[2] - it[1] > it[1] - it[0]), "{times:?}");
    }

    #[test]
    fn only_the_first_answers_come_in_several_copies_and_a_refusal_uses_none_of_them() {
        let mut allowance = Allowance::default();
        assert_eq!(
            Vec::from_iter((0..100).filter_map(|n| allowance.take(Duration::ZERO, at(n), 2))),
            [2]
        );
        for n in 1..TUNING.full_answers {
            assert_eq!(
                allowance.take(TUNING.sweep_lifetime, at(n.into()), u8::MAX),
                Some(TUNING.copies)
            );
        }
        assert_eq!(allowance.take(TUNING.sweep_lifetime, at(100), u8::MAX), Some(1));
    }
}
