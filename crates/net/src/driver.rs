use std::{
    io, thread,
    time::{Duration, Instant},
};

use tallyproof_protocol::{Dated, Node, Outbox, Time};

use crate::Link;

/// A relay holds most replies for longer than this anyway.
const REST: Duration = Duration::from_millis(20);

/// Linux's smallest usual buffer holds about twice as many datagrams.
const HEAVY_READ: usize = 256;
const ALERT_AFTER_HEAVY_READ: Duration = Duration::from_secs(5);

/// Connects a node to a link and a clock.
pub struct Driver<L> {
    link: L,
    clock: Clock,
    outbox: Outbox,
    may_rest_at: Time,
}

/// Converts between the machine's monotonic clock and the protocol's.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    start: Instant,
}

impl<L: Link> Driver<L> {
    pub fn new(link: L) -> Self {
        Self {
            link,
            clock: Clock::start(),
            outbox: Outbox::default(),
            may_rest_at: Time::default(),
        }
    }

    pub fn now(&self) -> Time {
        self.clock.now()
    }

    pub fn link(&mut self) -> &mut L {
        &mut self.link
    }

    /// Waits for datagrams, the node's timer or a [`Waker`](crate::Waker). Then delivers what
    /// arrived, wakes the node if it is due, and sends its outbox.
    pub fn run_once(&mut self, node: &mut impl Node) -> io::Result<()> {
        self.run_once_until(node, None)
    }

    /// Like [`Self::run_once`], but waits no longer than `until`.
    pub fn run_once_until(
        &mut self,
        node: &mut impl Node,
        until: Option<Instant>,
    ) -> io::Result<()> {
        let Self { link, clock, outbox, may_rest_at } = self;
        let mut read = 0;
        let timer = node.wake_at().map(|time| clock.instant(time));
        link.receive_dated(until.into_iter().chain(timer).min(), &mut |came, from, datagram| {
            let now = clock.now();
            let came_at = came.map_or(now, |it| clock.time(it));
            node.receive_dated(Dated { came_at, now }, from, datagram, outbox);
            read += 1;
        })?;
        if read >= HEAVY_READ {
            *may_rest_at = clock.now() + ALERT_AFTER_HEAVY_READ;
        }
        self.act(|now, outbox| {
            if node.wake_at().is_some_and(|time| time <= now) {
                node.wake(now, outbox);
            }
        });
        node.note_sent(self.now());
        Ok(())
    }

    /// Lets datagrams gather for a moment, so that one wake-up serves many. It does not while so many
    /// come that the socket's buffer might overflow. Returns whether it did.
    pub fn rest(&self) -> bool {
        let is_calm = self.may_rest_at <= self.now();
        if is_calm {
            thread::sleep(REST);
        }
        is_calm
    }

    /// Runs `action`, such as asking a question, and sends what it put in the outbox.
    pub fn act<T>(&mut self, action: impl FnOnce(Time, &mut Outbox) -> T) -> T {
        let result = action(self.clock.now(), &mut self.outbox);
        if !self.outbox.is_empty() {
            self.link.send(&self.outbox);
            self.outbox.clear();
        }
        result
    }
}

impl Clock {
    pub fn start() -> Self {
        Self { start: Instant::now() }
    }

    pub fn now(&self) -> Time {
        self.time(Instant::now())
    }

    pub fn time(&self, instant: Instant) -> Time {
        instant.saturating_duration_since(self.start).into()
    }

    pub fn instant(&self, time: Time) -> Instant {
        self.start + Duration::from_micros(time.micros)
    }
}
