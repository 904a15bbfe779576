//! What the slow hosts among one process's agents have yet to send.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use rand::rngs::SmallRng;
use tallyproof_protocol::{Datagram, Time};

use crate::uneven::slow_host_delay;

pub(super) struct SlowHosts {
    /// By when each is due, and then in order of sending.
    held: BTreeMap<(Time, u64), Held>,
    sent: u64,
    rng: SmallRng,
}

pub(super) struct Held {
    pub seat: usize,
    to: SocketAddr,
    bytes: Vec<u8>,
    copies: u8,
}

impl SlowHosts {
    pub fn new() -> Self {
        Self { held: BTreeMap::new(), sent: 0, rng: rand::make_rng() }
    }

    /// With no `delay`, it is drawn as in the uneven profile.
    pub fn hold(
        &mut self,
        now: Time,
        seat: usize,
        delay: Option<Duration>,
        datagram: Datagram<'_>,
    ) {
        let Datagram { to, bytes, copies } = datagram;
        let due = now + delay.unwrap_or_else(|| slow_host_delay(&mut self.rng));
        self.held.insert((due, self.sent), Held { seat, to, bytes: bytes.to_vec(), copies });
        self.sent += 1;
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.held.first_key_value().map(|(&(due, _), _)| due)
    }

    pub fn take_due(&mut self, now: Time) -> Option<Held> {
        Some(self.held.first_entry().filter(|first| first.key().0 <= now)?.remove())
    }
}

impl Held {
    pub fn datagram(&self) -> Datagram<'_> {
        Datagram { to: self.to, bytes: &self.bytes, copies: self.copies }
    }
}
