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
/// With two copies of each ask, a longer queue would outlast the question.
const MAX_BACKLOG: Duration = Duration::from_secs(2);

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
    waiting: VecDeque<(SocketAddr, Vec<u8>, u8)>,
    /// When an interface of that speed would finish with what has left the queue.
    idle_at: Instant,
}

impl Pacer {
    fn new(datagrams_per_s: u32, now: Instant) -> Self {
        let gap = Duration::from_secs(1) / datagrams_per_s.max(1);
        Self { gap, waiting: VecDeque::new(), idle_at: now }
    }

    /// Takes `offered`, and adds to `ready` all that may be sent now.
    fn pass(&mut self, now: Instant, offered: &Outbox, ready: &mut Outbox) {
        for Datagram { to, bytes, copies } in offered.iter() {
            let frame = Frame::parse(bytes).filter(|frame| frame.kind == Kind::Ask);
            match frame.and_then(Frame::ask).map(|(ask, _)| ask.scout) {
                None => ready.push(to, bytes, copies),
                Some(_) if self.gap * self.waiting.len() as u32 > MAX_BACKLOG => {}
                // Scouts time one path against another, and would take this queue for a dead path.
                Some(true) => self.waiting.push_front((to, bytes.to_vec(), copies)),
                Some(false) => self.waiting.push_back((to, bytes.to_vec(), copies)),
            }
        }
        self.idle_at = self.idle_at.max(now);
        while self.idle_at <= now + BURST
            && let Some((to, bytes, copies)) = self.waiting.pop_front()
        {
            ready.push(to, &bytes, copies);
            self.idle_at += self.gap * copies.into();
        }
    }

    fn wake_at(&self) -> Option<Instant> {
        (!self.waiting.is_empty()).then(|| self.idle_at - BURST / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn asks_leave_at_the_given_rate_and_nothing_else_waits() {
        let (mut now, to) = (Instant::now(), SocketAddr::from(([127, 0, 0, 1], 9)));
        let (start, mut offered, mut ready) = (now, Outbox::default(), Outbox::default());
        (0..500).for_each(|_| offered.push(to, &[Kind::Ask as u8; 40], 2));
        offered.push(to, &[Kind::FromChild as u8; 40], 2);

        let mut pacer = Pacer::new(1000, now);
        pacer.pass(now, &offered, &mut ready);
        assert_eq!(ready.iter().len(), 1 + 6);
        while let Some(due) = pacer.wake_at() {
            now = due;
            pacer.pass(now, &Outbox::default(), &mut ready);
        }
        assert_eq!(ready.iter().len(), 1 + 500);
        assert!((980..1000).contains(&(now - start).as_millis()));
    }
}
