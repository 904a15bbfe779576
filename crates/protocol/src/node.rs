use std::{
    net::SocketAddr,
    ops::{Add, Range, Sub},
    time::Duration,
};

/// Small enough to avoid IP fragmentation on any path. QUIC assumes the same (RFC 9000, section
/// 14).
pub const MAX_DATAGRAM_BYTES: usize = 1200;

/// A cleared outbox keeps this much capacity: about one full datagram for each of a part's 256
/// agents. Anything more that a burst allocated is freed.
const KEPT_BYTES: usize = 320 << 10;

/// A driver hands over all the datagrams that are waiting, then calls `wake` if it is due, then
/// sends the outbox. A node leaves work for `wake` when doing it in bulk is cheaper.
pub trait Node {
    /// `from` may be spoofed, and `datagram` may be anything.
    fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8], out: &mut Outbox);

    /// Like [`Self::receive`], from a driver that knows for how long the datagram has waited.
    fn receive_dated(&mut self, at: Dated, from: SocketAddr, datagram: &[u8], out: &mut Outbox) {
        self.receive(at.now, from, datagram, out);
    }

    /// Does whatever is due. Calling it early is harmless.
    fn wake(&mut self, now: Time, out: &mut Outbox);

    /// When `wake` next has work. Any other call may change it, and it may be in the past.
    fn wake_at(&self) -> Option<Time>;

    /// The outbox of the last `wake` has just been sent. On virtual time a wake takes none, and this is
    /// not called.
    fn note_sent(&mut self, _now: Time) {}
}

/// A reply's two times. What lies between them is the node's own delay.
///
/// All that is learned of the sender goes by `came_at`. Timers go by `now`, since the node could not
/// follow the reply up any sooner.
#[derive(Clone, Copy, Debug)]
pub struct Dated {
    pub came_at: Time,
    pub now: Time,
}

impl From<Time> for Dated {
    fn from(now: Time) -> Self {
        Self { came_at: now, now }
    }
}

/// A reading of a monotonic clock, whose origin the driver chooses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time {
    pub micros: u64,
}

impl Time {
    pub const NEVER: Self = Self { micros: u64::MAX };
}

impl From<Duration> for Time {
    fn from(since_start: Duration) -> Self {
        Self::default() + since_start
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, later: Duration) -> Self {
        Self { micros: self.micros + later.as_micros() as u64 }
    }
}

impl Sub for Time {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.micros.saturating_sub(earlier.micros))
    }
}

/// Datagrams waiting to be sent, in one reusable buffer.
#[derive(Default)]
pub struct Outbox {
    bytes: Vec<u8>,
    entries: Vec<(SocketAddr, Range<usize>, u8)>,
}

#[derive(Clone, Copy, Debug)]
pub struct Datagram<'a> {
    pub to: SocketAddr,
    pub bytes: &'a [u8],
    /// How many times to send it, so that some copy gets through a lossy link.
    pub copies: u8,
}

impl Outbox {
    pub fn push(&mut self, to: SocketAddr, bytes: &[u8], copies: u8) {
        self.write(to, copies, |buffer| buffer.extend_from_slice(bytes));
    }

    /// Adds the datagram that `append` puts at the end of the buffer.
    pub fn write(&mut self, to: SocketAddr, copies: u8, append: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        append(&mut self.bytes);
        self.entries.push((to, start..self.bytes.len(), copies));
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = Datagram<'_>> {
        self.entries.iter().map(|(to, range, copies)| Datagram {
            to: *to,
            bytes: &self.bytes[range.clone()],
            copies: *copies,
        })
    }

    /// A copy, in pieces of at most so many datagrams.
    pub fn batches(&self, datagrams: usize) -> impl Iterator<Item = Self> {
        self.entries.chunks(datagrams).map(|some| {
            let (start, end) = (some[0].1.start, some[some.len() - 1].1.end);
            let entries =
                some.iter().map(|(to, it, n)| (*to, it.start - start..it.end - start, *n));
            Self { bytes: self.bytes[start..end].into(), entries: entries.collect() }
        })
    }

    /// The memory that its datagrams take.
    pub fn bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&*self.entries)
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.bytes.shrink_to(KEPT_BYTES);
        self.entries.clear();
    }
}
