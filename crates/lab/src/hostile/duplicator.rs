use std::time::Duration;

use tallyproof_protocol::{Datagram, Outbox, Relay, Time};

use super::{Behaviour, CompromisedRelay, resend_queue::ResendQueue};

/// Each datagram is resent twice: once during the query, and once when the query may be long
/// forgotten.
const RESENDS_WITHIN: [Duration; 2] = [Duration::from_millis(300), Duration::from_secs(10)];

#[derive(Default)]
pub struct Duplicator(ResendQueue);

impl Behaviour for Duplicator {
    fn send(
        &mut self,
        me: &mut CompromisedRelay,
        now: Time,
        datagram: Datagram<'_>,
        out: &mut Outbox,
    ) {
        out.push(datagram.to, datagram.bytes, datagram.copies.saturating_mul(3));
        for within in RESENDS_WITHIN {
            self.0.add(now, within, datagram, &mut me.rng);
        }
    }

    fn wake(&mut self, _: &mut CompromisedRelay, _: &Relay, now: Time, out: &mut Outbox) {
        self.0.send_due(now, out);
    }

    fn wake_at(&self) -> Option<Time> {
        self.0.next_at()
    }
}
