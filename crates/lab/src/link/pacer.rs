//! Real relays have a network interface each. A lab's relays share their machine's, and they all
//! sweep their agents at the same moment, which overruns its queue. So each can be held to its
//! share of the interface. Only asks wait, since nothing else comes in such bursts.

use std::{
    collections::VecDeque,
    io,
    net::SocketAddr,
    time::{Duration, Instant},
};

use tallyproof_net::Link;
use tallyproof_protocol::{
    Datagram, Outbox,
    wire::{Frame, Kind},
};

/// How far ahead of its rate a relay may send. It wakes once for each half of this.
const BURST: Duration = Duration::from_millis(10);
/// By then the question is over, so a longer queue would only delay the next one.
const MAX_BACKLOG: Duration = Duration::from_secs(4);

pub struct Paced<L> {
    link: L,
    pacer: Option<Pacer>,
    ready: Outbox,
}

impl<L> Paced<L> {
    /// With no rate, nothing waits.
    pub fn new(link: L, datagrams_per_s: Option<u32>) -> Self {
        let pacer = datagrams_per_s.map(|rate| Pacer::new(rate, Instant::now()));
        Self { link, pacer, ready: Outbox::default() }
    }
}

impl<L: Link> Link for Paced<L> {
    fn send(&mut self, outbox: &Outbox) {
        let Some(pacer) = &mut self.pacer else { return self.link.send(outbox) };
        pacer.pass(Instant::now(), outbox, &mut self.ready);
        self.link.send(&self.ready);
        self.ready.clear();
    }

    fn receive(
        &mut self,
        until: Option<Instant>,
        each: &mut dyn FnMut(SocketAddr, &[u8]),
    ) -> io::Result<()> {
        let due = self.pacer.as_ref().and_then(Pacer::wake_at);
        self.link.receive(until.into_iter().chain(due).min(), each)?;
        if due.is_some_and(|due| due <= Instant::now()) {
            self.send(&Outbox::default());
        }
        Ok(())
    }
}

struct Pacer {
    gap: Duration,
    /// Each with the time at which it would leave an interface of that speed.
    waiting: VecDeque<(Instant, SocketAddr, Vec<u8>, u8)>,
    idle_at: Instant,
}

impl Pacer {
    fn new(datagrams_per_s: u32, now: Instant) -> Self {
        let gap = Duration::from_secs(1) / datagrams_per_s.max(1);
        Self { gap, waiting: VecDeque::new(), idle_at: now }
    }

    /// Takes `offered`, and adds to `ready` all that may be sent now.
    fn pass(&mut self, now: Instant, offered: &Outbox, ready: &mut Outbox) {
        self.idle_at = self.idle_at.max(now);
        for Datagram { to, bytes, copies } in offered.iter() {
            if Frame::parse(bytes).is_none_or(|frame| frame.kind != Kind::Ask) {
                ready.push(to, bytes, copies);
            } else if self.idle_at < now + MAX_BACKLOG {
                self.waiting.push_back((self.idle_at, to, bytes.to_vec(), copies));
                self.idle_at += self.gap * copies.into();
            }
        }
        while let Some((_, to, bytes, copies)) = self.waiting.pop_front_if(|it| it.0 <= now + BURST)
        {
            ready.push(to, &bytes, copies);
        }
    }

    fn wake_at(&self) -> Option<Instant> {
        self.waiting.front().map(|&(at, ..)| at - BURST / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn asks_leave_at_the_given_rate_and_nothing_else_waits() {
        let (start, to) = (Instant::now(), SocketAddr::from(([127, 0, 0, 1], 9)));
        let (mut offered, mut ready) = (Outbox::default(), Outbox::default());
        (0..500).for_each(|_| offered.push(to, &[Kind::Ask as u8; 9], 2));
        offered.push(to, &[Kind::FromChild as u8; 9], 2);

        let mut pacer = Pacer::new(1000, start);
        pacer.pass(start, &offered, &mut ready);
        assert_eq!(ready.iter().len(), 1 + 6);
        pacer.pass(start + Duration::from_millis(500), &Outbox::default(), &mut ready);
        assert_eq!(ready.iter().len(), 1 + 256);
        pacer.pass(start + Duration::from_secs(1), &Outbox::default(), &mut ready);
        assert_eq!((ready.iter().len(), pacer.wake_at()), (501, None));
    }
}
