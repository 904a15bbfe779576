//! How two runs with one key find each other through a relay or a querier, which can drop what
//! they say but cannot make it up.
//!
//! One run sends a challenge, the other echoes it with one of its own, and the first echoes that.
//! Each greeting has a MAC that only the host's key can make. A challenge is accepted once, so a
//! recording shows nothing, and the runs of a host that merely restarts never meet.

use std::{collections::BTreeMap, time::Duration};

use constant_time_eq::constant_time_eq;
use tallyproof_registry::SecretKey;

use crate::{
    Time,
    wire::{Greeting, LinkKey, Mac},
};

const FIRST_PAUSE: Duration = Duration::from_millis(500);
/// The pause doubles up to this, or to the keepalive if that is shorter.
const LONGEST_PAUSE: Duration = Duration::from_secs(20);
/// For a copy of which neither the queriers nor its original know, since answers rule it out meanwhile.
const PAUSE_WHILE_UNKNOWN: Duration = Duration::from_secs(2);
/// A twin is taken to be gone once it has missed this many greetings.
const MISSED_WHEN_GONE: u32 = 5;
/// Recordings get no more than one reply by each way in this time.
const REPLY_GAP: Duration = Duration::from_millis(200);

/// How a greeting came. Each has a position in the agent's list of such links.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Way {
    Relay(usize),
    FormerRelay(usize),
    Querier(usize),
}

pub struct Twins {
    key: LinkKey,
    run: u32,
    /// How many challenges have been accepted. Each is derived from this and the run.
    accepted: u32,
    pub greet_at: Option<Time>,
    pub is_unreported_copy: bool,
    pause: Duration,
    longest_pause: Duration,
    /// The other run, and until when it is taken to be there.
    twin: Option<(u32, Time)>,
    /// For how much longer a twin must miss greetings before it is taken to be gone. Time alone shows
    /// nothing, since this host may have been off, frozen or cut off.
    doubt: Duration,
    /// When that was last brought up to date.
    counted_at: Time,
    may_reply_at: BTreeMap<Way, Time>,
}

impl Twins {
    pub fn new(own: &SecretKey, run: u32, keepalive_s: u16) -> Self {
        Self {
            key: LinkKey::between(own, &own.public()).expect("a key's own public half is valid"),
            run,
            accepted: 0,
            greet_at: None,
            is_unreported_copy: false,
            pause: FIRST_PAUSE,
            longest_pause: Duration::from_secs(keepalive_s.max(1).into()).min(LONGEST_PAUSE),
            twin: None,
            doubt: Duration::ZERO,
            counted_at: Time::default(),
            may_reply_at: Default::default(),
        }
    }

    pub fn twin(&self, now: Time) -> Option<u32> {
        self.twin.filter(|&(_, until)| now < until).map(|(run, _)| run)
    }

    /// Whether another machine may still have this key.
    pub fn is_in_doubt(&self) -> bool {
        !self.doubt.is_zero()
    }

    pub fn doubt(&mut self, now: Time) {
        (self.doubt, self.counted_at) = (self.longest_pause * MISSED_WHEN_GONE, now);
        self.greet_at.get_or_insert(now + self.longest_pause);
    }

    /// Sets a time for the next greeting, unless there is one.
    pub fn greet_soon(&mut self, now: Time) {
        if self.greet_at.is_none() {
            (self.greet_at, self.pause) = (Some(now + FIRST_PAUSE), FIRST_PAUSE);
        }
    }

    /// Brings the next greeting forward to now.
    pub fn greet_at_once(&mut self, now: Time) {
        (self.greet_at, self.pause) = (Some(now), FIRST_PAUSE);
    }

    /// Stops greeting, unless there is a twin to keep track of.
    pub fn rest(&mut self) {
        self.greet_at = self.greet_at.filter(|_| self.is_in_doubt());
    }

    /// The greeting to send by every way, if one is due.
    pub fn greet(&mut self, now: Time, has_a_link: bool) -> Option<Greeting> {
        self.greet_at.filter(|&at| at <= now)?;
        let elapsed = now - std::mem::replace(&mut self.counted_at, now);
        if has_a_link {
            self.doubt = self.doubt.saturating_sub(elapsed.min(self.longest_pause));
        }
        self.pause = self.longest_pause.min(self.pause * 2);
        if self.is_unreported_copy && self.twin(now).is_none() {
            self.pause = self.pause.min(PAUSE_WHILE_UNKNOWN);
        }
        let ends_sooner = has_a_link && self.is_in_doubt() && self.doubt < self.pause;
        self.greet_at = Some(now + if ends_sooner { self.doubt } else { self.pause });
        Some(self.opening())
    }

    /// The first of the three greetings.
    pub fn opening(&self) -> Greeting {
        self.greeting(Some(self.challenge()), None)
    }

    /// Returns the reply to send back the same way.
    pub fn take(&mut self, now: Time, way: Way, greeting: Greeting) -> Option<Greeting> {
        let Greeting { run, challenge, echo, mac } = greeting;
        (run != self.run && constant_time_eq(&mac, &self.mac(run, challenge, echo)))
            .then_some(())?;
        if echo == Some(self.challenge()) {
            self.accepted += 1;
            self.twin = Some((run, now + self.longest_pause * MISSED_WHEN_GONE));
            self.doubt(now);
        }
        challenge.filter(|_| self.may_reply_at.get(&way).is_none_or(|&at| at <= now))?;
        self.may_reply_at.insert(way, now + REPLY_GAP);
        Some(self.greeting(echo.is_none().then(|| self.challenge()), challenge))
    }

    /// A relay cannot foresee it, and so cannot have a twin echo it in advance.
    fn challenge(&self) -> Mac {
        self.key.cookie(&(b'c', self.run, self.accepted))
    }

    fn greeting(&self, challenge: Option<Mac>, echo: Option<Mac>) -> Greeting {
        Greeting { run: self.run, challenge, echo, mac: self.mac(self.run, challenge, echo) }
    }

    fn mac(&self, run: u32, challenge: Option<Mac>, echo: Option<Mac>) -> Mac {
        self.key.cookie(&(b'g', run, challenge, echo))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Time {
        Duration::from_secs(seconds).into()
    }

    fn run_of(key: u8, run: u32) -> Twins {
        Twins::new(&SecretKey::from_seed([key; 32]), run, 100)
    }

    /// Returns all that was said.
    fn meet(now: Time, first: &mut Twins, second: &mut Twins) -> Vec<Greeting> {
        first.greet_at_once(now);
        let (mut said, mut turns) = (Vec::from_iter(first.greet(now, true)), [second, first]);
        while let Some(reply) = turns[0].take(now, Way::Relay(0), *said.last().unwrap()) {
            said.push(reply);
            turns.reverse();
        }
        said
    }

    #[test]
    fn two_runs_with_one_key_know_each_other_after_three_greetings_and_then_for_a_while() {
        let (mut copy, mut original) = (run_of(1, 7), run_of(1, 8));
        assert_eq!(meet(at(1), &mut copy, &mut original).len(), 3);
        assert_eq!([copy.twin(at(100)), original.twin(at(100))], [Some(8), Some(7)]);
        assert_eq!(original.twin(at(101)), None);
    }

    #[test]
    fn no_recording_reflection_or_other_key_passes_for_a_twin() {
        let (mut copy, mut original) = (run_of(1, 7), run_of(1, 8));
        let mut recorded = meet(at(1), &mut copy, &mut original);
        recorded.extend(meet(at(2), &mut original, &mut copy));
        for mut target in [original, run_of(1, 9)] {
            let mut known = recorded.clone();
            target.greet_at_once(at(200));
            known.extend(target.greet(at(200), true));
            // The relay plays back all that it has, and all that this draws out.
            for second in 200..300 {
                let greeting = known[second as usize % known.len()];
                known.extend(target.take(at(second), Way::Relay(0), greeting));
                let renamed = Greeting { run: 5, echo: Some(target.challenge()), ..greeting };
                assert_eq!(target.take(at(second), Way::Relay(1), renamed), None);
                assert_eq!(target.twin(at(second)), None);
            }
            meet(at(300), &mut run_of(2, 5), &mut target);
            assert_eq!(target.twin(at(300)), None);
        }
    }
}
