use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use rand::{Rng, RngExt};
use tallyproof_protocol::{Datagram, Outbox, Time};

const MAX_RESENDS: usize = 4096;

/// Resend times are rounded up to this, so that a relay does not wake for each datagram.
const BEAT_MICROS: u64 = 10_000;

/// Datagrams to send again later.
#[derive(Default)]
pub struct ResendQueue {
    /// By when they are due, and then in order of arrival.
    waiting: BTreeMap<(Time, u64), (SocketAddr, Vec<u8>)>,
    added: u64,
}

impl ResendQueue {
    pub fn add(&mut self, now: Time, within: Duration, datagram: Datagram<'_>, rng: &mut impl Rng) {
        if self.waiting.len() < MAX_RESENDS {
            let micros = (now + within.mul_f64(rng.random())).micros + 1;
            let due = Time { micros: micros.next_multiple_of(BEAT_MICROS) };
            self.waiting.insert((due, self.added), (datagram.to, datagram.bytes.to_vec()));
            self.added += 1;
        }
    }

    pub fn send_due(&mut self, now: Time, out: &mut Outbox) {
        for (_, (to, bytes)) in self.waiting.extract_if(..=(now, u64::MAX), |_, _| true) {
            out.push(to, &bytes, 1);
        }
    }

    pub fn next_at(&self) -> Option<Time> {
        self.waiting.keys().next().map(|&(due, _)| due)
    }
}
