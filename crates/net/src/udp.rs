use std::{
    io::{self, ErrorKind},
    net::{SocketAddr, UdpSocket},
    time::{Duration, Instant},
};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fd::{AsFd, BorrowedFd},
    io::Errno,
};
use socket2::SockRef;
use tallyproof_protocol::{Datagram, Outbox};

use crate::{
    Arrival, Link,
    called::Called,
    platform::{Batches, may_refuse_offload, send_some},
    waker::{self, WakeReceiver, Waker},
};

/// A sweep's datagrams arrive in a burst, which must fit while the thread is busy. The kernel may
/// grant less.
const SOCKET_BUFFER_BYTES: usize = 8 << 20;
const MAX_PACKETS_PER_SEND: usize = 64;
/// How long one outbox may wait in all for room in the kernel's send buffer.
const MAX_SEND_WAIT: Duration = Duration::from_millis(20);

/// Whether a link uses UDP segmentation offload unless it is told otherwise.
pub const DEFAULT_OFFLOAD: bool = true;

/// How much a socket takes in.
#[derive(Clone, Copy)]
pub struct Intake {
    buffer_bytes: usize,
    /// Bounds one drain even under a flood, so that timers still fire.
    batches_per_drain: usize,
}

impl Intake {
    pub const USUAL: Self = Self { buffer_bytes: SOCKET_BUFFER_BYTES, batches_per_drain: 64 };
    /// With 2,000,000 hosts, thousands of replies come while a sweeper attends to its timers. Any that it
    /// leaves unread look lost, and are asked for again through every relay, which brings several more.
    pub const WHOLE_FLEET: Self = Self { buffer_bytes: 32 << 20, batches_per_drain: 1024 };
}

/// A UDP socket that sends and receives in batches.
pub struct UdpLink {
    socket: UdpSocket,
    batches: Batches,
    called: Called,
    intake: Intake,
    copies_per_packet: u8,
    waker: Waker,
    wake_socket: WakeReceiver,
    unsent: u64,
}

impl UdpLink {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        Self::with_intake(address, Intake::USUAL)
    }

    pub fn with_intake(address: SocketAddr, intake: Intake) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        let batches = Batches::new(&socket, intake.buffer_bytes)?;
        SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
        let (waker, wake_socket) = waker::pair()?;
        let called = Called::default();
        let mut link = Self {
            socket,
            batches,
            called,
            intake,
            copies_per_packet: 1,
            waker,
            wake_socket,
            unsent: 0,
        };
        link.set_offload(DEFAULT_OFFLOAD);
        Ok(link)
    }

    pub fn record_arrival_times(&mut self) -> io::Result<()> {
        self.batches.record_arrival_times(&self.socket)
    }

    /// For a server, which may listen on several addresses.
    pub fn reply_from_called_addresses(&mut self) -> io::Result<()> {
        let has_several = self.local_address()?.ip().is_unspecified();
        Batches::record_called_addresses(&self.socket, has_several)
    }

    /// With offload (GSO), all copies of a datagram go to the kernel as one packet, which is split
    /// as late as possible. That saves CPU, but a firewall or queue that drops the unsplit packet
    /// drops every copy, and virtual interfaces never split it. Offload turns itself off if the
    /// kernel refuses it.
    pub fn set_offload(&mut self, offload: bool) {
        self.copies_per_packet = if offload { self.batches.max_copies_per_packet() } else { 1 };
    }

    pub fn offloads(&self) -> bool {
        self.copies_per_packet > 1
    }

    pub fn local_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    /// The room that the kernel granted for datagrams that have not been read yet.
    pub fn receive_buffer_bytes(&self) -> io::Result<usize> {
        SockRef::from(&self.socket).recv_buffer_size()
    }

    /// How many datagrams the kernel has refused to take.
    pub fn unsent(&self) -> u64 {
        self.unsent
    }

    /// Sends the first packet of every datagram before any second packet, because a full queue
    /// drops consecutive packets together.
    pub fn send_all<'a>(&mut self, datagrams: impl IntoIterator<Item = Datagram<'a>>) {
        let mut datagrams = datagrams.into_iter().filter(|it| it.copies > 0).peekable();
        let Some(first) = datagrams.next() else { return };
        // An agent nearly always has just one packet to send.
        if datagrams.peek().is_none()
            && first.copies <= self.copies_per_packet
            && !first.bytes.is_empty()
        {
            return self.send_batch(&[first], &mut None);
        }
        let mut left: Vec<_> = [first].into_iter().chain(datagrams).collect();
        let (mut batch, mut deadline) = (Vec::new(), None);
        while !left.is_empty() {
            left.retain_mut(|datagram| {
                let most = if datagram.bytes.is_empty() { 1 } else { self.copies_per_packet };
                let copies = datagram.copies.min(most);
                datagram.copies -= copies;
                batch.push(Datagram { copies, ..*datagram });
                if batch.len() == MAX_PACKETS_PER_SEND {
                    self.send_batch(&batch, &mut deadline);
                    batch.clear();
                }
                datagram.copies > 0
            });
        }
        self.send_batch(&batch, &mut deadline);
    }

    /// Waits for a wake-up, for `until`, or for one of `sources` to become readable. Returns
    /// whether each source is readable. The link's own socket is watched only if it is in
    /// `sources`.
    pub fn wait<'a>(
        &'a self,
        sources: impl IntoIterator<Item = BorrowedFd<'a>>,
        until: Option<Instant>,
    ) -> io::Result<impl Iterator<Item = bool>> {
        let sources = std::iter::once(self.wake_socket.0.as_fd()).chain(sources);
        let mut watched: Vec<_> =
            sources.map(|source| PollFd::from_borrowed_fd(source, PollFlags::IN)).collect();
        poll_until(&mut watched, until)?;
        let mut readable = watched.into_iter().map(|source| !source.revents().is_empty());
        if readable.next() == Some(true) {
            self.wake_socket.silence();
        }
        Ok(readable)
    }

    /// Delivers what has arrived, without waiting. Returns false if more may be waiting.
    pub fn drain(&mut self, mut each: impl FnMut(Arrival<'_>)) -> io::Result<bool> {
        let mut each = |arrival: Arrival<'_>| {
            if let Some(own) = arrival.to {
                self.called.note(arrival.from, own);
            }
            each(arrival);
        };
        for _ in 0..self.intake.batches_per_drain {
            match self.batches.read(&self.socket, &mut each) {
                Ok(true) => {}
                Ok(false) => return Ok(true),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(true),
                Err(error) if is_about_a_peer(&error) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(false)
    }

    fn send_batch(&mut self, mut batch: &[Datagram<'_>], deadline: &mut Option<Instant>) {
        while let Some(&first) = batch.first() {
            let done = match send_some(&self.socket, batch, |to| self.called.by(to)) {
                Ok(sent) => sent,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    let until = *deadline.get_or_insert_with(|| Instant::now() + MAX_SEND_WAIT);
                    if self.wait_for_room(until) {
                        continue;
                    }
                    self.unsent += u64::from(first.copies);
                    1
                }
                Err(error) => {
                    self.send_apart(first, &error);
                    1
                }
            };
            batch = &batch[done..];
        }
    }

    /// Sends the copies one by one, after sending them as one packet failed with `error`.
    fn send_apart(&mut self, Datagram { to, bytes, copies }: Datagram<'_>, error: &io::Error) {
        let one = [Datagram { to, bytes, copies: 1 }];
        let send = || send_some(&self.socket, &one, |to| self.called.by(to));
        // The address that was called may have left this machine.
        let sent = (0..copies).map(|_| send().or_else(|_| self.socket.send_to(bytes, to)));
        let failed = sent.filter(Result::is_err).count();
        self.unsent += failed as u64;
        // If single copies fail too, the address is at fault and offload stays on. Otherwise a peer
        // with a bad address could turn it off.
        if self.offloads() && copies > 1 && failed == 0 && may_refuse_offload(error) {
            tracing::warn!(%error, "the kernel refused UDP offload, so it is off until a restart");
            self.set_offload(false);
        }
    }

    fn wait_for_room(&self, until: Instant) -> bool {
        Instant::now() < until
            && poll_until(&mut [PollFd::new(&self.socket, PollFlags::OUT)], Some(until)).is_ok()
    }
}

impl Link for UdpLink {
    fn send(&mut self, outbox: &Outbox) {
        self.send_all(outbox.iter());
    }

    fn receive(
        &mut self,
        until: Option<Instant>,
        each: &mut dyn FnMut(SocketAddr, &[u8]),
    ) -> io::Result<()> {
        if self.wait([self.as_fd()], until)?.any(|readable| readable) {
            self.drain(|it| (0..it.copies).for_each(|_| each(it.from, it.bytes)))?;
        }
        Ok(())
    }
}

impl AsFd for UdpLink {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

pub(crate) fn poll_until(watched: &mut [PollFd<'_>], until: Option<Instant>) -> io::Result<()> {
    let left = until.map(|until| until.saturating_duration_since(Instant::now()));
    let timeout = left.and_then(|left| Timespec::try_from(left).ok());
    match poll(watched, timeout.as_ref()) {
        Ok(_) | Err(Errno::INTR) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

/// Some systems report an ICMP error from an earlier send on the next read. The socket is fine.
fn is_about_a_peer(error: &io::Error) -> bool {
    use ErrorKind::{ConnectionRefused, ConnectionReset, HostUnreachable, NetworkUnreachable};
    matches!(
        error.kind(),
        ConnectionRefused | ConnectionReset | HostUnreachable | NetworkUnreachable
    ) || Errno::from_io_error(error) == Some(Errno::NETRESET)
}
