//! What users and links can observe of a fleet. Tests of timing judge these, and not how they come about.

use std::{sync::mpsc, time::Duration};

use tallyproof_sketch::Status;

use crate::world::{BUDGET, World, ms};

/// The least round trip, of three links each way. An order that has to be repeated costs more.
pub const ROUND_TRIP: Duration = Duration::from_millis(120);
/// How much the links' random delays can move a time.
pub const JITTER: Duration = Duration::from_millis(30);

impl World {
    /// Asks, and returns how long it took until progress showed this many hosts.
    pub fn time_to_hear(&mut self, hosts: u64) -> Duration {
        let (asked_at, ticket) = (self.now, self.submit("n < 0").unwrap());
        while self.querier.progress(ticket).is_some_and(|it| u64::from(it.heard) < hosts) {
            self.tick();
        }
        let heard_at = self.now;
        let answer = self.answer(ticket, |_| {});
        assert!(answer.complement >= Some(hosts), "{:?} of {hosts} were heard", answer.complement);
        heard_at - asked_at
    }

    /// [`Self::time_to_hear`] over links that lose nothing, so that every retry shows.
    pub fn time_to_hear_without_loss(&mut self, hosts: u64) -> Duration {
        let loss = std::mem::take(&mut self.loss);
        let time = self.time_to_hear(hosts);
        self.loss = loss;
        time
    }

    /// Asks so many variants of `expression`, this far apart. Returns the waits of those that were verified.
    pub fn verified_waits(
        &mut self,
        expression: &str,
        questions: u32,
        gap: Duration,
    ) -> Vec<Duration> {
        let (began, mut asked, mut open, mut waits) = (self.now, 0, Vec::new(), Vec::new());
        while asked < questions || !open.is_empty() {
            while asked < questions && began + gap * asked <= self.now {
                asked += 1;
                let ticket = self.submit(&format!("{expression} && n != -{asked}"));
                open.extend(ticket.map(|it| (it, self.now)));
            }
            self.tick();
            open.retain(|&(ticket, asked_at)| {
                let (reply, wait) = (self.replies.remove(&ticket), self.now - asked_at);
                assert!(wait <= BUDGET, "no reply within the budget");
                if reply.iter().flatten().any(|it| it.status == Status::Verified) {
                    waits.push(wait);
                }
                reply.is_none()
            });
        }
        waits
    }

    /// How many are verified, of so many different questions that come in one instant.
    pub fn verified_of_a_gust(&mut self, questions: u32) -> usize {
        self.verified_waits("n < 0", questions, Duration::ZERO).len()
    }

    /// The mean wait of eight questions that come 50 ms apart. All must be verified.
    #[track_caller]
    pub fn wait_under_load(&mut self) -> Duration {
        let waits = self.verified_waits("n < 0", 8, ms(50));
        assert_eq!(waits.len(), 8, "some were not verified");
        waits.iter().sum::<Duration>() / 8
    }

    /// How long this store takes over eight questions that all its hosts must sign for. That shows how
    /// fast its relays are willing to drive its link.
    #[track_caller]
    pub fn time_to_sign(&mut self, store: usize) -> Duration {
        let loss = std::mem::take(&mut self.loss);
        let waits = self.verified_waits(&format!("store == 's{store}'"), 8, Duration::ZERO);
        self.loss = loss;
        assert_eq!(waits.len(), 8, "some were not verified");
        waits[7]
    }

    /// Has one item for each request that a relay sends to a host from now on.
    pub fn tap_requests(&mut self) -> mpsc::Receiver<()> {
        self.tap(|sent| sent.request().map(drop))
    }
}
