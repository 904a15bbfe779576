use std::{
    io::{self, ErrorKind, IoSliceMut},
    net::{SocketAddr, UdpSocket},
    os::fd::{AsFd, BorrowedFd},
    time::{Duration, Instant, SystemTime},
};

use nix::sys::socket::{setsockopt, sockopt};
use quinn_udp::{RecvMeta, UdpSocketState};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::Errno,
};
use tallyproof_protocol::{Datagram, Outbox};

use crate::{
    Link, send,
    waker::{self, WakeReceiver, Waker},
};

/// A sweep's datagrams arrive in a burst, which must fit while the thread is busy. The kernel may
/// grant less.
const SOCKET_BUFFER_BYTES: usize = 8 << 20;
/// With receive offload (GRO), the kernel may join datagrams up to this size. Pages that it never
/// writes cost no memory.
const SLOT_BYTES: usize = 64 << 10;
const SLOTS: usize = 16;
/// Bounds one drain even under a flood, so that timers still fire.
const MAX_BATCHES_PER_DRAIN: usize = 64;
const MAX_PACKETS_PER_SEND: usize = 64;
/// How long one outbox may wait in all for room in the kernel's send buffer.
const MAX_SEND_WAIT: Duration = Duration::from_millis(20);

/// Whether a link uses UDP segmentation offload unless it is told otherwise.
pub const DEFAULT_OFFLOAD: bool = true;

/// A UDP socket that sends and receives in batches.
pub struct UdpLink {
    socket: UdpSocket,
    state: UdpSocketState,
    slots: Vec<u8>,
    copies_per_packet: u8,
    waker: Waker,
    wake_socket: WakeReceiver,
    unsent: u64,
}

/// A datagram, as the kernel delivered it.
pub struct Arrival<'a> {
    pub from: SocketAddr,
    pub bytes: &'a [u8],
    /// How many identical copies came in one packet: at least 1.
    pub copies: u8,
    /// When it reached the socket, if [`UdpLink::record_arrival_times`] was called.
    pub at: Option<SystemTime>,
}

impl UdpLink {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&socket).into())?;
        // `quinn-udp` enables these options for QUIC. We never read their data, and they cost time
        // on every datagram.
        let _ = setsockopt(&socket, sockopt::Ipv4PacketInfo, &false);
        let _ = setsockopt(&socket, sockopt::IpRecvTos, &false);
        setsockopt(&socket, sockopt::ReceiveTimestampns, &false)?;
        // Only a privileged process may exceed `net.core.rmem_max`. Others get at most that much.
        if setsockopt(&socket, sockopt::RcvBufForce, &SOCKET_BUFFER_BYTES).is_err() {
            state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        }
        state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        let (waker, wake_socket) = waker::pair()?;
        let slots = vec![0; SLOTS * SLOT_BYTES];
        let mut link =
            Self { socket, state, slots, copies_per_packet: 1, waker, wake_socket, unsent: 0 };
        link.set_offload(DEFAULT_OFFLOAD);
        Ok(link)
    }

    pub fn record_arrival_times(&mut self) -> io::Result<()> {
        Ok(setsockopt(&self.socket, sockopt::ReceiveTimestampns, &true)?)
    }

    /// With offload (GSO), all copies of a datagram go to the kernel as one packet, which is split
    /// as late as possible. That saves CPU, but a firewall or queue that drops the unsplit packet
    /// drops every copy, and virtual interfaces never split it. Offload turns itself off if the
    /// kernel refuses it.
    pub fn set_offload(&mut self, offload: bool) {
        let possible = self.state.max_gso_segments() > 1;
        self.copies_per_packet = if offload && possible { send::MAX_COPIES_PER_PACKET } else { 1 };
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
        self.state.recv_buffer_size((&self.socket).into())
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
        let mut chunks = self.slots.chunks_mut(SLOT_BYTES);
        let mut slots: [_; SLOTS] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let mut details = [RecvMeta::default(); SLOTS];
        for _ in 0..MAX_BATCHES_PER_DRAIN {
            let filled = match self.state.recv((&self.socket).into(), &mut slots, &mut details) {
                Ok(filled) => filled,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(true),
                Err(error) if is_about_a_peer(&error) => continue,
                Err(error) => return Err(error),
            };
            for (slot, detail) in slots.iter().zip(&details).take(filled) {
                let at = detail.timestamp.map(|since| SystemTime::UNIX_EPOCH + since);
                let mut datagrams = slot[..detail.len].chunks(detail.stride.max(1)).peekable();
                while let Some(bytes) = datagrams.next() {
                    let more = (1..u8::MAX).map_while(|_| datagrams.next_if_eq(&bytes)).count();
                    each(Arrival { from: detail.addr, bytes, copies: 1 + more as u8, at });
                }
            }
            if filled < SLOTS.min(quinn_udp::BATCH_SIZE) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn send_batch(&mut self, mut batch: &[Datagram<'_>], deadline: &mut Option<Instant>) {
        while let Some(&first) = batch.first() {
            let done = match send::some(&self.socket, batch) {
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
        let failed = (0..copies).filter(|_| self.socket.send_to(bytes, to).is_err()).count();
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

fn poll_until(watched: &mut [PollFd<'_>], until: Option<Instant>) -> io::Result<()> {
    let left = until.map(|until| until.saturating_duration_since(Instant::now()));
    let timeout = left.and_then(|left| Timespec::try_from(left).ok());
    match poll(watched, timeout.as_ref()) {
        Ok(_) | Err(Errno::INTR) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

/// The errors that Linux returns when a route or an interface cannot checksum or split a packet.
fn may_refuse_offload(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::INVAL | Errno::MSGSIZE))
}

/// Some systems report an ICMP error from an earlier send on the next read. The socket is fine.
fn is_about_a_peer(error: &io::Error) -> bool {
    use ErrorKind::{ConnectionRefused, ConnectionReset, HostUnreachable, NetworkUnreachable};
    matches!(
        error.kind(),
        ConnectionRefused | ConnectionReset | HostUnreachable | NetworkUnreachable
    )
}
